//! Nodes that may have forgotten what they promised.

use std::cell::RefCell;
use std::rc::Rc;

use tessellate_epochs::LONG_SILENCE;
use tessellate_relay_base::Boot;
use tessellate_storage::MemoryStore;
use tessellate_wire::epoch::{Choice, EpochPeerMessage};
use tessellate_wire::federation::NodeInfo;
use tessellate_wire::{NodeId, SecretKey};

use crate::world::{World, ms, node};

#[test]
fn three_relays_commit_when_one_of_them_restarted_on_a_current_disk() {
    let mut world = World::new(1, 5);
    world.stop(node(3));
    world.stop(node(4));
    restart(&mut world, 1, Boot::Current);
    // The two that are down might only be late, until they have been silent for long.
    assert!(world.change(0).unwrap() < LONG_SILENCE + ms(1000));
    world.run_for(ms(5000));
    assert!(world.change(0).unwrap() < ms(1000));
}

#[test]
fn a_node_does_not_vote_until_three_peers_have_answered() {
    for boot in [Boot::Unproven, Boot::Lost] {
        let mut world = World::new(2, 5);
        let disk = world.stop(node(3));
        world.stop(node(4));
        restart(&mut world, 1, boot);
        let intent = world.update_key(0);
        assert_eq!(world.await_outcome(0, &intent), None);
        assert!(!world.relays[&node(1)].epochs.can_vote());
        world.start(node(3), disk, Boot::Current);
        world.run_for(ms(1500));
        world.stop(node(3));
        assert!(world.await_outcome(0, &intent).is_some() && world.change(0).is_some());
    }
}

#[test]
fn a_restart_does_not_end_a_recovery() {
    let mut world = World::new(3, 5);
    world.stop(node(3));
    world.stop(node(4));
    restart(&mut world, 1, Boot::Lost);
    restart(&mut world, 1, Boot::Current);
    assert_eq!(world.change(0), None);
}

#[test]
fn all_five_recover_from_a_reboot_at_once() {
    let mut world = World::new(4, 5);
    world.change(0).unwrap();
    (0..5).for_each(|seat| restart(&mut world, seat, Boot::Unproven));
    assert!(world.change(2).unwrap() < ms(1500));
    assert!(world.relays.values().all(|relay| relay.epochs.is_recovered()));
}

#[test]
fn an_empty_disk_does_not_count_towards_another_recovery() {
    let mut world = World::new(5, 5);
    let disk = world.stop(node(4));
    restart(&mut world, 0, Boot::Lost);
    restart(&mut world, 1, Boot::Lost);
    assert_eq!(world.change(2), None);
    world.start(node(4), disk, Boot::Current);
    assert!(world.change(2).is_some());
}

#[test]
fn nor_does_one_that_is_started_as_for_a_first_boot() {
    // Federations of early releases began without announcing a life.
    for has_announced in [true, false] {
        let mut world = World::new(5, 5);
        if has_announced {
            restart(&mut world, 0, Boot::Unproven);
            world.run_for(ms(2000));
        }
        let disk = world.stop(node(4));
        world.stop(node(0));
        world.tap = Box::new(|from, to, _| to != node(0) || from == node(1));
        world.start(node(0), MemoryStore::default(), Boot::Founding);
        restart(&mut world, 1, Boot::Lost);
        for _ in 0..2 {
            world.run_for(ms(3000));
            assert!(!world.relays[&node(1)].epochs.can_vote(), "it has recovered from an empty disk");
            world.tap = Box::new(|_, _, _| true);
        }
        world.start(node(4), disk, Boot::Current);
        assert!(world.change(2).is_some());
    }
}

#[test]
fn a_wiped_node_gets_an_unused_group_back_by_itself() {
    let mut world = World::new(6, 5);
    (0..3).for_each(|who| assert!(world.change(who).is_some()));
    world.run_for(ms(6000));
    for _ in 0..2 {
        restart(&mut world, 4, Boot::Lost);
        world.run_for(ms(7000));
        assert_eq!(world.epoch_at(node(4)), Some(3));
        let epochs = &world.relays[&node(4)].epochs;
        assert!(epochs.is_recovered() && epochs.deadline().is_none());
    }
}

#[test]
fn a_vote_outlives_the_disk_that_held_it() {
    for is_wiped in [true, false] {
        let mut world = World::new(7, 5);
        let old_disk = world.relays[&node(2)].host.store.clone();
        let chosen = choose_unseen(&mut world);
        world.stop(node(2));
        let (disk, boot) =
            if is_wiped { (MemoryStore::default(), Boot::Lost) } else { (old_disk, Boot::Unproven) };
        world.start(node(2), disk, boot);
        world.run_for(ms(3000));
        assert_finishes_without_first_two(&mut world, chosen);
    }
}

