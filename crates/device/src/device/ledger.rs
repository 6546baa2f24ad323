//! The *ledger*: all the work that calls have accepted, and that is neither saved nor discarded.
//!
//! Every call that reports work, waits for it or could lose it asks here. Each kind is counted from the rows that hold
//! the work itself, so no crash can leave the ledger saying anything else.

use std::collections::{BTreeSet, VecDeque};

use tessellate_wire::{BoardId, BoardKey, GroupId, Topic};

use super::Device;
use crate::membership::Status;
use crate::outbox::Upload;
use crate::rows::Table;
use crate::{BoardStatus, Document, EditId, Store, blob};

/// A wait for a board's work, which later edits and uploads do not draw out.
pub struct WorkSoFar {
    board: BoardId,
    stage: Stage,
}

/// Each kind of work may end in one of the next kind, so that is listed only then.
enum Stage {
    Start,
    Streams(Vec<Topic>),
    Uploads(VecDeque<Topic>),
    /// With the last of them.
    Edits(Option<EditId>),
}

impl WorkSoFar {
    pub fn on(board: BoardId) -> WorkSoFar {
        WorkSoFar { board, stage: Stage::Start }
    }

    pub fn edits_on(board: BoardId) -> WorkSoFar {
        WorkSoFar { board, stage: Stage::Edits(None) }
    }
}

impl<S: Store, D: Document> Device<S, D> {
    /// The board's page of the ledger. It fills in only the counts of work.
    pub(super) fn work_on(&self, id: BoardId) -> BoardStatus {
        let mut work = BoardStatus {
            unsaved_attachments: self.outbox.unsaved_attachments(id)
                + self.checks.doubted_boards().filter(|board| *board == id).count(),
            unfinished_attachments: self.drafts.count_on(id),
            unsaved_versions: self.count_unlisted_versions(id),
            postponed: self.postponed_counts.get(&id).copied().unwrap_or(0),
            refused: self.outbox.refused_edits(id),
            may_be_saved: self.outbox.edits_that_may_be_saved(id),
            refused_attachments: self.outbox.refused_attachments(id).count(),
            ..BoardStatus::default()
        };
        let counts = self.outbox.count_edits(id, work.unsaved_attachments > 0);
        (work.unsaved, work.unsettled) = (counts.unsaved, counts.unsettled);
        if self.owes_titles(id) {
            work.unsaved += std::mem::take(&mut work.refused);
        }
        work.unsaved += self.core.context.trash.count_untrashing(id);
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
        self.outbox.boards().chain(outside_outbox).chain(set_aside).chain(self.core.context.trash.indexes())
    }

    /// Call it when work may have entered or left. A change that gives up writing goes ahead once none waits.
    pub(super) fn review_ledger(&mut self, id: BoardId) {
        // A return's own change may be behind that one.
        let changes = self.core.context.trash.count_confirming(id);
        let waits =
            self.outbox.unsaved_edits(id).next().is_some() || self.work_on(id).unsaved_work() > changes;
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
        status.unsaved_work() > 0 || self.is_creating(id)
    }

    /// Whether that work is saved or refused. Ask again after each turn.
    pub fn has_ended(&self, wait: &mut WorkSoFar) -> bool {
        let id = wait.board;
        let (true, Stage::Edits(last)) = (self.have_uploads_ended(wait), &mut wait.stage) else {
            return false;
        };
        *last = last.or_else(|| self.last_unsaved_edit(id).filter(|_| !self.owes_titles(id)));
        last.is_some_and(|last| !self.outbox.is_unsaved(id, last)) || self.work_on(id).unsaved == 0
    }

