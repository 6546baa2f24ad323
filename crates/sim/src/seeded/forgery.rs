//! Writers in a seeded run that now and then upload other content under the ids of their blobs.

use rand::{RngExt, SeedableRng};
use tessellate_wire::{GroupId, RelayId, Rng};

use super::{has_narrow_lines, pick};
use crate::World;

pub struct Forgery {
    /// Its own, so that a seed without forgery plays as it otherwise would.
    rng: Rng,
}

impl Forgery {
    /// A quarter of the seeds have it. Narrow lines are timed by what honest writers send.
    pub fn begin(seed: u64) -> Option<Forgery> {
        let mut rng = Rng::seed_from_u64(seed);
        rng.set_stream(11);
        (rng.random_ratio(1, 4) && !has_narrow_lines(seed)).then_some(Forgery { rng })
    }

    pub fn step(&mut self, world: &mut World, group: GroupId) {
        let rng = &mut self.rng;
        let (writer, source) = (pick(rng, &world.devices()), pick(rng, &RelayId::ALL));
        if rng.random_ratio(1, 4)
            && world.is_awake(writer)
            && world.device(writer).check_writable(group).is_ok()
            && world.is_running(world.federation().owner(source, group.shard()))
        {
            world.swap_blobs(writer, source, group, rng);
        }
    }
}
