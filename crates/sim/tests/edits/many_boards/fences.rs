//! A further board is fenced some time after a removal, and must be as if that had been done at once.

use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Message, Setup, World, ms, nth_board, relay};
use tessellate_wire::device::Request;
use tessellate_wire::log::{Head, LogId, Run};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::record::{Fence, Record};
use tessellate_wire::{BoardId, RelayId, RelaySet, RelaySigned, Topic, codec};

use super::{read, records_at, refill, remove, save_and_close, scribble_on};
use crate::liars::{swallow_last_edit, tell_in};
use crate::{meter, snapshots, team};

/// Eve has written on so many boards that each relay's sweep reaches the last after five seconds. Only that one has
/// a real edit, and no pledge is left for it. Bob is switched off.
fn slow_to_sweep(seed: u64) -> (World, [Dev; 3], BoardId) {
    let mut setup = Setup::new(seed);
    setup.limits.read_bytes_per_turn = 4 << 10;
    let mut world = World::with(setup);
    world.device_config.watch_closed_boards = false;
    let ([ann, bob, eve], group) = team(&mut world);
    world.kill(bob);
    scribble_on(&mut world, eve, group, 1..500);
    let last = nth_board(group, 500);
    save_and_close(&mut world, eve, last, "early");
    world.run_until("no pledge is left", |world| crate::evidence::pledge_rows(world) == 0);
    (world, [ann, bob, eve], last)
}

fn fences_at(world: &mut World, relay: RelayId, board: BoardId) -> Vec<RelaySigned<Fence>> {
    let fence = |record: &Vec<u8>| match Record::parse(record) {
        Ok(Record::Fence(fence)) => Some(fence),
        _ => None,
    };
    records_at(world, relay, board).iter().filter_map(fence).collect()
}

fn fenced_by(world: &mut World, holder: RelayId, board: BoardId) -> usize {
    fences_at(world, holder, board).iter().map(|fence| fence.relay).collect::<RelaySet>().len()
}

/// Nobody is left who has read the board, and the sweeps have yet to reach it.
fn remove_and_leave(world: &mut World, [ann, _, eve]: [Dev; 3], board: BoardId) {
    world.destroy(eve);
    remove(world, ann, board.group, eve);
    world.destroy(ann);
    assert_eq!(fenced_by(world, relay(0), board), 0, "the sweep is too quick for this test");
}

fn read_as_bob(world: &mut World, [_, bob, _]: [Dev; 3], board: BoardId) -> Vec<String> {
    world.start(bob);
    read(world, bob, board)
}

#[test]
fn a_reader_that_comes_ahead_of_the_sweep_is_synced_with_the_saved_edit() {
    let (mut world, devices, board) = slow_to_sweep(1);
    remove_and_leave(&mut world, devices, board);
    assert_eq!(read_as_bob(&mut world, devices, board), ["early"]);
    assert_eq!(
        fenced_by(&mut world, relay(0), nth_board(board.group, 499)),
        0,
        "it has waited for the sweep"
    );
}

/// A reader takes a witness that knows of the removal to name all of that relay's evidence.
#[test]
fn a_relay_that_bears_witness_ahead_of_the_sweep_raises_its_fence_first() {
    let (mut world, [ann, _, eve], board) = slow_to_sweep(9);
    remove(&mut world, ann, board.group, eve);
    let relays = [relay(3)].into_iter().collect();
    world.send_as(
        ann,
        Request::AskWitnesses { topic: Topic::Board(board), nonce: 0, relays, is_routine: false },
    );
    let logs = meter(&mut world, move |packet| match &packet.message {
        Message::Peer(PeerMessage::Witness { witness, .. })
            if witness.statement.topic == Topic::Board(board) =>
        {
            witness.statement.heads.len()
        }
        _ => 0,
    });
    world.run_until("it has answered", |_| logs.get() > 0);
    assert_eq!(logs.get(), 2, "the witness names the log of the edit, and that of its fence");
}

#[test]
fn a_late_edit_that_a_liar_spreads_ahead_of_the_sweep_lies_under_no_fence() {
    let (mut world, devices @ [.., eve], board) = slow_to_sweep(2);
    world.open(eve, board);
    let records = swallow_last_edit(&mut world, eve, board, "late");
    assert_eq!(records.iter().count(), 1);
    remove_and_leave(&mut world, devices, board);
    world.distrust(relay(4));
    let run = Run { log: LogId { relay: relay(4), run: 1 }, after: Head::START, records };
    relay(4)
        .others()
        .for_each(|peer| tell_in(&mut world, peer, Topic::Board(board), run.clone(), Vec::new()));
    world.run_for(Duration::from_secs(20));
    assert_eq!(read_as_bob(&mut world, devices, board), ["early"]);
}

