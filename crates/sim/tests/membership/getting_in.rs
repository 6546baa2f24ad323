//! Every device, link code and recovery key that should have a seat gets one, with nobody left online.

use std::cell::RefCell;
use std::rc::Rc;

use tessellate_device::membership::{Change, Enrolment, RecoveryKey, Role};
use tessellate_sim::{Dev, Fate, Message, Packet, Setup, World, relay};
use tessellate_wire::device::{Operation, Request, ToDevice, ToRelay};
use tessellate_wire::{GroupId, Refusal, Topic};

use crate::devices::make_code;
use crate::invites::{accept, invite};
use crate::recovery_keys::replaced;
use crate::revoking::is_seated;
use crate::revoking_limits::use_up_quota;
use crate::support::{Membership, seconds};

fn with_a_plan() -> (World, [Dev; 2], GroupId, RecoveryKey) {
    let mut world = World::new(1);
    let (bob, key) = world.add_user();
    let [ann] = world.add_users();
    let group = world.group_of(ann, &[]);
    world.save(ann, group, "plan");
    (world, [ann, bob], group, key)
}

fn assert_recovers_alone(world: &mut World, key: RecoveryKey, group: GroupId) {
    world.devices().into_iter().for_each(|device| world.destroy(device));
    let found = world.add_device(Enrolment::Recover(key));
    world.await_key(found, group, "plan");
}

#[test]
fn a_promotion_seats_the_recovery_key_of_a_user_who_has_no_device_left() {
    let (mut world, [ann, bob], group, key) = with_a_plan();
    world.commit(ann, group, world.adding(&[bob]));
    world.destroy(bob);
    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Admin });
    assert_recovers_alone(&mut world, key, group);
}

#[test]
fn a_join_by_an_admins_link_ends_only_once_the_recovery_key_has_a_seat() {
    let (mut world, [ann, bob], group, key) = with_a_plan();
    let link = invite(&mut world, ann, group, Role::Admin);
    world.destroy(ann);
    let joining = accept(&mut world, bob, &link);
    world.await_outcome(bob, joining).unwrap();
    assert_recovers_alone(&mut world, key, group);
}

/// The laptop creates a group as it starts, before it has read what `meanwhile` did.
fn create_unawares(is_by_code: bool, meanwhile: fn(&mut World, Dev, &RecoveryKey)) {
    let mut world = World::new(1);
    let (laptop, key) = world.add_user();
    world.await_accounts(&[laptop]);
    let enrolment = match is_by_code {
        true => Enrolment::Link(make_code(&mut world, laptop)),
        false => Enrolment::Recover(key.clone()),
    };
    world.kill(laptop);
    let phone = world.add_device(enrolment);
    world.await_accounts(&[phone]);
    meanwhile(&mut world, phone, &key);
    world.kill(phone);
    world.start(laptop);
    let (group, created) = world.create_group(laptop);
    world.await_outcome(laptop, created).unwrap();
    world.save(laptop, group, "plan");
    world.destroy(laptop);
    world.start(phone);
    world.await_key(phone, group, "plan");
}

#[test]
fn a_new_groups_edits_are_saved_without_a_majority_and_the_recovery_key_opens_them() {
    for has_sibling in [false, true] {
        let mut world = World::new(1);
        let (laptop, key) = world.add_user();
        world.await_accounts(&[laptop]);
        if has_sibling {
            let phone = crate::revoking::linked(&mut world, laptop);
            world.destroy(phone);
        }
        world.restart(laptop);
        let (group, _) = world.create_group(laptop);
        world.run_until("it has its first epoch", |world| world.is_member(laptop, group));
        (2..5).for_each(|seat| world.kill(relay(seat)));
        world.save(laptop, group, "plan");
        assert_eq!(world.epoch(laptop, group), 0);
        world.destroy(laptop);
        (2..5).for_each(|seat| world.start(relay(seat)));
        let found = world.add_device(Enrolment::Recover(key));
        world.await_key(found, group, "plan");
    }
}

