//! Copying from a peer what it holds and this node lacks. Topics that someone waits for go first.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tessellate_storage::Store;
use tessellate_wire::log::{Heads, LogId, Records};
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::repair::{Holding, RepairMessage, TopicPage};
use tessellate_wire::{GroupId, Map, NodeId, Time, Topic};

use super::claims::{cursor_for, lacks, likely_bytes, raise};
use super::peer_reads::PULL_BYTES;
use super::pull_window::{MOST_PAGES, PullWindow};
use super::welcomes::Unwelcomed;
use super::withheld::Withheld;
use crate::context::Context;
use crate::epochs::timers::FETCH_TIMEOUT;
use crate::owner::Shared;
use crate::owner::retention::reserve::Reserve;
use crate::owner::timers::{LONGEST_PULL, REPAIR_TIMEOUT};
use crate::owner::topics::TopicState;
use crate::peers::Peers;
use crate::scheduler::Class;

/// For urgent and other pulls apart, like each peer's window.
const PULLS_PER_PEER: usize = MOST_PAGES;
const MAX_URGENT: usize = 65_536;
const MAX_PUT_OFF: usize = 4096;
/// Of one answer. Records that devices signed are too large for as many to fit.
const MAX_ANSWER_RECORDS: usize = PULL_BYTES / 32;

#[derive(Default)]
pub struct Pulls {
    /// For each peer, the topics wanted from it at once, in order, with the most that it has claimed.
    urgent: BTreeMap<NodeId, (VecDeque<Topic>, Map<Topic, Holding>)>,
    backlogs: BTreeMap<NodeId, Backlog>,
    in_flight: BTreeMap<u64, Pull>,
    /// Given up on, and their topics are free. Their answers are of use all the same.
    overdue: BTreeMap<u64, Pull>,
    windows: BTreeMap<NodeId, PullWindow>,
    /// A topic is pulled from one peer at a time. Other claims wait here.
    busy: Map<Topic, Vec<Claim>>,
    /// Pulls may start without anything else arriving first.
    has_work: bool,
    rotation: usize,
    withheld: Withheld,
    pub unwelcomed: Unwelcomed,
}

/// What a peer's feed has listed, and is not yet asked for.
#[derive(Default)]
struct Backlog {
    ready: VecDeque<Holding>,
    /// Held back until the group's epochs and Welcomes are here, a blob's keeper is done, or the node has a map that peers
    /// have told of.
    awaiting_epochs: Vec<HeldBack>,
    /// Held back until another pull of the same topic ends.
    deferred: usize,
    /// Held back while the peer may add no log, with when each is due. They do not keep this node from having caught
    /// up: no other relay offers those logs, and a liar could give some to each.
    put_off: BTreeMap<Topic, (Holding, Time)>,
    /// Some were dropped, since the disk had no room for their records.
    has_skipped: bool,
}

struct HeldBack {
    holding: Holding,
    /// It is looked at again once this epoch is here, or after a while.
    epoch: Option<u64>,
    since: Time,
}

/// A pull whose pages are being stored.
pub struct Answer {
    id: u64,
    pull: Pull,
    is_late: bool,
    has_helped: bool,
    records_left: usize,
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
    /// How many such answers follow that one, and by their ids those that have overtaken it.
    further: u8,
    early: BTreeMap<u64, Vec<TopicPage>>,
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
    pub fn open(store: &impl Store) -> Pulls {
        Pulls { unwelcomed: Unwelcomed::open(store), ..Pulls::default() }
    }

    pub fn deadline(&self, now: Time) -> Option<Time> {
        (self.has_work || self.in_flight.iter().any(|(id, pull)| pull.early.contains_key(id))).then_some(now)
    }

    /// How many of the topics that the peer's feed has listed have yet to be asked for.
    pub fn backlog(&self, peer: NodeId) -> usize {
        self.backlogs.get(&peer).map_or(0, Backlog::len)
    }

    /// What a silent peer has listed is not looked at, and may have come from others long ago.
    pub fn total_backlog(&self, peers: &Peers) -> usize {
        let in_reach = self.backlogs.iter().filter(|(peer, _)| peers.round_trip(**peer).is_some());
        in_reach.map(|(_, backlog)| backlog.len() + backlog.put_off.len()).sum()
    }

    pub fn has_ready_backlog(&self, peer: NodeId) -> bool {
        self.backlogs.get(&peer).is_some_and(|backlog| !backlog.ready.is_empty())
    }

