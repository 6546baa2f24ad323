//! A group's boards: making, listing and opening them, and waiting for their unsaved work.

use tessellate_device::{Preloading, WorkSoFar};

use crate::shared::Core;
use crate::view::View;
use crate::{Board, BoardId, BoardInfo, BoardKey, BoardStatus, Client, Error, Group, Result};

impl Client {
    /// Loads what the device has of the board, and follows it live until the last handle is dropped.
    pub fn open_board(&self, id: BoardId) -> Result<Board> {
        let view = || View::of(crate::board::empty_document(), std::sync::Arc::downgrade(&self.shared.0));
        let mut preloading = self.shared.read(|state| {
            state.device.check_spelling(id)?;
            Ok((!state.open_boards.contains_key(&id)).then(|| state.device.begin_preloading(id)))
        })?;
        // Outside the lock, so that other boards go on.
        preloading.iter_mut().for_each(Preloading::finish);
        Board::open(self.group(id.group), id.key, |device| match preloading {
            Some(preloaded) => Ok(device.open_preloaded_board(id, view(), preloaded)?),
            None => Ok(device.open_board(id, view())?),
        })
    }

    /// Each group's first board. From now on, [`Event::Listed`](crate::Event::Listed) says when an entry changes.
    pub fn first_boards(&self) -> Result<Vec<BoardInfo>> {
        let groups = self.groups()?;
        self.shared
            .act(|state| Ok(groups.iter().filter_map(|info| state.device.first_board(info.group)).collect()))
    }

    /// It also counts the unsaved and refused work of a board that is not open.
    pub fn board_status(&self, id: BoardId) -> Result<BoardStatus> {
        self.shared.read(|state| Ok(state.device.board_status(id)))
    }

    /// The boards on which this device holds refused edits or attachments. Refused titles count for the first board.
    pub fn boards_with_refused_work(&self) -> Result<Vec<BoardId>> {
        let shown = |id: BoardId| if id.key == BoardKey::INDEX { id.group.first_board() } else { id };
        let mut boards: Vec<BoardId> =
            self.shared.read(|state| Ok(state.device.boards_with_refused_work().map(shown).collect()))?;
        boards.sort_unstable();
        boards.dedup();
        Ok(boards)
    }

    /// Erases this device's refused edits and attachments on one board. Export them first if they are wanted.
    pub fn discard_refused(&self, id: BoardId) -> Result<()> {
        self.change(|device| device.discard_refused(id))
    }

    /// Waits until none of this device's work on any board is on its way to being saved. Some may have been refused.
    #[doc(hidden)]
    pub async fn flush_all(&self) -> Result<()> {
        self.shared.wait_for(|state| Ok((!state.device.has_waiting_work()).then_some(()))).await
    }

    pub(crate) fn change(&self, change: impl FnOnce(&mut Core)) -> Result<()> {
        self.shared.act(|state| {
            change(&mut state.device);
            Ok(())
        })
    }
}

impl Group {
    /// Opens the group's first board.
    pub fn open_board(&self) -> Result<Board> {
        self.board(BoardKey::FIRST)
    }

    /// Opens any of its boards, as [`Client::open_board`] does.
    pub fn board(&self, key: BoardKey) -> Result<Board> {
        self.client.open_board(BoardId { group: self.id, key })
    }

    /// For load generators: the same on the wire, but nothing that arrives is checked, decrypted, merged or
    /// stored. Write to it with [`Board::apply_update`]. Unless `is_live`, nothing arrives.
    #[cfg(feature = "light")]
    pub fn open_light_board(&self, key: BoardKey, is_live: bool) -> Result<Board> {
        Board::open(self.clone(), key, |device| {
            device.open_light_board(BoardId { group: self.id, key }, is_live);
            Ok(())
        })
    }

    /// Makes a further board, which can be edited at once, even offline. [`Group::flush`] waits until it is saved.
    pub fn create_board(&self, title: &str) -> Result<BoardId> {
        self.client.shared.act(|state| Ok(state.device.create_board(self.id, title)?.0))
    }

    /// The first board has the group's title, which [`Group::set_title`] changes.
    pub fn rename_board(&self, key: BoardKey, title: &str) -> Result<()> {
        let id = BoardId { group: self.id, key };
        self.client.shared.act(|state| Ok(state.device.rename_board(id, title).map(drop)?))
    }

    /// The boards that the device knows of, from the first on. It keeps this list current from now on, and
    /// [`Event::Listed`](crate::Event::Listed) says when it has changed.
    pub fn boards(&self) -> Result<Vec<BoardInfo>> {
        self.client.shared.act(|state| Ok(state.device.boards(self.id)))
    }

