//! How long editors wait when their relay fails or they are cut off, and where devices come to rest.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_sim::{Dev, Fate, Message, Packet, Place, World, ms, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::{GroupId, RelayId};

use crate::{message_to, meter, relay_of};

/// Editors with no preferred relay, each at its nearest, who have been at work for a while. Devices take the
/// regions in turn.
fn editors<const N: usize>(seed: u64) -> (World, [Dev; N], GroupId) {
    let mut world = World::new(seed);
    let devices: [Dev; N] = world.add_users();
    let group = world.group_of(devices[0], &devices[1..]);
    for step in 0..40 * 4 + seed as usize {
        world.set(devices[step % N], group, "before", &step.to_string());
        world.run_for(ms(250));
    }
    assert!(are_at_nearest(&world, &devices));
    (world, devices, group)
}

fn are_at_nearest(world: &World, devices: &[Dev]) -> bool {
    devices.iter().zip(RelayId::ALL.iter().cycle()).all(|(device, at)| relay_of(world, *device) == Some(*at))
}

/// Each author makes one edit. Returns how long it took until all the viewers had them, saved if that is possible.
fn time_to_share(
    world: &mut World,
    authors: &[Dev],
    viewers: &[Dev],
    group: GroupId,
    can_save: bool,
) -> Duration {
    let began = world.now();
    let edits: Vec<_> =
        authors.iter().map(|author| world.set(*author, group, &format!("{author:?}"), "1")).collect();
    world.run_until("the edits are shared", |world| {
        let has_all = |viewer: &Dev| {
            authors.iter().all(|author| world.board(*viewer, group).contains_key(&format!("{author:?}")))
        };
        viewers.iter().all(has_all) && edits.iter().all(|edit| !can_save || world.is_saved(*edit))
    });
    world.now() - began
}

type Fault = fn(&mut World, RelayId);

#[test]
fn a_relay_that_is_killed_or_goes_silent_stalls_its_editors_and_viewers_only_briefly() {
    let faults: [(Fault, u64); 3] = [(World::kill, 1000), (World::pause, 1500), (World::power_off, 1500)];
    for (seat, (fault, limit_ms)) in (0..5).flat_map(|seat| faults.map(|fault| (seat, fault))) {
        for is_typing in [true, false] {
            let (mut world, devices, group) = editors::<5>(seat as u64);
            let (victim, other) = (devices[seat], devices[(seat + 1) % 5]);
            fault(&mut world, relay(seat));
            let authors = if is_typing { vec![victim, other] } else { vec![other] };
            let took = time_to_share(&mut world, &authors, &[victim, other], group, true);
            assert!(took < ms(limit_ms), "{took:?} at relay {seat}");
        }
    }
}

/// Some are at relays on the other side, and must find the ones that are left.
#[test]
fn devices_that_are_cut_off_with_two_relays_or_with_one_carry_on_within_three_seconds() {
    let pairs = (0..5).flat_map(|first| (first..5).map(move |second| [first, second]));
    for (seed, seats) in (0..).zip(pairs) {
        let (mut world, devices, group) = editors::<5>(seed);
        let relays = seats.map(|seat| Place::from(relay(seat)));
        world.partition(&relays.into_iter().chain(devices.map(Place::from)).collect::<Vec<_>>());
        let took = time_to_share(&mut world, &devices, &devices, group, seats[0] != seats[1]);
        assert!(took < Duration::from_secs(3), "{took:?} with relays {seats:?}");
    }
}

#[test]
fn sixty_devices_that_lose_their_network_once_are_back_at_the_nearest_relay_within_thirty_seconds() {
    for (outage_ms, is_told) in
        [(1500, false), (4000, true), (20_000, false), (70_000, false), (70_000, true)]
    {
        let mut world = World::new(outage_ms);
        let devices: [Dev; 60] = world.add_users();
        // The outage meets each at another moment: in a handshake, in a request or idle.
        for (index, device) in devices.into_iter().enumerate() {
            match index % 3 {
                0 => world.reset_connections(device),
                1 => _ = world.create_group(device),
                _ => {}
            }
            world.run_for(ms(index as u64 % 7 * 3));
            RelayId::ALL.into_iter().for_each(|relay| world.cut(device, relay));
        }
        world.run_for(ms(outage_ms));
        world.heal();
        devices.iter().filter(|_| is_told).for_each(|device| world.act(*device, |core| core.reconnect_now()));
        world.run_for(Duration::from_secs(30));
        assert!(are_at_nearest(&world, &devices), "after {outage_ms} ms");
        devices.into_iter().for_each(|device| world.restart(device));
        world.run_for(Duration::from_secs(1));
        assert!(are_at_nearest(&world, &devices), "after a restart");
    }
}