    /// The same for all but its edits.
    pub fn have_uploads_ended(&self, wait: &mut WorkSoFar) -> bool {
        let id = wait.board;
        // A version's draft outlasts its upload, until the edit that lists it is made.
        let is_draft =
            |topic| self.core.context.rows.get_bytes(&Table::VersionDraft.of_topic(topic)).is_some();
        let is_unsaved = |topic: &Topic| self.outbox.upload(*topic) != Upload::Ended || is_draft(*topic);
        if let Stage::Start = wait.stage {
            wait.stage =
                Stage::Streams(self.drafts.topics().filter(|topic| topic.board() == Some(id)).collect());
        }
        if let Stage::Streams(all) = &mut wait.stage {
            while all.pop_if(|draft| self.drafts.bytes_of(*draft).is_err()).is_some() {}
        }
        if matches!(&wait.stage, Stage::Streams(all) if all.is_empty()) {
            let uploads = self.outbox.topics_of(id).filter(|topic| matches!(topic, Topic::Blob(..)));
            let own =
                uploads.filter(|topic| blob::is_stored(&self.core.context.rows, *topic) || is_draft(*topic));
            wait.stage = Stage::Uploads(own.collect());
        }
        if let Stage::Uploads(all) = &mut wait.stage {
            let unsaved = all.iter().position(is_unsaved);
            // The next look begins there. One that has ended may begin again, if relays lose it.
            all.rotate_left(unsaved.unwrap_or(0));
            let is_uploading = unsaved.is_some() || self.checks.doubted_boards().any(|it| it == id);
            if (!is_uploading || self.is_uninvited(id))
                && !(self.postponed_counts.contains_key(&id)
                    || self.has_held_copy(id)
                    || self.is_creating(id))
            {
                wait.stage = Stage::Edits(None);
            }
        }
        matches!(wait.stage, Stage::Edits(_))
    }

    fn is_creating(&self, id: BoardId) -> bool {
        self.core.membership.group(id.group).is_some_and(|info| info.status == Status::Creating)
    }

    /// It is saved only once all earlier ones are.
    pub fn last_unsaved_edit(&self, id: BoardId) -> Option<EditId> {
        self.outbox.unsaved_edits(id).next_back().map(|(edits, _)| edits.last())
    }

    pub fn boards_with_refused_work(&self) -> impl Iterator<Item = BoardId> {
        BTreeSet::from_iter(self.ledger_boards())
            .into_iter()
            .filter(|id| self.work_on(*id).has_refused_work())
    }

    /// Those of them whose work has left the outbox, in no order. It is quick enough to ask after each turn.
    pub fn boards_with_set_aside_work(&self) -> impl Iterator<Item = BoardId> {
        self.outbox.boards_with_refused_work()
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
        self.ledger_boards().any(|id| self.work_on(id).has_work())
            || self.core.membership.owes_work()
            || self.moving_boards().next().is_some()
    }

    /// Remembers that a subdocument lies in the document of `outer`, at any depth. Call it before editing that.
    pub fn note_subdocument(&mut self, outer: BoardKey, inner: BoardId) {
        let mut outers = self.outers_of(inner).unwrap_or_default();
        if outers.insert(outer) {
            self.core.context.rows.put(Table::Outers.of_board(inner), &outers);
        }
    }

    /// Those of the board's noted subdocuments that have unsaved or refused work.
    pub fn subdocuments_with_work(&self, outer: BoardId) -> BTreeSet<BoardId> {
        let others = self.ledger_boards().filter(|id| id.group == outer.group && *id != outer);
        let may_lie_in = |outers: BTreeSet<BoardKey>| outers.is_empty() || outers.contains(&outer.key);
        BTreeSet::from_iter(others)
            .into_iter()
            .filter(|id| self.work_on(*id).has_work() && self.outers_of(*id).is_some_and(may_lie_in))
            .collect()
    }

    /// Empty if an earlier release has left work in it, and noted none. It may then lie in any.
    fn outers_of(&self, inner: BoardId) -> Option<BTreeSet<BoardKey>> {
        self.core.context.rows.get(&Table::Outers.of_board(inner))
    }
}
