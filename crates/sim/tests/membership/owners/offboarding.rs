//! Taking a user out of all the groups that a company owns.

use tessellate_device::membership::{Change, ChangeId, Enrolment, Role, Status};
use tessellate_sim::{Dev, Fate, Message, World, ms, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::epoch::{Denial, EpochReply};
use tessellate_wire::{GroupId, UserId};

use super::{await_status, owned_group, pass_days};
use crate::support::{Membership, seconds};

pub fn offboard(world: &mut World, owner: Dev, user: UserId, successor: UserId) -> ChangeId {
    let asked =
        world.act(owner, |core| core.with_membership(|it, host| it.offboard(host, user, Some(successor))));
    asked.unwrap()
}

pub fn role(world: &mut World, device: Dev, group: GroupId, user: UserId) -> Option<Role> {
    world.roster(device, group).into_iter().find(|member| member.user == user).map(|member| member.role)
}

#[test]
fn the_successor_becomes_an_admin_only_where_no_other_is_left() {
    let mut world = World::new(1);
    let ([ann, bob, cat], (lost, key)) = (world.add_users(), world.add_user());
    world.await_accounts(&[lost]);
    world.kill(lost);
    let [leaver, heir] = [ann, bob].map(|device| world.user(device));
    let alone = owned_group(&mut world, ann, lost, &[]);
    let with_heir = owned_group(&mut world, ann, lost, &[bob]);
    let as_editor = owned_group(&mut world, cat, lost, &[ann]);
    let without = owned_group(&mut world, cat, lost, &[]);
    let deleted = owned_group(&mut world, ann, lost, &[bob]);
    let foreign = world.group_of(cat, &[ann]);
    world.commit(cat, foreign, Change::Add { users: vec![key.user()], role: Role::Admin });
    world.open(ann, alone);
    world.save(ann, alone, "work");
    pass_days(&mut world, 100);
    world.commit(ann, deleted, Change::Delete);
    [ann, bob, cat].into_iter().for_each(|device| world.kill(device));

    let company = world.add_device(Enrolment::Recover(key));
    let change = offboard(&mut world, company, leaver, heir);
    assert_eq!(world.await_outcome(company, change).unwrap().left_out, []);
    let groups = [alone, with_heir, as_editor, without, deleted, foreign];
    let roles = |world: &mut World, user| groups.map(|group| role(world, company, group, user));
    let admin = Some(Role::Admin);
    assert_eq!(roles(&mut world, leaver), [None, None, None, None, None, Some(Role::Editor)]);
    assert_eq!(roles(&mut world, heir), [admin, admin, None, None, admin, None]);

    let epochs = groups.map(|group| world.epoch(company, group));
    let again = offboard(&mut world, company, leaver, heir);
    world.await_outcome(company, again).unwrap();
    assert_eq!(groups.map(|group| world.epoch(company, group)), epochs);
    world.commit(company, deleted, Change::Undelete);
    world.kill(company);
    world.start(bob);
    world.await_key(bob, alone, "work");
    world.start(ann);
    await_status(&mut world, ann, deleted, Status::Removed);
}

#[test]
fn it_waits_for_a_majority_across_restarts_and_says_where() {
    let mut world = World::new(1);
    let [ann, bob, company] = world.add_users();
    let [leaver, heir] = [ann, bob].map(|device| world.user(device));
    let mut groups = [(); 3].map(|()| owned_group(&mut world, ann, company, &[bob]));
    groups.sort();
    groups.into_iter().for_each(|group| await_status(&mut world, company, group, Status::Member));
    (2..5).for_each(|seat| world.kill(relay(seat)));
    let change = offboard(&mut world, company, leaver, heir);
    world.run_for(seconds(20));
    world.restart(company);
    assert_eq!(offboard(&mut world, company, leaver, heir), change);
    assert_eq!(world.device(company).membership().groups_awaiting(change).unwrap(), groups);
    let unknown =
        world.device(company).membership().groups_awaiting(tessellate_device::membership::ChangeId(9_999));
    assert_eq!(unknown.map_err(|error| error.code()), Err(tessellate_device::Code::NotFound));
    (2..5).for_each(|seat| world.start(relay(seat)));
    world.run_until("it has begun", |world| groups.iter().any(|group| !world.is_member(ann, *group)));
    world.power_off(company);
    world.start(company);
    world.await_outcome(company, change).unwrap();
    for group in groups {
        world.assert_members(group, &[bob, company]);
        assert_eq!(world.group(bob, group).unwrap().role, Some(Role::Admin));
    }
    world.settle();
}

#[test]
fn a_relay_that_hides_an_add_does_not_keep_the_user_in() {
    let mut world = World::new(1);
    let [ann, bob, company] = world.add_users();
    let [leaver, heir] = [bob, ann].map(|device| world.user(device));
    let group = owned_group(&mut world, ann, company, &[]);
    world.assert_members(group, &[ann, company]);
    world.run_for(seconds(5));
    let known = world.epoch(company, group);
    world.kill(company);
    world.commit(ann, group, world.adding(&[bob]));
    world.kill(ann);
    world.distrust(relay(0));
    world.tamper(move |packet| {
        let is_of_group = format!("{:?}", packet.message).contains(&format!("{group:?}"));
        match &mut packet.message {
            _ if packet.from.relay() != Some(relay(0)) || packet.to != company.into() => Fate::Deliver,
            Message::ToDevice(ToDevice::Epoch { reply, .. }) => {
                *reply = EpochReply::Epochs { epochs: Vec::new(), newest: known };
                Fate::Deliver
            }
            _ if is_of_group => Fate::Drop,
            _ => Fate::Deliver,
        }
    });
    world.prefer_relay(company, relay(0));
    world.start(company);
    let change = offboard(&mut world, company, leaver, heir);
    world.await_outcome(company, change).unwrap();
    await_status(&mut world, bob, group, Status::Removed);
}

#[test]
fn nor_does_one_that_denies_the_owners_seat() {
    let mut world = World::new(1);
    let [ann, bob, company] = world.add_users();
    let [leaver, heir] = [ann, bob].map(|device| world.user(device));
    world.kill(company);
    let group = owned_group(&mut world, ann, company, &[bob]);
    let ended = world.group_of(ann, &[]);
    world.commit(ann, ended, world.adding(&[company]));
    world.commit(ann, ended, world.removing(company));
    world.distrust(relay(0));
    world.tamper(move |packet| {
        let is_of_group = format!("{:?}", packet.message).contains(&format!("{group:?}"));
        match &mut packet.message {
            _ if packet.from.relay() != Some(relay(0)) || packet.to != company.into() => Fate::Deliver,
            Message::ToDevice(ToDevice::Epoch { reply, .. }) => {
                *reply = EpochReply::Denied(Denial::NotMember { epoch: None });
                Fate::Deliver
            }
            _ if is_of_group => Fate::Drop,
            _ => Fate::Deliver,
        }
    });
    world.start(company);
    world.prefer_relay(company, relay(0));
    let change = offboard(&mut world, company, leaver, heir);
    world.await_outcome(company, change).unwrap();
    await_status(&mut world, ann, group, Status::Removed);
}

#[test]
fn a_mistyped_user_or_a_caller_who_owns_nothing_changes_nothing() {
    let mut world = World::new(1);
    let [ann, bob, company] = world.add_users();
    let [admin, editor, nobody] = [world.user(ann), world.user(bob), UserId([7; 32])];
    let group = owned_group(&mut world, ann, company, &[bob]);
    world.assert_members(group, &[ann, bob, company]);
    for (caller, user, successor, cause) in [
        (company, admin, nobody, "has published keys"),
        (company, nobody, editor, "has published keys"),
        (ann, editor, admin, "owns no group"),
    ] {
        let change = offboard(&mut world, caller, user, successor);
        assert!(world.await_outcome(caller, change).unwrap_err().0.contains(cause));
    }
    world.assert_members(group, &[ann, bob, company]);
}

#[test]
fn a_deleted_group_is_named_and_gets_a_new_successor_once_it_is_back() {
    let mut world = World::new(1);
    let [ann, bob, company] = world.add_users();
    let [leaver, heir] = [ann, bob].map(|device| world.user(device));
    let group = owned_group(&mut world, ann, company, &[]);
    world.commit(ann, group, Change::Delete);
    let change = offboard(&mut world, company, leaver, heir);
    await_status(&mut world, ann, group, Status::Removed);
    world.restart(company);
    let left_out = world.await_outcome(company, change).unwrap().left_out;
    assert!(left_out[0].0 == heir && left_out[0].1.contains(&group.to_string()), "{left_out:?}");
    world.commit(company, group, Change::Undelete);
    let again = offboard(&mut world, company, leaver, heir);
    assert_eq!(world.await_outcome(company, again).unwrap().left_out, []);
    assert_eq!(role(&mut world, company, group, heir), Some(Role::Admin));
}

#[test]
fn it_ends_although_nothing_follows_its_last_epoch() {
    let mut world = World::new(1);
    let [ann, bob, company] = world.add_users();
    let [leaver, heir] = [ann, bob].map(|device| world.user(device));
    let group = owned_group(&mut world, ann, company, &[bob]);
    world.assert_members(group, &[ann, bob, company]);
    [ann, bob].into_iter().for_each(|device| world.kill(device));
    let mut has_epoch = false;
    world.tamper(move |packet| match &packet.message {
        _ if packet.to != company.into() => Fate::Deliver,
        Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Withheld(_), .. }) => Fate::Drop,
        Message::ToDevice(ToDevice::Epoch { .. }) if has_epoch => Fate::Drop,
        Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Epochs { epochs, .. }, .. }) => {
            has_epoch = !epochs.is_empty();
            Fate::Deliver
        }
        _ => Fate::Deliver,
    });
    let change = offboard(&mut world, company, leaver, heir);
    world.run_until("the user is out", |world| role(world, company, group, leaver).is_none());
    assert_eq!(world.device(company).membership().groups_awaiting(change).unwrap(), []);
}

