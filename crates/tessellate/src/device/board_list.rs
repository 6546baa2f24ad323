//! Making, naming, listing and ending a group's boards.

use serde_json::json;
use tessellate_sdk::{Asked, BoardId, BoardKey, Code, Error, Group, GroupId, Role};

use super::session::{Session, drain, print_own_copy, print_unless_failed};
use crate::output::{self, Format};

pub async fn create(session: &Session, group: GroupId, title: &str) -> anyhow::Result<()> {
    let group = session.prepare_list(group).await?;
    let (refused, id) = (refused_titles(session, &group)?, group.create_board(title)?);
    print_unless_failed(confirm_title(session, &group, refused).await, || output::line(id))
}

pub async fn rename(session: &Session, id: BoardId, title: &str) -> anyhow::Result<()> {
    if id.is_first() {
        return session.commit(id.group, |group| group.set_title(title)).await;
    }
    edit(session, id, |group, key| {
        let is_known = session.is_listed(id)? || session.client.board_status(id)?.is_purged;
        anyhow::ensure!(is_known, "this device knows of no such board");
        session.client.check_unmoved(id)?;
        Ok(group.rename_board(key, title)?)
    })
    .await
}

/// Changes what the group's list says of a board, and waits until that is saved.
pub async fn edit<E: Into<anyhow::Error>>(
    session: &Session,
    id: BoardId,
    change: impl FnOnce(&Group, BoardKey) -> Result<(), E>,
) -> anyhow::Result<()> {
    let group = session.prepare_list(id.group).await?;
    let refused = refused_titles(session, &group)?;
    change(&group, id.key).map_err(Into::into)?;
    confirm_title(session, &group, refused).await
}

/// Without a majority the list changes, but a purge may yet come first.
pub async fn untrash(session: &Session, id: BoardId) -> anyhow::Result<()> {
    edit(session, id, Group::untrash_board).await?;
    for change in session.client.changes()? {
        if (change.group, &change.asked, &change.outcome) == (Some(id.group), &Asked::BringBack, &None) {
            session.confirm(session.client.outcome(change.id)).await?;
        }
    }
    anyhow::ensure!(!session.client.board_status(id)?.is_purged, Error::Purged);
    Ok(())
}

pub async fn purge(session: &Session, ids: &[BoardId]) -> anyhow::Result<()> {
    anyhow::ensure!(ids.iter().all(|id| id.group == ids[0].group), "the boards must be of one group");
    let waiting = Vec::from_iter(session.client.changes()?.into_iter().filter(|it| {
        it.group == Some(ids[0].group)
            && it.outcome.is_none()
            && matches!(it.asked, Asked::PurgeBoards { .. })
    }));
    let group = session.prepare_list(ids[0].group).await?;
    // This may be the same command again, which must not erase a board that has been brought back since.
    for change in session.client.changes()? {
        if let Some(Err(why)) = change.outcome
            && why.code() == Code::Superseded
            && waiting.iter().any(|it| it.id == change.id)
        {
            return Err(Error::Refused(why.0).into());
        }
    }
    session.confirm(group.purge_boards(&Vec::from_iter(ids.iter().map(|id| id.key)))?).await?;
    // Their titles go too.
    session.confirm(drain(&group)).await
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Inherited {
    Viewer,
    Editor,
}

pub async fn detach(session: &Session, id: BoardId, inherit: Option<Inherited>) -> anyhow::Result<()> {
    let inherit = inherit.map(|role| match role {
        Inherited::Viewer => Role::Viewer,
        Inherited::Editor => Role::Editor,
    });
    let group = session.prepare_list(id.group).await?;
    output::line(session.confirm(group.detach_board(id.key, inherit)).await?.id())
}

pub async fn print(session: &Session, group: GroupId, format: Format, is_trash: bool) -> anyhow::Result<()> {
    let group = session.client.group(group);
    let synced = async {
        session.confirm_postponed_in(group.id()).await?;
        session.confirm(group.sync_boards()).await?;
        session.confirm(drain(&group)).await
    };
    print_own_copy(synced.await, || {
        let boards = if is_trash { group.trashed_boards()? } else { group.boards()? };
        let rows = boards.into_iter().map(|info| {
            let mut row = json!({ "id": info.id, "title": info.title, "updated": info.updated_unix_s, "unread": info.is_unread });
            info.moved_to.into_iter().for_each(|to| row["moved_to"] = json!(to));
            row
        });
        format.table(&["id", "updated", "unread", "title"], rows)
    })
}

async fn confirm_title(session: &Session, group: &Group, refused_before: usize) -> anyhow::Result<()> {
    session.confirm(drain(group)).await?;
    if refused_titles(session, group)? > refused_before { Err(Error::EditRefused.into()) } else { Ok(()) }
}

fn refused_titles(session: &Session, group: &Group) -> Result<usize, Error> {
    Ok(session.client.board_status(group.id().index())?.refused)
}
