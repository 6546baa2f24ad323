//! Hash maps for the cores.
//!
//! Users choose many of the keys, so a program that faces them calls [`seed_maps`] first. The simulator does
//! not, and its maps iterate in the same order in every run.

use std::collections::{HashMap, HashSet};
use std::hash::BuildHasher;
use std::sync::OnceLock;

use foldhash::SharedSeed;
use foldhash::fast::{FixedState, FoldHasher};

pub type Map<K, V> = HashMap<K, V, MapHasher>;
pub type Set<T> = HashSet<T, MapHasher>;

static SEED: OnceLock<Seed> = OnceLock::new();

/// Keeps the seed that the process had when the map was made.
#[derive(Debug, Clone, Copy)]
pub struct MapHasher(Option<&'static Seed>);

type Seed = (u64, SharedSeed);

/// Makes collisions unpredictable in every map that is made from now on. Only the first call counts.
pub fn seed_maps(random: [u8; 16]) {
    let random = u128::from_le_bytes(random);
    SEED.get_or_init(|| (random as u64, SharedSeed::from_u64((random >> 64) as u64)));
}

impl Default for MapHasher {
    fn default() -> MapHasher {
        MapHasher(SEED.get())
    }
}

impl BuildHasher for MapHasher {
    type Hasher = FoldHasher<'static>;

    #[inline]
    fn build_hasher(&self) -> FoldHasher<'static> {
        match self.0 {
            Some((start, shared)) => FoldHasher::with_seed(*start, shared),
            None => FixedState::default().build_hasher(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seed_changes_new_maps_and_leaves_old_ones_readable() {
        let before: Set<u64> = (0..100).collect();
        seed_maps([7; 16]);
        let after: Set<u64> = (0..100).collect();
        assert!(!before.iter().eq(&after));
        assert!((0..100).all(|key| before.contains(&key) && after.contains(&key)));
    }
}
