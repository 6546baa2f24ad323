//! An attachment's id on another board than its own, as when an app copies a picture's id alone.
//!
//! An id does not name its board, and an author that is offline may yet upload one of which the board has no word.
//! So a reader stops waiting only if it knows the id from elsewhere.

use tessellate_wire::{BlobId, BoardId, Topic};

use super::Device;
use crate::blob::Download;
use crate::rows::Table;
use crate::{Document, Store};

impl<S: Store, D: Document> Device<S, D> {
    pub(super) fn is_foreign_attachment(&self, id: BoardId, blob: BlobId) -> bool {
        let is_cached = || {
            let keys = self.core.context.rows.keys(&Table::Cached.key());
            let mut topics = keys.iter().filter_map(|key| Topic::from_key(&key[1..]));
            topics.any(|topic| matches!(topic, Topic::Blob(other, known) if known == blob && other != id))
        };
        self.is_unannounced(id, blob)
            && (self.boards.values().any(|other| other.has_noted(blob))
                || self.outbox.boards().any(|other| other != id && self.outbox.is_uploading(other, blob))
                || is_cached())
    }

    /// Its author notes an attachment in the catalogue ahead of any edit that names it.
    pub(super) fn is_unannounced(&self, id: BoardId, blob: BlobId) -> bool {
        self.downloads.get(&Topic::Blob(id, blob)).is_some_and(Download::is_in_vain)
            && self.boards.get(&id).is_some_and(|board| board.is_synced() && !board.has_noted(blob))
    }
}
