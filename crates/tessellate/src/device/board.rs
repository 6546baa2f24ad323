//! Reading and editing the map called `board` in a board's document.

use std::path::PathBuf;

use clap::Subcommand;
use serde_json::Value;
use tessellate_sdk::yrs::types::ToJson;
use tessellate_sdk::yrs::{Map, ReadTxn, TransactionMut};
use tessellate_sdk::{Board, BoardId, EditId, Error, Event, Group, GroupId, MembershipEvent};

use super::keys::{edit, entries_after, key_edit, unsent_edits};
use super::salvage::Wanted;
use super::session::{Session, drain};
use super::{board_list, transfer, versions};
use crate::output::{self, Format};

pub const MAP: &str = "board";

#[derive(Subcommand)]
pub enum Command {
    /// Make a further board in a group, and print its id. A group's own id names its first board
    Create {
        group: GroupId,
        /// Only members can read it
        #[arg(long, default_value = "", allow_hyphen_values = true)]
        title: String,
    },
    /// Sync the list of a group's boards, then print it
    List {
        group: GroupId,
        #[command(flatten)]
        format: Format,
        /// List the boards in the trash, which are otherwise left out
        #[arg(long)]
        trashed: bool,
    },
    /// Put a further board in the trash
    Trash {
        #[arg(value_name = "BOARD")]
        board_id: BoardId,
    },
    /// Take a board out of the trash
    Untrash {
        #[arg(value_name = "BOARD")]
        board_id: BoardId,
    },
    /// Erase further boards of one group for good, with their attachments and versions
    Purge {
        #[arg(value_name = "BOARD", required = true)]
        board_ids: Vec<BoardId>,
    },
    /// Move a further board to a group of its own, with its attachments and versions, and print that group's id
    Detach {
        #[arg(value_name = "BOARD")]
        board_id: BoardId,
        /// Let the space's members keep access, in this role at most, and have the new group follow their changes
        #[arg(long, value_name = "ROLE")]
        inherit: Option<board_list::Inherited>,
    },
    /// Change a board's title
    Rename {
        #[arg(value_name = "BOARD")]
        board_id: BoardId,
        #[arg(allow_hyphen_values = true)]
        title: String,
    },
    /// Set a key in the board's map, and wait until that is saved
    Set {
        #[arg(value_name = "BOARD")]
        board_id: BoardId,
        #[arg(allow_hyphen_values = true)]
        key: String,
        #[arg(allow_hyphen_values = true)]
        value: String,
    },
    /// Delete a key from the board's map, and wait until that is saved
    Unset {
        #[arg(value_name = "BOARD")]
        board_id: BoardId,
        #[arg(allow_hyphen_values = true)]
        key: String,
    },
    /// Sync, then print the map
    Show {
        #[arg(value_name = "BOARD")]
        board_id: BoardId,
        #[command(flatten)]
        format: Format,
    },
    /// Print the map as a line of JSON whenever it changes, until interrupted
    Watch {
        #[arg(value_name = "BOARD")]
        board_id: BoardId,
    },
    /// Print this device's copy of the map as JSON, refused edits included. Works after a removal
    Export {
        #[arg(value_name = "BOARD")]
        board_id: BoardId,
        /// Sync first, and give the whole document as one Yjs update
        #[arg(long)]
        yjs: bool,
        /// Where to write the update [default: standard output]
        #[arg(long, value_name = "FILE", requires = "yjs")]
        output: Option<PathBuf>,
        /// Put this device's refused edits in the update too
        #[arg(long, requires = "yjs")]
        with_refused: bool,
    },
    /// Merge a Yjs update into the document, and wait until that is saved
    Import(transfer::Import),
    #[command(flatten)]
    Versions(versions::Command),
    /// Object to the snapshots of the last day, and get back any edits that they have lost
    Recover {
        #[arg(value_name = "BOARD")]
        board_id: BoardId,
    },
    /// Erase this device's refused edits and attachments
    Discard {
        #[arg(value_name = "BOARD")]
        board_id: BoardId,
    },
}

