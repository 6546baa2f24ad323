//! A device that its user keeps stays, or gets its seats back, in any order of events.

use rand::SeedableRng;
use tessellate_device::membership::{
    Asked, Committed, DeviceStanding, Enrolment, Host, RecoveryKey, Refused, Revoking,
};
use tessellate_group::{BASE_RULES, MAX_SEATS_PER_USER, Mail, RULES_VERSION, Revocation};
use tessellate_sim::{Dev, Fate, Message, Place, Setup, World, keys_mail, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::{Features, Rng, Topic};

use crate::devices::revoke_with;
use crate::pardons::revoked;
use crate::recovery_keys::replaced;
use crate::revoking::{is_seated, linked};
use crate::seats::identity;
use crate::support::{Membership, seconds};

pub fn keeping(world: &World, kept: &[Dev], key: Option<&RecoveryKey>) -> Revoking {
    Revoking { keep: kept.iter().map(|kept| world.device_id(*kept)).collect(), recovery_key: key.cloned() }
}

pub fn revoke_keeping(
    world: &mut World,
    [revoker, lost]: [Dev; 2],
    kept: &[Dev],
    key: Option<&RecoveryKey>,
) -> Result<Committed, Refused> {
    let change = revoke_with(world, revoker, lost, &keeping(world, kept, key));
    world.await_outcome(revoker, change)
}

#[test]
fn a_device_that_each_of_two_revocations_spares_stays() {
    for (is_linked_between, is_second_offline) in [(false, false), (false, true), (true, false)] {
        let mut world = World::new(1);
        let [laptop] = world.add_users();
        let group = world.group_of(laptop, &[]);
        let [phone, desktop] = [(); 2].map(|()| linked(&mut world, laptop));
        let early = (!is_linked_between).then(|| linked(&mut world, phone));
        world.destroy(laptop);
        if is_second_offline {
            world.isolate(desktop);
        }
        revoke_keeping(&mut world, [phone, laptop], &[desktop], None).unwrap();
        let tablet = early.unwrap_or_else(|| linked(&mut world, phone));
        let how = keeping(&world, &[tablet], None);
        let second = revoke_with(&mut world, desktop, laptop, &how);
        world.heal();
        world.await_outcome(desktop, second).unwrap();
        world.run_for(seconds(5));
        let seated = [laptop, phone, tablet].map(|device| is_seated(&mut world, desktop, group, device));
        assert_eq!(seated, [false, false, true], "only the tablet was kept");
        assert_eq!(world.device(tablet).membership().standing(), DeviceStanding::Active);
        assert_eq!(world.device(phone).membership().standing(), DeviceStanding::Revoked);
    }
}

#[test]
fn a_revocation_that_cannot_keep_a_named_device_says_so_and_still_revokes() {
    let mut world = World::new(1);
    let (desktop, key) = world.add_user();
    let group = world.group_of(desktop, &[]);
    let [laptop, phone] = [(); 2].map(|()| linked(&mut world, desktop));
    revoked(&mut world, desktop, laptop);
    let outcome = revoke_keeping(&mut world, [desktop, phone], &[laptop], Some(&key));
    assert!(outcome.is_err_and(|why| why.0.contains("could not be kept")), "it passed for done");
    assert!(!is_seated(&mut world, desktop, group, phone));
}

#[test]
fn a_pardon_works_after_the_recovery_key_was_replaced() {
    let mut world = World::new(1);
    let (laptop, key) = world.add_user();
    let group = world.group_of(laptop, &[]);
    let stolen = linked(&mut world, laptop);
    revoked(&mut world, stolen, laptop);
    world.destroy(stolen);
    let found = world.add_device(Enrolment::Recover(key.clone()));
    world.await_accounts(&[found]);
    let key = replaced(&mut world, found, &key);
    assert!(world.device(laptop).membership().is_revoked());
    revoke_keeping(&mut world, [found, stolen], &[laptop], Some(&key)).unwrap();
    world.run_for(seconds(20));
    assert!(world.is_member(laptop, group), "the laptop stays out");
}

#[test]
fn a_pardoned_device_gets_its_seats_back_though_it_was_off_or_had_cleared_the_group() {
    for is_off in [true, false] {
        let mut world = World::new(1);
        let (desktop, key) = world.add_user();
        let groups = world.closed_groups(desktop, 3);
        let [laptop, stolen] = [(); 2].map(|()| linked(&mut world, desktop));
        if is_off {
            world.kill(laptop);
        }
        revoked(&mut world, stolen, laptop);
        world.destroy(stolen);
        world.run_for(seconds(3));
        if !is_off {
            groups.iter().for_each(|group| world.act(laptop, |core| core.clear_group(*group)).unwrap());
            world.run_for(seconds(1));
            world.kill(laptop);
        }
        revoke_keeping(&mut world, [desktop, stolen], &[laptop], Some(&key)).unwrap();
        world.start(laptop);
        world.run_for(seconds(20));
        assert!(groups.iter().all(|group| world.is_member(laptop, *group)), "the laptop stays out");
    }
}

#[test]
fn a_device_gets_its_seats_back_at_each_pardon() {
    let mut world = World::new(1);
    let (laptop, key) = world.add_user();
    let [bob] = world.add_users();
    let group = world.group_of(bob, &[laptop]);
    world.close(laptop, group);
    for _ in 0..5 {
        let stolen = linked(&mut world, laptop);
        revoked(&mut world, stolen, laptop);
        world.destroy(stolen);
        world.run_for(seconds(60));
        revoke_keeping(&mut world, [laptop, stolen], &[], Some(&key)).unwrap();
        world.run_for(seconds(20));
        assert!(world.is_member(laptop, group), "the laptop stays out");
    }
}

#[test]
fn a_thiefs_link_codes_do_not_keep_the_recovery_key_out() {
    [BASE_RULES, RULES_VERSION].into_iter().for_each(|rules| recover_after_many_codes(World::new(1), rules));
}

/// A known issue: the rules before version 5 make no exception for it.
#[test]
#[should_panic(expected = "the recovery key is locked out")]
fn nor_do_they_before_the_operators_have_turned_on_newer_rules() {
    recover_after_many_codes(World::with(Setup { features: Features::NONE, ..Setup::new(1) }), RULES_VERSION);
}

fn recover_after_many_codes(mut world: World, thiefs_rules: u16) {
    let (stolen, key) = world.add_user();
    world.await_accounts(&[stolen]);
    world.install_release(stolen, thiefs_rules);
    let group = world.group_of(stolen, &[]);
    world.save(stolen, group, "diary");
    for _ in 0..MAX_SEATS_PER_USER {
        world.act(stolen, |core| core.with_membership(|groups, host| groups.link_device(host))).unwrap();
    }
    world.run_for(seconds(10));
    let unseated = world.device(stolen).membership().changes().filter(|info| info.asked == Asked::LinkDevice);
    assert_eq!(unseated.count(), 2, "the codes that got no seat are reported");
    world.destroy(stolen);
    let found = world.add_device(Enrolment::Recover(key.clone()));
    world.run_for(seconds(20));
    assert!(world.is_member(found, group), "the recovery key is locked out");
    let key = replaced(&mut world, found, &key);
    world.destroy(found);
    let found = world.add_device(Enrolment::Recover(key));
    world.await_key(found, group, "diary");
}

#[test]
fn a_kept_device_outlasts_what_its_pardon_restates() {
    let mut world = World::new(1);
    let (oldest, key) = world.add_user();
    let [laptop, stolen, desktop] = [(); 3].map(|()| linked(&mut world, oldest));
    let tablet = linked(&mut world, laptop);
    revoke_keeping(&mut world, [desktop, oldest], &[laptop, stolen], Some(&key)).unwrap();
    let watch = linked(&mut world, tablet);
    revoke_keeping(&mut world, [stolen, oldest], &[desktop], None).unwrap();
    revoke_keeping(&mut world, [desktop, stolen], &[watch], Some(&key)).unwrap();
    world.run_for(seconds(5));
    let is_revoked = |device| crate::one_user::is_listed_as_revoked(&world, desktop, world.device_id(device));
    assert_eq!([laptop, tablet, watch].map(is_revoked), [true, true, false]);
}

#[test]
fn a_pardoned_device_links_one_that_reads_of_the_theft_before_the_pardon() {
    let mut world = World::new(1);
    let (laptop, key) = world.add_user();
    let stolen = linked(&mut world, laptop);
    revoked(&mut world, stolen, laptop);
    // Its log is read last.
    world.prefer_relay(laptop, relay(4));
    world.restart(laptop);
    world.run_for(seconds(5));
    revoke_keeping(&mut world, [laptop, stolen], &[], Some(&key)).unwrap();
    let code = crate::devices::make_code(&mut world, laptop);
    world.tamper(|packet| {
        if let Message::ToDevice(ToDevice::Page { topic: Topic::Keys(_), runs, more }) = &mut packet.message {
            runs.truncate(1);
            runs.iter_mut().for_each(|run| (run.records, *more) = (run.records.split_at(1).0, true));
        }
        Fate::Deliver
    });
    let tablet = world.add_device(Enrolment::Link(code));
    world.run_for(seconds(20));
    assert_eq!(world.device(tablet).membership().standing(), DeviceStanding::Active);
}

#[test]
fn a_device_stays_though_a_second_revoker_knows_neither_it_nor_the_first_revocation() {
    for has_key in [false, true] {
        let mut world = World::new(1);
        let (desktop, key) = world.add_user();
        let group = world.group_of(desktop, &[]);
        let laptop = linked(&mut world, desktop);
        let phone = linked(&mut world, laptop);
        let tablet = linked(&mut world, phone);
        world.isolate(tablet);
        let watch = linked(&mut world, phone);
        world.assert_members(group, &[desktop, watch]);
        world.destroy(laptop);
        // It spares the phone, which leads to it, and so the watch.
        let second = revoke_with(&mut world, tablet, laptop, &Revoking::default());
        let how = keeping(&world, &[tablet, watch], has_key.then_some(&key));
        world.isolate(desktop);
        let first = revoke_with(&mut world, desktop, laptop, &how);
        world.run_for(seconds(1));
        // That loses the recovery key.
        world.restart(desktop);
        world.heal();
        world.isolate(tablet);
        world.await_outcome(desktop, first).unwrap();
        world.heal();
        world.await_outcome(tablet, second).unwrap();
        world.run_for(seconds(5));
        let seated =
            [laptop, phone, tablet, watch].map(|device| is_seated(&mut world, desktop, group, device));
        assert_eq!(seated, [false, false, true, true], "with the recovery key: {has_key}");
        assert_eq!(world.device(watch).membership().standing(), DeviceStanding::Active);
        assert_eq!(world.device(phone).membership().standing(), DeviceStanding::Revoked);
    }
}

/// The first list names only the kept devices, as release 0.6 made it. The tablet has not heard of the watch.
fn revoke_after_release_0_6(in_reach: usize, have_they_heard: bool) {
    let mut world = World::new(1);
    let [desktop] = world.add_users();
    let laptop = linked(&mut world, desktop);
    let phone = linked(&mut world, laptop);
    let tablet = linked(&mut world, phone);
    let side: Vec<Place> = (0..in_reach).map(|seat| relay(seat).into()).chain([tablet.into()]).collect();
    world.partition(if have_they_heard { &side[in_reach..] } else { &side });
    let watch = linked(&mut world, phone);
    [laptop, phone].into_iter().for_each(|device| world.destroy(device));
    let second = revoke_with(&mut world, tablet, laptop, &Revoking::default());
    let (signer, kept) = (identity(&world, desktop), [tablet, watch].map(|device| world.device_id(device)));
    let first = Mail::Revocation(Revocation::sign(&signer, world.device_id(laptop), kept.into()));
    let (topic, record) = keys_mail(&signer, &first, &mut Rng::seed_from_u64(1));
    world.act(desktop, |core| core.with_membership(|_, host| host.post(topic, record.into())));
    world.run_for(seconds(5));
    world.heal();
    world.partition(&side);
    world.run_until("it knows of a revocation", |world| {
        crate::one_user::is_listed_as_revoked(world, tablet, world.device_id(laptop))
    });
    world.run_for(seconds(5));
    world.heal();
    world.await_outcome(tablet, second).unwrap();
    world.run_for(seconds(10));
    assert_eq!(world.device(watch).membership().standing(), DeviceStanding::Active, "the watch has fallen");
}

#[test]
fn so_does_one_that_release_0_6_has_kept() {
    [5, 2].into_iter().for_each(|in_reach| revoke_after_release_0_6(in_reach, true));
}

/// A known issue: no list can name a device that its signer has had no way to hear of.
#[test]
#[should_panic(expected = "the watch has fallen")]
fn so_does_one_of_which_the_relays_in_reach_have_not_heard() {
    revoke_after_release_0_6(2, false);
}

#[test]
fn a_pardon_brings_back_a_device_that_fell_only_with_the_pardoned_one() {
    for is_named in [false, true] {
        let mut world = World::new(1);
        let (desktop, key) = world.add_user();
        let group = world.group_of(desktop, &[]);
        let [laptop, stolen] = [(); 2].map(|()| linked(&mut world, desktop));
        let phone = linked(&mut world, laptop);
        let tablet = linked(&mut world, phone);
        world.assert_members(group, &[desktop, laptop, phone, tablet, stolen]);
        revoke_keeping(&mut world, [stolen, laptop], &[tablet], None).unwrap();
        if is_named {
            revoke_keeping(&mut world, [stolen, phone], &[tablet], None).unwrap();
        }
        world.run_for(seconds(5));
        revoke_keeping(&mut world, [desktop, stolen], &[laptop], Some(&key)).unwrap();
        world.run_for(seconds(30));
        let seated = [laptop, phone, tablet].map(|device| is_seated(&mut world, desktop, group, device));
        assert_eq!(seated, [true, !is_named, true], "the phone was revoked by name: {is_named}");
    }
}
