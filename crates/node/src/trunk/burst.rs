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
/// Two such bursts may mix in any order.
const SAFE_PACKETS: usize = 64;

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

pub struct Spacing {
    span_ends: Instant,
    packets: usize,
}

impl Spacing {
    pub fn new(now: Instant) -> Spacing {
        Spacing { span_ends: now, packets: 0 }
    }

    /// How many packets may leave now.
    pub fn allowance(&mut self, now: Instant) -> usize {
        if now >= self.span_ends {
            (self.span_ends, self.packets) = (now + BURST_SPACING, 0);
        }
        SAFE_PACKETS.saturating_sub(self.packets)
    }

    /// When to send again, if the allowance may have held packets back.
    pub fn note_sent(&mut self, packets: usize, allowed: usize) -> Option<Instant> {
        self.packets += packets;
        (packets == allowed).then_some(self.span_ends)
    }
}
