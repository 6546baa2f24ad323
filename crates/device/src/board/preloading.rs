//! Loading a stored board's state apart from the device, so that a driver with threads holds up no other board meanwhile.

use bytes::Bytes;
use tessellate_wire::BoardId;

use super::journal::Row;
use crate::rows::{Rows, Table};
use crate::{BoardState, Store};

/// From [`Device::begin_preloading`](crate::Device::begin_preloading).
pub struct Preloading {
    board: BoardId,
    updates: Vec<Bytes>,
    state: Option<BoardState>,
}

impl Preloading {
    pub(crate) fn of<S: Store>(rows: &Rows<S>, board: BoardId) -> Preloading {
        let rows = rows.scan::<Row>(&Table::Journal.of_board(board)).into_iter();
        Preloading { board, updates: rows.flat_map(|(.., row)| row.updates).collect(), state: None }
    }

    /// Takes time by the board's size.
    pub fn finish(&mut self) {
        let state = self.state.insert(BoardState::default());
        // A bad one is skipped, as on any loading.
        self.updates.iter().filter(|it| !it.is_empty()).for_each(|update| _ = state.add(update.clone()));
    }

    /// Takes the updates that it stands for off those that are stored now, unless they have been folded or erased since.
    pub(super) fn take_from(self, board: BoardId, stored: &mut Vec<Bytes>) -> Option<BoardState> {
        let state = self.state.filter(|_| self.board == board && stored.starts_with(&self.updates))?;
        stored.drain(..self.updates.len());
        Some(state)
    }
}

#[cfg(test)]
mod tests {
    use tessellate_wire::GroupId;

    use super::*;

    #[test]
    fn only_what_has_been_stored_since_is_left_to_load() {
        let (board, [first, second]) = (GroupId([1; 32]).first_board(), [1, 2].map(deletion_by));
        let preloaded = || {
            let mut preloading = Preloading { board, updates: vec![first.clone()], state: None };
            preloading.finish();
            preloading
        };
        let mut stored = vec![first.clone(), second.clone()];
        assert_eq!(preloaded().take_from(board, &mut stored).unwrap().bytes(), first.len());
        assert_eq!(stored, [second]);
        assert!(preloaded().take_from(board, &mut stored).is_none() && stored.len() == 1);
    }

    fn deletion_by(client: u8) -> Bytes {
        vec![0, 1, client, 1, 0, 1].into()
    }
}
