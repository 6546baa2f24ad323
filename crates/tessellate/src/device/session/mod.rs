//! One run of a device, and what it waits for before its deadline.

mod home;
mod listed;
mod notices;
mod postponed;
mod titles;

use std::sync::Mutex;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use futures_util::future::join_all;
use tessellate_sdk::{
    Asked, Board, BoardId, ChangeInfo, Client, Code, Connectivity, Error, Group, GroupId, Pending, Status,
};
use tessellate_wire::Refusal;
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

pub use self::home::{
    REVOKED, SessionArguments, holds_device, open_storage_for, parse_seconds, update_federation, vacate,
    write_private,
};
use self::notices::Notices;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The deadline passed. Whatever was asked for stays on the device and goes out later.
#[derive(Debug, thiserror::Error)]
#[error("not confirmed yet: {0}")]
pub struct NotConfirmed(pub String);

#[derive(Debug, thiserror::Error)]
#[error("the relays refuse this device: {0}")]
pub struct ShutOut(Refusal);

pub struct Session {
    pub client: Client,
    relay_names: [String; RELAYS],
    deadline: Instant,
    waiting_at_start: usize,
    notices: watch::Receiver<Notices>,
    /// They stay open to the end, since relays may have asked for a snapshot.
    boards: Mutex<Vec<Board>>,
    /// Held while postponed edits are made or refused, so that none is refused twice.
    postponing: tokio::sync::Mutex<()>,
}

impl Session {
    /// Fails with [`NotConfirmed`] at the deadline.
    pub async fn confirm<T>(&self, wait: impl Future<Output = Result<T, Error>>) -> anyhow::Result<T> {
        match self.wait_until(self.deadline, wait).await? {
            Some(value) => Ok(value),
            None => Err(self.not_confirmed()?.into()),
        }
    }

    pub fn not_confirmed(&self) -> Result<NotConfirmed, Error> {
        self.reason_for_delay().map(NotConfirmed)
    }

    /// Joins the group if invited, sends what is waiting and commits waiting intents. It gives up on that
    /// halfway to the deadline, so that the caller's own request still has a chance.
    pub async fn prepare(&self, group: GroupId) -> anyhow::Result<Group> {
        let group = self.client.group(group);
        if !self.knows_standing(&group).await? {
            return Err(self.cannot_tell());
        }
        self.wait_until(self.halfway(), sync_and_flush(&group)).await?;
        Ok(group)
    }

    /// Like [`Session::prepare`], and reads the titles of the group's boards.
    pub async fn prepare_list(&self, group: GroupId) -> anyhow::Result<Group> {
        let group = self.prepare(group).await?;
        self.wait_until(self.halfway(), group.sync_boards()).await?;
        Ok(group)
    }

    /// Like [`Session::prepare`], and reads the board, so that an edit replaces what others wrote before it.
    /// Also says whether that has ended. `None` if the device cannot tell by the deadline whether it is in the group.
    pub async fn read_board(&self, id: BoardId) -> anyhow::Result<Option<(Board, bool)>> {
        let board = self.open_board(id)?;
        if !self.knows_standing(board.group()).await? {
            return Ok(None);
        }
        let is_read = self.wait_until(self.halfway(), self.read(&board)).await?.is_some();
        // Without a majority the read ends just then too, and the timeout may come first.
        let is_read = is_read || board.status()?.has_all_in_reach;
        if board.status()?.is_synced {
            self.wait_until(self.halfway(), self.send_postponed(|other| other.group == id.group)).await?;
        } else if is_read {
            self.wait_until(self.halfway(), self.send_to_minority(&board)).await?;
        }
        Ok(Some((board, is_read)))
    }

    /// [`Session::read_board`] for a change that cannot be postponed.
    pub async fn prepare_board(&self, id: BoardId) -> anyhow::Result<Board> {
        self.check_exists(id).await?;
        Ok(self.read_board(id).await?.ok_or_else(|| self.cannot_tell())?.0)
    }

    /// [`Session::read_board`] for a command that changes nothing.
    pub async fn prepare_to_read(&self, id: BoardId) -> anyhow::Result<Board> {
        match self.read_board(id).await? {
            Some((board, _)) => Ok(board),
            None => Err(self.not_confirmed()?.into()),
        }
    }

    /// Ends once the board is as up to date as the relays in reach can make it.
    pub async fn read(&self, board: &Board) -> Result<(), Error> {
        tokio::select! {
            biased;
            synced = board.sync() => synced,
            read = self.read_without_majority(board) => read,
        }
    }

