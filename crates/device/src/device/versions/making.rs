//! Making and ending versions.
//!
//! One edit announces a version as its upload begins, and a second lists it once its blob is saved. In between it is a
//! *draft*, which is stored, so that a device which makes one call and exits finishes it later.

use std::collections::BTreeSet;

use bytes::Bytes;
use tessellate_wire::{BlobId, BoardId, Topic};

use super::{Device, VersionError};
use crate::blob::{self, MAX_BLOB_BYTES};
use crate::board::{Board, BoardCopy};
use crate::compression::{blur_size, compress_apart};
use crate::context::{Context, Errand, Standing};
use crate::device::boards::check_size;
use crate::document::outline::client_ends;
use crate::document::{Catalogue, Entry, Holding, is_whole, merge_updates, with_catalogue};
use crate::outbox::{Outbox, Upload};
use crate::rows::Table;
use crate::{BadUpdate, Document, EditId, Error, Store, VersionId, check_import};

const MAX_NAME_BYTES: usize = 256;
/// Every snapshot lists them all.
const MAX_NAMED: usize = 1000;

impl<S: Store> Context<S> {
    pub(in crate::device) fn wake_for_versions(&mut self, outbox: &Outbox) {
        for id in BTreeSet::from_iter(outbox.boards()) {
            let removed = outbox.spending_edits(id).filter(|(_, blob)| outbox.is_uploading(id, *blob));
            self.errands.extend(removed.map(|(_, blob)| Errand::Spent(id, blob)));
        }
        self.version_drafts().into_iter().for_each(|topic| self.agenda.touch(topic));
    }

    fn version_drafts(&self) -> Vec<Topic> {
        self.rows
            .keys(&Table::VersionDraft.key())
            .iter()
            .filter_map(|key| Topic::from_key(&key[1..]))
            .collect()
    }
}

impl<S: Store, D: Document> Device<S, D> {
    /// Makes a named version of an open board. `None` until the board is synced, since a copy that is behind could
    /// show newcomers what was deleted before they joined.
    pub fn save_version(&mut self, id: BoardId, name: &str) -> Result<Option<VersionId>, Error> {
        self.check_version(id, name)?;
        let copy = self.boards.get(&id).and_then(Board::synced_in).and_then(|_| self.copy_board(id));
        copy.map(|copy| self.make_version(id, copy, Some(name))).transpose()
    }

    /// Makes a named version of another and a Yjs update on top of it. It is for the same members, since it has the same
    /// deleted content, and holds the same attachments. `None` while the other is fetched.
    pub fn extend_version(
        &mut self,
        id: BoardId,
        base: VersionId,
        update: &[u8],
        name: &str,
    ) -> Result<Option<VersionId>, Error> {
        self.check_version(id, name)?;
        check_import(update)?;
        let (blob, entry) = self.find_version(id, base)?;
        let Some(content) = self.version_content(id, blob)? else { return Ok(None) };
        let content = merge_updates([&content[..], update])?;
        if !is_whole(&content.clone().into()) {
            return Err(BadUpdate::from("it builds on edits that the version lacks").into());
        }
        let copy = BoardCopy {
            content: with_catalogue(&content, Catalogue::default()),
            epoch: blob.version_epoch().expect("it is listed"),
            holding: Holding { tick: entry.tick, list: base.list(), notes: Catalogue::default() },
        };
        self.make_version(id, copy, Some(name)).map(Some)
    }

    /// Whether [`Device::save_version`] would refuse, so that its caller need not sync first.
    pub fn check_version(&self, id: BoardId, name: &str) -> Result<(), Error> {
        self.check_writable(id)?;
        check_size("a version's name", name.as_bytes(), MAX_NAME_BYTES)?;
        if name.trim().is_empty() {
            Err(VersionError::EmptyName.into())
        } else if self.catalogue(id).versions.values().filter(|it| it.name.is_some()).count() >= MAX_NAMED {
            Err(VersionError::TooMany(MAX_NAMED).into())
        } else {
            Ok(())
        }
    }

