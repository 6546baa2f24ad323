//! Operators who move the same shards at the same time.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use tessellate_device::membership::{Change, Enrolment};
use tessellate_group::Mail;
use tessellate_sim::{Dev, Fate, Message, Setup, World, relay};
use tessellate_storage::Store;
use tessellate_wire::device::{Request, ToRelay};
use tessellate_wire::epoch::EpochPeerMessage;
use tessellate_wire::ids::SHARDS;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::repair::{Fill, RepairMessage};
use tessellate_wire::{GroupId, NodeId, RelayId, RelaySet, Topic, encode};

use crate::chapters::reach_chapter;
use crate::devices::revoke;
use crate::revoking::{is_seated, linked};
use crate::support::{Membership, seconds};
use crate::trimming::{age, world_with_checkpoints};

pub fn node(seat: usize, number: u16) -> NodeId {
    NodeId { relay: relay(seat), number }
}

pub fn tell_all(world: &mut World) {
    world.nodes().into_iter().for_each(|node| world.tell_map(node));
}

/// Ann's saved edit is then on the relays alone. Bob has yet to see it.
fn save_and_vanish(world: &mut World, [ann, bob]: [Dev; 2], group: GroupId) {
    world.kill(bob);
    world.save(ann, group, "kept");
    world.run_for(seconds(2));
    world.destroy(ann);
}

fn assert_whole(world: &mut World, bob: Dev, group: GroupId) {
    world.settle();
    assert!(world.board(bob, group).contains_key("kept"));
    world.commit(bob, group, Change::Rotate);
}

