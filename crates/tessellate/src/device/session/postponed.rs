//! Edits that were asked for while no relay could say whether the device is in the group.
//!
//! They are kept as requests and not as Yjs updates, so that each is made on the board as a member reads it.
//! A backup of the home holds them too, so the board itself records which have been made. For a backup that
//! can no longer read the board, each is also followed by a marker.
//! An edit that is saved waits here too while a former writer's may yet beat it, and is made again only if one has.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tessellate_node::files;
use tessellate_sdk::yrs::{Map, ReadTxn, TransactionMut, WriteTxn};
use tessellate_sdk::{Board, BoardId, Connectivity, Contest, DeviceId, Error, GroupId, KeyOutcome};
use tessellate_wire::{Hash, StreamId};
use tokio::time::Instant;

use super::{Session, outcome_of};
use crate::device::board::Edit;
use crate::output;

const FILE: &str = "postponed.json";
/// The board's map of the ids of requests that have been made, or replaced by one that has.
const MADE: &str = "tessellate/postponed";

/// Use it only while the home's storage is open, which makes commands take turns.
pub struct Postponed {
    path: PathBuf,
    /// `None` if its store does not open.
    device: Option<DeviceId>,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    #[serde(rename = "group")]
    board_id: BoardId,
    edit: Edit,
    /// Those of the requests that it has replaced, and last its own.
    #[serde(default)]
    ids: Vec<String>,
    /// If the edit has been made once.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    contest: Option<Contest>,
}

impl Entry {
    fn is_due(&self, board: &Board) -> Result<bool, Error> {
        let has_lost = |contest| board.has_lost(self.edit.map_key(), contest);
        Ok(!board.read(|document| self.is_made(document))?
            && self.contest.as_ref().map_or(Ok(true), has_lost)?)
    }

    fn is_made(&self, document: &impl ReadTxn) -> bool {
        self.ids.last().zip(document.get_map(MADE)).is_some_and(|(id, made)| made.contains_key(document, id))
    }

    fn mark_as_made(&self, change: &mut TransactionMut) {
        let made = change.get_or_insert_map(MADE);
        self.ids.iter().for_each(|id| _ = made.insert(change, id.as_str(), true));
    }

    /// Markers wait until the edit is saved, so with few relays they would hold up later edits.
    fn send_markers(&self, board: &Board) -> Result<(), Error> {
        let is_synced = board.status()?.is_synced;
        self.markers().filter(|_| is_synced).try_for_each(|marker| board.mark_edits(marker))
    }

    /// One for each of its ids.
    fn markers(&self) -> impl DoubleEndedIterator<Item = StreamId> {
        let hashes = self.ids.iter().map(|id| Hash::of("tessellate postponed marker", id));
        hashes.map(|hash| StreamId(std::array::from_fn(|index| hash.0[index])))
    }
}

impl Postponed {
    pub fn in_home(home: &Path, device: Option<DeviceId>) -> Postponed {
        Postponed { path: home.join(FILE), device }
    }

    pub fn boards(&self) -> anyhow::Result<Vec<BoardId>> {
        Ok(self.load()?.into_iter().map(|entry| entry.board_id).collect())
    }

    /// Those that have yet to be made, oldest first.
    pub fn edits(&self, board_id: BoardId) -> anyhow::Result<Vec<Edit>> {
        let unmade = self.entries(board_id)?.into_iter().filter(|entry| entry.contest.is_none());
        Ok(unmade.map(|entry| entry.edit).collect())
    }

    /// It replaces any earlier request for its key.
    pub fn push(&self, board_id: BoardId, edit: Edit, contest: Option<Contest>) -> anyhow::Result<()> {
        let mut entries = self.load()?;
        let replaced =
            entries.extract_if(.., |entry| (entry.board_id, entry.edit.key()) == (board_id, edit.key()));
        let ids =
            replaced.flat_map(|entry| entry.ids).chain([format!("{:016x}", rand::random::<u64>())]).collect();
        self.store(entries.into_iter().chain([Entry { board_id, edit, ids, contest }]).collect())
    }

    /// The edit has been made directly, and takes the place of any request for its key.
    pub fn give_way_to(&self, board: &Board, edit: &Edit) -> anyhow::Result<()> {
        let board_id = board.id();
        for entry in self.entries(board_id)?.iter().filter(|entry| entry.edit.key() == edit.key()) {
            board.edit(|change| entry.mark_as_made(change))?;
            entry.send_markers(board)?;
        }
        self.forget(board_id, &[edit.key()])
    }

    fn entries(&self, board_id: BoardId) -> anyhow::Result<Vec<Entry>> {
        Ok(self.load()?.into_iter().filter(|entry| entry.board_id == board_id).collect())
    }

    fn forget(&self, board_id: BoardId, keys: &[&str]) -> anyhow::Result<()> {
        let is_named = |entry: &Entry| entry.board_id == board_id && keys.contains(&entry.edit.key());
        let (named, others): (Vec<_>, _) = self.load()?.into_iter().partition(is_named);
        if named.is_empty() { Ok(()) } else { self.store(others) }
    }

