//! The table on a real disk: an index that holds each value, or its place in the heap.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use fjall::Slice;
use serde::{Deserialize, Serialize};
use tessellate_wire::{Map, codec};

use super::Options;
use super::gauge::{WriteGauge, WriteLoad};
use super::heap::{HeapWriter, Place};
use super::index::{Index, Version};
use super::read_ahead::ReadAhead;
use crate::engine::backend::{Outcome, ReadTable, Sink, Table};
use crate::engine::layout::CHUNK;

/// Smaller chunks stay in the index, where compaction brings a quiet topic's together.
const HEAP_VALUE_BYTES: usize = 384;
/// During a flood that costs too much, and the index keeps only what is hardly larger than its place.
const FLOOD_HEAP_CHUNK_BYTES: usize = 128;
/// How much one step of reclaiming moves, and so how long it can hold up a flush.
const MOVE_BYTES: u64 = 16 << 20;
/// How many values to move are looked up in one pass over the index, and so held in memory.
const LISTED_VALUES: u64 = 500_000;
/// An entry's lengths, sequence number and share of the filters, at most.
const ENTRY_OVERHEAD_BYTES: u64 = 16;
pub const INDEX: &str = "index";

pub struct DiskTable {
    pub index: Index,
    pub gauge: WriteGauge,
    heap_dir: PathBuf,
    heap_bytes: AtomicU64,
    /// Held by whoever changes the table.
    writer: Mutex<HeapWriter>,
    current: Mutex<Reader>,
}

#[derive(Clone)]
struct Reader {
    version: Arc<Version>,
    /// Shared by all readers since heap files were last deleted.
    lease: Arc<()>,
}

struct HeapFile {
    number: u64,
    bytes: u64,
    live_bytes: u64,
    values: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Value<'a> {
    Inline(#[serde(with = "serde_bytes")] &'a [u8]),
    Heap(Place),
}

impl DiskTable {
    pub fn open(dir: &Path, options: &Options) -> Outcome<DiskTable> {
        let (index, heap_dir) = (Index::open(&dir.join(INDEX), options)?, dir.join("heap"));
        let writer = HeapWriter::open(heap_dir.clone())?;
        // Their folders' names are durable only once this one is synced.
        std::fs::File::open(dir)?.sync_all()?;
        let current = Mutex::new(Reader { version: Arc::new(index.version(None)), lease: Arc::new(()) });
        let heap_bytes = AtomicU64::new(writer.files.values().sum());
        Ok(DiskTable {
            index,
            gauge: WriteGauge::new(),
            heap_dir,
            heap_bytes,
            writer: Mutex::new(writer),
            current,
        })
    }

    pub fn disk_bytes(&self) -> u64 {
        self.index_bytes() + self.heap_bytes()
    }

    /// As readers see it. Asking the tree would wait while that syncs.
    pub fn index_bytes(&self) -> u64 {
        lock(&self.current).version.bytes
    }

    pub fn index_runs(&self) -> usize {
        lock(&self.current).version.runs
    }

    pub fn compaction_bytes(&self) -> u64 {
        lock(&self.current).version.step_bytes
    }

    pub fn heap_bytes(&self) -> u64 {
        self.heap_bytes.load(Relaxed)
    }

    pub fn write_gently_for(&self, span: Duration) {
        lock(&self.writer).gentle_until = Some(Instant::now() + span);
    }

    /// Lets readers see the result of compactions, and so lets go of the files that those replaced.
    pub fn refresh(&self) {
        self.publish(&lock(&self.writer));
    }

    /// Deletes each heap file that is a third dead, as soon as what lives in it has moved. The emptiest go first, so
    /// this needs room for part of one file.
    pub fn reclaim_heap(&self) -> Outcome<()> {
        let mut files: Map<u64, HeapFile> = {
            let mut writer = lock(&self.writer);
            writer.close_file()?;
            let unread = |(&number, &bytes)| (number, HeapFile { number, bytes, live_bytes: 0, values: 0 });
            writer.files.iter().map(unread).collect()
        };
        self.for_each_place(|_, place| {
            if let Some(file) = files.get_mut(&place.file) {
                (file.live_bytes, file.values) = (file.live_bytes + place.length, file.values + 1);
            }
        })?;
        let mut sparse: Vec<_> =
            files.into_values().filter(|file| file.live_bytes * 3 <= file.bytes * 2).collect();
        sparse.sort_unstable_by_key(|file| (file.live_bytes, file.number));
        for listed in runs_within(&sparse, LISTED_VALUES, |file| file.values) {
            let mut values: Map<u64, Vec<_>> = listed.iter().map(|file| (file.number, Vec::new())).collect();
            self.for_each_place(|key, place| {
                // The key would otherwise keep its whole block in memory.
                values.entry(place.file).and_modify(|values| values.push((Slice::new(&key), place)));
            })?;
            for files in runs_within(listed, MOVE_BYTES, |file| file.live_bytes) {
                if !self.has_room_for(files.iter().map(|file| file.live_bytes).sum())? {
                    return Ok(());
                }
                let moving = files.iter().filter_map(|file| values.remove(&file.number)).flatten().collect();
                self.empty_and_delete(files, moving)?;
            }
        }
        Ok(())
    }

    /// About what the index would take if it were compacted.
    pub fn live_index_bytes(&self) -> Outcome<u64> {
        let mut entries = (self.reader().version.range)(Vec::new()..vec![u8::MAX]);
        entries.try_fold(0, |bytes, entry| {
            let (key, stored) = entry?;
            Ok(bytes + (key.len() + stored.len()) as u64 + ENTRY_OVERHEAD_BYTES)
        })
    }

