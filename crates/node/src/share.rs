//! How much of the processor time that the main thread asks for it gets.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Instant;

use crate::timers::SHARE_EVERY;

/// Of the earlier readings at each new one, so that about the last second counts.
const KEPT: f32 = 0.8;

pub struct ShareGauge {
    /// Only Linux has it.
    file: Option<File>,
    read_at: Instant,
    /// Nanoseconds spent running and waiting to run: in all, and lately.
    total: [u64; 2],
    recent: [f32; 2],
}

impl ShareGauge {
    /// Of the calling thread.
    pub fn open() -> ShareGauge {
        let file = File::open("/proc/thread-self/schedstat").ok();
        ShareGauge { file, read_at: Instant::now(), total: [0; 2], recent: [0.0; 2] }
    }

    /// A new reading, if one is due.
    pub fn poll(&mut self, now: Instant) -> Option<f32> {
        if now - self.read_at < SHARE_EVERY {
            return None;
        }
        self.read_at = now;
        let mut line = [0; 64];
        let length = self.file.as_ref()?.read_at(&mut line, 0).ok()?;
        self.note(std::str::from_utf8(&line[..length]).ok()?)
    }

    fn note(&mut self, line: &str) -> Option<f32> {
        let mut numbers = line.split_whitespace();
        for (total, recent) in self.total.iter_mut().zip(&mut self.recent) {
            let earlier = std::mem::replace(total, numbers.next()?.parse().ok()?);
            *recent = *recent * KEPT + total.saturating_sub(earlier) as f32;
        }
        let [running, waiting] = self.recent;
        (running > 0.0).then(|| running / (running + waiting))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_share_follows_the_last_second() {
        let mut gauge = ShareGauge::open();
        assert_eq!([gauge.note("0 0 0\n"), gauge.note("100 300 7\n")], [None, Some(0.25)]);
        let shares: Vec<_> =
            (2..12).filter_map(|step| gauge.note(&format!("{} 300 9\n", 100 * step))).collect();
        assert!(shares[0] < 0.5 && shares[9] > 0.9, "{shares:?}");
    }
}
