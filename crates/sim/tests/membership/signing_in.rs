//! Any member's recovery key starts a device that opens its boards with nobody else online.

use std::time::Duration;

use tessellate_device::Code;
use tessellate_device::membership::{Change, Enrolment, RecoveryKey, Role};
use tessellate_sim::{Dev, World, relay};
use tessellate_wire::GroupId;

use crate::recovery_keys::replaced;
use crate::support::{Membership, seconds};

fn with_a_user() -> (World, Dev, GroupId, Dev, RecoveryKey) {
    let mut world = World::new(1);
    let ((bob, key), [ann]) = (world.add_user(), world.add_users());
    world.await_accounts(&[bob]);
    let group = world.group_of(ann, &[]);
    world.save(ann, group, "old");
    (world, ann, group, bob, key)
}

/// Switches every other device off first. Returns how long the board took.
#[track_caller]
fn sign_in_alone(world: &mut World, group: GroupId, key: &RecoveryKey) -> (Dev, Duration) {
    world.devices().into_iter().for_each(|device| world.kill(device));
    let (began, device) = (world.now(), world.add_device(Enrolment::Recover(key.clone())));
    world.await_key(device, group, "old");
    (device, world.now() - began)
}

fn codes(world: &World, device: Dev) -> Vec<Code> {
    world.device(device).diagnose().iter().map(|finding| finding.code).collect()
}

#[test]
fn a_new_device_has_its_users_role_and_needs_nobody_even_if_no_other_ever_joined() {
    for role in [Role::Viewer, Role::Editor] {
        let (mut world, ann, group, bob, key) = with_a_user();
        world.destroy(bob);
        let before = world.epoch(ann, group);
        let added = world.commit(ann, group, Change::Add { users: vec![key.user()], role });
        assert_eq!(added.epoch, before + 1, "the key's seat takes an epoch of its own");
        let (found, took) = sign_in_alone(&mut world, group, &key);
        println!("a {role:?} signs in within {took:?}");
        assert_eq!(world.group(found, group).unwrap().role, Some(role));
        let may_write = world.act(found, |core| core.create_board(group, "mine")).is_ok();
        assert_eq!(may_write, role == Role::Editor);
        let removal = world.change(found, group, world.removing(ann));
        assert!(world.await_outcome(found, removal).is_err());
        world.settle();
    }
}

#[test]
fn whoever_has_joined_by_a_link_can_sign_in_once_that_has_ended() {
    let (mut world, ann, group, bob, key) = with_a_user();
    let (link, made) = world
        .act(ann, |core| {
            core.with_membership(|it, host| it.create_invite(host, group, Role::Viewer, seconds(600)))
        })
        .unwrap();
    world.await_outcome(ann, made).unwrap();
    world.kill(ann);
    let joined = world.act(bob, |core| core.with_membership(|it, host| it.accept_invite(host, &link)));
    world.await_outcome(bob, joined.unwrap()).unwrap();
    sign_in_alone(&mut world, group, &key);
    world.settle();
}

#[test]
fn an_editors_replaced_key_loses_its_seat_to_the_new_one() {
    let (mut world, ann, group, bob, old) = with_a_user();
    world.commit(ann, group, world.adding(&[bob]));
    world.await_key(bob, group, "old");
    let new = replaced(&mut world, bob, &old);
    sign_in_alone(&mut world, group, &new);
    let thief = world.add_device(Enrolment::Recover(old));
    world.deafen(thief);
    world.act(thief, |core| core.with_membership(|it, host| it.sync(host, group)));
    world.run_for(seconds(30));
    assert!(!world.is_member(thief, group));
}

#[test]
fn a_removed_users_key_opens_nothing_until_the_user_is_added_again() {
    let (mut world, ann, group, bob, key) = with_a_user();
    world.commit(ann, group, world.adding(&[bob]));
    world.commit(ann, group, world.removing(bob));
    let outsider = world.add_device(Enrolment::Recover(key.clone()));
    world.open(outsider, group);
    world.run_for(seconds(30));
    assert!(!world.is_member(outsider, group) && world.board(outsider, group).is_empty());
    world.commit(ann, group, Change::Add { users: vec![key.user()], role: Role::Viewer });
    let (found, _) = sign_in_alone(&mut world, group, &key);
    assert_eq!(world.group(found, group).unwrap().role, Some(Role::Viewer));
    world.settle();
}

