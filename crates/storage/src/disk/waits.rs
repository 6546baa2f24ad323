//! Which reads have waited for the disk, and whether so many do that fetching ahead pays.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::Values;

/// No disk answers sooner, so only slower reads cost a system call to tell.
const FASTEST_DISK: Duration = Duration::from_micros(20);
/// A fetch costs a second read and a thread's waking. Waits that take under one part in this many of the time are cheaper.
const TOLERATED_ONE_IN: u32 = 500;
/// What may be owed before the store counts as cold, and at most. It is paid off at the tolerated rate.
const TOLERATED_DEBT: Duration = Duration::from_millis(1);
const MOST_DEBT: Duration = Duration::from_millis(20);

/// Since the store was opened.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ReadCounts {
    /// The core's own reads that have waited for the disk.
    pub blocked: u64,
    pub blocked_for: Duration,
    pub fetches: u64,
}

pub struct Waits {
    /// By [`Values`].
    is_cold: [AtomicBool; 2],
    paid_off_at: Mutex<[Instant; 2]>,
    /// See [`super::Options::read_delay_ms`].
    delay_ms: Arc<AtomicU64>,
}

#[derive(Clone, Copy, Default)]
struct ThreadUsage {
    blocks_read: u64,
    sleeps: u64,
}

thread_local! {
    static BLOCKS_READ: Cell<u64> = const { Cell::new(0) };
    static LARGEST_READ: Cell<Values> = const { Cell::new(Values::Small) };
}

impl Waits {
    pub fn new(delay_ms: Arc<AtomicU64>) -> Waits {
        Waits { is_cold: Default::default(), paid_off_at: Mutex::new([Instant::now(); 2]), delay_ms }
    }

    /// Large values are found through small ones.
    pub fn is_cold(&self, values: Values) -> bool {
        self.is_cold[Values::Small as usize].load(Relaxed) || self.is_cold[values as usize].load(Relaxed)
    }

    /// Also returns how long the read took, if it went to the disk.
    pub fn watch<R>(&self, read: impl FnOnce() -> R) -> (R, Option<Duration>) {
        let delay_ms = self.delay_ms.load(Relaxed);
        let (before, began) = ((delay_ms > 0).then(thread_usage), Instant::now());
        LARGEST_READ.set(Values::Small);
        let result = read();
        let usage = (began.elapsed() >= FASTEST_DISK).then(thread_usage);
        let Some(usage) = usage.filter(|usage| BLOCKS_READ.replace(usage.blocks_read) != usage.blocks_read)
        else {
            return (result, None);
        };
        if let Some(before) = before {
            std::thread::sleep(Duration::from_millis(delay_ms * (usage.sleeps - before.sleeps).max(1)));
        }
        let waited = began.elapsed();
        self.add(Instant::now(), LARGEST_READ.get(), waited);
        (result, Some(waited))
    }

    /// Call it now and then, so that a store becomes warm again.
    pub fn review(&self) {
        if self.is_cold(Values::Large) {
            self.add(Instant::now(), Values::Small, Duration::ZERO);
        }
    }

    fn add(&self, now: Instant, values: Values, waited: Duration) {
        let mut paid_off_at = self.paid_off_at.lock().expect("nothing panics under this lock");
        let at = &mut paid_off_at[values as usize];
        *at = now + (at.duration_since(now) + waited * TOLERATED_ONE_IN).min(MOST_DEBT * TOLERATED_ONE_IN);
        for (is_cold, at) in self.is_cold.iter().zip(*paid_off_at) {
            is_cold.store(at > now + TOLERATED_DEBT * TOLERATED_ONE_IN, Relaxed);
        }
    }
}

/// The read that this thread is making has come to the heap.
pub fn note_large_value() {
    LARGEST_READ.set(Values::Large);
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code)]
fn thread_usage() -> ThreadUsage {
    // SAFETY: it holds only integers, and the kernel writes nothing else.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
        usage
    };
    ThreadUsage { blocks_read: usage.ru_inblock as u64, sleeps: usage.ru_nvcsw as u64 }
}

#[cfg(not(target_os = "linux"))]
fn thread_usage() -> ThreadUsage {
    ThreadUsage::default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_is_cold_only_while_waits_add_up() {
        let (waits, start) = (Waits::new(Arc::default()), Instant::now());
        let wait_every = |from_ms: u64, gap_ms: u64, values| {
            let times = (0..100).map(|nth| start + Duration::from_millis(from_ms + nth * gap_ms));
            times.for_each(|now| waits.add(now, values, Duration::from_micros(150)));
            [Values::Small, Values::Large].map(|values| waits.is_cold(values))
        };
        assert_eq!(wait_every(0, 100, Values::Small), [false, false]);
        assert_eq!(wait_every(10_000, 1, Values::Large), [false, true]);
        assert_eq!(wait_every(11_000, 1, Values::Small), [true, true]);
        assert_eq!(wait_every(20_000, 200, Values::Small), [false, false]);
    }
}
