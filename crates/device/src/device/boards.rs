//! What an app does with boards.

use bytes::Bytes;
use tessellate_wire::{BlobId, BoardId, BoardKey, Topic};

use super::Device;
use crate::blob::{self, Availability, MAX_BLOB_BYTES};
use crate::board::{self, Board, MAX_PRESENCE_STATE_BYTES};
use crate::context::{Core, Standing};
use crate::document::Catalogue;
use crate::membership::Status;
use crate::outbox::RefusedEdit;
use crate::reading::news::News;
use crate::rows::Table;
use crate::{BadUpdate, BoardState, BoardStatus, Document, EditId, EditState, Error, Preloading, Store};

/// A larger audience is better spread over all of a relay's gateways.
const SMALL_GROUP_DEVICES: usize = 512;
/// An update with no content and no deletions.
const NO_CHANGE: [u8; 2] = [0, 0];

impl<S: Store, D: Document> Device<S, D> {
    /// Whether the board can be opened now. If not, ask again after [`Device::handle_loaded`].
    pub fn prepare_board(&mut self, id: BoardId) -> bool {
        self.core.context.has_rows(id, &Table::CONTENT)
    }

    /// Loads what the device has of the board into an empty `document`, and follows it live.
    /// A board may be opened before the device has joined its group.
    pub fn open_board(&mut self, id: BoardId, document: D) -> Result<(), Error> {
        if id.key == BoardKey::INDEX {
            return Err(
                crate::membership::Error::Invalid("this id is reserved for a group's titles".into()).into()
            );
        }
        if !self.prepare_board(id) {
            return Err(crate::StoreError("a board was opened before it was loaded".into()).into());
        }
        self.report_if_owed(id);
        self.core.context.backstage.remove(&id);
        self.boards.get_mut(&id).into_iter().for_each(|board| board.close(&mut self.core, &mut self.outbox));
        let board = Board::open(&mut self.core, &self.outbox, id, document);
        self.core.context.rows.check()?;
        self.outbox.light.remove(&id);
        self.snapshot_wishes.remove(&id);
        self.unwatched.remove(&id);
        self.note_shown(id);
        self.news.note_opened(&mut self.core.context.rows, id);
        // Only the relay's answer will show how much there is to load.
        self.core.context.link.note_bulk(self.core.context.clock.now);
        self.follow_live(id, board);
        self.rebuild_if_tainted(id);
        Ok(())
    }

    /// For a board that is [prepared](Device::prepare_board). The driver finishes it away from the device.
    pub fn begin_preloading(&self, id: BoardId) -> Preloading {
        Preloading::of(&self.core.context.rows, id)
    }

    /// Like [`Device::open_board`], which then has only what was stored meanwhile left to load.
    pub fn open_preloaded_board(
        &mut self,
        id: BoardId,
        document: D,
        preloaded: Preloading,
    ) -> Result<(), Error> {
        self.core.context.preloaded = Some(Box::new(preloaded));
        let opened = self.open_board(id, document);
        self.core.context.preloaded = None;
        opened
    }

    /// Makes the board light: the same on the wire, but nothing that arrives is checked, decrypted,
    /// merged or stored. `Merged` events have empty updates. Unless `is_live`, it is only written to.
    #[cfg(feature = "light")]
    pub fn open_light_board(&mut self, id: BoardId, is_live: bool) {
        self.close_board(id);
        self.outbox.light.insert(id);
        if is_live {
            self.follow_live(id, Board::open_light(id));
        }
    }

    /// Edits in the outbox still go out.
    pub fn close_board(&mut self, id: BoardId) {
        self.release_copy(id);
        if self.note_unwatched_news(id) {
            self.news.tell(&mut self.core.context, id);
            self.report_refreshed(id);
        }
        self.unwatched.remove(&id);
        self.asked_refreshes.remove(&id);
        self.core.context.backstage.remove(&id);
        if let Some(mut board) = self.boards.remove(&id) {
            self.shorthand.forget(id);
            board.close(&mut self.core, &mut self.outbox);
            if self.watches_for_news(id) {
                News::note_read(&mut self.core.context.rows, id, board.merged_heads());
            }
            self.subscriptions.set_live(&mut self.core.context, Topic::Board(id), false);
            self.follow_open_boards(id);
            self.refocus();
            self.review_if_purged(id);
        }
    }

    /// Stores what groups and open boards have read since they were last stored. Call it before the last turn.
    pub fn checkpoint(&mut self) {
        self.core.membership.write_states_now();
        self.boards.values_mut().for_each(|board| board.checkpoint(&mut self.core, &self.outbox));
    }

