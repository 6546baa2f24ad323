//! The simulator's chance. Each draw has a name, and depends on no draw of another name, so that one more packet
//! leaves the rest of a run as it was. See `journal/separate-generators.md`.

use std::hash::{Hash, Hasher};

use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use tessellate_wire::{Map, Rng, Time};

/// An extra draw shifts the later ones of its name only to the end of such a spell.
const SPELL_US: u64 = 32_000;

pub struct Dice {
    seed: u64,
    /// For each name, its latest spell and the draws in it.
    draws: Map<u64, (u64, u64)>,
}

impl Dice {
    pub fn new(seed: u64) -> Dice {
        Dice { seed, draws: Map::default() }
    }

    /// The next generator of this name, whenever it is asked for. For keys, ids and what a fault does.
    pub fn next(&mut self, name: impl Hash) -> Rng {
        Rng::seed_from_u64(self.count(name, 0))
    }

    /// The next generator of this name in the present spell. For what comes often, such as a link's delays.
    pub fn next_at(&mut self, name: impl Hash, now: Time) -> Xoshiro256PlusPlus {
        Xoshiro256PlusPlus::seed_from_u64(self.count(name, now.0 / SPELL_US))
    }

    /// The same generator throughout a spell. For what is planned any number of times and happens once.
    pub fn fixed_at(&self, name: impl Hash, time: Time) -> Xoshiro256PlusPlus {
        Xoshiro256PlusPlus::seed_from_u64(digest((self.seed, name, time.0 / SPELL_US)))
    }

    fn count(&mut self, name: impl Hash, spell: u64) -> u64 {
        let name = digest((self.seed, name));
        let latest = self.draws.entry(name).or_default();
        *latest = (spell, if latest.0 == spell { latest.1 + 1 } else { 1 });
        digest((name, *latest))
    }
}

/// FNV-1a. The standard library's hasher may change with the compiler, which would re-roll every script.
pub fn digest(value: impl Hash) -> u64 {
    struct Fnv(u64);

    impl Hasher for Fnv {
        fn write(&mut self, bytes: &[u8]) {
            for byte in bytes {
                self.0 = (self.0 ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3);
            }
        }

        fn finish(&self) -> u64 {
            self.0
        }
    }

    let mut hasher = Fnv(0xcbf2_9ce4_8422_2325);
    value.hash(&mut hasher);
    hasher.finish()
}
