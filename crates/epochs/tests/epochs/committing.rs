//! Who commits, and how soon. Times are virtual, so they count round trips and timers only.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tessellate_consensus::{Proposer, Step};
use tessellate_group::{Action, Intent, Status};
use tessellate_relay_base::Boot;
use tessellate_wire::epoch::{Ballot, Claim, Denial, EpochPeerMessage, EpochReply, EpochRequest, RoundMark};
use tessellate_wire::{StreamId, Time};

use crate::device::{Conduct, Device};
use crate::world::{World, add, ms, node};

#[test]
fn a_lone_change_or_removal_takes_under_a_second_from_every_region() {
    let mut world = World::new(1, 10);
    for who in 0..5 {
        let update = world.change(who).unwrap();
        world.run_for(ms(5000));
        let intent = world.remove(who, 5 + who);
        let removal = world.await_outcome(who, &intent).unwrap();
        world.run_for(ms(5000));
        println!("region {who}: key update {update:?}, removal {removal:?}");
        assert!(update.max(removal) < ms(1000));
    }
}

#[test]
fn a_change_soon_after_another_does_not_duel_with_it() {
    for gap in (0..2600).step_by(130) {
        let mut world = World::new(gap, 5);
        let first = world.update_key(4);
        world.run_for(ms(gap));
        let took = world.change(3).unwrap();
        println!("{gap} ms later: {took:?}");
        assert!(took < ms(1200) && world.await_outcome(4, &first).unwrap() < ms(500));
    }
}

#[test]
fn a_committer_that_asks_for_waiting_intents_keeps_its_turn() {
    let mut world = World::new(17, 5);
    world.change(0).unwrap();
    world.request(0, EpochRequest::Volunteer { has_own_commit: false, leaf: None });
    assert!(world.change(0).unwrap() < ms(300));
}

#[test]
fn a_committer_runs_phase_one_once() {
    let mut world = World::new(2, 5);
    let prepares = count(&mut world, |message| matches!(message, EpochPeerMessage::Prepare { .. }));
    for who in [0, 1, 2, 3, 4, 0] {
        world.change(who).unwrap();
    }
    assert_eq!((prepares.get(), world.epoch_at(node(0))), (4, Some(6)));
}

#[test]
fn a_burst_from_all_regions_takes_few_epochs() {
    let mut world = World::new(3, 60);
    let slowest = burst(&mut world, |_| {});
    println!("slowest {slowest:?} in {:?} epochs", world.epoch_at(node(0)));
    assert!(slowest < ms(1500) && world.epoch_at(node(0)) <= Some(6));
}

#[test]
fn another_device_takes_over_from_a_committer_that_leaves() {
    let mut world = World::new(4, 60);
    let slowest = burst(&mut world, |world| {
        let committer = world.devices.iter().position(Device::has_turn).unwrap();
        world.disconnect(committer);
    });
    println!("slowest {slowest:?}");
    assert!(slowest < ms(2000));
}

#[test]
fn another_relay_takes_over_when_the_committers_relay_dies() {
    let mut world = World::new(5, 60);
    let slowest = burst(&mut world, |world| {
        let committer = world.devices.iter().find(|device| device.has_turn()).unwrap();
        world.stop(committer.node.unwrap());
    });
    println!("slowest {slowest:?}");
    assert!(slowest < ms(3000));
}

#[test]
fn a_new_committer_finishes_a_value_that_may_have_been_chosen() {
    let mut world = World::new(6, 5);
    let proposed = Rc::new(Cell::new(None));
    let seen = proposed.clone();
    world.tap = Box::new(move |_, _, message| {
        let EpochPeerMessage::Vote(vote) = message else { return true };
        seen.set(seen.get().or(Some(vote.statement.choice)));
        Some(vote.statement.choice.ballot) != seen.get().map(|choice| choice.ballot)
    });
    let intent = world.update_key(0);
    assert!(world.run_until(ms(1000), |_| proposed.get().is_some()));
    world.disconnect(0);
    world.await_outcome(1, &intent).unwrap();
    assert_eq!(world.chosen[&1], proposed.get().unwrap().value);
}

