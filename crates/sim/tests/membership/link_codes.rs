//! A link code works once, for an hour, and is no device's key.

use rand::SeedableRng;
use tessellate_device::membership::{DeviceStanding, DeviceState, Enrolment, Role};
use tessellate_sim::{Dev, Fate, Message, World, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::{DeviceId, Rng, Topic};

use crate::devices::make_code;
use crate::invites::{accept, invite};
use crate::revoking::{is_seated, linked};
use crate::support::{DAY_S, Membership, seconds};

fn standing(world: &World, device: Dev) -> DeviceStanding {
    world.device(device).membership().standing()
}

fn state_of(world: &World, viewer: Dev, id: DeviceId) -> Option<DeviceState> {
    world
        .device(viewer)
        .membership()
        .devices()
        .into_iter()
        .find(|info| info.device == id)
        .map(|info| info.state)
}

fn let_time_pass(world: &mut World, span_s: i64) {
    world.places().into_iter().for_each(|place| world.jump_clock(place, span_s, seconds(0)));
    world.run_for(seconds(10));
}

#[test]
fn a_code_works_once_and_shows_as_unused_until_then() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let (group, laptop) = (world.group_of(ann, &[bob]), linked(&mut world, ann));
    invite(&mut world, ann, group, Role::Viewer);
    let code = make_code(&mut world, ann);
    world.run_for(seconds(2));
    assert_eq!(state_of(&world, laptop, code.id()), Some(DeviceState::UnusedCode));

    let phone = world.add_device(Enrolment::Link(code.clone()));
    world.assert_members(group, &[ann, laptop, phone, bob]);
    assert_ne!(world.device_id(phone), code.id());
    let second = world.add_device(Enrolment::Link(code.clone()));
    world.run_for(seconds(20));
    assert_eq!(
        [phone, second].map(|device| standing(&world, device)),
        [DeviceStanding::Active, DeviceStanding::CodeUsed]
    );
    let listed =
        [code.id(), world.device_id(phone), world.device_id(second)].map(|id| state_of(&world, laptop, id));
    assert_eq!(listed, [None, Some(DeviceState::Active), None]);
    let open =
        world.act(ann, |core| core.with_membership(|membership, host| membership.invites(host, group)));
    assert_eq!(open.len(), 1, "linking a device ends no invite link");
    world.settle();
    assert_eq!(world.members(group), [ann, bob, laptop, phone]);
}

#[test]
fn of_two_devices_that_race_for_a_code_just_one_gets_it() {
    for head_start in (0..1200).step_by(150) {
        let mut world = World::new(head_start);
        let [ann] = world.add_users();
        let group = world.group_of(ann, &[]);
        let code = make_code(&mut world, ann);
        world.kill(ann);
        let first = world.add_device(Enrolment::Link(code.clone()));
        world.run_for(tessellate_sim::ms(head_start));
        let rivals = [first, world.add_device(Enrolment::Link(code))];
        world.run_for(seconds(20));
        let active: Vec<_> =
            rivals.into_iter().filter(|rival| standing(&world, *rival) != DeviceStanding::CodeUsed).collect();
        assert_eq!(active.len(), 1);
        world.settle();
        assert_eq!(world.members(group), [&[ann][..], &active].concat());
    }
}

#[test]
fn of_two_devices_that_use_a_code_at_once_one_gets_it() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    let code = make_code(&mut world, ann);
    let rivals = [code.clone(), code].map(|code| world.add_device(Enrolment::Link(code)));
    world.run_for(seconds(20));
    assert!(
        rivals.iter().any(|rival| standing(&world, *rival) == DeviceStanding::Active),
        "both were refused"
    );
}

