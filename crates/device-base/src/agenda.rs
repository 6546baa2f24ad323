//! Which topics need attention, now or later. Idle topics cost nothing in a turn.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use tessellate_wire::{Map, Rng, Time, Topic};

#[derive(Default)]
pub struct Agenda {
    touched: Vec<Topic>,
    timers: BTreeSet<(Time, Topic)>,
    earliest: Map<Topic, Time>,
}

impl Agenda {
    pub fn touch(&mut self, topic: Topic) {
        if self.touched.last() != Some(&topic) {
            self.touched.push(topic);
        }
    }

    /// Only a topic's earliest timer is kept, so whoever attends to it sets all that still matter again.
    pub fn wake(&mut self, topic: Topic, at: Time) {
        if self.earliest.get(&topic).is_none_or(|earliest| at < *earliest) {
            if let Some(later) = self.earliest.insert(topic, at) {
                self.timers.remove(&(later, topic));
            }
            self.timers.insert((at, topic));
        }
    }

    /// Whether `at` has come. If not, the topic is woken then.
    pub fn is_due(&mut self, topic: Topic, at: Time, now: Time) -> bool {
        if at > now {
            self.wake(topic, at);
        }
        at <= now
    }

    pub fn deadline(&self) -> Option<Time> {
        self.timers.first().map(|(at, _)| *at)
    }

    /// Boards sort before blobs, which puts small edits first in a frame.
    pub fn take_due(&mut self, now: Time) -> Vec<Topic> {
        while let Some(&(at, topic)) = self.timers.first().filter(|(at, _)| *at <= now) {
            self.timers.remove(&(at, topic));
            self.earliest.remove(&topic);
            self.touched.push(topic);
        }
        let mut due = std::mem::take(&mut self.touched);
        due.sort_unstable();
        due.dedup();
        due
    }
}

/// `base`, doubled for each earlier failure up to sixteen times its length.
pub fn doubled(base: Duration, failures: u32) -> Duration {
    base * (1 << failures.min(4))
}

/// Drawn evenly from zero to `longest`.
pub fn up_to(longest: Duration, rng: &mut Rng) -> Duration {
    Duration::from_micros(rng.random_range(0..=longest.as_micros() as u64))
}

/// Between `wait` and half as long again, so that devices that failed together do not return together.
pub fn jittered(wait: Duration, rng: &mut Rng) -> Duration {
    wait + up_to(wait / 2, rng)
}