    pub fn has_backlog_in_flight(&self, peer: NodeId) -> bool {
        self.under_way(peer, false).next().is_some()
    }

    pub fn has_skipped(&self, peer: NodeId) -> bool {
        self.backlogs.get(&peer).is_some_and(|backlog| backlog.has_skipped)
    }

    pub fn take_skipped(&mut self, peer: NodeId) -> bool {
        std::mem::take(&mut self.backlog_of(peer).has_skipped)
    }

    /// Pulls start only from peers that have been added.
    pub fn add_peer(&mut self, peer: NodeId) {
        self.backlogs
            .insert(peer, Backlog { ready: self.unwelcomed.listings().collect(), ..Backlog::default() });
    }

    pub fn want_missing_welcomes(&mut self, shared: &mut Shared<impl Store>, group: GroupId) {
        let found = self.unwelcomed.note_all(shared, group);
        self.backlogs.values_mut().for_each(|backlog| backlog.ready.extend(found.clone()));
    }

    pub fn retain_peers(&mut self, is_kept: impl Fn(NodeId) -> bool) {
        self.backlogs.retain(|peer, _| is_kept(*peer));
    }

    pub fn want_now(&mut self, peer: NodeId, holding: Holding) {
        self.push_urgent(peer, holding);
        self.has_work = true;
    }

    pub fn want_listed(&mut self, peer: NodeId, holdings: impl Iterator<Item = Holding>) {
        self.backlog_of(peer).ready.extend(holdings);
        self.has_work = true;
    }

    pub fn shrink(&mut self) {
        self.backlogs.values_mut().for_each(|backlog| backlog.ready.shrink_to(2 * backlog.ready.len()));
    }

    /// Urgent pulls start whatever `is_backlog_due` says. Returns whether it [asked for epochs](asks_for_epochs).
    pub fn start(
        &mut self,
        shared: &mut Shared<impl Store>,
        reserve: &mut Reserve,
        is_backlog_due: impl Fn(NodeId) -> bool,
    ) -> bool {
        if !std::mem::take(&mut self.has_work) {
            return false;
        }
        let is_up = |peer: &NodeId| shared.cx.peers.round_trip(*peer).is_some();
        let mut peers: Vec<NodeId> = self.backlogs.keys().copied().filter(is_up).collect();
        // Taking turns stops a slow or lying peer from keeping a topic to itself.
        self.rotation += 1;
        let (first, mut has_asked) = (self.rotation % peers.len().max(1), false);
        peers.rotate_left(first);
        for is_urgent in [true, false] {
            let granted = shared.cx.scheduler.credit(Class::Asking) / if is_urgent { 2 } else { 1 };
            let mut allowed = granted;
            for &peer in &peers {
                if self.has_room(peer, is_urgent) && (is_urgent || is_backlog_due(peer)) {
                    has_asked |= self.start_pull(shared, reserve, peer, is_urgent, &mut allowed);
                }
            }
            shared.cx.scheduler.charge(Class::Asking, granted - allowed);
        }
        has_asked
    }

    /// Keeps an answer that has overtaken an earlier one to its pull, and returns any other.
    pub fn unless_early(&mut self, from: NodeId, id: u64, pages: Vec<TopicPage>) -> Option<Vec<TopicPage>> {
        match self.in_flight.range_mut(..id).next_back() {
            Some((next, pull)) if pull.peer == from && id - next <= pull.further.into() => {
                // A liar's could otherwise take far more memory than its window.
                if tessellate_wire::encode(&pages).len() <= 2 * PULL_BYTES {
                    pull.early.insert(id, pages);
                }
                None
            }
            _ => Some(pages),
        }
    }

    pub fn take_early(&mut self) -> Option<(NodeId, u64, Vec<TopicPage>)> {
        self.in_flight.iter_mut().find_map(|(id, pull)| Some((pull.peer, *id, pull.early.remove(id)?)))
    }

