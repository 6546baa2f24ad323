//! How fast a store is written.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// Rates are in bytes a second. This is about fifty records.
const LULL_RATE: f64 = 16e3;
const SURGE_RATE: f64 = 20e6;
/// Of the lasting rate, which 100 MB/s brings this far in six seconds. A flood ends at half of it.
const FLOOD_RATE: f64 = 35e6;
const PRESENT_HALF_LIFE: Duration = Duration::from_millis(500);
const LASTING_HALF_LIFE: Duration = Duration::from_secs(10);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum WriteLoad {
    Lull,
    Ordinary,
    /// It may be over in seconds, as a repair is, and what it writes may well be read next.
    Surge,
    /// So much that caching it would only push everything else out.
    Flood,
}

/// Follows the bytes that go through the log. Clones share the reading.
#[derive(Clone)]
pub struct WriteGauge(Arc<Mutex<Reading>>);

struct Reading {
    present_rate: f64,
    lasting_rate: f64,
    at: Instant,
    load: WriteLoad,
}

impl WriteGauge {
    pub fn load(&self) -> WriteLoad {
        self.count(Instant::now(), 0)
    }

    pub(super) fn new() -> WriteGauge {
        let reading =
            Reading { present_rate: 0.0, lasting_rate: 0.0, at: Instant::now(), load: WriteLoad::Lull };
        WriteGauge(Arc::new(Mutex::new(reading)))
    }

    pub(super) fn count(&self, now: Instant, bytes: usize) -> WriteLoad {
        let mut reading = self.0.lock().expect("nothing panics under this lock");
        let smoothed = |rate: f64, half_life: Duration| {
            rate / (now - reading.at).div_duration_f64(half_life).exp2()
                + bytes as f64 * std::f64::consts::LN_2 / half_life.as_secs_f64()
        };
        let present_rate = smoothed(reading.present_rate, PRESENT_HALF_LIFE);
        let lasting_rate = smoothed(reading.lasting_rate, LASTING_HALF_LIFE);
        let flood_rate = if reading.load == WriteLoad::Flood { FLOOD_RATE / 2.0 } else { FLOOD_RATE };
        let load = match present_rate {
            _ if lasting_rate > flood_rate => WriteLoad::Flood,
            SURGE_RATE.. => WriteLoad::Surge,
            LULL_RATE.. => WriteLoad::Ordinary,
            _ => WriteLoad::Lull,
        };
        *reading = Reading { present_rate, lasting_rate, at: now.max(reading.at), load };
        load
    }
}

#[cfg(test)]
mod tests {
    use super::WriteLoad::*;
    use super::*;

    #[test]
    fn a_high_rate_is_a_surge_at_once_and_a_flood_only_if_it_lasts() {
        let (gauge, mut now) = (WriteGauge::new(), Instant::now());
        let mut load_after = |seconds: u32, bytes_per_s: usize| {
            let each_tenth = (0..10 * seconds).map(|_| {
                now += Duration::from_millis(100);
                gauge.count(now, bytes_per_s / 10)
            });
            each_tenth.fold(Lull, |_, load| load)
        };
        assert_eq!(load_after(600, 10_000_000), Ordinary);
        assert_eq!(load_after(1, 200_000_000), Surge);
        assert_eq!(load_after(600, 25_000_000), Surge);
        assert_eq!(load_after(10, 100_000_000), Flood);
        assert_eq!(load_after(600, 25_000_000), Flood, "a dip does not end it");
        assert_eq!(load_after(30, 10_000_000), Ordinary);
        assert_eq!(load_after(6, 1_000), Lull);
    }
}
