//! Lets the frames of a few turns share their packets on a long trunk that is busy.
//!
//! A send costs both ends about the same whatever it carries, and a few milliseconds add little to a long way.

use std::time::{Duration, Instant};

use super::timers::{LONGEST_GATHERING, SHORT_ROUND_TRIP};

/// A trunk sends this many times in a round trip, so a frame's way gets at most a tenth longer.
const SENDS_PER_ROUND_TRIP: u32 = 20;
/// A quiet trunk has this many sends saved up, and so makes them at once.
const SAVED_UP_SENDS: u32 = 4;
/// So much fills a send by itself.
const ENOUGH_BYTES: usize = 32 << 10;

pub struct Gathering {
    /// When all sends so far will have been earned.
    earned_at: Instant,
    gap: Duration,
    bytes: usize,
    /// It leaves at once, and the frames after it make up for that.
    has_urgent: bool,
}

impl Gathering {
    pub fn new(now: Instant) -> Gathering {
        Gathering { earned_at: now, gap: Duration::ZERO, bytes: 0, has_urgent: false }
    }

    pub fn note_frame(&mut self, bytes: usize, is_urgent: bool) {
        self.bytes += bytes;
        self.has_urgent |= is_urgent;
    }

    /// When to send, if not yet.
    pub fn ends(&self, now: Instant) -> Option<Instant> {
        let end = self.earned_at.checked_sub(self.gap * SAVED_UP_SENDS)?;
        (now < end && self.bytes < ENOUGH_BYTES && !self.has_urgent).then_some(end)
    }

    pub fn note_sent(&mut self, now: Instant, round_trip: Duration) {
        let gap = (round_trip / SENDS_PER_ROUND_TRIP).min(LONGEST_GATHERING);
        (self.gap, self.bytes) = (if round_trip > SHORT_ROUND_TRIP { gap } else { Duration::ZERO }, 0);
        self.has_urgent = false;
        self.earned_at = (self.earned_at.max(now) + self.gap).min(now + self.gap * (SAVED_UP_SENDS + 1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sends in a second, and the longest wait in milliseconds.
    fn play(round_trip_ms: u64, every_ms: u64, bytes: usize) -> (usize, u64) {
        let start = Instant::now();
        let (mut gathering, mut oldest, mut sends, mut longest) = (Gathering::new(start), None, 0, 0);
        for ms in 0..1_000 {
            let now = start + Duration::from_millis(ms);
            if ms % every_ms == 0 {
                gathering.note_frame(bytes, false);
                oldest.get_or_insert(ms);
            }
            if let Some(since) = oldest.take_if(|_| gathering.ends(now).is_none()) {
                gathering.note_sent(now, Duration::from_millis(round_trip_ms));
                (sends, longest) = (sends + 1, longest.max(ms - since));
            }
        }
        (sends, longest)
    }

    #[test]
    fn a_long_busy_trunk_sends_less_often() {
        assert_eq!([play(80, 1, 200), play(300, 1, 200)], [(254, 3), (171, 5)]);
    }

    #[test]
    fn an_urgent_frame_ends_the_wait() {
        let (now, round_trip) = (Instant::now(), Duration::from_millis(100));
        let mut gathering = Gathering::new(now);
        (0..10).for_each(|_| gathering.note_sent(now, round_trip));
        let waits = [false, true].map(|is_urgent| {
            gathering.note_frame(100, is_urgent);
            gathering.ends(now).is_some()
        });
        gathering.note_sent(now, round_trip);
        assert_eq!((waits, gathering.ends(now).is_some()), ([true, false], true));
    }

    #[test]
    fn nothing_waits_on_a_trunk_that_is_short_or_quiet_or_has_enough() {
        assert_eq!(
            [play(5, 1, 200), play(300, 10, 200), play(300, 1, 40_000)],
            [(1_000, 0), (100, 0), (1_000, 0)]
        );
    }
}
