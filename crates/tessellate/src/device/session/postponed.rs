//! Sending the edits that earlier commands have postponed.

use futures_util::future::try_join_all;
use tessellate_sdk::{Board, BoardId, Error, GroupId, KeyEdit, Unmade};
use tokio::time::sleep;

use super::{POLL_INTERVAL, Session};
use crate::output::{self, printable};

impl Session {
    pub async fn confirm_postponed_in(&self, group: GroupId) -> anyhow::Result<()> {
        self.confirm(self.send_postponed(|id| id.group == group)).await
    }

    /// Whatever the command is, they go out if their boards are read while it runs.
    pub(super) async fn sending_postponed<T>(&self, work: impl Future<Output = T>) -> T {
        let sending = async {
            // A command that needs them meets the same failure.
            _ = self.send_postponed(|_| true).await;
            std::future::pending().await
        };
        tokio::select! { biased; done = work => done, never = sending => never }
    }

    pub(super) async fn send_postponed(&self, is_wanted: impl Fn(&BoardId) -> bool) -> Result<(), Error> {
        let boards = self.client.boards_with_postponed()?.into_iter().filter(is_wanted);
        try_join_all(boards.map(|id| self.send_postponed_of(id))).await.map(drop)
    }

    async fn send_postponed_of(&self, id: BoardId) -> Result<(), Error> {
        let board = self.client.open_board(id)?;
        let sync = tokio::select! {
            biased;
            sync = self.sync_ahead_of_changes(&board) => sync,
            sent = self.send_all_to_minority(&board) => return sent,
        };
        let turn = self.postponing.lock().await;
        note_unmade(id, board.send_postponed(sync, self.halfway()).await?);
        drop(turn);
        match board.status()?.moved_to.map(|group| group.first_board()) {
            Some(to) if !self.client.postponed(to)?.is_empty() => Box::pin(self.send_postponed_of(to)).await,
            _ => Ok(()),
        }
    }

    /// Ends only if no edit is left that needs a sync.
    async fn send_all_to_minority(&self, board: &Board) -> Result<(), Error> {
        self.await_two_relays().await?;
        self.read_without_majority(board).await?;
        self.send_to_minority(board).await?;
        if !self.client.postponed(board.id())?.is_empty() {
            std::future::pending::<()>().await;
        }
        Ok(())
    }

    /// Two relays can save a value, so it need not wait for a majority.
    pub(super) async fn send_to_minority(&self, board: &Board) -> Result<(), Error> {
        if self.client.can_save()? && !self.client.postponed(board.id())?.is_empty() {
            // What was read before may have been only one relay's.
            board.read_relays_in_reach().await?;
            let _turn = self.postponing.lock().await;
            note_unmade(board.id(), board.send_postponed_to_minority()?);
        }
        Ok(())
    }

    /// One relay can pass a value on but not save it, so a second gets half of the time to turn up and be read.
    /// Returns whether two have been read.
    pub async fn read_relays_that_can_save(&self, board: &Board) -> anyhow::Result<bool> {
        if self.client.can_save()? || board.status()?.is_synced {
            return Ok(true);
        }
        output::note("waiting: fewer than two relays in reach can save edits");
        let read = async {
            self.await_two_relays().await?;
            board.read_relays_in_reach().await
        };
        Ok(self.wait_until(self.halfway(), read).await?.is_some())
    }

    async fn await_two_relays(&self) -> Result<(), Error> {
        while !self.client.can_save()? {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// [`Board::sync`] also waits for the device's changes to the group, which may wait for postponed edits.
    async fn sync_ahead_of_changes(&self, board: &Board) -> Result<(), Error> {
        let group = Some(board.id().group);
        let has_change = || {
            self.client.changes().map(|all| all.iter().any(|it| it.group == group && it.outcome.is_none()))
        };
        let read = async {
            while !(board.status()?.is_synced && has_change()?) {
                sleep(POLL_INTERVAL).await;
            }
            Ok(())
        };
        tokio::select! { biased; synced = board.sync() => synced, read = read => read }
    }
}

fn note_unmade(id: BoardId, all: Vec<Unmade>) {
    for unmade in all {
        output::note(match unmade {
            Unmade::Refused(cause) => format!("note: an earlier edit was refused: {cause}"),
            Unmade::Overtaken(KeyEdit { key, value, .. }) => format!(
                "note: an earlier `{}` of `{}` was not made, since board {id} has a value there that this \
                 device had not seen",
                if value.is_some() { "set" } else { "unset" },
                printable(&key)
            ),
        });
    }
}
