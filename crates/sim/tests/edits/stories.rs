//! Readers get through a liar's stories, whatever each relay calls them, and blame no honest relay.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::{Change, Role};
use tessellate_relay::Limits;
use tessellate_sim::{Dev, Fate, Message, Setup, World, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::log::{LogId, Run, head_of};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::repair::RepairMessage;
use tessellate_wire::{GroupId, RelayId, Topic};

use crate::liars::{logs_at, tell};
use crate::snapshots::{await_trim, trimmed_at, world, write};
use crate::{await_key, count_events, message_to, meter, move_to, relay_of, team};

/// Relay 4 goes on with one of its logs at each peer, with a record for each letter.
pub fn tell_stories(world: &mut World, group: GroupId, stories: &[(usize, u64, &str)]) {
    world.distrust(relay(4));
    for &(peer, run, letters) in stories {
        let (log, records) = (LogId { relay: relay(4), run }, letters.bytes().map(|byte| [byte]).collect());
        let after = head_of(&logs_at(world, relay(peer), group), log);
        tell(world, relay(peer), group, Run { log, after, records });
    }
}

#[track_caller]
fn assert_stays(world: &mut World, device: Dev, at: RelayId) {
    assert!(!world.run_within(Duration::from_secs(90), |world| relay_of(world, device) != Some(at)));
}

/// Relay 4 spoils every live record that it gives the device, and gives it no page.
fn spoil_live_records(world: &mut World, device: Dev) {
    world.distrust(relay(4));
    world.tamper(move |packet| {
        match &mut packet.message {
            _ if (packet.from.relay(), packet.to) != (Some(relay(4)), device.into()) => {}
            Message::ToDevice(ToDevice::Page { .. }) => return Fate::Drop,
            Message::ToDevice(ToDevice::Run { run, .. }) => {
                run.records = run.records.iter().map(|record| &record[1..]).collect();
            }
            _ => {}
        }
        Fate::Deliver
    });
}

/// Moves the device to relay 1, and returns how many records it reads there in pages until it has the key.
fn records_paged(world: &mut World, device: Dev, group: GroupId, key: &str) -> usize {
    let records = meter(world, move |packet| match message_to(packet, device) {
        Some(ToDevice::Page { runs, .. }) if packet.from.relay() == Some(relay(1)) => {
            runs.iter().map(|run| run.records.iter().count()).sum()
        }
        _ => 0,
    });
    move_to(world, device, relay(1));
    await_key(world, device, group, key);
    records.get()
}

#[test]
fn a_log_that_another_begins_with_casts_no_suspicion_on_honest_relays() {
    let mut world = World::new(1);
    let ([ann, _], group) = team(&mut world);
    // The last two make a branch.
    tell_stories(&mut world, group, &[(0, 1, "a"), (0, 2, "ab"), (0, 3, "c"), (1, 3, "d")]);
    assert_stays(&mut world, ann, relay(0));
}

/// Relay 2 has "a" and "abc" as logs of their own. The others hold "abc" as a branch, and so need no "a".
#[test]
fn a_log_inside_another_that_is_a_branch_elsewhere_holds_up_no_sync() {
    let mut world = World::new(1);
    let ([ann, _], group) = team(&mut world);
    for peer in [0, 1, 3] {
        tell_stories(&mut world, group, &[(peer, 1, "xyz")]);
    }
    tell_stories(&mut world, group, &[(2, 1, "abc")]);
    world.run_for(Duration::from_secs(60));
    tell_stories(&mut world, group, &[(2, 2, "a")]);
    world.run_for(Duration::from_secs(1));
    world.act(ann, |core| core.sync_board(group.first_board()));
    assert!(world.run_within(Duration::from_secs(1), |world| {
        world.device(ann).board_status(group.first_board()).is_synced
    }));
}

#[test]
fn a_newcomer_catches_up_at_a_relay_whose_story_the_newest_snapshot_does_not_follow() {
    let mut world = world(5, 20);
    let ([ann, _], group) = team(&mut world);
    tell_stories(&mut world, group, &[(0, 1, "a")]);
    world.run_for(Duration::from_secs(15));
    write(&mut world, ann, group, 30);
    await_trim(&mut world, group);
    let trimmed = trimmed_at(&mut world, relay(0), group);
    tell_stories(&mut world, group, &[(0, 1, "b"), (1, 1, "b"), (2, 1, "xy"), (3, 1, "xy")]);
    world.run_for(Duration::from_secs(15));
    write(&mut world, ann, group, 60);
    world.run_until("it has trimmed again", |world| trimmed_at(world, relay(0), group) > trimmed);

    let [cat] = world.add_users();
    move_to(&mut world, cat, relay(2));
    world.commit(ann, group, Change::Add { users: vec![world.user(cat)], role: Role::Viewer });
    world.run_until("it has joined", |world| world.is_member(cat, group));
    world.open(cat, group);
    assert_stays(&mut world, cat, relay(2));
    let loads = count_events(&world, cat, |event| matches!(event, Event::SnapshotMerged { .. }));
    assert!(loads <= 3, "it loaded {loads} snapshots");
    assert_eq!(world.board(cat, group), world.board(ann, group));
}

/// Its relay may have trimmed the records that follow, or hold them under other names.
#[test]
fn a_writer_that_cannot_read_on_from_a_snapshot_does_not_blame_its_relay() {
    let mut world = world(2, 20);
    let ([ann, bob], group) = team(&mut world);
    world.tamper(|packet| {
        if let Message::ToDevice(ToDevice::Page { topic: Topic::Board(_), runs, more }) = &mut packet.message
        {
            (*runs, *more) = (Vec::new(), false);
        }
        Fate::Deliver
    });
    // Either may be asked to check the other's snapshot.
    let pages = meter(&mut world, |packet| {
        usize::from(matches!(
            packet.message,
            Message::ToDevice(ToDevice::Page { topic: Topic::Board(_), .. })
        ))
    });
    write(&mut world, ann, group, 200);
    let homes = [Some(relay(0)), Some(relay(1))];
    assert!(
        !world
            .run_within(Duration::from_secs(90), |world| [ann, bob].map(|one| relay_of(world, one)) != homes)
    );
    assert!(pages.get() > 8, "the check of the snapshot took only {} pages", pages.get());
}

#[test]
fn live_records_that_a_liar_spoiled_during_backfill_do_not_make_a_reader_start_again_elsewhere() {
    let mut world = World::new(3);
    world.device_config.page_bytes = 300;
    let ([ann, bob], group) = team(&mut world);
    world.close(bob, group);
    move_to(&mut world, bob, relay(4));
    write(&mut world, ann, group, 30);
    world.run_for(Duration::from_secs(1));
    spoil_live_records(&mut world, bob);
    world.open(bob, group);
    world.run_for(Duration::from_secs(1));
    world.set(ann, group, "last", "1");
    world.run_for(Duration::from_secs(1));
    assert!(records_paged(&mut world, bob, group, "last") < 40);
}

#[test]
fn a_spoiled_record_sends_a_reader_back_only_to_what_witnesses_have_confirmed() {
    let mut world = World::new(4);
    let ([ann, bob], group) = team(&mut world);
    write(&mut world, ann, group, 30);
    world.run_for(Duration::from_secs(1));
    move_to(&mut world, bob, relay(4));
    world.run_for(Duration::from_secs(3));
    spoil_live_records(&mut world, bob);
    world.set(ann, group, "last", "1");
    world.run_for(Duration::from_secs(1));
    assert!(records_paged(&mut world, bob, group, "last") < 10);
}

/// Relay 2 and the liar hold a short story that parts from the long one where the others have since trimmed.
#[test]
fn a_story_that_ends_under_the_others_trim_holds_up_no_sync() {
    let limits = Limits { snapshot_after_records: 20, trim_grace_s: 2, ..Setup::new(5).limits };
    let mut world = World::with(Setup { limits, ..Setup::new(5) });
    let ([ann, bob], group) = team(&mut world);
    move_to(&mut world, bob, relay(1));
    tell_stories(&mut world, group, &[(0, 1, "ab")]);
    world.run_for(Duration::from_secs(15));
    write(&mut world, ann, group, 30);
    await_trim(&mut world, group);

    let trimmed = [0, 1, 3].map(|seat| (relay(seat), trimmed_at(&mut world, relay(seat), group)));
    let is_repair_held = Rc::new(Cell::new(true));
    let is_held = is_repair_held.clone();
    world.tamper(move |packet| {
        let has_short = |seat: Option<RelayId>| seat == Some(relay(2)) || seat == Some(relay(4));
        let is_across = has_short(packet.from.relay()) && !has_short(packet.to.relay());
        match &mut packet.message {
            _ if !(is_held.get() && is_across) => {}
            Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { pages, .. })) => {
                for page in pages {
                    page.runs.retain(|run| run.log.relay != relay(4));
                    page.holding.heads.retain(|(log, _)| log.relay != relay(4));
                }
            }
            // A relay that knows that it lacks something does not trim.
            Message::Peer(PeerMessage::Repair(RepairMessage::Changes(changes))) => {
                changes.holdings.iter_mut().for_each(|it| it.heads.retain(|(log, _)| log.relay != relay(4)))
            }
            _ => {}
        }
        Fate::Deliver
    });
    tell_stories(
        &mut world,
        group,
        &[(2, 1, "x"), (4, 1, "x"), (0, 1, "cdef"), (1, 1, "cdef"), (3, 1, "cdef")],
    );
    world.run_for(Duration::from_secs(5));
    write(&mut world, ann, group, 60);
    world.run_until("three have trimmed again", |world| {
        trimmed.iter().all(|(relay, before)| trimmed_at(world, *relay, group) > *before)
    });
    is_repair_held.set(false);
    world.run_for(Duration::from_secs(30));
    let stories = logs_at(&mut world, relay(0), group).into_iter().filter(|(log, _)| log.relay == relay(4));
    assert_eq!(stories.count(), 2, "the short story is not copied");

    world.act(ann, |core| core.sync_board(group.first_board()));
    let is_synced = |world: &mut World| world.device(ann).board_status(group.first_board()).is_synced;
    assert!(world.run_within(Duration::from_secs(60), is_synced), "it never synced");
}