    pub(super) fn watches_for_news(&self, id: BoardId) -> bool {
        self.watches_group(id.group)
            && id.key != BoardKey::INDEX
            && !self.boards.contains_key(&id)
            && !self.outbox.light.contains(&id)
    }

    pub fn document(&self, id: BoardId) -> Option<&D> {
        self.shown_board(id)?.document()
    }

    pub fn board_state(&self, id: BoardId) -> Option<&BoardState> {
        self.shown_board(id)?.state()
    }

    /// Asks the relays afresh what they hold of an open board. [`Event::Synced`](crate::Event::Synced) follows the last
    /// of several calls, and [`BoardStatus::syncs_ended`] tells of each.
    pub fn sync_board(&mut self, id: BoardId) {
        let (Some(board), context) = (self.boards.get_mut(&id), &mut self.core.context) else { return };
        if board.call_for_sync(context.link.has_storing_majority()) {
            self.subscriptions.renew(context, Topic::Board(id));
        }
        context.agenda.touch(Topic::Board(id));
    }

    pub fn board_status(&self, id: BoardId) -> BoardStatus {
        let work = BoardStatus { moved_to: self.moved_to(id), ..self.work_on(id) };
        if self.is_purged(id) {
            return BoardStatus { is_purged: true, is_open: self.shown_board(id).is_some(), ..work };
        }
        self.shown_board(id).map_or(work, |board| board.status(work))
    }

    /// Call it before changing the document.
    pub fn check_writable(&self, id: BoardId) -> Result<(), Error> {
        self.core.context.rows.check()?;
        self.check_spelling(id)?;
        match self.core.standing(id.group) {
            _ if self.is_purged(id) => Err(Error::Purged),
            Standing::Creator | Standing::Writer => self.check_unmoved(id),
            Standing::Reader => Err(Error::ReadOnly),
            Standing::Out | Standing::Unknown => Err(Error::NotMember),
        }
    }

    /// Whether the device may write, or has yet to join. Edits then wait, and are refused if it joins as a viewer.
    pub fn takes_edits(&self, id: BoardId) -> bool {
        let rows = &self.core.context.rows;
        let is_joining =
            || self.core.membership.group(id.group).is_none_or(|info| info.status == Status::Joining);
        // What a former member has stored may have to be shed, so nothing may build on that.
        let was_member = || {
            [Table::Cursor, Table::Tainted].iter().any(|table| rows.get_bytes(&table.of_board(id)).is_some())
        };
        self.check_writable(id).is_ok()
            || (is_joining() && !was_member() && rows.check().is_ok() && self.check_spelling(id).is_ok())
    }

    /// Takes an update that is already in the board's document, if the board is open. It leaves this turn.
    /// After an error the document is [reverted](Device::revert_document).
    pub fn submit_edit(&mut self, id: BoardId, update: Vec<u8>) -> Result<EditId, Error> {
        self.leave_backstage(id);
        self.check_edit(id, &update).inspect_err(|_| self.revert_document(id))?;
        Ok(self.take_edit(id, update.into(), true))
    }

    /// For the simulator: [submits](Device::submit_edit) an edit of an open board in a blob, as release 0.5 did with large ones.
    /// That release's blobs had short ids.
    #[doc(hidden)]
    pub fn submit_edit_in_blob(&mut self, id: BoardId, update: Vec<u8>, is_short: bool) -> (EditId, BlobId) {
        let update = Bytes::from(update);
        let (edits, blob) = self.outbox.push_edit_in_blob(&mut self.core, id, update.clone(), is_short);
        let board = self.boards.get_mut(&id).expect("the board is open");
        board.note_own(&mut self.core, &edits, update, Some(blob), true);
        (edits.first, blob)
    }

    /// Takes an update from a document of the app's own. An open board must have all that it builds on, or
    /// the edit would be saved and shown to nobody.
    pub fn apply_edit(&mut self, id: BoardId, update: Vec<u8>) -> Result<EditId, Error> {
        self.leave_backstage(id);
        self.check_edit(id, &update)?;
        if self.board_state(id).is_some_and(|state| state.supports(&update) == Ok(false)) {
            return Err(BadUpdate("it builds on an edit that the board does not have".into()).into());
        }
        Ok(self.take_edit(id, update.into(), false))
    }

