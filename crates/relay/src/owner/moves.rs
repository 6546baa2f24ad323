//! Stopping a node from serving shards that have moved, before its driver has the new map.
//!
//! Peers that have the map send it no more epochs, so it would go on serving devices that are removed.

use tessellate_storage::Store;
use tessellate_wire::device::Operation;
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::{Charter, NodeId, Refusal, Shards, Topic};

use super::shared::Shared;

impl<S: Store> Shared<S> {
    /// Call it with the new federation and the old peers.
    pub(super) fn tell_former_owners(&mut self) {
        let peers: Vec<_> = self.cx.peers.iter().map(|(node, peer)| (node, peer.shards.clone())).collect();
        peers.into_iter().for_each(|(node, shards)| self.tell_if_moved(node, &shards));
    }

    pub(super) fn tell_if_moved(&mut self, node: NodeId, shards: &Shards) {
        if !self.cx.federation.shards_of(node).covers(shards) {
            self.cx.send(node, Lane::Control, &PeerMessage::Moved(Box::new((*self.cx.charter).clone())));
        }
    }

    pub(super) fn handle_moved(&mut self, charter: &Charter) {
        let Ok(Some(newer)) = self.cx.charter.merge(charter) else { return };
        self.cx.shards = &self.cx.shards & &newer.federation.shards_of(self.cx.id);
        let lost: Vec<Topic> = self.audiences.topics().filter(|topic| !self.cx.owns(topic.shard())).collect();
        for topic in lost {
            for (caller, _) in self.audiences.listeners(&topic).to_vec() {
                self.audiences.unsubscribe(topic, caller.session);
                self.refuse(caller.session, topic, Operation::Subscribe, Refusal::Later { retry_ms: 500 });
            }
        }
        self.note_last_sent();
    }
}
