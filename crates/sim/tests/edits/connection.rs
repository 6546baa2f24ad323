//! Finding a relay, and leaving one that has failed.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_device::{Connectivity, Event};
use tessellate_sim::{Dev, Fate, Lie, Message, Packet, Place, Setup, World, ms, relay};
use tessellate_wire::device::{Operation, Request, ToDevice, ToRelay};
use tessellate_wire::{GroupId, Refusal, RelayId};

use crate::{
    await_key, count_events, cut_from_peers, message_to, meter, move_to, pin, relay_of, request_from, team,
};

#[test]
fn an_active_editor_saves_and_sees_again_within_three_seconds() {
    type Fault = fn(&mut World, RelayId);
    let faults: [(&str, Fault); 3] =
        [("killed", World::kill), ("paused", World::pause), ("powered off", World::power_off)];
    for (seat, (name, fault)) in (0..5).flat_map(|seat| faults.map(|fault| (seat, fault))) {
        let mut world = World::new(seat as u64);
        let (devices, group) = team::<5>(&mut world);
        let (victim, other) = (devices[seat], devices[(seat + 1) % 5]);
        for _ in 0..20 {
            world.set(victim, group, "typing", "before");
            world.run_for(ms(100));
        }
        fault(&mut world, relay(seat));
        let edit = world.set(victim, group, "own", "1");
        world.set(other, group, "other", "1");
        let has_recovered =
            |world: &mut World| world.is_saved(edit) && world.board(victim, group).contains_key("other");
        assert!(world.run_within(Duration::from_secs(3), has_recovered), "relay {seat} was {name}");
        world.settle();
    }
}

/// Types for a while, and returns the longest that an edit took to be saved.
fn longest_save(world: &mut World, device: Dev, group: GroupId, edits: usize) -> Duration {
    let save = |_| {
        let (edit, made) = (world.set(device, group, "typing", "1"), world.now());
        world.run_until("it is saved", |world| world.is_saved(edit));
        world.now() - made
    };
    (0..edits).map(save).max().unwrap()
}

#[test]
fn a_failure_soon_after_others_is_noticed_as_quickly() {
    let mut world = World::new(13);
    let ([ann, _], group) = team(&mut world);
    for _ in 0..4 {
        longest_save(&mut world, ann, group, 10);
        world.run_until("it is online", |world| relay_of(world, ann).is_some());
        let failed = relay_of(&world, ann).unwrap();
        world.pause(failed);
        assert!(longest_save(&mut world, ann, group, 10) < Duration::from_secs(3), "{failed:?}");
        world.resume(failed);
    }
}

#[test]
fn saving_resumes_at_once_when_a_lone_relay_is_heard_again() {
    let mut world = World::new(14);
    let ([ann, _], group) = team(&mut world);
    pin(&mut world, ann, relay(0));
    cut_from_peers(&mut world, relay(0));
    let edit = world.set(ann, group, "key", "1");
    world.run_for(Duration::from_secs(37));
    world.heal();
    pin(&mut world, ann, relay(0));
    assert!(world.run_within(Duration::from_secs(2), |world| world.is_saved(edit)));
}

#[test]
fn a_watcher_leaves_a_relay_that_loses_its_peers_while_edits_go_on_there() {
    let mut world = World::new(15);
    let ([ann, bob, eve], group) = team(&mut world);
    move_to(&mut world, eve, relay(0));
    world.run_for(Duration::from_secs(2));
    world.set(ann, group, "local", "1");
    pin(&mut world, ann, relay(0));
    cut_from_peers(&mut world, relay(0));
    world.set(bob, group, "remote", "1");
    for _ in 0..15 {
        world.set(ann, group, "local", "1");
        world.run_for(ms(200));
    }
    assert!(world.board(eve, group).contains_key("remote"));
}

#[test]
fn a_small_team_meets_at_its_boards_owner_and_returns_there_after_a_failure() {
    let mut world = World::with(Setup { owners: [4; 5], ..Setup::new(16) });
    let (devices, group) = team::<5>(&mut world);
    let owners = RelayId::ALL.map(|relay| world.federation().owner(relay, group.shard()));
    let are_at_owners = |world: &mut World| {
        devices.iter().zip(owners).all(|(device, owner)| {
            matches!(world.device(*device).connectivity(), Connectivity::Online { node, .. } if node == owner)
        })
    };
    assert!(world.run_within(Duration::from_secs(7), are_at_owners));
    world.kill(owners[0]);
    assert!(longest_save(&mut world, devices[0], group, 20) < Duration::from_secs(3));
    world.run_for(Duration::from_secs(40));
    world.start(owners[0]);
    assert!(world.run_within(Duration::from_secs(120), are_at_owners));
}

