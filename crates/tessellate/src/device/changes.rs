//! The device's own changes to groups and devices.

use std::time::Duration;

use serde_json::{Value, json};
use tessellate_sdk::{Asked, Change, ChangeInfo, Committed, Connectivity};

use super::session::{NotConfirmed, Session, print_own_copy};
use crate::output::{self, Format};

/// How long the command tries to reach a relay, before it prints what the device knows.
const REACH_WITHIN: Duration = Duration::from_secs(5);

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
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let is_waiting = session.client.changes()?.iter().any(|info| info.outcome.is_none());
        let synced = if is_waiting { learn_outcomes(session).await } else { Ok(()) };
        print_own_copy(synced, || self.print(session))
    }

    fn print(&self, session: &Session) -> anyhow::Result<()> {
        let changes = session.client.changes()?;
        let rows = changes.iter().filter(|info| self.all || self.dismiss || info.outcome.is_none()).map(row);
        self.format.table(&["id", "state", "group", "change"], rows)?;
        let outcomes = changes.iter().filter(|_| self.all || self.dismiss).flat_map(|info| &info.outcome);
        outcomes.flatten().for_each(note_left_out);
        let mut ended = changes.iter().filter(|info| self.dismiss && info.outcome.is_some());
        Ok(ended.try_for_each(|info| session.client.dismiss_change(info.id))?)
    }
}

/// Without a majority no change can end, so there is nothing to wait for.
async fn learn_outcomes(session: &Session) -> anyhow::Result<()> {
    let (client, mut events) = (&session.client, session.client.events());
    let mut until = tokio::time::Instant::now() + REACH_WITHIN;
    let cut_off = async {
        loop {
            let is_late = tokio::time::timeout_at(until, events.recv()).await.is_err();
            match client.connectivity()? {
                Connectivity::CutOff { .. } => return Ok(false),
                Connectivity::Offline if is_late => return Ok(false),
                _ if is_late => until += REACH_WITHIN,
                _ => {}
            }
        }
    };
    let synced = async {
        for info in client.changes()?.iter().filter(|info| info.outcome.is_none()) {
            // A failure here is an outcome, which the list shows.
            match info.group {
                Some(group) => _ = client.group(group).sync().await,
                None => _ = client.outcome(info.id).await,
            }
        }
        Ok(true)
    };
    let is_known = session
        .confirm(async {
            tokio::select! { ended = synced => ended, ended = cut_off => ended }
        })
        .await?;
    let cause = "too few relays are in reach to tell whether waiting changes have ended";
    if is_known { Ok(()) } else { Err(NotConfirmed(cause.into()).into()) }
}

pub fn note_left_out(committed: &Committed) {
    for (user, why) in &committed.left_out {
        output::note(format!("note: {user}: {}", output::printable(why)));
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
        Asked::LinkDevice => "device link".into(),
        Asked::RenameDevice => "device rename".into(),
        Asked::Detach { to } => format!("board detach, to {to}"),
        Asked::DetachBoard { board } => format!("board detach, of {board}"),
        Asked::BringBack => "board untrash".into(),
        Asked::PurgeBoards { count } => format!("board purge, of {count}"),
        Asked::DeleteAccount => "account delete".into(),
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
        Asked::Change(Change::Undelete) => "group undelete".into(),
        Asked::Change(Change::SetOwner { user }) => format!("group owner {user}"),
        Asked::Offboard { user, successor: None } => format!("offboard {user}"),
        Asked::Offboard { user, successor: Some(next) } => format!("offboard {user} --successor {next}"),
        _ => "unknown".into(),
    }
}
