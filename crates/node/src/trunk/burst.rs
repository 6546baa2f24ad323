//! Lets a turn send what pacing would have allowed while the thread was busy.
//!
//! quinn's pacer saves up for 2 ms at most, and a node sends once a turn. With turns of 20 ms a trunk would
//! carry a tenth of its rate, and the backlog would make the turns longer still.
//!
//! A receiver discards any packet that 128 later ones have overtaken, so a path that reorders loses much of a large
//! burst. Bursts on such a path are [spaced](Spacing).

use std::time::{Duration, Instant};

use super::timers::{BURST_SPACING, LONGEST_SAVING};

/// quinn does not pace a window above 4 GiB.
const UNPACED_WINDOW: u64 = 1 << 33;
/// A burst of this size may arrive in any order, and mix a little with the next.
const SAFE_PACKETS: usize = 96;

#[derive(Clone)]
pub struct Burst {
    pub round_trip: Duration,
    /// Never less than quinn's own count, which leaves out bare acknowledgements.
    pub in_flight: u64,
    sent_at: Instant,
    credit: f64,
    bytes: u64,
    /// When the last burst left that was too large to be reordered.
    pub unsafe_at: Option<Instant>,
}

impl Burst {
    pub fn new(now: Instant) -> Burst {
        Burst {
            round_trip: Duration::MAX,
            in_flight: 0,
            sent_at: now,
            credit: 0.0,
            bytes: 0,
            unsafe_at: None,
        }
    }

    pub fn note_sent(&mut self, now: Instant, bytes: u64, window: f64, packet_bytes: u16) {
        if now > self.sent_at {
            self.credit = window * LONGEST_SAVING.min(now - self.sent_at).div_duration_f64(self.round_trip);
            (self.sent_at, self.bytes) = (now, 0);
        }
        self.bytes += bytes;
        if self.bytes > SAFE_PACKETS as u64 * u64::from(packet_bytes) {
            self.unsafe_at = Some(now);
        }
        self.credit -= bytes as f64;
        self.in_flight += bytes;
    }

    /// The window to show quinn.
    pub fn window(&self, window: u64) -> u64 {
        if self.credit > 0.0 && self.in_flight < window { UNPACED_WINDOW } else { window }
    }
}

/// After each burst, waits in proportion to its size.
pub struct Spacing {
    free_at: Instant,
}

impl Spacing {
    pub fn new(now: Instant) -> Spacing {
        Spacing { free_at: now }
    }

    /// Lets `send` have as many packets as may leave now. Returns when to go on, if that may have held some back.
    pub fn send(&mut self, now: Instant, send: impl FnOnce(usize) -> usize) -> Option<Instant> {
        if now < self.free_at {
            return Some(self.free_at);
        }
        let packets = send(SAFE_PACKETS);
        self.free_at = now + BURST_SPACING * packets as u32 / SAFE_PACKETS as u32;
        (packets == SAFE_PACKETS).then_some(self.free_at)
    }
}
