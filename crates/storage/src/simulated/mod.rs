//! The engine over a disk in memory, whose every step is taken by the caller.

mod cache;

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rand::RngExt;
use tessellate_wire::Rng;

use self::cache::CachedTable;
use crate::engine::backend::{Backend, Failure, LogFiles, Outcome, ReadTable, Sink, Table, Work};
use crate::engine::fetched::{self, Finding};
use crate::engine::flush::{RecentSpans, flush};
use crate::engine::layout::Checkpoint;
use crate::engine::tail::Tail;
use crate::engine::wal::{Recovered, Wal};
use crate::{Engine, FetchId, Read, Ticket, Values};

pub type SimStore = Engine<Stepped>;

/// What outlives a process. A clone is a copy of the disk.
#[derive(Clone)]
pub struct SimDisk {
    files: SimFiles,
    table: SimTable,
}

pub struct Stepped {
    wal: Wal<SimFiles>,
    table: CachedTable,
    started: VecDeque<FetchId>,
    /// They read at once, so that what they find is as old as it can be.
    running: BTreeMap<FetchId, Vec<Finding>>,
    ended: VecDeque<FetchId>,
    tail_bytes: usize,
    work: VecDeque<Work>,
    /// Written and not yet synced.
    written: Option<Ticket>,
    to_flush: Option<(Arc<Tail>, Checkpoint)>,
    is_flushing: bool,
    recent: RecentSpans,
}

#[derive(Clone, Default)]
struct SimFiles {
    durable: [Vec<u8>; 2],
    /// The page cache: file, offset and bytes.
    unsynced: Vec<(usize, usize, Vec<u8>)>,
}

#[derive(Clone, Default)]
pub struct SimTable(RefCell<BTreeMap<Vec<u8>, Bytes>>);

/// Smaller than a real sector, so that small frames tear too.
const SECTOR_BYTES: usize = 64;

impl SimDisk {
    pub fn new(rng: &mut Rng) -> SimDisk {
        let table = SimTable::default();
        let checkpoint = Checkpoint { disk_id: rng.random(), generation: 0, frame: 0 };
        flush(&table, &Tail::default(), checkpoint, &mut Default::default()).expect("memory does not fail");
        SimDisk { files: SimFiles::default(), table }
    }

    /// Keeps none, all or a random choice of the sectors that were written and not synced.
    pub fn lose_power(&mut self, rng: &mut Rng) {
        let kept = [0.0, 0.5, 0.9, 1.0][rng.random_range(0..4)];
        for (file, offset, bytes) in std::mem::take(&mut self.files.unsynced) {
            for (index, sector) in bytes.chunks(SECTOR_BYTES).enumerate().filter(|_| rng.random_bool(kept)) {
                overwrite(&mut self.files.durable[file], offset + index * SECTOR_BYTES, sector);
            }
        }
    }

    /// Flips one random bit of the log, if it has any.
    pub fn damage_log(&mut self, rng: &mut Rng) {
        let file = &mut self.files.durable[rng.random_range(0..2)];
        if !file.is_empty() {
            let index = rng.random_range(0..file.len());
            file[index] ^= 1 << rng.random_range(0..8);
        }
    }

    /// Every stretch of bytes on the disk, live or not.
    pub fn contents(&self) -> Vec<Vec<u8>> {
        let table = self.table.0.borrow();
        let entries = table.iter().flat_map(|(key, value)| [key.clone(), value.to_vec()]);
        let unsynced = self.files.unsynced.iter().map(|(_, _, bytes)| bytes.clone());
        entries.chain(self.files.durable.iter().cloned()).chain(unsynced).collect()
    }
}

impl SimStore {
    /// Recovers the store. A tail is sealed whenever it reaches `tail_bytes`.
    pub fn recover(disk: SimDisk, tail_bytes: usize) -> Result<SimStore, Failure> {
        let Recovered { wal, sealed, active } = Wal::recover(disk.files, Checkpoint::load(&disk.table)?)?;
        let to_flush = sealed.map(|(tail, checkpoint)| (Arc::new(tail), checkpoint));
        let sealed = to_flush.as_ref().map(|(tail, _)| tail.clone());
        let (table, work, is_flushing) = (CachedTable::new(disk.table), VecDeque::new(), sealed.is_some());
        Ok(Engine::new(
            Stepped {
                wal,
                table,
                started: VecDeque::new(),
                running: BTreeMap::new(),
                ended: VecDeque::new(),
                tail_bytes,
                work,
                written: None,
                to_flush,
                is_flushing,
                recent: RecentSpans::default(),
            },
            sealed,
            active,
        ))
    }

    /// The disk as a killed process would leave it.
    pub fn disk(&self) -> SimDisk {
        SimDisk { files: self.backend.wal.files.clone(), table: self.backend.table.table.clone() }
    }

    /// The number of frames written, across restarts.
    pub fn counter(&self) -> u64 {
        self.backend.wal.counter()
    }

    pub fn has_log_work(&self) -> bool {
        self.backend.written.is_some() || !self.backend.work.is_empty()
    }

