//! Nodes whose stores are far larger than their memory, so that work waits while other threads read for it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tessellate_device::EditState;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Setup, World, ms, nth_board, relay};
use tessellate_wire::device::Request;
use tessellate_wire::{GroupId, NodeId, RelayId, Topic, UserId};

use crate::snapshots::{await_trim, trimmed_at, write};
use crate::{await_key, request_from, team};

const HOME: NodeId = NodeId { relay: RelayId::ALL[0], number: 0 };
/// Long enough for anything to happen meanwhile.
const SLOW: Duration = Duration::from_secs(4);

/// Has the nodes flush all that they hold of the devices' groups, and forget it.
fn go_cold(world: &mut World, fetch_time: Duration) {
    let [filler] = world.add_users();
    let group = world.group_of(filler, &[]);
    for nth in 0..8 {
        world.set(filler, group, &nth.to_string(), &"x".repeat(40_000));
        world.run_for(Duration::from_secs(1));
    }
    world.kill(filler);
    world.run_for(Duration::from_secs(60));
    RelayId::ALL.into_iter().for_each(|relay| world.slow_reads(relay, fetch_time));
}

/// Of the reads that held up a main thread, those of the group's keys, by the letters that the keys begin with.
fn blocking_reads(world: &mut World, group: GroupId) -> Vec<String> {
    let keys = world.nodes().into_iter().flat_map(|node| world.take_blocking_reads(node));
    let letters = |key: Vec<u8>| {
        let length = key.windows(group.0.len()).position(|id| id == group.0)?;
        Some(format!("{}+{}", key[..length].escape_ascii(), key.len() - length - group.0.len()))
    };
    keys.filter_map(letters).collect()
}

/// Bob comes back to a board that only a slow disk at his relay holds, and his subscription waits there.
fn return_to_slow_relay(world: &mut World, [ann, bob]: [Dev; 2], group: GroupId) {
    world.kill(bob);
    world.prefer_relay(ann, relay(1));
    world.prefer_relay(bob, HOME.relay);
    write(world, ann, group, 8);
    go_cold(world, Duration::ZERO);
    world.slow_reads(HOME, SLOW);
    world.start(bob);
    world.run_until("a request waits", |world| world.fetches(HOME) > 0);
}

#[test]
fn a_returning_reader_holds_up_no_main_thread() {
    let mut world = World::new(1);
    let ([ann, bob], group) = team(&mut world);
    let boards = [0, 1].map(|number| nth_board(group, number));
    boards.iter().for_each(|board| [ann, bob].into_iter().for_each(|device| world.open(device, *board)));
    world.settle();
    world.kill(bob);
    boards.iter().for_each(|board| _ = world.set(ann, *board, "missed", "1"));
    world.run_for(Duration::from_secs(2));
    world.kill(ann);
    go_cold(&mut world, ms(5));
    world.start(bob);
    world.run_until("he has both boards", |world| {
        boards.iter().all(|board| world.board(bob, *board).contains_key("missed"))
    });
    world.run_for(Duration::from_secs(30));
    assert_eq!(blocking_reads(&mut world, group), [""; 0]);
}

#[test]
fn a_member_that_has_missed_epochs_holds_up_no_main_thread() {
    let mut world = World::new(16);
    let ([ann, bob], group) = team(&mut world);
    world.kill(bob);
    (0..4).for_each(|_| _ = world.commit(ann, group, Change::Rotate));
    world.set(ann, group, "missed", "1");
    world.run_for(Duration::from_secs(2));
    world.kill(ann);
    go_cold(&mut world, ms(5));
    world.start(bob);
    await_key(&mut world, bob, group, "missed");
    assert_eq!(blocking_reads(&mut world, group), [""; 0]);
}