#[test]
fn two_admins_that_go_at_once_leave_a_successor() {
    for gap_ms in [0, 300, 900] {
        let mut world = World::new(1);
        let [ann, bob, cat, company] = world.add_users();
        let group = owned_group(&mut world, ann, company, &[bob, cat]);
        world.assert_members(group, &[ann, bob, cat, company]);
        world.promote(ann, group, bob);
        let heir = world.user(cat);
        let changes = [ann, bob].map(|device| {
            world.run_for(ms(gap_ms));
            let leaver = world.user(device);
            offboard(&mut world, company, leaver, heir)
        });
        changes.into_iter().for_each(|change| _ = world.await_outcome(company, change).unwrap());
        assert_eq!(role(&mut world, company, group, heir), Some(Role::Admin));
    }
}

#[test]
fn two_of_the_owners_devices_offboard_at_once() {
    let mut world = World::new(1);
    let [ann, bob, company] = world.add_users();
    let [leaver, heir] = [ann, bob].map(|device| world.user(device));
    let groups = [&[bob][..], &[]].map(|editors| owned_group(&mut world, ann, company, editors));
    let second = world.link_device(company);
    let changes = [company, second].map(|device| (device, offboard(&mut world, device, leaver, heir)));
    changes.into_iter().for_each(|(device, change)| _ = world.await_outcome(device, change).unwrap());
    for group in groups {
        world.assert_members(group, &[bob, company, second]);
        assert_eq!(world.group(bob, group).unwrap().role, Some(Role::Admin));
    }
    world.settle();
}

/// Each board needs a renewal before the successor may read it, and the only other writer is away.
#[test]
fn a_new_successor_gets_many_groups_without_a_wait_for_each() {
    let mut world = World::new(1);
    world.device_config.watch_closed_boards = false;
    let [ann, bob, cat, company] = world.add_users();
    let [leaver, heir] = [ann, bob].map(|device| world.user(device));
    [bob, cat, company].into_iter().for_each(|device| world.kill(device));
    let mut groups = Vec::new();
    for editors in [&[][..], &[cat]].repeat(32) {
        let group = owned_group(&mut world, ann, company, editors);
        world.open(ann, group);
        (0..2).for_each(|_| world.save(ann, group, "overwritten"));
        world.close(ann, group);
        groups.push(group);
    }
    world.kill(ann);
    world.start(company);
    let (began, change) = (world.now(), offboard(&mut world, company, leaver, heir));
    world.await_outcome(company, change).unwrap();
    assert!(world.now() - began < seconds(10), "{:?}", world.now() - began);
    world.kill(company);
    world.start(bob);
    groups.into_iter().for_each(|group| world.await_key(bob, group, "overwritten"));
}