    /// For a call that has compared an open board with what the user wants, and found that only `update` is missing.
    /// The rest may be another's unsaved edit, so this edit is saved only once all that the board holds now is.
    /// `None` if nothing is missing. Then [the last unsaved edit](Device::last_unsaved_edit) waits in its place.
    pub fn apply_difference(
        &mut self,
        id: BoardId,
        update: Option<Vec<u8>>,
    ) -> Result<Option<EditId>, Error> {
        self.check_writable(id)?;
        let board = self.boards.get_mut(&id).ok_or(Error::NotMember)?;
        let empty = board.rely_on_all(&self.core.context).then(|| NO_CHANGE.to_vec());
        match update.filter(|update| *update != NO_CHANGE) {
            Some(update) => self.apply_edit(id, update).map(Some),
            None => {
                empty.into_iter().for_each(|update| _ = self.push_edit(id, update.into(), true));
                Ok(None)
            }
        }
    }

    /// Whether an open board may have some of `update` only from another's unsaved edit.
    pub fn has_unheld(&self, id: BoardId, update: &[u8]) -> bool {
        self.boards.get(&id).is_some_and(|board| board.has_unheld(update))
    }

    /// Fills an open board's document afresh, without any change that was not submitted.
    pub fn revert_document(&mut self, id: BoardId) {
        self.boards.get_mut(&id).into_iter().for_each(|board| board.show_afresh(&mut self.core));
    }

    /// Puts an update that no record holds in the snapshots that an open board computes, as a bug might.
    #[cfg(feature = "faults")]
    pub fn spoil_board(&mut self, id: BoardId, update: Vec<u8>) {
        self.boards.get_mut(&id).expect("the board is open").spoil(update.into());
    }

    /// Has an open board's snapshots take it as proved that the record with this digest was saved, as changed code might.
    #[cfg(feature = "faults")]
    pub fn make_up_proof(&mut self, id: BoardId, digest: tessellate_wire::Hash) {
        self.boards.get_mut(&id).expect("the board is open").make_up_proof(digest);
    }

    /// Leaves an open board as release 0.4 did when a snapshot hid the removal of an attachment.
    #[cfg(feature = "faults")]
    pub fn forget_removals(&mut self, id: BoardId) {
        self.boards.get_mut(&id).expect("the board is open").forget_removals();
    }

    /// The state of an edit that this device made. One that a crash took before it was stored is unknown.
    /// An edit counts as local from the moment that it is submitted.
    pub fn edit_state(&self, id: BoardId, edit: EditId) -> Result<EditState, Error> {
        if let Some((_, _, is_saved)) = self.outbox.own_edits(id).rfind(|(edits, ..)| edits.contains(edit)) {
            return Ok(match is_saved {
                true => EditState::Saved,
                false if self.is_uninvited(id) => EditState::Refused,
                false => EditState::Local,
            });
        }
        let saved: Option<u64> =
            self.core.context.rows.get(&Table::Saved.of_stream(Topic::Board(id), edit.stream));
        if edit.author == self.core.id && saved > Some(edit.sequence) {
            return Ok(EditState::Saved);
        }
        let refused = RefusedEdit::all(&self.core.context.rows, id);
        self.core.context.rows.check()?;
        let is_refused = refused.iter().any(|refused| refused.edits.contains(edit));
        is_refused.then_some(EditState::Refused).ok_or(Error::UnknownEdit)
    }

    /// Tells an open board's viewers this device's cursor or selection. Only the newest state is sent.
    /// In place of one that is too large they get an empty state, so that they do not go on showing the last.
    pub fn set_presence(&mut self, id: BoardId, state: Vec<u8>) -> Result<(), Error> {
        let verdict = check_size("a presence state", &state, MAX_PRESENCE_STATE_BYTES);
        self.leave_backstage(id);
        if let Some(board) = self.boards.get_mut(&id) {
            board.set_presence(if verdict.is_ok() { state } else { Vec::new() }, self.core.context.now());
            self.core.context.agenda.touch(Topic::Board(id));
        }
        verdict
    }

    /// Stores and uploads an attachment. The app puts the id in the document.
    pub fn add_attachment(&mut self, id: BoardId, content: &[u8]) -> Result<BlobId, Error> {
        self.check_attachment(id, content.len() as u64)?;
        let blob = self.outbox.push_attachment(&mut self.core, id, &Bytes::copy_from_slice(content));
        self.note_attachment_added(id, blob);
        Ok(blob)
    }