#[test]
fn a_faulty_member_cannot_put_off_its_removal() {
    for conduct in [Conduct::Hogs, Conduct::Censors, Conduct::Spoils] {
        let mut world = World::new(7, 5);
        world.devices[0].conduct = conduct;
        world.update_key(0);
        world.run_for(ms(300));
        let intent = world.remove(4, 0);
        let took = world.await_outcome(4, &intent).unwrap();
        world.run_for(ms(1000));
        assert!(took < ms(2000), "{conduct:?} took {took:?}");
        assert_eq!(world.devices[0].member.as_ref().unwrap().status(), Status::Removed);
    }
}

#[test]
fn a_hogged_ballot_delays_others_once() {
    let mut world = World::new(8, 5);
    world.devices[0].conduct = Conduct::Hogs;
    world.request(0, EpochRequest::Volunteer { has_own_commit: true, leaf: None });
    world.update_key(0);
    world.run_for(ms(300));
    assert!(world.change(2).unwrap() < ms(2500));
    assert!(world.change(3).unwrap() < ms(1000));
}

#[test]
fn a_relay_that_keeps_prompting_its_device_cannot_block_a_change() {
    let mut world = World::new(18, 5);
    world.stop(node(4));
    let marks = Rc::new(RefCell::new(BTreeMap::new()));
    let heard = marks.clone();
    world.tap = Box::new(move |from, to, message| {
        if let (EpochPeerMessage::Promise { mark, .. }, true) = (message, to == node(4)) {
            heard.borrow_mut().insert(from, mark.clone());
        }
        true
    });
    let intent = world.remove(0, 4);
    for attempt in 0..150_u64 {
        let backing: Vec<RoundMark> = marks.borrow().values().cloned().collect();
        let round = backing.iter().map(|mark| mark.statement.round).min().unwrap_or(0);
        let mut proposer = Proposer::new(
            world.group,
            world.devices[4].identity.key.clone(),
            StreamId(attempt.to_be_bytes()),
        );
        proposer.begin(&world.federation, Claim { ballot: Ballot { round, ..Ballot::ZERO }, backing });
        let Some(Step::Prepare(prepare)) = proposer.poll(&world.federation, world.clock.now, 1, |_| true)
        else {
            panic!("no prepare")
        };
        for seat in 0..4 {
            let message = EpochPeerMessage::Prepare { group: world.group, prepare: prepare.clone() };
            world.at(node(seat), |epochs, host| epochs.handle_peer(host, node(4), message));
        }
        world.run_for(ms(100));
    }
    assert!(world.knows_outcome(0, &intent));
}

#[test]
fn a_censored_intent_ends_the_censors_turn() {
    let mut world = World::new(9, 5);
    world.devices[0].conduct = Conduct::Censors;
    world.change(0).unwrap();
    let censored = world.update_key(2);
    for _ in 0..20 {
        world.change(0).unwrap();
    }
    assert!(world.knows_outcome(0, &censored));
}

#[test]
fn an_invalid_value_is_denied_and_another_member_commits() {
    let mut world = World::new(10, 5);
    world.devices[0].conduct = Conduct::Spoils;
    assert!(world.change(0).unwrap() < ms(2000));
    let is_denial = |reply: &EpochReply| matches!(reply, EpochReply::Denied(Denial::Invalid { slot: 1, .. }));
    assert!(world.devices[0].heard.iter().any(is_denial));
}

#[test]
fn a_device_must_wait_between_resets() {
    let mut world = World::new(16, 1);
    world.devices[0].conduct = Conduct::Resets;
    let first = world.submit(0, add(&Device::new(&mut world.rng.clone())));
    world.await_outcome(0, &first).unwrap();
    let second = world.submit(0, Action::RevokeInvite(first.author()));
    assert_eq!(world.await_outcome(0, &second), None);
    world.clock.unix_s += 10;
    assert!(world.await_outcome(0, &second).is_some());
}

#[test]
fn a_member_elsewhere_commits_a_leave_at_once() {
    let mut world = World::new(11, 5);
    let intent = world.submit(4, Action::Leave);
    assert!(world.await_outcome(4, &intent).unwrap() < ms(1100));
}

