//! What a board costs a newcomer and a relay as its history grows, against five local relays.
//!
//! `cargo bench -p tessellate --bench long_history -- [EDITS] [SHAPES] [alone]`
//!
//! With `alone`, the second writer is connected but has the board closed.

#[allow(dead_code, unused_imports, reason = "the tests use the rest")]
#[path = "../tests/end_to_end/harness/mod.rs"]
mod harness;

use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use harness::{Relays, contents, files_under, new_user, set};
use tessellate_sdk::yrs::{ReadTxn, StateVector};
use tessellate_sdk::{Board, Role};

/// Edits that a writer makes before it waits for them to be saved.
const BURST: usize = 250;
/// For the last snapshot to be confirmed and trimmed under, and for the store to give the space back.
const SETTLING: Duration = Duration::from_secs(45);

#[tokio::main(worker_threads = 4)]
async fn main() {
    tracing_subscriber::fmt::init();
    let mut numbers = std::env::args().filter_map(|argument| argument.parse::<usize>().ok());
    let (edits, shapes) = (numbers.next().unwrap_or(1_000_000), numbers.next().unwrap_or(1_000));
    let is_alone = std::env::args().any(|argument| argument == "alone");
    let relays = Relays::start_with(1, |node| {
        node.limits.trim_grace_s = 5;
        (node.limits.group_records_per_s, node.limits.device_requests_per_s) = (100_000, 100_000)
    });
    let writer = async |relay| {
        let mut options = relays.options(relay);
        options.config.merge_backlog = false;
        new_user(options).await
    };
    let (ann, bob) = (writer(0).await, writer(1).await);
    let (group, created) = ann.create_group("history").unwrap();
    created.await.unwrap();
    group.add(&[bob.user()], Role::Editor).unwrap().await.unwrap();
    bob.group(group.id()).joined().await.unwrap();
    let boards =
        [&ann, if is_alone { &ann } else { &bob }].map(|user| user.group(group.id()).open_board().unwrap());

    println!(
        "| Edits | The board, KB | Newcomer's sync at once, ms: median of 3, and slowest | The same later | A relay's table, KB | All its files, MB | Its memory, MB | The devices' memory, MB |"
    );
    println!("{}|", "|---:".repeat(8));
    let mut made = 0;
    for goal in [edits / 100, edits / 10, edits] {
        tokio::join!(drag(&boards[0], made..goal, shapes, 0), drag(&boards[1], made..goal, shapes, 1));
        made = goal;
        let at_once = time_newcomers(&relays, &boards[0]).await;
        tokio::time::sleep(SETTLING).await;
        let later = time_newcomers(&relays, &boards[0]).await;
        let board =
            boards[0].read(|doc| doc.encode_state_as_update_v1(&StateVector::default()).len()).unwrap();
        let (node, report) = (relays.node(4), relays.node(4).report().unwrap());
        let files: u64 = files_under(&node.data_dir())
            .iter()
            .filter_map(|file| file.metadata().ok())
            .map(|file| file.blocks() * 512)
            .sum();
        let (table, files) = (report.stored_bytes / 1000, files / 1_000_000);
        let (relay, devices) = (memory_mb(report.pid), memory_mb(std::process::id()));
        println!(
            "| {goal} | {} | {at_once} | {later} | {table} | {files} | {relay} | {devices} |",
            board / 1000
        );
    }
}

async fn time_newcomers(relays: &Relays, original: &Board) -> String {
    let mut times = Vec::new();
    for relay in 2..5 {
        let newcomer = new_user(relays.options(relay)).await;
        original.group().add(&[newcomer.user()], Role::Viewer).unwrap().await.unwrap();
        let start = Instant::now();
        let board = newcomer.group(original.group().id()).open_board().unwrap();
        board.sync().await.unwrap();
        times.push(start.elapsed().as_millis());
        original.sync().await.unwrap();
        assert!(contents(&board) == contents(original));
        newcomer.close().await.unwrap();
    }
    times.sort_unstable();
    format!("{}, {}", times[1], times[2])
}

/// Resident now. It needs Linux.
fn memory_mb(pid: u32) -> usize {
    let pages = std::fs::read_to_string(format!("/proc/{pid}/statm")).unwrap_or_default();
    pages.split(' ').nth(1).and_then(|resident| resident.parse::<usize>().ok()).unwrap_or(0) * 4096
        / 1_000_000
}

/// Makes every second edit of the range. A shape is moved ten times before the next is picked up.
async fn drag(board: &Board, edits: std::ops::Range<usize>, shapes: usize, parity: usize) {
    let mut edits = edits.filter(|edit| edit % 2 == parity).peekable();
    while edits.peek().is_some() {
        let burst = edits.by_ref().take(BURST);
        let last = burst
            .map(|edit| set(board, (edit / 20 * 2 + parity) % shapes, &format!("x {edit}, y {edit}")))
            .last();
        board.saved(last.unwrap()).await.unwrap();
    }
}
