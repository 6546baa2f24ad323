//! A writer that uploads other content under the id of one of its blobs.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use rand::SeedableRng;
use tessellate_device::Error;
use tessellate_device::membership::{Change, Host, Role};
use tessellate_sim::{Dev, Fate, PLAINTEXT, Setup, Unsealed, World, relay};
use tessellate_wire::record::{Header, Kind, Record, SnapshotNotice};
use tessellate_wire::{BlobId, Features, GroupId, Hash, Rng, StreamId, Topic, encode};

use crate::snapshots::{self, ask_for_snapshot, await_trim, notices_from, trimmed_at, write};
use crate::{add_member, move_to, team};

/// Through a relay that has no log of them yet.
fn swap(world: &mut World, writer: Dev, group: GroupId) {
    move_to(world, writer, relay(3));
    assert!(world.swap_blobs(writer, relay(0), group, &mut Rng::seed_from_u64(1)) > 0);
    world.run_for(Duration::from_secs(3));
}

fn newcomer(world: &mut World, admin: Dev, group: GroupId) -> Dev {
    let newcomer = add_member(world, admin, group, 4, Role::Viewer);
    world.open(newcomer, group);
    world.run_until("it is synced", |world| {
        world.device(newcomer).board_status(group.first_board()).is_synced
    });
    newcomer
}

fn assert_same_board(world: &World, group: GroupId, devices: [Dev; 2]) {
    let [one, other] =
        devices.map(|device| world.device(device).board_state(group.first_board()).unwrap().encode());
    assert!(one == other, "the boards differ");
}

#[test]
fn a_newcomer_gets_the_snapshot_that_was_checked() {
    let mut world = snapshots::world(1, 5000);
    let ([ann, bob], group) = team(&mut world);
    write(&mut world, ann, group, 40);
    ask_for_snapshot(&mut world, bob, 1, group);
    await_trim(&mut world, group);
    swap(&mut world, bob, group);
    let newcomer = newcomer(&mut world, ann, group);
    assert_same_board(&world, group, [ann, newcomer]);
}

#[test]
fn every_member_gets_the_same_large_edit() {
    let mut world = World::new(2);
    world.sends_edits_in_blobs = true;
    let ([ann, bob], group) = team(&mut world);
    world.set(bob, group, "picture", &"x".repeat(200_000));
    world.settle();
    swap(&mut world, bob, group);
    let newcomer = newcomer(&mut world, ann, group);
    assert_same_board(&world, group, [ann, newcomer]);
}

#[test]
fn every_member_gets_the_same_attachment() {
    let mut world = World::new(3);
    let ([ann, bob], group) = team(&mut world);
    let content = PLAINTEXT.repeat(5000).into_bytes();
    let blob = world.act(bob, |core| core.add_attachment(group.first_board(), &content)).unwrap();
    world.settle();
    swap(&mut world, bob, group);
    let read = |world: &mut World| world.act(ann, |core| core.attachment(group.first_board(), blob)).unwrap();
    world.run_until("it is downloaded", |world| read(world).is_some());
    assert!(read(&mut world) == Some(content), "the attachment differs");
}

fn post(world: &mut World, writer: Dev, group: GroupId, notice: &SnapshotNotice, sequence: u64) {
    let (author, epoch) = (world.device_id(writer), world.group(writer, group).unwrap().epoch);
    let header = Header { kind: Kind::Snapshot, epoch, author, stream: StreamId([9; 8]), sequence };
    world.act(writer, |core| {
        core.with_membership(|groups, host| {
            let record = Record::author(
                &Topic::Board(group.first_board()),
                header,
                &encode(notice),
                &groups.identity().key,
            );
            host.post(Topic::Board(group.first_board()), record.into());
        })
    });
}

