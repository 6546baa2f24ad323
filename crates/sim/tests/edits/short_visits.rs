//! Visits that end before any receipt comes do not fill relays with copies of an upload.

use std::cell::Cell;
use std::rc::Rc;

use tessellate_sim::{World, ms, relay};
use tessellate_wire::Topic;
use tessellate_wire::device::Request;

use crate::snapshots::ask_for_snapshot;
use crate::{request_from, team};

#[test]
fn visits_that_end_before_a_snapshots_receipts_store_no_more_copies() {
    let mut world = World::new(1);
    let ([ann], group) = team(&mut world);
    world.set(ann, group, "key", &"x".repeat(10_000));
    world.settle();
    let sent = Rc::new(Cell::new(None));
    let seen = sent.clone();
    world.watch(move |packet| {
        if let Some(Request::Submit { topic: topic @ Topic::Blob(..), .. }) = request_from(packet, ann) {
            seen.set(Some(*topic));
        }
    });
    let mut upload = None;
    for visit in 0..30 {
        world.prefer_relay(ann, relay(visit % 5));
        world.restart(ann);
        world.open(ann, group);
        if visit == 0 {
            world.run_until("it is synced", |world| {
                world.device(ann).board_status(group.first_board()).is_synced
            });
            ask_for_snapshot(&mut world, ann, 0, group);
        }
        world.run_until("the snapshot's only chunk is sent", |_| sent.get().is_some());
        let topic = sent.take();
        assert_eq!(upload.or(topic), topic, "another snapshot is taken");
        upload = topic;
        world.pause(ann);
        world.run_for(ms(500));
    }
    let topic = upload.unwrap();
    for seat in 0..5 {
        let owner = world.federation().owner(relay(seat), topic.shard());
        let copies: u64 = world.store(owner).logs(&topic).iter().map(|span| span.head.position).sum();
        // At most one in each relay's log.
        assert!(copies <= 5, "each visit stores the chunk again: {copies} copies");
        assert!(copies > 0, "the chunk has not arrived");
    }
}

/// Each visit ends as soon as the board is synced and its edit is saved.
#[test]
fn a_board_that_only_has_short_visits_is_trimmed() {
    fn run<const WRITERS: usize>(seed: u64) {
        let mut world = crate::snapshots::world(seed, 20);
        let (writers, group) = team::<WRITERS>(&mut world);
        writers.iter().for_each(|writer| world.kill(*writer));
        for visit in 0..100 {
            let writer = writers[visit % WRITERS];
            world.start(writer);
            world.open(writer, group);
            world.run_until("it is synced", |world| {
                world.device(writer).board_status(group.first_board()).is_synced
            });
            let edit = world.set(writer, group, &visit.to_string(), &"x".repeat(1_000));
            world.run_until("it is saved", |world| world.is_saved(edit));
            world.kill(writer);
            world.run_for(ms(100));
        }
        let trimmed = crate::snapshots::trimmed_at(&mut world, relay(0), group);
        assert!(trimmed >= 50, "{WRITERS} writers' visits get {trimmed} records trimmed");
    }
    (0..3).for_each(|seed| (run::<1>(seed), run::<2>(seed)).0);
}
