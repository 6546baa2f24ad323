//! What a device spends: CPU and delay for each keystroke, and memory while idle.
//!
//! `cargo bench -p tessellate --bench device_cost`

#[allow(dead_code, unused_imports, reason = "the tests use the rest")]
#[path = "../tests/end_to_end/harness/mod.rs"]
mod harness;

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use harness::{Relays, new_user};
use rustix::time::{ClockId, clock_gettime};
use tessellate_sdk::yrs::{Text, WriteTxn};
use tessellate_sdk::{Board, Client, Event, Role, SqliteStorage};

const KEYSTROKES: u32 = 1_000;
/// Long enough that each keystroke is a turn, a record and a receipt of its own.
const KEYSTROKE_INTERVAL: Duration = Duration::from_millis(15);
const IDLE_DEVICES: usize = 1_000;

#[tokio::main(worker_threads = 2)]
async fn main() {
    let relays = Relays::start();
    measure_typing(&relays).await;
    measure_idle_memory(&relays).await;
}

async fn measure_typing(relays: &Relays) {
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]).parse().unwrap();
    let writer = Client::open(SqliteStorage::open(&alice.path).unwrap(), relays.options(0)).unwrap();
    let board = writer.group(group).open_board().unwrap();
    board.sync().await.unwrap();
    let (alone, _) = type_on(&board).await;

    let arrivals = Arc::new(Mutex::new(Vec::new()));
    let noted = arrivals.clone();
    let options = relays.options(1).on_event(move |event| {
        if let Event::Merged { edits, .. } = event {
            noted.lock().unwrap().extend(edits.ids().map(|_| Instant::now()));
        }
    });
    let reader = Client::open(SqliteStorage::open(&bob.path).unwrap(), options).unwrap();
    let readers = reader.group(group).open_board().unwrap();
    readers.sync().await.unwrap();
    let (together, typed) = type_on(&board).await;
    readers.sync().await.unwrap();

    let arrivals = arrivals.lock().unwrap();
    // The first arrivals are what was typed before the reader came.
    let pairs = arrivals.iter().rev().zip(typed.into_iter().rev());
    let mut delays: Vec<_> = pairs.map(|(seen, typed)| *seen - typed).collect();
    delays.sort();
    println!("CPU a keystroke: writer {alone:.2?}, writer and reader {together:.2?}");
    println!(
        "Seen through another relay: p50 {:.2?}, p99 {:.2?}",
        delays[delays.len() / 2],
        delays[delays.len() * 99 / 100]
    );
}

/// Returns this process's CPU time for each keystroke, and when each was typed.
async fn type_on(board: &Board) -> (Duration, Vec<Instant>) {
    let cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap();
    let (start, mut typed) = (cpu_time(), Vec::new());
    for _ in 0..KEYSTROKES {
        tokio::time::sleep(KEYSTROKE_INTERVAL).await;
        typed.push(Instant::now());
        board.edit(|edit| edit.get_or_insert_text("note").push(edit, "x")).unwrap();
    }
    board.group().flush().await.unwrap();
    ((cpu_time() - start) / KEYSTROKES, typed)
}

async fn measure_idle_memory(relays: &Relays) {
    let before = resident_kib();
    let pairs = stream::iter(0..IDLE_DEVICES / 2).map(async |pair| {
        let (first, second) =
            tokio::join!(new_user(relays.options(pair % 5)), new_user(relays.options(pair % 5)));
        let (group, _) = first.create_group("").unwrap();
        group.add(&[second.user()], Role::Editor).unwrap().await.unwrap();
        let boards = [first, second].map(|client| client.group(group.id()).open_board().unwrap());
        tokio::try_join!(boards[0].sync(), boards[1].sync()).unwrap();
        boards
    });
    let _boards: Vec<_> = pairs.buffer_unordered(10).collect().await;
    println!(
        "A connected device with a board open, store included: {} KiB",
        (resident_kib() - before) / IDLE_DEVICES
    );
}

fn resident_kib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim_end_matches("kB").trim().parse().unwrap()
}
