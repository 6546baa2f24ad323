//! Mending a board on which release 0.6 has sent a large edit of release 0.5 that no member can read.
//!
//! Its blob has a short id, which a group that began under later rules does not take. Only the author has the content.

use tessellate_wire::{BlobId, BoardId, GroupId, Topic};

use super::content::Content;
use crate::context::Core;
use crate::outbox::Outbox;
use crate::rows::{Rows, Table};
use crate::{Document, Store};

impl<S: Store> Core<S> {
    pub(crate) fn is_readable(&mut self, group: GroupId, blob: BlobId) -> bool {
        !blob.is_short() || self.membership.takes_short_blob_ids(&mut self.context, group)
    }
}

/// The blob's content goes out in another way. Returns whether that is news.
pub(crate) fn note_replaced<S: Store>(rows: &mut Rows<S>, board: BoardId, blob: BlobId) -> bool {
    let key = Table::Scarce.of_topic(Topic::Blob(board, blob));
    let is_news = rows.get_bytes(&key).is_none();
    rows.put(key, &());
    is_news
}

impl<D: Document> Content<D> {
    /// Call it as the board is loaded. Such an edit is as good as lost at the relays.
    pub fn find_unreadable_blobs<S: Store>(&mut self, core: &mut Core<S>, outbox: &Outbox) {
        for blob in Vec::from_iter(self.replica.pending.named_blobs()) {
            if !core.is_readable(self.board.group, blob)
                && outbox.unsaved_short_blobs(self.board).all(|unsaved| unsaved != blob)
                && note_replaced(&mut core.context.rows, self.board, blob)
            {
                self.note_loss(core);
            }
        }
    }
}
