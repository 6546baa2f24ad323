//! Cursors: who is sent them, how often, and how late.

use std::time::Duration;

use tessellate_device::Event;
use tessellate_sim::{Dev, Fate, World};
use tessellate_wire::GroupId;
use tessellate_wire::device::ToDevice;

use crate::{message_to, team};

fn point(world: &mut World, device: Dev, group: GroupId, state: &[u8]) {
    world.act(device, |core| core.set_presence(group, state.to_vec())).unwrap();
}

/// The state of `author` that `viewer` shows.
fn shown(world: &World, viewer: Dev, author: Dev) -> Option<Vec<u8>> {
    world.events(viewer).iter().rev().find_map(|event| match event {
        Event::Presence { device, state, .. } if *device == world.device(author).id() => Some(state.to_vec()),
        _ => None,
    })
}

#[test]
fn a_viewer_that_missed_a_large_state_asks_for_it() {
    let mut world = World::new(3);
    let ([ann, bob], group) = team(&mut world);
    world.run_for(Duration::from_secs(1));
    let state =
        |place: u8| [place].into_iter().chain((0..5000u32).flat_map(u32::to_le_bytes)).collect::<Vec<_>>();
    world.tamper(move |packet| match message_to(packet, bob) {
        Some(ToDevice::Presence { .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    point(&mut world, ann, group, &state(1));
    world.run_for(Duration::from_secs(1));
    world.stop_tampering();
    point(&mut world, ann, group, &state(2));
    world.run_for(Duration::from_secs(1));
    assert_eq!(shown(&world, bob, ann), Some(state(2)));
    assert_eq!(shown(&world, ann, bob), None, "asking is no state of the viewer's");
}
