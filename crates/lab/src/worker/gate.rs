//! Paces set-up to what the relays and this machine can do.
//!
//! No fixed number of steps at once suits both one worker on a laptop and a hundred on a cluster: too few
//! leave long links idle, and too many only queue.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;

const FIRST_WIDTH: usize = 48;
const WIDTHS: std::ops::RangeInclusive<usize> = 8..=1024;
/// The width grows by a quarter with each round of quick steps.
const QUICK_STEPS_PER_WIDENING: usize = 4;

pub struct Gate {
    slots: Semaphore,
    width: AtomicUsize,
    quick_steps: AtomicUsize,
    /// What a step takes between the farthest regions when nothing queues, with some room.
    slow_after: Duration,
}

impl Gate {
    pub fn new(slow_after: Duration) -> Gate {
        Gate {
            slots: Semaphore::new(FIRST_WIDTH),
            width: FIRST_WIDTH.into(),
            quick_steps: 0.into(),
            slow_after,
        }
    }

    pub async fn pass<T>(&self, step: impl Future<Output = T>) -> T {
        let slot = self.slots.acquire().await.expect("the gate is never closed");
        let began = Instant::now();
        let outcome = step.await;
        if began.elapsed() > self.slow_after {
            if self.resize(-1) {
                slot.forget();
            }
        } else if self.quick_steps.fetch_add(1, Relaxed).is_multiple_of(QUICK_STEPS_PER_WIDENING)
            && self.resize(1)
        {
            self.slots.add_permits(1);
        }
        outcome
    }

    fn resize(&self, by: isize) -> bool {
        let resized = |width: usize| width.checked_add_signed(by).filter(|width| WIDTHS.contains(width));
        self.width.fetch_update(Relaxed, Relaxed, resized).is_ok()
    }
}
