//! Telling a mistyped board id from a true one. Any id opens an empty board, and an edit would make that one.

use tessellate_sdk::{BoardId, BoardInfo, BoardKey, Connectivity, Error};
use tokio::time::sleep;

use super::{POLL_INTERVAL, Session};

impl Session {
    /// For a command that edits. A reader may be waiting for the board.
    /// Fails only if the group's synced list lacks the board. Other faults are left to the command.
    pub async fn check_exists(&self, id: BoardId) -> anyhow::Result<()> {
        // No list has the boards of subdocuments.
        if id.is_first() || id.key.0[0] == BoardKey::INDEX.0[0] {
            return Ok(());
        }
        let group = self.client.group(id.group);
        let found_or_cut_off = async {
            while !(self.is_listed(id)? || matches!(self.client.connectivity()?, Connectivity::CutOff { .. }))
            {
                sleep(POLL_INTERVAL).await;
            }
            Ok(false)
        };
        let is_missing = async {
            tokio::select! {
                biased;
                ended = found_or_cut_off => ended,
                list = group.sync_boards() => list.and_then(|_| Ok(!self.is_listed(id)?)),
            }
        };
        let answer = self.wait_until(self.halfway(), is_missing).await;
        anyhow::ensure!(!self.client.board_status(id)?.is_purged, Error::Purged);
        anyhow::ensure!(
            !matches!(answer, Ok(Some(true))),
            "the group has no such board, or its maker has yet to save it"
        );
        Ok(())
    }

    /// In the trash or not.
    pub fn is_listed(&self, id: BoardId) -> Result<bool, Error> {
        let (group, has_it) =
            (self.client.group(id.group), |list: Vec<BoardInfo>| list.iter().any(|it| it.id == id));
        Ok(has_it(group.boards()?) || has_it(group.trashed_boards()?))
    }
}
