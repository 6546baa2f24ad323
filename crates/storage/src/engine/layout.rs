//! What the table holds.
//!
//! | Key | Value |
//! |---|---|
//! | `c` topic, log, end position | A chunk: the head before it, then its records |
//! | `k` | The [`Checkpoint`] |
//! | `r` key | A row |
//! | `t` topic | The topic's spans |

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tessellate_wire::log::{Head, LogId};
use tessellate_wire::{Topic, codec};

use super::backend::{Failure, Outcome, ReadTable};
use crate::LogSpan;

pub const CHUNK: u8 = b'c';
pub const CHECKPOINT: &[u8] = b"k";
pub const ROW: u8 = b'r';
pub const SPANS: u8 = b't';

/// How much of the write-ahead log the table holds.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Drawn at random when the store was made.
    pub disk_id: u64,
    /// The first generation that is not in the table.
    pub generation: u64,
    /// The last frame that is.
    pub frame: u64,
}

/// Consecutive records of a log, each behind its length.
pub struct Chunk<'a> {
    pub after: Head,
    pub end: u64,
    pub records: &'a [u8],
}

impl Checkpoint {
    pub fn load(table: &impl ReadTable) -> Outcome<Checkpoint> {
        let bytes = table.get(CHECKPOINT)?.ok_or(Failure::Damaged("the table has no checkpoint".into()))?;
        Ok(codec::decode(&bytes)?)
    }
}

impl<'a> Chunk<'a> {
    pub fn parse(key: &[u8], value: &'a [u8]) -> Outcome<Chunk<'a>> {
        let (after, records) = codec::decode_first(value)?;
        Ok(Chunk { after, end: chunk_end(key)?, records })
    }

    /// The encoded records before `position`, and the rest.
    pub fn split_at(&self, position: u64) -> (&'a [u8], &'a [u8]) {
        let mut rest = self.records;
        for _ in self.after.position..position.min(self.end) {
            rest = codec::decode_first::<&[u8]>(rest).map_or(&[], |(_, rest)| rest);
        }
        self.records.split_at(self.records.len() - rest.len())
    }
}

pub fn key(prefix: u8, rest: &[u8]) -> Vec<u8> {
    [&[prefix], rest].concat()
}

pub fn chunk_key(topic: &Topic, log: LogId, end: u64) -> Vec<u8> {
    [&[CHUNK], &topic.key()[..], &[log.relay.into()], &log.run.to_be_bytes(), &end.to_be_bytes()].concat()
}

pub fn chunk_end(key: &[u8]) -> Outcome<u64> {
    let end = key.last_chunk().ok_or_else(|| Failure::Damaged("a chunk's key is too short".into()))?;
    Ok(u64::from_be_bytes(*end))
}

/// The keys of the chunks that end after `position`.
pub fn chunks_after(topic: &Topic, log: LogId, position: u64) -> Range<Vec<u8>> {
    let just_after = |end| [&chunk_key(topic, log, end)[..], &[0]].concat();
    just_after(position)..just_after(u64::MAX)
}

pub fn load_spans(table: &impl ReadTable, topic: &Topic) -> Outcome<Vec<LogSpan>> {
    let spans = table.get(&key(SPANS, &topic.key()))?;
    Ok(spans.map_or(Ok(Vec::new()), |spans| codec::decode(&spans))?)
}
