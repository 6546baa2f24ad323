//! Following each peer's feed of changes, and knowing when this node has caught up with it.

use std::collections::{BTreeMap, VecDeque};

use tessellate_storage::Store;
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::repair::{AskChanges, Changes, Mark, RepairMessage};
use tessellate_wire::{NodeId, RelayId, Shard, Shards, Time, encode};

use super::filling::Filling;
use super::notes::Reading;
use super::pulls::Pulls;
use crate::Boot;
use crate::ladder::Rung;
use crate::owner::Shared;
use crate::owner::replication::copies::patience;
use crate::owner::rows::Table;
use crate::owner::timers::{LONGEST_REPAIR, POLL_EVERY, REPAIR_TIMEOUT};
use crate::peers::{Peer, Peers};
use crate::timers::SHORT_WAIT;

const MOST_DOUBLINGS: u32 = 2;
const MOST_OPEN_QUESTIONS: usize = 8;
/// No further page is asked for while this many topics wait to be copied.
const MAX_BACKLOG: usize = 8192;
const PLEDGES_ROW: &[u8] = b"pledges";

pub struct Follower {
    sources: BTreeMap<NodeId, Source>,
    /// Set until the node has caught up after a start on a disk that may have lost something, or a gain.
    repairing_since: Option<Time>,
    /// What that is about: all shards after a start, and otherwise those that the node has gained.
    repairing: Shards,
    /// The same, until every peer's pledges have been copied.
    lacks_pledges: Shards,
    /// When a peer last told of batches that this node has missed.
    missed_at: Option<Time>,
    pub filling: Filling,
}

/// A peer, as a source of what this node lacks.
#[derive(Default)]
struct Source {
    shards: Shards,
    /// See [`AskChanges::followed`].
    followed: Shards,
    /// It is a node of this relay that keeps moved shards, and no other relay.
    is_keeper: bool,
    caught_up_at: Option<Time>,
    /// The same, by a listing that [counts](Filling::counts).
    filled_at: Option<Time>,
    /// The same, but for the topics that a full disk has turned away.
    compared_at: Option<Time>,
    /// At any page of the last whole listing, and of the one under way.
    was_listed_unfilled: bool,
    is_listing_unfilled: bool,
    /// Until then the backlog waits, since a routine listing names records that are still in batches.
    pull_from: Time,
    stored: Option<Mark>,
    listed: Option<Mark>,
    /// What `caught_up_at` becomes once everything listed has been copied.
    listed_at: Option<Time>,
    /// When that listing ended.
    listed_by: Time,
    question: Option<(u64, Time)>,
    /// Earlier questions about the same page. On a slow node the first answer is to one of these.
    superseded: VecDeque<(u64, Time)>,
    timeouts: u32,
    next_question: Time,
    is_routine: bool,
    is_listed_since_outage: bool,
    /// The peer has batches that this node missed, and has not been asked since it said so.
    has_missed: bool,
    notes: Reading,
}

impl Source {
    /// It keeps its place in the feed, so that only the further shards are listed in full.
    fn widened_to(self, shards: Shards) -> Source {
        let is_listed = self.stored.as_ref().is_some_and(|mark| mark.listing_from.is_none());
        let followed = if is_listed { &self.shards & &shards } else { &self.followed & &shards };
        let stored = self.stored.map(|mark| Mark { listing_from: shards.first_key_from(0), ..mark });
        Source { shards, followed, listed: stored.clone(), stored, ..Source::default() }
    }

    /// Returns whether there was a question.
    fn supersede(&mut self) -> bool {
        let Some(question) = self.question.take() else { return false };
        self.superseded.truncate(MOST_OPEN_QUESTIONS - 1);
        self.superseded.push_front(question);
        true
    }
}