    fn load(&self) -> anyhow::Result<Vec<Entry>> {
        let entries = match std::fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            read => read.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
        };
        let mut entries: Vec<Entry> =
            entries.with_context(|| format!("cannot read {}", self.path.display()))?;
        // Earlier releases gave no ids, and every copy of the home must come to the same one.
        for entry in entries.iter_mut().filter(|entry| entry.ids.is_empty()) {
            let hash = Hash::of("tessellate postponed edit", &(self.device, &entry.edit));
            entry.ids.push(hash.to_string());
        }
        Ok(entries)
    }

    fn store(&self, entries: Vec<Entry>) -> anyhow::Result<()> {
        if entries.is_empty() {
            return files::remove(&self.path);
        }
        files::replace_private(&self.path, &serde_json::to_vec(&entries)?)
    }
}

impl Session {
    /// Moves the board's postponed edits to the outbox, or keeps them as refused if the device may not write.
    /// Returns whether it could. Without a majority, a deletion of a key that the device has not seen stays postponed,
    /// and so does an edit of a key that is contested.
    pub(super) async fn send_postponed(
        &self,
        board_id: BoardId,
        needs_majority: bool,
    ) -> anyhow::Result<bool> {
        let mut entries = self.postponed.entries(board_id)?;
        if entries.is_empty() {
            return Ok(true);
        }
        let board = self.client.open_board(board_id)?;
        let is_unmade_set = |entry: &Entry| matches!(entry.edit, Edit::Set { .. }) && entry.contest.is_none();
        let made = async {
            // A relay is also cut off for a moment as the others return, and may lack what they hold.
            let sync_by = match entries.iter().any(is_unmade_set) {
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
                for entry in std::mem::take(&mut entries) {
                    if self.needs_no_majority(&board, &entry).await? {
                        entries.push(entry);
                    }
                }
            }
            let due = due(&board, &entries)?;
            board.edit(|change| {
                for entry in &due {
                    entry.edit.apply(change);
                    entry.mark_as_made(change);
                }
            })?;
            due.iter().try_for_each(|entry| entry.send_markers(&board))?;
            anyhow::Ok(true)
        };
        let is_done = match made.await {
            Ok(is_done) => is_done,
            Err(error) => match error.downcast_ref() {
                Some(cause @ (Error::NotMember | Error::ReadOnly | Error::TurnedDown(_))) => {
                    self.refuse_postponed(&board, &entries, cause).await?;
                    true
                }
                _ => return Err(error),
            },
        };
        if is_done {
            // Until then the file is the only copy that would outlast a crash.
            self.client.stored().await?;
            self.postponed
                .forget(board_id, &entries.iter().map(|entry| entry.edit.key()).collect::<Vec<_>>())?;
        }
        Ok(is_done)
    }

    /// Spares those that a copy of the device has made.
    async fn refuse_postponed(&self, board: &Board, entries: &[Entry], cause: &Error) -> anyhow::Result<()> {
        let mut due = due(board, entries)?;
        let own_marker = |entry: &&Entry| entry.markers().next_back();
        let markers: Vec<StreamId> = due.iter().filter_map(own_marker).collect();
        if *cause == Error::NotMember
            && !markers.is_empty()
            && self.client.connectivity()? != Connectivity::Offline
            && let Ok(Some(made)) = self.wait_until(self.halfway(), board.find_markers(&markers)).await
        {
            due.retain(|entry| own_marker(entry).is_none_or(|marker| !made.contains(&marker)));
        }
        if !due.is_empty() {
            output::note(format!("note: an earlier edit was refused: {cause}"));
            board.keep_put_off(|change| due.iter().for_each(|entry| entry.edit.apply(change)))?;
        }
        Ok(())
    }

    pub async fn confirm_postponed_in(&self, group: GroupId) -> anyhow::Result<()> {
        for board_id in self.postponed.boards()?.into_iter().filter(|id| id.group == group) {
            self.confirm_postponed(board_id).await?;
        }
        Ok(())
    }

    pub(super) async fn confirm_postponed(&self, board_id: BoardId) -> anyhow::Result<()> {
        if self.send_postponed(board_id, true).await? { Ok(()) } else { Err(self.not_confirmed()?.into()) }
    }

    async fn needs_no_majority(
        &self,
        board: &Board,
        Entry { edit, contest, .. }: &Entry,
    ) -> anyhow::Result<bool> {
        Ok(contest.is_none()
            && (matches!(edit, Edit::Set { .. }) || !edit.is_shown(board)?)
            && self.wait_until(self.halfway(), outcome_of(board, edit, &[])).await?
                == Some(KeyOutcome::Stands))
    }
}

fn due<'a>(board: &Board, entries: &'a [Entry]) -> Result<Vec<&'a Entry>, Error> {
    entries
        .iter()
        .filter_map(|entry| entry.is_due(board).map(|is_due| is_due.then_some(entry)).transpose())
        .collect()
}
