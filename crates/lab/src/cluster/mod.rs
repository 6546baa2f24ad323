//! The nodes on one machine: starts them, plays the timeline's faults on them and reads what they use.

mod ballast;
mod evictor;
mod node;
mod reading;
mod throttle;

use std::path::Path;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tessellate_node::cluster::{Cluster, ClusterNode, Layout, PORTS_PER_NODE, Place};
use tessellate_node::{Home, Report};
use tessellate_wire::Hash;
use tessellate_wire::ids::RELAYS;

use self::node::{FAULTS_FILE, NodeProcess};
use self::reading::Reading;
use crate::check::Violation;
use crate::network::Network;
use crate::report::tally::{Tally, Wait};
use crate::time::{self, Micros, NEVER, RunClock};
use crate::workload::{Fault, FaultKind, Timeline, Workload};

const READY_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_EVERY: Duration = Duration::from_millis(50);
/// Nodes are read this long before each bound, so that they answer before a fault there strikes.
const READING_LEAD: Micros = 100_000;
const LEAST_OF_ROUND_TRIP: f64 = 0.9;

pub struct Host {
    nodes: Vec<NodeProcess>,
}

/// In this order when they fall at the same moment.
enum Step<'a> {
    Read,
    Fault { fault: &'a Fault, is_on: bool },
}

/// Each relay takes a fifth of `hosts`, in order, and deals its nodes out to them. A host may be named twice.
pub fn spread_layout(workload: &Workload, hosts: &[String], first_port: u16, seed: u64) -> Result<Layout> {
    ensure!(
        !hosts.is_empty() && hosts.len().is_multiple_of(RELAYS),
        "give each of the five relays as many hosts"
    );
    let per_relay = hosts.len() / RELAYS;
    let ports = RELAYS * workload.nodes_per_relay * usize::from(PORTS_PER_NODE);
    ensure!(usize::from(first_port) + ports <= usize::from(u16::MAX), "the nodes' ports do not fit");
    let relays = std::array::from_fn(|relay| {
        let places = (0..workload.nodes_per_relay).map(|node| Place {
            host: hosts[relay * per_relay + node % per_relay].clone(),
            port: first_port + (node * RELAYS + relay) as u16 * PORTS_PER_NODE,
        });
        places.collect()
    });
    Ok(Layout { seed: Hash::of("lab cluster", &seed).0, ..Layout::new(relays) })
}

pub fn create(layout: Layout, workload: &Workload, dir: &Path) -> Result<Cluster> {
    let (owners, maps_differ) = (workload.owners_per_relay, workload.maps_differ);
    let mut cluster =
        Layout { limits: workload.limits.clone(), owners, maps_differ, ..layout }.create(dir)?;
    for node in &mut cluster.nodes {
        node.config.tuning = workload.tuning.clone();
        node.config.disk.cache_mib = workload.cache_mib.unwrap_or(node.config.disk.cache_mib);
        node.config.disk.faults_file = Some(FAULTS_FILE.into());
        node.save()?;
    }
    Ok(cluster)
}

/// Call it before the nodes' first start.
pub fn add_ballast(nodes: &[ClusterNode], workload: &Workload) -> Result<()> {
    nodes.iter().filter(|_| workload.ballast_mib > 0).try_for_each(|node| {
        let shards = Home::open(&node.config_path())?.shards();
        if shards.is_empty() {
            Ok(())
        } else {
            ballast::fill(&node.data_dir(), &shards, workload.ballast_mib)
        }
    })
}

impl Host {
    /// `cpus` has a list of processors for each relay. Its last also serves those that have none.
    /// `lab` is the program that runs the nodes, if not this one.
    pub fn start(nodes: Vec<ClusterNode>, lab: Option<&Path>, cpus: &[String]) -> Result<Host> {
        let lab = lab.map_or_else(std::env::current_exe, |lab| Ok(lab.into()))?;
        let nodes = nodes.into_iter().map(|node| {
            let own = cpus.get(node.id.relay.index()).or(cpus.last());
            NodeProcess::start(node, lab.clone(), own.cloned())
        });
        Ok(Host { nodes: nodes.collect::<Result<_>>()? })
    }

    pub fn wait_until_ready(&mut self) -> Result<()> {
        let began = Instant::now();
        for process in &mut self.nodes {
            while !process.node.report().is_ok_and(|report| report.has_started()) {
                if let Some(crash) = process.take_crash() {
                    bail!(crash);
                }
                ensure!(began.elapsed() < READY_TIMEOUT, "{} did not become ready", process.node.name);
                thread::sleep(POLL_EVERY);
            }
        }
        Ok(())
    }

