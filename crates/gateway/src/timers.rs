//! Every wait of the gateway, and what happens when it ends.

use std::time::Duration;

use tessellate_relay_base::timers::TICK;

/// A silent session that has not been admitted is closed.
pub const GREETING_TIMEOUT: Duration = Duration::from_secs(30);
/// Any other silent session is closed.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(180);
/// A message that nobody waits for is written, if it has found no frame to share.
pub const LAZY_WAIT: Duration = Duration::from_secs(1);
/// A device's line needs this long for what is on it: live records wait as bulk, and cursors are dropped.
pub const LINE_QUEUE: Duration = Duration::from_secs(1);
/// After a line's rate was last seen: it is taken for a narrow one again.
pub const LINE_RATE_HOLDS: Duration = Duration::from_secs(3);
/// What a device has read counts half as much.
pub const READING_MEMORY: Duration = Duration::from_millis(250);
/// A quiet session is no longer told when relays come and go. It learns that from its next pong.
pub const ACTIVE_WITHIN: Duration = Duration::from_secs(10);
/// After a few such changes in a row: sessions are told of one more. A peer that comes and goes would cost a write to each.
pub const NEWS_EVERY: Duration = Duration::from_secs(5);
/// A quiet session costs a slow node less than its move would cost another, and is not sent away.
pub const WORKING_WITHIN: Duration = Duration::from_secs(2);
/// Times the ladder's stretch: a device may send its next cursor. Two of those then share a tick.
pub const CURSOR_GAP: Duration = Duration::from_millis(40);
/// A device's requests are this far ahead of their rate: they are refused. It can subscribe to all its groups at
/// once.
pub const REQUEST_BURST: Duration = Duration::from_secs(10);
/// An owner has missed three heartbeats: the other relays' owners are probed, and the first that is ready stands in.
pub const OWNER_QUIET: Duration = TICK.saturating_mul(3);
/// An owner has sent nothing: the link to it is opened anew, and then waits for its answer.
pub const OWNER_SILENCE: Duration = Duration::from_millis(1500);
/// A gateway tells the nodes at which its devices stand by that it is alive, and they look for that.
pub const PULSE: Duration = Duration::from_millis(33);
/// After such a node last asked: it gets no more pulses.
pub const WATCH_LASTS: Duration = Duration::from_secs(30);
/// After a bridge began: it ends. Its devices have moved by now, unless their node serves them well.
pub const BRIDGE_LASTS: Duration = Duration::from_secs(4);
/// Bridges are this far ahead of their budget: no more begin.
pub const BRIDGES_BURST: Duration = Duration::from_secs(2);
/// After a node or a peer of it was last in trouble: standbys beyond its room are asked to leave. Until then a crowd
/// may only be passing through.
pub const ROOM_MADE_AFTER: Duration = Duration::from_secs(40);