impl Follower {
    pub fn open(store: &mut impl Store, boot: Boot, filling: Filling, now: Time) -> Follower {
        let all_if_noted = |id| Table::Repairing.get(store, id).map(|()| Shards::all()).unwrap_or_default();
        let mut follower = Follower {
            sources: BTreeMap::new(),
            repairing_since: Table::Repairing.get(store, &[]).map(|()| now),
            repairing: all_if_noted(&[]),
            lacks_pledges: all_if_noted(PLEDGES_ROW),
            missed_at: None,
            filling,
        };
        if boot.may_have_lost_data() {
            follower.begin_repair(store, &Shards::all(), now);
        }
        follower
    }

    pub fn begin_repair(&mut self, store: &mut impl Store, shards: &Shards, now: Time) {
        [&[], PLEDGES_ROW].into_iter().for_each(|id| Table::Repairing.put(store, id, &()));
        self.repairing_since = Some(now);
        (self.repairing, self.lacks_pledges) = (&self.repairing | shards, &self.lacks_pledges | shards);
        for source in self.sources.values_mut().filter(|source| source.shards.overlaps(shards)) {
            (source.caught_up_at, source.listed_at, source.notes) = Default::default();
        }
        self.ask_up_to_now();
    }

    /// Whether this relay may have held something of the shard that this node lacks, and has not turned away.
    pub fn may_lack(&self, peers: &Peers, shard: Shard) -> bool {
        let has_it = |keeper: &Peer| keeper.can_vote && keeper.shards.contains(&shard.0);
        let since = self.repairing_since.filter(|_| self.is_repairing_shard(shard));
        since.is_some_and(|since| !self.has_reached(peers, since, |source| source.compared_at))
            || self.unfinished_keepers(peers).any(has_it)
    }

    /// Whether three other relays have reached `since`, and no keeper has more to hand over.
    fn has_reached(&self, peers: &Peers, since: Time, time_of: impl Fn(&Source) -> Option<Time>) -> bool {
        (self.sources.is_empty() || self.latest_for(MAJORITY, time_of) >= Some(since))
            && self.unfinished_keepers(peers).next().is_none()
    }

    /// Whether the keeper's records and notes are here.
    pub fn has_all_of(&self, keeper: NodeId) -> bool {
        self.sources.get(&keeper).is_some_and(|source| source.notes.has_ended())
    }

    /// The sources whose notes are wanted now. Those come after the records that they are about.
    pub fn unread_notes(&mut self) -> impl Iterator<Item = (NodeId, Shards, &mut Reading)> {
        let lacks_pledges = &self.lacks_pledges;
        let is_wanted = move |source: &Source| {
            (source.is_keeper || lacks_pledges.overlaps(&source.shards))
                && source.caught_up_at.is_some()
                && !source.notes.has_ended()
        };
        let sources = self.sources.iter_mut().filter(move |(_, source)| is_wanted(source));
        sources.map(move |(node, source)| {
            let shards =
                if source.is_keeper { source.shards.clone() } else { &source.shards & lacks_pledges };
            (*node, shards, &mut source.notes)
        })
    }

    /// Whether the disk may still lack something that it once held.
    pub fn is_repairing(&self) -> bool {
        self.repairing_since.is_some()
    }

    pub fn is_repairing_shard(&self, shard: Shard) -> bool {
        self.repairing.contains(&shard.0)
    }

    pub fn awaits_keeper(&self, peers: &Peers) -> bool {
        self.unfinished_keepers(peers).next().is_some()
    }

    /// Everything that the peer held at this time is here.
    pub fn caught_up_at(&self, peer: NodeId) -> Option<Time> {
        self.sources.get(&peer)?.caught_up_at
    }

    pub fn is_backlog_due(&self, peer: NodeId, now: Time) -> bool {
        self.sources[&peer].pull_from <= now
    }

    pub fn note_missed(&mut self, peer: NodeId, now: Time) {
        self.sources.entry(peer).and_modify(|source| source.has_missed = true);
        self.missed_at = Some(now);
    }