/// The first three relays vote for Ann's change, so it is chosen, but nobody learns that and she is then gone.
pub fn choose_unseen(world: &mut World, [ann, bob]: [Dev; 2], group: GroupId) {
    world.kill(bob);
    world.prefer_relay(ann, relay(0));
    world.run_for(seconds(2));
    let (voters, before) = (Rc::new(Cell::new(RelaySet::default())), world.group(ann, group).unwrap().epoch);
    let seen = voters.clone();
    world.tamper(move |packet| match &packet.message {
        Message::Peer(PeerMessage::Epoch(
            EpochPeerMessage::Accept { .. } | EpochPeerMessage::AskAssents(_),
        )) if packet.to.relay() > Some(relay(2)) => Fate::Drop,
        Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Vote(vote))) => {
            seen.set(seen.get().iter().chain([vote.relay]).collect());
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    world.change(ann, group, Change::Rotate);
    world.run_until("three have voted", |_| voters.get().len() == 3);
    assert_eq!(world.group(ann, group).unwrap().epoch, before);
    world.destroy(ann);
    (0..5).for_each(|seat| world.kill(relay(seat)));
    world.stop_tampering();
}

/// The checks fail if Bob's change is chosen for the same epoch.
#[test]
fn votes_that_only_keepers_have_still_bind_the_next_proposer() {
    let mut world = World::new(4);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    choose_unseen(&mut world, [ann, bob], group);
    (0..3).for_each(|seat| world.move_shards(relay(seat), &[1]));
    world.settle();
    world.commit(bob, group, Change::Rotate);
}

/// No member returns to propose it again.
#[test]
fn heirs_see_through_a_proposal_that_their_keepers_voted_for() {
    let mut world = World::new(4);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let epoch = world.epoch(ann, group) + 1;
    choose_unseen(&mut world, [ann, bob], group);
    (0..3).for_each(|seat| world.move_shards(relay(seat), &[1]));
    tell_all(&mut world);
    (0..5).for_each(|seat| world.start(relay(seat)));
    let certificate = [&b"C"[..], &group.0, &encode(&epoch)].concat();
    world.run_until("the epoch comes out", |world| world.store(node(4, 0)).get(&certificate).is_some());
}

/// Bob's laptop is lost before it has confirmed the revocation, which relays therefore carry only after a wait.
#[test]
fn heirs_carry_a_revocation_that_their_keepers_had_yet_to() {
    let mut world = World::new(13);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let phone = linked(&mut world, bob);
    world.run_until("the phone is in", |world| world.is_member(phone, group));
    world.destroy(phone);
    let is_first = |record: &[u8]| matches!(Mail::in_record(record), Some(Mail::Revocation(_)));
    world.tamper(move |packet| match &packet.message {
        Message::ToRelay(ToRelay::Request(Request::Submit { records, .. }))
            if !records.iter().all(is_first) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    revoke(&mut world, bob, phone);
    world.run_for(seconds(3));
    world.destroy(bob);
    world.stop_tampering();
    assert!(is_seated(&mut world, ann, group, phone));
    (0..5).for_each(|seat| world.move_shards(relay(seat), &[1]));
    tell_all(&mut world);
    world.run_until("the seat is gone", |world| !is_seated(world, ann, group, phone));
}

/// The first relay learns of the recovery key's seat from Ann, who has no Welcomes. The others then get it from there.
#[test]
fn a_welcome_outlasts_moves_and_refills_beside_a_relay_that_a_device_has_told_of_its_epoch() {
    for is_wiped in [false, true] {
        let mut world = World::new(14);
        let (ann, key) = world.add_user();
        world.kill(relay(0));
        let group = world.group_of(ann, &[]);
        world.save(ann, group, "kept");
        (1..5).for_each(|seat| world.kill(relay(seat)));
        world.start(relay(0));
        world.set(ann, group, "more", "1");
        world.run_for(seconds(30));
        assert_eq!(
            world.store(node(0, 0)).scan(&b"C"[..]..b"D", 9).len() as u64,
            world.epoch(ann, group) + 1
        );
        world.destroy(ann);
        // Only the first relay's epochs ever arrive.
        world.tamper(|packet| match packet.message {
            Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Epochs { .. }))
                if packet.from.relay() != Some(relay(0)) =>
            {
                Fate::Drop
            }
            _ => Fate::Deliver,
        });
        world.end_faults();
        for seat in 1..5 {
            world.run_for(seconds(5));
            if is_wiped {
                world.wipe(relay(seat))
            } else {
                world.move_shards(relay(seat), &[1])
            }
            world.end_faults();
            world.run_until("it is filled", |world| world.has_handed_over(relay(seat)));
        }
        world.run_for(seconds(30));
        world.stop_tampering();
        let found = world.add_device(Enrolment::Recover(key));
        world.await_key(found, group, "kept");
    }
}

/// Earlier releases kept no note of the Welcomes that they lacked.
#[test]
fn heirs_with_older_stores_find_the_welcomes_that_they_lack_before_they_release_their_keepers() {
    let mut world = World::new(16);
    let (ann, key) = world.add_user();
    let group = world.group_of(ann, &[]);
    world.save(ann, group, "kept");
    world.destroy(ann);
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Inherited(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    (0..5).for_each(|seat| world.move_shards(relay(seat), &[1]));
    tell_all(&mut world);
    world.run_for(seconds(30));
    for heir in (0..5).map(|seat| node(seat, 1)) {
        world.feed_node(heir, |core| {
            let rows = core.store_mut().scan(&b"W"[..]..b"Y", usize::MAX);
            rows.iter().for_each(|(key, _)| core.store_mut().delete(key));
        });
        world.shut_down(heir);
    }
    world.run_for(seconds(2));
    world.stop_tampering();
    world.settle();
    world.run_for(seconds(30));
    let found = world.add_device(Enrolment::Recover(key));
    world.await_key(found, group, "kept");
}

/// Of the three that voted, two lose their disks and one is away. The first's keeper knows nothing of the vote.
#[test]
fn a_wiped_heir_does_not_take_a_keepers_votes_from_before_its_own() {
    let mut world = World::new(5);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.kill(node(0, 0));
    world.move_shards(relay(0), &[1]);
    tell_all(&mut world);
    world.run_until("the heir votes", |world| world.status(node(0, 1)).unwrap().is_repaired);
    choose_unseen(&mut world, [ann, bob], group);
    [node(0, 1), node(1, 0)].into_iter().for_each(|node| world.wipe(node));
    [0, 1, 3, 4].into_iter().for_each(|seat| world.start(relay(seat)));
    world.start(bob);
    world.run_for(seconds(20));
    assert!(!world.status(node(1, 0)).unwrap().can_vote);
    world.settle();
    world.commit(bob, group, Change::Rotate);
}

#[test]
fn any_number_of_relays_may_move_a_shard_at_once() {
    for movers in 3..=5 {
        let mut world = world_with_checkpoints(movers as u64);
        let [ann, bob] = world.add_users();
        let group = world.group_of(ann, &[bob]);
        age(&mut world, ann, group);
        save_and_vanish(&mut world, [ann, bob], group);
        (0..movers).for_each(|seat| world.move_shards(relay(seat), &[1]));
        tell_all(&mut world);
        assert_whole(&mut world, bob, group);
    }
}

#[test]
fn five_heirs_get_the_chapters_of_an_old_group_from_their_keepers() {
    let mut world = world_with_checkpoints(15);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    reach_chapter(&mut world, ann, group, 1);
    age(&mut world, ann, group);
    save_and_vanish(&mut world, [ann, bob], group);
    (0..5).for_each(|seat| world.move_shards(relay(seat), &[1]));
    tell_all(&mut world);
    assert_whole(&mut world, bob, group);
}

#[test]
fn a_saved_edit_outlives_moves_at_the_only_two_relays_that_have_it() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    (2..5).for_each(|seat| world.kill(relay(seat)));
    save_and_vanish(&mut world, [ann, bob], group);
    (0..2).for_each(|seat| world.move_shards(relay(seat), &[1]));
    tell_all(&mut world);
    assert_whole(&mut world, bob, group);
}

/// Two relays have no votes for the group, so the third must not disown its own.
#[test]
fn a_node_that_gains_shards_keeps_the_votes_of_those_that_it_had() {
    let mut world = World::new(2);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let halves = if group.shard().0 < SHARDS / 2 { [0, 1] } else { [1, 0] };
    world.move_shards(relay(2), &halves);
    world.settle();
    save_and_vanish(&mut world, [ann, bob], group);
    (0..2).for_each(|seat| world.wipe(relay(seat)));
    world.move_shards(relay(2), &[0]);
    tell_all(&mut world);
    assert_whole(&mut world, bob, group);
}

/// They reboot under the old map, and their peers' answers show them that another node has announced itself.
#[test]
fn keepers_that_hear_of_their_heirs_before_the_map_still_hand_over_their_votes() {
    for (seed, owners) in [(6, [0, 1]), (7, [1, 0])] {
        let mut world = World::new(seed);
        let [ann, bob] = world.add_users();
        let group = world.group_of(ann, &[bob]);
        choose_unseen(&mut world, [ann, bob], group);
        (0..3).for_each(|seat| world.power_off(relay(seat)));
        (0..3).for_each(|seat| world.move_shards(relay(seat), &owners));
        for seat in 3..5 {
            world.tell_map(node(seat, 0));
            world.start(relay(seat));
        }
        world.run_for(seconds(2));
        (0..3).for_each(|seat| world.start(relay(seat)));
        world.run_for(seconds(5));
        world.settle();
        world.commit(bob, group, Change::Rotate);
    }
}

#[test]
fn a_node_that_gains_shards_after_missing_a_map_keeps_the_votes_of_those_that_it_had() {
    let mut world = World::new(2);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let halves = if group.shard().0 < SHARDS / 2 { [0, 1] } else { [1, 0] };
    (0..3).for_each(|seat| world.move_shards(relay(seat), &halves));
    world.settle();
    save_and_vanish(&mut world, [ann, bob], group);
    for owners in [&halves[..], &[0]] {
        (0..3).for_each(|seat| world.move_shards(relay(seat), owners));
    }
    tell_all(&mut world);
    assert_whole(&mut world, bob, group);
}

#[test]
fn a_node_that_gains_and_loses_shards_while_it_is_down_votes_as_before() {
    let mut world = World::new(4);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let sleeper = node(0, 0);
    let halves = if group.shard().0 < SHARDS / 2 { [0, 1] } else { [1, 0] };
    world.move_shards(relay(0), &halves);
    tell_all(&mut world);
    world.run_until("the first move has ended", |world| world.has_handed_over(relay(0)));
    world.kill(sleeper);
    for owners in [&[0][..], &halves] {
        world.move_shards(relay(0), owners);
        tell_all(&mut world);
    }
    world.start(sleeper);
    (3..5).for_each(|seat| world.kill(relay(seat)));
    world.commit(ann, group, Change::Rotate);
    world.settle();
}

/// The heir gains the group's half in the first map, and more in the second.
#[test]
fn a_node_that_gives_shards_up_after_missing_a_map_hands_over_their_votes() {
    let mut world = World::new(8);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let halves = if group.shard().0 < SHARDS / 2 { [1, 0] } else { [0, 1] };
    choose_unseen(&mut world, [ann, bob], group);
    for owners in [&halves[..], &[1]] {
        (0..5).for_each(|seat| world.move_shards(relay(seat), owners));
    }
    tell_all(&mut world);
    world.settle();
    world.commit(bob, group, Change::Rotate);
}

/// The keepers see both maps, and so keep two parts for heirs that start only then.
#[test]
fn an_heir_that_was_down_for_two_maps_gets_the_votes_of_both() {
    let mut world = World::new(9);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    save_and_vanish(&mut world, [ann, bob], group);
    for owners in [&[0, 1][..], &[1]] {
        for seat in 0..5 {
            world.move_shards(relay(seat), owners);
            world.kill(node(seat, 1));
        }
        tell_all(&mut world);
        world.run_for(seconds(2));
    }
    assert_whole(&mut world, bob, group);
}

/// The first node sleeps while the second votes, and the second then loses its disk, as does another voter.
#[test]
fn a_node_that_slept_through_another_owners_votes_does_not_offer_its_own() {
    for last_owner in [0, 2] {
        let mut world = World::new(5);
        let [ann, bob] = world.add_users();
        let group = world.group_of(ann, &[bob]);
        world.kill(node(0, 0));
        world.move_shards(relay(0), &[1]);
        (1..5).for_each(|seat| world.tell_map(node(seat, 0)));
        world.run_until("the second votes", |world| world.status(node(0, 1)).unwrap().is_repaired);
        choose_unseen(&mut world, [ann, bob], group);
        [node(0, 1), node(1, 0)].into_iter().for_each(|node| world.wipe(node));
        world.move_shards(relay(0), &[last_owner]);
        tell_all(&mut world);
        [0, 1, 3, 4].into_iter().for_each(|seat| world.start(relay(seat)));
        world.start(bob);
        world.run_for(seconds(20));
        assert!(!world.status(node(1, 0)).unwrap().can_vote);
        world.settle();
        world.commit(bob, group, Change::Rotate);
    }
}

/// The same, but the maps are counted anew meanwhile, so that the sleeper seems to have been the last owner.
#[test]
fn nor_does_one_that_kept_its_votes_from_before_the_seat_was_taken_anew() {
    let mut world = World::new(5);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    (0..3).for_each(|_| world.sign_idle_map(relay(0)));
    tell_all(&mut world);
    world.move_shards(relay(0), &[1]);
    world.kill(node(0, 1));
    tell_all(&mut world);
    world.run_for(seconds(2));
    world.kill(node(0, 0));
    world.take_seat_anew(relay(0));
    world.nodes().into_iter().filter(|it| *it != node(0, 0)).for_each(|node| world.tell_map(node));
    world.start(node(0, 1));
    world.run_until("the second votes", |world| world.status(node(0, 1)).unwrap().is_repaired);
    choose_unseen(&mut world, [ann, bob], group);
    [node(0, 1), node(1, 0)].into_iter().for_each(|node| world.wipe(node));
    world.move_shards(relay(0), &[2]);
    tell_all(&mut world);
    [0, 1, 3, 4].into_iter().for_each(|seat| world.start(relay(seat)));
    world.start(bob);
    world.run_for(seconds(20));
    assert!(!world.status(node(1, 0)).unwrap().can_vote, "it has recovered from outdated votes");
    world.settle();
    world.commit(bob, group, Change::Rotate);
}

/// The keys of the rows that name the group, and of its topics.
fn traces(world: &mut World, node: NodeId, group: GroupId) -> BTreeSet<Vec<u8>> {
    let store = world.store(node);
    let rows = store.scan(&[]..&[u8::MAX], usize::MAX);
    let names_group = |key: &[u8]| key.windows(32).any(|part| part == group.0);
    let topics = store.topics(&[], usize::MAX).into_iter().filter(|topic| topic.group() == Some(group));
    let keys = rows.iter().map(|(key, _)| key.to_vec()).filter(|key| names_group(key));
    keys.chain(topics.map(|topic| topic.key().to_vec())).collect()
}

#[test]
fn a_node_frees_the_shards_that_it_has_handed_over_and_refills_them_if_they_return() {
    let mut world = world_with_checkpoints(10);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    age(&mut world, ann, group);
    save_and_vanish(&mut world, [ann, bob], group);
    world.run_for(seconds(30));
    for seat in 0..5 {
        world.move_shards(relay(seat), &[1]);
        world.kill(node(seat, 1));
    }
    let before = traces(&mut world, node(0, 0), group);
    tell_all(&mut world);
    world.run_for(seconds(30));
    let mut kept = traces(&mut world, node(0, 0), group);
    // The keeper has also noted how far Ann, whose session was still open, had been sent the board.
    kept.retain(|key| before.contains(key) || key[0] != b'z');
    assert_eq!(kept, before, "no heir has them yet");

    (0..5).for_each(|seat| world.start(node(seat, 1)));
    world.run_for(seconds(10));
    world.restart(node(0, 0));
    world.run_for(seconds(40));
    assert_eq!([0, 4].map(|seat| traces(&mut world, node(seat, 0), group).len()), [0, 0]);

    (0..5).for_each(|seat| world.move_shards(relay(seat), &[0]));
    tell_all(&mut world);
    assert_whole(&mut world, bob, group);
}

/// Its peers have had no news meanwhile, and the node in between is gone.
#[test]
fn a_node_that_gets_erased_shards_back_copies_them_from_its_peers_again() {
    let mut world = World::new(12);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    save_and_vanish(&mut world, [ann, bob], group);
    world.run_for(seconds(40));
    world.move_shards(relay(0), &[1]);
    tell_all(&mut world);
    world.run_for(seconds(40));
    assert_eq!(traces(&mut world, node(0, 0), group).len(), 0);

    world.wipe(node(0, 1));
    world.move_shards(relay(0), &[0]);
    tell_all(&mut world);
    world.run_until("it has caught up", |world| world.status(node(0, 0)).unwrap().is_level);
    let [own, peers] = [0, 1].map(|seat| world.store(node(seat, 0)).logs(&Topic::Board(group.first_board())));
    assert!(!own.is_empty() && own == peers);
}

/// Such a disk has the shards' rows and no note of them. Its votes may be the way back, so it waits for an owner's word.
#[test]
fn shards_that_an_earlier_release_left_behind_are_handed_over_and_freed() {
    let mut world = World::new(11);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    save_and_vanish(&mut world, [ann, bob], group);
    world.move_shards(relay(0), &[1]);
    world.kill(node(0, 1));
    tell_all(&mut world);
    world.feed_node(node(0, 0), |core| core.store_mut().delete(b"Ncustody"));
    world.run_for(seconds(1));
    world.restart(node(0, 0));
    world.run_for(seconds(30));
    assert!(world.store(node(0, 0)).topics(&[], usize::MAX).contains(&Topic::Board(group.first_board())));
    assert!(!world.status(node(0, 0)).unwrap().kept_shards.is_empty());

    world.start(node(0, 1));
    world.run_for(seconds(40));
    assert_eq!(traces(&mut world, node(0, 0), group).len(), 0);
    assert_whole(&mut world, bob, group);
}

#[test]
fn a_handover_outlasts_reboots_of_both_nodes() {
    let mut world = World::new(3);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    save_and_vanish(&mut world, [ann, bob], group);
    for seat in 0..5 {
        world.move_shards(relay(seat), &[1]);
        world.kill(node(seat, 1));
    }
    tell_all(&mut world);
    for pause_ms in [2_000, 300, 500, 700] {
        world.run_for(tessellate_sim::ms(pause_ms));
        RelayId::ALL.into_iter().for_each(|relay| world.power_off(relay));
        RelayId::ALL.into_iter().for_each(|relay| world.start(relay));
    }
    assert_whole(&mut world, bob, group);
}

/// Three relays give all shards to each of `owners` in turn, and wait for no handover. The votes of a chosen change are
/// on their first nodes alone. One node of each sleeps from the map `from` on, and all hear of every map otherwise.
fn hurry_through(owners: &[u16], sleeper: u16, from: usize, sleep: fn(&mut World, NodeId)) {
    let mut world = World::with(Setup { gateways: [2, 2, 2, 0, 0], ..Setup::new(4) });
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.save(ann, group, "kept");
    choose_unseen(&mut world, [ann, bob], group);
    (0..3).for_each(|seat| world.start(relay(seat)));
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Vote(_))) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.allow_idle_tamper();
    for (step, owner) in owners.iter().enumerate() {
        for seat in 0..3 {
            if step == from {
                sleep(&mut world, node(seat, sleeper));
            }
            world.move_shards(relay(seat), &[*owner]);
        }
        let awake = world.nodes().into_iter().filter(|node| step < from || node.number != sleeper);
        awake.for_each(|node| world.tell_map(node));
        world.run_for(seconds(1));
    }
    world.stop_tampering();
    world.end_faults();
    tell_all(&mut world);
    let what = format!("all vote after {owners:?}, with node {sleeper} away from map {from}");
    world.run_until(&what, |world| RelayId::ALL.into_iter().all(|relay| world.has_handed_over(relay)));
    assert_whole(&mut world, bob, group);
}

