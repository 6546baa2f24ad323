//! Damage to the index's own files, what only looks like it, and what becomes of a damaged store.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::channel;
use std::time::Duration;

use tessellate_storage::{Condition, DiskStore, Event, Opened, Options, Store};

const INDEX: &str = "store/table/index";

fn open(dir: &Path) -> Opened {
    DiskStore::open(dir, Options::default(), drop).unwrap()
}

/// With a row in each of two tables.
fn flushed_store() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    for key in [b"a", b"b"] {
        let (events, synced) = channel();
        let options = Options { tail_age: Duration::ZERO, ..Options::default() };
        let mut store =
            DiskStore::open(dir.path(), options, move |event| _ = events.send(event)).unwrap().store;
        store.put(key, "value".into());
        store.commit();
        synced.recv().unwrap();
    }
    dir
}

fn first_table(index: &Path) -> PathBuf {
    fs::read_dir(index.join("keyspaces/1/tables")).unwrap().map(|entry| entry.unwrap().path()).min().unwrap()
}

fn current_list(index: &Path) -> PathBuf {
    let current = fs::read(index.join("keyspaces/1/current")).unwrap();
    index.join(format!("keyspaces/1/v{}", u64::from_le_bytes(*current.first_chunk().unwrap())))
}

fn change(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[track_caller]
fn assert_set_aside(harm: impl Fn(&Path)) {
    let dir = flushed_store();
    harm(&dir.path().join(INDEX));
    let condition = open(dir.path()).condition;
    assert!(matches!(condition, Condition::Damaged(_)), "{condition:?}");
}

#[test]
fn an_empty_or_missing_file_is_damage() {
    assert_set_aside(|index| change(&first_table(index), Vec::clear));
    assert_set_aside(|index| change(&current_list(index), Vec::clear));
    assert_set_aside(|index| fs::remove_file(index.join("version")).unwrap());
    assert_set_aside(|index| fs::remove_file(index.join("keyspaces/1/current")).unwrap());
}

#[test]
fn a_flipped_bit_in_the_list_of_tables_or_in_a_trailer_is_damage() {
    for offset in (0..160).step_by(9) {
        assert_set_aside(|index| change(&current_list(index), |bytes| bytes[offset] ^= 1));
    }
    // The top bit of where the table's contents are listed.
    assert_set_aside(|index| {
        change(&first_table(index), |bytes| *bytes.iter_mut().nth_back(8).unwrap() ^= 0x80)
    });
}

#[test]
fn a_start_after_one_that_died_while_opening_reads_every_table() {
    let dir = flushed_store();
    fs::write(dir.path().join("store/suspect"), "").unwrap();
    assert_eq!(open(dir.path()).condition, Condition::Intact);
    assert_set_aside(|index| {
        change(&first_table(index), |bytes| bytes[40] ^= 1);
        fs::write(index.join("../../suspect"), "").unwrap();
    });
}

/// The background check is too slow here to come to the damage first.
#[test]
fn a_compaction_that_fails_stops_the_store() {
    let (dir, (events, reports)) = (tempfile::tempdir().unwrap(), channel());
    let options = Options { tail_age: Duration::ZERO, scrub_bytes_per_s: 0, ..Options::default() };
    let mut store = DiskStore::open(dir.path(), options, move |event| _ = events.send(event)).unwrap().store;
    (0..20_000u32).for_each(|row| store.put(&row.to_be_bytes(), vec![1; 100].into()));
    while store.table_bytes() < 1_000_000 {
        store.commit();
        std::thread::sleep(Duration::from_millis(10));
    }
    let tables = fs::read_dir(dir.path().join(INDEX).join("keyspaces/1/tables")).unwrap();
    let largest =
        tables.map(|table| table.unwrap().path()).max_by_key(|table| table.metadata().unwrap().len());
    fs::File::options().write(true).open(largest.unwrap()).unwrap().write_all_at(&[7; 64], 900_000).unwrap();
    let has_failed = |_| {
        store.put(&[0], "more".into());
        store.commit();
        std::thread::sleep(Duration::from_millis(10));
        reports.try_iter().any(|event| matches!(event, Event::Failed(_)))
    };
    assert!((0..3_000).any(has_failed));
    drop(store);
    assert!(matches!(open(dir.path()).condition, Condition::Damaged(_)));
}

#[test]
fn stray_files_and_folders_are_no_damage() {
    let dir = flushed_store();
    let keyspaces = dir.path().join(INDEX).join("keyspaces");
    fs::create_dir(keyspaces.join("lost+found")).unwrap();
    fs::create_dir(keyspaces.join("1/tables/lost+found")).unwrap();
    fs::write(keyspaces.join("1/tables/.nfs0001"), "stray").unwrap();
    let opened = open(dir.path());
    assert_eq!(opened.condition, Condition::Intact);
    assert!(opened.store.get(b"a").is_some() && opened.store.get(b"b").is_some());
}

#[test]
fn the_first_store_to_be_set_aside_outlives_later_trouble() {
    let dir = flushed_store();
    let (store, mark) = (dir.path().join("store"), dir.path().join("damaged/mark"));
    fs::write(store.join("mark"), "").unwrap();
    for _ in 0..3 {
        fs::remove_file(store.join("log-1")).unwrap();
        assert!(matches!(open(dir.path()).condition, Condition::Damaged(_)));
        assert!(mark.exists());
    }
    // As a crash leaves a store that was being made.
    fs::remove_file(store.join("format")).unwrap();
    fs::write(dir.path().join("store.making"), "").unwrap();
    assert_eq!(open(dir.path()).condition, Condition::Fresh);
    assert!(mark.exists());
}
