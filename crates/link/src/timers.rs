//! Every wait of the link, and what happens when it ends.

use std::time::Duration;

use tessellate_wire::Time;
use tessellate_wire::chooser::Penalty;

/// Silence while an answer is owed: a ping goes out. It is also the least gap between pings.
pub const PING_AFTER: Duration = Duration::from_millis(500);
/// Silence with a board in use, or this long with the relay's last word in need of an update: a ping goes out.
pub const PING_IN_USE: Duration = Duration::from_millis(1500);
/// The same for a viewer whose standby watches its gateway. A ping could then show only that the device's own path has
/// failed.
pub const PING_WHEN_WATCHED: Duration = Duration::from_secs(15);
/// The silence before a ping grows to this as the last use recedes.
pub const PING_WHEN_IDLE: Duration = Duration::from_secs(45);
/// An answer is late when it takes this much longer than the round trip explains. A late pong makes a relay silent.
pub const SLACK: Duration = Duration::from_millis(450);
/// For a step of a handshake, admission included. After it another relay is dialled.
pub const STEP_WITHIN: Duration = Duration::from_secs(1);
/// A connection that has been silent for this long is closed, and a complaint that has led nowhere lapses.
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(5);
/// After a dial that came to nothing: that relay may be dialled again. It doubles each time.
pub const FIRST_PAUSE: Duration = Duration::from_millis(500);
/// After a dial, however long no relay has answered promptly: a device in use may dial any relay again.
pub const LONGEST_BACKOFF: Duration = Duration::from_secs(8);
/// After a move, or while bulk is in transit: the device may look for a nearer relay or gateway. After this long
/// without trouble, a device that has been served ends its backoff.
pub const CALM_AFTER: Duration = Duration::from_secs(3);
/// After a failover: being stuck counts against the new relay, which had a crowd to take in. Also the length of a
/// visit, and the time in which a slow answer is half forgotten.
pub const SETTLE_IN: Duration = Duration::from_secs(10);
/// After the last edit or delivery: the device is no longer in use.
pub const IN_USE_FOR: Duration = Duration::from_secs(15);
/// A relay's word that it has a queue, or is busy, is worth nothing after this, since it may be lying.
pub const WORD_HOLDS_FOR: Duration = Duration::from_secs(15);
/// After a session begins: what is known of other relays is doubted, and promising ones are dialled. It doubles.
pub const FIRST_REVIEW: Duration = Duration::from_secs(16);
/// A dial that a crowd might make together is made at a random moment within this: to a standby, or back home.
pub const CROWD_SPREAD: Duration = Duration::from_secs(25);
/// The same for a way home that needs no handshake.
pub const RETURN_SPREAD: Duration = Duration::from_secs(2);
/// After a standby's relay said that it lacks room: the device may stand by there again.
pub const SPREAD_FOR: Duration = Duration::from_secs(3600);
/// After a node was found busy: the device may go back to it. It doubles each time.
pub const FIRST_SHUN: Duration = Duration::from_secs(2);
/// After a node has sent the device away, whatever time it named: the same.
pub const LONGEST_SHUN: Duration = Duration::from_secs(60);
/// After a node was last avoided as busy: its next fit counts as its first.
pub const BUSY_REMEMBERED: Duration = Duration::from_secs(15);
/// After a node was last shunned: it starts afresh.
pub const SHUN_REMEMBERED: Duration = Duration::from_secs(300);
/// An edit has been unsaved for this much longer than the round trips explain: it is copied to the standby.
pub const SAVE_SLACK: Duration = Duration::from_millis(50);
/// That is done no sooner than this, since the standby's node must have missed the session's by then.
pub const NODE_MISSED_WITHIN: Duration = Duration::from_millis(110);
/// After a copy or a late save: an edit may be copied unasked again.
pub const COPY_UNASKED_EVERY: Duration = Duration::from_secs(2);
/// After the standby last passed on records: edits are no longer copied to it.
pub const BRIDGE_HOLDS_FOR: Duration = Duration::from_secs(1);
/// Under load, the budget gains one dial that no failure forces.
pub const DIAL_EVERY: Duration = Duration::from_secs(30);
/// A ping has waited this long: relays may be short of time.
pub const LONG_QUEUE: Duration = Duration::from_millis(150);
/// After leaving a relay for trouble: lateness at the next no longer shows that the move did not help.
pub const FLIGHT_LASTS: Duration = Duration::from_secs(60);
/// After a move did not help, or would not: lateness may move the device again. It doubles each time.
pub const FIRST_BEARING: Duration = Duration::from_secs(20);
/// The relay in use has seemed further for this long: the device takes that for distance.
pub const FURTHER_FOR_GOOD: Duration = Duration::from_secs(300);
/// The bucket gains one handshake or resend.
pub const TOKEN_EVERY: Duration = Duration::from_secs(1);

/// A relay that was stuck is usually only busy for a moment.
pub const IF_STUCK: Penalty = Penalty { first: Duration::from_secs(3), ..IF_WRONG };
/// Under load it usually is the second time too.
pub const IF_LATE: Penalty = Penalty { second: Duration::from_secs(10), ..IF_STUCK };
/// A board's live records have been arriving in parts for this long: witnesses are asked how many more there are.
pub const SLOW_RUN_AFTER: Duration = Duration::from_secs(1);
pub const IF_WRONG: Penalty = Penalty {
    first: Duration::from_secs(60),
    second: Duration::from_secs(60),
    longest: Duration::from_secs(3600),
};

/// The slowest of recent answers. Waits follow it, since on a busy system quick timeouts feed on themselves.
#[derive(Default)]
pub struct Slowest {
    took: Duration,
    at: Time,
}

impl Slowest {
    pub fn note(&mut self, took: Duration, now: Time) {
        if took >= self.get(now) {
            *self = Slowest { took, at: now };
        }
    }

    pub fn get(&self, now: Time) -> Duration {
        self.took / (1 << ((now - self.at).as_secs() / SETTLE_IN.as_secs()).min(16))
    }
}
