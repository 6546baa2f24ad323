//! The list of changed topics that peers follow, so that repair never scans every group.
//!
//! Time is cut into eras, and a topic is listed once in each era in which it changes. Peers read only
//! finished eras, so a later change in the same era cannot slip past them.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessellate_storage::Store;
use tessellate_wire::ids::SHARDS;
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::repair::{AskChanges, Changes, Mark, RepairMessage};
use tessellate_wire::{NodeId, Time, Topic};

use super::Owner;
use super::rows::Table;

const ERA: Duration = Duration::from_secs(10);
const PAGE_TOPICS: usize = 512;
/// A peer that is further behind than this lists every topic instead.
const MAX_ROWS: u64 = 4_000_000;
const PRUNED_PER_TICK: u64 = 256;

pub struct Feed {
    /// Starts at one, so that a freshly loaded topic is never taken as listed.
    pub era: u64,
    era_began: Time,
    /// Rows before this belong to finished eras.
    finished: u64,
    rows: FeedRows,
    unwritten: Vec<Topic>,
    /// The sequence that each peer has stored.
    followers: BTreeMap<NodeId, u64>,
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
            finished: rows.next,
            rows,
            unwritten: Vec::new(),
            followers: BTreeMap::new(),
        }
    }

    /// Must come before every commit, so that no change is durable without its listing.
    pub fn write(&mut self, store: &mut impl Store) {
        for topics in std::mem::take(&mut self.unwritten).chunks(PAGE_TOPICS) {
            Table::Changes.put(store, &self.rows.next.to_be_bytes(), &topics);
            self.rows.next += 1;
            Table::Feed.put(store, &[], &self.rows);
        }
    }

    pub fn is_era_over(&self, now: Time) -> bool {
        now - self.era_began >= ERA
    }

    pub fn end_era(&mut self, store: &mut impl Store, now: Time) {
        self.write(store);
        (self.era, self.era_began, self.finished) = (self.era + 1, now, self.rows.next);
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
}

impl<S: Store> Owner<S> {
    pub(super) fn note_change(&mut self, topic: Topic) {
        let era = self.feed.era;
        if std::mem::replace(&mut self.topic(&topic).noted_era, era) != era {
            self.feed.unwritten.push(topic);
        }
    }

    pub(super) fn prune_feed(&mut self) {
        let feed = &mut self.feed;
        let stored =
            self.cx.peers.iter().map(|(peer, _)| feed.followers.get(&peer).copied().unwrap_or(0)).min();
        let wanted = stored.unwrap_or(0).max(feed.rows.next.saturating_sub(MAX_ROWS));
        let first = wanted.min(feed.rows.first + PRUNED_PER_TICK);
        if first > feed.rows.first {
            (feed.rows.first..first)
                .for_each(|sequence| Table::Changes.delete(&mut self.store, &sequence.to_be_bytes()));
            feed.rows.first = first;
            Table::Feed.put(&mut self.store, &[], &feed.rows);
        }
    }

    /// Returns how many topics were listed.
    pub(super) fn answer_changes(&mut self, from: NodeId, ask: AskChanges) -> usize {
        let now = self.cx.now();
        if ask.up_to_now {
            self.feed.end_era(&mut self.store, now);
        }
        let stored = ask.stored.and_then(|mark| self.feed.sequence_of(&self.store, &mark));
        self.feed.followers.insert(from, stored.unwrap_or(0));
        let known =
            ask.since.and_then(|mark| Some((self.feed.sequence_of(&self.store, &mark)?, mark.listing_from)));
        let first_key = (ask.shards.start.min(SHARDS - 1) << 4).to_be_bytes().to_vec();
        let (mut sequence, listing_from) = known.unwrap_or((self.feed.finished, Some(first_key)));

        let (mut topics, listing_from) = match listing_from {
            Some(from) => self.list_all(&from, ask.shards.end),
            None => (Vec::new(), None),
        };
        while listing_from.is_none() && topics.len() < PAGE_TOPICS && sequence < self.feed.finished {
            topics.extend(
                Table::Changes.get::<Vec<Topic>>(&self.store, &sequence.to_be_bytes()).unwrap_or_default(),
            );
            sequence += 1;
        }
        topics.retain(|topic| ask.shards.contains(&topic.shard().0));
        topics.sort_unstable();
        topics.dedup();
        let listed = topics.len();
        let holdings =
            topics.into_iter().map(|topic| self.peek(&topic, |state, _| state.holding(topic))).collect();
        let is_complete = listing_from.is_none() && sequence == self.feed.finished;
        let changes = Changes {
            id: ask.id,
            holdings,
            next: Mark { boot: self.feed.rows.boot, sequence, listing_from },
            complete_age_us: is_complete.then_some((now - self.feed.era_began).as_micros() as u64),
        };
        self.cx.send(from, Lane::Bulk, &PeerMessage::Repair(RepairMessage::Changes(changes)));
        listed
    }

    /// A page of every topic in key order, with the boards of groups that have epochs but no records yet.
    fn list_all(&mut self, from: &[u8], end_shard: u16) -> (Vec<Topic>, Option<Vec<u8>>) {
        // A peer chose this key, and the disk panics on a very long one.
        let from = &from[..from.len().min(Topic::KEY_BYTES)];
        let group_from = &from[..from.len().min(32)];
        let groups = self.with_epochs(|epochs, host| epochs.groups(host, group_from, PAGE_TOPICS + 2));
        let mut topics = self.store.topics(from, PAGE_TOPICS + 1);
        topics.extend(groups.into_iter().map(Topic::Board).filter(|board| &board.key()[..] >= from));
        topics.retain(|topic| topic.shard().0 < end_shard);
        topics.sort_unstable_by_key(Topic::key);
        topics.dedup();
        let next = topics.get(PAGE_TOPICS).map(|topic| topic.key().to_vec());
        topics.truncate(PAGE_TOPICS);
        (topics, next)
    }
}
