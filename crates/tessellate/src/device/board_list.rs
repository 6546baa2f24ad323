//! Making, naming and listing a group's boards.

use serde_json::json;
use tessellate_sdk::{BoardId, Error, Group, GroupId};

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
    let group = session.prepare_list(id.group).await?;
    anyhow::ensure!(group.boards()?.iter().any(|info| info.id == id), "this device knows of no such board");
    let refused = refused_titles(session, &group)?;
    group.rename_board(id.key, title)?;
    confirm_title(session, &group, refused).await
}

pub async fn print(session: &Session, group: GroupId, format: Format) -> anyhow::Result<()> {
    let group = session.client.group(group);
    let synced = async {
        session.confirm_postponed_in(group.id()).await?;
        session.confirm(group.sync_boards()).await?;
        session.confirm(drain(&group)).await
    };
    print_own_copy(synced.await, || {
        let rows = group.boards()?.into_iter().map(|info| {
            json!({ "id": info.id, "title": info.title, "updated": info.updated_unix_s, "unread": info.is_unread })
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
