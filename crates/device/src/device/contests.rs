//! Own edits of a key and what becomes of them, for an app that edits a board which it could not sync.

use rand::RngExt;
use tessellate_wire::BoardId;

use super::Device;
use crate::{Document, KeyOutcome, MapKey, Outranking, Store};

impl<S: Store, D: Document> Device<S, D> {
    /// For [`KeyEdit::apply_as`](crate::KeyEdit::apply_as). `None` if the board is synced, and so has no unread value.
    pub fn outranking_client(&mut self, id: BoardId, key: MapKey) -> Option<Outranking> {
        if self.board_status(id).is_synced {
            return None;
        }
        let (unix_s, random) = (self.core.context.calendar.best_guess(), self.core.context.rng.random());
        self.board_state(id)?.outranking_client(key, unix_s, random)
    }

    /// Of an own `update` of an open board. `None` while an edit that may yet count is being downloaded.
    pub fn outcome_of(&mut self, id: BoardId, key: MapKey, update: &[u8]) -> Option<KeyOutcome> {
        let board = self.boards.get(&id)?;
        let undecided =
            if board.is_synced() { Vec::new() } else { board.undecided_updates(&mut self.core)? };
        let undecided: Vec<&[u8]> = undecided.iter().map(|update| &update[..]).collect();
        Some(board.state()?.outcome_of(key, update, &undecided))
    }
}
