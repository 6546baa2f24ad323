//! Protecting the snapshots that were confirmed up to release 0.4, whose ids do not stand for their content.

use tessellate_storage::Store;
use tessellate_wire::record::Header;
use tessellate_wire::{BlobId, BoardId};

use crate::owner::shared::Shared;

impl<S: Store> Shared<S> {
    /// Three relays had all of such a snapshot before it was proposed, and a reader could not tell a later chunk
    /// from those that the second writer checked.
    pub(in crate::owner) fn would_alter_snapshot(
        &self,
        board: BoardId,
        blob: BlobId,
        chunk: &Header,
    ) -> bool {
        chunk.is_of_unbound(blob)
            && self.snapshots_of(board).0.iter().any(|one| one.is_confirmed && one.notice.blob == blob)
    }
}
