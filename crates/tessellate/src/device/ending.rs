//! Ending the user's account.

use std::path::Path;

use tessellate_sdk::RecoveryKey;

use super::account::read_secret;
use super::session::{NotConfirmed, Session, SessionArguments};
use crate::output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// End the user for good and leave every group. The recovery key is read from standard input
    Delete,
}

pub async fn delete(home: &Path, arguments: SessionArguments) -> anyhow::Result<()> {
    let key: RecoveryKey = read_secret(None, "recovery key")?;
    let delete = async |session: &Session| {
        // The device may have yet to hear that the federation can do this.
        match session.prepare_account().await {
            Err(_) if session.client.is_account_deleted()? => {}
            prepared => prepared?,
        }
        // The deletion waits for the device's edits, and these are none yet.
        if !session.client.boards_with_postponed()?.is_empty() && !session.client.is_account_deleted()? {
            session.sync_everything().await?;
        }
        let ended = session.confirm(session.client.outcome(session.client.delete_account(&key)?)).await;
        if ended.as_ref().is_err_and(|error| error.is::<NotConfirmed>()) {
            output::note("note: run this again, since the device does not keep the recovery key");
        }
        ended.map(drop)
    };
    Session::resume(home, arguments, delete).await
}
