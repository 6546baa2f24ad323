//! A map in short sorted runs, which its copies share. Every epoch copies, scans and encodes the whole roster, and
//! changes little of it.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A change copies one run, and a copy of the map counts a reference to each.
const MAX_RUN: usize = 64;

/// Encoded like a [`BTreeMap`].
#[derive(Clone)]
pub struct SortedMap<K, V> {
    /// None is empty. Each comes with a key that is above all of the run before, and not above its own first.
    runs: Vec<(K, Run<K, V>)>,
    len: usize,
}

type Run<K, V> = Arc<Vec<(K, V)>>;
/// A run, and a place in it.
type Place = (usize, usize);

impl<K, V> SortedMap<K, V> {
    pub fn new() -> Self {
        SortedMap { runs: Vec::new(), len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.runs.iter().flat_map(|(_, run)| run.iter()).map(|(key, value)| (key, value))
    }

    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.iter().map(|(key, _)| key)
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.iter().map(|(_, value)| value)
    }
}

impl<K: Ord + Copy, V: Clone> SortedMap<K, V> {
    pub fn contains_key(&self, key: &K) -> bool {
        self.find(key).is_ok()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.find(key).ok().map(|(run, at)| &self.runs[run].1[at].1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.find(key).ok().map(|place| self.value_mut(place))
    }

    pub fn get_or_insert(&mut self, key: K, value: V) -> &mut V {
        let place = self.find(&key).unwrap_or_else(|gap| self.fill(gap, key, value));
        self.value_mut(place)
    }

    /// Replaces any value that the key had.
    pub fn insert(&mut self, key: K, value: V) -> &mut V {
        let place = match self.find(&key) {
            Ok(place) => {
                *self.value_mut(place) = value;
                place
            }
            Err(gap) => self.fill(gap, key, value),
        };
        self.value_mut(place)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (run, at) = self.find(key).ok()?;
        let (_, value) = Arc::make_mut(&mut self.runs[run].1).remove(at);
        if self.runs[run].1.is_empty() {
            self.runs.remove(run);
        }
        self.len -= 1;
        Some(value)
    }

    pub fn retain(&mut self, is_kept: impl Fn(&K, &V) -> bool) {
        self.runs.retain_mut(|(_, run)| {
            if !run.iter().all(|(key, value)| is_kept(key, value)) {
                Arc::make_mut(run).retain(|(key, value)| is_kept(key, value));
            }
            !run.is_empty()
        });
        self.len = self.runs.iter().map(|(_, run)| run.len()).sum();
    }

    /// Where the key is, or else where it belongs.
    fn find(&self, key: &K) -> Result<Place, Place> {
        let (_, later) = self.runs.split_first().ok_or((0, 0))?;
        let run = later.partition_point(|(floor, _)| floor <= key);
        self.runs[run]
            .1
            .binary_search_by(|(held, _)| held.cmp(key))
            .map(|at| (run, at))
            .map_err(|at| (run, at))
    }

    fn value_mut(&mut self, (run, at): Place) -> &mut V {
        &mut Arc::make_mut(&mut self.runs[run].1)[at].1
    }

    /// Returns where the entry ends up.
    fn fill(&mut self, (run, at): Place, key: K, value: V) -> Place {
        self.len += 1;
        let Some((floor, entries)) = self.runs.get_mut(run) else {
            self.runs = vec![(key, Arc::new(vec![(key, value)]))];
            return (0, 0);
        };
        *floor = key.min(*floor);
        let entries = Arc::make_mut(entries);
        // Most groups are tiny, and a relay holds many.
        entries.reserve_exact(1);
        entries.insert(at, (key, value));
        if entries.len() <= MAX_RUN {
            return (run, at);
        }
        let upper = entries.split_off(MAX_RUN / 2);
        entries.shrink_to_fit();
        self.runs.insert(run + 1, (upper[0].0, Arc::new(upper)));
        at.checked_sub(MAX_RUN / 2).map_or((run, at), |at| (run + 1, at))
    }
}

impl<K, V> Default for SortedMap<K, V> {
    fn default() -> Self {
        SortedMap::new()
    }
}

impl<K: Ord + Copy, V: Clone> Extend<(K, V)> for SortedMap<K, V> {
    fn extend<I: IntoIterator<Item = (K, V)>>(&mut self, entries: I) {
        entries.into_iter().for_each(|(key, value)| _ = self.insert(key, value));
    }
}

impl<K: Copy, V> From<BTreeMap<K, V>> for SortedMap<K, V> {
    fn from(tree: BTreeMap<K, V>) -> Self {
        let (len, mut entries) = (tree.len(), tree.into_iter());
        let next_run = |_| {
            let mut run = Vec::with_capacity(entries.len().min(MAX_RUN));
            run.extend(entries.by_ref().take(MAX_RUN));
            (run[0].0, Arc::new(run))
        };
        SortedMap { runs: (0..len.div_ceil(MAX_RUN)).map(next_run).collect(), len }
    }
}

/// Where the runs end depends on the map's history, and is no part of its value.
impl<K: PartialEq, V: PartialEq> PartialEq for SortedMap<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<K: Eq, V: Eq> Eq for SortedMap<K, V> {}

impl<K: fmt::Debug, V: fmt::Debug> fmt::Debug for SortedMap<K, V> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.iter()).finish()
    }
}

