//! A stand-in for the store, on which another thread can go through a piece of the core's work.

use std::cell::OnceCell;
use std::ops::Range;

use bytes::Bytes;
use tessellate_wire::Topic;
use tessellate_wire::log::{Head, LogId, Run};

use super::backend::{Failure, Outcome, ReadTable};
use super::read::View;
use super::tail::{Change, Tail};
use crate::{LogSpan, Store, Ticket};

/// It lacks the last seconds' writes, and the table may change between two of its reads. So the work must not count on
/// rows agreeing with each other. What it writes is dropped at its end.
pub struct Rehearsal<'a> {
    table: AnyTable<'a>,
    written: Tail,
    /// A read that fails finds nothing, and stops the store afterwards.
    failure: OnceCell<Failure>,
}

type Entries<'a> = Box<dyn Iterator<Item = Outcome<(Bytes, Bytes)>> + 'a>;

struct AnyTable<'a> {
    get: &'a dyn Fn(&[u8]) -> Outcome<Option<Bytes>>,
    range: &'a dyn Fn(Range<Vec<u8>>, usize) -> Entries<'a>,
}

impl<'a> Rehearsal<'a> {
    pub(super) fn play(table: &impl ReadTable, work: &dyn Fn(&mut Rehearsal)) -> Outcome<()> {
        let table = AnyTable {
            get: &|key| table.get(key),
            range: &|keys, bytes| Box::new(table.range_of_about(keys, bytes)),
        };
        let mut rehearsal = Rehearsal { table, written: Tail::default(), failure: OnceCell::new() };
        work(&mut rehearsal);
        rehearsal.failure.into_inner().map_or(Ok(()), Err)
    }

    fn view<R: Default>(&self, read: impl FnOnce(View<AnyTable<'a>>) -> Outcome<R>) -> R {
        let found = read(View { table: &self.table, sealed: None, active: &self.written, hashed: None });
        found.map_err(|failure| self.failure.set(failure)).unwrap_or_default()
    }
}

impl Store for Rehearsal<'_> {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.view(|view| view.get(key))
    }

    fn scan(&self, keys: Range<&[u8]>, limit: usize) -> Vec<(Bytes, Bytes)> {
        self.view(|view| view.scan(keys, limit))
    }

    fn put(&mut self, key: &[u8], value: Bytes) {
        self.written.put(key, value);
    }

    fn delete(&mut self, key: &[u8]) {
        self.written.record(Change::Delete(key));
    }

    fn logs(&self, topic: &Topic) -> Vec<LogSpan> {
        self.view(|view| view.logs(topic))
    }

    fn topics_in(&self, keys: Range<&[u8]>, limit: usize) -> Vec<Topic> {
        self.view(|view| view.topics_in(keys, limit))
    }

    fn append(&mut self, _: &Topic, _: &Run, _: Head) {}

    fn read(&self, topic: &Topic, log: LogId, position: u64, max_bytes: usize) -> Option<Run> {
        self.view(|view| view.read(topic, log, position, max_bytes))
    }

    fn trim(&mut self, topic: &Topic, log: LogId, base: Head) {
        self.written.record(Change::Trim(*topic, log, base));
    }

    fn remove(&mut self, topic: &Topic) {
        self.written.record(Change::Remove(*topic));
    }

    fn commit(&mut self) -> Ticket {
        Ticket::default()
    }
}

impl ReadTable for AnyTable<'_> {
    fn get(&self, key: &[u8]) -> Outcome<Option<Bytes>> {
        (self.get)(key)
    }

    fn range(&self, keys: Range<Vec<u8>>) -> impl Iterator<Item = Outcome<(Bytes, Bytes)>> {
        (self.range)(keys, 0)
    }

    fn range_of_about(
        &self,
        keys: Range<Vec<u8>>,
        bytes: usize,
    ) -> impl Iterator<Item = Outcome<(Bytes, Bytes)>> {
        (self.range)(keys, bytes)
    }
}
