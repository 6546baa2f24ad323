//! What an app does with refused work, and the copy of the board that it builds on.
//!
//! A rebuild empties the stored board, so the *former copy* stays beside it until the board has been read again.
//! After that only the part that the board lacks is kept, and only while refused edits may build on it.

use bytes::Bytes;
use tessellate_wire::{BoardId, StreamId, Topic};

use super::Device;
use crate::context::Standing;
use crate::membership::Status;
use crate::outbox::{RefusedEdit, Request, Stranded};
use crate::rows::Table;
use crate::{Connectivity, Document, EditId, Edits, Error, Store, board};

impl<S: Store, D: Document> Device<S, D> {
    /// An open board as one update, with the own edits that were refused and all that they build on.
    pub fn export(&self, id: BoardId) -> Result<Option<Vec<u8>>, Error> {
        let updates = self.refused_with_base(id);
        self.core.context.rows.check()?;
        Ok(self.board_state(id).map(|state| state.export_with(&slices(&updates))))
    }

    /// The same without them. A former member cannot read the board afresh, so its copy still has them.
    pub fn export_without_refused(&self, id: BoardId) -> Result<Option<Vec<u8>>, Error> {
        let rows = &self.core.context.rows;
        let export = self
            .board_state(id)
            .map(|state| board::without_shed(rows, id, state).as_ref().unwrap_or(state).export_with(&[]));
        rows.check()?;
        Ok(export)
    }

    /// The updates of own edits that were refused. Edits that shared a record share an update.
    pub fn refused_edits(&self, id: BoardId) -> Result<Vec<(EditId, Vec<u8>)>, Error> {
        let refused = RefusedEdit::all(&self.core.context.rows, id).into_iter();
        self.core.context.rows.check()?;
        let updates = refused.map(|it| (it.edits.first, it.apart().unwrap_or(&it.update).to_vec()));
        Ok(updates.filter(|(_, update)| !update.is_empty()).collect())
    }

    /// Whether members may have a refused edit, since its receipts were lost or a copy of the device sent it.
    /// An edit that a relay has shown to count is saved and not refused. For the rest, only a sync rules that out.
    pub fn may_be_saved(&self, id: BoardId, edit: EditId) -> Result<bool, Error> {
        let refused = RefusedEdit::all(&self.core.context.rows, id);
        self.core.context.rows.check()?;
        Ok(refused.iter().any(|refused| refused.may_be_saved && refused.edits.contains(edit)))
    }

    /// Keeps, as refused, an update that the device has turned down and that the app's own document holds.
    pub fn keep_refused(&mut self, id: BoardId, update: Vec<u8>) {
        self.set_update_aside(id, update, false, None);
    }

    /// Keeps, as refused, all that a document of the app's cannot send, in place of what it last kept under this key.
    /// Exports leave out one that `is_apart` from the board, such as a subdocument or a version.
    pub fn keep_stranded(&mut self, id: BoardId, key: &str, update: Vec<u8>, is_apart: bool) {
        self.forget_stranded(id, key);
        let (update, apart) = if is_apart { (Vec::new(), Some(update.into())) } else { (update, None) };
        let stranded = Some(Stranded { key: key.into(), apart });
        self.set_aside(id, RefusedEdit { stranded, ..self.unnumbered(update) });
    }

    pub(super) fn kept_apart(&self, id: BoardId, key: &str) -> Option<Bytes> {
        let mut all = RefusedEdit::all(&self.core.context.rows, id).into_iter().filter_map(|it| it.stranded);
        all.find(|stranded| stranded.key == key)?.apart
    }

    /// The document can send it after all, or has been deleted.
    pub fn forget_stranded(&mut self, id: BoardId, key: &str) {
        self.outbox.drop_stranded(&mut self.core.context.rows, id, key);
        self.core.context.rows.ticket();
    }

