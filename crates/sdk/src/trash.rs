//! A group's trash, and purging its boards.

use crate::{BoardId, BoardInfo, BoardKey, Group, Pending, Result};

impl Group {
    /// Moves a further board from [`Group::boards`] to [`Group::trashed_boards`], and changes nothing else. Any editor
    /// may, also offline. [`Group::flush`] waits until that is saved.
    pub fn trash_board(&self, key: BoardKey) -> Result<()> {
        self.set_trashed(key, true)
    }

    pub fn untrash_board(&self, key: BoardKey) -> Result<()> {
        self.set_trashed(key, false)
    }

    /// As far as the device knows. [`Group::sync_boards`] brings this list up to date too.
    pub fn trashed_boards(&self) -> Result<Vec<BoardInfo>> {
        self.client.shared.act(|state| Ok(state.device.trashed_boards(self.id)))
    }

    /// For the owner, or any admin if there is none. Once this commits, relays erase the boards with their attachments and versions, which cannot be
    /// undone. It fails, and purges none, if the device does not know one of them.
    pub fn purge_boards(&self, keys: &[BoardKey]) -> Result<Pending> {
        self.client.shared.act(|state| {
            let change = state.device.purge_boards(self.id, keys)?;
            Ok(Pending::of(state, change))
        })
    }

    fn set_trashed(&self, key: BoardKey, is_trashed: bool) -> Result<()> {
        let id = BoardId { group: self.id, key };
        self.client.shared.act(|state| Ok(state.device.set_trashed(id, is_trashed).map(drop)?))
    }
}
