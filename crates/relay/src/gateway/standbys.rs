//! Connections that devices keep open here in case their own relay fails.
//!
//! A node hears from its peers many times a second, so it notices a silence long before a device could afford to.

use indexmap::IndexMap;
use tessellate_wire::device::ToDevice;
use tessellate_wire::hashing::MapHasher;
use tessellate_wire::link::Pace;
use tessellate_wire::{NodeId, RelayId, RelaySet, encode};

use super::sessions::Sessions;
use super::timers::UNHEARD_AFTER;
use crate::SessionId;
use crate::context::Context;
use crate::peers::Peer;

#[derive(Default)]
pub struct Standbys {
    /// With the relay that each device uses.
    open: IndexMap<SessionId, RelayId, MapHasher>,
    unheard: RelaySet,
}

impl Standbys {
    pub fn insert(&mut self, id: SessionId, in_use: RelayId) {
        self.open.insert(id, in_use);
    }

    pub fn remove(&mut self, id: SessionId) {
        self.open.swap_remove(&id);
    }

    /// One to close, if the node is nearly full. A standby must never keep out a device that has no relay.
    pub fn in_the_way(&self, cx: &Context, sessions: usize) -> Option<SessionId> {
        let is_nearly_full = sessions > cx.limits.sessions - cx.limits.sessions / 8;
        self.open.last().filter(|_| is_nearly_full).map(|(id, _)| *id)
    }

    /// Tells devices when a node of their relay has just fallen silent.
    pub fn warn(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        let unheard =
            cx.peers.iter().filter(|(_, peer)| peer.is_up && peer.unheard_for(cx.now()) > UNHEARD_AFTER);
        let unheard: RelaySet = unheard.map(|(node, _)| node.relay).collect();
        let earlier = std::mem::replace(&mut self.unheard, unheard);
        // Where more than one thing is amiss, load is the likelier cause, and a crowd that moved at once would add to it.
        let is_sound =
            |(node, peer): (NodeId, &Peer)| unheard.contains(node.relay) || peer.is_up && !peer.is_busy();
        let is_alone = unheard.len() == 1 && cx.health.is_ready() && cx.peers.iter().all(is_sound);
        if let Some(relay) = unheard.iter().find(|relay| is_alone && !earlier.contains(*relay)) {
            let message = encode(&ToDevice::Unheard).into();
            for (id, _) in self.open.iter().filter(|(_, in_use)| **in_use == relay) {
                sessions.push(cx, *id, Pace::Now, &message, usize::MAX);
            }
        }
    }
}
