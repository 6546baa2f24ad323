//! Paces set-up to what the relays and this machine can do.
//!
//! No fixed number of steps at once suits both one worker on a laptop and a hundred on a cluster: too few
//! leave long links idle, and too many only queue. Such a queue holds up every step, while a slow node holds up only
//! those that pass through it. So the gate goes by its quickest steps, and compares them with the best that it has seen.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;

use super::lock;

const FIRST_WIDTH: usize = 48;
const NARROWEST: usize = 8;
const WIDEST: usize = 1024;
/// Of all workers together. Each sees only its own steps, so those that began last would take all that relays can do.
const WIDEST_IN_ALL: usize = 32_768;
const STEPS_PER_ROUND: usize = 32;
/// A round is judged by the step of this rank, from the quickest.
const JUDGED_STEP: usize = 5;
/// In a round, so that the width grows by a quarter or halves in the time of one step.
const WIDENING: usize = STEPS_PER_ROUND / 4;
const NARROWING: usize = STEPS_PER_ROUND / 2;

pub struct Gate {
    slots: Semaphore,
    pace: Mutex<Pace>,
}

struct Pace {
    width: usize,
    widest: usize,
    /// Slots that are in use, and go when their steps end.
    surplus: usize,
    round: Vec<Duration>,
    /// A round is slow if it takes longer than this, and than twice the best round.
    slow_after: Duration,
    best: Duration,
}

impl Gate {
    /// `slow_after` is what a step takes in most regions when nothing queues, with some room.
    pub fn new(slow_after: Duration, workers: usize) -> Gate {
        Gate { slots: Semaphore::new(FIRST_WIDTH), pace: Mutex::new(Pace::new(slow_after, workers)) }
    }

    pub fn width(&self) -> usize {
        lock(&self.pace).width
    }

    pub async fn pass<T>(&self, step: impl Future<Output = T>) -> T {
        let slot = self.slots.acquire().await.expect("the gate is never closed");
        let began = Instant::now();
        let outcome = step.await;
        slot.forget();
        self.slots.add_permits(lock(&self.pace).note(began.elapsed()));
        outcome
    }
}

impl Pace {
    fn new(slow_after: Duration, workers: usize) -> Pace {
        let widest = (WIDEST_IN_ALL / workers).clamp(FIRST_WIDTH, WIDEST);
        Pace { width: FIRST_WIDTH, widest, surplus: 0, round: Vec::new(), slow_after, best: Duration::MAX }
    }

    /// Returns how many steps may begin in place of the one that has ended.
    fn note(&mut self, took: Duration) -> usize {
        let before = self.width + self.surplus;
        self.round.push(took);
        if self.round.len() == STEPS_PER_ROUND {
            let quick = *self.round.select_nth_unstable(JUDGED_STEP).1;
            self.round.clear();
            // So few steps make no queue, so others have slowed the relays, and the best is out of date.
            self.best = if self.width == NARROWEST { quick } else { self.best.min(quick) };
            let is_slow = quick > self.slow_after.max(2 * self.best);
            let width = if is_slow { self.width.saturating_sub(NARROWING) } else { self.width + WIDENING };
            self.width = width.clamp(NARROWEST, self.widest);
        }
        self.surplus = (before - 1).saturating_sub(self.width);
        self.width.saturating_sub(before - 1)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// `seconds` gives a step's length from the steps under way and a draw between 0 and 1.
    fn steps_at_once(seconds: impl Fn(f64, f64) -> f64) -> usize {
        let (mut pace, mut rng) = (Pace::new(Duration::from_secs(2), 1), SmallRng::seed_from_u64(1));
        (0..20_000).fold(FIRST_WIDTH, |steps, _| {
            steps - 1 + pace.note(Duration::from_secs_f64(seconds(steps as f64, rng.random())))
        })
    }

    #[test]
    fn steps_that_are_slow_at_any_width_do_not_narrow_the_gate() {
        assert!(steps_at_once(|_, draw| if draw < 0.6 { 20.0 } else { 1.0 }) > 1000);
        assert!(steps_at_once(|_, draw| 5.0 + draw) > 1000);
    }

    #[test]
    fn nor_do_relays_that_others_have_slowed_since_the_first_steps() {
        let steps = std::cell::Cell::new(0);
        assert!(steps_at_once(|_, _| if steps.replace(steps.get() + 1) < 100 { 1.0 } else { 5.0 }) > 1000);
    }

    #[test]
    fn a_queue_that_holds_up_every_step_does() {
        let with_steps_per_s = |most: f64| steps_at_once(|steps, _| (steps / most).max(1.0));
        assert!((170..230).contains(&with_steps_per_s(100.0)));
        assert!((70..120).contains(&with_steps_per_s(5.0)));
    }
}
