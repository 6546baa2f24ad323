//! Recovering every group in the background, in order of id.
//!
//! Peers send pages of fingerprints. A group on which three of them agree with this disk has nothing to
//! merge, so after a mere reboot the sweep touches almost no group.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessellate_wire::epoch::{Footing, Subject};
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::{GroupId, NodeId, RelayId, Time};

use super::Host;
use super::acceptor_row::AcceptorRow;
use super::memory::Memory;
use super::timers::{ASK_AGAIN_AFTER, LINGER, RECOVERY_STALLS};

/// Groups that are being merged at once, and how many of them start in one turn of the node.
const WINDOW_GROUPS: usize = 1024;
const TURN_GROUPS: usize = 64;

pub struct Page {
    pub peer: NodeId,
    pub footing: Footing,
    pub through: GroupId,
    pub groups: Vec<(GroupId, u128)>,
}

#[derive(Default)]
pub struct Sweep {
    attempt: Option<u64>,
    from: Option<GroupId>,
    has_quorum: bool,
    pages: BTreeMap<RelayId, Page>,
    /// Those of relays that are not intact. See [`super::gathering`].
    gathered: BTreeMap<RelayId, Page>,
    asked_at: Option<Time>,
    /// Since when it has lacked three pages.
    short_since: Option<Time>,
    /// The end of the stretch being merged, once three pages cover it.
    through: Option<GroupId>,
    differing: BTreeSet<GroupId>,
    merging: BTreeMap<GroupId, Time>,
    wake_at: Option<Time>,
}

impl Sweep {
    pub fn new(host: &impl Host, memory: &Memory) -> Sweep {
        let wake_at = memory.unswept().map(|_| host.clock().now);
        Sweep {
            attempt: memory.attempt(),
            from: memory.unswept(),
            wake_at,
            short_since: wake_at,
            ..Sweep::default()
        }
    }

    /// Starts afresh after a new incarnation, a new shard map or a finished stretch.
    pub fn follow(&mut self, host: &impl Host, memory: &Memory) {
        if (self.attempt, self.from) != (memory.attempt(), memory.unswept()) {
            let has_quorum = self.has_quorum && self.attempt == memory.attempt();
            *self = Sweep { has_quorum, ..Sweep::new(host, memory) };
        }
    }

    pub fn has_quorum(&self) -> bool {
        self.has_quorum
    }

    pub fn is_stalled(&self, now: Time) -> bool {
        self.short_since.is_some_and(|since| now - since >= RECOVERY_STALLS)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.wake_at
    }

    pub fn handle_page(&mut self, host: &impl Host, memory: &Memory, from: GroupId, page: Page) {
        self.follow(host, memory);
        if self.from == Some(from) && from <= page.through && self.through.is_none() {
            let pages = if page.footing == Footing::Intact { &mut self.pages } else { &mut self.gathered };
            pages.insert(page.peer.relay, page);
            self.gathered.retain(|relay, _| !self.pages.contains_key(relay));
            self.wake_at = Some(host.clock().now);
        }
    }

    pub fn handle_recovered(&mut self, group: GroupId, now: Time) {
        if self.merging.remove(&group).is_some() {
            self.wake_at = Some(now);
        }
    }

    /// Returns the groups to merge now.
    pub fn step(&mut self, host: &mut impl Host, memory: &mut Memory) -> Vec<GroupId> {
        let now = host.clock().now;
        let Some(from) = self.from.filter(|_| self.wake_at.is_some_and(|at| at <= now)) else {
            return Vec::new();
        };
        if self.through.is_none() {
            self.collect_pages(host, memory, from);
        }
        let Some(through) = self.through else { return Vec::new() };
        self.merging.retain(|group, _| memory.owns(*group));
        if self.differing.is_empty() && self.merging.is_empty() {
            memory.note_swept(host, through);
            self.follow(host, memory);
            return Vec::new();
        }
        let room = TURN_GROUPS.min(WINDOW_GROUPS - self.merging.len());
        self.merging
            .extend(std::iter::from_fn(|| self.differing.pop_first()).take(room).map(|group| (group, now)));
        let has_more = !self.differing.is_empty() && self.merging.len() < WINDOW_GROUPS;
        self.wake_at = Some(now + if has_more { Duration::from_millis(1) } else { ASK_AGAIN_AFTER });
        let due = self.merging.iter_mut().filter(|(_, at)| **at <= now);
        due.map(|(group, at)| {
            // Before it would be dropped from memory.
            *at = now + LINGER / 2;
            *group
        })
        .collect()
    }

    fn collect_pages(&mut self, host: &mut impl Host, memory: &Memory, from: GroupId) {
        let (now, patience) = (host.clock().now, ASK_AGAIN_AFTER + host.own_lag());
        let is_late = self.asked_at.is_none_or(|at| now >= at + patience);
        let unheard = host.id().relay.others().filter(|relay| !self.pages.contains_key(relay));
        let unheard: Vec<NodeId> =
            unheard.map(|relay| host.federation().owner(relay, from.shard())).collect();
        self.has_quorum |= self.pages.len() >= MAJORITY;
        self.short_since.take_if(|_| self.pages.len() >= MAJORITY);
        // With a fourth page, one relay cannot slow the sweep by sending short ones.
        let is_all =
            self.pages.len() == RELAYS - 1 || unheard.iter().all(|peer| host.round_trip(*peer).is_none());
        if self.pages.len() >= MAJORITY && (is_late || is_all) {
            let mut pages: Vec<_> = std::mem::take(&mut self.pages).into_values().collect();
            pages.sort_by_key(|page| std::cmp::Reverse(page.through));
            pages.truncate(MAJORITY);
            return self.compare(host, memory, from, pages[0].through, pages);
        }
        let all = self.pages.values().chain(self.gathered.values()).map(|page| (page.peer, page.footing));
        if let Some(through) = memory.recovers_through(from, &Vec::from_iter(all))
            && self.pages.len() < MAJORITY
        {
            (self.has_quorum, self.short_since) = (true, None);
            self.pages.append(&mut self.gathered);
            let pages = std::mem::take(&mut self.pages).into_values().collect();
            return self.compare(host, memory, from, through, pages);
        }
        if is_late {
            self.asked_at = Some(now);
            unheard.into_iter().for_each(|peer| memory.ask(host, peer, Subject::From(from)));
        }
        self.wake_at = self.asked_at.map(|at| at + patience);
    }

    /// It covers no more than the shortest page does.
    fn compare(
        &mut self,
        host: &mut impl Host,
        memory: &Memory,
        from: GroupId,
        last: GroupId,
        pages: Vec<Page>,
    ) {
        let through = pages.iter().map(|page| page.through).fold(last, GroupId::min);
        let listed: BTreeSet<(GroupId, u128)> = pages.into_iter().flat_map(|page| page.groups).collect();
        for (group, fingerprint) in listed {
            if (from..=through).contains(&group) && memory.owns(group) {
                let row = AcceptorRow::read(host.store(), group);
                if row.acceptor.fingerprint() != fingerprint && !memory.has_recovered(group, &row) {
                    self.differing.insert(group);
                }
            }
        }
        self.through = Some(through);
    }
}
