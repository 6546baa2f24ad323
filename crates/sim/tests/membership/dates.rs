//! Clocks that are wrong by days and years.

use tessellate_device::membership::{Change, Host, Role};
use tessellate_device::{Connectivity, Event};
use tessellate_group::EpochValue;
use tessellate_sim::{Dev, Fate, Message, Setup, World, ms, relay};
use tessellate_wire::admission::{AdmissionToken, Grant};
use tessellate_wire::device::ToDevice;
use tessellate_wire::epoch::{EpochReply, EpochRequest};
use tessellate_wire::{GroupId, RelayId};

use crate::invites::{accept, invite};
use crate::support::{DAY_S, Membership, epoch_request, seconds};

const ERRORS_S: [i64; 4] = [8 * DAY_S, -8 * DAY_S, 3_650 * DAY_S, -3_650 * DAY_S];

fn date(world: &mut World, device: Dev) -> Option<u64> {
    world.act(device, |core| core.with_membership(|_, host| host.date()))
}

/// Every device and the relay that they all use are wrong alike, and two other relays are down.
#[test]
fn links_last_as_long_as_asked_whatever_devices_and_one_relay_think() {
    for (error_s, gateways) in ERRORS_S.into_iter().zip([0, 1, 1, 0]) {
        let mut world = World::with(Setup { gateways: [gateways; 5], ..Setup::new(1) });
        let [admin, viewer, guest, late] = world.add_users();
        let group = world.group_of(admin, &[viewer]);
        world.commit(admin, group, Change::SetRole { user: world.user(viewer), role: Role::Viewer });
        [3, 4].into_iter().for_each(|seat| world.kill(relay(seat)));
        world.jump_clock(relay(0), error_s, ms(0));
        for device in [admin, viewer, guest, late] {
            world.jump_clock(device, error_s, ms(0));
            world.prefer_relay(device, relay(0));
        }
        world.run_for(seconds(10));
        let link = invite(&mut world, admin, group, Role::Editor);
        world.commit(viewer, group, Change::Rotate);
        let pass = |world: &mut World, hours: i64| {
            RelayId::ALL.into_iter().for_each(|relay| world.jump_clock(relay, hours * 3600, ms(0)));
            world.run_for(seconds(2));
        };
        pass(&mut world, 23);
        [admin, viewer].into_iter().for_each(|device| world.kill(device));
        let join = accept(&mut world, guest, &link);
        world.await_outcome(guest, join).unwrap();
        pass(&mut world, 2);
        let join = accept(&mut world, late, &link);
        assert!(world.await_outcome(late, join).is_err());
    }
}

#[test]
fn no_device_takes_its_date_from_one_relay() {
    for error_s in ERRORS_S {
        let mut world = World::new(1);
        let [ann, bob] = world.add_users();
        let group = world.group_of(ann, &[bob]);
        let liar = world.signer(relay(0)).clone();
        world.tamper(move |packet| {
            match &mut packet.message {
                _ if packet.from.relay() != Some(relay(0)) => {}
                Message::ToDevice(ToDevice::Pong(pong)) => {
                    pong.unix_s = pong.unix_s.wrapping_add_signed(error_s)
                }
                Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Prompt { unix_s, .. }, .. }) => {
                    *unix_s = unix_s.wrapping_add_signed(error_s)
                }
                Message::ToDevice(ToDevice::Date(dated)) => {
                    dated.statement.unix_s = dated.statement.unix_s.wrapping_add_signed(error_s);
                    if dated.relay == relay(0) {
                        *dated = liar.sign(dated.statement);
                    }
                }
                _ => {}
            }
            Fate::Deliver
        });
        world.prefer_relay(bob, relay(1));
        world.prefer_relay(ann, relay(0));
        world.restart(ann);
        world.commit(ann, group, Change::Rotate);
        world.run_for(seconds(60));
        let right = date(&mut world, bob);
        assert_eq!(date(&mut world, ann), Some(right.unwrap()));
    }
}

