//! Opening a board that the app has closed, for a snapshot or to check what own edits build on.
//!
//! Relays trim nothing on one writer's word. Without this, a board that the other writers seldom open would
//! grow with its age.

use bytes::Bytes;
use rand::RngExt;
use tessellate_wire::{BoardId, DeviceId, Time, Topic};

use super::Device;
use crate::board::Board;
use crate::context::{Backstage, Standing};
use crate::reading::news::News;
use crate::timers::{LINGER, LONGEST_BACKSTAGE, TRY_AGAIN_AFTER};
use crate::{Document, Edits, Store};

impl<S: Store, D: Document> Device<S, D> {
    pub(super) fn handle_snapshot_wanted(&mut self, id: BoardId, confirm: Option<Bytes>) {
        let context = &mut self.core.context;
        if !context.config.takes_snapshots {
            return;
        }
        context.agenda.touch(Topic::Board(id));
        if let Some(backstage) = context.backstage.as_mut().filter(|backstage| backstage.board == id) {
            backstage.until = context.clock.now + LONGEST_BACKSTAGE;
            if confirm.is_some() {
                return backstage.notice = confirm;
            }
        }
        if let Some(board) = self.boards.get_mut(&id) {
            board.handle_snapshot_wanted(&mut self.core, confirm.as_deref());
        } else if confirm.is_some() {
            self.open_backstage(id, confirm);
        }
    }

    /// Only an open board can find out that relays hold what its edits build on, or condense edits that a quota keeps out.
    pub(super) fn open_if_held_back(&mut self, id: BoardId) {
        let is_needed = self.outbox.held_back(id).is_some() || self.outbox.awaits_review(id);
        if is_needed {
            self.open_backstage_or_retry(id);
        }
    }

    /// Returns whether it could. If not, the board is soon attended to again.
    pub(super) fn open_backstage_or_retry(&mut self, id: BoardId) -> bool {
        let is_open = self.open_backstage(id, None);
        if !is_open {
            self.core.context.agenda.wake(Topic::Board(id), self.core.context.now() + TRY_AGAIN_AFTER);
        }
        is_open
    }

    /// Returns whether it could.
    fn open_backstage(&mut self, id: BoardId, notice: Option<Bytes>) -> bool {
        let can_open = self.core.context.backstage.is_none()
            && !self.outbox.light.contains(&id)
            && self.core.standing(id.group) == Standing::Writer;
        if can_open {
            let context = &mut self.core.context;
            context.backstage = Some(Backstage {
                board: id,
                notice,
                until: context.now() + LONGEST_BACKSTAGE,
                busy_at: Time(0),
                seen: 0,
            });
            let document = D::empty(context.rng.random());
            let board = Board::open(&mut self.core, &self.outbox, id, document);
            self.core
                .context
                .backstage
                .iter_mut()
                .for_each(|it| it.seen = count_foreign(&board, self.core.id));
            self.follow_live(id, board);
        }
        can_open
    }

    /// Checks the snapshot once the board is read, and closes the board after that.
    pub(super) fn advance_backstage(&mut self, id: BoardId) {
        let context = &mut self.core.context;
        let backstage = context.backstage.as_mut().filter(|backstage| backstage.board == id);
        let (Some(backstage), Some(board)) = (backstage, self.boards.get_mut(&id)) else { return };
        if let Some(notice) = backstage.notice.take_if(|_| board.is_synced()) {
            board.handle_snapshot_wanted(&mut self.core, Some(&notice));
            self.core.context.agenda.touch(Topic::Board(id));
        }
        let context = &mut self.core.context;
        let is_renewing = context.is_sharing(id) || board.is_renewal_due(context);
        let has_news = |backstage: &Backstage| count_foreign(board, self.core.id) > backstage.seen;
        if context.config.watch_closed_boards && context.backstage.as_ref().is_some_and(has_news) {
            News::note_read(&mut context.rows, id, None);
            self.news.tell(context, id);
        }
        let Some(backstage) = &mut context.backstage else { return };
        let is_busy = backstage.notice.is_some() || is_renewing || board.is_busy_with_snapshot();
        if is_busy {
            backstage.busy_at = context.clock.now;
        }
        let is_needed =
            is_busy || self.outbox.held_back(id).is_some() || self.outbox.has_edits_behind_quota(id);
        let until = if is_needed { backstage.until } else { backstage.busy_at + LINGER };
        if context.is_due(Topic::Board(id), until) {
            self.leave_backstage(id);
        }
    }

    /// Must come before the app changes the board, since the document here is not the app's.
    pub(super) fn leave_backstage(&mut self, id: BoardId) {
        if self.core.context.backstage.take_if(|backstage| backstage.board == id).is_some() {
            self.close_board(id);
        }
    }

    /// The edits that an open board holds. [`Event::Merged`](crate::Event::Merged) does not tell of those that it had when it was opened,
    /// which may have been merged while it was closed.
    pub fn merged_edits(&self, id: BoardId) -> Vec<Edits> {
        self.shown_board(id).map(Board::merged_edits).unwrap_or_default()
    }

    /// For the simulator's checks: the board that is open without the app's knowledge.
    #[doc(hidden)]
    pub fn unshown_document(&self) -> Option<(BoardId, &D)> {
        let id = self.core.context.backstage.as_ref()?.board;
        Some((id, self.boards.get(&id)?.document()?))
    }

    /// For the simulator's checks: how often it has computed another snapshot than a writer with the same inputs.
    #[doc(hidden)]
    pub fn differing_folds(&self) -> u64 {
        self.core.context.differing_folds
    }

    /// The board, if it is the app that has opened it.
    pub(super) fn shown_board(&self, id: BoardId) -> Option<&Board<D>> {
        self.boards.get(&id).filter(|_| !self.core.context.is_backstage(id))
    }
}

fn count_foreign<D: Document>(board: &Board<D>, own: DeviceId) -> u64 {
    let foreign = board.merged_edits().into_iter().filter(|edits| edits.first.author != own);
    foreign.map(|edits| edits.count).fold(0, u64::saturating_add)
}
