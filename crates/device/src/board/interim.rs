//! What the app sees and edits while its board is read afresh.
//!
//! A value replaces only those that its document holds. So the app keeps the board as it was, less any edits that are to
//! be shed, and with all that arrives.
//! This *interim* board gives way to the new reading once witnesses say that it is complete.
//! No record is judged by it, and nothing of it goes into that reading.

use bytes::Bytes;
use tessellate_wire::{BoardId, Set, Topic, decode};

use super::Board;
use super::content::Content;
use crate::context::{Core, Standing};
use crate::document::add_all;
use crate::document::shedding::Footprint;
use crate::membership::Host;
use crate::outbox::Outbox;
use crate::rows::{Rows, Table};
use crate::sealing::parse_authored;
use crate::{BoardState, Document, Store, merge_updates};

/// Each is one update, stored beside the former copy.
#[derive(Clone, Copy)]
enum Row {
    Board,
    /// The edits in it that no majority of relays was known to hold.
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

fn state_of(update: Bytes) -> BoardState {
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

/// `None` if release 0.5 or earlier has marked the board, and so not said what to shed.
fn marked_to_shed<S: Store>(rows: &Rows<S>, board: BoardId) -> Option<Footprint> {
    rows.get_bytes(&Table::Tainted.of_board(board))
        .map_or(Some(Footprint::default()), |row| decode(&row).ok())
}

pub(super) fn erase<S: Store>(rows: &mut Rows<S>, board: BoardId) {
    [Row::Board, Row::Unconfirmed].into_iter().for_each(|row| rows.delete(row.key(board)));
}

impl<D: Document> Board<D> {
    /// Call it before an own edit enters the outbox. It may build on records that the rebuild has forgotten and that
    /// relays may yet lose, so their updates go ahead of it.
    pub fn prepare_edit<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox) {
        if let Some(full) = self.full.as_mut().filter(|full| full.content.interim.is_some())
            && let Some(update) = core.context.rows.get_bytes(&Row::Unconfirmed.key(self.id))
        {
            core.context.rows.delete(Row::Unconfirmed.key(self.id));
            full.content.publish(core, outbox, update);
        }
    }
}

impl<D: Document> Content<D> {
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
        let kept = self.kept.records(0..u64::MAX);
        let updates = kept.map(|record| self.replica.open_inline(core, &parse_authored(record)?));
        self.rebuilds_with = if can_read { updates.collect() } else { None };
        self.rebuilds_with.is_some()
    }

    /// Call it as the board is rebuilt. Returns the interim board, if there is to be one.
    pub fn begin_interim<S: Store>(&mut self, core: &mut Core<S>) -> Option<BoardState> {
        let start = match self.is_tainted {
            true => self.shed(core),
            false => self.rebuilds_with.take().map(|updates| (std::mem::take(self.shown_mut()), updates)),
        };
        let rows = &mut core.context.rows;
        let Some((interim, mut unconfirmed)) = start else {
            erase(rows, self.board);
            return None;
        };
        unconfirmed.extend(rows.get_bytes(&Row::Unconfirmed.key(self.board)));
        unconfirmed.retain(|update| merge_updates([&update[..]]).is_ok());
        if !unconfirmed.is_empty() {
            let merged = merge_updates(unconfirmed.iter().map(|update| &update[..]));
            rows.put_bytes(Row::Unconfirmed.key(self.board), merged.expect("each has been read"));
        }
        rows.put_bytes(Row::Board.key(self.board), interim.encode());
        Some(interim)
    }

    pub fn end_interim<S: Store>(&mut self, core: &mut Core<S>) {
        if let Some(interim) = self.interim.take() {
            erase(&mut core.context.rows, self.board);
            if !(self.has_shed && interim.encode() == self.state.encode()) {
                self.show_afresh(core);
            }
        }
    }

    /// Call it before the copy from before the rebuild comes back for good, with the records under it forgotten.
    pub fn mark_restored<S: Store>(&self, rows: &mut Rows<S>, copy: &[u8]) {
        let Ok(shed) = self.shown().news_in(copy) else {
            return rows.put(Table::Tainted.of_board(self.board), &());
        };
        let unconfirmed = rows.get_bytes(&Row::Unconfirmed.key(self.board));
        mark_to_shed(rows, self.board, shed.as_deref().into_iter().chain(unconfirmed.as_deref()));
    }

    /// The board without what does not count, and the updates in it that no majority is known to hold.
    fn shed<S: Store>(&self, core: &mut Core<S>) -> Option<(BoardState, Vec<Bytes>)> {
        // Such a board has been published whole, and comes back from the outbox.
        let mut shed = marked_to_shed(&core.context.rows, self.board).filter(|_| !self.holds_lost_edits)?;
        let lost: Set<Bytes> =
            self.kept.lost(core.context.now()).into_iter().map(|lost| lost.record).collect();
        let may_edit = core.standing(self.board.group) != Standing::Reader;
        let mut open = |record: &Bytes| self.replica.open_inline(core, &parse_authored(record)?);
        let updates: Vec<Bytes> = lost.iter().map(&mut open).collect::<Option<_>>()?;
        shed.add(updates.iter().map(|update| &update[..]));
        let (board, is_exact) = self.shown().encode_without(shed);
        let board = Some(Bytes::from(board)).filter(|_| is_exact || may_edit)?;
        let kept: Option<Vec<Bytes>> =
            self.kept.records(0..u64::MAX).filter(|it| !lost.contains(*it)).map(open).collect();
        // A large edit is left only in the board.
        Some((state_of(board.clone()), kept.unwrap_or(vec![board])))
    }
}
