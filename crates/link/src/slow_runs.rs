//! Noticing live records that a slow line holds up. They come in order, so no gap shows that the device is behind.

use tessellate_wire::device::ToDevice;
use tessellate_wire::parts::{ONE_FLIGHT_BYTES, Part};
use tessellate_wire::{BoardId, Time};

use super::timers::SLOW_RUN_AFTER;
use tessellate_device_base::timers::NEXT_PART_WITHIN;

#[derive(Default)]
pub struct SlowRuns {
    /// The open boards whose runs have been bulk since the line was last idle.
    boards: Vec<Awaited>,
    busy_at: Time,
}

struct Awaited {
    board: BoardId,
    /// Until it is reported.
    since: Option<Time>,
    /// How many large runs the gateway has announced and not delivered.
    queued: usize,
}

impl SlowRuns {
    pub fn handle_queued(&mut self, board: BoardId, now: Time) {
        self.note_busy(true, now);
        let awaited = self.awaited(board, now);
        awaited.since.get_or_insert(now);
        awaited.queued += 1;
    }

    pub fn handle_part(&mut self, part: &Part, is_open: impl Fn(&BoardId) -> bool, now: Time) {
        if part.is_bulk {
            self.note_busy(part.is_first, now);
            if part.is_first
                && let Some(board) = ToDevice::board_of_run(&part.bytes).filter(is_open)
            {
                self.awaited(board, now);
            }
        }
    }

    /// Takes the messages that a part has completed.
    pub fn handle_whole(&mut self, whole: &[u8]) {
        let board = ToDevice::board_of_run(whole).filter(|_| whole.len() > ONE_FLIGHT_BYTES);
        if let Some(awaited) = self.boards.iter_mut().find(|it| Some(it.board) == board && it.queued > 0) {
            awaited.queued -= 1;
            awaited.since.take_if(|_| awaited.queued == 0);
        }
    }

    /// A board whose records have been on their way for a while, once it `can_ask` how many there are.
    pub fn take_slow(&mut self, can_ask: impl Fn(&BoardId) -> bool, now: Time) -> Option<BoardId> {
        self.boards.iter_mut().find_map(|Awaited { board, since, .. }| {
            since.take_if(|at| now - *at >= SLOW_RUN_AFTER && can_ask(board)).map(|_| *board)
        })
    }

    fn note_busy(&mut self, begins_message: bool, now: Time) {
        if now - std::mem::replace(&mut self.busy_at, now) > NEXT_PART_WITHIN && begins_message {
            self.boards = Vec::new();
        }
    }

    fn awaited(&mut self, board: BoardId, now: Time) -> &mut Awaited {
        let index = self.boards.iter().position(|it| it.board == board).unwrap_or_else(|| {
            self.boards.push(Awaited { board, since: Some(now), queued: 0 });
            self.boards.len() - 1
        });
        &mut self.boards[index]
    }
}
