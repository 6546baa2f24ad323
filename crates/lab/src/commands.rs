//! The command line.

use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};
use tessellate_node::cluster::Cluster;
use tessellate_sdk::FederationFile;
use tracing_subscriber::EnvFilter;

use crate::cluster::{self, Host};
use crate::history::GroupHistory;
use crate::local::{self, LocalOptions};
use crate::nats;
use crate::network::Network;
use crate::plan::{self, Share};
use crate::report::tally::Tally;
use crate::report::{Report, table};
use crate::time::{self, RunClock};
use crate::worker::{self, Start};
use crate::workload::WorkloadArguments;

const SHARED_THREADS: usize = 4;
const HEAVY_NICENESS: i32 = 10;

/// Load, faults and checks for Tessellate Sync.
///
/// Exits 1 on a violation, 2 if the lab itself fails, and 3 for a run that is void.
#[derive(clap::Parser)]
#[command(version)]
pub enum Command {
    /// Plays a workload and its faults on this machine, and checks the history.
    Run {
        #[command(flatten)]
        workload: WorkloadArguments,
        #[arg(long)]
        report: PathBuf,
        #[command(flatten)]
        options: LocalOptions,
    },
    /// Prints where a run's time went, as Markdown.
    Table { report: PathBuf },
    /// Runs the deterministic simulator.
    Sim(tessellate_sim::Command),
    /// For many machines: writes the cluster's folder, the same wherever it is run. Its keys are no secret.
    Layout {
        #[command(flatten)]
        workload: WorkloadArguments,
        #[arg(long)]
        dir: PathBuf,
        /// The relays' machines. The first fifth is the first relay's, and so on.
        #[arg(long, value_delimiter = ',', required = true)]
        hosts: Vec<String>,
        #[arg(long, default_value_t = 7000)]
        first_port: u16,
    },
    /// For many machines: runs one machine's nodes, plays their faults and measures them.
    Host(HostArguments),
    /// For many machines: runs one share of the devices, and checks their groups.
    Work(WorkArguments),
    /// For many machines: makes the report from the results of `host` and `work`.
    Merge {
        #[command(flatten)]
        workload: WorkloadArguments,
        #[arg(long)]
        report: PathBuf,
        #[arg(required = true)]
        results: Vec<PathBuf>,
    },
    /// Checks histories that a run kept, and prints the violations.
    Check {
        #[command(flatten)]
        workload: WorkloadArguments,
        #[arg(required = true)]
        histories: Vec<PathBuf>,
    },
    /// Runs a node for the lab, and ends with it.
    #[command(hide = true)]
    Node { config: PathBuf },
}

#[derive(clap::Args)]
pub struct HostArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    /// Written by `layout`.
    #[arg(long)]
    dir: PathBuf,
    /// This machine, as `layout` was told of it.
    #[arg(long)]
    host: String,
    /// When the first phase begins, in Unix seconds. If not given, the host prints `ready` once its
    /// nodes can vote and reads the time from standard input.
    #[arg(long)]
    start_at: Option<f64>,
    /// Ends the nodes this long after the last phase. If not given, once the workers can need them no longer.
    #[arg(long)]
    linger_s: Option<u16>,
    /// Another build's `tessellate-lab`, whose nodes are played. It should also have written the layout.
    #[arg(long)]
    node_lab: Option<PathBuf>,
    #[arg(long)]
    result: PathBuf,
}

