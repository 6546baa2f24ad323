//! Shards that move between nodes which keep running.

use std::time::Duration;

use tessellate_device::membership::Change;
use tessellate_sim::{Fate, Message, Place, Setup, World, ms, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::epoch::EpochPeerMessage;
use tessellate_wire::ids::SHARDS;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::{GroupId, NodeId, Shard};

use crate::office::Office;
use crate::{meter, move_to};

const PLACES: u16 = 16;

fn two_owners(seed: u64) -> Setup {
    Setup { owners: [2, 1, 1, 1, 1], ..Setup::new(135_000_000 + seed) }
}

fn tell_all(world: &mut World) {
    world.nodes().into_iter().for_each(|node| world.tell_map(node));
}

/// The first relay's two owners, that of the group first.
fn owners_of(world: &World, group: GroupId) -> [NodeId; 2] {
    let owner = world.federation().owner(relay(0), group.shard());
    [owner, NodeId { number: 1 - owner.number, ..owner }]
}

/// The first relay's layout, in which the places that `changes` are with the other owner.
fn layout(world: &World, changes: impl Fn(u16) -> bool) -> Vec<u16> {
    let owner = |place| world.federation().owner(relay(0), Shard(place * (SHARDS / PLACES))).number;
    (0..PLACES).map(|place| owner(place) ^ u16::from(changes(place))).collect()
}

fn place_of(group: GroupId) -> u16 {
    group.shard().0 / (SHARDS / PLACES)
}

fn move_place_of(world: &mut World, group: GroupId) {
    world.move_shards(relay(0), &layout(world, |place| place == place_of(group)));
}

#[test]
fn a_board_is_undisturbed_while_its_owner_gives_up_and_gains_all_the_shards_around_it() {
    let mut office = Office::with(two_owners(0));
    let (calm, group) = (office.longest_unseen(5), office.group);
    let disturbances = office.world.meter_or_none(move |packet| match &packet.message {
        Message::ToDevice(ToDevice::Refused { topic, .. }) => (topic.group() == Some(group)).into(),
        Message::ToDevice(ToDevice::Goodbye(_)) => 1,
        _ => 0,
    });
    office.world.plan_moves(relay(0), &layout(&office.world, |place| place != place_of(group)));
    tell_all(&mut office.world);
    for _ in 0..60 {
        if office.world.has_handed_over(relay(0)) {
            break;
        }
        assert!(office.longest_unseen(1) <= calm + ms(200));
        let kept = owners_of(&office.world, group).map(|node| office.world.status(node).unwrap().kept_shards);
        assert!(kept.iter().all(|kept| kept.len() <= 256), "{kept:?} are moving at once");
    }
    assert!(office.world.has_handed_over(relay(0)));
    assert_eq!(disturbances.get(), 0);
    office.world.settle();
}

#[test]
fn a_plan_waits_for_its_heir_and_for_three_other_relays() {
    let mut world = World::new(135_000_001);
    let heir = NodeId { relay: relay(0), number: 1 };
    world.plan_moves(relay(0), &[0, 0, 0, 1]);
    world.kill(heir);
    tell_all(&mut world);
    world.run_for(Duration::from_secs(5));
    (3..5).for_each(|seat| world.kill(relay(seat)));
    world.run_for(Duration::from_secs(2));
    world.start(heir);
    world.run_for(Duration::from_secs(5));
    assert!(world.federation().shards_of(heir).is_empty());
    world.start(relay(3));
    world.run_until("all have moved", |world| world.federation().shards_of(heir).len() == 1024);
    world.settle();
}

#[test]
fn a_map_that_overtakes_a_plan_loses_nothing() {
    let mut office = Office::with(two_owners(2));
    office.world.plan_moves(relay(0), &[1, 0]);
    tell_all(&mut office.world);
    office.longest_unseen(4);
    office.world.plan_moves(relay(0), &[0, 1, 1, 0]);
    tell_all(&mut office.world);
    office.carries_on_for(5);
    office.world.settle();
}

#[test]
fn an_owner_votes_for_a_gained_shard_only_in_a_new_life() {
    let mut world = World::with(two_owners(3));
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    move_place_of(&mut world, group);
    world.settle();
    (3..5).for_each(|seat| world.kill(relay(seat)));
    world.commit(ann, group, Change::Rotate);
}

#[test]
fn an_owner_bears_no_witness_to_a_gained_shard_before_it_has_its_records() {
    let mut world = World::with(two_owners(4));
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.kill(bob);
    let edit = world.set(ann, group, "kept", "1");
    world.run_until("it is saved", |world| world.is_saved(edit));
    let [_, heir] = owners_of(&world, group);
    world.tamper(move |packet| match &packet.message {
        Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { .. })) if packet.to == heir.into() => {
            Fate::Drop
        }
        Message::Peer(PeerMessage::Witness { witness, .. }) if packet.from == heir.into() => {
            assert!(
                witness.statement.topic.board().is_none(),
                "it has borne witness to a board that it lacks"
            );
            Fate::Deliver
        }
        _ => Fate::Deliver,
    });
    move_place_of(&mut world, group);
    tell_all(&mut world);
    world.power_off(owners_of(&world, group)[1]);
    world.run_for(Duration::from_secs(3));
    world.start(bob);
    move_to(&mut world, bob, relay(1));
    world.open(bob, group);
    world.run_for(Duration::from_secs(5));
    world.stop_tampering();
    world.settle();
}

