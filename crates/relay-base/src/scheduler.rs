//! Shares each turn among the kinds of work that can wait, by deficit round robin.
//!
//! Work is priced in the bytes that could be passed on meanwhile, and not timed, so a simulated node schedules as a
//! real one does. Consensus, heartbeats and devices' edits never wait. The more a turn has of those, the more
//! the next one grants to the rest, so no kind starves on a busy node.

use std::time::Duration;

use crate::timers::LATE_TURN;

/// Finding a topic on the disk.
pub const LOOKUP_BYTES: usize = 4 << 10;
/// A write to a socket, or the signature that most messages between relays need.
pub const MESSAGE_BYTES: usize = 8 << 10;
/// The weight of the work that never waits.
const UNQUEUED_WEIGHT: usize = 16;
/// Of the quantum, so that a burst of that work does not make the next turn as long again.
const MOST_STRETCH: usize = 4;
const MOST_SHRINKING: usize = 128;
/// Readers' grants grow so many times less with that work. Their answers add to it, so they would keep a turn long.
/// With much less, a node whose turns are always late would open fewer boards than a calm day asks for.
const READERS_DAMPING: usize = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Class {
    /// Other relays' batches and answers. They finish work that is under way, so they outweigh all that starts more.
    Copies,
    /// Their questions for witnesses and lookups, of which a crowd of new sessions brings far more than batches.
    Witnesses,
    /// What the brake has held back.
    Writers,
    /// Repeating records whose receipts are overdue.
    Recalls,
    /// The first requests of devices that are failing over, and of other new sessions.
    HurriedSessions,
    NewSessions,
    /// Subscriptions and questions at an owner: of sessions that it knows, and of new ones.
    Readers,
    NewReaders,
    /// Reading pages for devices, and writing them to sockets.
    Backfill,
    Pages,
    /// Writing large messages, such as an epoch that thousands of devices get at once.
    Parts,
    /// Repair: deciding what to pull, answering peers, and storing their answers.
    Asking,
    Answering,
    Storing,
}

const CLASSES: usize = Class::Storing as usize + 1;
/// In the order of [`Class`].
const WEIGHTS: [isize; CLASSES] = [32, 4, 4, 4, 4, 1, 12, 4, 2, 1, 4, 2, 2, 4];

pub struct Scheduler {
    usual_quantum: usize,
    /// What the processor has lately had time for.
    least_quantum: usize,
    /// What a class of weight one is granted in this turn.
    quantum: usize,
    /// Negative after a step that cost more than was left.
    credits: [isize; CLASSES],
    /// Those that wait for the disk, and have no credit meanwhile.
    held: [bool; CLASSES],
    unqueued: usize,
}

impl Scheduler {
    pub fn new(quantum: usize) -> Scheduler {
        // Any sum of grants then fits.
        let quantum = quantum.clamp(1, isize::MAX as usize >> 12);
        let credits = WEIGHTS.map(|weight| weight * quantum as isize);
        Scheduler {
            usual_quantum: quantum,
            least_quantum: quantum,
            quantum,
            credits,
            held: [false; CLASSES],
            unqueued: 0,
        }
    }

    /// Plays as many rounds as it takes for some waiting class to have credit. None saves up more than one grant.
    pub fn begin_turn(&mut self, lateness: Duration) {
        // Only a turn that used up a grant shows that there is time for more.
        let most_growth = if self.credits.iter().any(|credit| *credit <= 0) { 2.0 } else { 1.0 };
        let least =
            (self.least_quantum as f64 * LATE_TURN.div_duration_f64(lateness).min(most_growth)) as usize;
        self.least_quantum = least.clamp(self.usual_quantum.div_ceil(MOST_SHRINKING), self.usual_quantum);
        let matching = std::mem::take(&mut self.unqueued) / UNQUEUED_WEIGHT;
        self.quantum = matching.clamp(self.least_quantum, MOST_STRETCH * self.usual_quantum);
        let mut grants = WEIGHTS.map(|weight| weight * self.quantum as isize);
        for class in [Class::Readers as usize, Class::NewReaders as usize] {
            grants[class] = WEIGHTS[class] * self.least_quantum.max(self.quantum / READERS_DAMPING) as isize;
        }
        let owing = self.credits.iter().zip(grants).filter(|(credit, _)| **credit <= 0);
        let rounds = owing.map(|(credit, grant)| 1 - credit / grant).min().unwrap_or(1);
        for (credit, grant) in self.credits.iter_mut().zip(grants) {
            *credit = grant.min(*credit + rounds * grant);
        }
    }

    pub fn quantum(&self) -> usize {
        self.quantum
    }

    pub fn credit(&self, class: Class) -> usize {
        if self.is_held(class) { 0 } else { self.credits[class as usize].max(0) as usize }
    }

    pub fn is_held(&self, class: Class) -> bool {
        self.held[class as usize]
    }

    pub fn set_held(&mut self, class: Class, is_held: bool) {
        self.held[class as usize] = is_held;
    }

    pub fn has_credit(&self, class: Class) -> bool {
        self.credit(class) > 0
    }

    pub fn charge(&mut self, class: Class, bytes: usize) {
        self.credits[class as usize] -= bytes as isize;
    }

    pub fn charge_unqueued(&mut self, bytes: usize) {
        self.unqueued += bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What each class gets done in a thousand turns, if it always has steps of this cost.
    fn shares<const N: usize>(steps: [(Class, usize); N], unqueued: usize) -> [usize; N] {
        let (mut scheduler, mut done) = (Scheduler::new(100), [0; N]);
        for _ in 0..1000 {
            scheduler.charge_unqueued(unqueued);
            scheduler.begin_turn(Duration::ZERO);
            for ((class, cost), done) in steps.into_iter().zip(&mut done) {
                while scheduler.has_credit(class) {
                    scheduler.charge(class, cost);
                    *done += cost;
                }
            }
        }
        done
    }

    #[test]
    fn large_steps_win_no_larger_share() {
        assert_eq!(shares([(Class::Copies, 10), (Class::Storing, 4000)], 0), [3_200_000, 400_000]);
    }

    #[test]
    fn a_class_that_is_alone_takes_a_step_in_every_turn() {
        assert_eq!(shares([(Class::Storing, 4000)], 0), [4_000_000]);
    }

    #[test]
    fn work_that_never_waits_starves_nothing() {
        assert_eq!(shares([(Class::Backfill, 10)], 4_800), [600_000]);
    }
}
