//! What an app does with refused work, and the copy of the board that it builds on.
//!
//! A rebuild empties the stored board, so the *former copy* stays beside it until the board has been read again.
//! After that only the part that the board lacks is kept, and only while refused edits may build on it.

use bytes::Bytes;
use tessellate_wire::{GroupId, Set, StreamId, Topic};

use super::Device;
use crate::context::Standing;
use crate::membership::Status;
use crate::outbox::RefusedEdit;
use crate::rows::Table;
use crate::{Connectivity, Document, EditId, Edits, Error, Store};

impl<S: Store, D: Document> Device<S, D> {
    /// An open board as one update, with the own edits that were refused and all that they build on.
    pub fn export(&self, group: GroupId) -> Result<Option<Vec<u8>>, Error> {
        let updates = self.refused_with_base(group);
        self.core.context.rows.check()?;
        Ok(self.board_state(group).map(|state| state.encode_with(&slices(&updates))))
    }

    /// The updates of own edits that were refused. Edits that shared a record share an update.
    pub fn refused_edits(&self, group: GroupId) -> Result<Vec<(EditId, Vec<u8>)>, Error> {
        let refused = RefusedEdit::all(&self.core.context.rows, group).into_iter();
        self.core.context.rows.check()?;
        let refused = refused.filter(|refused| !refused.update.is_empty());
        Ok(refused.map(|refused| (refused.edits.first, refused.update.into())).collect())
    }

    /// Keeps, as refused, an update that the device has turned down and that the app's own document holds.
    pub fn keep_refused(&mut self, group: GroupId, update: Vec<u8>) {
        let first = EditId { author: self.core.id, stream: StreamId([0; 8]), sequence: 0 };
        let refused = RefusedEdit { edits: Edits { first, count: 0 }, update: update.into(), release: None };
        self.outbox.set_edit_aside(&mut self.core.context.rows, group, &refused);
        self.core.context.rows.ticket();
    }

    /// Erases the board's refused edits and attachments, which are then no longer reported.
    pub fn discard_refused(&mut self, group: GroupId) {
        self.refuse_if_uninvited(group);
        let rows = &mut self.core.context.rows;
        self.outbox.drop_refused_edits(rows, group);
        self.outbox.drop_refused_attachments(rows, group);
        rows.ticket();
        self.review_refused(group);
    }

    /// Stops reporting an open board's refused edits if it has them all by now, as after the app has made them again.
    /// It takes a pass over the board, so the device does it by itself only after a sync or an import.
    pub fn review_refused(&mut self, group: GroupId) {
        let former = self.former_copy(group);
        let Some(board) = self.boards.get(&group).filter(|board| !board.needs_rebuilding(&self.core)) else {
            return;
        };
        let standing = self.core.standing(group);
        let is_writer = matches!(standing, Standing::Writer | Standing::Creator);
        let is_read = board.is_synced() && (is_writer || standing == Standing::Reader);
        // A writer makes whatever its board holds count for everyone.
        let Some(state) = board.state().filter(|_| is_read || is_writer) else { return };
        let rows = &mut self.core.context.rows;
        if self.outbox.refused_edits(group) > 0 {
            let refused = RefusedEdit::all(rows, group);
            let updates: Vec<Bytes> = refused.iter().map(|refused| refused.update.clone()).collect();
            // Together, so that a value which is past a limit is left out if it has been deleted.
            if state.has_all_but_deleted_content(&slices(&updates))
                && refused.iter().filter_map(|refused| refused.release).all(|blob| board.has_released(blob))
            {
                self.outbox.drop_refused_edits(rows, group);
            }
        }
        if let Some(former) = former.filter(|_| is_read) {
            match (self.outbox.refused_edits(group) > 0).then(|| state.news_in(&former)) {
                Some(Ok(Some(base))) => rows.put_bytes(Table::Former.of_group(group), base),
                Some(Err(_)) => {}
                Some(Ok(None)) | None => rows.delete(Table::Former.of_group(group)),
            }
        }
    }

    pub fn groups_with_refused_work(&self) -> impl Iterator<Item = GroupId> {
        let is_stuck = |group: &GroupId| {
            let status = self.board_status(*group);
            status.refused + status.refused_attachments > 0
        };
        let stuck = self.outbox.groups().filter(|group| self.is_uninvited(*group)).filter(is_stuck);
        self.outbox.groups_with_refused_work().chain(stuck).collect::<Set<_>>().into_iter()
    }

    /// Whether erasing the device would lose an edit, an attachment or a change.
    pub fn has_unsaved_work(&self) -> bool {
        let mut boards = self.outbox.groups().map(|group| self.board_status(group));
        self.groups_with_refused_work().next().is_some()
            || boards.any(|status| status.unsaved + status.unsaved_attachments + status.refused > 0)
            || self.core.membership.changes().any(|change| change.outcome.is_none())
    }

    /// Whether the device has looked for an invitation to a group that it has yet to join, and found none. Or relays
    /// will not let it join or make one, since they have turned down its link code or recovery key.
    /// Its edits then count as refused, though they still go out if it gets in after all.
    pub fn is_uninvited(&self, group: GroupId) -> bool {
        let membership = &self.core.membership;
        match membership.group(group).map(|info| info.status) {
            None | Some(Status::Joining)
                if membership.is_in_step(group) && membership.is_account_settled() =>
            {
                true
            }
            None | Some(Status::Joining | Status::Creating) => membership.standing().is_turned_down(),
            Some(_) => false,
        }
    }

    pub(super) fn refuse_if_uninvited(&mut self, group: GroupId) {
        if self.is_uninvited(group) {
            let topics: Vec<Topic> = self.outbox.topics_of(group).collect();
            topics.into_iter().for_each(|topic| self.outbox.give_up_writing(&mut self.core, topic, group));
        }
    }

    /// Call it before the board is rebuilt.
    pub(super) fn keep_former_copy(&mut self, group: GroupId) {
        let earlier = self.former_copy(group);
        if let Some(state) = self.boards.get(&group).and_then(|board| board.state()) {
            let copy = state.encode_with(&slices(earlier.as_slice()));
            self.core.context.rows.put_bytes(Table::Former.of_group(group), copy);
        }
    }

    /// It builds on nothing, so it may show what it has until it can read the board again.
    pub(super) fn is_offline_viewer(&self, group: GroupId) -> bool {
        self.connectivity() == Connectivity::Offline && self.core.standing(group) == Standing::Reader
    }

    /// A device that cannot read the board goes back to the copy that it had. A viewer keeps what it has read so far.
    pub(super) fn restore_former_copy(&mut self, group: GroupId) {
        let is_blank = || self.board_state(group).is_some_and(|state| state.state_vector() == [0]);
        if (self.core.standing(group) == Standing::Out || (self.is_offline_viewer(group) && is_blank()))
            && let Some(former) = self.former_copy(group)
            && let Some(board) = self.boards.get_mut(&group)
            && board.restore(&mut self.core, former)
        {
            self.core.context.rows.delete(Table::Former.of_group(group));
        }
    }

    fn former_copy(&self, group: GroupId) -> Option<Bytes> {
        self.core.context.rows.get_bytes(&Table::Former.of_group(group))
    }

    fn refused_with_base(&self, group: GroupId) -> Vec<Bytes> {
        let refused = RefusedEdit::all(&self.core.context.rows, group).into_iter();
        self.former_copy(group).into_iter().chain(refused.map(|refused| refused.update)).collect()
    }
}

fn slices(updates: &[Bytes]) -> Vec<&[u8]> {
    updates.iter().map(|update| &update[..]).collect()
}
