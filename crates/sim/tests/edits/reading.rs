//! Getting exactly the saved edits, whichever relays they come from.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::membership::Change;
use tessellate_device::{EditId, Error, Event, Store};
use tessellate_sim::{Dev, Fate, Message, Packet, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::epoch::EpochPeerMessage;
use tessellate_wire::log::{Head, LogId, Records, Run};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::record::{Header, Kind, Record};
use tessellate_wire::{DeviceId, StreamId, Topic};

use crate::{await_key, count_events, cut_from_peers, message_to, move_to, pin, relay_of, team};

#[test]
fn a_reader_that_keeps_changing_relay_gets_each_saved_edit_once() {
    // A move to the furthest relay takes longer than four steps, so some are abandoned half-way.
    let visited = change_relay_while_reading(4);
    assert!(visited >= 3, "the reader only used {visited} relays");
    change_relay_while_reading(1);
}

/// Returns how many relays the reader got as far as using.
fn change_relay_while_reading(steps_for_each: usize) -> usize {
    let mut world = World::new(1);
    world.device_config.page_bytes = 1;
    let ([reader, writers @ ..], group) = team::<6>(&mut world);
    let (mut made, mut visited) = (Vec::new(), std::collections::BTreeSet::new());
    for step in 0..60 {
        made.extend(writers.map(|writer| world.set(writer, group, &format!("{writer:?} {step}"), "1")));
        world.prefer_relay(writers[step % 5], relay(step / 5 % 5));
        world.prefer_relay(reader, relay(step / steps_for_each % 5));
        world.run_for(ms(100));
        visited.extend(relay_of(&world, reader));
    }
    world.settle();
    let merged = world.events(reader).iter().filter_map(|event| match event {
        Event::Merged { edits, .. } => Some(edits.ids()),
        _ => None,
    });
    let mut merged: Vec<EditId> = merged.flatten().collect();
    merged.sort();
    made.sort();
    assert!(made.iter().all(|edit| world.is_saved(*edit)));
    assert_eq!(merged, made);
    visited.len()
}

#[test]
fn a_board_opens_from_the_devices_own_disk_and_is_not_fetched_again() {
    let mut world = World::new(2);
    let ([ann, bob], group) = team(&mut world);
    // Enough for the journal to be folded several times.
    for round in 0..400 {
        world.set(ann, group, &(round % 10).to_string(), &"x".repeat(1000));
        world.run_for(ms(20));
    }
    world.run_for(Duration::from_secs(60));
    let board = world.board(bob, group);
    world.isolate(bob);
    world.restart(bob);
    assert_eq!(world.board(bob, group), board);
    let stored_bytes = stored_bytes(&world, bob);
    assert!(stored_bytes < 200_000, "400 kB of edits left {stored_bytes} bytes for a board of 20 kB");

    let pages = world.meter_or_none(move |packet| {
        usize::from(matches!(message_to(packet, bob), Some(ToDevice::Page { .. })))
    });
    world.settle();
    assert_eq!(pages.get(), 0);
}

#[test]
fn a_closed_board_gets_one_hint_and_no_records() {
    let mut world = World::new(3);
    let ([ann, bob], group) = team(&mut world);
    world.close(bob, group);
    world.run_for(Duration::from_secs(1));
    let runs = world.meter_or_none(move |packet| {
        usize::from(matches!(message_to(packet, bob), Some(ToDevice::Run { .. })))
    });
    let hints = |world: &World| {
        count_events(world, bob, |event| *event == Event::Changed { board: group.first_board() })
    };
    for value in 0..20 {
        world.set(ann, group, "key", &value.to_string());
        world.run_for(ms(200));
    }
    assert_eq!((hints(&world), runs.get()), (1, 0));
    world.restart(bob);
    world.run_until("it is reminded", |world| hints(world) == 2);
    world.open(bob, group);
    await_key(&mut world, bob, group, "key");
    assert_eq!(world.board(bob, group)["key"], "19");
}

#[test]
fn only_the_newest_presence_is_sent() {
    let mut world = World::new(4);
    let ([ann, bob], group) = team(&mut world);
    world.run_for(Duration::from_secs(1));
    for position in 0..100 {
        world.act(ann, |core| core.set_presence(group.first_board(), vec![position])).unwrap();
        world.run_for(ms(5));
    }
    world.run_for(Duration::from_secs(1));
    let seen = world.events(bob).iter().filter_map(|event| match event {
        Event::Presence { state, .. } => Some(state[0]),
        _ => None,
    });
    let seen: Vec<u8> = seen.collect();
    assert!(seen.is_sorted() && seen.len() <= 12 && seen.last() == Some(&99), "{seen:?}");
}

#[test]
fn a_board_is_live_though_an_older_subscription_is_answered_as_it_opens() {
    let mut world = World::new(4);
    let ([ann, bob], group) = team(&mut world);
    world.run_for(Duration::from_secs(1));
    world.close(bob, group);
    world.run_for(Duration::from_micros(200));
    // The answer and the app's call then fall in one turn.
    world.pause(bob);
    world.run_for(ms(100));
    world.open(bob, group);
    world.resume(bob);
    world.run_for(Duration::from_secs(1));
    world.act(ann, |core| core.set_presence(group.first_board(), vec![7])).unwrap();
    world.run_for(Duration::from_secs(1));
    assert_eq!(count_events(&world, bob, |event| matches!(event, Event::Presence { .. })), 1);
}

#[test]
fn an_update_that_is_not_yjs_is_skipped_by_everyone() {
    let mut world = World::new(5);
    let ([ann, bob], group) = team(&mut world);
    world.close(ann, group);
    // Only a light board sends whatever it is given.
    world.act(ann, |core| {
        core.open_light_board(group.first_board(), false);
        core.submit_edit(group.first_board(), vec![1, 1, 0xff, 0xff, 0xff]).unwrap()
    });
    world.open(ann, group);
    world.set(ann, group, "key", "1");
    await_key(&mut world, bob, group, "key");
    world.restart(ann);
    world.settle();
}

/// Otherwise it would be called saved, and so would every later edit that builds on it.
#[test]
fn an_edit_that_other_members_would_skip_is_not_taken() {
    use yrs::{Any, Map, WriteTxn};
    let mut world = World::new(5);
    let ([ann, bob], group) = team(&mut world);
    let too_deep = (0..600).fold(Any::Null, |inner, _| Any::from(vec![inner]));
    let outcome = world.act(ann, |core| {
        let board = core.document(group.first_board()).unwrap();
        let (_, update) = board.edit(|edit| edit.get_or_insert_map("map").insert(edit, "deep", too_deep));
        core.submit_edit(group.first_board(), update.unwrap())
    });
    assert!(matches!(outcome, Err(Error::BadUpdate(_))), "{outcome:?}");
    world.set(ann, group, "key", "1");
    await_key(&mut world, bob, group, "key");
    world.settle();
}

#[test]
fn records_that_a_relay_makes_up_are_never_merged_and_do_not_pile_up() {
    let mut world = World::new(6);
    let ([ann, bob], group) = team(&mut world);
    world.distrust(relay(0));
    let (topic, key) = (Topic::Board(group.first_board()), world.signer(relay(0)).secret.clone());
    let (log, mut after) = (LogId { relay: relay(0), run: 1 }, Head::START);
    let from = world.federation().owner(relay(0), group.shard()).into();
    for sequence in 0..700 {
        // The first names a member as its author. The rest are from an epoch that will never come.
        let (author, epoch) =
            if sequence == 0 { (world.device_id(bob), 1) } else { (DeviceId(key.public().0), 99) };
        let header = Header { kind: Kind::Edit, epoch, author, stream: StreamId([0; 8]), sequence };
        let record = Record::author(&topic, header, &[1; 60_000], &key);
        let run = Run { log, after, records: Records::one(&record) };
        after = after.next(&Record::digest(&topic, &record));
        world.inject(Packet {
            from,
            to: ann.into(),
            message: Message::ToDevice(ToDevice::Run { topic, run }),
        });
    }
    world.run_for(Duration::from_secs(5));
    assert_eq!(count_events(&world, ann, |event| matches!(event, Event::Merged { .. })), 0);
    assert_ne!(relay_of(&world, ann), Some(relay(0)));
    world.set(ann, group, "key", "1");
    world.settle();
    assert!(stored_bytes(&world, ann) < 100_000);
}

fn stored_bytes(world: &World, device: Dev) -> usize {
    world.device(device).store().scan(b"").unwrap().iter().map(|(_, value)| value.len()).sum()
}

#[test]
fn a_relay_takes_an_edit_once_however_many_writers_hand_it_in() {
    let mut world = World::new(7);
    let (devices @ [.., eve], group) = team::<4>(&mut world);
    devices.into_iter().for_each(|device| move_to(&mut world, device, relay(4)));
    world.run_for(Duration::from_secs(1));
    crate::mute_warnings(&mut world);
    cut_from_peers(&mut world, relay(4));
    world.set(eve, group, "key", "eve");
    devices.into_iter().for_each(|device| await_key(&mut world, device, group, "key"));
    world.destroy(eve);
    devices[..3].iter().for_each(|device| world.prefer_relay(*device, relay(0)));
    world.kill(relay(4));
    world.run_for(Duration::from_secs(10));
    let logs = world
        .store(world.federation().owner(relay(0), group.shard()))
        .logs(&Topic::Board(group.first_board()));
    let taken = logs.iter().filter(|span| span.log.relay == relay(0)).map(|span| span.head.position);
    assert_eq!(taken.sum::<u64>(), 1);
}

/// Only relay 4 has learnt the epoch, so its witness might be a liar's. The others hold an edit that is sealed in it.
#[test]
fn a_reader_is_not_synced_while_it_fetches_the_epoch_of_a_saved_edit() {
    let mut world = World::new(7);
    let ([ann, bob], group) = team(&mut world);
    move_to(&mut world, bob, relay(4));
    pin(&mut world, ann, relay(0));
    world.tamper(|packet| match &packet.message {
        Message::Peer(PeerMessage::Epoch(
            EpochPeerMessage::Prepare { .. }
            | EpochPeerMessage::Accept { .. }
            | EpochPeerMessage::Assents { .. },
        )) => Fate::Deliver,
        Message::Peer(PeerMessage::Epoch(_)) if packet.to.relay() != Some(relay(4)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.commit(bob, group, Change::Rotate);
    let edit = world.set(bob, group, "key", "1");
    world.run_for(Duration::from_secs(1));
    assert!(world.is_saved(edit) && world.board(ann, group).is_empty());
    world.act(ann, |core| core.sync_board(group.first_board()));
    let is_synced = |world: &mut World| world.device(ann).board_status(group.first_board()).is_synced;
    assert!(!world.run_within(Duration::from_secs(5), is_synced));
    world.stop_tampering();
    world.run_until("it is synced", is_synced);
    assert!(world.board(ann, group).contains_key("key"));
}

/// As when a fetch was repeated, and both were answered.
#[test]
fn a_page_that_comes_twice_does_not_make_later_ones_come_twice() {
    let mut world = World::new(1);
    world.device_config.page_bytes = 4_000;
    let ([ann, bob], group) = team(&mut world);
    world.close(bob, group);
    crate::snapshots::write(&mut world, ann, group, 800);
    world.narrow(bob, 64, 64);
    let cursors = Rc::new(RefCell::new(Vec::new()));
    let (asked, first) = (cursors.clone(), Rc::new(RefCell::new(None)));
    let copy = first.clone();
    world.watch(move |packet| {
        if let Some(Request::Fetch { topic: Topic::Board(_), cursor, .. }) = crate::request_from(packet, bob)
        {
            asked.borrow_mut().push(cursor.clone());
            copy.borrow_mut().get_or_insert_with(|| packet.clone());
        }
    });
    world.open(bob, group);
    world.run_until("he fetches", |_| first.borrow().is_some());
    world.inject(first.take().unwrap());
    world.run_until("he is synced", |world| world.device(bob).board_status(group.first_board()).is_synced);
    let repeats = cursors.borrow().windows(2).filter(|pair| pair[0] == pair[1]).count();
    assert!(cursors.borrow().len() > 4 && repeats <= 1, "he has asked for {repeats} pages twice");
}
