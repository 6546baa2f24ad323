//! Which of the other relays' nodes share shards with this one, and whether they answer.

use std::collections::BTreeMap;
use std::time::Duration;

use smallvec::SmallVec;
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::peer::{BatchNews, Bequest, Health, Pong, Troubles};
use tessellate_wire::{Federation, NodeId, RelayId, RelaySet, Release, Shards, Time};

use crate::timers::{
    FIRST_CONTACT, FURTHEST_ROUND_TRIP, LAG_REMEMBERED_FOR, LONGEST_LAG, LONGEST_TICK, PAUSE, QUEUE_STANDS,
    QUEUED_ROUND_TRIP, QUIET, RETURN_SPREAD, SHORT_WAIT, SILENCE, STARVED_BEAT, WIDEST_SPACING,
};

/// A route may become longer, so the least round trip is forgotten by this much with each heartbeat.
const DISTANCE_CREEP: Duration = Duration::from_micros(100);

#[derive(Default)]
pub struct Peers {
    peers: BTreeMap<NodeId, Peer>,
    /// Nodes of this relay that keep shards for this one. They are only pulled from, and count towards nothing.
    keepers: BTreeMap<NodeId, Peer>,
    rejoined_at: Option<Time>,
    /// Those that were not concerned then, since it was only others that moved to this node.
    pub followed_throughout: Shards,
    /// See `Node::set_full_trunks`.
    pub full_trunks: Vec<NodeId>,
}

#[derive(Debug, Clone, Default)]
pub struct Peer {
    pub shards: Shards,
    /// Pings come back, so the link works in both directions.
    pub is_up: bool,
    /// Of a keeper: it offers votes, and so was the shards' last owner.
    pub can_vote: bool,
    /// Of a keeper: the map says that it has the shards, and it has yet to offer them.
    pub is_expected: bool,
    pub is_repaired: bool,
    pub is_level: bool,
    pub troubles: Troubles,
    /// When it last ended a silence by answering.
    pub up_since: Time,
    /// It has been busy ever since it came back.
    pub is_catching_up: bool,
    /// For how long no answer has said that it can vote. A pause or clock jump at this node adds little.
    pub silence: Duration,
    /// When it said that it was stopping, unless it has answered a later heartbeat.
    stopped_at: Option<Time>,
    /// When it last sent anything about epochs.
    took_part_at: Option<Time>,
    checked_at: Option<Time>,
    answered_at: Time,
    /// When any message last came, and when one last ended a silence or was the first.
    heard_at: Option<Time>,
    returned_at: Option<Time>,
    round_trip: Duration,
    /// The least, which no queue inflates.
    distance: Option<Duration>,
    pub health: Health,
    /// That of its last answer.
    pub release: Option<Release>,
    /// It has asked for no batches.
    pub is_behind: bool,
    /// What it last said of its own batches to this node.
    batches: BatchNews,
    /// The most that a recent answer was late, and when that came.
    lateness: (Duration, Time),
    /// Since when every answer has been late, although neither node is short of time.
    queued_since: Option<Time>,
}

impl Peer {
    pub fn round_trip(&self) -> Option<Duration> {
        self.is_up.then_some(self.round_trip)
    }

    /// For all its shards.
    pub fn votes_now(&self) -> bool {
        self.can_vote && !self.troubles.lacks_votes
    }

    pub fn unheard_for(&self, now: Time) -> Duration {
        now - self.heard_at.unwrap_or(now)
    }

    pub fn is_busy(&self) -> bool {
        self.is_up && !self.health.is_ready()
    }

    /// It has asked for no batches because its work waits.
    pub fn is_slow(&self) -> bool {
        self.is_up && self.is_behind && self.health.wait() >= SHORT_WAIT
    }

    /// How far behind it seems to be in handling what it is sent.
    pub fn lag(&self, now: Time) -> Duration {
        self.lateness(now).max(if self.is_busy() { PAUSE } else { Duration::ZERO })
    }

    /// Answers that are known to come late are waited for, and the peer does the same for this node's.
    fn patience(&self, now: Time) -> Duration {
        SILENCE + self.lateness(now)
    }

    fn lateness(&self, now: Time) -> Duration {
        let (lateness, at) = self.lateness;
        if now - at <= LAG_REMEMBERED_FOR + lateness { lateness } else { Duration::ZERO }
    }
}

