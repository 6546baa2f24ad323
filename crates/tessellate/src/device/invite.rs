//! Invite links.

use std::time::Duration;

use anyhow::Context;
use clap::Subcommand;
use serde_json::json;
use tessellate_sdk::{DeviceId, GroupId, InviteLink};

use super::account::read_secret;
use super::group::RoleName;
use super::session::{Session, parse_seconds, print_unless_failed};
use crate::output::{self, Format};

#[derive(Subcommand)]
pub enum Command {
    /// Print a secret link that lets its holders join the group
    Create {
        group: GroupId,
        #[arg(long, value_enum, default_value = "editor")]
        role: RoleName,
        /// How long the link works. The default is a week
        #[arg(long, value_name = "SECONDS", default_value = "604800", value_parser = parse_seconds)]
        valid_for: Duration,
        /// How many users may join by it [default: any number]
        #[arg(long, value_name = "USERS")]
        max_uses: Option<u32>,
        /// Keep it open when a viewer or an editor leaves, who can go on reading if it has seen the link
        #[arg(long)]
        outlast_leavers: bool,
    },
    /// List a group's links
    List {
        group: GroupId,
        #[command(flatten)]
        format: Format,
    },
    /// Print a link again, on the device that made it
    Show {
        group: GroupId,
        /// The link's id, from `invite list` or `changes`
        invite: DeviceId,
    },
    /// Stop a link working. Those who have used it stay
    Revoke {
        group: GroupId,
        /// The link's id, from `invite list`
        invite: DeviceId,
    },
    /// Join a group by its link, and print the group's id
    Join {
        /// [default: read from standard input]
        link: Option<String>,
    },
}

impl Command {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Command::Create { group, role, valid_for, max_uses, outlast_leavers } => {
                let terms = tessellate_sdk::LinkTerms { uses: max_uses, outlasts_leavers: outlast_leavers };
                let (link, created) =
                    session.prepare(group).await?.create_invite_with(role.into(), valid_for, terms)?;
                print_unless_failed(session.confirm(created).await.map(drop), || output::line(link))
            }
            Command::List { group, format } => {
                let row = |info: tessellate_sdk::InviteInfo| {
                    json!({
                        "invite": info.invite,
                        "role": output::name(info.role),
                        "expires": info.expires_unix_s,
                        "uses_left": info.terms.uses,
                        "outlasts_leavers": info.terms.outlasts_leavers,
                    })
                };
                let columns = ["invite", "role", "expires"];
                session
                    .report(group.first_board(), |board| {
                        format.table(&columns, board.group().invites()?.into_iter().map(row))
                    })
                    .await
            }
            Command::Show { group, invite } => {
                session
                    .report(group.first_board(), |board| {
                        let link = board.group().invite_link(invite)?;
                        output::line(link.context("this link has ended, or another device made it")?)
                    })
                    .await
            }
            Command::Revoke { group, invite } => {
                session.commit(group, |group| group.revoke_invite(invite)).await
            }
            Command::Join { link } => {
                let link: InviteLink = read_secret(link, "invite link")?;
                let joined = session.confirm(session.client.join(&link)?).await;
                print_unless_failed(joined.map(drop), || output::line(link.group))
            }
        }
    }
}
