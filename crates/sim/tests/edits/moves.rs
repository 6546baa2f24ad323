//! What a keeper knows of its boards, beyond their records, reaches its heir.

use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Fate, Message, World, relay};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::{GroupId, NodeId, RelayId, Topic};

use crate::evidence::{pledge_rows, save_in_a_minority, stop_repair};
use crate::{add_member, await_key, snapshots, team};

fn node(seat: usize, number: u16) -> NodeId {
    NodeId { relay: relay(seat), number }
}

fn tell_all(world: &mut World) {
    world.nodes().into_iter().for_each(|node| world.tell_map(node));
}

pub fn move_everywhere(world: &mut World) {
    RelayId::ALL.into_iter().for_each(|relay| world.move_shards(relay, &[1]));
    tell_all(world);
}

pub fn await_handovers(world: &mut World) {
    world.run_until("the moves end", |world| RelayId::ALL.iter().all(|relay| world.has_handed_over(*relay)));
}

/// The heirs learn of the removal before they have any record.
fn end_faults_but_hold_records_back(world: &mut World) {
    stop_repair(world);
    world.end_faults();
    world.run_for(Duration::from_secs(3));
    world.stop_tampering();
}

#[test]
fn a_removed_writers_edit_counts_though_its_signers_move_or_lose_a_disk() {
    for is_one_wiped in [false, true] {
        let (mut world, bob, group) = save_in_a_minority(1);
        world.move_shards(relay(3), &[1]);
        if is_one_wiped {
            world.wipe(relay(4))
        } else {
            world.move_shards(relay(4), &[1])
        }
        tell_all(&mut world);
        end_faults_but_hold_records_back(&mut world);
        await_key(&mut world, bob, group, "late");
        world.settle();
        world.run_until("the rows are gone", |world| pledge_rows(world) == 0);
    }
}

/// The keepers have other shards left, and so go on reviewing their pledges.
#[test]
fn keepers_hold_their_pledges_for_heirs_that_start_late() {
    let (mut world, bob, group) = save_in_a_minority(2);
    let halves = if group.shard().0 < 2048 { [1, 0] } else { [0, 1] };
    for seat in [3, 4] {
        world.move_shards(relay(seat), &halves);
        world.kill(node(seat, 1));
    }
    tell_all(&mut world);
    world.heal();
    [3, 4].into_iter().for_each(|seat| world.start(node(seat, 0)));
    world.run_for(Duration::from_secs(40));
    end_faults_but_hold_records_back(&mut world);
    await_key(&mut world, bob, group, "late");
    world.run_until("the rows are gone", |world| pledge_rows(world) == 0);
}

/// All five had the edit, so no pledge is left. The heirs vote before they have any record to fence.
#[test]
fn a_removal_in_the_middle_of_five_moves_keeps_the_writers_earlier_edits() {
    let mut world = World::new(3);
    let ([ann, bob, eve], group) = team(&mut world);
    world.kill(bob);
    world.close(ann, group);
    world.set(eve, group, "early", "eve");
    world.run_for(Duration::from_secs(5));
    world.destroy(eve);
    stop_repair(&mut world);
    move_everywhere(&mut world);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.destroy(ann);
    world.stop_tampering();
    world.start(bob);
    await_key(&mut world, bob, group, "early");
    world.settle();
}

/// Readers would take one for word of a removal that has yet to happen.
#[test]
fn an_heir_raises_no_fence_for_a_removal_that_its_keeper_knew_of() {
    let mut world = World::new(7);
    let ([ann, eve], group) = team(&mut world);
    world.set(eve, group, "early", "eve");
    world.run_for(Duration::from_secs(1));
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.settle();
    let before = world.store(node(1, 0)).logs(&Topic::Board(group.first_board()));
    world.move_shards(relay(0), &[1]);
    world.settle();
    assert_eq!(world.store(node(1, 0)).logs(&Topic::Board(group.first_board())), before);
}

/// Release 0.4 trimmed without endorsements.
#[test]
fn five_heirs_take_over_a_trimmed_board_whose_signers_have_left() {
    let mut world = snapshots::world(4, 20);
    world.tamper(|packet| match packet.message {
        Message::Peer(PeerMessage::Endorsement(_)) => Fate::Drop,
        _ => Fate::Deliver,
    });
    let ([ann, eve], group) = team(&mut world);
    snapshots::write(&mut world, ann, group, 30);
    snapshots::await_trim(&mut world, group);
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    let bob = add_member(&mut world, ann, group, 0, Role::Editor);
    [ann, bob].into_iter().for_each(|device| world.kill(device));
    world.stop_tampering();
    move_everywhere(&mut world);
    await_handovers(&mut world);
    world.start(bob);
    world.open(bob, group);
    world.run_until("it is synced", |world| world.device(bob).board_status(group.first_board()).is_synced);
    assert_eq!(world.board(bob, group).len(), 30);
}

