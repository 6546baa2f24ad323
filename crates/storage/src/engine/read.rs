//! Reads: the table, overlaid with the sealed and active tails.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::Arc;

use bytes::Bytes;
use itertools::{EitherOrBoth, Itertools};
use tessellate_wire::log::{Head, LogId, Records, Run, head_of};
use tessellate_wire::{Topic, codec};

use super::backend::{Outcome, ReadTable};
use super::hashed::{Hashed, head_after};
use super::layout::{self, Chunk, ROW, SPANS};
use super::tail::Tail;
use super::topic_tail::TopicTail;
use crate::{LogSpan, Read, Rehearsal};

pub struct View<'a, T> {
    pub table: &'a T,
    pub sealed: Option<&'a Tail>,
    pub active: &'a Tail,
    /// Only the core has one, since there are dozens of threads that fetch.
    pub hashed: Option<&'a RefCell<Hashed>>,
}

type Entry = (Bytes, Option<Bytes>);

impl<'a, T: ReadTable> View<'a, T> {
    pub fn get(&self, key: &[u8]) -> Outcome<Option<Bytes>> {
        match self.tails().rev().find_map(|tail| tail.rows.get(key)) {
            Some(value) => Ok(value.clone()),
            None => self.table.get(&layout::key(ROW, key)),
        }
    }

    pub fn scan(&self, keys: Range<&[u8]>, limit: usize) -> Outcome<Vec<(Bytes, Bytes)>> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let bounds = (Bound::Included(keys.start), Bound::Excluded(keys.end));
        let rows = |tail: &'a Tail| tail.rows.range::<[u8], _>(bounds).map(|(k, v)| (k.clone(), v.clone()));
        let recent = overlay(self.sealed.into_iter().flat_map(rows), rows(self.active));
        self.merge(layout::key(ROW, keys.start)..layout::key(ROW, keys.end), recent, limit)
    }

    pub fn logs(&self, topic: &Topic) -> Outcome<Vec<LogSpan>> {
        let mut spans = layout::load_spans(self.table, topic)?;
        self.changes(topic).for_each(|(_, changes)| changes.apply(&mut spans));
        Ok(spans)
    }

    pub fn topics_in(&self, keys: Range<&[u8]>, limit: usize) -> Outcome<Vec<Topic>> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        // Sorting only what can be returned keeps a page cheap however full the tail is.
        let count = limit.saturating_add(self.active.removals);
        let mut recent = BTreeMap::new();
        self.tails().for_each(|tail| recent.extend(tail.keys_from(keys.start, count)));
        recent.retain(|key, _| &key[..] < keys.end);
        let recent =
            recent.iter().map(|(key, exists)| (Bytes::copy_from_slice(key), exists.then(Bytes::new)));
        let entries =
            self.merge(layout::key(SPANS, keys.start)..layout::key(SPANS, keys.end), recent, limit)?;
        Ok(entries.iter().filter_map(|(key, _)| Topic::from_key(key)).collect())
    }

    pub fn read(&self, topic: &Topic, log: LogId, position: u64, max_bytes: usize) -> Outcome<Option<Run>> {
        let (mut recent, mut is_table_void) = (Vec::new(), false);
        let changes: Vec<_> = self.changes(topic).collect();
        for (tail, changes) in &changes {
            if changes.is_removed {
                (recent, is_table_void) = (Vec::new(), true);
            }
            recent.extend(changes.log(log).map(|log| (tail, log)));
        }
        if recent.iter().any(|(_, log)| position < log.base.position) {
            return Ok(None);
        }
        let appends = recent
            .iter()
            .flat_map(|(tail, log)| log.pieces_after(position).iter().map(|piece| tail.chunk(piece)));
        let mut appends = appends.peekable();
        let mut page =
            Page { topic, hashed: self.hashed, position, room: max_bytes, after: None, records: Vec::new() };
        if !is_table_void && appends.peek().is_none_or(|first| first.after.position > position) {
            for entry in self.table.range_of_about(layout::chunks_after(topic, log, position), max_bytes) {
                let (key, value) = entry?;
                if !page.take(&Chunk::parse(&key, &value)?) {
                    return Ok(page.into_run(log));
                }
            }
        }
        appends.all(|append| page.take(&append));
        Ok(page.into_run(log))
    }

    /// Makes the read, and drops the result.
    pub fn rehearse(&self, read: &Read) -> Outcome<()> {
        match read {
            Read::Row(key) => self.get(key).map(drop),
            Read::Rows { keys, limit } => self.scan(&keys.start..&keys.end, *limit).map(drop),
            Read::Logs(topic) => self.logs(topic).map(drop),
            &Read::Run { ref topic, log, position, max_bytes } => {
                self.read(topic, log, position, max_bytes).map(drop)
            }
            &Read::Records { ref topic, ref cursor, mut max_bytes } => {
                for span in self.logs(topic)? {
                    let position = head_of(cursor, span.log).position.max(span.base.position);
                    if position < span.head.position && max_bytes > 0 {
                        let run = self.read(topic, span.log, position, max_bytes)?;
                        max_bytes = max_bytes.saturating_sub(run.map_or(0, |run| run.records.0.len()));
                    }
                }
                Ok(())
            }
            Read::Rehearsed(work) => Rehearsal::play(self.table, &**work),
        }
    }

    /// Whether the read needs nothing of the table.
    pub fn is_in_tails(&self, read: &Read) -> bool {
        match *read {
            Read::Row(ref key) => self.tails().any(|tail| tail.rows.contains_key(&key[..])),
            Read::Run { ref topic, log, position, .. } => self.changes(topic).any(|(tail, changes)| {
                let first = changes.log(log).and_then(|log| log.pieces_after(position).first());
                first.is_some_and(|piece| tail.chunk(piece).after.position <= position)
            }),
            Read::Rows { .. } | Read::Logs(_) | Read::Records { .. } | Read::Rehearsed(_) => false,
        }
    }

    /// Oldest first.
    fn tails(&self) -> impl DoubleEndedIterator<Item = &'a Tail> {
        self.sealed.into_iter().chain([self.active])
    }

    fn changes(&self, topic: &Topic) -> impl Iterator<Item = (&'a Tail, Arc<TopicTail>)> {
        self.tails().filter_map(move |tail| Some((tail, tail.changes_to(topic)?)))
    }

    /// The first `limit` entries of the table's range, without their prefix, as changed by `recent`.
    fn merge(
        &self,
        keys: Range<Vec<u8>>,
        recent: impl Iterator<Item = Entry>,
        limit: usize,
    ) -> Outcome<Vec<(Bytes, Bytes)>> {
        self.table.range(keys).process_results(|stored| {
            let entries = overlay(stored.map(|(key, value)| (key.slice(1..), Some(value))), recent);
            entries.filter_map(|(key, value)| Some((key, value?))).take(limit).collect()
        })
    }
}

