//! What a disk holds of shards that are moving between a relay's nodes.
//!
//! A node that gives up shards is their *keeper* until the new owner, the *heir*, has all that it knew of them. An
//! heir that has copied its keeper's votes stands where a rebooted node does: it answers other relays' recoveries,
//! and votes once three have answered its own. So any number of relays may move a shard at once.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tessellate_wire::epoch::{Announced, Incarnation};
use tessellate_wire::ids::{common_shards, runs};
use tessellate_wire::peer::Bequest;
use tessellate_wire::{Federation, NodeId, RelayId};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Custody {
    kept: Vec<Kept>,
    /// Owned shards that are intact besides [`super::memory::Memory`]'s one range, as when their keeper's votes are copied.
    pub inherited: Vec<Range<u16>>,
    /// Owned shards that were intact until another node of this relay announced itself for them, as an heir does that
    /// has the map sooner. The two disks together still have every vote.
    pub contested: Vec<Contested>,
    /// What this disk has announced since it was last whole.
    attempts: Vec<Announced>,
    /// The latest of this node's lives whose votes the disk may lack. A keeper's votes from before it are out of date.
    forgotten: Incarnation,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Kept {
    pub shards: Range<u16>,
    /// The version of the last map in which this node was known to own them.
    pub owned_in: u64,
    /// The life in which it last voted for them. `None` if the disk may lack some of the relay's votes.
    pub votes: Option<Incarnation>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Contested {
    pub shards: Range<u16>,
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

    pub fn let_go(&mut self, shards: &Range<u16>) {
        let rest = |kept: &Kept| {
            let parts = runs(|shard| kept.shards.contains(&shard) && !shards.contains(&shard));
            parts.into_iter().map(|shards| Kept { shards, ..*kept }).collect::<Vec<_>>()
        };
        self.kept = self.kept.iter().flat_map(rest).collect();
    }

    pub fn kept_shards(&self) -> Vec<Range<u16>> {
        self.kept.iter().map(|kept| kept.shards.clone()).collect()
    }

    pub fn keeps(&self, shard: u16) -> bool {
        self.kept.iter().any(|kept| kept.shards.contains(&shard))
    }

    /// Where the kept votes that include this shard's end.
    pub fn kept_votes_end(&self, shard: u16) -> Option<u16> {
        let kept = self.kept.iter().find(|kept| kept.shards.contains(&shard))?;
        kept.votes.map(|_| kept.shards.end)
    }

    /// What each heir is offered. It gets all at once, since it may need every part before it can release one.
    pub fn bequests(&self, federation: &Federation, relay: RelayId) -> Vec<(NodeId, Bequest)> {
        let operator = federation.operator(relay);
        let bequests = operator.nodes.iter().filter_map(|heir| {
            let parts = self.kept.iter().map(|kept| (kept, common_shards(&kept.shards, &heir.shards)));
            let parts = parts.filter(|(_, shards)| !shards.is_empty());
            let all = parts.clone().map(|(_, shards)| shards);
            let shards = all.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end))?;
            let votes = parts.flat_map(|(kept, shards)| {
                // Otherwise a third node has owned them in between, and may have voted.
                let direct = operator.tenures_of(&shards).into_iter();
                let direct = direct.filter(|tenure| tenure.former_since <= kept.owned_in);
                direct.filter_map(|tenure| Some((tenure.shards, kept.votes?)))
            });
            let bequest = Bequest { shards, map_version: operator.map_version, votes: votes.collect() };
            Some((NodeId { relay, number: heir.number }, bequest))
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
        self.inherited.clear();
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
        self.inherited.clear();
        self.contested.clear();
    }

    pub fn disown_kept_votes(&mut self) {
        self.kept.iter_mut().for_each(|kept| kept.votes = None);
    }
}
