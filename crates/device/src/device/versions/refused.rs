//! Named versions whose maker lost the right to write. They go out once it may write again.

use tessellate_wire::{BlobId, BoardId, Topic};

use super::Device;
use crate::context::Standing;
use crate::document::Entry;
use crate::rows::Table;
use crate::{Document, Store};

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

    /// Call it when the board has become synced. The edit that lists one may count although its receipts were lost.
    pub(super) fn review_refused_versions(&mut self, id: BoardId) {
        for blob in Vec::from_iter(self.outbox.refused_attachments(id)) {
            if self.catalogue(id).versions.get(&blob).is_some_and(|entry| entry.is_uploaded) {
                self.drop_draft(id, blob);
            }
        }
    }
}
