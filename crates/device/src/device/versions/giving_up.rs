//! Giving up own uploads. One may be the only copy of what a version holds, or be a version that a copy of this device
//! has listed. So that is decided only by a sync which began after the doubt arose.
//!
//! The copy may still list the version while the release is on its way. It then uploads the version again.

use tessellate_wire::{BlobId, BoardId, Topic};

use super::Device;
use crate::board::Board;
use crate::context::Standing;
use crate::document::{Catalogue, Entry};
use crate::outbox::Upload;
use crate::rows::Table;
use crate::{Document, Store, blob};

impl<S: Store, D: Document> Device<S, D> {
    /// Drops the device's copy of a blob that an edit has released, unless something may need it.
    pub(in crate::device) fn drop_spent(&mut self, id: BoardId, blob: BlobId) {
        self.revive_version(id, blob);
        let topic = Topic::Blob(id, blob);
        // Whoever waits for it learns of this.
        self.core.context.agenda.touch(topic);
        let is_upload = self.outbox.is_uploading(id, blob) || self.outbox.is_refused(id, blob);
        let is_scarce = is_upload && blob::is_stored(&self.core.context.rows, topic);
        if (is_scarce || self.downloads.contains_key(&topic)) && self.catalogue_about(id, blob).keeps(&blob) {
            return;
        }
        if is_scarce { self.doubt_upload(id, blob) } else { blob::delete(&mut self.core.context.rows, topic) }
    }

    fn revive_version(&mut self, id: BoardId, blob: BlobId) {
        if let Some(epoch) = blob.version_epoch()
            && blob::is_stored(&self.core.context.rows, Topic::Blob(id, blob))
            && let Some(entry) = self.boards.get(&id).and_then(|board| board.wrongly_ended_version(blob))
            && self.core.standing(id.group) == Standing::Writer
            && let Ok(Some(content)) = self.compressed_version(id, blob)
        {
            self.begin_upload(id, epoch, content, entry, Catalogue::default());
        }
    }

    /// Syncs the board afresh, whether or not the app has it open.
    pub(super) fn doubt_upload(&mut self, id: BoardId, blob: BlobId) {
        if self.doubtful_uploads.entry(id).or_default().insert(blob) {
            self.core.context.agenda.touch(Topic::Board(id));
            if let Some(board) = self.boards.get_mut(&id) {
                board.sync_quietly();
                self.subscriptions.renew(&mut self.core.context, Topic::Board(id));
            }
        }
    }

    /// Call it when the board has become synced.
    pub(super) fn review_uploads(&mut self, id: BoardId) {
        self.review_refused_versions(id);
        // Their releases may have come in a snapshot.
        let given_up = self.boards.get(&id).map(Board::given_up_versions).unwrap_or_default();
        given_up.into_iter().for_each(|blob| self.revive_version(id, blob));
        let mut blobs = self.doubtful_uploads.remove(&id).unwrap_or_default();
        // A restart forgets the doubts.
        let uploads = self.outbox.topics_of(id).filter_map(|topic| match topic {
            Topic::Blob(_, blob) => Some(blob),
            _ => None,
        });
        let uploads = uploads.chain(self.outbox.refused_attachments(id));
        blobs.extend(uploads.filter(|blob| self.has_released(id, *blob)));
        let catalogue = if blobs.is_empty() { return } else { self.catalogue(id) };
        for blob in blobs {
            let (topic, is_released) = (Topic::Blob(id, blob), self.has_released(id, blob));
            let draft: Option<Entry> = self.core.context.rows.get(&Table::VersionDraft.of_topic(topic));
            match draft {
                Some(_) if is_released || catalogue.versions.get(&blob).is_some_and(|it| it.is_uploaded) => {
                    self.drop_draft(id, blob)
                }
                Some(entry)
                    if !entry.is_uploaded
                        && self.outbox.upload(topic) != Upload::Ended
                        && self.core.standing(id.group) == Standing::Writer =>
                {
                    self.refused_versions.insert(entry.id);
                    if entry.name.is_some() {
                        self.keep_given_up(id, blob, entry.id);
                        self.edit_catalogue(id, Catalogue::giving_up(blob));
                    }
                    self.end_version(id, blob);
                }
                None if topic.is_version() && self.outbox.is_refused(id, blob) => {}
                None if is_released && !catalogue.keeps(&blob) && !self.has_held_copy(id) => {
                    blob::delete(&mut self.core.context.rows, topic);
                    self.core.context.agenda.touch(topic);
                }
                _ => {}
            }
        }
    }

    pub(super) fn has_released(&self, id: BoardId, blob: BlobId) -> bool {
        self.boards.get(&id).is_some_and(|board| board.has_released(blob))
    }
}
