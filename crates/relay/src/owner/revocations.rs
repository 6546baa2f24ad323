//! Keeping records from overtaking a removal on their way between relays.
//!
//! Records travel with the last revocation that their sender knew, and a relay stores none of them until it holds
//! that epoch. So whatever it serves or passes on, by any path, came with no newer revocation than it enforces.
//! A relay that claims a false epoch holds up only what it sends itself.

use tessellate_storage::Store;
use tessellate_wire::{NodeId, Topic};

use super::Owner;

impl<S: Store> Owner<S> {
    /// What to send with the topic's records. Zero for topics that hold nothing sealed.
    pub(super) fn last_revocation(&mut self, topic: &Topic) -> u64 {
        let (Topic::Board(group) | Topic::Blob(group, _)) = *topic else { return 0 };
        let standing = match self.topics.get(&Topic::Board(group)) {
            Some(board) => board.standing,
            None => self.with_epochs(|epochs, host| epochs.standing(host, group)),
        };
        standing.map_or(0, |standing| standing.last_revocation)
    }

    /// Whether records that a peer sent with `revoked` must wait. If so, the peer is asked for its epochs.
    pub(super) fn awaits_revocation(&mut self, peer: NodeId, topic: &Topic, revoked: u64) -> bool {
        let is_behind = revoked > 0 && self.last_revocation(topic) < revoked;
        if let Some(group) = topic.group().filter(|_| is_behind) {
            // This learns nothing at once, so no log grows under the caller.
            self.with_epochs(|epochs, host| epochs.expect_soon(host, group, peer, revoked));
        }
        is_behind
    }
}
