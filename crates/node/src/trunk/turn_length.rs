//! How long this node's turns have lately been. Acknowledgements wait for them, which looks like a queue on the path.

use std::time::{Duration, Instant};

use super::timers::TURN_MEMORY;

/// Shorter turns are no more than the usual jitter.
const SHORTEST_MS: u8 = 4;

#[derive(Default)]
pub struct TurnLength {
    /// Rounded down to a power of two, so that peers seldom need telling.
    pub ms: u8,
    holds_until: Option<Instant>,
}

impl TurnLength {
    pub fn note(&mut self, now: Instant, took: Duration) {
        let ms = u8::try_from(took.as_millis()).unwrap_or(u8::MAX);
        let ms = if ms < SHORTEST_MS { 0 } else { 1 << ms.ilog2() };
        if ms >= self.ms || Some(now) >= self.holds_until {
            *self = TurnLength { ms: ms.max(self.ms / 2), holds_until: Some(now + TURN_MEMORY) };
        }
    }
}