#[test]
fn a_saved_edit_on_an_idle_board_outlasts_a_power_cut_in_the_sweep_and_then_every_disk() {
    let (mut world, devices, board) = slow_to_sweep(3);
    remove_and_leave(&mut world, devices, board);
    world.run_for(ms(1000));
    RelayId::ALL.into_iter().for_each(|relay| world.power_off(relay));
    RelayId::ALL.into_iter().for_each(|relay| world.start(relay));
    world.run_until("all are back", |world| RelayId::ALL.iter().all(|relay| world.has_recovered(*relay)));
    RelayId::ALL.into_iter().for_each(|relay| refill(&mut world, relay));
    assert_eq!(read_as_bob(&mut world, devices, board), ["early"]);
}

/// The next operator may wipe a disk as soon as this one says that it is repaired.
#[test]
fn a_relay_that_comes_back_in_the_sweep_is_not_repaired_before_it_has_the_others_fences() {
    let (mut world, devices, board) = slow_to_sweep(4);
    let node = world.federation().owner(relay(0), board.shard());
    let old = world.copy_disk(node);
    remove_and_leave(&mut world, devices, board);
    world.restore_disk(node, old);
    world.start(node);
    world.run_until("it is repaired", |world| world.has_recovered(relay(0)));
    assert!(fenced_by(&mut world, relay(0), board) >= 3);
}

#[test]
fn five_heirs_raise_the_fences_that_their_keepers_owed() {
    let (mut world, devices, board) = slow_to_sweep(5);
    remove_and_leave(&mut world, devices, board);
    RelayId::ALL.into_iter().for_each(|relay| world.move_shards(relay, &[1]));
    world.nodes().into_iter().for_each(|node| world.tell_map(node));
    world.run_until("the moves end", |world| RelayId::ALL.iter().all(|relay| world.has_handed_over(*relay)));
    assert_eq!(read_as_bob(&mut world, devices, board), ["early"]);
}

/// Relays store only the last epoch in which each device lost the right.
#[test]
fn an_edit_counts_though_its_author_loses_the_right_twice_within_one_sweep() {
    let (mut world, devices @ [ann, _, eve], board) = slow_to_sweep(6);
    let user = world.user(eve);
    let [demoted, _] = [Role::Viewer, Role::Editor]
        .map(|role| world.commit(ann, board.group, Change::SetRole { user, role }));
    remove_and_leave(&mut world, devices, board);
    assert_eq!(read_as_bob(&mut world, devices, board), ["early"]);
    assert!(
        fences_at(&mut world, relay(1), board).iter().any(|fence| fence.statement.epoch == demoted.epoch)
    );
}

#[test]
fn a_relay_that_has_a_writers_edits_only_in_a_snapshot_fences_them_too() {
    let mut world = snapshots::world(7, 20);
    let ([ann, eve], group) = team(&mut world);
    let board = nth_board(group, 1);
    [ann, eve].into_iter().for_each(|device| world.open(device, board));
    world.set(eve, board, "early", "eve");
    snapshots::write(&mut world, ann, board, 30);
    snapshots::await_trim(&mut world, board);
    refill(&mut world, relay(4));
    remove(&mut world, ann, group, eve);
    world.run_for(ms(2000));
    assert_eq!(fenced_by(&mut world, relay(0), board), 5);
}

/// The fences in batches to one peer, and the bytes of all batches, when Eve has written on so many of the boards.
fn cost_of_a_removal(boards: usize, written: usize) -> (usize, usize) {
    let mut world = World::new(8);
    world.device_config.watch_closed_boards = false;
    let ([ann, eve], group) = team(&mut world);
    scribble_on(&mut world, ann, group, 1..boards - written + 1);
    scribble_on(&mut world, eve, group, boards - written + 1..boards + 1);
    let fences = meter(&mut world, |packet| match &packet.message {
        Message::Peer(PeerMessage::Batch(batch)) if packet.to.relay() == Some(relay(0)) => {
            batch.entries.iter().filter(|entry| entry.topic.board().is_some()).count()
        }
        _ => 0,
    });
    let bytes = meter(&mut world, |packet| match &packet.message {
        Message::Peer(PeerMessage::Batch(batch)) => codec::size_of(batch),
        _ => 0,
    });
    let began = world.now();
    remove(&mut world, ann, group, eve);
    let took = world.now() - began;
    assert!(took < ms(1000), "the removal has taken {took:?}");
    while fenced_by(&mut world, relay(0), nth_board(group, boards)) < 5 {
        assert!(world.now() - began < Duration::from_secs(5), "the sweep does not end");
        world.run_for(ms(100));
    }
    println!(
        "{written} of {boards}: in force after {took:?}, swept after {:?}, {} bytes",
        world.now() - began,
        bytes.get()
    );
    (fences.get(), bytes.get())
}

#[test]
fn a_removal_among_10000_boards_costs_only_as_many_fences_as_the_leaver_has_boards() {
    let [(few, few_bytes), (many, many_bytes)] = [100, 10_000].map(|boards| cost_of_a_removal(boards, 100));
    assert_eq!([few, many], [400; 2]);
    assert!(many_bytes < few_bytes * 11 / 10);
    assert_eq!(cost_of_a_removal(10_000, 10_000).0, 40_000);
}
