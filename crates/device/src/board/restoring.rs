//! Undoing a rebuild that can no longer be finished.

use bytes::Bytes;

use super::Board;
use crate::context::Core;
use crate::outbox::Outbox;
use crate::{Document, Event, Store};

impl<D: Document> Board<D> {
    /// Merges and stores the copy from before the rebuild, with what that was to shed. Returns whether it could.
    pub fn restore<S: Store>(&mut self, core: &mut Core<S>, outbox: &Outbox, copy: Bytes) -> bool {
        let Some(full) = &mut self.full else { return false };
        full.content.abandon_interim(core, copy);
        core.context.emit(Event::SnapshotMerged { board: self.id, streams: Vec::new() });
        self.taint();
        self.checkpoint(core, outbox);
        true
    }
}
