//! A log's name proves nothing: relays call a liar's stories what they like, and a liar may misname any log.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Fate, Lie, Message, World, ms, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::log::{Head, LogId, Records, Run};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::receipt::Witness;
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::{GroupId, Hash, Topic};

use crate::evidence::stop_repair;
use crate::liars::{logs_at, show, swallow_last_edit, tell};
use crate::snapshots::{await_trim, trimmed_at, world, write};
use crate::stories::tell_stories;
use crate::{add_member, await_key, count_events, message_to, meter, move_to, relay_of, team};

fn await_sync(world: &mut World, device: Dev, group: GroupId) {
    world.act(device, |core| core.sync_board(group.first_board()));
    world.run_until("it is synced", |world| world.device(device).board_status(group.first_board()).is_synced);
}

fn paged_to(world: &mut World, device: Dev) -> Rc<Cell<usize>> {
    world.meter_or_none(move |packet| match message_to(packet, device) {
        Some(ToDevice::Page { topic: Topic::Board(_), runs, .. }) => {
            runs.iter().map(|run| run.records.iter().count()).sum()
        }
        _ => 0,
    })
}

/// Relay 4 gives the device every record of `long` a second time as `short`, and none of the true `short`.
fn pass_off(world: &mut World, device: Dev, long: LogId, short: LogId) {
    world.distrust(relay(4));
    world.tamper(move |packet| {
        match &mut packet.message {
            _ if (packet.from.relay(), packet.to) != (Some(relay(4)), device.into()) => {}
            Message::ToDevice(ToDevice::Run { run, .. }) if run.log == short => return Fate::Drop,
            Message::ToDevice(ToDevice::Heads { heads, .. }) => heads.retain(|(log, _)| *log != short),
            Message::ToDevice(ToDevice::Page { runs, .. }) => {
                runs.retain(|run| run.log != short);
                let copy = runs.iter().find(|run| run.log == long).cloned();
                runs.extend(copy.map(|run| Run { log: short, ..run }));
            }
            _ => {}
        }
        Fate::Deliver
    });
}

/// Every witness's head of Bob's log then lies in what Cat takes for read and confirmed.
fn hide_bobs_log_behind_anns(bobs_seat: usize) {
    let mut world = World::new(1);
    let ([ann, bob, cat], group) = team(&mut world);
    world.close(cat, group);
    move_to(&mut world, cat, relay(4));
    write(&mut world, ann, group, 30);
    // Relay 0 starts a second log.
    world.run_for(Duration::from_secs(1));
    world.restart(relay(0));
    move_to(&mut world, bob, relay(bobs_seat));
    let other = world.group_of(bob, &[]);
    world.set(bob, other, "key", "1");
    world.run_for(Duration::from_secs(2));
    // A node's logs have one name on every board.
    let [long, short] = [(group, 0), (other, bobs_seat)].map(|(group, seat)| {
        logs_at(&mut world, relay(4), group).into_iter().find(|(log, _)| log.relay == relay(seat)).unwrap().0
    });
    pass_off(&mut world, cat, long, short);
    world.open(cat, group);
    await_sync(&mut world, cat, group);

    world.set(bob, group, "hidden", "1");
    world.run_for(Duration::from_secs(2));
    await_sync(&mut world, cat, group);
    assert!(world.board(cat, group).contains_key("hidden"));
}

#[test]
fn a_liar_cannot_hide_a_log_behind_a_longer_one_under_its_name() {
    [0, 1].into_iter().for_each(hide_bobs_log_behind_anns);
}

/// Otherwise two writers there confirm a snapshot under those names, which no other relay's readers can go on from.
#[test]
fn a_reader_leaves_a_relay_that_swaps_the_names_of_two_logs() {
    let mut world = World::new(4);
    let ([ann, bob, cat], group) = team(&mut world);
    world.close(cat, group);
    move_to(&mut world, cat, relay(4));
    [ann, bob].into_iter().for_each(|writer| write(&mut world, writer, group, 5));
    world.run_for(Duration::from_secs(2));
    world.make_liar(relay(4), &[Lie::Misname], 1.0);
    world.open(cat, group);
    let records = paged_to(&mut world, cat);
    await_sync(&mut world, cat, group);
    assert_ne!(relay_of(&world, cat), Some(relay(4)));
    assert_eq!(records.get(), 10, "it reads each record once");
}

