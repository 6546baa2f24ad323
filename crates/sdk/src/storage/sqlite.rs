//! A device's store in SQLite.
//!
//! Commits go to the write-ahead log without waiting for the disk, which keeps the database whole but may
//! lose the newest ones. [`Storage::sync`] then syncs that log on the runtime's blocking pool, so editing
//! goes on meanwhile.
//!
//! After a kill, SQLite takes damage in its log for the log's end. So syncs are counted, in the database and then in
//! a file beside it, and a database that is behind that file has lost writes.

use std::cell::Cell;
use std::fs::{DirBuilder, File, OpenOptions, TryLockError};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, OptionalExtension};
use tessellate_device::{Batch, Store, StoreError};

use super::Storage;
use super::long_values::LongValues;
use super::stray_log::syncs_behind_log;
use crate::options::fresh_random;
use crate::{Error, Result};

/// Of the table alone. The device versions what it keeps there.
const SCHEMA_VERSION: u32 = 1;
const DATABASE: &str = "device.sqlite";
const SYNC_COUNT: &str = "synced";
/// Copies meet once in a million times. Counts wrap, and can be compared across some four thousand openings.
const LONGEST_LEAP: i32 = 1 << 20;

pub struct SqliteStorage {
    database: Connection,
    long_values: LongValues,
    log: Arc<File>,
    syncs: Cell<i32>,
    has_written: bool,
    sync_count: SyncCount,
    /// Last, so that it is released after the database has closed.
    _lock: Lock,
}

impl Drop for SqliteStorage {
    /// Leaves every backup from before these writes too far behind to pass for the database of a later log.
    fn drop(&mut self) {
        _ = (0..2).filter(|_| self.has_written).try_for_each(|_| self.advance_count().map(drop));
    }
}

struct SyncCount(Arc<File>);

impl Drop for SyncCount {
    /// A database that has closed has no log, and may be replaced by a backup.
    fn drop(&mut self) {
        _ = self.0.set_len(0);
    }
}

struct Lock(File);

impl Drop for Lock {
    /// Closing the file is not enough. A process that another thread is starting shares it for a moment.
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

impl SqliteStorage {
    /// Opens the store in `directory`, creating both if need be, readable by their owner alone.
    /// Fails with [`Error::InUse`] while it is open anywhere else.
    pub fn open(directory: impl AsRef<Path>) -> Result<SqliteStorage> {
        let directory = directory.as_ref();
        let name = |error: &dyn std::fmt::Display| StoreError(format!("{}: {error}", directory.display()));
        DirBuilder::new().recursive(true).mode(0o700).create(directory).map_err(|error| name(&error))?;
        let lock = private_file(&directory.join("lock")).map_err(|error| name(&error))?;
        match lock.try_lock() {
            Ok(()) => Ok(Self::open_locked(directory, Lock(lock)).map_err(|error| name(&error))?),
            Err(TryLockError::WouldBlock) => Err(Error::InUse(directory.into())),
            Err(TryLockError::Error(error)) => Err(name(&error).into()),
        }
    }

