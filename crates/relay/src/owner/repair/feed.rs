//! The list of changed topics that peers follow, so that repair never scans every group.
//!
//! Time is cut into eras, and a topic is listed once in each era in which it changes. Peers read only
//! finished eras, so a later change in the same era cannot slip past them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessellate_storage::{Read, Store, Values};
use tessellate_wire::news::NewsMark;
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::repair::{AskChanges, Changes, Fill, Mark, RepairMessage};
use tessellate_wire::{NodeId, Set, Shards, Time, Topic, TopicKey};

use crate::owner::Shared;
use crate::owner::fences::Sweep;
use crate::owner::rows::Table;
use crate::owner::timers::{ERA, PAGE_TIME};
use crate::scheduler::LOOKUP_BYTES;

const ROW_TOPICS: usize = 512;
/// A page ends at this many bytes, or when making it has cost as much as reading [`PAGE_COST`].
const PAGE_BYTES: usize = 512 * 1024;
const PAGE_COST: usize = 4096 * LOOKUP_BYTES;
/// Of a topic in a row, even if it is not listed.
const TOPIC_COST: usize = 64;
const MAX_TOLD: usize = 200_000;
/// A peer that is further behind than this lists every topic instead.
const MAX_ROWS: u64 = 4_000_000;
const PRUNED_PER_TICK: u64 = 256;

pub struct Feed {
    /// Starts at one, so that a freshly loaded topic is never taken as listed.
    era: u64,
    era_began: Time,
    /// All that was due by then is in the finished eras. `None` lies before the node's start.
    complete_at: Option<Time>,
    /// A peer that repairs has asked for all up to then, and some fences were still owed.
    awaited: Option<Time>,
    /// Rows before this belong to finished eras.
    finished: u64,
    rows: FeedRows,
    unwritten: Vec<Topic>,
    /// The sequence that each peer has stored.
    followers: BTreeMap<NodeId, u64>,
    /// For peers that are in the middle of a long listing: where they will go on, for which shards.
    told: BTreeMap<NodeId, (Mark, Shards, Told)>,
}

/// A page of the feed, being put together.
pub struct Listing {
    changes: Changes,
    shards: Shards,
    /// Those of them that a full listing is of.
    unfollowed: Shards,
    told: Told,
    /// Topics that `changes.next` is already past.
    todo: Vec<Topic>,
    is_todo_fetched: bool,
    bytes: usize,
    cost: usize,
    began: Time,
}

impl Listing {
    /// Those of the topics that it is about to look at and of the list after them, the first time that it is asked.
    pub fn take_reads(&mut self, shared: &Shared<impl Store>) -> Vec<Read> {
        if std::mem::replace(&mut self.is_todo_fetched, true) || !shared.store.is_cold(Values::Small) {
            return Vec::new();
        }
        let (mut reads, next) = (shared.reads_for_listing(&self.todo), &self.changes.next);
        reads.push(match next.listing_from.as_ref().and_then(|from| listed_from(from, &self.unfollowed)) {
            Some((from, end_shard)) => Read::rehearsed(move |store| {
                Table::Standing.scan_from(store, &from[..from.len().min(32)], ROW_TOPICS + 2);
                store.topics_before(&from, end_shard, ROW_TOPICS + 1);
            }),
            None => Read::Row(Table::Changes.key(&next.sequence.to_be_bytes())),
        });
        reads
    }
}

/// A busy topic is in every era, but a peer that was long away needs to hear of it only once.
struct Told {
    /// These topics were looked at after every change in the rows before this one.
    before: u64,
    /// See [`Feed::complete_at`].
    complete_at: Option<Time>,
    topics: Set<Topic>,
}

#[derive(Default, Serialize, Deserialize)]
struct FeedRows {
    boot: u64,
    first: u64,
    next: u64,
}

impl Feed {
    pub fn open(store: &mut impl Store, boot: u64, now: Time) -> Feed {
        let earlier: FeedRows = Table::Feed.get(store, &[]).unwrap_or_default();
        Table::Boots.put(store, &earlier.boot.to_be_bytes(), &earlier.next);
        let rows = FeedRows { boot, ..earlier };
        Table::Feed.put(store, &[], &rows);
        Feed {
            era: 1,
            era_began: now,
            complete_at: Sweep::open(store, now).done_until(now),
            awaited: None,
            finished: rows.next,
            rows,
            unwritten: Vec::new(),
            followers: BTreeMap::new(),
            told: BTreeMap::new(),
        }
    }