#[test]
fn a_standby_is_dialled_once_and_closed_with_the_board() {
    let (mut world, [ann, bob], group) = editors(1);
    let dials = world.meter_or_none(|packet| {
        usize::from(matches!(packet.message, Message::ToDevice(ToDevice::Challenge { .. })))
    });
    let sessions = |world: &World| {
        world.nodes().into_iter().map(|node| world.status(node).unwrap().sessions).sum::<usize>()
    };
    for step in 0..300 {
        world.set([ann, bob][step % 2], group, "typing", "1");
        world.run_for(Duration::from_secs(1));
    }
    assert_eq!((sessions(&world), dials.get()), (4, 0));
    world.run_for(Duration::from_secs(100));
    assert_eq!((sessions(&world), dials.get()), (4, 0));
    [ann, bob].into_iter().for_each(|device| world.close(device, group));
    world.run_for(Duration::from_secs(1));
    assert_eq!((sessions(&world), dials.get()), (2, 0));
}

#[test]
fn a_board_that_is_touched_only_now_and_then_costs_few_standbys() {
    let (mut world, [_, bob], group) = editors(7);
    let dials = world.meter_or_none(move |packet| {
        usize::from(matches!(message_to(packet, bob), Some(ToDevice::Challenge { .. })))
    });
    for _ in 0..60 {
        world.run_for(Duration::from_secs(60));
        world.set(bob, group, "typing", "1");
    }
    assert!(dials.get() < 12, "{} dials", dials.get());
}

#[test]
fn no_standby_takes_the_place_of_one_whose_relay_is_down() {
    let (mut world, [_, bob], group) = editors(6);
    let dials = meter(&mut world, move |packet| {
        usize::from(matches!(message_to(packet, bob), Some(ToDevice::Challenge { .. })))
    });
    world.kill(relay(0));
    keep_typing(&mut world, &[(bob, group)], 100);
    assert_eq!(dials.get(), 0);
    world.start(relay(0));
    keep_typing(&mut world, &[(bob, group)], 60);
    assert_eq!(dials.get(), 1);
}

/// Every relay is slow to answer at first, as one is that takes in a crowd.
#[test]
fn a_round_trip_that_met_a_crowd_neither_drives_a_device_on_nor_keeps_it_from_home() {
    let (mut world, [ann, bob], group) = editors(3);
    let type_for = |world: &mut World, seconds: u32, at: RelayId, lateness: Duration| {
        world.stop_tampering();
        world.tamper(move |packet| match packet.message {
            Message::ToDevice(_) if packet.from.relay() == Some(at) => Fate::Delay(lateness),
            _ => Fate::Deliver,
        });
        for step in 0..seconds as usize * 10 {
            world.set([ann, bob][step % 2], group, "typing", "1");
            world.run_for(ms(100));
        }
    };
    world.kill(relay(0));
    type_for(&mut world, 2, relay(1), ms(250));
    for _ in 0..40 {
        type_for(&mut world, 1, relay(1), Duration::ZERO);
        assert_eq!(relay_of(&world, ann), Some(relay(1)));
    }
    world.start(relay(0));
    type_for(&mut world, 8, relay(0), ms(250));
    assert_eq!(relay_of(&world, ann), Some(relay(0)));
}

/// As on a machine that is busy starting up. Each relay seems nearer than those that were timed before it.
#[test]
fn a_device_whose_first_round_trips_met_a_queue_that_drains_is_soon_at_the_nearest_relay() {
    for draining_s in [4, 6, 8, 10, 12] {
        let mut world = World::new(draining_s);
        let lag = Rc::new(Cell::new(ms(600)));
        let lag_now = lag.clone();
        world.tamper(move |packet| match packet.message {
            Message::ToDevice(_) if !lag_now.get().is_zero() => Fate::Delay(lag_now.get()),
            _ => Fate::Deliver,
        });
        let devices: [Dev; 5] = world.add_users();
        for step in (0..10).rev() {
            world.run_for(ms(100 * draining_s));
            lag.set(ms(60 * step));
        }
        let group = world.group_of(devices[0], &devices[1..]);
        for _ in 0..8 {
            devices.iter().for_each(|device| _ = world.set(*device, group, "typing", "1"));
            world.run_for(Duration::from_secs(1));
        }
        assert!(are_at_nearest(&world, &devices), "after {draining_s} s");
    }
}