    fn open_locked(directory: &Path, lock: Lock) -> Result<SqliteStorage, Box<dyn std::error::Error>> {
        let path = directory.join(SYNC_COUNT);
        let sync_count =
            OpenOptions::new().create(true).truncate(false).read(true).write(true).mode(0o600).open(&path)?;
        let check_count = |syncs: i32| {
            let mut count = [0; 4];
            match sync_count.read_exact_at(&mut count, 0) {
                Ok(()) if i32::from_le_bytes(count).wrapping_sub(syncs) > 0 => Err(format!(
                    "the store is damaged: its latest writes are missing; to go on without them, delete {}",
                    path.display()
                )),
                _ => Ok(()),
            }
        };
        let (path, log_path) = (directory.join(DATABASE), directory.join(format!("{DATABASE}-wal")));
        // SQLite gives its log the database's permissions.
        private_file(&path)?;
        if let Some(syncs) = syncs_behind_log(&path, &log_path)? {
            check_count(syncs)?;
            std::fs::remove_file(&log_path)?;
        }
        let database = Connection::open(&path)?;
        // On macOS a plain fsync leaves a checkpoint in the drive's cache, while its log is written over.
        database.execute_batch(
            "PRAGMA fullfsync = ON;
             PRAGMA locking_mode = EXCLUSIVE;
             PRAGMA journal_mode = WAL;
             PRAGMA synchronous = NORMAL;
             PRAGMA secure_delete = ON;",
        )?;
        match database.pragma_query_value(None, "user_version", |row| row.get::<_, u32>(0))? {
            0 => database.execute_batch(&format!(
                "BEGIN;
                 CREATE TABLE pairs (key BLOB PRIMARY KEY, value BLOB NOT NULL);
                 PRAGMA user_version = {SCHEMA_VERSION};
                 COMMIT;"
            ))?,
            SCHEMA_VERSION => {}
            found => {
                Err(format!("the store has format {found}, and this release reads format {SCHEMA_VERSION}"))?
            }
        }
        let log = File::open(log_path)?;
        let mut syncs: i32 = database.pragma_query_value(None, "application_id", |row| row.get(0))?;
        if let Err(damage) = check_count(syncs) {
            // What follows the damage in the log is the only copy.
            database.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
            Err(damage)?
        }
        // A killed process may have been about to shred. A disk that has no room for that can still be read.
        syncs = empty_log(&database).and_then(|()| leap(&database, syncs)).unwrap_or(syncs);
        File::open(directory)?.sync_all()?;
        Ok(SqliteStorage {
            long_values: LongValues::load(&database)?,
            database,
            log: Arc::new(log),
            syncs: Cell::new(syncs),
            has_written: false,
            sync_count: SyncCount(Arc::new(sync_count)),
            _lock: lock,
        })
    }

    /// By one in each commit, since SQLite may begin its log again after any.
    fn advance_count(&self) -> rusqlite::Result<i32> {
        let syncs = self.syncs.get().wrapping_add(1);
        // The one number in the database's header that is free for an application.
        self.database.pragma_update(None, "application_id", syncs)?;
        self.syncs.set(syncs);
        Ok(syncs)
    }

    /// `query` selects the key and a second column.
    fn try_scan(&self, query: &str, prefix: &[u8]) -> rusqlite::Result<Vec<(Vec<u8>, Vec<u8>)>> {
        let mut select = self.database.prepare_cached(query)?;
        let (mut rows, mut pairs) = (select.query([prefix])?, Vec::new());
        while let Some(row) = rows.next()? {
            let key: Vec<u8> = row.get(0)?;
            if !key.starts_with(prefix) {
                break;
            }
            pairs.push((key, row.get(1)?));
        }
        Ok(pairs)
    }

    fn try_write(&mut self, batch: Batch) -> rusqlite::Result<()> {
        let transaction = self.database.transaction()?;
        self.has_written = true;
        // So that the log shows which database it belongs to, whenever it began.
        transaction.pragma_update(None, "application_id", self.syncs.get())?;
        {
            let mut put = transaction.prepare_cached(
                "INSERT INTO pairs VALUES (?, ?) ON CONFLICT (key) DO UPDATE SET value = excluded.value",
            )?;
            let mut delete = transaction.prepare_cached("DELETE FROM pairs WHERE key = ?")?;
            for (key, value) in batch {
                let first =
                    self.long_values.split(&transaction, &key, value.as_deref().unwrap_or_default())?;
                match value {
                    Some(_) => put.execute([&key, first])?,
                    None => delete.execute([key])?,
                };
            }
        }
        transaction.commit()
    }
}

impl Store for SqliteStorage {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        let mut select =
            self.database.prepare_cached("SELECT value FROM pairs WHERE key = ?").map_err(failed)?;
        select
            .query_row([key], |row| self.long_values.join(&self.database, key, row.get(0)?))
            .optional()
            .map_err(failed)
    }

