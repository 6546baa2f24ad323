//! The report of a run, made from the tallies of its processes.

pub mod latency;
pub mod measure;
mod slowest;
pub mod table;
pub mod tally;
mod time_spent;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result};
use serde_json::{Map, Value, json};
use tessellate_node::cluster::REGIONS;
use tessellate_relay::Flows;

use self::tally::{Cost, Count, NodeUsage, PeriodTally, Tally, Wait};
use crate::check::Fate;
use crate::workload::Workload;
use crate::{nats, time};

const EXIT_VIOLATION: u8 = 1;
const EXIT_VOID: u8 = 3;

const COLUMNS: [(&str, &str); 10] = [
    ("edits/s", "/edits_per_s"),
    ("deliveries/s", "/deliveries_per_s"),
    ("seen+ p99", "/seen_excess_ms/p99"),
    ("near+ p99", "/seen_nearest_excess_ms/p99"),
    ("saved+ p99", "/saved_excess_ms/p99"),
    ("commit p99", "/commit_ms/p99"),
    ("catch-up max", "/catch_up_ms/max"),
    ("stall", "/longest_stall_ms"),
    ("CPU µs/edit", "/relay_cpu_us_per_edit"),
    ("RSS MiB", "/relay_rss_mib"),
];

pub struct Report {
    keys: Value,
    /// The title and the JSON pointer of each row that is printed, in the order of the timeline.
    rows: Vec<(String, String)>,
}

impl Report {
    pub fn new(workload: &Workload, mut tally: Tally) -> Report {
        let (mut whole, mut seconds, mut phases) = (PeriodTally::default(), 0.0, Map::new());
        for (number, (phase, part)) in workload.phases.iter().zip(&tally.periods).enumerate() {
            let mut keys = figures(part, phase.seconds);
            keys["number"] = json!(number);
            keys["violations"] = json!(tally.violations);
            phases.insert(phase.name.clone(), keys);
            if phase.measured {
                whole.extend(part);
                seconds += phase.seconds;
            }
        }
        let lag_ms = whole.latency(Wait::GeneratorLag).ms_at(0.99);
        if lag_ms > workload.max_lag_ms {
            tally
                .void
                .push(format!("the generator fell behind: 1% of edits were made over {lag_ms} ms late"));
        }
        tally.void.extend(missing_shares(&tally));
        let mut report = figures(&whole, seconds);
        report["violations"] = json!(tally.violations);
        report["violation_count"] = json!(tally.violation_count);
        for (key, fate) in
            [("boards_late", Fate::Late), ("boards_lost", Fate::Lost), ("boards_unread", Fate::Unread)]
        {
            report[key] = json!(tally.boards.get(&fate).unwrap_or(&0));
        }
        report["void"] = json!(tally.void);
        report["set_up_s"] = json!(round(tally.set_up_s.values().copied().fold(0.0, f64::max)));
        let set_ups =
            tally.set_up_s.iter().map(|(index, seconds)| (time_spent::worker_name(*index), *seconds));
        report["time"]["set_up_s"] = time_spent::spread(set_ups);
        report["phases"] = phases.into();
        report["trunk_added_ms"] = json!(tally.trunk_added_us.map(|micros| round(micros as f64 / 1e3)));

        let timeline = workload.timeline();
        let faults = timeline.faults.iter().map(|(span, fault)| {
            let [start_s, end_s] = [span.start, span.end].map(|at| time::duration(at).as_secs_f64());
            json!({ "do": fault.kind, "relays": fault.relays, "node": fault.node, "share": fault.share, "start_s": start_s, "end_s": end_s })
        });
        report["faults"] = faults.collect();
        let rows =
            workload.phases.iter().map(|phase| (phase.name.clone(), format!("/phases/{}", phase.name)));
        let mut rows: Vec<_> = rows.chain([("all measured".into(), String::new())]).collect();
        for (window, part) in timeline.windows.iter().zip(&tally.periods[workload.phases.len()..]) {
            let fault = &mut report["faults"][window.fault];
            fault[&window.name] = figures(part, window.span.len() as f64 / 1e6);
            let title = format!("{} {}", fault["do"].as_str().unwrap_or_default(), window.name);
            rows.push((title, format!("/faults/{}/{}", window.fault, window.name)));
        }
        Report { keys: report, rows }
    }

    pub fn beside(mut self, nats: Option<nats::Figures>) -> Report {
        if let Some(figures) = nats {
            self.keys["nats"] = json!(figures);
            self.rows.push(("NATS".into(), "/nats".into()));
        }
        self
    }

