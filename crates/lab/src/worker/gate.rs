//! Paces set-up to what the relays and this machine can do.
//!
//! No fixed number of steps at once suits both one worker on a laptop and a hundred on a cluster: too few
//! leave long links idle, and too many only queue. Such a queue holds up every step, while a slow node holds up only
//! those that pass through it. So the gate goes by its quickest steps.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;

use super::lock;

const FIRST_WIDTH: usize = 48;
const WIDTHS: std::ops::RangeInclusive<usize> = 8..=1024;
/// The width grows by a quarter with each round of quick steps.
const QUICK_STEPS_PER_WIDENING: usize = 4;
/// With fewer quick steps than this among the last 32, all are taken to queue.
const FEWEST_QUICK_STEPS: u32 = 6;

pub struct Gate {
    slots: Semaphore,
    pace: Mutex<Pace>,
    /// What a step takes in most regions when nothing queues, with some room.
    slow_after: Duration,
}

struct Pace {
    width: usize,
    quick_steps: usize,
    /// A bit for each of the last steps, which is set if it was quick.
    recent: u32,
}

impl Gate {
    pub fn new(slow_after: Duration) -> Gate {
        Gate { slots: Semaphore::new(FIRST_WIDTH), pace: Mutex::new(Pace::new()), slow_after }
    }

    pub async fn pass<T>(&self, step: impl Future<Output = T>) -> T {
        let slot = self.slots.acquire().await.expect("the gate is never closed");
        let began = Instant::now();
        let outcome = step.await;
        match lock(&self.pace).note(began.elapsed() <= self.slow_after) {
            ..0 => slot.forget(),
            more => self.slots.add_permits(more as usize),
        }
        outcome
    }
}

impl Pace {
    fn new() -> Pace {
        Pace { width: FIRST_WIDTH, quick_steps: 0, recent: u32::MAX }
    }

    /// Returns by how much the width changes.
    fn note(&mut self, is_quick: bool) -> isize {
        self.recent = self.recent << 1 | u32::from(is_quick);
        self.quick_steps += usize::from(is_quick);
        let change = match (is_quick, self.recent.count_ones() >= FEWEST_QUICK_STEPS) {
            (true, true) => self.quick_steps.is_multiple_of(QUICK_STEPS_PER_WIDENING).into(),
            (false, false) => -1,
            _ => 0,
        };
        let Some(width) = self.width.checked_add_signed(change).filter(|width| WIDTHS.contains(width)) else {
            return 0;
        };
        self.width = width;
        change
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// `quick_share` gives the chance of a quick step at a width.
    fn width_after_many_steps(quick_share: impl Fn(usize) -> f64) -> usize {
        let (mut pace, mut rng) = (Pace::new(), SmallRng::seed_from_u64(1));
        (0..20_000).for_each(|_| _ = pace.note(rng.random_bool(quick_share(pace.width))));
        pace.width
    }

    #[test]
    fn steps_that_are_slow_at_any_width_do_not_narrow_the_gate() {
        assert!(width_after_many_steps(|_| 0.4) > 1000);
    }

    #[test]
    fn a_queue_that_holds_up_every_step_does() {
        assert!((50..=210).contains(&width_after_many_steps(|width| f64::from(width < 200))));
        assert_eq!(width_after_many_steps(|_| 0.0), 8);
    }
}
