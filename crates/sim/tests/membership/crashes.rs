//! Devices that die, or whose storage fails, in the middle of a change.

use std::cell::Cell;
use std::rc::Rc;

use tessellate_device::membership::{Change, Status};
use tessellate_sim::{Dev, Fate, Message, World, ms};
use tessellate_wire::GroupId;
use tessellate_wire::device::ToDevice;
use tessellate_wire::epoch::EpochRequest;

use crate::support::{Membership, epoch_request, seconds};

/// Ann and Bob, in a world where every epoch reaches every device twice.
fn echoing_world(seed: u64) -> (World, GroupId, [Dev; 3]) {
    let mut world = World::new(seed);
    let [ann, bob, cat] = world.add_users();
    let group = world.group_of(ann, &[bob, cat]);
    world.run_for(seconds(3));
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Epoch { .. }) => Fate::Duplicate,
        _ => Fate::Deliver,
    });
    (world, group, [ann, bob, cat])
}

#[test]
fn a_committer_that_loses_power_at_any_moment_stays_in_step() {
    // The whole change takes about 600 ms. By 40 ms the request itself is on disk.
    for moment in (40..900).step_by(45) {
        let (mut world, group, [ann, bob, cat]) = echoing_world(moment);
        let change = world.change(ann, group, world.removing(cat));
        world.run_for(ms(moment));
        world.power_off(ann);
        world.run_for(ms(moment * 7 % 3000));
        world.start(ann);
        world.await_outcome(ann, change).unwrap();
        world.assert_members(group, &[ann, bob]);
        world.save(ann, group, "after");
        world.await_key(bob, group, "after");
        world.settle();
    }
}

#[test]
fn a_commit_is_on_disk_before_it_is_proposed() {
    let (mut world, group, [ann, bob, cat]) = echoing_world(1);
    // The second commit needs no phase 1, so nothing else gives the disk time.
    let epoch = world.commit(ann, group, Change::Rotate).epoch;
    let is_proposed = Rc::new(Cell::new(false));
    let witness = is_proposed.clone();
    world.watch(move |packet| {
        witness.set(witness.get() || matches!(epoch_request(packet), Some(EpochRequest::Accept { .. })));
    });
    world.run_for(ms(100));
    let change = world.change(ann, group, world.removing(cat));
    world.run_until("it proposes", |_| is_proposed.get());
    assert!(!world.device(ann).store().has_unsynced_writes());
    world.power_off(ann);
    world.start(ann);
    world.await_outcome(ann, change).unwrap();
    world.run_for(seconds(10));
    world.assert_members(group, &[ann, bob]);
    assert_eq!(world.epoch(ann, group), epoch + 1, "it had to ask for a new leaf");
}

#[test]
fn a_committer_whose_storage_fails_at_any_write_stays_in_step() {
    for writes in 1..6 {
        let (mut world, group, [ann, bob, cat]) = echoing_world(writes.into());
        world.fail_store(ann, writes);
        let change = world.change(ann, group, Change::Rotate);
        world.run_for(seconds(5));
        world.end_faults();
        world.await_outcome(ann, change).unwrap();
        world.run_for(seconds(5));
        assert_eq!(world.outcome_count(ann, change), 1);
        world.assert_members(group, &[ann, bob, cat]);
        world.save(ann, group, "after");
        world.await_key(bob, group, "after");
        world.settle();
    }
}

#[test]
fn another_member_finishes_a_change_whose_author_cannot_propose() {
    let (mut world, group, [ann, bob, cat]) = echoing_world(1);
    world.tamper(move |packet| match (packet.from == ann.into(), epoch_request(packet)) {
        (true, Some(EpochRequest::Accept { .. })) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.commit(ann, group, world.removing(cat));
    assert_eq!(world.group(ann, group).unwrap().committer, Some(world.device_id(bob)));
    world.assert_members(group, &[ann, bob]);
}

#[test]
fn a_group_made_offline_is_confirmed_after_a_restart() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    world.isolate(ann);
    let (group, created) = world.create_group(ann);
    world.set(ann, group, "early", "yes");
    let added = world.change(ann, group, world.adding(&[bob]));
    world.run_for(seconds(10));
    assert_eq!(world.group(ann, group).unwrap().status, Status::Creating);
    world.power_off(ann);
    world.end_faults();
    world.await_outcome(ann, created).unwrap();
    world.await_outcome(ann, added).unwrap();
    world.await_key(bob, group, "early");
    world.settle();
}

#[test]
fn a_device_restored_from_an_old_backup_gets_back_in() {
    let (mut world, group, [ann, bob, cat]) = echoing_world(1);
    let backup = world.copy_device(bob);
    world.kill(backup);
    world.commit(bob, group, Change::Rotate);
    world.save(ann, group, "meanwhile");
    world.kill(bob);
    world.start(backup);
    world.await_key(backup, group, "meanwhile");
    world.save(backup, group, "restored");
    world.await_key(cat, group, "restored");
    world.assert_members(group, &[ann, backup, cat]);
}

#[test]
fn a_device_catches_up_on_many_epochs_and_reloads_them_after_a_restart() {
    let (mut world, group, [ann, bob, cat]) = echoing_world(1);
    world.kill(bob);
    for round in 0..21 {
        world.commit(ann, group, Change::Rotate);
        world.save(ann, group, &format!("key {round}"));
        world.restart(cat);
    }
    world.start(bob);
    for reader in [bob, cat] {
        (0..21).for_each(|round| world.await_key(reader, group, &format!("key {round}")));
    }
    world.assert_members(group, &[ann, bob, cat]);
    world.settle();
}
