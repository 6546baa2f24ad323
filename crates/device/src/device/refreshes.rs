//! Giving the app copies of the boards that it keeps current.
//!
//! A copy costs a pass over the board, and so does loading it. So a board stays open while it keeps changing, and the
//! pause between its copies grows with its size.

use tessellate_wire::{BoardId, Time, Topic};

use super::Device;
use crate::reading::listed::Listed;
use crate::timers::REFRESHED_EVERY_MB;
use crate::{Document, Event, Store};

/// A smaller board is simply loaded again.
const FOLLOWED_FROM_BYTES: usize = 16 << 10;

impl<S: Store, D: Document> Device<S, D> {
    /// No check reads a board that is open.
    pub(super) fn ask_for_refresh(&mut self, id: BoardId) {
        if self.boards.contains_key(&id) {
            self.asked_refreshes.insert(id);
            self.core.context.agenda.touch(Topic::Board(id));
        }
    }

    pub(super) fn report_if_asked(&mut self, id: BoardId) {
        if self.asked_refreshes.contains(&id) && self.boards.get(&id).is_some_and(|it| it.has_all_in_reach())
        {
            self.report_refreshed(id);
        }
    }

    /// For a board that the app has not opened. Returns until when it should stay open for further edits.
    pub(super) fn pace_refreshes(&mut self, id: BoardId, is_synced: bool) -> Time {
        let Some(due_at) = self.core.context.backstage.get(&id).map(|it| it.next_report_at) else {
            return Time(0);
        };
        if is_synced && self.owes_refresh(id) && self.core.context.is_due(Topic::Board(id), due_at) {
            self.report_refreshed(id);
        }
        self.core.context.backstage.get(&id).map_or(Time(0), |it| it.next_report_at)
    }

    pub(super) fn report_if_owed(&mut self, id: BoardId) {
        if self.owes_refresh(id) {
            self.report_refreshed(id);
        }
    }

    fn owes_refresh(&self, id: BoardId) -> bool {
        let backstage = self.core.context.backstage.get(&id);
        backstage.is_some_and(|it| it.is_read || self.count_foreign_edits(id) > it.reported)
    }

    pub(super) fn report_refreshed(&mut self, id: BoardId) {
        self.asked_refreshes.remove(&id);
        let (reported, context) = (self.count_foreign_edits(id), &mut self.core.context);
        let mut next_report_at = Time(0);
        if let Some(state) = self.boards.get(&id).and_then(|board| board.state())
            && Listed::load(&context.rows, id).is_some_and(|listed| listed.is_kept_current)
            && let Ok(update) = state.showable_of(state.encode_with(&[]))
        {
            if state.bytes() >= FOLLOWED_FROM_BYTES {
                next_report_at = context.now() + REFRESHED_EVERY_MB.mul_f64(state.bytes() as f64 / 1e6);
            }
            context.emit(Event::Refreshed { board: id, update });
        }
        if let Some(backstage) = context.backstage.get_mut(&id) {
            (backstage.is_read, backstage.reported, backstage.next_report_at) =
                (false, reported, next_report_at);
        }
    }
}
