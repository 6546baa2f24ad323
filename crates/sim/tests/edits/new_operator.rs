//! A new operator has recovered but lags, guests come and go, and then two other relays die.

use std::time::Duration;

use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Fate, Message, World, ms, relay};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::repair::RepairMessage;

use crate::snapshots::{world, write};
use crate::{add_member, move_to, team};

fn replace_operator_0(world: &mut World) {
    world.change_key(relay(0));
    world.move_shards(relay(0), &[1]);
    world.nodes().into_iter().for_each(|node| world.tell_map(node));
    world.run_until("the new operator has recovered", |world| world.has_recovered(relay(0)));
}

/// As when it is short of processor time: it votes and bears witness, but gets round to few records.
fn starve_relay_0(world: &mut World, stores_one_in: u64) {
    let mut count = 0;
    world.tamper(move |packet| match packet.message {
        Message::Peer(PeerMessage::Batch(_) | PeerMessage::Repair(RepairMessage::Pulled { .. }))
            if packet.to.relay() == Some(relay(0)) =>
        {
            count += 1;
            if count % stores_one_in == 0 { Fate::Deliver } else { Fate::Drop }
        }
        _ => Fate::Deliver,
    });
    if stores_one_in == 1 {
        world.allow_idle_tamper();
    }
}

/// Returns the keys of removed guests that a newcomer lacks when it is first synced.
fn missed_by_a_newcomer(mut world: World, stores_one_in: u64, edits_between: usize) -> Vec<String> {
    let ([ann, bob], group) = team(&mut world);
    move_to(&mut world, ann, relay(3));
    replace_operator_0(&mut world);
    let keys: Vec<String> = (0..5).map(|guest| format!("guest {guest}")).collect();
    let guests = [1, 2, 3, 4, 2].map(|seat| add_member(&mut world, ann, group, seat, Role::Editor));
    let newcomer = add_member(&mut world, ann, group, 2, Role::Editor);
    starve_relay_0(&mut world, stores_one_in);
    write(&mut world, bob, group, 10);
    for (guest, key) in guests.into_iter().zip(&keys) {
        write(&mut world, bob, group, edits_between);
        world.open(guest, group);
        let edit = world.set(guest, group, key, "1");
        world.run_until("it is saved", |world| world.is_saved(edit));
        world.run_for(Duration::from_secs(1));
        world.commit(ann, group, Change::Remove { user: world.user(guest) });
    }
    world.run_for(ms(1500));

    [1, 4].into_iter().for_each(|seat| world.kill(relay(seat)));
    world.open(newcomer, group);
    let is_synced = |world: &mut World| world.device(newcomer).board_status(group.first_board()).is_synced;
    world.run_within(Duration::from_secs(3), is_synced);
    world.stop_tampering();
    world.run_until("it is synced", is_synced);
    let board = world.board(newcomer, group);
    assert_eq!(board.keys().filter(|key| !keys.contains(key)).count(), 10, "it has all of Bob's edits");
    keys.into_iter().filter(|key| !board.contains_key(key)).collect()
}

/// Only two of the three witnesses hold the fences, so they do not count yet.
#[test]
fn a_newcomer_is_not_synced_without_removed_writers_edits_while_its_third_witness_lags() {
    assert_eq!(missed_by_a_newcomer(World::new(1), u64::MAX, 0), [""; 0]);
}

#[test]
fn nor_while_that_relay_stores_some_records_and_the_board_is_trimmed() {
    for seed in 0..12 {
        assert_eq!(missed_by_a_newcomer(world(seed, 40), 1 << (seed % 6), 10), [""; 0], "seed {seed}");
    }
}
