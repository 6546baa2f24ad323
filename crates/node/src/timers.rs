//! Every wait of the process and its devices' sockets, and what happens when it ends. Trunks list their own.

use std::time::Duration;

/// A node that is leaving exits, whatever sessions it still has.
pub const LONGEST_DRAIN: Duration = Duration::from_secs(5);
/// A trunk with an outdated key is closed. Its peer has had the new charter over it by then.
pub const ANNOUNCEMENT: Duration = Duration::from_secs(2);
/// The node's files and disk are looked at.
pub const WATCH_EVERY: Duration = Duration::from_millis(200);
/// The same while the disk's free space is little above its reserve.
pub const WATCH_CLOSELY_EVERY: Duration = Duration::from_millis(10);
/// A turn has handled peers' frames for this long: it takes only the heartbeats from the rest, and keeps those for later.
pub const LONGEST_HANDLING: Duration = Duration::from_millis(60);
/// The load is read, and memory and batches are fitted to it.
pub const GAUGE_EVERY: Duration = Duration::from_secs(1);
/// A thread for jobs gives back its free memory.
pub const TIDY_EVERY: Duration = Duration::from_secs(5);
/// A node compares its blocklist with one sibling's.
pub const COMPARE_BLOCKLISTS_EVERY: Duration = Duration::from_secs(5);
/// A new node asks another relay again which changes of keys have been endorsed.
pub const ASK_FOR_ENDORSEMENTS_EVERY: Duration = Duration::from_secs(1);
/// A command gives up on a connection to a relay, and then on that relay's newest federation.
pub const ASK_FOR_NEWEST: Duration = Duration::from_secs(4);
/// Either end gives up a request to the admin port.
pub const ADMIN_TIMEOUT: Duration = Duration::from_secs(3);
/// After a start on a lost disk: devices are let in. One that had just lost its session would take the first relay to
/// answer, and this one has yet to find stand-ins.
pub const CLOSED_WHEN_EMPTY: Duration = Duration::from_secs(2);
/// A device that has not finished its handshakes is dropped.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A caller that has been turned away is hung up on. Done before its first bytes were read, that would reset the answer.
pub const FAREWELL: Duration = Duration::from_secs(1);
/// After a failure to accept a connection: the listener tries again.
pub const ACCEPT_RETRY: Duration = Duration::from_millis(100);
/// A closing connection is dropped, with any frames that it has yet to send.
pub const LINGER: Duration = Duration::from_secs(2);
/// The main thread looks for its helpers' results, since they wake it only for messages.
pub const COLLECT_AFTER: Duration = Duration::from_millis(1);
/// The main thread carries out orders that no helper has taken.
pub const HELP_OVERDUE: Duration = Duration::from_millis(2);
/// After a turn that left work waiting: the next begins, if `tuning.turn_us` has not brought it already.
pub const BACKLOG_TURN: Duration = Duration::from_millis(1);
/// A node decides again whether it is too busy for turns between beats.
pub const PACE_REVIEWED_EVERY: Duration = Duration::from_millis(250);
/// A turn has taken this long: half as many writes are worth a helper.
pub const LONG_TURN: Duration = Duration::from_micros(2500);
/// Of processor time: a node moves its code to huge pages, or again, since the kernel may have dropped some.
pub const MOVE_CODE_AFTER: Duration = Duration::from_secs(10);
/// An idle node writes to its disk, to see that it still syncs. One without any trunk calls another node.
pub const PROBE_EVERY: Duration = Duration::from_secs(2);
/// A trunk's short names may start afresh, if there is no room for more. Frames with the ones before have arrived by then.
pub const NAMES_LAST: Duration = Duration::from_secs(20);
/// A request to the bucket fails, if it has no connection by then, gets nothing back for so long, or has not ended.
pub const BUCKET_CONNECTS: Duration = Duration::from_secs(5);
pub const BUCKET_CALL: Duration = Duration::from_secs(30);
pub const LONGEST_BUCKET_CALL: Duration = Duration::from_secs(300);
/// `node --check` gives up on the bucket.
pub const BUCKET_TRIAL: Duration = Duration::from_secs(15);
/// A running node finds out again whether its bucket keeps versions.
pub const BUCKET_TRIAL_EVERY: Duration = Duration::from_secs(300);
