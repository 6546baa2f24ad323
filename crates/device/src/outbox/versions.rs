//! Uploading the blobs of versions.

use bytes::Bytes;
use tessellate_wire::{BlobId, BoardId, Topic};

use super::{ChunkHome, Outbox};
use crate::Store;
use crate::context::Core;
use crate::reading::cursor::WITH_ONE_HONEST;

#[derive(PartialEq)]
pub(crate) enum Upload {
    Unsaved,
    /// By two relays, as at the quota.
    Refused,
    /// It is saved, unless the device may no longer write.
    Ended,
}

impl Outbox {
    /// Relays will refuse it to users who have joined after `epoch`. The device caches it like an attachment, and so
    /// can upload it again if they lose it.
    pub fn push_version<S: Store>(
        &mut self,
        core: &mut Core<S>,
        board: BoardId,
        epoch: u64,
        content: &Bytes,
    ) -> BlobId {
        self.push_chunks(core, board, BlobId::version_stream(epoch), content, ChunkHome::Blob)
    }

    pub fn unsaved_versions(&self, board: BoardId) -> usize {
        let unsaved = self.uploads.iter().filter(|(topic, is_saved)| topic.is_version() && !**is_saved);
        unsaved.filter(|(topic, _)| topic.board() == Some(board)).count()
    }

    pub fn upload(&self, topic: Topic) -> Upload {
        match self.queues.get(&topic).filter(|queue| queue.first_unsaved().is_some()) {
            Some(queue) if queue.refused_at.len() >= WITH_ONE_HONEST => Upload::Refused,
            Some(_) => Upload::Unsaved,
            None => Upload::Ended,
        }
    }
}