impl Peers {
    /// Keeps what is known of peers that remain.
    pub fn update(&mut self, federation: &Federation, id: NodeId) {
        let own = federation.shards_of(id);
        let sharing =
            federation.nodes().filter(|(other, _)| other.relay != id.relay).filter_map(|(other, node)| {
                let shards = &own & &node.shards;
                let known = self.peers.get(&other).cloned().unwrap_or_default();
                (!shards.is_empty()).then_some((other, Peer { shards, ..known }))
            });
        self.peers = sharing.collect();
    }

    pub fn get(&self, node: NodeId) -> Option<&Peer> {
        self.peers.get(&node).or_else(|| self.keepers.get(&node))
    }

    pub fn keepers(&self) -> impl Iterator<Item = (NodeId, &Peer)> {
        self.keepers.iter().map(|(node, keeper)| (*node, keeper))
    }

    /// A node offers these shards, which is its heartbeat. Returns whether it is new, or its shards are.
    pub fn note_keeper(&mut self, node: NodeId, Bequest { shards, votes, .. }: &Bequest, now: Time) -> bool {
        let can_vote = !votes.is_empty();
        let keeper =
            Peer { shards: shards.clone(), is_up: true, can_vote, answered_at: now, ..Peer::default() };
        self.keepers
            .insert(node, keeper)
            .is_none_or(|earlier| earlier.is_expected || earlier.shards != *shards)
    }

    /// These shards have moved to the node from their owners in the `earlier` map. One that offers nothing falls silent.
    pub fn expect_keepers(&mut self, earlier: &Federation, id: NodeId, gained: &Shards, now: Time) {
        for (node, info) in earlier.nodes().filter(|(node, _)| node.relay == id.relay && *node != id) {
            let shards = &info.shards & gained;
            if !shards.is_empty() {
                let keeper =
                    Peer { shards, is_up: true, can_vote: true, answered_at: now, ..Peer::default() };
                self.keepers.insert(node, Peer { is_expected: true, ..keeper });
            }
        }
        self.rejoined_at = Some(now);
    }

    pub fn forget_keepers_of(&mut self, shards: &Shards) {
        self.keepers.retain(|_, keeper| !keeper.shards.overlaps(shards));
    }

    /// Whether three other relays have an owner of each of these shards that answers and can vote.
    pub fn could_recover(&self, shards: &Shards) -> bool {
        let voting = RelayId::ALL.map(|relay| {
            let voters =
                self.iter().filter(|(node, peer)| node.relay == relay && peer.is_up && peer.votes_now());
            Shards::from_iter(voters.map(|(_, peer)| &peer.shards))
        });
        shards.iter().all(|shard| voting.iter().filter(|theirs| theirs.contains(&shard)).count() >= MAJORITY)
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Peer)> {
        self.peers.iter().map(|(node, peer)| (*node, peer))
    }

    pub fn round_trip(&self, node: NodeId) -> Option<Duration> {
        self.get(node)?.round_trip()
    }

