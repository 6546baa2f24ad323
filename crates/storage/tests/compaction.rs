//! Compaction keeps up with flushes, and makes up what an earlier run left undone.
//!
//! Index files are tiny here, so that a few megabytes need as many levels and steps as tens of gigabytes do.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use fjall::{AbstractTree, Database};
use tessellate_storage::{Condition, DiskStore, Options, Store};
use tessellate_wire::Hash;

/// Level 0 is merged at eight, and there are six more levels.
const SETTLED_RUNS: usize = 7 + 6;
const ROWS_PER_FLUSH: u32 = 300;

#[test]
fn an_index_that_needs_many_steps_for_each_flush_settles() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = open(dir.path());
    for flush in 0..60 {
        rows(flush, ROWS_PER_FLUSH).for_each(|(key, value)| store.put(&key, value.into()));
        wait_until(&mut store, |store| store.unflushed_bytes() == 0);
    }
    wait_until(&mut store, |store| store.index_runs() <= SETTLED_RUNS);
    drop(store);
    let store = open(dir.path());
    assert!(
        (0..60)
            .flat_map(|flush| rows(flush, ROWS_PER_FLUSH))
            .all(|(key, value)| store.get(&key).is_some_and(|found| found == value))
    );
}

#[test]
fn compaction_waits_for_room_while_flushes_go_on_and_says_how_much_it_needs() {
    let dir = tempfile::tempdir().unwrap();
    let no_room = Options { spare_bytes: u64::MAX, ..options() };
    let mut store = DiskStore::open(dir.path(), no_room, drop).unwrap().store;
    for flush in 0..30 {
        rows(flush, ROWS_PER_FLUSH).for_each(|(key, value)| store.put(&key, value.into()));
        wait_until(&mut store, |store| store.unflushed_bytes() == 0);
    }
    assert!(store.index_runs() >= 30, "it has merged runs");
    assert!(store.compaction_bytes() > 30 * u64::from(ROWS_PER_FLUSH) * 100);
    drop(store);
    wait_until(&mut open(dir.path()), |store| store.index_runs() <= SETTLED_RUNS);
}

/// Release 0.7 left such stores, and waited for ever at their next flush.
#[test]
fn a_store_whose_index_can_take_no_more_runs_flushes_again() {
    let dir = tempfile::tempdir().unwrap();
    drop(open(dir.path()));
    leave_in_arrears(&dir.path().join("store/table/index"));

    let mut store = open(dir.path());
    store.put(b"row", "value".into());
    wait_until(&mut store, |store| store.unflushed_bytes() == 0 && store.index_runs() <= SETTLED_RUNS);
    assert_eq!(store.flush_wait(), Duration::ZERO);
    assert_eq!(store.get(b"row"), Some("value".into()));
    let mut earlier = (0..216).flat_map(|flush| rows(flush, 30));
    assert!(earlier.all(|(key, value)| store.get(&key).is_some_and(|found| found == value)));
}

#[test]
fn a_flush_that_does_not_end_shows_how_long_it_has_taken() {
    let dir = tempfile::tempdir().unwrap();
    let (release, gate) = std::sync::mpsc::channel::<()>();
    let gate = std::sync::Mutex::new(gate);
    let mut store =
        DiskStore::open(dir.path(), options(), move |_| _ = gate.lock().unwrap().recv()).unwrap().store;
    // Dropped before the store, also if the test fails.
    let release = release;
    assert_eq!(store.flush_wait(), Duration::ZERO);
    store.put(b"row", "value".into());
    wait_until(&mut store, |store| store.flush_wait() > Duration::from_millis(200));
    drop(release);
    wait_until(&mut store, |store| store.flush_wait().is_zero());
}

/// Leaves level 0 full, above a level that is fuller still and so is compacted first, over many steps.
fn leave_in_arrears(index: &Path) {
    let database = Database::builder(index).worker_threads_unchecked(0).open().unwrap();
    let keyspace = database.keyspace("index", || unreachable!()).unwrap();
    let mut flushes = 0..;
    let mut ingest = |runs: usize, rows_each: u32| {
        for flush in flushes.by_ref().take(runs) {
            let mut ingestion = keyspace.start_ingestion().unwrap();
            for (key, value) in rows(flush, rows_each).collect::<BTreeMap<_, _>>() {
                // A row, with its value inline.
                let stored = [&[0, value.len() as u8], &value[..]].concat();
                ingestion.write([b"r", &key[..]].concat(), stored).unwrap();
            }
            ingestion.finish().unwrap();
        }
    };
    for rows_each in [300, 6000] {
        ingest(8, rows_each);
        keyspace.tree.compact(keyspace.config.compaction_strategy.clone(), u64::MAX).unwrap();
    }
    ingest(200, 30);
    assert_eq!(keyspace.tree.l0_run_count(), 200);
}

fn rows(flush: u32, count: u32) -> impl Iterator<Item = ([u8; 32], Vec<u8>)> {
    (0..count).map(move |row| (Hash::of("row", &(flush, row)).0, vec![flush as u8; 100]))
}

fn options() -> Options {
    Options { tail_age: Duration::ZERO, index_file_bytes: 16 << 10, ..Options::default() }
}

fn open(dir: &Path) -> DiskStore {
    let opened = DiskStore::open(dir, options(), drop).unwrap();
    assert!(!matches!(opened.condition, Condition::Damaged(_)), "{:?}", opened.condition);
    opened.store
}

fn wait_until(store: &mut DiskStore, is_done: impl Fn(&DiskStore) -> bool) {
    for _ in 0..60_000 {
        store.commit();
        if is_done(store) {
            return;
        }
        std::thread::sleep(Duration::from_millis(2));
    }
    panic!("it never happened; the index has {} runs", store.index_runs());
}
