//! Measures the disk store: `measure TOPICS RECORDS [TAIL_MIB [LOGS]]`. Linux only.
//!
//! Appends 400 B records to Zipf-chosen topics at 400,000 a second, committing every 400.
//! Each topic has `LOGS` logs, by default one.

use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use rand::{RngExt, SeedableRng};
use tessellate_storage::{DiskStore, Options, Store};
use tessellate_wire::log::{Head, LogId, Records, Run};
use tessellate_wire::{GroupId, Hash, RelayId, Rng, Topic};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RECORD_BYTES: usize = 400;
const BATCH: usize = 400;

fn main() {
    let arguments: Vec<usize> = std::env::args().skip(1).map(|text| text.parse().unwrap()).collect();
    let (topic_count, record_count) = (arguments[0], arguments[1]);
    let tail_bytes = arguments.get(2).map_or(Options::default().tail_bytes, |mib| mib << 20);
    let logs = arguments.get(3).copied().unwrap_or(1);
    let options = Options { tail_bytes, ..Options::default() };
    let dir = tempfile::tempdir().unwrap();
    let rng = &mut Rng::seed_from_u64(0);
    let topics: Vec<_> =
        (0..topic_count).map(|n| Topic::of_group(GroupId(Hash::of("topic", &n).0))).collect();
    let log = |choice: usize| LogId { relay: RelayId::ALL[choice % 5], run: 1 };
    let zipf = |rng: &mut Rng| (topic_count as f64).powf(rng.random()) as usize - 1;
    let choose = |rng: &mut Rng| zipf(rng) * logs + rng.random_range(0..logs);
    let choices: Vec<u32> = (0..record_count).map(|_| choose(rng) as u32).collect();
    let mut positions = vec![0; topic_count * logs];
    // The store never checks chain hashes, and the relay computes them anyway.
    let head = |position| Head { position, hash: Hash::ZERO };
    let mut run = Run { log: log(0), after: Head::START, records: Records::one(&[7; RECORD_BYTES]) };

    let (rss_before, written_before) = (proc_field("status", "VmRSS:"), proc_field("io", "wchar:"));
    let mut store = DiskStore::open(dir.path(), options.clone(), drop).unwrap().store;
    let [mut turns, mut lookups, mut reads] = [(); 3].map(|()| Histogram::<u64>::new(2).unwrap());
    let (began, threads_before) = (Instant::now(), thread_cpu_ns());
    for (number, batch) in choices.chunks(BATCH).enumerate() {
        timed(&mut turns, || {
            for choice in batch.iter().map(|choice| *choice as usize) {
                (run.log, run.after) = (log(choice), head(positions[choice]));
                positions[choice] += 1;
                store.append(&topics[choice / logs], &run, head(positions[choice]));
            }
            store.commit()
        });
        timed(&mut lookups, || store.logs(&topics[rng.random_range(0..topic_count)]));
        std::thread::sleep(Duration::from_millis(number as u64).saturating_sub(began.elapsed()));
        while store.is_backlogged() {
            std::thread::sleep(Duration::from_millis(1));
            store.commit();
        }
    }
    println!("{:.0} records/s", record_count as f64 / began.elapsed().as_secs_f64());
    let per_record = |ns: u64| ns as f64 / 1000.0 / record_count as f64;
    let mut total = 0;
    for (name, ns) in thread_cpu_ns() {
        let ns = ns - threads_before.get(&name).unwrap_or(&0);
        print!("{name} {:.2}, ", per_record(ns));
        total += ns;
    }
    println!("all {:.2} us of CPU a record", per_record(total));
    let written = proc_field("io", "wchar:") - written_before;
    println!("{:.2} bytes written a byte", written as f64 / (record_count * RECORD_BYTES) as f64);
    println!("peak memory +{} MiB", (proc_field("status", "VmHWM:") - rss_before) / 1024);

    for _ in 0..25 {
        store.put(b"tick", Default::default());
        store.commit();
        std::thread::sleep(Duration::from_secs(1));
    }
    println!("memory when idle +{} MiB", proc_field("status", "VmRSS:").saturating_sub(rss_before) / 1024);

    drop(store);
    let began = Instant::now();
    let store = DiskStore::open(dir.path(), options, drop).unwrap().store;
    println!("reopened in {:.0?}", began.elapsed());
    for choice in (0..2_000).map(|_| choose(rng)).filter(|choice| positions[*choice] > 0) {
        let from = positions[choice].saturating_sub(100);
        timed(&mut reads, || store.read(&topics[choice / logs], log(choice), from, 64 << 10).unwrap());
    }
    for (name, times) in [("400 appends", turns), ("logs, uniform", lookups), ("read of 100", reads)] {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|quantile| times.value_at_quantile(quantile));
        println!("{name}: p50 {p50}, p99 {p99}, p99.9 {p999}, max {max} us");
    }
}

fn timed<R>(times: &mut Histogram<u64>, work: impl FnOnce() -> R) {
    let began = Instant::now();
    std::hint::black_box(work());
    times.record(began.elapsed().as_micros() as u64).unwrap();
}

fn proc_field(file: &str, name: &str) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    text.split_whitespace().skip_while(|word| *word != name).nth(1).unwrap().parse().unwrap()
}

fn thread_cpu_ns() -> std::collections::BTreeMap<String, u64> {
    let mut threads = std::collections::BTreeMap::new();
    for task in std::fs::read_dir("/proc/self/task").unwrap().flatten() {
        let read = |name| std::fs::read_to_string(task.path().join(name)).unwrap();
        let ns: u64 = read("schedstat").split(' ').next().unwrap().parse().unwrap();
        *threads.entry(read("comm").trim().to_owned()).or_default() += ns;
    }
    threads
}
