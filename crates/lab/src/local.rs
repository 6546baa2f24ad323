//! A whole run on this machine: a cluster, the links between its relays, and worker processes.

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use tessellate_node::cluster::{Cluster, Layout};

use crate::cluster::{self, Host};
use crate::network::Network;
use crate::network::trunks::Trunks;
use crate::plan::reserved_workers;
use crate::process::{Process, pinned};
use crate::processors::Pins;
use crate::report::tally::Tally;
use crate::time::{self, RunClock};
use crate::workload::{Workload, WorkloadArguments};

const READY: &str = "ready";
/// For the last messages of set-up to pass.
const START_DELAY_S: f64 = 1.0;

#[derive(Debug, Clone, clap::Args)]
pub struct LocalOptions {
    /// Loads this running federation, and starts none.
    #[arg(long)]
    pub federation: Option<PathBuf>,
    /// Keeps the cluster, its logs and the workers' results in this new folder.
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Also keeps each worker's history there.
    #[arg(long, requires = "dir")]
    pub history: bool,
    /// Replaces the workload's `workers`.
    #[arg(long)]
    pub workers: Option<std::num::NonZeroUsize>,
    #[command(flatten)]
    pub pins: Pins,
    /// Another build's `tessellate-lab`, whose nodes are played. It must be able to read this one's files.
    #[arg(long, conflicts_with = "federation")]
    pub node_lab: Option<PathBuf>,
    /// A `nats-server` program. The workload is then also played against JetStream, on the same processors.
    #[arg(long)]
    pub nats: Option<PathBuf>,
}

/// The relays of a local run. Dropping it ends them.
struct Relays {
    host: Host,
    trunks: Option<Trunks>,
    /// In place of `/dev/shm` itself, so that nothing is left there.
    _memory: TempDir,
}

struct Worker {
    process: Process,
    result: PathBuf,
}

pub fn run(arguments: &WorkloadArguments, workload: &Workload, options: &LocalOptions) -> Result<Tally> {
    let pins = options.pins.or_shared_out(workload.processors.as_ref())?;
    let options = &LocalOptions { pins, ..options.clone() };
    let scratch = TempDir::with_prefix("tessellate-lab-")?;
    let dir = options.dir.as_deref().unwrap_or(scratch.path());
    std::fs::create_dir_all(dir)?;
    let (timeline, clock, mut tally) = (workload.timeline(), RunClock::default(), Tally::new(workload));
    let (mut relays, federation) = match &options.federation {
        Some(federation) => {
            ensure!(timeline.faults.is_empty(), "the lab plays faults only on a cluster that it starts");
            (None, federation.clone())
        }
        None => {
            let cluster = cluster::create(Layout::local(workload.nodes_per_relay)?, workload, dir)?;
            let federation = cluster.federation_path();
            (Some(Relays::start(cluster, workload, &clock, arguments.overrides.seed, options)?), federation)
        }
    };

    let count = options.workers.map_or(workload.workers, Into::into);
    let workers =
        (0..count).map(|index| Worker::start(arguments, &federation, dir, (index, count), workload, options));
    let mut workers = workers.collect::<Result<Vec<_>>>()?;
    eprintln!("setting up devices and groups in {count} workers");
    workers.iter_mut().try_for_each(Worker::wait_until_ready)?;
    let start = time::unix_seconds() + START_DELAY_S;
    clock.start_at(start);
    workers.iter_mut().try_for_each(|worker| worker.announce(start))?;
    eprintln!("playing {:.0} s", time::duration(timeline.end).as_secs_f64());

    if let Some(relays) = &mut relays {
        relays.play(workload, &clock, &mut tally)?;
    }
    for worker in &mut workers {
        ensure!(worker.process.0.wait()?.success(), "a worker failed");
        tally.add(Tally::read(&worker.result)?)?;
    }
    relays.iter_mut().for_each(|relays| relays.host.note_crashes(&mut tally));
    Ok(tally)
}

/// A worker's or host's half of agreeing on a start.
pub fn agree_on_start() -> Result<f64> {
    println!("{READY}");
    Ok(std::io::stdin().lines().next().context("no start time was given")??.trim().parse()?)
}

