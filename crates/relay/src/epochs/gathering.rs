//! Getting back the votes of shards that have moved again before their handover ended.
//!
//! No one keeper then has them all. If other relays cannot supply them either, the owner follows the shards'
//! [trail](super::trail) back to a disk that was whole, and merges that with the disk of every owner since.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_wire::epoch::{EpochPeerMessage, Past};
use tessellate_wire::{NodeId, Shards};

use super::trail::traceable;
use super::{Epochs, Host};

/// By the nodes' numbers, and under the present map alone.
#[derive(Default)]
pub struct Gathering {
    keepers: BTreeSet<u16>,
    pasts: BTreeMap<u16, Past>,
    /// The shards whose votes have been copied since the node told its past.
    merged: BTreeMap<u16, Shards>,
}

impl Gathering {
    pub fn wants(&mut self, keeper: NodeId, shards: &Shards) -> bool {
        self.keepers.insert(keeper.number);
        self.merged.get(&keeper.number).is_some_and(|merged| !merged.covers(shards))
    }

    pub fn note_merged(&mut self, keeper: NodeId, shards: Shards) {
        self.merged.insert(keeper.number, shards);
    }
}

impl Epochs {
    /// Call it at every tick. Returns the gathered shards of which the disk now has the records too.
    pub fn gather_votes(&mut self, host: &mut impl Host) -> Shards {
        if self.sweep.is_stalled(host.clock().now) {
            self.follow_trail(host);
        }
        self.memory.take_gathered(host)
    }

    /// The disk has all the records that this keeper has.
    pub fn note_records_of(&mut self, host: &mut impl Host, keeper: NodeId) {
        self.memory.note_records_of(host, keeper.number);
    }

    pub(super) fn handle_past(&mut self, host: &impl Host, from: NodeId, past: Past) {
        if past.map_version == host.federation().operator(from.relay).map_version
            && self.gathering.pasts.get(&from.number) != Some(&past)
        {
            self.gathering.pasts.insert(from.number, past);
            self.gathering.merged.insert(from.number, Shards::default());
            self.inheriting.retain(|keeper, inheriting| *keeper != from || inheriting.votes.is_some());
        }
    }

    fn follow_trail(&mut self, host: &mut impl Host) {
        let (id, federation, lacking) = (host.id(), host.federation().clone(), self.memory.lacking());
        let operator = federation.operator(id.relay);
        let mut tenures = operator.tenures_of(&lacking);
        tenures.retain(|tenure| tenure.since > 0);
        if tenures.is_empty() {
            return;
        }
        let Gathering { pasts, merged, keepers } = &mut self.gathering;
        pasts.insert(id.number, self.memory.past(&lacking));
        // A node that the map has dropped runs for as long as it keeps shards.
        let former = pasts.values().flat_map(|past| &past.tenures).map(|(owner, _)| *owner);
        let numbers =
            operator.nodes.iter().map(|node| node.number).chain(former).chain(keepers.iter().copied());
        for number in BTreeSet::from_iter(numbers.filter(|number| *number != id.number)) {
            host.send(NodeId { number, ..id }, EpochPeerMessage::AskPast(lacking.clone()));
        }
        let mut found = &traceable(pasts, id.number, tenures) & &self.memory.unrivalled(pasts);
        merged.iter().for_each(|(keeper, merged)| found = &found - &(&pasts[keeper].kept - merged));
        if !found.is_empty() {
            let keepers =
                pasts.iter().filter(|(_, past)| past.kept.overlaps(&found)).map(|(number, _)| *number);
            self.memory.note_gathered(host, &found, keepers);
        }
    }
}
