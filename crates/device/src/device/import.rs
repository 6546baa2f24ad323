//! Taking in a whole Yjs document that was made elsewhere.

use tessellate_wire::{BoardId, GroupId};

use super::Device;
use crate::blob::MAX_BLOB_BYTES;
use crate::document::outline;
use crate::rows::Table;
use crate::{BadUpdate, Document, EditId, Error, Store};

pub const MAX_IMPORT_BYTES: usize = MAX_BLOB_BYTES;

/// All that can be said against an import without the board.
pub fn check_import(update: &[u8]) -> Result<(), Error> {
    if update.len() > MAX_IMPORT_BYTES {
        return Err(Error::TooLarge { what: "the update", limit: MAX_IMPORT_BYTES });
    }
    outline::check_alone(update).map_err(|BadUpdate(reason)| {
        BadUpdate(match update.first() {
            None => "it is empty".into(),
            Some(0) => format!("{reason}; if it is in version 2 encoding, use Y.convertUpdateFormatV2ToV1"),
            Some(_) => reason,
        })
        .into()
    })
}

impl<S: Store, D: Document> Device<S, D> {
    /// Makes an open board keep, on every device, whatever is deleted from now on. `None` if it does already, or is
    /// not synced. Then the edit follows once it is, and what other members have deleted until then is not kept.
    pub fn keep_history(&mut self, id: BoardId) -> Result<Option<EditId>, Error> {
        self.keep_history_of(id, &[])
    }

    /// The group's boards that must be open and synced once more, for their history to begin.
    pub fn boards_awaiting_history(&self, group: GroupId) -> Vec<BoardId> {
        let mut boards = Vec::from_iter(self.core.context.rows.boards_in(Table::HistoryWish, group));
        boards.dedup();
        boards
    }

    fn keep_history_of(&mut self, id: BoardId, import: &[u8]) -> Result<Option<EditId>, Error> {
        if !self.takes_edits(id) {
            self.check_writable(id)?;
        }
        self.leave_backstage(id);
        let edit = self.boards.get_mut(&id).and_then(|board| board.keep_history(&mut self.core, import));
        edit.map(|edit| self.apply_edit(id, edit)).transpose()
    }

    /// Makes an edit of whatever an open board lacks of `update`. The result is as of [`Device::apply_difference`].
    /// A refused import changes nothing, so `keeps_history` takes effect only after the checks.
    pub fn import(
        &mut self,
        id: BoardId,
        update: &[u8],
        keeps_history: bool,
    ) -> Result<Option<EditId>, Error> {
        self.check_writable(id)?;
        check_import(update)?;
        let (state, update) =
            (self.board_state(id).ok_or(Error::NotMember)?, outline::without_history_mark(update)?);
        state.check(update).and_then(|()| state.check_ids(update))?;
        if !state.supports(update)? {
            let reason = "it builds on edits that neither it nor the board has; export the whole document";
            return Err(BadUpdate::from(reason).into());
        }
        let history = if keeps_history { self.keep_history_of(id, update)? } else { None };
        let news = self.board_state(id).ok_or(Error::NotMember)?.news_in(update)?;
        let edit = self.apply_difference(id, news)?;
        self.review_refused(id);
        Ok(edit.or(history))
    }
}