    fn scan(&self, prefix: &[u8]) -> Result<Vec<(Vec<u8>, Vec<u8>)>, StoreError> {
        let pairs = self.try_scan("SELECT key, value FROM pairs WHERE key >= ? ORDER BY key", prefix);
        let join = |(key, first): (Vec<u8>, _)| {
            self.long_values.join(&self.database, &key, first).map(|value| (key, value))
        };
        pairs.and_then(|pairs| pairs.into_iter().map(join).collect()).map_err(failed)
    }

    fn keys(&self, prefix: &[u8]) -> Result<Vec<Vec<u8>>, StoreError> {
        let pairs = self.try_scan("SELECT key, x'' FROM pairs WHERE key >= ? ORDER BY key", prefix);
        Ok(pairs.map_err(failed)?.into_iter().map(|(key, _)| key).collect())
    }

    fn write(&mut self, batch: Batch) -> Result<(), StoreError> {
        self.try_write(batch).map_err(failed)
    }

    fn shred(&mut self) -> Result<(), StoreError> {
        empty_log(&self.database).map_err(failed)
    }
}

impl Storage for SqliteStorage {
    fn sync(&self) -> BoxFuture<'static, Result<(), StoreError>> {
        let (log, sync_count) = (self.log.clone(), self.sync_count.0.clone());
        let syncs = match self.advance_count() {
            Ok(syncs) => syncs,
            Err(error) => return std::future::ready(Err(failed(error))).boxed(),
        };
        // The count needs no sync of its own: an older one only notices less.
        let syncing = tokio::task::spawn_blocking(move || {
            log.sync_data().and_then(|()| sync_count.write_all_at(&syncs.to_le_bytes(), 0))
        });
        async { syncing.await.map_err(failed)?.map_err(failed) }.boxed()
    }
}

/// Advances the count by a random step, so that no two copies of a store go on with the same. The log must be empty, and
/// then begins with the count that the database has.
fn leap(database: &Connection, syncs: i32) -> rusqlite::Result<i32> {
    let later = syncs.wrapping_add(i32::from_le_bytes(fresh_random()).rem_euclid(LONGEST_LEAP));
    [syncs, later].iter().try_for_each(|count| database.pragma_update(None, "application_id", count))?;
    Ok(later)
}

/// SQLite writes over what is deleted, but only in the log's copy of a page, and the log has older copies too.
fn empty_log(database: &Connection) -> rusqlite::Result<()> {
    database.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |_| Ok(()))
}

fn private_file(path: &Path) -> std::io::Result<File> {
    OpenOptions::new().create(true).append(true).mode(0o600).open(path)
}

