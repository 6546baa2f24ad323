//! Every wait of the node as a whole, and what happens when it ends. The gateway, the owner and the epochs list their
//! own.

use std::time::Duration;

/// Heartbeats, resends and repair run, and a peer that is behind is sent one batch as a probe.
pub const TICK: Duration = Duration::from_millis(200);
/// What has gone idle is freed.
pub const SWEEP: Duration = Duration::from_secs(5);
/// A sync is still under way: a board's witnesses are also sent ahead of the disk, and say so.
pub const SLOW_SYNC: Duration = Duration::from_secs(1);
/// A sync that nobody waits for starts, if it has found none to share.
pub const UNHURRIED_SYNC: Duration = Duration::from_millis(24);
/// A batch is sealed, unless the node's work waits over twice as long.
pub const WIDEST_SPACING: Duration = Duration::from_millis(32);
/// It is sealed however long that waits.
pub const OVERLOADED_SPACING: Duration = Duration::from_millis(500);
/// A node's work waits this long: it climbs the ladder's lower rungs.
pub const STRAINED_WAIT: Duration = Duration::from_millis(20);
/// It waits less than this: the node comes down, by a rung in every four or five seconds.
pub const EASY_WAIT: Duration = Duration::from_millis(10);
pub const RUNG_LASTS: Duration = Duration::from_secs(3);
/// A node's work waits this long: it has no room for another's devices.
pub const SHORT_WAIT: Duration = Duration::from_millis(50);
/// It keeps waiting this long, so that its slowest edits would gain by the way round: the node sends devices elsewhere.
pub const SLOW_WAIT: Duration = Duration::from_millis(80);
/// A node that has sent devices away may take them back.
pub const SHORTEST_AWAY: Duration = Duration::from_secs(2);
pub const LONGEST_AWAY: Duration = Duration::from_secs(30);
/// It is slow again this soon after taking them back: it waits four times as long as last time.
pub const RELAPSE_WITHIN: Duration = Duration::from_secs(15);
/// Its work still waits, this long after the last device was sent away: the node is starved.
pub const STARVED_AFTER: Duration = Duration::from_secs(3);
/// A starved node tries live work again, since its machine may do by now.
pub const STARVED_FOR: Duration = Duration::from_secs(30);
/// A starved node takes its next beat, or is sent a batch that needs it. Meanwhile it leaves its machine to others.
pub const STARVED_BEAT: Duration = Duration::from_millis(80);
/// A turn begins this late: the quantum shrinks, so that a slow processor still answers heartbeats promptly.
pub const LATE_TURN: Duration = Duration::from_millis(20);
/// A batch has waited this long: it is dropped. One pull fetches the records of hundreds.
pub const LATE: Duration = Duration::from_millis(500);
/// A peer's request for a promise or a vote has waited this long: it is dropped. Its proposer has asked again, or gone.
pub const BALLOT_LASTS: Duration = Duration::from_secs(1);
/// A peer's question for a device has waited this long: it is dropped. The device has asked again, or moved.
pub const QUESTION_LASTS: Duration = Duration::from_secs(5);
/// Work has waited this long: the node was paused and not busy, and has missed records. So it is also the most that a
/// busy peer is taken to lag.
pub const PAUSE: Duration = Duration::from_secs(2);
/// A gap between two ticks stops counting towards a peer's silence.
pub const LONGEST_TICK: Duration = Duration::from_millis(500);
/// A peer has missed two heartbeats: lookups go to others, although it is not yet down.
pub const QUIET: Duration = Duration::from_millis(450);
/// A peer has answered no heartbeat: it is down.
pub const SILENCE: Duration = Duration::from_millis(1200);
/// After a start: a peer that has not been heard is out of reach. It is time to dial the furthest.
pub const FIRST_CONTACT: Duration = Duration::from_millis(2500);
/// After one peer's return: the others are no longer taken to be about to. Each end redials on its own timer.
pub const RETURN_SPREAD: Duration = Duration::from_millis(1500);
/// The rest of a round trip is lag and not distance.
pub const FURTHEST_ROUND_TRIP: Duration = Duration::from_millis(500);
/// A heartbeat's answer takes longer: it has waited in a queue, on any route.
pub const QUEUED_ROUND_TRIP: Duration = Duration::from_millis(800);
/// All of a peer's answers have, for this long: its trunk is full.
pub const QUEUE_STANDS: Duration = Duration::from_secs(1);
/// A peer's late answer is forgotten. A starved node answers in bursts, whose last answers are prompt.
pub const LAG_REMEMBERED_FOR: Duration = Duration::from_secs(5);
/// No more of a peer's lag is allowed for, since a liar can feign any.
pub const LONGEST_LAG: Duration = Duration::from_secs(4);
/// No three of the clocks that are heard agree, and no other has spoken: their median is taken.
pub const CLOCKS_AWAITED_FOR: Duration = Duration::from_secs(1);
/// A silent relay has no more say in the date.
pub const READING_LASTS: Duration = Duration::from_secs(3);
/// A device's bytes or a group's records are this far ahead of their rate: they are refused.
pub const RATE_BURST: Duration = Duration::from_secs(2);
/// The traffic of users and groups is counted afresh, and that of the period before is forgotten.
pub const TRAFFIC_PERIOD: Duration = Duration::from_secs(600);
