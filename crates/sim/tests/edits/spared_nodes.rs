//! What a node gives up before it sends any device away. Relay 1 is the nearest to relay 0, and is strained.

use std::cell::Cell;
use std::rc::Rc;

use tessellate_sim::{Dev, Message, World, ms, relay};
use tessellate_wire::GroupId;
use tessellate_wire::device::Request;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::repair::RepairMessage;

use crate::{relay_of, request_from, team};

fn strained_team(seed: u64) -> (World, [Dev; 2], GroupId) {
    let mut world = World::new(seed);
    let (devices, group) = team(&mut world);
    world.feign_lag(relay(1), ms(40));
    world.run_for(ms(2000));
    (world, devices, group)
}

/// Twenty times a second.
fn repeat(world: &mut World, seconds: u32, mut act: impl FnMut(&mut World)) {
    for _ in 0..20 * seconds {
        act(world);
        world.run_for(ms(50));
    }
}

/// The last edit must be saved and seen soon afterwards.
fn type_for(world: &mut World, [author, viewer]: [Dev; 2], group: GroupId, seconds: u32) {
    repeat(world, seconds, |world| _ = world.set(author, group, "typing", "1"));
    let key = format!("{:?}", world.now());
    let edit = world.set(author, group, &key, "1");
    world.run_for(ms(500));
    assert!(world.is_saved(edit) && world.board(viewer, group).contains_key(&key));
}

fn count_from_the_slow(world: &mut World, is_one: fn(&PeerMessage) -> bool) -> Rc<Cell<usize>> {
    world.meter_or_none(move |packet| match &packet.message {
        Message::Peer(message) if packet.from.relay() == Some(relay(1)) => is_one(message).into(),
        _ => 0,
    })
}

fn is_receipt(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Receipt(_))
}

#[test]
fn a_spared_node_keeps_its_viewers_and_its_copy_and_signs_only_once_it_is_needed() {
    let (mut world, devices, group) = strained_team(1);
    type_for(&mut world, devices, group, 2);
    let receipts = count_from_the_slow(&mut world, is_receipt);
    let pulls =
        count_from_the_slow(&mut world, |it| matches!(it, PeerMessage::Repair(RepairMessage::Pull { .. })));
    type_for(&mut world, devices, group, 10);
    assert_eq!((receipts.get(), pulls.get(), relay_of(&world, devices[1])), (0, 0, Some(relay(1))));

    // This edit's batch leaves before its origin knows.
    (2..5).for_each(|seat| world.pause(relay(seat)));
    let edit = world.set(devices[0], group, "first", "1");
    world.run_for(ms(2000));
    assert!(world.is_saved(edit));
    type_for(&mut world, devices, group, 2);
    assert!(receipts.get() > 20, "{receipts:?}");
}

#[test]
fn its_devices_send_fewer_cursors_until_it_has_time_again() {
    let (mut world, [_, bob], group) = strained_team(3);
    let states =
        world.meter(move |it| matches!(request_from(it, bob), Some(Request::Presence { .. })).into());
    let point = move |world: &mut World| {
        let state = world.now().0.to_le_bytes().to_vec();
        world.act(bob, |core| core.set_presence(group.first_board(), state)).unwrap()
    };
    repeat(&mut world, 6, point);
    states.set(0);
    repeat(&mut world, 10, point);
    assert!((50..70).contains(&states.get()), "{states:?}");
    world.feign_lag(relay(1), ms(0));
    world.run_for(ms(15_000));
    states.set(0);
    repeat(&mut world, 1, point);
    assert_eq!(states.get(), 20);
}
