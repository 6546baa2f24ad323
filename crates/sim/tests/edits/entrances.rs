//! A snapshot leads a reader into every log of its relay, whatever a liar's stories are called there.

use std::time::Duration;

use tessellate_device::membership::Role;
use tessellate_sim::{Dev, Fate, Message, World, ms, relay};
use tessellate_wire::device::ToDevice;
use tessellate_wire::log::{Head, Records, Run};
use tessellate_wire::{GroupId, Hash, Topic};

use crate::claims::keep_records_at;
use crate::liars::{logs_at, show};
use crate::snapshots::{ask_for_snapshot, write};
use crate::stories::tell_stories;
use crate::synced::has_when_synced;
use crate::trimmed::{pass_hours, snapshot, world};
use crate::{add_member, message_to, meter, move_to, pin, relay_of, team};

#[track_caller]
fn assert_syncs_at(world: &mut World, reader: Dev, group: GroupId, seat: usize) {
    pin(world, reader, relay(seat));
    world.open(reader, group);
    assert!(has_when_synced(world, reader, group, 10).is_some(), "it never syncs at relay {seat}");
}

#[track_caller]
fn assert_a_newcomer_syncs_at(world: &mut World, admin: Dev, group: GroupId, seat: usize) {
    let newcomer = add_member(world, admin, group, seat, Role::Viewer);
    assert_syncs_at(world, newcomer, group, seat);
}

/// The snapshot covers "a" and "ab". At relay 0 two stories go on from "ab", and one has the name that "a" had.
#[test]
fn a_log_is_entered_at_its_start_although_a_shorter_story_has_its_name() {
    let mut world = world(1, |_| {});
    let ([ann], group) = team(&mut world);
    tell_stories(&mut world, group, &[(2, 1, "ab"), (3, 1, "aa")]);
    world.run_for(ms(200));
    [3, 1, 2].into_iter().for_each(|seat| move_to(&mut world, ann, relay(seat)));
    tell_stories(&mut world, group, &[(0, 1, "a"), (1, 1, "ab"), (2, 1, "a"), (3, 1, "aa")]);
    world.run_for(ms(200));
    tell_stories(&mut world, group, &[(1, 1, "b")]);
    write(&mut world, ann, group, 1);
    ask_for_snapshot(&mut world, ann, 2, group);
    world.run_for(Duration::from_secs(30));
    (0..4).for_each(|seat| assert_a_newcomer_syncs_at(&mut world, ann, group, seat));
}

/// The reader may have all that follows the first snapshot, but is offered only the second.
#[test]
fn stories_that_part_after_two_snapshots_are_read_by_one_who_joined_between_those() {
    let mut world = world(1, |_| {});
    let ([ann], group) = team(&mut world);
    tell_stories(&mut world, group, &[0, 1, 2, 3].map(|peer| (peer, 1, "a")));
    snapshot(&mut world, ann, group);
    let reader = add_member(&mut world, ann, group, 1, Role::Viewer);
    tell_stories(&mut world, group, &[0, 1, 2, 3].map(|peer| (peer, 1, "b")));
    snapshot(&mut world, ann, group);
    tell_stories(&mut world, group, &[(0, 1, "c"), (1, 1, "c"), (2, 1, "d"), (3, 1, "d")]);
    world.run_for(Duration::from_secs(30));
    assert_a_newcomer_syncs_at(&mut world, ann, group, 1);
    assert_syncs_at(&mut world, reader, group, 1);
}

#[test]
fn a_snapshot_stands_for_a_retired_log_that_a_liar_has_made_its_author_unread() {
    let mut world = world(1, |_| {});
    world.device_config.retire_after_logs = 1;
    let ([ann], group) = team(&mut world);
    write(&mut world, ann, group, 2);
    move_to(&mut world, ann, relay(4));
    snapshot(&mut world, ann, group);
    write(&mut world, ann, group, 1);
    world.run_for(Duration::from_secs(30));

    let (log, end) =
        logs_at(&mut world, relay(0), group).into_iter().find(|it| it.0.relay == relay(0)).unwrap();
    world.distrust(relay(4));
    world.tamper(move |packet| {
        match &mut packet.message {
            _ if packet.from.relay() != Some(relay(4)) => {}
            Message::ToDevice(ToDevice::Heads { topic: Topic::Board(_), heads, .. }) => {
                heads.retain(|it| it.0 != log)
            }
            Message::ToDevice(ToDevice::Page { topic: Topic::Board(_), runs, .. }) => {
                runs.retain(|run| run.log != log)
            }
            _ => {}
        }
        Fate::Deliver
    });
    show(
        &mut world,
        ann,
        group,
        Run { log, after: Head { hash: Hash([1; 32]), ..end }, records: Records::one(b"x") },
    );
    ask_for_snapshot(&mut world, ann, 4, group);
    world.run_for(Duration::from_secs(40));
    assert_a_newcomer_syncs_at(&mut world, ann, group, 1);
}

