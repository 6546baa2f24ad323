//! The storage engine on a simulated disk, counting what its callers make it do.

use std::cell::Cell;
use std::ops::Range;

use bytes::Bytes;
use rand::SeedableRng;
use tessellate_storage::{LogSpan, SimDisk, SimStore, Store, Ticket};
use tessellate_wire::log::{Head, LogId, Run};
use tessellate_wire::{Rng, Topic};

use crate::rig::Disk;

const TAIL_BYTES: usize = 1 << 20;
/// What a call costs besides its bytes, and what one that reads a page of topics does.
const CALL_BYTES: usize = 256;
const LISTING_BYTES: usize = 64 << 10;

pub struct Metered(SimStore, Cell<usize>);

impl Metered {
    /// The bytes that it has read and written since the last call.
    pub fn take_work(&self) -> usize {
        self.1.take()
    }

    fn count(&self, bytes: usize) {
        self.1.set(self.1.get() + CALL_BYTES + bytes);
    }

    pub fn reopened(&self) -> Metered {
        Metered(SimStore::recover(self.0.disk(), TAIL_BYTES).expect("the store opens again"), Cell::new(0))
    }
}

impl Disk for Metered {
    fn empty() -> Metered {
        Metered(
            SimStore::recover(SimDisk::new(&mut Rng::seed_from_u64(0)), TAIL_BYTES).unwrap(),
            Cell::new(0),
        )
    }

    fn sync(&mut self) -> Ticket {
        let ticket = self.commit();
        while self.0.has_log_work() {
            self.0.step_log();
        }
        self.0.step_flush();
        ticket
    }
}

impl Store for Metered {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        let row = self.0.get(key);
        self.count(row.as_ref().map_or(0, Bytes::len));
        row
    }

    fn scan(&self, keys: Range<&[u8]>, limit: usize) -> Vec<(Bytes, Bytes)> {
        let rows = self.0.scan(keys, limit);
        self.count(rows.iter().map(|(key, row)| key.len() + row.len()).sum());
        rows
    }

    fn put(&mut self, key: &[u8], value: Bytes) {
        self.count(value.len());
        self.0.put(key, value);
    }

    fn delete(&mut self, key: &[u8]) {
        self.count(0);
        self.0.delete(key);
    }

    fn logs(&self, topic: &Topic) -> Vec<LogSpan> {
        let logs = self.0.logs(topic);
        self.count(size_of_val(&logs[..]));
        logs
    }

    fn topics_in(&self, keys: Range<&[u8]>, limit: usize) -> Vec<Topic> {
        self.count(LISTING_BYTES);
        self.0.topics_in(keys, limit)
    }

    fn append(&mut self, topic: &Topic, run: &Run, head: Head) {
        self.count(run.records.0.len());
        self.0.append(topic, run, head);
    }

    fn read(&self, topic: &Topic, log: LogId, position: u64, max_bytes: usize) -> Option<Run> {
        let run = self.0.read(topic, log, position, max_bytes);
        self.count(run.as_ref().map_or(0, |run| run.records.0.len()));
        run
    }

    fn trim(&mut self, topic: &Topic, log: LogId, base: Head) {
        self.count(0);
        self.0.trim(topic, log, base);
    }

    fn remove(&mut self, topic: &Topic) {
        self.count(0);
        self.0.remove(topic);
    }

    fn commit(&mut self) -> Ticket {
        self.0.commit()
    }
}
