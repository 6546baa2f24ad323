//! What has become of an own edit of a key, for an app that edits a board which it could not sync.

use tessellate_wire::BoardId;

use super::Device;
use crate::{Document, KeyOutcome, MapKey, Store};

impl<S: Store, D: Document> Device<S, D> {
    /// Of an own `update` of an open board. `None` while an edit that may yet count is being downloaded.
    pub fn outcome_of(&mut self, id: BoardId, key: MapKey, update: &[u8]) -> Option<KeyOutcome> {
        let board = self.boards.get(&id)?;
        let undecided =
            if board.is_synced() { Vec::new() } else { board.undecided_updates(&mut self.core)? };
        let undecided: Vec<&[u8]> = undecided.iter().map(|update| &update[..]).collect();
        Some(board.state()?.outcome_of(key, update, &undecided))
    }
}