fn overlay(
    older: impl Iterator<Item = Entry>,
    newer: impl Iterator<Item = Entry>,
) -> impl Iterator<Item = Entry> {
    older.merge_join_by(newer, |a, b| a.0.cmp(&b.0)).map(EitherOrBoth::into_right)
}

/// A run being gathered from chunks.
struct Page<'a> {
    topic: &'a Topic,
    hashed: Option<&'a RefCell<Hashed>>,
    /// Of the next record wanted.
    position: u64,
    room: usize,
    after: Option<Head>,
    records: Vec<u8>,
}

impl Page<'_> {
    /// Adds what fits, and returns whether the next chunk is wanted.
    fn take(&mut self, chunk: &Chunk) -> bool {
        // The table and the sealed tail overlap once its flush has landed.
        if chunk.end <= self.position {
            return true;
        }
        if chunk.after.position > self.position {
            return false;
        }
        let (skipped, wanted) = chunk.split_at(self.position);
        self.after.get_or_insert_with(|| head_after(self.hashed, self.topic, chunk.after, skipped));
        let mut rest = wanted;
        while let Ok((record, unread)) = codec::decode_first::<&[u8]>(rest) {
            let is_first = self.records.is_empty() && rest.len() == wanted.len();
            if record.len() >= self.room && !is_first {
                break;
            }
            self.room = self.room.saturating_sub(record.len() + 1);
            self.position += 1;
            rest = unread;
        }
        self.records.extend_from_slice(&wanted[..wanted.len() - rest.len()]);
        rest.is_empty()
    }

    fn into_run(self, log: LogId) -> Option<Run> {
        Some(Run { log, after: self.after?, records: Records(self.records.into()) })
    }
}
