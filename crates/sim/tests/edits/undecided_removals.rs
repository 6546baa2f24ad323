//! Repair while a removal has been proposed, and cannot commit.

use std::time::Duration;

use tessellate_device::membership::Change;
use tessellate_sim::{Fate, Message, World, relay};
use tessellate_wire::epoch::EpochPeerMessage::{Accept, AskAssents, Assents};
use tessellate_wire::peer::PeerMessage;
use tessellate_wire::repair::RepairMessage;

use crate::{meter, team};

/// The removal may need that relay's assent, which may need its repair.
#[test]
fn a_repair_does_not_wait_for_a_removal_that_was_only_proposed() {
    let mut world = World::new(171_000_010);
    let ([ann, bob], group) = team(&mut world);
    let node = world.federation().owner(relay(1), group.shard());
    world.kill(bob);
    world.power_off(node);
    let edit = world.set(ann, group, "missed", "1");
    world.run_until("it is saved", |world| world.is_saved(edit));
    world.run_for(Duration::from_secs(20));
    world.tamper(move |packet| match packet.message {
        Message::Peer(PeerMessage::Epoch(Assents { .. })) => Fate::Drop,
        Message::Peer(PeerMessage::Epoch(Accept { .. } | AskAssents(_))) if packet.to == node.into() => {
            Fate::Drop
        }
        // By then the others have found it late to act on the proposal.
        Message::Peer(PeerMessage::Repair(RepairMessage::Pull { .. })) if packet.from == node.into() => {
            Fate::Delay(Duration::from_secs(1))
        }
        _ => Fate::Deliver,
    });
    let proposals = meter(&mut world, |packet| {
        matches!(packet.message, Message::Peer(PeerMessage::Epoch(Accept { .. }))).into()
    });
    let epoch = world.group(ann, group).unwrap().epoch;
    let marked = meter(&mut world, move |packet| match &packet.message {
        Message::Peer(PeerMessage::Repair(RepairMessage::Pulled { pages, .. })) => {
            pages.iter().filter(|page| page.revoked.epoch() > epoch).count()
        }
        _ => 0,
    });
    world.try_change(ann, group, Change::Remove { user: world.user(bob) }).unwrap();
    world.run_until("it is proposed", |_| proposals.get() > 0);
    world.kill(ann);
    world.start(node);
    world.run_until("the node is repaired", |world| world.status(node).unwrap().is_repaired);
    assert!(marked.get() > 0, "no page came with the proposal's mark");
    world.stop_tampering();
    world.settle();
}