fn failed(error: impl ToString) -> StoreError {
    StoreError(error.to_string())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use tempfile::TempDir;

    use super::*;
    use crate::storage::long_values::PIECE_BYTES;

    fn batch(pairs: &[(&[u8], Option<&[u8]>)]) -> Batch {
        pairs.iter().map(|(key, value)| (key.to_vec(), value.map(<[u8]>::to_vec))).collect()
    }

    #[tokio::test]
    async fn synced_batches_are_in_a_copy_of_the_open_files() {
        let (home, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let mut store = SqliteStorage::open(&home).unwrap();
        store.write(batch(&[(b"a", Some(b"1")), (b"b\xff", Some(b"2")), (b"c", Some(b"3"))])).unwrap();
        store.write(batch(&[(b"a", None), (b"b", Some(b"")), (b"c", Some(b"4"))])).unwrap();
        store.sync().await.unwrap();
        for file in std::fs::read_dir(&home).unwrap().map(Result::unwrap) {
            assert_eq!(file.metadata().unwrap().permissions().mode() & 0o077, 0);
            std::fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
        }

        let store = SqliteStorage::open(&copy).unwrap();
        assert_eq!(store.get(b"a").unwrap(), None);
        assert_eq!(store.get(b"c").unwrap(), Some(b"4".to_vec()));
        assert_eq!(store.scan(b"b").unwrap(), [(b"b".to_vec(), vec![]), (b"b\xff".to_vec(), b"2".to_vec())]);
        assert_eq!(store.scan(b"").unwrap().len(), 3);
    }

    #[tokio::test]
    async fn damage_to_the_log_of_a_killed_process_is_noticed() {
        let (home, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let mut store = SqliteStorage::open(&home).unwrap();
        for value in [b"first", b"other"] {
            store.write(batch(&[(value, Some(value))])).unwrap();
            store.sync().await.unwrap();
        }
        for file in std::fs::read_dir(&home).unwrap().map(Result::unwrap) {
            let mut bytes = std::fs::read(file.path()).unwrap();
            bytes.windows(5).position(|text| text == b"other").into_iter().for_each(|at| bytes[at] ^= 1);
            std::fs::write(copy.path().join(file.file_name()), bytes).unwrap();
        }
        let error = SqliteStorage::open(&copy).err().expect("it opened").to_string();
        assert!(error.contains("is damaged"), "{error}");
        std::fs::remove_file(copy.path().join(SYNC_COUNT)).unwrap();
        assert_eq!(SqliteStorage::open(&copy).unwrap().keys(b"").unwrap(), [b"first"]);
    }

    fn copy_files(from: &TempDir, to: &TempDir) {
        for file in std::fs::read_dir(from).unwrap().map(Result::unwrap) {
            std::fs::copy(file.path(), to.path().join(file.file_name())).unwrap();
        }
    }

    async fn open_and_add(home: &TempDir, key: u8, bytes: usize) -> SqliteStorage {
        let mut store = SqliteStorage::open(home).unwrap();
        store.write(Batch::from([(vec![key], Some(vec![key; bytes]))])).unwrap();
        store.sync().await.unwrap();
        store
    }

    #[tokio::test]
    async fn a_backup_that_is_copied_over_the_files_of_a_killed_process_opens_whole() {
        let [home, backup, killed] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        drop(open_and_add(&home, 1, 10).await);
        copy_files(&home, &backup);
        drop(open_and_add(&home, 2, 50_000).await);
        let mut running = SqliteStorage::open(&home).unwrap();
        running.write(batch(&[(b"a", Some(b"1"))])).unwrap();
        for _before_and_after_a_sync in 0..2 {
            copy_files(&home, &killed);
            copy_files(&backup, &killed);
            assert_eq!(SqliteStorage::open(&killed).unwrap().scan(b"").unwrap(), [(vec![1], vec![1; 10])]);
            running.sync().await.unwrap();
        }
    }

    #[tokio::test]
    async fn so_does_a_backup_of_another_copy_or_one_beside_a_log_that_has_begun_again() {
        for is_of_twin in [true, false] {
            let [home, backup, killed] = [(); 3].map(|()| tempfile::tempdir().unwrap());
            drop(open_and_add(&home, 1, 10).await);
            copy_files(&home, &backup);
            if is_of_twin {
                drop(open_and_add(&backup, 1, 10).await);
            }
            drop(open_and_add(&home, 2, 50_000).await);
            let mut running = open_and_add(&home, 3, 10).await;
            if !is_of_twin {
                running.shred().unwrap();
                running.write(batch(&[(b"a", Some(b"1"))])).unwrap();
            }
            copy_files(&home, &killed);
            copy_files(&backup, &killed);
            assert_eq!(SqliteStorage::open(&killed).unwrap().scan(b"").unwrap(), [(vec![1], vec![1; 10])]);
        }
    }

    /// The large rows make SQLite copy its log to the database, and begin it again.
    #[tokio::test]
    async fn the_log_of_a_killed_process_is_kept_whenever_it_began() {
        let home = tempfile::tempdir().unwrap();
        let mut store = SqliteStorage::open(&home).unwrap();
        for key in 0..24 {
            store
                .write(Batch::from([(vec![key], Some(vec![key; if key % 5 == 1 { 3 << 20 } else { 10 }]))]))
                .unwrap();
            if key % 3 > 0 {
                store.sync().await.unwrap();
            }
            let killed = tempfile::tempdir().unwrap();
            copy_files(&home, &killed);
            assert_eq!(SqliteStorage::open(&killed).unwrap().keys(b"").unwrap().len(), usize::from(key) + 1);
        }
    }

    #[tokio::test]
    async fn what_a_killed_process_had_deleted_is_in_no_file_after_the_next_start() {
        let [home, killed] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let mut store = open_and_add(&home, 7, 50_000).await;
        store.write(batch(&[(&[7], None)])).unwrap();
        copy_files(&home, &killed);
        let has_trace = || {
            let mut files =
                std::fs::read_dir(&killed).unwrap().map(|file| std::fs::read(file.unwrap().path()));
            files.any(|bytes| bytes.unwrap().windows(32).any(|run| run == [7; 32]))
        };
        assert!(has_trace());
        let _open = SqliteStorage::open(&killed).unwrap();
        assert!(!has_trace());
    }

    #[test]
    fn values_that_are_too_long_for_a_row_are_kept_replaced_and_deleted_whole() {
        let home = tempfile::tempdir().unwrap();
        for length in [Some(2 * PIECE_BYTES + 1), Some(PIECE_BYTES + 7), None, Some(PIECE_BYTES)] {
            let value = length.map(|length| Vec::from_iter((0..length).map(|index| (index % 251) as u8)));
            let mut store = SqliteStorage::open(&home).unwrap();
            store.write(batch(&[(b"a", value.as_deref()), (b"b", Some(b""))])).unwrap();
            let longest = store
                .database
                .query_row("SELECT max(length(value)) FROM pairs", [], |row| row.get::<_, u32>(0));
            assert!(longest.unwrap() as usize <= PIECE_BYTES && store.get(b"a").unwrap() == value);
            drop(store);
            assert!(
                SqliteStorage::open(&home).unwrap().scan(b"a").unwrap().pop().map(|(_, value)| value)
                    == value
            );
        }
    }

    #[test]
    fn a_store_is_open_in_one_place_at_a_time() {
        let home = tempfile::tempdir().unwrap();
        let first = SqliteStorage::open(&home).unwrap();
        assert!(matches!(SqliteStorage::open(&home), Err(Error::InUse(_))));
        drop(first);
        SqliteStorage::open(&home).unwrap();
    }

    #[test]
    fn a_closed_store_is_free_while_a_child_process_still_shares_its_lock_file() {
        let home = tempfile::tempdir().unwrap();
        let first = SqliteStorage::open(&home).unwrap();
        let _inherited = first._lock.0.try_clone().unwrap();
        drop(first);
        SqliteStorage::open(&home).unwrap();
    }

    #[test]
    fn checkpoints_flush_the_drives_cache_where_that_takes_a_call_of_its_own() {
        let home = tempfile::tempdir().unwrap();
        let store = SqliteStorage::open(&home).unwrap();
        assert_eq!(store.database.pragma_query_value(None, "fullfsync", |row| row.get(0)), Ok(true));
    }

    #[test]
    fn a_newer_format_is_refused() {
        let home = tempfile::tempdir().unwrap();
        SqliteStorage::open(&home).unwrap().database.pragma_update(None, "user_version", 2).unwrap();
        let error = SqliteStorage::open(&home).err().unwrap().to_string();
        assert!(error.contains("has format 2, and this release reads format 1"), "{error}");
    }
}
