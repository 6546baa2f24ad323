//! Receipts are late because queues are long. Whatever devices and relays then add keeps those queues long.

use std::time::Duration;

use tessellate_device::EditId;
use tessellate_sim::{Dev, Fate, Message, Setup, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::{GroupId, NodeId, RelayId};

use crate::{await_key, meter, move_to, relay_of, request_from, team};

fn delay_batches(world: &mut World, from: &'static [usize], by: Duration) {
    world.tamper(move |packet| match packet.message {
        Message::Peer(PeerMessage::Batch(_))
            if from.iter().any(|seat| packet.from.relay() == Some(relay(*seat))) =>
        {
            Fate::Delay(by)
        }
        _ => Fate::Deliver,
    });
}

/// Tells these relays' cores what their trunks would.
fn congest(world: &mut World, seats: &[usize]) {
    let nodes = world.nodes();
    for node in nodes.iter().filter(|node| seats.contains(&node.relay.index())) {
        let peers = nodes.iter().copied().filter(|peer| peer.relay != node.relay).collect();
        world.feed_node(*node, |core| core.set_full_trunks(peers));
    }
    world.run_for(Duration::from_secs(1));
}

#[test]
fn a_relay_with_two_clear_trunks_is_not_congested() {
    let mut world = World::new(1);
    let ([ann], group) = team(&mut world);
    let nodes = world.nodes();
    let slow = nodes.iter().copied().filter(|node| node.relay.index() >= 3).collect::<Vec<_>>();
    for node in nodes.iter().filter(|node| node.relay.index() < 3) {
        world.feed_node(*node, |core| core.set_full_trunks(slow.clone()));
    }
    let said = world.meter_or_none(move |packet| {
        usize::from(matches!(packet.message, Message::ToDevice(ToDevice::Congested)))
    });
    world.restart(ann);
    type_for(&mut world, &[ann], group, 200, 10);
    // It says so in answer to a ping, which a busy connection may not need.
    world.act(ann, |core| core.reconnect_now());
    world.run_for(Duration::from_secs(1));
    assert_eq!(said.get(), 0, "it calls itself congested");
}

/// The typist is at the first relay's node without shards, which is returned too.
fn at_a_gateway() -> (World, Dev, GroupId, NodeId) {
    let mut world = World::with(Setup { gateways: [1, 0, 0, 0, 0], ..Setup::new(3) });
    let ([ann, _], group) = team(&mut world);
    let owner = world.federation().owner(relay(0), group.shard());
    world.cut(ann, owner);
    world.run_for(Duration::from_secs(60));
    assert_eq!(relay_of(&world, ann), Some(relay(0)));
    let gateway = world.nodes().into_iter().find(|node| node.relay == relay(0) && *node != owner).unwrap();
    (world, ann, group, gateway)
}

fn meter_warnings(world: &mut World, node: NodeId) -> std::rc::Rc<std::cell::Cell<usize>> {
    world.meter_or_none(move |packet| {
        (packet.from == node.into() && matches!(packet.message, Message::ToDevice(ToDevice::Congested)))
            .into()
    })
}

#[test]
fn a_node_that_is_only_a_gateway_has_its_typists_hold_back_while_the_network_is_full() {
    let (mut world, ann, group, gateway) = at_a_gateway();
    let warnings = meter_warnings(&mut world, gateway);
    world.tamper(|packet| match packet.message {
        Message::Peer(_) if packet.from.relay() != packet.to.relay() => Fate::Delay(ms(600)),
        _ => Fate::Deliver,
    });
    world.run_for(Duration::from_secs(30));
    type_for(&mut world, &[ann], group, 100, 5);
    let records = meter_records(&mut world, ann);
    let edits = type_for(&mut world, &[ann], group, 100, 10);
    assert!(warnings.get() > 0, "the gateway has said nothing");
    assert!(records.get() < edits.len() / 3, "{} records", records.get());

    world.stop_tampering();
    type_for(&mut world, &[ann], group, 100, 3);
    let records = meter_records(&mut world, ann);
    let edits = type_for(&mut world, &[ann], group, 100, 2);
    assert_eq!(records.get(), edits.len());
    world.settle();
}

#[test]
fn a_node_that_is_only_a_gateway_says_when_its_own_trunks_are_full_and_no_longer() {
    let (mut world, ann, group, gateway) = at_a_gateway();
    for full in [vec![world.federation().owner(relay(0), group.shard())], Vec::new()] {
        world.feed_node(gateway, |core| core.set_full_trunks(full.clone()));
        world.run_for(Duration::from_secs(1));
        let warnings = meter_warnings(&mut world, gateway);
        world.run_for(Duration::from_secs(300));
        assert_eq!(warnings.get() == 0, full.is_empty());
    }
    assert_eq!(relay_of(&world, ann), Some(relay(0)));
}

/// A typist in a small group soon moves to its owner's node, and overtakes what it has sent through the other.
#[test]
fn a_copy_from_the_last_session_that_arrives_late_takes_no_receipts_from_the_new_one() {
    let mut seeds_with_delays = 0;
    for seed in 0..20 {
        let mut world = World::with(Setup { owners: [4, 1, 1, 1, 1], ..Setup::new(seed) });
        let ([ann, _], group) = team(&mut world);
        world.tamper(|packet| match packet.message {
            Message::Peer(PeerMessage::Up(_)) => Fate::Delay(ms(60)),
            _ => Fate::Deliver,
        });
        // One in sixteen has her board and her mail at her first gateway.
        world.allow_idle_tamper();
        let delayed =
            world.meter_or_none(|packet| matches!(packet.message, Message::Peer(PeerMessage::Up(_))).into());
        let mut edits = Vec::new();
        for _ in 0..500 {
            edits.push(world.set(ann, group, "typing", "1"));
            world.run_for(ms(70));
            assert!(
                edits.iter().rev().nth(14).is_none_or(|edit| world.is_saved(*edit)),
                "a stall in seed {seed}"
            );
        }
        seeds_with_delays += usize::from(delayed.get() > 0);
    }
    assert!(seeds_with_delays >= 15, "only {seeds_with_delays} seeds had a delay");
}

fn type_for(world: &mut World, typists: &[Dev], group: GroupId, gap_ms: u64, seconds: u64) -> Vec<EditId> {
    let mut edits = Vec::new();
    for _ in 0..1000 * seconds / gap_ms {
        edits.extend(typists.iter().map(|typist| world.set(*typist, group, "typing", "1")));
        world.run_for(ms(gap_ms));
    }
    edits
}

fn meter_records(world: &mut World, device: Dev) -> std::rc::Rc<std::cell::Cell<usize>> {
    meter(world, move |packet| match request_from(packet, device) {
        Some(Request::Submit { records, .. }) => records.iter().count(),
        _ => 0,
    })
}

#[test]
fn a_typists_edits_merge_while_receipts_are_late_and_go_singly_again_afterwards() {
    let mut world = World::new(1);
    let ([ann, _], group) = team(&mut world);
    // Queues that lose nothing, and so are shown only by the heartbeats.
    world.tamper(|packet| match packet.message {
        Message::Peer(_) => Fate::Delay(ms(600)),
        _ => Fate::Deliver,
    });
    type_for(&mut world, &[ann], group, 100, 5);
    let records = meter_records(&mut world, ann);
    let edits = type_for(&mut world, &[ann], group, 100, 10);
    assert!(records.get() < edits.len() / 3, "{} records", records.get());
    assert!(world.run_within(Duration::from_secs(5), |world| edits.iter().all(|edit| world.is_saved(*edit))));

    world.stop_tampering();
    type_for(&mut world, &[ann], group, 100, 3);
    let records = meter_records(&mut world, ann);
    let edits = type_for(&mut world, &[ann], group, 100, 2);
    assert_eq!(records.get(), edits.len());
}

#[test]
fn nothing_is_sent_twice_while_it_waits_in_a_full_trunk() {
    let mut world = World::new(2);
    let ([ann, bo], group) = team(&mut world);
    world.run_for(Duration::from_secs(10));
    congest(&mut world, &[0, 1, 2, 3, 4]);
    let records = meter_records(&mut world, ann);
    let batches =
        meter(&mut world, |packet| matches!(packet.message, Message::Peer(PeerMessage::Batch(_))).into());
    delay_batches(&mut world, &[0], ms(3500));
    let edit = world.set(ann, group, "key", "1");
    world.run_until("it is saved", |world| world.is_saved(edit));
    await_key(&mut world, bo, group, "key");
    assert_eq!((records.get(), batches.get()), (1, RelayId::ALL.len() - 1));
}

#[test]
fn a_batch_that_has_waited_long_in_a_full_trunk_still_saves_its_edits() {
    let mut world = World::new(2);
    let ([ann, _], group) = team(&mut world);
    crate::pin(&mut world, ann, relay(0));
    world.run_for(Duration::from_secs(10));
    congest(&mut world, &[0, 1, 2, 3, 4]);
    delay_batches(&mut world, &[0], Duration::from_secs(7));
    let edit = world.set(ann, group, "key", "1");
    assert!(world.run_within(ms(7_500), |world| world.is_saved(edit)), "its receipts were wasted");
}

#[test]
fn one_slow_relay_makes_no_other_congested_even_if_few_are_up() {
    let mut world = World::new(5);
    let ([ann, _], group) = team(&mut world);
    (3..5).for_each(|seat| world.kill(relay(seat)));
    world.tamper(|packet| match packet.message {
        Message::Peer(_) if packet.from.relay() == Some(relay(2)) => Fate::Delay(ms(1000)),
        _ => Fate::Deliver,
    });
    let told = world.meter_or_none(|packet| {
        (packet.from.relay() == Some(relay(0)) && packet.message == Message::ToDevice(ToDevice::Congested))
            .into()
    });
    type_for(&mut world, &[ann], group, 3000, 15);
    assert_eq!((told.get(), relay_of(&world, ann)), (0, Some(relay(0))));
}

#[test]
fn a_relay_that_only_claims_a_full_network_is_left() {
    let mut world = World::new(3);
    let ([ann, _], group) = team(&mut world);
    congest(&mut world, &[0]);
    world.tamper(move |packet| {
        if let Message::ToDevice(ToDevice::Pong(pong)) = &mut packet.message
            && packet.from.relay() == Some(relay(0))
        {
            pong.busy = RelayId::ALL.into_iter().collect();
        }
        match request_from(packet, ann) {
            Some(Request::Submit { .. }) if packet.to.relay() == Some(relay(0)) => Fate::Drop,
            _ => Fate::Deliver,
        }
    });
    let edit = world.set(ann, group, "key", "1");
    assert!(world.run_within(Duration::from_secs(25), |world| world.is_saved(edit)));
}

/// How many of twelve typists have left the first relay after each of these spans, while these relays' lines are full.
fn leavers(full: &'static [usize], seconds: [u64; 2]) -> [usize; 2] {
    let mut world = World::new(4);
    let typists: [Dev; 12] = world.add_users();
    let group = world.group_of(typists[0], &typists[1..]);
    typists.iter().for_each(|typist| move_to(&mut world, *typist, relay(0)));
    congest(&mut world, full);
    delay_batches(&mut world, full, ms(1200));
    seconds.map(|seconds| {
        type_for(&mut world, &typists, group, 1000, seconds);
        typists.iter().filter(|typist| relay_of(&world, **typist) != Some(relay(0))).count()
    })
}

#[test]
fn devices_leave_the_one_full_line_at_once_and_one_of_several_gradually() {
    assert_eq!(leavers(&[0], [4, 0])[0], 12);
    let [early, in_the_end] = leavers(&[0, 1], [6, 60]);
    assert!(early <= 4 && in_the_end == 12, "{early}, and then {in_the_end}");
}
