//! Own edits that only name a blob.

use tessellate_wire::{BlobId, GroupId, Topic};

use super::{Cargo, Outbox};
use crate::EditId;

impl Outbox {
    /// Each unsettled edit that travels in a blob or removes an attachment, with that blob.
    pub fn spending_edits(&self, group: GroupId) -> impl Iterator<Item = (EditId, BlobId)> {
        let entries = self.queues.get(&Topic::Board(group)).into_iter().flat_map(|queue| &queue.entries);
        entries.filter_map(|entry| match entry.cargo {
            Cargo::Edits { edits, blob: Some(blob), .. } => Some((edits.first, blob)),
            _ => None,
        })
    }
}
