//! Every wait of the acceptor, and what happens when it ends.

use std::time::Duration;

/// A peer may be asked the same short question again, since that or its answer may be lost.
pub const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// Three relays have not answered for the next groups to recover: the node says that it cannot vote.
pub const RECOVERY_STALLS: Duration = Duration::from_secs(3);
/// After all relays may have been restored: devices can no longer hand back epochs under retired keys.
pub const HANDING_BACK: Duration = Duration::from_hours(90 * 24);
/// Epochs that were asked for have not come: they are asked for again.
pub const FETCH_TIMEOUT: Duration = Duration::from_millis(1000);
/// That is no longer put off because other groups' histories are coming from the same peer.
pub const LONGEST_FETCH: Duration = Duration::from_secs(20);
/// The next epoch is fetched from a peer that has it, which has usually just counted the same votes sooner.
pub const VOTES_GRACE: Duration = Duration::from_millis(250);
/// A relay that has not answered is left out. A lone liar can fork a group only if two honest relays leave the other
/// two without an answer this long.
pub const LONG_SILENCE: Duration = Duration::from_secs(4);
/// A group looks for what it is not told of: a committer that has left, or peers that have come or gone.
pub const POLL: Duration = Duration::from_millis(100);
/// After the last message about a group: it leaves memory. One that is still not recovered is woken after half of
/// this.
pub const LINGER: Duration = Duration::from_secs(4);
/// A relay that answers heartbeats but never takes the epoch delays its release this long, and twice its lag more:
/// once to hear of the epoch, and once to fetch it.
pub const WITHHOLDING: Duration = Duration::from_millis(2000);
/// It delays a removal by this much at most, before and after the commit together.
pub const LONGEST_WITHHOLDING: Duration = Duration::from_secs(10);
/// After a time without a majority: a group is served again although the peers have not told its newest epoch.
pub const LONGEST_BRIEFING: Duration = Duration::from_millis(2000);
/// After a proposal that removes a device has led to no epoch: the device is served again. A commit by three relays
/// has had its time.
pub const LONGEST_SUSPENSION: Duration = LONG_SILENCE.saturating_mul(2);
/// After such a proposal: a relay that is in touch, and has not said that it has suspended the device, is left out.
pub const SUSPENSION_WITHIN: Duration = Duration::from_millis(2000);
/// This relay has not validated a proposal, or its directories have not answered: it assents if three others have.
pub const OWN_CHECK_WITHIN: Duration = Duration::from_millis(500);
/// A relay that is in touch has given no verdict either: its directories are asked directly.
pub const VERDICT_WITHIN: Duration = Duration::from_secs(2);
/// Three relays have agreed with a first epoch, and neither other has said anything: it gets a vote. That must come
/// before the group leaves memory.
pub const FOURTH_CHECK_WITHIN: Duration = Duration::from_secs(2);
/// A group may tell another stranger that it has no seat, which takes a signature at each relay.
pub const NOTICE_INTERVAL: Duration = Duration::from_millis(20);
/// An intent that several epochs have passed over is being censored.
pub const OVERDUE_AFTER: Duration = Duration::from_secs(2);
/// After a ballot's last step, with a vote that has led to no epoch: the voter takes a ballot. It doubles a few times.
pub const FINISH_AFTER: Duration = Duration::from_secs(4);
/// A sender that has used up its free ballots may start another. It doubles a few times.
pub const FIRST_BALLOT_GAP: Duration = Duration::from_secs(1);
/// After a ballot's last step: new intents are no longer left to its holder.
pub const IN_USE: Duration = Duration::from_millis(1000);
/// The holder's own relay ends an idle turn. It waits longer, for intents that are on their way to it.
pub const KEEP_IDLE_TURN: Duration = Duration::from_millis(1800);
/// A committer loses its turn over one step, at the earliest. It doubles with each that fails in a row.
pub const PATIENCE: Duration = Duration::from_millis(1200);
/// That is no longer put off for a fourth promise, and a volunteer may take over. A relay that is not silent has had time to end one write and make
/// another.
pub const SLOWEST_ANSWER: Duration = LONG_SILENCE.saturating_mul(2);
/// A committer loses its turn so much later for each waiting intent.
pub const PATIENCE_PER_INTENT: Duration = Duration::from_millis(1);
/// It comes at the latest.
pub const MOST_PATIENCE: Duration = Duration::from_secs(15);
/// Work waits this long at the owners: fewer groups have ballots under way at once. A commit meets that wait several
/// times, and is repeated after 0.7 s.
pub const TOLERATED_WAIT: Duration = Duration::from_millis(60);
/// While groups wait for places: their number follows that wait.
pub const PLACES_REVIEWED_EVERY: Duration = Duration::from_millis(200);
/// A group that is still at work gives up its place, so that slow committers hold up no others. The owners' wait adds to it.
pub const PLACE_KEPT: Duration = Duration::from_secs(2);
/// Pages of epochs are this far ahead of their rate: the next must wait.
pub const PAGES_BURST: Duration = Duration::from_secs(1);
/// After a large epoch was sent to a subscriber: one that asks for it is sent it again.
pub const UNDER_WAY: Duration = Duration::from_millis(2500);
/// An admin's turn to renew boards may go to another. It doubles a few times.
pub const RENEWED_WITHIN: Duration = Duration::from_secs(3);
/// A group gets its next page, however busy the node is.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(1);
