//! Uploading the blobs of versions.

use bytes::Bytes;
use tessellate_wire::{BlobId, BoardId, Topic};

use super::{ChunkHome, Outbox};
use crate::context::{Context, Core};
use crate::document::Entry;
use crate::reading::cursor::WITH_ONE_HONEST;
use crate::rows::{Rows, Table};
use crate::{Store, blob};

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
        #[cfg(feature = "faults")]
        if self.holds_versions_itself {
            return self.push_chunks(core, board, BlobId::version_stream(epoch), content, ChunkHome::Outbox);
        }
        self.push_chunks(core, board, BlobId::version_stream(epoch), content, ChunkHome::Blob)
    }

    /// Release 0.6 stored a named version only as the chunks that were still to be sent. Call this before those leave
    /// the queue unsaved.
    pub(super) fn keep_only_chunks<S: Store>(&self, rows: &mut Rows<S>, topic: Topic) {
        if topic.is_version()
            && let Some(Entry { name: Some(_), .. }) = rows.get(&Table::VersionDraft.of_topic(topic))
            && !blob::is_stored(rows, topic)
            && rows.get_bytes(&only_chunks_key(topic)).is_none()
        {
            let entries = self.queues.get(&topic).into_iter().flat_map(|queue| &queue.entries);
            rows.put(only_chunks_key(topic), &Vec::from_iter(entries.map(|entry| &entry.cargo)));
        }
    }

    /// Goes on with such a version under its old blob, since only relays have the rest. Returns whether it is one.
    pub fn resume_only_chunks<S: Store>(
        &mut self,
        context: &mut Context<S>,
        board: BoardId,
        blob: BlobId,
    ) -> bool {
        let topic = Topic::Blob(board, blob);
        let Some(chunks) = context.rows.get(&only_chunks_key(topic)) else { return false };
        self.forget_refused_upload(&mut context.rows, board, blob);
        self.requeue_chunks(context, topic, chunks);
        context.agenda.touch(topic);
        true
    }

    pub fn unsaved_versions(&self, board: BoardId) -> usize {
        self.uploads.unsaved(board).versions
    }

    pub fn upload(&self, topic: Topic) -> Upload {
        match self.queues.get(&topic).filter(|queue| queue.first_unsaved().is_some()) {
            Some(queue) if queue.refused_at.len() >= WITH_ONE_HONEST => Upload::Refused,
            Some(_) => Upload::Unsaved,
            None => Upload::Ended,
        }
    }
}

fn only_chunks_key(topic: Topic) -> Vec<u8> {
    Table::RefusedUpload.numbered(topic, 0)
}
