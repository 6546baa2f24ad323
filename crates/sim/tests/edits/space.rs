//! Work goes on with two relays and at a quota, and relays store it once.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use tessellate_device::membership::Change;
use tessellate_device::{EditId, EditState, Event};
use tessellate_sim::{Dev, Fate, Setup, World, ms, relay};
use tessellate_wire::device::Request;
use tessellate_wire::record::Record;
use tessellate_wire::{BlobId, GroupId, Refusal, Rng, Topic};

use crate::full_disks::set_full;
use crate::snapshots::{ask_for_snapshot, notices_from, write};
use crate::{count_events, meter, request_from, team};

const MINUTE: Duration = Duration::from_secs(60);

pub fn records_at(world: &mut World, seat: usize, topic: Topic) -> u64 {
    let owner = world.federation().owner(relay(seat), topic.shard());
    world.store(owner).logs(&topic).iter().map(|span| span.head.position).sum()
}

fn saved_attachments(world: &World, device: Dev) -> usize {
    count_events(world, device, |event| matches!(event, Event::AttachmentSaved { .. }))
}

pub fn attach(world: &mut World, device: Dev, group: GroupId, bytes: usize) -> BlobId {
    let before = saved_attachments(world, device);
    let blob = world.act(device, |core| core.add_attachment(group.first_board(), &vec![7; bytes])).unwrap();
    let is_saved = world.run_within(MINUTE, |world| saved_attachments(world, device) > before);
    assert!(is_saved, "the attachment is not saved");
    blob
}

pub fn remove(world: &mut World, device: Dev, group: GroupId, blob: BlobId) {
    let removal = world.act(device, |core| core.remove_attachment(group.first_board(), blob)).unwrap();
    let is_saved = |event: &Event| matches!(event, Event::Edits { edits, state: EditState::Saved, .. } if edits.contains(removal));
    assert!(
        world.run_within(MINUTE, |world| count_events(world, device, is_saved) > 0),
        "the removal is not saved"
    );
}

pub fn save(world: &mut World, device: Dev, group: GroupId, value: &str) -> bool {
    let edit = world.set(device, group, "key", value);
    world.run_within(MINUTE, |world| world.is_saved(edit))
}

pub fn with_quota(bytes: u64) -> World {
    let mut setup = Setup::new(1);
    (setup.limits.group_stored_bytes, setup.limits.trim_grace_s) = (bytes, 2);
    World::with(setup)
}

pub fn is_refused(world: &World, device: Dev) -> bool {
    count_events(world, device, |event| matches!(event, Event::Throttled { refusal: Refusal::Quota(_), .. }))
        > 0
}

#[test]
fn two_relays_save_an_edit_far_larger_than_the_rate_limits_burst() {
    let mut setup = Setup::new(1);
    setup.limits.device_bytes_per_s = 1_000_000;
    let mut world = World::with(setup);
    let ([ann, _], group) = team(&mut world);
    (2..5).for_each(|seat| world.kill(relay(seat)));
    world.run_for(ms(10_000));
    assert!(save(&mut world, ann, group, &"x".repeat(12_000_000)), "the large edit is not saved");
    assert!(save(&mut world, ann, group, "later"));
    world.settle();
}

#[test]
fn restarts_neither_send_nor_store_again_what_two_relays_have_saved() {
    for is_full in [false, true] {
        let mut world = World::new(2);
        let ([ann, _], group) = team(&mut world);
        for seat in 2..5 {
            if is_full { set_full(&mut world, seat, group, true) } else { world.kill(relay(seat)) }
        }
        world.run_for(ms(10_000));
        let topic = Topic::Blob(group.first_board(), attach(&mut world, ann, group, 500_000));
        // A relay learns that its peers are full once they have turned something away.
        world.run_for(ms(2_000));
        let chunks = records_at(&mut world, 0, topic);
        world.take_traffic(ann);
        for visit in 0..5 {
            world.run_for(ms(200));
            world.restart(ann);
            world.open(ann, group);
            assert!(save(&mut world, ann, group, &visit.to_string()));
        }
        assert_eq!(records_at(&mut world, 0, topic), chunks, "chunks are stored again");
        let sent = world.take_traffic(ann).up_bytes;
        assert!(sent < 100_000, "{sent} bytes went up");
        world.settle();
        world.run_for(MINUTE);
        assert!((0..5).all(|seat| records_at(&mut world, seat, topic) >= chunks));
    }
}

