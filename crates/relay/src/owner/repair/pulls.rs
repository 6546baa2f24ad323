//! Copying from a peer what it holds and this node lacks. Topics that someone waits for go first.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tessellate_storage::Store;
use tessellate_wire::log::Heads;
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::repair::{Holding, RepairMessage, TopicPage};
use tessellate_wire::{Map, NodeId, Time, Topic};

use super::claims::{cursor_for, lacks, likely_bytes, raise};
use super::follower::{Repair, Source};
use super::peer_reads::PULL_BYTES;
use super::pull_window::{LONGEST_PULL, PullWindow};
use crate::owner::Owner;
use crate::owner::replication::new_logs::NewLogs;
use crate::owner::topics::TopicState;
use crate::scheduler::Class;

/// For urgent and other pulls apart, like each peer's window.
const PULLS_PER_PEER: usize = 28;
const ASK_EPOCHS_EVERY: Duration = Duration::from_secs(1);
const MAX_URGENT: usize = 65_536;

#[derive(Default)]
pub struct Pulls {
    /// For each peer, the topics wanted from it at once, in order, with the most that it has claimed.
    urgent: BTreeMap<NodeId, (VecDeque<Topic>, Map<Topic, Holding>)>,
    in_flight: BTreeMap<u64, Pull>,
    /// Given up on, and their topics are free. Their answers are of use all the same.
    overdue: BTreeMap<u64, Pull>,
    windows: BTreeMap<NodeId, PullWindow>,
    /// A topic is pulled from one peer at a time. Other claims wait here.
    busy: Map<Topic, Vec<Claim>>,
    /// Pulls may start without anything else arriving first.
    pub has_work: bool,
    rotation: usize,
    pub new_logs: NewLogs,
}

#[derive(Clone)]
struct Pull {
    peer: NodeId,
    is_urgent: bool,
    holdings: Vec<Holding>,
    /// This node's heads when it asked.
    had: Map<Topic, Heads>,
    /// The likely size of the answer.
    bytes: usize,
    sent_at: Time,
    /// When an earlier pull was last answered, since on a slow link they queue.
    heard_at: Time,
}

struct Claim {
    peer: NodeId,
    is_urgent: bool,
    holding: Holding,
}

impl Pulls {
    pub fn has_backlog_in_flight(&self, peer: NodeId) -> bool {
        self.in_flight.values().any(|pull| pull.peer == peer && !pull.is_urgent)
    }

    fn has_room(&self, peer: NodeId, is_urgent: bool) -> bool {
        self.under_way(peer, is_urgent).count() < PULLS_PER_PEER && !self.is_window_full(peer, is_urgent)
    }

    fn is_window_full(&self, peer: NodeId, is_urgent: bool) -> bool {
        let window = self.windows.get(&peer).map_or(PullWindow::default().bytes, |window| window.bytes);
        self.under_way(peer, is_urgent).map(|pull| pull.bytes).sum::<usize>() >= window
    }

    fn under_way(&self, peer: NodeId, is_urgent: bool) -> impl Iterator<Item = &Pull> {
        self.in_flight.values().filter(move |pull| pull.peer == peer && pull.is_urgent == is_urgent)
    }

    fn pop_urgent(&mut self, peer: NodeId) -> Option<Holding> {
        let (order, holdings) = self.urgent.get_mut(&peer)?;
        holdings.remove(&order.pop_front()?)
    }

    fn push_urgent(&mut self, peer: NodeId, holding: Holding) {
        let (order, holdings) = self.urgent.entry(peer).or_default();
        if let Some(known) = holdings.get_mut(&holding.topic) {
            raise(&mut known.heads, holding.heads);
        } else if order.len() < MAX_URGENT {
            order.push_back(holding.topic);
            holdings.insert(holding.topic, holding);
        }
    }
}

impl<S: Store> Owner<S> {
    /// A head whose hash is zero claims only its position.
    pub(in crate::owner) fn want_now(&mut self, peer: NodeId, holding: Holding) {
        self.asks_for_epochs(peer, &holding);
        if self.lacks(&holding) && !self.turns_away(holding.topic) {
            self.repair.pulls.push_urgent(peer, holding);
            self.repair.pulls.has_work = true;
        }
    }