    /// Writes the report, prints its gist and returns the verdict.
    pub fn publish(&self, path: &Path) -> Result<ExitCode> {
        let text = serde_json::to_string_pretty(&self.keys)?;
        std::fs::write(path, text + "\n").with_context(|| format!("writing {}", path.display()))?;
        let width = self.rows.iter().map(|(title, _)| title.len()).max().unwrap_or(0);
        println!("{:<width$}{}", "phase", COLUMNS.map(|(title, _)| format!("{title:>13}")).concat());
        for (name, row) in &self.rows {
            let figure =
                |pointer: &str| self.keys.pointer(&format!("{row}{pointer}")).and_then(Value::as_f64);
            let cells = COLUMNS
                .map(|(_, pointer)| figure(pointer).map_or("-".into(), |figure| format!("{figure:.1}")));
            println!("{name:<width$}{}", cells.map(|cell| format!("{cell:>13}")).concat());
        }
        let listed = |key: &str| self.keys[key].as_array().map_or(&[][..], Vec::as_slice);
        listed("void").iter().for_each(|reason| eprintln!("void: {reason}"));
        listed("violations").iter().take(10).for_each(|violation| eprintln!("violation: {violation}"));
        println!("{} violations", self.keys["violation_count"]);
        if !listed("violations").is_empty() {
            let [late, lost, unread] =
                ["boards_late", "boards_lost", "boards_unread"].map(|key| &self.keys[key]);
            println!("boards: {late} late, {lost} lost, {unread} unread");
        }
        Ok(match (listed("violations"), listed("void")) {
            ([], []) => ExitCode::SUCCESS,
            ([], _) => EXIT_VOID.into(),
            _ => EXIT_VIOLATION.into(),
        })
    }
}

fn figures(tally: &PeriodTally, seconds: f64) -> Value {
    let total = |count| tally.total(count) as f64;
    let over_nodes = |part: fn(&NodeUsage) -> u64| tally.nodes.values().map(part).sum::<u64>() as f64;
    // Null where nobody watched the nodes, as with a federation that the lab did not start.
    let of_nodes = |figure: f64| (!tally.nodes.is_empty()).then(|| round(figure));
    let nodes = tally.nodes.iter().map(|(name, usage)| {
        let cores = |micros: u64| round(micros as f64 / 1e6 / seconds);
        let keys = json!({
            "cores": cores(usage.cpu_us),
            "main_thread_busy": cores(usage.busy_us),
            "busiest_thread": cores(usage.thread_cpu_us.values().copied().max().unwrap_or(0)),
            "rss_mib": round(usage.rss_kib as f64 / 1024.0),
        });
        (name.clone(), keys)
    });
    let regions = REGIONS.iter().enumerate().map(|(region, name)| {
        let of = |wait| tally.waits.get(&wait).map(|all| all[region].clone()).unwrap_or_default().summary();
        (
            name.to_string(),
            json!({ "seen_excess_ms": of(Wait::SeenExcess), "saved_excess_ms": of(Wait::SavedExcess) }),
        )
    });
    let teams = tally.seen_excess_by_teams.iter();
    let teams = teams.map(|(name, latency)| (name.clone(), json!({ "seen_excess_ms": latency.summary() })));
    let links = tally.waits_by_link.iter().map(|(name, waits)| {
        let mut keys: Value = waits.iter().map(|(wait, latency)| (wait.key(), latency.summary())).collect();
        keys["longest_stall_ms"] =
            json!(tally.longest_stall_by_link.get(name).map_or(0.0, |stall| f64::from(*stall) / 1e3));
        (name.clone(), keys)
    });
    let mut per_edit = BTreeMap::<Cost, f64>::new();
    for (cost, amount) in tally.nodes.values().flat_map(|node| &node.costs) {
        *per_edit.entry(*cost).or_default() += *amount as f64 / total(Count::EditsSaved).max(1.0);
    }
    per_edit.values_mut().for_each(|figure| *figure = (*figure * 1e3).round() / 1e3);
    let mut keys = json!({
        "seconds": seconds,
        "groups": tally.total(Count::Groups),
        "devices_connected": tally.total(Count::DevicesConnected),
        "devices_away": tally.away.values().sum::<u64>(),
        "dials": tally.total(Count::Dials),
        "moves": tally.moves.values().sum::<u64>(),
        "full_device_share": total(Count::FullBoards) / total(Count::Boards).max(1.0),
        "edits_per_s": round(total(Count::EditsSaved) / seconds),
        "deliveries_per_s": round(total(Count::Deliveries) / seconds),
        "cursor_moves_per_s": round(total(Count::CursorMoves) / seconds),
        "changes_committed": tally.total(Count::ChangesCommitted),
        "changes_refused": tally.total(Count::ChangesRefused),
        "epochs": tally.total(Count::Epochs),
        "longest_stall_ms": f64::from(tally.longest_stall) / 1e3,
        "bytes_per_device": round(total(Count::DeviceBytes) / total(Count::DevicesConnected).max(1.0)),
        "bytes_per_delivery": round(total(Count::DeviceBytes) / total(Count::Deliveries)),
        "backfill_bytes": of_nodes(over_nodes(|node| node.backfill_bytes)),
        "needed_bytes": tally.total(Count::NeededBytes),
        "records_repaired": of_nodes(over_nodes(|node| node.records_repaired)),
        "relay_cpu_us_per_edit": of_nodes(over_nodes(|node| node.cpu_us) / total(Count::EditsSaved).max(1.0)),
        "relay_cores": of_nodes(over_nodes(|node| node.cpu_us) / 1e6 / seconds),
        "relay_rss_mib": of_nodes(over_nodes(|node| node.rss_kib) / 1024.0),
        "relay_links": (!tally.nodes.is_empty()).then(|| over_nodes(|node| node.links) as u64 / 2),
        "worker_cores": round(total(Count::WorkerCpuUs) / 1e6 / seconds),
        "regions": regions.collect::<Map<_, _>>(),
        "per_edit": (!per_edit.is_empty()).then_some(per_edit),
        "to_devices": by_kind(tally, |node| &node.to_devices, Cost::BytesToDevices),
        "to_nodes": by_kind(tally, |node| &node.to_nodes, Cost::TrunkBytes),
        "links": links.collect::<Map<_, _>>(),
        "teams": teams.collect::<Map<_, _>>(),
        "nodes": nodes.collect::<Map<_, _>>(),
        "time": time_spent::figures(tally, seconds),
    });
    (keys["moves_by_reason"], keys["away_by_reason"]) = (json!(tally.moves), json!(tally.away));
    keys["dials_by_reason"] = json!(tally.dials);
    for wait in Wait::ALL {
        keys[wait.key()] = tally.latency(wait).summary();
    }
    keys
}

