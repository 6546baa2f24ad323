//! Random writes, reads and crashes, with [`MemoryStore`] as the judge.

use std::sync::mpsc::{Receiver, channel};

use rand::{RngExt, SeedableRng};
use tessellate_storage::{
    Condition, DiskStore, Event, MemoryStore, Options, Read, SimDisk, SimStore, Store, Ticket,
};
use tessellate_wire::log::{Head, LogId, Run};
use tessellate_wire::record::Record;
use tessellate_wire::{GroupId, RelayId, Rng, Topic, TopicKey};

const TOPICS: u8 = 5;

#[test]
fn a_crash_keeps_a_prefix_of_the_commits_with_every_synced_one() {
    let mut commits_lost = 0;
    for seed in 0..300 {
        let rng = &mut Rng::seed_from_u64(seed);
        let tail_bytes = rng.random_range(500..20_000);
        let mut store = SimStore::recover(SimDisk::new(rng), tail_bytes).unwrap();
        let mut model = MemoryStore::default();
        let (mut history, mut synced, mut counter) = (vec![model.clone()], 0, 0);
        for _ in 0..400 {
            match rng.random_range(0..100) {
                0..40 => write(rng, &mut model, &mut store, 60),
                40..55 if store.commit().0 as usize == history.len() => history.push(model.clone()),
                55..75 => {
                    if let Some(ticket) = store.step_log() {
                        (synced, counter) = (ticket.0 as usize, store.counter());
                    }
                }
                75..80 => store.step_flush(),
                80..83 => {
                    let mut disk = store.disk();
                    if rng.random_bool(0.7) {
                        disk.lose_power(rng);
                    }
                    store = SimStore::recover(disk, tail_bytes).unwrap();
                    assert!(store.counter() >= counter, "seed {seed}");
                    let found = contents(&store);
                    let kept = history[synced..].iter().rposition(|state| contents(state) == found);
                    let kept = synced + kept.unwrap_or_else(|| panic!("seed {seed}: not a synced prefix"));
                    commits_lost += history.len() - 1 - kept;
                    model = history.swap_remove(kept);
                    (history, synced) = (vec![model.clone()], 0);
                }
                _ => compare_reads(rng, &model, &store),
            }
        }
    }
    assert!(commits_lost > 100, "the crashes never bit");
}

#[test]
fn what_a_fetch_has_found_is_never_read_once_it_is_out_of_date() {
    for seed in 0..300 {
        let rng = &mut Rng::seed_from_u64(seed);
        let mut store = SimStore::recover(SimDisk::new(rng), rng.random_range(200..3_000)).unwrap();
        let (mut model, mut running) = (MemoryStore::default(), Vec::new());
        for _ in 0..1000 {
            match rng.random_range(0..100) {
                0..20 => write(rng, &mut model, &mut store, 60),
                20..35 => _ = (store.commit(), store.step_log()),
                35..40 => store.step_flush(),
                40..55 => {
                    let ((topic, log), max_bytes) = (pick_log(rng), 1 << rng.random_range(0..12));
                    let reads = vec![
                        Read::Row(pick_key(rng)),
                        Read::rehearsed(move |store| {
                            store.remove(&topic);
                            store
                                .scan(&[]..&[u8::MAX], max_bytes % 6)
                                .iter()
                                .for_each(|(key, _)| store.delete(key));
                            store.topics(&[], 2).iter().for_each(|topic| _ = store.logs(topic));
                        }),
                        Read::Rows { keys: pick_key(rng)..pick_key(rng), limit: rng.random_range(0..6) },
                        Read::Run { topic, log, position: rng.random_range(0..20), max_bytes },
                        Read::Records { topic: pick_log(rng).0, cursor: Vec::new(), max_bytes },
                    ];
                    running.extend(store.fetch(reads, false));
                }
                55..70 if !running.is_empty() => {
                    let ended = running.swap_remove(rng.random_range(0..running.len()));
                    store.end_fetch(ended);
                    assert_eq!(store.poll_fetched(), Some(ended));
                }
                _ => compare_reads(rng, &model, &store),
            }
        }
    }
}

#[test]
fn a_row_that_is_taken_back_stays_gone_wherever_it_had_got_to() {
    for seed in 0..200 {
        let rng = &mut Rng::seed_from_u64(seed);
        let tail_bytes = rng.random_range(500..5_000);
        let mut store = SimStore::recover(SimDisk::new(rng), tail_bytes).unwrap();
        let mut kept: Vec<[u8; 2]> = Vec::new();
        for step in 0..300u16 {
            match rng.random_range(0..100) {
                0..35 => {
                    kept.push(step.to_be_bytes());
                    store.put(&step.to_be_bytes(), "row".into());
                }
                35..65 if !kept.is_empty() => store.take_back(&kept.remove(rng.random_range(0..kept.len()))),
                65..85 => _ = (store.commit(), store.step_log()),
                85..97 => store.step_flush(),
                _ => {
                    store.commit();
                    while store.has_log_work() {
                        store.step_log();
                    }
                    store = SimStore::recover(store.disk(), tail_bytes).unwrap();
                }
            }
            let rows = store.scan(&[][..]..&[u8::MAX][..], usize::MAX);
            assert!(rows.iter().map(|(key, _)| &key[..]).eq(&kept), "seed {seed}");
        }
    }
}

