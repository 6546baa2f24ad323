//! A board's versions.

use std::path::PathBuf;

use anyhow::{anyhow, ensure};
use clap::{Args, Subcommand};
use serde_json::json;
use tessellate_sdk::yrs::Transact;
use tessellate_sdk::{Board, BoardId, Version, VersionId, document_of};

use super::board::{confirm_saved, print_entries};
use super::keys::entries_after;
use super::session::{NotConfirmed, Session, as_unconfirmed, print_unless_failed};
use crate::output::{self, Format};

#[derive(Subcommand)]
pub enum Command {
    /// Sync, then keep the board as a named version, and print its id
    SaveVersion {
        #[arg(value_name = "BOARD")]
        board_id: BoardId,
        #[arg(allow_hyphen_values = true)]
        name: String,
    },
    /// Sync, then list the board's versions, oldest first
    Versions {
        #[arg(value_name = "BOARD")]
        board_id: BoardId,
        #[command(flatten)]
        format: Format,
    },
    /// Print a version's map
    ShowVersion {
        #[command(flatten)]
        named: Named,
        #[command(flatten)]
        format: Format,
        /// Write the whole version to this file as one Yjs update instead
        #[arg(long, value_name = "FILE", conflicts_with = "json")]
        output: Option<PathBuf>,
    },
    /// Edit the board so that it shows a version, and wait until that is saved
    Restore(Named),
    /// As an admin, let all present writers see a version from before they joined
    OpenVersion(Named),
    /// As an admin, delete a version
    DeleteVersion(Named),
}

#[derive(Args)]
pub struct Named {
    #[arg(value_name = "BOARD")]
    board_id: BoardId,
    #[arg(value_name = "VERSION")]
    id: VersionId,
}

impl Command {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Command::SaveVersion { board_id, name } => {
                let board = session.prepare_board(board_id).await?;
                let id = session.confirm(board.save_version(&name)).await.map_err(as_unchanged)?;
                print_unless_failed(session.confirm(board.version_saved(id)).await, || output::line(id))
            }
            Command::Versions { board_id, format } => {
                session.report(board_id, |board| output::lines(list(board.versions()?, format))).await
            }
            Command::ShowVersion { named, format, output } => {
                let update = named.fetch(session).await.map_err(as_unconfirmed)?;
                match output {
                    Some(file) => output::bytes(&update, Some(&file)),
                    None => print_entries(entries_after(&document_of(update)?.transact(), &[])?, format),
                }
            }
            Command::Restore(named) => {
                let board = named.prepare(session).await?;
                // Otherwise it would undo only some of the later edits.
                ensure!(
                    board.status()?.is_caught_up,
                    "the board could not be read in time, so nothing was changed"
                );
                let edit = session.confirm(board.restore_version(named.id)).await.map_err(as_unchanged)?;
                confirm_saved(session, &board, edit).await
            }
            Command::OpenVersion(named) => {
                let board = named.prepare(session).await?;
                session.confirm(board.open_version(named.id)).await.map_err(as_unchanged)?;
                session.confirm(board.version_saved(named.id)).await
            }
            Command::DeleteVersion(named) => {
                let board = named.prepare(session).await?;
                confirm_saved(session, &board, Some(board.delete_version(named.id)?)).await
            }
        }
    }
}

impl Named {
    async fn prepare(&self, session: &Session) -> anyhow::Result<Board> {
        let board = session.prepare_board(self.board_id).await?;
        self.look_for(session, &board).await.map_err(as_unchanged)?;
        Ok(board)
    }

    async fn fetch(&self, session: &Session) -> anyhow::Result<Vec<u8>> {
        let board = session.prepare_to_read(self.board_id).await?;
        self.look_for(session, &board).await?;
        session.confirm(board.version(self.id)).await
    }

    /// Only a majority shows that there is no such version.
    async fn look_for(&self, session: &Session, board: &Board) -> anyhow::Result<()> {
        let is_listed = board.versions()?.iter().any(|version| version.id == self.id);
        if is_listed { Ok(()) } else { session.confirm(board.sync()).await }
    }
}

/// For a wait after which nothing stays on the device to go out later.
fn as_unchanged(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(NotConfirmed(cause)) => anyhow!("nothing was changed, since {cause}"),
        None => error,
    }
}

fn list(versions: Vec<Version>, format: Format) -> Vec<String> {
    let rows = versions.into_iter().map(|version| {
        let Version { id, name, author, unix_s, bytes, is_closed_to_newcomers } = version;
        // No name can be empty, while one can be "null".
        let name = if format.json { name } else { Some(name.unwrap_or_default()) };
        json!({
            "id": id,
            "name": name,
            "time": unix_s,
            "author": author,
            "bytes": bytes,
            "closed_to_newcomers": is_closed_to_newcomers,
        })
    });
    format.table_lines(&["id", "time", "name"], rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn version(name: Option<&str>) -> Version {
        let (id, name) = (VersionId([0; 16]), name.map(String::from));
        Version { id, name, author: None, unix_s: 7, bytes: 1, is_closed_to_newcomers: false }
    }

    #[test]
    fn an_automatic_version_is_listed_without_a_name() {
        let (versions, id) = (|| vec![version(None), version(Some("null"))], VersionId([0; 16]));
        assert_eq!(
            list(versions(), Format { json: false }),
            [format!("{id}\t7\t"), format!("{id}\t7\tnull")]
        );
        let listed: serde_json::Value = list(versions(), Format { json: true })[0].parse().unwrap();
        assert_eq!([&listed[0]["name"], &listed[1]["name"]], [&json!(null), &json!("null")]);
    }
}
