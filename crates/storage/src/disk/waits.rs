//! Which reads have waited for the disk, and whether so many do that fetching ahead pays.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::Values;

/// No disk answers sooner, so only slower reads cost a system call to tell.
const FASTEST_DISK: Duration = Duration::from_micros(20);
/// A thread also reads from the disk outside the store, so what it had read before must have been counted this lately.
const USAGE_LASTS: Duration = Duration::from_millis(1);
/// Parked work loses a turn, and waits for a second thread to get a processor. Waits on the main thread that take under
/// one part in this many of its time are cheaper, and do not reach the slowest 1% of edits.
const TOLERATED_ONE_IN: u32 = 100;
/// What may be owed before the store counts as cold, and at most. It is paid off at the tolerated rate.
const TOLERATED_DEBT: Duration = Duration::from_millis(5);
const MOST_DEBT: Duration = Duration::from_millis(50);
/// A wait includes any time without a processor, so it counts for no more than the median of the last so many.
const RECENT_WAITS: usize = 9;

/// Since the store was opened.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ReadCounts {
    /// The core's own reads that have waited for the disk.
    pub blocked: u64,
    pub blocked_for: Duration,
    pub fetches: u64,
    /// Fetches' reads that have waited for the disk.
    pub fetched_from_disk: u64,
}

pub struct Waits {
    /// By [`Values`].
    is_cold: [AtomicBool; 2],
    debts: Mutex<[Debt; 2]>,
    /// On all threads.
    count: AtomicU64,
    /// See [`super::Options::read_delay_ms`].
    delay_ms: Arc<AtomicU64>,
}

#[derive(Clone)]
struct Debt {
    paid_off_at: Instant,
    recent: VecDeque<Duration>,
}

#[derive(Clone, Copy, Default)]
struct ThreadUsage {
    blocks_read: u64,
    /// Of the program's own pages, which no fetch would bring.
    page_faults: u64,
    sleeps: u64,
}

thread_local! {
    static LAST_USAGE: Cell<Option<(Instant, ThreadUsage)>> = const { Cell::new(None) };
    static LARGEST_READ: Cell<Values> = const { Cell::new(Values::Small) };
}

impl Waits {
    pub fn new(delay_ms: Arc<AtomicU64>) -> Waits {
        let debt = Debt { paid_off_at: Instant::now(), recent: VecDeque::new() };
        let debts = Mutex::new([debt.clone(), debt]);
        Waits { is_cold: Default::default(), debts, count: AtomicU64::new(0), delay_ms }
    }

    pub fn count(&self) -> u64 {
        self.count.load(Relaxed)
    }

    /// Large values are found through small ones.
    pub fn is_cold(&self, values: Values) -> bool {
        self.is_cold[Values::Small as usize].load(Relaxed) || self.is_cold[values as usize].load(Relaxed)
    }

    /// Also returns how long the read took, if it went to the disk.
    pub fn watch<R>(&self, read: impl FnOnce() -> R) -> (R, Option<Duration>) {
        let delay_ms = self.delay_ms.load(Relaxed);
        let began = Instant::now();
        let last = LAST_USAGE.get().filter(|(at, _)| delay_ms == 0 && began < *at + USAGE_LASTS);
        let before = last.map_or_else(|| note_usage(began), |(_, usage)| usage);
        LARGEST_READ.set(Values::Small);
        let result = read();
        let ended = Instant::now();
        let after = if ended < began + FASTEST_DISK { before } else { note_usage(ended) };
        if after.blocks_read == before.blocks_read || after.page_faults != before.page_faults {
            return (result, None);
        }
        std::thread::sleep(Duration::from_millis(delay_ms * (after.sleeps - before.sleeps).max(1)));
        let waited = began.elapsed();
        self.count.fetch_add(1, Relaxed);
        self.judge(began + waited, Some((LARGEST_READ.get(), waited)));
        (result, Some(waited))
    }

    /// Call it now and then, so that a store becomes warm again.
    pub fn review(&self) {
        if self.is_cold(Values::Large) {
            self.judge(Instant::now(), None);
        }
    }

    fn judge(&self, now: Instant, wait: Option<(Values, Duration)>) {
        let mut debts = self.debts.lock().expect("nothing panics under this lock");
        wait.into_iter().for_each(|(values, waited)| debts[values as usize].add(now, waited));
        for (is_cold, debt) in self.is_cold.iter().zip(debts.iter()) {
            is_cold.store(debt.paid_off_at > now + TOLERATED_DEBT * TOLERATED_ONE_IN, Relaxed);
        }
    }
}

impl Debt {
    fn add(&mut self, now: Instant, waited: Duration) {
        self.recent.truncate(RECENT_WAITS - 1);
        self.recent.push_front(waited);
        let mut sorted = Vec::from(self.recent.clone());
        sorted.sort_unstable();
        let waited = waited.min(sorted[(sorted.len() - 1) / 2]);
        let owed = self.paid_off_at.duration_since(now) + waited * TOLERATED_ONE_IN;
        self.paid_off_at = now + owed.min(MOST_DEBT * TOLERATED_ONE_IN);
    }
}

fn note_usage(now: Instant) -> ThreadUsage {
    let usage = thread_usage();
    LAST_USAGE.set(Some((now, usage)));
    usage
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
    ThreadUsage {
        blocks_read: usage.ru_inblock as u64,
        page_faults: usage.ru_majflt as u64,
        sleeps: usage.ru_nvcsw as u64,
    }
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
            times.for_each(|now| waits.judge(now, Some((values, Duration::from_micros(150)))));
            [Values::Small, Values::Large].map(|values| waits.is_cold(values))
        };
        assert_eq!(wait_every(0, 100, Values::Small), [false, false]);
        assert_eq!(wait_every(10_000, 1, Values::Large), [false, true]);
        assert_eq!(wait_every(11_000, 1, Values::Small), [true, true]);
        assert_eq!(wait_every(20_000, 200, Values::Small), [false, false]);
    }

    #[test]
    fn a_few_waits_leave_a_store_warm_although_their_threads_lost_the_processor() {
        let (waits, start) = (Waits::new(Arc::default()), Instant::now());
        for nth in 0..1000 {
            let waited = Duration::from_micros(if nth % 4 == 3 { 200_000 } else { 700 });
            waits.judge(start + Duration::from_millis(100 * nth), Some((Values::Small, waited)));
            assert!(!waits.is_cold(Values::Large), "after {nth}");
        }
    }

    #[test]
    fn a_read_is_not_charged_with_what_its_thread_took_from_the_disk_before() {
        let waits = Waits::new(Arc::default());
        let long_ago = Instant::now() - USAGE_LASTS;
        LAST_USAGE.set(Some((long_ago, ThreadUsage { blocks_read: u64::MAX, ..thread_usage() })));
        assert_eq!(waits.watch(|| std::thread::sleep(2 * TOLERATED_DEBT)).1, None);
        assert!(!waits.is_cold(Values::Large));
    }
}
