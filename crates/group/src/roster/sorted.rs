//! A map in one sorted array. Every epoch copies, scans and encodes the whole roster, and changes little of it.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Encoded like a [`BTreeMap`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SortedMap<K, V>(Vec<(K, V)>);

impl<K: Ord, V> SortedMap<K, V> {
    pub fn new() -> Self {
        SortedMap(Vec::new())
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.0.iter().map(|(key, value)| (key, value))
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.0.iter().map(|(_, value)| value)
    }

    pub fn contains_key(&self, key: &K) -> bool {
        self.find(key).is_ok()
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.find(key).ok().map(|at| &self.0[at].1)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.find(key).ok().map(|at| &mut self.0[at].1)
    }

    /// Replaces any value that the key had.
    pub fn insert(&mut self, key: K, value: V) -> &mut V {
        let found = self.find(&key);
        match found {
            Ok(at) => self.0[at].1 = value,
            Err(at) => self.0.insert(at, (key, value)),
        }
        &mut self.0[found.unwrap_or_else(|at| at)].1
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.find(key).ok().map(|at| self.0.remove(at).1)
    }

    fn find(&self, key: &K) -> Result<usize, usize> {
        self.0.binary_search_by(|(held, _)| held.cmp(key))
    }
}

impl<K: Ord + Serialize, V: Serialize> Serialize for SortedMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter())
    }
}

impl<'de, K: Ord + Deserialize<'de>, V: Deserialize<'de>> Deserialize<'de> for SortedMap<K, V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(SortedMap(BTreeMap::deserialize(deserializer)?.into_iter().collect()))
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
        assert_eq!(disordered.0, [(1, 1), (2, 2)]);
    }
}
