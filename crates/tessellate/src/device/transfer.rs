//! Moving a whole board in or out as one Yjs update.

use std::fs::File;
use std::io::{IsTerminal, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use tessellate_sdk::yrs::Update;
use tessellate_sdk::{BoardId, MAX_IMPORT_BYTES, check_import};

use super::board::confirm_saved;
use super::keys::{unsent_edits, update_after};
use super::session::{Session, as_unconfirmed, is_outside, print_own_copy};
use crate::output;

#[derive(clap::Args)]
pub struct Import {
    #[arg(value_name = "BOARD")]
    board_id: BoardId,
    /// What `Y.encodeStateAsUpdate` returns, or `-` for standard input
    file: PathBuf,
    /// Keep deleted content, as a document with `gc: false` does. The board does so from then on
    #[arg(long)]
    keep_history: bool,
    #[arg(skip)]
    update: Vec<u8>,
}

impl Import {
    /// Call it before the home is opened.
    pub fn read_input(&mut self) -> anyhow::Result<()> {
        self.update = read_update(&self.file).with_context(|| self.failure())?;
        Ok(())
    }

    fn failure(&self) -> String {
        format!("cannot import {}", self.file.display())
    }

    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let (update, failure) = (&self.update, || self.failure());
        let board = session.prepare_board(self.board_id).await?;
        let import = || {
            let edit =
                if self.keep_history { board.import_with_history(update) } else { board.import(update) };
            edit.with_context(failure)
        };
        let (is_synced, edit) = (board.status()?.is_synced, import()?);
        confirm_saved(session, &board, edit).await?;
        if is_synced || edit.is_some() && !board.group().boards_awaiting_history()?.contains(&board.id()) {
            return Ok(());
        }
        // What the board had of it may be another's unsaved edit, and only a synced board begins a history.
        session.confirm(board.sync()).await.map_err(as_unconfirmed)?;
        confirm_saved(session, &board, import()?).await
    }
}

/// Syncs first, since a device that has never read the board would export it empty.
pub async fn export(
    session: &Session,
    board_id: BoardId,
    file: Option<&Path>,
    with_refused: bool,
) -> anyhow::Result<()> {
    ensure!(
        file.is_some() || !std::io::stdout().is_terminal(),
        "a Yjs update is not text; use --output FILE"
    );
    let board = session.client.open_board(board_id)?;
    let mut synced = session.sync_board(&board).await;
    if synced.is_err() && file.is_some_and(output::has_content) {
        output::note("note: this device's copy may be incomplete, so the file that is there was left alone");
        return synced;
    }
    if synced.as_ref().is_err_and(is_outside) && board.export()? != Update::EMPTY_V1 {
        output::note("note: this device can no longer read the board, so this is its last copy");
        synced = Ok(());
    }
    print_own_copy(synced, || {
        let update = if with_refused { board.export()? } else { board.export_without_refused()? };
        output::bytes(&update_after(update, &unsent_edits(&session.client, &board, with_refused)?)?, file)
    })
}

fn read_update(path: &Path) -> anyhow::Result<Vec<u8>> {
    let limit = MAX_IMPORT_BYTES as u64;
    let mut update = Vec::new();
    if path == Path::new("-") {
        std::io::stdin().take(limit + 1).read_to_end(&mut update)?;
    } else {
        let file = File::open(path)?;
        ensure!(file.metadata()?.len() <= limit, "it is larger than the limit of {limit} bytes");
        file.take(limit + 1).read_to_end(&mut update)?;
    }
    check_import(&update)?;
    Ok(update)
}
