//! Comparing the bucket with the disk, shard by shard: after each start, repair and move, and at intervals.
//!
//! It finds objects that are lost, objects that nothing names, and blobs from before the node had a bucket.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessellate_storage::{Listed, Store};
use tessellate_wire::ids::SHARDS;
use tessellate_wire::{Shard, Time, Topic};

use super::downloads::Reader;
use super::job::{Found, Work};
use super::objects::{self, name_of};
use super::timers::{LONGEST_REST, RETRY, SAMPLE_EVERY, SHORTEST_REST, STRAY_AFTER};
use crate::owner::Shared;

/// A shard, a topic or an object counts as one.
const WORK_PER_TICK: usize = 256;
const TOPICS_PER_SCAN: usize = 32;
/// It pauses while this many blobs wait for the bucket.
const MOST_WAITING: usize = 4096;
/// More are left to the next round.
const MOST_STRAYS: usize = 65_536;
/// It rests so many times as long as a round has taken.
const REST_PER_WORK: u32 = 10;

#[derive(Default)]
pub struct Inventory {
    round: u64,
    due: Time,
    /// `None` while it rests.
    began_at: Option<Time>,
    sampled_at: Time,
    is_listing: bool,
    has_all_rows: bool,
    /// All rows have been compared since it last started over.
    has_ended: bool,
    /// Some of the node's rows have yet to be compared, so they prove nothing.
    pub is_owed: bool,
    /// The shards whose listings have failed in this pass. The next pass follows at once, and has only those.
    failed: BTreeSet<u16>,
    retried: BTreeSet<u16>,
    /// Those that have objects, once the bucket has said so.
    shards: Option<BTreeSet<u16>>,
    shard: u16,
    /// The key of the shard's next topic, or empty at its start.
    from: Vec<u8>,
    /// The shard's objects that no row has named so far.
    unnamed: BTreeMap<String, Listed>,
    /// Those of earlier shards, and when the last of them was found.
    strays: (Vec<String>, Time),
    pub is_deleting: bool,
}

impl Inventory {
    /// A read has found an object lost, and it may not be the only one.
    pub fn suspect_more(&mut self) {
        if self.has_ended {
            self.start_over();
        }
    }

    fn start_over(&mut self) {
        let Inventory { round, has_all_rows, is_deleting, .. } = *self;
        *self =
            Inventory { round: round + 1, has_all_rows, is_deleting, is_owed: true, ..Inventory::default() };
    }

    pub(super) fn handle_found(&mut self, round: u64, found: Option<Found>, now: Time) {
        if round != self.round {
            return;
        }
        self.is_listing = false;
        match found {
            Some(Found::Shards(shards)) => self.shards = Some(shards),
            Some(Found::Objects(listed)) => {
                self.shards.get_or_insert_default().remove(&self.shard);
                self.unnamed = listed.into_iter().map(|object| (object.name.clone(), object)).collect();
            }
            None => {
                if self.shards.is_some() {
                    self.failed.insert(self.shard);
                    self.shard += 1;
                }
                self.due = now + RETRY;
            }
        }
    }
}

impl<S: Store> Shared<S> {
    pub(super) fn review_inventory(&mut self, has_all_rows: bool) {
        let inventory = &mut self.bucket.inventory;
        // What it has found without all rows says nothing about strays, or about the later rows' objects.
        if !std::mem::replace(&mut inventory.has_all_rows, has_all_rows) && has_all_rows {
            inventory.start_over();
        }
        let is_done = has_all_rows && inventory.has_ended;
        inventory.is_owed = !is_done && !self.cx.shards.is_empty() && objects::are_any(&self.store);
    }

    pub(super) fn take_inventory(&mut self) {
        let (now, mut work) = (self.cx.now(), 0);
        while let inventory = &mut self.bucket.inventory
            && work < WORK_PER_TICK
            && inventory.due <= now
            && !inventory.is_listing
            && self.bucket.uploads.len() < MOST_WAITING
        {
            let began_at = *inventory.began_at.get_or_insert(now);
            let (round, shard) = (inventory.round, Shard(inventory.shard));
            let is_compared = !inventory.retried.is_empty() && !inventory.retried.contains(&shard.0);
            let listing = match &inventory.shards {
                None => Work::ListShards { round },
                Some(_) if shard.0 == SHARDS => {
                    (inventory.shards, inventory.shard) = (None, 0);
                    inventory.retried = std::mem::take(&mut inventory.failed);
                    if inventory.retried.is_empty() {
                        inventory.due =
                            now + ((now - began_at) * REST_PER_WORK).clamp(SHORTEST_REST, LONGEST_REST);
                        (inventory.began_at, inventory.sampled_at, inventory.has_ended) = (None, now, true);
                        self.bucket.status.inventories += 1;
                    }
                    return;
                }
                Some(_) if !self.cx.owns(shard) || is_compared => {
                    (inventory.from, inventory.unnamed) = Default::default();
                    inventory.shard += 1;
                    continue;
                }
                Some(unlisted) if unlisted.contains(&shard.0) => Work::ListObjects { round, shard },
                Some(_) => {
                    work += self.compare_next_topics(shard);
                    continue;
                }
            };
            inventory.is_listing = true;
            self.ask_bucket(listing);
        }
    }