/// The heirs are in touch with each other before any keeper has the map. The checks fail if Bob is synced too soon.
#[test]
fn heirs_that_have_caught_up_only_with_each_other_call_no_board_complete() {
    for keepers_told in [1, 5] {
        let mut world = World::new(5);
        let ([ann, bob], group) = team(&mut world);
        world.kill(bob);
        world.set(ann, group, "early", "ann");
        world.run_for(Duration::from_secs(5));
        world.destroy(ann);
        (0..5).for_each(|seat| world.kill(relay(seat)));
        move_everywhere(&mut world);
        world.run_for(Duration::from_secs(10));
        stop_repair(&mut world);
        (0..keepers_told).for_each(|seat| world.start(node(seat, 0)));
        world.start(bob);
        world.open(bob, group);
        let is_synced = |world: &mut World| world.device(bob).board_status(group.first_board()).is_synced;
        assert!(!world.run_within(Duration::from_secs(30), is_synced));
        world.stop_tampering();
        world.settle();
    }
}

/// The keys of the rows that name the group.
fn rows_of(world: &mut World, node: NodeId, group: GroupId) -> Vec<Vec<u8>> {
    let rows = world.store(node).scan(&[]..&[u8::MAX], usize::MAX).into_iter().map(|(key, _)| key.to_vec());
    rows.filter(|key| key.windows(32).any(|part| part == group.0)).collect()
}

/// A table that is new shows up here, once a board with this history has a row in it.
#[test]
fn an_heir_ends_up_with_each_of_its_keepers_rows() {
    let mut world = snapshots::world(6, 20);
    let ([ann, bob, eve], group) = team(&mut world);
    let [freed, _] = [1, 2].map(|byte| {
        let blob = world.act(eve, |core| core.add_attachment(group.first_board(), &[byte; 100])).unwrap();
        world.run_for(Duration::from_secs(2));
        blob
    });
    world.act(ann, |core| core.remove_attachment(group.first_board(), freed)).unwrap();
    for _ in 0..3 {
        snapshots::write(&mut world, eve, group, 60);
        snapshots::ask_for_snapshot(&mut world, eve, 2, group);
        world.run_for(Duration::from_secs(10));
    }
    assert!(world.store(node(0, 0)).logs(&Topic::Blob(group.first_board(), freed)).is_empty());
    world.commit(ann, group, Change::Remove { user: world.user(eve) });
    world.commit(bob, group, Change::Rotate);
    world.run_for(Duration::from_secs(60));
    [ann, bob].into_iter().for_each(|device| world.kill(device));

    let kept = rows_of(&mut world, node(0, 0), group);
    move_everywhere(&mut world);
    await_handovers(&mut world);
    world.run_for(Duration::from_secs(60));
    let inherited = rows_of(&mut world, node(0, 1), group);
    let lost: String = kept.iter().filter(|key| !inherited.contains(key)).map(|key| key[0] as char).collect();
    // The seatings of past members, an estimate of the board's size and its position in the feed need not be the same.
    // Nor need that estimate's samples, since an heir takes none of a removed writer's records.
    assert_eq!(lost.replace(['G', 'u', 'v', '1'], ""), "", "the heir lacks rows of these tables");
}

#[test]
fn an_empty_heir_and_a_node_that_has_lost_data_do_not_fill_each_other_in() {
    for (is_wiped, has_rebooted) in [(true, false), (false, false), (false, true)] {
        let mut world = World::new(7);
        let ([ann, bob], group) = team(&mut world);
        world.settle();
        let old = world.copy_disk(node(0, 0));
        world.kill(bob);
        [3, 4].into_iter().for_each(|seat| world.kill(relay(seat)));
        world.set(ann, group, "saved", "ann");
        world.run_for(Duration::from_secs(5));
        world.destroy(ann);
        [1, 2].into_iter().for_each(|seat| world.kill(relay(seat)));
        if has_rebooted {
            world.power_off(relay(0));
        }
        if is_wiped {
            world.wipe(relay(0))
        } else {
            world.restore_disk(node(0, 0), old)
        }
        world.move_shards(relay(1), &[1]);
        tell_all(&mut world);
        [0, 3, 4].into_iter().for_each(|seat| world.start(relay(seat)));
        world.run_for(Duration::from_secs(10));
        world.start(bob);
        world.open(bob, group);
        let is_synced = |world: &mut World| world.device(bob).board_status(group.first_board()).is_synced;
        assert!(!world.run_within(Duration::from_secs(10), is_synced));
        world.start(relay(2));
        world.run_until("it is synced", is_synced);
        assert!(world.board(bob, group).contains_key("saved"));
        world.settle();
    }
}

#[test]
fn two_heirs_whose_keepers_are_gone_and_a_rebooted_node_fill_each_other_in_once_all_five_are_up() {
    let mut world = World::new(8);
    let ([_, bob], group) = team(&mut world);
    world.settle();
    (0..2).for_each(|seat| world.kill(relay(seat)));
    world.power_off(relay(2));
    (0..2).for_each(|seat| world.move_shards(relay(seat), &[1]));
    tell_all(&mut world);
    world.start(relay(2));
    world.run_for(Duration::from_secs(10));
    world.act(bob, |core| core.sync_board(group.first_board()));
    assert!(world.run_within(Duration::from_secs(10), |world| {
        world.device(bob).board_status(group.first_board()).is_synced
    }));
}