/// Relays 0 and 1 each keep the story that they heard first under the log's own name.
fn with_a_long_story_under_two_names(seed: u64) -> (World, [Dev; 2], GroupId) {
    let mut world = World::new(seed);
    world.device_config.page_bytes = 1;
    let (devices, group) = team(&mut world);
    tell_stories(&mut world, group, &[(0, 1, &"a".repeat(100)), (1, 1, "xyz")]);
    world.run_for(Duration::from_secs(60));
    devices.into_iter().for_each(|device| await_sync(&mut world, device, group));
    (world, devices, group)
}

/// How many records the device reads in pages from now until it is synced at that relay.
fn paged_on_moving(world: &mut World, device: Dev, group: GroupId, seat: usize) -> usize {
    let records = paged_to(world, device);
    move_to(world, device, relay(seat));
    world.open(device, group);
    await_sync(world, device, group);
    world.run_for(Duration::from_secs(20));
    records.get()
}

#[test]
fn a_reader_does_not_read_again_what_its_next_relay_calls_otherwise() {
    let (mut world, [ann, bob], group) = with_a_long_story_under_two_names(2);
    assert_eq!(paged_on_moving(&mut world, ann, group, 1), 0);
    assert_eq!(paged_on_moving(&mut world, bob, group, 0), 0);
}

#[test]
fn a_reader_goes_on_where_it_was_in_a_story_that_has_grown_under_another_name() {
    let (mut world, [ann, bob], group) = with_a_long_story_under_two_names(3);
    world.close(ann, group);
    tell_stories(&mut world, group, &[(0, 1, "bbbbb")]);
    world.run_for(Duration::from_secs(30));
    assert_eq!(paged_on_moving(&mut world, ann, group, 1), 5);

    // The new names are stored.
    world.run_for(ms(2000));
    world.restart(ann);
    world.set(bob, group, "last", "1");
    await_key(&mut world, ann, group, "last");
    assert!(paged_on_moving(&mut world, ann, group, 1) <= 1);
}

#[test]
fn a_newcomer_does_not_read_what_a_snapshot_covers_under_another_name() {
    let mut world = world(5, 150);
    world.device_config.page_bytes = 1;
    let ([ann], group) = team(&mut world);
    tell_stories(&mut world, group, &[(0, 1, &"a".repeat(100)), (1, 1, "xyz")]);
    world.run_for(Duration::from_secs(60));
    // A relay waits for up to half as many records again, by the group's id, and may not have counted the stories.
    let questions = meter(&mut world, move |packet| {
        matches!(message_to(packet, ann), Some(ToDevice::SnapshotWanted { .. })).into()
    });
    (0..226).take_while(|_| questions.get() == 0).for_each(|_| write(&mut world, ann, group, 1));
    world.run_until("relay 0 has trimmed", |world| trimmed_at(world, relay(0), group) > 0);
    let cat = add_member(&mut world, ann, group, 1, Role::Viewer);
    assert!(paged_on_moving(&mut world, cat, group, 1) < 20);
    assert_eq!(world.board(cat, group), world.board(ann, group));
}

