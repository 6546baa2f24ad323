//! Refused work. It stays on the device, and is reported, until it has gone out after all or the app discards it.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::{BlobId, BoardId, Hash, Set, StreamId, Topic};

use super::{Cargo, Outbox};
use crate::board::spare_from_shedding;
use crate::context::{Context, Core, Errand, Standing};
use crate::document::Catalogue;
use crate::rows::{Rows, Table, or_default};
use crate::sealing::PLAINTEXT_BYTES;
use crate::{EditState, Edits, Event, Store, blob};

/// Once it is dealt with only `edits` is left, so that their state can still be told.
#[derive(Serialize, Deserialize)]
pub(crate) struct RefusedEdit {
    /// None are counted for an update that was turned down before it got an id.
    pub edits: Edits,
    pub update: Bytes,
    /// The attachment that it would have removed.
    #[serde(deserialize_with = "or_default")]
    pub release: Option<BlobId>,
    /// See [`Device::may_be_saved`](crate::Device::may_be_saved).
    #[serde(deserialize_with = "or_default")]
    pub may_be_saved: bool,
    /// The number of its first unsaved record, which may be a fragment. An edit in a blob has none.
    #[serde(deserialize_with = "or_default")]
    pub first_record: Option<u64>,
    #[serde(deserialize_with = "or_default")]
    pub request: Option<Request>,
    #[serde(deserialize_with = "or_default")]
    pub stranded: Option<Stranded>,
}

/// All that one of the app's documents holds and cannot send. A later one with its key takes its place.
#[derive(Serialize, Deserialize)]
pub(crate) struct Stranded {
    pub key: String,
    /// The update, if it is a subdocument's or a version's, which must not be merged with the board.
    pub apart: Option<Bytes>,
}

/// The postponed edit that a refused one stands for. A copy of the device may have made it under another id.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Request {
    pub marker: StreamId,
    /// Of the map and key.
    pub key: Hash,
}

/// What is outstanding in one group.
#[derive(Default)]
pub(super) struct SetAside {
    edits: usize,
    /// Of those.
    may_be_saved: usize,
    next_row: u64,
    uploads: BTreeSet<BlobId>,
}

impl RefusedEdit {
    /// Oldest first, with those that have been dealt with.
    pub fn all<S: Store>(rows: &Rows<S>, board: BoardId) -> Vec<RefusedEdit> {
        rows.scan(&Table::Refused.of_board(board)).into_iter().map(|(_, _, refused)| refused).collect()
    }

    /// The numbers that must all count if it is to. `None` if that would not do, since it also needs a blob.
    pub(super) fn numbers(&self) -> Option<Edits> {
        let small = (self.update.len() <= PLAINTEXT_BYTES).then_some(self.edits);
        self.first_record.map(|first| self.edits.starting_at(first)).or(small)
    }

    pub fn apart(&self) -> Option<&Bytes> {
        self.stranded.as_ref()?.apart.as_ref()
    }

    fn outstanding(&self) -> usize {
        if self.update.is_empty() && self.release.is_none() && self.stranded.is_none() {
            0
        } else {
            self.edits.count.max(1) as usize
        }
    }
}

impl SetAside {
    fn count(&mut self, row: u64, edit: &RefusedEdit) {
        self.next_row = row + 1;
        self.edits += edit.outstanding();
        self.may_be_saved += if edit.may_be_saved { edit.outstanding() } else { 0 };
    }
}

impl Outbox {
    pub fn refused_edits(&self, board: BoardId) -> usize {
        self.set_aside.get(&board).map_or(0, |aside| aside.edits)
    }

    pub fn edits_that_may_be_saved(&self, board: BoardId) -> usize {
        self.set_aside.get(&board).map_or(0, |aside| aside.may_be_saved)
    }

    /// `merged` is all that a synced board holds. An edit that is not among them was saved by nobody.
    pub fn rule_out_unmerged<S: Store>(&mut self, rows: &mut Rows<S>, board: BoardId, merged: &[Edits]) {
        let Some(aside) = self.set_aside.get_mut(&board).filter(|aside| aside.may_be_saved > 0) else {
            return;
        };
        for (topic, row, mut edit) in rows.scan::<RefusedEdit>(&Table::Refused.of_board(board)) {
            if edit.may_be_saved && !merged.iter().any(|merged| merged.contains(edit.edits.first)) {
                (edit.may_be_saved, aside.may_be_saved) = (false, aside.may_be_saved - edit.outstanding());
                rows.put(Table::Refused.numbered(topic, row), &edit);
            }
        }
    }

