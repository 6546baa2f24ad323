//! Opening a board that the app has closed, for a snapshot, to check what own edits build on, or to look for news.
//!
//! Relays trim nothing on one writer's word. Without this, a board that the other writers seldom open would
//! grow with its age.

use bytes::Bytes;
use rand::RngExt;
use tessellate_wire::{BoardId, BoardKey, DeviceId, Topic};

use super::Device;
use crate::board::Board;
use crate::context::{Backstage, Standing};
use crate::reading::news::{News, is_untouched};
use crate::timers::{LINGER, LONGEST_BACKSTAGE, TRY_AGAIN_AFTER};
use crate::{Document, Edits, Store};

/// Each is whole in memory, and shares the link with the boards that the app waits for.
pub(super) const AT_ONCE: usize = 4;
/// For an add or a link that does not wait for a second writer, and so is held up only by round trips.
/// As many more places are for boards that a newcomer waits for.
pub(super) const HURRIED_AT_ONCE: usize = 16;
/// The same when many groups are shared at once. Each first board keeps its place for about a second of round trips.
const GROUPS_AT_ONCE: usize = 64;

fn hurried_places(id: BoardId) -> usize {
    if id.is_first() { GROUPS_AT_ONCE } else { HURRIED_AT_ONCE }
}

impl<S: Store, D: Document> Device<S, D> {
    pub(super) fn handle_snapshot_wanted(
        &mut self,
        id: BoardId,
        confirm: Option<Bytes>,
        proof: Option<Bytes>,
    ) {
        let context = &mut self.core.context;
        if !context.config.takes_snapshots {
            return;
        }
        context.agenda.touch(Topic::Board(id));
        if let Some(backstage) = context.backstage.get_mut(&id) {
            backstage.until = context.clock.now + LONGEST_BACKSTAGE;
            if confirm.is_some() {
                return backstage.wish = Some(confirm);
            }
        }
        if let Some(board) = self.boards.get_mut(&id) {
            board.handle_snapshot_wanted(&mut self.core, confirm.as_deref());
        } else if self.core.standing(id.group) == Standing::Writer && self.is_real(id, proof.as_deref()) {
            self.snapshot_wishes.insert(id, confirm);
        }
    }

    /// Whether a relay has asked for a snapshot of a closed board that has yet to be read.
    pub(super) fn has_snapshot_wish(&self) -> bool {
        !self.snapshot_wishes.is_empty() || self.core.context.backstage.values().any(|it| it.wish.is_some())
    }

    /// A liar could otherwise have the device open, and store, any number of made-up boards.
    fn is_real(&mut self, id: BoardId, notice: Option<&[u8]>) -> bool {
        !is_untouched(&self.core.context.rows, id)
            || notice.is_some_and(|notice| id.is_first() || self.core.is_by_writer(id, notice))
    }

    /// Only an open board can find out that relays hold what its edits build on, condense edits that a quota keeps out,
    /// or tell what a snapshot stands for.
    pub(super) fn open_if_needed(&mut self, id: BoardId) {
        if self.core.context.is_backstage(id) {
            return self.load_backstage(id);
        }
        if self.outbox.held_back(id).is_some()
            || self.outbox.awaits_review(id)
            || self.outbox.is_resting(id)
            || self.owes_titles(id)
            || self.doubtful_uploads.contains_key(&id)
        {
            self.open_backstage_or_retry(id);
        }
        let is_needed =
            self.needs_reading(id) || self.snapshot_wishes.contains_key(&id) || self.is_pinned(id);
        if is_needed && !self.boards.contains_key(&id) {
            self.open_backstage(id);
        }
    }

    /// It stays open for as long as that lasts, and takes no place.
    fn is_pinned(&self, id: BoardId) -> bool {
        self.is_followed_index(id) || self.core.context.moves.open.contains(&id)
    }

    fn needs_reading(&self, id: BoardId) -> bool {
        self.news.needs_reading(id) && self.core.epoch(id.group).is_some()
    }

