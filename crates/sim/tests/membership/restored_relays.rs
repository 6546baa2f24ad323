//! All five relays are restored from backups, and devices hand back their users' directories.

use tessellate_device::membership::{DeviceStanding, Enrolment};
use tessellate_sim::World;
use tessellate_wire::RelayId;

use crate::recovery_keys::replaced;
use crate::revoking::{is_seated, linked, lose};
use crate::support::{Membership, seconds};

/// Returns what stops every device and restores the relays.
pub fn back_up(world: &mut World) -> impl FnOnce(&mut World) + use<> {
    let backups: Vec<_> = world.nodes().into_iter().map(|node| (node, world.copy_disk(node))).collect();
    |world| {
        world.devices().into_iter().for_each(|device| world.kill(device));
        RelayId::ALL.into_iter().for_each(|relay| world.power_off(relay));
        backups.into_iter().for_each(|(node, disk)| world.restore_disk(node, disk));
        RelayId::ALL.into_iter().for_each(|relay| world.start(relay));
    }
}

#[test]
fn revocations_recovery_keys_and_new_users_are_published_again() {
    // With no time, the devices exit before any witness has confirmed their records.
    for lingering in [0, 40].map(seconds) {
        let mut world = World::new(1);
        let ((ann, old), [bob]) = (world.add_user(), world.add_users());
        let stolen = linked(&mut world, ann);
        world.settle();
        let restore = back_up(&mut world);
        lose(&mut world, ann, stolen);
        let new = replaced(&mut world, ann, &old);
        let [newcomer] = world.add_users();
        world.run_for(lingering);
        restore(&mut world);
        for device in [ann, newcomer] {
            world.start(device);
            world.await_accounts(&[device]);
            world.kill(device);
        }

        world.start(bob);
        let (group, _) = world.create_group(bob);
        let added = world.commit(bob, group, world.adding(&[ann, newcomer]));
        assert_eq!(added.left_out, []);
        assert_eq!([ann, stolen].map(|device| is_seated(&mut world, bob, group, device)), [true, false]);
        let found = [old, new].map(|key| world.add_device(Enrolment::Recover(key)));
        world.run_for(seconds(10));
        assert_eq!(
            found.map(|device| world.device(device).membership().standing()),
            [DeviceStanding::KeyReplaced, DeviceStanding::Active]
        );
    }
}

#[test]
fn a_link_code_that_was_used_unknown_to_its_maker_starts_no_second_device() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    world.settle();
    let restore = back_up(&mut world);
    let code = world.act(ann, |core| core.with_membership(|groups, host| groups.link_device(host))).unwrap();
    // The outbox would send it again until a third relay has it.
    world.run_for(seconds(3));
    world.kill(ann);
    let phone = world.add_device(Enrolment::Link(code.clone()));
    world.await_accounts(&[phone]);
    restore(&mut world);
    world.start(ann);
    world.await_accounts(&[ann]);
    let second = world.add_device(Enrolment::Link(code));
    world.run_for(seconds(10));
    assert_ne!(world.device(second).membership().standing(), DeviceStanding::Active);
}

#[test]
fn a_later_group_is_found_by_a_new_recovery_key_and_by_a_member_who_is_added_anew() {
    let mut world = World::new(1);
    let ((ann, old), [bob]) = (world.add_user(), world.add_users());
    world.settle();
    let restore = back_up(&mut world);
    world.kill(bob);
    let group = world.group_of(ann, &[]);
    world.commit(ann, group, world.adding(&[bob]));
    world.run_for(seconds(3));
    restore(&mut world);
    world.start(ann);
    world.run_for(seconds(20));
    let new = replaced(&mut world, ann, &old);
    world.commit(ann, group, world.removing(bob));
    world.commit(ann, group, world.adding(&[bob]));
    world.destroy(ann);
    world.start(bob);
    let found = world.add_device(Enrolment::Recover(new));
    world.assert_members(group, &[bob, found]);
}

#[test]
fn a_device_that_has_let_itself_in_hands_that_epoch_back() {
    let mut world = World::new(1);
    let (laptop, key) = world.add_user();
    let group = world.group_of(laptop, &[]);
    world.settle();
    world.kill(laptop);
    let restore = back_up(&mut world);
    let phone = world.add_device(Enrolment::Recover(key));
    world.run_until("it joins", |world| world.is_member(phone, group));
    world.open(phone, group);
    world.save(phone, group, "later");
    world.run_for(seconds(2));
    restore(&mut world);
    world.start(phone);
    world.run_for(seconds(30));
    world.start(laptop);
    world.await_key(laptop, group, "later");
}
