//! `reads DIR`: 300 boards get 10 records of 200 bytes in each of 30 flushes, among 20 MB of others'. Then they are read.
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tessellate_storage::{DiskStore, OFF, Options, Store};
use tessellate_wire::log::{Head, LogId, Run};
use tessellate_wire::{GroupId, Hash, RelayId, Topic};

fn evict(path: &Path) {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().for_each(|entry| evict(&entry.path())),
        Err(_) => _ = std::fs::File::open(path).map(|file| rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)),
    }
}
fn field(file: &str, name: &str) -> f64 {
    let text = std::fs::read_to_string(format!("/proc/thread-self/{file}")).unwrap();
    text.split_whitespace().skip_while(|word| *word != name).nth(1).unwrap().parse().unwrap()
}
fn main() {
    let dir = std::path::PathBuf::from(std::env::args().nth(1).unwrap());
    let topic = |n: u64| Topic::of_group(GroupId(Hash::of("group", &n).0));
    let (log, head) = (LogId { relay: RelayId::ALL[0], run: 1 }, |position| Head { position, hash: Hash::ZERO });
    let options = Options { tail_age: Duration::ZERO, scrub_bytes_per_s: 0, ..Options::default() };
    let mut store = DiskStore::open(&dir, options, drop).unwrap().store;
    for round in 0..30u64 {
        for n in (0..300).chain(10_000 * (round + 1)..10_000 * (round + 2)) {
            let at = if n < 300 { round * 10 } else { 0 };
            let records = [[(n + round) as u8; 200]; 10];
            store.append(&topic(n), &Run { log, after: head(at), records: records.iter().collect() }, head(at + 10));
        }
        while { store.commit(); store.unflushed_bytes() > 0 } { std::thread::sleep(Duration::from_millis(5)) }
    }
    std::thread::sleep(Duration::from_secs(3));
    println!("{} MB, {} runs", store.table_bytes() / 1_000_000, store.index_runs());
    for (name, first, records) in [("30 chunks", 0, 300), ("1 chunk", 10_000, 10)] {
        for is_cold in [true, false] {
            for pass in 0..7 {
                OFF.store(pass % 2 == 0, Relaxed);
                let (mut times, mut counts) = (Vec::new(), [0.0; 2]);
                let count = || [field("status", "voluntary_ctxt_switches:"), field("io", "read_bytes:")];
                for n in first..first + 200 {
                    if is_cold && n % 10 == 0 { evict(&dir.join("store/table/heap")) }
                    let (before, began) = (count(), Instant::now());
                    let run = store.read(&topic(n), log, 0, 256 << 10).unwrap();
                    times.push(began.elapsed().as_micros());
                    (0..2).for_each(|i| counts[i] += (count()[i] - before[i]) / 200.0);
                    assert_eq!(run.records.iter().count(), records);
                    assert!(run.records.iter().enumerate().all(|(i, record)| record == [(n + i as u64 / 10) as u8; 200]));
                }
                times.sort();
                if pass > 0 { println!("{name} cold={is_cold} ahead={} p50 {} p99 {} us, {:.1} waits, {:.0} kB", pass % 2 == 1, times[100], times[197], counts[0], counts[1] / 1e3); }
            }
        }
    }
    let (path, began) = (dir.join("store/table/heap/0"), Instant::now());
    (0..20_000).for_each(|_| drop(std::fs::File::open(&path).unwrap()));
    println!("open and close {:?}", began.elapsed() / 20_000);
}
