//! What the app sees and edits while its board is read afresh.
//!
//! A value replaces only those that its document holds. So the app keeps the board as it was, less its own refused
//! edits, and with all that arrives. Others' edits stay even if they are in doubt, since they may be saved.
//! This *interim* board gives way to the new reading once witnesses say that it is complete.
//! No record is judged by it, and nothing of it goes into that reading.

use bytes::Bytes;
use tessellate_wire::{BoardId, Topic, decode};

use super::Board;
use super::content::Content;
use crate::context::{Core, Standing};
use crate::document::add_all;
use crate::document::shedding::Footprint;
use crate::membership::Host;
use crate::outbox::{Outbox, RefusedEdit};
use crate::reading::feed::Feed;
use crate::rows::{Rows, Table};
use crate::sealing::parse_authored;
use crate::{BoardState, Document, Store, merge_updates};

/// Each is one update, stored beside the former copy.
#[derive(Clone, Copy)]
enum Row {
    Board,
    /// The edits in it that other members may never merge.
    Unconfirmed,
}

impl Row {
    fn key(self, board: BoardId) -> Vec<u8> {
        Table::Former.numbered(Topic::Board(board), self as u64)
    }
}

/// The stored interim board, without what the new reading has stored.
pub(super) fn load<S: Store>(rows: &Rows<S>, board: BoardId) -> Option<BoardState> {
    rows.get_bytes(&Row::Board.key(board)).map(state_of)
}

pub(super) fn state_of(update: Bytes) -> BoardState {
    let mut state = BoardState::default();
    add_all(&mut state, [update]);
    state.forgo_gaps();
    state
}

/// Marks the stored board as holding these updates, on which nothing may be built.
pub(crate) fn mark_to_shed<'a, S: Store>(
    rows: &mut Rows<S>,
    board: BoardId,
    updates: impl IntoIterator<Item = &'a [u8]>,
) {
    if let Some(mut shed) = marked_to_shed(rows, board) {
        shed.add(updates);
        rows.put(Table::Tainted.of_board(board), &shed);
    }
}

/// Takes the mark off updates that have turned out to be saved. Those still refused may repeat their deletions.
pub(crate) fn spare_from_shedding<S: Store>(rows: &mut Rows<S>, board: BoardId, updates: &[Bytes]) {
    if !updates.is_empty()
        && is_marked(rows, board)
        && let Some(mut shed) = marked_to_shed(rows, board)
    {
        shed.remove(updates);
        shed.add(
            RefusedEdit::all(rows, board).iter().filter(|it| it.edits.count > 0).map(|it| &it.update[..]),
        );
        rows.put(Table::Tainted.of_board(board), &shed);
    }
}

/// The board without its refused edits, if it may hold any.
pub(crate) fn without_shed<S: Store>(
    rows: &Rows<S>,
    board: BoardId,
    state: &BoardState,
) -> Option<BoardState> {
    is_marked(rows, board).then(|| {
        let shed = marked_to_shed(rows, board).unwrap_or_else(|| {
            let mut shed = Footprint::default();
            shed.add(RefusedEdit::all(rows, board).iter().map(|refused| &refused.update[..]));
            shed
        });
        state.without(&shed).0
    })
}

/// `None` if release 0.5 or earlier has marked the board, and so not said what to shed.
fn marked_to_shed<S: Store>(rows: &Rows<S>, board: BoardId) -> Option<Footprint> {
    rows.get_bytes(&Table::Tainted.of_board(board))
        .map_or(Some(Footprint::default()), |row| decode(&row).ok())
}

pub(super) fn is_marked<S: Store>(rows: &Rows<S>, board: BoardId) -> bool {
    rows.get_bytes(&Table::Tainted.of_board(board)).is_some()
}

pub(super) fn erase<S: Store>(rows: &mut Rows<S>, board: BoardId) {
    [Row::Board, Row::Unconfirmed].into_iter().for_each(|row| rows.delete(row.key(board)));
}

impl<D: Document> Board<D> {
    /// Whether it shows edits that the new reading may lack.
    pub fn shows_unconfirmed<S: Store>(&self, rows: &Rows<S>) -> bool {
        rows.get_bytes(&Row::Unconfirmed.key(self.id)).is_some()
    }
}

impl<D: Document> Content<D> {
    /// Whether an own edit may build on records that the rebuild has forgotten, and that relays may yet lose.
    pub fn has_unconfirmed<S: Store>(&self, rows: &Rows<S>) -> bool {
        self.interim.is_some() && rows.get_bytes(&Row::Unconfirmed.key(self.board)).is_some()
    }

