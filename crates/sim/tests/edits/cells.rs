//! A device keeps its session and its standby in one cell, so that nodes need no trunks to other relays' other cells.

use std::time::Duration;

use tessellate_device::Connectivity;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Message, Packet, Place, Setup, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::{GroupId, NodeId};

use crate::alarms::time_to_see;
use crate::office::Fault;
use crate::{message_to, meter, relay_of, request_from};

pub fn gateway_of(world: &World, device: Dev) -> Option<NodeId> {
    match world.device(device).connectivity() {
        Connectivity::Online { node, .. } | Connectivity::CutOff { node, .. } => Some(node),
        Connectivity::Offline => None,
    }
}

pub fn owner(world: &World, seat: usize, group: GroupId) -> NodeId {
    world.federation().owner(relay(seat), group.shard())
}

/// Ann in Washington and Bob in Frankfurt share two boards in different cells. She has the first open, and he the second.
pub fn two_cells(setup: Setup) -> (World, [Dev; 2], [GroupId; 2]) {
    let mut world = World::with(setup);
    let [ann, bob] = world.add_users();
    let first = world.group_of(ann, &[bob]);
    world.close(bob, first);
    let second = loop {
        let group = world.group_of(ann, &[bob]);
        world.close(ann, group);
        if owner(&world, 0, group) != owner(&world, 0, first) {
            break group;
        }
        world.close(bob, group);
    };
    world.run_for(Duration::from_secs(70));
    (world, [ann, bob], [first, second])
}

pub fn switch(world: &mut World, device: Dev, from: GroupId, to: GroupId) {
    world.close(device, from);
    world.open(device, to);
}

fn four_cells(seed: u64) -> Setup {
    Setup { owners: [4; 5], ..Setup::new(seed) }
}

fn crosses_cells(packet: &Packet) -> usize {
    usize::from(matches!((packet.from, packet.to), (Place::Node(from), Place::Node(to))
        if from.relay != to.relay && from.number != to.number))
}

fn count_greetings(world: &mut World, device: Dev) -> std::rc::Rc<std::cell::Cell<usize>> {
    meter(world, move |packet| {
        usize::from(
            packet.from == device.into() && matches!(packet.message, Message::ToRelay(ToRelay::Hello(_))),
        )
    })
}

#[test]
fn switching_boards_sends_nothing_to_another_relays_other_cells() {
    for seed in 0..3 {
        let (mut world, [ann, _], boards) = two_cells(four_cells(seed));
        let (crossing, greetings) = (world.meter_or_none(crosses_cells), count_greetings(&mut world, ann));
        for visit in 1..=4 {
            switch(&mut world, ann, boards[(visit + 1) % 2], boards[visit % 2]);
            world.run_for(Duration::from_secs(12));
            assert_eq!(gateway_of(&world, ann), Some(owner(&world, 0, boards[visit % 2])));
        }
        assert_eq!((crossing.get(), greetings.get()), (0, 8), "with seed {seed}");
    }
}

#[test]
fn a_relay_that_fails_while_the_standby_follows_is_left_as_quickly_as_ever() {
    let faults: [(Fault, u64); 2] = [(World::kill, 250), (World::pause, 450)];
    for (after_ms, (fault, limit_ms)) in
        [0, 150, 300, 450, 600, 900].into_iter().flat_map(|it| faults.map(|fault| (it, fault)))
    {
        let (mut world, [ann, bob], [first, second]) = two_cells(four_cells(after_ms));
        // A node that nobody has watched yet sends its first pulse only after a round trip.
        let [.., colleague]: [Dev; 4] = world.add_users();
        world.commit(ann, second, Change::Add { users: vec![world.user(colleague)], role: Role::Viewer });
        world.open(colleague, second);
        world.run_for(Duration::from_secs(40));
        switch(&mut world, ann, first, second);
        let gateway = owner(&world, 0, second);
        world.run_until("she has moved", |world| gateway_of(world, ann) == Some(gateway));
        world.run_for(ms(after_ms));
        fault(&mut world, relay(0));
        let took = time_to_see(&mut world, bob, ann, second);
        assert!(took < ms(limit_ms), "{took:?}, {after_ms} ms after the move");
    }
}

