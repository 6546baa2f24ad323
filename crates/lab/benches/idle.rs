//! Measures a node that has very many idle groups on its disk: time to serve, memory, CPU and traffic.
//!
//! `cargo bench -p tessellate-lab --bench idle`. Linux only.
//!
//! One real group is made, and its rows and logs are copied under other ids into one stopped node's store.
//! The copies' large rows are cut to the size of the pointer that the index would hold for them, unless
//! `--whole` is given. Nothing reads those rows while a group is idle.

use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rand::{RngExt, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use tessellate_node::cluster::{Cluster, ClusterNode, Layout};
use tessellate_sdk::yrs::{Text, WriteTxn};
use tessellate_sdk::{Client, Enrolment, MemoryStorage, Options, Role, generate_recovery_key};
use tessellate_storage::{DiskStore, Store};
use tessellate_wire::{GroupId, RelayId, Rng, Topic};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODE_CONFIG: &str = "BENCH_NODE_CONFIG";
const LARGE_ROW_BYTES: usize = 384;
const POINTER_BYTES: usize = 20;
const POLL: Duration = Duration::from_millis(5);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1_500_000)]
    groups: usize,
    /// Copies every byte, which takes about 10 KiB a group.
    #[arg(long)]
    whole: bool,
    /// How long to watch the idle node.
    #[arg(long, default_value_t = 30)]
    idle_s: u64,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

/// Stops the node cleanly when dropped.
struct Running(Child);

fn main() -> Result<()> {
    match std::env::var_os(NODE_CONFIG) {
        Some(config) => tessellate_node::run(config.as_ref()),
        None => tokio::runtime::Runtime::new()?.block_on(measure(Arguments::parse())),
    }
}

async fn measure(arguments: Arguments) -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Layout::local(1)?.create(dir.path())?;
    let mut running = cluster.nodes.iter().map(Running::start).collect::<Result<Vec<_>>>()?;
    cluster.nodes.iter().for_each(await_ready);
    let (node, group) = (&cluster.nodes[0], make_group(&cluster).await?);
    // Repair lists the group once more, at the end of its era.
    tokio::time::sleep(Duration::from_secs(12)).await;
    println!("with one group: {}", watch(node, &running[0], Duration::from_secs(5)).await?);

    drop(running.remove(0));
    copy_group(node, group, &arguments)?;
    let start = Instant::now();
    let restarted = Running::start(node)?;
    await_ready(node);
    let ready = start.elapsed();
    make_group(&cluster).await?;
    let report = node.report()?;
    ensure!(report.boot == "current", "the node started as {}", report.boot);
    println!(
        "with {} groups in {} MiB: ready after {ready:.2?}; a new group was made and edited there after {:.2?}",
        arguments.groups,
        report.stored_bytes >> 20,
        start.elapsed(),
    );
    for _ in 0..2 {
        println!("then: {}", watch(node, &restarted, Duration::from_secs(arguments.idle_s / 2)).await?);
    }
    drop((restarted, running));
    cluster.forget_proofs()
}

/// Four users at the first relay share a board, and edit it once.
async fn make_group(cluster: &Cluster) -> Result<GroupId> {
    let mut users = Vec::new();
    for _ in 0..4 {
        let options = Options::from_file(cluster.federation_path())?;
        let client =
            Client::create(MemoryStorage::default(), options, Enrolment::NewUser(generate_recovery_key()))?;
        client.prefer_relay(Some(RelayId::ALL[0]))?;
        client.sync().await?;
        users.push(client);
    }
    let editors: Vec<_> = users[1..].iter().map(|client| (client.user(), Role::Editor)).collect();
    let (group, created) = users[0].create_group_with("", &editors).await?;
    created.await?;
    let board = group.open_board()?;
    let edit = board.edit(|edit| edit.get_or_insert_text("note").push(edit, "Buy milk"))?;
    board.saved(edit.context("the edit changed nothing")?).await?;
    Ok(group.id())
}

fn copy_group(node: &ClusterNode, group: GroupId, arguments: &Arguments) -> Result<()> {
    let mut store = DiskStore::open(&node.data_dir(), Default::default(), |_| {})?.store;
    let mut rows = store.scan(&[0][..]..&[u8::MAX][..], usize::MAX);
    rows.retain(|(key, _)| key[1..].starts_with(&group.0));
    let bytes: usize = rows.iter().map(|(key, row)| key.len() + row.len()).sum();
    println!("a group has {} rows, of {bytes} bytes", rows.len());
    for (_, row) in rows.iter_mut().filter(|(_, row)| !arguments.whole && row.len() >= LARGE_ROW_BYTES) {
        row.truncate(POINTER_BYTES);
    }
    let board = Topic::Board(group.first_board());
    let logs = store.logs(&board).into_iter();
    let logs: Vec<_> =
        logs.filter_map(|span| Some((store.read(&board, span.log, 0, 1 << 20)?, span.head))).collect();

    let mut rng = Rng::seed_from_u64(0);
    for _ in 0..arguments.groups {
        let id = GroupId(rng.random());
        for (key, row) in &rows {
            store.put(&[&key[..1], &id.0, &key[1 + id.0.len()..]].concat(), row.clone());
        }
        logs.iter().for_each(|(run, head)| store.append(&Topic::Board(id.first_board()), run, *head));
        store.commit();
        while store.is_backlogged() {
            std::thread::sleep(POLL);
            store.commit();
        }
    }
    Ok(())
}

fn await_ready(node: &ClusterNode) {
    while !node.report().is_ok_and(|report| report.core.can_vote && report.unready_peers.is_empty()) {
        std::thread::sleep(POLL);
    }
}

async fn watch(node: &ClusterNode, process: &Running, span: Duration) -> Result<String> {
    let before = node.report()?;
    tokio::time::sleep(span).await;
    let after = node.report()?;
    let [sent_before, sent] =
        [&before, &after].map(|report| report.trunks.iter().map(|trunk| trunk.sent_bytes).sum::<u64>());
    let status = std::fs::read_to_string(format!("/proc/{}/status", process.0.id()))?;
    let mib = |name: &str| {
        let line = status.lines().find(|line| line.starts_with(name))?;
        Some(line.split_whitespace().nth(1)?.parse::<u64>().ok()? / 1024)
    };
    Ok(format!(
        "{} MiB resident (at most {}), main thread {:.2}% busy, {} B/s to peers",
        mib("VmRSS").context("no resident size")?,
        mib("VmHWM").context("no peak size")?,
        100.0 * (after.busy - before.busy).div_duration_f64(span),
        sent.saturating_sub(sent_before) / span.as_secs(),
    ))
}

impl Running {
    fn start(node: &ClusterNode) -> Result<Running> {
        let mut command = Command::new(std::env::current_exe()?);
        Ok(Running(command.env(NODE_CONFIG, node.config_path()).stderr(Stdio::null()).spawn()?))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if kill_process(Pid::from_child(&self.0), Signal::TERM).is_ok() {
            _ = self.0.wait();
        }
    }
}
