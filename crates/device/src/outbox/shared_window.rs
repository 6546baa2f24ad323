//! What all of a group's boards may have in flight together. A device that returns with a backlog on each of thousands
//! would otherwise send them all at once, to one node.

use std::collections::BTreeSet;

use tessellate_wire::{BoardId, Map};

use super::edit_window::MOST_BYTES;

/// A board counts as at least this much, since each costs a request.
const LEAST_SHARE: usize = MOST_BYTES / 128;

#[derive(Default)]
pub(super) struct SharedWindow {
    shares: Map<BoardId, usize>,
    taken: usize,
    waiting: BTreeSet<BoardId>,
    /// It has a window of its own, so that no backlog holds up a keystroke.
    pub edited_last: Option<BoardId>,
}

impl SharedWindow {
    pub fn room_for(&self, board: BoardId) -> usize {
        match self.edited_last == Some(board) {
            true => MOST_BYTES,
            false => MOST_BYTES.saturating_sub(self.taken - self.shares.get(&board).unwrap_or(&0)),
        }
    }

    /// Call it at the end of the board's turn. Returns the board whose turn is next.
    pub fn account(&mut self, board: BoardId, in_flight: usize, wants_more: bool) -> Option<BoardId> {
        let share = if in_flight > 0 { in_flight.max(LEAST_SHARE) } else { 0 };
        let earlier = if share > 0 { self.shares.insert(board, share) } else { self.shares.remove(&board) };
        self.taken = self.taken + share - earlier.unwrap_or(0);
        self.waiting.remove(&board);
        if self.taken < MOST_BYTES {
            return self.waiting.pop_first();
        }
        self.waiting.extend(wants_more.then_some(board));
        None
    }
}
