//! Nodes that are short of processor time, in a quarter of the seeds.

use rand::{RngExt, SeedableRng};
use tessellate_wire::{RelayId, Rng};

use super::{Plan, pick, some};
use crate::{Lie, World};

/// Heartbeats alone take about a fifth of the least.
const SHARES: [f64; 3] = [0.005, 0.01, 0.05];

/// Some relays are starved while the faults last, and the first of them for good.
pub struct Starving(Vec<RelayId>);

impl Starving {
    pub fn begin(seed: u64, plan: &Plan, world: &mut World) -> Starving {
        let rng = &mut Rng::seed_from_u64(seed);
        rng.set_stream(16);
        // While a relay lies about its votes, no two honest ones may be long silent.
        let is_in_bounds = plan.liar.as_ref().is_none_or(|liar| !liar.lies.contains(&Lie::Equivocate));
        let share_of_relays =
            if rng.random_ratio(1, 4) && is_in_bounds { pick(rng, &[0.3, 0.6, 1.0]) } else { 0.0 };
        let relays = some(rng, &RelayId::ALL, share_of_relays);
        relays.iter().for_each(|relay| world.starve(*relay, pick(rng, &SHARES)));
        Starving(relays)
    }

    pub fn end(&self, world: &mut World) {
        self.0.iter().take(1).for_each(|relay| world.starve(*relay, SHARES[2]));
        self.0.iter().skip(1).for_each(|relay| world.stop_starving(*relay));
    }
}
