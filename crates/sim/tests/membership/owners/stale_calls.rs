//! An offboarding or the naming of an owner is bound to what its device knew at the call.

use tessellate_device::Code;
use tessellate_device::membership::{Change, Enrolment, Role, Status};
use tessellate_sim::{Dev, World, ms};
use tessellate_wire::GroupId;

use super::offboarding::{offboard, role};
use super::{await_status, owned_group};
use crate::support::{Membership, seconds};

/// An admin, an editor and the owner.
fn company(seed: u64) -> (World, [Dev; 3], GroupId) {
    let mut world = World::new(seed);
    let devices @ [ann, bob, company] = world.add_users();
    let group = owned_group(&mut world, ann, company, &[bob]);
    world.assert_members(group, &devices);
    (world, devices, group)
}

#[test]
fn a_backup_does_not_offboard_a_user_who_was_added_again() {
    let (mut world, [ann, bob, company], group) = company(1);
    let [admin, editor] = [ann, bob].map(|device| world.user(device));
    world.isolate(company);
    let change = offboard(&mut world, company, editor, admin);
    world.run_for(ms(100));
    let backup = world.copy_device(company);
    world.kill(backup);
    world.heal();
    world.await_outcome(company, change).unwrap();
    world.commit(ann, group, world.adding(&[bob]));
    world.start(backup);
    world.await_outcome(backup, change).unwrap();
    world.settle();
    assert_eq!(role(&mut world, ann, group, editor), Some(Role::Editor));
}

#[test]
fn a_late_device_reports_an_add_after_its_call_and_overrides_one_before() {
    for is_added_after in [true, false] {
        let (mut world, [ann, bob, company], group) = company(2);
        let [admin, editor] = [ann, bob].map(|device| world.user(device));
        world.isolate(company);
        let early = is_added_after.then(|| offboard(&mut world, company, editor, admin));
        world.run_for(seconds(3));
        world.commit(ann, group, world.removing(bob));
        world.commit(ann, group, world.adding(&[bob]));
        let change = early.unwrap_or_else(|| offboard(&mut world, company, editor, admin));
        world.run_for(seconds(10));
        world.restart(company);
        world.heal();
        let refusal = world.await_outcome(company, change).err();
        assert_eq!(refusal.map(|why| why.code()), is_added_after.then_some(Code::Superseded));
        assert_eq!(role(&mut world, company, group, editor).is_some(), is_added_after);
    }
}

#[test]
fn so_does_a_device_that_had_no_seat_at_its_call() {
    let mut world = World::new(3);
    let ([ann, bob, cat], (lost, key)) = (world.add_users(), world.add_user());
    world.await_accounts(&[lost]);
    world.kill(lost);
    let groups = [&[bob][..], &[cat]].map(|editors| owned_group(&mut world, ann, lost, editors));
    let company = world.add_device(Enrolment::Recover(key));
    world.isolate(company);
    let [admin, editor] = [ann, bob].map(|device| world.user(device));
    let change = offboard(&mut world, company, editor, admin);
    world.run_for(seconds(3));
    world.commit(ann, groups[1], world.adding(&[bob]));
    world.heal();
    let why = world.await_outcome(company, change).unwrap_err();
    assert!(why.0.contains(&groups[1].to_string()), "{why}");
    assert_eq!(groups.map(|group| role(&mut world, company, group, editor)), [None, Some(Role::Editor)]);
}

#[test]
fn an_offboarding_keeps_its_place_among_the_owners_adds() {
    for is_add_first in [true, false] {
        let (mut world, [ann, bob, company], group) = company(4);
        let [admin, editor] = [ann, bob].map(|device| world.user(device));
        if is_add_first {
            world.commit(company, group, world.removing(bob));
        }
        world.isolate(company);
        let early = is_add_first.then(|| world.change(company, group, world.adding(&[bob])));
        let change = offboard(&mut world, company, editor, admin);
        let add = early.unwrap_or_else(|| world.change(company, group, world.adding(&[bob])));
        world.run_for(seconds(10));
        world.heal();
        world.await_outcome(company, change).unwrap();
        _ = world.await_outcome(company, add);
        assert_eq!(role(&mut world, company, group, editor).is_none(), is_add_first);
    }
}

#[test]
fn an_offboarded_user_reads_nothing_that_the_owner_writes_after_the_call() {
    for is_offline in [false, true] {
        let (mut world, [ann, bob, company], group) = company(5);
        let [admin, editor] = [ann, bob].map(|device| world.user(device));
        [ann, bob, company].into_iter().for_each(|device| world.open(device, group));
        world.settle();
        is_offline.then(|| world.isolate(company));
        let change = offboard(&mut world, company, editor, admin);
        world.set(company, group, "secret", "plan");
        world.run_for(seconds(1));
        world.heal();
        world.await_outcome(company, change).unwrap();
        world.await_key(ann, group, "secret");
        await_status(&mut world, bob, group, Status::Removed);
        assert!(!world.board(bob, group).contains_key("secret"));
    }
}

#[test]
fn of_two_outsiders_who_are_named_the_owner_only_one_gets_in() {
    for gap_ms in [None, Some(0), Some(60), Some(200)] {
        let mut world = World::new(6);
        let [ann, bob, first, second] = world.add_users();
        let group = world.group_of(ann, &[bob]);
        world.promote(ann, group, bob);
        gap_ms.is_none().then(|| world.isolate(ann));
        let named = [first, second].map(|device| world.user(device));
        let anns = world.change(ann, group, Change::SetOwner { user: named[0] });
        world.run_for(ms(gap_ms.unwrap_or(0)));
        let bobs = world.change(bob, group, Change::SetOwner { user: named[1] });
        let has_second = world.await_outcome(bob, bobs).is_ok();
        world.heal();
        let has_first = world.await_outcome(ann, anns).is_ok();
        world.settle();
        assert_ne!(has_first, has_second);
        assert_eq!(named.map(|user| role(&mut world, ann, group, user).is_some()), [has_first, has_second]);
    }
}

#[test]
fn an_offboarding_behind_the_owners_own_leave_is_refused() {
    let (mut world, [ann, bob, company], group) = company(7);
    let [admin, editor] = [ann, bob].map(|device| world.user(device));
    world.kill(ann);
    world.kill(bob);
    world.change(company, group, Change::Leave);
    let change = offboard(&mut world, company, editor, admin);
    world.run_for(seconds(5));
    world.start(ann);
    assert_eq!(world.await_outcome(company, change).unwrap_err().code(), Code::NotMember);
}
