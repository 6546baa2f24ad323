//! The workload file.

mod habits;
mod links;
mod teams;
mod timeline;

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tessellate_node::config::Tuning;
use tessellate_relay::Limits;

use crate::processors::Shares;

pub use habits::Habits;
pub use links::Links;
pub use teams::{EditMix, TeamClass};
pub use timeline::{Action, Fault, FaultKind, Phase, Region, Timeline};

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    #[serde(default = "one")]
    pub nodes_per_relay: usize,
    /// So many of those own all shards and take no devices. If not given, every node does both.
    pub owners_per_relay: Option<usize>,
    /// Whether each operator divides the shards among its nodes in its own way.
    #[serde(default)]
    pub maps_differ: bool,
    /// Load processes in a local run.
    #[serde(default = "one")]
    pub workers: usize,
    /// How long after the last phase everything must have arrived.
    #[serde(default = "default_drain_s")]
    pub drain_s: f64,
    /// The run is void if more than 1% of edits are made later than this after they were due.
    #[serde(default = "default_max_lag_ms")]
    pub max_lag_ms: f64,
    /// For a local run.
    pub processors: Option<Shares>,
    #[serde(default)]
    pub links: Links,
    /// Goes into every `node.toml`.
    #[serde(default)]
    pub limits: Limits,
    #[serde(default)]
    pub tuning: Tuning,
    /// In place of the nodes' default.
    pub cache_mib: Option<u64>,
    /// What each owner's store holds of made-up groups when the run begins.
    #[serde(default)]
    pub ballast_mib: u64,
    #[serde(default)]
    pub devices: DeviceSettings,
    pub teams: Vec<TeamClass>,
    pub phases: Vec<Phase>,
}

/// Passed on to every device's SDK.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DeviceSettings {
    pub watch_closed_boards: bool,
    pub snapshots: bool,
    /// Whether edits may share a record, as they do for users. If not, a throttled writer cannot make the load lighter.
    pub merge_edits: bool,
    /// In place of the devices' default.
    pub gesture_span_ms: Option<u64>,
}

#[derive(Debug, Clone, clap::Args)]
pub struct WorkloadArguments {
    pub workload: PathBuf,
    #[command(flatten)]
    pub overrides: Overrides,
}

/// Changes to a workload from the command line. Every process of a run must be given the same.
#[derive(Debug, Clone, Serialize, Deserialize, clap::Args)]
pub struct Overrides {
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Multiplies the number of teams and their rates.
    #[arg(long, default_value_t = 1.0)]
    pub scale: f64,
    /// Multiplies the length of every phase and the time of every event.
    #[arg(long, default_value_t = 1.0)]
    pub time_scale: f64,
    /// Replaces the workload's `nodes_per_relay`.
    #[arg(long)]
    pub nodes: Option<usize>,
    /// Replaces the workload's `owners_per_relay`.
    #[arg(long)]
    pub owners: Option<usize>,
    /// Pauses the nodes that the workload kills, so that they go silent with their sockets open.
    #[arg(long)]
    pub pause_for_kill: bool,
}

impl WorkloadArguments {
    pub fn load(&self) -> Result<Workload> {
        let read = || Workload::parse(&std::fs::read_to_string(&self.workload)?, &self.overrides);
        read().with_context(|| format!("in the workload {}", self.workload.display()))
    }
}

impl Workload {
    pub fn parse(text: &str, overrides: &Overrides) -> Result<Workload> {
        ensure!(overrides.scale > 0.0 && overrides.time_scale > 0.0, "a scale must be above zero");
        let mut workload: Workload = toml::from_str(text)?;
        workload.nodes_per_relay = overrides.nodes.unwrap_or(workload.nodes_per_relay);
        workload.owners_per_relay = overrides.owners.or(workload.owners_per_relay);
        workload.teams.iter_mut().for_each(|class| class.scale(overrides.scale));
        workload.phases.iter_mut().for_each(|phase| phase.scale(overrides.time_scale));
        for fault in workload.phases.iter_mut().flat_map(|phase| &mut phase.faults) {
            if overrides.pause_for_kill && fault.kind == FaultKind::Kill {
                fault.kind = FaultKind::Pause;
            }
        }
        workload.validate()?;
        Ok(workload)
    }