#[test]
fn signing_in_takes_a_majority_and_outlasts_a_checkpoint() {
    let (mut world, ann, group, bob, key) = with_a_user();
    world.commit(ann, group, world.adding(&[bob]));
    (0..70).for_each(|_| _ = world.commit(ann, group, Change::Rotate));
    [ann, bob].into_iter().for_each(|device| world.kill(device));
    (0..3).for_each(|number| world.isolate(relay(number)));
    let found = world.add_device(Enrolment::Recover(key));
    world.prefer_relay(found, relay(4));
    world.run_for(seconds(20));
    assert!(!world.is_member(found, group) && !codes(&world, found).contains(&Code::AwaitsMember));
    world.heal();
    world.await_key(found, group, "old");
}

/// As release 0.7 leaves it. Each device runs this release from its next start.
fn with_an_unseated_key() -> (World, Dev, GroupId, Dev, RecoveryKey) {
    let mut world = World::new(1);
    world.device_config.membership.seats_every_key = false;
    let ((bob, key), [ann]) = (world.add_user(), world.add_users());
    let group = world.group_of(ann, &[bob]);
    world.save(ann, group, "old");
    world.await_key(bob, group, "old");
    [ann, bob].into_iter().for_each(|device| world.kill(device));
    world.device_config.membership.seats_every_key = true;
    (world, ann, group, bob, key)
}

#[test]
fn a_key_that_release_0_7_has_left_out_is_seated_once_its_user_or_an_admin_has_upgraded() {
    for is_admin in [false, true] {
        let (mut world, ann, group, bob, key) = with_an_unseated_key();
        let upgraded = if is_admin { ann } else { bob };
        world.start(upgraded);
        let before = world.epoch(upgraded, group);
        world.run_for(seconds(30));
        world.restart(upgraded);
        world.run_for(seconds(30));
        assert_eq!(world.epoch(upgraded, group), before + 1);
        sign_in_alone(&mut world, group, &key);
    }
}

#[test]
fn an_admin_seats_a_key_that_release_0_7_replaces_or_adds_later() {
    let (mut world, ann, group, bob, old) = with_an_unseated_key();
    world.start(ann);
    world.run_for(seconds(10));
    world.device_config.membership.seats_every_key = false;
    world.start(bob);
    (0..8).for_each(|_| _ = world.commit(bob, group, Change::Rotate));
    let new = replaced(&mut world, bob, &old);
    world.run_for(seconds(10));
    sign_in_alone(&mut world, group, &new);

    let (mut world, ann, group, bob, _) = with_an_unseated_key();
    let (cat, key) = world.add_user();
    world.await_accounts(&[cat]);
    world.destroy(cat);
    world.start(ann);
    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Admin });
    world.device_config.membership.seats_every_key = false;
    world.start(bob);
    world.commit(bob, group, Change::Add { users: vec![key.user()], role: Role::Editor });
    world.run_for(seconds(620));
    sign_in_alone(&mut world, group, &key);
}

#[test]
fn a_device_whose_key_has_no_seat_says_that_it_awaits_a_member_and_then_seats_the_key() {
    let (mut world, ann, group, bob, key) = with_an_unseated_key();
    world.destroy(bob);
    let found = world.add_device(Enrolment::Recover(key.clone()));
    world.act(found, |core| core.with_membership(|it, host| it.sync(host, group)));
    world.run_until("it knows why it waits", |world| codes(world, found) == [Code::AwaitsMember]);
    world.run_until("the key is exhausted", |world| {
        world.device(found).membership().has_exhausted_recovery_key()
    });
    world.start(ann);
    world.await_key(found, group, "old");
    world.run_for(seconds(5));
    world.devices().into_iter().for_each(|device| world.kill(device));
    let next = world.add_device(Enrolment::Recover(key));
    world.act(next, |core| core.with_membership(|it, host| it.sync(host, group)));
    world.await_key(next, group, "old");
}
