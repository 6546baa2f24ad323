//! The production storage engine, watched so that the checks know what is durable.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use tessellate_storage::{FetchId, LogSpan, Read, SimStore, Store, Ticket, Values};
use tessellate_wire::Topic;
use tessellate_wire::log::{Head, LogId, Records, Run};
use tessellate_wire::record::Record;

use super::processor::{BYTE_NS, STORE_CALL_NS};

pub struct WatchedStore {
    /// Processor time that the node has yet to be charged.
    pub(super) spent_ns: Cell<u64>,
    pub(super) inner: SimStore,
    uncommitted: Vec<Written>,
    unsynced: VecDeque<(Ticket, Written)>,
}

pub enum Written {
    Row(Bytes),
    Records(Topic, Records),
}

impl WatchedStore {
    pub(super) fn new(inner: SimStore) -> WatchedStore {
        WatchedStore { inner, spent_ns: Cell::new(0), uncommitted: Vec::new(), unsynced: VecDeque::new() }
    }

    fn charge(&self, bytes: usize) {
        self.spent_ns.set(self.spent_ns.get() + STORE_CALL_NS + BYTE_NS * bytes as u64);
    }

    pub(super) fn take_synced(&mut self, synced: Ticket) -> Vec<Written> {
        let count = self.unsynced.partition_point(|(ticket, _)| *ticket <= synced);
        self.unsynced.drain(..count).map(|(_, written)| written).collect()
    }

    /// Everything that a store holds. After recovery it is all durable, reported or not.
    pub(super) fn contents(&self) -> Vec<Written> {
        let rows =
            self.scan(&[]..&[u8::MAX; 2], usize::MAX).into_iter().map(|(_, value)| Written::Row(value));
        let records = self.topics(&[], usize::MAX).into_iter().flat_map(|topic| {
            let runs = self.logs(&topic).into_iter();
            let runs =
                runs.filter_map(move |span| self.read(&topic, span.log, span.base.position, usize::MAX));
            runs.map(move |run| Written::Records(topic, run.records))
        });
        rows.chain(records).collect()
    }
}

impl Store for WatchedStore {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.charge(0);
        self.inner.get(key)
    }

    fn scan(&self, keys: Range<&[u8]>, limit: usize) -> Vec<(Bytes, Bytes)> {
        self.inner.scan(keys, limit)
    }

    fn put(&mut self, key: &[u8], value: Bytes) {
        self.uncommitted.push(Written::Row(value.clone()));
        self.charge(value.len());
        self.inner.put(key, value);
    }

    fn delete(&mut self, key: &[u8]) {
        self.inner.delete(key);
    }

    fn take_back(&mut self, key: &[u8]) {
        self.inner.take_back(key);
    }

    fn logs(&self, topic: &Topic) -> Vec<LogSpan> {
        self.inner.logs(topic)
    }

    fn topics_in(&self, keys: Range<&[u8]>, limit: usize) -> Vec<Topic> {
        self.inner.topics_in(keys, limit)
    }

    /// The engine takes the caller's word for both heads, so they are checked here.
    fn append(&mut self, topic: &Topic, run: &Run, head: Head) {
        let held =
            self.logs(topic).iter().find(|span| span.log == run.log).map_or(Head::START, |span| span.head);
        assert_eq!(held, run.after, "a run must continue its log");
        let chained = run.records.iter().fold(held, |head, record| head.next(&Record::digest(topic, record)));
        assert_eq!(chained, head, "the stated head must follow from the run");
        self.uncommitted.push(Written::Records(*topic, run.records.clone()));
        self.charge(run.records.0.len());
        self.inner.append(topic, run, head);
    }

    fn read(&self, topic: &Topic, log: LogId, position: u64, max_bytes: usize) -> Option<Run> {
        self.inner.read(topic, log, position, max_bytes).inspect(|run| self.charge(run.records.0.len()))
    }

    fn trim(&mut self, topic: &Topic, log: LogId, base: Head) {
        self.inner.trim(topic, log, base);
    }

    fn remove(&mut self, topic: &Topic) {
        self.inner.remove(topic);
    }

    fn commit(&mut self) -> Ticket {
        let ticket = self.inner.commit();
        self.unsynced.extend(self.uncommitted.drain(..).map(|written| (ticket, written)));
        ticket
    }

    fn is_cold(&self, values: Values) -> bool {
        self.inner.is_cold(values)
    }

    fn fetch(&mut self, reads: Vec<Read>, is_urgent: bool) -> Option<FetchId> {
        self.inner.fetch(reads, is_urgent)
    }

    fn poll_fetched(&mut self) -> Option<FetchId> {
        self.inner.poll_fetched()
    }
}