    /// Reports as saved the edits in doubt, up to the first that fails the test. Later ones may build on that.
    pub(super) fn take_back_refusals<S: Store>(
        &mut self,
        context: &mut Context<S>,
        board: BoardId,
        counts: impl Fn(&RefusedEdit) -> bool,
    ) {
        let Some(aside) = self.set_aside.get_mut(&board) else { return };
        let refused = context.rows.scan::<RefusedEdit>(&Table::Refused.of_board(board)).into_iter();
        let in_doubt =
            refused.filter(|(.., edit)| edit.may_be_saved && edit.outstanding() > 0 && edit.edits.count > 0);
        let mut saved = Vec::new();
        for (topic, row, edit) in in_doubt.take_while(|(.., edit)| counts(edit)) {
            let edits = edit.edits;
            context.rows.delete(Table::Refused.numbered(topic, row));
            context.rows.put(Table::Saved.of_stream(topic, edits.first.stream), &edits.sequences().end);
            (aside.edits, aside.may_be_saved) =
                (aside.edits - edit.outstanding(), aside.may_be_saved - edit.outstanding());
            context.emit(Event::Edits { board, edits, state: EditState::Saved });
            for (blob, entry) in Catalogue::in_update(&edit.update).unwrap_or_default().versions {
                if entry.is_uploaded && aside.uploads.remove(&blob) {
                    context.rows.delete_all(&Table::RefusedUpload.of_topic(Topic::Blob(board, blob)));
                }
            }
            saved.push(edit.update);
        }
        spare_from_shedding(&mut context.rows, board, &saved);
    }

    /// Forgets the refused edits whose markers are `found`, but for those that a later one of their key builds on.
    pub(super) fn take_back_requests<S: Store>(
        &mut self,
        rows: &mut Rows<S>,
        board: BoardId,
        found: &[StreamId],
    ) {
        let Some(aside) = self.set_aside.get_mut(&board) else { return };
        let mut kept_keys = Set::default();
        for (topic, row, edit) in rows.scan::<RefusedEdit>(&Table::Refused.of_board(board)).into_iter().rev()
        {
            let Some(request) = edit.request.filter(|_| edit.outstanding() > 0) else { continue };
            if edit.may_be_saved && found.contains(&request.marker) && !kept_keys.contains(&request.key) {
                rows.delete(Table::Refused.numbered(topic, row));
                (aside.edits, aside.may_be_saved) = (aside.edits - 1, aside.may_be_saved - 1);
            } else {
                kept_keys.insert(request.key);
            }
        }
    }

    /// With the blobs of named versions.
    pub fn refused_attachments(&self, board: BoardId) -> impl Iterator<Item = BlobId> {
        self.set_aside.get(&board).into_iter().flat_map(|aside| aside.uploads.iter().copied())
    }

    /// Of an attachment or a version.
    pub fn is_refused(&self, board: BoardId, blob: BlobId) -> bool {
        self.set_aside.get(&board).is_some_and(|aside| aside.uploads.contains(&blob))
    }

    pub fn boards_with_refused_work(&self) -> impl Iterator<Item = BoardId> {
        self.set_aside
            .iter()
            .filter(|(_, aside)| aside.edits > 0 || !aside.uploads.is_empty())
            .map(|(board, _)| *board)
    }

    pub fn set_edit_aside<S: Store>(&mut self, rows: &mut Rows<S>, board: BoardId, edit: &RefusedEdit) {
        let aside = self.set_aside.entry(board).or_default();
        rows.put(Table::Refused.numbered(Topic::Board(board), aside.next_row), edit);
        aside.count(aside.next_row, edit);
    }

    pub fn drop_stranded<S: Store>(&mut self, rows: &mut Rows<S>, board: BoardId, key: &str) {
        self.drop_where(rows, board, |edit| edit.stranded.as_ref().is_some_and(|it| it.key == key));
    }

    /// All that stand for postponed edits of this [`Request::key`]. No other refused edit builds on those.
    #[cfg(feature = "yrs")]
    pub fn drop_requests<S: Store>(&mut self, rows: &mut Rows<S>, board: BoardId, key: Hash) {
        self.drop_where(rows, board, |edit| edit.request.is_some_and(|it| it.key == key));
    }

    fn drop_where<S: Store>(
        &mut self,
        rows: &mut Rows<S>,
        board: BoardId,
        goes: impl Fn(&RefusedEdit) -> bool,
    ) {
        let Some(aside) = self.set_aside.get_mut(&board) else { return };
        for (topic, row, edit) in rows.scan::<RefusedEdit>(&Table::Refused.of_board(board)) {
            if goes(&edit) {
                rows.delete(Table::Refused.numbered(topic, row));
                aside.edits -= edit.outstanding();
                aside.may_be_saved -= if edit.may_be_saved { edit.outstanding() } else { 0 };
            }
        }
    }

    pub fn drop_refused_edits<S: Store>(&mut self, rows: &mut Rows<S>, board: BoardId) {
        for (topic, row, edit) in rows.scan(&Table::Refused.of_board(board)) {
            let outcome = RefusedEdit { update: Bytes::new(), release: None, stranded: None, ..edit };
            rows.put(Table::Refused.numbered(topic, row), &outcome);
        }
        self.set_aside
            .get_mut(&board)
            .into_iter()
            .for_each(|aside| (aside.edits, aside.may_be_saved) = (0, 0));
    }