#[test]
fn two_admins_who_remove_each_other_get_one_outcome() {
    let mut world = World::new(12, 2);
    let intents = [world.remove(0, 1), world.remove(1, 0)];
    world.run_for(ms(10_000));
    let members = world.devices.iter().map(|device| device.member.as_ref().unwrap());
    let survivors: Vec<_> =
        members.enumerate().filter(|(_, member)| member.status() == Status::Active).collect();
    assert_eq!(survivors.len(), 1);
    assert!(intents.iter().all(|intent| world.knows_outcome(survivors[0].0, intent)));
}

#[test]
fn an_intent_waits_on_disk_until_a_member_comes_online() {
    let mut world = World::new(13, 5);
    (1..5).for_each(|who| world.disconnect(who));
    let intent = world.update_key(0);
    world.run_for(ms(11));
    world.disconnect(0);
    world.run_for(ms(10_000));
    assert!(world.relays.values().all(|relay| relay.epochs.deadline().is_none()));
    let disk = world.stop(node(2));
    world.start(node(2), disk, Boot::Current);
    world.connect(2, node(2));
    assert!(world.await_outcome(2, &intent).unwrap() < ms(1000));
}

#[test]
fn a_minority_waits_and_commits_after_healing() {
    let mut world = World::new(14, 5);
    world.cut_off = vec![node(0), node(1)];
    let waiting = world.update_key(0);
    assert!(world.change(2).is_some());
    assert_eq!(world.await_outcome(0, &waiting), None);
    world.cut_off.clear();
    assert!(world.await_outcome(0, &waiting).unwrap() < ms(3000));
}

#[test]
fn commits_survive_heavy_loss_between_relays() {
    for seed in 0..10 {
        let mut world = World::new(seed, 5);
        let mut rng = world.rng.clone();
        world.tap = Box::new(move |from, to, _| from == to || rand::Rng::next_u32(&mut rng) % 10 >= 3);
        let intents: Vec<_> = (0..5).map(|who| world.update_key(who)).collect();
        let is_decided = |world: &World, intent| (0..5).any(|who| world.knows_outcome(who, intent));
        assert!(world.run_until(ms(30_000), |world| intents.iter().all(|intent| is_decided(world, intent))));
    }
}

#[test]
fn an_idle_group_costs_no_memory_or_timers() {
    let mut world = World::new(15, 5);
    world.change(0).unwrap();
    world.run_for(ms(5000));
    for relay in world.relays.values() {
        assert_eq!((relay.epochs.busy_groups(), relay.epochs.deadline()), (0, None));
    }
}

/// Adds, removes and key updates over one second, with `fault` in the middle. Returns the longest wait
/// of an author that is still connected.
fn burst(world: &mut World, fault: impl Fn(&mut World)) -> Duration {
    let mut open: Vec<(usize, Intent, Time)> = Vec::new();
    let mut slowest = Duration::ZERO;
    for tick in 0..500 {
        let who = tick / 2;
        if tick % 2 == 0 && who < 48 && world.devices[who].node.is_some() {
            let intent = match who % 4 {
                0 => world.remove(who, 48 + who / 4),
                1 => {
                    let newcomer = add(&Device::new(&mut world.rng));
                    world.submit(who, newcomer)
                }
                _ => world.update_key(who),
            };
            open.push((who, intent, world.clock.now));
        }
        world.run_for(ms(10));
        if tick == 60 {
            fault(world);
        }
        open.retain(|(who, intent, _)| {
            world.devices[*who].node.is_some() && !world.knows_outcome(*who, intent)
        });
        slowest = open.iter().map(|(.., since)| world.clock.now - *since).fold(slowest, Duration::max);
    }
    slowest
}

fn count(world: &mut World, matches: fn(&EpochPeerMessage) -> bool) -> Rc<Cell<usize>> {
    let counter = Rc::new(Cell::new(0));
    let shared = counter.clone();
    world.tap = Box::new(move |_, _, message| {
        shared.set(shared.get() + usize::from(matches(message)));
        true
    });
    counter
}
