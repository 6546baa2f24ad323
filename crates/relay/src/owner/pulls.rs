//! Copying from a peer what it holds and this node lacks. Topics that someone waits for go first.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tessellate_storage::Store;
use tessellate_wire::log::{Head, Heads, LogId};
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::repair::{Holding, RepairMessage, TopicPage};
use tessellate_wire::{Hash, Map, NodeId, Set, Time, Topic};

use super::Owner;
use super::absorb::NewLogs;
use super::follower::Source;
use super::topics::hash_at;

const TOPICS_PER_PULL: usize = 256;
const PULLS_PER_PEER: usize = 8;
/// Listed topics compared with this node's in one turn, so that live work never waits long.
const CHECKS_PER_TURN: usize = 128;
const PULL_TIMEOUT: Duration = Duration::from_secs(4);
const ASK_EPOCHS_EVERY: Duration = Duration::from_secs(1);
const MAX_URGENT: usize = 65_536;

#[derive(Default)]
pub struct Pulls {
    /// For each peer, the topics wanted from it at once, in order, with the most that it has claimed.
    urgent: BTreeMap<NodeId, (VecDeque<Topic>, Map<Topic, Holding>)>,
    in_flight: BTreeMap<u64, Pull>,
    /// A topic is pulled from one peer at a time.
    busy: Set<Topic>,
    /// Pulls may start without anything else arriving first.
    pub has_work: bool,
    rotation: usize,
    pub new_logs: NewLogs,
}

struct Pull {
    peer: NodeId,
    is_urgent: bool,
    holdings: Vec<Holding>,
    /// This node's heads when it asked.
    had: Map<Topic, Heads>,
    sent_at: Time,
}

impl Pulls {
    pub fn has_backlog_in_flight(&self, peer: NodeId) -> bool {
        self.in_flight.values().any(|pull| pull.peer == peer && !pull.is_urgent)
    }

    fn has_room(&self, peer: NodeId, is_urgent: bool) -> bool {
        let same = self.in_flight.values().filter(|pull| pull.peer == peer && pull.is_urgent == is_urgent);
        same.count() < PULLS_PER_PEER
    }

    fn pop_urgent(&mut self, peer: NodeId) -> Option<Holding> {
        let (order, holdings) = self.urgent.get_mut(&peer)?;
        holdings.remove(&order.pop_front()?)
    }

    fn push_urgent(&mut self, peer: NodeId, holding: Holding) {
        let (order, holdings) = self.urgent.entry(peer).or_default();
        if let Some(known) = holdings.get_mut(&holding.topic) {
            for (log, head) in holding.heads {
                match known.heads.iter_mut().find(|(known, _)| *known == log) {
                    Some((_, known)) if known.position < head.position => *known = head,
                    Some(_) => {}
                    None => known.heads.push((log, head)),
                }
            }
        } else if order.len() < MAX_URGENT {
            order.push_back(holding.topic);
            holdings.insert(holding.topic, holding);
        }
    }
}

impl<S: Store> Owner<S> {
    /// A head whose hash is [`Hash::ZERO`] claims only its position.
    pub(super) fn want_now(&mut self, peer: NodeId, holding: Holding) {
        self.asks_for_epochs(peer, &holding);
        if self.lacks(&holding) {
            self.repair.pulls.push_urgent(peer, holding);
            self.repair.pulls.has_work = true;
        }
    }

    pub(super) fn start_pulls(&mut self) {
        if !std::mem::take(&mut self.repair.pulls.has_work) || self.is_disk_nearly_full {
            return;
        }
        let is_up = |peer: &NodeId| self.cx.peers.round_trip(*peer).is_some();
        let mut peers: Vec<NodeId> = self.repair.sources.keys().copied().filter(is_up).collect();
        // Taking turns stops a slow or lying peer from keeping a topic to itself.
        self.repair.pulls.rotation += 1;
        let first = self.repair.pulls.rotation % peers.len().max(1);
        peers.rotate_left(first);
        for is_urgent in [true, false] {
            for &peer in &peers {
                if self.repair.pulls.has_room(peer, is_urgent) && (is_urgent || !self.is_disk_behind) {
                    self.start_pull(peer, is_urgent);
                }
            }
        }
    }