    /// Its topics stay busy until [`Pulls::close_answer`].
    pub fn open_answer(&mut self, cx: &Context, from: NodeId, id: u64) -> Option<Answer> {
        let take = |pulls: &mut BTreeMap<u64, Pull>| {
            pulls.extract_if(id..=id, |_, pull| pull.peer == from).next().map(|(_, pull)| pull)
        };
        let awaited = take(&mut self.in_flight);
        let is_late = awaited.is_none();
        let pull = awaited.or_else(|| take(&mut self.overdue))?;
        let is_behind_it = |other: &&mut Pull| other.peer == from && other.sent_at >= pull.sent_at;
        let (now, round_trip) = (cx.now(), cx.peers.round_trip(from).unwrap_or_default());
        self.in_flight.values_mut().filter(is_behind_it).for_each(|other| other.heard_at = now);
        self.windows.entry(from).or_default().note_answer(pull.bytes, now - pull.sent_at, round_trip);
        Some(Answer { id, pull, is_late, has_helped: false, records_left: MAX_ANSWER_RECORDS })
    }

    /// The topic's page came with a revocation that this node lacks. Its claim moves to where it waits for that.
    /// One that is only proposed may never commit, so the claim does not take on its epoch.
    pub fn await_epoch(&mut self, answer: &mut Answer, topic: Topic, epoch: u64, now: Time) {
        let claim = answer.claim(topic);
        let holding = Holding { heads: std::mem::take(&mut claim.heads), ..*claim };
        if let Some(backlog) = self.backlogs.get_mut(&answer.pull.peer) {
            backlog.hold_back(Some(epoch), holding, now);
        }
    }

    pub fn put_off(&mut self, answer: &mut Answer, topic: Topic, now: Time) {
        let heads = std::mem::take(&mut answer.claim(topic).heads);
        if let Some(backlog) =
            self.backlogs.get_mut(&answer.pull.peer).filter(|it| it.put_off.len() < MAX_PUT_OFF)
        {
            backlog.put_off.insert(topic, (Holding { topic, epoch: None, heads }, now + REPAIR_TIMEOUT));
        }
    }

    /// Returns whether the answer was still awaited.
    pub fn close_answer(&mut self, shared: &mut Shared<impl Store>, mut answer: Answer) -> bool {
        self.note_withheld(&shared.cx, &mut answer);
        let Answer { id, mut pull, is_late, has_helped, .. } = answer;
        // Urgent pulls go first, so one that brings nothing would keep its topics from every other peer.
        pull.is_urgent &= has_helped;
        if !is_late && has_helped && pull.further > 0 && is_lacking(shared, &pull.holdings[0]) {
            let topic = pull.holdings[0].topic;
            pull.had.insert(topic, shared.topic(&topic).heads());
            let rest = Pull { further: pull.further - 1, heard_at: shared.cx.now(), ..pull };
            self.in_flight.insert(id.wrapping_add(1), rest);
        } else if !is_late {
            self.requeue(shared, pull);
        }
        !is_late
    }

    /// An answer has no page at all only if its blobs have yet to come from the peer's bucket.
    fn note_withheld(&mut self, cx: &Context, answer: &mut Answer) {
        let (peer, is_empty) = (answer.pull.peer, answer.pull.had.len() == answer.pull.holdings.len());
        let topics = answer.pull.holdings.iter().map(|holding| holding.topic);
        for topic in Vec::from_iter(topics.filter(|topic| matches!(topic, Topic::Blob(..)))) {
            if !answer.pull.had.contains_key(&topic) {
                self.withheld.note_supplied(&topic);
            } else if is_empty && self.withheld.note(topic, peer, cx.now()) && peer.relay != cx.id.relay {
                // Never a keeper's claim, since it erases its rows once its heir has caught up.
                self.put_off(answer, topic, cx.now());
            }
        }
    }