    pub fn drop_refused_attachments<S: Store>(&mut self, rows: &mut Rows<S>, board: BoardId) {
        for blob in Vec::from_iter(self.refused_attachments(board)) {
            self.forget_refused_upload(rows, board, blob);
            blob::delete(rows, Topic::Blob(board, blob));
        }
    }

    /// The group's rows have been erased.
    pub fn forget_refused(&mut self, board: BoardId) {
        self.set_aside.remove(&board);
    }

    /// `chunks` are those that three relays have yet to sign for. Their data stays in the attachment's own rows.
    pub(super) fn set_upload_aside<S: Store>(
        &mut self,
        context: &mut Context<S>,
        board: BoardId,
        blob: BlobId,
        chunks: &[Cargo],
    ) {
        context.rows.put(Table::RefusedUpload.of_topic(Topic::Blob(board, blob)), &chunks);
        self.set_aside.entry(board).or_default().uploads.insert(blob);
        context.emit(Event::AttachmentRefused { board, blob });
    }

    /// Keeps the named versions that a refused edit or a draft names, each with all that `change` says.
    pub fn set_versions_aside<S: Store>(&mut self, core: &mut Core<S>, board: BoardId, change: Catalogue) {
        for (blob, entry) in change.versions.iter().filter(|(_, entry)| entry.name.is_some()) {
            let (topic, rows) = (Topic::Blob(board, *blob), &mut core.context.rows);
            // The edit may only repeat another's version, or this one may have been given up since.
            let is_own =
                entry.name.as_ref().is_some_and(|(_, maker)| *maker == core.membership.identity().user());
            let is_draft = rows.get_bytes(&Table::VersionDraft.of_topic(topic)).is_some();
            if !(is_draft || is_own && blob::is_stored(rows, topic)) {
                continue;
            }
            self.keep_only_chunks(rows, topic);
            let mut kept = self.refused_version(rows, board, *blob);
            kept.merge(change.clone());
            rows.put(Table::RefusedUpload.of_topic(topic), &kept);
            rows.delete(Table::VersionDraft.of_topic(topic));
            core.unlist_attachment(topic);
            self.abandon_upload(&mut core.context, board, *blob);
            self.set_aside.entry(board).or_default().uploads.insert(*blob);
        }
    }

    /// What the board's catalogue has to be told of it.
    pub fn refused_version<S: Store>(&self, rows: &Rows<S>, board: BoardId, blob: BlobId) -> Catalogue {
        rows.get(&Table::RefusedUpload.of_topic(Topic::Blob(board, blob))).unwrap_or_default()
    }

    /// The edit that names an attachment may count, and other members then wait for it.
    pub(super) fn resume_uploads<S: Store>(&mut self, core: &mut Core<S>, board: BoardId) {
        if self.refused_attachments(board).next().is_none() || core.standing(board.group) != Standing::Writer
        {
            return;
        }
        for blob in Vec::from_iter(self.refused_attachments(board)) {
            let topic = Topic::Blob(board, blob);
            if topic.is_version() {
                core.context.agenda.touch(topic);
                continue;
            }
            let chunks: Vec<Cargo> =
                core.context.rows.get(&Table::RefusedUpload.of_topic(topic)).unwrap_or_default();
            self.forget_refused_upload(&mut core.context.rows, board, blob);
            self.requeue_chunks(&mut core.context, topic, chunks);
            core.context.errands.push_back(Errand::Reattach(board, blob));
        }
    }

    pub(super) fn requeue_chunks<S: Store>(
        &mut self,
        context: &mut Context<S>,
        topic: Topic,
        chunks: Vec<Cargo>,
    ) {
        for chunk in chunks {
            // A chunk's row has its index for a number.
            let Cargo::Chunk { index, .. } = chunk else { continue };
            context.rows.put(Table::Outbox.numbered(topic, index), &chunk);
            self.enqueue(context, topic, index, chunk);
        }
    }

    pub(super) fn load_set_aside<S: Store>(&mut self, context: &Context<S>) {
        for (topic, row, edit) in context.rows.scan::<RefusedEdit>(&Table::Refused.key()) {
            let Some(aside) = topic.board().map(|board| self.set_aside.entry(board).or_default()) else {
                continue;
            };
            aside.count(row, &edit);
        }
        for key in context.rows.keys(&Table::RefusedUpload.key()) {
            let Some(Topic::Blob(board, blob)) = Topic::from_key(&key[1..]) else { continue };
            self.set_aside.entry(board).or_default().uploads.insert(blob);
        }
    }

    /// It is no longer reported. Its content stays.
    pub fn forget_refused_upload<S: Store>(&mut self, rows: &mut Rows<S>, board: BoardId, blob: BlobId) {
        if self.set_aside.get_mut(&board).is_some_and(|aside| aside.uploads.remove(&blob)) {
            rows.delete_all(&Table::RefusedUpload.of_topic(Topic::Blob(board, blob)));
        }
    }
}
