//! The users and groups that have lately caused the most traffic, counted in bounded memory.
//!
//! This is the Misra-Gries summary, with the median taken off every counter when the table is full. So a key that has
//! more than one part in `KEYS / 2` of all bytes is sure to be listed, however many light ones come and go.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hash::Hash;

use serde::{Deserialize, Serialize};
use tessellate_wire::{GroupId, Map, Time, Topic, UserId};

use crate::timers::TRAFFIC_PERIOD;

const KEYS: usize = 4096;
const LISTED: usize = 1000;
/// One at a time, each would find the table gone from the processor's cache.
const COUNTED_AT_ONCE: usize = 512;

/// Bytes in this period and the one before it, the heaviest first. A count may be too low, but never too high.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Heaviest {
    pub users: Vec<(UserId, u64)>,
    pub groups: Vec<(GroupId, u64)>,
}

pub struct HeavyHitters<K> {
    current: Map<K, Counter>,
    previous: Map<K, Counter>,
    uncounted: Vec<(K, usize)>,
    period_began: Time,
}

#[derive(Default)]
struct Counter {
    /// Since the key got its place.
    bytes: u64,
    /// It loses the place when this is used up.
    credit: u64,
}

impl<K> Default for HeavyHitters<K> {
    fn default() -> HeavyHitters<K> {
        let (current, previous, uncounted, period_began) = Default::default();
        HeavyHitters { current, previous, uncounted, period_began }
    }
}

impl<K: Copy + Ord + Hash> HeavyHitters<K> {
    #[inline]
    pub fn count(&mut self, key: K, bytes: usize) {
        self.uncounted.push((key, bytes));
        if self.uncounted.len() == COUNTED_AT_ONCE {
            self.catch_up();
        }
    }

    fn catch_up(&mut self) {
        let mut uncounted = std::mem::take(&mut self.uncounted);
        uncounted.drain(..).for_each(|(key, bytes)| self.add(key, bytes));
        self.uncounted = uncounted;
    }

    fn add(&mut self, key: K, bytes: usize) {
        let counter = self.current.entry(key).or_default();
        counter.bytes += bytes as u64;
        counter.credit += bytes as u64;
        if self.current.len() >= KEYS {
            let mut credits: Vec<u64> = self.current.values().map(|counter| counter.credit).collect();
            let median = *credits.select_nth_unstable(KEYS / 2).1;
            self.current.retain(|_, counter| {
                counter.credit = counter.credit.saturating_sub(median);
                counter.credit > 0
            });
        }
    }

    pub fn age(&mut self, now: Time) {
        self.catch_up();
        if now - self.period_began >= TRAFFIC_PERIOD {
            (self.previous, self.period_began) = (std::mem::take(&mut self.current), now);
        }
    }

    pub fn heaviest(&mut self) -> Vec<(K, u64)> {
        self.catch_up();
        let mut sums: BTreeMap<K, u64> = BTreeMap::new();
        for (key, counter) in self.current.iter().chain(self.previous.iter()) {
            *sums.entry(*key).or_default() += counter.bytes;
        }
        let mut sums = Vec::from_iter(sums);
        sums.sort_by_key(|(_, bytes)| Reverse(*bytes));
        sums.truncate(LISTED);
        sums
    }
}

impl HeavyHitters<GroupId> {
    pub fn count_topic(&mut self, topic: &Topic, bytes: usize) {
        topic.group().into_iter().for_each(|group| self.count(group, bytes));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steady_key_is_found_among_any_number_that_each_bring_more_at_once() {
        let mut hitters = HeavyHitters::<u32>::default();
        for passer in 1..200_000 {
            hitters.count(passer, 1_000);
            hitters.count(0, 10);
            assert!(hitters.current.len() < KEYS);
        }
        assert_eq!(hitters.heaviest()[0], (0, 1_999_990));
    }

    #[test]
    fn bytes_count_for_two_periods() {
        let mut hitters = HeavyHitters::<u32>::default();
        hitters.count(7, 100);
        hitters.age(Time(0) + TRAFFIC_PERIOD);
        hitters.count(7, 10);
        assert_eq!(hitters.heaviest(), [(7, 110)]);
        hitters.age(Time(0) + 2 * TRAFFIC_PERIOD);
        assert_eq!(hitters.heaviest(), [(7, 10)]);
    }
}
