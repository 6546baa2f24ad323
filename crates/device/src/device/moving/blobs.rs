//! Bringing over the versions and attachments that a moved board lacks, under the ids that they had.

use std::collections::VecDeque;
use std::time::Duration;

use tessellate_wire::{BlobId, BoardId, Time, Topic};

use super::{Device, Stage, Step};
use crate::blob::{self, Availability};
use crate::device::versions::VersionToCopy;
use crate::document::Luggage;
use crate::rows::Table;
use crate::timers::TRY_AGAIN_AFTER;
use crate::{Document, Error, Store};

const DOWNLOADS_AT_ONCE: usize = 8;
/// About 3 MB, which is all of an attachment that is in memory.
const CHUNKS_PER_TURN: u64 = 64;

pub(crate) enum Item {
    Version(VersionToCopy),
    Attachment { blob: BlobId, copied_chunks: u64, resumes_at: Time },
}

impl Item {
    pub(super) fn attachment(blob: BlobId) -> Item {
        Item::Attachment { blob, copied_chunks: 0, resumes_at: Time(0) }
    }

    pub(super) fn luggage(&self) -> Luggage {
        match self {
            Item::Version(version) => Luggage::Version(version.entry.id),
            Item::Attachment { blob, .. } => Luggage::Attachment(*blob),
        }
    }

    fn blob(&self) -> BlobId {
        match self {
            Item::Version(version) => version.blob,
            Item::Attachment { blob, .. } => *blob,
        }
    }
}

impl<S: Store, D: Document> Device<S, D> {
    /// Adds those whose upload it has begun to `sent`.
    pub(super) fn copy_blobs(
        &mut self,
        [old, new]: [BoardId; 2],
        items: &mut VecDeque<Item>,
        sent: &mut Vec<Luggage>,
    ) -> Result<Step, Error> {
        while let Some(item) = items.front() {
            let (topic, luggage) = (Topic::Blob(old, item.blob()), item.luggage());
            items.iter().take(DOWNLOADS_AT_ONCE).for_each(|item| self.fetch(Topic::Blob(old, item.blob())));
            let context = &mut self.core.context;
            if !blob::is_stored(&context.rows, topic) {
                match blob::absence(context, topic) {
                    // Its author has yet to upload it, and will bring it over too.
                    Some(absence) if absence.is_witnessed() => _ = items.pop_front(),
                    Some(_) => {
                        context.agenda.wake(Topic::Board(old), context.now() + TRY_AGAIN_AFTER);
                        return Ok(Step::Wait);
                    }
                    None => return Ok(Step::Wait),
                }
                continue;
            }
            if let Some(Item::Attachment { blob, copied_chunks, resumes_at }) = items.front_mut() {
                if !self.copy_attachment([old, new], *blob, copied_chunks, resumes_at)? {
                    return Ok(Step::Wait);
                }
                items.pop_front();
            } else {
                let Availability::Stored(content) = blob::request(context, topic) else {
                    return Ok(Step::Wait);
                };
                let Some(Item::Version(version)) = items.pop_front() else {
                    unreachable!("it is no attachment")
                };
                self.copy_version(new, version, content);
            }
            sent.push(luggage);
            // The device needs no second copy of what it has only fetched for this.
            let rows = &mut self.core.context.rows;
            let has_row = |table: Table| rows.get_bytes(&table.of_topic(topic)).is_some();
            if has_row(Table::Cursor) && !has_row(Table::Cached) && !self.outbox.has_entries(topic) {
                blob::delete(rows, topic);
            }
        }
        Ok(Step::To(Stage::Saving))
    }

    fn fetch(&mut self, topic: Topic) {
        let context = &mut self.core.context;
        if !blob::is_stored(&context.rows, topic) && blob::absence(context, topic).is_none() {
            self.download(topic);
        }
    }

    /// Returns whether its upload has begun.
    fn copy_attachment(
        &mut self,
        [old, new]: [BoardId; 2],
        blob: BlobId,
        copied: &mut u64,
        resumes_at: &mut Time,
    ) -> Result<bool, Error> {
        let (context, from, to) = (&mut self.core.context, Topic::Blob(old, blob), Topic::Blob(new, blob));
        if self.outbox.is_uploading(new, blob) {
            return Ok(true);
        } else if !context.is_due(Topic::Board(old), *resumes_at) {
            return Ok(false);
        }
        let (next_turn, rows) = (context.now() + Duration::from_millis(1), &mut context.rows);
        let (count, name) = blob::name_of(rows, from).ok_or(Error::NoSuchAttachment)?;
        let keys = Vec::from_iter(
            (*copied..count.min(*copied + CHUNKS_PER_TURN)).map(|it| blob::chunk_key(rows, from, it)),
        );
        if keys.iter().filter(|key| !rows.is_at_hand(key)).count() > 0 {
            return Ok(false);
        }
        for key in keys {
            let Some(data) = rows.get_bytes(&key) else {
                // It is damaged, and is fetched again.
                blob::delete(rows, from);
                break;
            };
            rows.put_bytes(Table::Chunk.numbered(to, *copied), data.into());
            *copied += 1;
        }
        if *copied < count {
            *resumes_at = next_turn;
            context.agenda.wake(Topic::Board(old), next_turn);
            return Ok(false);
        }
        blob::mark_whole(rows, to, count as usize, Some(name));
        if !self.drafts.upload_again(&mut self.core, &mut self.outbox, new, blob) {
            return Ok(false);
        } else if !self.outbox.is_uploading(new, blob) {
            return Err(Error::NoSuchAttachment);
        }
        self.edit_catalogue(new, self.catalogue(old).note_of(blob));
        Ok(true)
    }
}