/// All five are in reach, and the device hears those two first.
#[test]
fn two_relays_with_the_same_wrong_date_give_it_to_no_device() {
    for error_s in ERRORS_S {
        let mut world = World::new(1);
        let [ann, bob] = world.add_users();
        let right = |world: &mut World| date(world, bob).unwrap();
        world.prefer_relay(bob, relay(3));
        world.prefer_relay(ann, relay(0));
        world.run_for(seconds(10));
        let signers = [0, 1].map(|seat| world.signer(relay(seat)).clone());
        world.tamper(move |packet| {
            if let Message::ToDevice(ToDevice::Date(dated)) = &mut packet.message {
                let Some(signer) = signers.get(dated.relay.index()) else { return Fate::Delay(ms(200)) };
                dated.statement.unix_s = dated.statement.unix_s.wrapping_add_signed(error_s);
                *dated = signer.sign(dated.statement);
            }
            Fate::Deliver
        });
        world.jump_clock(ann, DAY_S, ms(0));
        world.run_until("it has a date", |world| date(world, ann).is_some());
        let error_s = date(&mut world, ann).unwrap().abs_diff(right(&mut world));
        assert!(error_s < 10, "its date is {error_s} s off");
    }
}

/// The device is told, by its clock and by a relay, whatever date a faulty committer would choose.
#[test]
fn relays_vote_for_no_misdated_epoch() {
    for error_s in ERRORS_S {
        let mut world = World::new(1);
        let [ann, eve] = world.add_users();
        let group = world.group_of(ann, &[eve]);
        let (right, epoch) = (date(&mut world, ann).unwrap(), world.epoch(ann, group));
        let (wrong, proposed) =
            (right.wrapping_add_signed(error_s), std::rc::Rc::new(std::cell::Cell::new(0)));
        let count = proposed.clone();
        world.tamper(move |packet| {
            if let Some(EpochRequest::Accept { value: Some(value), .. }) = epoch_request(packet) {
                count.set(
                    count.get()
                        + u32::from(EpochValue::header_of(value).unwrap().unix_s.abs_diff(wrong) < 60),
                );
            }
            match &mut packet.message {
                Message::ToDevice(ToDevice::Pong(pong)) => pong.unix_s = wrong,
                Message::ToDevice(ToDevice::Epoch { reply: EpochReply::Prompt { unix_s, .. }, .. }) => {
                    *unix_s = wrong
                }
                _ => {}
            }
            Fate::Deliver
        });
        world.kill(ann);
        world.jump_clock(eve, error_s, ms(0));
        world.change(eve, group, Change::Rotate);
        world.run_for(seconds(20));
        assert!(proposed.get() > 0);
        assert_eq!(world.epoch(eve, group), epoch);
        world.stop_tampering();
        world.settle();
    }
}

#[test]
fn keys_rotate_weekly_though_their_founder_had_a_wrong_date() {
    for error_s in ERRORS_S {
        let mut world = World::new(1);
        let [ann] = world.add_users();
        let phone = world.link_device(ann);
        world.await_accounts(&[phone]);
        world.run_for(seconds(3));
        world.kill(phone);
        world.isolate(ann);
        world.jump_clock(ann, error_s, ms(0));
        let (group, created) = world.create_group(ann);
        world.heal();
        world.await_outcome(ann, created).unwrap();
        world.restart(ann);
        for (days, rotations) in [(6, 0), (2, 1)] {
            world.run_for(seconds(5));
            let before = world.epoch(ann, group);
            RelayId::ALL.into_iter().for_each(|relay| world.jump_clock(relay, days * DAY_S, ms(0)));
            world.restart(ann);
            world.run_for(seconds(10));
            assert_eq!(world.epoch(ann, group), before + rotations, "{error_s} s, {days} days");
        }
    }
}

#[test]
fn one_fast_relay_drops_no_epoch() {
    let mut world = World::new(1);
    world.device_config.membership.checkpoint_every = 4;
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    for _ in 0..2 {
        for _ in 0..10 {
            world.commit(ann, group, Change::Rotate);
            world.run_for(ms(700));
        }
        world.jump_clock(relay(0), 3_650 * DAY_S, ms(0));
    }
    assert!(world.nodes().into_iter().all(|node| world.status(node).unwrap().epochs_dropped == 0));
}

