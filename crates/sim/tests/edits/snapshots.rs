//! Snapshots and trimming never lose a saved edit.

use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_device::{Event, Store};
use tessellate_sim::{Dev, Fate, Message, Packet, Place, Setup, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::log::Records;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::record::{Kind, Record, SnapshotNotice};
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::{GroupId, RelayId, Topic, decode};

use crate::{await_key, count_events, message_to, meter, move_to, pin, request_from, team};

/// Relays trim soon. They ask for a snapshot after this many records.
pub fn world(seed: u64, snapshot_after_records: u64) -> World {
    let mut setup = Setup::new(seed);
    (setup.limits.snapshot_after_records, setup.limits.trim_grace_s) = (snapshot_after_records, 2);
    World::with(setup)
}

pub fn write(world: &mut World, device: Dev, group: GroupId, count: usize) {
    for key in 0..count {
        world.set(device, group, &format!("{device:?} {key}"), &world.now().0.to_string());
        world.run_for(ms(30));
    }
}

pub fn trimmed_at(world: &mut World, relay: RelayId, group: GroupId) -> u64 {
    let owner = world.federation().owner(relay, group.shard());
    world.store(owner).logs(&Topic::Board(group)).iter().map(|span| span.base.position).sum()
}

/// The fewest records that any relay has trimmed, and the most.
fn trimmed(world: &mut World, group: GroupId) -> (u64, u64) {
    let counts = RelayId::ALL.map(|relay| trimmed_at(world, relay, group));
    (counts.into_iter().min().unwrap(), counts.into_iter().max().unwrap())
}

pub fn await_trim(world: &mut World, group: GroupId) {
    world.run_until("every relay has trimmed", |world| trimmed(world, group).0 > 0);
}

/// Adds a viewer that stays switched off until it is started.
fn absent_viewer(world: &mut World, admin: Dev, group: GroupId) -> Dev {
    let [viewer] = world.add_users();
    world.kill(viewer);
    world.commit(admin, group, Change::Add { users: vec![world.user(viewer)], role: Role::Viewer });
    viewer
}

fn open_from_snapshot(world: &mut World, device: Dev, group: GroupId) {
    world.start(device);
    world.open(device, group);
    world.run_until("it is synced", |world| world.device(device).board_status(group).is_synced);
    assert!(count_events(world, device, |event| matches!(event, Event::SnapshotMerged { .. })) > 0);
}

pub fn ask_for_snapshot(world: &mut World, device: Dev, seat: usize, group: GroupId) {
    let from = world.federation().owner(relay(seat), group.shard()).into();
    let message = Message::ToDevice(ToDevice::SnapshotWanted { group, confirm: None });
    world.inject(Packet { from, to: device.into(), message });
}

fn is_notice(record: &[u8]) -> bool {
    matches!(Record::parse(record), Ok(Record::Authored(record)) if record.header.kind == Kind::Snapshot)
}

pub fn notices_from(device: Dev) -> impl Fn(&Packet) -> usize {
    move |packet| match request_from(packet, device) {
        Some(Request::Submit { records, .. }) => records.iter().filter(|record| is_notice(record)).count(),
        _ => 0,
    }
}

/// Keeps live records from a device.
fn withhold_from(world: &mut World, device: Dev) {
    world.tamper(move |packet| match message_to(packet, device) {
        Some(ToDevice::Run { .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
}

#[test]
fn a_saved_edit_that_the_snapshots_taker_has_not_seen_outlives_trimming() {
    let mut world = world(1, 5000);
    let ([ann, bob], group) = team(&mut world);
    let newcomer = absent_viewer(&mut world, ann, group);
    write(&mut world, ann, group, 20);
    write(&mut world, bob, group, 20);
    world.run_for(Duration::from_secs(2));
    withhold_from(&mut world, ann);
    let unseen = world.set(bob, group, "unseen", "1");
    world.run_until("it is saved", |world| world.is_saved(unseen));
    ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(Duration::from_secs(1));
    assert!(!world.board(ann, group).contains_key("unseen"));
    world.stop_tampering();
    world.run_for(Duration::from_secs(2));
    ask_to_confirm(&mut world, bob, 1, group);
    await_trim(&mut world, group);

    [ann, bob].into_iter().for_each(|author| world.power_off(author));
    open_from_snapshot(&mut world, newcomer, group);
    assert_eq!(world.board(newcomer, group).len(), 41);
}

/// Has the device check the notices in its relay's logs, as a relay would ask it to.
pub fn ask_to_confirm(world: &mut World, device: Dev, seat: usize, group: GroupId) {
    let (topic, owner) = (Topic::Board(group), world.federation().owner(relay(seat), group.shard()));
    let store = world.store(owner);
    let runs: Vec<_> = store
        .logs(&topic)
        .iter()
        .filter_map(|span| store.read(&topic, span.log, span.base.position, 1 << 20))
        .collect();
    for notice in runs.iter().flat_map(|run| run.records.iter()).filter(|record| is_notice(record)) {
        let message =
            Message::ToDevice(ToDevice::SnapshotWanted { group, confirm: Some(notice.to_vec().into()) });
        world.inject(Packet { from: owner.into(), to: device.into(), message });
    }
}

#[test]
fn a_snapshot_that_has_lost_what_it_covers_is_never_confirmed() {
    let mut world = world(2, 5000);
    let ([ann, bob], group) = team(&mut world);
    write(&mut world, bob, group, 5);
    await_key(&mut world, ann, group, "d1 4");
    // Ann's document loses its contents behind her device's back, and its cursor still covers them.
    world.act(ann, |core| {
        core.document(group).unwrap().edit(|transaction| {
            use yrs::{Map, WriteTxn};
            transaction.get_or_insert_map("map").clear(transaction);
        })
    });
    let proposals = meter(&mut world, notices_from(ann));
    let confirmations = meter(&mut world, notices_from(bob));
    ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(Duration::from_secs(3));
    ask_to_confirm(&mut world, bob, 1, group);
    world.run_for(Duration::from_secs(60));
    assert_eq!((proposals.get(), confirmations.get(), trimmed(&mut world, group).1), (1, 0, 0));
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
fn a_device_whose_cursor_was_trimmed_away_keeps_its_own_edits() {
    let mut world = world(4, 16);
    let ([ann, bob, cat], group) = team(&mut world);
    write(&mut world, cat, group, 3);
    world.isolate(cat);
    world.set(cat, group, "offline", "1");
    world.run_for(Duration::from_secs(10));
    world.kill(cat);
    while trimmed(&mut world, group).0 == 0 {
        [ann, bob].into_iter().for_each(|device| write(&mut world, device, group, 10));
    }
    world.settle();
    assert!(count_events(&world, cat, |event| matches!(event, Event::SnapshotMerged { .. })) > 0);
    assert!(world.board(ann, group).contains_key("offline"));
}

#[test]
fn a_sole_writers_board_is_trimmed_and_its_unused_blobs_are_freed() {
    let mut world = world(5, 16);
    let ([ann], group) = team(&mut world);
    let [unused, used] =
        [1, 2].map(|fill| world.act(ann, |core| core.add_attachment(group, &[fill; 1000])).unwrap());
    world.set(ann, group, "large", &"x".repeat(60_000));
    world.act(ann, |core| core.remove_attachment(group, unused)).unwrap();
    write(&mut world, ann, group, 40);
    await_trim(&mut world, group);
    let owner = world.federation().owner(relay(2), group.shard());
    let holds = |world: &mut World, blob| {
        world.store(owner).logs(&Topic::Blob(group, blob)).iter().any(|span| span.head != span.base)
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
    let ([ann, _], group) = team(&mut world);
    write(&mut world, ann, group, 3);
    world.run_for(Duration::from_secs(2));
    let releases = meter(&mut world, move |packet| {
        let Some(Request::Submit { records, .. }) = request_from(packet, ann) else { return 0 };
        let notices =
            records.iter().filter(|record| is_notice(record)).map(|record| match Record::parse(record) {
                Ok(Record::Authored(record)) => decode::<SnapshotNotice>(record.body).unwrap().releases.len(),
                _ => 0,
            });
        notices.sum()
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
            let board = core.document(group).unwrap();
            let (_, update) =
                board.edit(|change| change.get_or_insert_map("map").insert(change, "key", edit));
            core.submit_edit(group, update.unwrap()).unwrap()
        });
        world.run_for(ms(1));
    }
    world.start(newcomer);
    world.open(newcomer, group);
    world.run_until("it is synced", |world| world.device(newcomer).board_status(group).is_synced);
    let read = count_events(&world, newcomer, |event| matches!(event, Event::Merged { .. }));
    assert!(read < 3_000, "the newcomer read {read} records");
}

/// It may hold edits that no honest relay has, and whatever the reader built on those could never be applied.
#[test]
fn a_reader_does_not_start_from_a_snapshot_that_nobody_has_confirmed() {
    let mut world = world(11, 5000);
    let ([ann, bob], group) = team(&mut world);
    let newcomer = absent_viewer(&mut world, ann, group);
    world.power_off(bob);
    write(&mut world, ann, group, 40);
    let mut proposal = Records::default();
    world.tamper(move |packet| {
        if let Some(Request::Submit { records, .. }) = request_from(packet, ann) {
            proposal = records.clone();
        } else if let Message::ToDevice(ToDevice::Heads { topic: Topic::Board(_), snapshots, .. }) =
            &mut packet.message
        {
            *snapshots = proposal.clone();
        }
        Fate::Deliver
    });
    ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(Duration::from_secs(3));
    world.start(newcomer);
    world.open(newcomer, group);
    await_key(&mut world, newcomer, group, "d0 39");
    assert_eq!(count_events(&world, newcomer, |event| matches!(event, Event::SnapshotMerged { .. })), 0);
}

/// The confirming writer has left, so the relay believes two peers. The first leaves out that writer's notice.
#[test]
fn a_relay_that_learns_of_a_snapshot_from_a_liar_first_still_offers_its_confirmation() {
    let mut world = world(12, 20);
    let ([ann, bob], group) = team(&mut world);
    let newcomer = absent_viewer(&mut world, ann, group);
    move_to(&mut world, bob, relay(0));
    world.kill(relay(3));
    write(&mut world, ann, group, 40);
    world.run_until("the others have trimmed", |world| {
        [0, 1, 2, 4].into_iter().all(|seat| trimmed_at(world, relay(seat), group) > 0)
    });
    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Viewer });
    world.distrust(relay(4));
    let mut has_liar_spoken = false;
    world.tamper(move |packet| {
        if let Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { pages, .. })) = &mut packet.message
            && let Some(page) = pages.iter_mut().find(|page| !page.snapshots.0.is_empty())
        {
            if packet.from.relay() == Some(relay(4)) {
                page.snapshots = page.snapshots.iter().take(1).collect();
                has_liar_spoken = true;
            } else if !has_liar_spoken {
                return Fate::Drop;
            }
        }
        Fate::Deliver
    });
    world.start(relay(3));
    await_trim(&mut world, group);
    pin(&mut world, newcomer, relay(3));
    open_from_snapshot(&mut world, newcomer, group);
}

/// The reader has the record, and relays free its blob before it has that.
#[test]
fn a_reader_is_not_synced_without_a_removed_writers_edit_that_only_a_snapshot_still_has() {
    let mut world = world(13, 20);
    let ([ann, _, eve], group) = team(&mut world);
    let newcomer = absent_viewer(&mut world, ann, group);
    world.set(eve, group, "large", &"x".repeat(60_000));
    world.run_for(Duration::from_secs(2));
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.tamper(move |packet| match request_from(packet, newcomer) {
        Some(Request::Fetch { topic: Topic::Blob(..), .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.start(newcomer);
    world.open(newcomer, group);
    world.run_for(Duration::from_secs(2));
    write(&mut world, ann, group, 40);
    await_trim(&mut world, group);
    world.stop_tampering();
    world.run_until("it is synced", |world| world.device(newcomer).board_status(group).is_synced);
    assert!(world.board(newcomer, group).contains_key("large"));
}

/// The page then has no run of that log, and so none that fails to fit.
#[test]
fn a_reader_asks_for_snapshots_again_if_a_log_is_trimmed_whole_just_after_it_subscribed() {
    let mut world = world(21, 5_000);
    let ([ann, bob, cat, _], group) = team(&mut world);
    world.close(bob, group);
    world.set(cat, group, "key", "cat");
    await_key(&mut world, ann, group, "key");
    world.run_for(Duration::from_secs(1));
    world.kill(cat);
    ask_for_snapshot(&mut world, ann, 0, group);
    await_trim(&mut world, group);
    let mut is_first = true;
    world.tamper(move |packet| {
        if let Message::ToDevice(ToDevice::Heads { trimmed, snapshots, .. }) = &mut packet.message
            && packet.to == bob.into()
            && std::mem::take(&mut is_first)
        {
            (*trimmed, *snapshots) = Default::default();
        }
        Fate::Deliver
    });
    world.open(bob, group);
    assert!(world.run_within(Duration::from_secs(2), |world| world.board(bob, group).contains_key("key")));
}
