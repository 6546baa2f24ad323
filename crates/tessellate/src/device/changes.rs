//! The device's own changes to groups and devices.

use serde_json::{Value, json};
use tessellate_sdk::{Asked, Change, ChangeInfo};

use super::session::Session;
use crate::output::{self, Format};

#[derive(clap::Args)]
pub struct List {
    /// Also list the latest changes that were committed or refused
    #[arg(long)]
    all: bool,
    /// List the changes that have ended too, and then forget them
    #[arg(long)]
    dismiss: bool,
    #[command(flatten)]
    format: Format,
}

impl List {
    pub fn run(self, session: &Session) -> anyhow::Result<()> {
        let changes = session.client.changes()?;
        let rows = changes.iter().filter(|info| self.all || self.dismiss || info.outcome.is_none()).map(row);
        self.format.table(&["id", "state", "group", "change"], rows)?;
        let mut ended = changes.iter().filter(|info| self.dismiss && info.outcome.is_some());
        Ok(ended.try_for_each(|info| session.client.dismiss_change(info.id))?)
    }
}

fn row(info: &ChangeInfo) -> Value {
    let state = match &info.outcome {
        None => "waiting".into(),
        Some(Ok(_)) => "committed".into(),
        Some(Err(why)) => format!("refused: {why}"),
    };
    let change = describe(&info.asked);
    json!({ "id": info.id, "state": state, "group": info.group, "change": change, "asked": info.asked_unix_s })
}

/// In the words of the command that asks for it.
fn describe(asked: &Asked) -> String {
    match asked {
        Asked::CreateGroup => "group create".into(),
        Asked::Join => "invite join".into(),
        Asked::CreateInvite { invite, role, .. } => format!("invite create {invite} {}", output::name(role)),
        Asked::ReplaceRecoveryKey => "recovery-key replace".into(),
        Asked::RevokeDevice { device, .. } => format!("device revoke {device}"),
        Asked::Change(Change::Add { users, role }) => {
            let users: Vec<_> = users.iter().map(ToString::to_string).collect();
            format!("group add {} {}", users.join(" "), output::name(role))
        }
        Asked::Change(Change::Remove { user } | Change::RemoveKeepingLinks { user }) => {
            format!("group remove {user}")
        }
        Asked::Change(Change::SetRole { user, role }) => format!("group role {user} {}", output::name(role)),
        Asked::Change(Change::SetTitle { title }) => format!("group rename {title}"),
        Asked::Change(Change::SetName { name }) => format!("group name {name}"),
        Asked::Change(Change::Rotate) => "group rotate".into(),
        Asked::Change(Change::RevokeInvite { invite }) => format!("invite revoke {invite}"),
        Asked::Change(Change::Leave) => "group leave".into(),
        Asked::Change(Change::Delete) => "group delete".into(),
        _ => "unknown".into(),
    }
}