#[test]
fn a_device_that_left_a_slow_relay_is_back_soon_after_the_load_has_passed() {
    let mut world = World::new(17);
    let ([ann, _], group) = team(&mut world);
    world.tamper(move |packet| match message_to(packet, ann) {
        Some(ToDevice::Saved(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let edit = world.set(ann, group, "key", "1");
    world.run_until("it has left", |world| relay_of(world, ann).is_some_and(|at| at != relay(0)));
    world.stop_tampering();
    assert!(world.run_within(Duration::from_secs(8), |world| relay_of(world, ann) == Some(relay(0))));
    world.run_until("it is saved", |world| world.is_saved(edit));
}

#[test]
fn packets_stop_but_the_socket_stays_open() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    world.isolate(ann);
    let before_noticing = world.set(ann, group, "before", "1");
    world.run_until("the device notices", |world| relay_of(world, ann).is_none());
    let after_noticing = world.set(ann, group, "after", "1");
    world.run_for(Duration::from_secs(20));
    assert!(!world.is_saved(before_noticing) && !world.is_saved(after_noticing));
    world.settle();
    assert!(world.is_saved(before_noticing) && world.is_saved(after_noticing));
    assert_eq!(world.board(bob, group).len(), 2);
}

#[test]
fn a_device_leaves_a_relay_without_a_majority_and_returns_later() {
    let mut world = World::new(2);
    let ([ann, bob], group) = team(&mut world);
    cut_from_peers(&mut world, relay(0));
    let edit = world.set(ann, group, "key", "1");
    assert!(world.run_within(Duration::from_secs(5), |world| world.is_saved(edit)));
    assert_ne!(relay_of(&world, ann), Some(relay(0)));
    await_key(&mut world, bob, group, "key");
    world.heal();
    assert!(world.run_within(Duration::from_secs(120), |world| relay_of(world, ann) == Some(relay(0))));
}

#[test]
fn a_device_that_finds_no_majority_says_so_and_goes_on_saving() {
    let mut world = World::new(3);
    let ([ann, bob], group) = team(&mut world);
    world.partition(&[relay(0).into(), relay(1).into(), ann.into(), bob.into()]);
    let edit = world.set(ann, group, "key", "1");
    world.run_until("it is cut off", |world| {
        matches!(world.device(ann).connectivity(), Connectivity::CutOff { .. })
    });
    assert!(world.is_saved(edit));
    await_key(&mut world, bob, group, "key");
    assert_eq!(
        world.device(ann).board_status(group.first_board()).unsettled,
        1,
        "two receipts do not empty the outbox"
    );
    world.settle();
    world.run_until("it is online", |world| {
        matches!(world.device(ann).connectivity(), Connectivity::Online { .. })
    });
}

/// Relays 1 and 2 come into reach later, and are a gain over a relay that is alone.
#[test]
fn a_device_among_silent_relays_soon_says_that_it_is_cut_off_and_a_move_does_not_end_that() {
    let mut world = World::new(3);
    let ([ann], group) = team(&mut world);
    world.set(ann, group, "key", "1");
    world.run_for(ms(500));
    world.partition(&[relay(0).into(), ann.into()]);
    world.partition(&[relay(1).into(), relay(2).into()]);
    let began = world.now();
    let is_cut_off = |world: &World| matches!(world.device(ann).connectivity(), Connectivity::CutOff { .. });
    world.run_until("it is cut off", |world| is_cut_off(world));
    let took = world.now() - began;
    assert!(took < ms(4000), "it said so after {took:?}");
    world.heal();
    world.partition(&[relay(0).into(), relay(1).into(), relay(2).into(), ann.into()]);
    (1..3).for_each(|seat| world.cut(relay(0), relay(seat)));
    assert!(!world.run_within(ms(40_000), |world| !is_cut_off(world)), "it called itself online");
    assert_ne!(relay_of(&world, ann), Some(relay(0)));
}

#[test]
fn forged_receipts_save_nothing_and_drive_the_device_away() {
    let mut world = World::new(4);
    let ([ann, bob], group) = team(&mut world);
    world.make_liar(relay(0), &[Lie::FakeSaved], 1.0);
    pin(&mut world, ann, relay(0));
    let edit = world.set(ann, group, "key", "1");
    world.run_for(Duration::from_secs(10));
    assert!(!world.is_saved(edit));
    world.heal();
    world.run_until("it is saved elsewhere", |world| world.is_saved(edit));
    await_key(&mut world, bob, group, "key");
}

#[test]
fn a_relay_that_withholds_records_is_found_out_by_witnesses() {
    let mut world = World::new(5);
    let ([ann, bob], group) = team(&mut world);
    world.set(bob, group, "delivered", "1");
    await_key(&mut world, ann, group, "delivered");
    world.distrust(relay(0));
    world.tamper(move |packet| match message_to(packet, ann) {
        Some(ToDevice::Run { .. } | ToDevice::Page { .. }) if packet.from.relay() == Some(relay(0)) => {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    world.set(bob, group, "withheld", "1");
    await_key(&mut world, ann, group, "withheld");
    assert_ne!(relay_of(&world, ann), Some(relay(0)));
}

#[test]
fn a_session_is_reported_before_a_board_syncs_in_it() {
    let mut world = World::new(6);
    let ([ann, _], _) = team(&mut world);
    world.run_for(ms(2000));
    // The witnesses' answers queue behind the first pong, so that one turn gets both.
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Pong { .. }) => Fate::Delay(ms(400)),
        _ => Fate::Deliver,
    });
    let before = world.events(ann).len();
    world.restart(ann);
    world.run_for(ms(3000));
    let events = &world.events(ann)[before..];
    let online =
        events.iter().position(|event| matches!(event, Event::Connectivity(Connectivity::Online { .. })));
    let synced = events.iter().position(|event| matches!(event, Event::Synced { .. }));
    assert!(online.unwrap() < synced.unwrap(), "{events:?}");
}

#[test]
fn an_idle_device_is_nearly_silent() {
    let mut world = World::new(6);
    world.device_config.idle_check_every = Duration::from_secs(600);
    let ([ann, _], group) = team(&mut world);
    world.set(ann, group, "key", "1");
    world.run_for(Duration::from_secs(120));
    let changes = count_events(&world, ann, |event| matches!(event, Event::Connectivity(_)));
    let is_ping = |message: &Message| *message == Message::ToRelay(ToRelay::Ping);
    let pings = meter(&mut world, move |packet| {
        usize::from(packet.from == Place::from(ann) && is_ping(&packet.message))
    });
    let others = world.meter_or_none(move |packet| {
        usize::from(packet.from == Place::from(ann) && !is_ping(&packet.message))
    });
    world.run_for(Duration::from_secs(450));
    // Half of them keep its standby open.
    assert_eq!((pings.get(), others.get()), (20, 0));
    assert_eq!(count_events(&world, ann, |event| matches!(event, Event::Connectivity(_))), changes);
}

#[test]
fn a_frame_of_noise_ends_that_connection_alone() {
    let mut world = World::new(7);
    let ([ann, bob], group) = team(&mut world);
    let node = world.federation().owner(relay(0), group.shard());
    world.inject_bytes(node.into(), ann.into(), vec![0xff; 64].into());
    world.run_until("it is dismissed", |world| {
        count_events(world, ann, |event| matches!(event, Event::Dismissed { .. })) == 1
    });
    world.set(ann, group, "key", "1");
    await_key(&mut world, bob, group, "key");
}

#[test]
fn a_relay_cannot_hide_an_invitation() {
    let mut world = World::new(8);
    world.device_config.idle_check_every = Duration::from_secs(20);
    let ([ann], group) = team(&mut world);
    let [bob] = world.add_users();
    let liar = relay_of(&world, bob).unwrap();
    world.tamper(move |packet| match message_to(packet, bob) {
        Some(ToDevice::Run { .. } | ToDevice::Page { .. }) if packet.from.relay() == Some(liar) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.commit(ann, group, Change::Add { users: vec![world.user(bob)], role: Role::Editor });
    world.run_until("Bob joins", |world| world.is_member(bob, group));
}

#[test]
fn a_device_that_was_frozen_does_not_blame_its_relay() {
    let mut world = World::new(9);
    let ([ann, _], group) = team(&mut world);
    // By then both have dialled their standbys.
    world.run_for(Duration::from_secs(30));
    let hellos = world
        .meter_or_none(|packet| usize::from(matches!(packet.message, Message::ToRelay(ToRelay::Hello(_)))));
    let edit = world.set(ann, group, "key", "1");
    world.pause(ann);
    world.run_for(Duration::from_secs(30));
    world.resume(ann);
    world.run_for(Duration::from_secs(5));
    assert!(world.is_saved(edit));
    assert_eq!(
        (hellos.get(), count_events(&world, ann, |event| matches!(event, Event::Sent { .. }))),
        (0, 1)
    );
}

#[test]
fn when_every_relay_is_slow_devices_stop_moving() {
    let mut world = World::new(10);
    let ([ann, _], group) = team(&mut world);
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Challenge { .. }) | Message::ToRelay(_) | Message::Peer(_) => {
            Fate::Deliver
        }
        Message::ToDevice(_) => Fate::Delay(ms(2500)),
    });
    let hellos = world.meter_or_none(move |packet| {
        usize::from(
            packet.from == Place::from(ann) && matches!(packet.message, Message::ToRelay(ToRelay::Hello(_))),
        )
    });
    let edits: Vec<_> =
        (0..40).map(|_| (world.set(ann, group, "key", "1"), world.run_for(ms(3000))).0).collect();
    assert!(edits[..37].iter().all(|edit| world.is_saved(*edit)));
    assert!(hellos.get() <= 4, "{} moves in two minutes", hellos.get());
}

#[test]
fn after_a_failover_a_device_stays_with_a_relay_that_is_only_slow() {
    let mut world = World::new(11);
    let ([ann, _], group) = team(&mut world);
    world.run_for(Duration::from_secs(2));
    let busy = Rc::new(Cell::new(true));
    let is_busy = busy.clone();
    world.tamper(move |packet| match message_to(packet, ann) {
        Some(ToDevice::Saved(_) | ToDevice::Witness(_)) if is_busy.get() => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.kill(relay(0));
    let edit = world.set(ann, group, "key", "1");
    world.run_until("it has failed over", |world| relay_of(world, ann).is_some_and(|at| at != relay(0)));
    let refuge = relay_of(&world, ann);
    assert!(!world.run_within(Duration::from_secs(9), |world| relay_of(world, ann) != refuge));
    assert!(
        world.run_within(Duration::from_secs(30), |world| relay_of(world, ann) != refuge),
        "but not for ever"
    );
    busy.set(false);
    world.run_until("it is saved", |world| world.is_saved(edit));
}

#[test]
fn a_device_comes_to_rest_when_every_disk_is_full() {
    let mut world = World::new(12);
    let ([ann, _], group) = team(&mut world);
    world.tamper(move |packet| match request_from(packet, ann) {
        Some(&Request::Submit { topic, .. }) => {
            let refused =
                ToDevice::Refused { topic, operation: Operation::Submit, refusal: Refusal::DiskFull };
            Fate::Replace(vec![Packet {
                from: packet.to,
                to: packet.from,
                message: Message::ToDevice(refused),
            }])
        }
        _ => Fate::Deliver,
    });
    let hellos = meter(&mut world, move |packet| {
        usize::from(
            packet.from == ann.into() && matches!(packet.message, Message::ToRelay(ToRelay::Hello(_))),
        )
    });
    let edit = world.set(ann, group, "key", "1");
    world.run_for(Duration::from_secs(55));
    assert_eq!(hellos.get(), 5);
    world.stop_tampering();
    world.run_until("it is saved", |world| world.is_saved(edit));
}

#[test]
fn a_device_learns_new_keys_from_a_relay_that_it_is_still_moving_to() {
    let mut world = World::new(1);
    let [ann] = world.add_users();
    move_to(&mut world, ann, relay(0));
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Charter(_)) if !Place::from(relay(1)).covers(packet.from) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.change_key(relay(4));
    world.nodes().into_iter().for_each(|node| world.tell_map(node));
    world.run_for(ms(2000));
    assert_eq!(world.device(ann).federation().generation, 0);
    move_to(&mut world, ann, relay(1));
    assert_eq!(world.device(ann).federation().generation, 1);
}

#[test]
fn a_device_that_has_long_been_offline_finds_the_one_relay_in_reach() {
    for seat in 0..5 {
        let mut world = World::new(5);
        let ([ann], _) = team(&mut world);
        world.isolate(ann);
        world.run_for(Duration::from_secs(120));
        world.heal();
        pin(&mut world, ann, relay(seat));
        let is_found = world.run_within(Duration::from_secs(120), |world| relay_of(world, ann).is_some());
        assert!(is_found, "it never dialled relay {seat}");
    }
}
