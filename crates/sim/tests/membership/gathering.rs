//! Recoveries that three intact relays cannot answer. The checks fail if Bob's change takes the epoch of Ann's.

use tessellate_device::membership::Change;
use tessellate_sim::{Dev, Setup, World, relay};
use tessellate_wire::{GroupId, NodeId, Shards};

use crate::moves::{choose_unseen, node, tell_all};
use crate::support::seconds;

#[derive(Debug, Clone, Copy)]
enum Loss {
    Emptied,
    Restored,
    RestoredAcrossAReboot,
}

const LOSSES: [Loss; 3] = [Loss::Emptied, Loss::Restored, Loss::RestoredAcrossAReboot];

/// The second nodes of three relays choose a change, and `losers` of them lose their disks. The shards then return to
/// the first nodes by way of a third, so that no heir can inherit.
fn vote_on_the_way(losers: usize, loss: Loss) -> (World, Dev, GroupId) {
    let mut world = World::with(Setup { gateways: [2, 2, 2, 0, 0], ..Setup::new(4) });
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let backups = [0, 1, 2].map(|seat| world.copy_disk(node(seat, 1)));
    for seat in 0..3 {
        world.cut(node(seat, 0), node(seat, 1));
        world.move_shards(relay(seat), &[1]);
        tell_all(&mut world);
        world.run_for(seconds(5));
    }
    choose_unseen(&mut world, [ann, bob], group);
    for (seat, backup) in backups.into_iter().enumerate().take(losers) {
        if let Loss::RestoredAcrossAReboot = loss {
            world.power_off(node(seat, 1));
        }
        match loss {
            Loss::Emptied => world.wipe(node(seat, 1)),
            _ => world.restore_disk(node(seat, 1), backup),
        }
    }
    for owner in [2, 0] {
        (0..3).for_each(|seat| world.move_shards(relay(seat), &[owner]));
    }
    tell_all(&mut world);
    world.heal();
    (0..5).for_each(|seat| world.start(relay(seat)));
    (world, bob, group)
}

#[test]
fn a_vouch_finds_the_votes_on_the_way_although_one_of_their_disks_is_lost() {
    for loss in LOSSES {
        let (mut world, bob, group) = vote_on_the_way(1, loss);
        world.run_for(seconds(30));
        assert!(!world.status(node(1, 0)).unwrap().can_vote, "nothing proves that no vote is missing");
        world.feed_node(node(1, 0), |core| core.vouch(&Shards::all()));
        world.settle();
        world.commit(bob, group, Change::Rotate);
    }
}

#[test]
fn nobody_recovers_once_all_three_disks_on_the_way_are_lost() {
    for loss in LOSSES {
        let (mut world, ..) = vote_on_the_way(3, loss);
        world.run_for(seconds(30));
        assert!((0..3).all(|seat| !world.status(node(seat, 0)).unwrap().can_vote), "{loss:?}");
    }
}

/// Each reboot under the old map gives the first owners a life above that of the nodes which voted.
#[test]
fn nor_if_reboots_of_the_earlier_owners_hide_those_losses() {
    let mut world = World::with(Setup { gateways: [2, 2, 2, 0, 0], ..Setup::new(4) });
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    (3..5).for_each(|seat| world.cut(ann, relay(seat)));
    let sleepers = [0, 1, 2].map(|seat| node(seat, 0));
    for sleeper in sleepers {
        world.kill(sleeper);
        world.move_shards(sleeper.relay, &[1]);
        world
            .nodes()
            .into_iter()
            .filter(|node| !sleepers[..=sleeper.relay.index()].contains(node))
            .for_each(|node| world.tell_map(node));
        let heir = NodeId { number: 1, ..sleeper };
        world.run_for(seconds(10));
        assert!(world.status(heir).unwrap().can_vote);
    }
    choose_unseen(&mut world, [ann, bob], group);
    for (seat, sleeper) in sleepers.into_iter().enumerate() {
        for _ in 0..3 {
            world.start(sleeper);
            world.run_for(seconds(1));
            world.power_off(sleeper);
        }
        world.wipe(node(seat, 1));
        world.move_shards(sleeper.relay, &[0]);
    }
    tell_all(&mut world);
    (0..5).for_each(|seat| world.start(relay(seat)));
    world.run_for(seconds(30));
    assert!(sleepers.into_iter().all(|sleeper| !world.status(sleeper).unwrap().can_vote));
}

#[test]
fn a_vouch_for_the_wrong_node_still_finds_the_last_vote_that_is_left() {
    let (mut world, bob, group) = vote_on_the_way(2, Loss::Emptied);
    world.run_for(seconds(30));
    assert!(!world.status(node(0, 0)).unwrap().can_vote);
    world.feed_node(node(0, 0), |core| core.vouch(&Shards::all()));
    world.settle();
    world.commit(bob, group, Change::Rotate);
}

#[test]
fn a_vouch_for_a_restored_disk_lets_nobody_recover_without_the_vote() {
    let mut world = World::new(5);
    let [ann, bob] = world.add_users();
    let group = world.group_of(ann, &[bob]);
    let backup = world.copy_disk(node(0, 0));
    choose_unseen(&mut world, [ann, bob], group);
    world.restore_disk(node(0, 0), backup);
    world.wipe(relay(1));
    [0, 3, 4].into_iter().for_each(|seat| world.start(relay(seat)));
    world.run_for(seconds(5));
    world.feed_node(node(0, 0), |core| core.vouch(&Shards::all()));
    world.start(relay(1));
    world.run_for(seconds(20));
    assert!(!world.status(node(1, 0)).unwrap().can_vote, "it has recovered without the vote");
    world.settle();
    world.commit(bob, group, Change::Rotate);
}
