//! A backup's reset skips the keys that the backup never held. Whoever does hold them must keep and share them.

use tessellate_device::membership::{Change, Enrolment, RecoveryKey, Role};
use tessellate_sim::{Dev, World};
use tessellate_wire::GroupId;

use crate::invites::{accept, invite};
use crate::recovery_keys::{replaced, resume_recovery};
use crate::support::{Membership, seconds};

/// Ann saves "after" under a key that her backup lacks, and loses her device. The backup then resets the group.
fn reset_by_a_backup(world: &mut World, ann: Dev, group: GroupId) -> Dev {
    let backup = world.copy_device(ann);
    world.kill(backup);
    let rotated = world.commit(ann, group, Change::Rotate).epoch;
    world.save(ann, group, "after");
    world.run_for(seconds(2));
    world.destroy(ann);
    world.devices().into_iter().for_each(|device| world.kill(device));
    world.start(backup);
    world.run_for(seconds(20));
    assert!(world.epoch(backup, group) > rotated && !world.board(backup, group).contains_key("after"));
    backup
}

/// Only the seat of Ann's recovery key has the skipped key.
fn with_no_member_that_has_the_key() -> (World, Dev, GroupId, RecoveryKey) {
    let mut world = World::new(1);
    let (ann, key) = world.add_user();
    let [bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.destroy(bob);
    let backup = reset_by_a_backup(&mut world, ann, group);
    (world, backup, group, key)
}

#[test]
fn a_recovery_key_reads_what_a_backups_reset_skipped() {
    let (mut world, backup, group, key) = with_no_member_that_has_the_key();
    world.kill(backup);
    let found = world.add_device(Enrolment::Recover(key));
    world.await_key(found, group, "after");
    world.settle();
}

#[test]
fn a_recovered_device_that_the_backup_seats_still_takes_the_keys_from_its_recovery_key() {
    let (mut world, backup, group, key) = with_no_member_that_has_the_key();
    let found = world.add_device(Enrolment::Recover(key.clone()));
    // It forgets the key, and so gets its seat from the backup.
    world.restart(found);
    world.run_until("it is seated", |world| world.is_member(found, group));
    resume_recovery(&mut world, found, &key).unwrap();
    [found, backup].into_iter().for_each(|device| world.await_key(device, group, "after"));
    world.run_until("it has forgotten the key", |world| !world.device(found).membership().is_recovering());
    world.settle();
}

#[test]
fn replacing_the_recovery_key_first_takes_the_keys_that_only_its_seat_has() {
    let (mut world, backup, group, key) = with_no_member_that_has_the_key();
    replaced(&mut world, backup, &key);
    world.await_key(backup, group, "after");
    world.settle();
}

#[test]
fn the_holder_of_an_older_link_shares_the_keys_that_a_reset_skipped() {
    let mut world = World::new(1);
    let [ann, bob, cat] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.destroy(bob);
    let link = invite(&mut world, ann, group, Role::Viewer);
    let backup = reset_by_a_backup(&mut world, ann, group);
    world.start(cat);
    accept(&mut world, cat, &link);
    [cat, backup].into_iter().for_each(|device| world.await_key(device, group, "after"));
    world.settle();
}

#[test]
fn a_member_that_is_removed_and_added_again_keeps_and_shares_the_skipped_keys() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let backup = reset_by_a_backup(&mut world, ann, group);
    world.commit(backup, group, world.removing(bob));
    let added = world.change(backup, group, world.adding(&[bob]));
    world.run_for(seconds(10));
    world.start(bob);
    world.await_key(backup, group, "after");
    world.await_outcome(backup, added).unwrap();
    world.settle();
}

#[test]
fn a_removed_device_shares_the_skipped_keys_that_no_member_has() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let backup = reset_by_a_backup(&mut world, ann, group);
    world.commit(backup, group, world.removing(bob));
    world.start(bob);
    world.await_key(backup, group, "after");
}

#[test]
fn a_removed_device_that_runs_for_only_a_moment_hands_back_the_skipped_keys() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let backup = reset_by_a_backup(&mut world, ann, group);
    world.commit(backup, group, world.removing(bob));
    world.start(bob);
    world.run_until("Bob is out", |world| !world.is_member(bob, group) && !world.device(bob).has_upkeep());
    world.destroy(bob);
    world.await_key(backup, group, "after");
}

#[test]
fn a_member_whose_leave_waited_for_the_backup_hands_back_the_skipped_keys() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let backup = world.copy_device(ann);
    world.kill(backup);
    world.commit(ann, group, Change::Rotate);
    world.save(ann, group, "after");
    world.destroy(ann);
    let leave = world.change(bob, group, Change::Leave);
    world.run_for(seconds(3));
    world.kill(bob);
    world.start(backup);
    world.run_until("Bob is out", |world| world.roster(backup, group).len() == 1);
    world.kill(backup);
    world.start(bob);
    world.await_outcome(bob, leave).unwrap();
    world.run_for(seconds(3));
    world.destroy(bob);
    world.start(backup);
    world.await_key(backup, group, "after");
}

#[test]
fn mailed_keys_wait_for_a_device_that_has_yet_to_join() {
    let mut world = World::new(1);
    // The add would otherwise wait until the backup has read the board.
    world.device_config.takes_snapshots = false;
    let [ann, bob, cat] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let backup = reset_by_a_backup(&mut world, ann, group);
    world.commit(backup, group, world.adding(&[cat]));
    world.commit(backup, group, world.removing(bob));
    world.destroy(backup);
    world.start(bob);
    world.run_for(seconds(10));
    world.destroy(bob);
    world.start(cat);
    world.await_key(cat, group, "after");
}
