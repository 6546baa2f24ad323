//! Trimming goes on although the board holds something that will never be merged or shown.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use rand::SeedableRng;
use tessellate_device::membership::{Change, Role};
use tessellate_device::{Error, Event, YrsDocument};
use tessellate_sim::{Dev, Fate, Unsealed, World, ms, relay};
use tessellate_wire::device::Request;
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{BlobId, GroupId, Rng, StreamId, Topic, encode};
use yrs::{Map, WriteTxn};

use super::{absent_viewer, ask_for_snapshot, notices_from, open_from_snapshot, trimmed, world, write};
use crate::{await_key, count_events, cut_from_peers, meter, move_to, pin, request_from, team};

const MINUTE: Duration = Duration::from_secs(60);

fn is_trimmed_after_more_edits(world: &mut World, writer: Dev, group: GroupId) -> bool {
    let before = trimmed(world, group).1;
    write(world, writer, group, 400);
    world.run_within(3 * MINUTE, |world| trimmed(world, group).0 > before + 20)
}

#[test]
fn a_board_is_trimmed_while_an_edit_builds_on_one_that_has_not_come() {
    let mut world = world(1, 20);
    let ([ann, bob], group) = team(&mut world);
    let newcomer = absent_viewer(&mut world, ann, group);
    let set = |document: &YrsDocument, value| {
        document.edit(|edit| edit.get_or_insert_map("map").insert(edit, "lost", value)).1.unwrap()
    };
    let (first, mut second) = (YrsDocument::new(7), YrsDocument::new(8));
    let base = set(&first, "base");
    tessellate_device::Document::apply(&mut second, &base).unwrap();
    world.close(bob, group);
    world.act(bob, |core| core.apply_edit(group.first_board(), set(&second, "built"))).unwrap();
    world.open(bob, group);
    assert!(is_trimmed_after_more_edits(&mut world, ann, group), "the gap stops trimming");

    open_from_snapshot(&mut world, newcomer, group);
    assert!(!world.board(newcomer, group).contains_key("lost"));
    world.act(ann, |core| core.apply_edit(group.first_board(), base)).unwrap();
    world.settle();
    assert_eq!(world.board(newcomer, group)["lost"], "built");
}

/// Eve makes an edit whose record reaches relay 4 only once that is cut off and she may no longer write.
/// Cat is there too, if the edit `is_seen`.
fn with_a_doubtful_edit(
    seed: u64,
    is_seen: bool,
    edit: impl FnOnce(&mut World, Dev, GroupId),
) -> (World, [Dev; 4], GroupId) {
    let mut world = world(seed, 20);
    let (devices, group) = team(&mut world);
    leave_a_doubtful_edit(&mut world, devices, group, is_seen, edit);
    (world, devices, group)
}

