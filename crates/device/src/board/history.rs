//! Beginning to keep a board's history.
//!
//! The edit that does so lists all that was deleted before, or members that have yet to drop that would keep it for
//! good. Only a synced board knows it. Until then the wish is stored, with what this device has deleted since.

use bytes::Bytes;

use super::Board;
use super::content::Content;
use crate::context::{Core, Standing};
use crate::outbox::Outbox;
use crate::rows::Table;
use crate::{Document, Store};

impl<D: Document> Board<D> {
    /// Returns the edit that begins the history, or adds to it the deleted content in `import`, if that is due now.
    pub fn keep_history<S: Store>(&mut self, core: &mut Core<S>, import: &[u8]) -> Option<Vec<u8>> {
        let content = &mut self.full.as_mut()?.content;
        content.state.wish_for_history(import);
        let knows_all = self.is_synced || core.standing(self.id.group) == Standing::Creator;
        let edit = (knows_all || content.state.keeps_history()).then(|| content.state.grant_history_wish());
        content.store_history_wish(core);
        edit.flatten()
    }
}

impl<D: Document> Content<D> {
    pub fn load_history_wish<S: Store>(&mut self, core: &Core<S>) {
        if let Some(wish) = core.context.rows.get_bytes(&Table::HistoryWish.of_board(self.board)) {
            self.state.wish_for_history(&[]);
            self.state.keep_deletions(&wish);
        }
    }

    pub fn keep_own_deletions<S: Store>(&mut self, core: &mut Core<S>, update: &[u8]) {
        if self.state.keep_deletions(update) {
            self.store_history_wish(core);
        }
    }

    /// Call it when the board has become synced.
    pub fn grant_history_wish<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox) {
        if self.state.history_wish().is_some() {
            let edit = self
                .state
                .grant_history_wish()
                .filter(|_| core.standing(self.board.group) == Standing::Writer);
            edit.into_iter().for_each(|edit| self.publish(core, outbox, Bytes::from(edit)));
            self.store_history_wish(core);
        }
    }

    fn store_history_wish<S: Store>(&self, core: &mut Core<S>) {
        let key = Table::HistoryWish.of_board(self.board);
        match self.state.history_wish() {
            Some(wish) => core.context.rows.put_bytes(key, wish),
            None => core.context.rows.delete(key),
        }
    }
}
