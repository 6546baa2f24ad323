//! Moves a sealed tail into the table, as a few large chunks for each log.

use tessellate_wire::log::Head;
use tessellate_wire::{Map, Topic, codec};

use super::backend::{Outcome, Sink, Table};
use super::layout::{self, CHECKPOINT, CHUNK, Checkpoint, Chunk, ROW, SPANS};
use super::tail::{CHANGES_AHEAD, Tail};
use super::topic_tail::LogTail;
use crate::LogSpan;

/// A read that starts inside a chunk hashes the records before it, so these bound that cost.
const CHUNK_BYTES: usize = 32 * 1024;
const CHUNK_RECORDS: u64 = 512;

const REMEMBERED_TOPICS: usize = 57_000;
/// Spans are forgotten after one or two times as many, so that a burst leaves no memory behind.
const REMEMBERED_FLUSHES: u8 = 2;

/// The spans that recent flushes wrote. Reading them back is the dearest part of a flush.
#[derive(Default)]
pub struct RecentSpans {
    newer: Map<Topic, Vec<LogSpan>>,
    older: Map<Topic, Vec<LogSpan>>,
    /// Those that have added to `newer`.
    flushes: u8,
    /// How many the last flush changed.
    pub last_topics: usize,
}

/// Writes the tail and its checkpoint at once. Returns the bytes that trims and removals freed.
pub fn flush(
    table: &impl Table,
    tail: &Tail,
    checkpoint: Checkpoint,
    recent: &mut RecentSpans,
) -> Outcome<u64> {
    let mut freed = 0;
    table.ingest(|sink| {
        let mut flush = Flush { table, tail, sink, value: Vec::new(), freed: &mut freed };
        // Their keys come last.
        let (mut all_spans, mut places) = (Vec::new(), Vec::new());
        tail.try_for_each_topic(|topic, changes| {
            let mut spans = recent.take(topic).map_or_else(|| layout::load_spans(table, topic), Ok)?;
            changes.apply(&mut spans);
            let start = all_spans.len();
            codec::encode_into(&spans, &mut all_spans);
            places.push((*topic, (!spans.is_empty()).then_some(start..all_spans.len())));
            recent.remember(*topic, spans);
            if changes.is_removed {
                flush.replace_topic(topic, &changes.logs)
            } else {
                changes.logs.iter().try_for_each(|log| flush.extend_log(topic, log))
            }
        })?;
        recent.end_flush(places.len());
        sink(CHECKPOINT, Some(&codec::encode(&checkpoint)))?;
        tail.rows.iter().try_for_each(|(key, value)| sink(&layout::key(ROW, key), value.as_deref()))?;
        places.into_iter().try_for_each(|(topic, place)| {
            sink(&layout::key(SPANS, &topic.key()), place.map(|place| &all_spans[place]))
        })
    })?;
    Ok(freed)
}

impl RecentSpans {
    fn take(&mut self, topic: &Topic) -> Option<Vec<LogSpan>> {
        self.newer.remove(topic).or_else(|| self.older.remove(topic))
    }

    fn end_flush(&mut self, topics: usize) {
        (self.last_topics, self.flushes) = (topics, self.flushes + 1);
        if self.flushes == REMEMBERED_FLUSHES {
            (self.older, self.flushes) = (std::mem::take(&mut self.newer), 0);
        }
    }

    fn remember(&mut self, topic: Topic, mut spans: Vec<LogSpan>) {
        if self.newer.len() >= REMEMBERED_TOPICS {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
            self.flushes = 0;
        }
        spans.shrink_to_fit();
        self.newer.insert(topic, spans);
    }
}

struct Flush<'a, T> {
    table: &'a T,
    tail: &'a Tail,
    sink: Sink<'a>,
    value: Vec<u8>,
    freed: &'a mut u64,
}

impl<T: Table> Flush<'_, T> {
    fn extend_log(&mut self, topic: &Topic, log: &LogTail) -> Outcome<()> {
        if log.base.position > 0 {
            self.trim(topic, log)?;
        }
        write_chunks(self.tail, topic, log, &mut self.value, self.sink)
    }

    /// Deletes the chunks below the base, and cuts the one that it falls in.
    fn trim(&mut self, topic: &Topic, log: &LogTail) -> Outcome<()> {
        let kept = layout::chunks_after(topic, log.id, log.base.position);
        for entry in self.table.sizes(layout::chunk_key(topic, log.id, 0)..kept.start.clone()) {
            let (key, bytes) = entry?;
            *self.freed += bytes;
            (self.sink)(&key, None)?;
        }
        let Some((key, value)) = self.table.range(kept).next().transpose()? else { return Ok(()) };
        let chunk = Chunk::parse(&key, &value)?;
        if chunk.after.position < log.base.position {
            self.value.clear();
            start_chunk(&chunk, log.base, &mut self.value);
            (self.sink)(&key, Some(&self.value))?;
        }
        Ok(())
    }

    /// A topic that was removed and written again may reuse keys, so the two are merged before writing.
    fn replace_topic(&mut self, topic: &Topic, logs: &[LogTail]) -> Outcome<()> {
        let prefix = layout::key(CHUNK, &topic.key());
        let mut entries = std::collections::BTreeMap::new();
        for entry in self.table.sizes(prefix.clone()..[&prefix[..], &[u8::MAX]].concat()) {
            let (key, bytes) = entry?;
            *self.freed += bytes;
            entries.insert(key.to_vec(), None);
        }
        for log in logs {
            write_chunks(self.tail, topic, log, &mut self.value, &mut |key, value| {
                entries.insert(key.to_vec(), value.map(<[u8]>::to_vec));
                Ok(())
            })?;
        }
        entries.iter().try_for_each(|(key, value)| (self.sink)(key, value.as_deref()))
    }
}

fn write_chunks(tail: &Tail, topic: &Topic, log: &LogTail, value: &mut Vec<u8>, sink: Sink) -> Outcome<()> {
    value.clear();
    let pieces = log.pieces_after(log.base.position);
    let (mut appends, mut ahead) = (pieces.iter().peekable(), pieces.iter().skip(CHANGES_AHEAD));
    let mut first_end = 0;
    while let Some(append) = appends.next() {
        ahead.next().inspect(|piece| tail.prefetch(piece.place));
        if value.is_empty() {
            first_end = append.end;
            start_chunk(&tail.chunk(append), log.base, value);
        } else {
            value.extend_from_slice(tail.records(append));
        }
        let is_full = append.end - first_end >= CHUNK_RECORDS;
        if is_full || appends.peek().is_none_or(|next| value.len() + next.record_bytes as usize > CHUNK_BYTES)
        {
            sink(&layout::chunk_key(topic, log.id, append.end), Some(value))?;
            value.clear();
        }
    }
    Ok(())
}

/// Begins a chunk's value with the records of `first` that are not below `base`.
fn start_chunk(first: &Chunk, base: Head, value: &mut Vec<u8>) {
    let after = if first.after.position < base.position { base } else { first.after };
    codec::encode_into(&after, value);
    value.extend_from_slice(first.split_at(after.position).1);
}