impl<K: Serialize, V: Serialize> Serialize for SortedMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.len))?;
        self.iter().try_for_each(|(key, value)| map.serialize_entry(key, value))?;
        map.end()
    }
}

impl<'de, K: Ord + Copy + Deserialize<'de>, V: Deserialize<'de>> Deserialize<'de> for SortedMap<K, V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::deserialize(deserializer).map(SortedMap::from)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use tessellate_wire::{Rng, decode, encode};

    use super::*;

    /// Rosters are hashed as they are encoded, and released versions keep them in trees.
    #[test]
    fn it_holds_and_encodes_what_a_tree_does() {
        let (mut sorted, mut tree, mut rng) = (SortedMap::new(), BTreeMap::new(), Rng::seed_from_u64(1));
        for value in 0..1000u32 {
            let key = rng.random_range(0..40u8);
            if rng.random_ratio(1, 3) {
                assert_eq!(sorted.remove(&key), tree.remove(&key));
            } else {
                assert_eq!(*sorted.insert(key, value), value);
                tree.insert(key, value);
            }
            assert_eq!(encode(&sorted), encode(&tree));
        }
        let disordered: SortedMap<u8, u8> = decode(&encode(&vec![(2u8, 0u8), (1, 1), (2, 2)])).unwrap();
        assert_eq!(Vec::from_iter(disordered.iter()), [(&1, &1), (&2, &2)]);
    }

    /// An epoch that fails has changed only a copy.
    #[test]
    fn changes_across_many_runs_match_a_tree_and_leave_copies_alone() {
        let (mut sorted, mut tree, mut rng) = (SortedMap::new(), BTreeMap::new(), Rng::seed_from_u64(2));
        let mut most_runs = 0;
        for round in 0..200u32 {
            let (copy, copied) = (sorted.clone(), encode(&tree));
            for value in 0..100u32 {
                let key = rng.random_range(0..2000u16);
                assert_eq!(sorted.get(&key), tree.get(&key));
                match rng.random_range(0..4) {
                    0 => assert_eq!(sorted.remove(&key), tree.remove(&key)),
                    1 => assert_eq!(sorted.get_or_insert(key, value), tree.entry(key).or_insert(value)),
                    2 => assert_eq!(sorted.insert(key, value), tree.entry(key).insert_entry(value).get_mut()),
                    _ => {
                        sorted.get_mut(&key).into_iter().chain(tree.get_mut(&key)).for_each(|held| *held += 1)
                    }
                }
            }
            if round % 10 == 0 {
                let first = rng.random_range(0..2000u16);
                let gone = first.saturating_sub(500)..first + 500;
                sorted.retain(|key, _| !gone.contains(key));
                tree.retain(|key, _| !gone.contains(key));
            }
            assert_eq!((encode(&sorted), encode(&copy)), (encode(&tree), copied));
            let decoded = decode(&encode(&tree)).unwrap();
            assert_eq!(sorted, decoded);
            most_runs = most_runs.max(sorted.runs.len());
            if round % 30 == 0 {
                sorted = decoded;
            }
        }
        assert!(most_runs > 10);
    }
}
