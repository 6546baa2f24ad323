//! The store's logic, free of threads and files.
//!
//! Writes go into the active tail, and each commit's bytes go to the write-ahead log. A tail that is full
//! or old is sealed and flushed into the table while a new one fills. At most one is sealed at a time.

pub mod backend;
pub mod fetched;
pub mod flush;
mod hashed;
pub mod layout;
mod log_ends;
mod read;
mod rehearsal;
pub mod tail;
mod topic_tail;
pub mod wal;

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tessellate_wire::Topic;
use tessellate_wire::log::{Head, LogId, Run};

pub use self::backend::Failure;
use self::backend::{Backend, Outcome, Work};
use self::fetched::{Fetched, WithFetched};
use self::hashed::Hashed;
use self::read::View;
pub use self::rehearsal::Rehearsal;
use self::tail::{Change, Tail};
use crate::{FetchId, LogSpan, Read, Store, Ticket, Values};

/// A [`Store`] over a backend. See [`crate::DiskStore`] and [`crate::SimStore`].
pub struct Engine<B> {
    pub(crate) backend: B,
    pub(crate) active: Tail,
    sealed: Option<Arc<Tail>>,
    ticket: Ticket,
    pub(crate) last_fetch: FetchId,
    fetched: Fetched,
    hashed: RefCell<Hashed>,
}

impl<B: Backend> Engine<B> {
    /// The backend must already be flushing `sealed`.
    pub(crate) fn new(backend: B, sealed: Option<Arc<Tail>>, active: Tail) -> Engine<B> {
        Engine {
            backend,
            active,
            sealed,
            ticket: Ticket::default(),
            last_fetch: FetchId::default(),
            fetched: Fetched::default(),
            hashed: RefCell::default(),
        }
    }

    /// Roughly what the table has yet to take of what has been written.
    pub fn unflushed_bytes(&self) -> usize {
        self.active.bytes() + self.sealed.as_ref().map_or(0, |sealed| sealed.bytes())
    }

    fn view<R>(&self, read: impl FnOnce(View<WithFetched<B::Table>>) -> Outcome<R>) -> R {
        let table = &WithFetched { table: self.backend.table(), fetched: &self.fetched };
        self.backend.watch(|| read(self.over(table))).unwrap_or_else(|failure| self.backend.stop(failure))
    }

    fn over<'a, T>(&'a self, table: &'a T) -> View<'a, T> {
        View { table, sealed: self.sealed.as_deref(), active: &self.active, hashed: Some(&self.hashed) }
    }

    fn seal_if_due(&mut self) {
        if let Some(flushed) = self.sealed.take_if(|_| self.backend.is_flushed()) {
            self.backend.retire(flushed);
            self.fetched.forget(self.last_fetch);
        }
        if self.sealed.is_none() && self.active.bytes() > 0 && self.backend.is_flush_due(self.active.bytes())
        {
            let sealed = Arc::new(std::mem::replace(&mut self.active, self.backend.empty_tail()));
            self.backend.submit(Work::Seal(sealed.clone()));
            self.sealed = Some(sealed);
        }
    }
}

impl<B: Backend> Store for Engine<B> {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        self.view(|view| view.get(key))
    }

    fn scan(&self, keys: Range<&[u8]>, limit: usize) -> Vec<(Bytes, Bytes)> {
        self.view(|view| view.scan(keys, limit))
    }

    fn put(&mut self, key: &[u8], value: Bytes) {
        self.active.put(key, value);
    }

    fn delete(&mut self, key: &[u8]) {
        self.active.record(Change::Delete(key));
    }

    fn take_back(&mut self, key: &[u8]) {
        self.active.take_back(key);
    }

    fn logs(&self, topic: &Topic) -> Vec<LogSpan> {
        self.view(|view| view.logs(topic))
    }

    fn topics_in(&self, keys: Range<&[u8]>, limit: usize) -> Vec<Topic> {
        self.view(|view| view.topics_in(keys, limit))
    }

    fn append(&mut self, topic: &Topic, run: &Run, head: Head) {
        let Run { log, after, ref records } = *run;
        self.active.record(Change::Append { topic: *topic, log, after, head, records: &records.0 });
    }

    fn read(&self, topic: &Topic, log: LogId, position: u64, max_bytes: usize) -> Option<Run> {
        self.view(|view| view.read(topic, log, position, max_bytes))
    }

    fn trim(&mut self, topic: &Topic, log: LogId, base: Head) {
        self.active.record(Change::Trim(*topic, log, base));
    }

    fn remove(&mut self, topic: &Topic) {
        self.active.record(Change::Remove(*topic));
    }

    fn commit(&mut self) -> Ticket {
        if let Some(changes) = self.active.commit() {
            self.ticket.0 += 1;
            self.backend.submit(Work::Commit(self.ticket, changes));
        }
        self.seal_if_due();
        self.ticket
    }

    #[inline]
    fn is_cold(&self, values: Values) -> bool {
        self.backend.is_cold(values)
    }

    fn fetch(&mut self, mut reads: Vec<Read>, is_urgent: bool) -> Option<FetchId> {
        reads.retain(|read| !self.over(self.backend.table()).is_in_tails(read));
        (!reads.is_empty()).then(|| {
            self.last_fetch.0 += 1;
            self.backend.fetch(self.last_fetch, reads, is_urgent);
            self.last_fetch
        })
    }

    fn poll_fetched(&mut self) -> Option<FetchId> {
        let (id, findings) = self.backend.poll_fetched()?;
        self.fetched.keep(id, findings);
        Some(id)
    }
}
