//! A lone change is proposed along with its request for promises.

use std::cell::RefCell;
use std::rc::Rc;

use tessellate_device::membership::Change;
use tessellate_sim::{Dev, Fate, Message, Packet, Setup, World, ms, relay};
use tessellate_wire::epoch::{EpochPeerMessage, EpochRequest};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::{Features, GroupId};

use crate::support::{Membership, epoch_request, seconds};

/// With a member at each relay.
fn scene(setup: Setup) -> (World, [Dev; 5], GroupId) {
    let mut world = World::with(setup);
    let members: [Dev; 5] = world.add_users();
    members.iter().zip(0..).for_each(|(member, seat)| world.prefer_relay(*member, relay(seat)));
    let group = world.group_of(members[0], &members[1..]);
    world.run_for(seconds(10));
    (world, members, group)
}

/// What devices ask of relays from now on.
fn watch_requests(world: &mut World) -> Rc<RefCell<Vec<&'static str>>> {
    let requests = Rc::new(RefCell::new(Vec::new()));
    let seen = requests.clone();
    world.watch(move |packet| {
        seen.borrow_mut().extend(match epoch_request(&mut packet.clone()) {
            Some(EpochRequest::Prepare(_)) => Some("prepare"),
            Some(EpochRequest::Accept { accept, .. }) if accept.promises.is_empty() => Some("early"),
            Some(EpochRequest::Accept { .. }) => Some("accept"),
            _ => None,
        })
    });
    requests
}

fn between_relays(packet: &Packet) -> Option<&EpochPeerMessage> {
    match &packet.message {
        Message::Peer(PeerMessage::Epoch(message)) => Some(message),
        _ => None,
    }
}

#[test]
fn each_of_many_lone_changes_takes_one_exchange_once_the_feature_is_on() {
    for (features, proposal) in [(Features::of_federation(), "early"), (Features::SAFEGUARDS, "accept")] {
        let (mut world, members, group) = scene(Setup { features, ..Setup::new(1) });
        let requests = watch_requests(&mut world);
        for member in members.into_iter().rev().chain(members.into_iter().skip(1)) {
            let began = world.now();
            world.commit(member, group, Change::Rotate);
            assert_eq!(world.now() - began < ms(450), proposal == "early", "{:?}", world.now() - began);
            assert_eq!(requests.take(), ["prepare", proposal]);
            world.run_for(seconds(5));
        }
    }
}

#[test]
fn an_early_proposal_that_relays_ignore_is_made_again_with_its_promises() {
    let (mut world, [_, ann, ..], group) = scene(Setup::new(2));
    let requests = watch_requests(&mut world);
    world.tamper(|packet| match between_relays(packet) {
        Some(EpochPeerMessage::Accept { accept, .. }) if accept.promises.is_empty() => Fate::Drop,
        _ => Fate::Deliver,
    });
    let began = world.now();
    world.commit(ann, group, Change::Rotate);
    assert!(world.now() - began < ms(1_200), "{:?}", world.now() - began);
    assert_eq!(requests.take()[..2], ["prepare", "early"]);
}

#[test]
fn an_early_proposal_gives_way_to_a_value_that_is_chosen_and_not_yet_known() {
    let (mut world, [ann, bob, ..], group) = scene(Setup::new(3));
    let before = world.epoch(bob, group);
    world.tamper(|packet| match between_relays(packet) {
        Some(EpochPeerMessage::Vote(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let first = world.change(ann, group, Change::Rotate);
    world.run_for(ms(500));
    world.kill(ann);
    world.stop_tampering();
    let requests = watch_requests(&mut world);
    assert_eq!(world.commit(bob, group, Change::Rotate).epoch, before + 2);
    assert!(requests.borrow().contains(&"early"));
    world.start(ann);
    assert_eq!(world.await_outcome(ann, first).unwrap().epoch, before + 1);
    world.settle();
}
