//! Copies of one device's store: backups, twins that run at once, and stolen ones.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use tessellate_device::membership::Change;
use tessellate_group::Intent;
use tessellate_sim::{Dev, Fate, Message, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::epoch::{EpochReply, EpochRequest};

use crate::support::{Membership, seconds};

#[test]
fn running_copies_follow_each_others_commits_without_an_extra_epoch() {
    let mut world = World::new(1);
    let [ann, cat, dan] = world.add_users();
    let group = world.group_of(ann, &[cat, dan]);
    [cat, dan].into_iter().for_each(|device| world.destroy(device));
    let copies = [ann, world.copy_device(ann)];
    let before = world.epoch(ann, group);
    for (device, removed) in copies.into_iter().zip([cat, dan]) {
        world.commit(device, group, world.removing(removed));
        world.save(device, group, &format!("{removed:?}"));
        copies.into_iter().for_each(|reader| world.await_key(reader, group, &format!("{removed:?}")));
    }
    world.run_for(seconds(60));
    assert_eq!(copies.map(|device| world.epoch(device, group)), [before + 2; 2]);
    world.settle();
}

#[test]
fn a_rotation_costs_the_copy_that_it_leaves_behind_at_most_one_rejoin() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let devices = [ann, bob, world.copy_device(ann), world.copy_device(bob)];
    let before = world.epoch(ann, group);
    for (turn, device) in devices.into_iter().enumerate() {
        world.commit(device, group, Change::Rotate);
        world.save(device, group, &format!("key {turn}"));
        devices.into_iter().for_each(|reader| world.await_key(reader, group, &format!("key {turn}")));
        // A rotation that is signed before the twin's commit is known costs an epoch that is no rejoin.
        world.run_until("all are in one epoch", |world| {
            devices.iter().all(|device| world.epoch(*device, group) == world.epoch(ann, group))
        });
    }
    world.run_for(seconds(60));
    assert!(devices.iter().all(|device| world.epoch(*device, group) <= before + 8));
    world.settle();
}

/// As above, but each rotation is asked for at once, and so may race a commit by its twin. That replaces the leaf
/// which it was made for, and it is made again.
#[test]
fn a_rotation_that_races_its_twins_commit_costs_one_more_epoch_and_no_more_rejoins() {
    let mut races = 0;
    for seed in 1..=10 {
        let mut world = World::new(seed);
        let [ann, bob] = world.add_users();
        let group = world.group_of(ann, &[bob]);
        let devices = [ann, bob, world.copy_device(ann), world.copy_device(bob)];
        let (before, asked) = (world.epoch(ann, group), Rc::new(RefCell::new(BTreeMap::new())));
        let seen = asked.clone();
        world.watch(move |packet| {
            if let Message::ToRelay(ToRelay::Request(Request::Submit { records, .. })) = &packet.message {
                let intents = records.iter().filter_map(|record| Intent::parse(group, record).ok());
                seen.borrow_mut().extend(intents.map(|intent| (intent.id(), intent.action().is_rejoin())));
            }
        });
        for (turn, device) in devices.into_iter().enumerate() {
            world.commit(device, group, Change::Rotate);
            world.save(device, group, &format!("key {turn}"));
            devices.into_iter().for_each(|reader| world.await_key(reader, group, &format!("key {turn}")));
        }
        world.run_for(seconds(60));
        let rejoins = asked.borrow().values().filter(|is_rejoin| **is_rejoin).count();
        let remade = (asked.borrow().len() - rejoins - devices.len()) as u64;
        assert!(rejoins <= devices.len() && remade <= 1, "seed {seed}: {rejoins} rejoins, {remade} remade");
        assert!(
            devices.iter().all(|device| world.epoch(*device, group) <= before + 8 + remade),
            "seed {seed}"
        );
        races += remade;
        world.settle();
    }
    assert!(races > 0, "the race was never close");
}

