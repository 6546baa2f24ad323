//! Commands that act as one device of a user.

mod account;
mod attachment;
mod board;
mod board_list;
mod changes;
mod ending;
mod group;
mod invite;
mod keys;
mod owning;
mod salvage;
mod session;
mod transfer;
mod upgrade;
mod vault;
mod versions;

use std::path::PathBuf;

use clap::{Args, Subcommand};
use salvage::resume_or_salvage;
pub use session::NotConfirmed;
use session::{Session, SessionArguments};

use crate::{output, pipes};

#[derive(Subcommand)]
pub enum Command {
    /// Make a user with one device, and print the user's id
    Init(WithSession<account::Init>),
    /// Make a new device from the user's recovery key, or from a vault
    Recover(WithSession<account::Recover>),
    /// Print the user's id
    Whoami(SessionArguments),
    /// Join groups, and send every edit and change that is waiting
    Sync(SessionArguments),
    /// List the changes that are waiting on this device
    Changes(WithSession<changes::List>),
    /// Link, list and revoke the user's devices
    Device(Family<account::DeviceCommand>),
    /// Replace the user's recovery key, or wrap it under a secret
    RecoveryKey(Family<account::RecoveryKeyCommand>),
    /// End the user's account
    Account(Family<ending::Command>),
    /// Create groups and change their members
    Group(Family<group::Command>),
    /// Remove a user from every group that this user owns
    Offboard(WithSession<owning::Offboard>),
    /// Make and use invite links
    Invite(Family<invite::Command>),
    /// Read and edit a group's board
    Board(Family<board::Command>),
    /// Store and fetch a board's files
    Attachment(Family<attachment::Command>),
}

#[derive(Args)]
pub struct WithSession<T: Args> {
    #[command(flatten)]
    command: T,
    #[command(flatten)]
    session: SessionArguments,
}

#[derive(Args)]
pub struct Family<T: Subcommand> {
    #[command(subcommand)]
    command: T,
    #[command(flatten)]
    session: SessionArguments,
}

impl Command {
    pub async fn run(self, home: PathBuf) -> anyhow::Result<()> {
        // The others print a few lines, which a pipe holds, and some wait for what their reader does with those.
        let may_print_much = match &self {
            Command::Board(Family { command, .. }) => !matches!(command, board::Command::Watch { .. }),
            other => matches!(other, Command::Attachment(_) | Command::Group(_) | Command::Changes(_)),
        };
        let work = self.run_in(home);
        if may_print_much { pipes::print_after(work).await } else { work.await }
    }

    async fn run_in(self, home: PathBuf) -> anyhow::Result<()> {
        match self {
            Command::Init(init) => init.command.run(&home, init.session).await,
            Command::Recover(recover) => recover.command.run(&home, recover.session).await,
            Command::Whoami(session) => {
                Session::resume(&home, session, async |session| output::line(session.client.user())).await
            }
            Command::Sync(session) => Session::resume(&home, session, Session::sync_with_attachments).await,
            Command::Changes(WithSession { command, session }) => {
                Session::resume(&home, session, async |session| command.run(session).await).await
            }
            Command::Offboard(WithSession { command, session }) => {
                Session::resume(&home, session, async |session| command.run(session).await).await
            }
            Command::Device(Family { command, session }) => command.run(&home, session).await,
            Command::RecoveryKey(Family { command, session }) => command.run(&home, session).await,
            Command::Account(Family { command: ending::Command::Delete, session }) => {
                ending::delete(&home, session).await
            }
            Command::Group(Family { command, session }) => {
                Session::resume(&home, session, async |session| command.run(session).await).await
            }
            Command::Invite(Family { mut command, session }) => {
                // Before the session, whose timeout is for the relays alone.
                if let invite::Command::Join { link: link @ None } = &mut command {
                    *link = Some(account::read_input::<tessellate_sdk::InviteLink>()?);
                }
                Session::resume(&home, session, async |session| command.run(session).await).await
            }
            Command::Board(Family { mut command, session }) => {
                if let board::Command::Import(import) = &mut command {
                    import.read_input()?;
                }
                let wanted = command.wanted();
                resume_or_salvage(&home, session, wanted, async |session| command.run(session).await).await
            }
            Command::Attachment(Family { mut command, session }) => {
                command.read_input()?;
                let wanted = command.wanted();
                resume_or_salvage(&home, session, wanted, async |session| command.run(session).await).await
            }
        }
    }
}
