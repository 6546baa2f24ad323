//! Creating groups and changing their members.

use std::time::Duration;

use anyhow::bail;
use clap::{Subcommand, ValueEnum};
use serde_json::json;
use tessellate_sdk::{
    Asked, BoardKey, Change, Code, Error, Group, GroupId, MemberInfo, Refused, Role, Status, UserId,
};

use super::owning;
use super::session::{NotConfirmed, Session, print_own_copy, print_unless_failed};
use crate::output::{self, Format};

#[derive(Subcommand)]
pub enum Command {
    /// Make a group with this user as its admin, and print its id
    Create {
        /// Only members can read it
        #[arg(long, default_value = "")]
        title: String,
        /// A further admin, whom no other can remove or demote, and who can take back a deletion
        #[arg(long, value_name = "USER")]
        owner: Option<UserId>,
    },
    /// Give the group an owner, or as its owner pass it on. Devices of release 0.7 in it then need an upgrade
    Owner { group: GroupId, user: UserId },
    /// Add users, who need not be online
    Add {
        group: GroupId,
        #[arg(required = true, value_name = "USER")]
        users: Vec<UserId>,
        #[arg(long, value_enum, default_value = "editor")]
        role: RoleName,
    },
    /// Remove a user, with all their devices, and end the group's invite links
    Remove {
        group: GroupId,
        user: UserId,
        /// Keep the links that the user neither made nor joined by. If they have seen one, it gives them later keys
        #[arg(long)]
        keep_invites: bool,
    },
    /// Change a member's role
    Role { group: GroupId, user: UserId, role: RoleName },
    /// Change the title
    Rename { group: GroupId, title: String },
    /// Give this user a name that the group's members see
    Name { group: GroupId, name: String },
    /// Replace this device's keys in the group
    Rotate { group: GroupId },
    /// Take this user out of the group
    Leave { group: GroupId },
    /// End the group for every member
    Delete { group: GroupId },
    /// As the group's owner, take back its deletion within 30 days
    Undelete { group: GroupId },
    /// Sync, then print the epoch, its fingerprint and the members
    Status {
        group: GroupId,
        #[command(flatten)]
        format: Format,
    },
    /// Sync, then list this user's groups
    List {
        /// List the groups that were left or deleted instead
        #[arg(long)]
        former: bool,
        #[command(flatten)]
        format: Format,
    },
    /// Erase this device's copy of a group that was left or deleted
    Clear { group: GroupId },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum RoleName {
    /// Reads the board
    Viewer,
    /// Reads and edits the board
    Editor,
    /// Also manages the members
    Admin,
}

impl Command {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Command::Create { title, owner } => {
                // So that a device which has been revoked makes no group. One is made even if relays turn the
                // device away for now, and its own wait reports that.
                _ = session.prepare_account().await;
                if let Some(owner) = owner {
                    return owning::create(session, &title, owner).await;
                }
                let (group, created) = session.client.create_group(&title)?;
                print_unless_failed(session.confirm(created).await.map(drop), || output::line(group.id()))
            }
            Command::Add { group, users, role } => add(session, group, &users, role.into()).await,
            Command::Remove { group, user, keep_invites } => remove(session, group, user, keep_invites).await,
            Command::Role { group, user, role } => set_role(session, group, user, role.into()).await,
            Command::Rename { group, title } => session.commit(group, |group| group.set_title(&title)).await,
            Command::Name { group, name } => session.commit(group, |group| group.set_name(&name)).await,
            Command::Rotate { group } => session.commit(group, Group::rotate).await,
            Command::Leave { group } => leave(session, group).await,
            Command::Delete { group } => session.commit(group, Group::delete).await,
            Command::Undelete { group } => owning::undelete(session, group).await,
            Command::Owner { group, user } => owning::set_owner(session, group, user).await,
            Command::Status { group, format } => {
                let board = session.client.group(group).open_board()?;
                let synced = async {
                    session.sync_board(&board).await?;
                    read_titles(session, |id| id == group).await
                };
                print_own_copy(synced.await, || print_status(board.group(), format))
            }
            Command::List { former, format } => {
                let print = if former { print_former } else { print_list };
                let synced = async {
                    session.sync_everything().await?;
                    read_titles(session, |_| !former).await
                };
                print_own_copy(synced.await, || print(session, format))
            }
            Command::Clear { group } => clear(session, group).await,
        }
    }
}

impl From<RoleName> for Role {
    fn from(name: RoleName) -> Role {
        match name {
            RoleName::Viewer => Role::Viewer,
            RoleName::Editor => Role::Editor,
            RoleName::Admin => Role::Admin,
        }
    }
}

