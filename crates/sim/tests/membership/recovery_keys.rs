//! The recovery key is never stored, and can be replaced.

use tessellate_device::membership::{
    ChangeId, DeviceStanding, Enrolment, Error, Host, RecoveryKey, Revoking, Status,
};
use tessellate_sim::{Dev, World, relay};

use crate::devices::{revoke, revoke_with};
use crate::revoking::{is_seated, linked};
use crate::support::{Membership, seconds};

pub fn replace(
    world: &mut World,
    device: Dev,
    current: &RecoveryKey,
) -> Result<(RecoveryKey, ChangeId), Error> {
    world.act(device, |core| {
        core.with_membership(|membership, host| {
            let new = current.successor(host.rng())?;
            membership.replace_recovery_key(host, current, &new).map(|change| (new, change))
        })
    })
}

pub fn replaced(world: &mut World, device: Dev, current: &RecoveryKey) -> RecoveryKey {
    let (new, change) = replace(world, device, current).unwrap();
    world.await_outcome(device, change).unwrap();
    new.to_string().parse().unwrap()
}

pub fn resume_recovery(world: &mut World, device: Dev, key: &RecoveryKey) -> Result<(), Error> {
    world.act(device, |core| core.with_membership(|membership, host| membership.resume_recovery(host, key)))
}

#[test]
fn the_key_is_never_written_and_a_recovery_that_was_cut_short_can_go_on() {
    let mut world = World::new(1);
    let (lost, key) = world.add_user();
    let group = world.group_of(lost, &[]);
    world.save(lost, group, "old");
    world.destroy(lost);
    let found = world.add_device(Enrolment::Recover(key.clone()));
    world.restart(found);
    world.run_for(seconds(20));
    assert!(!world.is_member(found, group));

    resume_recovery(&mut world, found, &key).unwrap();
    world.await_key(found, group, "old");
    assert!(!world.device(found).membership().is_recovering());
    let stored: String = world.disk_history(found).iter().map(|byte| format!("{byte:02x}")).collect();
    let seed = &key.to_string()["tsl1-recovery-".len()..][2..66];
    assert!(!stored.contains(seed) && stored.contains(&world.device_id(found).to_string()));
}

#[test]
fn a_replaced_key_is_of_no_use_and_the_new_one_does_all_that_it_did() {
    let mut world = World::new(1);
    let (ann, first) = world.add_user();
    let [bob] = world.add_users();
    let (own, joined) = (world.group_of(ann, &[]), world.group_of(bob, &[ann]));
    let phone = linked(&mut world, ann);
    let second = replaced(&mut world, phone, &first);
    let third = replaced(&mut world, ann, &second);
    world.save(ann, own, "later");
    assert!(replace(&mut world, ann, &second).is_err());

    for old in [first, second] {
        let thief = world.add_device(Enrolment::Recover(old.clone()));
        world.run_for(seconds(10));
        assert_eq!(world.device(thief).membership().standing(), DeviceStanding::KeyReplaced);
        // One that will not listen gets no further.
        let deaf = world.add_device(Enrolment::Recover(old.clone()));
        world.deafen(deaf);
        for group in [own, joined] {
            world.act(deaf, |core| core.with_membership(|membership, host| membership.sync(host, group)));
        }
        world.run_for(seconds(20));
        assert!(!is_seated(&mut world, ann, own, deaf) && !is_seated(&mut world, bob, joined, deaf));
    }
    world.assert_members(joined, &[ann, phone, bob]);

    // A thief revokes the user's other device, and the new key undoes that.
    let change = revoke(&mut world, phone, ann);
    world.await_outcome(phone, change).unwrap();
    [ann, phone, bob].into_iter().for_each(|device| world.kill(device));
    let found = world.add_device(Enrolment::Recover(third.clone()));
    world.await_key(found, own, "later");
    let keep = vec![world.device_id(ann)];
    let change = revoke_with(&mut world, found, phone, &Revoking { keep, recovery_key: Some(third) });
    world.await_outcome(found, change).unwrap();
    world.stop_tampering();
    world.settle();
    assert_eq!([ann, phone].map(|device| world.device(device).membership().is_revoked()), [false, true]);
    assert!(is_seated(&mut world, bob, joined, found) && !is_seated(&mut world, bob, joined, phone));
}