    /// Follows the edits so far with a marker. A copy of the device that knows its name can
    /// [ask for it](Device::ask_for_markers) even after its removal, and so learn that those edits were made.
    pub fn mark_edits(&mut self, id: BoardId, marker: StreamId) -> Result<(), Error> {
        if !self.takes_edits(id) {
            self.check_writable(id)?;
        }
        let edits = self.outbox.push_marker(&mut self.core, id, marker);
        if let Some(board) = self.boards.get_mut(&id) {
            board.note_own(&mut self.core, &edits, Bytes::new(), None, true);
        }
        Ok(())
    }

    /// For a device that may not write.
    pub fn ask_for_markers(&mut self, id: BoardId, markers: &[StreamId]) {
        let from = markers.iter().map(|marker| (*marker, 0)).collect();
        self.outbox.ask_fenced(&mut self.core.context, id, from, false);
    }

    /// Those of them that count, once the relay has answered.
    pub fn found_markers(&mut self, id: BoardId, markers: &[StreamId]) -> Option<Vec<StreamId>> {
        self.outbox.counted_markers(&mut self.core, id, markers)
    }

    pub(super) fn set_update_aside(
        &mut self,
        id: BoardId,
        update: Vec<u8>,
        may_be_saved: bool,
        request: Option<Request>,
    ) {
        self.set_aside(id, RefusedEdit { may_be_saved, request, ..self.unnumbered(update) });
    }

    fn set_aside(&mut self, id: BoardId, refused: RefusedEdit) {
        self.outbox.set_edit_aside(&mut self.core.context.rows, id, &refused);
        self.core.context.rows.ticket();
    }

    fn unnumbered(&self, update: Vec<u8>) -> RefusedEdit {
        let first = EditId { author: self.core.id, stream: StreamId([0; 8]), sequence: 0 };
        let (edits, update) = (Edits { first, count: 0 }, update.into());
        let (release, may_be_saved, first_record, request, stranded) = Default::default();
        RefusedEdit { edits, update, release, may_be_saved, first_record, request, stranded }
    }

    /// Erases the board's refused edits and attachments, which are then no longer reported. Refused titles go with
    /// those of the first board.
    pub fn discard_refused(&mut self, id: BoardId) {
        if id.is_first() {
            self.discard_refused(id.group.index());
        }
        self.refuse_if_uninvited(id);
        // Only a device that may write could still make them.
        if self.core.standing_on(id) == Standing::Out && self.postponed_counts.remove(&id).is_some() {
            self.core.context.rows.delete(Table::Postponed.of_board(id));
            self.review_ledger(id);
        }
        let can_read = matches!(self.core.standing_on(id), Standing::Writer | Standing::Reader);
        let rows = &mut self.core.context.rows;
        // It holds them too.
        if can_read && self.outbox.refused_edits(id) > 0 {
            rows.delete(Table::Former.of_board(id));
        }
        self.outbox.drop_refused_edits(rows, id);
        self.outbox.drop_refused_attachments(rows, id);
        rows.ticket();
        self.review_refused(id);
        self.review_if_purged(id);
    }

