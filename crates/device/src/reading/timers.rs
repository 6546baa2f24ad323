//! Every wait of reading, and what happens when it ends.

use std::time::Duration;

/// A subscription or a fetch has had no answer: it is repeated. It grows with strain and repeats.
pub const TIMEOUT: Duration = Duration::from_secs(3);
/// It is repeated at the latest.
pub const LONGEST_TIMEOUT: Duration = Duration::from_secs(15);
/// A page has taken this long: the next is no larger.
pub const PAGE_TIME: Duration = Duration::from_secs(4);
/// Witnesses are asked about a board that is in use. Each answer costs a relay a signature.
pub const ASK_EVERY: Duration = Duration::from_secs(16);
/// The longest wait before witnesses are asked again about a claim, which its relay may have given up.
pub const CLAIM_CHECKED_WITHIN: Duration = Duration::from_secs(30);
/// After a majority has answered: a sync stops waiting for the rest. A saved edit may be at only two relays.
pub const STRAGGLERS_WITHIN: Duration = Duration::from_millis(700);
/// Witnesses have not answered, or the own relay has not delivered what they name: the round fails. It starts again
/// while pages arrive. A closed board waits twice as long.
pub const DELIVERY_WITHIN: Duration = Duration::from_millis(2500);
/// A relay that seems to lag has been prompted to catch up: it is asked again. It doubles.
pub const CAUGHT_UP_WITHIN: Duration = Duration::from_millis(250);
/// A sync lacks only its fourth witness, which may wait for two slow writes: the round fails. Until then the same
/// question is repeated.
pub const FOURTH_WITHIN: Duration = Duration::from_secs(8);
/// The own relay is checked again, after time to learn an epoch that the device has told it of or to pass on its
/// records.
pub const IN_STEP_WITHIN: Duration = Duration::from_secs(5);
/// An answer is dropped when the same relay's next one comes.
pub const OUTDATED_AFTER: Duration = Duration::from_secs(2);
/// All relays are asked again to see which is quickest, if edits still wait for witnesses.
pub const RACE_STANDS: Duration = Duration::from_secs(16);
/// The same, if they were last asked before that time was up.
pub const EARLY_RACE_STANDS: Duration = Duration::from_secs(2);
/// Answers to a question are no longer taken, and those about a topic that is not in use are dropped.
pub const FORGOTTEN_AFTER: Duration = Duration::from_secs(120);
/// After a question for a space's news: the relay's next hint may lead to another. It doubles while hints keep coming.
pub const AFTER_HINT: Duration = Duration::from_millis(250);
/// The same in a space that is always being edited. Each answer costs a relay a signature.
pub const LONGEST_AFTER_HINT: Duration = Duration::from_secs(8);