    /// For a writer's work. Returns whether it could. If not, the board is attended to again.
    pub(super) fn open_backstage_or_retry(&mut self, id: BoardId) -> bool {
        let is_writer = self.core.standing(id.group) == Standing::Writer;
        if !is_writer {
            self.core.context.agenda.wake(Topic::Board(id), self.core.context.now() + TRY_AGAIN_AFTER);
        }
        is_writer && self.open_backstage(id)
    }

    /// Gives each free place to a board that has waited for one.
    pub(super) fn fill_backstage(&mut self) {
        let context = &self.core.context;
        let free = match self.awaiting_backstage.first() {
            Some(id) if context.is_sharing_in_a_hurry(*id) => {
                hurried_places(*id).saturating_sub(context.backstage.len())
            }
            Some(id) => self.free_places(*id),
            None => 0,
        };
        for id in std::iter::from_fn(|| self.awaiting_backstage.pop_first()).take(free) {
            self.core.context.agenda.touch(Topic::Board(id));
        }
    }

    fn free_places(&self, id: BoardId) -> usize {
        let is_only_read = self.needs_reading(id) && !self.snapshot_wishes.contains_key(&id);
        let extra = if is_only_read { self.reading_places.extra(self.core.context.now()) } else { 0 };
        (AT_ONCE + extra).saturating_sub(self.taken_places())
    }

    fn taken_places(&self) -> usize {
        self.core.context.backstage.keys().filter(|id| !self.is_pinned(**id)).count()
    }

    /// Returns whether it could.
    fn open_backstage(&mut self, id: BoardId) -> bool {
        if self.outbox.light.contains(&id) {
            return false;
        }
        if self.core.context.is_backstage(id) {
            return true;
        }
        let (context, taken) = (&self.core.context, self.core.context.backstage.len());
        let is_hurried = context.is_sharing_in_a_hurry(id) && taken < hurried_places(id)
            || context.embargoes.is_wanted(id) && taken < 2 * HURRIED_AT_ONCE;
        if !self.is_pinned(id) && self.free_places(id) == 0 && !is_hurried {
            if self.awaiting_backstage.is_empty() {
                // Those that only linger make way.
                let context = &mut self.core.context;
                context.backstage.keys().for_each(|other| context.agenda.touch(Topic::Board(*other)));
            }
            self.awaiting_backstage.insert(id);
            return false;
        }
        let (context, wish) = (&mut self.core.context, self.snapshot_wishes.remove(&id));
        let until = context.now() + LONGEST_BACKSTAGE;
        context
            .backstage
            .insert(id, Backstage { wish, opened_at: context.now(), until, ..Backstage::default() });
        self.load_backstage(id);
        true
    }

    /// A board keeps its place while the store loads it, so only a few are loaded at a time.
    fn load_backstage(&mut self, id: BoardId) {
        if !self.prepare_board(id) {
            return;
        }
        let document = D::empty(self.core.context.rng.random());
        let board = Board::open(&mut self.core, &self.outbox, id, document);
        let seen = count_foreign(&board, self.core.id);
        self.core.context.backstage.entry(id).and_modify(|it| (it.seen, it.reported) = (seen, seen));
        self.follow_live(id, board);
    }