    pub fn lacks_missed_batches(&self) -> bool {
        self.caught_up_with(MAJORITY - 1) < self.missed_at
    }

    /// Whether the peers that this node has caught up with since they came into touch make a majority with it.
    pub fn is_in_step(&self, peers: &Peers, shard: Shard) -> bool {
        let owners = peers.iter().filter(|(_, peer)| peer.is_up && peer.shards.contains(&shard.0));
        owners.filter(|(node, peer)| self.caught_up_at(*node) >= Some(peer.up_since)).count() + 1 >= MAJORITY
    }

    /// Whether three other relays had nothing at `time` that this node lacks.
    pub fn has_caught_up_since(&self, time: Time) -> bool {
        self.sources.is_empty() || self.caught_up_with(MAJORITY) >= Some(time)
    }

    /// Whether a node that lost nothing has fetched what it missed until `time`. Two other relays do if no more answer,
    /// since they make a majority with this one.
    pub fn has_made_up_for(&self, peers: &Peers, time: Time) -> bool {
        self.sources.is_empty()
            || self.pulled_until(peers, time).min(self.caught_up_with(MAJORITY - 1)) >= Some(time)
    }

    /// Whether every peer's records are here, as it held them at `time` and when it last came into touch. Two relays
    /// make an edit saved, so three of the four may all lack one.
    pub fn is_level(&self, peers: &Peers, time: Time) -> bool {
        peers.iter().all(|(node, peer)| self.caught_up_at(node) >= Some(peer.up_since.max(time)))
            && self.lacks_pledges.is_empty()
            && self.unfinished_keepers(peers).next().is_none()
    }

    /// The same, of the peers that are up.
    pub fn is_level_in_reach(&self, peers: &Peers, time: Time) -> bool {
        peers
            .iter()
            .all(|(node, peer)| !peer.is_up || self.caught_up_at(node) >= Some(peer.up_since.max(time)))
            && !self.awaits_keeper(peers)
    }

    fn unfinished_keepers<'a>(&'a self, peers: &'a Peers) -> impl Iterator<Item = &'a Peer> {
        let unfinished = peers.keepers().filter(|(node, keeper)| keeper.is_up && !self.has_all_of(*node));
        unfinished.map(|(_, keeper)| keeper)
    }

    /// The latest time at which three other relays, or all that answer if those are fewer, had nothing that this
    /// node lacks.
    pub fn pulled_until(&self, peers: &Peers, now: Time) -> Option<Time> {
        if self.sources.is_empty() {
            return Some(now);
        }
        let answering = RelayId::ALL.into_iter().filter(|relay| peers.nearest_round_trip(*relay).is_some());
        self.caught_up_with(answering.count().clamp(1, MAJORITY))
    }

    pub fn caught_up_with(&self, relays: usize) -> Option<Time> {
        self.latest_for(relays, |source| source.caught_up_at)
    }

    /// The latest time that all the nodes of so many other relays have reached.
    fn latest_for(&self, relays: usize, time_of: impl Fn(&Source) -> Option<Time>) -> Option<Time> {
        let mut times = RelayId::ALL.map(|relay| {
            let sources =
                self.sources.iter().filter(|(node, source)| node.relay == relay && !source.is_keeper);
            sources.map(|(_, source)| time_of(source)).min().flatten()
        });
        times.sort_unstable();
        times[times.len() - relays]
    }

    /// Live copying has had a gap, so the next questions cannot leave the last seconds to it.
    pub fn ask_up_to_now(&mut self) {
        for source in self.sources.values_mut() {
            source.supersede();
            // A list of every topic is too costly to ask for twice. The next question follows its answer.
            let listing = source.superseded.front().filter(|_| source.listed.is_none());
            let next_question = listing.map_or(Time(0), |(_, asked_at)| *asked_at + REPAIR_TIMEOUT);
            (source.is_routine, source.next_question) = (false, next_question);
            (source.is_listed_since_outage, source.pull_from) = (false, Time(0));
        }
    }

