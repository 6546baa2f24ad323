//! Where a period's time went: the limit, how far apart the machines finished, and what the nodes did.

use serde_json::{Value, json};

use super::round;
use super::tally::{Cost, Count, NodeUsage, PeriodTally, Spent, Wait, WorkerPeriod};
use crate::time::{Micros, NEVER};

/// The least µs that each takes, with its TLS record, when a node makes a few of them each millisecond.
/// They are from `journal/where-a-runs-time-goes.md`.
const LEAST_US: [(Cost, f64); 5] = [
    (Cost::SocketWrites, 11.5),
    (Cost::SocketReads, 3.1),
    (Cost::TrunkPackets, 5.4),
    (Cost::Signatures, 12.0),
    (Cost::Checks, 40.0),
];

pub fn figures(tally: &PeriodTally, seconds: f64) -> Value {
    let running = || tally.nodes.iter().filter(|(_, node)| node.cpu_us > 0);
    let share = |micros: u64| micros as f64 / 1e6 / seconds;
    let cores = |of: &dyn Fn(&NodeUsage) -> u64| round(share(running().map(|(_, node)| of(node)).sum()));
    let over_nodes =
        |of: &dyn Fn(&NodeUsage) -> f64| spread(running().map(|(name, node)| (name.clone(), of(node))));
    let percent = |of: &dyn Fn(&NodeUsage) -> u64| over_nodes(&|node| 100.0 * share(of(node)));
    let over_workers = |of: &dyn Fn(&WorkerPeriod) -> Option<f64>| {
        spread(tally.workers.iter().filter_map(|(index, worker)| Some((worker_name(*index), of(worker)?))))
    };

    let least_us = |node: &NodeUsage| {
        LEAST_US.iter().map(|(cost, each)| *node.costs.get(cost).unwrap_or(&0) as f64 * each).sum::<f64>()
            as u64
    };
    let on_main = |node: &NodeUsage| {
        [Spent::MainComputing, Spent::MainInKernel, Spent::MainQueued]
            .map(|it| node.spent(it))
            .iter()
            .sum::<u64>()
    };
    let repairs =
        tally.nodes.iter().filter_map(|(name, node)| Some((name.clone(), as_seconds(node.repair?))));
    let last = tally.workers.values().filter_map(|worker| worker.last.as_ref()).max();
    let edits = tally.total(Count::EditsSaved).max(1) as f64;
    let worker_percent =
        |count: fn(&WorkerPeriod) -> u64| over_workers(&|worker| Some(100.0 * share(count(worker))));
    json!({
        "limit_cores": cores(&least_us),
        "limit_cpu_us_per_edit": round(running().map(|(_, node)| least_us(node)).sum::<u64>() as f64 / edits),
        "finished_s": over_workers(&|worker| Some(as_seconds(worker.last.as_ref()?.0))),
        "last_cause": last.map(|(_, (step, node))| json!({ "step": step, "node": node })),
        "repaired_s": spread(repairs),
        "cores": {
            "computing": cores(&|node| node.cpu_us.saturating_sub(node.spent(Spent::InKernel))),
            "sending": cores(&|node| node.spent(Spent::InKernel).saturating_sub(node.spent(Spent::OnDisk))),
            "disk": cores(&|node| node.spent(Spent::OnDisk)),
        },
        "main_thread_percent": {
            "computing": percent(&|node| node.spent(Spent::MainComputing)),
            "sending": percent(&|node| node.spent(Spent::MainInKernel)),
            "waiting_for_processor": percent(&|node| node.spent(Spent::MainQueued)),
            "held_in_turn": percent(&|node| node.busy_us.saturating_sub(on_main(node))),
            "in_turn": percent(&|node| node.busy_us),
        },
        "nodes": {
            "sync_ms": over_nodes(&|node| node.spent(Spent::Syncing) as f64 / 1e3 / node.timed_syncs.max(1) as f64),
            "stolen_percent": percent(&|node| node.spent(Spent::Stolen)),
            "dropped_packets_per_s": over_nodes(&|node| node.dropped_packets as f64 / seconds),
            "sessions": over_nodes(&|node| node.sessions as f64),
        },
        "workers": {
            "count": tally.workers.len(),
            "timed": tally.workers.values().filter(|worker| worker.seen_p99_ms.is_some()).count(),
            "seen_excess_p99_ms": over_workers(&|worker| worker.seen_p99_ms),
            "generator_lag_p99_ms": over_workers(&|worker| Some(worker.lag_p99_ms)),
            "busy_percent": worker_percent(|worker| worker.cpu_us_per_thread),
        },
        "slowest": tally.causes.summary(tally.latency(Wait::SeenExcess).count()),
    })
}

/// The figure that half of the machines stay within, that 90% do, and the last machine's, with its name.
pub fn spread(figures: impl Iterator<Item = (String, f64)>) -> Value {
    let mut figures: Vec<_> = figures.collect();
    figures.sort_by(|(_, a), (_, b)| a.total_cmp(b));
    let Some((name, last)) = figures.last() else { return Value::Null };
    let within = |percent: usize| round(figures[(figures.len() * percent).div_ceil(100) - 1].1);
    json!({ "half": within(50), "ninety": within(90), "last": round(*last), "last_is": name })
}

pub fn worker_name(index: usize) -> String {
    format!("worker {index}")
}

/// What never ends stays as long as [`NEVER`].
fn as_seconds(micros: Micros) -> f64 {
    f64::from(micros) / 1e6
}

pub fn is_never(ms: f64) -> bool {
    ms > 0.9 * f64::from(NEVER) / 1e3
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spread_names_its_last_machine() {
        let figures = spread((0..20).rev().map(|index| (worker_name(index), index as f64 + 1.0)));
        assert_eq!(figures, json!({ "half": 10.0, "ninety": 18.0, "last": 20.0, "last_is": "worker 19" }));
    }
}