    /// The attachment, if the device has it. If not, it is fetched and
    /// [`Event::AttachmentReady`](crate::Event::AttachmentReady) follows, however long its author takes to upload it.
    pub fn attachment(&mut self, id: BoardId, blob: BlobId) -> Result<Option<Vec<u8>>, Error> {
        let topic = Topic::Blob(id, blob);
        self.check_unreleased(id, blob)?;
        if !self.downloads.contains_key(&topic) {
            let left_out = self.core.context.rows.left_out();
            let availability = blob::request(&mut self.core.context, topic);
            let rows = &self.core.context.rows;
            if rows.left_out() > left_out && self.outbox.is_uploading(id, blob) {
                rows.report_damage();
            }
            rows.check()?;
            match availability {
                Availability::Stored(_) if !blob::is_evenly_cut(rows, topic) => {
                    return Err(Error::NoSuchAttachment);
                }
                Availability::Stored(content) => {
                    self.core.note_attachment_read(topic);
                    return Ok(Some(content));
                }
                // The store is loading it. Its driver asks again.
                Availability::Fetching if blob::is_stored(rows, topic) => return Ok(None),
                Availability::NotFound(_) => return Err(Error::NoSuchAttachment),
                Availability::Fetching => {}
            }
        }
        self.download(topic).want_attachment();
        Ok(None)
    }

    /// Says that the board no longer uses an attachment. Members drop their copies, and relays free theirs
    /// after the snapshot that this leads to.
    pub fn remove_attachment(&mut self, id: BoardId, blob: BlobId) -> Result<EditId, Error> {
        self.check_writable(id)?;
        self.note_attachment_removed(id, blob);
        self.drop_spent(id, blob);
        Ok(self.release_blob(id, blob))
    }

    pub(super) fn release_blob(&mut self, id: BoardId, blob: BlobId) -> EditId {
        let edits = self.outbox.push_release(&mut self.core, id, blob);
        match self.boards.get_mut(&id) {
            Some(board) => board.note_own(&mut self.core, &edits, Bytes::new(), Some(blob), true),
            None => self.note_closed_edit(id, &[]),
        }
        edits.first
    }

    pub(super) fn follow_live(&mut self, id: BoardId, board: Board<D>) {
        self.news.stop(&mut self.core.context, id);
        self.boards.insert(id, board);
        self.subscriptions.set_live(&mut self.core.context, Topic::Board(id), true);
        self.follow_open_boards(id);
        self.refocus();
    }

    /// Call when the open boards change, or their members.
    pub(super) fn refocus(&mut self) {
        let only = self.boards.keys().next().filter(|one| self.count_open(one.group) == self.boards.len());
        let Core { context, membership, .. } = &mut self.core;
        let mut seats = |id: &BoardId| membership.count_devices(context, id.group, SMALL_GROUP_DEVICES + 1);
        let small = only.filter(|id| (1..=SMALL_GROUP_DEVICES).contains(&seats(id)));
        context.link.focus_on(small.map(|id| id.shard()), context.clock.now, &mut context.rng);
    }

    pub(super) fn take_edit(&mut self, id: BoardId, mut update: Bytes, is_shown: bool) -> EditId {
        Catalogue::strip_from(&mut update);
        self.date_board(id, || true);
        self.make_version_if_due(id);
        self.push_edit(id, update, is_shown)
    }

    pub(super) fn push_edit(&mut self, id: BoardId, update: Bytes, is_shown: bool) -> EditId {
        self.carry_if_moved(id);
        let (edits, large) = self.outbox.push_edit(&mut self.core, id, update.clone());
        match self.boards.get_mut(&id) {
            Some(board) => {
                board.note_own_fragments(large);
                board.note_own(&mut self.core, &edits, update, None, is_shown)
            }
            None => {
                self.note_closed_edit(id, &update);
                self.hold_back_unchecked(id, edits.first)
            }
        }
        edits.first
    }

    fn check_edit(&self, id: BoardId, update: &[u8]) -> Result<(), Error> {
        if !self.takes_edits(id) {
            self.check_writable(id)?;
        }
        check_size("an edit", update, MAX_BLOB_BYTES)?;
        if !self.outbox.light.contains(&id) {
            let closed = BoardState::default();
            let state = self.board_state(id).unwrap_or(&closed);
            state.check(update).and_then(|()| state.check_ids(update))?;
        }
        Ok(())
    }

    fn note_closed_edit(&mut self, id: BoardId, update: &[u8]) {
        if !self.outbox.light.contains(&id) {
            board::note_closed_edit(&mut self.core, id, update);
        }
    }

    /// An edit of a closed board may build on any record that is kept for it.
    fn hold_back_unchecked(&mut self, id: BoardId, edit: EditId) {
        if !self.outbox.light.contains(&id)
            && self.outbox.held_back(id).is_none()
            && board::stored_kept(&mut self.core.context, id, &Vec::new()).is_none_or(|it| !it.is_empty())
        {
            self.outbox.hold_back(&mut self.core.context, id, Some(edit));
        }
    }
}

pub(super) fn check_size(what: &'static str, bytes: &[u8], limit: usize) -> Result<(), Error> {
    if bytes.len() <= limit { Ok(()) } else { Err(Error::TooLarge { what, limit }) }
}