    /// For an admin. Lets all who are members now see a version, by uploading it again. Returns whether that has begun,
    /// which waits for the version to be fetched. [`Device::is_version_saved`] says when it has ended.
    pub fn open_version(&mut self, id: BoardId, version: VersionId) -> Result<bool, Error> {
        self.check_admin(id)?;
        let (blob, entry) = self.find_version(id, version)?;
        let last_joined = self.core.membership.last_joined(&mut self.core.context, id.group);
        let Some(epoch) = last_joined.filter(|_| blob.version_epoch() < last_joined) else { return Ok(true) };
        let Some(content) = self.compressed_version(id, blob)? else { return Ok(false) };
        self.disclose_attachments(id, &self.catalogue(id).held_by(&entry), epoch);
        self.begin_upload(id, epoch, content, Entry { is_uploaded: false, ..entry }, Catalogue::default());
        Ok(true)
    }

    /// Whether a version that this device has made or opened is uploaded, and the edit that lists it is saved.
    pub fn is_version_saved(&mut self, id: BoardId, version: VersionId) -> Result<bool, Error> {
        // The edits that end it may wait behind the same quota.
        if self.take_version_refusal(id, version) {
            return Err(VersionError::Refused.into());
        }
        if !self.awaited_versions.contains(&version) {
            self.awaited_versions = self.unsaved_versions();
        }
        if self.awaited_versions.contains(&version) {
            return Ok(false);
        }
        self.find_version(id, version).map(|_| true)
    }

    /// Those of any board for which that has yet to be decided.
    pub fn unsaved_versions(&self) -> BTreeSet<VersionId> {
        let context = &self.core.context;
        let drafts = context.version_drafts().into_iter();
        let drafts = drafts.filter_map(|topic| context.rows.get(&Table::VersionDraft.of_topic(topic)));
        let edits =
            BTreeSet::from_iter(self.outbox.boards()).into_iter().flat_map(|id| self.outbox.own_edits(id));
        let unsaved = edits
            .filter(|(.., is_saved)| !is_saved)
            .filter_map(|(_, update, _)| Catalogue::in_update(update).ok());
        unsaved
            .flat_map(|catalogue| catalogue.versions.into_values())
            .chain(drafts)
            .map(|entry| entry.id)
            .collect()
    }

    /// Those of the board that have yet to get the edit which lists them.
    pub(in crate::device) fn count_unlisted_versions(&self, id: BoardId) -> usize {
        self.outbox.unsaved_versions(id) + usize::from(self.has_held_copy(id))
    }

    pub(in crate::device) fn has_held_copy(&self, id: BoardId) -> bool {
        self.boards.get(&id).is_some_and(|board| board.versioning.held.is_some())
    }

    /// Call it whenever a version's topic has been attended to.
    pub(in crate::device) fn advance_version(&mut self, id: BoardId, blob: BlobId) {
        let topic = Topic::Blob(id, blob);
        let (rows, key) = (&self.core.context.rows, Table::VersionDraft.of_topic(topic));
        let Some(entry): Option<Entry> = rows.get(&key) else {
            if self.outbox.is_refused(id, blob) {
                return self.resume_version(id, blob);
            }
            // A download shares the room of attachments.
            if !self.outbox.is_uploading(id, blob)
                && blob::is_stored(rows, topic)
                && rows.get_bytes(&Table::Cached.of_topic(topic)).is_none()
            {
                self.core.note_attachment_downloaded(topic);
            }
            return;
        };
        match (self.core.standing_on(id), self.outbox.upload(topic)) {
            (Standing::Reader | Standing::Out, _) if entry.name.is_some() => {
                return self.outbox.set_versions_aside(
                    &mut self.core,
                    id,
                    Catalogue::of_version(blob, Entry { is_uploaded: false, ..entry }),
                );
            }
            (Standing::Reader | Standing::Out, _) => return self.drop_draft(id, blob),
            (Standing::Unknown | Standing::Creator, _) | (_, Upload::Unsaved) => return,
            (Standing::Writer, Upload::Refused) if entry.is_uploaded => return,
            (Standing::Writer, Upload::Refused) => return self.doubt_upload(id, blob),
            (Standing::Writer, Upload::Ended) => {
                self.edit_catalogue(
                    id,
                    Catalogue::of_version(blob, Entry { is_uploaded: true, ..entry.clone() }),
                );
                // Thinning ends the first blob of an opened version, unless a copy of the device has given this up.
                if self.catalogue(id).versions.iter().any(|(other, it)| it.id == entry.id && *other != blob) {
                    self.doubt_upload(id, blob);
                }
            }
        }
        self.core.context.rows.delete(key);
    }

