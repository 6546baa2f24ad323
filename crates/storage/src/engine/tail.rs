//! Recent writes, kept in memory until they are flushed.
//!
//! A tail holds only changes, so writing to it never reads the table. Applying it to a table that already
//! has it changes nothing, so readers need not know how far a flush has got.
//!
//! Most appends are flushed without ever being read. So a write leaves only a mark, and a topic's changes are
//! sorted into its logs when someone first asks for them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::{Bytes, BytesMut};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tessellate_wire::log::{Head, LogId};
use tessellate_wire::prefetch::{prefetch, prefetch_room};
use tessellate_wire::{Malformed, Map, Topic, TopicKey, codec};

use super::layout::Chunk;
use super::log_ends::LogEnds;
use super::topic_tail::{Piece, TopicTail};

/// One write, as the log holds it.
#[derive(Serialize, Deserialize)]
pub enum Change<'a> {
    Put(#[serde(with = "serde_bytes")] &'a [u8], #[serde(with = "serde_bytes")] &'a [u8]),
    Delete(#[serde(with = "serde_bytes")] &'a [u8]),
    Append {
        topic: Topic,
        log: LogId,
        after: Head,
        head: Head,
        #[serde(with = "serde_bytes")]
        records: &'a [u8],
    },
    Trim(Topic, LogId, Head),
    Remove(Topic),
}

#[derive(Default)]
pub struct Tail {
    /// Every change, encoded. The log's writer shares these.
    commits: Vec<Bytes>,
    uncommitted: BytesMut,
    pub rows: BTreeMap<Bytes, Option<Bytes>>,
    /// One for each change to a topic.
    marks: Vec<Mark>,
    ends: LogEnds,
    pub removals: usize,
    /// A flush does not use it, so nobody waits for the lock.
    index: Mutex<Index>,
    /// Of the commits and, roughly, the rows and marks.
    bytes: usize,
}

/// Where a change lies in the commits.
#[derive(Clone, Copy)]
pub struct Place {
    /// Nothing bounds a frame of the log, which is replayed as one commit.
    start: usize,
    commit: u32,
    bytes: u32,
}

/// How a topic's key begins. The topics of one group or user share it.
type Prefix = u64;

#[derive(Clone, Copy)]
struct Mark {
    prefix: Prefix,
    place: Place,
}

#[derive(Default)]
struct Index {
    /// For each mark that came before the last read, the one before it with the same prefix, if that had not been
    /// indexed.
    earlier: Vec<u32>,
    /// For each prefix, the newest of those marks that `topics` lacks.
    unindexed: Map<Prefix, u32>,
    topics: Map<Topic, Arc<TopicTail>>,
}

const UNPOISONED: &str = "a panic stops the node";
const NO_MARK: u32 = u32::MAX;
/// Roughly what a row or an indexed topic costs, with its allocations.
const ENTRY_BYTES: usize = 256;
/// A topic's changes lie all over the commits, so each is prefetched this many before its turn.
pub const CHANGES_AHEAD: usize = 12;

impl Tail {
    pub fn with_capacity(bytes: usize) -> Tail {
        Tail { uncommitted: BytesMut::with_capacity(bytes), ..Tail::default() }
    }

    pub fn record(&mut self, change: Change) {
        assert!(self.ends.admit(&change), "a run must continue its log");
        let start = self.uncommitted.len();
        codec::encode_into(&change, &mut self.uncommitted);
        let place = start..self.uncommitted.len();
        prefetch_room(self.uncommitted.spare_capacity_mut(), place.len());
        self.note(change, place);
    }

    /// Like recording a [`Change::Put`], without another copy of the value.
    pub fn put(&mut self, key: &[u8], value: Bytes) {
        codec::encode_into(&Change::Put(key, &value), &mut self.uncommitted);
        self.set_row(key, Some(value));
    }

    /// Like recording a [`Change::Delete`], for a key that nothing older holds if this tail has its value.
    pub fn take_back(&mut self, key: &[u8]) {
        codec::encode_into(&Change::Delete(key), &mut self.uncommitted);
        let earlier = self.rows.remove(key);
        self.bytes -= earlier.as_ref().map_or(0, row_bytes);
        if earlier.flatten().is_none() {
            self.set_row(key, None);
        }
    }

    /// The changes since the last call, if there are any.
    pub fn commit(&mut self) -> Option<Bytes> {
        let commit = (!self.uncommitted.is_empty()).then(|| self.uncommitted.split().freeze())?;
        self.bytes += commit.len();
        self.commits.push(commit.clone());
        Some(commit)
    }

    /// Takes the changes of a frame of the log. Releases up to 0.4.0 could write appends there that no tail can hold.
    pub fn replay(&mut self, frame: Bytes) -> Result<(), Malformed> {
        let mut start = 0;
        while start < frame.len() {
            let (change, rest) = codec::decode_first(&frame[start..])?;
            let stop = frame.len() - rest.len();
            if self.ends.admit(&change) {
                self.note(change, start..stop);
            } else {
                tracing::warn!("leaving out an append that does not continue its log");
            }
            start = stop;
        }
        self.bytes += frame.len();
        self.commits.push(frame);
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.uncommitted.len() + self.ends.bytes() + ENTRY_BYTES * self.index().topics.len()
    }

    /// Empties the tail and keeps its memory, which is at least `capacity`.
    pub fn emptied(mut self, capacity: usize) -> Tail {
        self.commits.clear();
        self.uncommitted.reserve(capacity);
        self.rows.clear();
        self.marks.clear();
        self.ends.clear();
        self.index().earlier.clear();
        self.index().unindexed.clear();
        self.index().topics.clear();
        Tail { bytes: 0, removals: 0, ..self }
    }

    pub fn changes_to(&self, topic: &Topic) -> Option<Arc<TopicTail>> {
        let mut index = self.linked_index();
        self.catch_up(&mut index, prefix_of(&topic.key()));
        index.topics.get(topic).cloned()
    }

    /// The keys of changed topics, from `from` on, and whether each still has a log. Those after the first
    /// `count` that do may be left out.
    pub fn keys_from(&self, from: &[u8], count: usize) -> Vec<(TopicKey, bool)> {
        let mut index = self.linked_index();
        let later = index.unindexed.keys().copied().filter(|prefix| *prefix >= prefix_of(from));
        // All topics of the first prefix may lie before `from`.
        let wanted = count.saturating_add(self.removals + 1).min(index.unindexed.len());
        let prefixes: Vec<Prefix> = later.k_smallest(wanted).collect();
        prefixes.iter().for_each(|prefix| self.catch_up(&mut index, *prefix));
        let keys = index.topics.iter().map(|(topic, changes)| (topic.key(), !changes.logs.is_empty()));
        keys.filter(|(key, _)| &key[..] >= from && Some(&prefix_of(key)) <= prefixes.last()).collect()
    }

    /// Every changed topic, in the order of their keys.
    pub fn try_for_each_topic<E>(
        &self,
        mut visit: impl FnMut(&Topic, &TopicTail) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut marks = self.marks.clone();
        marks.sort_unstable_by_key(|mark| (mark.prefix, mark.place.commit, mark.place.start));
        let (mut changes, mut ahead) = (Vec::new(), marks.iter().skip(CHANGES_AHEAD));
        for kin in marks.chunk_by(|a, b| a.prefix == b.prefix) {
            changes.clear();
            for mark in kin {
                ahead.next().inspect(|mark| self.prefetch(mark.place));
                changes.push((self.change(mark.place), mark.place));
            }
            changes.sort_by_key(|((topic, _), _)| topic.key());
            for of_topic in changes.chunk_by(|((one, _), _), ((other, _), _)| one == other) {
                let (((topic, _), _), mut tail) = (&of_topic[0], TopicTail::default());
                of_topic.iter().for_each(|((_, change), place)| tail.add(change, *place));
                visit(topic, &tail)?;
            }
        }
        Ok(())
    }

    pub fn chunk(&self, piece: &Piece) -> Chunk<'_> {
        match self.change(piece.place) {
            (_, Change::Append { after, records, .. }) => Chunk { after, end: piece.end, records },
            _ => unreachable!("a piece points at an append"),
        }
    }

    pub fn records(&self, piece: &Piece) -> &[u8] {
        let change = self.encoded(piece.place);
        &change[change.len() - piece.record_bytes as usize..]
    }

    pub fn prefetch(&self, place: Place) {
        prefetch(self.encoded(place));
    }

    fn note(&mut self, change: Change, place: Range<usize>) {
        let topic = match change {
            Change::Put(key, value) => return self.set_row(key, Some(Bytes::copy_from_slice(value))),
            Change::Delete(key) => return self.set_row(key, None),
            Change::Append { topic, .. } | Change::Trim(topic, ..) | Change::Remove(topic) => topic,
        };
        let [commit, bytes] = [self.commits.len(), place.len()]
            .map(|number| u32::try_from(number).expect("a change is no larger than a frame on the wire"));
        let place = Place { start: place.start, commit, bytes };
        self.marks.push(Mark { prefix: prefix_of(&topic.key()), place });
        self.removals += usize::from(matches!(change, Change::Remove(_)));
        self.bytes += size_of::<Mark>();
    }

    fn set_row(&mut self, key: &[u8], value: Option<Bytes>) {
        self.bytes += row_bytes(&value);
        self.bytes -= self.rows.insert(Bytes::copy_from_slice(key), value).as_ref().map_or(0, row_bytes);
    }

    /// Chains the marks since the last call to those with the same prefix.
    fn linked_index(&self) -> MutexGuard<'_, Index> {
        let mut guard = self.index();
        let Index { earlier, unindexed, .. } = &mut *guard;
        for mark in &self.marks[earlier.len()..] {
            earlier.push(unindexed.insert(mark.prefix, earlier.len() as u32).unwrap_or(NO_MARK));
        }
        guard
    }

    /// Indexes the changes to the topics with this prefix.
    fn catch_up(&self, index: &mut Index, prefix: Prefix) {
        let Some(newest) = index.unindexed.get_mut(&prefix) else { return };
        let (mut number, mut places) = (std::mem::replace(newest, NO_MARK), Vec::new());
        while let Some(mark) = self.marks.get(number as usize) {
            places.push(mark.place);
            number = index.earlier[number as usize];
        }
        let mut ahead = places.iter().rev().skip(CHANGES_AHEAD);
        for place in places.iter().rev() {
            ahead.next().inspect(|place| self.prefetch(**place));
            let (topic, change) = self.change(*place);
            Arc::make_mut(index.topics.entry(topic).or_default()).add(&change, *place);
        }
    }

    fn change(&self, place: Place) -> (Topic, Change<'_>) {
        match codec::decode(self.encoded(place)) {
            Ok(change @ (Change::Append { topic, .. } | Change::Trim(topic, ..) | Change::Remove(topic))) => {
                (topic, change)
            }
            _ => unreachable!("a mark points at a change to a topic"),
        }
    }

    fn encoded(&self, place: Place) -> &[u8] {
        let commit = self.commits.get(place.commit as usize).map_or(&self.uncommitted[..], |commit| commit);
        &commit[place.start..][..place.bytes as usize]
    }

    fn index(&self) -> MutexGuard<'_, Index> {
        self.index.lock().expect(UNPOISONED)
    }
}

fn row_bytes(value: &Option<Bytes>) -> usize {
    ENTRY_BYTES + value.as_ref().map_or(0, Bytes::len)
}

#[inline]
fn prefix_of(key: &[u8]) -> Prefix {
    let mut bytes = [0; size_of::<Prefix>()];
    bytes.iter_mut().zip(key).for_each(|(byte, of_key)| *byte = *of_key);
    Prefix::from_be_bytes(bytes)
}

#[cfg(test)]
mod tests;
