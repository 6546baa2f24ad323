//! Changes over 64 kbit/s, where a repeated request or answer delays the next, and so causes more repeats.

use std::cell::Cell;
use std::rc::Rc;

use tessellate_device::Event;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Message, Packet, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::epoch::{EpochReply, EpochRequest};
use tessellate_wire::shorthand::name_of;
use tessellate_wire::{GroupId, Topic};

use crate::support::{Membership, seconds};

#[track_caller]
fn count(world: &mut World, is_it: impl Fn(&Packet) -> bool + 'static) -> Rc<Cell<usize>> {
    world.meter(move |packet| is_it(packet).into())
}

fn count_requests(world: &mut World, device: Dev, is_it: fn(&Request) -> bool) -> Rc<Cell<usize>> {
    count(world, move |packet| {
        matches!(&packet.message, Message::ToRelay(ToRelay::Request(request)) if is_it(request))
            && packet.from == device.into()
    })
}

fn count_answers(world: &mut World, device: Dev, is_it: fn(&ToDevice) -> bool) -> Rc<Cell<usize>> {
    count(world, move |packet| {
        matches!(&packet.message, Message::ToDevice(answer) if is_it(answer)) && packet.to == device.into()
    })
}

/// Fills Ann's line for about this long, with frames that are too small to travel in parts.
fn fill_line(world: &mut World, ann: Dev, bob: Dev, busy: GroupId, for_s: usize) {
    let from = world.federation().owner(relay(0), busy.shard()).into();
    let records = [world.device_id(bob).0.repeat(30)].into_iter().collect();
    let message = Message::ToDevice(ToDevice::Presence { board: name_of(busy.first_board()), records });
    (0..8 * for_s).for_each(|_| world.inject(Packet { from, to: ann.into(), message: message.clone() }));
}

/// Ann is the only one online, and has the narrow line.
fn scene() -> (World, [Dev; 2], GroupId) {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.run_for(seconds(10));
    world.kill(bob);
    world.restart(ann);
    world.run_for(seconds(10));
    world.narrow(ann, 64, 64);
    (world, [ann, bob], group)
}

/// An add of this many users, who are switched off.
fn add_of(world: &mut World, users: usize) -> Change {
    let added = world.add_many(users);
    added.iter().for_each(|device| world.kill(*device));
    world.adding(&added)
}

#[test]
fn a_proposal_that_takes_longer_than_its_turn_is_sent_once_and_promises_come_once() {
    let (mut world, [ann, _], group) = scene();
    let add = add_of(&mut world, 20);
    let accepts = count_requests(&mut world, ann, |request| {
        matches!(request, Request::Epoch { request: EpochRequest::Accept { .. }, .. })
    });
    let prepares = count_requests(&mut world, ann, |request| {
        matches!(request, Request::Epoch { request: EpochRequest::Prepare(_), .. })
    });
    let promises = count_answers(&mut world, ann, |answer| {
        matches!(answer, ToDevice::Epoch { reply: EpochReply::Promise { .. }, .. })
    });
    world.commit(ann, group, add);
    assert_eq!(accepts.get(), 1);
    assert!(promises.get() <= 5 * prepares.get(), "{promises:?} for {prepares:?}");
}

#[test]
fn a_lookup_is_not_repeated_while_its_answers_are_queued_on_the_line() {
    let (mut world, [ann, bob], group) = scene();
    let add = add_of(&mut world, 1);
    let lookups = count_requests(&mut world, ann, |request| matches!(request, Request::Lookup { .. }));
    fill_line(&mut world, ann, bob, group, 6);
    world.commit(ann, group, add);
    assert_eq!(lookups.get(), 1);
}

#[test]
fn a_page_is_not_fetched_again_while_it_gives_way_to_small_frames() {
    let (mut world, [ann, bob], group) = scene();
    world.sends_edits_in_blobs = true;
    world.close(ann, group);
    world.start(bob);
    world.open(bob, group);
    world.set(bob, group, "large", &"x".repeat(70_000));
    world.run_for(seconds(3));
    let fetches = count_requests(
        &mut world,
        ann,
        |request| matches!(request, Request::Fetch { topic: Topic::Blob(..), cursor, .. } if cursor.is_empty()),
    );
    world.open(ann, group);
    world.run_until("it fetches", |_| fetches.get() > 0);
    world.run_for(ms(1_000));
    fill_line(&mut world, ann, bob, group, 6);
    world.await_key(ann, group, "large");
    assert_eq!(fetches.get(), 1);
}