/// The snapshot has Eve's unsaved edit waiting at the start of a log. Relays 2 and 3 have fenced another story
/// under that name, and the newcomer follows theirs.
#[test]
fn a_snapshots_waiting_record_does_not_count_under_the_fences_of_another_story() {
    let mut world = world(6, 30);
    let ([ann, _, eve], group) = team(&mut world);
    let (log, edit) = (LogId { relay: relay(4), run: 1 }, swallow_last_edit(&mut world, eve, group, "late"));
    let run = |records| Run { log, after: Head::START, records };
    stop_repair(&mut world);
    tell_stories(&mut world, group, &[(2, 1, "xy"), (3, 1, "xy")]);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    [0, 1].into_iter().for_each(|peer| tell(&mut world, relay(peer), group, run(edit.clone())));
    world.run_for(Duration::from_secs(1));
    world.stop_tampering();
    world.run_for(Duration::from_secs(60));
    write(&mut world, ann, group, 40);
    world.run_until("relay 0 has trimmed", |world| trimmed_at(world, relay(0), group) > 0);
    // Both stories go on, so that their lengths do not tell them apart.
    tell_stories(&mut world, group, &[(0, 1, "abcd"), (2, 1, "z")]);
    world.run_for(Duration::from_secs(60));

    // The newcomer has a third story from the liar, so relay 2 contradicts it before the snapshot is loaded.
    let cat = add_member(&mut world, ann, group, 4, Role::Viewer);
    world.tamper(move |packet| match message_to(packet, cat) {
        Some(ToDevice::Page { .. } | ToDevice::Witness(_)) if packet.from.relay() == Some(relay(4)) => {
            Fate::Drop
        }
        _ => Fate::Deliver,
    });
    world.open(cat, group);
    world.run_for(ms(500));
    show(&mut world, cat, group, run([b"q"; 9].into_iter().collect::<Records>()));
    move_to(&mut world, cat, relay(2));
    await_sync(&mut world, cat, group);
    assert!(count_events(&world, cat, |event| matches!(event, Event::SnapshotMerged { .. })) > 0);
    assert!(!world.board(ann, group).contains_key("late"));
    assert_eq!(world.board(cat, group), world.board(ann, group));
}