    /// [`Session::shut_out`] for a device that may have been dialling ever more rarely. Each relay that turns it away
    /// makes it try the next at once.
    pub async fn shut_out_later(&self) -> ShutOut {
        let mut notices = self.notices.clone();
        for doors in 1..MAJORITY {
            _ = notices.wait_for(|notices| notices.closed_doors() >= doors).await;
            _ = self.client.network_changed();
        }
        self.shut_out().await
    }

    /// Never ends, unless the relays turn the device away.
    async fn shut_out(&self) -> ShutOut {
        let mut notices = self.notices.clone();
        let reason = notices.wait_for(|notices| notices.reason_shut_out().is_some()).await;
        match reason.ok().and_then(|notices| notices.reason_shut_out().cloned()) {
            Some(refusal) => ShutOut(refusal),
            None => std::future::pending().await,
        }
    }

    /// Prepares the group, asks for a change and waits until it commits.
    pub async fn commit(
        &self,
        group: GroupId,
        change: impl FnOnce(&Group) -> Result<Pending, Error>,
    ) -> anyhow::Result<()> {
        self.confirm(change(&self.prepare(group).await?)?).await.map(drop)
    }

    /// Syncs the board, then calls `print` with whatever the device has, even if the deadline has passed.
    pub async fn report(
        &self,
        id: BoardId,
        print: impl FnOnce(&Board) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let board = self.open_board(id)?;
        print_own_copy(self.sync_board(&board).await, || print(&board))
    }

    pub async fn sync_board(&self, board: &Board) -> anyhow::Result<()> {
        self.confirm_postponed_in(board.group().id()).await?;
        self.confirm(board.sync()).await?;
        if let Some(to) = board.status()?.moved_to {
            crate::output::note(format!("note: this is an old copy, since the board has moved to {to}"));
        }
        self.confirm(drain(board.group())).await?;
        let Some(relay) = board.status()?.claimed_by else { return Ok(()) };
        // It may be the only honest relay with a saved edit.
        let name = &self.relay_names[relay.index()];
        Err(NotConfirmed(format!(
            "relay {name} alone says that it holds more of this board, and has not supplied it"
        ))
        .into())
    }

    /// [`Session::prepare`] for every group.
    pub async fn prepare_everything(&self) -> anyhow::Result<()> {
        self.wait_until(self.halfway(), sync_and_flush_all(&self.client)).await.map(drop)
    }

    /// [`Session::prepare`] for the user's devices and invitations.
    pub async fn prepare_account(&self) -> anyhow::Result<()> {
        self.wait_until(self.halfway(), self.client.sync()).await.map(drop)
    }

    pub async fn sync_everything(&self) -> anyhow::Result<()> {
        self.confirm(self.send_postponed(|_| true)).await?;
        self.confirm(sync_and_flush_all(&self.client)).await
    }

    /// Other commands do not wait for earlier attachments, which may be large or over a quota.
    pub async fn sync_with_attachments(&self) -> anyhow::Result<()> {
        self.sync_everything().await.map_err(as_unconfirmed)?;
        let spans_groups = |it: &ChangeInfo| {
            it.outcome.is_none() && matches!(it.asked, Asked::Offboard { .. } | Asked::DeleteAccount)
        };
        for change in self.client.changes()?.into_iter().filter(spans_groups) {
            // A refusal is reported at the end, like that of any earlier change.
            let outcome = self.confirm(async { Ok(self.client.outcome(change.id).await) }).await?;
            outcome.iter().for_each(super::changes::note_left_out);
        }
        self.confirm(self.client.flush_followers()).await?;
        self.sync_titles().await?;
        for info in self.client.groups()? {
            let awaiting = self.client.group(info.group).boards_awaiting_history()?;
            for id in awaiting.into_iter().filter(|_| info.status == Status::Member) {
                self.sync_board(&self.open_board(id)?).await?;
            }
        }
        self.confirm(self.client.flush_versions()).await?;
        // An earlier release may have erased what refused edits build on, and the export needs that.
        for id in self.client.boards_with_refused_work()? {
            let board = self.open_board(id)?;
            _ = self.wait_until(self.deadline, board.sync()).await;
        }
        // That may have put work back on its way.
        self.confirm(self.client.flush_all()).await?;
        ensure!(self.client.groups_with_refused_work()?.is_empty(), "not all of this device's work is saved");
        Ok(())
    }

    pub fn open_board(&self, id: BoardId) -> Result<Board, Error> {
        self.boards.lock().expect("nothing panics under it").push(self.client.open_board(id)?);
        self.client.open_board(id)
    }

