//! Attachments that are added and read in pieces.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use tessellate_device::membership::{Change, Role};
use tessellate_device::{Code, Error, Event, Salvage, Store, is_chunk_key};
use tessellate_sim::{Dev, Fate, Message, World, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::log::{Head, LogId};
use tessellate_wire::{BlobId, BoardId, Rng, Topic};

use crate::blobs::blob_bytes_to;
use crate::{meter, move_to, team};

const CHUNK: usize = 48 << 10;

fn content(size: usize) -> Vec<u8> {
    (0..size).map(|at| (at % 251) as u8).collect()
}

fn pair(seed: u64) -> (World, [Dev; 2], BoardId) {
    let mut world = World::new(134_000_000 + seed);
    let (devices, group) = team(&mut world);
    (world, devices, group.first_board())
}

fn count_chunks(world: &World, device: Dev) -> usize {
    world.device(device).store().keys(b"d").unwrap().iter().filter(|key| is_chunk_key(key)).count()
}

fn is_saved(world: &World, device: Dev, board: BoardId, blob: BlobId) -> bool {
    world.events(device).contains(&Event::AttachmentSaved { board, blob })
}

fn await_share(world: &mut World, device: Dev, board: BoardId, blob: BlobId, share: f64) {
    world.run_until("some is saved", |world| world.device(device).saved_share(board, blob) >= Some(share));
}

#[test]
fn every_range_of_every_size_reads_as_it_was_written() {
    let ((mut world, [ann, bob], board), mut rng) = (pair(1), Rng::seed_from_u64(1));
    for size in [0, 1, 9000, 16 * CHUNK - 1, 16 * CHUNK, 16 * CHUNK + 1, 50 * CHUNK] {
        let content = content(size);
        let blob = world.attach_in_pieces(ann, board, &content, rng.random_range(1..3 * CHUNK)).unwrap();
        for _ in 0..8 {
            let [start, end] = [(); 2].map(|()| match rng.random() {
                true => rng.random_range(0..size + 9),
                false => rng.random_range(0..=size / CHUNK) * CHUNK,
            });
            let expected = content.get(start..end.min(size)).unwrap_or_default();
            for device in [ann, bob] {
                let read = world.read_range(device, board, blob, start as u64..end as u64).unwrap();
                assert!(read == expected, "{start}..{end} of {size}");
            }
        }
        for device in [ann, bob] {
            let mut whole = None;
            world.run_until("it is whole", |world| {
                whole = world.act(device, |core| core.attachment(board, blob)).unwrap();
                whole.is_some()
            });
            assert!(whole.as_ref() == Some(&content));
        }
    }
}

#[test]
fn an_upload_outlasts_restarts_and_a_demotion_and_a_range_of_it_costs_little() {
    let ((mut world, [ann, bob], board), content) = (pair(2), content(450 * CHUNK));
    let blob = world.attach_in_pieces(bob, board, &content, 1 << 20).unwrap();
    await_share(&mut world, bob, board, blob, 0.05);
    world.kill(bob);
    let user = world.user(bob);
    world.commit(ann, board.group, Change::SetRole { user, role: Role::Viewer });
    world.start(bob);
    world.run_until("it is refused", |world| world.device(bob).saved_share(board, blob).is_none());
    move_to(&mut world, bob, relay(3));
    world.commit(ann, board.group, Change::SetRole { user, role: Role::Editor });
    await_share(&mut world, bob, board, blob, 0.5);
    move_to(&mut world, bob, relay(4));
    world.run_until("it is saved", |world| is_saved(world, bob, board, blob));
    world.kill(bob);
    world.run_for(Duration::from_secs(10));

    let received = meter(&mut world, blob_bytes_to(ann));
    for start in [440, 100, 300].map(|chunk| chunk * CHUNK) {
        let read = world.read_range(ann, board, blob, start as u64..start as u64 + 100).unwrap();
        assert!(read == content[start..][..100]);
    }
    assert!(received.get() < content.len() / 3, "{} bytes were fetched", received.get());
    assert!(world.read_range(ann, board, blob, 0..u64::MAX).unwrap() == content);
}

#[test]
fn a_range_costs_only_its_own_chunks_and_the_first() {
    for page_bytes in [64 << 10, 256 << 10] {
        let mut world = World::new(134_000_006);
        world.device_config.page_bytes = page_bytes;
        let (([ann, bob], group), content) = (team(&mut world), content(40 * CHUNK));
        let board = group.first_board();
        let blob = world.attach_in_pieces(bob, board, &content, CHUNK).unwrap();
        world.run_until("it is saved", |world| is_saved(world, bob, board, blob));
        world.settle();
        let received = meter(&mut world, blob_bytes_to(ann));
        let read = world.read_range(ann, board, blob, 20 * CHUNK as u64..22 * CHUNK as u64).unwrap();
        assert!(read == content[20 * CHUNK..22 * CHUNK]);
        assert_eq!(received.get() / CHUNK, 3);
    }
}

#[test]
fn the_whole_after_a_range_costs_only_the_chunks_that_are_missing() {
    let ((mut world, [ann, bob], board), content) = (pair(7), content(40 * CHUNK));
    let blob = world.attach_in_pieces(bob, board, &content, CHUNK).unwrap();
    world.run_until("it is saved", |world| is_saved(world, bob, board, blob));
    world.settle();
    world.read_range(ann, board, blob, 3 * CHUNK as u64..38 * CHUNK as u64).unwrap();
    let received = meter(&mut world, blob_bytes_to(ann));
    world.run_until("it is whole", |world| {
        world.act(ann, |core| core.attachment(board, blob)).unwrap().is_some()
    });
    assert_eq!(received.get() / CHUNK, 4);
}

#[test]
fn a_range_of_an_upload_that_changed_relay_costs_one_chunk_more() {
    let ((mut world, [ann, bob], board), content) = (pair(8), content(60 * CHUNK));
    world.narrow(bob, 2_000, 2_000);
    let blob = world.attach_in_pieces(bob, board, &content, CHUNK).unwrap();
    await_share(&mut world, bob, board, blob, 0.2);
    move_to(&mut world, bob, relay(3));
    world.run_until("it is saved", |world| is_saved(world, bob, board, blob));
    world.settle();
    let received = meter(&mut world, blob_bytes_to(ann));
    let read = world.read_range(ann, board, blob, 58 * CHUNK as u64..u64::MAX).unwrap();
    assert!(read == content[58 * CHUNK..]);
    assert_eq!(received.get() / CHUNK, 4);
    assert!(world.read_range(ann, board, blob, 0..u64::MAX).unwrap() == content);
    assert_eq!(received.get() / CHUNK, 60);
}

#[test]
fn a_range_of_an_upload_that_left_a_relay_and_came_back_costs_only_a_few_guesses() {
    for first in [95, 75, 40] {
        let ((mut world, [ann, bob], board), content) = (pair(10), content(100 * CHUNK));
        world.narrow(bob, 1_000, 1_000);
        let blob = world.attach_in_pieces(bob, board, &content, CHUNK).unwrap();
        for (share, seat) in [(0.3, 3), (0.5, 1)] {
            await_share(&mut world, bob, board, blob, share);
            move_to(&mut world, bob, relay(seat));
        }
        world.run_until("it is saved", |world| is_saved(world, bob, board, blob));
        world.settle();
        let (received, range) = (meter(&mut world, blob_bytes_to(ann)), first * CHUNK..(first + 2) * CHUNK);
        assert!(
            world.read_range(ann, board, blob, range.start as u64..range.end as u64).unwrap()
                == content[range]
        );
        assert!(received.get() / CHUNK < 16, "{} chunks were fetched", received.get() / CHUNK);
    }
}

#[test]
fn repeats_in_a_second_log_do_not_make_the_whole_fetch_a_range_again() {
    let ((mut world, [ann, bob], board), content) = (pair(9), content(40 * CHUNK));
    let blob = world.attach_in_pieces(bob, board, &content, CHUNK).unwrap();
    world.run_until("it is saved", |world| is_saved(world, bob, board, blob));
    world.settle();
    // The reader's second page is a whole other log, which has the last three chunks.
    let (topic, log) = (Topic::Blob(board, blob), LogId { relay: relay(4), run: 1 });
    world.distrust(relay(0));
    world.tamper(move |packet| {
        if let Message::ToDevice(ToDevice::Page { topic: paged, runs, .. }) = &mut packet.message
            && let Some(run) = runs.first_mut().filter(|run| *paged == topic && run.after.position == 37)
        {
            (run.log, run.after) = (log, Head::START);
        }
        Fate::Deliver
    });
    world.read_range(ann, board, blob, 37 * CHUNK as u64..u64::MAX).unwrap();
    world.stop_tampering();
    let received = meter(&mut world, blob_bytes_to(ann));
    world.run_until("it is whole", |world| {
        world.act(ann, |core| core.attachment(board, blob)).unwrap().is_some()
    });
    assert_eq!(received.get() / CHUNK, 36);
}

#[test]
fn a_download_keeps_only_so_far_ahead_of_its_reader_and_what_it_leaves_can_be_dropped() {
    let mut world = World::new(134_000_003);
    world.device_config.attachment_cache_bytes = 1 << 20;
    let ([ann, bob], group) = team(&mut world);
    let board = group.first_board();
    let [large, small] =
        [250 * CHUNK, 9].map(|it| world.attach_in_pieces(ann, board, &content(it), 1 << 20).unwrap());
    world.run_until("it is saved", |world| is_saved(world, ann, board, large));
    world.run_until("a piece has come", |world| {
        world.act(bob, |core| core.read_attachment(board, large, 1, 0..u64::MAX)).unwrap().is_some()
    });
    world.run_for(Duration::from_secs(30));
    assert!((100..200).contains(&count_chunks(&world, bob)));
    world.act(bob, |core| core.stop_reading(board, large, 1));
    for device in [ann, bob] {
        world.read_range(device, board, small, 0..9).unwrap();
        world.run_for(Duration::from_secs(1));
        assert_eq!(count_chunks(&world, device), 1);
    }
}

#[test]
fn a_draft_that_is_abandoned_interrupted_or_removed_leaves_no_chunk() {
    let ((mut world, [ann, _], board), content) = (pair(4), content(20 * CHUNK));
    for is_restarted in [false, true] {
        let draft = world.act(ann, |core| core.begin_attachment(board)).unwrap();
        world.act(ann, |core| core.extend_attachment(board, draft, &content)).unwrap();
        world.run_for(Duration::from_secs(1));
        assert!(count_chunks(&world, ann) == 20 && world.device(ann).has_unsaved_work());
        match is_restarted {
            true => world.restart(ann),
            false => world.act(ann, |core| core.abandon_attachment(board, draft)),
        }
        assert_eq!(world.act(ann, |core| core.finish_attachment(board, draft)), Err(Error::Interrupted));
        world.run_for(Duration::from_secs(1));
        assert_eq!(count_chunks(&world, ann), 0);
    }
    let blob = world.attach_in_pieces(ann, board, &content, CHUNK).unwrap();
    world.run_until("it can be salvaged", |world| {
        world.act(ann, |core| {
            let salvage = Salvage::of(core.store());
            salvage.is_at_hand(board, blob) && salvage.attachment(board, blob) == Ok(Some(content.clone()))
        })
    });
    world.act(ann, |core| core.remove_attachment(board, blob)).unwrap();
    world.settle();
    assert!(count_chunks(&world, ann) == 0 && !world.device(ann).has_unsaved_work());
}

#[test]
fn neither_swapped_chunks_nor_a_relays_false_positions_change_a_range() {
    let ((mut world, [ann, bob], board), content) = (pair(5), content(40 * CHUNK));
    let blob = world.attach_in_pieces(bob, board, &content, CHUNK).unwrap();
    world.settle();
    move_to(&mut world, bob, relay(3));
    assert!(world.swap_blobs(bob, relay(0), board.group, &mut Rng::seed_from_u64(1)) > 0);
    world.run_for(Duration::from_secs(3));
    let mut lies = 0..6;
    world.tamper(move |packet| {
        if let Message::ToDevice(ToDevice::Page { runs, .. }) = &mut packet.message {
            for (run, lie) in runs.iter_mut().zip(&mut lies) {
                run.after.position = [7, u64::MAX, 1 << 31][lie % 3];
            }
        }
        Fate::Deliver
    });
    assert!(
        world.read_range(ann, board, blob, 30 * CHUNK as u64..u64::MAX).unwrap() == content[30 * CHUNK..]
    );
}

/// Ann adds it to another board, and Bob reads it there if `has_seen_it`.
fn ask_for_another_boards_attachment(has_seen_it: bool) {
    let (mut world, [ann, bob], board) = pair(71);
    let other = world.act(ann, |core| core.create_board(board.group, "Other")).unwrap().0;
    let blob = world.act(ann, |core| core.add_attachment(other, b"elsewhere")).unwrap();
    world.run_until("it is saved", |world| is_saved(world, ann, other, blob));
    if has_seen_it {
        world.run_until("it is read", |world| {
            world.act(bob, |core| core.attachment(other, blob)).unwrap().is_some()
        });
    }
    for device in [ann, bob] {
        let has_failed = |world: &mut World| {
            world.act(device, |core| core.attachment(board, blob)) == Err(Error::NoSuchAttachment)
        };
        let has_ended = world.run_within(Duration::from_secs(5), has_failed);
        assert_eq!(
            world.device(device).diagnose().iter().any(|it| it.code == Code::AwaitsMember),
            !has_ended
        );
        assert!(has_ended, "it still waits");
    }
}

#[test]
fn another_boards_attachment_is_not_waited_for() {
    ask_for_another_boards_attachment(true);
}

/// An open bug. It cannot tell the id from that of an author who is offline.
#[test]
#[should_panic(expected = "it still waits")]
fn nor_is_it_by_a_device_that_has_never_seen_it() {
    ask_for_another_boards_attachment(false);
}
