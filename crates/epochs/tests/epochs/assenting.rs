//! A member that signs two values under one ballot, alone or with a lying relay.

use std::cell::RefCell;
use std::rc::Rc;

use tessellate_consensus::{Proposer, Step};
use tessellate_relay_base::Boot;
use tessellate_wire::epoch::{
    Accept, Assented, Choice, Claim, EpochPeerMessage, PastVote, Proposal, Value, Voted,
};
use tessellate_wire::{DeviceId, RelayId, RelaySigner, StreamId};

use crate::world::{World, ms, node};

/// The last member gathers promises through relay 4, which then stops. Returns its two valid proposals.
pub fn propose_twice(world: &mut World) -> [(Accept, Value); 2] {
    let caught = Rc::new(RefCell::new(None));
    let seen = caught.clone();
    world.tap = Box::new(move |_, _, message| match message {
        EpochPeerMessage::Accept { accept, value } => {
            seen.replace(Some((accept.clone(), value.clone())));
            false
        }
        _ => seen.borrow().is_none(),
    });
    let intent = world.update_key(4);
    assert!(world.run_until(ms(1000), |_| caught.borrow().is_some()));
    world.stop(node(4));
    world.run_for(ms(200));
    world.tap = Box::new(|_, _, _| true);
    let (first, value) = caught.take().unwrap();
    let device = &mut world.devices[4];
    let other = device.member.as_mut().unwrap().propose(&[intent], world.clock.unix_s, &mut world.rng);
    let other = other.unwrap().to_wire();
    let choice = Choice { value: other.hash(), ..first.proposal.choice };
    let proposal = Proposal { choice, signature: device.identity.key.sign(&choice) };
    [(first.clone(), value), (Accept { proposal, ..first }, other)]
}

fn send_from_relay_4(world: &mut World, seats: &[usize], message: EpochPeerMessage) {
    for seat in seats {
        world.at(node(*seat), |epochs, host| epochs.handle_peer(host, node(4), message.clone()));
    }
}

/// Relay 4 shows these relays the proposal, with its own assent and vote.
fn press(world: &mut World, seats: &[usize], (accept, value): (Accept, Value)) {
    let liar = RelaySigner::find(&world.federation, world.keys[4].clone()).unwrap();
    let choice = accept.proposal.choice;
    let assents = vec![liar.sign(Assented { choice, silent: RelayId::ALL.into_iter().collect() })];
    let vote = liar.sign(Voted { choice, incarnations: Default::default() });
    send_from_relay_4(world, seats, EpochPeerMessage::Accept { accept, value });
    send_from_relay_4(world, seats, EpochPeerMessage::Assents { group: choice.group, assents });
    send_from_relay_4(world, seats, EpochPeerMessage::Vote(vote));
}

fn assert_the_member_can_be_removed(world: &mut World) {
    let intent = world.remove(0, 4);
    let took = world.await_outcome(0, &intent).expect("the removal waits for the fifth relay");
    assert!(took < ms(3000), "{took:?}");
    world.run_for(ms(1000));
    assert!(world.devices[..4].iter().all(|device| device.epoch() == world.devices[0].epoch()));
    assert!(
        world.devices[0].member.as_ref().unwrap().roster().seat(world.devices[4].identity.device()).is_none()
    );
}

#[test]
fn a_member_that_proposes_twice_cannot_stop_four_relays() {
    let mut world = World::new(31, 5);
    for (seats, (accept, value)) in [[0, 1], [2, 3]].iter().zip(propose_twice(&mut world)) {
        send_from_relay_4(&mut world, seats, EpochPeerMessage::Accept { accept, value });
    }
    assert_the_member_can_be_removed(&mut world);
}

#[test]
fn a_lying_relay_and_a_member_cannot_give_two_pairs_of_relays_different_epochs() {
    let mut world = World::new(32, 5);
    for (seats, proposal) in [[0, 1], [2, 3]].iter().zip(propose_twice(&mut world)) {
        press(&mut world, seats, proposal);
    }
    // The pairs go on hearing each other, so neither may call the other silent.
    (0..4).for_each(|who| world.disconnect(who));
    world.run_for(ms(12_000));
    assert!((0..4).all(|seat| world.epoch_at(node(seat)) == Some(0)));
    (0..4).for_each(|who| world.connect(who, node(who)));
    assert_the_member_can_be_removed(&mut world);
}

#[test]
fn an_assent_outlasts_a_restart() {
    let mut world = World::new(33, 5);
    let [first, second] = propose_twice(&mut world);
    (0..4).for_each(|who| world.disconnect(who));
    press(&mut world, &[0, 1], first);
    world.run_for(ms(20));
    for seat in 0..2 {
        let disk = world.stop(node(seat));
        world.start(node(seat), disk, Boot::Current);
    }
    press(&mut world, &[0, 1, 2, 3], second);
    world.run_for(ms(3000));
    assert!((0..4).all(|seat| world.epoch_at(node(seat)) == Some(0)));
}

#[test]
fn three_relays_assent_alone_once_the_others_are_silent() {
    let mut world = World::new(34, 5);
    world.change(0).unwrap();
    // The committer still has its four promises.
    world.stop(node(3));
    world.stop(node(4));
    let took = world.change(0).unwrap();
    assert!((ms(3000)..ms(6500)).contains(&took), "{took:?}");
    assert!(world.change(0).unwrap() < ms(1000));
}

#[test]
fn assents_go_round_a_cut_trunk_while_a_relay_is_down() {
    let mut world = World::new(35, 5);
    world.stop(node(4));
    world.tap = Box::new(|from, to, _| {
        ![(0, 3), (3, 0), (1, 2)].iter().any(|(a, b)| (from, to) == (node(*a), node(*b)))
    });
    let took = world.change(0).unwrap();
    assert!(took < ms(3000), "{took:?}");
}

#[test]
fn a_lying_relay_cannot_use_a_ballot_of_its_own_against_a_members() {
    let mut world = World::new(36, 5);
    let [(accept, value), _] = propose_twice(&mut world);
    (0..4).for_each(|who| world.disconnect(who));
    let promised = Rc::new(RefCell::new(Vec::new()));
    let (heard, liar) = (promised.clone(), DeviceId(world.keys[4].public().0));
    world.tap = Box::new(move |_, _, message| {
        if let EpochPeerMessage::Promise { promise, .. } = message {
            heard.borrow_mut().push(promise.statement.ballot.device);
        }
        true
    });
    let mut proposer = Proposer::new(world.group, world.keys[4].clone(), StreamId([0; 8]));
    proposer.begin(
        &world.federation,
        Claim { ballot: accept.proposal.choice.ballot, backing: accept.backing.clone() },
    );
    let Some(Step::Prepare(prepare)) = proposer.poll(&world.federation, world.clock.now, 1, |_| true) else {
        panic!("no prepare")
    };
    assert!(prepare.claim.ballot > accept.proposal.choice.ballot);
    let (group, all) = (world.group, [0, 1, 2, 3]);
    // It has no vote to show.
    send_from_relay_4(&mut world, &all, EpochPeerMessage::Prepare { group, prepare: prepare.clone() });
    world.run_for(ms(6000));
    // The member's ballot has yet to have its time.
    let vote = PastVote::new(&accept.proposal, Vec::new());
    send_from_relay_4(&mut world, &all, EpochPeerMessage::Accept { accept, value });
    send_from_relay_4(&mut world, &all, EpochPeerMessage::Finish { vote, prepare });
    world.run_for(ms(1000));
    assert!(!promised.borrow().contains(&liar));
    assert!(all.iter().all(|seat| world.epoch_at(node(*seat)) == Some(1)));
}