    /// Whether this much can be rewritten without filling the disk, which would stop the node.
    pub fn has_room_for(&self, bytes: u64) -> Outcome<bool> {
        Ok(self.index.room.has(bytes)?)
    }

    fn empty_and_delete(&self, files: &[HeapFile], mut values: Vec<(Slice, Place)>) -> Outcome<()> {
        values.sort_unstable_by(|(a, _), (b, _)| a.cmp(b));
        for step in runs_within(&values, MOVE_BYTES, |(_, place)| place.length) {
            self.move_values(step)?;
        }
        let lease = std::mem::take(&mut lock(&self.current).lease);
        while Arc::strong_count(&lease) > 1 {
            std::thread::sleep(Duration::from_millis(1));
        }
        files.iter().try_for_each(|file| lock(&self.writer).delete(file.number))?;
        self.refresh();
        Ok(())
    }

    fn move_values(&self, values: &[(Slice, Place)]) -> Outcome<()> {
        // Nothing waits for this work, so it must not be what puts compaction behind.
        self.index.compactor.let_catch_up(Duration::MAX)?;
        self.ingest(|sink| {
            let version = self.reader().version;
            for (key, place) in values {
                // A flush may have replaced or deleted the value since it was listed.
                if version
                    .files
                    .get(key)?
                    .is_some_and(|stored| *stored == codec::encode(&Value::Heap(*place)))
                {
                    sink(key, Some(&place.read(&self.heap_dir)?))?;
                }
            }
            Ok(())
        })
    }

    fn for_each_place(&self, mut visit: impl FnMut(Slice, Place)) -> Outcome<()> {
        (self.reader().version.range)(Vec::new()..vec![u8::MAX]).try_for_each(|entry| {
            let (key, stored) = entry?;
            if let Value::Heap(place) = codec::decode(&stored)? {
                visit(key, place)
            }
            Ok(())
        })
    }

    fn reader(&self) -> Reader {
        lock(&self.current).clone()
    }

    fn publish(&self, writer: &HeapWriter) {
        self.heap_bytes.store(writer.files.values().sum(), Relaxed);
        let version = Arc::new(self.index.version(Some(&self.reader().version)));
        // Dropping a version may delete files, so that happens outside the lock.
        let _old = std::mem::replace(&mut lock(&self.current).version, version);
    }

    fn resolve(&self, stored: &[u8]) -> Outcome<Bytes> {
        Ok(match codec::decode(stored)? {
            Value::Inline(value) => Bytes::copy_from_slice(value),
            Value::Heap(place) => place.read(&self.heap_dir)?.into(),
        })
    }
}

impl ReadTable for DiskTable {
    fn get(&self, key: &[u8]) -> Outcome<Option<Bytes>> {
        let reader = self.reader();
        reader.version.files.get(key)?.map(|stored| self.resolve(&stored)).transpose()
    }

    fn range(&self, keys: Range<Vec<u8>>) -> impl Iterator<Item = Outcome<(Bytes, Bytes)>> {
        self.range_of_about(keys, 0)
    }

    fn range_of_about(
        &self,
        keys: Range<Vec<u8>>,
        bytes: usize,
    ) -> impl Iterator<Item = Outcome<(Bytes, Bytes)>> {
        let Reader { version, lease } = self.reader();
        let entries = (version.range)(keys).fuse().inspect(move |_| {
            let _lease = &lease;
        });
        ReadAhead::new(entries, &self.heap_dir, bytes)
    }
}

impl Table for DiskTable {
    fn sizes(&self, keys: Range<Vec<u8>>) -> impl Iterator<Item = Outcome<(Bytes, u64)>> {
        (self.reader().version.range)(keys).map(|entry| {
            let (key, stored) = entry?;
            let length = match codec::decode(&stored)? {
                Value::Inline(value) => value.len() as u64,
                Value::Heap(place) => place.length,
            };
            Ok((Bytes::from_owner(key), length))
        })
    }

    fn ingest(&self, fill: impl FnOnce(Sink) -> Outcome<()>) -> Outcome<()> {
        // Outside the lock, so that the files which compaction replaces meanwhile are deleted.
        self.index.compactor.await_room()?;
        let (mut heap, mut stored) = (lock(&self.writer), Vec::new());
        let is_flood = self.gauge.load() == WriteLoad::Flood;
        self.index.ingest(|index| {
            fill(&mut |key, value| {
                let is_flooding = is_flood && key.first() == Some(&CHUNK);
                let least_bytes = if is_flooding { FLOOD_HEAP_CHUNK_BYTES } else { HEAP_VALUE_BYTES };
                let value = match value {
                    None => return index(key, None),
                    Some(value) if value.len() < least_bytes => Value::Inline(value),
                    Some(value) => Value::Heap(heap.append(value, is_flood)?),
                };
                stored.clear();
                codec::encode_into(&value, &mut stored);
                index(key, Some(&stored))
            })?;
            Ok(heap.sync()?)
        })?;
        self.publish(&heap);
        Ok(())
    }
}

/// Cuts `items` into runs that weigh at most `limit`, or are one item.
fn runs_within<T>(items: &[T], limit: u64, weight: impl Fn(&T) -> u64) -> impl Iterator<Item = &[T]> {
    let mut rest = items;
    std::iter::from_fn(move || {
        let mut total = 0;
        let fitting = rest.iter().take_while(|item| {
            total += weight(item);
            total <= limit
        });
        rest.split_off(..fitting.count().max(1))
    })
}

/// A panic under one of these locks has already stopped the store.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("the store has stopped")
}
