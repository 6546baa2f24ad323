//! Noticing live records that a slow line holds up. They come in order, so no gap shows that the device is behind.

use tessellate_wire::device::ToDevice;
use tessellate_wire::parts::Part;
use tessellate_wire::{BoardId, Time};

use super::timers::SLOW_RUN_AFTER;
use crate::timers::NEXT_PART_WITHIN;

#[derive(Default)]
pub(crate) struct SlowRuns {
    /// The boards whose runs have come as bulk since the line was last idle. Each has the time of its first part,
    /// until it is reported.
    boards: Vec<(BoardId, Option<Time>)>,
    part_at: Time,
}

impl SlowRuns {
    /// Returns an open board whose records have been arriving for a while, once for each spell of bulk.
    pub fn handle_part(
        &mut self,
        part: &Part,
        is_open: impl Fn(&BoardId) -> bool,
        now: Time,
    ) -> Option<BoardId> {
        if !part.is_bulk {
            return None;
        }
        let was_idle = now - std::mem::replace(&mut self.part_at, now) > NEXT_PART_WITHIN;
        if was_idle && part.is_first {
            self.boards = Vec::new();
        }
        if part.is_first
            && let Some(board) = ToDevice::board_of_run(&part.bytes).filter(is_open)
            && self.boards.iter().all(|(known, _)| *known != board)
        {
            self.boards.push((board, Some(now)));
        }
        self.boards
            .iter_mut()
            .find_map(|(board, since)| since.take_if(|at| now - *at >= SLOW_RUN_AFTER).map(|_| *board))
    }
}