#[test]
fn of_two_replacements_at_once_at_most_one_commits_and_the_user_can_try_again() {
    let mut world = World::new(1);
    let (ann, key) = world.add_user();
    world.await_accounts(&[ann]);
    let phone = linked(&mut world, ann);
    world.prefer_relay(ann, relay(0));
    world.prefer_relay(phone, relay(4));
    world.run_for(seconds(20));
    let asked = [ann, phone].map(|device| (device, replace(&mut world, device, &key).unwrap()));
    let mut committed: Vec<_> = asked
        .into_iter()
        .filter_map(|(device, (new, change))| world.await_outcome(device, change).ok().map(|_| new))
        .collect();
    assert!(committed.len() <= 1);
    world.run_for(seconds(5));
    let newest = replaced(&mut world, ann, &committed.pop().unwrap_or(key));
    let found = world.add_device(Enrolment::Recover(newest));
    world.await_accounts(&[found]);
    assert_eq!(world.device(found).membership().standing(), DeviceStanding::Active);
}

/// Ann's device has yet to hear of one that her key has started.
fn with_an_unseen_device() -> (World, [Dev; 2], RecoveryKey) {
    let mut world = World::new(1);
    let (ann, key) = world.add_user();
    world.await_accounts(&[ann]);
    world.isolate(ann);
    let unseen = world.add_device(Enrolment::Recover(key.clone()));
    world.await_accounts(&[unseen]);
    (world, [ann, unseen], key)
}

#[test]
fn replacing_the_key_keeps_a_device_that_the_caller_had_not_heard_of() {
    let (mut world, [ann, unseen], key) = with_an_unseen_device();
    let (_, change) = replace(&mut world, ann, &key).unwrap();
    world.heal();
    world.await_outcome(ann, change).unwrap();
    world.settle();
    assert_eq!(world.device(unseen).membership().standing(), DeviceStanding::Active);
    assert!(replace(&mut world, unseen, &key).is_err());
}

/// The key is never stored, so after a restart the device cannot sign for a longer list.
#[test]
fn a_replacement_that_was_cut_short_goes_on_only_if_it_keeps_every_device() {
    let (mut world, [ann, unseen], key) = with_an_unseen_device();
    for is_list_whole in [false, true] {
        world.isolate(ann);
        let (_, change) = replace(&mut world, ann, &key).unwrap();
        world.run_for(seconds(1));
        world.restart(ann);
        world.heal();
        assert_eq!(world.await_outcome(ann, change).is_ok(), is_list_whole);
        world.settle();
        assert_eq!(world.device(unseen).membership().standing(), DeviceStanding::Active);
    }
}

#[test]
fn what_is_signed_with_a_key_that_was_replaced_unseen_is_refused_and_holds_up_nothing() {
    let mut world = World::new(1);
    let (ann, key) = world.add_user();
    world.await_accounts(&[ann]);
    let [phone, lost] = [(); 2].map(|()| linked(&mut world, ann));
    world.isolate(phone);
    replaced(&mut world, ann, &key);
    let in_vain =
        revoke_with(&mut world, phone, lost, &Revoking { keep: Vec::new(), recovery_key: Some(key) });
    world.heal();
    assert!(world.await_outcome(phone, in_vain).is_err());
    let change = revoke(&mut world, phone, lost);
    world.await_outcome(phone, change).unwrap();
}

#[test]
fn a_new_key_whose_replacement_never_happened_is_unconfirmed_and_not_replaced() {
    let mut world = World::new(1);
    let (ann, old) = world.add_user();
    world.await_accounts(&[ann]);
    let unused = world.act(ann, |core| core.with_membership(|_, host| old.successor(host.rng()))).unwrap();
    let found = [unused, old].map(|key| world.add_device(Enrolment::Recover(key)));
    world.run_for(seconds(10));
    assert_eq!(
        found.map(|device| world.device(device).membership().standing()),
        [DeviceStanding::KeyUnconfirmed, DeviceStanding::Active]
    );
}

#[test]
fn a_recovery_key_is_exhausted_once_only_groups_without_its_seat_are_left() {
    let mut world = World::new(1);
    world.device_config.membership.seats_every_key = false;
    let ((ann, key), [bob]) = (world.add_user(), world.add_users());
    world.await_accounts(&[ann]);
    let (own, other) = (world.group_of(ann, &[]), world.group_of(bob, &[ann]));
    world.settle();
    world.kill(ann);
    world.kill(bob);
    let found = world.add_device(Enrolment::Recover(key));
    world.run_until("the key is exhausted", |world| {
        world.device(found).membership().has_exhausted_recovery_key()
    });
    let status = |group| world.device(found).membership().group(group).map(|info| info.status);
    assert_eq!([own, other].map(status), [Some(Status::Member), Some(Status::Joining)]);
}
