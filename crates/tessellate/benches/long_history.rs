//! Times a newcomer opening a board as its history grows, against five local relays.
//!
//! `cargo bench -p tessellate --bench long_history -- [EDITS] [SHAPES]`

#[allow(dead_code, unused_imports, reason = "the tests use the rest")]
#[path = "../tests/end_to_end/harness/mod.rs"]
mod harness;

use std::time::Instant;

use harness::{Relays, contents, new_user, set};
use tessellate_sdk::{Board, Role};

/// Edits that a writer makes before it waits for them to be saved.
const BURST: usize = 250;

#[tokio::main(worker_threads = 4)]
async fn main() {
    tracing_subscriber::fmt::init();
    let mut numbers = std::env::args().filter_map(|argument| argument.parse::<usize>().ok());
    let (edits, shapes) = (numbers.next().unwrap_or(1_000_000), numbers.next().unwrap_or(1_000));
    let relays = Relays::start_with(1, |node| {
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
    let boards = [group.open_board().unwrap(), bob.group(group.id()).open_board().unwrap()];
    boards[1].sync().await.unwrap();

    println!("| Edits behind the board | Newcomer's sync, ms: median of 3, and slowest |\n|---:|---:|");
    let mut made = 0;
    for goal in [edits / 100, edits / 10, edits] {
        tokio::join!(drag(&boards[0], made..goal, shapes, 0), drag(&boards[1], made..goal, shapes, 1));
        made = goal;
        let mut times = Vec::new();
        for relay in 2..5 {
            let newcomer = new_user(relays.options(relay)).await;
            group.add(&[newcomer.user()], Role::Viewer).unwrap().await.unwrap();
            let start = Instant::now();
            let board = newcomer.group(group.id()).open_board().unwrap();
            board.sync().await.unwrap();
            times.push(start.elapsed().as_millis());
            boards[0].sync().await.unwrap();
            assert!(contents(&board) == contents(&boards[0]));
            newcomer.close().await.unwrap();
        }
        times.sort_unstable();
        println!("| {goal} | {}, {} |", times[1], times[2]);
    }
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
