//! Attachments, and the large edits that releases up to 0.5 sent in blobs.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_device::{Error, Event, Store};
use tessellate_sim::{Dev, Fate, Lie, Message, Packet, Setup, World, ms, relay};
use tessellate_wire::device::{Operation, Request, ToDevice, ToRelay};
use tessellate_wire::log::{Head, LogId, Records, Run};
use tessellate_wire::receipt::Holds;
use tessellate_wire::receipt::Witness;
use tessellate_wire::record::Record;
use tessellate_wire::{BlobId, GroupId, Refusal, RelayId, Topic};

use crate::liars::tell_in;
use crate::{
    await_key, count_events, cut_from_peers, message_to, meter, pin, relay_of, request_from, snapshots, team,
};

pub fn blob_bytes_to(device: Dev) -> impl Fn(&Packet) -> usize {
    move |packet| match message_to(packet, device) {
        Some(ToDevice::Page { topic: Topic::Blob(..), runs, .. }) => {
            runs.iter().map(|run| run.records.0.len()).sum()
        }
        _ => 0,
    }
}

/// The blob that the device has last sent a chunk of.
fn watch_uploads(world: &mut World, device: Dev) -> Rc<Cell<Option<BlobId>>> {
    let latest = Rc::new(Cell::new(None));
    let seen = latest.clone();
    world.watch(move |packet| {
        if let Some(Request::Submit { topic: Topic::Blob(_, blob), .. }) = request_from(packet, device) {
            seen.set(Some(*blob));
        }
    });
    latest
}

#[test]
fn a_large_board_cut_at_nine_tenths_resumes_while_a_small_one_stays_live() {
    const SIZE: usize = 50 << 20;
    let mut world = World::new(1);
    let ([ann, bob], small) = team(&mut world);
    let large = world.group_of(ann, &[bob]);
    world.close(bob, large);
    let edit = world.set(ann, large, "picture", &"x".repeat(SIZE));
    let mut rounds = 0;
    let mut small_edit_is_quick = |world: &mut World| {
        rounds += 1;
        let key = rounds.to_string();
        world.set(ann, small, &key, "1");
        assert!(
            world.run_within(ms(200), |world| world.board(bob, small).contains_key(&key)),
            "edit {key} was late"
        );
    };
    while !world.is_saved(edit) {
        small_edit_is_quick(&mut world);
        world.run_for(ms(500));
    }

    let received = meter(&mut world, move |packet| match message_to(packet, bob) {
        Some(ToDevice::Page { topic, runs, .. }) if topic.group() == Some(large) => {
            runs.iter().map(|run| run.records.0.len()).sum()
        }
        _ => 0,
    });
    world.open(bob, large);
    while received.get() < SIZE / 10 * 9 {
        small_edit_is_quick(&mut world);
    }
    assert!(world.board(bob, large).is_empty());
    world.restart(bob);
    world.run_until("it is synced", |world| world.device(bob).board_status(large.first_board()).is_synced);
    assert_eq!(world.board(bob, large)["picture"].len(), SIZE);
    assert!(received.get() < SIZE + SIZE / 20, "{} bytes were sent", received.get());
}

