//! Adding and reading attachments in pieces.

use std::ops::Range;

use bytes::Bytes;
use tessellate_wire::{BlobId, BoardId, Topic};

use super::Device;
use crate::blob::{self, MAX_BLOB_BYTES};
use crate::seeking::Seeking;
use crate::{Document, Error, Store};

/// About a megabyte.
const PIECE_CHUNKS: u64 = 20;
/// How far a download may run ahead of its reader.
const AHEAD_CHUNKS: u64 = 128;

/// The next bytes of an attachment.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Piece {
    pub bytes: Vec<u8>,
    /// It reaches the end of the range that was asked for, or of the attachment.
    pub is_last: bool,
    /// The attachment's size. Until a piece reaches the last 48 KiB, this may be too high by as much.
    pub size: u64,
}

impl<S: Store, D: Document> Device<S, D> {
    /// Returns the id of a *draft*, which is no attachment yet. A restart erases one that is unfinished.
    pub fn begin_attachment(&mut self, id: BoardId) -> Result<BlobId, Error> {
        self.check_writable(id)?;
        let draft = self.drafts.begin(&mut self.core.context, id);
        self.review_ledger(id);
        Ok(draft)
    }

    /// The bytes stay in memory until the turn ends. After an error the draft is erased.
    pub fn extend_attachment(&mut self, id: BoardId, draft: BlobId, bytes: &[u8]) -> Result<(), Error> {
        let size = self.drafts.bytes_of(Topic::Blob(id, draft))? + bytes.len();
        self.check_attachment(id, size as u64).inspect_err(|_| self.abandon_attachment(id, draft))?;
        self.drafts.extend(&mut self.core.context.rows, Topic::Blob(id, draft), bytes);
        Ok(())
    }

    /// Makes the draft an attachment, as [`Device::add_attachment`] would, and returns the id of that.
    pub fn finish_attachment(&mut self, id: BoardId, draft: BlobId) -> Result<BlobId, Error> {
        self.extend_attachment(id, draft, &[])?;
        let blob = self.drafts.finish(&mut self.core, &mut self.outbox, id, draft)?;
        self.note_attachment_added(id, blob);
        Ok(blob)
    }

    /// Erases the draft, unless it is finished.
    pub fn abandon_attachment(&mut self, id: BoardId, draft: BlobId) {
        self.drafts.abandon(&mut self.core.context.rows, Topic::Blob(id, draft));
        self.review_ledger(id);
    }

    /// Whether the board would take an attachment of this size.
    pub fn check_attachment(&self, id: BoardId, bytes: u64) -> Result<(), Error> {
        self.check_writable(id)?;
        let too_large = Error::TooLarge { what: "an attachment", limit: MAX_BLOB_BYTES };
        if bytes <= MAX_BLOB_BYTES as u64 { Ok(()) } else { Err(too_large) }
    }

    /// How much of an attachment is saved, from 0 to 1. `None` if it was refused, or the device no longer has it.
    pub fn saved_share(&self, id: BoardId, blob: BlobId) -> Option<f64> {
        let is_refused = self.outbox.is_refused(id, blob);
        (!is_refused && blob::is_stored(&self.core.context.rows, Topic::Blob(id, blob)))
            .then(|| self.outbox.saved_share(Topic::Blob(id, blob)))
    }

    /// For the simulator: how much of an upload is in memory.
    #[doc(hidden)]
    pub fn sealed_bytes(&self, id: BoardId, blob: BlobId) -> usize {
        self.outbox.sealed_bytes(Topic::Blob(id, blob))
    }

    /// Whether an attachment has left the device and its outbox, as when any member removes it.
    pub fn has_dropped_attachment(&self, id: BoardId, blob: BlobId) -> bool {
        !self.outbox.is_uploading(id, blob)
            && !blob::is_stored(&self.core.context.rows, Topic::Blob(id, blob))
    }