#[test]
fn restarts_store_no_copies_in_a_second_spell_with_two_other_relays() {
    let mut world = World::new(2);
    let ([ann], group) = team(&mut world);
    (2..5).for_each(|seat| world.kill(relay(seat)));
    world.run_for(ms(10_000));
    let topics = [
        Topic::Blob(group.first_board(), attach(&mut world, ann, group, 50_000)),
        Topic::Board(group.first_board()),
    ];
    assert!(save(&mut world, ann, group, "1"));
    world.kill(ann);
    world.kill(relay(0));
    world.start(relay(2));
    let visit = |_| {
        world.run_for(MINUTE);
        world.start(ann);
        world.open(ann, group);
        world.run_for(ms(5_000));
        world.kill(ann);
        topics.map(|topic| records_at(&mut world, 2, topic))
    };
    let after_each: Vec<_> = (0..4).map(visit).collect();
    assert_eq!(after_each[0], after_each[3], "each start stores copies");
    world.settle();
}

#[test]
fn an_idle_writer_sends_nothing_while_three_relays_are_full() {
    let mut world = World::new(3);
    let ([ann, _], group) = team(&mut world);
    (2..5).for_each(|seat| set_full(&mut world, seat, group, true));
    assert!(save(&mut world, ann, group, "1"));
    let submissions = world.meter_or_none(move |packet| {
        matches!(request_from(packet, ann), Some(Request::Submit { .. })).into()
    });
    world.run_for(2 * MINUTE);
    assert_eq!(submissions.get(), 0, "saved edits are sent again");
    world.settle();
}

#[test]
fn an_oversized_edit_may_use_the_edits_share_past_the_quota() {
    let mut world = with_quota(4 << 20);
    let ([ann, _], group) = team(&mut world);
    attach(&mut world, ann, group, 4_100_000);
    attach(&mut world, ann, group, 150_000);
    world.run_for(2 * MINUTE);
    assert!(save(&mut world, ann, group, &"x".repeat(80_000)), "the edit is not saved");
}

#[test]
fn small_attachments_count_towards_the_quota() {
    let mut world = with_quota(100_000);
    let ([ann, _], group) = team(&mut world);
    (0..20).for_each(|_| _ = attach(&mut world, ann, group, 7_000));
    world.run_for(2 * MINUTE);
    world.act(ann, |core| core.add_attachment(group.first_board(), &[7; 7_000])).unwrap();
    assert!(world.run_within(MINUTE, |world| is_refused(world, ann)), "nothing is refused");
}