    pub(super) fn handle_pulled(&mut self, from: NodeId, id: u64, pages: Vec<TopicPage>) {
        if self.repair.pulls.in_flight.get(&id).is_none_or(|pull| pull.peer != from) {
            return;
        }
        let mut pull = self.repair.pulls.in_flight.remove(&id).expect("just found");
        let repaired = self.cx.counters.records_repaired;
        for page in pages {
            let topic = page.holding.topic;
            let Some(asked) = pull.holdings.iter_mut().find(|asked| asked.topic == topic) else { continue };
            let copied = self.cx.counters.records_copied;
            self.adopt_snapshots(topic, from.relay, &page);
            let had = pull.had.get(&topic).cloned().unwrap_or_default();
            let runs =
                page.runs.iter().filter(|run| run.records.is_well_formed() && !run.records.0.is_empty());
            let out_of_reach: Vec<_> = runs
                .filter(|run| !self.absorb_pulled(from.relay, &page, run, &had))
                .map(|run| run.log)
                .collect();
            self.cx.counters.records_repaired += self.cx.counters.records_copied - copied;
            // The peer's word on what it holds replaces the claim that led to the pull.
            *asked = page.holding;
            asked.heads.retain(|(log, _)| !out_of_reach.contains(log));
            self.retry_parked(topic);
        }
        // Urgent pulls go first, so one that brings nothing would keep its topics from every other peer.
        pull.is_urgent &= self.cx.counters.records_repaired > repaired;
        self.requeue(pull);
        self.follow_feeds();
    }

    pub(super) fn expire_pulls(&mut self) {
        let (now, peers) = (self.cx.now(), &self.cx.peers);
        let is_lost = |_: &u64, pull: &mut Pull| {
            now - pull.sent_at > PULL_TIMEOUT || peers.round_trip(pull.peer).is_none()
        };
        let lost: Vec<Pull> =
            self.repair.pulls.in_flight.extract_if(.., is_lost).map(|(_, pull)| pull).collect();
        lost.into_iter().for_each(|pull| self.requeue(pull));
        for peer in self.repair.sources.keys().copied().collect::<Vec<_>>() {
            self.recheck_epochs(peer);
        }
        self.repair.pulls.has_work = true;
    }

    fn start_pull(&mut self, peer: NodeId, is_urgent: bool) {
        let mut pull =
            Pull { peer, is_urgent, holdings: Vec::new(), had: Map::default(), sent_at: self.cx.now() };
        let (mut cursors, mut deferred) = (Vec::new(), Vec::new());
        let mut checks = 0;
        while checks < CHECKS_PER_TURN && pull.holdings.len() < TOPICS_PER_PULL {
            let next = if is_urgent {
                self.repair.pulls.pop_urgent(peer)
            } else {
                self.source(peer).backlog.pop_front()
            };
            let Some(holding) = next else { break };
            checks += 1;
            if self.repair.pulls.busy.contains(&holding.topic) {
                deferred.push(holding);
            } else if !is_urgent && self.asks_for_epochs(peer, &holding) {
                // Epochs come first, so that this relay's fences leave out what arrived after a removal.
                let now = self.cx.now();
                self.source(peer).awaiting_epochs.push((holding, now));
            } else if self.lacks(&holding) {
                self.repair.pulls.busy.insert(holding.topic);
                cursors.push((holding.topic, self.cursor_for(&holding)));
                pull.had.insert(holding.topic, self.peek(&holding.topic, |state, _| state.heads()));
                pull.holdings.push(holding);
            }
        }
        self.repair.pulls.has_work |= checks == CHECKS_PER_TURN && deferred.len() < checks;
        deferred.into_iter().for_each(|holding| self.enqueue(peer, is_urgent, holding));
        if !cursors.is_empty() {
            let id = self.cx.random();
            let lane = if is_urgent { Lane::Live } else { Lane::Bulk };
            self.cx.send(peer, lane, &PeerMessage::Repair(RepairMessage::Pull { id, is_urgent, cursors }));
            self.repair.pulls.in_flight.insert(id, pull);
        }
    }