/// A true snapshot of the board, uploaded as release 0.4 did. The one that it is copied from is never proposed.
fn unbound_snapshot(world: &mut World, writer: Dev, group: GroupId) -> SnapshotNotice {
    let proposed = Rc::new(RefCell::new(None));
    let seen = proposed.clone();
    world.tamper(move |packet| match snapshots::notice_from(packet, writer) {
        Some(record) => {
            seen.replace(Some(snapshots::parse_notice(record)));
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    let before = world.copy_device(writer);
    world.kill(before);
    ask_for_snapshot(world, writer, 1, group);
    world.run_until("it is proposed", |_| proposed.borrow().is_some());
    let notice = proposed.take().unwrap();
    let [chunk] =
        &world.unsealed_records(writer, relay(1), Topic::Blob(group.first_board(), notice.blob))[..]
    else {
        panic!()
    };
    let name = Hash::of("tessellate blob", &(chunk.header.author, chunk.header.stream));
    let blob = BlobId::Short(*name.0.first_chunk().unwrap());
    // The simulator does not compress, so the chunk ends with what followed the version then.
    let plaintext = [&[1], &chunk.plaintext[chunk.plaintext.len() - notice.bytes as usize..]].concat();
    let unbound = Unsealed { plaintext, ..chunk.clone() };
    world.submit_forged(
        writer,
        Topic::Blob(group.first_board(), blob),
        &[unbound],
        &mut Rng::seed_from_u64(2),
    );
    world.run_for(Duration::from_secs(1));
    world.destroy(writer);
    world.stop_tampering();
    world.start(before);
    post(world, before, group, &SnapshotNotice { blob, ..notice.clone() }, 0);
    SnapshotNotice { blob, ..notice }
}

#[test]
fn an_attachment_that_is_named_as_release_0_4_did_cannot_be_swapped() {
    assert_eq!(swap_an_unbound_attachment(World::new(6)), None);
}

/// A known issue. Readers must take such ids there, and cannot tell when one was made.
#[test]
#[should_panic(expected = "the attachment is swapped")]
fn nor_can_one_in_a_group_that_an_earlier_release_founded() {
    let mut world = World::new(6);
    world.founds_under_old_rules = true;
    swap_an_unbound_attachment(world);
}

/// Release 0.5 named a blob by half of the hash, for which an author can find two contents.
#[test]
fn half_of_a_hash_names_an_attachment_only_in_a_group_that_an_earlier_release_founded() {
    for is_old in [true, false] {
        let mut world = World::new(7);
        world.founds_under_old_rules = is_old;
        let ([ann, bob], group) = team(&mut world);
        let (board, content) = (group.first_board(), PLAINTEXT.repeat(5000).into_bytes());
        let long = world.act(bob, |core| core.add_attachment(board, &content)).unwrap();
        world.settle();
        let short: BlobId = long.to_string()[..32].parse().unwrap();
        let chunks = world.unsealed_records(bob, relay(1), Topic::Blob(board, long));
        world.submit_forged(bob, Topic::Blob(board, short), &chunks, &mut Rng::seed_from_u64(1));
        for (blob, is_read) in [(long, true), (short, is_old)] {
            let has_read = |world: &mut World| {
                world.act(ann, |core| core.attachment(board, blob)).unwrap().as_ref() == Some(&content)
            };
            assert_eq!(world.run_within(Duration::from_secs(10), has_read), is_read);
        }
    }
}

/// Returns what the first reader got.
fn swap_an_unbound_attachment(mut world: World) -> Option<Vec<u8>> {
    let ([ann, bob], group) = team(&mut world);
    let (author, epoch) = (world.device_id(bob), world.group(bob, group).unwrap().epoch);
    let header = Header { kind: Kind::Chunk, epoch, author, stream: StreamId([7; 8]), sequence: 0 };
    let blob = BlobId::Short(*Hash::of("tessellate blob", &(author, header.stream)).0.first_chunk().unwrap());
    let chunk = Unsealed { header, count: 1, plaintext: PLAINTEXT.into() };
    world.submit_forged(bob, Topic::Blob(group.first_board(), blob), &[chunk], &mut Rng::seed_from_u64(1));
    let read = |world: &mut World, reader: Dev| {
        let read =
            |world: &mut World| world.act(reader, |core| core.attachment(group.first_board(), blob)).unwrap();
        world.run_within(Duration::from_secs(10), |world| read(world).is_some());
        read(world)
    };
    let first = read(&mut world, ann);
    swap(&mut world, bob, group);
    let newcomer = newcomer(&mut world, ann, group);
    assert!(read(&mut world, newcomer) == first, "the attachment is swapped");
    first
}

#[test]
fn an_id_that_nobody_has_made_is_no_attachment() {
    let mut world = World::new(6);
    let ([ann], group) = team(&mut world);
    assert!(is_denied(&mut world, ann, group, BlobId::Long([7; 32])), "the call waits");
}

fn is_denied(world: &mut World, reader: Dev, group: GroupId, blob: BlobId) -> bool {
    world.run_within(Duration::from_secs(60), |world| {
        world.run_for(Duration::from_secs(1));
        world.act(reader, |core| core.attachment(group.first_board(), blob)) == Err(Error::NoSuchAttachment)
    })
}

#[test]
fn an_offline_authors_id_is_waited_for_unless_a_digit_of_it_is_wrong() {
    let mut world = World::new(6);
    let ([ann, bob], group) = team(&mut world);
    world.isolate(bob);
    let board = group.first_board();
    let whole = world.act(bob, |core| core.add_attachment(board, &[7])).unwrap();
    let streamed = world.act(bob, |core| {
        let draft = core.begin_attachment(board)?;
        core.extend_attachment(board, draft, &vec![7; 1 << 20])?;
        core.finish_attachment(board, draft)
    });
    for blob in [whole, streamed.unwrap()] {
        let mut mistyped: [u8; 32] = blob.bytes().try_into().unwrap();
        mistyped[11] ^= 0x10;
        assert!(is_denied(&mut world, ann, group, BlobId::Long(mistyped)));
        assert!(!is_denied(&mut world, ann, group, blob));
    }
}

#[test]
fn an_attachment_of_an_offline_author_is_waited_for_although_the_board_does_not_name_it() {
    let mut world = World::new(6);
    let ([ann, bob], group) = team(&mut world);
    world.isolate(bob);
    let blob = world.act(bob, |core| core.add_attachment(group.first_board(), &[7])).unwrap();
    for _ in 0..60 {
        world.run_for(Duration::from_secs(1));
        let outcome = world.act(ann, |core| core.attachment(group.first_board(), blob));
        assert_eq!(outcome, Ok(None), "it is called unavailable");
    }
}

#[test]
fn any_id_is_waited_for_in_a_group_that_release_0_6_could_once_write_to() {
    let mut world = World::with(Setup { features: Features::NONE, ..Setup::new(6) });
    let ([ann], group) = team(&mut world);
    world.turn_on(Features::SAFEGUARDS).unwrap();
    world.run_for(Duration::from_secs(5));
    (0..2).for_each(|_| _ = world.commit(ann, group, Change::Rotate));
    assert!(!is_denied(&mut world, ann, group, BlobId::Long([7; 32])));
}

#[test]
fn a_snapshot_whose_id_does_not_bind_it_is_not_confirmed() {
    let mut world = snapshots::world(4, 5000);
    world.founds_under_old_rules = true;
    let ([ann, bob], group) = team(&mut world);
    write(&mut world, ann, group, 40);
    unbound_snapshot(&mut world, bob, group);
    let confirmations = world.meter_or_none(notices_from(ann));
    world.run_for(Duration::from_secs(30));
    assert_eq!((confirmations.get(), trimmed_at(&mut world, relay(0), group)), (0, 0));
}

#[test]
fn such_a_snapshot_that_an_earlier_release_confirmed_opens_and_cannot_be_swapped() {
    let mut world = snapshots::world(5, 5000);
    world.founds_under_old_rules = true;
    let ([ann, bob], group) = team(&mut world);
    write(&mut world, ann, group, 40);
    let notice = unbound_snapshot(&mut world, bob, group);
    world.run_for(Duration::from_secs(3));
    post(&mut world, ann, group, &notice, 1);
    await_trim(&mut world, group);
    let bob = *world.devices().last().unwrap();
    swap(&mut world, bob, group);
    let newcomer = newcomer(&mut world, ann, group);
    assert_same_board(&world, group, [ann, newcomer]);
}