#[test]
fn a_standby_that_cannot_follow_needs_no_trunk_and_still_notices_that_the_relay_has_failed() {
    for (is_whole_relay, limit_ms) in [(true, 450), (false, 5000)] {
        let (mut world, [ann, bob], [first, second]) = two_cells(four_cells(1));
        (1..5).for_each(|seat| world.cut(ann, owner(&world, seat, second)));
        let crossing = world.meter_or_none(crosses_cells);
        switch(&mut world, ann, first, second);
        world.run_for(Duration::from_secs(40));
        time_to_see(&mut world, bob, ann, second);
        assert_eq!(crossing.get(), 0);
        world.pause(if is_whole_relay { Place::from(relay(0)) } else { owner(&world, 0, second).into() });
        let took = time_to_see(&mut world, bob, ann, second);
        assert!(took < ms(limit_ms), "{took:?}");
    }
}

#[test]
fn a_standby_in_another_cell_notices_as_soon_that_only_the_gateway_has_frozen() {
    let (mut world, [ann, bob], [first, second]) = two_cells(four_cells(1));
    (1..5).for_each(|seat| world.cut(ann, owner(&world, seat, second)));
    switch(&mut world, ann, first, second);
    world.run_for(Duration::from_secs(40));
    time_to_see(&mut world, bob, ann, second);
    world.pause(owner(&world, 0, second));
    let took = time_to_see(&mut world, bob, ann, second);
    assert!(took < ms(450), "the frozen gateway is noticed late, after {took:?}");
}

#[test]
fn a_standby_goes_to_the_boards_owner_where_relays_have_different_maps() {
    let (mut world, [ann, _], [first, second]) =
        two_cells(Setup { owners: [3, 5, 2, 1, 1], ..Setup::new(2) });
    switch(&mut world, ann, first, second);
    world.run_for(Duration::from_secs(8));
    world.kill(relay(0));
    // Too short for a handshake.
    world.run_for(ms(50));
    assert_eq!(gateway_of(&world, ann), Some(owner(&world, 1, second)));
}

#[test]
fn a_change_of_gateway_asks_no_witness_about_mail_and_leaves_the_board_synced() {
    let (mut world, [ann, _], [first, second]) = two_cells(four_cells(3));
    switch(&mut world, ann, first, second);
    let is_synced = |world: &World| world.device(ann).board_status(second.first_board()).is_synced;
    world.run_until("it is synced", |world| is_synced(world));
    let about_mail = world.meter_or_none(move |packet| {
        usize::from(
            matches!(request_from(packet, ann), Some(Request::Subscribe { topic, .. }) if topic.group().is_none()),
        )
    });
    assert!(!world.run_within(Duration::from_secs(8), |world| !is_synced(world)));
    assert_eq!((gateway_of(&world, ann), about_mail.get()), (Some(owner(&world, 0, second)), 0));
}

#[test]
fn a_closed_board_costs_one_witness_unless_that_relay_is_silent_about_it() {
    let mut world = World::new(4);
    let [ann] = world.add_users();
    world.closed_groups(ann, 2);
    world.run_for(Duration::from_secs(30));
    let is_witness = move |packet: &Packet| matches!(message_to(packet, ann), Some(ToDevice::Witness(it)) if it.statement.topic.board().is_some());
    let witnesses = meter(&mut world, move |packet| is_witness(packet).into());
    let rounds = 10 * world.device_config.idle_check_every;
    world.run_for(rounds);
    assert!((19..=21).contains(&witnesses.get()), "{} witnesses", witnesses.get());

    world.tamper(move |packet| match message_to(packet, ann) {
        Some(ToDevice::Witness(witness)) if is_witness(packet) && witness.relay == relay(2) => Fate::Drop,
        _ => Fate::Deliver,
    });
    assert!(
        !world.run_within(rounds, |world| relay_of(world, ann) != Some(relay(0))),
        "she blames her relay"
    );
}
