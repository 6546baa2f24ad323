//! What a device keeps about a board besides its content: what relays have said of it, and what the app wants of it.

use serde::{Deserialize, Serialize};
use tessellate_wire::{BoardId, GroupId, RelaySet};

use crate::Store;
use crate::rows::{Rows, Table, or_default};

#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    /// Zero if unknown.
    pub edited_unix_s: u64,
    pub listed_by: RelaySet,
    /// The relays that have listed it since it was last checked for news. They will not do so again.
    pub unchecked: RelaySet,
    /// It has a record that a writer has signed, so no relay has made it up.
    pub is_proven: bool,
    pub is_kept_current: bool,
    /// How often relays have listed it.
    #[serde(deserialize_with = "or_default")]
    pub listings: u64,
    /// The same when a share last began that read it and left no deleted content. Its mark as unread says nothing of that.
    #[serde(deserialize_with = "or_default")]
    pub shared_after: Option<u64>,
}

impl Listed {
    pub fn load<S: Store>(rows: &Rows<S>, board: BoardId) -> Option<Listed> {
        rows.get(&Table::Listed.of_board(board))
    }

    pub fn of_group<S: Store>(rows: &Rows<S>, group: GroupId) -> Vec<(BoardId, Listed)> {
        rows.of_boards(Table::Listed, group)
    }

    pub fn change<S: Store>(rows: &mut Rows<S>, board: BoardId, change: impl FnOnce(&mut Listed)) {
        let stored = Listed::load(rows, board).unwrap_or_default();
        let mut listed = stored;
        change(&mut listed);
        if listed != stored {
            rows.put(Table::Listed.of_board(board), &listed);
        }
    }
}