    /// Answers have been waiting at this node for `unread_for`.
    pub fn expire(&mut self, shared: &mut Shared<impl Store>, unread_for: Duration) {
        let now = shared.cx.now();
        self.withheld.expire(now);
        let Pulls { in_flight, overdue, windows, .. } = self;
        overdue.retain(|_, pull| now - pull.sent_at < 2 * LONGEST_PULL);
        let is_lost = |_: &u64, pull: &mut Pull| {
            // A full trunk still holds the answer, and would carry a second one too.
            let is_queued = shared.cx.peers.get(pull.peer).is_some_and(|peer| peer.health.is_congested);
            !is_queued && now - pull.heard_at > windows.entry(pull.peer).or_default().timeout() + unread_for
                || now - pull.sent_at > LONGEST_PULL
                || shared.cx.peers.round_trip(pull.peer).is_none()
        };
        for (id, mut pull) in in_flight.extract_if(.., is_lost).collect::<Vec<_>>() {
            pull.early.clear();
            self.overdue.insert(id, pull.clone());
            self.give_way(shared, &mut pull);
            self.requeue(shared, pull);
        }
        for Backlog { ready, awaiting_epochs, put_off, .. } in self.backlogs.values_mut() {
            ready.extend(put_off.extract_if(.., |_, (_, due)| *due <= now).map(|(_, (holding, _))| holding));
            let is_due = |HeldBack { holding, epoch, since }: &mut HeldBack| {
                // Learning an epoch puts the board in the cache, so most looks need no disk.
                let board = holding.topic.group().and_then(|group| shared.logs.get(&Topic::of_group(group)));
                let has_come = board.is_some_and(|state| state.epoch() >= *epoch);
                has_come || now - *since >= FETCH_TIMEOUT + 4 * shared.cx.own_lag()
            };
            ready.extend(awaiting_epochs.extract_if(.., is_due).map(|held| held.holding));
        }
        let topics = self.in_flight.values().map(|pull| pull.holdings.len());
        assert_eq!(self.busy.len(), topics.sum::<usize>(), "a topic is busy just while one pull has it");
        self.has_work = true;
    }

    fn start_pull(
        &mut self,
        shared: &mut Shared<impl Store>,
        reserve: &mut Reserve,
        peer: NodeId,
        is_urgent: bool,
        allowed: &mut usize,
    ) -> bool {
        let now = shared.cx.now();
        let (holdings, had, early) = Default::default();
        let mut pull =
            Pull { peer, is_urgent, holdings, had, bytes: 0, further: 0, early, sent_at: now, heard_at: now };
        let (mut cursors, mut has_asked) = (Vec::new(), false);
        let relieved = is_urgent.then(|| self.overworked_source(&shared.cx.peers, peer)).flatten();
        while *allowed > 0 && pull.bytes < PULL_BYTES {
            let next = if is_urgent {
                self.pop_urgent(peer).map(|holding| (peer, holding)).or_else(|| {
                    let relieved = relieved?;
                    Some((relieved, self.pop_urgent(relieved)?))
                })
            } else {
                self.backlog_of(peer).ready.pop_front().map(|holding| (peer, holding))
            };
            let Some((claimant, holding)) = next else { break };
            let topic = holding.topic;
            if !shared.cx.peers.get(claimant).is_some_and(|it| it.shards.contains(&topic.shard().0)) {
                // It has moved since.
                continue;
            }
            *allowed = allowed.saturating_sub(shared.peek_cost(&topic));
            if !shared.cx.owns(topic.shard()) {
                // Only peers have told of its move, so far. It may come back, and must not pass for copied.
                if !is_urgent {
                    self.backlog_of(peer).hold_back(holding.epoch, holding, now);
                }
                continue;
            }
            let plan_for = |state: &TopicState, store: &_, starts: &[LogId]| {
                (!starts.is_empty() || lacks(state, store, &holding))
                    .then(|| (cursor_for(state, store, peer.relay, &holding, starts), state.heads()))
            };
            let compare = |state: &TopicState, store: &_| {
                (state.epoch(), state.has_grafts(), plan_for(state, store, &[]))
            };
            let (epoch, has_grafts, mut plan) =
                shared.peek_and_keep_if(&topic, compare, |(.., plan)| plan.is_some());
            if has_grafts {
                let starts = shared.wanted_starts(claimant.relay, &holding);
                plan = shared.peek(&topic, |state, store| plan_for(state, store, &starts));
            }
            if !is_urgent && plan.is_some() && reserve.turns_away(shared, peer.relay, topic, &holding.heads) {
                self.backlog_of(peer).has_skipped = true;
            } else if !is_urgent && epoch < holding.epoch && asks_for_epochs(shared, peer, &holding) {
                // Epochs come first, so that this relay's fences leave out what arrived after a removal, and no
                // page is thrown away for want of one.
                self.backlog_of(peer).hold_back(holding.epoch, holding, now);
                has_asked = true;
            } else if !is_urgent
                && (self.unwelcomed.asks(shared, peer, topic)
                    || plan.is_some()
                        && shared.awaits_keeper(peer, topic)
                        && !self.withheld.is_by_keeper(&topic, shared.cx.id))
            {
                self.backlog_of(peer).hold_back(holding.epoch, holding, now);
            } else if plan.is_some() && self.busy.contains_key(&topic) {
                self.defer(Claim { peer: claimant, is_urgent, holding });
            } else if let Some((cursor, had)) = plan {
                // A stand-in may have less, so the claim stays.
                let kept =
                    (claimant != peer).then(|| Claim { peer: claimant, is_urgent, holding: holding.clone() });
                self.busy.insert(topic, kept.into_iter().collect());
                pull.bytes = (pull.bytes + likely_bytes(&holding, &had)).min(PULL_BYTES);
                cursors.push((topic, cursor));
                pull.had.insert(topic, had);
                pull.holdings.push(holding);
            }
        }
        self.has_work |= *allowed == 0 || pull.bytes == PULL_BYTES;
        if !cursors.is_empty() {
            let id = shared.cx.random();
            let lane = if is_urgent { Lane::Live } else { Lane::Bulk };
            pull.further = self.further_pages(&pull);
            let in_bucket = shared.in_bucket(peer, &cursors);
            let endpoint = in_bucket.as_ref().and(shared.bucket.endpoint);
            let request =
                RepairMessage::Pull { id, is_urgent, cursors, in_bucket, further: pull.further, endpoint };
            shared.cx.send(peer, lane, &PeerMessage::Repair(request));
            self.in_flight.insert(id, pull);
        }
        has_asked
    }

