//! What a node has used, by the kernel's account and by its own.

use std::collections::BTreeMap;
use std::thread::{self, JoinHandle};

use tessellate_node::{Report, TrunkReport};
use tessellate_relay::Flows;

use super::node::NodeProcess;
use crate::process::{self, Cpu, Usage};
use crate::report::tally::{Cost, NodeUsage, Spent};

/// A node's counters at one moment.
pub struct Reading {
    usage: Usage,
    stolen_us: u64,
    dropped_packets: u64,
    /// `None` if the node was dead or paused.
    report: Option<Report>,
}

impl Reading {
    /// A paused node is slow to answer, so it is asked on a thread that holds up no fault.
    pub fn take(process: &NodeProcess) -> JoinHandle<Reading> {
        let (usage, node) = (process.usage(), process.node.clone());
        thread::spawn(move || Reading {
            usage,
            stolen_us: process::stolen_us(),
            dropped_packets: process::dropped_packets(node.config.listen.trunks.port()),
            report: node.report().ok(),
        })
    }
}

/// What the node used from each reading to the next. What it did before a reading that it missed counts for a later step.
pub fn steps(readings: &[Reading]) -> Vec<NodeUsage> {
    let mut last_report = None;
    let steps = readings.windows(2).map(|pair| {
        last_report = pair[0].report.as_ref().or(last_report);
        let report = pair[1].report.as_ref();
        let said = report.map(|now| said_since(now, last_report.filter(|before| before.pid == now.pid)));
        let mut used = with_usage(said.unwrap_or_default(), &pair[1].usage, &pair[0].usage);
        used.spent_us.insert(Spent::Stolen, pair[1].stolen_us.saturating_sub(pair[0].stolen_us));
        NodeUsage { dropped_packets: growth(pair[1].dropped_packets, Some(pair[0].dropped_packets)), ..used }
    });
    steps.collect()
}

/// `before` is `None` if the node has started again since, and so have its counters.
fn said_since(now: &Report, before: Option<&Report>) -> NodeUsage {
    let grown = |count: fn(&Report) -> u64| growth(count(now), before.map(count));
    let on_trunks = |count: fn(&TrunkReport) -> u64| {
        let earlier =
            |trunk: &TrunkReport| before?.trunks.iter().find(|other| other.node == trunk.node).map(count);
        now.trunks.iter().map(|trunk| growth(count(trunk), earlier(trunk))).sum()
    };
    let flows = |of: fn(&Report) -> &Flows| {
        before.map_or_else(|| of(now).clone(), |before| of(now).since(of(before)))
    };
    NodeUsage {
        links: now.trunks.len() as u64,
        sessions: now.core.sessions as u64,
        spent_us: [(Spent::Syncing, grown(|report| report.core.time_to_sync.sum.as_micros() as u64))].into(),
        timed_syncs: grown(|report| report.core.time_to_sync.count()),
        busy_us: grown(|report| report.busy.as_micros() as u64),
        backfill_bytes: grown(|report| report.core.backfill_bytes),
        records_repaired: grown(|report| report.core.records_repaired),
        to_devices: flows(|report| &report.core.to_devices),
        to_nodes: flows(|report| &report.core.to_nodes),
        costs: BTreeMap::from([
            (Cost::Records, grown(|report| report.core.records_taken)),
            (Cost::SocketWrites, grown(|report| report.effort.sockets.writes)),
            (Cost::SocketReads, grown(|report| report.effort.sockets.reads)),
            (Cost::Syncs, grown(|report| report.effort.syncs)),
            (Cost::Signatures, grown(|report| report.effort.signatures_made)),
            (Cost::Checks, grown(|report| report.effort.signatures_checked)),
            (Cost::BytesToDevices, grown(|report| report.effort.sockets.written_bytes)),
            (Cost::BytesFromDevices, grown(|report| report.effort.sockets.read_bytes)),
            (Cost::TrunkPackets, on_trunks(|trunk| trunk.sent_packets)),
            (Cost::TrunkBytes, on_trunks(|trunk| trunk.sent_bytes)),
            (Cost::BlockedReads, grown(|report| report.reads.blocked)),
            (Cost::Fetches, grown(|report| report.reads.fetches)),
            (Cost::FetchedFromDisk, grown(|report| report.reads.fetched_from_disk)),
            (Cost::Turns, grown(|report| report.turns)),
        ]),
        ..NodeUsage::default()
    }
}

fn with_usage(mut said: NodeUsage, now: &Usage, before: &Usage) -> NodeUsage {
    let same_process = Some(before).filter(|before| before.pid == now.pid);
    let grown = |count: fn(&Usage) -> u64| count(now).saturating_sub(same_process.map_or(0, count));
    said.costs.extend([
        (Cost::DiskBytes, grown(|usage| usage.disk_bytes)),
        (Cost::WakeUps, grown(|usage| usage.wake_ups)),
    ]);
    let of_thread = |id: &u32| {
        let [now, before] =
            [now, before].map(|usage| usage.threads.get(id).map_or(Cpu::default(), |it| it.cpu));
        now.since(before)
    };
    let (whole, main) = (now.cpu.since(before.cpu), of_thread(&now.pid));
    // The main thread writes only to the node's log.
    let on_disk = now.threads.iter().filter(|(id, thread)| thread.writes_to_disk && **id != now.pid);
    said.spent_us.extend([
        (Spent::InKernel, whole.kernel_us),
        (Spent::OnDisk, on_disk.map(|(id, _)| of_thread(id).kernel_us).sum()),
        (Spent::MainComputing, main.user_us),
        (Spent::MainInKernel, main.kernel_us),
        (Spent::MainQueued, grown(|usage| usage.main_queued_us)),
    ]);
    let threads = now.threads.keys().map(|id| (*id, of_thread(id).total_us()));
    NodeUsage { cpu_us: whole.total_us(), rss_kib: now.rss_kib, thread_cpu_us: threads.collect(), ..said }
}

/// A counter that has fallen has started again, as a trunk's does with each connection.
fn growth(now: u64, before: Option<u64>) -> u64 {
    now.checked_sub(before.unwrap_or(0)).unwrap_or(now)
}