/// Relays 2 and 3 still offer the first snapshot, whose notice has only a mark. The second covers another story.
#[test]
fn a_graft_is_rooted_by_a_snapshot_that_has_retired_its_log() {
    let mut world = world(1, |limits| limits.keep_trimmed_s = 0);
    world.device_config.retire_after_logs = 1;
    let ([ann], group) = team(&mut world);
    let reader = add_member(&mut world, ann, group, 3, Role::Viewer);
    tell_stories(&mut world, group, &[0, 1, 2, 3, 4].map(|peer| (peer, 1, "a")));
    snapshot(&mut world, ann, group);
    for seats in [&[2], &[3]] {
        keep_records_at(&mut world, seats);
        world.allow_idle_tamper();
    }
    tell_stories(&mut world, group, &[(0, 1, "b"), (1, 1, "b"), (4, 1, "b"), (2, 1, "pq"), (3, 1, "xy")]);
    world.run_for(ms(1_000));
    [2, 3].into_iter().for_each(|seat| world.isolate(relay(seat)));
    world.stop_tampering();
    world.run_for(Duration::from_secs(30));
    snapshot(&mut world, ann, group);
    world.heal();
    world.run_for(Duration::from_secs(60));
    let grafts = meter(&mut world, move |packet| match message_to(packet, reader) {
        Some(ToDevice::Page { runs, .. }) => runs.iter().filter(|run| run.log.is_graft()).count(),
        _ => 0,
    });
    assert_syncs_at(&mut world, reader, group, 3);
    assert_eq!(grafts.get(), 2, "it has taken them for rootless, and read them again");
}

/// Only relay 2 had its story when the second snapshot covered a longer one under the same name.
#[test]
fn a_newcomer_syncs_at_a_relay_whose_own_story_no_snapshot_leads_into() {
    let mut world = world(1, |limits| limits.keep_trimmed_s = 0);
    let ([ann], group) = team(&mut world);
    tell_stories(&mut world, group, &[0, 1, 2, 3, 4].map(|peer| (peer, 1, "a")));
    snapshot(&mut world, ann, group);
    keep_records_at(&mut world, &[2]);
    tell_stories(&mut world, group, &[(2, 1, "x"), (0, 1, "bc"), (1, 1, "bc"), (3, 1, "bc"), (4, 1, "bc")]);
    snapshot(&mut world, ann, group);
    world.stop_tampering();
    world.run_for(Duration::from_secs(60));
    assert_a_newcomer_syncs_at(&mut world, ann, group, 2);
}

/// Relay 1 names only the mark, so it takes a failed round to show that the snapshot is needed again.
#[test]
fn a_reader_stays_at_the_relay_where_it_gets_back_a_retired_log() {
    let mut world = world(1, |limits| limits.keep_trimmed_s = 0);
    world.device_config.retire_after_logs = 1;
    let ([ann], group) = team(&mut world);
    let reader = add_member(&mut world, ann, group, 4, Role::Viewer);
    tell_stories(&mut world, group, &[0, 1, 2, 3, 4].map(|peer| (peer, 1, "a")));
    snapshot(&mut world, ann, group);
    world.open(reader, group);
    assert!(has_when_synced(&mut world, reader, group, 10).is_some());

    let (log, end) =
        logs_at(&mut world, relay(0), group).into_iter().find(|it| it.0.relay == relay(4)).unwrap();
    let after = Head { hash: Hash([1; 32]), ..end };
    world.tamper(move |packet| match message_to(packet, reader) {
        Some(ToDevice::Heads { .. }) if packet.from.relay() == Some(relay(4)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    show(&mut world, reader, group, Run { log, after, records: Records::one(b"x") });
    world.run_for(ms(200));
    move_to(&mut world, reader, relay(1));
    let has_left = |world: &mut World| relay_of(world, reader) != Some(relay(1));
    assert!(!world.run_within(Duration::from_secs(10), has_left), "it blames the relay");
    assert!(world.device(reader).board_status(group.first_board()).is_synced);
}

/// The fold for a share starts from the snapshot, also in a log of which the device had to read the end again.
#[test]
fn a_share_ends_although_a_lie_has_contradicted_a_log_in_the_same_session() {
    let mut world = world(1, |_| {});
    let ([ann, bob], group) = team(&mut world);
    snapshot(&mut world, bob, group);
    pass_hours(&mut world, 25);
    snapshot(&mut world, bob, group);
    let edits = ["draft", "final"].map(|text| world.set(bob, group, "note", text));
    world.run_until("they are saved", |world| world.is_saved(edits[1]));
    let (log, head) =
        logs_at(&mut world, relay(1), group).into_iter().find(|(log, _)| log.relay == relay(1)).unwrap();
    world.run_for(ms(100));
    let mut has_lied = false;
    world.distrust(relay(0));
    world.tamper(move |packet| {
        if let Message::ToDevice(ToDevice::Heads { topic: Topic::Board(_), heads, .. }) = &mut packet.message
            && packet.to == ann.into()
            && !std::mem::replace(&mut has_lied, true)
        {
            heads.iter_mut().filter(|it| **it == (log, head)).for_each(|(_, head)| head.hash = Hash([7; 32]));
        }
        Fate::Deliver
    });
    add_member(&mut world, ann, group, 2, Role::Viewer);
}

#[test]
fn so_it_does_although_a_liar_gives_its_fold_empty_pages() {
    let mut world = world(1, |_| {});
    let ([ann, bob], group) = team(&mut world);
    _ = ["draft", "final"].map(|text| world.set(bob, group, "note", text));
    world.run_for(ms(2_000));
    world.distrust(relay(0));
    world.tamper(|packet| {
        if let Message::ToDevice(ToDevice::Page { topic: Topic::Board(_), runs, .. }) = &mut packet.message
            && packet.from.relay() == Some(relay(0))
        {
            runs.clear();
        }
        Fate::Deliver
    });
    add_member(&mut world, ann, group, 2, Role::Viewer);
}
