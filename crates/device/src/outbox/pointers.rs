//! Edits that only name a blob.

use bytes::Bytes;
use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::{BlobId, BoardId, Topic};

use super::entry::Entry;
use super::{Cargo, ChunkHome, Outbox, chunk_cargo};
use crate::blob_name::Name;
use crate::context::Core;
use crate::link::Link;
use crate::{EditId, Store, blob, signed_chunks};

impl Outbox {
    /// Uploads the blob of another writer's edit, which the relays in reach lack.
    pub fn push_large_edit_again<S: Store>(
        &mut self,
        core: &mut Core<S>,
        topic: Topic,
        name: Name,
        content: &Bytes,
    ) {
        let (blob, cargo) = chunk_cargo(core.id, name, content, ChunkHome::Outbox);
        // Changed code may have cut it into other chunks.
        if matches!(topic, Topic::Blob(_, id) if id == blob) {
            cargo.for_each(|chunk| self.push(&mut core.context, topic, chunk));
        }
    }

    /// The same for a viewer, unless a majority of relays have held the blob. Returns whether its record may follow.
    pub fn hand_in_blob<S: Store>(&mut self, core: &mut Core<S>, topic: Topic) -> bool {
        if blob::is_stored(&core.context.rows, topic)
            && signed_chunks::are_at_hand(&mut core.context, topic)
            && let Some(chunks) = signed_chunks::restore(core, topic)
        {
            blob::delete(&mut core.context.rows, topic);
            chunks.into_iter().for_each(|chunk| self.push(&mut core.context, topic, Cargo::Record(chunk)));
        }
        !blob::is_stored(&core.context.rows, topic) && !self.awaits_upload(&core.context.link, topic)
    }

    /// Whether an unsaved blob of the board is on its way, and has met no refusal or timeout.
    pub fn is_upload_advancing(&self, board: BoardId) -> bool {
        let mut unsaved = self.topics_of(board).filter(|topic| self.uploads.get(topic) == Some(&false));
        unsaved.any(|topic| self.queues.get(&topic).is_some_and(|queue| queue.failures == 0))
    }

    /// Whether the blob is being uploaded, and a record that needs it must wait. That includes one that is saved only
    /// at other relays than the own, which may be gone while the rest could save the record.
    pub fn awaits_upload(&self, link: &Link, topic: Topic) -> bool {
        let storing = link.storing_relays();
        let own = link.relay().filter(|own| storing.contains(*own));
        let is_in_reach = |entry: &Entry| {
            entry.is_settled()
                || entry.holders.iter().any(|relay| own.map_or(storing.contains(relay), |own| own == relay))
        };
        self.uploads.get(&topic).is_some_and(|is_saved| {
            let mut chunks = self.queues.get(&topic).into_iter().flat_map(|queue| &queue.entries);
            !is_saved || (storing.len() >= SAVED_RELAYS && !chunks.all(is_in_reach))
        })
    }

    /// The row of the first edit whose blob is being uploaded and passes the test.
    pub(super) fn first_pointer(&self, topic: Topic, is_wanted: impl Fn(BlobId) -> bool) -> u64 {
        let queue = self.queues.get(&topic).filter(|_| !self.uploads.is_empty());
        let mut entries = queue.into_iter().flat_map(|queue| &queue.entries);
        let found = entries
            .find(|entry| matches!(entry.cargo, Cargo::Edits { blob: Some(blob), .. } if is_wanted(blob)));
        found.map_or(u64::MAX, |entry| entry.rows.start)
    }

    /// Each unsettled edit that travels in a blob or removes an attachment, with that blob.
    pub fn spending_edits(&self, board: BoardId) -> impl Iterator<Item = (EditId, BlobId)> {
        let entries = self.queues.get(&Topic::Board(board)).into_iter().flat_map(|queue| &queue.entries);
        entries.filter_map(|entry| match entry.cargo {
            Cargo::Edits { edits, blob: Some(blob), .. } => Some((edits.first, blob)),
            _ => None,
        })
    }
}
