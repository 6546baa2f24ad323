//! Every wait of a trunk, and what happens when it ends.

use std::time::Duration;

/// Another attempt starts. They overlap, so a healed link is found this soon and not after QUIC's doubling waits.
pub const REDIAL: Duration = Duration::from_millis(500);
/// A name's lookup is checked for its result.
pub const LOOKUP_POLL: Duration = Duration::from_millis(5);
/// A frame that waits for a dial is dropped. It is time for a handshake across the world that loses a packet.
pub const HOLD: Duration = Duration::from_millis(2_500);
/// An operator gives up a call to a node that has answered the handshake.
pub const LONGEST_CALL: Duration = Duration::from_secs(30);
/// QUIC pings on a silent link.
pub const KEEP_ALIVE: Duration = Duration::from_secs(1);
/// A link that has carried no frame is closed, as is one left over from a failover.
pub const UNUSED: Duration = Duration::from_secs(30);
/// A turn stops reading what has come since it began, so that a flood of packets cannot keep the node from answering any.
pub const LONGEST_READING: Duration = Duration::from_millis(80);
/// After a peer's last bulk: it is no longer told how long this node's turns are.
pub const BULK_MEMORY: Duration = Duration::from_secs(1);
/// After a long turn: the length that peers are told halves.
pub const TURN_MEMORY: Duration = Duration::from_millis(200);
/// The next burst of bulk is handed over. It may save up for two, or for two long turns.
pub const STEP: Duration = Duration::from_millis(2);
/// A silent link stops saving up for a burst.
pub const LONGEST_SAVING: Duration = Duration::from_millis(50);
/// After a whole burst: the next may leave, on a path that drops large ones.
pub const BURST_SPACING: Duration = Duration::from_millis(6);
/// After the last heavy loss: a path gets large bursts again.
pub const BURST_MEMORY: Duration = Duration::from_secs(60);
/// This node's turns are longer: it spaces no bursts, since it sends only once a turn.
pub const LONGEST_SPACED_TURN: Duration = Duration::from_millis(16);
/// A path has shown no heavy loss and had no bulk for this long: its least round trip in that time is its length.
pub const ROUTE_MEMORY: Duration = Duration::from_secs(10);
/// A long trunk that is busy sends what it has gathered, at the latest.
pub const LONGEST_GATHERING: Duration = Duration::from_millis(6);
/// A block gets its parity, which a lost piece waits for. Longer blocks need less of it.
pub const BLOCK_AGE: Duration = Duration::from_millis(12);
/// The same while losses are so rare that far fewer than one frame in a hundred waits for it.
pub const LONG_BLOCK_AGE: Duration = Duration::from_millis(36);
/// Before that: the parity goes with any frame that leaves.
pub const EARLY_PARITY: Duration = Duration::from_millis(6);
/// Parcels that have come are reported.
pub const REPORT_DELAY: Duration = Duration::from_millis(30);
/// A parcel that was sent this long after a block's parity was due has been reported: that block's are lost.
pub const OVERTAKEN: Duration = Duration::from_millis(18);
/// On top of two round trips: a parcel is lost, with no later one to tell. A mere queue must not cause resends, which
/// would lengthen it.
pub const PATIENCE: Duration = REPORT_DELAY.saturating_mul(4);
/// A round trip is longer: parity is quicker than sending again.
pub const SHORT_ROUND_TRIP: Duration = Duration::from_millis(8);
/// A round trip is longer: its delay may come from a queue, and not only from the peer's turns.
pub const LOCAL: Duration = Duration::from_millis(3);
/// A round of measurement ends, at the earliest.
pub const MIN_ROUND: Duration = Duration::from_millis(20);
/// A queue is longer: the path's estimate stops growing.
pub const CLEAR_QUEUE: Duration = Duration::from_millis(4);
/// A queue with bulk in it is longer: the estimate is cut.
pub const STANDING_QUEUE: Duration = Duration::from_millis(10);
/// A queue is longer: the path is overloaded.
pub const LONG_QUEUE: Duration = Duration::from_millis(60);
/// After the last sign of that: it no longer is.
pub const OVERLOAD_MEMORY: Duration = Duration::from_millis(500);
/// After heavy loss: the window grows at full speed again. News of an overshoot comes late.
pub const WARY: Duration = Duration::from_secs(4);
/// After the last backlog of live frames: loss no longer makes or keeps a path narrow.
pub const BACKLOG_MEMORY: Duration = Duration::from_secs(30);
/// A narrow window has had room to spare: a delay no longer shows that the path is full, since it may be a new route.
pub const OTHERS_QUEUE: Duration = Duration::from_secs(20);
/// Near its last cut, the estimate gains in a round trip only as much as the path carries in this time.
pub const CAUTIOUS_STEP: Duration = Duration::from_millis(3);
