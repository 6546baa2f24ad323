//! Work is saved at a relay's limits, and what waits there does not multiply.

use std::time::Duration;

use tessellate_device::Event;
use tessellate_sim::{Fate, Message, Setup, World, ms, relay};
use tessellate_wire::Topic;
use tessellate_wire::device::{Request, ToDevice};

use crate::snapshots::{ask_for_snapshot, trimmed_at};
use crate::space::{attach, fill, remove, save, with_quota};
use crate::{await_key, count_events, request_from, team};

const MINUTE: Duration = Duration::from_secs(60);

#[test]
fn an_upload_ends_at_a_rate_limit_of_less_than_a_chunk_a_second() {
    let mut setup = Setup::new(1);
    setup.limits.device_bytes_per_s = 16_000;
    let mut world = World::with(setup);
    let ([ann], group) = team(&mut world);
    attach(&mut world, ann, group, 300_000);
}

#[test]
fn two_relays_save_small_edits_of_far_more_than_the_rate_limits_burst() {
    let mut setup = Setup::new(1);
    setup.limits.device_bytes_per_s = 1_000_000;
    let mut world = World::with(setup);
    let ([ann], group) = team(&mut world);
    (2..5).for_each(|seat| world.kill(relay(seat)));
    world.run_for(ms(10_000));
    (0..300).for_each(|_| _ = world.set(ann, group, "key", &"x".repeat(40_000)));
    assert!(save(&mut world, ann, group, "later"));
}

#[test]
fn a_group_far_over_its_quota_gets_the_snapshot_that_frees_what_was_removed() {
    let mut world = with_quota(1 << 20);
    let ([ann], group) = team(&mut world);
    let blob = attach(&mut world, ann, group, 1_000_000);
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::SnapshotWanted { .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    fill(&mut world, ann, group);
    (0..33).for_each(|_| _ = world.set(ann, group, "key", &"x".repeat(30_000)));
    remove(&mut world, ann, group, blob);
    // The relay has forgotten its promise, and no edit is left to renew it.
    world.restart(relay(0));
    world.run_for(MINUTE);
    world.stop_tampering();
    let before = trimmed_at(&mut world, relay(1), group);
    let is_trimmed = world.run_within(20 * MINUTE, |world| trimmed_at(world, relay(1), group) > before);
    assert!(is_trimmed, "the snapshot is refused");
}

#[test]
fn restarts_take_no_further_snapshot_while_a_notice_waits() {
    let mut world = World::new(1);
    let ([ann], group) = team(&mut world);
    assert!(save(&mut world, ann, group, "1"));
    world.tamper(move |packet| match request_from(packet, ann) {
        Some(Request::Submit { topic: Topic::Board(_), .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    for _ in 0..4 {
        world.restart(ann);
        world.run_for(ms(500));
        ask_for_snapshot(&mut world, ann, 0, group);
        world.run_for(ms(1_000));
    }
    assert_eq!(crate::snapshots::blobs(&mut world, group), 1);
}

#[test]
fn restarts_publish_nothing_again_while_edits_wait_behind_the_quota() {
    let mut world = with_quota(200_000);
    let ([ann, bob], group) = team(&mut world);
    (2..5).for_each(|seat| world.kill(relay(seat)));
    world.run_for(ms(10_000));
    fill(&mut world, bob, group);
    await_key(&mut world, ann, group, "d1 0");
    world.kill(bob);
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Witness(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.restart(ann);
    world.set(ann, group, "d1 0", "built on Bob's");
    for _ in 0..6 {
        world.run_for(ms(15_000));
        world.restart(ann);
    }
    let copies = count_events(&world, ann, |event| matches!(event, Event::Republished { .. }));
    assert!(copies <= 1, "{copies} copies wait in the outbox");
}

#[test]
#[should_panic(expected = "the group stays full")]
fn a_writer_with_over_two_quotas_of_unsaved_edits_makes_room() {
    let mut world = with_quota(500_000);
    let ([ann], group) = team(&mut world);
    world.isolate(ann);
    let edits: Vec<_> = (0..100).map(|_| world.set(ann, group, "key", &"x".repeat(30_000))).collect();
    world.heal();
    assert!(world.run_within(10 * MINUTE, |world| world.is_saved(edits[99])), "the group stays full");
}