/// The first relay's second node gets the shards and casts a vote, while the first still keeps what it had. The second
/// then loses that vote with its disk, before the map `lost_at` of those that give the shards to `owners`.
fn lose_a_disk_on_the_way(owners: &[u16], lost_at: usize, is_emptied: bool, is_rebooted: bool) {
    let mut world = World::with(Setup { gateways: [2, 0, 0, 0, 0], ..Setup::new(4) });
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let (first, second) = (node(0, 0), node(0, 1));
    let backup = world.copy_disk(second);
    world.cut(first, second);
    world.move_shards(relay(0), &[1]);
    tell_all(&mut world);
    world.run_for(seconds(5));
    choose_unseen(&mut world, [ann, bob], group);
    world.wipe(relay(1));
    for (step, owner) in owners.iter().enumerate() {
        if step == lost_at {
            if is_rebooted {
                world.power_off(second);
            }
            if is_emptied {
                world.wipe(second)
            } else {
                world.restore_disk(second, backup.clone())
            }
            world.start(relay(0));
            world.run_for(seconds(1));
        }
        world.move_shards(relay(0), &[*owner]);
        tell_all(&mut world);
        world.run_for(seconds(1));
    }
    world.heal();
    [1, 3, 4].into_iter().for_each(|seat| world.start(relay(seat)));
    world.run_for(seconds(60));
    let case = format!("{owners:?}, lost at {lost_at}, emptied: {is_emptied}, rebooted: {is_rebooted}");
    assert!(!world.status(node(1, 0)).unwrap().can_vote, "a relay has recovered without the vote: {case}");
    world.settle();
    world.commit(bob, group, Change::Rotate);
}

