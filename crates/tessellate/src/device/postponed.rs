//! Edits that were asked for while no relay could say whether the device is in the group.
//!
//! They are kept as requests and not as Yjs updates, so that each is made on the board as a member reads it.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tessellate_node::files;
use tessellate_sdk::GroupId;

use super::board::Edit;

const FILE: &str = "postponed.json";

/// Use it only while the home's storage is open, which makes commands take turns.
pub struct Postponed {
    path: PathBuf,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    group: GroupId,
    edit: Edit,
}

impl Postponed {
    pub fn in_home(home: &Path) -> Postponed {
        Postponed { path: home.join(FILE) }
    }

    pub fn groups(&self) -> anyhow::Result<Vec<GroupId>> {
        Ok(self.load()?.into_iter().map(|entry| entry.group).collect())
    }

    /// Oldest first.
    pub fn edits(&self, group: GroupId) -> anyhow::Result<Vec<Edit>> {
        Ok(self.load()?.into_iter().filter(|entry| entry.group == group).map(|entry| entry.edit).collect())
    }

    pub fn push(&self, group: GroupId, edit: Edit) -> anyhow::Result<()> {
        self.store(self.load()?.into_iter().chain([Entry { group, edit }]).collect())
    }

    pub fn forget(&self, group: GroupId) -> anyhow::Result<()> {
        self.store(self.load()?.into_iter().filter(|entry| entry.group != group).collect())
    }

    fn load(&self) -> anyhow::Result<Vec<Entry>> {
        let entries = match std::fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        entries.with_context(|| format!("cannot read {}", self.path.display()))
    }

    fn store(&self, entries: Vec<Entry>) -> anyhow::Result<()> {
        if entries.is_empty() {
            return files::remove(&self.path);
        }
        files::replace_private(&self.path, &serde_json::to_vec(&entries)?)
    }
}