fn leave_a_doubtful_edit(
    world: &mut World,
    [ann, _, cat, eve]: [Dev; 4],
    group: GroupId,
    is_seen: bool,
    edit: impl FnOnce(&mut World, Dev, GroupId),
) {
    let apart = if is_seen { &[cat, eve][..] } else { &[eve] };
    for device in apart {
        move_to(world, *device, relay(4));
        pin(world, *device, relay(4));
    }
    world.run_for(ms(2_000));
    let held = Rc::new(RefCell::new(None));
    let holder = held.clone();
    world.tamper(move |packet| match request_from(packet, eve) {
        Some(Request::Submit { topic: Topic::Board(_), .. }) => {
            // Its standby gets a copy.
            if packet.to.relay() == Some(relay(4)) {
                holder.replace(Some(packet.clone()));
            }
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    edit(world, eve, group);
    world.run_until("it is sent", |_| held.borrow().is_some());
    world.pause(eve);
    cut_from_peers(world, relay(4));
    world.commit(ann, group, Change::SetRole { user: world.user(eve), role: Role::Viewer });
    world.stop_tampering();
    world.inject(held.take().unwrap());
    world.run_for(ms(1_000));
    let owner = world.federation().owner(relay(4), group.shard());
    assert!(
        !world.store(owner).logs(&Topic::Board(group.first_board())).is_empty(),
        "the relay has not taken it"
    );
    world.kill(eve);
    world.heal();
    world.run_for(ms(20_000));
}

fn paste(is_in_blob: bool) -> impl Fn(&mut World, Dev, GroupId) {
    move |world, eve, group| {
        world.sends_edits_in_blobs = is_in_blob;
        world.set(eve, group, "large", &"x".repeat(60_000));
    }
}

#[test]
fn a_board_is_trimmed_while_a_removed_writers_large_edit_stays_pending() {
    for is_in_blob in [false, true] {
        let (mut world, [ann, ..], group) = with_a_doubtful_edit(2, false, paste(is_in_blob));
        let newcomer = absent_viewer(&mut world, ann, group);
        assert!(!world.board(ann, group).contains_key("large"));
        assert!(is_trimmed_after_more_edits(&mut world, ann, group), "the pending edit stops trimming");
        open_from_snapshot(&mut world, newcomer, group);
        world.settle();
    }
}

#[test]
fn a_pending_large_edit_that_comes_to_count_after_a_trim_reaches_newcomers() {
    for (is_seen, is_in_blob) in [(false, true), (true, true), (false, false), (true, false)] {
        let (mut world, [ann, bob, cat, eve], group) = with_a_doubtful_edit(3, is_seen, paste(is_in_blob));
        let newcomer = absent_viewer(&mut world, ann, group);
        world.kill(bob);
        for writer in [cat, ann] {
            assert!(is_trimmed_after_more_edits(&mut world, writer, group), "trimming stops");
        }
        world.commit(ann, group, Change::SetRole { user: world.user(eve), role: Role::Editor });
        // She finds that she may write, and sends the record again. The blob has left her outbox.
        world.start(eve);
        world.run_for(ms(10_000));
        open_from_snapshot(&mut world, newcomer, group);
        await_key(&mut world, newcomer, group, "large");
        world.settle();
    }
}

#[test]
fn a_writer_that_saw_a_removed_writers_last_removal_still_gets_its_snapshots_confirmed() {
    let mut blob = None;
    let (mut world, [ann, _, cat, _], group) = with_a_doubtful_edit(4, true, |world, eve, group| {
        let added =
            *blob.insert(world.act(eve, |core| core.add_attachment(group.first_board(), &[7; 10])).unwrap());
        world.run_for(ms(2_000));
        world.act(eve, |core| core.remove_attachment(group.first_board(), added)).unwrap();
    });
    move_to(&mut world, cat, relay(2));
    let notices = meter(&mut world, notices_from(cat));
    ask_for_snapshot(&mut world, cat, 2, group);
    assert!(world.run_within(MINUTE, |world| trimmed(world, group).0 > 0), "nobody confirms the snapshot");
    assert_eq!(notices.get(), 1);
    for member in [ann, cat] {
        let fetched = world.act(member, |core| core.attachment(group.first_board(), blob.unwrap()));
        assert_ne!(fetched, Err(Error::NoSuchAttachment));
    }
}

/// The pending edit is the first record of a relay's new log, and an old fence names more of its earlier log.
#[test]
fn a_writer_that_has_dropped_an_old_fence_and_one_that_has_not_confirm_each_others_snapshots() {
    let mut world = world(7, 5_000);
    let (devices @ [ann, bob, cat, eve], group) = team(&mut world);
    move_to(&mut world, eve, relay(4));
    write(&mut world, eve, group, 5);
    world.commit(ann, group, Change::Remove { user: world.user(cat) });
    world.run_for(ms(20_000));
    world.kill(bob);
    // Enough for Ann to fold her stored copy.
    for _ in 0..4 {
        world.set(ann, group, "text", &"x".repeat(40_000));
        world.run_for(ms(1_000));
    }
    world.restart(relay(4));
    world.run_for(ms(5_000));
    leave_a_doubtful_edit(&mut world, devices, group, false, |world, eve, group| {
        world.set(eve, group, "late", "1");
    });
    world.start(bob);
    for (writer, seat) in [(ann, 0), (bob, 1)] {
        write(&mut world, ann, group, 5);
        world.run_for(ms(5_000));
        let before = trimmed(&mut world, group).1;
        ask_for_snapshot(&mut world, writer, seat, group);
        assert!(world.run_within(MINUTE, |world| trimmed(world, group).0 > before), "it is declined");
    }
    assert!(!world.board(ann, group).contains_key("late"));
}

#[test]
fn a_board_whose_second_writer_never_connects_is_trimmed_once_that_is_a_viewer() {
    let mut world = world(5, 20);
    let ([ann, bob], group) = team(&mut world);
    world.kill(bob);
    assert!(!is_trimmed_after_more_edits(&mut world, ann, group));
    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Viewer });
    assert!(is_trimmed_after_more_edits(&mut world, ann, group), "trimming does not resume");
}

/// Eve names a blob that does not exist, at these places in her stream, and is removed.
fn with_a_missing_blob(sequences: &[u64]) -> (World, [Dev; 2], GroupId) {
    const IN_BLOB: u8 = 1;
    let mut world = world(6, 20);
    let ([ann, bob, eve], group) = team(&mut world);
    let (author, epoch) = (world.device_id(eve), world.group(eve, group).unwrap().epoch);
    let pointer = |&sequence: &u64| {
        let header = Header { kind: Kind::Edit, epoch, author, stream: StreamId([1; 8]), sequence };
        Unsealed { header, count: 1, plaintext: encode(&(IN_BLOB, BlobId::Long([sequence as u8; 32]))) }
    };
    let pointers: Vec<_> = sequences.iter().map(pointer).collect();
    world.submit_forged(eve, Topic::Board(group.first_board()), &pointers, &mut Rng::seed_from_u64(1));
    world.run_for(ms(2_000));
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    (world, [ann, bob], group)
}

#[test]
fn a_board_is_trimmed_after_its_writer_named_a_blob_that_does_not_exist() {
    for sequences in [&[0][..], &[0, 1], &[5]] {
        let (mut world, [ann, bob], group) = with_a_missing_blob(sequences);
        let newcomer = absent_viewer(&mut world, ann, group);
        for writer in [ann, bob] {
            assert!(is_trimmed_after_more_edits(&mut world, writer, group), "{sequences:?} stop trimming");
        }
        open_from_snapshot(&mut world, newcomer, group);
        world.settle();
    }
}

#[test]
fn a_reader_that_lacks_a_blob_loads_each_snapshot_once() {
    let (mut world, [ann, _], group) = with_a_missing_blob(&[0]);
    let newcomer = absent_viewer(&mut world, ann, group);
    assert!(is_trimmed_after_more_edits(&mut world, ann, group));
    world.run_for(MINUTE);
    open_from_snapshot(&mut world, newcomer, group);
    world.run_for(MINUTE);
    assert_eq!(count_events(&world, newcomer, |event| matches!(event, Event::SnapshotMerged { .. })), 1);
}

#[test]
fn a_missing_blob_holds_up_snapshots_while_a_relay_that_may_have_it_is_unheard() {
    let (mut world, [ann, _], group) = with_a_missing_blob(&[0]);
    world.run_for(MINUTE);
    world.kill(relay(4));
    world.run_for(MINUTE);
    let notices = world.meter_or_none(notices_from(ann));
    write(&mut world, ann, group, 400);
    world.run_for(MINUTE);
    assert_eq!(notices.get(), 0);
}

/// The lab's checker takes whatever its light devices do not report for lost.
#[test]
fn a_light_guest_reports_what_a_snapshot_carries_unmerged_and_what_follows_in_any_log() {
    let mut doubtful = None;
    let (mut world, [ann, ..], group) = with_a_doubtful_edit(2, false, |world, eve, group| {
        doubtful = Some(world.set(eve, group, "last", "1"))
    });
    let guest = absent_viewer(&mut world, ann, group);
    assert!(is_trimmed_after_more_edits(&mut world, ann, group));
    let mut edits = Vec::from_iter(doubtful);
    for seat in [2, 0, 3, 1] {
        move_to(&mut world, ann, relay(seat));
        edits.push(world.set(ann, group, &format!("at {seat}"), "1"));
        world.run_for(ms(1_000));
    }
    world.start(guest);
    world.run_until("it has joined", |world| world.is_member(guest, group));
    world.act(guest, |core| core.open_light_board(group.first_board(), true));
    world.run_for(ms(10_000));
    for edit in edits {
        let reports = count_events(&world, guest, |event| match event {
            Event::Merged { edits, .. } => edits.contains(edit),
            Event::SnapshotMerged { streams, .. } => streams.iter().any(|edits| edits.contains(edit)),
            _ => false,
        });
        assert_eq!(reports, 1, "{edit:?}");
    }
}
