//! `tessellate operator status`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use indicatif::{HumanBytes, HumanDuration, ProgressBar, ProgressStyle};
use serde::Deserialize;
use tessellate_node::{Report, files};
use tessellate_trust::{FederationFile, toml_file};
use tessellate_wire::{Features, Release};

use crate::output;

const POLL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's node.toml
    #[arg(long)]
    config: PathBuf,
    #[arg(long)]
    json: bool,
    /// First wait, for at most this long, until the node and its peers can all vote and have caught up
    #[arg(long, value_name = "SECONDS")]
    wait: Option<u32>,
}

/// What is needed of a node.toml, which may have settings of another release.
#[derive(Deserialize)]
struct Whereabouts {
    federation: PathBuf,
    listen: Listen,
}

#[derive(Deserialize)]
struct Listen {
    admin: SocketAddr,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        let config: Whereabouts = toml_file::read(&self.config, toml_file::parse)?;
        let (admin, federation) =
            (config.listen.admin, files::folder_of(&self.config).join(config.federation));
        let report = match self.wait {
            Some(seconds) => wait_until_safe(
                || ensure_has_read(&federation, Report::fetch(admin)?),
                obstacle_to_restart,
                Duration::from_secs(seconds.into()),
            )?,
            None => Report::fetch(admin).context("is the node running?")?,
        };
        if self.json {
            let mut json = report.as_sent;
            json["safe_to_restart"] = report.unready_peers.is_empty().into();
            output::line(format!("{json:#}"))?;
        } else {
            print_node(&report)?;
            print_peers(&report)?;
        }
        Ok(())
    }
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

fn obstacle_to_restart(report: &Report) -> Option<String> {
    obstacle_to_move(report).or_else(|| (!report.core.is_level).then(|| repair(report)))
}

/// A full node cannot catch up, and giving up shards is its remedy. Their new owner fetches the rest from the peers.
pub fn obstacle_to_move(report: &Report) -> Option<String> {
    if !report.is_voting() || !report.core.kept_shards.is_empty() {
        Some(state(report))
    } else if !report.unready_peers.is_empty() {
        Some(format!("waiting for {}", report.unready_peers.join(", ")))
    } else {
        (!report.core.is_level && !report.is_disk_nearly_full).then(|| repair(report))
    }
}

fn state(report: &Report) -> String {
    match (&report.core.kept_shards[..], report.is_draining, report.core.can_vote) {
        ([], true, _) => "stopping".into(),
        (_, false, false) => "cannot vote until three other relays have answered".into(),
        ([], false, true) if report.lacks_majority => {
            "not ready: in touch with too few relays that vote".into()
        }
        ([], false, true) if report.is_disk_nearly_full => "not ready: its disk is nearly full".into(),
        ([], false, true) => "ready".into(),
        (kept, ..) => format!("keeping shards {kept:?} until their new owner has them"),
    }
}

fn repair(report: &Report) -> String {
    let core = &report.core;
    let left = if core.is_level {
        "done".into()
    } else if report.is_disk_nearly_full {
        "cannot catch up while its disk is nearly full".into()
    } else {
        format!("{} topics known to be left", core.topics_to_repair)
    };
    format!("{left}, {} records fetched", core.records_repaired)
}

fn release(release: Option<Release>) -> String {
    release.map_or("0.5.0 or earlier".into(), |release| release.to_string())
}

fn features(report: &Report) -> String {
    let on = report.edition.features;
    let off = Features::of_federation().shared_with(report.release.unwrap_or_default().features).without(on);
    if off.is_empty() { format!("on: {on}") } else { format!("on: {on}; still off: {off}") }
}

fn devices(report: &Report) -> String {
    let releases =
        report.core.device_releases.iter().map(|(release, count)| format!("; {count} of {release}"));
    format!("{}{}", report.core.sessions, releases.collect::<String>())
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
        ("release", release(report.release)),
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
            (true, false, _) => "recovering",
            (true, true, false) => "repairing",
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
