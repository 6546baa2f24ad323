//! What a board costs a newcomer and a relay as it grows tenfold, against five local relays.
//!
//! `cargo bench -p tessellate --bench long_history -- [EDITS] [alone] [merged]`
//!
//! The board has a shape for every thousand edits. With `alone`, the second writer is connected but has it closed.
//! Each edit is a record, as if made by hand. With `merged`, those of one turn share records, as in an import.

#[allow(dead_code, unused_imports, reason = "the tests use the rest")]
#[path = "../tests/end_to_end/harness/mod.rs"]
mod harness;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use harness::{Relays, contents, files_under, new_user, set};
use serde::{Deserialize, Serialize};
use tessellate_sdk::yrs::{ReadTxn, StateVector};
use tessellate_sdk::{Board, Event, Options, RelayId, Role};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EDITS_PER_SHAPE: usize = 1_000;
/// A writer has two such bursts unsaved at most.
const BURST: usize = 250;
/// So many take the room of one typical record.
const MERGED_EDITS_PER_RECORD: usize = 8;
/// Costs rise from one snapshot to the next, so the writers stop this often on the way.
const STOPS: usize = 9;
const STOPS_PER_REST: usize = 3;
/// For the last snapshot to be confirmed and trimmed under, and for the store to give the space back.
const REST: Duration = Duration::from_secs(30);

const KEYSTROKE_GAP: Duration = Duration::from_millis(10);

/// What a newcomer reports from its own process.
#[derive(Serialize, Deserialize)]
struct Opening {
    ms: f64,
    peak_mb: f64,
    /// Of the edits that it made on a small board meanwhile.
    slowest_save_ms: f64,
    /// Those that no snapshot spared it.
    records: u64,
    contents: u64,
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::from_default_env())
        .with_writer(std::io::stderr)
        .init();
    let arguments: Vec<String> = std::env::args().collect();
    if let [_, role, federation, relay, group] = &arguments[..]
        && role == "newcomer"
    {
        return be_newcomer(federation, relay.parse().unwrap(), group).await;
    }
    let edits = arguments.iter().find_map(|argument| argument.parse().ok()).unwrap_or(1_000_000);
    let [is_alone, is_merged] = ["alone", "merged"].map(|word| arguments.iter().any(|given| given == word));
    let relays = Relays::start_with(1, |node| {
        node.limits.trim_grace_s = 5;
        (node.limits.group_records_per_s, node.limits.device_requests_per_s) = (100_000, 100_000)
    });
    let writer = async |relay| {
        let mut options = relays.options(relay);
        options.config.merge_backlog = is_merged;
        new_user(options).await
    };
    let (ann, bob) = (writer(0).await, writer(1).await);
    let (group, created) = ann.create_group("history").unwrap();
    created.await.unwrap();
    group.add(&[bob.user()], Role::Editor).unwrap().await.unwrap();
    bob.group(group.id()).joined().await.unwrap();
    let writers = [&ann, if is_alone { &ann } else { &bob }];
    let boards = writers.map(|user| Arc::new(user.group(group.id()).open_board().unwrap()));

    println!("Each figure is the mean, with the least and the most, over the time between two snapshots.");
    println!(
        "| Edits | The board, MB | A newcomer's sync, ms | Records that it read | Its memory, MB | Its slowest save on another board, ms | A relay's table at rest, MB | All its files, MB | Its memory, MB |"
    );
    println!("{}|", "|---:".repeat(9));
    let mut made = 0;
    for goal in [edits / 10, edits] {
        made = measure(&relays, &boards, made..goal, is_merged).await;
    }
}

/// Makes the edits and a snapshot's worth more, and prints a row. Returns the number of the next edit.
async fn measure(relays: &Relays, boards: &[Arc<Board>; 2], edits: Range<usize>, is_merged: bool) -> usize {
    let (goal, shapes) = (edits.end, (edits.end / EDITS_PER_SHAPE).max(2));
    let write = async |edits: Range<usize>| {
        let start = |parity: usize| tokio::spawn(drag(boards[parity].clone(), edits.clone(), shapes, parity));
        tokio::try_join!(start(0), start(1)).unwrap()
    };
    write(edits).await;
    let mut openings = vec![time_newcomer(relays, 2, &boards[0]).await];
    let board = boards[0].read(|doc| doc.encode_state_as_update_v1(&StateVector::default()).len()).unwrap();
    // A snapshot is due after records of about the board's size, or up to half as many again at some relays.
    let cycle = (board / 256).max(relays.node(0).config.limits.snapshot_after_records as usize);
    let step = cycle * 4 / 3 / STOPS * if is_merged { MERGED_EDITS_PER_RECORD } else { 1 };
    let (mut tables, mut files, mut memory) = (Vec::new(), Vec::new(), Vec::new());
    for stop in 1..=STOPS {
        write(goal + (stop - 1) * step..goal + stop * step).await;
        openings.push(time_newcomer(relays, 2 + stop % 3, &boards[0]).await);
        if stop % STOPS_PER_REST == 0 {
            tokio::time::sleep(REST).await;
            for node in &relays.cluster.nodes {
                let (report, paths) = (node.report().unwrap(), files_under(&node.data_dir()));
                let blocks = paths.iter().filter_map(|file| file.metadata().ok()).map(|file| file.blocks());
                tables.push(report.stored_bytes as f64 / 1e6);
                files.push(blocks.sum::<u64>() as f64 * 512e-6);
                memory.push(memory_mb(report.pid, "VmRSS:"));
            }
        }
    }
    let each = |figure: fn(&Opening) -> f64| openings.iter().map(figure).collect::<Vec<_>>();
    let cells = [
        spread(&each(|opening| opening.ms), 0),
        spread(&each(|opening| opening.records as f64), 0),
        spread(&each(|opening| opening.peak_mb), 0),
        spread(&each(|opening| opening.slowest_save_ms), 0),
        spread(&tables, 1),
        spread(&files, 0),
        spread(&memory, 0),
    ];
    println!("| {goal} | {:.2} | {} |", board as f64 / 1e6, cells.join(" | "));
    goal + STOPS * step
}

