//! Keeping a removed attachment for the versions that show it, and bringing it back with one of them.

use tessellate_wire::hold::{Hold, MAX_HOLDS};
use tessellate_wire::record::{Header, Kind};
use tessellate_wire::{BlobId, BoardId, StreamId, Topic, encode};

use super::Device;
use crate::document::{Catalogue, Entry};
use crate::outbox::Cargo;
use crate::{Document, Store};

impl<S: Store, D: Document> Device<S, D> {
    /// Without this note, all earlier versions would hold the attachment too.
    pub(in crate::device) fn note_attachment_added(&mut self, id: BoardId, blob: BlobId) {
        self.make_version_if_due(id);
        self.edit_catalogue(id, Catalogue::adding(blob));
    }

    /// Call it ahead of the release. Returns whether a version is known to hold the attachment, or is about to.
    pub(in crate::device) fn note_attachment_removed(&mut self, id: BoardId, blob: BlobId) -> bool {
        self.make_version_if_due(id);
        let (board, catalogue) = (self.boards.get(&id), self.catalogue(id));
        let undated_tick = board.and_then(|board| board.undated_copy.as_ref()).map(|copy| copy.tick);
        if !board.is_some_and(|board| board.has_released(blob)) {
            let now = self.core.context.calendar.best_guess().max(undated_tick.unwrap_or(0));
            self.edit_catalogue(id, catalogue.removing(blob, now));
        }
        undated_tick.is_some() || self.catalogue(id).keeps(&blob)
    }

    /// Whether a version that this device may see holds a removed attachment.
    pub(in crate::device) fn is_in_version(&mut self, id: BoardId, blob: BlobId) -> bool {
        let hold = self.catalogue(id).hold_on(blob);
        self.check_writable(id).is_ok() && hold.is_some_and(|hold| hold.epoch >= self.own_joining(id))
    }

    pub(super) fn restore_attachments(&mut self, id: BoardId, version: &Entry) {
        // The board as it was before the restore does not hold them.
        self.make_version_if_due(id);
        self.disclose_attachments(id, version, u64::MAX);
        self.edit_catalogue(id, self.catalogue(id).restoring(version));
    }

    /// Tells relays that those who have joined by `until` may read what the version holds. They would otherwise learn
    /// that from the next snapshot, which may have to wait for another writer.
    pub(super) fn disclose_attachments(&mut self, id: BoardId, version: &Entry, until: u64) {
        let (topic, epoch) = (Topic::Board(id), self.core.epoch(id.group).unwrap_or(0));
        let catalogue = self.catalogue(id);
        // A notice has room for no later ones either.
        let holds = catalogue.holds_of(version).take(MAX_HOLDS);
        let holds: Vec<Hold> = holds.map(|hold| Hold { epoch: until, ..hold }).collect();
        if !holds.is_empty() {
            let header = Header {
                kind: Kind::Disclosure,
                epoch,
                author: self.core.id,
                stream: StreamId([0; 8]),
                sequence: 0,
            };
            let record = self.core.sign(&topic, header, &encode(&holds));
            self.outbox.push(&mut self.core.context, topic, Cargo::Record(record));
        }
    }
}