    /// Returns when the last phase ends, with every fault undone.
    pub fn play(&mut self, timeline: &Timeline, clock: &RunClock, tally: &mut Tally) -> Result<()> {
        let bounds = timeline.bounds();
        let mut steps: Vec<(Micros, Step)> =
            bounds.iter().map(|at| (at.saturating_sub(READING_LEAD), Step::Read)).collect();
        steps.extend(
            timeline.faults.iter().map(|(span, fault)| (span.end, Step::Fault { fault, is_on: false })),
        );
        steps.extend(
            timeline.faults.iter().map(|(span, fault)| (span.start, Step::Fault { fault, is_on: true })),
        );
        steps.sort_by_key(|(at, _)| *at);
        let mut readings: Vec<Vec<JoinHandle<Reading>>> = self.nodes.iter().map(|_| Vec::new()).collect();
        let mut repairs = Vec::new();
        for (at, step) in steps {
            clock.block_until(at);
            self.note_crashes(tally);
            match step {
                Step::Read => readings
                    .iter_mut()
                    .zip(&self.nodes)
                    .for_each(|(taken, process)| taken.push(Reading::take(process))),
                Step::Fault { fault, is_on } => {
                    // A kill waits for its process to end, so the last node would otherwise die late.
                    let is_fatal = is_on && matches!(fault.kind, FaultKind::Kill | FaultKind::Wipe);
                    let struck = self.nodes.iter_mut().filter(|process| fault.strikes(process.node.id));
                    let mut struck: Vec<_> = struck.collect();
                    if is_fatal {
                        struck.iter_mut().try_for_each(|process| process.stop())?;
                    }
                    struck.iter_mut().try_for_each(|process| process.set_fault(fault, is_on))?;
                    if !is_on && matches!(fault.kind, FaultKind::Kill | FaultKind::Wipe) {
                        let started = self.nodes.iter().filter(|process| fault.strikes(process.node.id));
                        repairs.extend(started.map(|process| {
                            (at, process.node.clone(), time_repair(process, clock, timeline.end))
                        }));
                    }
                }
            }
        }
        clock.block_until(timeline.end);
        for (began, node, repair) in repairs {
            let Some(ended) = repair.join().expect("asking for a status does not panic") else { continue };
            let wait = if ended == NEVER { NEVER } else { ended - began };
            for period in timeline.periods_at(began) {
                tally.periods[period].record(Wait::Repair, node.id.relay, wait);
                tally.periods[period].nodes.entry(node.name.clone()).or_default().repair = Some(wait);
            }
        }
        for (process, taken) in self.nodes.iter().zip(readings) {
            let taken =
                taken.into_iter().map(|reading| reading.join().expect("asking for a status does not panic"));
            let used = reading::steps(&taken.collect::<Vec<_>>());
            for (span, period) in timeline.periods().zip(&mut tally.periods) {
                let usage = period.nodes.entry(process.node.name.clone()).or_default();
                for (_, step) in bounds.iter().zip(&used).filter(|(start, _)| span.contains(start)) {
                    usage.add(step);
                    (usage.rss_kib, usage.links, usage.sessions) = (step.rss_kib, step.links, step.sessions);
                }
            }
        }
        Ok(())
    }

    /// On many machines the lab adds no delay between relays, yet takes it off every wait.
    pub fn missing_delay(&self, network: &Network) -> Option<String> {
        self.nodes.iter().find_map(|NodeProcess { node, .. }| {
            node.report().ok()?.trunks.into_iter().find_map(|trunk| {
                let one_way = network.at(0).trunk[node.id.relay.index()][trunk.node.relay.index()];
                let (found, wanted) = (trunk.round_trip, time::duration(2 * one_way));
                (found < wanted.mul_f64(LEAST_OF_ROUND_TRIP)).then(|| {
                    format!(
                        "from {} to {} the round trip is {found:?}, and not {wanted:?}",
                        node.name, trunk.name
                    )
                })
            })
        })
    }

    pub fn note_crashes(&mut self, tally: &mut Tally) {
        let crashes = self.nodes.iter_mut().filter_map(NodeProcess::take_crash);
        tally.add_violations(crashes.map(|detail| Violation::of_progress(String::new(), detail)).collect());
    }
}

/// When a node that has just started holds all that its peers did, or [`NEVER`] if not by `end`.
/// `None` for a node that owns nothing.
fn time_repair(process: &NodeProcess, clock: &RunClock, end: Micros) -> JoinHandle<Option<Micros>> {
    let (node, clock) = (process.node.clone(), clock.clone());
    let is_repaired = |report: &Report| {
        let peers = &report.core.peers;
        let copied = peers.iter().filter(|peer| peer.lag.is_some()).count();
        2 * copied > peers.len() && peers.iter().all(|peer| peer.lag.is_some() || !peer.is_up)
    };
    thread::spawn(move || {
        while clock.now() < end {
            match node.report() {
                Ok(report) if report.shards.is_empty() => return None,
                Ok(report) if is_repaired(&report) => return Some(clock.now()),
                _ => thread::sleep(POLL_EVERY),
            }
        }
        Some(NEVER)
    })
}