#[test]
fn a_snapshot_whose_upload_outlasts_a_restart_gets_its_notice() {
    let mut world = World::new(4);
    let ([ann, _], group) = team(&mut world);
    write(&mut world, ann, group, 5);
    world.run_for(ms(5_000));
    world.tamper(move |packet| match request_from(packet, ann) {
        Some(Request::Submit { topic: Topic::Blob(..), .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(ms(1_500));
    world.stop_tampering();
    let notices = meter(&mut world, notices_from(ann));
    world.restart(ann);
    world.open(ann, group);
    assert!(world.run_within(MINUTE, |_| notices.get() > 0), "no notice names the snapshot");
}

#[test]
fn a_group_whose_edits_are_refused_makes_room_by_removing_an_attachment() {
    assert_a_removal_makes_room(with_quota(1 << 20));
}

/// In about one seed of twelve, the remover's own snapshot waits for the other writer.
#[test]
fn a_full_group_always_saves_the_removal_of_an_attachment() {
    for seed in 1..9 {
        let mut setup = Setup { founds_alone: true, ..Setup::new(seed) };
        (setup.limits.group_stored_bytes, setup.limits.trim_grace_s) = (1 << 20, 2);
        assert_a_removal_makes_room(World::with(setup));
    }
}

fn assert_a_removal_makes_room(mut world: World) {
    let ([ann, bob], group) = team(&mut world);
    let blob = attach(&mut world, bob, group, 900_000);
    let refused = fill(&mut world, ann, group);
    world.run_for(2 * MINUTE);
    assert!(is_refused(&world, ann) && !world.is_saved(refused));
    remove(&mut world, bob, group, blob);
    assert!(save(&mut world, ann, group, "later"));
}

/// Each edit has a key of its own, so no snapshot is smaller than they are.
pub fn fill(world: &mut World, writer: Dev, group: GroupId) -> EditId {
    let mut edits = (0..200).map(|key| {
        let edit = world.set(writer, group, &format!("{writer:?} {key}"), &"x".repeat(30_000));
        (edit, world.run_within(MINUTE, |world| world.is_saved(edit)))
    });
    edits.find(|(_, is_saved)| !is_saved).expect("nothing is refused").0
}

#[test]
fn a_removal_behind_its_authors_refused_edits_makes_room() {
    fn run<const WRITERS: usize>() {
        let mut world = with_quota(4 << 20);
        let (writers, group) = team::<WRITERS>(&mut world);
        let blob = attach(&mut world, writers[0], group, 4_000_000);
        let refused = writers.map(|writer| fill(&mut world, writer, group));
        remove(&mut world, writers[0], group, blob);
        let is_freed = |world: &mut World| records_at(world, 0, Topic::Blob(group.first_board(), blob)) == 0;
        assert!((0..5).any(|_| (world.run_for(MINUTE), is_freed(&mut world)).1), "nothing is freed");
        assert!(refused.iter().all(|edit| world.is_saved(*edit)));
        attach(&mut world, writers[0], group, 1_000);
    }
    run::<1>();
    run::<2>();
}

#[test]
fn a_group_that_filled_up_while_its_second_writer_was_away_is_trimmed_when_that_returns() {
    let mut world = with_quota(1 << 20);
    let ([ann, bob], group) = team(&mut world);
    world.kill(bob);
    assert!((0..80).any(|_| !save(&mut world, ann, group, &"x".repeat(30_000))) && is_refused(&world, ann));
    world.run_for(10 * MINUTE);
    assert!(!save(&mut world, ann, group, "still refused"));
    world.start(bob);
    world.open(bob, group);
    world.set(bob, group, "other", "refused too");
    world.run_for(5 * MINUTE);
    assert!(save(&mut world, ann, group, "later"), "the group stays full");
    attach(&mut world, ann, group, 1_000);
}

/// Writers go on editing and restarting past the quota, until one of them removes the attachment that takes most of it.
#[test]
fn seeded_full_groups_make_room() {
    for seed in 0..2 {
        let (mut world, mut rng) = (with_quota(4 << 20), Rng::seed_from_u64(seed));
        let (writers, group) = team::<3>(&mut world);
        let blob = attach(&mut world, writers[0], group, 4_100_000);
        let mut edits = Vec::new();
        for key in 0..30 {
            let writer = writers[rng.random_range(0..3)];
            let bytes = [100, 30_000, 30_000, 90_000][rng.random_range(0..4)];
            edits.push(world.set(writer, group, &key.to_string(), &"x".repeat(bytes)));
            world.run_for(ms(rng.random_range(500..20_000)));
            if rng.random_ratio(1, 8) {
                world.restart(writer);
                world.open(writer, group);
            }
        }
        assert!(writers.iter().any(|writer| is_refused(&world, *writer)));
        remove(&mut world, writers[rng.random_range(0..3)], group, blob);
        let is_over = (0..15).any(|_| {
            world.run_for(MINUTE);
            edits.iter().all(|edit| world.is_saved(*edit))
                && records_at(&mut world, 0, Topic::Blob(group.first_board(), blob)) == 0
        });
        assert!(is_over, "seed {seed}: the group stays full");
    }
}

#[test]
fn more_removed_attachments_than_one_notice_names_are_all_freed() {
    let mut world = crate::snapshots::world(1, 1_200);
    let ([ann], group) = team(&mut world);
    let first = attach(&mut world, ann, group, 10);
    let mut blobs = vec![first];
    blobs.extend((0..1_030).map(|_| attach(&mut world, ann, group, 10)));
    for blob in &blobs {
        world.act(ann, |core| core.remove_attachment(group.first_board(), *blob)).unwrap();
    }
    for _ in 0..2 {
        write(&mut world, ann, group, 1_900);
        world.run_for(MINUTE);
    }
    assert_eq!(records_at(&mut world, 0, Topic::Blob(group.first_board(), blobs[1_030])), 0);
    assert_eq!(
        records_at(&mut world, 0, Topic::Blob(group.first_board(), first)),
        0,
        "the first is never freed"
    );
}

#[test]
fn a_restart_stores_no_copy_while_a_third_receipt_is_only_late() {
    let mut world = World::new(2);
    let ([ann, _], group) = team(&mut world);
    crate::resuming::withhold_third_receipts(&mut world, ann);
    let topic = Topic::Blob(group.first_board(), attach(&mut world, ann, group, 200_000));
    world.run_for(ms(200));
    let chunks = records_at(&mut world, 0, topic);
    world.restart(ann);
    world.open(ann, group);
    world.run_for(ms(5_000));
    assert_eq!(records_at(&mut world, 0, topic), chunks, "chunks are stored again");
}

/// Three relays are down or full for minutes, while writers make a call or two and restart. At rest, a relay may
/// hold an attachment three times: the first copy, one from before the fault was known, and one for the third receipt.
#[test]
fn seeded_spells_with_two_relays_save_all_work_and_store_few_copies() {
    for seed in 0..12 {
        let (mut world, mut rng) = (World::new(seed), Rng::seed_from_u64(seed));
        let (writers, group) = team::<2>(&mut world);
        let first = rng.random_range(0..5);
        for seat in (first..first + 3).map(|seat| seat % 5) {
            if rng.random() { set_full(&mut world, seat, group, true) } else { world.kill(relay(seat)) }
        }
        world.run_for(ms(10_000));
        let mut attachments = Vec::new();
        for call in 0..20 {
            let writer = writers[rng.random_range(0..2)];
            match rng.random_range(0..4) {
                0 => attachments.push(attach(&mut world, writer, group, rng.random_range(1..300_000))),
                1 => assert!(save(&mut world, writer, group, &"x".repeat(60_000 + call)), "seed {seed}"),
                _ => assert!(save(&mut world, writer, group, &call.to_string()), "seed {seed}"),
            }
            world.run_for(ms(rng.random_range(200..20_000)));
            if rng.random() {
                world.restart(writer);
                world.open(writer, group);
            }
        }
        world.settle();
        for topic in attachments.into_iter().map(|blob| Topic::Blob(group.first_board(), blob)) {
            for seat in 0..5 {
                let (stored, distinct) =
                    (records_at(&mut world, seat, topic), chunks_in(&mut world, seat, topic));
                assert!(
                    distinct > 0 && stored <= 3 * distinct,
                    "seed {seed}: {stored} records for {distinct} chunks"
                );
            }
        }
    }
}

/// How many different chunks a relay has of a blob.
fn chunks_in(world: &mut World, seat: usize, topic: Topic) -> u64 {
    let owner = world.federation().owner(relay(seat), topic.shard());
    let store = world.store(owner);
    let mut indexes = std::collections::BTreeSet::new();
    for span in store.logs(&topic) {
        for run in (0..span.head.position).filter_map(|position| store.read(&topic, span.log, position, 1)) {
            for record in run.records.iter() {
                if let Ok(Record::Authored(chunk)) = Record::parse(record) {
                    indexes.insert(chunk.header.sequence);
                }
            }
        }
    }
    indexes.len() as u64
}

#[test]
fn short_visits_without_edits_leave_few_snapshots() {
    let mut world = crate::snapshots::world(1, 20);
    let ([ann], group) = team(&mut world);
    let uploads = std::rc::Rc::new(std::cell::RefCell::new(std::collections::BTreeSet::new()));
    let seen = uploads.clone();
    meter(&mut world, move |packet| match request_from(packet, ann) {
        Some(Request::Submit { topic: topic @ Topic::Blob(..), .. }) => {
            seen.borrow_mut().insert(*topic).into()
        }
        _ => 0,
    });
    for visit in 0..240 {
        world.prefer_relay(ann, relay(visit % 5));
        world.open(ann, group);
        let edit = (visit < 40).then(|| world.set(ann, group, &visit.to_string(), &"x".repeat(10_000)));
        world.run_until("the visit is over", |world| {
            world.device(ann).board_status(group.first_board()).is_synced
                && edit.is_none_or(|edit| world.is_saved(edit))
        });
        world.run_for(ms(20));
        world.kill(ann);
        world.run_for(ms(500));
        world.start(ann);
    }
    let count = uploads.borrow().len();
    assert!(count <= 5, "short visits pile up snapshots: {count}");
}

#[test]
fn a_saved_edit_is_sent_again_when_one_signer_has_lost_it_and_the_other_is_gone() {
    for meets_at_once in [true, false] {
        let mut world = World::new(1);
        let ([ann, bob], group) = team(&mut world);
        world.kill(bob);
        (2..5).for_each(|seat| world.kill(relay(seat)));
        world.run_for(ms(10_000));
        assert!(save(&mut world, ann, group, "first"));
        world.run_for(ms(1_000));
        world.kill(relay(0));
        world.wipe(relay(1));
        world.cut(ann, relay(2));
        world.start(relay(1));
        world.run_for(ms(if meets_at_once { 0 } else { 20_000 }));
        world.start(relay(2));
        world.run_for(ms(10_000));
        assert!(save(&mut world, ann, group, "second"));
        world.start(bob);
        world.open(bob, group);
        let has_both =
            |world: &mut World| world.board(bob, group).get("key").is_some_and(|it| it == "second");
        assert!(world.run_within(MINUTE, has_both), "Bob lacks the edits");
    }
}

#[test]
fn saved_chunks_are_sealed_only_once_more_in_a_new_epoch() {
    let mut world = World::new(2);
    let ([ann, bob], group) = team(&mut world);
    crate::resuming::withhold_third_receipts(&mut world, ann);
    let topic = Topic::Blob(group.first_board(), attach(&mut world, ann, group, 200_000));
    world.commit(bob, group, Change::Rotate);
    let restart = |_| {
        world.restart(ann);
        world.open(ann, group);
        world.run_for(ms(2_000));
        (world.group(ann, group).unwrap().epoch, records_at(&mut world, 0, topic))
    };
    let after_each: Vec<_> = (0..6).map(restart).collect();
    assert_eq!(after_each[2], after_each[5], "chunks are stored at every start");
}
