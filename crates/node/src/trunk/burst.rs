//! Lets a turn send what pacing would have allowed while the thread was busy.
//!
//! quinn's pacer saves up for 2 ms at most, and a node sends once a turn. With turns of 20 ms a trunk would
//! carry a tenth of its rate, and the backlog would make the turns longer still.

use std::time::{Duration, Instant};

use super::timers::LONGEST_SAVING;

/// quinn does not pace a window above 4 GiB.
const UNPACED_WINDOW: u64 = 1 << 33;

#[derive(Clone)]
pub struct Burst {
    pub round_trip: Duration,
    /// Never less than quinn's own count, which leaves out bare acknowledgements.
    pub in_flight: u64,
    sent_at: Instant,
    credit: f64,
}

impl Burst {
    pub fn new(now: Instant) -> Burst {
        Burst { round_trip: Duration::MAX, in_flight: 0, sent_at: now, credit: 0.0 }
    }

    pub fn note_sent(&mut self, now: Instant, bytes: u64, window: f64) {
        if now > self.sent_at {
            self.credit = window * LONGEST_SAVING.min(now - self.sent_at).div_duration_f64(self.round_trip);
            self.sent_at = now;
        }
        self.credit -= bytes as f64;
        self.in_flight += bytes;
    }

    /// The window to show quinn.
    pub fn window(&self, window: u64) -> u64 {
        if self.credit > 0.0 && self.in_flight < window { UNPACED_WINDOW } else { window }
    }
}
