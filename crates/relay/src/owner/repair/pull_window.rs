//! How much to ask of one peer at a time.
//!
//! A topic is pulled from one peer only. So a slow peer is asked for little, and the quick ones get its topics.

use std::time::Duration;

use super::peer_reads::PULL_BYTES;
use crate::owner::timers::{PROMPT, REPAIR_TIMEOUT};

const FIRST_BYTES: usize = 2 * PULL_BYTES;
/// Four peers at 115 to 330 ms can then supply 300 MB/s.
pub const MOST_PAGES: usize = 28;
const MOST_BYTES: usize = MOST_PAGES * PULL_BYTES;

pub struct PullWindow {
    pub bytes: usize,
    last_took: Duration,
}

impl Default for PullWindow {
    fn default() -> PullWindow {
        PullWindow { bytes: FIRST_BYTES, last_took: Duration::ZERO }
    }
}

impl PullWindow {
    /// Asking a slow peer again would only lengthen its queue.
    pub fn timeout(&self) -> Duration {
        REPAIR_TIMEOUT.max(2 * self.last_took)
    }

    /// Doubles with a window's worth of prompt answers, and halves with late ones.
    pub fn note_answer(&mut self, bytes: usize, took: Duration, round_trip: Duration) {
        let next = if took < round_trip + PROMPT {
            self.bytes + bytes
        } else {
            self.bytes.saturating_sub(bytes / 2)
        };
        (self.bytes, self.last_took) = (next.clamp(PULL_BYTES, MOST_BYTES), took);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_far_peer_is_asked_for_much_and_a_slow_one_for_little() {
        let (mut window, round_trip) = (PullWindow::default(), Duration::from_millis(330));
        let mut bytes_after = |took_ms| {
            (0..60).for_each(|_| window.note_answer(PULL_BYTES, Duration::from_millis(took_ms), round_trip));
            window.bytes
        };
        assert_eq!([500, 1_000, 500].map(&mut bytes_after), [MOST_BYTES, PULL_BYTES, MOST_BYTES]);
    }
}