    /// Stops reporting an open board's refused edits if it has them all by now, as after the app has made them again.
    /// It takes a pass over the board, so the device does it by itself only after a sync or an import.
    pub fn review_refused(&mut self, id: BoardId) {
        let former = self.former_copy(id);
        let Some(board) = self.boards.get(&id).filter(|board| !board.needs_rebuilding(&self.core)) else {
            return;
        };
        let standing = self.core.standing_on(id);
        let is_writer = matches!(standing, Standing::Writer | Standing::Creator);
        let is_read = board.is_synced() && (is_writer || standing == Standing::Reader);
        // A writer makes whatever its board holds count for everyone.
        let does_all_count = is_writer && !board.shows_unconfirmed(&self.core.context.rows);
        let Some(state) = board.state().filter(|_| is_read || does_all_count) else { return };
        if is_read {
            self.outbox.rule_out_unmerged(&mut self.core.context.rows, id, &board.merged_edits());
        }
        if self.outbox.refused_edits(id) > 0 {
            let refused = RefusedEdit::all(&self.core.context.rows, id);
            let updates: Vec<Bytes> = refused.iter().map(|refused| refused.update.clone()).collect();
            // Together, so that a value which is past a limit is left out if it has been deleted.
            if refused.iter().all(|refused| refused.apart().is_none())
                && state.has_all_but_deleted_content(&slices(&updates))
                && refused.iter().filter_map(|refused| refused.release).all(|blob| board.has_released(blob))
                && self.redo_restores(id, &updates)
            {
                self.outbox.drop_refused_edits(&mut self.core.context.rows, id);
            }
        }
        let (rows, state) = (&mut self.core.context.rows, self.boards.get(&id).and_then(|it| it.state()));
        if let Some((former, state)) = former.zip(state).filter(|_| is_read) {
            match (self.outbox.refused_edits(id) > 0).then(|| state.news_in(&former)) {
                Some(Ok(Some(base))) => rows.put_bytes(Table::Former.of_board(id), base),
                Some(Err(_)) => {}
                Some(Ok(None)) | None => rows.delete(Table::Former.of_board(id)),
            }
        }
    }

    /// Whether the device has looked for an invitation to a group that it has yet to join, and found none. Or relays
    /// will not let it join or make one, since they have turned down its link code or recovery key.
    /// Its edits then count as refused, though they still go out if it gets in after all.
    pub fn is_uninvited(&self, id: BoardId) -> bool {
        let membership = &self.core.membership;
        match membership.group(id.group).map(|info| info.status) {
            None | Some(Status::Joining)
                if membership.is_in_step(id.group)
                    && membership.is_account_settled()
                    && !membership.awaits_seat(id.group) =>
            {
                true
            }
            None | Some(Status::Joining | Status::Creating) => membership.standing().is_turned_down(),
            Some(_) => false,
        }
    }

    pub(super) fn refuse_if_uninvited(&mut self, id: BoardId) {
        if self.is_uninvited(id) {
            let topics: Vec<Topic> = self.outbox.topics_of(id).collect();
            topics.into_iter().for_each(|topic| self.outbox.give_up_writing(&mut self.core, topic, id));
        }
    }

    /// Call it before the board is rebuilt.
    pub(super) fn keep_former_copy(&mut self, id: BoardId) {
        let earlier = self.former_copy(id);
        if let Some(state) = self.boards.get(&id).and_then(|board| board.state()) {
            let copy = state.encode_with(&slices(earlier.as_slice()));
            self.core.context.rows.put_bytes(Table::Former.of_board(id), copy);
        }
    }

    /// It builds on nothing, so it may show what it has until it can read the board again.
    pub(super) fn is_offline_viewer(&self, id: BoardId) -> bool {
        self.connectivity() == Connectivity::Offline && self.core.standing_on(id) == Standing::Reader
    }

    /// A device that cannot read the board goes back to the copy that it had. A viewer keeps what it has read so far.
    pub(super) fn restore_former_copy(&mut self, id: BoardId) {
        let is_blank = || self.board_state(id).is_some_and(|state| state.state_vector() == [0]);
        if (self.core.standing_on(id) == Standing::Out || (self.is_offline_viewer(id) && is_blank()))
            && let Some(former) = self.former_copy(id)
            && let Some(board) = self.boards.get_mut(&id)
            && board.restore(&mut self.core, &self.outbox, former)
        {
            self.core.context.rows.delete(Table::Former.of_board(id));
        }
    }

    pub(super) fn former_copy(&self, id: BoardId) -> Option<Bytes> {
        self.core.context.rows.get_bytes(&Table::Former.of_board(id))
    }

    fn refused_with_base(&self, id: BoardId) -> Vec<Bytes> {
        let refused = RefusedEdit::all(&self.core.context.rows, id).into_iter();
        self.former_copy(id).into_iter().chain(refused.map(|refused| refused.update)).collect()
    }
}

fn slices(updates: &[Bytes]) -> Vec<&[u8]> {
    updates.iter().map(|update| &update[..]).collect()
}
