//! A board whose writers have changed since its trim opens with any relay that has it.

use std::time::Duration;

use tessellate_device::membership::Role;
use tessellate_sim::{Setup, World, relay};

use super::{trimmed_at, world, write};
use crate::{add_member, await_key, pin, team};

/// Relay 1 is down while Ann, who writes alone, gets her board trimmed. Then Bob may write too.
fn read_with(relays_left: usize, bobs_relay: usize) {
    let mut world = world(1, 20);
    let ([ann], group) = team(&mut world);
    world.kill(relay(1));
    write(&mut world, ann, group, 40);
    world.run_until("it is trimmed", |world| trimmed_at(world, relay(0), group) > 0);
    world.run_for(Duration::from_secs(20));
    let bob = add_member(&mut world, ann, group, 0, Role::Editor);
    let edit = world.set(ann, group, "last", "1");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.kill(ann);
    (2..5).for_each(|seat| world.kill(relay(seat)));
    world.run_for(Duration::from_secs(3));
    (1..relays_left).for_each(|seat| world.start(relay(seat)));
    pin(&mut world, bob, relay(bobs_relay));
    world.reset_connections(bob);
    world.open(bob, group);
    await_key(&mut world, bob, group, "last");
    assert_eq!(world.board(bob, group).len(), 41);
}

#[test]
fn one_relay_is_enough() {
    read_with(1, 0);
}

#[test]
fn a_relay_that_missed_the_trim_follows_its_only_peer() {
    read_with(2, 1);
}

#[test]
fn one_relay_is_enough_while_a_newer_snapshot_awaits_its_trim() {
    let mut setup = Setup::new(1);
    (setup.limits.snapshot_after_records, setup.limits.trim_grace_s) = (20, 60);
    let mut world = World::with(setup);
    let ([ann], group) = team(&mut world);
    write(&mut world, ann, group, 40);
    world.run_for(Duration::from_secs(70));
    let trimmed = trimmed_at(&mut world, relay(0), group);
    write(&mut world, ann, group, 80);
    world.run_for(Duration::from_secs(10));
    let bob = add_member(&mut world, ann, group, 0, Role::Editor);
    world.kill(ann);
    (1..5).for_each(|seat| world.kill(relay(seat)));
    world.run_for(Duration::from_secs(3));
    world.open(bob, group);
    world.run_within(Duration::from_secs(20), |world| world.board(bob, group).len() == 80);
    assert!(trimmed > 0 && trimmed == trimmed_at(&mut world, relay(0), group));
    assert_eq!(world.board(bob, group).len(), 80, "the newcomer lacks saved edits");
}
