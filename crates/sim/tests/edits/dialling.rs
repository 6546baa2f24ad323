//! How often a device dials relays that do not answer, and how long it waits for each.

use std::time::Duration;

use tessellate_sim::{Fate, Message, World, ms, relay};
use tessellate_wire::device::ToDevice;

use crate::{await_key, relay_of, team};

/// Its own relay goes on claiming a majority, so the device keeps wanting a second opinion.
#[test]
fn a_second_opinion_that_every_relay_refuses_is_sought_ever_more_rarely() {
    let mut world = World::new(1);
    let ([ann], group) = team(&mut world);
    world.tamper(|packet| match &mut packet.message {
        Message::ToDevice(ToDevice::Reachable(_)) => Fate::Drop,
        Message::ToDevice(ToDevice::Pong(pong)) => {
            pong.reachable = (0..5).map(relay).collect();
            Fate::Deliver
        }
        _ => Fate::Deliver,
    });
    relay(0).others().for_each(|other| world.kill(other));
    world.take_traffic(ann);
    world.set(ann, group, "unsaved", "1");
    world.run_for(Duration::from_secs(15));
    let dials = world.take_traffic(ann).dials;
    assert!((4..=24).contains(&dials), "{dials} dials");
}

#[test]
fn a_device_gets_through_on_a_path_that_is_slower_than_every_first_wait() {
    for delay_ms in [7_000, 12_000, 25_000] {
        let mut world = World::new(delay_ms);
        let ([ann, bob], group) = team(&mut world);
        world.tamper(move |packet| match packet.to == ann.into() {
            true => Fate::Delay(ms(delay_ms)),
            false => Fate::Deliver,
        });
        world.reset_connections(ann);
        world.run_for(ms(100));
        let edit = world.set(ann, group, "ann", "1");
        world.set(bob, group, "bob", "1");
        let is_done = |world: &mut World| {
            world.is_saved(edit) && world.device(ann).board_status(group.first_board()).is_synced
        };
        assert!(
            world.run_within(60 * ms(delay_ms), is_done),
            "with {delay_ms} ms, saved: {}",
            world.is_saved(edit)
        );
        await_key(&mut world, ann, group, "bob");
    }
}

/// Its nearest relay was slow whenever it looked, as when a crowd signs in.
#[test]
fn a_device_that_began_at_a_far_relay_goes_home_as_soon_as_it_is_used() {
    for seed in 0..3 {
        let mut world = World::new(seed);
        world.tamper(|packet| match packet.message {
            Message::ToDevice(_) if packet.from.relay() == Some(relay(0)) => Fate::Delay(ms(300)),
            _ => Fate::Deliver,
        });
        let [ann] = world.add_users();
        let group = world.group_of(ann, &[]);
        world.run_for(Duration::from_secs(35));
        world.stop_tampering();
        world.run_for(Duration::from_secs(1));
        assert_ne!(relay_of(&world, ann), Some(relay(0)));
        world.set(ann, group, "key", "1");
        assert!(world.run_within(ms(1000), |world| relay_of(world, ann) == Some(relay(0))), "seed {seed}");
    }
}

/// Delays the first pong that the nearest relay sends after each challenge, as admission does in a crowd.
fn admit_slowly_at_home(world: &mut World) {
    let mut is_first = false;
    world.tamper(move |packet| match packet.message {
        _ if packet.from.relay() != Some(relay(0)) => Fate::Deliver,
        Message::ToDevice(ToDevice::Challenge { .. }) => {
            is_first = true;
            Fate::Delay(ms(200))
        }
        Message::ToDevice(ToDevice::Pong(_)) if std::mem::take(&mut is_first) => Fate::Delay(ms(200)),
        _ => Fate::Deliver,
    });
}

#[test]
fn the_wait_for_admission_does_not_pass_for_distance() {
    for seed in 0..3 {
        let mut world = World::new(seed);
        admit_slowly_at_home(&mut world);
        let [ann] = world.add_users();
        world.run_for(Duration::from_secs(10));
        assert_eq!(relay_of(&world, ann), Some(relay(0)), "seed {seed}");
    }
}

/// Three in four of its relay's pongs are late.
#[test]
fn a_device_that_wakes_up_where_it_was_is_not_driven_away_by_a_queue() {
    for seed in 0..3 {
        let mut world = World::new(seed);
        let [ann] = world.add_users();
        world.group_of(ann, &[]);
        world.run_for(Duration::from_secs(60));
        let mut pongs = 0;
        world.tamper(move |packet| match packet.message {
            Message::ToDevice(ToDevice::Pong(_)) if packet.from.relay() == Some(relay(0)) => {
                pongs += 1;
                if pongs % 4 == 0 { Fate::Deliver } else { Fate::Delay(ms(200)) }
            }
            _ => Fate::Deliver,
        });
        world.take_traffic(ann);
        world.act(ann, |device| device.reconnect_now());
        let has_left = |world: &mut World| relay_of(world, ann) != Some(relay(0));
        assert!(!world.run_within(Duration::from_secs(60), has_left), "seed {seed}");
        let dials = world.take_traffic(ann).dials;
        assert!(dials <= 1, "{dials} dials, though only the standby needs one");
    }
}
