//! Someone still holds a key that its relay has given up.

use std::cell::RefCell;
use std::rc::Rc;

use tessellate_consensus::is_valid_certificate;
use tessellate_relay_base::Boot;
use tessellate_wire::epoch::{
    Certificate, Choice, Epoch, EpochPeerMessage, EpochRequest, Incarnations, Voted,
};
use tessellate_wire::{RelaySigned, RelaySigner, SecretKey};

use crate::assenting::propose_twice;
use crate::world::{World, ms, node};

/// Returns the retired key.
fn rotate(world: &mut World, seat: usize) -> RelaySigner {
    let (retired, disk) = (signer(world, seat), world.stop(node(seat)));
    world.keys[seat] = SecretKey::generate(&mut world.rng);
    let key = world.keys[seat].public();
    world.change_federation(|federation| federation.relays[seat].keys.push(key));
    world.start(node(seat), disk, Boot::Current);
    world.connect(seat, node(seat));
    world.run_for(ms(3000));
    retired
}

fn signer(world: &World, seat: usize) -> RelaySigner {
    RelaySigner::find(&world.federation, world.keys[seat].clone()).unwrap()
}

fn vote(signer: &RelaySigner, choice: Choice, incarnations: Incarnations) -> RelaySigned<Incarnations> {
    signer.sign(Voted { choice, incarnations }).restated(incarnations)
}

#[test]
fn a_liar_with_a_retired_key_cannot_make_a_certificate_of_one_honest_vote() {
    let mut world = World::new(40, 5);
    let retired = rotate(&mut world, 3);
    let caught = Rc::new(RefCell::new(None));
    let seen = caught.clone();
    world.tap = Box::new(move |from, _, message| {
        if let (EpochPeerMessage::Vote(vote), true) = (message, from == node(0)) {
            seen.replace(Some(vote.clone()));
        }
        true
    });
    world.change(0).unwrap();
    let honest = caught.take().unwrap();
    let Voted { choice, incarnations } = honest.statement;
    let is_certified = |third: &RelaySigner, listed| {
        let others = [vote(&signer(&world, 4), choice, incarnations), vote(third, choice, listed)];
        let votes = [honest.restated(incarnations)].into_iter().chain(others).collect();
        is_valid_certificate(&world.federation, &Certificate { choice, votes })
    };
    assert!(is_certified(&signer(&world, 3), incarnations));
    assert!(!is_certified(&retired, incarnations) && !is_certified(&retired, Incarnations::default()));
}

/// The next epoch, with the votes of these keys.
fn forge(world: &mut World, signers: &[RelaySigner]) -> Epoch {
    let [(accept, value), _] = propose_twice(world);
    (1..4).for_each(|who| world.disconnect(who));
    let choice = accept.proposal.choice;
    let votes = signers.iter().map(|signer| vote(signer, choice, Incarnations::default())).collect();
    Epoch { certificate: Certificate { choice, votes }, value }
}

#[test]
fn a_member_with_three_retired_keys_cannot_bring_relays_an_epoch() {
    let mut world = World::new(41, 5);
    let retired = [0, 1, 2].map(|seat| rotate(&mut world, seat));
    world.change(0).unwrap();
    let forged = forge(&mut world, &retired);
    world.request(0, EpochRequest::Carry(vec![forged]));
    world.run_for(ms(100));
    assert_eq!(world.epoch_at(node(0)), Some(1), "the forged epoch was taken");
}

#[test]
fn three_retired_keys_bring_no_epoch_to_a_group_that_has_had_none_since() {
    let mut world = World::new(41, 5);
    let retired = [0, 1, 2].map(|seat| rotate(&mut world, seat));
    let forged = forge(&mut world, &retired);
    world.request(0, EpochRequest::Carry(vec![forged]));
    world.run_for(ms(100));
    assert_eq!(world.epoch_at(node(0)), Some(0), "the forged epoch was taken");
}

/// Returns whether a device can bring an epoch under retired keys, after so many relays have rebooted together.
fn is_taken_after_reboots(count: usize) -> bool {
    let mut world = World::new(41, 5);
    for (seat, disk) in Vec::from_iter((0..count).map(|seat| (seat, world.stop(node(seat))))) {
        world.start(node(seat), disk, Boot::Unproven);
        world.connect(seat, node(seat));
    }
    world.run_for(ms(3000));
    let retired = [0, 1, 2].map(|seat| rotate(&mut world, seat));
    let epoch = forge(&mut world, &retired);
    world.request(0, EpochRequest::Carry(vec![epoch]));
    world.run_for(ms(100));
    world.epoch_at(node(0)) == Some(1)
}

#[test]
fn only_relays_that_may_all_have_been_restored_take_such_an_epoch_back() {
    assert_eq!([1, 3, 5].map(is_taken_after_reboots), [false, false, true]);
}

/// A known issue: the fifth relay knows that there was no restore, but one relay may lie.
#[test]
#[should_panic(expected = "the forged epoch was taken")]
fn four_relays_that_have_only_rebooted_together_take_no_such_epoch() {
    assert!(!is_taken_after_reboots(4), "the forged epoch was taken");
}

#[test]
fn nor_does_a_relay_that_was_off_while_three_others_changed_their_keys() {
    let mut world = World::new(41, 5);
    let disk = world.stop(node(0));
    let retired = [1, 2, 3].map(|seat| rotate(&mut world, seat));
    world.start(node(0), disk, Boot::Unproven);
    world.connect(0, node(0));
    world.run_for(ms(3000));
    let forged = forge(&mut world, &retired);
    world.request(0, EpochRequest::Carry(vec![forged]));
    world.run_for(ms(100));
    assert_eq!(world.epoch_at(node(0)), Some(0), "the forged epoch was taken");
}

#[test]
fn a_relay_that_starts_late_after_a_restore_of_all_takes_it_back() {
    let mut world = World::new(41, 5);
    let disks = [4, 3, 2, 1, 0].map(|seat| (seat, world.stop(node(seat))));
    for (seat, disk) in disks {
        world.start(node(seat), disk, Boot::Unproven);
        world.connect(seat, node(seat));
        world.run_for(ms(3000));
    }
    let retired = [1, 2, 3].map(|seat| rotate(&mut world, seat));
    let epoch = forge(&mut world, &retired);
    world.request(0, EpochRequest::Carry(vec![epoch]));
    world.run_for(ms(100));
    assert_eq!(world.epoch_at(node(0)), Some(1));
}

/// An open bug. A peer that passes on an old epoch looks the same.
#[test]
#[should_panic(expected = "the forged epoch was taken")]
fn a_liar_with_two_retired_keys_brings_no_epoch_to_a_group_that_has_had_none_since() {
    let mut world = World::new(41, 5);
    let keys = [rotate(&mut world, 1), rotate(&mut world, 2), signer(&world, 4)];
    let (epochs, group) = (vec![forge(&mut world, &keys)], world.group);
    let message = EpochPeerMessage::Epochs { group, epochs, newest: 1 };
    world.at(node(0), |epochs, host| epochs.handle_peer(host, node(4), message));
    world.run_for(ms(100));
    assert_eq!(world.epoch_at(node(0)), Some(0), "the forged epoch was taken");
}