#[test]
fn the_first_edit_of_an_idle_board_holds_up_no_main_thread() {
    for number in [0, 1] {
        let mut world = World::new(2);
        world.device_config.idle_check_every = Duration::from_secs(3600);
        let ([ann, bob], group) = team(&mut world);
        let board = nth_board(group, number);
        [ann, bob].into_iter().for_each(|device| world.open(device, board));
        world.set(ann, board, "old", "1");
        go_cold(&mut world, ms(5));
        let edit = world.set(ann, board, "new", "1");
        world.run_until("it is seen", |world| world.is_saved(edit) && world.board(bob, board).len() == 2);
        world.run_for(Duration::from_secs(2));
        assert_eq!(blocking_reads(&mut world, group), [""; 0]);
    }
}

#[test]
fn a_relay_that_catches_up_holds_up_no_peers_main_thread_with_records() {
    let mut world = World::new(7);
    let ([ann, bob], group) = team(&mut world);
    world.prefer_relay(ann, relay(1));
    world.kill(bob);
    world.kill(HOME);
    write(&mut world, ann, group, 8);
    world.run_for(Duration::from_secs(2));
    world.kill(ann);
    go_cold(&mut world, ms(5));
    world.start(HOME);
    world.run_for(Duration::from_secs(20));
    let blocking = blocking_reads(&mut world, group);
    assert!(!blocking.iter().any(|key| key.starts_with('c')), "{blocking:?}");
    let logs = |world: &mut World, node| world.store(node).logs(&Topic::of_group(group));
    assert_eq!(logs(&mut world, HOME), logs(&mut world, NodeId { relay: relay(1), number: 0 }));
}

/// Returns the reads that held up a main thread. `change` is given a member and a stranger.
fn change_idle_group(change: fn([UserId; 2]) -> Change) -> Vec<String> {
    let mut world = World::new(8);
    let ([ann, bob], group) = team(&mut world);
    let [cy] = world.add_users();
    write(&mut world, bob, group, 2);
    go_cold(&mut world, ms(5));
    world.commit(ann, group, change([bob, cy].map(|device| world.user(device))));
    world.run_for(Duration::from_secs(5));
    blocking_reads(&mut world, group)
}

#[test]
fn a_change_of_an_idle_group_holds_up_no_main_thread() {
    assert_eq!(change_idle_group(|[user, _]| Change::Remove { user }), [""; 0]);
    assert_eq!(change_idle_group(|[_, user]| Change::Add { users: vec![user], role: Role::Editor }), [""; 0]);
    assert_eq!(change_idle_group(|_| Change::Rotate), [""; 0]);
}

#[test]
fn a_groups_deletion_holds_up_no_main_thread() {
    assert_eq!(change_idle_group(|_| Change::Delete), [""; 0]);
}

#[test]
fn the_check_of_a_change_against_directories_holds_up_no_main_thread() {
    let mut world = World::new(15);
    let ([ann, bob], group) = team(&mut world);
    go_cold(&mut world, ms(5));
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    let directory = Topic::Keys(world.user(ann)).key();
    let mut keys = world.nodes().into_iter().flat_map(|node| world.take_blocking_reads(node));
    assert_eq!(keys.find(|key| key[1..].starts_with(&directory)), None);
}

/// An open bug.
#[test]
#[should_panic(expected = "a main thread waited")]
fn a_groups_founding_holds_up_no_main_thread() {
    let mut world = World::new(14);
    let [ann] = world.add_users();
    go_cold(&mut world, ms(5));
    let group = world.group_of(ann, &[]);
    let blocking = blocking_reads(&mut world, group);
    assert!(blocking.is_empty(), "a main thread waited for {blocking:?}");
}

#[test]
fn fencing_a_groups_further_boards_holds_up_no_main_thread() {
    assert_fencing_reads_nothing_cold(false);
}

/// An open bug.
#[test]
#[should_panic(expected = "a main thread waited")]
fn nor_does_it_in_a_group_that_was_founded_alone() {
    assert_fencing_reads_nothing_cold(true);
}

