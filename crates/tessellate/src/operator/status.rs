//! `tessellate operator status`.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use indicatif::{HumanBytes, HumanDuration, ProgressBar, ProgressStyle};
use serde_json::{Value, json};
use tessellate_node::Report;
use tessellate_node::trunk::NewerKey;
use tessellate_trust::FederationFile;
use tessellate_wire::Features;
use tessellate_wire::ids::{MAJORITY, RELAYS};

use super::fleet::{Answer, Fleet, NodeSettings, Whereabouts};
use crate::output;

pub const POLL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    relay: Whereabouts,
    /// Show every node of your relay, one on each line. Exits with 1 if any is out of reach
    #[arg(long)]
    all: bool,
    #[arg(long)]
    json: bool,
    /// First wait, for at most this long, until the node and its peers can all vote and have caught up
    #[arg(long, value_name = "SECONDS")]
    wait: Option<u32>,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        let wait = self.wait.map(|seconds| Duration::from_secs(seconds.into()));
        if self.all {
            return show_all(Fleet::open(self.relay)?, wait, self.json);
        }
        let config = self.relay.config.context("pass --all, or one node's node.toml with --config")?;
        let NodeSettings { federation, listen, .. } = NodeSettings::load(&config)?;
        let fetch = || Report::fetch(listen.admin);
        let report = match wait {
            Some(longest) => {
                wait_until_safe(|| ensure_has_read(&federation, fetch()?), obstacle_to_restart, longest)?
            }
            None => fetch().context("is the node running?")?,
        };
        if self.json {
            return output::line(format!("{:#}", as_json(&report)));
        }
        print_node(&report)?;
        print_peers(&report)
    }
}

fn show_all(mut fleet: Fleet, wait: Option<Duration>, is_json: bool) -> anyhow::Result<()> {
    let start = Instant::now();
    let (answers, faults) = loop {
        let answers = fleet.survey();
        let edition = fleet.seat.file.charter.federation.edition();
        let fault = |answer: &Answer<Report>| match &answer.outcome {
            Err(error) if error.is::<NewerKey>() => Some(error.to_string()),
            Err(_) => Some("out of reach".into()),
            Ok(_) if wait.is_none() => None,
            Ok(report) if edition.is_ahead_of(&report.edition) => Some("has an older federation file".into()),
            Ok(report) => obstacle_to_restart(report),
        };
        let faults: Vec<String> = answers
            .iter()
            .filter_map(|answer| Some(format!("{}: {}", answer.name, fault(answer)?)))
            .collect();
        let is_hopeless = answers.iter().any(|it| it.outcome.as_ref().is_err_and(|it| it.is::<NewerKey>()));
        if faults.is_empty() || is_hopeless || start.elapsed() >= wait.unwrap_or_default() {
            break (answers, faults);
        }
        std::thread::sleep(POLL);
    };
    if is_json {
        let rows = answers.iter().map(|Answer { name, outcome, .. }| {
            outcome
                .as_ref()
                .map_or_else(|error| json!({ "name": name, "error": format!("{error:#}") }), as_json)
        });
        output::line(format!("{:#}", Value::from_iter(rows)))?;
    } else {
        print_nodes(&answers)?;
    }
    ensure!(faults.is_empty(), "{}", faults.join("; "));
    Ok(())
}

fn as_json(report: &Report) -> Value {
    let mut json = report.as_sent.clone();
    json["safe_to_restart"] = report.unready_peers.is_empty().into();
    json
}

/// Draws a bar if standard error is a terminal.
pub fn wait_until_safe(
    fetch: impl Fn() -> anyhow::Result<Report>,
    obstacle: fn(&Report) -> Option<String>,
    longest: Duration,
) -> anyhow::Result<Report> {
    let style = ProgressStyle::with_template("{spinner} {bar:30} {pos}/{len} topics  {elapsed}  {msg}")?;
    let (bar, start) = (
        ProgressBar::new(0).with_style(style).with_finish(indicatif::ProgressFinish::AndClear),
        Instant::now(),
    );
    loop {
        let obstacle = match fetch() {
            Ok(report) => {
                let left = report.core.topics_to_repair as u64;
                bar.set_length(bar.length().unwrap_or(0).max(left));
                bar.set_position(bar.length().unwrap_or(0) - left);
                let Some(obstacle) = obstacle(&report) else { return Ok(report) };
                obstacle
            }
            Err(error) => format!("{error:#}"),
        };
        if start.elapsed() >= longest {
            bail!("after {} s: {obstacle}", longest.as_secs());
        }
        bar.set_message(obstacle);
        std::thread::sleep(POLL);
    }
}