#[test]
fn a_flipped_bit_in_the_log_is_harmless_or_reported_or_lowers_the_counter() {
    let mut reported = 0;
    for seed in 0..300 {
        let rng = &mut Rng::seed_from_u64(seed);
        let mut store = SimStore::recover(SimDisk::new(rng), 6_000).unwrap();
        let mut model = MemoryStore::default();
        for _ in 0..60 {
            write(rng, &mut model, &mut store, 60);
            store.commit();
            while store.has_log_work() {
                store.step_log();
            }
            if rng.random_bool(0.2) {
                store.step_flush();
            }
        }
        let mut disk = store.disk();
        disk.damage_log(rng);
        match SimStore::recover(disk, 6_000) {
            Err(_) => reported += 1,
            // Damage to the very last frame looks like a torn write.
            Ok(reopened) if reopened.counter() + 1 == store.counter() => {}
            Ok(reopened) => assert_eq!(contents(&reopened), contents(&model), "seed {seed}"),
        }
    }
    assert!(reported > 30);
}

#[test]
fn the_disk_store_agrees_across_flushes_and_reopenings() {
    let dir = tempfile::tempdir().unwrap();
    let rng = &mut Rng::seed_from_u64(1);
    let mut model = MemoryStore::default();
    let mut last_counter = 0;
    for round in 0..8 {
        let (events, reports) = channel();
        let options = Options { tail_bytes: 100_000, ..Options::default() };
        let opened = DiskStore::open(dir.path(), options, move |event| _ = events.send(event)).unwrap();
        assert_eq!(opened.condition, if round == 0 { Condition::Fresh } else { Condition::Intact });
        assert_eq!(opened.counter, last_counter);
        let mut store = opened.store;
        assert_eq!(contents(&store), contents(&model));
        for _ in 0..60 {
            for _ in 0..10 {
                write(rng, &mut model, &mut store, 3_000);
                compare_reads(rng, &model, &store);
            }
            let counter = await_sync(&reports, store.commit());
            assert!(counter > last_counter);
            last_counter = counter;
        }
    }
}

/// Such reads leave out the files whose sieves lack the id. The smaller cache has room for only some sieves.
#[test]
fn the_rows_of_one_id_read_alike_however_many_files_hold_them() {
    for cache_bytes in [8 << 10, 1 << 20] {
        let (dir, rng, mut model) =
            (tempfile::tempdir().unwrap(), &mut Rng::seed_from_u64(1), MemoryStore::default());
        let options = Options { tail_bytes: 1, cache_bytes, index_file_bytes: 4096, ..Options::default() };
        let mut store = DiskStore::open(dir.path(), options, drop).unwrap().store;
        let key = |id: u8, row: u8| [&[id; 33][..], &[row]].concat();
        for round in 0..30 {
            for _ in 0..100 {
                let (key, is_put) =
                    (key(rng.random_range(0..60), rng.random_range(0..8)), rng.random_bool(0.7));
                for store in [&mut model as &mut dyn Store, &mut store] {
                    if is_put { store.put(&key, vec![round; 100].into()) } else { store.delete(&key) }
                }
            }
            while store.unflushed_bytes() > 0 {
                store.commit();
                std::thread::sleep(std::time::Duration::from_millis(1));
            }
            for id in 0..64 {
                let [first, end] = [0..4, 3..9].map(|rows| key(id, rng.random_range(rows)));
                assert_eq!(store.scan(&first..&end, 9), model.scan(&first..&end, 9));
                (0..9).for_each(|row| assert_eq!(store.get(&key(id, row)), model.get(&key(id, row))));
            }
        }
    }
}

