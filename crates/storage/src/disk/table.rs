//! The table, in fjall. It is written only by ingesting sorted files, never through fjall's own journal.

use std::ops::Range;
use std::path::Path;

use bytes::Bytes;
use fjall::config::{BlockSizePolicy, CompressionPolicy, PartitioningPolicy};
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions};

use crate::engine::backend::{Failure, Outcome, Sink, Table};

/// Larger values live in blob files, which compaction does not rewrite. Smaller chunks stay in the tree,
/// where compaction brings a quiet topic's together.
const BLOB_BYTES: u32 = 2048;
/// Ingestion has no brake of its own, and every run that awaits compaction slows reads.
const MAX_UNCOMPACTED_TABLES: usize = 24;

#[derive(Clone)]
pub struct FjallTable {
    keyspace: Keyspace,
    _database: Database,
}

impl FjallTable {
    pub fn open(dir: &Path, cache_bytes: u64) -> Outcome<FjallTable> {
        let builder = Database::builder(dir).cache_size(cache_bytes).max_cached_files(Some(256));
        let database = builder.worker_threads(2).open()?;
        // Records are ciphertext and keys are hashes, so nothing compresses.
        let blobs = KvSeparationOptions::default().compression(CompressionType::None);
        let keyspace = database.keyspace("store", || {
            KeyspaceCreateOptions::default()
                .with_kv_separation(Some(blobs.separation_threshold(BLOB_BYTES)))
                .data_block_compression_policy(CompressionPolicy::disabled())
                .data_block_size_policy(BlockSizePolicy::all(4096))
                .index_block_partitioning_policy(PartitioningPolicy::all(true))
        })?;
        Ok(FjallTable { keyspace, _database: database })
    }

    pub fn disk_bytes(&self) -> u64 {
        self.keyspace.disk_space()
    }

    pub fn is_compaction_behind(&self) -> bool {
        self.keyspace.l0_table_count() > MAX_UNCOMPACTED_TABLES
    }

    /// The first pass finds the dead values, and the second rewrites the blob files that hold them.
    pub fn reclaim(&self) -> Outcome<()> {
        self.keyspace.major_compact()?;
        Ok(self.keyspace.major_compact()?)
    }
}

impl Table for FjallTable {
    fn get(&self, key: &[u8]) -> Outcome<Option<Bytes>> {
        Ok(self.keyspace.get(key)?.map(Bytes::from_owner))
    }

    fn range(&self, keys: Range<Vec<u8>>) -> impl Iterator<Item = Outcome<(Bytes, Bytes)>> {
        self.keyspace.range(keys).map(|entry| {
            let (key, value) = entry.into_inner()?;
            Ok((Bytes::from_owner(key), Bytes::from_owner(value)))
        })
    }

    fn sizes(&self, keys: Range<Vec<u8>>) -> impl Iterator<Item = Outcome<(Bytes, u64)>> {
        // An entry gives up its key or its size, not both.
        let entries = self.keyspace.range(keys.clone()).zip(self.keyspace.range(keys));
        entries.map(|(key, size)| Ok((Bytes::from_owner(key.key()?), size.size()?.into())))
    }

    fn ingest(&self, fill: impl FnOnce(Sink) -> Outcome<()>) -> Outcome<()> {
        let mut ingestion = self.keyspace.start_ingestion()?;
        fill(&mut |key, value| match value {
            Some(value) => Ok(ingestion.write(key, value)?),
            None => Ok(ingestion.write_tombstone(key)?),
        })?;
        Ok(ingestion.finish()?)
    }
}

impl From<fjall::Error> for Failure {
    fn from(error: fjall::Error) -> Failure {
        match error {
            fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => error.into(),
            fjall::Error::Poisoned | fjall::Error::Locked => Failure::Io(error.to_string()),
            _ => Failure::Damaged(error.to_string()),
        }
    }
}