/// The heir has copied the keeper's pledges by then, and would lack this edit's.
#[test]
fn a_receipt_that_reaches_a_keeper_makes_no_edit_saved() {
    let mut world = World::with(Setup { gateways: [1, 0, 0, 0, 0], ..two_owners(5) });
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    move_to(&mut world, ann, relay(0));
    let edit = world.set(ann, group, "first", "1");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.run_for(Duration::from_secs(2));
    let [keeper, _] = owners_of(&world, group);
    let [batches, receipts] = [true, false].map(|is_outward| {
        meter(&mut world, move |packet| match packet.message {
            Message::Peer(PeerMessage::Batch(_)) => (is_outward && packet.from == Place::from(keeper)).into(),
            Message::Peer(PeerMessage::Receipt(_)) => {
                (!is_outward && packet.to == Place::from(keeper)).into()
            }
            _ => 0,
        })
    });
    let edit = world.set(ann, group, "second", "1");
    while batches.get() == 0 {
        world.run_for(ms(1));
    }
    move_place_of(&mut world, group);
    world.tell_map(keeper);
    world.run_for(ms(400));
    assert!(receipts.get() > 0 && !world.is_saved(edit));
    world.settle();
}

#[test]
fn a_gain_lists_only_the_gained_shards_in_full() {
    let mut world = World::with(two_owners(6));
    let [ann] = world.add_users();
    let group = world.closed_groups(ann, 20)[0];
    world.run_for(Duration::from_secs(10));
    world.kill(ann);
    world.run_for(Duration::from_secs(30));
    let [gained, others] = [true, false].map(|is_gained| {
        world.meter_or_none(move |packet| match &packet.message {
            Message::Peer(PeerMessage::Repair(RepairMessage::Changes(changes))) => {
                let places =
                    changes.holdings.iter().map(|holding| holding.topic.shard().0 / (SHARDS / PLACES));
                places.filter(|place| (*place == place_of(group)) == is_gained).count()
            }
            _ => 0,
        })
    });
    move_place_of(&mut world, group);
    tell_all(&mut world);
    world.run_until("it has moved", |world| world.has_handed_over(relay(0)));
    assert!(gained.get() > 0 && others.get() == 0, "{others:?} other topics were listed");
}

/// The first vote is signed before the move and leaves after it, as if the network had held it. The next needs a new life.
#[test]
fn shards_go_away_and_come_back_while_a_vote_waits_for_the_disk() {
    let mut world = World::with(two_owners(20));
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let ([owner, other], home) = (owners_of(&world, group), layout(&world, |_| false));
    move_to(&mut world, ann, relay(1));
    world.kill(bob);
    world.kill(other);
    world.slow_disk(owner, ms(3_000));
    world.commit(ann, group, Change::Rotate);
    move_place_of(&mut world, group);
    world.move_shards(relay(0), &home);
    world.tell_map(owner);
    let [old, new] = [false, true].map(|is_new| {
        meter(&mut world, move |packet| match &packet.message {
            Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Vote(vote)))
                if packet.from == owner.into() =>
            {
                usize::from((vote.statement.incarnations[0].count > 0) == is_new)
            }
            _ => 0,
        })
    });
    world.run_until("the vote leaves", |_| old.get() > 0);
    world.slow_disk(owner, ms(0));
    world.run_for(ms(10_000));
    world.commit(ann, group, Change::Rotate);
    world.run_until("it votes in a new life", |_| new.get() > 0);
    world.settle();
}

#[test]
fn an_heir_that_peers_tell_of_a_later_map_pulls_nothing_that_it_would_drop() {
    let mut world = World::with(two_owners(171));
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let edit = world.set(ann, group, "kept", "1");
    world.run_until("it is saved", |world| world.is_saved(edit));
    let [keeper, heir] = owners_of(&world, group);
    move_place_of(&mut world, group);
    [keeper, heir].into_iter().for_each(|node| world.tell_map(node));
    move_place_of(&mut world, group);
    world.nodes().into_iter().filter(|node| node.relay != relay(0)).for_each(|node| world.tell_map(node));
    world.cut(keeper, heir);
    world.run_for(ms(500));
    world.heal();
    let pulls = meter(&mut world, move |packet| match &packet.message {
        Message::Peer(PeerMessage::Repair(RepairMessage::Pull { cursors, .. }))
            if packet.from == heir.into() =>
        {
            cursors.iter().any(|(topic, _)| topic.group() == Some(group)).into()
        }
        _ => 0,
    });
    world.run_for(Duration::from_secs(3));
    assert_eq!(pulls.get(), 0);
    // It must not take itself for having caught up.
    move_place_of(&mut world, group);
    world.settle();
}

/// They leave peer by peer, so the earlier one is the last to go.
#[test]
fn an_owner_announces_two_lives_after_one_sync_and_votes_in_the_later() {
    let mut world = World::with(Setup { owners: [2, 1, 1, 1, 2], ..two_owners(21) });
    let [ann, bob] = world.add_users();
    let mut groups = std::iter::repeat_with(|| world.group_of(ann, &[bob]));
    let group = groups.find(|group| group.shard().0 < SHARDS / 2).unwrap();
    let [_, heir] = owners_of(&world, group);
    world.power_off(heir);
    world.slow_disk(heir, ms(1_000));
    world.start(heir);
    world.run_for(ms(900));
    world.move_shards(relay(0), &[1, 0]);
    tell_all(&mut world);
    world.slow_disk(heir, ms(0));
    world.run_for(ms(5_000));
    world.commit(ann, group, Change::Rotate);
    world.settle();
}