#[derive(clap::Args)]
pub struct WorkArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    #[arg(long)]
    federation: PathBuf,
    #[arg(long)]
    index: usize,
    #[arg(long)]
    count: usize,
    /// When the first phase begins, in Unix seconds. If not given, the worker prints `ready` after
    /// set-up and reads the time from standard input.
    #[arg(long)]
    start_at: Option<f64>,
    #[arg(long)]
    result: PathBuf,
    /// Also writes the history, a group to a line.
    #[arg(long)]
    history: Option<PathBuf>,
    /// Takes only four threads, or for teams with their own workers an equal share of the processors at a low priority.
    /// Otherwise the worker uses the whole machine.
    #[arg(long)]
    shares_machine: bool,
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Command::Run { workload: arguments, report, options } => {
                let workload = arguments.load()?;
                let seed = arguments.overrides.seed;
                let cpus = Some(options.pins.relay_cpus.join(",")).filter(|all| !all.is_empty());
                let nats = options
                    .nats
                    .as_ref()
                    .map(|server| nats::play(server, &workload, seed, cpus.as_deref()))
                    .transpose()?;
                let ours = Report::new(&workload, local::run(&arguments, &workload, &options)?);
                return ours.beside(nats).publish(&report);
            }
            Command::Merge { workload, report, results } => {
                let workload = workload.load()?;
                let mut tally = Tally::new(&workload);
                for path in &results {
                    tally.add(Tally::read(path)?).with_context(|| path.display().to_string())?;
                }
                return Report::new(&workload, tally).publish(&report);
            }
            Command::Table { report } => {
                let table = || table::markdown(&serde_json::from_slice(&std::fs::read(&report)?)?);
                print!("{}", table().with_context(|| format!("in the report {}", report.display()))?);
            }
            Command::Sim(command) => return Ok(command.run()),
            Command::Check { workload, histories } => return check(&workload, &histories),
            Command::Layout { workload: arguments, dir, hosts, first_port } => {
                let workload = arguments.load()?;
                let layout = cluster::spread_layout(&workload, &hosts, first_port, arguments.overrides.seed)?;
                cluster::create(layout, &workload, &dir)?;
            }
            Command::Host(arguments) => host(&arguments)?,
            Command::Work(arguments) => work(&arguments)?,
            Command::Node { config } => {
                set_parent_process_death_signal(Some(Signal::KILL))?;
                tessellate_node::run(&config)?;
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn host(arguments: &HostArguments) -> Result<()> {
    let (workload, cluster) = (arguments.workload.load()?, Cluster::open(&arguments.dir)?);
    let federation = &cluster.federation.charter.federation;
    let here = cluster.nodes.iter().filter(|node| {
        let address = federation.node(node.id).and_then(|info| info.trunk_address.rsplit_once(':'));
        address.is_some_and(|(host, _)| host == arguments.host)
    });
    let nodes: Vec<_> = here.cloned().collect();
    ensure!(!nodes.is_empty(), "the layout puts no node on {}", arguments.host);
    let (timeline, clock, mut tally) = (workload.timeline(), RunClock::default(), Tally::new(&workload));
    let network = Network::new(&workload.links, &timeline);
    ensure!(!network.cuts_trunks(), "only a local run can cut trunks");
    crate::cluster::add_ballast(&nodes, &workload)?;
    let mut host = Host::start(nodes.clone(), arguments.node_lab.as_deref(), &[])?;
    let start = arguments
        .start_at
        .map_or_else(|| host.wait_until_ready().and_then(|()| local::agree_on_start()), Ok)?;
    ensure!(clock.start_at(start).is_zero(), "the start time has passed");
    host.play(&timeline, &clock, &mut tally)?;
    tally.void.extend(host.missing_delay(&network));
    tally.write(&arguments.result)?;
    let lingered =
        arguments.linger_s.map(|seconds| timeline.end.saturating_add(time::from_seconds(seconds.into())));
    clock.block_until(lingered.unwrap_or(timeline.reread));
    host.note_crashes(&mut tally);
    drop(host);
    nodes.iter().try_for_each(|node| cluster.forget_proof(node))?;
    tally.write(&arguments.result)
}

fn work(arguments: &WorkArguments) -> Result<()> {
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::from_default_env())
        .with_writer(std::io::stderr)
        .init();
    let share = Share { index: arguments.index, count: arguments.count };
    ensure!(share.index < share.count, "--index counts from 0 to below --count");
    if arguments.start_at.is_none() {
        set_parent_process_death_signal(Some(Signal::KILL))?;
    }
    let start = arguments.start_at.map_or(Start::Agreed(local::agree_on_start), Start::At);
    let (workload, federation) = (arguments.workload.load()?, FederationFile::load(&arguments.federation)?);
    let seed = arguments.workload.overrides.seed;
    let processors = std::thread::available_parallelism()?.get();
    let teams = plan::teams(&workload, seed, share);
    let own_workers = teams.iter().map(|team| workload.teams[team.class].own_workers).max().unwrap_or(0);
    // Idle threads cost wake-ups, so only heavy teams get every processor. They yield to nodes and other teams.
    let part = processors.checked_div(own_workers).map_or(SHARED_THREADS.min(processors), |each| each.max(1));
    let threads = if arguments.shares_machine { part } else { processors };
    let threads = arguments.threads.map_or(threads, Into::into);
    if arguments.shares_machine && own_workers > 0 {
        rustix::process::nice(HEAVY_NICENESS)?;
    }
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if teams.iter().any(|team| workload.has_burst(team.class)) {
        // A thread otherwise looks at its timers once in 61 turns, and a turn that follows a commit takes 20 ms.
        builder.event_interval(1);
    }
    let runtime = builder.worker_threads(threads).enable_all().build()?;
    let (tally, histories) = runtime.block_on(worker::work(workload, seed, share, federation, start))?;
    runtime.shutdown_background();
    if let Some(path) = &arguments.history {
        let mut file = BufWriter::new(File::create(path)?);
        histories
            .iter()
            .try_for_each(|history| anyhow::Ok(writeln!(file, "{}", serde_json::to_string(history)?)?))?;
        file.flush()?;
    }
    tally.write(&arguments.result)
}

fn check(workload: &WorkloadArguments, histories: &[PathBuf]) -> Result<ExitCode> {
    let workload = workload.load()?;
    let network = Network::new(&workload.links, &workload.timeline());
    let mut violations = Vec::new();
    let mut check_file = |path: &Path| {
        for history in serde_json::Deserializer::from_reader(BufReader::new(File::open(path)?)).into_iter() {
            let history: GroupHistory = history?;
            history.validate()?;
            violations.extend(crate::check::check(&history, &network));
        }
        anyhow::Ok(())
    };
    histories
        .iter()
        .try_for_each(|path| check_file(path).with_context(|| format!("in {}", path.display())))?;
    println!("{}", serde_json::to_string_pretty(&violations)?);
    Ok(if violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