#[test]
fn no_short_sequence_of_maps_lets_an_emptied_or_restored_disk_answer_for_lost_votes() {
    for owners in [&[0][..], &[2], &[0, 1], &[0, 2], &[2, 0], &[2, 1]] {
        for lost_at in 0..owners.len() {
            for (is_emptied, is_rebooted) in [(true, false), (false, false), (false, true)] {
                lose_a_disk_on_the_way(owners, lost_at, is_emptied, is_rebooted);
            }
        }
    }
}

/// An open bug. A node in between cannot prove that it never voted, so operators have to vouch.
#[test]
#[should_panic(expected = "until all vote after")]
fn no_short_sequence_of_maps_makes_relays_forget_their_votes() {
    for owners in [&[1, 0][..], &[1, 2], &[1, 0, 1], &[1, 0, 2], &[1, 2, 0], &[1, 2, 1]] {
        for (sleeper, from) in (0..3).flat_map(|sleeper| (0..owners.len()).map(move |from| (sleeper, from))) {
            let sleep: [fn(&mut World, NodeId); 2] = [World::kill, World::pause];
            hurry_through(owners, sleeper, from, sleep[(usize::from(sleeper) + from) % 2]);
        }
    }
}

#[test]
fn a_vouch_for_an_emptied_disk_counts_for_nothing() {
    let mut world = World::new(5);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    choose_unseen(&mut world, [ann, bob], group);
    (0..2).for_each(|seat| world.wipe(relay(seat)));
    [0, 1, 3, 4].into_iter().for_each(|seat| world.start(relay(seat)));
    world.feed_node(node(0, 0), |core| core.vouch(&tessellate_wire::Shards::all()));
    world.run_for(seconds(20));
    assert!(!world.status(node(1, 0)).unwrap().can_vote, "it has recovered without the vote");
}