    /// Must come before every commit, so that no change is durable without its listing.
    pub fn write(&mut self, store: &mut impl Store) {
        for topics in std::mem::take(&mut self.unwritten).chunks(ROW_TOPICS) {
            Table::Changes.put(store, &self.rows.next.to_be_bytes(), &topics);
            self.rows.next += 1;
            Table::Feed.put(store, &[], &self.rows);
        }
    }

    /// Tells this start of the node from others.
    pub fn boot(&self) -> u64 {
        self.rows.boot
    }

    pub fn is_era_over(&self, sweep: &Sweep, now: Time) -> bool {
        now - self.era_began >= ERA || self.awaited.is_some() && self.awaited <= sweep.done_until(now)
    }

    /// A fence that is owed counts as a change, or peers could lose their disks in turn before it is raised.
    pub fn end_era(&mut self, shared: &mut Shared<impl Store>) {
        let now = shared.cx.now();
        self.write(&mut shared.store);
        self.complete_at = shared.sweep.done_until(now);
        self.awaited = self.awaited.filter(|at| Some(*at) > self.complete_at);
        (self.era, self.era_began, self.finished) = (self.era + 1, now, self.rows.next);
    }

    pub fn prune(&mut self, store: &mut impl Store, followers: impl Iterator<Item = NodeId>) {
        let stored = followers.map(|peer| self.followers.get(&peer).copied().unwrap_or(0)).min();
        let wanted = stored.unwrap_or(self.finished).max(self.rows.next.saturating_sub(MAX_ROWS));
        let first = wanted.min(self.rows.first + PRUNED_PER_TICK);
        if first > self.rows.first {
            (self.rows.first..first)
                .for_each(|sequence| Table::Changes.delete(store, &sequence.to_be_bytes()));
            self.rows.first = first;
            Table::Feed.put(store, &[], &self.rows);
        }
    }

    pub(super) fn begin_listing(
        &mut self,
        shared: &mut Shared<impl Store>,
        from: NodeId,
        ask: AskChanges,
        fill: Fill,
    ) -> Listing {
        if ask.up_to_now {
            self.awaited = Some(shared.cx.now());
            self.end_era(shared);
        }
        let (store, now) = (&shared.store, shared.cx.now());
        let stored = ask.stored.and_then(|mark| self.sequence_of(store, &mark));
        self.followers.insert(from, stored.unwrap_or(0));
        let told = self.told.remove(&from).filter(|(mark, shards, told)| {
            Some(mark) == ask.since.as_ref() && *shards == ask.shards && mark.sequence < told.before
        });
        let known = ask.since.and_then(|mark| Some((self.sequence_of(store, &mark)?, mark.listing_from)));
        let is_afresh = known.is_none();
        let unfollowed = if is_afresh { ask.shards.clone() } else { &ask.shards - &ask.followed };
        let (sequence, listing_from) = known.unwrap_or((self.finished, ask.shards.first_key_from(0)));
        let fresh = Told { before: self.finished, complete_at: self.complete_at, topics: Set::default() };
        let told = told.map_or(fresh, |(.., told)| told);
        let changes = Changes {
            id: ask.id,
            holdings: Vec::new(),
            next: Mark { boot: self.rows.boot, sequence, listing_from },
            complete_age_us: Some(told.complete_at.map_or(u64::MAX, |at| (now - at).as_micros() as u64)),
            fill,
            is_afresh,
        };
        Listing {
            changes,
            shards: ask.shards,
            unfollowed,
            told,
            todo: Vec::new(),
            is_todo_fetched: false,
            bytes: 0,
            cost: 0,
            began: now,
        }
    }

    /// Where a mark stands today. A crash or an old disk may have cut off the rows that it had reached.
    fn sequence_of(&self, store: &impl Store, mark: &Mark) -> Option<u64> {
        let end = if mark.boot == self.rows.boot {
            self.finished
        } else {
            Table::Boots.get(store, &mark.boot.to_be_bytes())?
        };
        Some(mark.sequence.min(end)).filter(|sequence| *sequence >= self.rows.first)
    }

    pub fn note_change(&mut self, shared: &mut Shared<impl Store>, topic: &Topic) {
        let era = self.era;
        if std::mem::replace(&mut shared.topic(topic).noted_era, era) != era {
            self.unwritten.push(*topic);
        }
    }

    /// Returns the topic's new position, which is behind every mark so far.
    pub fn list_again(&mut self, topic: Topic) -> u64 {
        self.unwritten.push(topic);
        self.news_mark(None).position - 1
    }