    pub(in crate::owner) fn start_pulls(&mut self) {
        if !std::mem::take(&mut self.repair.pulls.has_work) {
            return;
        }
        let is_up = |peer: &NodeId| self.shared.cx.peers.round_trip(*peer).is_some();
        let mut peers: Vec<NodeId> = self.repair.sources.keys().copied().filter(is_up).collect();
        // Taking turns stops a slow or lying peer from keeping a topic to itself.
        self.repair.pulls.rotation += 1;
        let first = self.repair.pulls.rotation % peers.len().max(1);
        peers.rotate_left(first);
        for is_urgent in [true, false] {
            let granted = self.shared.cx.scheduler.credit(Class::Asking) / if is_urgent { 2 } else { 1 };
            let mut allowed = granted;
            for &peer in &peers {
                let must_wait = self.disk_behind_since.is_some()
                    || self.is_disk_nearly_full
                    || self.shared.cx.now() < self.source(peer).pull_from;
                if self.repair.pulls.has_room(peer, is_urgent) && (is_urgent || !must_wait) {
                    self.start_pull(peer, is_urgent, &mut allowed);
                }
            }
            self.shared.cx.scheduler.charge(Class::Asking, granted - allowed);
        }
    }

    pub(in crate::owner) fn handle_pulled(&mut self, from: NodeId, id: u64, pages: Vec<TopicPage>) {
        let take = |pulls: &mut BTreeMap<u64, Pull>| {
            pulls.extract_if(id..=id, |_, pull| pull.peer == from).next().map(|(_, pull)| pull)
        };
        let awaited = take(&mut self.repair.pulls.in_flight);
        let is_late = awaited.is_none();
        let Some(mut pull) = awaited.or_else(|| take(&mut self.repair.pulls.overdue)) else { return };
        let is_behind_it = |other: &&mut Pull| other.peer == from && other.sent_at >= pull.sent_at;
        let now = self.shared.cx.now();
        self.repair.pulls.in_flight.values_mut().filter(is_behind_it).for_each(|other| other.heard_at = now);
        let round_trip = self.shared.cx.peers.round_trip(from).unwrap_or_default();
        self.repair.pulls.windows.entry(from).or_default().note_answer(
            pull.bytes,
            now - pull.sent_at,
            round_trip,
        );
        let has_helped =
            pages.into_iter().fold(false, |has_helped, page| self.take_page(&mut pull, page) | has_helped);
        if is_late {
            return;
        }
        // Urgent pulls go first, so one that brings nothing would keep its topics from every other peer.
        pull.is_urgent &= has_helped;
        self.requeue(pull);
        self.repair.follow_feeds(&mut self.shared.cx, &mut self.shared.store);
    }

    /// Answers have been waiting at this node for `unread_for`.
    pub(in crate::owner) fn expire_pulls(&mut self, unread_for: Duration) {
        let now = self.shared.cx.now();
        let Pulls { in_flight, overdue, windows, .. } = &mut self.repair.pulls;
        overdue.retain(|_, pull| now - pull.sent_at < 2 * LONGEST_PULL);
        let is_lost = |_: &u64, pull: &mut Pull| {
            now - pull.heard_at > windows.entry(pull.peer).or_default().timeout() + unread_for
                || now - pull.sent_at > LONGEST_PULL
                || self.shared.cx.peers.round_trip(pull.peer).is_none()
        };
        for (id, mut pull) in in_flight.extract_if(.., is_lost).collect::<Vec<_>>() {
            self.repair.pulls.overdue.insert(id, pull.clone());
            self.give_way(&mut pull);
            self.requeue(pull);
        }
        for peer in self.repair.sources.keys().copied().collect::<Vec<_>>() {
            self.recheck_epochs(peer);
        }
        self.repair.pulls.has_work = true;
    }