    pub fn is_spared(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.troubles.is_spared)
    }

    pub fn nearest_round_trip(&self, relay: RelayId) -> Option<Duration> {
        self.iter().filter(|(node, _)| node.relay == relay).filter_map(|(_, peer)| peer.round_trip()).min()
    }

    /// Of a relay that answers.
    pub fn distance(&self, relay: RelayId) -> Option<Duration> {
        let answering = self.iter().filter(|(node, peer)| node.relay == relay && peer.is_up);
        answering.filter_map(|(_, peer)| peer.distance).min()
    }

    /// The distance and the strain of the nearest peer that could take this node's devices.
    pub fn nearest_ready(&self) -> Option<(Duration, Duration)> {
        let ready = self.iter().filter(|(_, peer)| peer.is_up && peer.health.is_ready());
        ready.filter_map(|(_, peer)| Some((peer.distance?, peer.health.strain()))).min()
    }

    /// A node that has only just started, or that owns nothing, has no evidence and assumes the best.
    /// Otherwise every device that greets it would leave for a distant relay.
    pub fn reachable(&self, own: RelayId, uptime: Duration) -> RelaySet {
        let is_unknown = self.peers.is_empty() || uptime < FIRST_CONTACT;
        let is_reachable =
            |relay: &RelayId| *relay == own || is_unknown || self.nearest_round_trip(*relay).is_some();
        RelayId::ALL.into_iter().filter(is_reachable).collect()
    }

    /// Whether the peer is in reach and not turning records away, by the same rule.
    pub fn is_storing(&self, node: NodeId, uptime: Duration) -> bool {
        let peer = self.get(node).filter(|peer| peer.is_up);
        peer.map_or(uptime < FIRST_CONTACT, |peer| peer.health.can_store)
    }

    /// Whether the relay has nodes that answer, and all of them have only just come back.
    pub fn is_catching_up(&self, relay: RelayId) -> bool {
        self.all_answering(relay, |peer| peer.is_catching_up)
    }

    /// Whether the relay answers, but has a node that is busy or silent.
    pub fn is_partly_busy(&self, relay: RelayId) -> bool {
        self.nearest_round_trip(relay).is_some()
            && self.iter().any(|(node, peer)| node.relay == relay && (!peer.is_up || peer.is_busy()))
    }

    pub fn is_swamped(&self, relay: RelayId) -> bool {
        self.all_answering(relay, |peer| !peer.health.can_store)
    }

    pub fn has_slow_disks(&self, relay: RelayId) -> bool {
        self.all_answering(relay, |peer| peer.troubles.has_slow_disk)
    }

    /// Whether enough other relays are ready to save edits among themselves.
    pub fn can_do_without_this_node(&self) -> bool {
        self.strain_of_two().is_some()
    }

    /// Whether at least half of the relays that answer are ready, and their work hardly waits.
    pub fn have_time(&self) -> bool {
        let count = |is_so: fn(&Peer) -> bool| {
            RelayId::ALL.into_iter().filter(|relay| self.all_answering(*relay, is_so)).count()
        };
        2 * count(|peer| peer.health.is_ready() && peer.health.wait() < SHORT_WAIT) >= count(|_| true)
    }

    /// The most strain at the two ready relays that have the least, if two are ready.
    pub fn strain_of_two(&self) -> Option<Duration> {
        self.least_first(|peer| peer.health.strain(), |peer| peer.health.is_ready())
            .get(SAVED_RELAYS - 1)
            .copied()
    }

    /// Those of these nodes that answer and are not behind, with their round trips. Others that answer make up the
    /// two that a majority needs with this node, those with the least to do first.
    pub fn enough_of(&self, nodes: impl Iterator<Item = NodeId>) -> SmallVec<[(NodeId, Duration); 4]> {
        let mut peers: SmallVec<[_; 4]> =
            nodes.filter_map(|node| Some((node, self.get(node).filter(|peer| peer.is_up)?))).collect();
        peers.sort_by_key(|(_, peer)| (peer.is_behind, !peer.is_repaired, peer.shards.len()));
        let wanted =
            peers.iter().enumerate().filter(|(rank, (_, peer))| !peer.is_behind || *rank < MAJORITY - 1);
        wanted.map(|(_, (node, peer))| (*node, peer.round_trip)).collect()
    }

    /// A line with a short queue shows that by losing packets, and one with a long queue by delaying heartbeats.
    pub fn is_trunk_full(&self, node: NodeId) -> bool {
        let has_queue =
            |peer: &Peer| peer.queued_since.is_some_and(|since| peer.answered_at - since > QUEUE_STANDS);
        self.full_trunks.contains(&node)
            || self.peers.get(&node).is_some_and(|peer| peer.is_up && has_queue(peer))
    }

    /// Then it is this node's own line that is full, or everyone's. No one operator can make it so beside another.
    pub fn are_mostly_congested(&self) -> bool {
        let up = || self.iter().filter(|(_, peer)| peer.is_up).map(|(node, _)| node);
        let relays: RelaySet = up().map(|node| node.relay).collect();
        let full: RelaySet = up().filter(|node| self.is_trunk_full(*node)).map(|node| node.relay).collect();
        2 * full.len() > relays.len()
    }

    /// The least time between two batches, if a majority needs a peer that has asked for none, or to sign for none.
    pub fn least_spacing(&self) -> Duration {
        let relays = |is_so: fn(&Peer) -> bool| {
            let up = self.iter().filter(|(_, peer)| peer.is_up && is_so(peer));
            up.map(|(node, _)| node.relay).collect::<RelaySet>().len()
        };
        let is_needed = |is_so| relays(is_so) > 0 && relays(|_| true) - relays(is_so) < MAJORITY - 1;
        match is_needed(Peer::is_slow) {
            true => STARVED_BEAT,
            false => WIDEST_SPACING * is_needed(|peer| peer.troubles.is_spared).into(),
        }
    }

    /// The wait at the two promptest relays, which are all that a majority needs. It is at most what two report, so that
    /// no single one can slow the others' edits.
    pub fn shared_wait(&self, now: Time) -> Duration {
        // One that is too starved to answer would keep its last, short wait. It may also be only paused, so this adds little.
        let wait = |peer: &Peer| {
            peer.health.wait().max(2 * WIDEST_SPACING * (now - peer.answered_at > QUIET).into())
        };
        let waits = self.least_first(wait, |_| true);
        waits.len().checked_sub(2).map_or(Duration::ZERO, |most| waits[most.min(MAJORITY - 2)])
    }

    /// Among the relays that answer. A vote can do without the slowest, which may also be lying.
    pub fn second_longest_wait(&self) -> Duration {
        let waits = self.least_first(|peer| peer.health.wait(), |_| true);
        waits.iter().rev().nth(1).copied().unwrap_or_default()
    }

    /// The longest that any origin's batches queue on their way here.
    pub fn batch_lateness(&self) -> Duration {
        let late_ms = self.peers.values().filter(|peer| peer.is_up).map(|peer| peer.batches.late_ms).max();
        Duration::from_millis(late_ms.unwrap_or(0).into())
    }

    /// Returns whether this node has missed more of the peer's batches.
    pub fn handle_batch_news(&mut self, from: NodeId, news: BatchNews) -> bool {
        self.peers
            .get_mut(&from)
            .is_some_and(|peer| std::mem::replace(&mut peer.batches, news).missed != news.missed)
    }

    /// A message has come from the node. Returns whether it is a peer.
    pub fn note_heard(&mut self, from: NodeId, now: Time) -> bool {
        let Some(peer) = self.peers.get_mut(&from) else { return false };
        if peer.heard_at.replace(now).is_none_or(|at| now - at > peer.patience(now)) {
            peer.returned_at = Some(now);
            let shards = peer.shards.clone();
            if self.heard_relays(&shards, now).iter().filter(|relay| *relay != from.relay).count()
                < MAJORITY - 1
            {
                self.rejoined_at = Some(now);
                if shards.overlaps(&self.followed_throughout) {
                    self.followed_throughout = Shards::default();
                }
            }
        }
        true
    }

    /// The relays whose owners of these shards have all been heard lately.
    pub fn heard_relays(&self, shards: &Shards, now: Time) -> RelaySet {
        let is_heard = |relay: &RelayId| {
            let owners =
                self.iter().filter(|(node, peer)| node.relay == *relay && peer.shards.overlaps(shards));
            let heard =
                owners.map(|(_, peer)| peer.heard_at.is_some_and(|at| now - at <= peer.patience(now)));
            heard.min() == Some(true)
        };
        RelayId::ALL.into_iter().filter(is_heard).collect()
    }

    /// When a peer last ended a silence while this node heard too few others to know of every commit, or when
    /// it last gained shards.
    pub fn rejoined_at(&self) -> Option<Time> {
        self.rejoined_at
    }

    /// Wider than being up, which takes a ping and its answer. While a partition heals, it holds of every peer.
    pub fn is_in_touch(&self, node: NodeId, now: Time) -> bool {
        self.was_heard_within(node, SILENCE, now)
            || self.peers.values().any(|peer| peer.returned_at.is_some_and(|at| now - at <= RETURN_SPREAD))
    }

    /// If it has been cut off, it takes as long as this node to notice, and its devices get as long again to leave.
    pub fn may_still_have_devices(&self, node: NodeId, now: Time) -> bool {
        self.was_heard_within(node, 2 * SILENCE, now)
    }

    /// A node that has said that it stops serves no group until it has asked its peers for the newest epoch.
    fn was_heard_within(&self, node: NodeId, span: Duration, now: Time) -> bool {
        self.get(node)
            .filter(|peer| peer.stopped_at.is_none() || peer.stopped_at < peer.took_part_at)
            .is_some_and(|peer| {
                peer.is_up || peer.heard_at.is_some_and(|at| now - at <= span + peer.lateness(now))
            })
    }

    /// Whether the peer had been silent.
    pub fn handle_pong(&mut self, from: NodeId, now: Time, pong: Pong, own: Health) -> bool {
        let Pong { sent_us, can_vote, is_repaired, is_level, health, takes_batches, .. } = pong;
        let Some(peer) = self.peers.get_mut(&from) else { return false };
        let is_back = !peer.is_up && peer.answered_at != Time::default();
        // The notice may have overtaken this answer.
        peer.stopped_at.take_if(|at| *at < Time(sent_us));
        if peer.stopped_at.is_some() {
            return false;
        }
        let took = now - Time(sent_us);
        let sample = took.min(SILENCE);
        peer.round_trip = if peer.is_up { (peer.round_trip * 3 + sample) / 4 } else { sample };
        peer.distance = Some(peer.distance.map_or(sample, |least| sample.min(least + DISTANCE_CREEP)));
        (peer.answered_at, peer.can_vote, peer.is_repaired) = (now, can_vote, is_repaired);
        (peer.is_level, peer.up_since) = (is_level, if peer.is_up { peer.up_since } else { now });
        let lateness = took.saturating_sub(FURTHEST_ROUND_TRIP).min(LONGEST_LAG);
        if lateness >= peer.lateness(now) {
            peer.lateness = (lateness, now);
        }
        let has_time = |health: Health| health.wait().max(health.strain()) < Health::LONG_WAIT;
        let is_queued = peer.is_up && took > QUEUED_ROUND_TRIP && has_time(own) && has_time(health);
        peer.queued_since = is_queued.then(|| peer.queued_since.unwrap_or(now));
        (peer.health, peer.is_behind, peer.release) = (health, !takes_batches, Some(pong.release));
        peer.troubles = pong.troubles;
        peer.is_catching_up = !health.is_ready() && (peer.is_catching_up || is_back);
        if can_vote {
            (peer.silence, peer.checked_at) = (Duration::ZERO, Some(now));
        }
        !std::mem::replace(&mut peer.is_up, true)
    }

    pub fn note_taking_part(&mut self, node: NodeId, now: Time) {
        self.peers.get_mut(&node).into_iter().for_each(|peer| peer.took_part_at = Some(now));
    }

    /// The next [`Peers::expire`] finds it silent.
    pub fn note_stopped(&mut self, node: NodeId, now: Time) {
        self.peers.get_mut(&node).into_iter().for_each(|peer| peer.stopped_at = Some(now));
    }

    /// Whether any peer has just fallen silent.
    pub fn expire(&mut self, now: Time, own_lag: Duration) -> bool {
        for peer in self.peers.values_mut() {
            peer.silence += (now - peer.checked_at.replace(now).unwrap_or(now)).min(LONGEST_TICK);
        }
        self.keepers
            .values_mut()
            .for_each(|keeper| keeper.is_up &= now - keeper.answered_at <= SILENCE + own_lag);
        let silent = self.peers.values_mut().filter(|peer| {
            peer.is_up && (peer.stopped_at.is_some() || now - peer.answered_at > peer.patience(now) + own_lag)
        });
        silent.map(|peer| peer.is_up = false).count() > 0
    }

    /// The worst figure of each relay whose answering nodes are all so.
    fn least_first(
        &self,
        of: impl Fn(&Peer) -> Duration,
        is_so: fn(&Peer) -> bool,
    ) -> SmallVec<[Duration; RELAYS]> {
        let worst = |relay| {
            let answering = self.iter().filter(|(node, peer)| node.relay == relay && peer.is_up);
            answering.map(|(_, peer)| of(peer)).max().filter(|_| self.all_answering(relay, is_so))
        };
        let mut figures: SmallVec<_> = RelayId::ALL.into_iter().filter_map(worst).collect();
        figures.sort_unstable();
        figures
    }

    /// False if none of the relay's nodes answers.
    fn all_answering(&self, relay: RelayId, is_so: impl Fn(&Peer) -> bool) -> bool {
        let answering = || self.iter().filter(|(node, peer)| node.relay == relay && peer.is_up);
        answering().next().is_some() && answering().all(|(_, peer)| is_so(peer))
    }
}
