//! What a company does as the owner of its groups.

use std::time::Duration;

use anyhow::bail;
use tessellate_sdk::{Asked, Change, Error, GroupId, Status, UserId};

use super::changes::note_left_out;
use super::session::{NotConfirmed, Session, print_unless_failed};
use crate::output;

const PROGRESS_EVERY: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Offboard {
    user: UserId,
    /// Becomes an admin wherever no other is left, and is added there if need be
    #[arg(long, value_name = "USER")]
    successor: Option<UserId>,
}

impl Offboard {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        // The device may have yet to hear that the federation has owners.
        session.prepare_account().await?;
        let change = session.client.offboard(self.user, self.successor)?;
        let report = async {
            loop {
                tokio::time::sleep(PROGRESS_EVERY).await;
                output::note(format!(
                    "{} groups are still waiting",
                    session.client.groups_awaiting(change)?.len()
                ));
            }
        };
        let ended = async {
            tokio::select! { ended = session.client.outcome(change) => ended, failed = report => failed }
        };
        let committed = match session.confirm(ended).await {
            Err(error) if error.is::<NotConfirmed>() => {
                session.client.groups_awaiting(change)?.into_iter().try_for_each(output::line)?;
                return Err(error);
            }
            ended => ended?,
        };
        note_left_out(&committed);
        Ok(())
    }
}

pub async fn create(session: &Session, title: &str, owner: UserId) -> anyhow::Result<()> {
    let before = Vec::from_iter(session.client.groups()?.into_iter().map(|info| info.group));
    let error = match session.confirm(session.client.create_owned_group(title, owner, &[])).await {
        Ok((group, created)) => {
            return print_unless_failed(session.confirm(created).await.map(drop), || {
                output::line(group.id())
            });
        }
        Err(error) if error.is::<NotConfirmed>() => error,
        Err(error) => return Err(error),
    };
    let mut groups = session.client.groups()?.into_iter();
    match groups.find(|info| info.status == Status::Creating && !before.contains(&info.group)) {
        Some(info) => output::line(info.group).and(Err(error)),
        None => bail!("no group was made, since its owner could not be looked up ({error})"),
    }
}

pub async fn set_owner(session: &Session, group: GroupId, user: UserId) -> anyhow::Result<()> {
    let committed = session.confirm(session.prepare(group).await?.set_owner(user)?).await?;
    note_left_out(&committed);
    Ok(())
}

pub async fn undelete(session: &Session, id: GroupId) -> anyhow::Result<()> {
    let mut waiting = session.client.changes()?.into_iter().filter(|change| change.outcome.is_none());
    // A command that is run again after exit 3 waits for its first attempt.
    if let Some(first) =
        waiting.find(|it| it.group == Some(id) && it.asked == Asked::Change(Change::Undelete))
    {
        return session.confirm(session.client.outcome(first.id)).await.map(drop);
    }
    let group = session.client.group(id);
    match session.prepare(id).await {
        Err(error) if error.downcast_ref() != Some(&Error::NotMember) => Err(error),
        _ => session.confirm(group.undelete()?).await.map(drop),
    }
}
