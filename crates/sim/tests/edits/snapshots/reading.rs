//! Starting from a snapshot.

use std::time::Duration;

use tessellate_device::Event;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Fate, Message, relay};
use tessellate_wire::Topic;
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::log::Records;
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::repair::RepairMessage;

use super::{
    absent_viewer, ask_for_snapshot, await_trim, notice_from, open_from_snapshot, trimmed, trimmed_at, world,
    write,
};
use crate::{await_key, count_events, move_to, pin, request_from, team};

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
        if let Some(notice) = notice_from(packet, ann) {
            proposal = Records::one(notice);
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
    world.sends_edits_in_blobs = true;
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
    world.run_until("it is synced", |world| {
        world.device(newcomer).board_status(group.first_board()).is_synced
    });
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

#[test]
fn a_snapshot_that_was_given_up_in_an_outage_is_fetched_once_more_relays_are_back() {
    let mut world = world(12, 16);
    let ([ann, bob], group) = team(&mut world);
    let newcomer = absent_viewer(&mut world, ann, group);
    write(&mut world, ann, group, 40);
    await_trim(&mut world, group);
    [ann, bob].into_iter().for_each(|device| world.power_off(device));
    [3, 4].into_iter().for_each(|seat| world.kill(relay(seat)));
    world.run_for(Duration::from_secs(3));
    world.tamper(|packet| {
        if let Message::ToDevice(ToDevice::Page { topic: Topic::Blob(..), runs, .. }) = &mut packet.message {
            runs.clear();
        }
        Fate::Deliver
    });
    world.start(newcomer);
    world.open(newcomer, group);
    world.run_for(Duration::from_secs(18));
    world.stop_tampering();
    [3, 4].into_iter().for_each(|seat| world.start(relay(seat)));
    assert!(world.run_within(Duration::from_secs(8), |world| world.board(newcomer, group).len() == 40));
}
