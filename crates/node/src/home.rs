//! A node's folder: its configuration, its keys and the federation as it last knew it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use tessellate_trust::{FederationFile, toml_file};
use tessellate_wire::charter::Edition;
use tessellate_wire::federation::NodeInfo;
use tessellate_wire::{Charter, Features, NodeId, RelaySigner, Release, Shards};

use crate::NodeFile;
use crate::cluster::node_name;
use crate::files::{self, KeyFile};
use crate::trunk::{Caller, TrunkConfig};

#[derive(Clone)]
pub struct Home {
    pub dir: PathBuf,
    pub config: NodeFile,
    pub charter: Arc<Charter>,
    pub id: NodeId,
    pub signer: RelaySigner,
    /// The node's entry in its operator's map that its core has. `None` if that map has dropped it.
    pub info: Option<NodeInfo>,
    /// It waits for a map that lists it. Any other node without an entry has been dropped.
    pub is_spare: bool,
    /// Whether the folder has `charter`.
    is_stored: bool,
}

impl Home {
    pub fn open(config_path: &Path) -> anyhow::Result<Home> {
        let config = NodeFile::load(config_path)?;
        if let Some(rate) = config.limits.zero_rate() {
            bail!(
                "`limits.{rate}` in {} is 0, which lets nothing through; for no limit, give a large number",
                config_path.display()
            );
        }
        let dir = files::folder_of(config_path).to_owned();
        let (given_path, learned_path) = (dir.join(&config.federation), dir.join(files::LEARNED_FEDERATION));
        let mut charter = FederationFile::load_signed(&given_path)?.charter;
        // The first maps may still be corrected by assembling the federation again.
        let first =
            Edition { map_versions: [1; _], features: charter.federation.features, ..Edition::default() };
        let mut is_stored =
            !charter.federation.edition().has_news_for(&first) && charter.activations.is_empty();
        if learned_path.exists() {
            let learned = FederationFile::load_signed(&learned_path)?.charter;
            let merged = learned.merge(&charter).with_context(|| {
                format!("{} does not follow from {}", given_path.display(), learned_path.display())
            })?;
            is_stored = merged.is_none();
            charter = merged.unwrap_or(learned);
        }
        let lacking = charter.federation.features.without(Release::own().features);
        ensure!(
            lacking.is_empty(),
            "the federation has turned on features that release {} lacks ({lacking}); start a release that has them",
            Release::own()
        );
        // No node turns it on by itself, since that would stop other operators' older nodes for good.
        ensure!(
            charter.federation.features.contains(Features::required()),
            "this release needs the feature `teams`, which is off in {}. The node's data is as it was. Run release {}, \
             have all five operators turn it on (`tessellate operator propose-features teams`), and upgrade then. \
             If they have done so, give this node the newest federation file",
            given_path.display(),
            Release::OLDEST_PEER
        );
        let keys_path = dir.join(&config.keys);
        let signer = KeyFile::load(&keys_path)?.signer(&charter.federation).with_context(|| {
            format!("no key in {} is a relay's current key in {}", keys_path.display(), given_path.display())
        })?;
        let id = NodeId { relay: signer.relay, number: config.number };
        let info = charter.federation.node(id).cloned();
        let has_run = learned_path.exists() || dir.join(&config.disk.data).exists();
        let name = node_name(&charter.federation, id);
        let is_spare = info.is_none() && dir.join(files::SPARE).exists();
        ensure!(info.is_some() || is_spare || has_run, "{} has no node {name}", given_path.display());
        Ok(Home { dir, config, charter: Arc::new(charter), id, signer, info, is_spare, is_stored })
    }

    pub fn shards(&self) -> Shards {
        self.info.as_ref().map(|info| info.shards.clone()).unwrap_or_default()
    }

    pub fn is_dropped(&self) -> bool {
        self.info.is_none() && !self.is_spare
    }

    pub fn name(&self) -> String {
        node_name(&self.charter.federation, self.id)
    }

    /// It is no error, since a route may be set up before its node is added, or outlast it.
    pub fn warn_of_unknown_routes(&self) {
        let federation = &self.charter.federation;
        let names: Vec<String> = federation.nodes().map(|(id, _)| node_name(federation, id)).collect();
        for route in self.config.routes.keys().filter(|route| !names.contains(route)) {
            tracing::warn!(
                route,
                example = self.name(),
                "this route is not used, since no node has its name"
            );
        }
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

    pub fn caller(&self) -> Caller {
        Caller {
            signer: self.signer.clone(),
            charter: self.charter.clone(),
            routes: self.config.routes.clone(),
        }
    }

    /// Verifies and takes what is new in `offered`. Says whether there was anything.
    pub fn learn(&mut self, offered: &Charter) -> anyhow::Result<bool> {
        let Some(charter) = self.charter.merge(offered)? else { return Ok(false) };
        (self.charter, self.is_stored) = (Arc::new(charter), false);
        Ok(true)
    }

    pub fn is_charter_stored(&self) -> bool {
        self.is_stored
    }

    /// So that a restart does not go back to an older map.
    pub fn store_charter(&mut self) -> anyhow::Result<()> {
        let file = FederationFile { charter: (*self.charter).clone(), token: None };
        files::replace(&self.dir.join(files::LEARNED_FEDERATION), file.to_toml().as_bytes())?;
        self.is_stored = true;
        Ok(())
    }

    /// The shards that the operator has vouched for since the last start. The store's first sync uses the vouch up.
    pub fn vouched_shards(&self) -> anyhow::Result<Option<Shards>> {
        let path = self.dir.join(&self.config.disk.data).join(files::VOUCHED);
        let shards = path.exists().then(|| toml_file::read(&path, toml_file::parse)).transpose()?;
        Ok(shards.filter(|_| self.dir.join(files::VOUCH_UNUSED).exists()))
    }

    /// Whether the key that the node started with has been retired.
    pub fn has_new_key(&self) -> bool {
        self.charter.federation.operator(self.id.relay).current_key() != self.signer.secret.public()
    }

    /// Whether the node's file of keys has its relay's current one.
    pub fn can_start_again(&self) -> bool {
        let keys = KeyFile::load(&self.dir.join(&self.config.keys));
        keys.is_ok_and(|keys| keys.signer(&self.charter.federation).is_some())
    }

    /// Whether the node is now to own other shards than its core has.
    pub fn has_new_shards(&self) -> bool {
        let duty = |info: &NodeInfo| (!info.shards.is_empty()).then(|| (info.shards.clone(), info.gained_at));
        self.charter.federation.node(self.id).and_then(duty) != self.info.as_ref().and_then(duty)
    }

    /// Whether the map has dropped the node since it started, or taken it back.
    pub fn has_new_listing(&self) -> bool {
        self.charter.federation.node(self.id).is_some() != self.info.is_some()
    }
}