#[test]
fn a_code_expires_by_the_relays_date_whatever_one_clock_says() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(bob, &[ann]);
    // A linker that is a year fast makes no code last longer, and a fast relay and newcomer end none early.
    world.jump_clock(ann, 365 * DAY_S, seconds(0));
    world.jump_clock(relay(2), 8 * DAY_S, seconds(0));
    let [used, unused] = [(); 2].map(|()| make_code(&mut world, ann));
    let_time_pass(&mut world, 3000);
    let phone = world.add_device(Enrolment::Link(used));
    world.jump_clock(phone, 30 * DAY_S, seconds(0));
    world.prefer_relay(phone, relay(2));
    world.assert_members(group, &[ann, phone, bob]);

    // Nor do a slow relay and newcomer revive one.
    let_time_pass(&mut world, 700);
    world.jump_clock(relay(2), -20 * DAY_S, seconds(0));
    let late = world.add_device(Enrolment::Link(unused.clone()));
    world.jump_clock(late, -DAY_S, seconds(0));
    world.prefer_relay(late, relay(2));
    world.run_for(seconds(30));
    assert_eq!(standing(&world, late), DeviceStanding::CodeExpired);
    assert_eq!(state_of(&world, ann, unused.id()), Some(DeviceState::ExpiredCode));

    // One that ignores all that gets no endorsement, and no seat.
    let thief = world.add_device(Enrolment::Link(unused));
    world.deafen(thief);
    world.watch(move |packet| {
        if let Message::ToDevice(ToDevice::Directory(listing)) = &packet.message {
            assert!(listing.endorsements.is_empty(), "a relay endorsed an expired code");
        }
    });
    world.run_for(seconds(20));
    world.attempt_theft(thief, group, tessellate_sim::Theft::Knock, &mut Rng::seed_from_u64(1));
    world.run_for(seconds(20));
    assert!(!is_seated(&mut world, bob, group, thief));
}

#[test]
fn a_code_can_be_cancelled() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    let group = world.group_of(ann, &[]);
    let code = make_code(&mut world, ann);
    let change =
        world.act(ann, |core| core.with_membership(|groups, host| groups.revoke_device(host, code.id())));
    world.await_outcome(ann, change.unwrap()).unwrap();
    let late = world.add_device(Enrolment::Link(code));
    world.run_for(seconds(20));
    assert_eq!(standing(&world, late), DeviceStanding::CodeCancelled);
    world.settle();
    assert_eq!(world.members(group), [ann]);
}

#[test]
fn linking_survives_restarts_and_two_relays_down() {
    for delay in (0..2400).step_by(300) {
        let mut world = World::new(delay);
        let [ann] = world.add_users();
        let group = world.group_of(ann, &[]);
        world.save(ann, group, "old");
        (3..5).for_each(|seat| world.kill(relay(seat)));
        world.run_for(seconds(6));
        let code = make_code(&mut world, ann);
        world.kill(ann);
        let phone = world.add_device(Enrolment::Link(code));
        world.run_for(tessellate_sim::ms(delay));
        world.restart(phone);
        world.await_key(phone, group, "old");
        world.settle();
    }
}

#[test]
fn a_backup_does_not_revive_a_code_that_was_made_offline() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    world.isolate(ann);
    world.restart(ann);
    let codes = [(); 8].map(|()| {
        world.act(ann, |core| core.with_membership(|groups, host| groups.link_device(host))).unwrap()
    });
    world.run_for(seconds(1));
    let backup = world.copy_device(ann);
    world.kill(backup);
    world.heal();
    world.await_accounts(&[ann]);
    world.destroy(ann);
    let_time_pass(&mut world, 2 * DAY_S);
    world.start(backup);
    let late = codes.map(|code| world.add_device(Enrolment::Link(code)));
    world.run_for(seconds(30));
    assert_eq!(late.map(|device| standing(&world, device)), [DeviceStanding::CodeExpired; 8]);
}

#[test]
fn work_on_a_board_of_a_device_whose_code_was_used_is_refused_and_can_be_exported() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    let code = make_code(&mut world, ann);
    world.add_device(Enrolment::Link(code.clone()));
    world.run_for(seconds(20));
    let late = world.add_device(Enrolment::Link(code));
    world.isolate(late);
    let (group, _) = world.create_group(late);
    let edit = world.set(late, group, "key", "only copy");
    world.act(late, |core| core.add_attachment(group.first_board(), &[7; 10])).unwrap();
    world.heal();
    world.run_for(seconds(30));
    let (device, status) = (world.device(late), world.device(late).board_status(group.first_board()));
    assert_eq!((status.unsaved, status.refused, status.refused_attachments), (0, 1, 1));
    assert_eq!(device.edit_state(group.first_board(), edit), Ok(tessellate_device::EditState::Refused));
    assert_eq!(device.boards_with_refused_work().collect::<Vec<_>>(), [group.first_board()]);
    assert!(device.export(group.first_board()).unwrap().unwrap().windows(9).any(|text| text == b"only copy"));
    world.act(late, |core| core.discard_refused(group.first_board()));
    assert_eq!(world.device(late).boards_with_refused_work().count(), 0);
}

