//! Rebuilds a stopped node's index with 16 KiB files, and lets one step for each ingestion put it in arrears.
use fjall::{AbstractTree, Database, KeyspaceCreateOptions, compaction::Leveled};
use tessellate_wire::Hash;
fn main() {
    let dir = std::env::args().nth(1).unwrap();
    let old: Vec<_> = {
        let db = Database::builder(&dir).open().unwrap();
        let ks = db.keyspace("index", || unreachable!()).unwrap();
        ks.iter().map(|e| { let (k, v) = e.into_inner().unwrap(); (k.to_vec(), v.to_vec()) }).collect()
    };
    std::fs::remove_dir_all(&dir).unwrap();
    let db = Database::builder(&dir).worker_threads_unchecked(0).open().unwrap();
    let strategy = std::sync::Arc::new(Leveled::default().with_l0_threshold(8).with_table_target_size(16 << 10));
    let ks = db.keyspace("index", || KeyspaceCreateOptions::default().compaction_strategy(strategy.clone())).unwrap();
    let ingest = |mut rows: Vec<(Vec<u8>, Vec<u8>)>| { rows.sort(); let mut i = ks.start_ingestion().unwrap(); for (k, v) in rows { i.write(k, v).unwrap(); } i.finish().unwrap(); };
    ingest(old);
    let mut flush = 0u32;
    while ks.tree.l0_run_count() < 200 {
        ks.tree.compact(strategy.clone(), u64::MAX).unwrap();
        ingest((0..300u32).map(|r| ([b"d", &Hash::of("row", &(flush, r)).0[..]].concat(), [&[0u8, 100][..], &[7; 100]].concat())).collect());
        flush += 1;
    }
    println!("200 runs after {flush} flushes, {} bytes", ks.disk_space());
}
