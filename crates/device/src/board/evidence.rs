//! What shows that a record counts although its author has since lost the right to write.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::log::Heads;
use tessellate_wire::record::Fence;
use tessellate_wire::{Hash, RelayId, RelaySet};

use crate::cursor::{Cursor, Place, Relation};

/// Signatures are checked before anything is put here.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Evidence {
    fences: Vec<(RelayId, Fence)>,
    /// Digests of records with receipts from enough relays.
    proved: BTreeSet<Hash>,
}

impl Evidence {
    pub fn add_fence(&mut self, relay: RelayId, fence: Fence) {
        if !self.fences.iter().any(|known| (known.0, &known.1) == (relay, &fence)) {
            self.fences.push((relay, fence));
        }
    }

    pub fn add_proved(&mut self, digests: impl IntoIterator<Item = Hash>) {
        self.proved.extend(digests);
    }

    pub fn absorb(&mut self, other: Evidence) {
        other.fences.into_iter().for_each(|(relay, fence)| self.add_fence(relay, fence));
        self.add_proved(other.proved);
    }

    /// Whether two relays held the record before they knew of the epoch `lost_in`, or signed for it.
    pub fn vouches_for(&self, cursor: &Cursor, digest: &Hash, places: &[Place], lost_in: u64) -> bool {
        let is_under = |heads: &Heads, &(log, position): &Place| {
            heads.iter().any(|&(name, head)| {
                // A chain hash names a prefix under any name. Once it is forgotten, only the name is left.
                let relation = cursor.relation(log, head);
                position <= head.position
                    && (relation == Relation::Read || (relation == Relation::Confirmed && name == log))
            })
        };
        let fences = self.fences.iter().filter(|(_, fence)| {
            fence.epoch <= lost_in && places.iter().any(|place| is_under(&fence.heads, place))
        });
        self.proved.contains(digest)
            || fences.map(|(relay, _)| *relay).collect::<RelaySet>().len() >= SAVED_RELAYS
    }

    /// Drops the fences that can only matter to records which are read and judged already.
    pub fn prune(&mut self, read: &Cursor, unjudged: &[Place]) {
        self.fences.retain(|(_, fence)| {
            fence.heads.iter().any(|&(log, head)| {
                !read.is_confirmed((log, head.position))
                    || unjudged.iter().any(|place| place.0 == log && place.1 <= head.position)
            })
        });
    }

    pub fn includes(&self, other: &Evidence) -> bool {
        other.fences.iter().all(|fence| self.fences.contains(fence)) && other.proved.is_subset(&self.proved)
    }
}