/// The node only polls its federation file, and passes over one that does not load.
fn ensure_has_read(path: &Path, report: Report) -> anyhow::Result<Report> {
    let edition = FederationFile::load_signed(path).map(|file| file.charter.federation.edition());
    let is_unread = edition.is_ok_and(|edition| edition.is_ahead_of(&report.edition));
    ensure!(!is_unread, "the node has not taken up {}", path.display());
    Ok(report)
}

pub fn obstacle_to_restart(report: &Report) -> Option<String> {
    obstacle_among_peers(report, true).or_else(|| (!report.core.is_level).then(|| repair(report)))
}

/// Other relays' buckets may still be waiting for their own remedy.
pub fn obstacle_after_restart(report: &Report) -> Option<String> {
    obstacle_among_peers(report, false).or_else(|| (!report.core.is_level).then(|| repair(report)))
}

/// The same, but for a failed bucket or a full disk. New settings may be what mends those, and they take a restart.
pub fn obstacle_to_remedy(report: &Report) -> Option<String> {
    obstacle_among_peers(report, !report.core.bucket.as_ref().is_some_and(|bucket| bucket.is_failing))
}

fn obstacle_among_peers(report: &Report, do_buckets_count: bool) -> Option<String> {
    let is_excused = |name: &String| {
        let mut peers = report.peer_names.iter().zip(&report.core.peers);
        !do_buckets_count
            && peers.any(|(known, peer)| known == name && peer.is_up && peer.can_vote && peer.is_level)
    };
    (unfinished_duty(report))
        .or_else(|| (!report.unready_peers.iter().all(is_excused)).then(|| waiting_for_peers(report)))
        .or_else(|| own_obstacle(report))
}

/// Three other relays are enough to vote meanwhile, so one operator's trouble does not hold up another's change.
pub fn obstacle_to_move(report: &Report) -> Option<String> {
    let mut short: BTreeSet<&str> = BTreeSet::new();
    for name in &report.unready_peers {
        let peer = report.peer_names.iter().zip(&report.core.peers).find(|(known, _)| *known == name);
        // Relays fill up together, and could not each wait for the others to make room first.
        if !peer.is_some_and(|(_, peer)| {
            peer.is_up && peer.can_vote && (peer.is_repaired || report.is_disk_nearly_full)
        }) {
            short.extend(name.rsplit_once('-').map(|(relay, _)| relay));
        }
    }
    (unfinished_duty(report))
        .or_else(|| (RELAYS - 1 - short.len() < MAJORITY).then(|| waiting_for_peers(report)))
        .or_else(|| own_obstacle(report))
}

/// What the node has left to do after the last change of its shards.
pub fn own_obstacle(report: &Report) -> Option<String> {
    // A full node cannot catch up, and giving up shards is its remedy. Their new owner fetches the rest from the peers.
    let has_caught_up = report.core.has_records_in_reach || report.is_disk_nearly_full;
    unfinished_duty(report).or_else(|| (!has_caught_up).then(|| repair(report)))
}

/// Why the node cannot serve all its blobs from its own bucket.
pub fn bucket_obstacle(report: &Report) -> Option<String> {
    let bucket = report.core.bucket.as_ref()?;
    Some(match bucket.missing_objects {
        0 if !bucket.is_unchecked => return None,
        _ if bucket.is_failing => {
            "its bucket fails, as its log explains; mend that, or give it another".into()
        }
        0 => "comparing its bucket with its disk".into(),
        missing if missing == bucket.unobtainable_objects => format!(
            "no other relay supplies {missing} objects that its bucket lacks; copy back those that its log names"
        ),
        missing => format!("refilling its bucket, with {missing} objects known to be left"),
    })
}

fn unfinished_duty(report: &Report) -> Option<String> {
    (!report.is_voting() || !report.core.kept_shards.is_empty())
        .then(|| state(report))
        .or_else(|| moves(report))
}