/// The old device is erased as soon as it says that nothing would be lost. The code is used at once, or afterwards.
#[test]
fn a_device_that_has_no_unsaved_work_is_not_needed_by_the_one_that_it_links() {
    for is_used_at_once in [true, false] {
        let mut world = World::new(1);
        let [old] = world.add_users();
        let groups: Vec<_> = (0..300).map(|_| world.create_group(old).0).collect();
        groups.iter().for_each(|group| world.close(old, *group));
        world.run_until("the groups are made", |world| !world.device(old).has_unsaved_work());
        let code =
            world.act(old, |core| core.with_membership(|groups, host| groups.link_device(host))).unwrap();
        let early = is_used_at_once.then(|| world.add_device(Enrolment::Link(code.clone())));
        world.run_until("it owes nothing", |world| !world.device(old).has_unsaved_work());
        assert!(world.device(old).membership().is_account_synced());
        world.destroy(old);
        let new = early.unwrap_or_else(|| world.add_device(Enrolment::Link(code)));
        world
            .run_until("it has every group", |world| groups.iter().all(|group| world.is_member(new, *group)));
    }
}

#[test]
fn a_code_that_is_used_before_it_has_a_seat_passes_the_debt_to_its_device() {
    let mut world = World::new(1);
    let [old] = world.add_users();
    let group = world.group_of(old, &[]);
    world.tamper(|packet| match &packet.message {
        Message::ToRelay(ToRelay::Request(
            Request::Submit { topic: Topic::Intents(_), .. } | Request::Epoch { .. },
        )) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let code = world.act(old, |core| core.with_membership(|groups, host| groups.link_device(host))).unwrap();
    let new = world.add_device(Enrolment::Link(code));
    world.run_until("the code is used", |world| standing(world, new) == DeviceStanding::Active);
    world.run_for(seconds(5));
    world.kill(new);
    assert!(world.device(old).has_unsaved_work() && !world.device(old).membership().is_account_synced());
    world.stop_tampering();
    world.run_until("it owes nothing", |world| !world.device(old).has_unsaved_work());
    world.destroy(old);
    world.start(new);
    world.run_until("it joins", |world| world.is_member(new, group));
}

#[test]
fn a_maker_that_was_closed_seats_the_device_whose_code_has_lost_its_seat_meanwhile() {
    let mut world = World::new(1);
    let [old] = world.add_users();
    let group = world.group_of(old, &[]);
    let code = make_code(&mut world, old);
    world.kill(old);
    let new = world.add_device(Enrolment::Link(code));
    world.tamper(|packet| match &packet.message {
        Message::ToRelay(ToRelay::Request(Request::Epoch { .. })) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.await_accounts(&[new]);
    world.kill(new);
    world.stop_tampering();
    for _ in 0..8 {
        world.start(old);
        world.run_for(seconds(1) / 4);
        world.kill(old);
    }
    world.start(old);
    world.run_for(seconds(10));
    world.destroy(old);
    world.start(new);
    world.run_until("it joins", |world| world.is_member(new, group));
}

#[test]
fn a_join_by_a_device_whose_code_has_expired_is_refused() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[]);
    let (link, code) = (invite(&mut world, ann, group, Role::Editor), make_code(&mut world, bob));
    world.run_for(seconds(2));
    let_time_pass(&mut world, 2 * 3600);
    let late = world.add_device(Enrolment::Link(code));
    // The first is asked for before the device knows.
    for _ in 0..2 {
        let join = accept(&mut world, late, &link);
        assert_eq!(world.await_outcome(late, join).unwrap_err().0, DeviceStanding::CodeExpired.to_string());
        assert!(!world.device(late).has_unsaved_work());
    }
}