/// A backup may have to wait for the key of a title that was set after it was made.
async fn read_titles(session: &Session, is_shown: impl Fn(GroupId) -> bool) -> anyhow::Result<()> {
    let mut events = session.client.events();
    let read = async {
        while session.client.groups()?.iter().any(|info| info.is_title_stale && is_shown(info.group)) {
            _ = events.recv().await;
        }
        Ok(())
    };
    session.confirm(read).await
}

/// It always asks, since only the outcome of an add shows that its users can read.
async fn add(session: &Session, group: GroupId, users: &[UserId], role: Role) -> anyhow::Result<()> {
    let (group, awaited) = prepare_to_add(session, group, users, role).await?;
    let before = group.members()?;
    let left_out = match session.confirm(group.add(users, role)?).await {
        Ok(committed) => committed.left_out,
        Err(error) => match error.downcast_ref() {
            Some(Error::Refused(why))
                if is_already_member(why) && users.iter().any(|it| awaited.contains(it)) =>
            {
                users.iter().map(|user| (*user, why.clone())).collect()
            }
            _ => return Err(error),
        },
    };
    let members = group.members()?;
    let mut not_added = 0;
    for (user, reason) in &left_out {
        let [had_role, has_role] = [&before, &members].map(|listed| has_role(listed, *user, role));
        if has_role && is_already_member(reason) && awaited.contains(user) {
            continue;
        }
        let why = Refused(reason.clone());
        let is_halfway = why.is_from_follower() || why.leaves_boards_closed();
        not_added += usize::from(!has_role || is_halfway);
        let what = match (had_role, has_role) {
            _ if is_halfway => "added only in part",
            (_, false) => "left out",
            (true, true) => "in the group before",
            (false, true) => "added, but one of its devices has no seat",
        };
        output::note(format!("{user} was {what}: {}", output::printable(reason)));
    }
    if not_added > 0 {
        bail!("{not_added} of {} users were not added", users.len());
    }
    Ok(())
}

/// Also returns those of the users whom an earlier attempt or another admin has added meanwhile, or is adding.
/// A command that is run again after exit 3 should not be refused for them.
async fn prepare_to_add(
    session: &Session,
    id: GroupId,
    users: &[UserId],
    role: Role,
) -> anyhow::Result<(Group, Vec<UserId>)> {
    let (before, changes) = (session.client.group(id).members()?, session.client.changes()?);
    let is_waiting = |user: &UserId| {
        let mut waiting = changes.iter().filter(|it| it.group == Some(id) && it.outcome.is_none());
        waiting
            .any(|it| matches!(&it.asked, Asked::Change(Change::Add { users, .. }) if users.contains(user)))
    };
    let group = session.prepare(id).await?;
    let after = group.members()?;
    // A device that has only just joined knew of no member.
    let is_new = |user| !before.is_empty() && !has_role(&before, user, role) && has_role(&after, user, role);
    Ok((group, users.iter().copied().filter(|user| is_waiting(user) || is_new(*user)).collect()))
}

fn has_role(members: &[MemberInfo], user: UserId, role: Role) -> bool {
    members.iter().any(|member| member.user == user && member.role == role)
}

fn is_already_member(reason: &str) -> bool {
    let why = Refused(reason.into());
    why.code() == Code::AlreadyMember && !why.is_from_follower()
}

async fn set_role(session: &Session, group: GroupId, user: UserId, role: Role) -> anyhow::Result<()> {
    let committed = session.confirm(session.prepare(group).await?.set_role(user, role)?).await?;
    match committed.left_out.first() {
        Some((_, reason)) => bail!("the role is given, but {}", output::printable(reason)),
        None => Ok(()),
    }
}

async fn remove(session: &Session, group: GroupId, user: UserId, keep_invites: bool) -> anyhow::Result<()> {
    let asked = Asked::Change(if keep_invites {
        Change::RemoveKeepingLinks { user }
    } else {
        Change::Remove { user }
    });
    // A command that is run again after exit 3 waits for its first attempt. Another admin's removal of the user
    // cannot stand in for that, since it may have kept the links.
    let is_about_user = |asked: &Asked| match asked {
        Asked::Change(Change::Add { users, .. }) => users.contains(&user),
        Asked::Change(Change::Remove { user: named } | Change::RemoveKeepingLinks { user: named }) => {
            *named == user
        }
        _ => false,
    };
    let mut waiting = session.client.changes()?.into_iter().filter(|change| change.outcome.is_none());
    let last = waiting.rfind(|change| change.group == Some(group) && is_about_user(&change.asked));
    let group = session.prepare(group).await?;
    if let Some(earlier) = last.filter(|last| last.asked == asked) {
        let ended = session.confirm(session.client.outcome(earlier.id)).await;
        if ended.as_ref().is_err_and(|error| error.is::<NotConfirmed>()) {
            return ended.map(drop);
        }
        // It may have ended long ago, and the user been added again.
        session.confirm(group.sync()).await?;
        if group.members()?.iter().all(|member| member.user != user) {
            return ended.map(drop);
        }
    }
    let removed = if keep_invites { group.remove_keeping_invites(user) } else { group.remove(user) };
    session.confirm(removed?).await.map(drop)
}

