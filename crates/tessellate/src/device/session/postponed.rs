//! Edits that were asked for while no relay could say whether the device is in the group.
//!
//! They are kept as requests and not as Yjs updates, so that each is made on the board as a member reads it.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tessellate_node::files;
use tessellate_sdk::{Error, GroupId};
use tokio::time::Instant;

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

    /// It replaces any earlier request for its key.
    pub fn push(&self, group: GroupId, edit: Edit) -> anyhow::Result<()> {
        let mut entries = self.load()?;
        entries.retain(|entry| (entry.group, entry.edit.key()) != (group, edit.key()));
        self.store(entries.into_iter().chain([Entry { group, edit }]).collect())
    }

    /// Drops the requests for the keys of these edits.
    pub fn forget(&self, group: GroupId, edits: &[Edit]) -> anyhow::Result<()> {
        let is_named =
            |entry: &Entry| entry.group == group && edits.iter().any(|edit| edit.key() == entry.edit.key());
        let (named, others): (Vec<_>, _) = self.load()?.into_iter().partition(is_named);
        if named.is_empty() { Ok(()) } else { self.store(others) }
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
    /// Moves the group's postponed edits to the outbox, or keeps them as refused if the device may not write.
    /// Returns whether it could. Without a majority, a deletion of a key that the device has not seen stays postponed,
    /// and so does an edit of a key that is contested.
    pub(super) async fn send_postponed(&self, group: GroupId, needs_majority: bool) -> anyhow::Result<bool> {
        let mut edits = self.postponed.edits(group)?;
        if edits.is_empty() {
            return Ok(true);
        }
        let board = self.client.group(group).open_board()?;
        let made = async {
            // A relay is also cut off for a moment as the others return, and may lack what they hold.
            let sync_by = match edits.iter().any(|edit| matches!(edit, Edit::Set { .. })) {
                _ if needs_majority => self.deadline,
                true => self.halfway(),
                false => Instant::now(),
            };
            if self.wait_until(sync_by, board.sync()).await?.is_none()
                && (needs_majority || self.wait_until(self.deadline, self.read(&board)).await?.is_none())
            {
                return Ok(false);
            }
            if !board.status()?.is_synced {
                edits.retain(|edit| {
                    edit.is_contested(&board).is_ok_and(|is_contested| !is_contested)
                        && (matches!(edit, Edit::Set { .. })
                            || edit.is_shown(&board).is_ok_and(|is_gone| !is_gone))
                });
            }
            board.edit(|change| edits.iter().for_each(|edit| edit.apply(change)))?;
            anyhow::Ok(true)
        };
        let is_done = made.await.or_else(|error| match error.downcast_ref() {
            Some(cause @ (Error::NotMember | Error::ReadOnly)) => {
                eprintln!("note: an earlier edit was refused: {cause}");
                board.keep_as_refused(|change| edits.iter().for_each(|edit| edit.apply(change)))?;
                Ok(true)
            }
            _ => Err(error),
        })?;
        if is_done {
            // Until then the file is the only copy that would outlast a crash.
            self.client.stored().await?;
            self.postponed.forget(group, &edits)?;
        }
        Ok(is_done)
    }

    pub(super) async fn confirm_postponed(&self, group: GroupId) -> anyhow::Result<()> {
        if self.send_postponed(group, true).await? { Ok(()) } else { Err(self.not_confirmed()?.into()) }
    }
}
