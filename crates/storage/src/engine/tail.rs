//! Recent writes, kept in memory until they are flushed.
//!
//! A tail holds only changes, so writing to it never reads the table. Applying it to a table that already
//! has it changes nothing, so readers need not know how far a flush has got.

use std::collections::BTreeMap;

use bytes::Bytes;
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
    /// Every change, encoded. The rest is an index into it.
    pub changes: Vec<u8>,
    pub rows: BTreeMap<Bytes, Option<Bytes>>,
    pub topics: Map<Topic, TopicTail>,
    index_bytes: usize,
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

/// One append: the position after it, and where its change starts.
#[derive(Clone, Copy)]
struct Piece {
    end: u64,
    offset: usize,
}

/// Roughly what an entry of either map costs, with its allocations.
const ENTRY_BYTES: usize = 256;

impl Tail {
    pub fn with_capacity(bytes: usize) -> Tail {
        Tail { changes: Vec::with_capacity(bytes), ..Tail::default() }
    }

    pub fn record(&mut self, change: Change) {
        let offset = self.changes.len();
        codec::encode_into(&change, &mut self.changes);
        self.index(change, offset);
    }

    /// Takes the changes of a frame of the log.
    pub fn replay(&mut self, frame: &[u8]) -> Result<(), Malformed> {
        codec::messages(frame).try_for_each(|change| change.map(|change| self.record(change)))
    }

    pub fn bytes(&self) -> usize {
        self.changes.len() + self.index_bytes
    }

    /// Empties the tail and keeps its memory.
    pub fn emptied(mut self) -> Tail {
        self.changes.clear();
        self.rows.clear();
        self.topics.clear();
        Tail { index_bytes: 0, ..self }
    }

    /// The appends to `log` that end after `position`.
    pub fn chunks<'a>(&'a self, log: &'a LogTail, position: u64) -> impl Iterator<Item = Chunk<'a>> {
        let pieces = &log.pieces[log.pieces.partition_point(|piece| piece.end <= position)..];
        pieces.iter().map(|piece| match codec::decode_first(&self.changes[piece.offset..]) {
            Ok((Change::Append { after, records, .. }, _)) => Chunk { after, end: piece.end, records },
            _ => unreachable!("a piece points at an append"),
        })
    }

    fn index(&mut self, change: Change, offset: usize) {
        match change {
            Change::Put(key, value) => self.set_row(key, Some(value)),
            Change::Delete(key) => self.set_row(key, None),
            Change::Append { topic, log, after, head, .. } => {
                self.index_bytes += size_of::<Piece>();
                let log = self.log_mut(topic, log);
                let is_first = log.head == Head::START || log.base.position > log.head.position;
                assert!(is_first || log.head == after, "a run must continue its log");
                log.head = head;
                if head.position > after.position {
                    log.pieces.push(Piece { end: head.position, offset });
                }
            }
            Change::Trim(topic, log, base) => {
                let log = self.log_mut(topic, log);
                log.base = further(log.base, base);
            }
            Change::Remove(topic) => {
                self.index_bytes += ENTRY_BYTES;
                self.topics.insert(topic, TopicTail { is_removed: true, logs: Vec::new() });
            }
        }
    }

    fn set_row(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.index_bytes += ENTRY_BYTES + value.map_or(0, <[u8]>::len);
        self.rows.insert(Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice));
    }

    fn log_mut(&mut self, topic: Topic, id: LogId) -> &mut LogTail {
        let logs = &mut self.topics.entry(topic).or_default().logs;
        let index = logs.binary_search_by_key(&id, |log| log.id).unwrap_or_else(|index| {
            self.index_bytes += ENTRY_BYTES;
            logs.reserve_exact(1);
            logs.insert(index, LogTail { id, base: Head::START, head: Head::START, pieces: SmallVec::new() });
            index
        });
        &mut logs[index]
    }
}

impl TopicTail {
    pub fn log(&self, id: LogId) -> Option<&LogTail> {
        self.logs.iter().find(|log| log.id == id)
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
