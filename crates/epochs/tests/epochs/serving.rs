//! What devices are told, and when.

use std::cell::Cell;
use std::rc::Rc;

use tessellate_group::{Action, Status};
use tessellate_relay_base::Boot;
use tessellate_wire::epoch::{Certificate, Denial, Epoch, EpochPeerMessage, EpochReply, EpochRequest, Voted};
use tessellate_wire::{Hash, RelaySigned, RelaySigner};

use crate::device::Device;
use crate::world::{World, add, ms, node};

/// Whether the device may tell its app of epoch 1.
fn is_released(device: &Device) -> bool {
    let has_heard = |reply| device.heard.contains(&reply);
    device.epoch() == Some(1) && (!has_heard(EpochReply::Withheld(1)) || has_heard(EpochReply::Released(1)))
}

#[test]
fn no_app_hears_of_a_removal_before_every_answering_relay_holds_it() {
    let mut world = World::new(1, 6);
    world.remove(0, 5);
    assert!(world.run_until(ms(2000), |world| world.devices.iter().any(is_released)));
    assert!((0..5).all(|seat| world.epoch_at(node(seat)) == Some(1)));
}

#[test]
fn a_silent_relay_delays_no_removal_and_is_named() {
    let mut world = World::new(2, 6);
    world.cut_off = vec![node(4)];
    world.remove(0, 5);
    assert!(world.run_until(ms(1000), |world| is_released(&world.devices[0])));
    let carried = newest_epoch(&world, 0);
    assert_eq!(enforcers(&mut world), [0, 1, 2, 3]);
    world.cut_off.clear();
    world.request(4, EpochRequest::Carry(vec![carried]));
    world.run_for(ms(100));
    assert_eq!(enforcers(&mut world), [0, 1, 2, 3, 4]);
}

#[test]
fn a_relay_that_never_takes_a_removal_delays_it_only_so_long() {
    let mut world = World::new(3, 6);
    world.tap =
        Box::new(|from, _, message| from != node(4) || !matches!(message, EpochPeerMessage::Holds { .. }));
    world.remove(0, 5);
    assert!(world.run_until(ms(3000), |world| is_released(&world.devices[0])));
}

#[test]
fn a_removal_is_not_released_on_word_that_came_before_a_write() {
    let mut world = World::new(3, 6);
    world.tap = Box::new(|_, _, message| !matches!(message, EpochPeerMessage::Holds { .. }));
    world.remove(0, 5);
    assert!(world.run_until(ms(1000), |world| world.devices[0].epoch() == Some(1)));
    let (group, epoch) = (world.group, newest_epoch(&world, 0));
    world.request(0, EpochRequest::Carry(vec![epoch.clone()]));
    for seat in 1..3 {
        let page = EpochPeerMessage::Epochs { group, epochs: vec![epoch.clone()], newest: 1 };
        world.at(node(0), |epochs, host| epochs.handle_peer(host, node(seat), page));
    }
    assert!(!world.run_until(ms(5000), |world| is_released(&world.devices[0])));
}

#[test]
fn a_relay_that_restarts_goes_on_withholding_a_removal() {
    let mut world = World::new(3, 6);
    world.tap = Box::new(|_, to, _| to != node(4));
    world.remove(0, 5);
    while world.epoch_at(node(1)) != Some(1) {
        world.run_for(ms(10));
    }
    let disk = world.stop(node(1));
    world.start(node(1), disk, Boot::Current);
    world.connect(1, node(1));
    world.request(1, fetch(1));
    world.request(1, EpochRequest::AwaitRelease { epoch: 1 });
    world.run_for(ms(1500));
    assert!(!world.devices.iter().any(is_released));
    world.run_for(ms(1000));
    assert!(is_released(&world.devices[1]));

    let disk = world.stop(node(1));
    world.start(node(1), disk, Boot::Current);
    assert_eq!(world.relays[&node(1)].epochs.busy_groups(), 0, "a released epoch is not withheld again");
}

