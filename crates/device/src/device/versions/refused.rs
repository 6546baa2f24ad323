//! Named versions that were refused. One whose maker lost the right to write goes out once it may write again. One that
//! a quota has kept out is given up, and stays on the device as refused work unless its caller is told.

use tessellate_wire::{BlobId, BoardId, Topic};

use super::Device;
use crate::context::Standing;
use crate::document::Entry;
use crate::rows::Table;
use crate::{Document, Store, VersionId};

impl<S: Store, D: Document> Device<S, D> {
    /// Stores the versions that it makes until its next start as release 0.6 did.
    #[cfg(feature = "faults")]
    pub fn hold_versions_in_outbox(&mut self) {
        self.outbox.holds_versions_itself = true;
    }

    /// It takes a new blob, since other writers end the unfinished version of a user who may not write.
    pub(super) fn resume_version(&mut self, id: BoardId, blob: BlobId) {
        if self.core.standing_on(id) != Standing::Writer {
            return;
        }
        let mut change = self.outbox.refused_version(&self.core.context.rows, id, blob);
        if let Some(entry) = change.versions.get(&blob)
            && self.outbox.resume_only_chunks(&mut self.core.context, id, blob)
        {
            self.core.context.rows.put(Table::VersionDraft.of_topic(Topic::Blob(id, blob)), entry);
            self.edit_catalogue(id, change);
        } else if let Some((entry, epoch)) = change.versions.remove(&blob).zip(blob.version_epoch())
            && let Ok(Some(content)) = self.compressed_version(id, blob)
        {
            self.begin_upload(id, epoch, content, Entry { is_uploaded: false, ..entry }, change);
            self.end_version(id, blob);
        }
    }

    /// Its caller may have gone with the id, and this is the only copy unless the version is only being opened.
    pub(super) fn keep_given_up(&mut self, id: BoardId, blob: BlobId, version: VersionId) {
        if !self.catalogue(id).versions.values().any(|it| it.id == version && it.is_uploaded)
            && let Ok(Some(content)) = self.version_content(id, blob)
        {
            self.keep_stranded(id, &version.to_string(), content, true);
        }
    }

    pub(super) fn given_up_content(&self, id: BoardId, version: VersionId) -> Option<Vec<u8>> {
        self.kept_apart(id, &version.to_string()).map(Vec::from)
    }

    /// Whether relays have refused the version. The caller must pass that on, since it is then kept no longer.
    pub(in crate::device) fn take_version_refusal(&mut self, id: BoardId, version: VersionId) -> bool {
        if self.outbox.refused_edits(id) > 0 && self.given_up_content(id, version).is_some() {
            self.forget_stranded(id, &version.to_string());
            self.refused_versions.insert(version);
        }
        self.refused_versions.contains(&version)
    }

    /// Call it when the board has become synced. The edit that lists one may count although its receipts were lost.
    pub(super) fn review_refused_versions(&mut self, id: BoardId) {
        for blob in Vec::from_iter(self.outbox.refused_attachments(id)) {
            if self.catalogue(id).versions.get(&blob).is_some_and(|entry| entry.is_uploaded) {
                self.drop_draft(id, blob);
            }
        }
    }
}
