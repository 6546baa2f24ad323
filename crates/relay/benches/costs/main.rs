//! What an edit, a cursor and a copy cost the relay's core, without sockets: `cargo bench -p tessellate-relay`.
//!
//! Five nodes each carry a node's share of the peak, in virtual time. So the counts repeat on a busy machine, and a
//! change that should alter no output must leave the digests as they are. `scripts/count-instructions` runs it too.

mod allocations;
mod cluster;
mod people;
#[allow(dead_code)]
#[path = "../../tests/edit_path/rig.rs"]
mod rig;

use std::process::Command;

use cluster::{Cluster, Cost};
use people::{People, Rates};
use tessellate_wire::{RelayId, RelaySet};

/// For each relay that has any. A record often holds several edits of a drag.
const RECORDS_PER_S: f64 = 1_750.0;
const CURSORS_PER_S: f64 = 3_500.0;
const PINGS_PER_S: f64 = 1_000.0;
const WARM_UP_MS: u64 = 2_000;
const ROW_MS: u64 = 2_000;
/// For the last receipts of one row to arrive before the next begins.
const PAUSE_MS: u64 = 500;

struct Row {
    name: &'static str,
    rates: Rates,
    counted: RelaySet,
    /// How many of the thing that the row names come in a second.
    per_s: f64,
}

fn main() {
    let mut cluster = Cluster::start();
    let mut people = People::gather(&mut cluster);
    let rows = rows();
    people.play(&mut cluster, &rows[rows.len() - 1].rates, WARM_UP_MS);
    if std::env::args().any(|argument| argument == "--callgrind") {
        // Valgrind takes away the page through which the thread's time is read.
        cluster.clock = || 0;
        let switch = ["--instr=on".to_owned(), std::process::id().to_string()];
        assert!(Command::new("callgrind_control").args(switch).output().unwrap().status.success());
    }
    println!("| For each | Allocations | Their bytes | µs | Writes to devices | Digest of all outputs |");
    for row in rows {
        cluster.counted = RelaySet::default();
        people.play(&mut cluster, &Rates::default(), PAUSE_MS);
        cluster.counted = row.counted;
        people.play(&mut cluster, &row.rates, ROW_MS);
        report(&row, std::mem::take(&mut cluster.cost), cluster.digest());
    }
    people.play(&mut cluster, &Rates::default(), PAUSE_MS);
    cluster.check(people.records);
}

/// Each includes the turns that it takes.
fn rows() -> [Row; 5] {
    let (first, all) = (RelayId::ALL[0], RelaySet::from_iter(RelayId::ALL));
    let at_first = RelaySet::from_iter([first]);
    let edits = Rates { at: at_first, records_per_s: RECORDS_PER_S, ..Rates::default() };
    let cursors = Rates { at: all, cursors_per_s: CURSORS_PER_S, ..Rates::default() };
    let day = Rates { records_per_s: RECORDS_PER_S, pings_per_s: PINGS_PER_S, ..cursors };
    [
        Row { name: "idle turn", rates: Rates::default(), counted: all, per_s: 5.0 * 1000.0 },
        Row { name: "record at its origin", rates: edits, counted: at_first, per_s: RECORDS_PER_S },
        Row { name: "copy", rates: edits, counted: first.others().collect(), per_s: 4.0 * RECORDS_PER_S },
        Row { name: "cursor", rates: cursors, counted: all, per_s: 5.0 * CURSORS_PER_S },
        Row { name: "record of a day, with all else", rates: day, counted: all, per_s: 5.0 * RECORDS_PER_S },
    ]
}

/// Callgrind writes its counts out after this.
#[inline(never)]
fn report(row: &Row, cost: Cost, digest: u64) {
    let count = row.per_s * ROW_MS as f64 / 1000.0;
    let [allocations, bytes, nanoseconds, writes] =
        [cost.allocations, cost.allocated_bytes, cost.nanoseconds, cost.writes].map(|sum| sum as f64 / count);
    let (name, microseconds) = (row.name, nanoseconds / 1000.0);
    println!(
        "| {name} (of {count}) | {allocations:.2} | {bytes:.0} | {microseconds:.1} | {writes:.2} | {digest:016x} |"
    );
}
