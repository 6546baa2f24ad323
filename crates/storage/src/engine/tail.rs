//! Recent writes, kept in memory until they are flushed.
//!
//! A tail holds only changes, so writing to it never reads the table. Applying it to a table that already
//! has it changes nothing, so readers need not know how far a flush has got.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tessellate_wire::log::{Head, LogId};
use tessellate_wire::{Malformed, Map, Topic, codec};

use super::layout::Chunk;
use crate::LogSpan;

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
    /// Every change, encoded. The log's writer shares these, and the maps are an index into them.
    commits: Vec<Bytes>,
    uncommitted: BytesMut,
    pub rows: BTreeMap<Bytes, Option<Bytes>>,
    pub topics: Map<Topic, TopicTail>,
    /// Of the commits and, roughly, the maps.
    bytes: usize,
}

#[derive(Default)]
pub struct TopicTail {
    /// Whatever older tails and the table hold of the topic is void.
    pub is_removed: bool,
    /// In order of their ids.
    pub logs: Vec<LogTail>,
}

pub struct LogTail {
    pub id: LogId,
    /// The furthest trim, or the start.
    pub base: Head,
    /// The head after the last append, or the start.
    pub head: Head,
    pieces: SmallVec<[Piece; 2]>,
}

/// One append. A flush copies its records without having to decode it.
#[derive(Clone, Copy)]
pub struct Piece {
    /// The log's position after it.
    pub end: u64,
    commit: u32,
    /// Where its change starts in the commit, and where it ends, with the records.
    start: u32,
    stop: u32,
    pub record_bytes: u32,
}

/// Roughly what an entry of either map costs, with its allocations.
const ENTRY_BYTES: usize = 256;

impl Tail {
    pub fn with_capacity(bytes: usize) -> Tail {
        Tail { uncommitted: BytesMut::with_capacity(bytes), ..Tail::default() }
    }

    pub fn record(&mut self, change: Change) {
        let start = self.uncommitted.len();
        codec::encode_into(&change, &mut self.uncommitted);
        self.index(change, start..self.uncommitted.len());
    }

    /// Like recording a [`Change::Put`], without another copy of the value.
    pub fn put(&mut self, key: &[u8], value: Bytes) {
        codec::encode_into(&Change::Put(key, &value), &mut self.uncommitted);
        self.set_row(key, Some(value));
    }

    /// Reads, in loops short enough for the cache misses to overlap, what appending would.
    pub fn warm(&self, logs: &[(Topic, LogId)]) {
        let topics: Vec<_> =
            logs.iter().filter_map(|(topic, log)| Some((self.topics.get(topic)?, *log))).collect();
        let logs: Vec<_> = topics.iter().filter_map(|(topic, log)| topic.log(*log)).collect();
        logs.iter()
            .for_each(|log| _ = black_box((log.head.position, log.pieces.last().map(|piece| piece.end))));
    }

