//! The simplest [`Store`]: the reference that the real one is tested against.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use bytes::Bytes;
use tessellate_wire::Topic;
use tessellate_wire::log::{Head, LogId, Run};
use tessellate_wire::record::Record;

use crate::{LogSpan, Store, Ticket};

#[derive(Debug, Clone, Default)]
pub struct MemoryStore {
    rows: BTreeMap<Bytes, Bytes>,
    topics: BTreeMap<Vec<u8>, BTreeMap<LogId, Log>>,
    ticket: Ticket,
    is_dirty: bool,
}

#[derive(Debug, Clone)]
struct Log {
    /// Each record with the head before it.
    records: Vec<(Head, Vec<u8>)>,
    head: Head,
}

impl MemoryStore {
    fn log_mut(&mut self, topic: &Topic, log: LogId) -> &mut Log {
        self.is_dirty = true;
        let logs = self.topics.entry(topic.key().to_vec()).or_default();
        logs.entry(log).or_insert(Log { records: Vec::new(), head: Head::START })
    }
}

impl Store for MemoryStore {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.rows.get(key).cloned()
    }

    fn scan(&self, keys: Range<&[u8]>, limit: usize) -> Vec<(Bytes, Bytes)> {
        let rows = self.rows.range::<[u8], _>((Bound::Included(keys.start), Bound::Unbounded));
        let rows = rows.take_while(|(key, _)| &key[..] < keys.end).take(limit);
        rows.map(|(key, value)| (key.clone(), value.clone())).collect()
    }

    fn put(&mut self, key: &[u8], value: Bytes) {
        self.is_dirty = true;
        self.rows.insert(Bytes::copy_from_slice(key), value);
    }

    fn delete(&mut self, key: &[u8]) {
        self.is_dirty = true;
        self.rows.remove(key);
    }

    fn logs(&self, topic: &Topic) -> Vec<LogSpan> {
        let logs = self.topics.get(&topic.key()[..]).into_iter().flatten();
        logs.map(|(id, log)| LogSpan {
            log: *id,
            base: log.records.first().map_or(log.head, |(before, _)| *before),
            head: log.head,
        })
        .collect()
    }

    fn topics_in(&self, keys: Range<&[u8]>, limit: usize) -> Vec<Topic> {
        let within = self.topics.range(keys.start.to_vec()..).take_while(|(key, _)| &key[..] < keys.end);
        within.filter_map(|(key, _)| Topic::from_key(key)).take(limit).collect()
    }

    fn append(&mut self, topic: &Topic, run: &Run, head: Head) {
        let log = self.log_mut(topic, run.log);
        assert_eq!(log.head, run.after, "a run must continue its log");
        for record in run.records.iter() {
            log.records.push((log.head, record.to_vec()));
            log.head = log.head.next(&Record::digest(topic, record));
        }
        assert_eq!(log.head, head, "the stated head must follow from the run");
    }

    fn read(&self, topic: &Topic, log: LogId, position: u64, max_bytes: usize) -> Option<Run> {
        let stored = &self.topics.get(&topic.key()[..])?.get(&log)?.records;
        let wanted = stored.get(position.checked_sub(stored.first()?.0.position)? as usize..)?;
        let mut bytes = 0;
        let fitting = wanted.iter().map(|(_, record)| record).take_while(|record| {
            let is_first = bytes == 0;
            bytes += record.len() + 1;
            is_first || bytes <= max_bytes
        });
        Some(Run { log, after: wanted.first()?.0, records: fitting.collect() })
    }

    fn trim(&mut self, topic: &Topic, log: LogId, base: Head) {
        let log = self.log_mut(topic, log);
        log.records.retain(|(before, _)| before.position >= base.position);
        if log.head.position < base.position {
            log.head = base;
        }
    }

    fn remove(&mut self, topic: &Topic) {
        self.is_dirty = true;
        self.topics.remove(&topic.key()[..]);
    }

    fn commit(&mut self) -> Ticket {
        self.ticket.0 += u64::from(std::mem::take(&mut self.is_dirty));
        self.ticket
    }
}
