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

    /// Whatever the command is, they go out if their boards are synced while it runs.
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
        let sync = self.sync_ahead_of_changes(&board).await;
        let _turn = self.postponing.lock().await;
        for unmade in board.send_postponed(sync, self.halfway()).await? {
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
