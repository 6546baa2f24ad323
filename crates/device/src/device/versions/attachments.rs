//! Keeping a removed attachment for the versions that show it, and bringing it back with one of them.

use bytes::Bytes;
use tessellate_wire::hold::{Hold, MAX_BOARD_HOLDS, MAX_HOLDS};
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{BlobId, BoardId, StreamId, Topic, encode};

use super::Device;
use crate::document::Catalogue;
use crate::outbox::Cargo;
use crate::{Document, Store};

impl<S: Store, D: Document> Device<S, D> {
    /// Without this note, all earlier versions would hold the attachment too.
    pub(in crate::device) fn note_attachment_added(&mut self, id: BoardId, blob: BlobId) {
        self.make_version_if_due(id);
        self.edit_catalogue(id, Catalogue::adding(blob));
    }

    /// Call it ahead of the release.
    pub(in crate::device) fn note_attachment_removed(&mut self, id: BoardId, blob: BlobId) {
        self.make_version_if_due(id);
        if !self.has_released(id, blob) {
            self.edit_catalogue(
                id,
                self.catalogue_about(id, blob).removing(blob, self.core.context.calendar.best_guess()),
            );
        }
    }

    /// Whether a version that this device may see holds a removed attachment.
    pub(in crate::device) fn is_in_version(&mut self, id: BoardId, blob: BlobId) -> bool {
        let hold = self.catalogue_about(id, blob).hold_on(blob);
        self.check_writable(id).is_ok() && hold.is_some_and(|hold| hold.epoch >= self.own_joining(id))
    }

    pub(in crate::device) fn restore_attachments(&mut self, id: BoardId, blobs: &[BlobId]) {
        // The board as it was before the restore does not hold them.
        self.make_version_if_due(id);
        self.disclose_attachments(id, blobs, u64::MAX);
        self.edit_catalogue(id, self.catalogue(id).restoring(blobs));
    }

    /// An export has only the document's half of a restore. Call this once the board has that of these refused
    /// updates. Returns whether it has their attachments too.
    pub(in crate::device) fn redo_restores(&mut self, id: BoardId, refused: &[Bytes]) -> bool {
        let mut change = Catalogue::default();
        refused.iter().flat_map(|update| Catalogue::in_update(update)).for_each(|part| change.merge(part));
        let blobs = self.catalogue(id).restorable_by(&change);
        let is_redone = !blobs.is_empty() && self.check_writable(id).is_ok();
        if is_redone {
            self.restore_attachments(id, &blobs);
        }
        is_redone || blobs.is_empty()
    }

    /// Tells relays that those who have joined by `until` may read these removed attachments. They would otherwise
    /// learn that from the next snapshot, which may have to wait for another writer.
    pub(super) fn disclose_attachments(&mut self, id: BoardId, blobs: &[BlobId], until: u64) {
        let (topic, epoch) = (Topic::Board(id), self.core.epoch(id.group).unwrap_or(0));
        let holds = self.catalogue(id).holds_on(blobs).into_values().take(MAX_BOARD_HOLDS);
        let holds: Vec<Hold> = holds.map(|hold| Hold { epoch: until, ..hold }).collect();
        // Relays of release 0.6 remember only the last two parts, and refuse only what is in the first.
        for holds in holds.chunks(MAX_HOLDS).rev() {
            let header = Header {
                kind: Kind::Disclosure,
                epoch,
                author: self.core.id,
                stream: StreamId([0; 8]),
                sequence: 0,
            };
            let record = self.core.sign(&topic, header, &encode(holds));
            self.outbox.push(&mut self.core.context, topic, Cargo::Record(record));
        }
    }
}
