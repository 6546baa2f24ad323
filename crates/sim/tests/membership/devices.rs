//! A user's several devices: linking, revoking and recovering.

use tessellate_device::membership::{Change, ChangeId, Enrolment, LinkCode, Revoking, Role, Status};
use tessellate_sim::{Dev, World, ms};

use crate::support::{Membership, seconds};

pub fn revoke(world: &mut World, by: Dev, lost: Dev) -> ChangeId {
    revoke_with(world, by, lost, &Revoking::default())
}

pub fn revoke_with(world: &mut World, by: Dev, lost: Dev, how: &Revoking) -> ChangeId {
    let lost = world.device_id(lost);
    world
        .act(by, |core| core.with_membership(|groups, host| groups.revoke_device_with(host, lost, how)))
        .unwrap()
}

/// A code that has reached the relays, and has its seats.
pub fn make_code(world: &mut World, linker: Dev) -> LinkCode {
    let code =
        world.act(linker, |core| core.with_membership(|groups, host| groups.link_device(host))).unwrap();
    world.run_until("the code is saved and seated", |world| {
        let membership = world.device(linker).membership();
        membership.is_account_settled() && membership.groups().all(|info| membership.is_settled(info.group))
    });
    code
}

#[test]
fn a_linked_device_joins_old_groups_with_nobody_online_and_new_ones_too() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let (own, joined) = (world.group_of(ann, &[]), world.group_of(bob, &[ann]));
    [own, joined].into_iter().for_each(|group| world.save(ann, group, "old"));
    let code = make_code(&mut world, ann);
    [ann, bob].into_iter().for_each(|device| world.kill(device));
    let phone = world.add_device(Enrolment::Link(code));
    [own, joined].into_iter().for_each(|group| world.await_key(phone, group, "old"));
    world.end_faults();
    let later = world.group_of(bob, &[ann]);
    world.assert_members(later, &[ann, phone, bob]);
    assert_eq!(world.device(ann).membership().devices().len(), 2);
    world.settle();
}

#[test]
fn a_revoked_device_is_out_of_every_group_and_can_link_no_other() {
    let mut world = World::new(1);
    let [lost, bob] = world.add_users();
    let groups = [world.group_of(lost, &[]), world.group_of(bob, &[lost])];
    let kept = world.link_device(lost);
    world.run_until("it has joined", |world| groups.iter().all(|group| world.is_member(kept, *group)));
    world.kill(bob);

    world.deafen(lost);
    let change = revoke(&mut world, kept, lost);
    world.await_outcome(kept, change).unwrap();
    let planted = world.link_device(lost);
    world.deafen(planted);
    world.start(bob);
    world.run_for(seconds(30));
    for group in groups {
        assert_eq!(world.group(lost, group).unwrap().status, Status::Removed);
        assert!(!world.is_member(planted, group));
        let own = world.roster(kept, group).into_iter().find(|member| member.user == world.user(kept));
        assert_eq!(own.unwrap().devices, [world.device_id(kept)]);
    }
    let later = world.group_of(bob, &[kept]);
    world.run_for(seconds(30));
    assert!(!world.is_member(lost, later) && !world.is_member(planted, later));
}

#[test]
fn a_revoked_device_cannot_revoke_the_one_that_revoked_it() {
    let mut world = World::new(1);
    let [kept, bob] = world.add_users();
    let lost = world.link_device(kept);
    let group = world.group_of(bob, &[kept]);
    world.assert_members(group, &[kept, lost, bob]);
    world.run_for(seconds(1));
    world.isolate(lost);
    let change = revoke(&mut world, kept, lost);
    world.await_outcome(kept, change).unwrap();
    world.run_for(seconds(2));

    let revenge = revoke(&mut world, lost, kept);
    world.heal();
    assert!(world.await_outcome(lost, revenge).is_err());
    let later = world.group_of(bob, &[kept]);
    [group, later].into_iter().for_each(|group| world.assert_members(group, &[kept, bob]));
}

#[test]
fn the_recovery_key_brings_back_an_admin_with_nobody_online() {
    let mut world = World::new(1);
    world.device_config.membership.seats_every_key = false;
    let (lost, key) = world.add_user();
    let [bob] = world.add_users();
    let (own, joined) = (world.group_of(lost, &[]), world.group_of(bob, &[lost]));
    [own, joined].into_iter().for_each(|group| world.save(lost, group, "old"));
    [lost, bob].into_iter().for_each(|device| world.kill(device));

    let found = world.add_device(Enrolment::Recover(key));
    world.await_key(found, own, "old");
    let change = revoke(&mut world, found, lost);
    world.await_outcome(found, change).unwrap();
    assert!(!world.is_member(found, joined));

    // Where release 0.7 has left the key without a seat, it waits for a member, and then takes the revocation there too.
    world.start(bob);
    world.await_key(found, joined, "old");
    world.run_for(seconds(5));
    world.start(lost);
    world.run_until("the lost device is out", |world| {
        !world.is_member(lost, own) && !world.is_member(lost, joined)
    });
    world.settle();
}

#[test]
fn removing_a_user_removes_a_device_that_is_being_linked() {
    for head_start in (0..1500).step_by(150) {
        let mut world = World::new(head_start);
        let [ann, bob] = world.add_users();
        let group = world.group_of(ann, &[bob]);
        let phone = world.link_device(bob);
        world.run_for(ms(head_start));
        world.commit(ann, group, world.removing(bob));
        world.run_for(seconds(20));
        assert!(!world.is_member(bob, group) && !world.is_member(phone, group));
        world.assert_members(group, &[ann]);
        world.settle();
    }
}

#[test]
fn an_admin_who_never_saw_the_group_recovers_into_it_with_nobody_online() {
    let mut world = World::new(1);
    let (lost, key) = world.add_user();
    let [bob] = world.add_users();
    world.await_accounts(&[lost]);
    world.kill(lost);
    let group = world.group_of(bob, &[]);
    world.save(bob, group, "old");
    world.commit(bob, group, Change::Add { users: vec![world.user(lost)], role: Role::Admin });
    world.kill(bob);
    let found = world.add_device(Enrolment::Recover(key));
    world.await_key(found, group, "old");
}
