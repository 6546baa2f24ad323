//! One removal holds on every board, and takes no saved edit from any.

use std::time::Duration;

use tessellate_sim::{Fate, World, ms, nth_board, relay};
use tessellate_wire::Topic;
use tessellate_wire::device::{Interest, Request, ToDevice};
use tessellate_wire::log::{Head, LogId, Run};
use tessellate_wire::record::{Header, Record};

use super::{read, records_at, remove, save_and_close};
use crate::liars::tell_in;
use crate::{await_key, message_to, request_from, team};

#[test]
fn a_removed_device_that_stays_subscribed_is_sent_nothing_of_any_board() {
    let mut world = World::new(1);
    let ([ann, eve], group) = team(&mut world);
    let boards = [0, 1, 2].map(|number| nth_board(group, number));
    boards.into_iter().for_each(|board| _ = read(&mut world, eve, board));
    world.send_as(
        eve,
        Request::Subscribe { topic: Topic::Group(group), interest: Interest::Live, opening: None },
    );
    world.run_for(ms(500));
    world.tamper(move |packet| match request_from(packet, eve) {
        Some(Request::Unsubscribe { .. } | Request::Subscribe { .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    remove(&mut world, ann, group, eve);
    let told = world.meter_or_none(move |packet| match message_to(packet, eve) {
        Some(ToDevice::Run { topic, .. } | ToDevice::Changed { topic }) => topic.group().is_some().into(),
        _ => 0,
    });
    (0..4).for_each(|number| save_and_close(&mut world, ann, nth_board(group, number), "later"));
    assert_eq!(told.get(), 0);
    world.stop_tampering();
    world.settle();
}

/// The first board is empty, and the relays that remove Eve have never heard of hers.
#[test]
fn a_board_made_offline_and_saved_by_a_minority_outlasts_its_author_and_either_signer() {
    for wiped in [3, 4] {
        let mut world = World::new(2);
        let ([ann, bob, _, eve], group) = team(&mut world);
        let board = nth_board(group, 1);
        world.isolate(eve);
        world.open(eve, board);
        let edit = world.set(eve, board, "late", "eve");
        world.run_for(ms(300));
        world.heal();
        world.partition(&[relay(3).into(), relay(4).into(), eve.into()]);
        remove(&mut world, ann, group, eve);
        world.run_until("it is saved", |world| world.is_saved(edit));
        world.destroy(eve);
        world.wipe(relay(wiped));
        world.end_faults();
        // It must not wait for a review, since this signer's disk may be the next to go.
        let has = |world: &mut World, is_wanted: fn(Record) -> bool| {
            records_at(world, relay(7 - wiped), board)
                .iter()
                .any(|record| Record::parse(record).is_ok_and(is_wanted))
        };
        world.run_until("it is fenced", |world| has(world, |record| matches!(record, Record::Fence(_))));
        assert!(
            has(&mut world, |record| matches!(record, Record::Pledge(_))),
            "the pledge has not come with the fence"
        );
        world.open(bob, board);
        await_key(&mut world, bob, board, "late");
        world.settle();
    }
}

/// Both boards have a log of one name, and Ann has forgotten its hashes when the fences come.
#[test]
fn fences_that_a_liar_brings_from_another_board_count_for_nothing() {
    let mut world = World::new(3);
    let ([ann, _, _, _, eve], group) = team(&mut world);
    let [early, late] = [1, 2].map(|number| nth_board(group, number));
    save_and_close(&mut world, eve, early, "early");
    [ann, eve].into_iter().for_each(|device| _ = read(&mut world, device, late));
    world.partition(&[relay(4).into(), eve.into()]);
    remove(&mut world, ann, group, eve);
    world.set(eve, late, "late", "eve");
    world.run_until("her relay has it", |world| !records_at(world, relay(4), late).is_empty());
    world.run_for(ms(1000));
    world.destroy(eve);
    world.heal();
    world.run_for(Duration::from_secs(60));

    world.distrust(relay(4));
    let fences =
        records_at(&mut world, relay(4), early).into_iter().filter(|record| Header::of(record).is_none());
    let run = Run { log: LogId { relay: relay(4), run: 1 }, after: Head::START, records: fences.collect() };
    assert_eq!(run.records.iter().count(), 5);
    relay(4).others().for_each(|peer| tell_in(&mut world, peer, Topic::Board(late), run.clone(), Vec::new()));
    world.run_for(Duration::from_secs(60));
    assert!(world.board(ann, late).is_empty(), "the late edit counts");
}