#[test]
fn fetches_of_large_epochs_keep_to_the_budgets_and_take_turns() {
    const BYTES_PER_S: usize = 200_000;
    let mut world = World::new(4, 40);
    let limits = &mut world.relays.get_mut(&node(0)).unwrap().host.limits;
    (limits.backfill_bytes_per_s, limits.repair_bytes_per_s) = (BYTES_PER_S as u64, BYTES_PER_S as u64);
    let size = |epochs: &[Epoch]| epochs.iter().map(|epoch| epoch.value.size()).sum::<usize>();
    let to_peer = Rc::new(Cell::new(0));
    let counted = to_peer.clone();
    world.tap = Box::new(move |_, _, message| {
        if let EpochPeerMessage::Epochs { epochs, .. } = message {
            counted.set(counted.get() + size(epochs));
        }
        true
    });
    [0, 5].into_iter().for_each(|who| world.devices[who].heard.clear());
    for round in 0..400 {
        world.request(if round == 200 { 5 } else { 0 }, fetch(0));
        let fetch = EpochPeerMessage::Fetch { group: world.group, from: 0 };
        world.at(node(0), |epochs, host| epochs.handle_peer(host, node(1), fetch));
        world.run_for(ms(10));
    }
    let got = |who: usize| -> usize {
        let pages = world.devices[who].heard.iter();
        pages.map(|reply| if let EpochReply::Epochs { epochs, .. } = reply { size(epochs) } else { 0 }).sum()
    };
    assert!(got(5) > 0, "the greedy device shut out another");
    for bytes in [got(0) + got(5), to_peer.get()] {
        assert!((3 * BYTES_PER_S..6 * BYTES_PER_S).contains(&bytes), "{bytes} bytes in 4 s");
    }
}

#[test]
fn large_epochs_wait_for_a_backed_up_trunk_and_hold_up_nobody_else() {
    let mut world = World::new(4, 40);
    world.change(1).unwrap();
    back_up(&mut world, 0, true);
    world.run_for(ms(2000));
    [0, 5].into_iter().for_each(|who| world.devices[who].heard.clear());
    [0, 5].into_iter().for_each(|who| world.request(who, fetch(0)));
    let has_page = |world: &World, who: usize| {
        world.devices[who].heard.iter().any(|reply| matches!(reply, EpochReply::Epochs { .. }))
    };
    assert!(world.run_until(ms(100), |world| has_page(world, 5)));
    assert!(!world.run_until(ms(5000), |world| has_page(world, 0)), "the trunk was given more");
    back_up(&mut world, 0, false);
    assert!(world.run_until(ms(200), |world| has_page(world, 0)));
}

#[test]
fn a_small_page_of_epochs_does_not_wait_for_a_backed_up_trunk() {
    let mut world = World::new(4, 6);
    world.change(1).unwrap();
    back_up(&mut world, 0, true);
    assert!(matches!(ask(&mut world, 0, fetch(1)), EpochReply::Epochs { epochs, .. } if epochs.len() == 1));
}

#[test]
fn a_welcome_waits_for_a_backed_up_trunk_and_holds_up_no_later_one() {
    let mut world = World::new(5, 5);
    for who in [5, 6] {
        world.devices.push(Device::new(&mut world.rng));
        world.connect(who, node(0));
        back_up(&mut world, who, who == 5);
        let intent = world.submit(0, add(&world.devices[who]));
        world.await_outcome(0, &intent).unwrap();
    }
    assert!(world.run_until(ms(1000), |world| world.devices[6].epoch() == Some(2)));
    assert!(
        !world.run_until(ms(5000), |world| world.devices[5].epoch().is_some()),
        "the trunk was given more"
    );
    back_up(&mut world, 5, false);
    assert!(world.run_until(ms(200), |world| world.devices[5].epoch().is_some()));
}

/// Says whether the trunk from relay 0 to the device's gateway is backed up.
fn back_up(world: &mut World, who: usize, is_backed_up: bool) {
    let session = who as u64;
    let backed_up = &mut world.relays.get_mut(&node(0)).unwrap().host.backed_up;
    _ = if is_backed_up { backed_up.insert(session) } else { backed_up.remove(&session) };
}

#[test]
fn a_removed_device_reads_up_to_its_removal_and_no_further() {
    let mut world = World::new(4, 6);
    let intent = world.remove(0, 5);
    world.await_outcome(5, &intent).unwrap();
    world.change(1).unwrap();
    assert!(
        matches!(ask(&mut world, 5, fetch(0)), EpochReply::Epochs { epochs, newest: 1 } if epochs.len() == 2)
    );
    for request in [fetch(2), EpochRequest::FetchWelcome { leaf: None }] {
        assert_eq!(ask(&mut world, 5, request), EpochReply::Denied(Denial::NotMember { epoch: Some(2) }));
    }
}

#[test]
fn a_stranger_learns_nothing_and_is_welcomed_once_added() {
    let mut world = World::new(5, 5);
    world.devices.push(Device::new(&mut world.rng));
    world.connect(5, node(3));
    assert!(matches!(ask(&mut world, 5, fetch(0)), EpochReply::Denied(Denial::NotMember { .. })));
    world.submit(0, add(&world.devices[5]));
    assert!(world.run_until(ms(1000), |world| world.devices[5].epoch() == Some(1)));
}

