//! A board's attachments, whole or in pieces.

use std::ops::{Bound, Range, RangeBounds};

use futures_util::stream::{BoxStream, StreamExt, try_unfold};
use tessellate_wire::Topic;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::oneshot;

use crate::options::fresh_random;
use crate::shared::{Core, State};
use crate::waits::Subject;
use crate::{BlobId, Board, EditId, Error, Pending, Piece, Result};

const PIECE_BYTES: u64 = 1 << 20;

impl Board {
    /// Stores an attachment on the device and uploads it. Put its id in the document for others to find.
    /// The [`Pending`] fails if the attachment is refused or removed before it is saved.
    pub fn add_attachment(&self, content: &[u8]) -> Result<(BlobId, Pending<()>)> {
        self.shared().act(|state| {
            let blob = state.device.add_attachment(self.id(), content)?;
            Ok(await_upload(state, blob))
        })
    }

    /// An attachment's content, downloaded first if the device lacks it. Waits while its author is still
    /// uploading, and fails if it has been removed, or if no member can have made the id.
    pub async fn attachment(&self, blob: BlobId) -> Result<Vec<u8>> {
        match self.shared().act(|state| Ok(state.device.attachment(self.id(), blob)?))? {
            Some(content) => Ok(content),
            None => {
                let fetched = |state: &mut State| Ok(state.device.attachment(self.id(), blob)?);
                self.shared().wait_on(self.subject_of(blob), fetched).await
            }
        }
    }

    /// Says that the board no longer uses an attachment. Members drop their copies, and relays free theirs
    /// a day after the next snapshot.
    pub fn remove_attachment(&self, blob: BlobId) -> Result<EditId> {
        self.shared().act(|state| {
            let edit = state.device.remove_attachment(self.id(), blob)?;
            state.end_upload(blob, Err(tessellate_device::Error::NoSuchAttachment.into()));
            Ok(edit)
        })
    }

    /// Like [`Board::add_attachment`], with little in memory at a time. If `source` fails or the future is dropped,
    /// nothing is added.
    pub async fn add_attachment_from(&self, source: impl AsyncRead) -> Result<(BlobId, Pending<()>)> {
        let (id, shared, mut source) = (self.id(), self.shared(), std::pin::pin!(source));
        let draft = shared.act(|state| Ok(state.device.begin_attachment(id)?))?;
        let _guard = OnDrop(self, |device: &mut Core| device.abandon_attachment(id, draft));
        let mut piece = Vec::new();
        let failed = |error: std::io::Error| Error::Source(error.to_string());
        while (&mut source).take(PIECE_BYTES).read_to_end(&mut piece).await.map_err(failed)? > 0 {
            shared.act(|state| Ok(state.device.extend_attachment(id, draft, &piece)?))?;
            piece.clear();
            // The next turn writes it.
            let turn_ended = shared.turn_ended.notified();
            shared.act(|_| Ok(()))?;
            turn_ended.await;
        }
        shared.act(|state| {
            let blob = state.device.finish_attachment(id, draft)?;
            Ok(await_upload(state, blob))
        })
    }

    /// How much of an attachment is saved, from 0 to 1. `None` if it was refused, or the device no longer has it.
    pub fn saved_share(&self, blob: BlobId) -> Result<Option<f64>> {
        self.shared().read(|state| Ok(state.device.saved_share(self.id(), blob)))
    }

    /// Like [`Board::attachment`], for the bytes that lie in `range`. Each piece is checked against the id before it is
    /// handed out. The download keeps a few megabytes ahead of the stream, and stops when that is dropped.
    pub fn attachment_stream(
        &self,
        blob: BlobId,
        range: impl RangeBounds<u64>,
    ) -> BoxStream<'_, Result<Piece>> {
        let (id, reader) = (self.id(), u64::from_le_bytes(fresh_random()));
        let guard = OnDrop(self, move |device: &mut Core| device.stop_reading(id, blob, reader));
        let next = move |rest: Option<(Range<u64>, _)>| async move {
            let Some((range, guard)) = rest else { return Ok(None) };
            let piece = self.piece(blob, reader, range.clone()).await?;
            let rest = (!piece.is_last).then(|| (range.start + piece.bytes.len() as u64..range.end, guard));
            Ok(Some((piece, rest)))
        };
        try_unfold(Some((half_open(range), guard)), next).boxed()
    }

    async fn piece(&self, blob: BlobId, reader: u64, range: Range<u64>) -> Result<Piece> {
        let read = |state: &mut State| {
            let piece = state.device.read_attachment(self.id(), blob, reader, range.clone());
            if state.device.take_turn_request() {
                state.is_turn_due = true;
                self.shared().task.wake();
            }
            Ok(piece?)
        };
        self.shared().wait_on(self.subject_of(blob), read).await
    }

    fn subject_of(&self, blob: BlobId) -> Subject {
        Subject::Topic(Topic::Blob(self.id(), blob))
    }
}

struct OnDrop<'a, F: FnMut(&mut Core)>(&'a Board, F);

impl<F: FnMut(&mut Core)> Drop for OnDrop<'_, F> {
    fn drop(&mut self) {
        // A client that has closed has nothing to clear up.
        _ = self.0.shared().act(|state| {
            self.1(&mut state.device);
            Ok(())
        });
    }
}

fn await_upload(state: &mut State, blob: BlobId) -> (BlobId, Pending<()>) {
    let (waiter, saved) = oneshot::channel();
    state.uploads.insert(blob, waiter);
    (blob, Pending(saved))
}

fn half_open(range: impl RangeBounds<u64>) -> Range<u64> {
    let start = match range.start_bound() {
        Bound::Included(start) => *start,
        Bound::Excluded(before) => before.saturating_add(1),
        Bound::Unbounded => 0,
    };
    start..match range.end_bound() {
        Bound::Included(last) => last.saturating_add(1),
        Bound::Excluded(end) => *end,
        Bound::Unbounded => u64::MAX,
    }
}