#[test]
fn with_nobody_else_online_a_copy_that_was_left_behind_gets_back_in_through_its_twin() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.destroy(bob);
    let copies = [ann, world.copy_device(ann)];
    for (turn, device) in copies.into_iter().enumerate() {
        world.commit(device, group, Change::Rotate);
        world.save(device, group, &format!("key {turn}"));
        copies.into_iter().for_each(|reader| world.await_key(reader, group, &format!("key {turn}")));
    }
    world.run_for(seconds(10));
    let epoch = world.epoch(ann, group);
    world.run_for(seconds(60));
    assert_eq!(copies.map(|device| world.epoch(device, group)), [epoch; 2]);
    world.settle();
}

/// No other member can commit their rejoins, so each resets the group, which outdates the others' requests.
#[test]
fn many_copies_that_were_left_behind_get_back_in_without_a_wait_between_them() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.destroy(bob);
    let copies = [(); 6].map(|()| world.copy_device(ann));
    world.commit(ann, group, Change::Rotate);
    world.save(ann, group, "key");
    let all_read =
        |world: &mut World| copies.iter().all(|copy| world.board(*copy, group).contains_key("key"));
    assert!(world.run_within(seconds(40), all_read));
    world.settle();
    world.run_for(seconds(30));

    world.watch(|packet| {
        let is_prompt = matches!(
            packet.message,
            Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Prompt { .. }, .. })
        );
        assert!(!is_prompt, "an outdated rejoin still waits");
    });
    world.run_for(seconds(30));
}

#[test]
fn a_stolen_store_that_only_listens_reads_nothing_after_a_rotation() {
    let mut world = World::new(1);
    let [ann, bob, cat] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let thief = world.copy_device(ann);
    world.tamper(move |packet| match &packet.message {
        Message::ToRelay(ToRelay::Request(
            Request::Submit { .. } | Request::Epoch { request: EpochRequest::Accept { .. }, .. },
        )) if packet.from == thief.into() => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.save(bob, group, "before");
    world.await_key(thief, group, "before");

    world.commit(ann, group, Change::Rotate);
    world.save(ann, group, "rotated");
    world.commit(ann, group, world.adding(&[cat]));
    world.commit(ann, group, world.removing(bob));
    world.save(ann, group, "later");
    world.await_key(cat, group, "later");
    world.run_for(seconds(30));
    assert_eq!(world.epoch(thief, group), world.epoch(ann, group));
    assert_eq!(world.board(thief, group).into_keys().collect::<Vec<_>>(), ["before"]);
}

#[test]
fn a_backup_reads_a_group_that_the_lost_original_made_later() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    let backup = world.copy_device(ann);
    world.kill(backup);
    let (group, created) = world.create_group(ann);
    world.await_outcome(ann, created).unwrap();
    world.save(ann, group, "first");
    let epoch = world.commit(ann, group, Change::Rotate).epoch;
    world.save(ann, group, "second");
    world.destroy(ann);

    world.start(backup);
    world.run_until("the backup has the group", |world| world.is_member(backup, group));
    world.open(backup, group);
    ["first", "second"].into_iter().for_each(|key| world.await_key(backup, group, key));
    assert_eq!(world.epoch(backup, group), epoch);
    world.settle();
}

#[test]
fn a_backup_opens_a_welcome_for_key_packages_that_it_never_held() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let backup = world.copy_device(bob);
    world.kill(backup);
    // Each add uses up a package, so that in the end none of the backup's is still published.
    let mut groups = Vec::new();
    for _ in 0..16 {
        let group = world.group_of(ann, &[bob]);
        world.save(ann, group, "secret");
        world.run_for(seconds(12));
        groups.push(group);
    }
    [ann, bob].into_iter().for_each(|device| world.destroy(device));

    world.start(backup);
    for group in groups {
        world.run_until("the backup has the group", |world| world.is_member(backup, group));
        world.open(backup, group);
        world.await_key(backup, group, "secret");
    }
    world.settle();
}

#[test]
fn a_copy_that_hears_of_its_twins_new_group_and_gets_the_welcome_at_once_sees_no_fork() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    let twin = world.copy_device(ann);
    world.run_for(seconds(1));
    world.tamper(move |packet| match packet.message {
        Message::ToDevice(ToDevice::Page { .. }) if packet.to == twin.into() => Fate::Delay(ms(450)),
        _ => Fate::Deliver,
    });
    world.nodes().into_iter().for_each(|node| world.slow_disk(node, ms(150)));
    let (group, _) = world.create_group(ann);
    world.open(twin, group);
    world.run_until("the twin has joined", |world| world.is_member(twin, group));
}