#[test]
fn a_token_expires_by_the_agreed_date_at_a_relay_whose_clock_is_wrong() {
    for error_s in ERRORS_S {
        let mut world = World::new(1);
        let [ann] = world.add_users();
        let right = date(&mut world, ann).unwrap();
        world.jump_clock(relay(0), error_s, ms(0));
        world.run_for(seconds(5));
        for (expiry, is_admitted) in [(right + 3600, true), (right - 3600, false)] {
            let grant = Grant { expires_unix_s: Some(expiry), ..Grant::default() };
            world.device_config.token = Some(AdmissionToken::issue(&world.maker, grant));
            world.prefer_relay(ann, relay(0));
            world.restart(ann);
            world.run_for(seconds(5));
            let used =
                |world: &mut World| world.act(ann, |core| core.with_membership(|_, host| host.relay()));
            // A device that is refused goes on greeting relays, and names each until its answer comes.
            world.run_within(seconds(1), |world| used(world).is_none());
            assert_eq!(used(&mut world), is_admitted.then_some(relay(0)), "{error_s} s");
        }
    }
}

/// For a moment the relay has only its own clock, by which the user's last writes lie years ahead.
#[test]
fn a_relay_whose_clock_has_just_jumped_back_loses_no_invitation_to_a_quota() {
    let edit: fn(&mut World, Dev, GroupId) = |world, ann, group| _ = world.set(ann, group, "small", "1");
    // An intent is never refused, but the relay looks at the allowance all the same.
    let intent: fn(&mut World, Dev, GroupId) =
        |world, ann, group| _ = world.change(ann, group, Change::Rotate);
    for write in [edit, intent] {
        let mut world = World::new(1);
        let [ann, bob] = world.add_users();
        world.prefer_relay(ann, relay(0));
        let group = world.group_of(ann, &[]);
        world.set(ann, group, "large", &"x".repeat(50_000));
        world.run_for(seconds(60));

        world.jump_clock(relay(0), -730 * DAY_S, ms(0));
        write(&mut world, ann, group);
        world.commit(ann, group, Change::Add { users: vec![world.user(bob)], role: Role::Editor });
        assert!(world.run_within(seconds(10), |world| world.is_member(bob, group)));
    }
}

#[test]
fn a_commit_takes_the_date_of_the_nodes_that_vote_on_it() {
    change_groups_of_cells_with_two_dates(Setup::new(1));
}

/// A known issue.
#[test]
#[should_panic(expected = "waits for a date")]
fn a_commit_takes_that_date_promptly_in_every_run() {
    (2..30).for_each(|seed| {
        change_groups_of_cells_with_two_dates(Setup { founds_alone: false, ..Setup::new(seed) })
    });
}

/// The devices use the first node of a relay, and all those have the right date.
fn change_groups_of_cells_with_two_dates(setup: Setup) {
    let mut world = World::with(Setup { owners: [2; 5], ..setup });
    let [ann, bob] = world.add_users();
    let mut groups: Vec<_> = (0..6).map(|_| world.group_of(ann, &[bob])).collect();
    let voter = |world: &World, seat, group: &GroupId| world.federation().owner(relay(seat), group.shard());
    while groups.iter().all(|group| voter(&world, 0, group) == voter(&world, 0, &groups[0])) {
        groups.push(world.group_of(ann, &[bob]));
    }
    let late = groups.iter().find(|group| voter(&world, 0, group).number == 1).expect("a group is there");
    let other = groups.iter().find(|group| voter(&world, 0, group).number == 0).expect("a group is there");
    (0..3).for_each(|seat| world.jump_clock(voter(&world, seat, late), -DAY_S, ms(0)));
    for seat in 0..5 {
        [ann, bob].into_iter().for_each(|device| world.cut(device, voter(&world, seat, late)));
    }
    world.run_for(seconds(20));
    for group in [late, other, late] {
        let change = world.change(ann, *group, Change::Rotate);
        assert!(
            world.run_within(seconds(10), |world| world.outcome(ann, change).is_some()),
            "it waits for a date"
        );
        world.await_outcome(ann, change).unwrap();
    }
    world.settle();
}

#[test]
fn a_device_that_leaves_a_relay_for_withholding_dates_asks_the_next_at_once() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    world.prefer_relay(ann, relay(0));
    world.run_for(seconds(10));
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Date(_)) if packet.from.relay() == Some(relay(0)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.jump_clock(ann, 8 * DAY_S, ms(0));
    let seen = world.events(ann).len();
    world.run_until("it moves", |world| {
        world.events(ann)[seen..].iter().any(|event| {
            matches!(event, Event::Connectivity(Connectivity::Online { node, .. }) if node.relay != relay(0))
        })
    });
    world.run_for(seconds(1));
    assert!(date(&mut world, ann).is_some());
}
