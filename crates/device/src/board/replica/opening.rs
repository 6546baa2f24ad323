//! Getting the update out of a record, which takes its epoch's key and perhaps a blob.

use bytes::Bytes;
use tessellate_wire::record::Authored;
use tessellate_wire::{BlobId, Topic, decode};

use super::{Replica, stream_of};
use crate::blob::{self, Availability};
use crate::context::Core;
use crate::document::outline;
use crate::membership::ContentKey;
use crate::sealing::{Payload, unseal};
use crate::{Edits, Store};

pub(super) struct Opened {
    pub edits: Edits,
    pub epoch: u64,
    pub update: Bytes,
    pub spends: Option<BlobId>,
}

impl Replica {
    /// The update of a record that was merged earlier, unless it came in a blob.
    pub fn open_inline<S: Store>(&self, core: &mut Core<S>, record: &Authored) -> Option<Bytes> {
        match self.payload(record, &core.content_key(self.board.group, record.header.epoch)?) {
            Some(Payload::Update(update)) => Some(unless_malformed(update)),
            Some(Payload::Blob(_)) => None,
            Some(Payload::Release(_)) | None => Some(Bytes::new()),
        }
    }

    /// The update of a record that stays waiting, or an empty one if it cannot be had. `None` while its blob is fetched.
    pub fn peek<S: Store>(&self, core: &mut Core<S>, record: &Authored) -> Option<Bytes> {
        let key = core.content_key(self.board.group, record.header.epoch);
        let update = match key.and_then(|key| self.payload(record, &key)) {
            Some(Payload::Update(update)) => update,
            Some(Payload::Blob(blob)) => {
                match blob::request(&mut core.context, Topic::Blob(self.board, blob)) {
                    Availability::Stored(update) => update.into(),
                    Availability::Fetching => return None,
                    Availability::NotFound(_) => Bytes::new(),
                }
            }
            Some(Payload::Release(_)) | None => Bytes::new(),
        };
        Some(unless_malformed(update))
    }

    /// `None` while the key or the blob is missing.
    pub(super) fn open<S: Store>(
        &mut self,
        core: &mut Core<S>,
        record: &Authored,
        edits: Edits,
    ) -> Option<Opened> {
        let epoch = record.header.epoch;
        let key = core.content_key(self.board.group, epoch);
        self.is_blocked |= key.is_none();
        let key = key?;
        let (update, spends) = match self.payload(record, &key) {
            None if self.note_later_payload(core, record, &key) => return None,
            None => (Bytes::new(), None),
            Some(Payload::Update(update)) => (update, None),
            Some(Payload::Release(blob)) => (Bytes::new(), Some(blob)),
            Some(Payload::Blob(blob)) => {
                match blob::request(&mut core.context, Topic::Blob(self.board, blob)) {
                    Availability::Stored(update) => (update.into(), Some(blob)),
                    Availability::Fetching => {
                        (self.is_blocked, self.is_fetching_blob) = (true, true);
                        return None;
                    }
                    Availability::NotFound(absence) => {
                        self.is_blocked |= !absence.is_witnessed();
                        self.lacks_blob = true;
                        self.stopped.extend(Some(stream_of(&edits)).filter(|_| absence.may_be_saved()));
                        return None;
                    }
                }
            }
        };
        Some(Opened { edits, epoch, update: unless_malformed(update), spends })
    }

    pub(super) fn payload(&self, record: &Authored, key: &ContentKey) -> Option<Payload> {
        decode(&unseal(&Topic::Board(self.board), record, key)?).ok()
    }
}

/// Every member skips such an update alike, and no app gets to see it.
pub(super) fn unless_malformed(update: Bytes) -> Bytes {
    if outline::check(&update).is_ok() { update } else { Bytes::new() }
}
