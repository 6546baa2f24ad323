//! Time as the cores see it: always passed in.
//!
//! Timeouts run on a monotonic clock. Expiry and schedules run on the *agreed date*, the median of the relays'
//! wall clocks, so that no one machine's mistake decides anything.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Signable;
use crate::ids::{MAJORITY, RELAYS};

/// A clock this near the agreed date is used as it is, since the dates of others arrive rounded and late.
pub const CLOCKS_AGREE_S: u64 = 5;
/// How far a new epoch's date may be from a relay's that votes for it.
pub const EPOCH_DATE_TOLERANCE_S: u64 = 120;
/// Two dates this near count as the same. It is well within what relays accept in an epoch.
pub const SAME_DATE_S: u64 = EPOCH_DATE_TOLERANCE_S / 4;

/// Microseconds on a monotonic clock with an arbitrary start.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(pub u64);

#[derive(Debug, Clone, Copy, Default)]
pub struct Clock {
    pub now: Time,
    /// Wall-clock seconds, which may be wrong and may jump. A driver gives its machine's, and the core
    /// replaces that with the agreed date whenever it knows it.
    pub unix_s: u64,
}

impl Clock {
    /// This reading's date at a later time, by the monotonic clock.
    pub fn date_at(&self, now: Time) -> u64 {
        self.unix_s.saturating_add((now - self.now).as_secs())
    }

    /// Whether the wall clock has been set since the `earlier` reading, or the machine has slept.
    pub fn has_jumped_since(&self, earlier: Clock) -> bool {
        self.unix_s.abs_diff(earlier.date_at(self.now)) > CLOCKS_AGREE_S
    }
}

/// A relay's date, in answer to a device that has just drawn this nonce.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dated {
    pub nonce: u64,
    pub unix_s: u64,
}

impl Signable for Dated {
    const PURPOSE: &'static str = "tessellate date";
}

/// The middle one of the relays' dates.
#[derive(Debug, Clone, Copy)]
pub struct Median {
    pub unix_s: u64,
    /// A majority have that date, or all have spoken. Otherwise it may be that of two wrong clocks.
    pub is_final: bool,
}

impl Median {
    /// Of one date from each relay. `None` for less than a majority, whose median could be the one wrong date.
    pub fn of(dates: impl Iterator<Item = u64>) -> Option<Median> {
        let mut dates: Vec<u64> = dates.collect();
        dates.sort_unstable();
        (dates.len() >= MAJORITY).then(|| {
            let unix_s = dates[(dates.len() - 1) / 2];
            let backers = dates.iter().filter(|date| date.abs_diff(unix_s) <= SAME_DATE_S).count();
            Median { unix_s, is_final: backers >= MAJORITY || dates.len() == RELAYS }
        })
    }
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
