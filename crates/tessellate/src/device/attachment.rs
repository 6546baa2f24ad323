//! A board's files. The document's map `attachments` holds each one's name under its id.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::Subcommand;
use futures_util::stream::BoxStream;
use futures_util::{FutureExt, TryStreamExt};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;
use tessellate_sdk::yrs::{Map, WriteTxn};
use tessellate_sdk::{BlobId, Board, BoardId, Error, MAX_BLOB_BYTES, Pending, Piece};

use super::board::{entries, save};
use super::salvage::Wanted;
use super::session::{Session, as_unconfirmed, is_outside, print_unless_failed};
use crate::output::{self, Format};
use crate::pipes;

const MAP: &str = "attachments";
const REDRAW_EVERY: Duration = Duration::from_millis(100);

#[derive(Subcommand)]
pub enum Command {
    /// Encrypt and upload a file, and print its id
    Add {
        #[arg(value_name = "BOARD")]
        board_id: BoardId,
        file: PathBuf,
        #[arg(skip)]
        source: Option<File>,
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

    /// Call it before the home is opened.
    pub fn read_input(&mut self) -> anyhow::Result<()> {
        let Command::Add { file, source, .. } = self else { return Ok(()) };
        let opened = pipes::open(file, MAX_BLOB_BYTES as u64 + 1);
        *source = Some(opened.with_context(|| format!("cannot read {}", file.display()))?);
        Ok(())
    }

    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Command::Add { board_id, file, source } => {
                add(session, board_id, &file, source.expect("it has been read").into()).await
            }
            Command::Get { board_id, attachment, output } => {
                get(session, board_id, attachment, output.as_deref()).await.map_err(as_unconfirmed)
            }
            Command::List { board_id, format } => session.report(board_id, |board| list(board, format)).await,
            Command::Remove { board_id, attachment } => remove(session, board_id, attachment).await,
        }
    }
}

/// It writes nothing until the device has all of it, so a failure leaves no part behind.
async fn get(
    session: &Session,
    board_id: BoardId,
    attachment: BlobId,
    file: Option<&Path>,
) -> anyhow::Result<()> {
    let board = match session.prepare_to_read(board_id).await {
        Ok(board) => session.confirm(download(&board, attachment)).await.map(|()| board)?,
        // A refused attachment is nowhere else.
        Err(error) if is_outside(&error) => {
            let board = session.client.open_board(board_id)?;
            read_through(&board, attachment).now_or_never().and_then(Result::ok).ok_or(error)?;
            board
        }
        Err(error) => return Err(error),
    };
    output::copy(Stored { pieces: board.attachment_stream(attachment, ..), piece: Default::default() }, file)
}

/// A damaged part has the device drop all of it, so only a pass that never waits shows that it is whole.
async fn download(board: &Board, attachment: BlobId) -> Result<(), Error> {
    while read_through(board, attachment).now_or_never().transpose()?.is_none() {
        read_through(board, attachment).await?;
    }
    Ok(())
}

async fn read_through(board: &Board, attachment: BlobId) -> Result<(), Error> {
    let (bar, mut pieces) = (progress_bar("downloading", 0), board.attachment_stream(attachment, ..));
    while let Some(piece) = pieces.try_next().await? {
        bar.set_length(piece.size);
        bar.inc(piece.bytes.len() as u64);
    }
    Ok(())
}

/// Reads an attachment that is on the device.
struct Stored<'a> {
    pieces: BoxStream<'a, Result<Piece, Error>>,
    piece: io::Cursor<Vec<u8>>,
}

impl Read for Stored<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.piece.position() == self.piece.get_ref().len() as u64 {
            let next =
                self.pieces.try_next().now_or_never().ok_or(io::Error::other("the device has dropped it"))?;
            self.piece = io::Cursor::new(next.map_err(io::Error::other)?.map_or(Vec::new(), |it| it.bytes));
        }
        self.piece.read(buffer)
    }
}

/// It shows only if standard error is a terminal.
fn progress_bar(doing: &'static str, bytes: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {bar:30} {bytes}/{total_bytes}  {bytes_per_sec}  {eta}");
    let bar = ProgressBar::new(bytes).with_style(style.expect("the template is sound"));
    bar.with_message(doing).with_finish(ProgressFinish::AndClear)
}

async fn upload(board: &Board, attachment: BlobId, bytes: u64, uploaded: Pending<()>) -> Result<(), Error> {
    let (bar, mut uploaded) = (progress_bar("uploading", bytes), std::pin::pin!(uploaded));
    loop {
        match tokio::time::timeout(REDRAW_EVERY, &mut uploaded).await {
            Ok(outcome) => return outcome,
            Err(_) => bar.set_position((board.saved_share(attachment)?.unwrap_or(0.0) * bytes as f64) as u64),
        }
    }
}

async fn add(
    session: &Session,
    board_id: BoardId,
    file: &Path,
    source: tokio::fs::File,
) -> anyhow::Result<()> {
    let metadata = source.metadata().await?;
    ensure!(!metadata.is_dir(), "cannot read {}: it is a folder", file.display());
    ensure!(
        metadata.len() <= MAX_BLOB_BYTES as u64,
        "an attachment is larger than the limit of {MAX_BLOB_BYTES} bytes"
    );
    let name = file.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let board = session.prepare_board(board_id).await?;
    let bar = progress_bar("reading", metadata.len());
    let (id, uploaded) = board.add_attachment_from(bar.wrap_async_read(source)).await?;
    let uploaded = upload(&board, id, bar.position(), uploaded);
    bar.finish_and_clear();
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