impl Command {
    pub fn wanted(&self) -> Option<Wanted> {
        let Command::Export { board_id, yjs, output, .. } = self else { return None };
        Some(if *yjs { Wanted::Update(*board_id, output.clone()) } else { Wanted::Map(*board_id) })
    }

    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Command::Create { group, title } => board_list::create(session, group, &title).await,
            Command::List { group, format, trashed } => {
                board_list::print(session, group, format, trashed).await
            }
            Command::Trash { board_id } => board_list::edit(session, board_id, Group::trash_board).await,
            Command::Untrash { board_id } => board_list::untrash(session, board_id).await,
            Command::Purge { board_ids } => board_list::purge(session, &board_ids).await,
            Command::Detach { board_id, inherit } => board_list::detach(session, board_id, inherit).await,
            Command::Rename { board_id, title } => board_list::rename(session, board_id, &title).await,
            Command::Set { board_id, key, value } => {
                edit(session, board_id, key_edit(key, Some(value))).await
            }
            Command::Unset { board_id, key } => edit(session, board_id, key_edit(key, None)).await,
            Command::Show { board_id, format } => {
                session.report(board_id, |board| print_entries(shown(session, board)?, format)).await
            }
            Command::Watch { board_id } => watch(session, board_id).await,
            Command::Export { board_id, yjs: false, .. } => export(session, board_id),
            Command::Export { board_id, output, with_refused, .. } => {
                transfer::export(session, board_id, output.as_deref(), with_refused).await
            }
            Command::Import(import) => import.run(session).await,
            Command::Versions(command) => command.run(session).await,
            Command::Recover { board_id } => recover(session, board_id).await,
            Command::Discard { board_id } => Ok(session.client.discard_refused(board_id)?),
        }
    }
}

/// Makes one edit, and waits until it and all earlier ones are saved.
pub async fn save(
    session: &Session,
    board: &Board,
    change: impl FnOnce(&mut TransactionMut),
) -> anyhow::Result<()> {
    confirm_saved(session, board, board.edit(change)?).await
}

pub async fn confirm_saved(session: &Session, board: &Board, edit: Option<EditId>) -> anyhow::Result<()> {
    // What has made the edit needless may be another's unsaved one.
    if let Some(edit) = edit.map_or_else(|| board.rely_on_content(), |edit| Ok(Some(edit)))? {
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

async fn recover(session: &Session, board_id: BoardId) -> anyhow::Result<()> {
    let board = session.prepare_board(board_id).await?;
    session.confirm(board.recover()).await
}

fn shown(session: &Session, board: &Board) -> anyhow::Result<serde_json::Map<String, Value>> {
    let edits = unsent_edits(&session.client, board, false)?;
    Ok(board.read(|document| entries_after(document, &edits))??)
}

pub fn print_entries(entries: serde_json::Map<String, Value>, format: Format) -> anyhow::Result<()> {
    if format.json {
        return output::line(Value::Object(entries));
    }
    output::lines(entries.iter().map(|(key, value)| output::printable(key) + "\t" + &output::cell(value)))
}

async fn watch(session: &Session, board_id: BoardId) -> anyhow::Result<()> {
    tokio::select! {
        interrupted = tokio::signal::ctrl_c() => Ok(interrupted?),
        shut_out = session.shut_out_later() => Err(shut_out.into()),
        ended = print_changes(session, board_id) => ended,
    }
}

async fn print_changes(session: &Session, board_id: BoardId) -> anyhow::Result<()> {
    let mut events = session.client.events();
    let board = session.prepare_to_read(board_id).await?;
    let mut printed = None;
    loop {
        anyhow::ensure!(!board.status()?.is_purged, Error::Purged);
        session.client.check_unmoved(board_id)?;
        let current = Value::Object(shown(session, &board)?);
        if printed.as_ref() != Some(&current) {
            // A reader that stops reading must hold up neither the device nor an interrupt.
            let line = printed.insert(current).to_string();
            tokio::task::spawn_blocking(|| output::line(line)).await??;
        }
        let next = events.recv().await.ok();
        // One line covers all the events that have piled up.
        for event in next.into_iter().chain(std::iter::from_fn(|| events.try_recv().ok())) {
            if matches!(event, Event::Membership(MembershipEvent::Removed { group, .. }) if group == board_id.group)
            {
                return Err(Error::NotMember.into());
            }
        }
    }
}

fn export(session: &Session, board_id: BoardId) -> anyhow::Result<()> {
    let board = session.client.open_board(board_id)?;
    let (edits, status) = (unsent_edits(&session.client, &board, true)?, board.status()?);
    anyhow::ensure!(!status.is_purged || status.has_work(), Error::Purged);
    let entries = board.read_with_refused(|document| entries_after(document, &edits))??;
    if entries.is_empty() && board.status()?.refused > 0 {
        output::note("note: refused edits may show only once `sync` has read the board");
    }
    output::line(Value::Object(entries))
}