    /// Publishes what the new reading lacks of those. Any sooner, it could not tell what has been deleted meanwhile.
    /// Returns whether that is done.
    pub fn publish_unconfirmed<S: Store>(
        &mut self,
        core: &mut Core<S>,
        outbox: &mut Outbox,
        feed: &Feed,
    ) -> bool {
        let (key, may_write) =
            (Row::Unconfirmed.key(self.board), core.standing(self.board.group) == Standing::Writer);
        let Some(update) = core.context.rows.get_bytes(&key).filter(|_| may_write) else { return may_write };
        if !feed.is_caught_up() || !self.is_complete() {
            return false;
        }
        core.context.rows.delete(key);
        self.premises.wait_for_all(&self.kept);
        let lacked = self.state.lacked_of(&update);
        if !lacked.is_empty() {
            self.publish(core, outbox, lacked.into());
        }
        true
    }

    /// The board that the document shows.
    pub fn shown(&self) -> &BoardState {
        self.interim.as_ref().unwrap_or(&self.state)
    }

    pub fn shown_mut(&mut self) -> &mut BoardState {
        self.interim.as_mut().unwrap_or(&mut self.state)
    }

    /// Has the board rebuilt in this turn, unless it cannot be read, or a kept record could not be published again.
    pub fn prepare_interim<S: Store>(&mut self, core: &mut Core<S>) -> bool {
        let can_read = core.context.relay().is_some()
            && matches!(core.standing(self.board.group), Standing::Reader | Standing::Writer);
        self.is_rebuild_due = can_read && self.kept_updates(core).is_some();
        self.is_rebuild_due
    }

    /// Call it as the board is rebuilt. Returns the interim board, which gets its unsaved edits from the outbox.
    pub fn begin_interim<S: Store>(&mut self, core: &mut Core<S>, outbox: &Outbox) -> BoardState {
        let (interim, has_refused) = match marked_to_shed(&core.context.rows, self.board) {
            Some(shed) if is_marked(&core.context.rows, self.board) => self.shown().without(&shed),
            Some(_) => (std::mem::take(self.shown_mut()), false),
            // Any of it may be refused.
            None => (BoardState::default(), false),
        };
        let interim = interim.without_unsaved(outbox.backlog(self.board)).unwrap_or(interim);
        let kept = self.kept_updates(core).filter(|_| !has_refused);
        let (rows, mut unconfirmed) =
            (&mut core.context.rows, kept.unwrap_or_else(|| vec![interim.encode().into()]));
        unconfirmed.extend(rows.get_bytes(&Row::Unconfirmed.key(self.board)));
        unconfirmed.retain(|update| merge_updates([&update[..]]).is_ok());
        if !unconfirmed.is_empty() {
            let merged = merge_updates(unconfirmed.iter().map(|update| &update[..]));
            rows.put_bytes(Row::Unconfirmed.key(self.board), merged.expect("each has been read"));
        }
        rows.put_bytes(Row::Board.key(self.board), interim.encode());
        interim
    }

    pub fn end_interim<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox, feed: &Feed) {
        if self.premises.has_waiting()
            && self.has_unconfirmed(&core.context.rows)
            && core.standing(self.board.group) == Standing::Writer
            && !self.publish_unconfirmed(core, outbox, feed)
        {
            return;
        }
        if let Some(interim) = self.interim.take() {
            erase(&mut core.context.rows, self.board);
            if !(self.has_shed && interim.encode_with(&[]) == self.state.encode_with(&[])) {
                self.show_afresh(core);
            }
        }
    }

    /// Goes back to the copy from before the rebuild. What was shed is stored apart, so that it can be shed again.
    pub fn abandon_interim<S: Store>(&mut self, core: &mut Core<S>, copy: Bytes) {
        let rest = self.shown().news_in(&copy).map_or(Some(copy), |shed| shed.map(Bytes::from));
        mark_to_shed(&mut core.context.rows, self.board, rest.as_deref());
        let interim = self.interim.as_ref().map(|interim| Bytes::from(interim.encode()));
        interim.into_iter().chain(rest).for_each(|update| self.add_and_store(core, update, false));
        if self.interim.take().is_some() {
            core.context.rows.delete(Row::Board.key(self.board));
            self.show_afresh(core);
        }
    }

    fn kept_updates<S: Store>(&self, core: &mut Core<S>) -> Option<Vec<Bytes>> {
        let kept = self.kept.records(0..u64::MAX);
        kept.map(|record| self.replica.open_inline(core, &parse_authored(record)?)).collect()
    }
}