    /// A large blob gets as many as the window has room for, or each of its pages would take a round trip.
    fn further_pages(&self, pull: &Pull) -> u8 {
        let [holding @ Holding { topic: topic @ Topic::Blob(..), .. }] = &pull.holdings[..] else { return 0 };
        let bytes =
            likely_bytes(holding, &pull.had[topic]).min(self.room_in_window(pull.peer, pull.is_urgent));
        (bytes.saturating_sub(1) / PULL_BYTES) as u8
    }

    /// A peer that is asked for more than it can send at once, and that `stand_in` can relieve. After an outage
    /// every gap is met in an origin's batches, but the other relays hold the same records.
    fn overworked_source(&self, peers: &Peers, stand_in: NodeId) -> Option<NodeId> {
        let own = peers.get(stand_in).filter(|peer| peer.is_repaired)?;
        let queues = self.urgent.iter().filter(|(node, (order, _))| {
            !order.is_empty()
                && peers.get(**node).is_some_and(|peer| own.shards.covers(&peer.shards))
                && self.is_window_full(**node, true)
        });
        queues.max_by_key(|(_, (order, _))| order.len()).map(|(node, _)| *node)
    }

    fn defer(&mut self, claim: Claim) {
        let claims = self.busy.get_mut(&claim.holding.topic).expect("only a busy topic's claims wait");
        match claims.iter_mut().find(|known| (known.peer, known.is_urgent) == (claim.peer, claim.is_urgent)) {
            Some(known) if claim.is_urgent => raise(&mut known.holding.heads, claim.holding.heads),
            Some(known) if known.holding == claim.holding => {}
            _ => {
                if let Some(backlog) = self.backlogs.get_mut(&claim.peer) {
                    backlog.deferred += usize::from(!claim.is_urgent);
                }
                claims.push(claim);
            }
        }
    }

    /// Passes an unanswered pull's urgency to the other peers that have something. An empty answer must not do so:
    /// peers that have all freed a blob would pass it round for ever, ahead of the pulls that would end their claims.
    fn give_way(&mut self, shared: &mut Shared<impl Store>, pull: &mut Pull) {
        if !std::mem::take(&mut pull.is_urgent) {
            return;
        }
        for Holding { topic, .. } in &pull.holdings {
            let Some(mut claims) = self.busy.remove(topic) else { continue };
            let mut is_rival = |claim: &Claim| {
                claim.peer != pull.peer
                    && shared.cx.peers.round_trip(claim.peer).is_some()
                    && is_lacking(shared, &claim.holding)
            };
            let rivals: Vec<_> = claims.iter().filter(|claim| is_rival(claim)).collect();
            if !rivals.is_empty() {
                rivals.iter().for_each(|rival| self.push_urgent(rival.peer, rival.holding.clone()));
                claims.retain(|claim| claim.peer != pull.peer || !claim.is_urgent);
            }
            self.busy.insert(*topic, claims);
        }
    }