    /// `None` unless the board has been synced, and followed since.
    pub(super) fn copy_board(&mut self, id: BoardId) -> Option<BoardCopy> {
        let epoch = self.epoch_of_copy(id)?;
        self.shown_board(id)?.copy(epoch, self.core.context.calendar.best_guess())
    }

    /// The last whose newcomers may see the board as it is.
    pub(super) fn epoch_of_copy(&mut self, id: BoardId) -> Option<u64> {
        let synced_in =
            self.shown_board(id).and_then(Board::last_synced_in).min(self.core.epoch(id.group))?;
        Some(synced_in.max(self.own_joining(id)))
    }

    fn make_version(&mut self, id: BoardId, copy: BoardCopy, name: Option<&str>) -> Result<VersionId, Error> {
        self.make_dated_version(id, copy, name, self.core.context.calendar.best_guess())
    }

    pub(super) fn make_dated_version(
        &mut self,
        id: BoardId,
        BoardCopy { content, epoch, holding }: BoardCopy,
        name: Option<&str>,
        unix_s: u64,
    ) -> Result<VersionId, Error> {
        check_size("a version", &content, MAX_BLOB_BYTES)?;
        let content =
            compress_apart(&content, &client_ends(&content), self.core.context.config.compression_level);
        let content =
            blur_size(content, self.core.context.config.compression_level, &mut self.core.context.rng);
        let version = VersionId::generate(&mut self.core.context.rng).with_list(holding.list);
        let entry = Entry {
            is_uploaded: false,
            id: version,
            tick: holding.tick,
            unix_s,
            bytes: content.len() as u64,
            name: name.map(|name| (name.into(), self.user())),
        };
        self.begin_upload(id, epoch, content, entry, holding.notes);
        Ok(version)
    }

    /// The edit that announces it also makes the `change`. The draft of an entry that has been listed is never given up.
    pub(super) fn begin_upload(
        &mut self,
        id: BoardId,
        epoch: u64,
        content: Vec<u8>,
        entry: Entry,
        mut change: Catalogue,
    ) {
        let blob = self.outbox.push_version(&mut self.core, id, epoch, &content.into());
        self.refused_versions.remove(&entry.id);
        self.core.context.rows.put(Table::VersionDraft.of_topic(Topic::Blob(id, blob)), &entry);
        change.merge(Catalogue::of_version(blob, Entry { is_uploaded: false, ..entry }));
        self.edit_catalogue(id, change);
    }

    /// Returns the last of the edits that this takes.
    pub(super) fn end_versions(
        &mut self,
        id: BoardId,
        has_ended: impl Fn(BlobId, &Entry) -> bool,
    ) -> Option<EditId> {
        let ended = self.catalogue(id).versions.into_iter().filter(|(blob, entry)| has_ended(*blob, entry));
        ended.fold(None, |_, (blob, _)| Some(self.end_version(id, blob)))
    }

    pub(super) fn drop_draft(&mut self, id: BoardId, blob: BlobId) {
        self.core.context.rows.delete(Table::VersionDraft.of_topic(Topic::Blob(id, blob)));
        self.outbox.abandon_upload(&mut self.core.context, id, blob);
        self.outbox.forget_refused_upload(&mut self.core.context.rows, id, blob);
        blob::delete(&mut self.core.context.rows, Topic::Blob(id, blob));
    }

    pub(super) fn end_version(&mut self, id: BoardId, blob: BlobId) -> EditId {
        self.drop_draft(id, blob);
        self.release_blob(id, blob)
    }

    pub(in crate::device) fn edit_catalogue(&mut self, id: BoardId, change: Catalogue) {
        if !change.is_empty() {
            self.push_edit(id, Bytes::from(change.into_update()), true);
        }
    }
}
