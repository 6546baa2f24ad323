//! An epoch that a device was told of, while no relay had its certificate on disk. No member comes back to bring it.

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Message, World, ms, relay};
use tessellate_wire::epoch::{EpochPeerMessage, EpochRequest};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::{GroupId, RelayId};

use crate::support::{Membership, epoch_request, seconds};

fn ann_and_bob(seed: u64) -> (World, GroupId, [Dev; 2]) {
    let mut world = World::new(seed);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[]);
    world.run_for(seconds(6));
    (world, group, [ann, bob])
}

fn slow_all_disks(world: &mut World, milliseconds: u64) {
    RelayId::ALL.into_iter().for_each(|relay| world.slow_disk(relay, ms(milliseconds)));
}

/// Only Ann's relay counts the votes.
fn add_and_leave(world: &mut World, group: GroupId, [ann, bob]: [Dev; 2]) {
    world.tamper(|packet| {
        use EpochPeerMessage::{Epochs, Holds, Vote};
        let is_news = matches!(
            packet.message,
            Message::Peer(PeerMessage::Epoch(Vote(_) | Holds { .. } | Epochs { .. }))
        );
        if is_news && packet.to.relay() != Some(relay(0)) { Fate::Drop } else { Fate::Deliver }
    });
    world.kill(bob);
    world.commit(ann, group, Change::Add { users: vec![world.user(bob)], role: Role::Editor });
    world.kill(ann);
}

fn assert_joins(world: &mut World, group: GroupId, bob: Dev) {
    world.start(bob);
    assert!(
        world.run_within(seconds(20), |world| world.is_member(bob, group)),
        "the relays forgot the epoch"
    );
}

#[test]
fn relays_that_all_lose_power_learn_it_from_their_votes() {
    // A power loss keeps some of what was not synced.
    for (seed, wiped) in (1..6).map(|seed| (seed, None)).chain([(6, Some(relay(0)))]) {
        let (mut world, group, [ann, bob]) = ann_and_bob(seed);
        slow_all_disks(&mut world, 400);
        add_and_leave(&mut world, group, [ann, bob]);
        RelayId::ALL.into_iter().for_each(|relay| world.power_off(relay));
        world.stop_tampering();
        wiped.into_iter().for_each(|relay| world.wipe(relay));
        slow_all_disks(&mut world, 1);
        RelayId::ALL.into_iter().for_each(|relay| world.start(relay));
        assert_joins(&mut world, group, bob);
    }
}

#[test]
fn relays_learn_it_when_the_only_one_that_counted_the_votes_is_gone() {
    let (mut world, group, [ann, bob]) = ann_and_bob(2);
    add_and_leave(&mut world, group, [ann, bob]);
    world.kill(relay(0));
    world.run_for(seconds(1));
    world.stop_tampering();
    assert_joins(&mut world, group, bob);
}

#[test]
fn two_voters_bring_it_to_the_others_long_after_its_date() {
    let (mut world, group, [ann, bob]) = ann_and_bob(4);
    [3, 4].into_iter().for_each(|seat| world.kill(relay(seat)));
    add_and_leave(&mut world, group, [ann, bob]);
    (0..3).for_each(|seat| world.kill(relay(seat)));
    world.run_for(seconds(300));
    world.stop_tampering();
    (1..5).for_each(|seat| world.start(relay(seat)));
    assert_joins(&mut world, group, bob);
}

pub fn keep_relays_from_finishing(world: &mut World) {
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Epoch(
            EpochPeerMessage::Finish { .. } | EpochPeerMessage::Inquire { .. },
        )) => Fate::Drop,
        _ => Fate::Deliver,
    });
}

/// Cat gathers promises for a higher ballot, and vanishes. The relays in `down` miss the epoch's vote.
fn outbid_the_voters(down: &[usize]) -> (World, GroupId, Dev) {
    let (mut world, group, [ann, bob]) = ann_and_bob(5);
    let [cat] = world.add_users();
    world.commit(ann, group, Change::Add { users: vec![world.user(cat)], role: Role::Editor });
    world.settle();
    world.kill(cat);
    down.iter().for_each(|seat| world.kill(relay(*seat)));
    add_and_leave(&mut world, group, [ann, bob]);
    world.kill(relay(0));
    keep_relays_from_finishing(&mut world);
    world.tamper(|packet| match epoch_request(packet) {
        Some(EpochRequest::Accept { .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    down.iter().for_each(|seat| world.start(relay(*seat)));
    world.start(cat);
    world.change(cat, group, Change::Rotate);
    world.run_for(seconds(10));
    world.kill(cat);
    (world, group, bob)
}

#[test]
fn a_committed_epoch_comes_out_though_its_voters_were_outbid() {
    let (mut world, group, bob) = outbid_the_voters(&[]);
    world.stop_tampering();
    assert_joins(&mut world, group, bob);
}

#[test]
fn it_does_so_though_one_of_only_three_voters_has_lost_its_disk() {
    let (mut world, group, bob) = outbid_the_voters(&[3, 4]);
    (1..5).for_each(|seat| world.kill(relay(seat)));
    world.wipe(relay(0));
    world.stop_tampering();
    (0..5).for_each(|seat| world.start(relay(seat)));
    assert_joins(&mut world, group, bob);
}

#[test]
fn a_remover_is_not_told_before_a_majority_has_the_removal_on_disk() {
    let (mut world, group, [ann, bob]) = ann_and_bob(3);
    world.commit(ann, group, Change::Add { users: vec![world.user(bob)], role: Role::Editor });
    world.run_until("Bob has joined", |world| world.is_member(bob, group));
    world.open(bob, group);
    world.settle();
    world.isolate(bob);
    slow_all_disks(&mut world, 2600);
    world.commit(ann, group, world.removing(bob));
    world.kill(ann);
    RelayId::ALL.into_iter().for_each(|relay| world.power_off(relay));
    slow_all_disks(&mut world, 1);
    // The votes would bring it too, but only after the removed device has had its chance.
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Vote(_))) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.allow_idle_tamper();
    let late = world.set(bob, group, "late", "1");
    world.heal();
    RelayId::ALL.into_iter().for_each(|relay| world.start(relay));
    world.run_for(seconds(20));
    assert!(!world.is_saved(late), "the removed device's edit was saved");
}