#[test]
fn topics_that_begin_alike_are_kept_apart_whichever_are_read_before_a_flush() {
    let groups = [[1, 1], [1, 2], [2, 0], [3, 0], [4, 0], [5, 0]]
        .map(|[first, last]| GroupId(std::array::from_fn(|index| if index < 31 { first } else { last })));
    let topics: Vec<_> = groups
        .into_iter()
        .flat_map(|group| [Topic::Board(group.first_board()), Topic::Intents(group)])
        .collect();
    for seed in 0..200 {
        let rng = &mut Rng::seed_from_u64(seed);
        let mut store = SimStore::recover(SimDisk::new(rng), rng.random_range(500..60_000)).unwrap();
        let mut model = MemoryStore::default();
        for _ in 0..400 {
            let (topic, log) = (topics[rng.random_range(0..topics.len())], pick_log(rng).1);
            match rng.random_range(0..100) {
                0..70 => write_to(rng, (topic, log), &mut model, &mut store, 20),
                70..80 => [&mut model, &mut store as &mut dyn Store]
                    .into_iter()
                    .for_each(|store| store.remove(&topic)),
                80..88 => _ = (store.commit(), store.step_log()),
                88..90 => store.step_flush(),
                90..95 => assert_eq!(store.logs(&topic), model.logs(&topic), "seed {seed}"),
                _ => {
                    let from = &topic.key()[..[0, 2, TopicKey::USUAL_BYTES][rng.random_range(0..3)]];
                    let limit = rng.random_range(0..4);
                    assert_eq!(store.topics(from, limit), model.topics(from, limit), "seed {seed}");
                }
            }
        }
        assert_eq!(contents(&store), contents(&model), "seed {seed}");
    }
}

fn await_sync(reports: &Receiver<Event>, wanted: Ticket) -> u64 {
    match reports.recv().unwrap() {
        Event::Synced { ticket, counter } if ticket == wanted => counter,
        other => panic!("{other:?}"),
    }
}

fn topic(number: u8) -> Topic {
    Topic::of_group(GroupId([number; 32]))
}

fn pick_log(rng: &mut Rng) -> (Topic, LogId) {
    let log = LogId { relay: RelayId::ALL[rng.random_range(0..2)], run: rng.random_range(255..257) };
    (topic(rng.random_range(0..TOPICS)), log)
}

fn pick_key(rng: &mut Rng) -> Vec<u8> {
    (0..rng.random_range(0..3)).map(|_| [0, 7, 255][rng.random_range(0..3)]).collect()
}

fn write(rng: &mut Rng, model: &mut MemoryStore, store: &mut dyn Store, max_bytes: usize) {
    let log = pick_log(rng);
    write_to(rng, log, model, store, max_bytes);
}

fn write_to(
    rng: &mut Rng,
    (topic, log): (Topic, LogId),
    model: &mut MemoryStore,
    store: &mut dyn Store,
    max_bytes: usize,
) {
    let key = pick_key(rng);
    let head = model.logs(&topic).iter().find(|span| span.log == log).map_or(Head::START, |span| span.head);
    let records: Vec<Vec<u8>> =
        (0..rng.random_range(0..6)).map(|_| vec![rng.random(); rng.random_range(0..max_bytes)]).collect();
    let next = records.iter().fold(head, |head, record| head.next(&Record::digest(&topic, record)));
    let inside =
        model.read(&topic, log, rng.random_range(0..=head.position), 0).map_or(head, |run| run.after);
    let choice = rng.random_range(0..100);
    for store in [model, store] {
        match choice {
            0..65 => store.append(&topic, &Run { log, after: head, records: records.iter().collect() }, next),
            65..80 => store.put(&key, records.concat().into()),
            80..88 => store.delete(&key),
            88..96 => store.trim(&topic, log, inside),
            96..98 => store.trim(&topic, log, next),
            _ => store.remove(&topic),
        }
    }
}

fn compare_reads(rng: &mut Rng, model: &MemoryStore, store: &dyn Store) {
    let ((topic, log), from, to, limit) =
        (pick_log(rng), pick_key(rng), pick_key(rng), rng.random_range(0..6));
    assert_eq!(store.get(&from), model.get(&from));
    assert_eq!(store.scan(&from..&to, limit), model.scan(&from..&to, limit));
    assert_eq!(store.topics(&topic.key(), limit), model.topics(&topic.key(), limit));
    let (first, end) = (topic.key(), pick_log(rng).0.key());
    assert_eq!(store.topics_in(&first[..]..&end[..], limit), model.topics_in(&first[..]..&end[..], limit));
    let spans = model.logs(&topic);
    assert_eq!(store.logs(&topic), spans);
    let end = spans.iter().find(|span| span.log == log).map_or(0, |span| span.head.position);
    for position in [rng.random_range(0..end + 2), rng.random_range(end.saturating_sub(8)..end + 1)] {
        let max_bytes = 1 << rng.random_range(0..17);
        assert_eq!(
            store.read(&topic, log, position, max_bytes),
            model.read(&topic, log, position, max_bytes)
        );
    }
}

fn contents(store: &dyn Store) -> impl PartialEq + std::fmt::Debug + use<> {
    let logs = store.topics(&[], usize::MAX).into_iter().flat_map(|topic| {
        let spans = store.logs(&topic).into_iter();
        spans.map(move |span| (topic, span, store.read(&topic, span.log, span.base.position, usize::MAX)))
    });
    (store.scan(&[]..&[255; 3], usize::MAX), logs.collect::<Vec<_>>())
}