fn keep_typing(world: &mut World, crowd: &[(Dev, GroupId)], seconds: u32) {
    for _ in 0..2 * seconds {
        crowd.iter().for_each(|(device, group)| _ = world.set(*device, *group, "typing", "1"));
        world.run_for(ms(500));
    }
}

fn count_at(world: &World, crowd: &[(Dev, GroupId)], seat: usize) -> usize {
    crowd.iter().filter(|(device, _)| relay_of(world, *device) == Some(relay(seat))).count()
}

/// Each waits for a random time, so in a single run it can happen that none or most go early.
#[test]
fn a_crowd_goes_home_a_few_at_a_time() {
    let early = [5, 6, 7, 8, 9, 10].map(editors_who_go_home_early);
    assert!((early.len()..=6 * early.len()).contains(&early.iter().sum()), "{early:?}");
    let crowds: Vec<_> = early.into_iter().filter(|editors| *editors > 6).collect();
    assert!(matches!(crowds[..], [] | [7 | 8]), "{early:?}");
}

/// The second relay tells twelve editors that it has a queue. Its trunk to their home is slow when that returns.
fn editors_who_go_home_early(seed: u64) -> usize {
    let mut world = World::new(seed);
    let devices: [Dev; 60] = world.add_users();
    let crowd: Vec<_> = devices.into_iter().step_by(5).map(|one| (one, world.group_of(one, &[]))).collect();
    keep_typing(&mut world, &crowd, 30);
    world.tamper(|packet| match &mut packet.message {
        Message::ToDevice(ToDevice::Pong(pong)) if packet.from.relay() == Some(relay(1)) => {
            pong.round_trips_ms[0] *= 3;
            Fate::Deliver
        }
        Message::ToDevice(ToDevice::Heads { .. }) if packet.from.relay() == Some(relay(1)) => {
            let crowded = Packet { message: Message::ToDevice(ToDevice::Crowded), ..packet.clone() };
            Fate::Replace(vec![crowded, packet.clone()])
        }
        _ => Fate::Deliver,
    });
    world.kill(relay(0));
    keep_typing(&mut world, &crowd, 30);
    world.start(relay(0));
    keep_typing(&mut world, &crowd, 8);
    let early = count_at(&world, &crowd, 0);
    keep_typing(&mut world, &crowd, 22);
    assert_eq!(count_at(&world, &crowd, 0), crowd.len());
    early
}

/// Each restart costs handshakes, which must leave enough in the bucket to send the outbox again.
#[test]
fn an_edit_whose_receipts_are_lost_after_many_quick_restarts_is_sent_again_in_time() {
    let (mut world, [ann, _], group) = editors(4);
    for _ in 0..30 {
        world.set(ann, group, "typing", "1");
        relay_of(&world, ann).into_iter().for_each(|at| world.restart(at));
        world.run_for(ms(700));
    }
    world.run_until("it is online", |world| relay_of(world, ann).is_some());
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Saved(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let edit = world.set(ann, group, "last", "1");
    world.run_for(Duration::from_secs(1));
    world.stop_tampering();
    assert!(world.run_within(Duration::from_secs(3), |world| world.is_saved(edit)));
}

#[test]
fn editors_carry_on_soon_after_the_last_of_ten_quick_kills() {
    let kills: [(&[usize], u64); 10] = [
        (&[1, 3], 1200),
        (&[0, 1, 3, 4], 600),
        (&[0, 1, 2, 3, 4], 750),
        (&[0, 1, 2, 3, 4], 600),
        (&[0, 2, 3], 1050),
        (&[0, 1, 2, 3, 4], 1000),
        (&[0, 1, 2, 3, 4], 1250),
        (&[1, 4], 650),
        (&[0, 1, 2, 3, 4], 1100),
        (&[0, 1, 2, 3, 4], 0),
    ];
    for seed in 0..10 {
        let (mut world, devices, group) = editors::<5>(seed);
        for (seats, up_ms) in kills {
            devices.iter().for_each(|device| _ = world.set(*device, group, "typing", "1"));
            seats.iter().for_each(|seat| world.kill(relay(*seat)));
            world.run_for(ms(200));
            seats.iter().for_each(|seat| world.start(relay(*seat)));
            world.run_for(ms(up_ms));
        }
        let took = time_to_share(&mut world, &devices, &devices, group, true);
        assert!(took < Duration::from_secs(3), "{took:?}");
    }
}
