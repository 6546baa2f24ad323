//! Every wait of an open board, and what happens when it ends.

use std::time::Duration;

/// Witnesses are called for records that wait for evidence, and a snapshot that waits for the document is looked at
/// again.
pub const SOON: Duration = Duration::from_millis(500);
/// A record still waits for an earlier one: the relay may be missing something.
pub const GAP_WITHIN: Duration = Duration::from_secs(2);
/// Another relay is visited for what an edit builds on. Any author that is still there has published it by then.
pub const DEPENDENCY_WITHIN: Duration = Duration::from_secs(30);
/// An objector has not heard what the relay that it visits has retained: it tries the next.
pub const VISITED_WITHIN: Duration = Duration::from_secs(3);
/// No new round has followed an objection: a signer of the last snapshot visits another relay.
pub const ANSWERED_WITHIN: Duration = Duration::from_secs(240);
/// A fold has got no further: it is given up. Relays ask again.
pub const FOLD_STALLS_AFTER: Duration = Duration::from_secs(30);
/// Witnesses have not borne out all that a new snapshot was to cover: it covers as much as they have.
pub const WITNESSED_WITHIN: Duration = Duration::from_secs(3);
/// The device itself publishes what its edit builds on, whatever kept witnesses from showing it.
pub const SHOWN_WITHIN: Duration = Duration::from_secs(2);
/// Relays may be asked about that again. Each answer costs one a signature.
pub const LEAST_SPACING: Duration = Duration::from_millis(20);
/// Their answer is due, until one has been timed.
pub const FIRST_ANSWER_WITHIN: Duration = Duration::from_millis(150);
/// After it was due: the question is repeated. It doubles each time.
pub const ANSWER_SLACK: Duration = Duration::from_millis(50);
/// A merged record that is in doubt is judged. The fences of the relays that are up have arrived.
pub const FENCES_WITHIN: Duration = Duration::from_secs(3);
/// A viewer hands in the merged records that its relay lacks, for the first time or again.
pub const HAND_IN_AFTER: Duration = Duration::from_secs(4);
/// A merged record that the relay lacks is lost. It would have been copied or handed in by then.
pub const COPY_WITHIN: Duration = Duration::from_secs(20);
/// The next state may be sent. It is a third of a relay's tick: the less a state waits here, the longer the relay can
/// gather others with it.
pub const SEND_EVERY: Duration = Duration::from_millis(30);
/// In a drag, a state stops waiting to share the next edit's frame.
pub const EDIT_WITHIN: Duration = Duration::from_millis(60);
/// The relay may be asked again for the bases of others' presence.
pub const ASK_FOR_BASES_EVERY: Duration = Duration::from_millis(200);
/// The next state is sent whole, since relays are about to forget the last that was.
pub const BASE_LIFE: Duration = Duration::from_secs(50);
/// A proposal has not been confirmed: the board is shared all the same. A writer that has it closed takes about a
/// third of this.
pub const CONFIRMED_WITHIN: Duration = Duration::from_secs(3);
/// Renewals of a board take no more than this on average, by the size of its snapshot. See `journal/renewing-snapshots.md`.
pub const RENEWAL_BYTES_PER_S: u64 = 64;
/// While a link is open, renewals may take so many times as much, and follow each other so many times as quickly.
pub const HASTE_FOR_LINKS: u64 = 60;
/// The device has deleted nothing more: while a link is open, it renews without waiting for the pause to end.
pub const DELETER_RESTS_AFTER: Duration = Duration::from_secs(1);
/// It may be ahead by so much of those pauses. Beyond that it skips them no faster than they pass.
pub const SKIPPED_PAUSES: Duration = Duration::from_secs(1800);
/// However large the board. Writers wait up to three times this, so what is removed is trimmed within a day.
pub const LONGEST_RENEWAL_WAIT: Duration = Duration::from_secs(6 * 3600);
/// The device has known of records that it lacks for this long: the board is no longer called synced.
pub const LAG_BORNE_FOR: Duration = Duration::from_millis(2500);
/// Readers that have all just seen a snapshot confirmed audit it after one to two times this, so that few do at once.
pub const AUDITS_SPREAD: Duration = Duration::from_secs(60);
/// Audits of a board download no more than this on average, by the size of its snapshot.
pub const AUDIT_BYTES_PER_S: u64 = 64;
/// However large the board. Relays keep what they trim for a day.
pub const LONGEST_AUDIT_PAUSE: Duration = Duration::from_secs(4 * 3600);
/// An audit has found a mistake, or could not tell: it is repeated. Each wait is four times the last.
pub const AUDIT_AGAIN_AFTER: Duration = Duration::from_secs(60);
/// The board has stayed open since the device signed its snapshot: it audits that, well before the records are erased.
pub const SIGNER_AUDITS_AFTER: Duration = Duration::from_hours(6);