impl Relays {
    fn start(
        mut cluster: Cluster,
        workload: &Workload,
        clock: &RunClock,
        seed: u64,
        options: &LocalOptions,
    ) -> Result<Relays> {
        let network = Network::new(&workload.links, &workload.timeline());
        let addresses: Vec<_> =
            cluster.nodes.iter().map(|node| (node.id, node.config.listen.trunks)).collect();
        let trunks = network
            .shapes_trunks()
            .then(|| Trunks::start(network, clock.clone(), &addresses, seed))
            .transpose()?;
        let stand_ins = trunks.as_ref().map(Trunks::routes).transpose()?.unwrap_or_default();
        let routes: Vec<_> = cluster.nodes.iter().map(|node| node.name.clone()).zip(stand_ins).collect();
        let memory = TempDir::with_prefix_in("tessellate-lab-", "/dev/shm")?;
        for node in &mut cluster.nodes {
            let foreign = routes.iter().filter(|(_, (id, _))| id.relay != node.id.relay);
            node.config.routes = foreign.map(|(name, (_, address))| (name.clone(), *address)).collect();
            node.config.disk.memory = memory.path().into();
            node.save()?;
        }
        crate::cluster::add_ballast(&cluster.nodes, workload)?;
        let mut host = Host::start(cluster.nodes, options.node_lab.as_deref(), &options.pins.relay_cpus)?;
        host.wait_until_ready()?;
        Ok(Relays { host, trunks, _memory: memory })
    }

    fn play(&mut self, workload: &Workload, clock: &RunClock, tally: &mut Tally) -> Result<()> {
        let packets = |trunks: &Option<Trunks>| trunks.as_ref().map_or([0; 3], Trunks::packets);
        let before = packets(&self.trunks);
        self.host.play(&workload.timeline(), clock, tally)?;
        let after = packets(&self.trunks);
        let [all, late, added_us] = std::array::from_fn(|count| after[count] - before[count]);
        tally.trunk_added_us = added_us.checked_div(all);
        // Lateness only adds to the measured waits, so it is worth knowing and does not void the run.
        if late * 100 > all {
            eprintln!("the link emulator held {late} of {all} packets over {:?} too long", Trunks::LATE);
        }
        Ok(())
    }
}

impl Worker {
    fn start(
        arguments: &WorkloadArguments,
        federation: &Path,
        dir: &Path,
        (index, count): (usize, usize),
        workload: &Workload,
        options: &LocalOptions,
    ) -> Result<Worker> {
        let result = dir.join(format!("worker-{index}.json"));
        let is_own = index < reserved_workers(workload, count)
            || workload.teams.iter().all(|class| class.own_workers > 0);
        let cpus = if is_own { &options.pins.own_worker_cpus } else { &options.pins.worker_cpus };
        let mut command = pinned(std::env::current_exe()?, cpus.as_deref());
        // A crowd of small devices would spend a third of its time on clearing them.
        let is_crowd = workload.teams.iter().any(|class| class.own_workers > 0 && class.count > 1);
        if is_own && !is_crowd {
            crate::process::allow_huge_pages(&mut command)?;
        }
        command.arg("work").arg(&arguments.workload).args(arguments.overrides.to_arguments());
        command.args([format!("--index={index}"), format!("--count={count}")]).arg("--shares-machine");
        command.arg("--federation").arg(federation).arg("--result").arg(&result);
        if options.history {
            command.arg("--history").arg(dir.join(format!("history-{index}.jsonl")));
        }
        Ok(Worker { process: Process::spawn(command.stdin(Stdio::piped()).stdout(Stdio::piped()))?, result })
    }

    fn wait_until_ready(&mut self) -> Result<()> {
        let mut line = String::new();
        BufReader::new(self.process.0.stdout.as_mut().expect("it is piped")).read_line(&mut line)?;
        ensure!(line.trim() == READY, "a worker failed in set-up");
        Ok(())
    }

    fn announce(&mut self, start: f64) -> Result<()> {
        Ok(writeln!(self.process.0.stdin.as_mut().expect("it is piped"), "{start}")?)
    }
}