pub fn moves(report: &Report) -> Option<String> {
    let left = report.core.shards_to_move;
    (left > 0).then(|| {
        format!("{left} shards have yet to move, which needs their old and new owners and three other relays")
    })
}

fn waiting_for_peers(report: &Report) -> String {
    format!("waiting for {}", report.unready_peers.join(", "))
}

fn state(report: &Report) -> String {
    let does_bucket_fail = report.core.bucket.as_ref().is_some_and(|bucket| bucket.is_failing);
    match (report.core.kept_shards.ranges(), report.is_draining, report.core.can_vote) {
        _ if report.is_spare => "a spare, which its map does not list yet".into(),
        ([], true, _) => "stopping".into(),
        _ if report.core.is_disk_stuck => {
            format!("cannot vote: its disk has finished no sync for {} s", report.core.sync_wait.as_secs())
        }
        _ if report.is_flush_stuck() => format!(
            "its store has finished no flush for {} s, and takes records only while memory lasts",
            report.flush_wait.as_secs()
        ),
        (_, false, false) => "cannot vote until three other relays have answered".into(),
        ([], false, true) if report.lacks_majority => {
            "not ready: in touch with too few relays that vote".into()
        }
        ([], false, true) if report.is_disk_nearly_full => "not ready: its disk is nearly full".into(),
        ([], false, true) if report.core.is_slow => {
            format!(
                "slow: work waits {} ms, so devices are sent to other relays",
                report.core.wait.as_millis()
            )
        }
        ([], false, true) if does_bucket_fail => "ready, but its bucket fails".into(),
        ([], false, true) if report.core.bucket.as_ref().is_some_and(|bucket| bucket.keeps_versions) => {
            "ready, but its bucket keeps versions of erased attachments".into()
        }
        ([], false, true) if report.core.is_disk_slow => {
            "ready, but its disk takes over a second to sync".into()
        }
        ([], false, true) => "ready".into(),
        _ if does_bucket_fail => format!(
            "keeping shards [{}], and its bucket fails; if their new owner cannot finish, mend that or write this node off",
            report.core.kept_shards
        ),
        _ => format!("keeping shards [{}] until their new owner has them", report.core.kept_shards),
    }
}

fn repair(report: &Report) -> String {
    let core = &report.core;
    let left = if core.is_level {
        "done".into()
    } else if report.is_disk_nearly_full {
        "cannot catch up while its disk is nearly full".into()
    } else if let Some(obstacle) = bucket_obstacle(report).filter(|_| core.has_records_in_reach) {
        obstacle
    } else {
        format!("{} topics known to be left", core.topics_to_repair)
    };
    format!("{left}, {} records fetched", core.records_repaired)
}

fn features(report: &Report) -> String {
    let on = report.edition.features;
    let off = Features::of_federation().shared_with(report.release.features).without(on);
    if off.is_empty() { format!("on: {on}") } else { format!("on: {on}; still off: {off}") }
}

fn devices(report: &Report) -> String {
    let releases =
        report.core.device_releases.iter().map(|(release, count)| format!("; {count} of {release}"));
    format!("{}{}", report.core.sessions, releases.collect::<String>())
}

fn print_nodes(answers: &[Answer<Report>]) -> anyhow::Result<()> {
    let width = answers.iter().map(|answer| answer.name.len()).max().unwrap_or(0);
    let row = |[name, shards, map, devices, stored, free, release, state]: [&str; 8]| {
        format!(
            "{name:width$}  {shards:>6} {map:>5} {devices:>8} {stored:>11} {free:>11}  {release:8} {state}"
        )
    };
    output::line(row(["node", "shards", "map", "devices", "stored", "free", "release", "state"]))?;
    output::lines(answers.iter().map(|Answer { node, name, outcome }| {
        let shards = node.shards.len().to_string();
        let report = match outcome {
            Ok(report) => report,
            Err(error) => return row([name, &shards, "-", "-", "-", "-", "-", &format!("{error:#}")]),
        };
        let state = state(report);
        let obstacle = obstacle_to_restart(report).filter(|obstacle| *obstacle != state);
        row([
            name,
            &shards,
            &report.edition.map_versions[report.id.relay.index()].to_string(),
            &report.core.sessions.to_string(),
            &HumanBytes(report.stored_bytes).to_string(),
            &HumanBytes(report.disk_free_bytes).to_string(),
            &report.release.to_string(),
            &obstacle.map_or(state.clone(), |obstacle| format!("{state}; {obstacle}")),
        ])
    }))
}

