//! What the commands that hand out a device's work do when its store has failed.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use serde_json::Value;
use tessellate_sdk::yrs::Transact;
use tessellate_sdk::{BlobId, BoardId, Error, Salvage, SqliteStorage, document_of};

use super::session::{Session, SessionArguments, open_storage_for};
use super::{keys, upgrade};
use crate::output;

const DAMAGED: &str = "some of this board was damaged, and may be missing";

/// What a command was asked to hand out.
pub enum Wanted {
    Map(BoardId),
    Update(BoardId, Option<PathBuf>),
    Attachment(BoardId, BlobId, Option<PathBuf>),
}

/// Runs `work` as the device in `home`. If the store fails first, it hands out what is left of `wanted`.
pub async fn resume_or_salvage(
    home: &Path,
    arguments: SessionArguments,
    wanted: Option<Wanted>,
    work: impl AsyncFnOnce(&Session) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut has_answered = false;
    let work = async |session: &Session| {
        let result = work(session).await;
        has_answered = !result.as_ref().is_err_and(is_store_failure);
        result
    };
    match (Session::resume(home, arguments.clone(), work).await, wanted) {
        (Err(failure), Some(wanted)) if is_store_failure(&failure) && !has_answered => {
            let storage = open_storage_for(home, &arguments).await?;
            output::note(format!("note: {failure}"));
            output::note("note: this is what is left of the device's own copy");
            wanted.hand_out(home, &Salvage::of(&storage))
        }
        (result, _) => result,
    }
}

fn is_store_failure(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(Error::is_store_failure)
}

impl Wanted {
    fn hand_out(self, home: &Path, salvage: &Salvage<SqliteStorage>) -> anyhow::Result<()> {
        let (Wanted::Map(board_id) | Wanted::Update(board_id, _) | Wanted::Attachment(board_id, ..)) = self;
        if let Wanted::Attachment(_, blob, file) = self {
            let content =
                salvage.attachment(board_id, blob)?.context("it has no sound copy of that attachment")?;
            return output::bytes(&content, file.as_deref());
        }
        let stored = salvage.postponed(board_id)?;
        let unconverted =
            upgrade::unconverted_edits(home, None)?.into_iter().filter(|(id, _)| *id == board_id);
        let postponed: Vec<_> = stored
            .iter()
            .flatten()
            .filter_map(keys::unmade)
            .cloned()
            .chain(unconverted.map(|(_, it)| it.edit))
            .collect();
        ensure!(
            salvage.boards()?.contains(&board_id) || !postponed.is_empty(),
            "it has nothing of that board"
        );
        let salvaged = salvage.board(board_id)?;
        if let Wanted::Update(_, file) = self {
            let is_taken = file.as_deref().is_some_and(Path::is_file);
            ensure!(
                !is_taken,
                "the file that is there was left alone; name a new one for this device's copy"
            );
            output::bytes(&keys::update_after(salvaged.update, &postponed)?, file.as_deref())?;
            ensure!(salvaged.is_whole && stored.is_some(), DAMAGED);
            bail!("the board could not be synced, so other members' edits may be missing");
        }
        let document = document_of(salvaged.update)?;
        output::line(Value::Object(keys::entries_after(&document.transact(), &postponed)?))?;
        ensure!(salvaged.is_whole && stored.is_some(), DAMAGED);
        Ok(())
    }
}