#[test]
fn a_new_group_seats_a_device_that_its_founder_had_not_heard_of() {
    [true, false].into_iter().for_each(|is_by_code| create_unawares(is_by_code, |_, _, _| {}));
}

#[test]
fn a_new_group_is_not_refused_for_a_key_that_a_linked_device_has_replaced() {
    create_unawares(true, |world, phone, key| _ = replaced(world, phone, key));
}

#[test]
fn a_new_group_is_not_refused_for_a_key_that_a_recovered_device_has_replaced() {
    create_unawares(false, |world, phone, key| _ = replaced(world, phone, key));
}

#[test]
fn a_link_code_gets_a_seat_in_the_groups_that_its_maker_enters_later() {
    let (mut world, [ann, bob], joined, _) = with_a_plan();
    let code = make_code(&mut world, bob);
    world.commit(ann, joined, world.adding(&[bob]));
    let own = world.group_of(bob, &[]);
    world.save(bob, own, "plan");
    world.settle();
    [ann, bob].into_iter().for_each(|device| world.destroy(device));
    let phone = world.add_device(Enrolment::Link(code));
    [own, joined].into_iter().for_each(|group| world.await_key(phone, group, "plan"));
}

#[test]
fn a_user_whose_devices_fill_more_than_a_record_gets_a_seat_for_each() {
    let (mut world, [ann, bob], group, key) = with_a_plan();
    let mut devices = vec![bob];
    for number in 1..24 {
        let device = world.link_device(devices[(number - 1).min(14)]);
        world.await_accounts(&[device]);
        devices.push(device);
        devices.iter().take(number.min(14)).for_each(|earlier| world.kill(*earlier));
    }
    devices.iter().for_each(|device| world.kill(*device));
    let added = world.commit(ann, group, Change::Add { users: vec![world.user(bob)], role: Role::Admin });
    assert_eq!(added.left_out, []);
    assert!(devices.iter().all(|device| is_seated(&mut world, ann, group, *device)));

    world.start(bob);
    let (own, created) = world.create_group(bob);
    assert_eq!(world.await_outcome(bob, created).unwrap().left_out, []);
    assert!(devices.iter().all(|device| is_seated(&mut world, bob, own, *device)));
    assert_recovers_alone(&mut world, key, group);
}

#[test]
fn an_admin_that_is_over_its_quota_still_invites_those_whom_it_adds() {
    let mut setup = Setup::new(1);
    setup.limits.user_bytes_per_month = 200_000;
    let mut world = World::with(setup);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[]);
    use_up_quota(&mut world, ann);
    world.commit(ann, group, world.adding(&[bob]));
    world.run_until("Bob joins", |world| world.is_member(bob, group));
}

#[test]
fn one_relays_refusal_does_not_lose_an_invitation() {
    let (mut world, [ann, bob], group, _) = with_a_plan();
    world.prefer_relay(ann, relay(0));
    world.run_for(seconds(5));
    world.distrust(relay(0));
    let refusals = Rc::new(RefCell::new(Vec::new()));
    let due = refusals.clone();
    world.tamper(move |packet| match packet.message {
        Message::ToRelay(ToRelay::Request(Request::Submit { topic: topic @ Topic::Inbox(_), .. }))
            if packet.to.relay() == Some(relay(0)) =>
        {
            let (operation, refusal) = (Operation::Submit, Refusal::Quota("none".into()));
            let message = Message::ToDevice(ToDevice::Refused { topic, operation, refusal });
            due.borrow_mut().push(Packet { from: packet.to, to: packet.from, message });
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    world.change(ann, group, world.adding(&[bob]));
    world.run_until("Bob joins", |world| {
        refusals.take().into_iter().for_each(|refusal| world.inject(refusal));
        world.is_member(bob, group)
    });
}