#[test]
fn a_relay_that_got_an_epoch_without_its_welcome_fetches_it() {
    let mut world = World::new(6, 5);
    world.devices.push(Device::new(&mut world.rng));
    world.cut_off = vec![node(4)];
    let intent = world.submit(0, add(&world.devices[5]));
    world.await_outcome(0, &intent).unwrap();
    let carried = newest_epoch(&world, 0);
    world.request(4, EpochRequest::Carry(vec![carried]));
    world.run_for(ms(1000));
    world.cut_off.clear();
    world.connect(5, node(4));
    world.request(5, EpochRequest::FetchWelcome { leaf: None });
    assert!(world.run_until(ms(1000), |world| world.devices[5].epoch() == Some(1)));
}

#[test]
fn a_relay_takes_no_carried_epoch_without_a_full_certificate() {
    let mut world = World::new(7, 5);
    world.cut_off = vec![node(4)];
    world.change(0).unwrap();
    let mut forged = newest_epoch(&world, 0);
    forged.certificate.votes[2] = forged.certificate.votes[0].clone();
    world.request(4, EpochRequest::Carry(vec![forged]));
    world.run_for(ms(1000));
    assert_eq!(world.epoch_at(node(4)), Some(0));
}

#[test]
fn forgeries_behind_a_real_epoch_do_not_keep_a_relay_from_it() {
    let mut world = World::new(7, 5);
    world.cut_off = vec![node(4)];
    world.change(0).unwrap();
    let real = newest_epoch(&world, 0);
    let mut forged = real.clone();
    forged.certificate.choice.slot += 1;
    world.request(4, EpochRequest::Carry(vec![real, forged]));
    world.run_for(ms(1000));
    assert_eq!(world.epoch_at(node(4)), Some(1));
}

#[test]
fn a_stranger_cannot_hold_up_commits_by_carrying_forgeries() {
    let mut world = World::new(10, 5);
    let mut forged = newest_epoch(&world, 0);
    forged.certificate.choice.slot = 1;
    for seat in 0..5 {
        world.devices.push(Device::new(&mut world.rng));
        world.connect(5 + seat, node(seat));
    }
    let intent = world.update_key(0);
    for _ in 0..100 {
        (5..10).for_each(|who| world.request(who, EpochRequest::Carry(vec![forged.clone()])));
        world.run_for(ms(5));
    }
    assert!(world.knows_outcome(0, &intent));
}

#[test]
fn a_deleted_group_tells_its_members_and_then_goes_idle() {
    let mut world = World::new(8, 5);
    world.submit(0, Action::Delete);
    world.run_for(ms(8000));
    assert!(world.devices.iter().all(|device| device.member.as_ref().unwrap().status() == Status::Removed));
    assert!(world.relays.values().all(|relay| relay.epochs.deadline().is_none()));
}

#[test]
fn a_second_certificate_stops_the_group_and_reaches_every_device() {
    let mut world = World::new(9, 5);
    world.change(0).unwrap();
    let mut rival = newest_epoch(&world, 0);
    let choice = tessellate_wire::epoch::Choice { value: Hash::ZERO, ..rival.certificate.choice };
    let vote = |key: &tessellate_wire::SecretKey| {
        let signer = RelaySigner::find(&world.federation, key.clone()).unwrap();
        let RelaySigned { statement, relay, key, signature } =
            signer.sign(Voted { choice, incarnations: Default::default() });
        RelaySigned { statement: statement.incarnations, relay, key, signature }
    };
    rival.certificate = Certificate { choice, votes: world.keys[..3].iter().map(vote).collect() };
    world.request(0, EpochRequest::Carry(vec![rival]));
    world.run_for(ms(1000));
    assert!(
        world
            .devices
            .iter()
            .all(|device| device.heard.iter().any(|reply| matches!(reply, EpochReply::Fork(_))))
    );
    assert_eq!(world.change(1), None);
}

fn fetch(from: u64) -> EpochRequest {
    EpochRequest::Fetch { from, leaf: None }
}

/// The last that the device hears within half a second.
fn ask(world: &mut World, who: usize, request: EpochRequest) -> EpochReply {
    world.run_for(ms(2000));
    world.devices[who].heard.clear();
    world.request(who, request);
    world.run_for(ms(500));
    world.devices[who].heard.pop().unwrap()
}

fn enforcers(world: &mut World) -> Vec<usize> {
    match ask(world, 0, EpochRequest::AskEnforced { epoch: 1 }) {
        EpochReply::Enforced { epoch: 1, by } => by.iter().map(|relay| relay.index()).collect(),
        other => panic!("unexpected {other:?}"),
    }
}

fn newest_epoch(world: &World, who: usize) -> Epoch {
    let pages = world.devices[who].heard.iter().rev().filter_map(|reply| match reply {
        EpochReply::Epochs { epochs, .. } => epochs.last().cloned(),
        _ => None,
    });
    pages.max_by_key(Epoch::number).unwrap()
}
