//! Recent writes, kept in memory until they are flushed.
//!
//! A tail holds only changes, so writing to it never reads the table. Applying it to a table that already
//! has it changes nothing, so readers need not know how far a flush has got.
//!
//! Most appends are flushed without ever being read. So a write leaves only a mark, and a topic's changes are
//! sorted into its logs when someone first asks for them.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::{Bytes, BytesMut};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tessellate_wire::log::{Head, LogId};
use tessellate_wire::{Malformed, Map, Topic, codec};

use super::layout::Chunk;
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
    pub removals: usize,
    /// A flush does not use it, so nobody waits for the lock.
    index: Mutex<Index>,
    /// Of the commits and, roughly, the rows and marks.
    bytes: usize,
}

/// Where a change lies in the commits.
#[derive(Clone, Copy)]
pub struct Place {
    commit: u32,
    start: u32,
    stop: u32,
}

/// How a topic's key begins. The topics of one group or user share it.
type Prefix = u64;

#[derive(Clone, Copy)]
struct Mark {
    prefix: Prefix,
    place: Place,
    /// The mark before it with the same prefix, if that had not been indexed.
    earlier: u32,
}

#[derive(Default)]
struct Index {
    /// For each prefix, the newest mark that `topics` lacks.
    unindexed: Map<Prefix, u32>,
    topics: Map<Topic, Arc<TopicTail>>,
}

const UNPOISONED: &str = "a panic stops the node";
const NO_MARK: u32 = u32::MAX;
/// Roughly what a row or an indexed topic costs, with its allocations.
const ENTRY_BYTES: usize = 256;
const CACHE_LINE_BYTES: usize = 64;
const WARMED_MARKS: usize = 128;

impl Tail {
    pub fn with_capacity(bytes: usize) -> Tail {
        Tail { uncommitted: BytesMut::with_capacity(bytes), ..Tail::default() }
    }

    pub fn record(&mut self, change: Change) {
        let start = self.uncommitted.len();
        codec::encode_into(&change, &mut self.uncommitted);
        self.note(change, start..self.uncommitted.len());
    }

    /// Like recording a [`Change::Put`], without another copy of the value.
    pub fn put(&mut self, key: &[u8], value: Bytes) {
        codec::encode_into(&Change::Put(key, &value), &mut self.uncommitted);
        self.set_row(key, Some(value));
    }

    /// Reads, in a loop short enough for the cache misses to overlap, what appending would.
    pub fn warm(&self, topics: &[Topic]) {
        let index = self.index();
        topics.iter().for_each(|topic| _ = black_box(index.unindexed.get(&prefix_of(&topic.key())).copied()));
    }

    /// The changes since the last call, if there are any.
    pub fn commit(&mut self) -> Option<Bytes> {
        let commit = (!self.uncommitted.is_empty()).then(|| self.uncommitted.split().freeze())?;
        self.bytes += commit.len();
        self.commits.push(commit.clone());
        Some(commit)
    }

    /// Takes the changes of a frame of the log.
    pub fn replay(&mut self, frame: Bytes) -> Result<(), Malformed> {
        let mut start = 0;
        while start < frame.len() {
            let (change, rest) = codec::decode_first(&frame[start..])?;
            let stop = frame.len() - rest.len();
            self.note(change, start..stop);
            start = stop;
        }
        self.bytes += frame.len();
        self.commits.push(frame);
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.uncommitted.len() + ENTRY_BYTES * self.index().topics.len()
    }

    /// About how many groups and users it has changed topics of.
    pub fn breadth(&self) -> usize {
        self.index().unindexed.len()
    }

    /// Empties the tail and keeps its memory, which is at least `capacity`.
    pub fn emptied(mut self, capacity: usize) -> Tail {
        self.commits.clear();
        self.uncommitted.reserve(capacity);
        self.rows.clear();
        self.marks.clear();
        self.index().unindexed.clear();
        self.index().topics.clear();
        Tail { bytes: 0, removals: 0, ..self }
    }

    pub fn changes_to(&self, topic: &Topic) -> Option<Arc<TopicTail>> {
        let mut index = self.index();
        self.catch_up(&mut index, prefix_of(&topic.key()));
        index.topics.get(topic).cloned()
    }

