//! How many more closed boards are read at once than the usual few.
//!
//! Reading a small board is mostly round trips. So places are added until readings take longer than they can, which
//! shows that the line or the device is full, and that a keystroke would wait too.

use std::time::Duration;

use tessellate_wire::Time;

use crate::timers::{READING_PLACES_KEPT, READING_TOLERATED};

const MOST: usize = 60;
/// Each is whole in memory.
const SMALL_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(super) struct ReadingPlaces {
    extra: usize,
    quickest: Duration,
    kept_until: Time,
}

impl ReadingPlaces {
    pub fn extra(&self, now: Time) -> usize {
        if now < self.kept_until { self.extra } else { 0 }
    }

    pub fn note_read(&mut self, bytes: usize, took: Duration, now: Time) {
        self.quickest = if now < self.kept_until { self.quickest.min(took) } else { took };
        self.extra = match took - self.quickest <= READING_TOLERATED + self.quickest / 4 {
            _ if bytes > SMALL_BYTES => 0,
            true => MOST.min(self.extra(now) + 1),
            false => self.extra(now).saturating_sub(1),
        };
        self.kept_until = now + READING_PLACES_KEPT;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With a round trip of 200 ms, and so much of the line's or the device's time for each board.
    fn settled(bytes: usize, each_ms: u64) -> usize {
        let mut places = ReadingPlaces::default();
        for _ in 0..1000 {
            let took = 200.max(each_ms * (4 + places.extra(Time(0)) as u64));
            places.note_read(bytes, Duration::from_millis(took), Time(0));
        }
        places.extra(Time(0))
    }

    #[test]
    fn places_are_added_only_while_readings_do_not_wait_for_each_other() {
        assert_eq!(settled(10_000, 1), MOST);
        assert!((23..=25).contains(&settled(10_000, 10)));
        assert_eq!(settled(1_000_000, 1), 0);
    }
}
