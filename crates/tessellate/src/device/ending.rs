//! Ending the user's account.

use std::path::Path;

use tessellate_sdk::RecoveryKey;

use super::account::read_secret;
use super::session::{Session, SessionArguments};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Leave every group and end the user for good. The recovery key is read from standard input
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
        session.confirm(session.client.outcome(session.client.delete_account(&key)?)).await.map(drop)
    };
    Session::resume(home, arguments, delete).await
}
