//! Blobs that peers list and do not supply, as when their buckets fail.

use std::collections::BTreeMap;

use tessellate_wire::{Map, NodeId, Time, Topic};

use crate::owner::timers::{LONGEST_WITHHOLDING, WITHHOLDING_REMEMBERED_FOR};

/// For each peer, its first and its last answer without the blob.
#[derive(Default)]
pub struct Withheld(Map<Topic, BTreeMap<NodeId, [Time; 2]>>);

impl Withheld {
    /// Returns whether the peer has withheld it for long, and no other has been asked. It is then that relay's
    /// trouble alone.
    pub fn note(&mut self, topic: Topic, peer: NodeId, now: Time) -> bool {
        let peers = self.0.entry(topic).or_default();
        let [first, last] = peers.entry(peer).or_insert([now; 2]);
        *last = now;
        now - *first >= LONGEST_WITHHOLDING && peers.len() == 1
    }

    pub fn note_supplied(&mut self, topic: &Topic) {
        self.0.remove(topic);
    }

    pub fn is_by_keeper(&self, topic: &Topic, heir: NodeId) -> bool {
        self.0.get(topic).is_some_and(|peers| peers.keys().any(|peer| peer.relay == heir.relay))
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, peers| {
            peers.retain(|_, [_, last]| now - *last < WITHHOLDING_REMEMBERED_FOR);
            !peers.is_empty()
        });
    }
}