    fn requeue(&mut self, pull: Pull) {
        for holding in pull.holdings {
            self.repair.pulls.busy.remove(&holding.topic);
            if self.lacks(&holding) {
                self.enqueue(pull.peer, pull.is_urgent, holding);
            }
        }
        self.repair.pulls.has_work = true;
    }

    fn enqueue(&mut self, peer: NodeId, is_urgent: bool, holding: Holding) {
        if is_urgent {
            self.repair.pulls.push_urgent(peer, holding);
        } else if let Some(source) = self.repair.sources.get_mut(&peer) {
            source.backlog.push_back(holding);
        }
    }

    fn source(&mut self, peer: NodeId) -> &mut Source {
        self.repair.sources.get_mut(&peer).expect("pulls start only from sources")
    }

    fn recheck_epochs(&mut self, peer: NodeId) {
        let now = self.cx.now();
        for (holding, asked_at) in std::mem::take(&mut self.source(peer).awaiting_epochs) {
            if self.peek(&holding.topic, |state, _| state.epoch()) >= holding.epoch {
                self.source(peer).backlog.push_back(holding);
            } else if now - asked_at < ASK_EPOCHS_EVERY {
                self.source(peer).awaiting_epochs.push((holding, asked_at));
            } else {
                self.asks_for_epochs(peer, &holding);
                self.source(peer).awaiting_epochs.push((holding, now));
            }
        }
    }

    /// Has the acceptor fetch the peer's epochs, if they are newer than ours.
    fn asks_for_epochs(&mut self, peer: NodeId, holding: &Holding) -> bool {
        let (Topic::Board(group), Some(epoch)) = (holding.topic, holding.epoch) else { return false };
        let is_behind = self.peek(&holding.topic, |state, _| state.epoch()) < Some(epoch);
        if is_behind {
            self.run_epochs(|epochs, host| epochs.catch_up(host, group, Some((peer, epoch))));
        }
        is_behind
    }

    fn lacks(&mut self, holding: &Holding) -> bool {
        let topic = holding.topic;
        self.peek(&topic, |state, store| {
            // Reading an older hash is slow. The relay with the shorter story finds the fork by itself,
            // and its branch then tells this one to look.
            let has_fork = state.has_branches() || holding.heads.iter().any(|(log, _)| log.is_branch());
            let is_held = |&(log, head): &(LogId, Head)| {
                (!has_fork && state.head(log).position > head.position)
                    || state.holds(store, &topic, log, head)
            };
            !state.is_gone() && !holding.heads.iter().all(is_held)
        })
    }

    /// For each of the teller's logs, every place from which this node could go on reading it.
    fn cursor_for(&mut self, holding: &Holding) -> Heads {
        self.peek(&holding.topic, |state, store| {
            let mut cursor = state.heads();
            for &(log, head) in &holding.heads {
                if !state.holds(store, &holding.topic, log, head) {
                    cursor.retain(|(named, _)| *named != log);
                    let shorter = state.kin(log).filter(|span| span.head.position < head.position);
                    cursor.extend(shorter.map(|span| (log, span.head)));
                } else if state.has_branches() || log.is_branch() {
                    let is_named = state.span(log).is_some_and(|span| {
                        head.hash == Hash::ZERO
                            || hash_at(store, &holding.topic, span, head.position) == Some(head.hash)
                    });
                    if !is_named {
                        cursor.retain(|(named, _)| *named != log);
                        cursor.push((log, head));
                    }
                }
            }
            cursor
        })
    }
}
