//! Operators block a user, at the end of an eighth of the seeds that have no liar.

use std::collections::BTreeSet;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{GroupId, RelayId, Rng, UserId};

use super::Plan;
use crate::{Dev, PLAINTEXT, World, ms};

/// An edit is kept while all five block its writer's user, and saved while only two do.
pub fn check(seed: u64, plan: &Plan, writer: Dev, group: GroupId, world: &mut World) {
    let rng = &mut Rng::seed_from_u64(seed);
    rng.set_stream(43);
    if !rng.random_ratio(1, 8) || plan.liar.is_some() {
        return;
    }
    let mut relays = RelayId::ALL;
    relays.shuffle(rng);
    set_blocked(world, &relays, Some(world.user(writer)));
    let edit = world.set(writer, group, "blocked", PLAINTEXT);
    world.run_for(ms(3_000));
    assert!(!world.is_saved(edit), "a user that every relay blocks has saved an edit");
    set_blocked(world, &relays[..MAJORITY], None);
    world.run_until("a user that two relays block saves an edit", |world| world.is_saved(edit));
    // It also checks that the device does not keep knocking.
    world.settle();
    set_blocked(world, &relays, None);
}

fn set_blocked(world: &mut World, relays: &[RelayId], user: Option<UserId>) {
    for node in world.nodes().into_iter().filter(|node| relays.contains(&node.relay)) {
        world.feed_node(node, |core| core.set_blocked_users(BTreeSet::from_iter(user)));
    }
}
