//! The *ledger*: all the work that calls have accepted, and that is neither saved nor discarded.
//!
//! Every call that reports work, waits for it or could lose it asks here. Each kind is counted from the rows that hold
//! the work itself, so no crash can leave the ledger saying anything else.

use std::collections::BTreeSet;

use tessellate_wire::{BoardId, BoardKey, GroupId};

use super::Device;
use crate::document::Catalogue;
use crate::membership::Status;
use crate::rows::Table;
use crate::{BoardStatus, Document, EditId, Store};

/// A wait for a board's work, which later edits do not draw out.
pub struct WorkSoFar {
    board: BoardId,
    /// Those may end in an edit, so they come first.
    awaits_uploads: bool,
    last_edit: Option<EditId>,
}

impl WorkSoFar {
    pub fn on(board: BoardId) -> WorkSoFar {
        WorkSoFar { board, awaits_uploads: true, last_edit: None }
    }

    pub fn edits_on(board: BoardId) -> WorkSoFar {
        WorkSoFar { awaits_uploads: false, ..WorkSoFar::on(board) }
    }
}

impl<S: Store, D: Document> Device<S, D> {
    /// The board's page of the ledger. It fills in only the counts of work.
    pub(super) fn work_on(&self, id: BoardId) -> BoardStatus {
        let mut work = BoardStatus {
            unsaved_attachments: self.outbox.unsaved_attachments(&self.core.context, id)
                + self.checks.doubted_boards().filter(|board| *board == id).count(),
            unfinished_attachments: self.drafts.boards().filter(|board| *board == id).count(),
            unsaved_versions: self.count_unlisted_versions(id),
            postponed: self.postponed_counts.get(&id).copied().unwrap_or(0),
            refused: self.outbox.refused_edits(id),
            may_be_saved: self.outbox.edits_that_may_be_saved(id),
            refused_attachments: self.outbox.refused_attachments(id).count(),
            ..BoardStatus::default()
        };
        for (edits, update) in self.outbox.unsaved_edits(id) {
            let is_part_of_upload = work.unsaved_attachments > 0 && Catalogue::is_only_adding(update);
            work.unsaved += if is_part_of_upload { 0 } else { edits.count as usize };
        }
        if self.owes_titles(id) {
            work.unsaved += std::mem::take(&mut work.refused);
        }
        if work.unsaved_work() > 0 && self.is_uninvited(id) {
            work.refused_attachments += std::mem::take(&mut work.unsaved_attachments);
            work.refused += std::mem::take(&mut work.unsaved);
        }
        work
    }

    /// Every board that may have any, with repeats.
    pub(super) fn ledger_boards(&self) -> impl Iterator<Item = BoardId> {
        let outside_outbox = self.drafts.boards().chain(self.postponed_counts.keys().copied());
        let set_aside = self.outbox.boards_with_refused_work().chain(self.checks.doubted_boards());
        self.outbox.boards().chain(outside_outbox).chain(set_aside)
    }

    /// Call it when work may have entered or left. A change that gives up writing goes ahead once none waits.
    pub(super) fn review_ledger(&mut self, id: BoardId) {
        let waits = self.outbox.unsaved_edits(id).next().is_some() || self.work_on(id).unsaved_work() > 0;
        let sending = &mut self.core.context.sending;
        if waits {
            sending.entry(id.group).or_default().0.insert(id);
        } else if sending.get_mut(&id.group).is_some_and(|(all, _)| all.remove(&id) && all.is_empty())
            && sending.remove(&id.group).is_some_and(|(_, is_awaited)| is_awaited)
        {
            self.core.membership.sync(&mut self.core.context, id.group);
        }
    }

    /// Whether the board, or own work on it, is still on its way to being saved. `status` is the board's.
    pub fn is_saving(&self, id: BoardId, status: &BoardStatus) -> bool {
        status.unsaved_work() > 0
            || self.core.membership.group(id.group).is_some_and(|info| info.status == Status::Creating)
    }

    /// Whether that work is saved or refused. Ask again after each turn.
    pub fn has_ended(&self, wait: &mut WorkSoFar) -> bool {
        let (id, work) = (wait.board, self.work_on(wait.board));
        wait.awaits_uploads &= self.is_saving(id, &BoardStatus { unsaved: 0, ..work });
        if wait.awaits_uploads {
            return false;
        }
        wait.last_edit =
            wait.last_edit.or_else(|| self.last_unsaved_edit(id).filter(|_| !self.owes_titles(id)));
        let is_past = |last| self.outbox.unsaved_edits(id).all(|(edits, _)| !edits.contains(last));
        work.unsaved == 0 || wait.last_edit.is_some_and(is_past)
    }

    /// It is saved only once all earlier ones are.
    pub fn last_unsaved_edit(&self, id: BoardId) -> Option<EditId> {
        self.outbox.unsaved_edits(id).last().map(|(edits, _)| edits.last())
    }

    pub fn boards_with_refused_work(&self) -> impl Iterator<Item = BoardId> {
        BTreeSet::from_iter(self.ledger_boards())
            .into_iter()
            .filter(|id| self.work_on(*id).has_refused_work())
    }

    /// The first board, and the group's others that may have unsaved or refused work.
    pub fn boards_with_work(&self, group: GroupId) -> BTreeSet<BoardId> {
        let mut boards = self.active_boards(group);
        boards.extend(self.ledger_boards().filter(|id| id.group == group));
        boards
    }

    /// Whether work on any board is on its way to being saved.
    pub fn has_waiting_work(&self) -> bool {
        self.ledger_boards().any(|id| self.work_on(id).unsaved_work() > 0)
    }

    /// Whether erasing the device would lose an edit, an attachment, a change, or work that it owes to others.
    pub fn has_unsaved_work(&self) -> bool {
        self.ledger_boards().any(|id| self.work_on(id).has_work()) || self.core.membership.owes_work()
    }

    /// Remembers that a subdocument lies in the document of `outer`, at any depth. Call it before editing that.
    pub fn note_subdocument(&mut self, outer: BoardKey, inner: BoardId) {
        let mut outers = self.outers_of(inner);
        if outers.insert(outer) {
            self.core.context.rows.put(Table::Outers.of_board(inner), &outers);
        }
    }

    /// Those of the board's noted subdocuments that have unsaved or refused work.
    pub fn subdocuments_with_work(&self, outer: BoardId) -> BTreeSet<BoardId> {
        let others = self.ledger_boards().filter(|id| id.group == outer.group && *id != outer);
        others.filter(|id| self.work_on(*id).has_work() && self.outers_of(*id).contains(&outer.key)).collect()
    }

    fn outers_of(&self, inner: BoardId) -> BTreeSet<BoardKey> {
        self.core.context.rows.get(&Table::Outers.of_board(inner)).unwrap_or_default()
    }
}