#[test]
fn a_lookup_that_is_repeated_brings_no_list_that_has_come() {
    let (mut world, [ann, _], group) = scene();
    let add = add_of(&mut world, 1);
    let mut has_lost_one = false;
    world.tamper(move |packet| match &packet.message {
        Message::ToDevice(ToDevice::Directory(listing))
            if listing.signed.relay != relay(0) && !std::mem::replace(&mut has_lost_one, true) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    let lists = count_answers(
        &mut world,
        ann,
        |answer| matches!(answer, ToDevice::Directory(listing) if !listing.records.0.is_empty()),
    );
    world.commit(ann, group, add);
    assert_eq!(lists.get(), 1);
}

#[test]
fn a_committer_whose_prompt_takes_longer_than_a_turn_gets_a_longer_one() {
    let (mut world, [ann, _], group) = scene();
    let add = add_of(&mut world, 12);
    let prompts = count_answers(&mut world, ann, |answer| {
        matches!(answer, ToDevice::Epoch { reply: EpochReply::Prompt { claim: Some(_), .. }, .. })
    });
    world.commit(ann, group, add);
    assert!(prompts.get() <= 2, "{prompts:?}");
}

#[test]
fn a_device_with_a_change_waiting_asks_a_new_session_for_a_missed_epoch_once() {
    let (mut world, [ann, bob], group) = scene();
    world.open(ann, group);
    world.tamper(move |packet| match &packet.message {
        Message::ToDevice(ToDevice::Epoch { .. }) if packet.to == ann.into() => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.start(bob);
    world.commit(bob, group, Change::Rotate);
    world.kill(bob);
    world.change(ann, group, Change::Rotate);
    world.reset_connections(ann);
    world.run_for(seconds(2));
    world.isolate(ann);
    world.reset_connections(ann);
    world.run_for(seconds(1));
    world.stop_tampering();
    world.heal();
    let fetches = count_requests(&mut world, ann, |request| {
        matches!(request, Request::Epoch { request: EpochRequest::Fetch { .. }, .. })
    });
    world.run_until("it asks", |_| fetches.get() > 0);
    assert_eq!(fetches.get(), 1);
}

#[test]
fn a_removal_does_not_wait_for_a_committer_on_a_narrow_line() {
    let mut world = World::new(1);
    let [ann, bob, eve] = world.add_users();
    let group = world.group_of(bob, &[eve]);
    world.commit(bob, group, Change::Add { users: vec![world.user(ann)], role: Role::Admin });
    let add = add_of(&mut world, 30);
    world.run_for(seconds(5));
    world.narrow(ann, 64, 64);
    let prompts = count_answers(&mut world, ann, |answer| {
        matches!(answer, ToDevice::Epoch { reply: EpochReply::Prompt { .. }, .. })
    });
    world.change(ann, group, add);
    world.run_until("she has the turn", |_| prompts.get() > 0);
    let began = world.now();
    world.commit(bob, group, world.removing(eve));
    assert!(world.now() - began < seconds(5), "{:?}", world.now() - began);
}

#[test]
fn a_leave_that_waits_for_an_upload_is_not_blamed_on_the_relay() {
    let (mut world, [_, bob], group) = scene();
    world.start(bob);
    world.run_for(seconds(10));
    world.narrow(bob, 64, 500);
    world.attach_in_pieces(bob, group.first_board(), &[7; 600_000], 100_000).unwrap();
    world.change(bob, group, Change::Rotate);
    let leave = world.change(bob, group, Change::Leave);
    let seen = world.events(bob).len();
    world.run_for(seconds(10));
    world.settle();
    world.await_outcome(bob, leave).unwrap();
    let moves = world.events(bob)[seen..].iter().filter(|event| matches!(event, Event::Connectivity(_)));
    assert_eq!(moves.count(), 0);
}