    /// `None` at the deadline.
    async fn wait_until<T>(
        &self,
        deadline: Instant,
        wait: impl Future<Output = Result<T, Error>>,
    ) -> anyhow::Result<Option<T>> {
        tokio::select! {
            biased;
            ended = timeout_at(deadline, wait) => Ok(ended.ok().transpose()?),
            shut_out = self.shut_out() => match count_waiting(&self.client)? > self.waiting_at_start {
                // What this command has asked for will still happen, so it has not failed.
                true => Err(as_unconfirmed(shut_out.into())),
                false => Err(shut_out.into()),
            },
        }
    }

    /// A device that has yet to find its Welcome must not report that it is no member, even if it was once
    /// removed. Fails if it is none.
    async fn knows_standing(&self, group: &Group) -> anyhow::Result<bool> {
        let is_outside = |status| matches!(status, Status::Joining | Status::Removed);
        Ok(group.info()?.is_some_and(|info| !is_outside(info.status))
            || self.wait_until(self.deadline, group.sync()).await?.is_some())
    }

    fn cannot_tell(&self) -> anyhow::Error {
        let reason = self.reason_for_delay().unwrap_or_else(|error| error.to_string());
        anyhow!("cannot tell yet whether this device is in the group, so nothing was changed: {reason}")
    }

    /// Without a majority that can bear witness no sync ends, and the relays in reach have all that can be had.
    /// Relays that are full or being refilled are in reach all the same, so only time shows that.
    async fn read_without_majority(&self, board: &Board) -> Result<(), Error> {
        let halfway = self.halfway();
        let is_cut_off = || self.client.connectivity().map(|it| matches!(it, Connectivity::CutOff { .. }));
        while !((is_cut_off()? || Instant::now() >= halfway) && board.status()?.has_all_in_reach) {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn halfway(&self) -> Instant {
        let now = Instant::now();
        now + self.deadline.saturating_duration_since(now) / 2
    }

    fn reason_for_delay(&self) -> Result<String, Error> {
        if let Some(refusal) = &self.notices.borrow().latest_refusal {
            return Ok(refusal.to_string());
        }
        let causes = [
            Code::Offline,
            Code::NoMajority,
            Code::CannotSave,
            Code::Joining,
            Code::AwaitsMember,
            Code::AwaitsRestore,
            Code::AwaitsRemoval,
            Code::AwaitsKey,
        ];
        let finding = self.client.diagnose()?.into_iter().find(|finding| causes.contains(&finding.code));
        Ok(finding.map_or("the relays did not finish in time".into(), |finding| finding.message))
    }
}

/// For a request that stays on the device. It has not failed if relays may yet take the device in.
pub fn as_unconfirmed(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        // A new token or an upgrade mends any refusal but a revocation.
        Some(ShutOut(refusal)) if *refusal != Refusal::BadCredential => {
            NotConfirmed(error.to_string()).into()
        }
        _ => error,
    }
}

/// Whether the device is not in the group, or can never be, or the board is purged. Its own copy is then all that it will get.
pub fn is_outside(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::NotMember | Error::Purged | Error::TurnedDown(_)))
}

/// [`print_unless_failed`] for a command that only reads, which a new token would let finish.
pub fn print_own_copy(
    synced: anyhow::Result<()>,
    print: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    print_unless_failed(synced.map_err(as_unconfirmed), print)
}

/// What the device has is worth printing after [`NotConfirmed`], but not after a failure.
pub fn print_unless_failed(
    synced: anyhow::Result<()>,
    print: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    if synced.as_ref().err().is_none_or(|error| error.is::<NotConfirmed>()) {
        print()?;
    }
    synced
}

/// The changes, edits and attachments that are on the device and have yet to go out.
fn count_waiting(client: &Client) -> Result<usize, Error> {
    let mut count = client.changes()?.iter().filter(|change| change.outcome.is_none()).count();
    for info in client.groups()? {
        count += client.group(info.group).count_unsaved()?;
    }
    Ok(count)
}

async fn sync_and_flush(group: &Group) -> Result<(), Error> {
    group.sync().await?;
    drain(group).await
}

/// Waits until earlier edits are saved or refused. A refusal is no fault of this command, and is noted at its end.
pub async fn drain(group: &Group) -> Result<(), Error> {
    match group.flush().await {
        Ok(()) | Err(Error::EditRefused) => group.flush_moves().await,
        flushed => flushed,
    }
}

async fn sync_and_flush_all(client: &Client) -> Result<(), Error> {
    client.sync().await?;
    let is_live = |status| matches!(status, Status::Creating | Status::Joining | Status::Member);
    let groups = client.groups()?.into_iter().filter(|info| is_live(info.status));
    let syncs = groups.map(async |info| match sync_and_flush(&client.group(info.group)).await {
        Err(Error::NotMember) => Ok(()),
        synced => synced,
    });
    // One group's failure must not cut the others short.
    join_all(syncs).await.into_iter().collect()
}