/// `carried` counts the same bytes on the wire. What it has beyond the messages is their `framing`.
fn by_kind(tally: &PeriodTally, sent: fn(&NodeUsage) -> &Flows, carried: Cost) -> Option<Map<String, Value>> {
    let mut flows = Flows::default();
    tally.nodes.values().for_each(|node| flows.add(sent(node)));
    let per_edit = |bytes: u64| round(bytes as f64 / tally.total(Count::EditsSaved).max(1) as f64);
    let carried: u64 = tally.nodes.values().filter_map(|node| node.costs.get(&carried)).sum();
    let framing = carried.saturating_sub(flows.0.values().map(|flow| flow.bytes).sum());
    let kinds = flows.0.into_iter().map(|(kind, flow)| {
        (kind, json!({ "messages": flow.messages, "bytes_per_edit": per_edit(flow.bytes) }))
    });
    let kinds = kinds.chain([("framing".into(), json!({ "bytes_per_edit": per_edit(framing) }))]);
    (!tally.nodes.is_empty()).then(|| kinds.collect())
}

/// A verdict on part of the groups is no verdict.
fn missing_shares(tally: &Tally) -> Option<String> {
    let Some((seed, first)) = tally.shares.first() else { return Some("there is no worker's result".into()) };
    let alike = tally.shares.iter().filter(|(other, share)| other == seed && share.count == first.count);
    let indexes: BTreeSet<usize> = alike.map(|(_, share)| share.index).collect();
    let is_whole = indexes.len() == first.count && tally.shares.len() == first.count;
    (!is_whole)
        .then(|| format!("{} results cover {} of {} workers", tally.shares.len(), indexes.len(), first.count))
}

fn round(figure: f64) -> f64 {
    (figure * 100.0).round() / 100.0
}

#[cfg(test)]
mod tests {
    use tessellate_wire::RelayId;

    use super::*;
    use crate::network::tests::workload;
    use crate::plan::Share;

    fn merged(workers: &[usize], lag: u32) -> Value {
        let workload = workload("", "");
        let mut all = Tally::new(&workload);
        for index in workers {
            let mut tally = Tally::new(&workload);
            tally.shares.push((1, Share { index: *index, count: 2 }));
            tally.periods[0].count(Count::EditsSaved, 500);
            tally.periods[0].record(Wait::GeneratorLag, RelayId::ALL[*index], lag);
            all.add(serde_json::from_value(json!(tally)).unwrap()).unwrap();
        }
        Report::new(&workload, all).keys
    }

    #[test]
    fn results_add_up() {
        let report = merged(&[0, 1], 100);
        assert_eq!((&report["edits_per_s"], &report["generator_lag_ms"]["count"]), (&json!(10.0), &json!(2)));
        assert_eq!(report["void"], json!([]));
    }

    #[test]
    fn a_late_generator_or_a_missing_or_doubled_worker_voids_the_run() {
        for report in [merged(&[0, 1], 60_000), merged(&[0], 100), merged(&[0, 1, 1], 100)] {
            assert_eq!(report["void"].as_array().unwrap().len(), 1);
        }
    }
}
