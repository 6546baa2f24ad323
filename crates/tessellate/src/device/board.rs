//! Reading and editing the map called `board` in a group's document.

use std::path::PathBuf;

use clap::Subcommand;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tessellate_sdk::yrs::types::ToJson;
use tessellate_sdk::yrs::{Map, ReadTxn, TransactionMut, WriteTxn};
use tessellate_sdk::{Board, Error, Event, GroupId, MembershipEvent};

use super::output::{self, Format};
use super::session::{Session, drain};
use super::transfer;

const MAP: &str = "board";

#[derive(Subcommand)]
pub enum Command {
    /// Set a key in the board's map, and wait until that is saved
    Set {
        group: GroupId,
        #[arg(allow_hyphen_values = true)]
        key: String,
        #[arg(allow_hyphen_values = true)]
        value: String,
    },
    /// Delete a key from the board's map, and wait until that is saved
    Unset {
        group: GroupId,
        #[arg(allow_hyphen_values = true)]
        key: String,
    },
    /// Sync, then print the map
    Show {
        group: GroupId,
        #[command(flatten)]
        format: Format,
    },
    /// Print the map as a line of JSON whenever it changes, until interrupted
    Watch { group: GroupId },
    /// Print this device's copy of the map as JSON, refused edits included. Works after a removal
    Export {
        group: GroupId,
        /// Sync first, and give the whole document as one Yjs update
        #[arg(long)]
        yjs: bool,
        /// Where to write the update [default: standard output]
        #[arg(long, value_name = "FILE", requires = "yjs")]
        output: Option<PathBuf>,
    },
    /// Merge a Yjs update into the document, and wait until that is saved
    Import(transfer::Import),
    /// Erase this device's refused edits and attachments
    Discard { group: GroupId },
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Edit {
    Set { key: String, value: String },
    Unset { key: String },
}

impl Edit {
    pub fn apply(self, transaction: &mut TransactionMut) {
        let map = transaction.get_or_insert_map(MAP);
        match self {
            Edit::Set { key, value } => _ = map.insert(transaction, key, value),
            Edit::Unset { key } => _ = map.remove(transaction, &key),
        }
    }
}

impl Command {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Command::Set { group, key, value } => edit(session, group, Edit::Set { key, value }).await,
            Command::Unset { group, key } => edit(session, group, Edit::Unset { key }).await,
            Command::Show { group, format } => session.report(group, |board| show(board, format)).await,
            Command::Watch { group } => watch(session, group).await,
            Command::Export { group, yjs: false, .. } => export(&session.client.group(group).open_board()?),
            Command::Export { group, output, .. } => {
                transfer::export(session, group, output.as_deref()).await
            }
            Command::Import(import) => import.run(session).await,
            Command::Discard { group } => Ok(session.client.group(group).discard_refused()?),
        }
    }
}

/// Makes one edit, and waits until it and all earlier ones are saved.
pub async fn save(
    session: &Session,
    board: &Board,
    change: impl FnOnce(&mut TransactionMut),
) -> anyhow::Result<()> {
    if let Some(edit) = board.edit(change)? {
        session.confirm(board.saved(edit)).await?;
    }
    session.confirm(drain(board.group())).await
}

/// The entries of one of the document's maps.
pub fn entries(document: &impl ReadTxn, map: &str) -> serde_json::Result<serde_json::Map<String, Value>> {
    let Some(map) = document.get_map(map) else { return Ok(serde_json::Map::new()) };
    map.iter(document)
        .map(|(key, value)| Ok((key.into(), serde_json::to_value(value.to_json(document))?)))
        .collect()
}

async fn edit(session: &Session, group: GroupId, edit: Edit) -> anyhow::Result<()> {
    match session.read_board(group).await? {
        Some(board) => save(session, &board, |transaction| edit.apply(transaction)).await,
        None => {
            session.postponed.push(group, edit)?;
            Err(session.not_confirmed()?.into())
        }
    }
}

fn show(board: &Board, format: Format) -> anyhow::Result<()> {
    let entries = board.read(|document| entries(document, MAP))??;
    if format.json {
        return output::line(Value::Object(entries));
    }
    output::lines(entries.iter().map(|(key, value)| output::printable(key) + "\t" + &output::cell(value)))
}

async fn watch(session: &Session, group: GroupId) -> anyhow::Result<()> {
    let mut events = session.client.events();
    let board = session.prepare_to_read(group).await?;
    let mut shown = None;
    loop {
        let current = Value::Object(board.read(|document| entries(document, MAP))??);
        if shown.as_ref() != Some(&current) {
            output::line(shown.insert(current))?;
        }
        let next = tokio::select! {
            event = events.recv() => event.ok(),
            interrupted = tokio::signal::ctrl_c() => return Ok(interrupted?),
        };
        // One line covers all the events that have piled up.
        for event in next.into_iter().chain(std::iter::from_fn(|| events.try_recv().ok())) {
            if matches!(event, Event::Membership(MembershipEvent::Removed { group: left, .. }) if left == group)
            {
                return Err(Error::NotMember.into());
            }
        }
    }
}

fn export(board: &Board) -> anyhow::Result<()> {
    output::line(Value::Object(board.read_with_refused(|document| entries(document, MAP))??))
}
