//! Copying a [keeper's](super::custody) promises and votes, a page of groups at a time.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use tessellate_wire::epoch::{EpochPeerMessage, Findings, Footing, Incarnation, Subject};
use tessellate_wire::peer::Bequest;
use tessellate_wire::{Federation, GroupId, NodeId, Shards, Time};

use super::acceptor_row::AcceptorRow;
use super::custody::Custody;
use super::memory::{Memory, first_id, id_after};
use super::timers::ASK_AGAIN_AFTER;
use super::{Epochs, Host};

/// Groups that are being copied at once.
const WINDOW_GROUPS: usize = 256;

/// It is not stored. After a restart, the groups that were copied have the keeper's fingerprints and are passed over.
pub struct Inheriting {
    pub shards: Shards,
    /// `None` if they are only being [gathered](super::gathering).
    votes: Option<Incarnation>,
    keeper: NodeId,
    /// `None` once every page has been copied.
    from: Option<GroupId>,
    /// The end of the page in hand.
    through: Option<GroupId>,
    differing: BTreeSet<GroupId>,
    asked: BTreeSet<GroupId>,
    /// When a question was last answered or repeated.
    active_at: Option<Time>,
}

impl Epochs {
    pub fn custody(&self) -> &Custody {
        &self.memory.custody
    }

    /// Whether this start gave the node shards that its disk was not following.
    pub fn has_gained_shards(&self) -> bool {
        self.memory.has_gained
    }

    /// The operator says that this disk has the relay's last votes for these shards. Returns those for which that can be so.
    pub fn vouch(&mut self, host: &mut impl Host, shards: &Shards) -> Shards {
        self.memory.vouch(host, shards)
    }

    /// Each offer takes the copying a step further, so it rests while the keeper is away.
    pub fn handle_bequest(&mut self, host: &mut impl Host, keeper: NodeId, bequest: &Bequest) {
        let earlier = self.inheriting.remove(&keeper);
        let mut offered = bequest.votes.iter();
        let whole = offered.find(|(shards, votes)| self.memory.wants_inheritance(shards, *votes));
        let is_gathering = self.memory.gathering.as_mut().is_some_and(|it| it.lacks(keeper, &bequest.shards));
        let (shards, votes) = match whole {
            Some((shards, votes)) => (shards, Some(*votes)),
            None if is_gathering => (&bequest.shards, None),
            None => return,
        };
        let earlier = earlier.filter(|earlier| earlier.shards == *shards && earlier.votes == votes);
        let mut inheriting = earlier.unwrap_or_else(|| Inheriting::new(keeper, shards.clone(), votes));
        if inheriting.from.is_none() {
            return match (votes, &mut self.memory.gathering) {
                (Some(_), _) => self.memory.note_inherited(host, inheriting.shards),
                (None, gathering) => {
                    gathering.iter_mut().for_each(|it| it.note_copied(keeper, shards.clone()))
                }
            };
        }
        inheriting.prompt(host);
        self.inheriting.insert(keeper, inheriting);
    }

    /// Once a recovery has stalled, see [`Memory::gather`].
    pub fn gather(&mut self, host: &mut impl Host, has_records_of: impl Fn(NodeId) -> bool) -> Shards {
        if self.memory.gathering.is_none() && !self.sweep.is_stalled(host.clock().now) {
            return Shards::default();
        }
        self.memory.gather(host, has_records_of)
    }

    /// Whether this disk answers for the group, as its owner or its keeper.
    pub fn holds(&self, group: GroupId) -> bool {
        self.memory.owns(group) || self.memory.custody.keeps(group.shard().0)
    }

    /// The shards that this start has brought to the disk, and that another node has owned.
    pub fn arrived_shards(&self, federation: &Federation) -> Shards {
        self.memory.arrived_shards(federation)
    }

    pub fn keep_leftovers(&mut self, host: &mut impl Host, shards: Shards) {
        self.memory.keep_leftovers(host, shards);
    }

    /// Returns whether that releases the shards.
    pub fn handle_inherited(&mut self, host: &mut impl Host, heir: NodeId, bequest: &Bequest) -> bool {
        let offered = self.memory.custody.bequests(host.federation(), host.id().relay);
        let is_offered = offered.iter().any(|(to, offered)| *to == heir && offered == bequest);
        is_offered.then(|| self.memory.note_handed_over(host, &bequest.shards)).is_some()
    }

    pub(super) fn handle_kept(&mut self, host: &mut impl Host, keeper: NodeId, findings: Findings) {
        match (findings, self.inheriting.get_mut(&keeper)) {
            (Findings::Page { from, through, groups }, Some(inheriting)) => {
                inheriting.handle_page(host, &self.memory, from..=through, groups)
            }
            (Findings::Group { group, state, values }, Some(inheriting))
                if inheriting.asked.contains(&group) =>
            {
                self.visit(host, group, |group| group.handle_report(keeper, Footing::Intact, state, values))
            }
            _ => {}
        }
    }
}

impl Inheriting {
    fn new(keeper: NodeId, shards: Shards, votes: Option<Incarnation>) -> Inheriting {
        let (from, differing, asked) = (shards.first().map(first_id), BTreeSet::new(), BTreeSet::new());
        Inheriting { shards, votes, keeper, from, through: None, differing, asked, active_at: None }
    }

    /// Asks for whatever is outstanding, unless answers are still coming.
    fn prompt(&mut self, host: &mut impl Host) {
        let now = host.clock().now;
        if self.active_at.is_some_and(|at| now < at + ASK_AGAIN_AFTER + host.own_lag()) {
            return;
        }
        self.active_at = Some(now);
        let page = self.from.filter(|_| self.through.is_none()).map(Subject::From);
        for subject in page.into_iter().chain(self.asked.iter().copied().map(Subject::Group)) {
            host.send(self.keeper, EpochPeerMessage::AskKept(subject));
        }
    }

    fn handle_page(
        &mut self,
        host: &mut impl Host,
        memory: &Memory,
        span: RangeInclusive<GroupId>,
        groups: Vec<(GroupId, u128)>,
    ) {
        if self.from != Some(*span.start()) || self.through.is_some() {
            return;
        }
        for (group, fingerprint) in groups.into_iter().filter(|(id, _)| self.shards.contains(&id.shard().0)) {
            let row = AcceptorRow::read(host.store(), group);
            if row.acceptor.fingerprint() != fingerprint && !memory.has_recovered(group, &row) {
                self.differing.insert(group);
            }
        }
        self.through = Some(*span.end());
        self.go_on(host);
    }

    pub fn handle_merged(&mut self, host: &mut impl Host, group: GroupId) {
        if self.asked.remove(&group) {
            self.go_on(host);
        }
    }

    fn go_on(&mut self, host: &mut impl Host) {
        self.active_at = Some(host.clock().now);
        while self.asked.len() < WINDOW_GROUPS
            && let Some(group) = self.differing.pop_first()
        {
            self.asked.insert(group);
            host.send(self.keeper, EpochPeerMessage::AskKept(Subject::Group(group)));
        }
        if let Some(through) = self.through.take_if(|_| self.asked.is_empty()) {
            self.from = id_after(through, &self.shards);
            self.active_at = None;
            self.prompt(host);
        }
    }
}
