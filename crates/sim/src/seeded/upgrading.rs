//! Mixed releases, in a fifth of the seeds.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tessellate_wire::{Features, GroupId, RelayId, Rng};

use super::{pick, some};
use crate::{Dev, LATER_FEATURE, PLAINTEXT, World, ms};

pub struct Upgrading(Rng);

impl Upgrading {
    pub fn begin(seed: u64, world: &mut World) -> Option<Upgrading> {
        let mut rng = Rng::seed_from_u64(seed);
        rng.set_stream(37);
        if !rng.random_ratio(1, 5) {
            return None;
        }
        some(&mut rng, &world.places(), 0.5).into_iter().for_each(|place| world.install(place, true));
        Some(Upgrading(rng))
    }

    /// Something is upgraded or rolled back.
    pub fn step(&mut self, world: &mut World) {
        let place = *world.places().choose(&mut self.0).expect("there are nodes");
        world.install(place, self.0.random());
    }

    /// At rest, some or all operators upgrade and try to turn every feature on. `writer` is still of whichever
    /// release it was, and makes an edit that must be saved once it has upgraded too.
    pub fn end(mut self, world: &mut World, writer: Dev, group: GroupId) {
        let left_behind = pick(&mut self.0, &[None, None, Some(0), Some(3)]).map(|seat| RelayId::ALL[seat]);
        for node in world.nodes() {
            world.terminate(node);
            world.run_for(ms(pick(&mut self.0, &[0, 50, 500])));
            world.install(node, Some(node.relay) != left_behind);
            world.start(node);
            world.run_for(ms(self.0.random_range(0..300)));
        }
        let is_on = world.turn_on(Features::of_federation() | LATER_FEATURE).is_ok();
        assert!(is_on || left_behind.is_some(), "all five have endorsed the feature, and it is off");
        let edit = world.set(writer, group, "upgraded", PLAINTEXT);
        world.run_for(ms(1000));
        world.devices().into_iter().for_each(|device| world.upgrade(device));
        world.settle();
        assert!(world.is_saved(edit), "an edit from before the upgrade is {:?}", world.edit_state(edit));
    }
}
