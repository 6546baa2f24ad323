//! What only a real disk can show: damage, versions, locking and space.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use tessellate_storage::{Condition, DiskStore, Event, Failure, OpenError, Opened, Options, Read, Store};
use tessellate_wire::log::{Head, LogId, Run};
use tessellate_wire::record::Record;
use tessellate_wire::{GroupId, RelayId, Topic};

const TOPIC: Topic = Topic::of_group(GroupId([1; 32]));
const LOG: LogId = LogId { relay: RelayId::ALL[0], run: 1 };

#[test]
fn an_unknown_version_is_refused_and_left_alone() {
    let dir = tempfile::tempdir().unwrap();
    drop(open(dir.path(), Options::default()));
    fs::write(dir.path().join("store/format"), "tessellate-store 99\n").unwrap();
    let error = DiskStore::open(dir.path(), Options::default(), drop).err().unwrap();
    assert!(matches!(error, OpenError::UnknownVersion(99)), "{error}");
    assert!(!dir.path().join("damaged").exists());
}

#[test]
fn a_store_opens_only_once() {
    let dir = tempfile::tempdir().unwrap();
    let _first = open(dir.path(), Options::default());
    assert!(matches!(DiskStore::open(dir.path(), Options::default(), drop), Err(OpenError::Locked(_))));
}

#[test]
fn a_missing_part_or_a_bad_frame_before_the_last_is_damage() {
    let harms: [fn(&Path); 5] = [
        |home| flip(&home.join("log-0"), 40),
        |home| flip(&home.join("log-0"), 9),
        |home| fs::remove_file(home.join("log-1")).unwrap(),
        |home| fs::remove_dir_all(home.join("table")).unwrap(),
        |home| fs::remove_file(home.join("format")).unwrap(),
    ];
    for harm in harms {
        let dir = tempfile::tempdir().unwrap();
        let (mut first, reports) = open(dir.path(), Options::default());
        fill(&mut first.store, &reports, 3);
        drop(first.store);
        harm(&dir.path().join("store"));
        let (second, _) = open(dir.path(), Options::default());
        assert!(matches!(second.condition, Condition::Damaged(_)), "{:?}", second.condition);
        assert_ne!(second.disk_id, first.disk_id);
        assert_eq!(second.store.logs(&TOPIC), []);
        assert!(dir.path().join("damaged").exists());
    }
}

#[test]
fn the_scrub_finds_damage_that_nothing_reads() {
    let dir = tempfile::tempdir().unwrap();
    let (mut opened, reports) = open(dir.path(), eager());
    fill(&mut opened.store, &reports, 1);
    drop(opened);
    flip(&dir.path().join("store/table/heap/0"), 50_000);

    let (opened, reports) = open(dir.path(), eager());
    assert_eq!(opened.condition, Condition::Intact);
    let report = reports.recv_timeout(Duration::from_secs(60)).unwrap();
    assert!(matches!(report, Event::Failed(Failure::Damaged(_))), "{report:?}");
    drop(opened);
    assert!(matches!(open(dir.path(), eager()).0.condition, Condition::Damaged(_)));
}

#[test]
fn every_fetch_ends_once_and_wakes_the_core() {
    let dir = tempfile::tempdir().unwrap();
    let (mut opened, reports) = open(dir.path(), eager());
    fill(&mut opened.store, &reports, 1);
    let (store, (wake, woken)) = (&mut opened.store, channel());
    store.wake_after_fetches(move || _ = wake.send(()));
    assert_eq!(store.fetch(Vec::new(), false), None);
    let fetch =
        |nth: usize| store.fetch(vec![Read::Logs(TOPIC); 1 + nth % 40], nth.is_multiple_of(3)).unwrap();
    let mut running: std::collections::BTreeSet<_> = (0..2000).map(fetch).collect();
    while !running.is_empty() {
        woken.recv_timeout(Duration::from_secs(60)).unwrap();
        std::iter::from_fn(|| store.poll_fetched()).for_each(|id| assert!(running.remove(&id)));
    }
}