    /// Other peers' claims go first, so that a slow or lying one cannot keep a topic to itself.
    fn requeue(&mut self, shared: &mut Shared<impl Store>, pull: Pull) {
        for holding in pull.holdings {
            let others = self.busy.remove(&holding.topic).expect("a pull's topics are busy");
            for Claim { peer, is_urgent, holding } in others {
                if is_urgent {
                    self.push_urgent(peer, holding);
                } else if let Some(backlog) = self.backlogs.get_mut(&peer) {
                    backlog.deferred = backlog.deferred.saturating_sub(1);
                    backlog.ready.push_front(holding);
                }
            }
            if is_worth_pulling(shared, pull.peer, &holding) {
                self.enqueue(pull.peer, pull.is_urgent, holding);
            }
        }
        self.has_work = true;
    }

    fn enqueue(&mut self, peer: NodeId, is_urgent: bool, holding: Holding) {
        if is_urgent {
            self.push_urgent(peer, holding);
        } else if let Some(backlog) = self.backlogs.get_mut(&peer) {
            backlog.ready.push_back(holding);
        }
    }

    fn backlog_of(&mut self, peer: NodeId) -> &mut Backlog {
        self.backlogs.get_mut(&peer).expect("the peer has been added")
    }

    fn has_room(&self, peer: NodeId, is_urgent: bool) -> bool {
        self.under_way(peer, is_urgent).count() < PULLS_PER_PEER && !self.is_window_full(peer, is_urgent)
    }

    fn is_window_full(&self, peer: NodeId, is_urgent: bool) -> bool {
        self.room_in_window(peer, is_urgent) == 0
    }

    fn room_in_window(&self, peer: NodeId, is_urgent: bool) -> usize {
        let window = self.windows.get(&peer).map_or(PullWindow::default().bytes, |window| window.bytes);
        let asked = self.under_way(peer, is_urgent).map(|pull| pull.bytes * (1 + usize::from(pull.further)));
        window.saturating_sub(asked.sum())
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
        assert_eq!(order.len(), holdings.len());
    }
}

impl Answer {
    /// This node's heads when it asked for the topic, if it did and has had no page of it yet.
    pub fn take_had(&mut self, topic: &Topic) -> Option<Heads> {
        self.pull.had.remove(topic)
    }

    /// Cuts a run's records down to those that the answer has room for, and returns whether any are left.
    pub fn admit(&mut self, records: &mut Records) -> bool {
        *records = records.split_at(self.records_left).0;
        self.records_left -= records.iter().count();
        !records.0.is_empty()
    }

    /// The peer's word on what it holds replaces the claim that led to the pull.
    pub fn note_page(&mut self, holding: Holding, has_grown: bool) {
        let topic = holding.topic;
        *self.claim(topic) = holding;
        self.has_helped |= has_grown;
    }

    fn claim(&mut self, topic: Topic) -> &mut Holding {
        self.pull.holdings.iter_mut().find(|asked| asked.topic == topic).expect("the topic was asked for")
    }
}

impl Backlog {
    fn hold_back(&mut self, epoch: Option<u64>, holding: Holding, since: Time) {
        self.awaiting_epochs.push(HeldBack { holding, epoch, since });
    }

    fn len(&self) -> usize {
        self.ready.len() + self.awaiting_epochs.len() + self.deferred
    }
}

/// Has the acceptor fetch the peer's epochs, if they are newer than ours. It may then have learned one, on which
/// the owner must act before it takes or serves a record.
pub fn asks_for_epochs(shared: &mut Shared<impl Store>, peer: NodeId, holding: &Holding) -> bool {
    let group = holding.topic.group().filter(|_| !matches!(holding.topic, Topic::Intents(_)));
    let (Some(group), Some(epoch)) = (group, holding.epoch) else {
        return false;
    };
    let is_behind = shared.peek(&Topic::of_group(group), |state, _| state.epoch()) < Some(epoch);
    if is_behind {
        shared.with_epochs(|epochs, host| epochs.catch_up(host, group, Some((peer, epoch))));
    }
    is_behind
}

pub fn is_worth_pulling(shared: &mut Shared<impl Store>, peer: NodeId, holding: &Holding) -> bool {
    let (is_lacking, has_grafts) =
        shared.peek(&holding.topic, |state, store| (lacks(state, store, holding), state.has_grafts()));
    is_lacking || has_grafts && !shared.wanted_starts(peer.relay, holding).is_empty()
}

pub fn is_lacking(shared: &mut Shared<impl Store>, holding: &Holding) -> bool {
    shared.peek(&holding.topic, |state, store| lacks(state, store, holding))
}