    /// The first bytes of the range, or `None` while they are fetched or loaded. Ask again after each turn.
    /// `reader` is any number that no other reader of the attachment has. End with [`Device::stop_reading`].
    pub fn read_attachment(
        &mut self,
        id: BoardId,
        blob: BlobId,
        reader: u64,
        range: Range<u64>,
    ) -> Result<Option<Piece>, Error> {
        let topic = Topic::Blob(id, blob);
        self.check_unreleased(id, blob)?;
        let first = self.chunk(id, blob, 0)?;
        let count = match blob::count(&self.core.context.rows, topic) {
            None => self.want(topic, reader, first.is_none().then_some(0..1))?,
            count => count,
        };
        let Some((step, count)) = first.map(|first| first.len() as u64).zip(count) else { return Ok(None) };
        let index_of = |offset: u64| (offset / step.max(1)).min(count - 1);
        let (start, end) =
            (index_of(range.start), index_of(range.end.saturating_sub(1).max(range.start)) + 1);
        let (indices, rows) = (start..end.min(start + PIECE_CHUNKS), &self.core.context.rows);
        // A store that has to load them does so for all together.
        if indices.clone().filter(|index| !rows.is_at_hand(&blob::chunk_key(rows, topic, *index))).count() > 0
        {
            return Ok(None);
        }
        let mut piece = None;
        for index in indices {
            let Some(data) = self.chunk(id, blob, index)? else { break };
            let (offset, length) = (index * step, data.len() as u64);
            // Changed code could otherwise show other bytes at an offset than a reader of the whole gets.
            if !blob::fits(data.len(), step as usize, index + 1 == count) {
                return Err(Error::NoSuchAttachment);
            }
            let within = |at: u64| at.saturating_sub(offset).min(length) as usize;
            let piece = piece.get_or_insert(Piece { bytes: Vec::new(), is_last: false, size: 0 });
            piece.bytes.extend_from_slice(&data[within(range.start)..within(range.end.max(range.start))]);
            (piece.is_last, piece.size) = (index + 1 == end, (count - 1) * step + length);
        }
        if !blob::is_stored(&self.core.context.rows, topic) {
            self.want(topic, reader, Some(start..end.min(start + AHEAD_CHUNKS)))?;
        }
        Ok(piece)
    }

    /// Whether reading has left work for a turn since this was last asked. A driver that asks again after each turn
    /// cannot simply take another.
    pub fn take_turn_request(&mut self) -> bool {
        std::mem::take(&mut self.wants_turn)
    }

    /// A download that nobody else wants stops. What it has fetched is kept like any attachment that was read.
    pub fn stop_reading(&mut self, id: BoardId, blob: BlobId, reader: u64) {
        let topic = Topic::Blob(id, blob);
        if let Some(seeking) = self.downloads.get_mut(&topic).and_then(|it| it.seeking.as_mut()) {
            seeking.wanted.remove(&reader);
            if seeking.wanted.is_empty()
                && seeking.is_for_readers()
                && self.downloads.remove(&topic).is_some_and(|it| it.count().is_some())
            {
                self.core.list_download(topic);
            }
        } else if blob::is_stored(&self.core.context.rows, topic) {
            self.core.note_attachment_read(topic);
        }
    }

    pub(super) fn check_unreleased(&mut self, id: BoardId, blob: BlobId) -> Result<(), Error> {
        if self.is_purged(id) && !blob::is_stored(&self.core.context.rows, Topic::Blob(id, blob)) {
            return Err(Error::Purged);
        }
        if self.boards.get(&id).is_some_and(|board| board.has_released(blob)) && !self.is_in_version(id, blob)
        {
            self.downloads.remove(&Topic::Blob(id, blob));
            return Err(Error::NoSuchAttachment);
        }
        Ok(())
    }

    /// Has the chunks fetched, or with `None` those that the reader wanted before. Returns how many the blob has.
    fn want(&mut self, topic: Topic, reader: u64, chunks: Option<Range<u64>>) -> Result<Option<u64>, Error> {
        if !self.downloads.contains_key(&topic) {
            if blob::absence(&mut self.core.context, topic).is_some() {
                return Err(Error::NoSuchAttachment);
            }
            let download = self.download(topic);
            (download.is_attachment, download.seeking) = (true, Some(Seeking::default()));
        }
        let Some(download) = self.downloads.get_mut(&topic) else { return Ok(None) };
        if let Some((seeking, chunks)) = download.seeking.as_mut().zip(chunks)
            && seeking.wanted.insert(reader, chunks.clone()) != Some(chunks)
        {
            self.core.context.agenda.touch(topic);
            self.wants_turn = true;
        }
        Ok(download.count())
    }

    /// `None` if it is not at hand. A blob that turns out to be damaged is erased, to be fetched again.
    fn chunk(&mut self, id: BoardId, blob: BlobId, index: u64) -> Result<Option<Bytes>, Error> {
        let (topic, rows) = (Topic::Blob(id, blob), &mut self.core.context.rows);
        let key = blob::chunk_key(rows, topic, index);
        if !rows.is_at_hand(&key) {
            return Ok(None);
        }
        let data = rows.get_bytes(&key);
        let is_held = self.downloads.get(&topic).is_some_and(|download| download.holds(index));
        if data.is_none() && (is_held || blob::is_stored(rows, topic)) {
            if self.outbox.is_uploading(id, blob) {
                rows.report_damage();
            }
            blob::delete(rows, topic);
            self.downloads.remove(&topic);
        }
        rows.check()?;
        Ok(data)
    }
}
