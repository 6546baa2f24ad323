//! The table's keys and small values, in fjall.
//!
//! fjall locks out its readers while it syncs a new version of the tree, for up to 100 ms under load.
//! So reads go to a [`Version`] that was taken beforehand, through the tree's lower-level interface.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use fjall::compaction::Leveled;
use fjall::config::{CompressionPolicy, PartitioningPolicy};
use fjall::{AbstractTree, Database, Keyspace, KeyspaceCreateOptions, PersistMode, Slice};
use lsm_tree::table::filter::standard_bloom::Builder as Bloom;
use lsm_tree::{SeqNo, Tree};

use crate::engine::backend::{Failure, Outcome, Sink};

pub struct Index {
    keyspace: Keyspace,
    database: Database,
}

/// The tree as it was at one moment. It holds closures because the library does not export their types.
pub struct Version {
    pub get: Getter,
    pub range: Box<dyn Fn(Range<Vec<u8>>) -> Entries + Send + Sync>,
}

type Getter = Box<dyn Fn(&[u8]) -> Outcome<Option<Slice>> + Send + Sync>;
type Entries = Box<dyn Iterator<Item = Outcome<(Slice, Slice)>>>;

/// Ingestion has no brake of its own, and every run that awaits compaction slows reads.
const MAX_UNCOMPACTED_TABLES: usize = 24;
/// lsm-tree stores a level's number of runs in one byte, and does not check that it fits.
const MAX_UNCOMPACTED_RUNS: usize = 200;
const UNUSED_KEY: &str = "z";

impl Index {
    pub fn open(dir: &Path, cache_bytes: u64) -> Outcome<Index> {
        let builder = Database::builder(dir).cache_size(cache_bytes).max_cached_files(Some(256));
        // With more workers, the first spins while it passes compactions on to the others.
        let database = builder.worker_threads(1).open()?;
        let keyspace = database.keyspace("index", || {
            let compaction = Leveled::default().with_l0_threshold(8).with_table_target_size(16 << 20);
            KeyspaceCreateOptions::default()
                // Every flush spans all keys, so merging fewer times, in smaller levels, halves the cost.
                .compaction_strategy(Arc::new(compaction))
                // Records are ciphertext and keys are hashes.
                .data_block_compression_policy(CompressionPolicy::disabled())
                // A whole file's filter is too large for the cache, and would be read again for each key.
                .filter_block_partitioning_policy(PartitioningPolicy::all(true))
                .index_block_partitioning_policy(PartitioningPolicy::all(true))
        })?;
        Ok(Index { keyspace, database })
    }

    /// Data enters only by ingestion, so a version's files are all there is to read.
    pub fn version(&self) -> Version {
        let (files, whole) = {
            let tree = &self.keyspace.tree;
            let whole = tree.get_version_history_lock().latest_version();
            (tree.current_version(), whole)
        };
        let get = move |key: &[u8]| {
            let (hash, runs) = (Bloom::get_hash(key), files.iter_levels().flat_map(|level| level.iter()));
            for file in runs.filter_map(|run| run.get_for_key(key)) {
                if let Some(entry) = file.get(key, SeqNo::MAX, hash)? {
                    return Ok((!entry.is_tombstone()).then_some(entry.value));
                }
            }
            Ok(None)
        };
        let range = move |keys| -> Entries {
            let entries = Tree::create_internal_range(whole.clone(), &keys, SeqNo::MAX, None);
            Box::new(entries.map(|entry| Ok(entry.map(|entry| (entry.key.user_key, entry.value))?)))
        };
        Version { get: Box::new(get), range: Box::new(range) }
    }

    pub fn ingest(&self, fill: impl FnOnce(Sink) -> Outcome<()>) -> Outcome<()> {
        self.check_compactor()?;
        while self.keyspace.tree.l0_run_count() >= MAX_UNCOMPACTED_RUNS {
            std::thread::sleep(Duration::from_millis(10));
            self.check_compactor()?;
        }
        let mut ingestion = self.keyspace.start_ingestion()?;
        fill(&mut |key, value| match value {
            Some(value) => Ok(ingestion.write(key, value)?),
            None => Ok(ingestion.write_tombstone(key)?),
        })?;
        Ok(ingestion.finish()?)
    }

    /// Fails if an error has ended fjall's worker. Ingestion does not look for that.
    pub fn check_compactor(&self) -> Outcome<()> {
        Ok(self.database.persist(PersistMode::Buffer)?)
    }

    pub fn disk_bytes(&self) -> u64 {
        self.keyspace.disk_space()
    }

    pub fn is_compaction_behind(&self) -> bool {
        self.keyspace.l0_table_count() > MAX_UNCOMPACTED_TABLES
    }

    /// Rewrites the tree without what was deleted.
    pub fn compact(&self) -> Outcome<()> {
        self.note_progress()?;
        self.keyspace.major_compact()?;
        self.note_progress()
    }

    /// fjall lets go of old entries and files only as later writes come, so make one.
    fn note_progress(&self) -> Outcome<()> {
        self.keyspace.remove(UNUSED_KEY)?;
        Ok(self.keyspace.rotate_memtable_and_wait()?)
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