/// Two relays have trimmed "abc", and hold "a" as a log of its own. The others find it inside that story.
#[test]
fn a_reader_goes_to_relays_whose_story_it_cannot_match_elsewhere() {
    let mut world = world(1, 20);
    let ([writer], group) = team(&mut world);
    let ann = crate::add_member(&mut world, writer, group, 0, Role::Viewer);
    world.open(ann, group);
    move_to(&mut world, writer, relay(3));
    tell_stories(&mut world, group, &[(0, 1, "xyz"), (1, 1, "xyz"), (2, 1, "abc"), (3, 1, "abc")]);
    world.run_for(Duration::from_secs(60));
    write(&mut world, writer, group, 40);
    world.run_until("two have trimmed", |world| {
        [2, 3].iter().all(|seat| trimmed_at(world, relay(*seat), group) > 0)
    });
    let detours = world.meter_or_none(move |packet| {
        usize::from(
            (packet.from.relay(), packet.to) == (Some(relay(1)), ann.into())
                && matches!(packet.message, Message::ToDevice(ToDevice::Heads { .. })),
        )
    });
    tell_stories(&mut world, group, &[(2, 2, "a"), (3, 2, "a")]);
    world.run_for(Duration::from_secs(30));
    world.act(ann, |core| core.sync_board(group.first_board()));
    let is_synced = |world: &mut World| world.device(ann).board_status(group.first_board()).is_synced;
    assert!(world.run_within(Duration::from_secs(10), is_synced), "it never synced");
    assert_eq!(detours.get(), 0, "it tries the nearest relay, which is of no more use than its own");
}

#[test]
#[should_panic(expected = "it has read their beginning twice")]
fn a_reader_gets_what_two_stories_share_once() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    world.close(bob, group);
    let [one, other] = ["x", "y"].map(|end| "a".repeat(50) + end);
    tell_stories(&mut world, group, &[(0, 1, &one), (1, 1, &other)]);
    world.run_for(Duration::from_secs(30));
    world.set(ann, group, "last", "1");
    world.run_for(Duration::from_secs(1));
    world.open(bob, group);
    assert!(records_paged(&mut world, bob, group, "last") < 75, "it has read their beginning twice");
}