fn assert_fencing_reads_nothing_cold(founds_alone: bool) {
    let mut world = World::with(Setup { founds_alone, ..Setup::new(13) });
    let ([ann, bob], group) = team(&mut world);
    let board = nth_board(group, 1);
    world.open(bob, board);
    world.set(bob, board, "old", "1");
    world.settle();
    world.close(bob, board);
    go_cold(&mut world, ms(5));
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    world.run_for(Duration::from_secs(5));
    let blocking = blocking_reads(&mut world, group);
    assert!(blocking.is_empty(), "a main thread waited for {blocking:?}");
}

#[test]
fn a_removed_writers_questions_about_its_edits_hold_up_no_main_thread() {
    let mut world = World::new(9);
    let ([ann, bob], group) = team(&mut world);
    write(&mut world, ann, group, 8);
    world.isolate(bob);
    let edit = world.set(bob, group, "late", "1");
    world.commit(ann, group, Change::SetRole { user: world.user(bob), role: Role::Viewer });
    world.close(bob, group);
    go_cold(&mut world, ms(5));
    let asked = Rc::new(Cell::new(0));
    let count = asked.clone();
    world.watch(move |packet| {
        count.update(|count| {
            count + usize::from(matches!(request_from(packet, bob), Some(Request::AskFenced { .. })))
        })
    });
    world.heal();
    world.run_until("it is refused", |world| world.edit_state(edit) == Some(EditState::Refused));
    world.run_for(Duration::from_secs(5));
    assert!(asked.get() > 0);
    let blocking = blocking_reads(&mut world, group);
    let is_searched = |key: &String| ["c", "t", "rs", "rL"].iter().any(|letters| key.starts_with(letters));
    assert!(!blocking.iter().any(is_searched), "{blocking:?}");
}

fn trim_on_cold_stores() -> (World, GroupId) {
    let mut setup = Setup::new(10);
    (setup.limits.snapshot_after_records, setup.limits.trim_grace_s, setup.limits.keep_trimmed_s) =
        (20, 100, 150);
    let mut world = World::with(setup);
    let ([ann, bob], group) = team(&mut world);
    write(&mut world, ann, group, 32);
    world.run_for(Duration::from_secs(20));
    [ann, bob].into_iter().for_each(|device| world.kill(device));
    let trimmed = |world: &mut World| world.status(HOME).unwrap().records_trimmed;
    go_cold(&mut world, ms(5));
    assert_eq!(trimmed(&mut world), 0);
    world.run_for(Duration::from_secs(60));
    assert!(trimmed(&mut world) > 0);
    (world, group)
}

#[test]
fn a_trim_holds_up_no_main_thread() {
    let (mut world, group) = trim_on_cold_stores();
    assert_eq!(blocking_reads(&mut world, group), [""; 0]);
}

#[test]
fn an_erasure_holds_up_no_main_thread() {
    let (mut world, group) = trim_on_cold_stores();
    go_cold(&mut world, ms(5));
    assert_eq!(blocking_reads(&mut world, group), [""; 0]);
    assert_eq!(trimmed_at(&mut world, HOME.relay, group), 0);
    // That look was a read too, and has warmed the cache.
    world.take_blocking_reads(HOME);
    world.slow_reads(HOME, ms(5));
    world.run_for(Duration::from_secs(120));
    assert_eq!(blocking_reads(&mut world, group), [""; 0]);
    assert!(trimmed_at(&mut world, HOME.relay, group) > 0);
}

#[test]
fn a_move_of_shards_holds_up_no_main_thread() {
    let mut world = World::with(Setup { gateways: [1, 0, 0, 0, 0], ..Setup::new(11) });
    let ([ann, bob], group) = team(&mut world);
    write(&mut world, ann, group, 8);
    world.run_for(Duration::from_secs(2));
    [ann, bob].into_iter().for_each(|device| world.kill(device));
    go_cold(&mut world, ms(5));
    world.move_shards(HOME.relay, &[1]);
    world.nodes().into_iter().for_each(|node| world.tell_map(node));
    world.run_until("it has ended", |world| world.has_handed_over(HOME.relay));
    world.run_for(Duration::from_secs(120));
    world.take_blocking_reads(NodeId { number: 1, ..HOME });
    assert_eq!(blocking_reads(&mut world, group), [""; 0]);
    assert_eq!(world.store(HOME).logs(&Topic::of_group(group)), []);
}

