//! Being added while offline, with key packages that are old, spent or broken.

use rand::{RngExt, SeedableRng};
use tessellate_device::membership::Host;
use tessellate_device::membership::{Change, Role, Status};
use tessellate_group::{Keyring, Mail, Reason};
use tessellate_sim::{Dev, Fate, Message, Place, World, ms, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::epoch::{EpochReply, EpochRequest};
use tessellate_wire::log::Records;
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::{DeviceId, GroupId, Rng, SecretKey, StreamId, Topic, UserId, encode};

use crate::support::{DAY_S, Membership, epoch_request, seconds};

/// The device publishes packages that `spoil` has changed.
fn spoil_packages(world: &mut World, device: Dev, spoil: fn(&mut Vec<tessellate_group::KeyPackage>)) {
    world.act(device, |core| {
        core.with_membership(|membership, host| {
            let (identity, topic) = (membership.identity(), Topic::Keys(membership.identity().user()));
            let mut keyring = Keyring::new(identity, host.rng());
            keyring.refill(identity, host.clock().unix_s);
            let Mail::Packages { mut packages, .. } = keyring.mail() else { unreachable!() };
            spoil(&mut packages);
            let (author, stream) = (identity.device(), StreamId([0; 8]));
            let header = Header { kind: Kind::Mail, epoch: 0, author, stream, sequence: 0 };
            let body = encode(&Mail::Packages { generation: 100, packages });
            host.post(topic, Record::author(&topic, header, &body, &identity.key).into());
        })
    });
    world.run_for(seconds(1));
}

#[test]
fn a_user_added_while_offline_reads_everything_with_nobody_online() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[]);
    world.kill(bob);
    world.save(ann, group, "before");
    world.commit(ann, group, world.adding(&[bob]));
    world.commit(ann, group, Change::Rotate);
    world.save(ann, group, "after");
    world.kill(ann);
    world.start(bob);
    ["before", "after"].into_iter().for_each(|key| world.await_key(bob, group, key));
    world.settle();
}

#[test]
fn a_user_added_to_twenty_groups_joins_all_though_one_welcome_outlasts_its_key_packages() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    world.kill(bob);
    let groups: Vec<_> = (0..20).map(|_| world.group_of(ann, &[])).collect();
    for group in &groups {
        world.save(ann, *group, "hello");
        world.commit(ann, *group, world.adding(&[bob]));
    }
    let late = groups[7];
    world.tamper(move |packet| match packet.message {
        Message::ToDevice(ToDevice::Epoch { group, reply: EpochReply::Welcome { .. } }) if group == late => {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    world.start(bob);
    world.run_until("it is in the others", |world| {
        groups.iter().all(|group| world.is_member(bob, *group) != (*group == late))
    });
    for _rotation in 0..2 {
        world.places().into_iter().for_each(|place| world.jump_clock(place, 70 * DAY_S, seconds(0)));
        world.restart(bob);
        world.run_for(seconds(15));
    }
    world.stop_tampering();
    world.restart(bob);
    world.run_until("it is in all twenty", |world| groups.iter().all(|group| world.is_member(bob, *group)));
    groups.iter().for_each(|group| world.await_key(bob, *group, "hello"));
    world.settle();
}

#[test]
fn four_bad_key_packages_among_300_hold_up_nobody_and_their_devices_join_later() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    let group = world.group_of(ann, &[]);
    // Their packages are made 100 days before the add.
    let mut stale = world.add_many(2);
    stale.iter().for_each(|device| spoil_packages(&mut world, *device, |packages| drop(packages.remove(0))));
    stale.iter().for_each(|device| world.kill(*device));
    world.places().into_iter().for_each(|place| world.jump_clock(place, 100 * DAY_S, seconds(0)));
    let mut good = world.add_many(298);
    let broken = good.split_off(296);
    for device in &broken {
        spoil_packages(&mut world, *device, |packages| {
            packages.iter_mut().for_each(|package| package.mls.truncate(40))
        });
        world.kill(*device);
    }

    let all = [&good[..], &stale, &broken].concat();
    let mut left_out = world.commit(ann, group, world.adding(&all)).left_out;
    let reasons = [(&stale, Reason::ExpiredKeyPackage), (&broken, Reason::BadKeyPackage)];
    let mut expected: Vec<_> = reasons
        .iter()
        .flat_map(|(devices, reason)| devices.iter().map(|device| (world.user(*device), reason.to_string())))
        .collect();
    left_out.sort();
    expected.sort();
    assert_eq!(left_out, expected);
    world.run_until("the rest join", |world| good.iter().all(|device| world.is_member(*device, group)));

    world.stop_tampering();
    stale.extend(broken);
    for device in stale {
        assert!(
            world
                .roster(ann, group)
                .iter()
                .any(|member| member.user == world.user(device) && member.devices.is_empty())
        );
        world.start(device);
        world.run_until("it joins", |world| world.is_member(device, group));
    }
    world.assert_members(group, &[&[ann], &all[..]].concat());
}

#[test]
fn an_add_names_users_who_do_not_exist() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let (group, nobody) = (world.group_of(ann, &[]), UserId([7; 32]));
    let alone = world.change(ann, group, Change::Add { users: vec![nobody], role: Role::Editor });
    assert!(world.await_outcome(ann, alone).unwrap_err().0.contains(&nobody.to_string()));
    let added =
        world.commit(ann, group, Change::Add { users: vec![nobody, world.user(bob)], role: Role::Editor });
    assert_eq!(added.left_out.iter().map(|(user, _)| *user).collect::<Vec<_>>(), [nobody]);
    world.assert_members(group, &[ann, bob]);
}

