//! The check on a vouch, in a recovery that three intact relays cannot answer: hearing every disk of all five.
//!
//! An owner that lacks its relay's votes copies those of every other node in its map. It still cannot prove that none
//! was lost, so what it reports never counts towards a majority, but only beside reports of all the other relays.
//! A chosen value has votes at three relays, and so is missed only if all three have lost them.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_wire::epoch::{EpochPeerMessage, Footing, Past};
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::{NodeId, Shards, Time};

use super::Host;
use super::timers::RECOVERY_STALLS;

/// It is not stored, and holds for one life of the node under one map.
#[derive(Debug, Default)]
pub struct Gathering {
    pasts: BTreeMap<u16, Past>,
    /// By the number of each keeper that has made an offer: the shards whose votes are here.
    copied: BTreeMap<u16, Shards>,
    asked_at: Option<Time>,
    /// The shards that are gathered.
    pub footings: Vec<(Shards, Footing)>,
}

impl Gathering {
    pub fn note_past(&mut self, node: u16, past: Past) {
        self.pasts.insert(node, past);
    }

    pub fn lacks(&mut self, keeper: NodeId, shards: &Shards) -> bool {
        !self.copied.entry(keeper.number).or_default().covers(shards)
    }

    pub fn note_copied(&mut self, keeper: NodeId, shards: Shards) {
        self.copied.insert(keeper.number, shards);
    }

    /// It goes on asking, since an operator may yet vouch for one of them.
    pub fn ask_siblings(&mut self, host: &mut impl Host) {
        let (me, now) = (host.id(), host.clock().now);
        if self.asked_at.is_none_or(|at| now - at >= RECOVERY_STALLS) {
            self.asked_at = Some(now);
            for number in self.nodes(host).into_iter().filter(|number| *number != me.number) {
                host.send(NodeId { number, ..me }, EpochPeerMessage::AskPast);
            }
        }
    }

    /// `has_records_of` tells whether a keeper's records are here.
    pub fn review(&mut self, host: &impl Host, wanted: &Shards, has_records_of: impl Fn(NodeId) -> bool) {
        let is_gathered = |number: u16| {
            let Some(kept) = self.pasts.get(&number).map(|past| &past.kept & wanted) else { return false };
            kept.is_empty()
                || self.copied.get(&number).is_some_and(|copied| copied.covers(&kept))
                    && has_records_of(NodeId { number, ..host.id() })
        };
        if !self.nodes(host).into_iter().all(is_gathered) {
            return self.footings.clear();
        }
        let whole = self.pasts.values().flat_map(|past| &past.whole);
        let vouched: Shards = whole.filter(|whole| whole.is_vouched).map(|whole| &whole.shards).collect();
        self.footings = vec![(wanted & &vouched, Footing::Vouched), (wanted - &vouched, Footing::Lost)];
    }

    /// Those of the map, and the keepers that it has dropped.
    fn nodes(&self, host: &impl Host) -> BTreeSet<u16> {
        let listed = host.federation().operator(host.id().relay).nodes.iter().map(|node| node.number);
        listed.chain(self.copied.keys().copied()).collect()
    }
}

/// Whether reports on these footings end a recovery. A loss may leave no trace, so it takes three relays that answer
/// for all their votes. The other two only add what a wrong vouch lacks.
pub fn suffice(footings: &[Footing]) -> bool {
    footings.len() == RELAYS
        && footings.iter().filter(|footing| **footing != Footing::Lost).count() >= MAJORITY
}
