//! Restores take turns.

use std::time::Duration;

use tessellate_device::Code;
use tessellate_sim::{Dev, Fate, World, ms, relay};
use tessellate_wire::GroupId;
use tessellate_wire::device::ToDevice;

use super::{save, sync, view};
use crate::team;

const TURN: u32 = 1;

fn ask(world: &mut World, device: Dev, group: GroupId) {
    world.act(device, |core| core.queue_restore(group.into(), TURN)).unwrap();
}

fn may_restore(world: &World, device: Dev, group: GroupId) -> bool {
    world.device(device).may_restore(group.into(), TURN).unwrap()
}

fn gets_turn_within(world: &mut World, device: Dev, group: GroupId, seconds: u64) -> bool {
    world.run_within(Duration::from_secs(seconds), |world| may_restore(world, device, group))
}

#[test]
fn of_four_restores_at_once_each_finds_the_edit_of_the_last() {
    for seed in 0..12 {
        let mut world = World::new(seed);
        let (all, group) = team::<4>(&mut world);
        world.set(all[0], group, "key", "kept");
        let version = save(&mut world, all[0], group).unwrap();
        world.set(all[0], group, "key", "later");
        world.settle();
        for device in all {
            sync(&mut world, device, group);
            view(&mut world, device, group, version);
        }
        for device in all {
            ask(&mut world, device, group);
            world.run_for(ms(seed * 10));
        }
        if seed % 3 == 0 {
            world.kill(relay(seed as usize % 5));
        }
        let (mut waiting, began) = (all.to_vec(), world.now());
        while !waiting.is_empty() {
            world.run_until("one has its turn", |world| {
                waiting.iter().any(|it| may_restore(world, *it, group))
            });
            world.run_for(ms(300));
            let granted = Vec::from_iter(waiting.extract_if(.., |it| may_restore(&world, *it, group)));
            let [device] = granted[..] else { panic!("seed {seed}: {granted:?} have one turn") };
            // A large one is still on its way when the end of the bid arrives.
            let (place, padding) = (all.len() - waiting.len(), "x".repeat(seed as usize % 2 * 200_000));
            assert_eq!(world.board(device, group).len(), place, "seed {seed}");
            world.set(device, group, &place.to_string(), &padding);
            world.act(device, |core| core.end_restore(group.into(), TURN));
        }
        assert!(world.now() - began < Duration::from_secs(10), "seed {seed}: a bid had to lapse");
        world.settle();
    }
}

#[test]
fn the_bid_of_a_device_that_has_gone_lapses_although_its_date_is_ahead() {
    for ahead_s in [0, 365 * 86_400] {
        let mut world = World::new(1);
        let ([ann, bob], group) = team(&mut world);
        world.jump_clock(ann, ahead_s, ms(0));
        save(&mut world, ann, group).unwrap();
        ask(&mut world, ann, group);
        assert!(gets_turn_within(&mut world, ann, group, 2));
        world.isolate(ann);
        ask(&mut world, bob, group);
        let says_why =
            |world: &World| world.device(bob).diagnose().iter().any(|it| it.code == Code::AwaitsRestore);
        assert!(!gets_turn_within(&mut world, bob, group, 25) && says_why(&world));
        assert!(gets_turn_within(&mut world, bob, group, 10) && !says_why(&world));

        world.heal();
        sync(&mut world, ann, group);
        ask(&mut world, ann, group);
        assert!(!gets_turn_within(&mut world, ann, group, 2), "it keeps a turn that has run out");
        world.act(bob, |core| core.end_restore(group.into(), TURN));
        assert!(gets_turn_within(&mut world, ann, group, 2));
    }
}

#[test]
fn a_device_waits_neither_for_its_bid_from_before_a_restart_nor_for_relays_that_are_gone() {
    let mut world = World::new(1);
    let ([ann], group) = team(&mut world);
    save(&mut world, ann, group).unwrap();
    for relays_left in [5, 5, 2, 0] {
        (relays_left..5).for_each(|seat| world.kill(relay(seat)));
        world.restart(ann);
        world.open(ann, group);
        world.run_for(Duration::from_secs(3));
        ask(&mut world, ann, group);
        assert!(gets_turn_within(&mut world, ann, group, 2), "beside {relays_left} relays");
    }
}

#[test]
fn restores_keep_their_turns_while_their_devices_change_relay() {
    for delay in [0, 30, 100] {
        let mut world = World::new(1);
        let (all, group) = team::<3>(&mut world);
        save(&mut world, all[0], group).unwrap();
        all.iter().for_each(|device| sync(&mut world, *device, group));
        // Each is offline for a moment.
        all.iter().for_each(|device| ask(&mut world, *device, group));
        world.run_for(ms(delay));
        (0..5).for_each(|seat| world.kill(relay(seat)));
        world.run_for(ms(300));
        (0..5).for_each(|seat| world.start(relay(seat)));
        world.run_for(Duration::from_secs(8));
        let granted = all.iter().filter(|device| may_restore(&world, **device, group)).count();
        assert_eq!(granted, 1, "after {delay} ms");
    }
}

/// Another device's sync can miss a bid that only two relays have, if one of them lies or both are out of its reach.
#[test]
fn a_turn_waits_for_a_third_relay_to_sign_for_the_bid() {
    let mut world = World::new(1);
    let ([ann], group) = team(&mut world);
    save(&mut world, ann, group).unwrap();
    world.settle();
    world.tamper(move |packet| match crate::message_to(packet, ann) {
        Some(ToDevice::Receipt(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    ask(&mut world, ann, group);
    assert!(!gets_turn_within(&mut world, ann, group, 1), "two signatures were enough");
    world.stop_tampering();
    assert!(gets_turn_within(&mut world, ann, group, 11));
}