#[test]
fn a_user_removed_and_added_again_while_offline_reads_what_it_missed() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.kill(bob);
    world.commit(ann, group, world.removing(bob));
    world.save(ann, group, "meanwhile");
    world.commit(ann, group, world.adding(&[bob]));
    world.kill(ann);
    world.start(bob);
    world.await_key(bob, group, "meanwhile");
    world.settle();
}

#[test]
fn keys_rotate_on_a_schedule() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let epoch = world.epoch(ann, group);
    world.places().into_iter().for_each(|place| world.jump_clock(place, 8 * DAY_S, seconds(0)));
    world.run_for(seconds(620));
    let rotated = world.epoch(ann, group);
    assert!(rotated > epoch);
    world.run_for(seconds(620));
    assert_eq!(world.epoch(ann, group), rotated);
    world.assert_members(group, &[ann, bob]);
}

#[test]
fn one_add_of_many_users_takes_one_epoch() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    let (group, users) = (world.group_of(ann, &[]), world.add_many(150));
    world.run_for(seconds(1));
    // The relay passes its intents on a few at a time, as it does over a real link.
    world.tamper(|packet| {
        if let Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Prompt { intents, .. }, .. }) =
            &mut packet.message
        {
            *intents = intents.split_at(100).0;
        }
        Fate::Deliver
    });
    let epoch = world.epoch(ann, group);
    assert_eq!(world.commit(ann, group, world.adding(&users)).epoch, epoch + 1);
}

#[test]
fn a_relay_cannot_keep_a_welcome_from_a_device() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[]);
    world.prefer_relay(bob, relay(1));
    world.run_for(seconds(2));
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Welcome { .. }, .. })
            if Place::from(relay(1)).covers(packet.from) =>
        {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    world.commit(ann, group, world.adding(&[bob]));
    world.run_for(seconds(2));
    assert!(!world.is_member(bob, group));
    assert!(world.run_within(seconds(30), |world| world.is_member(bob, group)), "Bob asks elsewhere in time");
    world.assert_members(group, &[ann, bob]);
    world.save(ann, group, "greeting");
    world.await_key(bob, group, "greeting");
}

#[test]
fn one_relay_cannot_deny_that_a_user_exists() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[]);
    world.prefer_relay(ann, relay(0));
    world.run_for(seconds(2));
    world.tamper(|packet| {
        if let Message::ToDevice(ToDevice::Directory(listing)) = &mut packet.message
            && Place::from(relay(0)).covers(packet.from)
        {
            listing.records = Records::default();
        }
        Fate::Deliver
    });
    assert_eq!(world.commit(ann, group, world.adding(&[bob])).left_out, []);
    world.assert_members(group, &[ann, bob]);
}

#[test]
fn a_minority_that_is_behind_cannot_say_that_a_user_or_a_seat_does_not_exist() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let (early, late) = (world.group_of(ann, &[]), world.group_of(ann, &[]));
    world.run_for(seconds(2));
    world.kill(bob);
    (3..5).for_each(|seat| world.kill(relay(seat)));
    let [cat] = world.add_users();
    world.commit(ann, early, world.adding(&[bob]));
    (0..3).for_each(|seat| world.kill(relay(seat)));
    (3..5).for_each(|seat| world.start(relay(seat)));

    world.start(bob);
    world.act(bob, |core| core.with_membership(|membership, host| membership.sync(host, early)));
    let change = world.change(ann, late, world.adding(&[cat]));
    world.run_for(seconds(30));
    assert_eq!(world.outcome(ann, change), None);
    let membership = world.device(bob).membership();
    assert!(!membership.is_settled(early) && !membership.is_account_settled());

    world.end_faults();
    assert_eq!(world.await_outcome(ann, change).unwrap().left_out, []);
    world.assert_members(early, &[ann, bob]);
}

fn flood(world: &mut World, bob: Dev, invitations: usize) {
    flood_from(world, bob, invitations, Rng::seed_from_u64(1));
}

