//! `tessellate operator vouch`: the way back for shards whose votes too many relays have disowned.

use std::path::PathBuf;

use anyhow::ensure;
use tessellate_node::{NodeFile, files};
use tessellate_wire::Shards;

use crate::output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's node.toml
    #[arg(long)]
    config: PathBuf,
    /// As `status` prints them. The disk must be the last that voted for them at your relay, and no restored copy
    #[arg(long, value_name = "FROM..TO,...")]
    shards: Shards,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        ensure!(!self.shards.is_empty(), "that names no shard");
        let dir = files::folder_of(&self.config);
        let data = dir.join(NodeFile::load(&self.config)?.disk.data);
        ensure!(data.join("store").exists(), "{} has no store to vouch for", data.display());
        files::replace(&data.join(files::VOUCHED), toml::to_string(&self.shards)?.as_bytes())?;
        files::replace(&dir.join(files::VOUCH_UNUSED), b"")?;
        output::line(format!(
            "At its next start the node will take its votes for shards {:?} as your relay's.",
            self.shards
        ))?;
        Ok(())
    }
}