#[test]
fn an_oversized_edit_is_not_saved_before_its_blob() {
    let mut world = World::new(2);
    world.sends_edits_in_blobs = true;
    let ([ann, bob], group) = team(&mut world);
    world.tamper(move |packet| match request_from(packet, ann) {
        Some(Request::Submit { topic: Topic::Blob(..), .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let large = world.set(ann, group, "key", &"x".repeat(200_000));
    let next = world.set(ann, group, "key", "small");
    world.run_for(Duration::from_secs(10));
    assert!(!world.is_saved(large) && !world.is_saved(next));
    world.stop_tampering();
    world.restart(ann);
    world.settle();
    assert_eq!(world.board(bob, group)["key"], "small");
}

/// A writer downloads it when it reads its board afresh.
#[test]
fn an_oversized_edits_blob_is_not_reported_as_an_attachment() {
    let mut world = World::new(2);
    world.sends_edits_in_blobs = true;
    let ([ann, _], group) = team(&mut world);
    // With two relays the chunks are saved, and stay in the outbox.
    (2..5).for_each(|seat| world.kill(relay(seat)));
    let blob = watch_uploads(&mut world, ann);
    let large = world.set(ann, group, "key", &"x".repeat(200_000));
    world.run_until("it is saved", |world| world.is_saved(large));
    // An open board would know that this is no attachment.
    world.close(ann, group);
    world.run_until("it is downloaded", |world| {
        world.act(ann, |core| core.attachment(group.first_board(), blob.get().unwrap())).unwrap().is_some()
    });
    world.open(ann, group);
    world.run_for(Duration::from_secs(2));
    world.restart(ann);
    world.run_for(Duration::from_secs(10));
    assert_eq!(count_events(&world, ann, |event| matches!(event, Event::AttachmentSaved { .. })), 0);
}

#[test]
fn an_attachment_survives_its_uploader_crashing_and_is_fetched_only_on_demand() {
    let mut world = World::new(3);
    let ([ann, bob], group) = team(&mut world);
    let content: Vec<u8> = (0..2_000_000u32).map(|index| (index % 251) as u8).collect();
    let received = meter(&mut world, blob_bytes_to(bob));
    let blob = world.act(ann, |core| core.add_attachment(group.first_board(), &content)).unwrap();
    world.run_for(ms(300));
    assert_eq!(world.device(ann).board_status(group.first_board()).unsaved_attachments, 1);
    world.restart(ann);
    let is_saved = |event: &Event| *event == Event::AttachmentSaved { board: group.first_board(), blob };
    world.run_until("it is saved", |world| count_events(world, ann, is_saved) == 1);
    world.set(ann, group, "picture", &blob.to_string());
    await_key(&mut world, bob, group, "picture");
    world.power_off(ann);
    assert_eq!(received.get(), 0);

    assert_eq!(world.act(bob, |core| core.attachment(group.first_board(), blob)), Ok(None));
    let is_ready = |event: &Event| *event == Event::AttachmentReady { board: group.first_board(), blob };
    world.run_until("it is here", |world| count_events(world, bob, is_ready) == 1);
    assert!(world.act(bob, |core| core.attachment(group.first_board(), blob)) == Ok(Some(content)));
}

#[test]
fn a_restart_resumes_an_empty_attachment_and_drops_a_removed_one() {
    let mut world = World::new(3);
    let ([ann, bob], group) = team(&mut world);
    world.isolate(ann);
    let [empty, removed] = [Vec::new(), vec![7; 2_000_000]]
        .map(|content| world.act(ann, |core| core.add_attachment(group.first_board(), &content)).unwrap());
    world.act(ann, |core| core.remove_attachment(group.first_board(), removed)).unwrap();
    world.run_for(ms(300));
    world.restart(ann);
    world.heal();
    let later = world.set(ann, group, "later", "1");
    world.run_until("later edits are saved", |world| world.is_saved(later));

    let fetch = |world: &mut World, blob| {
        let ask = |_| {
            world.run_for(Duration::from_secs(1));
            world.act(bob, |core| core.attachment(group.first_board(), blob))
        };
        (0..60).map(ask).find_map(Result::transpose).map(|answer| answer.map(|content| content.len()))
    };
    assert_eq!(fetch(&mut world, empty), Some(Ok(0)));
    assert_eq!(fetch(&mut world, removed), Some(Err(Error::NoSuchAttachment)));
    world.settle();
}

#[test]
fn an_attachment_that_is_removed_while_it_downloads_is_never_returned_in_part() {
    let mut world = World::new(3);
    world.device_config.page_bytes = 1;
    let ([ann, bob], group) = team(&mut world);
    let content = vec![7; 2_000_000];
    let blob = world.act(ann, |core| core.add_attachment(group.first_board(), &content)).unwrap();
    world.run_for(Duration::from_secs(10));
    let received = meter(&mut world, blob_bytes_to(bob));
    assert_eq!(world.act(bob, |core| core.attachment(group.first_board(), blob)), Ok(None));
    world.run_until("some has come", |_| received.get() > 200_000);
    world.act(bob, |core| core.remove_attachment(group.first_board(), blob)).unwrap();
    for _ in 0..100 {
        world.run_for(ms(100));
        let fetched = world.act(bob, |core| core.attachment(group.first_board(), blob)).ok().flatten();
        assert!(fetched.is_none_or(|fetched| fetched == content));
    }
}

#[test]
fn an_attachment_whose_author_is_away_is_waited_for_without_a_fuss() {
    let mut world = World::new(4);
    let ([ann, bob], group) = team(&mut world);
    world.isolate(ann);
    let blob = world.act(ann, |core| core.add_attachment(group.first_board(), &[7; 100_000])).unwrap();
    let wait_a_minute = |world: &mut World| {
        for _ in 0..60 {
            assert_eq!(world.act(bob, |core| core.attachment(group.first_board(), blob)), Ok(None));
            world.run_for(Duration::from_secs(1));
        }
    };
    (0..3).for_each(|_| wait_a_minute(&mut world));
    let moves =
        |world: &World| crate::count_events(world, bob, |event| matches!(event, Event::Connectivity(_)));
    let fetches = meter(&mut world, move |packet| {
        matches!(crate::request_from(packet, bob), Some(Request::Fetch { topic: Topic::Blob(..), .. })).into()
    });
    let moves_before = moves(&world);
    wait_a_minute(&mut world);
    assert_eq!(moves(&world), moves_before);
    assert!(fetches.get() <= 40, "{} fetches in a minute", fetches.get());

    world.heal();
    let is_ready = |event: &Event| matches!(event, Event::AttachmentReady { .. });
    world.run_until("it has come", |world| crate::count_events(world, bob, is_ready) > 0);
    assert_eq!(world.act(bob, |core| core.attachment(group.first_board(), blob)), Ok(Some(vec![7; 100_000])));
}

#[test]
fn chunks_that_a_relay_spoils_are_fetched_from_another() {
    let mut world = World::new(5);
    let ([ann, bob], group) = team(&mut world);
    let blob = world.act(ann, |core| core.add_attachment(group.first_board(), &[1; 300_000])).unwrap();
    world.run_for(Duration::from_secs(5));
    world.make_liar(relay(1), &[Lie::Corrupt], 1.0);
    let is_here = |world: &mut World| {
        world.run_for(Duration::from_secs(1));
        world.act(bob, |core| core.attachment(group.first_board(), blob)) == Ok(Some(vec![1; 300_000]))
    };
    assert!((0..5).any(|_| is_here(&mut world)));
    assert_ne!(relay_of(&world, bob), Some(relay(1)));
}

#[test]
fn a_chunk_that_the_last_relay_spoiled_is_fetched_again_at_once() {
    let mut world = World::new(1);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    world.prefer_relay(ann, relay(1));
    world.prefer_relay(bob, relay(0));
    world.run_for(ms(20_000));
    world.act(ann, |core| core.add_attachment(group.first_board(), b"content")).unwrap();
    world.run_for(ms(2_000));
    let saved =
        |event: &Event| if let Event::AttachmentSaved { blob, .. } = event { Some(*blob) } else { None };
    let blob = world.events(ann).iter().find_map(saved).unwrap();

    world.distrust(relay(0));
    let has_spoiled = Rc::new(Cell::new(false));
    let flag = has_spoiled.clone();
    world.tamper(move |packet| {
        if let Message::ToDevice(ToDevice::Page { topic: Topic::Blob(..), runs, .. }) = &mut packet.message
            && packet.from.relay() == Some(relay(0))
        {
            if flag.replace(true) {
                return Fate::Drop;
            }
            let mut record = runs[0].records.iter().next().unwrap().to_vec();
            *record.last_mut().unwrap() ^= 1;
            runs[0].records = [record].into_iter().collect();
        }
        if let Message::ToDevice(ToDevice::Page { topic: Topic::Blob(..), runs, .. }) = &packet.message {
            assert!(!runs.is_empty(), "the device asked an honest relay for what follows the spoiled chunk");
        }
        Fate::Deliver
    });
    let fetch =
        |world: &mut World| world.act(bob, |core| core.attachment(group.first_board(), blob)).unwrap();
    assert_eq!(fetch(&mut world), None);
    world.run_for(ms(300));
    assert!(has_spoiled.get());
    world.kill(relay(0));
    world.run_for(ms(1_500));
    assert_eq!(fetch(&mut world).as_deref(), Some(&b"content"[..]));
}

#[test]
fn a_blob_that_lies_in_two_logs_is_downloaded_once() {
    let mut world = World::new(1);
    world.sends_edits_in_blobs = true;
    let ([ann, bob], group) = team(&mut world);
    world.close(bob, group);
    world.isolate(ann);
    world.set(ann, group, "large", &"x".repeat(100_000));
    world.run_for(ms(100));
    let copy = world.copy_device(ann);
    world.heal();
    cut_from_peers(&mut world, relay(2));
    pin(&mut world, copy, relay(2));
    world.tamper(|packet| match packet.message {
        Message::ToDevice(ToDevice::Reachable(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let blob = watch_uploads(&mut world, ann);
    world.run_for(Duration::from_secs(10));
    world.heal();
    world.run_for(Duration::from_secs(10));
    let owner = world.federation().owner(relay(1), group.shard());
    assert_eq!(world.store(owner).logs(&Topic::Blob(group.first_board(), blob.get().unwrap())).len(), 2);

    let bytes = meter(&mut world, blob_bytes_to(bob));
    world.open(bob, group);
    await_key(&mut world, bob, group, "large");
    assert!(bytes.get() < 110_000, "{bytes:?}");
}

/// The liar's log of the blob is the longest, and has a little more each time that the reader asks.
#[test]
fn a_relay_that_keeps_adding_to_a_blob_does_not_keep_a_saved_edit_from_its_readers() {
    let mut world = World::new(1);
    world.sends_edits_in_blobs = true;
    let ([ann, bob], group) = team(&mut world);
    world.close(bob, group);
    let blob = watch_uploads(&mut world, ann);
    let edit = world.set(ann, group, "large", &"x".repeat(100_000));
    world.run_until("it is saved", |world| world.is_saved(edit));
    let (topic, log) =
        (Topic::Blob(group.first_board(), blob.get().unwrap()), LogId { relay: relay(4), run: 1 });
    world.distrust(relay(4));
    world.tamper(move |packet| match message_to(packet, bob) {
        Some(_) => Fate::Delay(ms(20)),
        None => Fate::Deliver,
    });
    let mut head = Head::START;
    let mut add_junk_for = |world: &mut World, steps| {
        for _ in 0..steps {
            let run = Run { log, after: head, records: Records::one(b"junk") };
            (0..4).for_each(|seat| tell_in(world, relay(seat), topic, run.clone(), Vec::new()));
            head = head.next(&Record::digest(&topic, b"junk"));
            world.run_for(ms(10));
        }
    };
    add_junk_for(&mut world, 30);
    let owner = world.federation().owner(relay(1), group.shard());
    assert_eq!(world.store(owner).logs(&topic).len(), 2);
    world.open(bob, group);
    add_junk_for(&mut world, 200);
    assert!(world.board(bob, group).contains_key("large"));
}

/// Eve saves an oversized edit and is removed. Bob, whose board is closed, has read none of it.
fn with_a_removed_writers_oversized_edit(seed: u64) -> (World, [Dev; 2], GroupId) {
    let mut world = World::new(seed);
    world.sends_edits_in_blobs = true;
    let ([ann, bob, eve], group) = team(&mut world);
    world.close(bob, group);
    let edit = world.set(eve, group, "large", &"x".repeat(200_000));
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.run_for(Duration::from_secs(2));
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.run_for(Duration::from_secs(2));
    (world, [ann, bob], group)
}

#[test]
fn a_blob_that_was_refused_for_want_of_a_seat_is_fetched_on_return() {
    let (mut world, [ann, bob], group) = with_a_removed_writers_oversized_edit(6);
    let is_blob_fetch = move |packet: &Packet| {
        matches!(request_from(packet, bob), Some(Request::Fetch { topic: Topic::Blob(..), .. }))
    };
    world.tamper(move |packet| if is_blob_fetch(packet) { Fate::Drop } else { Fate::Deliver });
    world.open(bob, group);
    world.run_for(Duration::from_secs(2));
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    world.stop_tampering();
    let fetches = meter(&mut world, move |packet| is_blob_fetch(packet).into());
    let has_given_up = |world: &mut World| {
        let before = fetches.get();
        world.run_for(Duration::from_secs(8));
        before > 0 && fetches.get() == before
    };
    assert!((0..10).any(|_| has_given_up(&mut world)));

    world.commit(ann, group, Change::Add { users: vec![world.user(bob)], role: Role::Editor });
    assert!(world.run_within(Duration::from_secs(5), |world| world.board(bob, group).contains_key("large")));
    world.settle();
}

#[test]
fn a_board_is_not_synced_while_its_relay_withholds_a_removed_writers_blob() {
    let (mut world, [_, bob], group) = with_a_removed_writers_oversized_edit(7);
    pin(&mut world, bob, relay(1));
    world.distrust(relay(1));
    // It answers for a blob that nobody has made, and so with empty pages.
    world.tamper(|packet| {
        let is_liars = [packet.from, packet.to].iter().any(|place| place.relay() == Some(relay(1)));
        match &mut packet.message {
            Message::ToRelay(ToRelay::Request(Request::Fetch { topic: Topic::Blob(_, blob), .. }))
            | Message::ToDevice(ToDevice::Page { topic: Topic::Blob(_, blob), .. })
                if is_liars =>
            {
                *blob = BlobId::Long([1; 32])
            }
            _ => {}
        }
        Fate::Deliver
    });
    world.open(bob, group);
    assert!(!world.run_within(Duration::from_secs(60), |world| {
        world.device(bob).board_status(group.first_board()).is_synced
    }));
    world.settle();
    assert!(world.board(bob, group).contains_key("large"));
}

#[test]
fn a_board_is_not_synced_while_its_relay_hides_the_snapshot_that_freed_a_removed_writers_blob() {
    let mut world = snapshots::world(7, 6);
    world.sends_edits_in_blobs = true;
    let ([ann, bob, eve, cy], group) = team(&mut world);
    world.close(bob, group);
    let blob = watch_uploads(&mut world, eve);
    let edit = world.set(eve, group, "large", &"x".repeat(200_000));
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.run_for(Duration::from_secs(2));
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    let blob = Topic::Blob(group.first_board(), blob.get().unwrap());

    // The liar keeps the records that the others trim.
    let (board, liar) =
        (Topic::Board(group.first_board()), world.federation().owner(relay(1), group.shard()));
    let mut kept: Vec<Run> = Vec::new();
    for round in 0..100 {
        let store = world.store(liar);
        for span in store.logs(&board) {
            let of_log = kept.iter().filter(|run| run.log == span.log);
            let end = of_log.map(|run| run.records.iter().count() as u64).sum();
            kept.extend(store.read(&board, span.log, end, 1 << 20));
        }
        // Enough for a snapshot, whatever rank the group's id gives the writers' relays.
        if round < 5 {
            world.set(ann, group, "ann", &kept.len().to_string());
            world.set(cy, group, "cy", &kept.len().to_string());
        }
        world.run_for(ms(200));
    }
    assert!(world.nodes().into_iter().all(|node| world.store(node).logs(&blob).is_empty()));
    pin(&mut world, bob, relay(1));
    world.distrust(relay(1));
    world.tamper(move |packet| {
        let answer = match &mut packet.message {
            Message::ToDevice(ToDevice::Heads { trimmed, snapshots, .. }) if packet.to == bob.into() => {
                (*trimmed, *snapshots) = Default::default();
                return Fate::Deliver;
            }
            Message::ToRelay(ToRelay::Request(Request::Fetch { topic, .. })) if packet.from == bob.into() => {
                let runs = if *topic == board { kept.clone() } else { Vec::new() };
                ToDevice::Page { topic: *topic, runs, more: false }
            }
            _ => return Fate::Deliver,
        };
        Fate::Replace(vec![Packet { from: packet.to, to: packet.from, message: Message::ToDevice(answer) }])
    });
    world.open(bob, group);
    assert!(!world.run_within(Duration::from_secs(60), |world| {
        world.device(bob).board_status(group.first_board()).is_synced
    }));
    assert!(count_events(&world, bob, |event| matches!(event, Event::Merged { .. })) > 0);
    world.stop_tampering();
    world.settle();
    assert!(world.board(bob, group).contains_key("large"));
}

#[test]
fn a_reader_turns_to_the_snapshot_at_once_if_a_blob_is_freed_while_it_waits_for_it() {
    let mut world = snapshots::world(7, 6);
    world.sends_edits_in_blobs = true;
    let ([ann, bob, cy], group) = team(&mut world);
    world.tamper(move |packet| match message_to(packet, bob) {
        Some(ToDevice::Page { topic: Topic::Blob(..), .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let refusals = meter(&mut world, move |packet| {
        matches!(message_to(packet, bob), Some(ToDevice::Refused { refusal: Refusal::Gone, .. })).into()
    });
    world.set(ann, group, "large", &"x".repeat(100_000));
    [ann, cy].into_iter().for_each(|writer| snapshots::write(&mut world, writer, group, 6));
    world.run_until("it is told that the blob is gone", |_| refusals.get() > 0);
    world.stop_tampering();
    assert!(world.run_within(Duration::from_secs(4), |world| world.board(bob, group).contains_key("large")));
    world.settle();
}

#[test]
fn a_writer_fetches_the_edits_that_it_lacks_before_a_snapshot_that_it_is_asked_to_check() {
    let mut world = snapshots::world(7, 1_000);
    world.sends_edits_in_blobs = true;
    let ([ann, bob], group) = team(&mut world);
    world.run_for(ms(5_000));
    world.narrow(bob, 64, 64);
    let fetched = meter(&mut world, blob_bytes_to(bob));
    let confirmations = meter(&mut world, snapshots::notices_from(bob));
    for key in ["first", "second"] {
        world.set(ann, group, key, &"x".repeat(72_000));
    }
    world.run_for(ms(2_000));
    let seat = RelayId::ALL.iter().position(|relay| Some(*relay) == relay_of(&world, ann)).unwrap();
    snapshots::ask_for_snapshot(&mut world, ann, seat, group);
    world.run_for(ms(2_000));
    let seat = RelayId::ALL.iter().position(|relay| Some(*relay) == relay_of(&world, bob)).unwrap();
    snapshots::ask_to_confirm(&mut world, bob, seat, group);
    world.run_until("it has both edits", |world| world.board(bob, group).contains_key("second"));
    assert!(fetched.get() < 160_000, "{} bytes came first", fetched.get());
    world.run_until("it confirms the snapshot", |_| confirmations.get() > 0);
    world.settle();
}

/// Only changed code sends an edit without its blob, so here all five relays act as if they had never had it.
#[test]
fn a_removed_writers_blob_that_no_relay_has_holds_up_no_board() {
    let mut world = World::new(8);
    world.sends_edits_in_blobs = true;
    let ([ann, bob, eve], group) = team(&mut world);
    let signers = RelayId::ALL.map(|relay| world.signer(relay).clone());
    world.tamper(move |packet| {
        match &mut packet.message {
            Message::ToDevice(ToDevice::Page { topic: Topic::Blob(..), runs, more }) => {
                (*runs, *more) = Default::default()
            }
            Message::ToDevice(ToDevice::Witness(witness))
                if matches!(witness.statement.topic, Topic::Blob(..)) =>
            {
                let nothing = Holds { heads: Vec::new(), ..witness.statement.clone() };
                *witness = Witness::sign(&signers[witness.relay.index()], nothing);
            }
            _ => {}
        }
        Fate::Deliver
    });
    world.close(bob, group);
    let edit = world.set(eve, group, "large", &"x".repeat(200_000));
    let is_sent = |event: &Event| matches!(event, Event::Sent { .. });
    world.run_until("it is sent", |world| count_events(world, eve, is_sent) > 0);
    world.run_for(ms(50));
    world.destroy(eve);
    assert!(!world.is_saved(edit));
    world.commit(ann, group, Change::Remove { user: world.user(eve) });

    let pages = meter(&mut world, move |packet| {
        matches!(message_to(packet, bob), Some(ToDevice::Page { topic: Topic::Blob(..), .. })).into()
    });
    world.open(bob, group);
    world.run_until("it is synced", |world| world.device(bob).board_status(group.first_board()).is_synced);
    assert!(pages.get() > 0 && world.board(bob, group).is_empty());
}

/// A copy of the author's store, from before the edit was saved, stands for an author that crashed.
#[test]
fn an_author_gives_up_a_blob_that_relays_have_freed_since() {
    let mut setup = Setup::new(1);
    (setup.limits.snapshot_after_records, setup.limits.trim_grace_s) = (6, 0);
    let mut world = World::with(setup);
    world.sends_edits_in_blobs = true;
    let ([ann, bob], group) = team(&mut world);
    let blob = watch_uploads(&mut world, ann);
    world.isolate(ann);
    let edit = world.set(ann, group, "key", &"x".repeat(200_000));
    world.run_for(ms(100));
    let earlier = world.copy_device(ann);
    world.kill(earlier);
    world.heal();
    world.run_until("it is saved", |world| world.is_saved(edit));
    let topic = Topic::Blob(group.first_board(), blob.get().unwrap());
    for nth in 0..20 {
        world.set(bob, group, "other", &nth.to_string());
        world.run_for(Duration::from_secs(2));
    }
    assert!(world.nodes().into_iter().all(|node| world.store(node).logs(&topic).is_empty()));

    world.destroy(ann);
    world.start(earlier);
    assert_eq!(world.device(earlier).board_status(group.first_board()).unsaved, 1);
    world.run_until("it is saved again", |world| {
        world.device(earlier).board_status(group.first_board()).unsettled == 0
    });
    world.settle();
}

#[test]
fn one_relays_word_that_a_blob_is_freed_does_not_end_its_upload() {
    let mut world = World::new(1);
    world.sends_edits_in_blobs = true;
    let ([ann, bob], group) = team(&mut world);
    world.distrust(relay(0));
    world.tamper(move |packet| match request_from(packet, ann) {
        Some(&Request::Submit { topic: topic @ Topic::Blob(..), .. })
            if packet.to.relay() == Some(relay(0)) =>
        {
            let refused = ToDevice::Refused { topic, operation: Operation::Submit, refusal: Refusal::Gone };
            Fate::Replace(vec![Packet {
                from: packet.to,
                to: packet.from,
                message: Message::ToDevice(refused),
            }])
        }
        _ => Fate::Deliver,
    });
    world.set(ann, group, "key", &"x".repeat(200_000));
    await_key(&mut world, bob, group, "key");
}

#[test]
fn nor_does_it_when_other_relays_refuse_the_blob_for_another_reason() {
    let mut world = World::new(1);
    world.sends_edits_in_blobs = true;
    let ([ann, bob], group) = team(&mut world);
    world.distrust(relay(1));
    world.tamper(move |packet| match request_from(packet, ann) {
        Some(&Request::Submit { topic: topic @ Topic::Blob(..), .. }) => {
            let is_liar = packet.to.relay() == Some(relay(1));
            let refusal =
                if is_liar { Refusal::Gone } else { Refusal::TooLarge { what: "it".into(), limit: 1 } };
            let message =
                Message::ToDevice(ToDevice::Refused { topic, operation: Operation::Submit, refusal });
            Fate::Replace(vec![Packet { from: packet.to, to: packet.from, message }])
        }
        _ => Fate::Deliver,
    });
    (2..5).for_each(|seat| world.cut(ann, relay(seat)));
    let edit = world.set(ann, group, "key", &"x".repeat(200_000));
    assert!(
        !world.run_within(Duration::from_secs(30), |world| world.is_saved(edit)),
        "it is saved without its blob"
    );
    world.stop_tampering();
    world.settle();
    assert!(world.board(bob, group).contains_key("key"));
}

#[test]
fn the_attachments_that_were_read_longest_ago_make_room_unless_relays_may_lack_them() {
    const SIZE: usize = 100_000;
    let mut world = World::new(1);
    world.device_config.attachment_cache_bytes = 7 * SIZE as u64 / 2;
    let ([ann, bob], group) = team(&mut world);
    let add = |world: &mut World, nth| {
        world.act(ann, |core| core.add_attachment(group.first_board(), &[nth; SIZE])).unwrap()
    };
    let is_stored = |world: &World, device, blob| {
        let prefix = [&b"d"[..], &Topic::Blob(group.first_board(), blob).key()].concat();
        !world.device(device).store().keys(&prefix).unwrap().is_empty()
    };
    let stored = |world: &World, device, blobs: [BlobId; 6]| blobs.map(|blob| is_stored(world, device, blob));
    let read = |world: &mut World, device, blob| {
        world.run_until("it is here", |world| {
            world.act(device, |core| core.attachment(group.first_board(), blob)).unwrap().is_some()
        });
        world.run_for(ms(10));
    };

    // Two relays save them, and the device has to keep them for a third.
    (2..5).for_each(|seat| world.kill(relay(seat)));
    let blobs = [0, 1, 2, 3, 4, 5].map(|nth| add(&mut world, nth));
    world.run_for(Duration::from_secs(5));
    blobs.iter().for_each(|blob| read(&mut world, ann, *blob));
    world.restart(ann);
    assert_eq!(stored(&world, ann, blobs), [true; 6]);
    world.settle();
    world.run_until("room is made", |world| stored(world, ann, blobs).iter().filter(|is| **is).count() == 3);

    [0, 1, 2, 0, 3, 4].into_iter().for_each(|nth| read(&mut world, bob, blobs[nth]));
    assert_eq!(stored(&world, bob, blobs), [true, false, false, true, true, false]);
    read(&mut world, bob, blobs[1]);
    assert_eq!(
        world.act(bob, |core| core.attachment(group.first_board(), blobs[1])),
        Ok(Some(vec![1; SIZE]))
    );

    // Relays hand a former member nothing, so what it has stays.
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    let (before, own) = (stored(&world, bob, blobs), world.group_of(bob, &[]));
    (0..6).for_each(|nth| {
        _ = world.act(bob, |core| core.add_attachment(own.first_board(), &[nth; SIZE])).unwrap()
    });
    world.run_for(Duration::from_secs(10));
    assert_eq!(stored(&world, bob, blobs), before);
}
