//! A thief in a seeded run. It holds the store of one of the founder's devices, which is revoked, and keeps trying.

use rand::{RngExt, SeedableRng};
use tessellate_wire::Rng;

use super::pick;
use crate::{Dev, Theft, World};

pub struct Thief {
    /// Its own, so that a seed without a thief plays as it otherwise would.
    rng: Rng,
    stolen: Dev,
}

impl Thief {
    /// A quarter of the seeds have one.
    pub fn begin(seed: u64, founder: Dev, world: &mut World) -> Option<Thief> {
        let mut rng = Rng::seed_from_u64(seed);
        rng.set_stream(4);
        if !rng.random_ratio(1, 4) {
            return None;
        }
        let (stolen, groups) = (world.link_device(founder), world.checks.epochs.groups());
        world.run_until("it has joined", |world| groups.iter().all(|group| world.is_member(stolen, *group)));
        world.deafen(stolen);
        let id = world.device_id(stolen);
        let change =
            world.act(founder, |core| core.with_membership(|groups, host| groups.revoke_device(host, id)));
        world.await_outcome(founder, change.expect("the founder knows the device")).expect("it is revoked");
        world.mark_stolen(stolen);
        Some(Thief { rng, stolen })
    }

    pub fn step(&mut self, world: &mut World) {
        if self.rng.random_ratio(1, 3) && world.is_awake(self.stolen) {
            let (group, theft) =
                (pick(&mut self.rng, &world.checks.epochs.groups()), pick(&mut self.rng, &Theft::ALL));
            world.attempt_theft(self.stolen, group, theft, &mut self.rng);
        }
    }
}
