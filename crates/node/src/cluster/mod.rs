//! A whole federation in one folder, for trying things out and for tests.
//!
//! The folder holds `federation.toml`, the app maker's keys, and `nodes/NAME/` for each node.

mod layout;

use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use tessellate_trust::FederationFile;
use tessellate_wire::{Federation, NodeId};

use crate::{NodeFile, Report, files};
pub use layout::{Layout, PORTS_PER_NODE, Place, REGIONS, free_places};

pub const MAKER_KEYS: &str = "maker.keys";

/// A claim is the unused UDP twin of a node's admin port, and costs a descriptor.
const MAX_CLAIMS: usize = 256;

#[derive(Debug, Clone)]
pub struct Cluster {
    pub dir: PathBuf,
    pub federation: FederationFile,
    pub nodes: Vec<ClusterNode>,
    /// Keep other clusters off the ports of a node while it is stopped.
    _claims: Arc<Vec<UdpSocket>>,
}

#[derive(Debug, Clone)]
pub struct ClusterNode {
    pub id: NodeId,
    pub name: String,
    pub dir: PathBuf,
    /// After changing this, call [`ClusterNode::save`].
    pub config: NodeFile,
}

impl Cluster {
    /// Reads a folder that [`Layout::create`] wrote.
    pub fn open(dir: &Path) -> anyhow::Result<Cluster> {
        let federation = FederationFile::load_signed(&dir.join(files::FEDERATION))?;
        let nodes = federation.charter.federation.nodes().map(|(id, _)| {
            let name = node_name(&federation.charter.federation, id);
            let dir = dir.join("nodes").join(&name);
            let config = NodeFile::load(&dir.join(files::NODE_CONFIG));
            Ok(ClusterNode { id, config: config.with_context(|| format!("cannot open {name}"))?, name, dir })
        });
        let nodes: Vec<ClusterNode> = nodes.collect::<anyhow::Result<_>>()?;
        let local = nodes.iter().filter(|node| node.config.listen.trunks.ip().is_loopback());
        let claims = local.filter_map(|node| layout::claim(node.config.listen.admin)).take(MAX_CLAIMS);
        Ok(Cluster { dir: dir.to_owned(), _claims: Arc::new(claims.collect()), nodes, federation })
    }

    pub fn federation_path(&self) -> PathBuf {
        self.dir.join(files::FEDERATION)
    }

    /// Clears what the stopped nodes keep in memory-backed storage. Call it before deleting the folder.
    pub fn forget_proofs(&self) -> anyhow::Result<()> {
        self.nodes.iter().try_for_each(|node| self.forget_proof(node))
    }

    /// Does to a stopped node what a reboot would: it can no longer prove that its disk is current.
    pub fn forget_proof(&self, node: &ClusterNode) -> anyhow::Result<()> {
        files::remove(&self.proof_path(node))
    }

    pub fn proof_path(&self, node: &ClusterNode) -> PathBuf {
        crate::boot::proof_path(&node.config, &self.federation.charter.federation, node.id)
    }
}

impl ClusterNode {
    pub fn config_path(&self) -> PathBuf {
        self.dir.join(files::NODE_CONFIG)
    }

    pub fn data_dir(&self) -> PathBuf {
        self.dir.join(&self.config.disk.data)
    }

    pub fn save(&self) -> anyhow::Result<()> {
        self.config.save(&self.config_path())
    }

    pub fn report(&self) -> anyhow::Result<Report> {
        Report::fetch(self.config.listen.admin)
    }
}

/// As in `tokyo-0`.
pub fn node_name(federation: &Federation, id: NodeId) -> String {
    format!("{}-{}", federation.operator(id.relay).name, id.number)
}
