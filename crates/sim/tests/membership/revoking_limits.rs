//! Neither quotas nor a great many groups keep a revocation from ending.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use rand::SeedableRng;
use tessellate_device::membership::Enrolment;
use tessellate_group::Mail;
use tessellate_sim::{Dev, Fate, Message, Setup, World, keys_mail, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::log::Records;
use tessellate_wire::{DeviceId, GroupId, Refusal, Rng, Topic};

use crate::devices::revoke;
use crate::keeping::revoke_keeping;
use crate::revoking::{is_seated, linked};
use crate::support::seconds;

/// Writes to its user's directory at each relay in turn, until that one refuses it for quota.
pub fn use_up_quota(world: &mut World, thief: Dev) {
    let refusers = Rc::new(RefCell::new(BTreeSet::new()));
    let noted = refusers.clone();
    world.watch(move |packet| {
        if let Message::ToDevice(ToDevice::Refused { refusal: Refusal::Quota(_), .. }) = packet.message {
            noted.borrow_mut().extend(packet.from.relay());
        }
    });
    let (identity, rng) = (world.device(thief).membership().identity().clone(), &mut Rng::seed_from_u64(1));
    let junk = Mail::InvitationWithout(GroupId([0; 32]), vec![DeviceId([0; 32]); 1500]);
    for seat in 0..5 {
        world.prefer_relay(thief, relay(seat));
        world.restart(thief);
        world.run_for(seconds(3));
        // A record that is still waiting to leave gives way to the next, so a far relay takes more tries.
        for _ in (0..50).take_while(|_| !refusers.borrow().contains(&relay(seat))) {
            let (topic, record) = keys_mail(&identity, &junk, rng);
            let request =
                Request::Submit { topic, records: Records::one(&record), resend: true, frees: None };
            world.act(thief, |core| {
                core.with_membership(|_, host| tessellate_device::membership::Host::send(host, request))
            });
            world.run_for(seconds(1));
        }
        assert!(refusers.borrow().contains(&relay(seat)), "relay {seat} takes more");
    }
}

#[test]
fn a_thief_who_uses_up_the_users_quota_is_revoked_all_the_same() {
    for is_by_recovery in [false, true] {
        let mut setup = Setup::new(1);
        setup.limits.user_bytes_per_month = 100_000;
        let mut world = World::with(setup);
        let (lost, key) = world.add_user();
        let [bob] = world.add_users();
        let sibling = (!is_by_recovery).then(|| linked(&mut world, lost));
        let group = world.group_of(lost, &[bob]);
        world.run_for(seconds(5));
        use_up_quota(&mut world, lost);
        world.kill(lost);

        let kept = sibling.unwrap_or_else(|| world.add_device(Enrolment::Recover(key)));
        world.run_until("it is in the group", |world| world.is_member(kept, group));
        let change = revoke(&mut world, kept, lost);
        world.await_outcome(kept, change).unwrap();
        assert!(!is_seated(&mut world, kept, group, lost));

        // A revocation that changes nothing is no way round the quota.
        let code =
            world.act(kept, |core| core.with_membership(|groups, host| groups.link_device(host))).unwrap();
        let cancel = world
            .act(kept, |core| core.with_membership(|groups, host| groups.revoke_device(host, code.id())));
        assert!(world.await_outcome(kept, cancel.unwrap()).unwrap_err().0.contains("month"));
    }
}

#[test]
fn a_revocation_starts_in_a_few_groups_at_a_time_and_stuck_ones_make_way() {
    let mut world = World::new(1);
    let [kept] = world.add_users();
    let lost = linked(&mut world, kept);
    world.kill(lost);
    let create =
        |_| world.act(kept, |core| core.with_membership(|groups, host| groups.create_group(host, "")));
    let created: Vec<_> = (0..300).map(create).map(Result::unwrap).collect();
    created.iter().for_each(|(_, change)| _ = world.await_outcome(kept, *change).unwrap());
    world.run_for(seconds(10));
    let count_seats =
        |world: &mut World| created.iter().filter(|(group, _)| is_seated(world, kept, *group, lost)).count();
    assert_eq!(count_seats(&mut world), 300);

    // The first 256 groups to be asked get no answer. Without a confirmation, relays leave the rest to the device for now.
    let (mut stuck, asked) = (BTreeSet::new(), Rc::new(RefCell::new(BTreeSet::new())));
    let noted = asked.clone();
    world.tamper(move |packet| {
        let Message::ToRelay(ToRelay::Request(request)) = &packet.message else { return Fate::Deliver };
        if let Request::Submit { topic: Topic::Intents(group), .. } = request {
            noted.borrow_mut().insert(*group);
            stuck.extend(Some(*group).filter(|_| stuck.len() < 256));
        }
        let is_stuck = request.topic().group().is_some_and(|group| stuck.contains(&group));
        match is_stuck || matches!(request, Request::Lookup { .. }) {
            true => Fate::Drop,
            false => Fate::Deliver,
        }
    });
    let change = revoke(&mut world, kept, lost);
    world.run_for(seconds(3));
    assert_eq!((asked.borrow().len(), count_seats(&mut world)), (256, 300), "the others wait");
    world.run_for(seconds(5));
    assert_eq!((asked.borrow().len(), count_seats(&mut world)), (300, 256), "but not for long");

    world.stop_tampering();
    world.restart(kept);
    world.await_outcome(kept, change).unwrap();
    assert_eq!(count_seats(&mut world), 0);
}

/// Each device has linked the next.
fn chain_with_a_small_quota() -> (World, [Dev; 4]) {
    let mut setup = Setup::new(1);
    setup.limits.user_bytes_per_month = 100_000;
    let mut world = World::with(setup);
    let [mut last] = world.add_users();
    let chain = [(); 4].map(|()| {
        last = linked(&mut world, last);
        last
    });
    (world, chain)
}

#[test]
fn a_device_is_renamed_past_the_users_quota() {
    let (mut world, [desktop, thief, _, tablet]) = chain_with_a_small_quota();
    use_up_quota(&mut world, thief);
    world
        .act(tablet, |core| core.with_membership(|groups, host| groups.rename_device(host, "Mine")))
        .unwrap();
    world.run_for(seconds(5));
    let devices = world.device(desktop).membership().devices();
    assert!(devices.iter().any(|info| info.name == "Mine"), "no other device sees the name");
}

#[test]
fn a_device_whose_linker_is_revoked_already_is_kept_past_the_users_quota() {
    let (mut world, [desktop, thief, phone, tablet]) = chain_with_a_small_quota();
    revoke_keeping(&mut world, [desktop, phone], &[tablet], None).unwrap();
    use_up_quota(&mut world, thief);
    revoke_keeping(&mut world, [desktop, thief], &[tablet], None).unwrap();
    world.run_for(seconds(5));
    let are_revoked = [thief, phone, tablet].map(|device| world.device(device).membership().is_revoked());
    assert_eq!(are_revoked, [true, true, false]);
}
