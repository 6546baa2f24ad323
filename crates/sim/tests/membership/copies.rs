//! Copies of one device's store, with no other member to help them.

use tessellate_device::membership::Change;
use tessellate_sim::World;

use crate::support::{Membership, seconds};

#[test]
fn running_copies_follow_each_others_commits_without_an_extra_epoch() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let devices = [ann, bob, world.copy_device(ann), world.copy_device(bob)];
    let before = world.epoch(ann, group);
    for (turn, device) in devices.into_iter().enumerate() {
        world.commit(device, group, Change::Rotate);
        world.save(device, group, &format!("key {turn}"));
        devices.into_iter().for_each(|reader| world.await_key(reader, group, &format!("key {turn}")));
    }
    world.run_for(seconds(60));
    assert_eq!(devices.map(|device| world.epoch(device, group)), [before + 4; 4]);
    world.settle();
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
