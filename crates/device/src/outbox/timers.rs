//! Every wait of the outbox, and what happens when it ends.

use std::time::Duration;

/// A record is unsaved: the link is told that the relay is slow.
pub const PROBE_AFTER: Duration = Duration::from_millis(800);
/// On a full network, later edits wait in the outbox and the window shrinks.
pub const QUEUED_AFTER: Duration = Duration::from_millis(800);
/// It is recalled. It doubles each time.
pub const RESEND_AFTER: Duration = Duration::from_secs(2);
/// A saved record is recalled for its third receipt, which is lazy.
pub const SETTLE_WITHIN: Duration = Duration::from_secs(8);
/// Resending stops waiting for a move to another relay.
pub const MOVE_WITHIN: Duration = Duration::from_secs(1);
/// Resending stops waiting for enough relays to have room on their disks.
pub const SWAMPED_WAIT: Duration = Duration::from_secs(15);
/// A chunk is saved this much later than it can be: the upload window shrinks, since edits wait as long.
pub const TOLERATED: Duration = Duration::from_millis(25);
/// An edit has no second receipt, or a question about a backlog no answer: a second relay is asked directly.
pub const CONSULT_AFTER: Duration = Duration::from_secs(1);
/// It is asked again.
pub const CONSULT_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// Edits have waited to be sent, with no word from another relay: they are sealed only after one has named its epoch.
pub const BACKLOG_AFTER: Duration = Duration::from_secs(5);
/// An edit has no second receipt, and no other relay has named its epoch since: later edits wait for one to.
pub const HOLD_AFTER: Duration = Duration::from_secs(2);
/// They wait behind a line that seems full: a second relay is dialled all the same.
pub const LONGEST_HOLD_IN_QUEUE: Duration = Duration::from_secs(15);
/// No other relay has answered: one is dialled. If it does not answer either, or the own relay has no majority, the
/// edits are sealed anyway, since they must go on with one relay.
pub const SECOND_OPINION_WITHIN: Duration = Duration::from_millis(2500);
/// A user has joined since an edit was saved, and no sync has shown that a majority holds it: it is sealed again.
pub const LONGEST_REST: Duration = Duration::from_secs(2);
/// A removed device asks which of its refused edits count. Each further wait is four times as long.
pub const ASK_FENCED_AFTER: Duration = Duration::from_millis(500);
/// The next page of that answer has not come: it is asked for again.
pub const FENCED_PAGE_WITHIN: Duration = Duration::from_secs(10);
/// With one relay, a board has sent as much as it may at once: it may send as much again.
pub const STRIDE_EVERY: Duration = Duration::from_secs(2);