async fn leave(session: &Session, group: GroupId) -> anyhow::Result<()> {
    /// A member that is online commits well within this.
    const USUAL_WAIT: Duration = Duration::from_secs(1);
    let group = session.prepare(group).await?;
    let left = group.leave()?;
    let reassure = async {
        if group.sync().await.is_ok() {
            tokio::time::sleep(USUAL_WAIT).await;
            output::note(
                "The relays have the request. It takes effect once another member is online, even if you stop now.",
            );
        }
        std::future::pending().await
    };
    tokio::select! { biased; left = session.confirm(left) => left.map(drop), never = reassure => never }
}

async fn clear(session: &Session, group: GroupId) -> anyhow::Result<()> {
    let group = session.client.group(group);
    match group.info()?.map(|info| info.status) {
        None => bail!("this device holds no such group"),
        // The device may not have heard of its removal yet.
        Some(Status::Member | Status::Joining) => _ = session.prepare(group.id()).await,
        Some(_) => {}
    }
    let is_former = group.info()?.is_some_and(|info| info.status != Status::Member);
    for id in group.boards_with_work()? {
        if is_former && session.client.board_status(id)?.has_work() {
            let id = if id.key == BoardKey::INDEX { id.group.first_board() } else { id };
            bail!("this is the only copy of some refused work on board {id}; run `board discard` first");
        }
    }
    Ok(group.clear()?)
}

fn role_name(role: Role, is_owner: bool) -> String {
    if is_owner { "owner".into() } else { output::name(role) }
}

fn print_status(group: &Group, format: Format) -> anyhow::Result<()> {
    let (info, members) = (group.info()?, group.members()?);
    let info = info.as_ref().filter(|info| info.status != Status::Joining);
    let roles = members
        .iter()
        .map(|member| (member.user.to_string(), json!(role_name(member.role, member.is_owner))));
    let mut status = json!({
        "title": info.map(|info| &info.title),
        "epoch": info.map(|info| info.epoch),
        "fingerprint": info.map(|info| info.fingerprint),
        "members": members.iter().map(|member| member.user).collect::<Vec<_>>(),
        "roles": roles.collect::<serde_json::Map<_, _>>(),
        "devices": members.iter().map(|member| member.devices.len()).sum::<usize>(),
    });
    if let Some(owner) = info.and_then(|info| info.owner) {
        status["owner"] = json!(owner);
    }
    for member in members.iter().filter(|member| !member.name.is_empty()) {
        status["names"][member.user.to_string()] = json!(member.name);
    }
    if format.json {
        return output::line(status);
    }
    for field in ["title", "epoch", "fingerprint", "devices"] {
        output::line(format_args!("{field}\t{}", output::cell(&status[field])))?;
    }
    members.iter().try_for_each(|member| {
        output::line(format_args!("{}\t{}", role_name(member.role, member.is_owner), member.user))
    })
}

fn print_list(session: &Session, format: Format) -> anyhow::Result<()> {
    let groups = session.client.groups()?.into_iter();
    let rows = groups
        .filter(|info| matches!(info.status, Status::Creating | Status::Member) && !info.is_leaving)
        .map(|info| {
            let role = info.role.map(|role| role_name(role, info.owner == Some(session.client.user())));
            json!({ "group": info.group, "role": role, "title": info.title })
        });
    format.table(&["group", "role", "title"], rows)
}

fn print_former(session: &Session, format: Format) -> anyhow::Result<()> {
    let groups = session.client.groups()?.into_iter();
    let rows = groups.filter(|info| matches!(info.status, Status::Removed | Status::Deleted)).map(|info| {
        let mut row =
            json!({ "group": info.group, "status": output::name(info.status), "title": info.title });
        info.kept_until_unix_s.into_iter().for_each(|date| row["kept_until"] = json!(date));
        row
    });
    format.table(&["group", "status", "title"], rows)
}