    /// Returns whether the topic grew.
    fn take_page(&mut self, pull: &mut Pull, page: TopicPage) -> bool {
        let (from, now) = (pull.peer, self.shared.cx.now());
        let topic = page.holding.topic;
        let Some(asked) = pull.holdings.iter_mut().find(|asked| asked.topic == topic) else { return false };
        if self.shared.awaits_revocation(from, &topic, page.revoked) {
            // The claim moves to where it waits for the epochs.
            let heads = std::mem::take(&mut asked.heads);
            if let Some(source) = self.repair.sources.get_mut(&from) {
                source.awaiting_epochs.push((Holding { topic, epoch: Some(page.revoked), heads }, now));
            }
            return false;
        }
        let (length, copied) = (self.shared.topic(&topic).length(), self.shared.cx.counters.records_copied);
        self.adopt_snapshots(topic, from.relay, &page);
        let had = pull.had.get(&topic).cloned().unwrap_or_default();
        let runs = page.runs.iter().filter(|run| run.records.is_well_formed() && !run.records.0.is_empty());
        let mut out_of_reach: Vec<_> =
            runs.filter(|run| !self.absorb_pulled(from.relay, &page, run, &had)).map(|run| run.log).collect();
        if matches!(topic, Topic::Intents(_)) {
            // Nothing is left of a story that is cut whole, and no cut names one that was kept as a branch.
            let spent = page.trimmed.iter().filter(|base| page.holding.heads.contains(base));
            out_of_reach.extend(spent.map(|(log, _)| *log));
        }
        self.shared.cx.counters.records_repaired += self.shared.cx.counters.records_copied - copied;
        // The peer's word on what it holds replaces the claim that led to the pull.
        *asked = page.holding;
        asked.heads.retain(|(log, _)| !out_of_reach.contains(log));
        self.retry_parked(topic);
        self.shared.topic(&topic).length() != length
    }

    fn start_pull(&mut self, peer: NodeId, is_urgent: bool, allowed: &mut usize) {
        let now = self.shared.cx.now();
        let (holdings, had) = Default::default();
        let mut pull = Pull { peer, is_urgent, holdings, had, bytes: 0, sent_at: now, heard_at: now };
        let mut cursors = Vec::new();
        let relieved = is_urgent.then(|| self.overworked_source(peer)).flatten();
        while *allowed > 0 && pull.bytes < PULL_BYTES {
            let next = if is_urgent {
                self.repair.pulls.pop_urgent(peer).map(|holding| (peer, holding)).or_else(|| {
                    let relieved = relieved?;
                    Some((relieved, self.repair.pulls.pop_urgent(relieved)?))
                })
            } else {
                self.source(peer).backlog.pop_front().map(|holding| (peer, holding))
            };
            let Some((claimant, holding)) = next else { break };
            let topic = holding.topic;
            *allowed = allowed.saturating_sub(self.shared.peek_cost(&topic));
            let compare = |state: &TopicState, store: &S| {
                let plan = || (cursor_for(state, store, &holding), state.heads());
                (state.epoch(), lacks(state, store, &holding).then(plan))
            };
            let (epoch, plan) = self.shared.peek_and_keep_if(&topic, compare, |(_, plan)| plan.is_some());
            if !is_urgent && epoch < holding.epoch && self.asks_for_epochs(peer, &holding) {
                // Epochs come first, so that this relay's fences leave out what arrived after a removal.
                self.source(peer).awaiting_epochs.push((holding, now));
            } else if plan.is_some() && self.repair.pulls.busy.contains_key(&topic) {
                self.defer(Claim { peer: claimant, is_urgent, holding });
            } else if let Some((cursor, had)) = plan {
                // A stand-in may have less, so the claim stays.
                let kept =
                    (claimant != peer).then(|| Claim { peer: claimant, is_urgent, holding: holding.clone() });
                self.repair.pulls.busy.insert(topic, kept.into_iter().collect());
                pull.bytes = (pull.bytes + likely_bytes(&holding, &had)).min(PULL_BYTES);
                cursors.push((topic, cursor));
                pull.had.insert(topic, had);
                pull.holdings.push(holding);
            }
        }
        self.repair.pulls.has_work |= *allowed == 0 || pull.bytes == PULL_BYTES;
        if !cursors.is_empty() {
            let id = self.shared.cx.random();
            let lane = if is_urgent { Lane::Live } else { Lane::Bulk };
            self.shared.cx.send(
                peer,
                lane,
                &PeerMessage::Repair(RepairMessage::Pull { id, is_urgent, cursors }),
            );
            self.repair.pulls.in_flight.insert(id, pull);
        }
    }