    /// The disk has room again. No mark has been stored since the first topic was skipped.
    pub fn list_skipped_again(&mut self, pulls: &mut Pulls) {
        for (_, source) in self.sources.iter_mut().filter(|(node, _)| pulls.take_skipped(**node)) {
            (source.listed, source.listed_at) = (source.stored.clone(), None);
            (source.question, source.superseded) = Default::default();
        }
    }

    pub fn update_sources(&mut self, Shared { cx, store, .. }: &mut Shared<impl Store>, pulls: &mut Pulls) {
        let mut earlier = std::mem::take(&mut self.sources);
        for (node, peer) in
            cx.peers.iter().chain(cx.peers.keepers().filter(|(_, keeper)| !keeper.is_expected))
        {
            let (shards, id) = (peer.shards.clone(), encode(&(node, &peer.shards)));
            let source = match earlier.remove(&node) {
                Some(source) if source.shards == shards => source,
                Some(source) if !source.is_keeper => {
                    Table::Marks.delete(store, &encode(&(node, &source.shards)));
                    let source = if source.shards.covers(&shards) {
                        Source { followed: &source.followed & &shards, shards, ..source }
                    } else {
                        pulls.add_peer(node);
                        source.widened_to(shards)
                    };
                    source.stored.iter().for_each(|mark| Table::Marks.put(store, &id, mark));
                    source
                }
                _ => {
                    pulls.add_peer(node);
                    let (stored, is_keeper) =
                        (Table::Marks.get::<Mark>(store, &id), node.relay == cx.id.relay);
                    Source { shards, is_keeper, listed: stored.clone(), stored, ..Source::default() }
                }
            };
            self.sources.insert(node, source);
        }
        earlier
            .iter()
            .for_each(|(node, source)| Table::Marks.delete(store, &encode(&(node, &source.shards))));
        pulls.retain_peers(|peer| self.sources.contains_key(&peer));
    }

    pub fn handle_changes(
        &mut self,
        shared: &mut Shared<impl Store>,
        pulls: &mut Pulls,
        from: NodeId,
        changes: Changes,
    ) {
        let (now, patience) = (shared.cx.now(), patience(&shared.cx));
        let has_copied_all =
            self.repairing_since.is_some_and(|since| self.caught_up_with(RELAYS - 1) >= Some(since));
        let Some(source) = self.sources.get_mut(&from) else { return };
        let mut open = source.question.iter().chain(&source.superseded);
        let Some(&(id, asked_at)) = open.find(|(id, _)| *id == changes.id) else { return };
        // An earlier question may be from before an outage, and then its answer leaves that out.
        let is_fresh = source.question.take().is_some_and(|(latest, _)| latest == id);
        source.superseded.clear();
        source.next_question = source.next_question.min(now);
        let in_shards =
            changes.holdings.into_iter().filter(|holding| source.shards.contains(&holding.topic.shard().0));
        if source.is_listed_since_outage
            && !pulls.has_ready_backlog(from)
            && changes.complete_age_us.is_some()
        {
            source.pull_from = now + patience;
        }
        pulls.want_listed(from, in_shards);
        if changes.is_afresh {
            source.followed = Shards::default();
        }
        source.listed = Some(changes.next);
        (source.is_routine, source.timeouts) = (source.is_routine || is_fresh, 0);
        source.is_listing_unfilled |= !self.filling.counts(changes.fill, &source.shards, has_copied_all);
        if let Some(age_us) = changes.complete_age_us {
            source.was_listed_unfilled = std::mem::take(&mut source.is_listing_unfilled);
            source.listed_at = Some(Time(asked_at.0.saturating_sub(age_us)));
            source.listed_by = now;
            if source.is_routine {
                (source.next_question, source.is_listed_since_outage) = (now + POLL_EVERY, true);
            }
        }
        self.follow_feeds(shared, pulls);
    }

