//! What the app sees and edits while its board is read afresh.
//!
//! A value replaces only those that its document holds. So unless the board has edits to shed, the app keeps it as it
//! was, with all that arrives. This *interim* board gives way to the new reading once witnesses say that it is complete.
//! No record is judged by it, and nothing of it goes into that reading.

use tessellate_wire::{BoardId, Topic};

use super::Board;
use super::content::Content;
use crate::context::{Core, Standing};
use crate::document::add_all;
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
    let (update, mut state) = (rows.get_bytes(&Row::Board.key(board))?, BoardState::default());
    add_all(&mut state, [update]);
    state.forgo_gaps();
    Some(state)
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
    pub fn begin_interim<S: Store>(&mut self, rows: &mut Rows<S>) -> Option<BoardState> {
        let Some(mut unconfirmed) = self.rebuilds_with.take().filter(|_| !self.is_tainted) else {
            erase(rows, self.board);
            return None;
        };
        unconfirmed.extend(rows.get_bytes(&Row::Unconfirmed.key(self.board)));
        unconfirmed.retain(|update| merge_updates([&update[..]]).is_ok());
        if !unconfirmed.is_empty() {
            let merged = merge_updates(unconfirmed.iter().map(|update| &update[..]));
            rows.put_bytes(Row::Unconfirmed.key(self.board), merged.expect("each has been read"));
        }
        rows.put_bytes(Row::Board.key(self.board), self.shown().encode());
        Some(std::mem::take(self.shown_mut()))
    }

    pub fn end_interim<S: Store>(&mut self, core: &mut Core<S>) {
        if self.interim.take().is_some() {
            erase(&mut core.context.rows, self.board);
            self.show_afresh(core);
        }
    }
}
