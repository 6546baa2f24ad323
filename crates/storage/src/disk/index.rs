//! The table's keys and small values, in fjall.
//!
//! fjall locks out its readers while it syncs a new version of the tree, for up to 100 ms under load.
//! So reads go to a [`Version`] that was taken beforehand, through the tree's lower-level interface.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use fjall::config::{CompressionPolicy, PartitioningPolicy};
use fjall::{AbstractTree, Database, Keyspace, KeyspaceCreateOptions, Slice};
use lsm_tree::{SeqNo, Tree};

use super::Options;
use super::compactor::{Compactor, step_bytes, strategy};
use super::room::Room;
use super::sieves::Runs;
use crate::engine::backend::{Failure, Outcome, Sink};

/// A flush may have to wait for so many keys to be read.
const SIEVED_AT_ONCE: u64 = 1 << 20;

/// Fields drop in order.
pub struct Index {
    pub compactor: Compactor,
    keyspace: Keyspace,
    _database: Database,
    sieve_bytes: u64,
    least_file_bytes: u64,
    pub room: Room,
}

/// The tree as it was at one moment. It holds a closure because the library does not export its type.
pub struct Version {
    pub bytes: u64,
    /// How many sorted runs a read may have to look into.
    pub runs: usize,
    /// What the next step of compaction may write.
    pub step_bytes: u64,
    pub files: Arc<Runs>,
    pub range: Box<dyn Fn(Range<Vec<u8>>) -> Entries + Send + Sync>,
}

type Entries = Box<dyn Iterator<Item = Outcome<(Slice, Slice)>>>;

impl Index {
    pub fn open(dir: &Path, options: &Options) -> Outcome<Index> {
        let builder = Database::builder(dir).cache_size(options.cache_bytes).max_cached_files(Some(256));
        // Workers would only compact. Ingestion does not block once their queue is full.
        let database = builder.worker_threads_unchecked(0).open()?;
        let keyspace = database.keyspace("index", || {
            KeyspaceCreateOptions::default()
                .compaction_strategy(Arc::new(strategy(options.index_file_bytes, 0)))
                // Records are ciphertext and keys are hashes.
                .data_block_compression_policy(CompressionPolicy::disabled())
                // A whole file's filter is too large for the cache, and would be read again for each key.
                .filter_block_partitioning_policy(PartitioningPolicy::all(true))
                .index_block_partitioning_policy(PartitioningPolicy::all(true))
        })?;
        let room = Room { dir: dir.into(), spare_bytes: options.spare_bytes };
        Ok(Index {
            compactor: Compactor::start(keyspace.clone(), options.index_file_bytes, room.clone())?,
            least_file_bytes: options.index_file_bytes,
            room,
            keyspace,
            _database: database,
            sieve_bytes: options.cache_bytes / 2,
        })
    }

    /// Data enters only by ingestion, so a version's files are all there is to read.
    pub fn version(&self, last: Option<&Version>) -> Version {
        let (files, whole) = {
            let tree = &self.keyspace.tree;
            let whole = tree.get_version_history_lock().latest_version();
            (tree.current_version(), whole)
        };
        let bytes = files.iter_levels().map(|level| level.size()).sum();
        let runs = files.iter_levels().map(|level| level.run_count()).sum();
        let step_bytes = step_bytes(files.iter_levels().map(|level| level.size()), self.least_file_bytes);
        let tables = files.iter_levels().flat_map(|level| level.iter()).map(|run| &run[..]);
        // A start does not wait for sieves.
        let files = Arc::new(match last {
            Some(last) => last.files.followed_by(tables, self.sieve_bytes, SIEVED_AT_ONCE),
            None => Runs::default().followed_by(tables, 0, 0),
        });
        let sieved = files.clone();
        let range = move |keys| -> Entries {
            if let Some(entries) = sieved.narrow_range(&keys) {
                return Box::new(entries);
            }
            let entries = Tree::create_internal_range(whole.clone(), &keys, SeqNo::MAX, None);
            Box::new(entries.map(|entry| Ok(entry.map(|entry| (entry.key.user_key, entry.value))?)))
        };
        Version { bytes, runs, step_bytes, files, range: Box::new(range) }
    }

    /// Call [`Compactor::await_room`] first.
    pub fn ingest(&self, fill: impl FnOnce(Sink) -> Outcome<()>) -> Outcome<()> {
        let mut ingestion = self.keyspace.start_ingestion()?;
        fill(&mut |key, value| match value {
            Some(value) => Ok(ingestion.write(key, value)?),
            None => Ok(ingestion.write_tombstone(key)?),
        })?;
        ingestion.finish()?;
        self.compactor.wake();
        Ok(())
    }
}

impl From<fjall::Error> for Failure {
    fn from(error: fjall::Error) -> Failure {
        match error {
            fjall::Error::Io(error) | fjall::Error::Storage(lsm_tree::Error::Io(error)) => error.into(),
            fjall::Error::Poisoned | fjall::Error::Locked => Failure::Io(error.to_string()),
            _ => Failure::Damaged(error.to_string()),
        }
    }
}

impl From<lsm_tree::Error> for Failure {
    fn from(error: lsm_tree::Error) -> Failure {
        fjall::Error::Storage(error).into()
    }
}
