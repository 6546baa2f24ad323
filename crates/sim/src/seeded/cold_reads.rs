//! Stores that are far larger than memory, in a third of the seeds.

use rand::{RngExt, SeedableRng};
use tessellate_wire::{RelayId, Rng};

use super::{pick, some};
use crate::{World, ms};

/// The longest leaves time for an epoch, a trim or a move while a request waits.
const FETCH_MS: [u64; 4] = [0, 2, 30, 400];

pub struct ColdReads {
    relays: Vec<RelayId>,
    rng: Rng,
}

impl ColdReads {
    pub fn begin(seed: u64) -> ColdReads {
        let mut rng = Rng::seed_from_u64(seed);
        rng.set_stream(67);
        let share_of_relays = if rng.random_ratio(1, 3) { pick(&mut rng, &[0.3, 1.0]) } else { 0.0 };
        ColdReads { relays: some(&mut rng, &RelayId::ALL, share_of_relays), rng }
    }

    /// A store may also become warm while work still waits.
    pub fn step(&mut self, world: &mut World) {
        for relay in &self.relays {
            if self.rng.random_ratio(1, 10) {
                world.slow_reads(*relay, ms(pick(&mut self.rng, &FETCH_MS)));
            }
        }
    }

    /// They stay cold, on a sound disk.
    pub fn end(&self, world: &mut World) {
        self.relays.iter().for_each(|relay| world.slow_reads(*relay, ms(FETCH_MS[1])));
    }
}
