//! A guest types on while it is removed and soon added again. It may hear of either late, or of both at once.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tessellate_device::membership::{Change, Role};
use tessellate_device::{EditId, EditState, Event};
use tessellate_sim::{Dev, World, ms, relay};
use tessellate_wire::Rng;

use crate::team;

fn last_state(world: &World, author: Dev, edit: EditId) -> Option<EditState> {
    world.events(author).iter().rev().find_map(|event| match event {
        Event::Edits { edits, state, .. } if edits.contains(edit) => Some(*state),
        _ => None,
    })
}

/// The typing ends just after the add, so that no later edit can set a stuck one going.
fn play(seed: u64) {
    let (mut world, mut rng) = (World::new(seed), Rng::seed_from_u64(seed));
    let ([admin, other, guest], group) = team(&mut world);
    let user = world.user(guest);
    let mut edits = Vec::new();
    let chance = *[0.05, 0.3, 1.0].choose(&mut rng).unwrap();
    let mut step = |world: &mut World, rng: &mut Rng| {
        if rng.random_bool(chance) {
            world.set(other, group, "other", "1");
        }
        if world.is_awake(guest) && rng.random_bool(chance) {
            let epoch = world.group(guest, group).unwrap().epoch;
            edits.extend(world.try_set(guest, group, "guest", "1").map(|edit| (edit, epoch)));
        }
        world.run_for(ms(20));
    };
    (0..20).for_each(|_| step(&mut world, &mut rng));
    let node = world.federation().owner(relay(rng.random_range(0..3)), group.shard());
    let (fault, fault_at, add_at) =
        (rng.random_range(0..6), rng.random_range(0..90), rng.random_range(0..80));
    let removal = world.change(admin, group, Change::Remove { user });
    let (mut add, mut steps_left) = (None, rng.random_range(1..15));
    for at in 0..3_000 {
        match fault {
            0 if at == fault_at => world.terminate(node),
            1 if at == fault_at => world.pause(guest),
            2 if at == fault_at => world.reset_connections(guest),
            3 if at == 0 => world.terminate(node),
            3 if at == fault_at => world.start(node),
            4 if at == fault_at => world.pause(node),
            _ => {}
        }
        step(&mut world, &mut rng);
        if add.is_none() && at >= add_at && world.outcome(admin, removal).is_some() {
            add = Some(world.change(admin, group, Change::Add { users: vec![user], role: Role::Editor }));
        }
        if add.is_some_and(|add| world.outcome(admin, add).is_some()) {
            world.resume(guest);
            world.resume(node);
            steps_left -= 1;
            if steps_left == 0 {
                break;
            }
        }
    }
    let added_in = world.await_outcome(admin, add.unwrap()).unwrap().epoch;
    world.run_for(Duration::from_secs(30));
    for (edit, epoch) in edits {
        let state = last_state(&world, guest, edit);
        assert!(
            state == Some(EditState::Saved) || state == Some(EditState::Refused) && epoch < added_in,
            "seed {seed}: edit {} of epoch {epoch} is {state:?}, after an add in epoch {added_in}",
            edit.sequence
        );
    }
    assert_eq!(world.board(guest, group), world.board(admin, group));
}

#[test]
fn each_edit_is_saved_unless_it_was_made_from_the_old_seat_and_refused() {
    (0..24).for_each(play);
}