#[test]
fn a_review_of_pledges_holds_up_no_main_thread() {
    let mut world = World::new(12);
    let ([ann, bob], group) = team(&mut world);
    [ann, bob].into_iter().for_each(|device| world.prefer_relay(device, HOME.relay));
    [3, 4].into_iter().for_each(|seat| world.kill(relay(seat)));
    write(&mut world, ann, group, 8);
    world.run_for(Duration::from_secs(2));
    [ann, bob].into_iter().for_each(|device| world.kill(device));
    go_cold(&mut world, ms(5));
    [3, 4].into_iter().for_each(|seat| world.start(relay(seat)));
    world.run_for(Duration::from_secs(60));
    let blocking = world.take_blocking_reads(HOME);
    assert!(!blocking.iter().any(|key| key.starts_with(b"rp") || key.starts_with(b"rL")), "{blocking:?}");
    assert_eq!(world.store(HOME).scan(b"p"..b"q", 1), []);
}

#[test]
fn a_busy_board_does_not_wait_for_a_cold_one() {
    let mut world = World::new(3);
    let (returning, idle) = team(&mut world);
    let ([cy, di], busy) = team(&mut world);
    [cy, di].into_iter().for_each(|device| world.prefer_relay(device, HOME.relay));
    return_to_slow_relay(&mut world, returning, idle);
    world.set(cy, busy, "first", "1");
    await_key(&mut world, di, busy, "first");
    world.run_for(SLOW);
    world.kill(returning[1]);
    world.start(returning[1]);
    world.run_until("a request waits", |world| world.fetches(HOME) > 0);
    let edit = world.set(cy, busy, "second", "1");
    let is_done = |world: &mut World| world.is_saved(edit) && world.board(di, busy).contains_key("second");
    assert!(world.run_within(ms(500), is_done));
    assert!(world.fetches(HOME) > 0);
}

#[test]
fn a_reader_that_is_removed_while_it_waits_gets_nothing_later() {
    let mut world = World::new(4);
    let ([ann, bob], group) = team(&mut world);
    return_to_slow_relay(&mut world, [ann, bob], group);
    world.commit(ann, group, Change::Remove { user: world.user(bob) });
    assert!(world.fetches(HOME) > 0);
    world.set(ann, group, "secret", "1");
    world.run_until("he knows", |world| !world.is_member(bob, group));
    world.settle();
    assert!(!world.board(bob, group).contains_key("secret"));
}

#[test]
fn a_reader_whose_records_are_trimmed_while_it_waits_gets_the_snapshot() {
    let mut world = crate::snapshots::world(5, 20);
    let ([ann, bob, cy], group) = team(&mut world);
    world.prefer_relay(cy, relay(1));
    return_to_slow_relay(&mut world, [ann, bob], group);
    write(&mut world, ann, group, 32);
    await_trim(&mut world, group);
    world.settle();
    assert_eq!(world.board(bob, group), world.board(ann, group));
}

#[test]
fn a_reader_whose_shard_moves_while_it_waits_is_served_by_the_heir() {
    let mut world = World::with(Setup { gateways: [1, 0, 0, 0, 0], ..Setup::new(6) });
    let ([ann, bob], group) = team(&mut world);
    return_to_slow_relay(&mut world, [ann, bob], group);
    world.move_shards(HOME.relay, &[1]);
    world.tell_map(HOME);
    assert!(world.fetches(HOME) > 0);
    world.run_until("he has the board", |world| world.board(bob, group) == world.board(ann, group));
    world.settle();
}