/// The copy resets the group, and lacks one older key until its twin's next commit.
#[test]
fn a_copy_that_waits_for_a_key_hears_of_the_epoch_which_its_relay_hides() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.destroy(bob);
    let copy = world.copy_device(ann);
    world.kill(copy);
    let rotated = world.commit(ann, group, Change::Rotate).epoch;
    world.save(ann, group, "key");
    world.run_for(seconds(5));
    world.kill(ann);
    world.start(copy);
    world.prefer_relay(copy, relay(4));
    world.run_for(seconds(60));
    assert!(world.epoch(copy, group) > rotated && world.board(copy, group).is_empty());

    world.distrust(relay(4));
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Epoch { .. }) if packet.from.relay() == Some(relay(4)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.start(ann);
    assert!(world.run_within(seconds(40), |world| world.board(copy, group).contains_key("key")));
}

/// The backup is the same bytes as the thief's store. With `is_alone` it resets the group, and otherwise it rejoins.
#[test]
fn a_backups_return_lets_no_listening_thief_back_in() {
    for is_alone in [false, true] {
        let mut world = World::new(1);
        let [ann, bob] = world.add_users();
        let group = world.group_of(ann, &[bob]);
        let [thief, backup] = [(); 2].map(|()| world.copy_device(ann));
        world.kill(backup);
        only_listen(&mut world, thief);
        world.open(thief, group);
        world.commit(ann, group, Change::Rotate);
        world.save(ann, group, "rotated");
        world.run_for(seconds(5));
        world.kill(ann);
        if is_alone {
            world.kill(bob);
        }

        world.start(backup);
        world.run_for(seconds(60));
        world.save(backup, group, "returned");
        world.kill(backup);
        world.start(ann);
        world.await_key(ann, group, "returned");
        world.start(backup);
        world.await_key(backup, group, "rotated");
        world.run_for(seconds(30));
        assert_eq!(world.epoch(thief, group), world.epoch(ann, group));
        assert!(world.board(thief, group).is_empty());
    }
}

pub fn only_listen(world: &mut World, thief: Dev) {
    world.tamper(move |packet| match &packet.message {
        Message::ToRelay(ToRelay::Request(
            Request::Submit { .. }
            | Request::Epoch {
                request:
                    EpochRequest::Accept { .. } | EpochRequest::Prepare(_) | EpochRequest::Volunteer { .. },
                ..
            },
        )) if packet.from == thief.into() => Fate::Drop,
        _ => Fate::Deliver,
    });
}

/// The backup's own reset also holds its rotation, which gives it a key and outdates its rejoin.
#[test]
fn a_rejoin_that_was_refused_is_not_signed_again() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let backup = world.copy_device(ann);
    world.isolate(backup);
    world.commit(ann, group, Change::Rotate);
    [ann, bob].into_iter().for_each(|device| world.destroy(device));
    let before = world.epoch(backup, group);
    world.change(backup, group, Change::Rotate);
    world.heal();
    world.run_for(seconds(60));
    // Ann's rotation, the reset, and the old keys that the backup then shares.
    assert!(world.epoch(backup, group) <= before + 3, "{} epochs", world.epoch(backup, group) - before);
    world.settle();
}

/// Only the twin commits, and it leaves a copy's rejoin to others until a checkpoint has outdated it.
#[test]
fn checkpoints_and_a_copys_rejoins_do_not_call_for_each_other_without_end() {
    for rotations in 2..4 {
        let mut world = World::new(1);
        world.device_config.membership.checkpoint_every = 2;
        let [ann, bob] = world.add_users();
        let group = world.group_of(ann, &[bob]);
        world.kill(bob);
        let copy = world.copy_device(ann);
        world.tamper(move |packet| match packet.message {
            Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Prompt { .. }, .. })
                if packet.to == copy.into() =>
            {
                Fate::Drop
            }
            _ => Fate::Deliver,
        });
        (0..rotations).for_each(|_| _ = world.commit(ann, group, Change::Rotate));
        world.run_for(seconds(40));
        let epoch = world.epoch(ann, group);
        world.run_for(seconds(40));
        assert_eq!(world.epoch(ann, group), epoch);
    }
}