fn print_node(report: &Report) -> anyhow::Result<()> {
    let full = if report.is_disk_nearly_full { ", below the reserve: refusing edits" } else { "" };
    let (stored, free) = (HumanBytes(report.stored_bytes), HumanBytes(report.disk_free_bytes));
    let safe = match &report.unready_peers[..] {
        [] => "yes".into(),
        peers => format!("no, wait for {}", peers.join(", ")),
    };
    let rows = [
        ("node", format!("{}, shards {:?}", report.name, report.shards)),
        ("release", report.release.to_string()),
        ("state", state(report)),
        (
            "running",
            format!("for {}, pid {}, boot {}", HumanDuration(report.uptime), report.pid, report.boot),
        ),
        (
            "federation",
            format!("generation {}, maps {:?}", report.edition.generation, report.edition.map_versions),
        ),
        ("features", features(report)),
        ("devices", devices(report)),
        ("disk", format!("{stored} stored, {free} free{full}")),
        ("repair", repair(report)),
        ("moves", moves(report).unwrap_or("none planned".into())),
        ("safe to restart", safe),
    ];
    output::lines(rows.map(|(label, value)| format!("{label:17}{value}")))
}

fn print_peers(report: &Report) -> anyhow::Result<()> {
    let width = report.peer_names.iter().map(String::len).fold(15, usize::max);
    let time = |time: Option<Duration>| time.map_or("-".into(), |time| format!("{} ms", time.as_millis()));
    output::line(format!(
        "\n{:width$}  {:10} {:>10} {:>10} {:>8}  release",
        "peer", "state", "round trip", "lag", "loss"
    ))?;
    for (name, peer) in report.peer_names.iter().zip(&report.core.peers) {
        let state = match (peer.is_up, peer.can_vote, peer.is_level) {
            (false, ..) => "down",
            (true, false, _) => "no vote",
            (true, true, false) => "repairing",
            (true, true, true) if peer.lacks_blobs => "bad bucket",
            (true, true, true) => "up",
        };
        let trunk = report.trunks.iter().find(|trunk| trunk.node == peer.node);
        let loss = trunk.map(|trunk| 100.0 * trunk.lost_packets as f64 / trunk.sent_packets as f64);
        let (round_trip, lag) = (time(trunk.map(|trunk| trunk.round_trip)), time(peer.lag));
        let loss = loss.map_or("-".into(), |percent| format!("{percent:.2}%"));
        let release = peer.release.map_or("-".into(), |release| release.to_string());
        output::line(format!("{name:width$}  {state:10} {round_trip:>10} {lag:>10} {loss:>8}  {release}"))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tessellate_wire::charter::Edition;

    use super::*;

    #[test]
    fn others_failed_buckets_hold_up_only_a_node_whose_own_still_serves() {
        let report = |is_failing: bool| -> Report {
            let peer = |relay: u8| {
                json!({ "node": { "relay": relay, "number": 0 }, "is_up": true, "can_vote": true,
                    "is_repaired": true, "is_level": true, "lacks_blobs": true })
            };
            let core = json!({ "can_vote": true, "is_level": true, "has_records_in_reach": true,
                "peers": [peer(1), peer(2)], "bucket": { "is_failing": is_failing } });
            let names = ["oslo-0", "lagos-0"];
            let report = json!({ "name": "tokyo-0", "id": { "relay": 0, "number": 0 }, "core": core,
                "peer_names": names, "unready_peers": names, "pid": 1, "shards": "0..4096", "boot": "current",
                "edition": Edition::default(), "uptime": Duration::ZERO, "busy": Duration::ZERO, "turns": 0,
                "is_draining": false, "stored_bytes": 0, "disk_free_bytes": 0, "is_disk_nearly_full": false,
                "trunks": [] });
            serde_json::from_value(report).unwrap()
        };
        assert_eq!([obstacle_to_remedy(&report(true)), obstacle_after_restart(&report(false))], [None, None]);
        assert!(obstacle_to_remedy(&report(false)).is_some());
    }
}
