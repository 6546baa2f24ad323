//! Time as the cores see it: always passed in.

use std::ops::{Add, Sub};
use std::time::Duration;

/// Microseconds on a monotonic clock with an arbitrary start.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub u64);

#[derive(Debug, Clone, Copy, Default)]
pub struct Clock {
    pub now: Time,
    /// Wall-clock seconds. It may jump, so it decides expiry and never order or validity of an epoch.
    pub unix_s: u64,
}

impl Add<Duration> for Time {
    type Output = Time;
    fn add(self, wait: Duration) -> Time {
        Time(self.0.saturating_add(wait.as_micros() as u64))
    }
}

impl Sub for Time {
    type Output = Duration;
    /// Zero when `earlier` is in fact later.
    fn sub(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}
