//! Own edits that were waiting for their [premises](super::premises) when damage took the stored board, and those with it.

use tessellate_wire::{BoardId, Topic};

use super::content::Content;
use crate::context::Core;
use crate::outbox::Outbox;
use crate::rows::Table;
use crate::{Document, Store};

/// Of the row that marks such a board, until it has been read again.
pub(super) fn key(board: BoardId) -> Vec<u8> {
    Table::Gate.numbered(Topic::Board(board), 0)
}

impl<D: Document> Content<D> {
    /// Call it while the device has read all that its relay holds. No member could show an edit whose premises a
    /// synced board lacks, so that is kept as refused.
    pub fn find_lost_premises<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox, is_synced: bool) {
        if !self.has_lost_premises || !self.is_complete() {
            return;
        }
        if outbox.backlog(self.board).into_iter().all(|update| self.state.supports(update) != Ok(false)) {
            self.premises.wait_for_all(&self.kept);
        } else if is_synced {
            outbox.give_up_writing(core, Topic::Board(self.board), self.board);
        } else {
            return;
        }
        self.has_lost_premises = false;
        core.context.rows.delete(key(self.board));
    }
}
