//! Every device, link code and recovery key that should have a seat gets one, with nobody left online.

use std::cell::RefCell;
use std::rc::Rc;

use tessellate_device::membership::{Change, Enrolment, RecoveryKey, Revoking, Role};
use tessellate_sim::{Dev, Fate, Message, Packet, Setup, World, relay};
use tessellate_wire::device::{Operation, Request, ToDevice, ToRelay};
use tessellate_wire::{GroupId, Refusal, Topic};

use crate::devices::{make_code, revoke, revoke_with};
use crate::invites::{accept, invite};
use crate::recovery_keys::replaced;
use crate::revoking::{is_seated, linked, lose};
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
fn a_new_group_seats_a_device_that_its_founder_had_not_heard_of() {
    [true, false].into_iter().for_each(|is_by_code| create_unawares(is_by_code, |_, _, _| {}));
}

#[test]
fn a_new_group_is_not_refused_for_a_key_that_a_linked_device_has_replaced() {
    create_unawares(true, |world, phone, key| _ = replaced(world, phone, key));
}

/// An open bug: nothing in the founder's own copy of the directory hints at the other device.
#[test]
#[should_panic(expected = "has been revoked since the group was made")]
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
fn a_device_whose_revocation_the_recovery_key_has_undone_gets_its_seats_back() {
    let mut world = World::new(1);
    let (laptop, key) = world.add_user();
    let [bob] = world.add_users();
    let (own, joined) = (world.group_of(laptop, &[]), world.group_of(bob, &[laptop]));
    let stolen = linked(&mut world, laptop);
    let theft = revoke(&mut world, stolen, laptop);
    world.await_outcome(stolen, theft).unwrap();
    world.run_for(seconds(3));
    world.deafen(stolen);
    let undoing =
        revoke_with(&mut world, laptop, stolen, &Revoking { keep: Vec::new(), recovery_key: Some(key) });
    world.await_outcome(laptop, undoing).unwrap();
    world.kill(stolen);
    for group in [own, joined] {
        world.run_until("the laptop is back", |world| world.is_member(laptop, group));
        world.save(laptop, group, "back");
    }
    let tablet = linked(&mut world, laptop);
    for group in [own, joined] {
        world.await_key(tablet, group, "back");
        world.run_until("the thief is out", |world| !is_seated(world, laptop, group, stolen));
    }
}

/// The laptop revokes the phone, and is then itself revoked with the recovery key.
fn revoke_a_revoker(keeps_phone: bool) -> (World, [Dev; 3], GroupId) {
    let mut world = World::new(1);
    let (desktop, key) = world.add_user();
    let [bob] = world.add_users();
    let group = world.group_of(bob, &[desktop]);
    let [laptop, phone] = [(); 2].map(|()| linked(&mut world, desktop));
    let first = revoke(&mut world, laptop, phone);
    world.await_outcome(laptop, first).unwrap();
    world.destroy(laptop);
    let keep = keeps_phone.then(|| world.device_id(phone)).into_iter().collect();
    let second = revoke_with(&mut world, desktop, laptop, &Revoking { keep, recovery_key: Some(key) });
    world.await_outcome(desktop, second).unwrap();
    world.restart(phone);
    world.run_for(seconds(60));
    (world, [desktop, phone, bob], group)
}

#[test]
fn only_a_device_that_the_user_names_is_pardoned() {
    for is_named in [false, true] {
        let (mut world, [_, phone, bob], group) = revoke_a_revoker(is_named);
        assert_eq!(is_seated(&mut world, bob, group, phone), is_named);
    }
}

/// A known issue: the directory cannot tell the laptop's genuine revocation from a thief's, and voids it.
#[test]
#[should_panic(expected = "the phone has a seat in a new group")]
fn a_device_stays_revoked_when_its_revoker_is_revoked_with_the_recovery_key() {
    let (mut world, [desktop, phone, bob], _) = revoke_a_revoker(false);
    let later = world.group_of(bob, &[desktop]);
    assert!(!is_seated(&mut world, bob, later, phone), "the phone has a seat in a new group");
}

/// A known issue: a join carries no pardon.
#[test]
#[should_panic(expected = "the join was refused")]
fn a_pardoned_device_joins_by_a_link() {
    let mut world = World::new(1);
    let (laptop, key) = world.add_user();
    let [bob] = world.add_users();
    let group = world.group_of(bob, &[laptop]);
    let stolen = linked(&mut world, laptop);
    let theft = revoke(&mut world, stolen, laptop);
    world.await_outcome(stolen, theft).unwrap();
    world.destroy(stolen);
    world.commit(bob, group, world.removing(laptop));
    let undoing =
        revoke_with(&mut world, laptop, stolen, &Revoking { keep: Vec::new(), recovery_key: Some(key) });
    world.await_outcome(laptop, undoing).unwrap();
    let link = crate::invites::invite(&mut world, bob, group, Role::Editor);
    let join = crate::invites::accept(&mut world, laptop, &link);
    world.await_outcome(laptop, join).expect("the join was refused");
}

#[test]
fn a_pardon_is_of_no_use_after_a_later_revocation() {
    let mut world = World::new(1);
    let (laptop, key) = world.add_user();
    let [bob] = world.add_users();
    let group = world.group_of(bob, &[laptop]);
    let [phone, lost] = [(); 2].map(|()| linked(&mut world, laptop));
    let pardon =
        revoke_with(&mut world, phone, lost, &Revoking { keep: Vec::new(), recovery_key: Some(key) });
    world.await_outcome(phone, pardon).unwrap();
    // The phone never hears that it is revoked, and so brings its pardon.
    lose(&mut world, laptop, phone);
    world.mark_stolen(phone);
    world.run_for(seconds(3));
    let epoch = world.epoch(bob, group);
    world.act(phone, |core| core.with_membership(|membership, host| membership.sync(host, group)));
    world.run_for(seconds(30));
    assert!(world.epoch(bob, group) > epoch, "the request was never decided");
    assert!(!is_seated(&mut world, bob, group, phone));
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
