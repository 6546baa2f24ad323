//! All the nodes of one relay, reached from wherever its keys are.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use serde::Deserialize;
use tessellate_node::trunk::{Caller, NewerKey};
use tessellate_node::{Report, files};
use tessellate_trust::toml_file;
use tessellate_wire::federation::NodeInfo;

use super::consulting;
use super::seat::{Seat, SeatFiles};

/// Each takes a thread and two descriptors.
const CALLS_AT_ONCE: usize = 128;

#[derive(Clone, clap::Args)]
pub struct Whereabouts {
    /// A node's node.toml, which names the federation file and your keys
    #[arg(long, value_name = "NODE_TOML", required_unless_present = "federation")]
    pub config: Option<PathBuf>,
    /// The federation file, on a machine that has no node
    #[arg(long, conflicts_with = "config", requires = "keys")]
    federation: Option<PathBuf>,
    /// Your secret keys, on a machine that has no node
    #[arg(long, conflicts_with = "config", requires = "federation")]
    keys: Option<PathBuf>,
}

/// What is needed of a node.toml, which may have settings of another release.
#[derive(Deserialize)]
pub struct NodeSettings {
    pub federation: PathBuf,
    #[serde(default)]
    keys: PathBuf,
    pub listen: Listen,
    #[serde(default)]
    routes: BTreeMap<String, SocketAddr>,
}

#[derive(Deserialize)]
pub struct Listen {
    pub admin: SocketAddr,
}

pub struct Fleet {
    pub seat: Seat,
    routes: BTreeMap<String, SocketAddr>,
}

/// One node's answer, or why there is none.
pub struct Answer<T> {
    pub node: NodeInfo,
    pub name: String,
    pub outcome: anyhow::Result<T>,
}

impl NodeSettings {
    pub fn load(path: &Path) -> anyhow::Result<NodeSettings> {
        let (settings, dir): (NodeSettings, _) =
            (toml_file::read(path, toml_file::parse)?, files::folder_of(path));
        Ok(NodeSettings {
            federation: dir.join(settings.federation),
            keys: dir.join(settings.keys),
            ..settings
        })
    }
}

impl Fleet {
    pub fn open(Whereabouts { config, federation, keys }: Whereabouts) -> anyhow::Result<Fleet> {
        let Some(config) = config else {
            let (federation, keys) = federation.zip(keys).context("pass --federation and --keys")?;
            return Ok(Seat::open(SeatFiles { federation, keys })?.into());
        };
        let NodeSettings { federation, keys, routes, .. } = NodeSettings::load(&config)?;
        Ok(Fleet { seat: Seat::open_near(SeatFiles { federation, keys }, &config)?, routes })
    }

    pub fn caller(&self) -> Caller {
        let (signer, charter) = (self.seat.signer.clone(), Arc::new(self.seat.file.charter.clone()));
        Caller { signer, charter, routes: self.routes.clone() }
    }

    /// The report of each node in the newest map that any of them knows. Writes no file.
    pub fn survey(&mut self) -> Vec<Answer<Report>> {
        loop {
            let nodes = self.seat.operator().nodes.to_vec();
            let reports = self.learn_from(&nodes);
            if reports.iter().all(|it| it.outcome.as_ref().is_err_and(|error| !error.is::<NewerKey>())) {
                self.look_elsewhere();
            }
            if *self.seat.operator().nodes == nodes {
                return reports;
            }
        }
    }

    /// Every node in the file may have been replaced. The lasting name and the other relays lead to today's.
    fn look_elsewhere(&mut self) {
        let mut newest = self.seat.file.charter.clone();
        consulting::take_up_newest(&mut newest);
        if self.seat.adopt_key_of(&newest) {
            self.seat.file.charter = newest;
        }
    }

    /// Takes in any newer maps that these nodes have, and returns their reports.
    pub fn learn_from(&mut self, nodes: &[NodeInfo]) -> Vec<Answer<Report>> {
        let caller = self.caller();
        let reports = ask_each(&caller, nodes, Caller::report);
        for Answer { node, outcome, .. } in &reports {
            let charter = &mut self.seat.file.charter;
            if outcome.as_ref().is_ok_and(|report| report.edition.is_ahead_of(&charter.federation.edition()))
                && let Ok(Ok(Some(merged))) = caller.fetch_charter(node).map(|theirs| charter.merge(&theirs))
            {
                *charter = merged;
            }
        }
        reports
    }
}

impl From<Seat> for Fleet {
    fn from(seat: Seat) -> Fleet {
        Fleet { seat, routes: BTreeMap::new() }
    }
}

/// Calls the nodes side by side, so that silent ones cost one timeout together.
pub fn ask_each<T: Send>(
    caller: &Caller,
    nodes: &[NodeInfo],
    ask: impl Fn(&Caller, &NodeInfo) -> anyhow::Result<T> + Sync,
) -> Vec<Answer<T>> {
    let answer =
        |node: &NodeInfo| Answer { node: node.clone(), name: caller.name(node), outcome: ask(caller, node) };
    let call_all = |nodes: &[NodeInfo]| {
        std::thread::scope(|scope| {
            let calls: Vec<_> = nodes.iter().map(|node| scope.spawn(|| answer(node))).collect();
            calls.into_iter().map(|call| call.join().expect("a call does not panic")).collect::<Vec<_>>()
        })
    };
    nodes.chunks(CALLS_AT_ONCE).flat_map(call_all).collect()
}
