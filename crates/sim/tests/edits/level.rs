//! When a node that has no time for batches is level, which `operator status --wait` needs of it and of all its peers.

use std::time::Duration;

use tessellate_sim::{Dev, Fate, Message, World, relay};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::repair::RepairMessage::{AskChanges, Pulled};
use tessellate_wire::{GroupId, NodeId};

/// Thirty boards get an edit a second, and the last relay is starved.
struct Load {
    world: World,
    author: Dev,
    groups: [GroupId; 30],
    starved: NodeId,
}

impl Load {
    fn new() -> Load {
        let mut world = World::new(1);
        let [author] = world.add_users();
        let groups = [(); 30].map(|()| world.group_of(author, &[]));
        let starved = world.federation().owner(relay(4), groups[0].shard());
        // With twice this it gets by without signing, and is not starved.
        world.starve(starved, 0.001);
        let mut load = Load { world, author, groups, starved };
        load.run_for(8);
        load
    }

    fn run_for(&mut self, seconds: usize) {
        for group in self.groups.into_iter().cycle().take(30 * seconds) {
            self.world.set(self.author, group, "typing", "1");
            self.world.run_for(Duration::from_secs(1) / 30);
        }
    }

    fn is_level(&self) -> bool {
        self.world.status(self.starved).unwrap().is_level
    }

    fn drop_pulled(&mut self) {
        self.world.tamper(move |packet| match packet.message {
            Message::Peer(PeerMessage::Repair(Pulled { .. })) if packet.to.relay() == Some(relay(4)) => {
                Fate::Drop
            }
            _ => Fate::Deliver,
        });
    }
}

#[test]
fn a_starved_node_gets_level_with_a_restarted_peer_while_boards_are_in_use() {
    let mut load = Load::new();
    load.world.kill(relay(3));
    load.run_for(5);
    load.world.start(relay(3));
    load.run_for(10);
    for node in load.world.nodes() {
        let status = load.world.status(node).unwrap();
        assert!(status.is_level && status.peers.iter().all(|peer| peer.is_level), "{node:?}: {status:?}");
    }
}

#[test]
fn a_starved_node_is_level_only_while_its_pulls_keep_up() {
    let mut load = Load::new();
    load.run_for(10);
    assert!(load.is_level());
    load.drop_pulled();
    load.run_for(31);
    assert!(!load.is_level());
}

#[test]
fn a_starved_node_is_not_level_until_it_has_what_it_missed_in_a_pause() {
    let mut load = Load::new();
    load.run_for(10);
    load.drop_pulled();
    load.world.pause(load.starved);
    load.run_for(3);
    load.world.resume(load.starved);
    load.run_for(3);
    assert!(!load.is_level());
    load.world.stop_tampering();
    load.run_for(8);
    assert!(load.is_level());
}

/// Boards that are in use would be listed again and again, and it would never be done with a peer.
#[test]
fn a_starved_node_asks_for_no_new_list_while_it_pulls_the_last() {
    let mut load = Load::new();
    load.drop_pulled();
    load.run_for(13);
    let questions = load.world.meter_or_none(|packet| {
        let is_question = matches!(packet.message, Message::Peer(PeerMessage::Repair(AskChanges(_))));
        usize::from(is_question && packet.from.relay() == Some(relay(4)))
    });
    load.run_for(5);
    assert_eq!(questions.get(), 0);
}

#[test]
fn a_node_whose_disk_is_stuck_counts_as_no_voter_until_it_syncs_again() {
    let mut world = World::new(2);
    let [author] = world.add_users();
    let group = world.group_of(author, &[]);
    let [peer, stuck] = [0, 4].map(|seat| world.federation().owner(relay(seat), group.shard()));
    let views = move |world: &mut World| {
        [world.status(stuck).unwrap().can_vote, world.status(peer).unwrap().peers[3].can_vote]
    };
    world.slow_disk(stuck, Duration::from_secs(20));
    world.set(author, group, "key", "1");
    world.run_for(Duration::from_secs(10));
    assert_eq!(views(&mut world), [false; 2]);
    world.end_faults();
    world.run_until("it votes", |world| views(world) == [true; 2]);
}

#[test]
fn what_a_dead_peer_had_listed_is_not_left_to_repair() {
    let mut load = Load::new();
    load.drop_pulled();
    load.run_for(13);
    load.world.end_faults();
    load.world.kill(relay(3));
    load.world.stop_tampering();
    load.world.run_for(Duration::from_secs(30));
    let starved = load.starved;
    load.world.run_until("nothing is left", |world| world.status(starved).unwrap().topics_to_repair == 0);
}