#[test]
fn a_copy_gets_its_keys_at_once_though_its_twin_has_used_up_their_allowance() {
    for is_alone in [false, true] {
        let mut world = World::new(1);
        let [ann, bob] = world.add_users();
        let group = world.group_of(ann, &[bob]);
        let copy = world.copy_device(bob);
        world.kill(copy);
        (0..70).for_each(|_| _ = world.commit(bob, group, Change::Rotate));
        if is_alone {
            world.kill(ann);
        }
        (0..20).for_each(|_| _ = world.change(bob, group, Change::Rotate));
        world.start(copy);
        world.open(copy, group);
        world.run_for(seconds(20));

        let mut longest = seconds(0);
        for nth in 0..100 {
            let began = world.now();
            world.save(copy, group, &format!("key {nth}"));
            longest = longest.max(world.now() - began);
            world.run_for(seconds(1));
        }
        println!("with{} another member online: {longest:?}", if is_alone { "out" } else { "" });
        assert!(longest < seconds(if is_alone { 5 } else { 2 }), "an edit waited {longest:?}");
    }
}

/// Twins share a seat, and so the strike that one of them has earned.
#[test]
fn a_copy_that_offers_a_reset_is_asked_before_a_twin_that_can_only_decline() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.destroy(bob);
    let copy = world.copy_device(ann);
    world.kill(copy);
    for seat in 1..5 {
        [ann, copy].into_iter().for_each(|device| world.cut(device, relay(seat)));
    }
    world.commit(ann, group, Change::Rotate);
    world.run_for(seconds(10));
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Prompt { .. }, .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.start(copy);
    world.open(copy, group);
    world.run_for(seconds(2));
    // Of equals, the relay asks the newest session.
    world.restart(ann);
    world.open(ann, group);
    world.run_for(seconds(1));
    world.stop_tampering();
    let edit = world.set(copy, group, "key", "yes");
    assert!(world.run_within(seconds(15), |world| world.is_saved(edit)));
}

#[test]
fn five_running_copies_that_all_rotate_come_to_rest_within_a_minute() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let copies = [(); 5].map(|()| world.copy_device(bob));
    world.destroy(bob);
    world.run_for(seconds(3));
    for copy in copies.into_iter().cycle().take(15) {
        world.change(copy, group, Change::Rotate);
    }
    let is_at_rest =
        |world: &mut World| copies.iter().all(|copy| world.device(*copy).membership().is_settled(group));
    assert!(world.run_within(seconds(60), is_at_rest), "the rotations still wait");
}

#[test]
fn five_running_copies_that_await_each_rotation_come_to_rest_within_a_minute() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let mut copies = [(); 5].map(|()| (world.copy_device(bob), Vec::new()));
    world.destroy(bob);
    world.run_for(seconds(3));
    let is_at_rest = world.run_within(seconds(60), |world| {
        for (copy, asked) in &mut copies {
            if asked.len() < 3 && asked.iter().all(|change| world.outcome(*copy, *change).is_some()) {
                asked.push(world.change(*copy, group, Change::Rotate));
            }
        }
        copies.iter().all(|(copy, _)| world.device(*copy).membership().is_settled(group))
    });
    assert!(is_at_rest, "the rotations still wait");
}

/// An open bug. With no other member online, each copy that a rotation leaves behind resets the group in its turn.
#[test]
#[should_panic(expected = "the rotations took")]
fn four_running_copies_rotate_promptly_with_nobody_else_online() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let copies = [(); 4].map(|()| world.copy_device(bob));
    world.destroy(bob);
    world.kill(ann);
    for _ in 0..3 {
        let began = world.now();
        for (copy, change) in copies.map(|copy| (copy, world.change(copy, group, Change::Rotate))) {
            world.await_outcome(copy, change).unwrap();
        }
        assert!(world.now() - began < seconds(3), "the rotations took {:?}", world.now() - began);
    }
}
