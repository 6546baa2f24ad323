//! A revocation with the recovery key brings back the devices that the user names, and no others.

use tessellate_device::membership::{Enrolment, RecoveryKey, Revoking, Role};
use tessellate_sim::{Dev, Setup, World};
use tessellate_wire::GroupId;

use crate::devices::{revoke, revoke_with};
use crate::revoking::{is_seated, linked, lose};
use crate::revoking_limits::use_up_quota;
use crate::support::{Membership, seconds};

pub fn by_key(key: RecoveryKey) -> Revoking {
    Revoking { keep: Vec::new(), recovery_key: Some(key) }
}

pub fn revoked(world: &mut World, revoker: Dev, device: Dev) {
    let change = revoke(world, revoker, device);
    world.await_outcome(revoker, change).unwrap();
}

/// Adds the user of `kept` to a new group, in which the others must get no seat.
fn assert_kept_out(world: &mut World, kept: Dev, others: &[Dev]) {
    let [bob] = world.add_users();
    let later = world.group_of(bob, &[kept]);
    assert!(!others.iter().any(|other| is_seated(world, bob, later, *other)), "it has a seat in a new group");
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
    let undoing = revoke_with(&mut world, laptop, stolen, &by_key(key));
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

#[test]
fn a_device_stays_revoked_when_its_revoker_is_revoked_with_the_recovery_key() {
    let (mut world, [desktop, phone, bob], _) = revoke_a_revoker(false);
    let later = world.group_of(bob, &[desktop]);
    assert!(!is_seated(&mut world, bob, later, phone), "the phone has a seat in a new group");
}

#[test]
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
    let undoing = revoke_with(&mut world, laptop, stolen, &by_key(key));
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
    let pardon = revoke_with(&mut world, phone, lost, &by_key(key));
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
fn revocations_that_the_revoker_had_not_heard_of_stay_even_if_it_restarts_without_the_key() {
    for restarts in [false, true] {
        let mut world = World::new(1);
        let (desktop, key) = world.add_user();
        let [laptop, phone, tablet] = [(); 3].map(|()| linked(&mut world, desktop));
        world.isolate(desktop);
        revoked(&mut world, phone, tablet);
        revoked(&mut world, laptop, phone);
        world.destroy(laptop);
        let change = revoke_with(&mut world, desktop, laptop, &by_key(key));
        world.run_for(seconds(1));
        if restarts {
            world.restart(desktop);
        }
        world.heal();
        world.await_outcome(desktop, change).unwrap();
        assert_kept_out(&mut world, desktop, &[laptop, phone, tablet]);
    }
}

#[test]
fn a_recovered_device_keeps_out_whom_the_lost_one_had_revoked_even_past_the_quota() {
    let mut setup = Setup::new(1);
    setup.limits.user_bytes_per_month = 100_000;
    let mut world = World::with(setup);
    let (laptop, key) = world.add_user();
    world.await_accounts(&[laptop]);
    let phone = world.add_device(Enrolment::Recover(key.clone()));
    world.await_accounts(&[phone]);
    revoked(&mut world, laptop, phone);
    use_up_quota(&mut world, laptop);
    world.destroy(laptop);
    let found = world.add_device(Enrolment::Recover(key.clone()));
    let change = revoke_with(&mut world, found, laptop, &by_key(key));
    world.await_outcome(found, change).unwrap();
    assert_kept_out(&mut world, found, &[laptop, phone]);
}

#[test]
fn a_device_that_fell_with_its_linker_is_pardoned_alone() {
    let mut world = World::new(1);
    let (desktop, key) = world.add_user();
    let [bob] = world.add_users();
    let group = world.group_of(bob, &[desktop]);
    let [laptop, stolen] = [(); 2].map(|()| linked(&mut world, desktop));
    revoked(&mut world, stolen, desktop);
    world.destroy(stolen);
    let undoing = revoke_with(&mut world, laptop, stolen, &by_key(key));
    world.await_outcome(laptop, undoing).unwrap();
    world.run_for(seconds(30));
    let seated = [desktop, laptop, stolen].map(|device| is_seated(&mut world, bob, group, device));
    assert_eq!(seated, [false, true, false]);
    assert_kept_out(&mut world, laptop, &[desktop, stolen]);
}
