//! Devices that send far more than their relay allows, and what a quiet device at that relay feels of it.

use tessellate_device::Event;
use tessellate_sim::{Setup, World, ms, relay};
use tessellate_wire::Refusal;

use crate::{await_key, count_events, move_to};

/// The flooders have minutes of edits to send, so whatever waited behind them would time out.
fn flood_beside_a_quiet_board(setup: Setup) {
    let mut world = World::with(setup);
    world.device_config.merge_backlog = false;
    let devices @ [ann, bob, cy, dan] = world.add_users();
    let (quiet, flooded) = (world.group_of(ann, &[bob]), world.group_of(cy, &[dan]));
    devices.into_iter().for_each(|device| move_to(&mut world, device, relay(0)));
    let before = world.events(ann).len();
    let value = "x".repeat(1_000);
    let last_edits = [cy, dan].map(|flooder| {
        (0..1_000).for_each(|_| _ = world.set(flooder, flooded, "key", &value));
        world.set(flooder, flooded, "key", &value)
    });
    let is_too_fast = |it: &Event| matches!(it, Event::Throttled { refusal: Refusal::TooFast { .. }, .. });
    world.run_until("the flood is held back", |world| count_events(world, cy, is_too_fast) > 0);

    for nth in 0..100 {
        let edit = world.set(ann, quiet, &nth.to_string(), "quiet");
        assert!(world.run_within(ms(500), |world| world.is_saved(edit)), "edit {nth} waited");
    }
    await_key(&mut world, bob, quiet, "99");
    for event in &world.events(ann)[before..] {
        assert!(!matches!(event, Event::Throttled { .. } | Event::Connectivity(_)), "{event:?}");
    }
    assert!(!last_edits.into_iter().any(|edit| world.is_saved(edit)));
}

#[test]
fn the_neighbour_of_a_flooded_board_stays_at_its_relay() {
    let mut setup = Setup::new(1);
    setup.limits.group_records_per_s = 20;
    flood_beside_a_quiet_board(setup);
}

#[test]
fn the_neighbour_of_a_flooding_device_stays_at_its_relay() {
    let mut setup = Setup::new(1);
    setup.limits.device_bytes_per_s = 10_000;
    flood_beside_a_quiet_board(setup);
}