    /// Of a position, or of the end.
    pub fn news_mark(&self, position: Option<u64>) -> NewsMark {
        let end = self.rows.next * ROW_TOPICS as u64 + self.unwritten.len() as u64;
        NewsMark { boot: self.rows.boot, position: position.unwrap_or(end) }
    }

    /// Like [`Feed::sequence_of`].
    pub fn position_of(&self, store: &impl Store, mark: NewsMark) -> Option<u64> {
        if mark.boot == self.rows.boot {
            return Some(mark.position);
        }
        let end: u64 = Table::Boots.get(store, &mark.boot.to_be_bytes())?;
        Some(mark.position.min(end * ROW_TOPICS as u64))
    }

    /// Takes one small step, or sends the page.
    pub fn list_next(
        &mut self,
        shared: &mut Shared<impl Store>,
        to: NodeId,
        mut listing: Box<Listing>,
        spent: &mut usize,
    ) -> Option<Box<Listing>> {
        let Listing {
            changes: Changes { holdings, next, .. },
            shards,
            unfollowed,
            told,
            todo,
            is_todo_fetched,
            bytes,
            cost: so_far,
            began,
        } = &mut *listing;
        let is_at_end = next.listing_from.is_none() && next.sequence >= told.before;
        // Another question may have let the feed forget rows meanwhile. The next one then lists every topic.
        let is_pruned = next.listing_from.is_none() && next.sequence < self.rows.first;
        let is_late = *so_far > 0 && shared.cx.now() - *began >= PAGE_TIME;
        *is_todo_fetched &= !todo.is_empty();
        let cost = if let Some(topic) = todo.pop() {
            let holding = shared.peek(&topic, |state, _| state.holding(topic));
            *bytes += TopicKey::USUAL_BYTES + size_of_val(&holding.heads[..]);
            holdings.push(holding);
            shared.peek_cost(&topic)
        } else if is_at_end || is_pruned || is_late || *bytes >= PAGE_BYTES || *so_far >= PAGE_COST {
            self.send_listing(shared, to, *listing, is_at_end);
            return None;
        } else if let Some(from) = next.listing_from.take() {
            (*todo, next.listing_from) = list_all(shared, &from, unfollowed);
            todo.retain(|topic| shards.contains(&topic.shard().0));
            ROW_TOPICS * TOPIC_COST
        } else {
            *todo = Table::Changes.get(&shared.store, &next.sequence.to_be_bytes()).unwrap_or_default();
            next.sequence += 1;
            let cost = LOOKUP_BYTES / 8 + todo.len() * TOPIC_COST;
            todo.retain(|topic| shards.contains(&topic.shard().0) && told.topics.insert(*topic));
            cost
        };
        *so_far += cost;
        *spent += cost;
        Some(listing)
    }

    fn send_listing(
        &mut self,
        shared: &mut Shared<impl Store>,
        to: NodeId,
        listing: Listing,
        is_at_end: bool,
    ) {
        let Listing { mut changes, shards, told, .. } = listing;
        if !is_at_end {
            changes.complete_age_us = None;
            if told.topics.len() < MAX_TOLD {
                self.told.insert(to, (changes.next.clone(), shards, told));
            }
        }
        shared.cx.send(to, Lane::Bulk, &PeerMessage::Repair(RepairMessage::Changes(changes)));
    }
}

/// A peer chose this key, and the disk panics on a very long one.
fn listed_from(from: &[u8], shards: &Shards) -> Option<(Vec<u8>, u16)> {
    shards.scan_from(&from[..from.len().min(TopicKey::MAX_BYTES)])
}

/// A page of every topic in key order, with the boards of groups that have epochs but no records yet.
fn list_all(shared: &mut Shared<impl Store>, from: &[u8], shards: &Shards) -> (Vec<Topic>, Option<Vec<u8>>) {
    let Some((from, end_shard)) = listed_from(from, shards) else { return (Vec::new(), None) };
    let from = &from[..];
    let group_from = &from[..from.len().min(32)];
    let groups = shared.with_epochs(|epochs, host| epochs.groups(host, group_from, ROW_TOPICS + 2));
    let mut topics = shared.store.topics_before(from, end_shard, ROW_TOPICS + 1);
    topics.extend(groups.into_iter().map(Topic::of_group).filter(|board| &board.key()[..] >= from));
    topics.retain(|topic| topic.shard().0 < end_shard);
    topics.sort_unstable_by_key(Topic::key);
    topics.dedup();
    let next = topics.get(ROW_TOPICS).map(|topic| topic.key().to_vec());
    topics.truncate(ROW_TOPICS);
    (topics, next.or_else(|| shards.first_key_from(end_shard)))
}
