//! A node's folder: its configuration, its keys and the federation as it last knew it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use tessellate_trust::FederationFile;
use tessellate_wire::federation::NodeInfo;
use tessellate_wire::{Charter, NodeId, RelaySigner};

use crate::NodeFile;
use crate::cluster::node_name;
use crate::files::{self, KeyFile};
use crate::trunk::TrunkConfig;

#[derive(Clone)]
pub struct Home {
    pub dir: PathBuf,
    pub config: NodeFile,
    pub charter: Arc<Charter>,
    pub id: NodeId,
    pub signer: RelaySigner,
    /// The node's entry in its operator's map when the folder was opened.
    pub info: NodeInfo,
}

impl Home {
    pub fn open(config_path: &Path) -> anyhow::Result<Home> {
        let config = NodeFile::load(config_path)?;
        let dir = files::folder_of(config_path).to_owned();
        let (given_path, learned_path) = (dir.join(&config.federation), dir.join(files::LEARNED_FEDERATION));
        let mut charter = FederationFile::load_signed(&given_path)?.charter;
        if learned_path.exists() {
            let learned = FederationFile::load_signed(&learned_path)?.charter;
            let merged = learned.merge(&charter).with_context(|| {
                format!("{} does not follow from {}", given_path.display(), learned_path.display())
            })?;
            charter = merged.unwrap_or(learned);
        }
        let keys_path = dir.join(&config.keys);
        let signer = KeyFile::load(&keys_path)?.signer(&charter.federation).with_context(|| {
            format!("no key in {} is a relay's current key in {}", keys_path.display(), given_path.display())
        })?;
        let id = NodeId { relay: signer.relay, number: config.number };
        let info = charter.federation.node(id).cloned().with_context(|| {
            format!("{} has no node {}", given_path.display(), node_name(&charter.federation, id))
        })?;
        Ok(Home { dir, config, charter: Arc::new(charter), id, signer, info })
    }

    pub fn name(&self) -> String {
        node_name(&self.charter.federation, self.id)
    }

    pub fn trunk_config(&self) -> TrunkConfig {
        TrunkConfig {
            id: self.id,
            secret: self.signer.secret.clone(),
            charter: self.charter.clone(),
            listen: self.config.listen.trunks,
            routes: self.config.routes.clone(),
            max_packet_bytes: self.config.tuning.max_packet_bytes,
        }
    }

    /// Verifies what is new in `offered` and stores it, so that a restart never goes back to an older map.
    /// Says whether there was anything.
    pub fn learn(&mut self, offered: &Charter) -> anyhow::Result<bool> {
        let Some(charter) = self.charter.merge(offered)? else { return Ok(false) };
        let file = FederationFile { charter, token: None };
        files::replace(&self.dir.join(files::LEARNED_FEDERATION), file.to_toml().as_bytes())?;
        self.charter = Arc::new(file.charter);
        Ok(true)
    }

    /// Whether the key that the node started with has been retired.
    pub fn has_new_key(&self) -> bool {
        self.charter.federation.operator(self.id.relay).current_key() != self.signer.secret.public()
    }

    /// Whether the node is now to own other shards than it started with.
    pub fn has_new_shards(&self) -> bool {
        match self.charter.federation.node(self.id) {
            Some(now) => now.shards != self.info.shards || now.gained_at != self.info.gained_at,
            None => !self.info.shards.is_empty(),
        }
    }
}
