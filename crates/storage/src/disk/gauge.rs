//! How fast a store is written.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// A flood begins with this much written of late, which takes 35 MB/s for good or 100 MB/s for six seconds.
const FLOOD_BYTES: f64 = 500e6;
/// Changing how memory and the disk are used has its own cost, so a flood ends only well below that.
const EBB_BYTES: f64 = FLOOD_BYTES / 2.0;
const HALF_LIFE: Duration = Duration::from_secs(10);

/// Counts the bytes that go through the log. Clones share the count.
#[derive(Clone)]
pub struct WriteGauge(Arc<Mutex<Reading>>);

struct Reading {
    total_bytes: u64,
    recent_bytes: f64,
    at: Instant,
    is_flood: bool,
}

impl WriteGauge {
    /// Whether so much is written that caching it would only push everything else out.
    pub fn is_flood(&self) -> bool {
        self.count(Instant::now(), 0).is_flood
    }

    /// Since the store was opened.
    pub fn total_bytes(&self) -> u64 {
        self.count(Instant::now(), 0).total_bytes
    }

    pub(super) fn new() -> WriteGauge {
        let reading = Reading { total_bytes: 0, recent_bytes: 0.0, at: Instant::now(), is_flood: false };
        WriteGauge(Arc::new(Mutex::new(reading)))
    }

    pub(super) fn note_written(&self, bytes: usize) {
        drop(self.count(Instant::now(), bytes));
    }

    fn count(&self, now: Instant, bytes: usize) -> MutexGuard<'_, Reading> {
        let mut reading = self.0.lock().expect("nothing panics under this lock");
        let halvings = (now - reading.at).div_duration_f64(HALF_LIFE);
        let recent_bytes = reading.recent_bytes / halvings.exp2() + bytes as f64;
        *reading = Reading {
            total_bytes: reading.total_bytes + bytes as u64,
            recent_bytes,
            at: now.max(reading.at),
            is_flood: recent_bytes > if reading.is_flood { EBB_BYTES } else { FLOOD_BYTES },
        };
        reading
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_high_rate_is_a_flood_and_a_dip_does_not_end_it() {
        let (gauge, mut now) = (WriteGauge::new(), Instant::now());
        let mut is_flood_after = |seconds, bytes_per_s| {
            let each_second = (0..seconds).map(|_| {
                now += Duration::from_secs(1);
                gauge.count(now, bytes_per_s).is_flood
            });
            each_second.fold(false, |_, is_flood| is_flood)
        };
        assert!(!is_flood_after(600, 10_000_000));
        assert!(!is_flood_after(1, 200_000_000));
        assert!(!is_flood_after(600, 25_000_000));
        assert!(is_flood_after(10, 100_000_000));
        assert!(is_flood_after(600, 25_000_000));
        assert!(!is_flood_after(30, 10_000_000));
    }
}