#[test]
fn an_emptied_disk_that_is_vouched_for_does_not_list_itself_as_filled() {
    assert_eq!(fill_after_a_vouch(false), Some(Fill::Lost));
}

#[test]
fn nor_does_an_old_copy() {
    assert_eq!(fill_after_a_vouch(true), Some(Fill::Doubted));
}

#[test]
fn vouches_end_the_repair_of_shards_that_were_forced_away_and_back() {
    let mut world = World::new(6);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    for owner in [1, 0] {
        (0..3).for_each(|seat| world.move_shards(relay(seat), &[owner]));
        (0..3).for_each(|seat| world.kill(node(seat, 1)));
        tell_all(&mut world);
        world.run_for(seconds(3));
    }
    for seat in 0..3 {
        // Votes are gathered from every node in the map.
        world.start(node(seat, 1));
        world.restart(node(seat, 0));
        world.feed_node(node(seat, 0), |core| core.vouch(&tessellate_wire::Shards::all()));
    }
    world.run_until("all are repaired", |world| {
        (0..5).all(|seat| world.status(node(seat, 0)).unwrap().is_repaired)
    });
    world.commit(bob, group, Change::Rotate);
}

fn fill_after_a_vouch(has_backup: bool) -> Option<Fill> {
    let mut world = World::new(1);
    world.settle();
    let backup = has_backup.then(|| world.copy_disk(node(0, 0)));
    if has_backup {
        let [ann] = world.add_users();
        world.group_of(ann, &[]);
    }
    (0..5).for_each(|seat| world.kill(relay(seat)));
    match backup {
        Some(backup) => world.restore_disk(node(0, 0), backup),
        None => world.wipe(relay(0)),
    }
    (0..2).for_each(|seat| world.start(relay(seat)));
    world.feed_node(node(0, 0), |core| core.vouch(&tessellate_wire::Shards::all()));
    let listed = Rc::new(Cell::new(None));
    let seen = listed.clone();
    world.watch(move |packet| {
        if let Message::Peer(PeerMessage::Repair(RepairMessage::Changes(changes))) = &packet.message
            && packet.from.relay() == Some(relay(0))
        {
            seen.set(Some(changes.fill));
        }
    });
    world.run_until("it lists its topics", |_| listed.get().is_some());
    listed.get()
}

/// Three relays give their shards to new nodes and take them back, while the first nodes are down.
fn pass_through_new_nodes(do_they_run: bool) {
    let mut world = World::new(6);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    choose_unseen(&mut world, [ann, bob], group);
    (3..5).for_each(|seat| world.start(relay(seat)));
    for owner in [1, 0] {
        (0..3).for_each(|seat| world.move_shards(relay(seat), &[owner]));
        (0..3).filter(|_| !do_they_run).for_each(|seat| world.kill(node(seat, 1)));
        tell_all(&mut world);
        world.run_for(seconds(3));
    }
    world.end_faults();
    world.run_until("the votes are back", |world| world.has_handed_over(relay(0)));
    world.settle();
    world.commit(bob, group, Change::Rotate);
}

/// An open bug, as above.
#[test]
#[should_panic(expected = "until the votes are back")]
fn shards_keep_their_votes_on_a_way_through_new_nodes() {
    pass_through_new_nodes(true);
}

/// An open bug. Such a node cannot tell that it is new, and has not lost a disk with votes. Operators have to vouch.
#[test]
#[should_panic(expected = "until the votes are back")]
fn shards_keep_their_votes_on_a_way_through_nodes_that_had_never_run() {
    pass_through_new_nodes(false);
}