    /// The keys of changed topics, from `from` on, and whether each still has a log. Those after the first
    /// `count` that do may be left out.
    pub fn keys_from(&self, from: &[u8], count: usize) -> Vec<([u8; Topic::KEY_BYTES], bool)> {
        let mut index = self.index();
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
        let (mut topics, mut done) = (Vec::<(Topic, TopicTail)>::new(), 0usize);
        for kin in marks.chunk_by(|a, b| a.prefix == b.prefix) {
            for mark in kin {
                if done.is_multiple_of(WARMED_MARKS) {
                    self.warm_changes(&marks[done..marks.len().min(done + WARMED_MARKS)]);
                }
                done += 1;
                let (topic, change) = self.change(mark.place);
                let index = topics.binary_search_by_key(&topic.key(), |(known, _)| known.key());
                let index = index.unwrap_or_else(|index| {
                    topics.insert(index, (topic, TopicTail::default()));
                    index
                });
                topics[index].1.add(&change, mark.place);
            }
            topics.drain(..).try_for_each(|(topic, changes)| visit(&topic, &changes))?;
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

    fn note(&mut self, change: Change, place: Range<usize>) {
        let topic = match change {
            Change::Put(key, value) => return self.set_row(key, Some(Bytes::copy_from_slice(value))),
            Change::Delete(key) => return self.set_row(key, None),
            Change::Append { topic, .. } | Change::Trim(topic, ..) | Change::Remove(topic) => topic,
        };
        let [commit, start, stop, number] = [self.commits.len(), place.start, place.end, self.marks.len()]
            .map(|number| u32::try_from(number).expect("a tail is far smaller than 4 GiB"));
        let (prefix, index) = (prefix_of(&topic.key()), self.index.get_mut().expect(UNPOISONED));
        let earlier = index.unindexed.insert(prefix, number).unwrap_or(NO_MARK);
        self.marks.push(Mark { prefix, place: Place { commit, start, stop }, earlier });
        self.removals += usize::from(matches!(change, Change::Remove(_)));
        self.bytes += size_of::<Mark>();
    }

    fn set_row(&mut self, key: &[u8], value: Option<Bytes>) {
        let size = |value: &Option<Bytes>| ENTRY_BYTES + value.as_ref().map_or(0, Bytes::len);
        self.bytes += size(&value);
        self.bytes -= self.rows.insert(Bytes::copy_from_slice(key), value).as_ref().map_or(0, size);
    }

    /// Indexes the changes to the topics with this prefix.
    fn catch_up(&self, index: &mut Index, prefix: Prefix) {
        let Some(newest) = index.unindexed.get_mut(&prefix) else { return };
        let mark = |number: u32| self.marks.get(number as usize).copied();
        let newest = mark(std::mem::replace(newest, NO_MARK));
        let marks: Vec<Mark> = std::iter::successors(newest, |later| mark(later.earlier)).collect();
        for marks in marks.rchunks(WARMED_MARKS) {
            self.warm_changes(marks);
            for mark in marks.iter().rev() {
                let (topic, change) = self.change(mark.place);
                Arc::make_mut(index.topics.entry(topic).or_default()).add(&change, mark.place);
            }
        }
    }

    /// Like [`Tail::warm`], since a topic's changes lie all over the commits.
    fn warm_changes(&self, marks: &[Mark]) {
        for mark in marks {
            let lines = self.encoded(mark.place).iter().step_by(CACHE_LINE_BYTES).take(8);
            black_box(lines.fold(0, |all, byte| all | byte));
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
        &commit[place.start as usize..place.stop as usize]
    }

    fn index(&self) -> MutexGuard<'_, Index> {
        self.index.lock().expect(UNPOISONED)
    }
}

#[inline]
fn prefix_of(key: &[u8]) -> Prefix {
    let mut bytes = [0; size_of::<Prefix>()];
    bytes.iter_mut().zip(key).for_each(|(byte, of_key)| *byte = *of_key);
    Prefix::from_be_bytes(bytes)
}