    /// Whether hundreds of these teams' devices will want a processor at once, while their waits are measured.
    pub fn has_burst(&self, class: usize) -> bool {
        let mut events = self.phases.iter().flat_map(|phase| &phase.events);
        events.any(|event| {
            matches!(event.action, Action::Burst { .. }) && event.teams == self.teams[class].name
        })
    }

    pub fn timeline(&self) -> Timeline {
        Timeline::new(&self.phases, self.drain_s)
    }

    fn validate(&self) -> Result<()> {
        ensure!(self.nodes_per_relay > 0 && self.workers > 0, "a run needs nodes and workers");
        let has_both = self.owners_per_relay.is_none_or(|owners| (1..self.nodes_per_relay).contains(&owners));
        ensure!(has_both, "a relay needs at least one owner and one gateway");
        ensure!(self.phases.iter().any(|phase| phase.measured), "no phase is measured");
        let seconds: f64 = self.phases.iter().map(|phase| phase.seconds).sum();
        ensure!(self.drain_s >= 0.0 && seconds + 5.0 * self.drain_s <= 3600.0, "a run lasts an hour at most");
        self.links.validate()?;
        for class in &self.teams {
            class.validate(&self.phases).with_context(|| format!("in the teams `{}`", class.name))?;
        }
        for phase in &self.phases {
            phase.validate(self).with_context(|| format!("in the phase `{}`", phase.name))?;
        }
        Ok(())
    }
}

impl Default for DeviceSettings {
    fn default() -> DeviceSettings {
        DeviceSettings {
            watch_closed_boards: true,
            snapshots: true,
            merge_edits: false,
            gesture_span_ms: None,
        }
    }
}

#[cfg(test)]
impl Default for Overrides {
    fn default() -> Overrides {
        Overrides { seed: 1, scale: 1.0, time_scale: 1.0, nodes: None, owners: None, pause_for_kill: false }
    }
}

impl Overrides {
    pub fn to_arguments(&self) -> Vec<String> {
        let Overrides { seed, scale, time_scale, nodes, owners, pause_for_kill } = self;
        let always =
            [format!("--seed={seed}"), format!("--scale={scale}"), format!("--time-scale={time_scale}")];
        let given = [
            nodes.map(|nodes| format!("--nodes={nodes}")),
            owners.map(|owners| format!("--owners={owners}")),
            pause_for_kill.then(|| "--pause-for-kill".to_owned()),
        ];
        always.into_iter().chain(given.into_iter().flatten()).collect()
    }
}

fn one<T: From<u8>>() -> T {
    1.into()
}

fn default_drain_s() -> f64 {
    30.0
}

fn default_max_lag_ms() -> f64 {
    50.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_committed_workload_is_valid_and_measures_a_minute() {
        let root = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
        let files = [root.clone(), root.join("full")].into_iter().flat_map(|dir| dir.read_dir().unwrap());
        let is_workload = |path: &std::path::PathBuf| path.extension().is_some_and(|ending| ending == "toml");
        let files: Vec<_> = files.map(|entry| entry.unwrap().path()).filter(is_workload).collect();
        assert!(!files.is_empty());
        for path in files {
            let workload =
                WorkloadArguments { workload: path.clone(), overrides: Overrides::default() }.load().unwrap();
            let measured = workload.phases.iter().filter(|phase| phase.measured);
            assert!(measured.map(|phase| phase.seconds).sum::<f64>() >= 60.0, "{path:?}");
        }
    }

    #[test]
    fn a_mistake_is_named() {
        let error = |text: &str| format!("{:#}", Workload::parse(text, &Overrides::default()).unwrap_err());
        let phase = "[[phases]]\nname = 'a'\nseconds = 5\n";
        assert!(error(&format!("teams = []\nworkres = 2\n{phase}")).contains("line 2"));
        let unknown = format!("teams = []\n{phase}events = [{{ at_s = 1, do = 'leave', teams = 'x' }}]");
        assert!(error(&unknown).contains("no teams are named `x`"));
    }
}