fn spread(samples: &[f64], decimals: usize) -> String {
    let mean = samples.iter().sum::<f64>() / samples.len() as f64;
    let [least, most] = [f64::min, f64::max].map(|pick| samples.iter().copied().reduce(pick).unwrap());
    format!("{mean:.decimals$} ({least:.decimals$}–{most:.decimals$})")
}

/// A process of its own gives it fresh memory, as a real one has.
async fn time_newcomer(relays: &Relays, relay: usize, original: &Board) -> Opening {
    let mut command = tokio::process::Command::new(std::env::current_exe().unwrap());
    command.args(["newcomer", &relays.federation(), &relay.to_string(), &original.group().id().to_string()]);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let user = lines.next_line().await.unwrap().unwrap().parse().unwrap();
    original.group().add(&[user], Role::Viewer).unwrap().await.unwrap();
    child.stdin.as_mut().unwrap().write_all(b"added\n").await.unwrap();
    let opening: Opening = serde_json::from_str(&lines.next_line().await.unwrap().unwrap()).unwrap();
    original.sync().await.unwrap();
    assert_eq!(opening.contents, digest(original));
    opening
}

async fn be_newcomer(federation: &str, relay: usize, group: &str) {
    let records = Arc::new(AtomicU64::new(0));
    let counter = records.clone();
    let count =
        move |event: &Event| _ = counter.fetch_add(matches!(event, Event::Merged { .. }).into(), Relaxed);
    let mut options = Options::from_file(federation).unwrap().on_event(count);
    options.config.preferred_relay = Some(RelayId::ALL[relay]);
    let newcomer = new_user(options).await;
    let (small, created) = newcomer.create_group("small").unwrap();
    created.await.unwrap();
    let small = small.open_board().unwrap();
    small.saved(set(&small, "key", "first")).await.unwrap();
    println!("{}", newcomer.user());
    std::io::stdin().read_line(&mut String::new()).unwrap();

    let (start, (stop, mut stopped)) = (Instant::now(), tokio::sync::oneshot::channel());
    let typing = tokio::spawn(async move {
        let (mut slowest, mut due) = (Duration::ZERO, Instant::now());
        while stopped.try_recv().is_err() {
            small.saved(set(&small, "key", "value")).await.unwrap();
            (slowest, due) = (slowest.max(due.elapsed()), Instant::now() + KEYSTROKE_GAP);
            tokio::time::sleep_until(due.into()).await;
        }
        slowest
    });
    let board = newcomer.group(group.parse().unwrap()).open_board().unwrap();
    board.sync().await.unwrap();
    let (ms, peak_mb) = (start.elapsed().as_secs_f64() * 1e3, memory_mb(std::process::id(), "VmHWM:"));
    stop.send(()).unwrap();
    let slowest_save_ms = typing.await.unwrap().as_secs_f64() * 1e3;
    let opening =
        Opening { ms, peak_mb, slowest_save_ms, records: records.load(Relaxed), contents: digest(&board) };
    println!("{}", serde_json::to_string(&opening).unwrap());
}

fn digest(board: &Board) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(contents(board))
}

/// It needs Linux.
fn memory_mb(pid: u32, field: &str) -> f64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let kib = status.split_whitespace().skip_while(|word| *word != field).nth(1);
    kib.and_then(|kib| kib.parse().ok()).unwrap_or(0.0) * 1024e-6
}

/// Makes every second edit of the range. A shape is moved ten times before the next is picked up.
async fn drag(board: Arc<Board>, edits: Range<usize>, shapes: usize, parity: usize) {
    let (mut edits, mut unsaved) = (edits.filter(|edit| edit % 2 == parity), None);
    loop {
        let burst = edits.by_ref().take(BURST);
        let last = burst
            .map(|edit| set(&board, (edit / 20 * 2 + parity) % shapes, &format!("x {edit}, y {edit}")))
            .last();
        match std::mem::replace(&mut unsaved, last) {
            Some(earlier) => board.saved(earlier).await.unwrap(),
            None if last.is_none() => return,
            None => {}
        }
    }
}