    /// A peer that is asked for more than it can send at once, and that `stand_in` can relieve. After an outage
    /// every gap is met in an origin's batches, but the other relays hold the same records.
    fn overworked_source(&self, stand_in: NodeId) -> Option<NodeId> {
        let (peers, pulls) = (&self.shared.cx.peers, &self.repair.pulls);
        let own = peers.get(stand_in).filter(|peer| peer.is_repaired)?;
        let is_within =
            |shards: &Range<u16>| own.shards.start <= shards.start && shards.end <= own.shards.end;
        let queues = pulls.urgent.iter().filter(|(node, (order, _))| {
            !order.is_empty()
                && peers.get(**node).is_some_and(|peer| is_within(&peer.shards))
                && pulls.is_window_full(**node, true)
        });
        queues.max_by_key(|(_, (order, _))| order.len()).map(|(node, _)| *node)
    }

    fn defer(&mut self, claim: Claim) {
        let Repair { sources, pulls, .. } = &mut self.repair;
        let claims = pulls.busy.entry(claim.holding.topic).or_default();
        match claims.iter_mut().find(|known| (known.peer, known.is_urgent) == (claim.peer, claim.is_urgent)) {
            Some(known) if claim.is_urgent => raise(&mut known.holding.heads, claim.holding.heads),
            Some(known) if known.holding == claim.holding => {}
            _ => {
                if let Some(source) = sources.get_mut(&claim.peer) {
                    source.deferred += usize::from(!claim.is_urgent);
                }
                claims.push(claim);
            }
        }
    }

    /// Passes an unanswered pull's urgency to the other peers that have something. An empty answer must not do so:
    /// peers that have all freed a blob would pass it round for ever, ahead of the pulls that would end their claims.
    fn give_way(&mut self, pull: &mut Pull) {
        if !std::mem::take(&mut pull.is_urgent) {
            return;
        }
        for Holding { topic, .. } in &pull.holdings {
            let Some(mut claims) = self.repair.pulls.busy.remove(topic) else { continue };
            let mut is_rival = |claim: &Claim| {
                claim.peer != pull.peer
                    && self.shared.cx.peers.round_trip(claim.peer).is_some()
                    && self.lacks(&claim.holding)
            };
            let rivals: Vec<_> = claims.iter().filter(|claim| is_rival(claim)).collect();
            if !rivals.is_empty() {
                rivals
                    .iter()
                    .for_each(|rival| self.repair.pulls.push_urgent(rival.peer, rival.holding.clone()));
                claims.retain(|claim| claim.peer != pull.peer || !claim.is_urgent);
            }
            self.repair.pulls.busy.insert(*topic, claims);
        }
    }

    /// Other peers' claims go first, so that a slow or lying one cannot keep a topic to itself.
    fn requeue(&mut self, pull: Pull) {
        for holding in pull.holdings {
            let others = self.repair.pulls.busy.remove(&holding.topic).unwrap_or_default();
            for Claim { peer, is_urgent, holding } in others {
                if is_urgent {
                    self.repair.pulls.push_urgent(peer, holding);
                } else if let Some(source) = self.repair.sources.get_mut(&peer) {
                    source.deferred = source.deferred.saturating_sub(1);
                    source.backlog.push_front(holding);
                }
            }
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
        let now = self.shared.cx.now();
        for (holding, asked_at) in std::mem::take(&mut self.source(peer).awaiting_epochs) {
            // Learning an epoch puts the board in the cache, so most looks need no disk.
            let has_come =
                self.shared.topics.get(&holding.topic).is_some_and(|state| state.epoch() >= holding.epoch);
            if has_come || now - asked_at >= ASK_EPOCHS_EVERY {
                self.source(peer).backlog.push_back(holding);
            } else {
                self.source(peer).awaiting_epochs.push((holding, asked_at));
            }
        }
    }

    /// Has the acceptor fetch the peer's epochs, if they are newer than ours.
    fn asks_for_epochs(&mut self, peer: NodeId, holding: &Holding) -> bool {
        let (Topic::Board(group), Some(epoch)) = (holding.topic, holding.epoch) else { return false };
        let is_behind = self.shared.peek(&holding.topic, |state, _| state.epoch()) < Some(epoch);
        if is_behind {
            self.run_epochs(|epochs, host| epochs.catch_up(host, group, Some((peer, epoch))));
        }
        is_behind
    }

    fn lacks(&mut self, holding: &Holding) -> bool {
        self.shared.peek(&holding.topic, |state, store| lacks(state, store, holding))
    }
}