/// The liar shows a newcomer Eve's unsaved edit as the start of an honest log, which a snapshot then skips.
fn skip_a_misplaced_edit(is_eve_removed: bool) -> (World, [Dev; 2], GroupId) {
    let mut world = world(9, 30);
    let ([ann, _, eve], group) = team(&mut world);
    let edit = swallow_last_edit(&mut world, eve, group, "late");
    write(&mut world, ann, group, 5);
    world.run_for(Duration::from_secs(1));
    let (log, _) = logs_at(&mut world, relay(0), group)[0];
    if is_eve_removed {
        // The snapshot keeps the fences only because the edit also waits in a log of the liar's.
        tell_stories(&mut world, group, &[0, 1, 2, 3].map(|peer| (peer, 1, "xy")));
        world.commit(ann, group, Change::Remove { user: world.user(eve) });
        world.run_for(Duration::from_secs(1));
        let late = Run { log: LogId { relay: relay(4), run: 2 }, after: Head::START, records: edit.clone() };
        (0..4).for_each(|peer| tell(&mut world, relay(peer), group, late.clone()));
    }
    let cat = add_member(&mut world, ann, group, 4, Role::Editor);
    world.distrust(relay(4));
    world.tamper(move |packet| match &mut packet.message {
        _ if (packet.from.relay(), packet.to) != (Some(relay(4)), cat.into()) => Fate::Deliver,
        Message::ToDevice(ToDevice::Page { .. } | ToDevice::Witness(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    world.open(cat, group);
    world.run_for(ms(500));
    show(&mut world, cat, group, Run { log, after: Head::START, records: edit });
    world.run_for(ms(500));
    assert_eq!(world.board(cat, group).contains_key("late"), !is_eve_removed);
    world.isolate(cat);
    write(&mut world, ann, group, 40);
    world.run_until("relay 0 has trimmed", |world| trimmed_at(world, relay(0), group) > 0);
    world.prefer_relay(cat, relay(0));
    world.reset_connections(cat);
    world.heal();
    await_sync(&mut world, cat, group);
    world.run_for(Duration::from_secs(30));
    assert!(count_events(&world, cat, |event| matches!(event, Event::SnapshotMerged { .. })) > 0);
    (world, [ann, cat], group)
}

#[test]
fn a_misplaced_edit_does_not_count_under_the_fences_of_a_log_that_a_snapshot_skips() {
    let (world, [ann, cat], group) = skip_a_misplaced_edit(true);
    assert!(!world.board(ann, group).contains_key("late"));
    assert_eq!(world.board(cat, group), world.board(ann, group));
}

#[test]
fn a_misplaced_edit_that_was_merged_is_handed_in_though_a_snapshot_skips_its_place() {
    let (world, [ann, cat], group) = skip_a_misplaced_edit(false);
    assert!(world.board(cat, group).contains_key("late"));
    assert_eq!(world.board(cat, group), world.board(ann, group));
}

/// As when a relay has trimmed a story's start under one name, and holds the rest under another.
#[test]
fn two_witnesses_with_a_head_that_cannot_be_matched_hold_up_no_sync() {
    let mut world = World::new(7);
    let ([ann], group) = team(&mut world);
    write(&mut world, ann, group, 5);
    world.run_for(Duration::from_secs(1));
    await_sync(&mut world, ann, group);
    let signers = [2, 3].map(|seat| world.signer(relay(seat)).clone());
    world.tamper(move |packet| {
        if let Message::ToDevice(ToDevice::Witness(witness)) = &mut packet.message
            && let Some(signer) = signers.iter().find(|signer| signer.relay == witness.relay)
            && let Some(&(log, head)) = witness.statement.heads.first()
        {
            witness.statement.heads.push((log.branch(&head.hash), Head { position: 1, ..head }));
            witness.statement.emptied.push(log.branch(&head.hash));
            *witness = Witness::sign(signer, witness.statement.clone());
        }
        Fate::Deliver
    });
    world.act(ann, |core| core.sync_board(group.first_board()));
    assert!(
        world.run_within(ms(1000), |world| world.device(ann).board_status(group.first_board()).is_synced)
    );
}

#[test]
fn a_relay_starts_no_log_at_a_peers_base_for_a_story_that_it_holds() {
    let mut world = world(8, 20);
    let ([ann, bob], group) = team(&mut world);
    write(&mut world, ann, group, 30);
    await_trim(&mut world, group);
    let (log, head) = logs_at(&mut world, relay(0), group)[0];
    let other_name = log.graft(&head.hash);
    world.tamper(move |packet| {
        if let Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { pages, .. })) = &mut packet.message {
            for page in
                pages.iter_mut().filter(|page| page.holding.topic == Topic::Board(group.first_board()))
            {
                page.trimmed.push((other_name, Head { position: 1, hash: Hash([1; 32]) }));
                page.holding.heads.push((other_name, head));
            }
        }
        Fate::Deliver
    });
    world.cut(relay(0), relay(1));
    world.set(bob, group, "pulled", "1");
    await_key(&mut world, ann, group, "pulled");
    assert!(logs_at(&mut world, relay(0), group).iter().all(|(log, _)| !log.is_graft()));
}

/// Each page fits, and only the next shows that it was spoilt. On a slow link each takes seconds.
#[test]
fn a_reader_leaves_a_relay_whose_page_does_not_follow_its_last_one() {
    let mut world = World::new(1);
    let (writers, group) = team::<4>(&mut world);
    writers.into_iter().for_each(|writer| write(&mut world, writer, group, 100));
    let cat = add_member(&mut world, writers[0], group, 4, Role::Viewer);
    world.distrust(relay(4));
    let pages = Rc::new(Cell::new(0));
    let count = pages.clone();
    world.tamper(move |packet| {
        if let Message::ToDevice(ToDevice::Page { topic: Topic::Board(_), runs, .. }) = &mut packet.message
            && (packet.from.relay(), packet.to) == (Some(relay(4)), cat.into())
        {
            count.set(count.get() + 1);
            for run in runs {
                let first = run.records.iter().next().unwrap();
                run.records = [first, first].into_iter().collect();
            }
            return Fate::Delay(ms(400));
        }
        Fate::Deliver
    });
    world.open(cat, group);
    world.run_until("it is synced", |world| world.device(cat).board_status(group.first_board()).is_synced);
    assert_eq!(world.board(cat, group).len(), 400);
    assert!(pages.get() <= 3, "it has read {} spoilt pages", pages.get());
}