    pub fn follow_feeds(&mut self, Shared { cx, store, .. }: &mut Shared<impl Store>, pulls: &Pulls) {
        let now = cx.now();
        for (node, source) in &mut self.sources {
            let backlog = pulls.backlog(*node);
            let is_dry = backlog == 0 && !pulls.has_backlog_in_flight(*node);
            let counted_at = source.listed_at.filter(|_| is_dry && !source.was_listed_unfilled);
            source.compared_at = source.compared_at.max(counted_at);
            if is_dry && !pulls.has_skipped(*node) {
                source.caught_up_at = source.caught_up_at.max(source.listed_at);
                source.filled_at = source.filled_at.max(counted_at);
                if source.stored != source.listed {
                    source.stored.clone_from(&source.listed);
                    let mark = source.stored.as_ref().expect("a listed mark is never withdrawn");
                    Table::Marks.put(store, &encode(&(node, &source.shards)), mark);
                }
                if source.question.is_none() && std::mem::take(&mut source.has_missed) && source.is_routine {
                    // Not at once, since fewer and larger pulls cost less. One serves for peers that list together.
                    let is_starved = cx.ladder.rung() == Rung::Starved;
                    let every = if is_starved { 2 * POLL_EVERY } else { POLL_EVERY / 2 }.as_micros() as u64;
                    source.next_question = Time(now.0.next_multiple_of(every));
                    source.is_routine = false;
                }
            }
            // A long repair lets its backlog run dry after the last page, so that it can be called complete.
            // On a slow node even a short one would be refilled first, with the boards that are in use.
            let is_last_page = self
                .repairing_since
                .is_some_and(|since| source.caught_up_at < Some(since) && Some(since) <= source.listed_at);
            let may_refill = is_last_page || cx.health.wait() >= SHORT_WAIT;
            let is_finishing = !is_dry
                && source.listed_at > source.caught_up_at
                && (backlog > MAX_BACKLOG / 4 || may_refill && now < source.listed_by + LONGEST_REPAIR);
            let timeout = REPAIR_TIMEOUT * (1 << source.timeouts.min(MOST_DOUBLINGS)) + cx.own_lag();
            let is_awaited = source.question.is_some_and(|(_, asked_at)| now - asked_at < timeout);
            let has_room = backlog < MAX_BACKLOG && !is_finishing;
            if has_room && !is_awaited && now >= source.next_question && cx.peers.round_trip(*node).is_some()
            {
                let id = cx.random();
                source.timeouts += u32::from(source.supersede());
                source.question = Some((id, now));
                let ask = AskChanges {
                    id,
                    shards: source.shards.clone(),
                    followed: source.followed.clone(),
                    since: source.listed.clone(),
                    stored: source.stored.clone(),
                    // A routine listing could leave out the last of what filled the peer.
                    up_to_now: !source.is_routine
                        || source.was_listed_unfilled && self.repairing_since.is_some(),
                };
                cx.send(*node, Lane::Bulk, &PeerMessage::Repair(RepairMessage::AskChanges(ask)));
            }
        }
        let is_read =
            |it: &Source| it.is_keeper || it.notes.has_ended() || !it.shards.overlaps(&self.lacks_pledges);
        if !self.lacks_pledges.is_empty() && self.sources.values().all(is_read) {
            self.lacks_pledges = Shards::default();
            Table::Repairing.delete(store, PLEDGES_ROW);
        }
        if let Some(since) = self.repairing_since
            && self.has_reached(&cx.peers, since, |source| source.filled_at)
        {
            self.filling.note_filled(store, &Shards::all());
            (self.repairing_since, self.repairing) = Default::default();
            Table::Repairing.delete(store, &[]);
            tracing::info!("caught up with a majority of the other relays");
        }
    }
}
