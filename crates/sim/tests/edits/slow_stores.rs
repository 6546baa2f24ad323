//! What a device does for a closed board, when its store takes time to load that.

use std::time::Duration;

use tessellate_device::Event;
use tessellate_sim::World;

use crate::snapshots::{await_trim, world, write};
use crate::{await_key, count_events, team};

#[test]
fn it_tells_edits_that_were_seen_from_news() {
    let mut world = World::new(1);
    world.stores_load_slowly = true;
    let ([ann, bob], group) = team(&mut world);
    let told = |world: &World| count_events(world, bob, |event| matches!(event, Event::Changed { .. }));
    world.set(ann, group, "seen", "1");
    await_key(&mut world, bob, group, "seen");
    world.run_for(Duration::from_secs(1));
    let before = told(&world);
    world.kill(bob);
    world.close(bob, group);
    world.start(bob);
    world.run_for(Duration::from_secs(60));
    assert_eq!(told(&world), before);
    world.set(ann, group, "unseen", "1");
    world.run_until("it has news", |world| told(world) > before);
}

#[test]
fn it_sends_waiting_edits_and_confirms_a_snapshot() {
    let mut world = world(2, 20);
    world.stores_load_slowly = true;
    let ([ann, bob], group) = team(&mut world);
    world.isolate(bob);
    world.set(bob, group, "waiting", "1");
    world.close(bob, group);
    world.heal();
    await_key(&mut world, ann, group, "waiting");
    write(&mut world, ann, group, 32);
    await_trim(&mut world, group);
}
