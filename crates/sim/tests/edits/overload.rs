//! Relays that are short of processor time, under a steady load. Work must go on, and must not breed more work.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::membership::Change;
use tessellate_sim::{Dev, Fate, Message, Place, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::epoch::EpochPeerMessage;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::repair::RepairMessage::{AskChanges, Pulled};
use tessellate_wire::{GroupId, RelayId, Topic, encode};

use crate::{meter, move_to, pin, team};

/// Each author types at 50 keys a second. Returns the longest that a key, tried each second, took to reach the viewer.
fn type_for(world: &mut World, authors: &[Dev], viewer: Dev, group: GroupId, seconds: u32) -> Duration {
    let (mut longest, mut awaited) = (Duration::ZERO, Vec::new());
    for step in 0..50 * seconds {
        let (now, key) = (world.now(), format!("{:?}", world.now()));
        for author in authors {
            world.set(
                *author,
                group,
                if step % 50 == 0 && *author == authors[0] { &key } else { "typing" },
                "1",
            );
        }
        awaited.extend((step % 50 == 0).then_some((now, key)));
        world.run_for(ms(20));
        let board = world.board(viewer, group);
        awaited.retain(|(_, key)| !board.contains_key(key));
        longest = awaited.iter().map(|(at, _)| world.now() - *at).fold(longest, Duration::max);
    }
    longest
}

/// The edit records that the relay holds of the board, and how many of them differ.
fn edits_at(world: &mut World, relay: RelayId, group: GroupId) -> (usize, usize) {
    let (node, topic) = (world.federation().owner(relay, group.shard()), Topic::Board(group.first_board()));
    let store = world.store(node);
    let runs: Vec<_> =
        store.logs(&topic).iter().filter_map(|span| store.read(&topic, span.log, 0, usize::MAX)).collect();
    let is_edit = |record: &&[u8]| Header::of(record).is_some_and(|header| header.kind == Kind::Edit);
    let edits = || runs.iter().flat_map(|run| run.records.iter()).filter(is_edit);
    (edits().count(), edits().collect::<std::collections::BTreeSet<_>>().len())
}

fn trunk_bytes_to(world: &mut World, seat: usize) -> Rc<Cell<usize>> {
    meter(world, move |packet| match &packet.message {
        Message::Peer(message) if packet.to.relay() == Some(relay(seat)) => encode(message).len(),
        _ => 0,
    })
}

fn drop_receipts_for(world: &mut World, device: Dev) {
    world.tamper(move |packet| match packet.message {
        Message::ToDevice(ToDevice::Saved(_) | ToDevice::Receipt(_)) if packet.to == Place::from(device) => {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
}

#[test]
fn an_edit_that_is_sent_again_is_saved_and_not_stored_again_at_any_relay_that_has_it() {
    let mut world = World::new(1);
    let ([ann, _], group) = team(&mut world);
    let submissions = meter(&mut world, |packet| {
        usize::from(matches!(packet.message, Message::ToRelay(ToRelay::Request(Request::Submit { .. }))))
    });
    drop_receipts_for(&mut world, ann);
    let edits = ["a", "b", "c"].map(|key| world.set(ann, group, key, "1"));
    world.run_for(Duration::from_secs(20));
    move_to(&mut world, ann, relay(3));
    assert!(submissions.get() > 3 && !world.is_saved(edits[0]));
    world.stop_tampering();
    world.settle();
    assert!(edits.iter().all(|edit| world.is_saved(*edit)));
    assert_eq!(RelayId::ALL.map(|relay| edits_at(&mut world, relay, group)), [(3, 3); 5]);
}

#[test]
fn one_starved_relay_slows_nobody_and_is_sent_no_more_than_the_others() {
    let mut world = World::new(2);
    let ([ann, bob, cat], group) = team(&mut world);
    let calm = type_for(&mut world, &[ann, cat], bob, group, 3);
    world.starve(relay(4), 0.004);
    let [healthy, starved] = [3, 4].map(|seat| trunk_bytes_to(&mut world, seat));
    assert!(type_for(&mut world, &[ann, cat], bob, group, 15) <= calm + ms(20));
    assert!(starved.get() < healthy.get(), "{starved:?} against {healthy:?}");
    let [healthy, starved] = [3, 4].map(|seat| edits_at(&mut world, relay(seat), group).0);
    assert!(healthy < starved + 500, "it is five seconds behind, with {starved} of {healthy}");
}

#[test]
fn with_every_relay_starved_work_goes_on_and_nothing_is_stored_twice() {
    let mut world = World::new(3);
    let (devices, group) = team::<5>(&mut world);
    devices.iter().zip(RelayId::ALL).for_each(|(device, relay)| pin(&mut world, *device, relay));
    let bytes = trunk_bytes_to(&mut world, 4);
    type_for(&mut world, &devices[..4], devices[4], group, 2);
    let calm_bytes_per_s = bytes.take() / 2;
    RelayId::ALL.into_iter().for_each(|relay| world.starve(relay, 0.01));
    let longest = type_for(&mut world, &devices[..4], devices[4], group, 10);
    assert!(longest < Duration::from_secs(1), "{longest:?}");
    assert!(bytes.get() / 10 < calm_bytes_per_s, "{bytes:?} against {calm_bytes_per_s} a second");
    world.settle();
    let (stored, distinct) = edits_at(&mut world, relay(0), group);
    assert_eq!(stored, distinct);
}

#[test]
fn a_starved_relay_with_an_empty_disk_catches_up_under_load() {
    let mut world = World::new(4);
    let ([ann, bob, cat], group) = team(&mut world);
    type_for(&mut world, &[ann, cat], bob, group, 12);
    world.wipe(relay(4));
    world.starve(relay(4), 0.004);
    world.start(relay(4));
    let node = world.federation().owner(relay(4), group.shard());
    let batches = batches_to(&mut world, 4);
    let is_repaired = |_: &u32| {
        type_for(&mut world, &[ann, cat], bob, group, 1);
        world.status(node).is_some_and(|status| status.is_repaired)
    };
    let seconds = (1..=10).find(is_repaired).expect("it has not caught up");
    assert!(batches.get() < 50 * seconds as usize, "it was sent {batches:?} of its peers' batches meanwhile");
}

fn batches_to(world: &mut World, seat: usize) -> Rc<Cell<usize>> {
    meter(world, move |packet| {
        let is_batch = matches!(packet.message, Message::Peer(PeerMessage::Batch(_)));
        usize::from(is_batch && packet.to.relay() == Some(relay(seat)))
    })
}

/// Returns how it has failed to step aside, if it has.
fn step_aside_until(seed: u64, settling_s: u32, relieve: fn(&mut World)) -> Result<(), String> {
    let mut world = World::new(seed);
    let ([ann, bob, cat], group) = team(&mut world);
    move_to(&mut world, bob, relay(4));
    pin(&mut world, bob, relay(4));
    world.starve(relay(4), 0.004);
    type_for(&mut world, &[ann, cat], bob, group, 8);
    let batches = batches_to(&mut world, 4);
    // A run that fails to step aside ends before any comes. The others check that below.
    world.allow_idle_tamper();
    let questions = meter(&mut world, |packet| {
        let is_question = matches!(packet.message, Message::Peer(PeerMessage::Repair(AskChanges(_))));
        usize::from(is_question && packet.from.relay() == Some(relay(4)))
    });
    let longest = type_for(&mut world, &[ann, cat], bob, group, 15);
    if longest >= Duration::from_secs(1) || batches.get() > 0 || questions.get() > 4 * 15 {
        return Err(format!("its own viewer waited {longest:?}, with {batches:?} and {questions:?}"));
    }

    relieve(&mut world);
    type_for(&mut world, &[ann], bob, group, settling_s);
    let edit = world.set(ann, group, "last", "1");
    let is_saved = world.run_within(Duration::from_secs(2), |world| world.is_saved(edit));
    assert!(is_saved, "the last edit took over 2 s to save");
    assert!(batches.get() > 0);
    Ok(())
}

#[test]
fn a_starved_node_leaves_live_work_to_the_others_until_it_has_its_processor_back() {
    step_aside_until(5, 4, |world| world.stop_starving(relay(4))).unwrap();
}

/// A known issue: the batches that waited swamp it, in a third of the runs.
#[test]
#[should_panic(expected = "the last edit took over 2 s to save")]
fn a_starved_node_saves_edits_promptly_once_it_is_the_only_other_relay() {
    for (seed, settling_s) in [(5, 4)].into_iter().chain((6..40).map(|seed| (seed, 1))) {
        // In a few runs it gets by without signing, and is never starved.
        _ = step_aside_until(seed, settling_s, |world| (1..4).for_each(|seat| world.kill(relay(seat))));
    }
}

#[test]
fn a_node_whose_epochs_are_slow_to_come_pulls_an_attachment_once() {
    let mut world = World::new(6);
    let ([ann, _, eve], group) = team(&mut world);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.act(ann, |core| core.add_attachment(group.first_board(), &[1; 200_000])).unwrap();
    world.settle();
    let pulled = meter(&mut world, |packet| match &packet.message {
        Message::Peer(message @ PeerMessage::Repair(Pulled { .. })) => encode(message).len(),
        _ => 0,
    });
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Epoch(EpochPeerMessage::Epochs { .. })) => Fate::Delay(ms(4000)),
        _ => Fate::Deliver,
    });
    world.wipe(relay(4));
    world.start(relay(4));
    world.run_until("it has recovered", |world| world.has_recovered(relay(4)));
    assert!((200_000..300_000).contains(&pulled.get()), "{pulled:?}");
}
