//! Relays free the blobs that a board no longer needs, without waiting for more edits or for anyone's return.

use std::time::Duration;

use tessellate_sim::{Dev, Fate, Message, Packet, World, ms, relay};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::{BoardId, GroupId, RelayId, Topic};

use super::{
    absent_viewer, ask_for_snapshot, ask_to_confirm, await_trim, notices_from, open_from_snapshot, trimmed,
    world, write,
};
use crate::{meter, request_from, team};

const MINUTE: Duration = Duration::from_secs(60);

/// The most blobs that any relay holds of the group.
pub fn blobs(world: &mut World, group: GroupId) -> usize {
    let count = |relay| {
        let store = world.store(world.federation().owner(relay, group.shard()));
        let topics = store.topics(&group.0, 10_000).into_iter();
        topics
            .filter(|topic| matches!(topic, Topic::Blob(BoardId { group: of, .. }, _) if *of == group))
            .count()
    };
    RelayId::ALL.map(count).into_iter().max().unwrap()
}

fn make_snapshot(world: &mut World, writer: Dev, group: GroupId) {
    write(world, writer, group, 2);
    ask_for_snapshot(world, writer, 0, group);
    world.run_for(ms(15_000));
}

/// The first relay trims nothing while it reaches only two others, so its list of snapshots fills up.
#[test]
fn a_relay_with_a_full_list_of_snapshots_follows_a_trim_that_it_has_missed() {
    let mut world = world(1, 5_000);
    let ([ann], group) = team(&mut world);
    crate::move_to(&mut world, ann, relay(1));
    (3..5).for_each(|seat| world.cut(relay(0), relay(seat)));
    let make_snapshots = |world: &mut World, count| {
        for _ in 0..count {
            write(world, ann, group, 2);
            ask_for_snapshot(world, ann, 1, group);
            world.run_for(ms(5_000));
        }
    };
    make_snapshots(&mut world, 70);
    world.kill(relay(0));
    make_snapshots(&mut world, 5);
    world.run_for(MINUTE);
    world.settle();
    world.run_until("old snapshots are freed", |world| blobs(world, group) < 16);
}

/// Eve uploads a snapshot, and its notice does not arrive.
fn upload_without_notice(world: &mut World, eve: Dev, seat: usize, group: GroupId) {
    world.tamper(move |packet| match request_from(packet, eve) {
        Some(Request::Notice { .. }) => Fate::Drop,
        _ => Fate::Deliver,
    });
    ask_for_snapshot(world, eve, seat, group);
    world.run_for(ms(1_000));
    world.kill(eve);
    world.stop_tampering();
}

#[test]
fn more_removed_attachments_than_one_notice_names_are_freed_without_further_edits() {
    let mut world = world(1, 5000);
    let ([ann], group) = team(&mut world);
    let add = |_| world.act(ann, |core| core.add_attachment(group.first_board(), &[7; 10])).unwrap();
    let added: Vec<_> = (0..2_100).map(add).collect();
    world.run_until("they are saved", |world| {
        world.device(ann).board_status(group.first_board()).unsaved_attachments == 0
    });
    for blob in added {
        world.act(ann, |core| core.remove_attachment(group.first_board(), blob)).unwrap();
    }
    world.settle();
    let notices = meter(&mut world, notices_from(ann));
    ask_for_snapshot(&mut world, ann, 0, group);
    world.run_for(10 * MINUTE);
    assert_eq!(blobs(&mut world, group), 1, "removed attachments stay");
    assert_eq!(notices.get(), 2 * 3, "it takes three snapshots");
}

#[test]
fn a_snapshot_whose_author_never_posts_its_notice_is_freed() {
    let mut world = world(2, 5000);
    let ([ann, _, eve], group) = team(&mut world);
    let attachment = world.act(ann, |core| core.add_attachment(group.first_board(), &[7; 1000])).unwrap();
    write(&mut world, ann, group, 5);
    upload_without_notice(&mut world, eve, 2, group);
    assert_eq!(blobs(&mut world, group), 2);
    (0..2).for_each(|_| make_snapshot(&mut world, ann, group));
    assert_eq!(blobs(&mut world, group), 2, "the unfinished snapshot stays");
    let owner = world.federation().owner(relay(3), group.shard());
    assert!(!world.store(owner).logs(&Topic::Blob(group.first_board(), attachment)).is_empty());

    world.start(eve);
    world.open(eve, group);
    world.settle();
    assert_eq!(blobs(&mut world, group), 2);
}

#[test]
fn a_snapshot_whose_notice_is_only_late_still_counts() {
    let mut world = world(3, 5000);
    let ([ann, bob, eve], group) = team(&mut world);
    let newcomer = absent_viewer(&mut world, ann, group);
    write(&mut world, ann, group, 5);
    world.tamper(|packet| if asks_to_confirm(packet) { Fate::Drop } else { Fate::Deliver });
    make_snapshot(&mut world, ann, group);
    write(&mut world, ann, group, 5);
    upload_without_notice(&mut world, eve, 2, group);
    ask_to_confirm(&mut world, bob, 1, group);
    await_trim(&mut world, group);
    let before = trimmed(&mut world, group).1;

    world.start(eve);
    world.open(eve, group);
    world.run_until("it is trimmed by the later one", |world| trimmed(world, group).0 > before);
    open_from_snapshot(&mut world, newcomer, group);
    world.settle();
}

#[test]
fn snapshots_that_a_relay_has_forgotten_among_many_unconfirmed_ones_are_freed() {
    let mut world = world(4, 5000);
    let ([ann, bob], group) = team(&mut world);
    world.kill(bob);
    (0..20).for_each(|_| make_snapshot(&mut world, ann, group));
    assert_eq!(blobs(&mut world, group), 20);
    world.start(bob);
    world.open(bob, group);
    (0..2).for_each(|_| make_snapshot(&mut world, ann, group));
    assert_eq!(blobs(&mut world, group), 1, "forgotten snapshots stay");
}

fn asks_to_confirm(packet: &Packet) -> bool {
    matches!(packet.message, Message::ToDevice(ToDevice::SnapshotWanted { confirm: Some(_), .. }))
}