#[test]
fn a_vote_moves_with_its_shard() {
    let mut world = World::new(8, 5);
    let chosen = choose_unseen(&mut world);
    let (shard, heir) = (world.group.shard().0, NodeId { number: 1, ..node(2) });
    world.change_federation(|federation| {
        let nodes = &mut *federation.relays[2].nodes;
        nodes.push(NodeInfo { number: 1, shards: (shard..4096).into(), ..nodes[0].clone() });
        nodes[0].shards = (0..shard).into();
    });
    world.start(heir, MemoryStore::default(), Boot::Lost);
    world.run_for(ms(3000));
    assert!(world.relays[&heir].epochs.is_recovered());
    assert_finishes_without_first_two(&mut world, chosen);
}

#[test]
fn a_node_is_lost_for_shards_that_it_gets_back() {
    lend_shards_and_take_them_back(false);
}

#[test]
fn a_node_is_lost_for_shards_that_were_away_while_it_was_down() {
    lend_shards_and_take_them_back(true);
}

fn lend_shards_and_take_them_back(is_down_meanwhile: bool) {
    let mut world = World::new(9, 5);
    let disk = is_down_meanwhile.then(|| world.stop(node(2)));
    let shards = world.federation.relays[2].nodes[0].shards.clone();
    let heir = NodeId { number: 1, ..node(2) };
    world.change_federation(|federation| {
        let nodes = &mut *federation.relays[2].nodes;
        nodes.push(NodeInfo { number: 1, ..nodes[0].clone() });
        nodes[0].shards = Default::default();
        federation.relays[2].map_version = 1;
    });
    world.start(heir, MemoryStore::default(), Boot::Lost);
    let chosen = choose_unseen(&mut world);
    world.change_federation(|federation| {
        let nodes = &mut *federation.relays[2].nodes;
        (nodes[0].shards, nodes[1].shards) = (shards, Default::default());
        nodes[0].gained_at = 2;
        federation.relays[2].map_version = 2;
    });
    disk.into_iter().for_each(|disk| world.start(node(2), disk, Boot::Current));
    world.run_for(ms(3000));
    assert_finishes_without_first_two(&mut world, chosen);
}

#[test]
fn a_vote_passes_to_the_seats_next_operator() {
    let mut world = World::new(10, 5);
    let chosen = choose_unseen(&mut world);
    world.stop(node(2));
    world.keys[2] = SecretKey::generate(&mut world.rng);
    let key = world.keys[2].public();
    world.change_federation(|federation| federation.relays[2].keys.push(key));
    world.start(node(2), MemoryStore::default(), Boot::Lost);
    world.run_for(ms(3000));
    assert_finishes_without_first_two(&mut world, chosen);
}

#[test]
fn a_node_that_wrongly_trusts_an_old_disk_is_told_and_recovers() {
    let mut world = World::new(11, 5);
    let old_disk = world.relays[&node(2)].host.store.clone();
    restart(&mut world, 2, Boot::Unproven);
    world.run_for(ms(2000));
    world.stop(node(2));
    world.start(node(2), old_disk, Boot::Current);
    world.change(3).unwrap();
    world.run_for(ms(3000));
    world.stop(node(0));
    world.stop(node(1));
    assert!(world.change(3).is_some());
}

/// Restarts the node on its own disk, or on an empty one if it is lost, and reconnects its device.
fn restart(world: &mut World, seat: usize, boot: Boot) {
    let disk = world.stop(node(seat));
    world.start(node(seat), if boot == Boot::Lost { MemoryStore::default() } else { disk }, boot);
    world.connect(seat, node(seat));
}

/// The first three relays vote for a value, so it is chosen, but no vote arrives anywhere.
fn choose_unseen(world: &mut World) -> Choice {
    let votes = Rc::new(RefCell::new(Vec::new()));
    let cast = votes.clone();
    world.tap = Box::new(move |from, to, message| match message {
        EpochPeerMessage::Assents { .. } => to.relay.index() < 3,
        EpochPeerMessage::Vote(vote) => {
            cast.borrow_mut().extend((from == to).then_some(vote.statement.choice));
            false
        }
        _ => true,
    });
    (1..5).for_each(|who| world.disconnect(who));
    world.update_key(0);
    assert!(world.run_until(ms(5000), |_| votes.borrow().len() == 3));
    world.disconnect(0);
    world.run_for(ms(400));
    // The other two have assented, and must not keep the value.
    for seat in 3..5 {
        let disk = world.stop(node(seat));
        world.start(node(seat), disk, Boot::Current);
    }
    world.tap = Box::new(|_, _, _| true);
    votes.borrow()[0]
}

/// Of the three relays that remain, only the third can know of the chosen value.
fn assert_finishes_without_first_two(world: &mut World, chosen: Choice) {
    world.stop(node(0));
    world.stop(node(1));
    world.connect(3, node(3));
    assert!(world.change(3).is_some());
    assert_eq!(world.chosen[&chosen.slot], chosen.value);
}