    pub(super) fn check_one_object(&mut self) {
        let (now, inventory) = (self.cx.now(), &mut self.bucket.inventory);
        if inventory.has_ended && inventory.began_at.is_none() && now - inventory.sampled_at >= SAMPLE_EVERY {
            inventory.sampled_at = now;
            let shard = Shard(self.cx.random() as u16 % SHARDS);
            let sample = objects::any_from(&self.store, shard, self.cx.random() as usize);
            if let Some((topic, object)) = sample.filter(|(topic, _)| self.cx.owns(topic.shard())) {
                self.download(topic, object, Reader::Check);
            }
        }
    }

    /// Call it only while this node has all that its peers and keepers hold.
    pub(super) fn delete_strays(&mut self) {
        let Inventory { strays: (strays, found_at), is_deleting, .. } = &mut self.bucket.inventory;
        if *is_deleting || self.bucket.confirmed_at < Some(*found_at) {
            return;
        }
        let mut names = strays.split_off(strays.len().saturating_sub(WORK_PER_TICK));
        names.retain(|name| self.is_stray(name));
        if !names.is_empty() {
            self.bucket.inventory.is_deleting = true;
            self.ask_bucket(Work::Delete(names));
        }
    }

    fn is_stray(&self, name: &str) -> bool {
        let Some((topic, position)) = objects::parse_name(name) else { return false };
        let logs = self.store.logs(&topic).into_iter();
        let mut rows = logs.filter_map(|span| objects::holding(&self.store, &topic, span.log, position));
        self.cx.owns(topic.shard())
            && !self.bucket.uploads.contains(&topic)
            && rows.all(|object| name_of(&topic, &object) != name)
    }

    /// Returns the work done.
    fn compare_next_topics(&mut self, shard: Shard) -> usize {
        let from = std::mem::take(&mut self.bucket.inventory.from).max(shard.first_key());
        let topics = self.store.topics(&from, TOPICS_PER_SCAN);
        let (own, later) = topics.split_at(topics.partition_point(|topic| topic.shard() == shard));
        let work: usize = own.iter().map(|topic| 1 + self.compare(*topic)).sum();
        if let Some(last) = own.get(TOPICS_PER_SCAN - 1) {
            self.bucket.inventory.from = [&last.key()[..], &[0]].concat();
            return work;
        }
        let unnamed = std::mem::take(&mut self.bucket.inventory.unnamed);
        let work = work + unnamed.len() + TOPICS_PER_SCAN / 8;
        unnamed.into_values().for_each(|object| self.note_unnamed(object));
        let inventory = &mut self.bucket.inventory;
        let with_objects = inventory.shards.iter().filter_map(|shards| shards.range(shard.0 + 1..).next());
        let next = with_objects.copied().chain(later.first().map(|topic| topic.shard().0));
        inventory.shard = next.fold(SHARDS, u16::min);
        work
    }

    /// Returns how many objects the topic has.
    fn compare(&mut self, topic: Topic) -> usize {
        let Topic::Blob(board, blob) = topic else { return 0 };
        let mut objects = objects::all(&self.store, &topic);
        let (count, unnamed) = (objects.len(), &mut self.bucket.inventory.unnamed);
        objects.retain(|it| {
            unnamed.remove(&name_of(&topic, it)).is_none_or(|found| found.bytes != it.bytes.into())
        });
        self.doubt(topic, &objects);
        if !self.bucket.uploads.contains(&topic)
            && self.store.logs(&topic).iter().any(|span| span.base != span.head)
            && !self.is_passing(board, blob)
        {
            self.review_after(topic, Duration::ZERO);
        }
        count
    }

    fn note_unnamed(&mut self, object: Listed) {
        let Some((topic, _)) = objects::parse_name(&object.name) else { return };
        // Older federations may share a folder, and a deleted group is still known.
        let is_own = topic.group().is_some_and(|group| self.standing(group).is_some());
        let is_old = object.written_unix_s.saturating_add(STRAY_AFTER.as_secs()) < self.cx.clock.unix_s;
        if self.peek(&topic, |state, _| state.is_gone()) {
            self.review_after(topic, Duration::ZERO);
        } else if let (strays, found_at) = &mut self.bucket.inventory.strays
            && is_own
            && is_old
            && strays.len() < MOST_STRAYS
        {
            strays.push(object.name);
            *found_at = self.cx.now();
        }
    }
}