    /// Checks the snapshot once the board is read, and closes the board after that.
    pub(super) fn advance_backstage(&mut self, id: BoardId) {
        let is_watched = self.watches_group(id.group) && id.key != BoardKey::INDEX;
        let backstage = self.core.context.backstage.get_mut(&id);
        let (Some(backstage), Some(board)) = (backstage, self.boards.get_mut(&id)) else { return };
        let has_merged_news = count_foreign(board, self.core.id) > backstage.seen;
        let is_over = backstage.until <= self.core.context.clock.now;
        if let Some(notice) = backstage.wish.take_if(|_| board.is_synced()) {
            board.handle_snapshot_wanted(&mut self.core, notice.as_deref());
            self.core.context.agenda.touch(Topic::Board(id));
        }
        let context = &mut self.core.context;
        let is_renewing = context.is_sharing(id) || board.is_renewal_due(context);
        let is_read = match board.is_synced() {
            true => self.news.end_reading(id),
            // No sync can end, and other boards need its place.
            false => {
                !context.link.has_storing_majority()
                    && board.has_all_in_reach()
                    && self.news.put_off_reading(id)
            }
        };
        // The claimant may be the only honest relay with a saved edit.
        let has_claim = is_read && board.claimant().is_some();
        let is_withheld = is_over
            && self.news.needs_reading(id)
            && context.link.has_strikes(context.now())
            && !board.has_all_in_reach();
        if is_watched && (has_merged_news || has_claim || is_withheld) {
            News::note_read(&mut context.rows, id, None);
            self.news.tell(context, id);
        }
        let Some(backstage) = context.backstage.get_mut(&id) else { return };
        backstage.is_read |= is_read;
        if is_read {
            let (bytes, now) = (board.state().map_or(0, |state| state.bytes()), context.clock.now);
            self.reading_places.note_read(bytes, now - backstage.opened_at, now);
        }
        let is_busy = backstage.wish.is_some() || is_renewing || board.is_busy_with_snapshot();
        if is_busy {
            backstage.busy_at = context.clock.now;
        }
        let (until, busy_at, is_synced) = (backstage.until, backstage.busy_at, board.is_synced());
        let followed_until = self.pace_refreshes(id, is_synced);
        // A board that waits for a place may be the one whose snapshot would make room for this one's edits.
        let may_wait_for_room = self.awaiting_backstage.is_empty() || self.outbox.awaits_review(id);
        let is_needed = is_busy
            || self.outbox.held_back(id).is_some()
            || self.outbox.is_resting(id)
            || self.owes_titles(id)
            || (self.outbox.has_edits_behind_quota(id) && may_wait_for_room)
            || self.doubtful_uploads.contains_key(&id)
            || self.needs_reading(id);
        let is_crowded = !self.awaiting_backstage.is_empty() || self.taken_places() > AT_ONCE;
        let lingers_until = if is_crowded { busy_at } else { followed_until.max(busy_at + LINGER) };
        let until = if is_needed { until } else { lingers_until };
        if !self.is_pinned(id) && self.core.context.is_due(Topic::Board(id), until) {
            self.leave_backstage(id);
        }
    }

    /// Must come before the app changes the board, since the document here is not the app's.
    pub(super) fn leave_backstage(&mut self, id: BoardId) {
        if self.core.context.is_backstage(id) {
            self.report_if_owed(id);
            self.close_board(id);
        }
    }

    /// How many edits of other devices an open board holds.
    pub(super) fn count_foreign_edits(&self, id: BoardId) -> u64 {
        self.boards.get(&id).map_or(0, |board| count_foreign(board, self.core.id))
    }

    /// The edits that an open board holds. [`Event::Merged`](crate::Event::Merged) does not tell of those that it had when it was opened,
    /// which may have been merged while it was closed.
    pub fn merged_edits(&self, id: BoardId) -> Vec<Edits> {
        self.shown_board(id).map(Board::merged_edits).unwrap_or_default()
    }

    /// For the simulator's checks: the boards that are open without the app's knowledge.
    #[doc(hidden)]
    pub fn unshown_documents(&self) -> impl Iterator<Item = (BoardId, &D)> {
        self.core.context.backstage.keys().filter_map(|id| Some((*id, self.boards.get(id)?.document()?)))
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

pub(super) fn count_foreign<D: Document>(board: &Board<D>, own: DeviceId) -> u64 {
    let foreign = board.merged_edits().into_iter().filter(|edits| edits.first.author != own);
    foreign.map(|edits| edits.count).fold(0, u64::saturating_add)
}
