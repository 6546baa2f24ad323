//! Two devices of one user revoke each other.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use rand::SeedableRng;
use tessellate_device::membership::{Enrolment, Revoking};
use tessellate_group::{Action, KeyPackage, Revocation};
use tessellate_sim::{Dev, Fate, Message, Packet, World, ms, relay};
use tessellate_wire::device::{Operation, Request, ToDevice, ToRelay};
use tessellate_wire::{GroupId, Refusal, Rng, Topic};

use crate::devices::{revoke, revoke_with};
use crate::revoking::is_seated;
use crate::seats::{identity, submit};
use crate::support::{Membership, seconds};

/// Loses those of the devices' requests that are about such topics.
fn drop_requests(world: &mut World, devices: Vec<Dev>, is_lost: fn(Topic) -> bool) {
    world.tamper(move |packet| match &packet.message {
        Message::ToRelay(ToRelay::Request(request))
            if devices.iter().any(|device| packet.from == (*device).into()) && is_lost(request.topic()) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
}

/// Neither revocation is confirmed, which would have settled the dispute.
fn revoke_each_other(world: &mut World, rivals: [Dev; 2]) {
    let until = Rc::new(Cell::new(true));
    let is_crossing = until.clone();
    world.tamper(move |packet| match packet.message {
        Message::ToRelay(ToRelay::Request(Request::Lookup { .. })) if is_crossing.get() => Fate::Drop,
        _ => Fate::Deliver,
    });
    revoke(world, rivals[0], rivals[1]);
    revoke(world, rivals[1], rivals[0]);
    world.run_until("both are revoked", |world| {
        rivals.iter().all(|rival| world.device(*rival).membership().is_revoked())
    });
    until.set(false);
}

/// Far apart, so that their revocations cross.
fn part(world: &mut World, rivals: [Dev; 2]) {
    world.prefer_relay(rivals[0], relay(0));
    world.prefer_relay(rivals[1], relay(4));
    world.run_for(seconds(20));
}

/// A group of Bob's, with the first two devices, which are one user's.
fn shared_group(world: &mut World) -> ([Dev; 3], GroupId) {
    let [lost, bob] = world.add_users();
    let kept = world.link_device(lost);
    let group = world.group_of(bob, &[lost]);
    world.assert_members(group, &[lost, kept, bob]);
    world.run_for(seconds(1));
    ([lost, kept, bob], group)
}

#[test]
fn a_device_that_was_seated_by_one_of_two_that_revoke_each_other_finds_its_group() {
    let mut world = World::new(1);
    let (first, key) = world.add_user();
    let [bob] = world.add_users();
    let rivals = [first, world.link_device(first)];
    world.await_accounts(&rivals);
    // They are switched off before they have heard of the group.
    let linked = rivals.map(|rival| world.link_device(rival));
    world.await_accounts(&linked);
    linked.into_iter().for_each(|device| world.kill(device));
    let group = world.group_of(bob, &[first]);
    world.assert_members(group, &[rivals[0], rivals[1], bob]);
    world.save(bob, group, "old");
    part(&mut world, rivals);

    revoke_each_other(&mut world, rivals);
    world.run_for(seconds(10));
    world.settle();
    assert!(linked.iter().all(|device| world.device(*device).membership().is_revoked()));
    world.assert_members(group, &[rivals[0], rivals[1], linked[0], linked[1], bob]);
    linked.into_iter().for_each(|device| world.await_key(device, group, "old"));
    world.run_until("relays have brought both revocations", |world| world.members(group) == [bob]);

    // None of them hears of a new group.
    let during = world.group_of(bob, &[]);
    world.commit(bob, during, world.adding(&[first]));
    world.run_for(seconds(30));
    assert!(rivals.iter().chain(&linked).all(|device| world.group(*device, during).is_none()));

    // The recovery key ends it, and with it the invitations for what the lost device linked.
    let found = world.add_device(Enrolment::Recover(key.clone()));
    world.await_accounts(&[found]);
    let keep = vec![world.device_id(rivals[0])];
    let change = revoke_with(&mut world, found, rivals[1], &Revoking { keep, recovery_key: Some(key) });
    world.await_outcome(found, change).unwrap();
    world.run_for(seconds(2));
    assert!(world.group(rivals[0], during).is_some(), "a device that is trusted again reads on at once");
    let later = world.group_of(bob, &[found]);
    world.run_for(seconds(30));
    assert!(world.group(linked[1], later).is_none());
}

#[test]
fn a_revoked_device_that_prevailed_in_a_group_seats_no_device_there() {
    let mut world = World::new(1);
    let ([lost, kept, bob], group) = shared_group(&mut world);
    part(&mut world, [lost, kept]);

    // Both revocations reach the directory, and only one the group.
    drop_requests(&mut world, vec![kept], |topic| topic.group().is_some());
    // It links a device before it learns that it is revoked.
    let code = world.act(lost, |core| core.with_membership(|membership, host| membership.link_device(host)));
    revoke_each_other(&mut world, [kept, lost]);
    world.run_until("it has prevailed", |world| !world.members(group).contains(&kept));
    world.stop_tampering();
    assert!(world.device(lost).membership().is_revoked() && world.is_member(lost, group));

    assert!(world.try_link_device(lost).is_err());
    let planted = world.add_device(Enrolment::Link(code.unwrap()));
    // Relays take its seat after 20 s. Until then only the directory stands in the way.
    let (thief, stowaway) = (identity(&world, lost), identity(&world, planted));
    let package = KeyPackage::unpublished(&stowaway, &mut Rng::seed_from_u64(1));
    submit(&mut world, lost, &thief, group, Action::AddDevice(package));
    world.act(planted, |core| core.with_membership(|groups, host| groups.sync(host, group)));
    let epoch = world.epoch(bob, group);
    assert!(!world.run_within(seconds(15), |world| is_seated(world, bob, group, planted)));
    assert!(world.is_member(lost, group) && world.epoch(bob, group) > epoch, "the request was never decided");
    assert!(!world.run_within(seconds(45), |world| is_seated(world, bob, group, planted)));
    world.settle();
    assert_eq!(world.members(group), [bob]);
    assert!(world.group(planted, group).is_none_or(|info| info.epoch == 0), "it never had a seat");
}

#[test]
fn two_devices_that_revoke_each_other_both_lose_their_seats() {
    let mut world = World::new(1);
    let ([first, second, bob], group) = shared_group(&mut world);
    part(&mut world, [first, second]);
    revoke_each_other(&mut world, [first, second]);
    world.run_for(seconds(30));
    assert_eq!([first, second].map(|rival| is_seated(&mut world, bob, group, rival)), [false; 2]);
}

#[test]
fn a_revocation_that_relays_refuse_reaches_no_group() {
    let mut world = World::new(1);
    let ([lost, kept, bob], group) = shared_group(&mut world);

    // The first revocation reaches only the directory, so the group would take the second.
    world.isolate(lost);
    drop_requests(&mut world, vec![kept], |topic| topic.group().is_some());
    revoke(&mut world, kept, lost);
    world.run_for(seconds(2));
    world.kill(kept);
    world.stop_tampering();
    let code = world.act(lost, |core| core.with_membership(|membership, host| membership.link_device(host)));
    let revenge = revoke(&mut world, lost, kept);
    world.heal();
    assert!(world.await_outcome(lost, revenge).is_err());
    let planted = world.add_device(Enrolment::Link(code.unwrap()));
    world.run_for(seconds(20));

    world.settle();
    assert_eq!(world.members(group), [bob, kept]);
    assert!(world.group(planted, group).is_none());
}

#[test]
fn two_devices_that_are_seated_as_they_revoke_each_other_find_the_group_and_both_lose_it() {
    let mut world = World::new(1);
    let [first, bob] = world.add_users();
    let rivals = [first, world.link_device(first)];
    let group = world.group_of(bob, &[]);
    part(&mut world, rivals);

    drop_requests(&mut world, rivals.to_vec(), |topic| matches!(topic, Topic::Inbox(_)));
    world.commit(bob, group, world.adding(&[first]));
    revoke_each_other(&mut world, rivals);
    world.run_for(seconds(2));
    world.stop_tampering();
    assert!(rivals.iter().all(|rival| world.device(*rival).membership().is_revoked()));
    assert!(rivals.iter().all(|rival| world.group(*rival, group).is_none()));

    world.run_for(seconds(30));
    world.settle();
    assert!(rivals.iter().all(|rival| world.group(*rival, group).is_some()));
    assert_eq!(world.members(group), [bob]);
}

#[test]
fn one_relay_cannot_stop_a_revocation_by_refusing_it() {
    [Refusal::BadCredential, Refusal::Quota("none".into())].into_iter().for_each(revoke_at_a_relay_that_says);
}

fn revoke_at_a_relay_that_says(refusal: Refusal) {
    let mut world = World::new(1);
    let ([lost, kept, bob], group) = shared_group(&mut world);
    part(&mut world, [kept, lost]);
    world.tamper(move |packet| match packet.message {
        Message::ToRelay(ToRelay::Request(Request::Submit { topic: topic @ Topic::Keys(_), .. }))
            if packet.to.relay() == Some(relay(0)) =>
        {
            let refused = ToDevice::Refused { topic, operation: Operation::Submit, refusal: refusal.clone() };
            Fate::Replace(vec![Packet {
                from: packet.to,
                to: packet.from,
                message: Message::ToDevice(refused),
            }])
        }
        _ => Fate::Deliver,
    });
    let change = revoke(&mut world, kept, lost);
    world.await_outcome(kept, change).unwrap();
    world.assert_members(group, &[kept, bob]);
}

/// Nothing is held back, so the outcome follows from the distances and the head start.
#[test]
fn of_two_devices_that_race_to_revoke_each_other_only_a_trusted_one_keeps_its_seat() {
    let mut survivors = BTreeSet::new();
    for (head_start, is_first_far) in (0..600).step_by(30).flat_map(|lead| [(lead, false), (lead, true)]) {
        let mut world = World::new(head_start);
        let ([first, second, bob], group) = shared_group(&mut world);
        part(&mut world, if is_first_far { [second, first] } else { [first, second] });
        let mut changes = vec![(first, revoke(&mut world, first, second))];
        world.run_for(ms(head_start));
        let victim = world.device_id(first);
        let revenge =
            world.act(second, |core| core.with_membership(|groups, host| groups.revoke_device(host, victim)));
        changes.extend(revenge.map(|change| (second, change)));
        let ended: Vec<_> =
            changes.iter().map(|(by, change)| (*by, world.await_outcome(*by, *change))).collect();
        // Relays would have carried a revocation by now.
        world.run_for(seconds(60));
        world.settle();

        let members = world.members(group);
        assert!(members.contains(&bob), "{members:?}");
        let trusted: Vec<_> = [first, second]
            .into_iter()
            .filter(|rival| !world.device(*rival).membership().is_revoked())
            .collect();
        for (by, _) in ended.iter().filter(|(_, outcome)| outcome.is_ok()) {
            assert!(trusted == [*by] && members.contains(by), "{by:?} was told that it had won");
        }
        assert!(trusted.len() <= 1 && members.len() == trusted.len() + 1, "{head_start} ms: {members:?}");
        assert!(trusted.iter().all(|device| members.contains(device)), "{head_start} ms");
        survivors.insert(trusted.first().map(|survivor| *survivor == first));
    }
    assert!(survivors.contains(&Some(true)) && survivors.len() > 1, "the race was never close");
}

#[test]
fn a_revoked_device_cannot_take_its_revoker_out_of_a_group_where_it_still_has_its_seat() {
    for is_by_revocation in [true, false] {
        let mut world = World::new(1);
        let ([lost, kept, bob], group) = shared_group(&mut world);
        [lost, bob].into_iter().for_each(|device| world.kill(device));
        drop_requests(&mut world, vec![kept], |topic| topic.group().is_some());
        revoke(&mut world, kept, lost);
        world.run_for(seconds(2));
        world.kill(kept);
        world.stop_tampering();

        // It is alone in the group, and commits whatever it is prompted with.
        world.start(lost);
        world.deafen(lost);
        let (thief, victim) = (identity(&world, lost), world.device_id(kept));
        let revenge = match is_by_revocation {
            true => Action::Revoke(Revocation::sign(&thief, victim, Vec::new())),
            false => Action::RemoveDevice(victim),
        };
        world.run_for(seconds(2));
        submit(&mut world, lost, &thief, group, revenge);
        world.act(lost, |core| core.with_membership(|groups, host| groups.sync(host, group)));
        world.run_for(seconds(10));
        world.settle();
        assert_eq!(world.members(group), [bob, kept]);
    }
}
