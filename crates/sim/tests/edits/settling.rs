//! Devices stay put while relays are late, and a queue never passes for distance.

use std::time::Duration;

use tessellate_sim::{Dev, Fate, Message, World, ms, relay};
use tessellate_wire::GroupId;
use tessellate_wire::device::ToDevice;

use crate::{relay_of, team};

fn delay_answers(world: &mut World, delays_ms: [u64; 5]) {
    world.stop_tampering();
    world.tamper(move |packet| match (&packet.message, packet.from.relay()) {
        (Message::ToDevice(_), Some(from)) => Fate::Delay(ms(delays_ms[from.index()])),
        _ => Fate::Deliver,
    });
}

/// Returns how often the device changed relay.
fn moves_while_typing(world: &mut World, device: Dev, group: GroupId, seconds: u32) -> usize {
    let mut relays = Vec::from_iter(relay_of(world, device));
    for step in 0..seconds * 10 {
        if step % 10 == 0 {
            world.set(device, group, "typing", "1");
        }
        world.run_for(ms(100));
        relays.extend(relay_of(world, device));
    }
    relays.dedup();
    relays.len() - 1
}

fn typist(world: &mut World) -> (Dev, GroupId) {
    let [ann] = world.add_users();
    let group = world.group_of(ann, &[]);
    moves_while_typing(world, ann, group, 60);
    (ann, group)
}

/// No edit is saved and no board synced. Each relay names another as busy, and answers pings at once.
fn make_every_relay_late(world: &mut World) {
    world.tamper(|packet| match (&mut packet.message, packet.from.relay()) {
        (Message::ToDevice(ToDevice::Saved(_) | ToDevice::Witness(_)), _) => Fate::Drop,
        (Message::ToDevice(ToDevice::Pong(pong)), Some(from)) => {
            pong.busy.insert(relay(if from == relay(4) { 3 } else { 4 }));
            Fate::Deliver
        }
        _ => Fate::Deliver,
    });
}

#[test]
fn a_queue_that_never_empties_takes_no_device_from_its_nearest_relay() {
    for (seed, queue_ms) in [(0, 150), (1, 250), (2, 400)] {
        let mut world = World::new(seed);
        let (ann, group) = typist(&mut world);
        delay_answers(&mut world, [queue_ms, 0, 0, 0, 0]);
        world.take_traffic(ann);
        world.act(ann, |device| device.reconnect_now());
        assert_eq!(moves_while_typing(&mut world, ann, group, 120), 0, "with {queue_ms} ms");
        let dials = world.take_traffic(ann).dials;
        assert!(dials <= 2, "{dials} dials, for a standby and one guess");
    }
}

#[test]
fn a_device_that_has_travelled_finds_its_nearest_relay_with_one_dial() {
    for is_told in [true, false] {
        let mut world = World::new(3);
        delay_answers(&mut world, [300, 0, 0, 0, 0]);
        let (ann, group) = typist(&mut world);
        assert_eq!(relay_of(&world, ann), Some(relay(1)));
        delay_answers(&mut world, [0, 90, 0, 0, 0]);
        world.close(ann, group);
        world.run_for(Duration::from_secs(50));
        world.take_traffic(ann);
        if is_told {
            world.act(ann, |device| device.reconnect_now());
        } else {
            world.reset_connections(ann);
        }
        assert!(world.run_within(ms(8000), |world| relay_of(world, ann) == Some(relay(0))), "{is_told}");
        assert!(world.take_traffic(ann).dials <= 1 + usize::from(!is_told));
    }
}

/// Another relay might be nearer, for all that the relays' own distances show.
#[test]
fn a_device_on_a_slow_line_surveys_no_relays_each_time_that_it_wakes() {
    let mut world = World::new(4);
    delay_answers(&mut world, [90; 5]);
    let (ann, group) = typist(&mut world);
    moves_while_typing(&mut world, ann, group, 240);
    world.take_traffic(ann);
    for _ in 0..8 {
        world.act(ann, |device| device.reconnect_now());
        assert_eq!(moves_while_typing(&mut world, ann, group, 40), 0);
    }
    let dials = world.take_traffic(ann).dials;
    assert!(dials <= 8 + 4, "{dials} dials, for eight standbys and one routine look at the others");
}

#[test]
fn while_every_relay_is_late_a_device_moves_ever_more_rarely_and_then_stays_at_home() {
    for seed in 0..3 {
        let mut world = World::new(seed);
        let (ann, group) = typist(&mut world);
        make_every_relay_late(&mut world);
        world.take_traffic(ann);
        let moves = moves_while_typing(&mut world, ann, group, 300);
        let dials = world.take_traffic(ann).dials;
        assert!((1..=6).contains(&moves) && dials <= 10, "{moves} moves and {dials} dials in five minutes");
        world.stop_tampering();
        moves_while_typing(&mut world, ann, group, 60);
        assert_eq!(relay_of(&world, ann), Some(relay(0)));
        assert_eq!(moves_while_typing(&mut world, ann, group, 120), 0);
    }
}

#[test]
fn a_device_that_bears_lateness_leaves_a_node_that_fails_as_quickly_as_ever() {
    let faults: [(crate::office::Fault, u64); 2] = [(World::kill, 250), (World::pause, 1200)];
    for (seed, (fault, limit_ms)) in (0..2).flat_map(|seed| faults.map(|fault| (seed, fault))) {
        let mut world = World::new(seed);
        let ([ann], group) = team(&mut world);
        moves_while_typing(&mut world, ann, group, 40);
        make_every_relay_late(&mut world);
        world.tamper(|packet| match packet.message {
            Message::ToDevice(ToDevice::Pong(_)) => Fate::Delay(ms(200)),
            _ => Fate::Deliver,
        });
        assert_eq!(moves_while_typing(&mut world, ann, group, 18), 0);
        fault(&mut world, relay(0));
        let has_left = |world: &mut World| relay_of(world, ann).is_some_and(|it| it != relay(0));
        assert!(world.run_within(ms(limit_ms), has_left), "in {limit_ms} ms with seed {seed}");
    }
}

/// Its board was first used, and its dials were spent, while every relay had a queue and its nearest the longest.
#[test]
fn a_device_that_signed_in_with_a_crowd_goes_home_once_the_load_has_passed() {
    for (seed, crowd_s) in [(0, 10), (1, 25), (2, 30), (3, 65)] {
        let mut world = World::new(seed);
        world.tamper(|packet| match (&mut packet.message, packet.from.relay()) {
            (Message::ToDevice(_), Some(from)) if from == relay(0) => Fate::Delay(ms(400)),
            (Message::ToDevice(ToDevice::Pong(pong)), Some(from)) => {
                pong.busy.insert(relay(if from == relay(4) { 3 } else { 4 }));
                Fate::Deliver
            }
            _ => Fate::Deliver,
        });
        let [ann] = world.add_users();
        let group = world.group_of(ann, &[]);
        moves_while_typing(&mut world, ann, group, crowd_s);
        assert_ne!(relay_of(&world, ann), Some(relay(0)));
        world.stop_tampering();
        // A sign of load holds for 15 s.
        moves_while_typing(&mut world, ann, group, 17);
        assert_eq!(relay_of(&world, ann), Some(relay(0)), "after a crowd of {crowd_s} s");
    }
}
