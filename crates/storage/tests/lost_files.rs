//! Each file of a store is removed, emptied and rolled back in turn. The store must then be right, or say that it is not.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use bytes::Bytes;
use tessellate_storage::{Condition, DiskStore, Event, Failure, Opened, Options, Store};

/// The contents of a folder's files, by their paths within it.
type Image = BTreeMap<PathBuf, Vec<u8>>;

/// The rows that the store held at each count of syncs.
type History = BTreeMap<u64, Rows>;
type Rows = Vec<(Bytes, Bytes)>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fate {
    Whole,
    /// It has its rows as of an earlier sync, and its counter says so. The node does not trust its votes then.
    Behind,
    SetAside,
}

#[test]
fn a_store_that_loses_any_one_file_is_right_or_says_that_it_is_not() {
    let (dir, mut history) = (tempfile::tempdir().unwrap(), History::new());
    let mut images = Vec::new();
    // The last spell's writes are in the log alone.
    for (rounds, is_flushed) in [(1..3, true), (3..14, true), (14..17, true), (17..19, false)] {
        let (mut opened, events) = open(dir.path(), is_flushed);
        for round in rounds {
            history.insert(write(&mut opened.store, &events, round, is_flushed), rows(&opened.store));
            if round == 14 {
                images.push(image(dir.path()));
            }
        }
        drop(opened);
        images.push(image(dir.path()));
    }
    let mut fates = BTreeSet::new();
    for (age, whole) in images.iter().enumerate().skip(3) {
        let counter = open(restore(whole, Path::new(""), None).path(), false).0.counter;
        for (path, now) in whole {
            let earlier =
                images[..age].iter().filter_map(|image| image.get(path)).map(|bytes| Some(&bytes[..]));
            let harms: BTreeSet<Option<&[u8]>> = earlier.chain([None, Some(&[][..])]).collect();
            for harm in harms.into_iter().filter(|&harm| harm != Some(now)) {
                println!("{} has {:?} bytes", path.display(), harm.map(<[u8]>::len));
                let fate = judge(restore(whole, path, harm).path(), counter, &history);
                // These hold nothing that the store needs, and an operator may well take them for litter.
                let is_litter = path.ends_with("lock") || path.extension().is_some_and(|end| end == "jnl");
                assert!(fate == Fate::Whole || !is_litter, "{fate:?}");
                fates.insert(fate);
            }
        }
    }
    assert_eq!(fates, BTreeSet::from([Fate::Whole, Fate::Behind, Fate::SetAside]));
}

/// Reads the store, writes over its rows, and reads it again before and after a restart.
fn judge(dir: &Path, last_counter: u64, history: &History) -> Fate {
    let (Opened { mut store, condition, counter, .. }, events) = open(dir, true);
    if condition != Condition::Intact {
        assert!(matches!(condition, Condition::Damaged(_)) && rows(&store).is_empty(), "{condition:?}");
        return Fate::SetAside;
    }
    let Ok(found) = catch_unwind(AssertUnwindSafe(|| rows(&store))) else {
        assert!(matches!(events.recv().unwrap(), Event::Failed(Failure::Damaged(_))));
        drop(store);
        assert!(matches!(open(dir, false).0.condition, Condition::Damaged(_)));
        return Fate::SetAside;
    };
    assert!(found == history[&counter], "the rows are not those of sync {counter}");
    let mut expected: BTreeMap<Bytes, Bytes> = found.into_iter().collect();
    let mut written = counter;
    for round in 100..103 {
        written = write(&mut store, &events, round, true);
        expected.extend(rows_of(round));
        assert!(rows(&store).into_iter().eq(expected.clone()), "an old value has beaten a new one");
    }
    drop(store);
    let (again, _events) = open(dir, false);
    assert_eq!((&again.condition, again.counter), (&Condition::Intact, written));
    assert!(rows(&again.store).into_iter().eq(expected), "a restart has changed the rows");
    if counter == last_counter { Fate::Whole } else { Fate::Behind }
}

fn open(dir: &Path, flushes_at_once: bool) -> (Opened, Receiver<Event>) {
    let tail_age = if flushes_at_once { Duration::ZERO } else { Duration::MAX };
    let (options, (sender, events)) =
        (Options { tail_age, tail_bytes: 1 << 20, ..Options::default() }, channel());
    (DiskStore::open(dir, options, move |event| _ = sender.send(event)).unwrap(), events)
}

/// One row of its own and one that every round writes over, each in the index and in the heap.
fn rows_of(round: u8) -> Rows {
    let keys = [([b'a', 0], 10), ([b'a', round], 10), ([b'b', 0], 2000), ([b'b', round], 2000)];
    keys.map(|(key, length)| (key.to_vec().into(), vec![round; length].into())).into()
}

/// Returns the count of syncs.
fn write(store: &mut DiskStore, events: &Receiver<Event>, round: u8, awaits_flush: bool) -> u64 {
    rows_of(round).into_iter().for_each(|(key, value)| store.put(&key, value));
    store.commit();
    let Event::Synced { counter, .. } = events.recv().unwrap() else { panic!("the store has failed") };
    while awaits_flush && store.unflushed_bytes() > 0 {
        std::thread::sleep(Duration::from_millis(1));
        store.commit();
    }
    counter
}

fn rows(store: &DiskStore) -> Rows {
    store.scan(&b"a"[..]..&b"c"[..], usize::MAX)
}

/// A file that a compaction deletes meanwhile is left out.
fn image(dir: &Path) -> Image {
    let entries = fs::read_dir(dir).unwrap().map(Result::unwrap);
    let within = |entry: fs::DirEntry| -> Image {
        let name = PathBuf::from(entry.file_name());
        match entry.path().is_dir() {
            true => image(&entry.path()).into_iter().map(|(path, bytes)| (name.join(path), bytes)).collect(),
            false => fs::read(entry.path()).into_iter().map(|bytes| (name.clone(), bytes)).collect(),
        }
    };
    entries.flat_map(within).collect()
}

/// A folder with the files of `image`, but with `harm` in the place of `harmed`.
fn restore(image: &Image, harmed: &Path, harm: Option<&[u8]>) -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    for (path, bytes) in image {
        let place = dir.path().join(path);
        fs::create_dir_all(place.parent().unwrap()).unwrap();
        if let Some(bytes) = if path == harmed { harm } else { Some(&bytes[..]) } {
            fs::write(place, bytes).unwrap();
        }
    }
    dir
}