    /// Takes the log writer's next step: a write, a seal, or a sync, whose ticket it returns.
    pub fn step_log(&mut self) -> Option<Ticket> {
        let Stepped { wal, work, written, to_flush, .. } = &mut self.backend;
        if written.is_some() {
            wal.sync().expect("memory does not fail");
            return written.take();
        }
        while let Some(Work::Commit(ticket, bytes)) =
            work.pop_front_if(|item| matches!(item, Work::Commit(..)))
        {
            wal.push(bytes);
            *written = Some(ticket);
        }
        if written.is_some() {
            wal.write().expect("memory does not fail");
        } else if let Some(Work::Seal(tail)) = work.pop_front() {
            *to_flush = Some((tail, wal.seal()));
        }
        None
    }

    /// Empties the cache, after which the store is cold, or else lets the whole table fit in it.
    pub fn set_cold(&mut self, is_cold: bool) {
        self.backend.table.cached = is_cold.then(Default::default);
    }

    /// The keys for which the core's own reads would have waited for a disk, since the last call.
    pub fn take_misses(&mut self) -> Vec<Vec<u8>> {
        self.backend.table.misses.take()
    }

    /// One that the core has started. Hand it back to [`SimStore::end_fetch`].
    pub fn poll_fetch(&mut self) -> Option<FetchId> {
        self.backend.started.pop_front()
    }

    pub fn end_fetch(&mut self, id: FetchId) {
        self.backend.ended.push_back(id);
    }

    /// Flushes the sealed tail, if one is ready.
    pub fn step_flush(&mut self) {
        if let Some((tail, checkpoint)) = self.backend.to_flush.take() {
            flush(&self.backend.table.table, &tail, checkpoint, &mut self.backend.recent)
                .expect("memory does not fail");
            self.backend.is_flushing = false;
        }
    }
}

impl Backend for Stepped {
    type Table = CachedTable;

    fn table(&self) -> &CachedTable {
        &self.table
    }

    fn is_cold(&self, _: Values) -> bool {
        self.table.cached.is_some()
    }

    fn fetch(&mut self, id: FetchId, reads: Vec<Read>, _is_urgent: bool) {
        let (misses, findings) = (self.table.misses.take(), self.running.entry(id).or_default());
        reads
            .iter()
            .try_for_each(|read| fetched::fetch(&self.table, read, findings))
            .expect("memory does not fail");
        self.table.misses.replace(misses);
        self.started.push_back(id);
    }

    fn poll_fetched(&mut self) -> Option<(FetchId, Vec<Finding>)> {
        self.running.remove_entry(&self.ended.pop_front()?)
    }

    fn submit(&mut self, work: Work) {
        self.is_flushing |= matches!(work, Work::Seal(_));
        self.work.push_back(work);
    }

    fn is_flushed(&self) -> bool {
        !self.is_flushing
    }

    fn is_flush_due(&mut self, tail_bytes: usize) -> bool {
        tail_bytes >= self.tail_bytes
    }

    fn stop(&self, failure: Failure) -> ! {
        panic!("{failure}")
    }
}

impl LogFiles for SimFiles {
    fn read(&mut self, file: usize) -> io::Result<Vec<u8>> {
        let mut cached = self.clone();
        cached.sync(file)?;
        Ok(std::mem::take(&mut cached.durable[file]))
    }

    fn write(&mut self, file: usize, offset: usize, parts: &[Bytes]) -> io::Result<()> {
        self.unsynced.push((file, offset, parts.concat()));
        Ok(())
    }

    fn sync(&mut self, file: usize) -> io::Result<()> {
        for (_, offset, bytes) in self.unsynced.extract_if(.., |write| write.0 == file) {
            overwrite(&mut self.durable[file], offset, &bytes);
        }
        Ok(())
    }
}

impl ReadTable for SimTable {
    fn get(&self, key: &[u8]) -> Outcome<Option<Bytes>> {
        Ok(self.0.borrow().get(key).cloned())
    }

    fn range(&self, mut keys: Range<Vec<u8>>) -> impl Iterator<Item = Outcome<(Bytes, Bytes)>> {
        std::iter::from_fn(move || {
            let entries = self.0.borrow();
            let (key, value) =
                entries.range(keys.start.clone()..).next().filter(|(key, _)| **key < keys.end)?;
            keys.start = [key, &[0][..]].concat();
            Some(Ok((Bytes::copy_from_slice(key), value.clone())))
        })
    }
}

impl Table for SimTable {
    fn sizes(&self, keys: Range<Vec<u8>>) -> impl Iterator<Item = Outcome<(Bytes, u64)>> {
        self.range(keys).map(|entry| entry.map(|(key, value)| (key, value.len() as u64)))
    }

    fn ingest(&self, fill: impl FnOnce(Sink) -> Outcome<()>) -> Outcome<()> {
        let mut changes: Vec<(Vec<u8>, Option<Bytes>)> = Vec::new();
        fill(&mut |key, value| {
            assert!(changes.last().is_none_or(|(last, _)| &last[..] < key), "keys must ascend");
            changes.push((key.to_vec(), value.map(Bytes::copy_from_slice)));
            Ok(())
        })?;
        let mut entries = self.0.borrow_mut();
        for (key, value) in changes {
            match value {
                Some(value) => entries.insert(key, value),
                None => entries.remove(&key),
            };
        }
        Ok(())
    }
}

fn overwrite(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    let end = offset + bytes.len();
    file.resize(file.len().max(end), 0);
    file[offset..end].copy_from_slice(bytes);
}
