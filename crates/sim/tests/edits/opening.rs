//! One request subscribes to a board, brings what the device lacks and starts the witnesses.

use std::time::Duration;

use tessellate_sim::{Fate, Lie, Setup, World, ms, relay};
use tessellate_wire::Topic;
use tessellate_wire::device::{Request, ToDevice};

use crate::alarms::pair;
use crate::synced::is_synced;
use crate::{await_key, message_to, meter, move_to, relay_of, request_from, team};

#[test]
fn a_board_is_read_one_round_trip_after_it_is_opened_and_synced_with_no_further_request() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    move_to(&mut world, ann, relay(1));
    world.close(ann, group);
    (0..100).for_each(|step| _ = world.set(bob, group, &format!("key {step}"), "1"));
    world.run_for(Duration::from_secs(5));
    let requests = meter(&mut world, move |packet| {
        request_from(packet, ann).is_some_and(|request| request.topic() == Topic::of_group(group)).into()
    });
    world.open(ann, group);
    assert!(world.run_within(ms(150), |world| world.board(ann, group).len() == 100));
    world.run_until("it is synced", |world| is_synced(world, ann, group));
    assert_eq!(requests.get(), 1);
}

#[test]
fn a_board_stays_synced_through_a_failover_which_takes_one_request() {
    let (mut world, [ann, bob], group) = pair(Setup::new(2));
    let requests = meter(&mut world, move |packet| {
        request_from(packet, ann).is_some_and(|request| request.topic() == Topic::of_group(group)).into()
    });
    world.kill(relay(0));
    world.set(bob, group, "key", "1");
    assert!(!world.run_within(ms(150), |world| !is_synced(world, ann, group)));
    assert!(world.board(ann, group).contains_key("key"));
    assert!(!world.run_within(Duration::from_secs(5), |world| !is_synced(world, ann, group)));
    assert_eq!(requests.get(), 1);
}

#[test]
fn a_standby_that_hides_the_gap_is_found_out() {
    let (mut world, [ann, bob], group) = pair(Setup::new(3));
    move_to(&mut world, bob, relay(2));
    world.make_liar(relay(1), &[Lie::Withhold], 1.0);
    world.kill(relay(0));
    world.set(bob, group, "key", "1");
    assert!(world.run_within(Duration::from_secs(15), |world| world.board(ann, group).contains_key("key")));
    assert_ne!(relay_of(&world, ann), Some(relay(1)));
}

#[test]
fn a_first_page_that_never_comes_is_asked_for() {
    let (mut world, [ann, bob], group) = pair(Setup::new(4));
    let mut has_asked = false;
    world.tamper(move |packet| {
        has_asked |= matches!(request_from(packet, ann), Some(Request::Fetch { .. }));
        let is_page = matches!(message_to(packet, ann), Some(ToDevice::Page { .. }));
        if is_page && !has_asked { Fate::Drop } else { Fate::Deliver }
    });
    world.kill(relay(0));
    world.set(bob, group, "key", "1");
    await_key(&mut world, ann, group, "key");
}

#[test]
fn a_sync_just_after_opening_brings_no_page_twice() {
    for pause_ms in [1, 50, 500] {
        let mut world = World::new(pause_ms);
        let ([ann, bob], group) = team(&mut world);
        world.close(ann, group);
        (0..200).for_each(|step| _ = world.set(bob, group, &step.to_string(), &"x".repeat(1000)));
        world.run_for(Duration::from_secs(5));
        world.narrow(ann, 256, 256);
        let paged = meter(&mut world, move |packet| match message_to(packet, ann) {
            Some(ToDevice::Page { runs, .. }) => runs.iter().map(|run| run.records.0.len()).sum(),
            _ => 0,
        });
        world.open(ann, group);
        world.run_for(ms(pause_ms));
        world.act(ann, |core| core.sync_board(group.first_board()));
        world.run_until("it is synced", |world| is_synced(world, ann, group));
        assert!((200_000..260_000).contains(&paged.get()), "{} bytes after {pause_ms} ms", paged.get());
    }
}
