//! `tessellate operator vouch`: the way back for shards whose votes too many relays have disowned.

use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use tessellate_node::{NodeFile, files};
use tessellate_wire::ids::SHARDS;

use crate::output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's node.toml
    #[arg(long)]
    config: PathBuf,
    /// As `status` prints them. The disk must be the last that voted for them at your relay, and no restored copy
    #[arg(long, value_name = "FROM..TO", value_parser = parse_shards)]
    shards: Range<u16>,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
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

fn parse_shards(text: &str) -> anyhow::Result<Range<u16>> {
    let (from, to) = text.split_once("..").context("write it as in 0..2048")?;
    let shards = from.parse()?..to.parse()?;
    ensure!(!shards.is_empty() && shards.end <= SHARDS, "it must be a part of 0..{SHARDS}");
    Ok(shards)
}
