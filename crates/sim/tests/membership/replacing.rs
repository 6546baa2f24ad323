//! Whatever happens while the recovery key is replaced, the user keeps a key that opens its boards.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use rand::SeedableRng;
use tessellate_device::membership::{ChangeId, DeviceStanding, Enrolment, Host, RecoveryKey, Revoking};
use tessellate_group::{Identity, Mail, Revocation};
use tessellate_sim::{Dev, Fate, Message, World, keys_mail, ms, relay};
use tessellate_wire::device::{Operation, Request, ToDevice, ToRelay};
use tessellate_wire::identity::LinkKind;
use tessellate_wire::listing::Endorses;
use tessellate_wire::{DeviceId, GroupId, Refusal, Rng, SecretKey, Topic, encode};

use crate::recovery_keys::{replace, replaced, resume_recovery};
use crate::restored_relays::back_up;
use crate::revoking::{linked, lose};
use crate::support::{Membership, seconds};

/// Kills the device as it sends the first request for which `is_fatal`, which is lost.
fn kill_at(world: &mut World, device: Dev, is_fatal: impl Fn(&Request) -> bool + 'static) {
    let is_due = Rc::new(Cell::new(false));
    let seen = is_due.clone();
    world.tamper(move |packet| match &packet.message {
        Message::ToRelay(ToRelay::Request(request))
            if packet.from == device.into() && (seen.get() || is_fatal(request)) =>
        {
            seen.set(true);
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    world.run_until("it sends the request", |_| is_due.get());
    world.kill(device);
    world.stop_tampering();
}

fn submits(request: &Request, is_wanted: fn(Mail) -> bool) -> bool {
    matches!(request, Request::Submit { records, .. } if records.iter().filter_map(Mail::in_record).any(is_wanted))
}

fn assert_opens(world: &mut World, key: RecoveryKey, group: GroupId) {
    world.devices().into_iter().for_each(|device| world.destroy(device));
    let found = world.add_device(Enrolment::Recover(key));
    world.await_key(found, group, "diary");
}

fn with_a_diary() -> (World, Dev, GroupId, RecoveryKey) {
    let mut world = World::new(1);
    let (laptop, key) = world.add_user();
    world.await_accounts(&[laptop]);
    let group = world.group_of(laptop, &[]);
    world.save(laptop, group, "diary");
    (world, laptop, group, key)
}

/// The phone has forgotten the key that started it, and so has no seat.
fn with_a_phone_outside() -> (World, Dev, GroupId, RecoveryKey) {
    let (mut world, laptop, group, key) = with_a_diary();
    world.destroy(laptop);
    let phone = world.add_device(Enrolment::Recover(key.clone()));
    world.restart(phone);
    world.run_for(seconds(10));
    assert!(!world.is_member(phone, group));
    (world, phone, group, key)
}

#[test]
fn the_new_key_opens_a_board_that_only_the_old_one_could() {
    let (mut world, phone, group, key) = with_a_phone_outside();
    let new = replaced(&mut world, phone, &key);
    assert_opens(&mut world, new, group);
}

#[test]
fn a_replacement_that_has_lost_the_old_key_before_using_its_seats_is_refused() {
    let (mut world, phone, group, key) = with_a_phone_outside();
    world.isolate(phone);
    let (_, change) = replace(&mut world, phone, &key).unwrap();
    world.run_for(seconds(1));
    world.restart(phone);
    world.heal();
    assert!(world.await_outcome(phone, change).is_err());
    assert_opens(&mut world, key, group);
}

#[test]
fn a_group_in_which_the_old_key_has_no_seat_holds_up_no_replacement() {
    let mut world = World::new(1);
    let (lost, key) = world.add_user();
    let [bob] = world.add_users();
    world.group_of(bob, &[lost]);
    [lost, bob].into_iter().for_each(|device| world.kill(device));
    let found = world.add_device(Enrolment::Recover(key.clone()));
    world.await_accounts(&[found]);
    replaced(&mut world, found, &key);
}

#[test]
fn a_replacement_that_is_confirmed_late_gives_way_to_the_one_that_superseded_it() {
    let (mut world, laptop, group, key) = with_a_diary();
    let phone = linked(&mut world, laptop);
    world.kill(phone);
    let unknown_to_the_phone = world.group_of(laptop, &[]);
    world.save(laptop, unknown_to_the_phone, "diary");
    let (_, first) = replace(&mut world, laptop, &key).unwrap();
    kill_at(&mut world, laptop, is_lock);
    world.start(phone);
    let second = replaced(&mut world, phone, &key);
    world.start(laptop);
    assert!(world.await_outcome(laptop, first).is_err());
    world.settle();
    for group in [group, unknown_to_the_phone] {
        assert_opens(&mut world, second.clone(), group);
    }
}

#[test]
fn a_replacement_that_ends_late_disowns_no_device_that_was_recovered_meanwhile() {
    let (mut world, laptop, group, key) = with_a_diary();
    let (_, change) = replace(&mut world, laptop, &key).unwrap();
    kill_at(&mut world, laptop, |request| submits(request, |mail| matches!(mail, Mail::Revocation(_))));
    let found = world.add_device(Enrolment::Recover(key.clone()));
    world.await_key(found, group, "diary");
    world.start(laptop);
    assert!(world.await_outcome(laptop, change).is_err());
    world.settle();
    assert_eq!(world.device(found).membership().standing(), DeviceStanding::Active);
    let new = replaced(&mut world, laptop, &key);
    assert_opens(&mut world, new, group);
}

#[test]
fn both_keys_together_open_a_board_whose_device_was_lost_halfway_through_the_replacement() {
    let (mut world, laptop, group, old) = with_a_diary();
    let (new, _) = replace(&mut world, laptop, &old).unwrap();
    kill_at(
        &mut world,
        laptop,
        move |request| matches!(request, Request::Submit { topic, .. } if topic.group() == Some(group)),
    );
    world.destroy(laptop);
    let found = world.add_device(Enrolment::Recover(new.clone()));
    world.run_for(seconds(30));
    assert!(!world.is_member(found, group));
    resume_recovery(&mut world, found, &old).unwrap();
    world.await_key(found, group, "diary");
    world.settle();
    assert!(resume_recovery(&mut world, found, &old).is_err());
    assert_opens(&mut world, new, group);
}

/// Each device is cut off just as it has its endorsements.
fn replace_twice_unpublished(
    is_last: fn(&Request) -> bool,
) -> (World, GroupId, [(Dev, RecoveryKey, ChangeId); 2]) {
    let (mut world, laptop, group, key) = with_a_diary();
    let phone = linked(&mut world, laptop);
    world.kill(phone);
    let asked = [laptop, phone].map(|device| {
        world.start(device);
        let (new, change) = replace(&mut world, device, &key).unwrap();
        kill_at(&mut world, device, is_last);
        (device, new, change)
    });
    (world, group, asked)
}

fn is_lock(request: &Request) -> bool {
    submits(request, |mail| matches!(mail, Mail::Passed(step, _) if !step.is_decision()))
}

fn is_decision(request: &Request) -> bool {
    submits(request, |mail| matches!(mail, Mail::Passed(step, _) if step.is_decision()))
}

#[test]
fn a_replacement_that_has_committed_is_not_undone_by_one_that_is_published_later() {
    let steps: [fn(&Request) -> bool; 2] = [is_lock, is_decision];
    for (is_last, order) in steps.into_iter().flat_map(|step| [(step, [0, 1]), (step, [1, 0])]) {
        let (mut world, group, asked) = replace_twice_unpublished(is_last);
        let committed = order.map(|place| {
            let (device, new, change) = asked[place].clone();
            world.start(device);
            world.await_outcome(device, change).ok().map(|_| new)
        });
        world.run_for(seconds(30));
        let [key] = Vec::from_iter(committed.into_iter().flatten()).try_into().expect("just one commits");
        assert_opens(&mut world, key, group);
    }
}

/// Only relay 0 has the confirmation of the laptop's replacement, and it is cut off. The keys are the old and the new.
fn with_a_lone_confirmation() -> (World, [Dev; 2], GroupId, [RecoveryKey; 2], ChangeId) {
    let (mut world, laptop, group, key) = with_a_diary();
    let phone = linked(&mut world, laptop);
    world.prefer_relay(laptop, relay(0));
    world.prefer_relay(phone, relay(4));
    world.run_for(seconds(20));
    let (first, change) = replace(&mut world, laptop, &key).unwrap();
    kill_at(&mut world, laptop, is_lock);
    world.run_for(seconds(1));
    (1..5).for_each(|seat| world.cut(relay(0), relay(seat)));
    (1..5).for_each(|seat| world.cut(relay(seat), relay(0)));
    world.start(laptop);
    world.run_for(ms(600));
    world.kill(laptop);
    (world, [laptop, phone], group, [key, first], change)
}

#[test]
fn a_replacement_whose_lock_only_one_relay_holds_gives_way_for_good() {
    let (mut world, [laptop, phone], group, [key, _], change) = with_a_lone_confirmation();
    let second = replaced(&mut world, phone, &key);
    world.start(laptop);
    world.run_for(seconds(30));
    world.heal();
    assert!(world.await_outcome(laptop, change).is_err());
    world.run_for(seconds(30));
    assert_opens(&mut world, second, group);
}

/// Relay 0 endorses whatever another relay does.
fn forge_endorsements(world: &mut World) {
    world.distrust(relay(0));
    let liar = world.signer(relay(0)).clone();
    world.tamper(move |packet| {
        if let Message::ToDevice(ToDevice::Directory(listing)) = &mut packet.message {
            let forged: Vec<_> = listing.endorsements.iter().map(|by| liar.sign(by.statement)).collect();
            listing.endorsements.extend(forged);
        }
        Fate::Deliver
    });
}

/// The first is decided by the liar and two others, and the liar then sides with the two that lack its lock.
#[test]
fn a_lying_relay_cannot_get_a_second_replacement_decided() {
    let (mut world, laptop, group, key) = with_a_diary();
    let phone = linked(&mut world, laptop);
    let (first, change) = replace(&mut world, laptop, &key).unwrap();
    kill_at(&mut world, laptop, is_lock);
    let (_, second) = replace(&mut world, phone, &key).unwrap();
    kill_at(&mut world, phone, |request| submits(request, |mail| matches!(mail, Mail::Revocation(_))));
    world.partition(&[relay(3).into(), relay(4).into(), phone.into()]);
    world.start(laptop);
    world.await_outcome(laptop, change).unwrap();
    forge_endorsements(&mut world);
    world.start(phone);
    world.run_for(seconds(30));
    world.stop_tampering();
    world.heal();
    assert!(world.await_outcome(phone, second).is_err());
    assert_opens(&mut world, first, group);
}

#[test]
fn a_lying_relay_cannot_let_a_second_replacement_undo_the_first() {
    let (mut world, [laptop, phone], group, [key, first], change) = with_a_lone_confirmation();
    forge_endorsements(&mut world);
    replace(&mut world, phone, &key).unwrap();
    kill_at(&mut world, phone, is_lock);
    world.heal();
    world.run_for(seconds(10));
    world.start(laptop);
    world.await_outcome(laptop, change).unwrap();
    world.start(phone);
    world.run_for(seconds(30));
    assert_opens(&mut world, first, group);
}

#[test]
fn a_replacement_whose_decision_is_unpublished_is_seen_through_by_another_device() {
    let (mut world, laptop, group, key) = with_a_diary();
    let phone = linked(&mut world, laptop);
    world.kill(phone);
    let (first, change) = replace(&mut world, laptop, &key).unwrap();
    kill_at(&mut world, laptop, is_decision);
    world.start(phone);
    let (_, second) = replace(&mut world, phone, &key).unwrap();
    assert!(world.await_outcome(phone, second).is_err());
    assert!(replace(&mut world, phone, &key).is_err(), "the old key is still current");
    world.start(laptop);
    world.await_outcome(laptop, change).unwrap();
    assert_opens(&mut world, first, group);
}

#[test]
fn a_replacement_follows_an_unfinished_one_with_one_or_two_relays_down() {
    for down in [4..5, 3..5] {
        let (mut world, laptop, group, key) = with_a_diary();
        let phone = linked(&mut world, laptop);
        down.for_each(|seat| world.kill(relay(seat)));
        world.run_for(seconds(6));
        let (_, first) = replace(&mut world, laptop, &key).unwrap();
        kill_at(&mut world, laptop, is_lock);
        let second = replaced(&mut world, phone, &key);
        world.start(laptop);
        assert!(world.await_outcome(laptop, first).is_err());
        assert_opens(&mut world, second, group);
    }
}

#[test]
fn of_two_replacements_that_are_asked_at_once_one_commits() {
    for head_start in (0..600).step_by(100) {
        let (mut world, laptop, group, key) = with_a_diary();
        let phone = linked(&mut world, laptop);
        let asked = [laptop, phone].map(|device| {
            let asked = replace(&mut world, device, &key).ok();
            world.run_for(ms(head_start));
            asked.map(|(new, change)| (device, new, change))
        });
        let committed = (asked.into_iter().flatten())
            .filter_map(|(device, new, change)| world.await_outcome(device, change).ok().map(|_| new));
        let [key] = Vec::from_iter(committed).try_into().expect("just one commits");
        assert_opens(&mut world, key, group);
    }
}

#[test]
fn a_replacement_that_waits_for_a_fourth_relay_holds_up_no_sync() {
    let (mut world, laptop, group, key) = with_a_diary();
    world.kill(relay(4));
    world.tamper(|packet| {
        if let Message::ToDevice(ToDevice::Directory(listing)) = &mut packet.message {
            listing.endorsements.retain(|by| by.relay != relay(3));
        }
        Fate::Deliver
    });
    let (new, change) = replace(&mut world, laptop, &key).unwrap();
    assert!(world.run_within(seconds(10), |world| world.device(laptop).membership().is_account_settled()));
    assert_eq!(world.outcome(laptop, change), None);
    world.stop_tampering();
    world.await_outcome(laptop, change).unwrap();
    assert_opens(&mut world, new, group);
}

#[test]
fn a_key_works_after_the_only_device_was_lost_between_the_lock_and_the_decision() {
    for tries_old_key_first in [true, false] {
        let (mut world, laptop, group, old) = with_a_diary();
        let (new, _) = replace(&mut world, laptop, &old).unwrap();
        kill_at(&mut world, laptop, is_decision);
        world.destroy(laptop);
        // An app erases a device as soon as it is turned down.
        let recover = |world: &mut World, key: &RecoveryKey, ending: DeviceStanding| {
            let device = world.add_device(Enrolment::Recover(key.clone()));
            world.run_until("it is turned down or settled", |world| {
                let membership = world.device(device).membership();
                membership.standing().is_turned_down() || membership.is_account_settled()
            });
            assert_eq!(world.device(device).membership().standing(), ending);
            device
        };
        if tries_old_key_first {
            let device = recover(&mut world, &old, DeviceStanding::KeyReplaced);
            world.destroy(device);
        }
        let found = recover(&mut world, &new, DeviceStanding::Active);
        resume_recovery(&mut world, found, &old).unwrap();
        world.await_key(found, group, "diary");
    }
}

#[test]
fn a_superseded_confirmation_that_an_earlier_release_left_unsent_is_refused() {
    assert_old_confirmation_is_refused(|world, phone, key| _ = replaced(world, phone, &key));
}

#[test]
fn a_voided_confirmation_that_an_earlier_release_left_unsent_is_refused() {
    assert_old_confirmation_is_refused(|world, _, key| {
        let found = world.add_device(Enrolment::Recover(key));
        world.await_accounts(&[found]);
    });
}

fn assert_old_confirmation_is_refused(meanwhile: fn(&mut World, Dev, RecoveryKey)) {
    let (mut world, laptop, _, key) = with_a_diary();
    let phone = linked(&mut world, laptop);
    replace(&mut world, laptop, &key).unwrap();
    let first = Rc::new(Cell::new(None));
    let seen = first.clone();
    kill_at(&mut world, laptop, move |request| {
        let Request::Submit { records, .. } = request else { return false };
        let lock = records.iter().filter_map(Mail::in_record).find(|mail| matches!(mail, Mail::Passed(..)));
        lock.is_some_and(|lock| seen.replace(lock.revocation().cloned()).is_none())
    });
    meanwhile(&mut world, phone, key);
    world.run_for(seconds(2));

    let first = first.take().unwrap();
    let endorsements = (0..3).map(|seat| world.signer(relay(seat)).sign(Endorses(first.hash()))).collect();
    let author = world.device(phone).membership().identity().clone();
    let (topic, record) =
        keys_mail(&author, &Mail::Confirmed(first, endorsements), &mut Rng::seed_from_u64(1));
    let is_refused = Rc::new(Cell::new(false));
    let seen = is_refused.clone();
    world.watch(move |packet| {
        let refusal = Refusal::BadCredential;
        let expected = ToDevice::Refused { topic, operation: Operation::Submit, refusal };
        seen.set(seen.get() || matches!(&packet.message, Message::ToDevice(said) if *said == expected));
    });
    world.act(phone, |core| core.with_membership(|_, host| host.post(topic, record.into())));
    world.run_until("it is refused", |_| is_refused.get());
}

#[test]
fn a_backup_does_not_revive_a_replacement_that_was_refused() {
    let (mut world, laptop, _, key) = with_a_diary();
    let (_, change) = replace(&mut world, laptop, &key).unwrap();
    kill_at(&mut world, laptop, |request| submits(request, |mail| matches!(mail, Mail::Revocation(_))));
    let backup = world.copy_device(laptop);
    world.kill(backup);
    let found = world.add_device(Enrolment::Recover(key));
    world.await_accounts(&[found]);
    world.start(laptop);
    assert!(world.await_outcome(laptop, change).is_err());
    lose(&mut world, laptop, found);
    world.start(backup);
    assert!(world.await_outcome(backup, change).is_err(), "the backup has revived it");
}

/// Returns a device that the old key has recovered, the lost one, and the key of the replacement that it never sent.
fn with_a_key_that_never_took_over() -> (World, Dev, Dev, RecoveryKey) {
    let (mut world, laptop, group, old) = with_a_diary();
    let (new, _) = replace(&mut world, laptop, &old).unwrap();
    kill_at(&mut world, laptop, |request| submits(request, |mail| matches!(mail, Mail::Revocation(_))));
    let found = world.add_device(Enrolment::Recover(old));
    world.await_key(found, group, "diary");
    world.await_accounts(&[found]);
    (world, found, laptop, new)
}

#[test]
fn a_key_that_never_took_over_is_refused_and_holds_up_no_sync() {
    let (mut world, found, laptop, new) = with_a_key_that_never_took_over();
    assert!(resume_recovery(&mut world, found, &new).is_err());
    world.isolate(found);
    let (lost, how) =
        (world.device_id(laptop), Revoking { keep: Vec::new(), recovery_key: Some(new.clone()) });
    let revocation = world.act(found, |core| {
        core.with_membership(|membership, host| membership.revoke_device_with(host, lost, &how))
    });
    let (_, replacement) = replace(&mut world, found, &new).unwrap();
    world.heal();
    for change in [revocation.unwrap(), replacement] {
        assert!(world.await_outcome(found, change).is_err());
    }
    world.await_accounts(&[found]);
}

/// The laptop has its lock's endorsements, and has not sent them. The keys are the old and the new.
fn with_an_unsent_lock() -> (World, Dev, GroupId, [RecoveryKey; 2], ChangeId) {
    let (mut world, laptop, group, old) = with_a_diary();
    let (new, change) = replace(&mut world, laptop, &old).unwrap();
    kill_at(&mut world, laptop, is_lock);
    (world, laptop, group, [old, new], change)
}

/// The recovered device exits as soon as it has synced, and the laptop goes on. Returns whether that device was told
/// that it is in, which must then be the end of the replacement.
fn assert_one_wins(world: &mut World, found: Dev, laptop: Dev, change: ChangeId) -> bool {
    let standing = |world: &World| world.device(found).membership().standing();
    world.run_until("it is turned down or settled", |world| {
        standing(world).is_turned_down() || world.device(found).membership().is_account_settled()
    });
    let is_in = standing(world) == DeviceStanding::Active;
    world.kill(found);
    world.stop_tampering();
    world.start(laptop);
    assert_eq!(world.await_outcome(laptop, change).is_err(), is_in, "the replacement's outcome");
    world.start(found);
    world.run_for(seconds(20));
    assert_eq!(standing(world) == DeviceStanding::Active, is_in, "the recovered device's standing");
    is_in
}

#[test]
fn a_lock_that_is_sent_late_disowns_no_device_that_was_recovered_meanwhile() {
    for down in [5..5, 4..5, 3..5] {
        let (mut world, laptop, group, [old, _], change) = with_an_unsent_lock();
        down.for_each(|seat| world.kill(relay(seat)));
        let found = world.add_device(Enrolment::Recover(old.clone()));
        assert!(assert_one_wins(&mut world, found, laptop, change));
        world.await_key(found, group, "diary");
        let next = replaced(&mut world, laptop, &old);
        assert_opens(&mut world, next, group);
    }
}

#[test]
fn a_lock_that_is_sent_during_a_recovery_ends_that_or_the_replacement() {
    let mut winners = BTreeSet::new();
    for head_start in (0..2400).step_by(150) {
        let (mut world, laptop, group, [old, new], change) = with_an_unsent_lock();
        let found = world.add_device(Enrolment::Recover(old.clone()));
        world.run_for(ms(head_start));
        world.start(laptop);
        let is_in = assert_one_wins(&mut world, found, laptop, change);
        winners.insert(is_in);
        assert_opens(&mut world, if is_in { old } else { new }, group);
    }
    assert_eq!(winners.len(), 2);
}

/// The device reads a directory without the replacement, and gets no news of it unasked.
#[test]
fn a_recovery_does_not_miss_a_replacement_that_overtakes_its_packages() {
    let (mut world, laptop, _, old) = with_a_diary();
    let found = world.add_device(Enrolment::Recover(old.clone()));
    let (has_lock, keys) = (Rc::new(Cell::new(false)), Topic::Keys(old.user()));
    let seen = has_lock.clone();
    world.tamper(move |packet| match &packet.message {
        Message::ToRelay(ToRelay::Request(request))
            if packet.from == laptop.into() && (seen.get() || is_lock(request)) =>
        {
            seen.set(true);
            Fate::Drop
        }
        Message::ToRelay(ToRelay::Request(Request::Submit { topic, .. }))
            if packet.from == found.into() && *topic == keys && !seen.get() =>
        {
            Fate::Drop
        }
        Message::ToDevice(ToDevice::Run { run, .. })
            if packet.to == found.into()
                && run
                    .records
                    .iter()
                    .any(|record| matches!(Mail::in_record(record), Some(Mail::Revocation(_)))) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    world.run_for(seconds(1));
    let (_, change) = replace(&mut world, laptop, &old).unwrap();
    world.run_until("the laptop has its lock", |_| has_lock.get());
    world.kill(laptop);
    assert!(assert_one_wins(&mut world, found, laptop, change));
}

#[test]
fn a_replacement_commits_wherever_the_voiding_of_an_earlier_one_was_cut_short() {
    for steps_sent in 0..3 {
        let (mut world, laptop, group, [old, _], first) = with_an_unsent_lock();
        let (found, seen) = (world.add_device(Enrolment::Recover(old.clone())), Cell::new(0));
        kill_at(&mut world, found, move |request| {
            submits(request, |mail| matches!(mail, Mail::Passed(..)))
                && seen.replace(seen.get() + 1) == steps_sent
        });
        let other = world.add_device(Enrolment::Recover(old.clone()));
        let new = replaced(&mut world, other, &old);
        [laptop, found].into_iter().for_each(|device| world.start(device));
        assert!(world.await_outcome(laptop, first).is_err());
        world.settle();
        assert_eq!(world.device(found).membership().standing(), DeviceStanding::Active);
        assert_opens(&mut world, new, group);
    }
}

#[test]
fn a_key_that_never_took_over_is_refused_while_another_replacement_is_locked() {
    let (mut world, laptop, _, old) = with_a_diary();
    let phone = linked(&mut world, laptop);
    let (never, _) = replace(&mut world, laptop, &old).unwrap();
    kill_at(&mut world, laptop, |request| submits(request, |mail| matches!(mail, Mail::Revocation(_))));
    replace(&mut world, phone, &old).unwrap();
    let has_lock = Rc::new(Cell::new(false));
    let seen = has_lock.clone();
    world.tamper(move |packet| {
        match &mut packet.message {
            Message::ToRelay(ToRelay::Request(request)) if is_lock(request) => seen.set(true),
            Message::ToDevice(ToDevice::Directory(listing)) if seen.get() => listing.endorsements.clear(),
            _ => {}
        }
        Fate::Deliver
    });
    world.allow_idle_tamper();
    world.run_until("it is locked", |_| has_lock.get());
    assert!(resume_recovery(&mut world, phone, &never).is_err());
}

#[test]
fn a_revocation_that_an_earlier_release_sent_with_such_a_key_holds_up_no_sync() {
    let (mut world, rng) = (World::new(1), &mut Rng::seed_from_u64(1));
    let first = Identity::of_user(SecretKey::generate(&mut rng.clone()));
    let laptop = world.add_device(Enrolment::NewUser(RecoveryKey::generate(rng)));
    world.await_accounts(&[laptop]);
    let never = first.certify(SecretKey::generate(rng), LinkKind::RecoveryKey);
    let revocation = Revocation::sign(&never, DeviceId([1; 32]), Vec::new());
    let (awaited, author) = (revocation.hash(), world.device(laptop).membership().identity().clone());
    let (topic, record) = keys_mail(&author, &Mail::Revocation(revocation), rng);
    world.act(laptop, |core| {
        core.with_membership(|_, host| {
            host.rows_mut().put([b"B", &encode(&awaited)[..]].concat(), &None::<ChangeId>);
            host.post(topic, record.into());
        })
    });
    world.run_for(seconds(2));
    world.restart(laptop);
    world.await_accounts(&[laptop]);
}

#[test]
fn a_key_that_never_took_over_is_refused_while_a_group_waits_for_a_member() {
    let (mut world, laptop, _, old) = with_a_diary();
    let [bob] = world.add_users();
    world.group_of(bob, &[laptop]);
    world.kill(bob);
    let (new, _) = replace(&mut world, laptop, &old).unwrap();
    kill_at(&mut world, laptop, |request| submits(request, |mail| matches!(mail, Mail::Revocation(_))));
    let found = world.add_device(Enrolment::Recover(old));
    world.run_for(seconds(10));
    assert!(resume_recovery(&mut world, found, &new).is_err());
}

#[test]
fn neither_a_second_replacement_nor_a_restart_hides_a_void_that_lacks_a_fourth_relay() {
    let (mut world, laptop, _, [old, _], change) = with_an_unsent_lock();
    world.kill(relay(4));
    world.tamper(|packet| {
        if let Message::ToDevice(ToDevice::Directory(listing)) = &mut packet.message {
            listing.endorsements.retain(|by| by.relay != relay(3));
        }
        Fate::Deliver
    });
    let found = world.add_device(Enrolment::Recover(old.clone()));
    world.run_for(seconds(10));
    replace(&mut world, found, &old).unwrap();
    for _ in 0..2 {
        let is_synced = |world: &mut World| world.device(found).membership().is_account_settled();
        assert!(!world.run_within(seconds(30), is_synced), "the late lock could still disown it");
        world.restart(found);
    }
    world.stop_tampering();
    assert!(assert_one_wins(&mut world, found, laptop, change));
}

#[test]
fn a_replacement_ends_while_relays_take_no_invitation() {
    let (mut world, laptop, _, old) = with_a_diary();
    world.tamper(|packet| match packet.message {
        Message::ToRelay(ToRelay::Request(Request::Submit { topic: Topic::Inbox(_), .. })) => Fate::Drop,
        _ => Fate::Deliver,
    });
    replaced(&mut world, laptop, &old);
}

#[test]
fn a_void_is_finished_after_relays_have_lost_the_replacement_that_it_is_for() {
    for steps_sent in 0..2 {
        let (mut world, laptop, group, old) = with_a_diary();
        world.settle();
        let restore = back_up(&mut world);
        replace(&mut world, laptop, &old).unwrap();
        kill_at(&mut world, laptop, is_lock);
        let (found, seen) = (world.add_device(Enrolment::Recover(old.clone())), Cell::new(0));
        kill_at(&mut world, found, move |request| {
            submits(request, |mail| matches!(mail, Mail::Passed(..)))
                && seen.replace(seen.get() + 1) == steps_sent
        });
        restore(&mut world);
        world.start(found);
        world.await_accounts(&[found]);
        let new = replaced(&mut world, found, &old);
        assert_opens(&mut world, new, group);
    }
}