    #[doc(hidden)]
    pub fn holds_titles(&self) -> Result<bool> {
        self.client.shared.act(|state| Ok(state.device.holds_titles(self.id)))
    }

    /// Does [`Group::sync`], and gives the list once it has every board that was saved before this call.
    pub async fn sync_boards(&self) -> Result<Vec<BoardInfo>> {
        self.start_sync()?;
        self.client.change(|device| device.sync_list(self.id))?;
        let is_synced =
            |device: &Core| Ok(self.settled_info(device)?.filter(|_| device.is_list_synced(self.id)));
        loop {
            self.client.shared.wait_for(|state| is_synced(&state.device)).await?;
            let listed = |device: &mut Core| (device.boards(self.id), device.is_list_synced(self.id));
            if let (boards, true) = self.client.shared.act(|state| Ok(listed(&mut state.device)))? {
                return Ok(boards);
            }
        }
    }

    /// Has the device read a closed board now and after each edit, so that it is current offline. The choice is stored.
    /// [`Event::Refreshed`](crate::Event::Refreshed) gives its content each time.
    pub fn keep_current(&self, key: BoardKey, is_kept: bool) -> Result<()> {
        self.client
            .shared
            .act(|state| Ok(state.device.keep_current(BoardId { group: self.id, key }, is_kept)?))
    }

    /// Waits until this device's edits to all the group's boards are saved, those of earlier runs included. Fails with
    /// [`Error::EditRefused`] while it holds refused ones that their board lacks. See [`Group::discard_refused`].
    pub async fn flush(&self) -> Result<()> {
        let mut outcome = Ok(());
        for id in self.boards_with_work()? {
            let mut wait = WorkSoFar::edits_on(id);
            self.client.shared.wait_for(|state| Ok(state.device.has_ended(&mut wait).then_some(()))).await?;
            if self.client.board_status(id)?.refused > 0 {
                self.client.change(|device| device.review_refused(id))?;
            }
            if self.client.board_status(id)?.refused > 0 {
                outcome = Err(Error::EditRefused);
            }
        }
        outcome
    }

    /// Like [`Group::flush`], for attachments. It fails with [`Error::AttachmentRefused`]. A quota can hold one up for good.
    pub async fn flush_attachments(&self) -> Result<()> {
        // One board's refusal must not cut the wait for the others short.
        let mut flushed = Ok(());
        for id in self.boards_with_work()? {
            let mut wait = WorkSoFar::on(id);
            let mut has_ended = |device: &Core| {
                let status = device.board_status(id);
                status.unsaved_attachments + status.unfinished_attachments == 0
                    || device.have_uploads_ended(&mut wait)
            };
            self.client.shared.wait_for(|state| Ok(has_ended(&state.device).then_some(()))).await?;
            if self.client.board_status(id)?.refused_attachments > 0 {
                flushed = Err(Error::AttachmentRefused);
            }
        }
        flushed
    }

    /// How many edits, titles and attachments of this device's are on their way to being saved, on all the boards.
    pub fn count_unsaved(&self) -> Result<usize> {
        let statuses = self.boards_with_work()?.map(|id| self.client.board_status(id));
        statuses.map(|status| status.map(|status| status.unsaved_work())).sum()
    }

    /// Erases this device's refused edits and attachments on all the boards. Export them first if they are wanted.
    pub fn discard_refused(&self) -> Result<()> {
        self.boards_with_work()?.try_for_each(|id| self.client.discard_refused(id))
    }

    /// [`Client::board_status`] for the first board.
    pub fn board_status(&self) -> Result<BoardStatus> {
        self.client.board_status(self.id.first_board())
    }

    /// Whether the first board must be open and synced once more, for [`Board::keep_history`] to take effect.
    pub fn awaits_history(&self) -> Result<bool> {
        Ok(self.boards_awaiting_history()?.contains(&self.id.first_board()))
    }

    /// All the boards of which that is true.
    pub fn boards_awaiting_history(&self) -> Result<Vec<BoardId>> {
        self.client.shared.read(|state| Ok(state.device.boards_awaiting_history(self.id)))
    }

    /// The first board, and the others that may have unsaved or refused work.
    #[doc(hidden)]
    pub fn boards_with_work(&self) -> Result<impl Iterator<Item = BoardId> + use<>> {
        self.client.shared.read(|state| Ok(state.device.boards_with_work(self.id).into_iter()))
    }
}