    /// The same for what flushing these topics would read. Their appends lie all over the commits.
    pub fn warm_appends<'a>(&self, topics: impl Iterator<Item = &'a TopicTail>) {
        const CACHE_LINE_BYTES: usize = 64;
        let logs: Vec<&LogTail> = topics.flat_map(|topic| &topic.logs).collect();
        let changes: Vec<&[u8]> =
            logs.iter().flat_map(|log| log.pieces.iter().take(16)).map(|piece| self.change(piece)).collect();
        let lines = changes.iter().flat_map(|change| change.iter().step_by(CACHE_LINE_BYTES).take(8));
        black_box(lines.fold(0, |all, byte| all | byte));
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
            self.index(change, start..stop);
            start = stop;
        }
        self.bytes += frame.len();
        self.commits.push(frame);
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.uncommitted.len()
    }

    /// Empties the tail and keeps its memory, which is at least `capacity`.
    pub fn emptied(mut self, capacity: usize) -> Tail {
        self.commits.clear();
        self.uncommitted.reserve(capacity);
        self.rows.clear();
        self.topics.clear();
        Tail { bytes: 0, ..self }
    }

    pub fn chunk(&self, piece: &Piece) -> Chunk<'_> {
        match codec::decode(self.change(piece)) {
            Ok(Change::Append { after, records, .. }) => Chunk { after, end: piece.end, records },
            _ => unreachable!("a piece points at an append"),
        }
    }

    pub fn records(&self, piece: &Piece) -> &[u8] {
        let change = self.change(piece);
        &change[change.len() - piece.record_bytes as usize..]
    }

    fn change(&self, piece: &Piece) -> &[u8] {
        let commit = self.commits.get(piece.commit as usize).map_or(&self.uncommitted[..], |commit| commit);
        &commit[piece.start as usize..piece.stop as usize]
    }

    fn index(&mut self, change: Change, place: Range<usize>) {
        match change {
            Change::Put(key, value) => self.set_row(key, Some(Bytes::copy_from_slice(value))),
            Change::Delete(key) => self.set_row(key, None),
            Change::Append { topic, log, after, head, records } => {
                let [commit, start, stop, record_bytes] =
                    [self.commits.len(), place.start, place.end, records.len()]
                        .map(|number| u32::try_from(number).expect("a commit is far smaller than 4 GiB"));
                self.bytes += size_of::<Piece>();
                let log = self.log_mut(topic, log);
                let is_first = log.head == Head::START || log.base.position > log.head.position;
                assert!(is_first || log.head == after, "a run must continue its log");
                log.head = head;
                if head.position > after.position {
                    log.pieces.push(Piece { end: head.position, commit, start, stop, record_bytes });
                }
            }
            Change::Trim(topic, log, base) => {
                let log = self.log_mut(topic, log);
                log.base = further(log.base, base);
            }
            Change::Remove(topic) => {
                self.bytes += ENTRY_BYTES;
                self.topics.insert(topic, TopicTail { is_removed: true, logs: Vec::new() });
            }
        }
    }

    fn set_row(&mut self, key: &[u8], value: Option<Bytes>) {
        let size = |value: &Option<Bytes>| ENTRY_BYTES + value.as_ref().map_or(0, Bytes::len);
        self.bytes += size(&value);
        self.bytes -= self.rows.insert(Bytes::copy_from_slice(key), value).as_ref().map_or(0, size);
    }

    fn log_mut(&mut self, topic: Topic, id: LogId) -> &mut LogTail {
        let logs = &mut self.topics.entry(topic).or_default().logs;
        let index = logs.binary_search_by_key(&id, |log| log.id).unwrap_or_else(|index| {
            self.bytes += ENTRY_BYTES;
            logs.reserve_exact(1);
            logs.insert(index, LogTail { id, base: Head::START, head: Head::START, pieces: SmallVec::new() });
            index
        });
        &mut logs[index]
    }
}

impl LogTail {
    pub fn pieces_after(&self, position: u64) -> &[Piece] {
        &self.pieces[self.pieces.partition_point(|piece| piece.end <= position)..]
    }
}

impl TopicTail {
    pub fn log(&self, id: LogId) -> Option<&LogTail> {
        self.logs.get(self.logs.binary_search_by_key(&id, |log| log.id).ok()?)
    }

    /// Brings the topic's spans from before this tail to after it.
    pub fn apply(&self, spans: &mut Vec<LogSpan>) {
        if self.is_removed {
            spans.clear();
        }
        for log in &self.logs {
            let index = spans.binary_search_by_key(&log.id, |span| span.log).unwrap_or_else(|index| {
                spans.insert(index, LogSpan { log: log.id, base: Head::START, head: Head::START });
                index
            });
            let span = &mut spans[index];
            span.base = further(span.base, log.base);
            span.head = further(further(span.head, log.head), span.base);
        }
    }
}

fn further(current: Head, other: Head) -> Head {
    if other.position > current.position { other } else { current }
}
