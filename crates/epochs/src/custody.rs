//! What a disk holds of shards that are moving between a relay's nodes.
//!
//! A node that gives up shards is their *keeper* until the new owner, the *heir*, has all that it knew of them. An
//! heir that has copied its keeper's votes stands where a rebooted node does: it answers other relays' recoveries,
//! and votes once three have answered its own. So any number of relays may move a shard at once.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessellate_wire::epoch::{Announced, Incarnation, OnceWhole};
use tessellate_wire::peer::Bequest;
use tessellate_wire::{Federation, NodeId, RelayId, Shards};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Custody {
    kept: Vec<Kept>,
    /// Owned shards that are intact until the node turns out to have had another disk, as when their keeper's votes are copied.
    #[serde(with = "tessellate_wire::shards::as_ranges")]
    pub inherited: Shards,
    /// Owned shards that were intact until another node of this relay announced itself for them, as an heir does that
    /// has the map sooner. The two disks together still have every vote.
    pub contested: Vec<Contested>,
    /// What this disk has announced since it was last whole.
    attempts: Vec<Announced>,
    /// The latest of this node's lives whose votes the disk may lack. A keeper's votes from before it are out of date.
    forgotten: Incarnation,
    /// Unlike the rest, it outlasts any moves, and serves only for [gathering](super::gathering). It has a row of its own.
    #[serde(skip)]
    pub once_whole: Vec<OnceWhole>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Kept {
    pub shards: Shards,
    /// The version of the last map in which this node was known to own them.
    pub owned_in: u64,
    /// The life in which it last voted for them. `None` if the disk may lack some of the relay's votes.
    pub votes: Option<Incarnation>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Contested {
    pub shards: Shards,
    /// The other node's number.
    pub by: u16,
    /// This node's life until then.
    pub life: Incarnation,
}

impl Custody {
    pub fn keep(&mut self, kept: Kept) {
        self.let_go(&kept.shards);
        self.kept.push(kept);
    }

    pub fn let_go(&mut self, shards: &Shards) {
        self.kept.iter_mut().for_each(|kept| kept.shards = &kept.shards - shards);
        self.kept.retain(|kept| !kept.shards.is_empty());
    }

    pub fn kept_shards(&self) -> Shards {
        self.kept.iter().map(|kept| &kept.shards).collect()
    }

    pub fn keeps(&self, shard: u16) -> bool {
        self.kept.iter().any(|kept| kept.shards.contains(&shard))
    }

    /// Where the kept range that includes this shard ends.
    pub fn kept_end(&self, shard: u16) -> Option<u16> {
        let kept = self.kept.iter().find(|kept| kept.shards.contains(&shard))?;
        kept.shards.range_from(shard).map(|range| range.end)
    }

    /// What each heir is offered. It gets all at once, since it may need every part before it can release one.
    pub fn bequests(&self, federation: &Federation, relay: RelayId) -> Vec<(NodeId, Bequest)> {
        let operator = federation.operator(relay);
        let all_kept = self.kept_shards();
        let heirs = operator.nodes.iter().filter(|heir| heir.shards.overlaps(&all_kept));
        let bequests = heirs.map(|heir| {
            let mut votes: BTreeMap<Incarnation, Vec<Shards>> = BTreeMap::new();
            for kept in &self.kept {
                for tenure in operator.tenures_of(&(&kept.shards & &heir.shards)) {
                    // Otherwise a third node has owned them in between, and may have voted.
                    if let Some(life) = kept.votes.filter(|_| tenure.former_since <= kept.owned_in) {
                        votes.entry(life).or_default().push(tenure.shards);
                    }
                }
            }
            let votes = votes.iter().map(|(life, parts)| (Shards::from_iter(parts), *life)).collect();
            let bequest =
                Bequest { shards: &all_kept & &heir.shards, map_version: operator.map_version, votes };
            (NodeId { relay, number: heir.number }, bequest)
        });
        bequests.collect()
    }

    pub fn may_inherit(&self, votes: Incarnation) -> bool {
        votes >= self.forgotten
    }

    pub fn note_attempt(&mut self, announced: Announced) {
        self.attempts.push(announced);
    }

    pub fn note_whole(&mut self) {
        self.inherited = Shards::default();
        self.contested.clear();
        self.attempts.clear();
    }

    /// Whether this node has announced that on another disk, and not before this disk's recovery began.
    pub fn is_from_another_disk(&self, announced: &Announced) -> bool {
        !self.attempts.contains(announced)
            && self.attempts.first().is_some_and(|first| {
                first.incarnation.node == announced.incarnation.node
                    && first.incarnation <= announced.incarnation
            })
    }

    /// The node may have cast votes in this life that the disk lacks.
    pub fn note_forgotten(&mut self, life: Incarnation) {
        self.forgotten = self.forgotten.max(life);
        self.inherited = Shards::default();
        self.contested.clear();
        self.once_whole.clear();
    }

    pub fn note_once_whole(&mut self, whole: OnceWhole) {
        self.forget_once_whole(&whole.shards);
        self.once_whole.extend(Some(whole).filter(|whole| !whole.shards.is_empty()));
    }

    pub fn vouched_shards(&self) -> Shards {
        self.once_whole.iter().filter(|whole| whole.is_vouched).map(|whole| &whole.shards).collect()
    }

    pub fn forget_once_whole(&mut self, shards: &Shards) {
        self.once_whole.iter_mut().for_each(|whole| whole.shards = &whole.shards - shards);
        self.once_whole.retain(|whole| !whole.shards.is_empty());
    }

    pub fn disown_kept_votes(&mut self) {
        self.kept.iter_mut().for_each(|kept| kept.votes = None);
    }
}
