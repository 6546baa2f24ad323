//! Gives bulk frames what the other lanes leave of the link.
//!
//! Stream priorities alone are not enough. Bulk would fill the congestion window, and then live frames
//! wait for it, and so do the acknowledgements that the peer needs: quinn sends none while it is blocked.

use std::time::{Duration, Instant};

use quinn_proto::Connection;

use super::congestion::{Path, Sending};
use super::timers::STEP;

/// Bulk gets this share even of a full link, so that repair ends.
const FLOOR: f64 = 0.1;
/// A link that carries the other lanes without a long queue has some room, whatever jitter does to the estimate.
const SHARE_BESIDE_OTHERS: f64 = 0.3;
const MIN_BURST_BYTES: f64 = 3_000.0;
const LEAST_NARROW_BYTES: f64 = 1_000.0;

#[derive(Default)]
pub struct BulkRation {
    pub own_turn_ms: u8,
    pub peer_turn_ms: u8,
    sending: Sending,
    /// When the last allowance was given, and how much the connection had sent by then.
    last: Option<(Instant, u64)>,
    /// Negative after a burst of other frames.
    credit: f64,
    given: f64,
    /// Allowed on a narrow path, and not given yet.
    saved: f64,
}

impl BulkRation {
    /// How many bytes of bulk to hand the connection now.
    pub fn allowance(&mut self, now: Instant, connection: &Connection) -> usize {
        let stats = connection.stats();
        let path = Path::of(now, connection);
        let rate = path.bytes / stats.path.rtt.max(STEP).as_secs_f64();
        let (then, sent_then) =
            self.last.replace((now, stats.udp_tx.bytes)).unwrap_or((now, stats.udp_tx.bytes));
        let earned = rate * (now - then).as_secs_f64();
        let sent_by_others = ((stats.udp_tx.bytes - sent_then) as f64 - self.given).max(0.0);
        let step = STEP.max(Duration::from_millis(self.own_turn_ms.into()));
        let most = (2.0 * rate * step.as_secs_f64()).max(MIN_BURST_BYTES);
        let debt = rate * stats.path.rtt.as_secs_f64() / 4.0;
        self.credit = (self.credit + earned - sent_by_others).clamp(-debt, most);
        let lately_sent = sent_by_others * (2 * step).div_duration_f64(now - then).min(1.0);
        let beside_others = if path.is_overloaded { 0.0 } else { SHARE_BESIDE_OTHERS * lately_sent };
        self.given = self.credit.max(FLOOR * earned.min(most)).max(beside_others);
        self.credit -= self.given;
        if path.room.is_some() {
            // Each step's share would leave in a packet of its own, which is mostly headers.
            self.saved += self.given;
            self.given = if self.saved < LEAST_NARROW_BYTES { 0.0 } else { std::mem::take(&mut self.saved) };
        }
        self.given as usize
    }

    pub fn note_flushed(&mut self, has_bulk: bool, has_backlog: bool, connection: &Connection) {
        let turns_ms = if has_bulk { u16::from(self.own_turn_ms) + u16::from(self.peer_turn_ms) } else { 0 };
        let sending = Sending { has_bulk, has_backlog, turns: Duration::from_millis(turns_ms.into()) };
        if std::mem::replace(&mut self.sending, sending) != sending {
            sending.tell(connection);
        }
    }

    pub fn deadline(&self, now: Instant) -> Instant {
        now + STEP
    }
}
