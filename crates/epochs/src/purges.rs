//! The rows that say which boards are purged. They are written before those of their epoch, so no crash forgets one.

use tessellate_relay_base::rows::Table;
use tessellate_storage::Store;
use tessellate_wire::{BoardId, BoardKey, GroupId};

pub fn is_purged(store: &dyn Store, board: BoardId) -> bool {
    !board.is_first() && Table::Purged.get::<()>(store, &board.to_bytes()).is_some()
}

/// Returns those that are new here.
pub fn note(store: &mut dyn Store, group: GroupId, keys: &[BoardKey]) -> Vec<BoardId> {
    let mut boards = Vec::new();
    for board in keys.iter().map(|key| BoardId { group, key: *key }) {
        if !is_purged(store, board) {
            Table::Purging.put(store, &board.to_bytes(), &board);
            Table::Purged.put(store, &board.to_bytes(), &());
            boards.push(board);
        }
    }
    boards
}
