//! Edits that were asked for while no relay could say whether the device is in the group, or what there is to delete.
//!
//! They are kept as requests and not as Yjs updates, so that each is made on the board as a member reads it.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tessellate_node::files;
use tessellate_sdk::yrs::TransactionMut;
use tessellate_sdk::{Error, GroupId};

use super::Session;
use crate::device::board::Edit;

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

    fn forget(&self, group: GroupId) -> anyhow::Result<()> {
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

impl Session {
    /// Moves the group's postponed edits to the outbox, or keeps them as refused if the device may not write. Returns
    /// whether none is left.
    pub(super) async fn send_postponed(&self, group: GroupId) -> anyhow::Result<bool> {
        let edits = self.postponed.edits(group)?;
        if edits.is_empty() {
            return Ok(true);
        }
        let board = self.client.group(group).open_board()?;
        let apply = |change: &mut TransactionMut| edits.iter().for_each(|edit| edit.apply(change));
        let made = async {
            if self.wait_until(self.deadline, self.read(&board)).await?.is_none() {
                return Ok(false);
            }
            board.edit(apply)?;
            anyhow::Ok(true)
        };
        let is_done = made.await.or_else(|error| match error.downcast_ref() {
            Some(cause @ (Error::NotMember | Error::ReadOnly)) => {
                eprintln!("note: an earlier edit was refused: {cause}");
                board.keep_as_refused(apply)?;
                Ok(true)
            }
            _ => Err(error),
        })?;
        if is_done {
            // Until then the file is the only copy that would outlast a crash.
            self.client.stored().await?;
            self.postponed.forget(group)?;
        }
        Ok(is_done)
    }

    pub(super) async fn confirm_postponed(&self, group: GroupId) -> anyhow::Result<()> {
        if self.send_postponed(group).await? { Ok(()) } else { Err(self.not_confirmed()?.into()) }
    }
}
