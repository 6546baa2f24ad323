//! Relays ask for snapshots until they get them, and no more often than that takes.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_sim::{Dev, Fate, Message, Packet, World, relay};
use tessellate_wire::device::{Request, ToDevice, ToRelay};
use tessellate_wire::limits::SNAPSHOT_MARK;
use tessellate_wire::log::Records;
use tessellate_wire::record::{Authored, Header, Kind, Record};
use tessellate_wire::{BlobId, GroupId, Signature, StreamId, Topic, encode};

use crate::snapshots::{await_trim, trimmed_at, world, write};
use crate::{move_to, team};

#[derive(Clone, Copy, PartialEq)]
enum Asks {
    ToTake,
    ToConfirm,
}

fn asks(packet: &Packet) -> Option<Asks> {
    match &packet.message {
        Message::ToDevice(ToDevice::SnapshotWanted { confirm, .. }) => {
            Some(if confirm.is_some() { Asks::ToConfirm } else { Asks::ToTake })
        }
        _ => None,
    }
}

/// Counts the questions of one kind, and loses those whose number, from zero, is in the range.
fn lose(world: &mut World, kind: Asks, lost: std::ops::Range<usize>) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let asked = count.clone();
    world.tamper(move |packet| match asks(packet) == Some(kind) {
        true if lost.contains(&asked.replace(asked.get() + 1)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    count
}

/// Two writers at one relay, so that no other relay has anyone to ask.
fn pair(seed: u64) -> (World, [Dev; 2], GroupId) {
    let mut world = world(seed, 20);
    let ([ann, bob], group) = team(&mut world);
    move_to(&mut world, bob, relay(0));
    (world, [ann, bob], group)
}

#[test]
fn a_quiet_board_is_trimmed_although_questions_are_lost() {
    for kind in [Asks::ToTake, Asks::ToConfirm] {
        let (mut world, [ann, _], group) = pair(1);
        lose(&mut world, kind, 0..3);
        write(&mut world, ann, group, 32);
        assert!(world.run_within(Duration::from_secs(300), |world| trimmed_at(world, relay(0), group) > 0));
        world.settle();
    }
}

#[test]
fn a_few_oversized_edits_call_for_a_snapshot_and_then_no_more_are_asked_for() {
    let (mut world, [ann, _], group) = pair(1);
    let asked = lose(&mut world, Asks::ToTake, 0..0);
    world.allow_idle_tamper();
    for letter in ["a", "b", "c", "d"] {
        world.set(ann, group, "large", &letter.repeat(100_000));
        world.run_for(Duration::from_secs(1));
    }
    await_trim(&mut world, group);
    let count = asked.get();
    assert!((1..=3).contains(&count), "{count}");
    world.run_for(Duration::from_secs(300));
    assert_eq!(asked.get(), count);
}

#[test]
fn a_writer_that_never_answers_is_asked_less_and_less_often() {
    let (mut world, [ann, _], group) = pair(2);
    let asked = lose(&mut world, Asks::ToTake, 0..usize::MAX);
    write(&mut world, ann, group, 32);
    world.run_for(Duration::from_secs(1000));
    assert_eq!(asked.get(), 6);
}

#[test]
fn a_board_counts_as_overdue_from_the_second_question_until_it_has_a_snapshot() {
    let (mut world, [ann, _], group) = pair(2);
    let owner = world.federation().owner(relay(0), group.shard());
    let overdue = |world: &World| world.status(owner).unwrap().snapshots_overdue;
    lose(&mut world, Asks::ToTake, 0..2);
    write(&mut world, ann, group, 32);
    world.run_for(Duration::from_secs(10));
    assert_eq!(overdue(&world), 0);
    world.run_for(Duration::from_secs(40));
    assert_eq!(overdue(&world), 1);
    await_trim(&mut world, group);
    assert_eq!(overdue(&world), 0);
}

#[test]
fn a_writer_with_the_board_closed_is_asked_to_confirm() {
    let (mut world, [ann, bob], group) = pair(3);
    world.close(bob, group);
    write(&mut world, ann, group, 32);
    await_trim(&mut world, group);
    assert!(!world.device(bob).board_status(group.first_board()).is_open);
}

#[test]
fn the_wait_for_one_snapshots_confirmation_does_not_hurry_the_next() {
    let (mut world, [ann, _], group) = pair(4);
    let asked = lose(&mut world, Asks::ToTake, 1..usize::MAX);
    while asked.get() < 2 {
        write(&mut world, ann, group, 1);
    }
    world.run_for(Duration::from_secs(25));
    assert_eq!(asked.get(), 2);
}

#[test]
fn nobody_is_asked_for_a_snapshot_while_one_is_being_uploaded() {
    let (mut world, [ann, _], group) = pair(5);
    let asked = lose(&mut world, Asks::ToTake, 0..usize::MAX);
    write(&mut world, ann, group, 32);
    let (topic, mut stream) = (Topic::Blob(group.first_board(), BlobId::Long([1; 32])), StreamId([0; 8]));
    stream.0[..SNAPSHOT_MARK.len()].copy_from_slice(SNAPSHOT_MARK);
    for sequence in 0..4 {
        world.run_for(Duration::from_secs(20));
        let header = Header { kind: Kind::Chunk, epoch: 1, author: world.device_id(ann), stream, sequence };
        let chunk = Record::Authored(Authored { header, body: b"part", signature: Signature([0; 64]) });
        let submit =
            Request::Submit { topic, records: Records::one(&encode(&chunk)), resend: false, frees: None };
        let to = world.federation().owner(relay(0), group.shard()).into();
        world.inject(Packet { from: ann.into(), to, message: Message::ToRelay(ToRelay::Request(submit)) });
    }
    assert_eq!(asked.get(), 1);
    world.run_for(Duration::from_secs(35));
    assert_eq!(asked.get(), 2);
}

#[test]
fn large_records_call_for_a_snapshot_by_their_bytes() {
    let mut world = world(1, 5000);
    let ([ann, _], group) = team(&mut world);
    for _ in 0..120 {
        world.set(ann, group, "key", &"x".repeat(20_000));
        world.run_for(Duration::from_millis(30));
    }
    await_trim(&mut world, group);
}

#[test]
fn a_writer_that_comes_online_is_asked_at_once_if_the_last_one_has_left() {
    let (mut world, [ann, bob], group) = pair(6);
    world.kill(bob);
    let asked = lose(&mut world, Asks::ToTake, 0..1);
    while asked.get() == 0 {
        write(&mut world, ann, group, 1);
    }
    world.kill(ann);
    world.start(bob);
    world.prefer_relay(bob, relay(0));
    world.open(bob, group);
    assert!(world.run_within(Duration::from_secs(3), |_| asked.get() > 1), "nobody is asked");
}
