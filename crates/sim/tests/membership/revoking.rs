//! A revoked device stays out, whatever its thief and one relay do.

use rand::SeedableRng;
use tessellate_device::membership::{DeviceStanding, DeviceState, Enrolment, Revoking, Role};
use tessellate_group::{Mail, Revocation};
use tessellate_sim::{Dev, Fate, Message, Packet, Theft, World, keys_mail, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::listing::{Listed, Listing};
use tessellate_wire::log::Records;
use tessellate_wire::{DeviceId, GroupId, Rng, Topic};

use crate::devices::{make_code, revoke, revoke_with};
use crate::invites::{accept, invite};
use crate::support::{Membership, seconds};

pub fn linked(world: &mut World, linker: Dev) -> Dev {
    let device = world.link_device(linker);
    world.await_accounts(&[device]);
    world.run_for(seconds(3));
    device
}

/// The device goes on running, and never hears that it is revoked.
pub fn lose(world: &mut World, by: Dev, lost: Dev) {
    world.deafen(lost);
    if !world.is_running(lost) {
        world.allow_idle_tamper();
    }
    let change = revoke(world, by, lost);
    world.await_outcome(by, change).unwrap();
}

fn try_everything(world: &mut World, stolen: Dev, group: GroupId) {
    let rng = &mut Rng::seed_from_u64(1);
    for theft in Theft::ALL {
        world.attempt_theft(stolen, group, theft, rng);
        world.run_for(seconds(12));
    }
}

pub fn is_seated(world: &mut World, witness: Dev, group: GroupId, device: Dev) -> bool {
    let id = world.device_id(device);
    world.roster(witness, group).iter().any(|member| member.devices.contains(&id))
}

fn revoked(world: &World, device: Dev) -> Vec<DeviceId> {
    let all = world.device(device).membership().devices().into_iter();
    all.filter(|info| info.state == DeviceState::Revoked).map(|info| info.device).collect()
}

fn ids(world: &World, devices: &[Dev]) -> Vec<DeviceId> {
    let mut ids: Vec<_> = devices.iter().map(|device| world.device_id(*device)).collect();
    ids.sort();
    ids
}

/// Relay 0 signs for each directory without its revocations, and passes on no revocation from the user's topic.
fn hide_revocations(world: &mut World) {
    let (signer, liar) = (world.signer(relay(0)).clone(), Some(relay(0)));
    let is_revocation = |record: &[u8]| matches!(Mail::in_record(record), Some(Mail::Revocation(known) | Mail::Confirmed(known, _)) if !known.is_handover());
    let mut seen: Vec<Vec<u8>> = Vec::new();
    world.tamper(move |packet| match &mut packet.message {
        Message::ToDevice(ToDevice::Directory(listing)) if packet.from.relay() == liar => {
            seen.extend(listing.records.iter().filter(|record| !is_revocation(record)).map(<[u8]>::to_vec));
            if listing.signed.relay == relay(0) {
                let records: Records = seen.iter().collect();
                let signed =
                    signer.sign(Listed { records: Listed::digest_of(&records), ..listing.signed.statement });
                **listing = Listing { signed, records, endorsements: Vec::new() };
            }
            Fate::Deliver
        }
        Message::ToDevice(ToDevice::Run { topic: Topic::Keys(_), run })
            if packet.from.relay() == liar && run.records.iter().any(is_revocation) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
}

#[test]
fn a_revoked_device_gets_no_seat_in_groups_that_its_user_later_creates_or_joins() {
    for how in ["created", "joined by link", "added"] {
        let mut world = World::new(1);
        let [kept, bob] = world.add_users();
        let lost = linked(&mut world, kept);
        lose(&mut world, kept, lost);
        world.mark_stolen(lost);
        let group = match how {
            "created" => world.group_of(kept, &[bob]),
            "added" => world.group_of(bob, &[kept]),
            _ => {
                let group = world.group_of(bob, &[]);
                let link = invite(&mut world, bob, group, Role::Editor);
                let change = accept(&mut world, kept, &link);
                world.await_outcome(kept, change).unwrap();
                group
            }
        };
        // Its user is gone before it could tell the group anything more.
        world.kill(kept);
        world.save(bob, group, "secret");
        try_everything(&mut world, lost, group);
        assert!(!world.is_member(lost, group) && is_seated(&mut world, bob, group, kept), "{how}");
        world.settle();
    }
}

#[test]
fn a_group_that_never_heard_of_the_revocation_turns_the_device_away() {
    let mut world = World::new(2);
    let (first, key) = world.add_user();
    let [bob] = world.add_users();
    let group = world.group_of(bob, &[first]);
    world.kill(bob);
    // The linker is in the group, and the revoker never gets to be.
    world.destroy(first);
    let lost = world.add_device(Enrolment::Recover(key.clone()));
    world.deafen(lost);
    world.tamper(move |packet| match &packet.message {
        Message::ToRelay(tessellate_wire::device::ToRelay::Request(request))
            if packet.from != bob.into()
                && packet.from != lost.into()
                && request.topic().group().is_some() =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    world.run_for(seconds(3));
    let revoker = world.add_device(Enrolment::Recover(key));
    world.await_accounts(&[revoker]);
    lose(&mut world, revoker, lost);
    world.destroy(revoker);
    world.mark_stolen(lost);
    world.start(bob);
    try_everything(&mut world, lost, group);
    assert!(world.epoch(bob, group) > 1, "the requests were decided");
    assert!(!is_seated(&mut world, bob, group, lost) && is_seated(&mut world, bob, group, first));
    world.settle();
}

#[test]
fn one_relay_that_hides_a_revocation_gets_the_device_no_seat() {
    let mut world = World::new(1);
    let [kept, bob] = world.add_users();
    let (lost, sibling) = (linked(&mut world, kept), linked(&mut world, kept));
    world.prefer_relay(kept, relay(1));
    [bob, sibling].into_iter().for_each(|device| world.prefer_relay(device, relay(0)));
    world.run_for(seconds(3));
    hide_revocations(&mut world);
    world.group_of(bob, &[kept]);
    lose(&mut world, kept, lost);
    world.mark_stolen(lost);
    world.kill(kept);

    // Neither another user's add, nor a group made by a device of the user's that the relay has kept in the dark.
    assert!(revoked(&world, sibling).is_empty());
    let created = world.group_of(sibling, &[]);
    let added = world.group_of(bob, &[sibling]);
    for (group, witness) in [(added, bob), (created, sibling)] {
        try_everything(&mut world, lost, group);
        assert!(is_seated(&mut world, witness, group, kept) && !is_seated(&mut world, witness, group, lost));
    }
    world.stop_tampering();
    world.settle();
}

#[test]
fn a_relay_that_takes_a_revoked_devices_revenge_does_its_revoker_no_harm() {
    let mut world = World::new(1);
    let [kept, bob] = world.add_users();
    let lost = linked(&mut world, kept);
    lose(&mut world, kept, lost);
    let thief = world.device(lost).membership().identity().clone();
    let revenge = Revocation::sign(&thief, world.device_id(kept), Vec::new());
    let (topic, record) = keys_mail(&thief, &Mail::Revocation(revenge), &mut Rng::seed_from_u64(1));
    world.act(kept, |core| {
        core.with_membership(|membership, host| membership.handle_mail(host, topic, &record))
    });
    let signers = [0, 1, 2, 3, 4].map(|seat| world.signer(relay(seat)).clone());
    world.tamper(move |packet: &mut Packet| {
        if let Message::ToDevice(ToDevice::Directory(listing)) = &mut packet.message {
            // As if the record had spread from the liar to all.
            listing.records = listing.records.iter().chain([&record[..]]).collect();
            let listed = Listed { records: Listed::digest_of(&listing.records), ..listing.signed.statement };
            listing.signed = signers[listing.signed.relay.index()].sign(listed);
        }
        Fate::Deliver
    });
    assert_eq!(world.device(kept).membership().standing(), DeviceStanding::Active);
    let group = world.group_of(bob, &[kept]);
    assert!(!is_seated(&mut world, bob, group, lost));
}

#[test]
fn revoking_takes_along_all_that_the_device_linked_but_for_the_revokers_chain_and_those_named() {
    let mut world = World::new(1);
    let [lost, bob] = world.add_users();
    let group = world.group_of(bob, &[lost]);
    let [parent, named, planted] = [(); 3].map(|()| linked(&mut world, lost));
    let (revoker, grandchild) = (linked(&mut world, parent), linked(&mut world, planted));
    let unused = make_code(&mut world, lost);
    world.run_for(seconds(3));

    let how = Revoking { keep: vec![world.device_id(named)], recovery_key: None };
    let mut expected = [ids(&world, &[lost, planted, grandchild]), vec![unused.id()]].concat();
    expected.sort();
    assert_eq!(
        world.device(revoker).membership().revoked_with(world.device_id(lost), &how).unwrap(),
        expected
    );
    let change = revoke_with(&mut world, revoker, lost, &how);
    world.await_outcome(revoker, change).unwrap();
    let late = world.add_device(Enrolment::Link(unused));
    world.run_for(seconds(10));
    world.restart(named);
    world.settle();

    assert_eq!(revoked(&world, named), expected);
    assert_eq!(world.members(group), [bob, parent, named, revoker]);
    assert_eq!(world.device(late).membership().standing(), DeviceStanding::CodeCancelled);
    assert_eq!(world.device(grandchild).membership().standing(), DeviceStanding::Revoked);
}

#[test]
fn only_a_majority_can_say_that_the_user_has_no_such_device() {
    let mut world = World::new(1);
    let [kept] = world.add_users();
    let group = world.group_of(kept, &[]);
    (3..5).for_each(|seat| world.kill(relay(seat)));
    world.run_for(seconds(6));
    let code = make_code(&mut world, kept);
    world.kill(kept);
    let lost = world.add_device(Enrolment::Link(code));
    world.run_until("it has joined", |world| world.is_member(lost, group));
    (0..3).for_each(|seat| world.kill(relay(seat)));
    (3..5).for_each(|seat| world.start(relay(seat)));
    world.start(kept);

    let real = revoke(&mut world, kept, lost);
    let mistyped = world
        .act(kept, |core| core.with_membership(|groups, host| groups.revoke_device(host, DeviceId([7; 32]))))
        .unwrap();
    world.run_for(seconds(30));
    assert_eq!([real, mistyped].map(|change| world.outcome_count(kept, change)), [0, 0]);
    world.restart(kept);
    (0..3).for_each(|seat| world.start(relay(seat)));
    world.await_outcome(kept, real).unwrap();
    assert!(world.await_outcome(kept, mistyped).unwrap_err().0.contains("no such device"));
    world.settle();
    assert_eq!((world.members(group), revoked(&world, kept)), (vec![kept], ids(&world, &[lost])));
}

#[test]
fn a_revocation_outlives_its_signer_in_groups_that_hear_of_both_late() {
    for seed in 0..4 {
        let mut world = World::new(seed);
        let [last, bob] = world.add_users();
        let (signer, lost) = (linked(&mut world, last), linked(&mut world, last));
        [signer, lost].into_iter().for_each(|device| world.kill(device));
        let group = world.group_of(bob, &[last]);
        world.kill(last);
        // The signer revokes before it has joined the group.
        world.tamper(move |packet| match &packet.message {
            Message::ToDevice(ToDevice::Epoch { .. }) if packet.to == signer.into() => Fate::Drop,
            _ => Fate::Deliver,
        });
        world.start(signer);
        lose(&mut world, signer, lost);
        world.destroy(signer);
        world.start(last);
        let change = revoke(&mut world, last, signer);
        world.await_outcome(last, change).unwrap();
        world.run_for(seconds(10));
        assert!(!is_seated(&mut world, bob, group, lost) && !is_seated(&mut world, bob, group, signer));
    }
}
