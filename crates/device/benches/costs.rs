//! What a device spends on one record, and two ways to merge a backlog whose dependencies come last.
//!
//! `cargo bench -p tessellate-device --bench costs`

use std::hint::black_box;
use std::time::Instant;

use rand::SeedableRng;
use tessellate_device::{Document, YrsDocument, merge_updates};
use tessellate_wire::crypto::hold_together;
use tessellate_wire::record::{Authored, Header, Kind, Record};
use tessellate_wire::{DeviceId, GroupId, Rng, SecretKey, StreamId, Topic};
use yrs::{Map, WriteTxn};

const PAGE: usize = 1000;

fn main() {
    println!("| Step | µs a record |\n|---|---:|");
    signatures();
    [1_000, 10_000].into_iter().for_each(backlog);
}

/// Prints the quickest of a few runs, which is the least disturbed by other work.
fn time(name: &str, records: usize, mut work: impl FnMut()) {
    let run = |_| {
        let start = Instant::now();
        work();
        start.elapsed()
    };
    let quickest = (0..3).map(run).min().expect("there were runs");
    println!("| {name} | {:.1} |", quickest.as_secs_f64() * 1e6 / records as f64);
}

fn signatures() {
    let (key, topic) = (SecretKey::generate(&mut Rng::from_seed([0; 32])), Topic::of_group(GroupId([0; 32])));
    let (author, stream) = (DeviceId(key.public().0), StreamId([0; 8]));
    let sign = |sequence| {
        let header = Header { kind: Kind::Edit, epoch: 1, author, stream, sequence: sequence as u64 };
        Record::author(&topic, header, &[0; 100], &key)
    };
    time("Sign", PAGE, || (0..PAGE).for_each(|sequence| drop(black_box(sign(sequence)))));
    let encoded: Vec<_> = (0..PAGE).map(sign).collect();
    let records = encoded.iter().filter_map(|record| match Record::parse(record) {
        Ok(Record::Authored(record)) => Some(record),
        _ => None,
    });
    let records: Vec<_> = records.collect();
    time("Verify one by one", PAGE, || assert!(records.iter().all(|record| record.is_signed_for(&topic))));
    for size in [4, PAGE] {
        time(&format!("Verify in batches of {size}"), PAGE, || {
            for batch in records.chunks(size) {
                let signed =
                    |record: &Authored| (author.key(), record.signed_hash(&topic).0, record.signature);
                assert!(hold_together(batch.iter().map(signed)));
            }
        });
    }
}

/// Two writers take turns on the same keys, and a reader gets all of one log before the other.
fn backlog(edits: usize) {
    let mut writers = [YrsDocument::new(1), YrsDocument::new(2)];
    let mut made = Vec::new();
    for edit in 0..edits {
        let ((), update) = writers[edit % 2].edit(|transaction| {
            transaction.get_or_insert_map("map").insert(
                transaction,
                (edit / 2 % 100).to_string(),
                edit as f64,
            );
        });
        let update = update.expect("the map changed");
        writers[1 - edit % 2].apply(&update).expect("it is valid");
        made.push(update);
    }
    let in_order: Vec<&[u8]> = made.iter().map(Vec::as_slice).collect();
    let by_log: Vec<&[u8]> =
        in_order.iter().skip(1).step_by(2).chain(in_order.iter().step_by(2)).copied().collect();
    let apply = |updates: &[&[u8]]| {
        let mut reader = YrsDocument::new(3);
        updates.iter().for_each(|update| reader.apply(update).expect("it is valid"));
        assert!(!reader.is_missing_dependencies());
    };
    time(&format!("Apply {edits} as they were made"), edits, || apply(&in_order));
    time(&format!("Apply {edits} log by log"), edits, || apply(&by_log));
    time(&format!("Merge {edits} log by log, then apply"), edits, || {
        apply(&[&merge_updates(by_log.iter().copied()).expect("they are valid")]);
    });
}
