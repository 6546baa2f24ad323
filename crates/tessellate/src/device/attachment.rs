//! A board's files. The document's map `attachments` holds each one's name under its id.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use clap::Subcommand;
use futures_util::FutureExt;
use serde_json::json;
use tessellate_sdk::yrs::{Map, WriteTxn};
use tessellate_sdk::{BlobId, Board, BoardId};

use super::board::{entries, save};
use super::salvage::Wanted;
use super::session::{Session, is_outside, print_unless_failed};
use crate::output::{self, Format};

const MAP: &str = "attachments";

#[derive(Subcommand)]
pub enum Command {
    /// Encrypt and upload a file, and print its id
    Add {
        #[arg(value_name = "BOARD")]
        board_id: BoardId,
        file: PathBuf,
    },
    /// Download an attachment
    Get {
        #[arg(value_name = "BOARD")]
        board_id: BoardId,
        attachment: BlobId,
        /// [default: standard output]
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
    },
    /// Sync, then list the board's attachments
    List {
        #[arg(value_name = "BOARD")]
        board_id: BoardId,
        #[command(flatten)]
        format: Format,
    },
    /// Take an attachment off the board
    Remove {
        #[arg(value_name = "BOARD")]
        board_id: BoardId,
        attachment: BlobId,
    },
}

impl Command {
    pub fn wanted(&self) -> Option<Wanted> {
        let Command::Get { board_id, attachment, output } = self else { return None };
        Some(Wanted::Attachment(*board_id, *attachment, output.clone()))
    }

    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Command::Add { board_id, file } => add(session, board_id, &file).await,
            Command::Get { board_id, attachment, output } => {
                output::bytes(&get(session, board_id, attachment).await?, output.as_deref())
            }
            Command::List { board_id, format } => session.report(board_id, |board| list(board, format)).await,
            Command::Remove { board_id, attachment } => remove(session, board_id, attachment).await,
        }
    }
}

async fn get(session: &Session, board_id: BoardId, attachment: BlobId) -> anyhow::Result<Vec<u8>> {
    match session.prepare_to_read(board_id).await {
        Ok(board) => session.confirm(board.attachment(attachment)).await,
        // A refused attachment is nowhere else.
        Err(error) if is_outside(&error) => {
            let own_copy = session.client.open_board(board_id)?.attachment(attachment).now_or_never();
            own_copy.and_then(Result::ok).ok_or(error)
        }
        Err(error) => Err(error),
    }
}

async fn add(session: &Session, board_id: BoardId, file: &Path) -> anyhow::Result<()> {
    let content = std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
    let name = file.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let board = session.prepare_board(board_id).await?;
    let (id, uploaded) = board.add_attachment(&content)?;
    let saved = async {
        save(session, &board, |edit| _ = edit.get_or_insert_map(MAP).insert(edit, id.to_string(), name))
            .await?;
        session.confirm(uploaded).await
    };
    print_unless_failed(saved.await, || output::line(id))
}

fn list(board: &Board, format: Format) -> anyhow::Result<()> {
    let names = board.read(|document| entries(document, MAP))??;
    let rows = names.into_iter().map(|(id, name)| json!({ "attachment": id, "name": name }));
    format.table(&["attachment", "name"], rows)
}

async fn remove(session: &Session, board_id: BoardId, attachment: BlobId) -> anyhow::Result<()> {
    let (board, id) = (session.prepare_board(board_id).await?, attachment.to_string());
    let is_listed = || anyhow::Ok(board.read(|document| entries(document, MAP))??.contains_key(&id));
    // Only a majority shows that there is none.
    if !is_listed()?
        && let Err(cause) = session.confirm(board.sync()).await
    {
        bail!("cannot tell whether the board has that attachment, so nothing was changed ({cause})");
    }
    ensure!(is_listed()?, "the board has no such attachment");
    board.remove_attachment(attachment)?;
    save(session, &board, |edit| _ = edit.get_or_insert_map(MAP).remove(edit, &id)).await
}
