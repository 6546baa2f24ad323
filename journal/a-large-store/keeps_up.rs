//! `keeps_up DIR FLUSHES`: the flushes of `arrears`, through the store.
use std::time::Duration;
use tessellate_storage::{DiskStore, Options, Store};
use tessellate_wire::Hash;
fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let options = Options { tail_age: Duration::ZERO, index_file_bytes: 16 << 10, scrub_bytes_per_s: 0, ..Options::default() };
    let mut store = DiskStore::open(arguments[1].as_ref(), options, drop).unwrap().store;
    let mut most = 0;
    for flush in 1..=arguments[2].parse::<u32>().unwrap() {
        (0..300u32).for_each(|row| store.put(&Hash::of("row", &(flush, row)).0, vec![7; 100].into()));
        while { store.commit(); most = most.max(store.index_runs()); store.unflushed_bytes() > 0 } { std::thread::sleep(Duration::from_millis(2)) }
        std::thread::sleep(Duration::from_millis(arguments[3].parse().unwrap()));
        if flush % 100 == 0 {
            let written = std::fs::read_dir("/proc/self/task").unwrap().flatten().find(|task| std::fs::read_to_string(task.path().join("comm")).unwrap().contains("compact")).map(|task| std::fs::read_to_string(task.path().join("io")).unwrap());
            println!("flush {flush}: {} bytes, at most {} runs, compaction {:?}", store.table_bytes(), std::mem::take(&mut most), written.unwrap().lines().nth(1));
        }
    }
}
