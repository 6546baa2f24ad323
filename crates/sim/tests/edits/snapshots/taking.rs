//! Taking and confirming snapshots, and trimming under them.

use std::time::Duration;

use tessellate_device::membership::Role;
use tessellate_device::{Event, Store, YrsDocument};
use tessellate_sim::{Dev, Fate, Message, Place, World, ms, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::{GroupId, Topic};
use yrs::{Map, WriteTxn};

use super::{
    absent_viewer, ask_for_snapshot, ask_to_confirm, await_trim, blobs, notice_from, notices_from,
    open_from_snapshot, parse_notice, trimmed, world, write,
};
use crate::{await_key, count_events, message_to, meter, team};

#[test]
fn a_saved_edit_that_the_snapshots_taker_has_not_seen_outlives_trimming() {
    let mut world = world(1, 5000);
    let ([ann, bob], group) = team(&mut world);
    let newcomer = absent_viewer(&mut world, ann, group);
    write(&mut world, ann, group, 20);
    write(&mut world, bob, group, 20);
    world.run_for(Duration::from_secs(2));
    world.tamper(move |packet| if notice_from(packet, ann).is_some() { Fate::Drop } else { Fate::Deliver });
    ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(Duration::from_secs(1));
    assert_eq!(blobs(&mut world, group), 1);
    let unseen = world.set(bob, group, "unseen", "1");
    world.run_until("it is saved", |world| world.is_saved(unseen));
    world.stop_tampering();
    world.run_for(Duration::from_secs(2));
    ask_to_confirm(&mut world, bob, 1, group);
    await_trim(&mut world, group);

    [ann, bob].into_iter().for_each(|author| world.power_off(author));
    open_from_snapshot(&mut world, newcomer, group);
    assert_eq!(world.board(newcomer, group).len(), 41);
}

/// Ann's copy of the board goes wrong, and her cursor still covers what it has lost. Returns how many snapshots
/// she proposes, how many Bob confirms, and how many records are trimmed.
fn snapshot_after(spoil: fn(&mut World, [Dev; 2], GroupId)) -> (usize, usize, u64) {
    let mut world = world(2, 5000);
    let ([ann, bob], group) = team(&mut world);
    write(&mut world, bob, group, 5);
    await_key(&mut world, ann, group, "d1 4");
    spoil(&mut world, [ann, bob], group);
    world.run_for(Duration::from_secs(3));
    let proposals = meter(&mut world, notices_from(ann));
    let confirmations = world.meter_or_none(notices_from(bob));
    ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(Duration::from_secs(3));
    ask_to_confirm(&mut world, bob, 1, group);
    world.run_for(Duration::from_secs(60));
    (proposals.get(), confirmations.get(), trimmed(&mut world, group).1)
}

#[test]
fn a_snapshot_that_has_lost_what_it_covers_is_never_confirmed() {
    let outcome = snapshot_after(|world, [ann, _], group| {
        world.act(ann, |core| {
            let ((), clearing) = core
                .document(group.first_board())
                .unwrap()
                .edit(|edit| edit.get_or_insert_map("map").clear(edit));
            core.spoil_board(group.first_board(), clearing.unwrap());
        })
    });
    assert_eq!(outcome, (1, 0, 0));
}

#[test]
fn a_snapshot_with_another_value_under_the_same_id_is_never_confirmed() {
    let outcome = snapshot_after(|world, devices, group| {
        for (device, value) in devices.into_iter().zip(["wrong", "right"]) {
            let (_, update) =
                YrsDocument::new(7).edit(|edit| edit.get_or_insert_map("other").insert(edit, "key", value));
            world.act(device, |core| core.spoil_board(group.first_board(), update.unwrap()));
        }
    });
    assert_eq!(outcome, (1, 0, 0));
}

/// A lying relay could later show newcomers a removed writer's record with that digest.
#[test]
fn a_snapshot_with_a_made_up_proof_is_never_confirmed() {
    let outcome = snapshot_after(|world, [ann, _], group| {
        world.act(ann, |core| core.make_up_proof(group.first_board(), tessellate_wire::Hash([7; 32])))
    });
    assert_eq!(outcome, (1, 0, 0));
}

#[test]
fn what_happens_to_a_document_behind_the_devices_back_is_in_no_snapshot() {
    let (proposals, confirmations, records) = snapshot_after(|world, [ann, _], group| {
        world.act(ann, |core| {
            _ = core
                .document(group.first_board())
                .unwrap()
                .edit(|edit| edit.get_or_insert_map("map").clear(edit))
        })
    });
    assert!(proposals == 1 && confirmations > 0 && records == 5);
}

#[test]
fn two_snapshots_that_race_lose_nothing() {
    let mut world = world(3, 5000);
    let ([ann, bob], group) = team(&mut world);
    let newcomer = absent_viewer(&mut world, ann, group);
    write(&mut world, ann, group, 10);
    world.cut(relay(0), relay(1));
    world.set(ann, group, "ann's", "1");
    world.set(bob, group, "bob's", "1");
    world.run_for(ms(60));
    ask_for_snapshot(&mut world, ann, 0, group);
    ask_for_snapshot(&mut world, bob, 1, group);
    world.heal();
    world.run_for(Duration::from_secs(5));
    ask_to_confirm(&mut world, ann, 0, group);
    ask_to_confirm(&mut world, bob, 1, group);
    await_trim(&mut world, group);
    open_from_snapshot(&mut world, newcomer, group);
    assert_eq!(world.board(newcomer, group).len(), 12);
    world.settle();
}

/// A busy board makes more of them within one grace period than a relay keeps track of.
#[test]
fn overtaken_snapshots_are_freed_however_many_there_are() {
    let mut world = World::new(3);
    let ([ann, _], group) = team(&mut world);
    for round in 0..50 {
        world.tamper(move |packet| match packet.message {
            Message::ToDevice(ToDevice::SnapshotWanted { confirm: Some(_), .. }) if round % 2 == 0 => {
                Fate::Drop
            }
            _ => Fate::Deliver,
        });
        world.allow_idle_tamper();
        write(&mut world, ann, group, 2);
        ask_for_snapshot(&mut world, ann, 0, group);
        world.run_for(Duration::from_secs(2));
        world.stop_tampering();
    }
    world.run_for(Duration::from_secs(180));
    for node in world.nodes() {
        let topics = tessellate_storage::Store::topics(world.store(node), &group.0, 100);
        assert_eq!(topics.iter().filter(|topic| matches!(topic, Topic::Blob(..))).count(), 1);
    }
}

#[test]
fn a_crash_at_each_step_of_snapshotting_and_trimming_loses_nothing() {
    for step in 0..24 {
        for victim in 0..3 {
            let mut world = world(step, 16);
            let ([ann, bob], group) = team(&mut world);
            let newcomer = absent_viewer(&mut world, ann, group);
            let asked = meter(&mut world, |packet| {
                usize::from(matches!(packet.message, Message::ToDevice(ToDevice::SnapshotWanted { .. })))
            });
            while asked.get() == 0 {
                write(&mut world, ann, group, 1);
            }
            // Upload, notice, check, confirmation, grace and trim take about five seconds in all.
            world.run_for(ms(10 * step * step));
            let victim: Place = [ann.into(), bob.into(), relay(0).into()][victim];
            world.power_off(victim);
            world.run_for(ms(300));
            world.start(victim);
            // Joining is not synced at once, so Bob may have to fetch his Welcome again.
            let patience = if victim == Place::from(bob) { ms(500) } else { Duration::ZERO };
            assert!(world.run_within(patience, |world| world.is_member(bob, group)), "Bob is not back");
            while trimmed(&mut world, group).0 == 0 {
                assert!(
                    world.now().0 < 300_000_000,
                    "nothing is trimmed after a crash of {victim:?} at step {step}"
                );
                write(&mut world, bob, group, 1);
                world.run_for(Duration::from_secs(2));
            }
            open_from_snapshot(&mut world, newcomer, group);
            world.settle();
        }
    }
}

#[test]
fn a_sole_writers_board_is_trimmed_and_its_unused_blobs_are_freed() {
    let mut world = world(5, 16);
    let ([ann], group) = team(&mut world);
    let [unused, used] = [1, 2]
        .map(|fill| world.act(ann, |core| core.add_attachment(group.first_board(), &[fill; 1000])).unwrap());
    world.set(ann, group, "large", &"x".repeat(60_000));
    world.act(ann, |core| core.remove_attachment(group.first_board(), unused)).unwrap();
    write(&mut world, ann, group, 40);
    await_trim(&mut world, group);
    let owner = world.federation().owner(relay(2), group.shard());
    let holds = |world: &mut World, blob| {
        world
            .store(owner)
            .logs(&Topic::Blob(group.first_board(), blob))
            .iter()
            .any(|span| span.head != span.base)
    };
    world.run_until("the unused attachment is freed", |world| !holds(world, unused));
    assert!(holds(&mut world, used));
    let newcomer = absent_viewer(&mut world, ann, group);
    open_from_snapshot(&mut world, newcomer, group);
    assert_eq!(world.board(newcomer, group)["large"].len(), 60_000);
}

#[test]
fn a_board_with_a_doubtful_edit_is_still_snapshotted() {
    let (mut world, [ann, bob, _], group) = crate::removal::merge_a_removed_writers_edit(6, Role::Editor);
    world.settle();
    crate::move_to(&mut world, bob, relay(4));
    let confirmations = meter(&mut world, notices_from(ann));
    ask_for_snapshot(&mut world, bob, 4, group);
    world.run_for(Duration::from_secs(3));
    ask_to_confirm(&mut world, ann, 0, group);
    world.run_until("it is confirmed", |_| confirmations.get() > 0);
}

#[test]
fn confirming_a_snapshot_twice_holds_up_no_edit() {
    let mut world = world(7, 5000);
    let ([ann, bob], group) = team(&mut world);
    write(&mut world, ann, group, 3);
    world.tamper(move |packet| match message_to(packet, bob) {
        Some(ToDevice::Saved(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    // Relays need send no proof for a notice.
    world.allow_idle_tamper();
    let confirmations = meter(&mut world, notices_from(bob));
    ask_for_snapshot(&mut world, ann, 0, group);
    world.run_until("it is confirmed", |_| confirmations.get() == 1);
    ask_to_confirm(&mut world, bob, 1, group);
    world.run_for(Duration::from_secs(1));
    assert_eq!(confirmations.get(), 2);
    world.stop_tampering();
    let edit = world.set(bob, group, "key", "1");
    world.run_until("it is saved", |world| world.is_saved(edit));
}

#[test]
fn a_snapshot_releases_no_blob_whose_edit_it_does_not_cover() {
    let mut world = world(8, 5000);
    world.sends_edits_in_blobs = true;
    let ([ann, _], group) = team(&mut world);
    write(&mut world, ann, group, 3);
    world.run_for(Duration::from_secs(2));
    let releases = meter(&mut world, move |packet| {
        notice_from(packet, ann).map_or(0, |notice| parse_notice(notice).releases.len())
    });
    let proposals = meter(&mut world, notices_from(ann));
    world.set(ann, group, "large", &"x".repeat(60_000));
    ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(Duration::from_secs(5));
    assert_eq!((proposals.get(), releases.get()), (1, 0));
    ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(Duration::from_secs(5));
    assert_eq!((proposals.get(), releases.get()), (2, 1));
}

#[test]
fn a_snapshot_whose_check_is_overtaken_does_not_stay_on_the_device() {
    let mut world = world(9, 5000);
    let ([ann, bob], group) = team(&mut world);
    world.set(ann, group, "large", &"x".repeat(40_000));
    let stored = |world: &World| -> usize {
        world.device(bob).store().scan(b"d").unwrap().iter().map(|(_, chunk)| chunk.len()).sum()
    };
    // Bob gets each snapshot's chunks only after he has been asked about the next.
    world.tamper(move |packet| match message_to(packet, bob) {
        Some(ToDevice::Page { topic: Topic::Blob(..), .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    for _ in 0..4 {
        write(&mut world, ann, group, 1);
        ask_for_snapshot(&mut world, ann, 0, group);
        world.run_for(Duration::from_secs(2));
    }
    world.stop_tampering();
    await_trim(&mut world, group);
    world.run_for(Duration::from_secs(30));
    assert_eq!(stored(&world), 0);
}

#[test]
fn a_writer_with_the_board_closed_keeps_up_with_a_burst() {
    let mut world = world(10, 1000);
    let ([ann, bob], group) = team(&mut world);
    world.close(bob, group);
    let newcomer = absent_viewer(&mut world, ann, group);
    for edit in 0..16_000 {
        world.act(ann, |core| {
            use yrs::{Map, WriteTxn};
            let board = core.document(group.first_board()).unwrap();
            let (_, update) =
                board.edit(|change| change.get_or_insert_map("map").insert(change, "key", edit));
            core.submit_edit(group.first_board(), update.unwrap()).unwrap()
        });
        world.run_for(ms(1));
    }
    world.start(newcomer);
    world.open(newcomer, group);
    world.run_until("it is synced", |world| {
        world.device(newcomer).board_status(group.first_board()).is_synced
    });
    let read = count_events(&world, newcomer, |event| matches!(event, Event::Merged { .. }));
    assert!(read < 3_000, "the newcomer read {read} records");
}