#[test]
fn threads_that_fetch_end_after_a_crowd_and_come_back_for_the_next() {
    use std::sync::{Arc, Barrier};
    const CROWD: usize = 16;
    thread_local!(static HELD: std::cell::OnceCell<Arc<()>> = const { std::cell::OnceCell::new() });
    let dir = tempfile::tempdir().unwrap();
    let (mut opened, _reports) = open(dir.path(), eager());
    let (store, held) = (&mut opened.store, Arc::new(()));
    for _ in 0..2 {
        let (crowd, weak) = (Arc::new(Barrier::new(CROWD)), Arc::downgrade(&held));
        let read = Read::rehearsed(move |_| {
            HELD.with(|held| _ = held.get_or_init(|| weak.upgrade().unwrap()));
            crowd.wait();
        });
        (0..CROWD).for_each(|_| _ = store.fetch(vec![read.clone()], false));
        let (mut ended, began) = (0, std::time::Instant::now());
        // The test's own hold, and that of the first thread.
        while ended < CROWD || Arc::strong_count(&held) > 2 {
            assert!(began.elapsed() < Duration::from_secs(60), "{ended} fetches have ended");
            ended += std::iter::from_fn(|| store.poll_fetched()).count();
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

/// The system's folder for temporary files may be in memory.
#[cfg(target_os = "linux")]
#[test]
fn a_read_that_waits_for_the_disk_is_counted_and_a_fetched_one_does_not_wait() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (mut opened, reports) = open(dir.path(), eager());
    fill(&mut opened.store, &reports, 1);
    drop(opened);
    let options = Options { read_delay_ms: std::sync::Arc::new(20.into()), ..Options::default() };
    let (mut store, (wake, woken)) = (open(dir.path(), options).0.store, channel());
    store.wake_after_fetches(move || _ = wake.send(()));
    while store.scrubs_finished() == 0 {
        std::thread::sleep(Duration::from_millis(10));
    }
    let blocked_by_a_read = |store: &DiskStore| {
        let before = store.read_counts().blocked;
        assert!(store.read(&TOPIC, LOG, 0, usize::MAX).is_some());
        store.read_counts().blocked - before
    };
    let evict = || tessellate_storage::evict_from_cache(&dir.path().join("store/table/heap")).unwrap();
    evict();
    assert_eq!(blocked_by_a_read(&store), 1);
    assert!(store.is_cold(tessellate_storage::Values::Large));
    evict();
    store
        .fetch(vec![Read::Run { topic: TOPIC, log: LOG, position: 0, max_bytes: usize::MAX }], false)
        .unwrap();
    woken.recv_timeout(Duration::from_secs(60)).unwrap();
    store.poll_fetched().unwrap();
    evict();
    assert_eq!(blocked_by_a_read(&store), 0);
}

/// There are more chunks than are fetched at once, both in the index and in several heap files.
#[test]
fn a_log_that_many_flushes_have_written_reads_whole_in_pages_of_any_size() {
    let dir = tempfile::tempdir().unwrap();
    let records: Vec<_> =
        (0..45).map(|flush| vec![flush; [1000, 2000, 20][usize::from(flush % 3)]]).collect();
    let mut after = Head::START;
    for between_starts in records.chunks(15) {
        let (Opened { mut store, .. }, _reports) = open(dir.path(), eager());
        for record in between_starts {
            let head = after.next(&Record::digest(&TOPIC, record));
            store.append(&TOPIC, &Run { log: LOG, after, records: [record].into_iter().collect() }, head);
            wait_until(&mut store, |store| store.unflushed_bytes() == 0);
            after = head;
        }
    }
    let (Opened { store, .. }, _reports) = open(dir.path(), eager());
    for page_bytes in [1, 3100, 10_000, usize::MAX] {
        let mut read = Vec::new();
        while let Some(run) = store.read(&TOPIC, LOG, read.len() as u64, page_bytes) {
            read.extend(run.records.iter().map(<[u8]>::to_vec));
        }
        assert!(read == records, "in pages of {page_bytes}");
    }
    assert_eq!(store.read(&TOPIC, LOG, 0, usize::MAX).unwrap().records.iter().count(), 45);
}

#[test]
fn trimming_gives_space_back() {
    let dir = tempfile::tempdir().unwrap();
    let (Opened { mut store, .. }, reports) = open(dir.path(), eager());
    let head = fill(&mut store, &reports, 100);
    wait_until(&mut store, |store| store.table_bytes() > 10_000_000);
    let kept = store.read(&TOPIC, LOG, head.position - 50, usize::MAX).unwrap();
    store.trim(&TOPIC, LOG, kept.after);
    wait_until(&mut store, |store| store.table_bytes() < 500_000);
    assert_eq!(store.read(&TOPIC, LOG, head.position - 50, usize::MAX), Some(kept));
    let parts = ["heap", "index/keyspaces"].map(|part| dir.path().join("store/table").join(part));
    let file_bytes = || {
        parts.iter().flat_map(|part| files(part)).flat_map(fs::metadata).map(|file| file.len()).sum::<u64>()
    };
    wait_until(&mut store, |_| file_bytes() < 1_000_000);
}

/// Every heap file is a little over half dead, as when most attachments are removed.
#[test]
fn giving_space_back_needs_room_for_part_of_one_file() {
    let dir = tempfile::tempdir().unwrap();
    let (Opened { mut store, .. }, reports) = open(dir.path(), eager());
    let blobs: Vec<_> = (0..250).map(|blob| Topic::of_group(GroupId([blob; 32]))).collect();
    blobs.iter().for_each(|blob| _ = fill_topic(&mut store, &reports, blob, 1, 1000));
    wait_until(&mut store, |store| store.table_bytes() > 250_000_000);
    let heap_bytes = || {
        files(&dir.path().join("store/table/heap"))
            .iter()
            .flat_map(fs::metadata)
            .map(|file| file.len())
            .sum::<u64>()
    };
    let (before, most) = (heap_bytes(), std::cell::Cell::new(0));
    blobs.iter().enumerate().filter(|(index, _)| index % 20 < 11).for_each(|(_, blob)| store.remove(blob));
    wait_until(&mut store, |store| {
        most.set(most.get().max(heap_bytes()));
        store.table_bytes() < before / 2
    });
    assert!(most.get() < before + (48 << 20), "{before} bytes grew to {}", most.get());
    assert!(blobs[11..20].iter().all(|blob| store.read(blob, LOG, 999, usize::MAX).is_some()));
}

#[test]
fn a_disk_that_is_short_gets_space_back_before_half_is_dead() {
    let dir = tempfile::tempdir().unwrap();
    let (Opened { mut store, .. }, reports) =
        open(dir.path(), Options { wanted_free_bytes: u64::MAX, ..eager() });
    fill(&mut store, &reports, 100);
    fill_topic(&mut store, &reports, &Topic::of_group(GroupId([2; 32])), 15, 1000);
    wait_until(&mut store, |store| store.table_bytes() > 25_000_000);
    store.remove(&TOPIC);
    wait_until(&mut store, |store| store.table_bytes() < 18_000_000);
}

#[test]
fn space_that_died_before_a_restart_is_given_back() {
    let dir = tempfile::tempdir().unwrap();
    let (Opened { mut store, .. }, reports) = open(dir.path(), eager());
    let other = Topic::of_group(GroupId([2; 32]));
    fill_topic(&mut store, &reports, &other, 6, 1000);
    fill(&mut store, &reports, 40);
    wait_until(&mut store, |store| store.table_bytes() > 10_000_000);
    // Too little to be searched for at once.
    store.remove(&TOPIC);
    store.commit();
    drop(store);
    let (Opened { mut store, .. }, _reports) = open(dir.path(), eager());
    wait_until(&mut store, |store| store.table_bytes() < 7_000_000);
}

/// Small rows stay in the index, and nothing counts them as they are deleted.
#[test]
fn space_that_died_in_the_index_is_given_back_after_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let (Opened { mut store, .. }, _reports) = open(dir.path(), eager());
    let keys = (0..40_000u32).map(u32::to_be_bytes);
    keys.clone().for_each(|key| store.put(&key, vec![7; 300].into()));
    wait_until(&mut store, |store| store.table_bytes() > 10_000_000);
    keys.skip(1).for_each(|key| store.delete(&key));
    store.commit();
    drop(store);
    let options = Options { scrub_interval: Duration::from_millis(200), ..eager() };
    let (Opened { mut store, .. }, _reports) = open(dir.path(), options);
    wait_until(&mut store, |store| store.table_bytes() < 1_000_000);
    assert!(store.get(&[0; 4]).is_some());
}

#[test]
fn the_logs_files_shrink_after_a_burst_and_keep_what_is_not_flushed() {
    let dir = tempfile::tempdir().unwrap();
    let options = Options {
        tail_bytes: 5_000_000,
        tail_age: Duration::from_secs(3600),
        log_review_interval: Duration::from_millis(20),
        ..Options::default()
    };
    let (Opened { mut store, .. }, reports) = open(dir.path(), options.clone());
    let burst = Topic::of_group(GroupId([2; 32]));
    fill_topic(&mut store, &reports, &burst, 2, 8000);
    wait_until(&mut store, |store| store.table_bytes() > 16_000_000);
    let head = fill(&mut store, &reports, 15);
    let length = |name| fs::metadata(dir.path().join("store").join(name)).unwrap().len();
    wait_until(&mut store, |_| length("log-0") + length("log-1") < 7_000_000);
    drop(store);

    let (opened, _reports) = open(dir.path(), options);
    assert_eq!(opened.condition, Condition::Intact);
    assert_eq!(opened.store.logs(&TOPIC)[0].head, head);
    assert_eq!(opened.store.logs(&burst)[0].head.position, 16_000);
}

#[test]
fn a_disk_that_falls_behind_says_so() {
    let dir = tempfile::tempdir().unwrap();
    let (release, gate) = channel::<()>();
    let gate = std::sync::Mutex::new(gate);
    let options = Options { max_unsynced_bytes: 10_000, ..Options::default() };
    let stall = move |_| _ = gate.lock().unwrap().recv();
    let mut store = DiskStore::open(dir.path(), options, stall).unwrap().store;
    while !store.is_backlogged() {
        store.put(b"row", vec![0; 1000].into());
        store.commit();
    }
    assert!(!store.is_overflowing());
    drop(release);
    wait_until(&mut store, |store| !store.is_backlogged());
}

/// Flushes at every commit.
fn eager() -> Options {
    Options { tail_age: Duration::ZERO, ..Options::default() }
}

fn open(dir: &Path, options: Options) -> (Opened, Receiver<Event>) {
    let (events, reports) = channel();
    (DiskStore::open(dir, options, move |event| _ = events.send(event)).unwrap(), reports)
}

/// Syncs `commits` runs of 100 kB.
fn fill(store: &mut DiskStore, reports: &Receiver<Event>, commits: usize) -> Head {
    fill_topic(store, reports, &TOPIC, commits, 100)
}

fn fill_topic(
    store: &mut DiskStore,
    reports: &Receiver<Event>,
    topic: &Topic,
    commits: usize,
    kilobytes: usize,
) -> Head {
    let records = vec![[7; 1000]; kilobytes];
    (0..commits).fold(Head::START, |after, _| {
        let head = records.iter().fold(after, |head, record| head.next(&Record::digest(topic, record)));
        store.append(topic, &Run { log: LOG, after, records: records.iter().collect() }, head);
        store.commit();
        assert!(matches!(reports.recv().unwrap(), Event::Synced { .. }));
        head
    })
}

fn wait_until(store: &mut DiskStore, is_done: impl Fn(&DiskStore) -> bool) {
    for _ in 0..6_000 {
        store.commit();
        if is_done(store) {
            return;
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    panic!("it never happened; the table has {} bytes", store.table_bytes());
}

fn flip(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}