fn flood_from(world: &mut World, bob: Dev, invitations: usize, mut rng: Rng) {
    let inbox = Topic::Inbox(world.user(bob));
    let key = SecretKey::generate(&mut rng);
    let (author, stream) = (DeviceId(key.public().0), StreamId([0; 8]));
    let header = Header { kind: Kind::Mail, epoch: 0, author, stream, sequence: 0 };
    world.act(bob, |device| {
        for _ in 0..invitations {
            let record =
                Record::author(&inbox, header, &encode(&Mail::Invitation(GroupId(rng.random()))), &key);
            device.with_membership(|membership, host| membership.handle_mail(host, inbox, &record));
        }
    });
}

#[test]
fn a_false_invitation_moves_no_device_that_is_uploading() {
    let mut world = World::new(179_000_000);
    let [bob] = world.add_users();
    let board = world.group_of(bob, &[]).first_board();
    world.narrow(bob, 64, 500);
    let blob = world.attach_in_pieces(bob, board, &[7; 900_000], 100_000).unwrap();
    let seen = world.events(bob).len();
    flood(&mut world, bob, 1);
    let has_moved = |world: &mut World| {
        world.events(bob)[seen..]
            .iter()
            .any(|event| matches!(event, tessellate_device::Event::Connectivity(_)))
    };
    assert!(world.run_within(ms(180_000), |world| world.device(bob).saved_share(board, blob) == Some(1.0)));
    assert!(!has_moved(&mut world), "the upload was set back");
    world.run_until("it asks another relay after all", has_moved);
}

#[test]
fn a_flood_of_false_invitations_hides_no_later_one() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    flood(&mut world, bob, 20_000);
    let group = world.group_of(ann, &[bob]);
    assert_eq!(world.device(bob).membership().group(group).unwrap().status, Status::Member);
    assert!(world.device(bob).membership().groups().count() <= 12_001);
}

#[test]
fn a_flood_of_false_invitations_loses_none_that_waits_for_its_commit() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[]);
    world.tamper(move |packet| match epoch_request(packet) {
        Some(EpochRequest::Accept { .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let change = world.change(ann, group, world.adding(&[bob]));
    world.run_until("Bob is invited", |world| world.group(bob, group).is_some());
    // Its place in the inbox is stored by then.
    world.run_for(seconds(15));
    world.isolate(bob);
    flood(&mut world, bob, 12_000);
    world.run_for(seconds(1));
    assert!(world.group(bob, group).is_none());
    world.kill(bob);
    world.stop_tampering();
    world.await_outcome(ann, change).unwrap();
    world.heal();
    world.start(bob);
    world.run_until("Bob joins", |world| world.is_member(bob, group));
}

#[test]
fn relays_keep_a_welcome_for_as_long_as_one_of_its_seats() {
    let mut world = World::new(31);
    let [admin, late, leaver] = world.add_users();
    let group = world.group_of(admin, &[]);
    world.kill(late);
    let (user, role) = (world.user(leaver), Role::Editor);
    world.commit(admin, group, Change::Add { users: vec![world.user(late), user], role });
    let welcomes = |world: &mut World| {
        world.run_for(seconds(2));
        let nodes = world.nodes().into_iter();
        nodes.map(|node| world.store(node).scan(&b"W"[..]..&b"X"[..], usize::MAX).len()).collect::<Vec<_>>()
    };
    let before = welcomes(&mut world);
    for _ in 0..5 {
        world.commit(admin, group, Change::Remove { user });
        world.commit(admin, group, Change::Add { users: vec![user], role });
    }
    world.commit(admin, group, Change::Remove { user });
    assert_eq!(welcomes(&mut world), before);

    // A relay that has lost its disk gets the epochs without the Welcomes that are gone.
    world.wipe(relay(2));
    world.start(relay(2));
    world.power_off(admin);
    world.run_for(seconds(20));
    assert_eq!(welcomes(&mut world), before);
    world.start(late);
    world.run_until("it has joined", |world| world.is_member(late, group));
}

/// Displaced invitations get their next turns in order.
#[test]
#[should_panic(expected = "it waits behind the false ones")]
fn false_invitations_that_came_before_a_true_one_do_not_delay_it() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[]);
    world.tamper(move |packet| match (packet.from == bob.into(), epoch_request(packet)) {
        (true, Some(_)) | (_, Some(EpochRequest::Accept { .. })) => Fate::Drop,
        _ => Fate::Deliver,
    });
    flood_from(&mut world, bob, 18_000, Rng::seed_from_u64(2));
    let change = world.change(ann, group, world.adding(&[bob]));
    world.run_until("Bob is invited", |world| world.group(bob, group).is_some());
    world.run_for(seconds(15));
    world.isolate(bob);
    flood(&mut world, bob, 12_000);
    world.run_for(seconds(1));
    world.kill(bob);
    world.stop_tampering();
    world.await_outcome(ann, change).unwrap();
    world.heal();
    world.start(bob);
    assert!(
        world.run_within(seconds(30), |world| world.is_member(bob, group)),
        "it waits behind the false ones"
    );
}
