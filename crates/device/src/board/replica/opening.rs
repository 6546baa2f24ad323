//! Getting the update out of a record, which takes its epoch's key and perhaps other fragments or a blob.

use bytes::Bytes;
use tessellate_wire::record::Authored;
use tessellate_wire::{BlobId, Topic, decode};

use super::assembly::{Assemblies, Part};
use super::{Replica, stream_of};
use crate::blob::{self, Availability};
use crate::context::Core;
use crate::document::outline;
use crate::fragment::{Fragment, LargeEditName};
use crate::membership::ContentKey;
use crate::sealing::{Payload, edits_of, unseal};
use crate::{Edits, Store};

pub(super) struct Opened {
    pub edits: Edits,
    pub epoch: u64,
    pub update: Bytes,
    pub effect: Effect,
}

/// What a record does if it counts, besides bringing its update.
pub(super) enum Effect {
    Nothing,
    Spends(BlobId),
    Adds(Part),
    Abandons(LargeEditName),
}

impl Opened {
    pub fn is_partial(&self) -> bool {
        matches!(self.effect, Effect::Adds(_)) && self.update.is_empty()
    }

    /// For a record that stays waiting. `scratch` gathers the fragments of those before it.
    pub fn assemble_in(mut self, scratch: &mut Assemblies) -> Opened {
        if let Effect::Adds(part) = &self.effect {
            self.update = scratch.take(part.clone());
        }
        self
    }
}

pub(super) fn part_of(record: &Authored, fragment: Fragment) -> Option<Part> {
    Part::new(fragment, edits_of(record)?.first, record.header.epoch)
}

impl Replica {
    /// The update of a record that was merged earlier, unless it came in a blob.
    pub fn open_inline<S: Store>(&self, core: &mut Core<S>, record: &Authored) -> Option<Bytes> {
        match self.payload(record, &core.content_key(self.board.group, record.header.epoch)?) {
            Some(Payload::Update(update)) => Some(unless_malformed(update)),
            Some(Payload::Blob(_)) => None,
            Some(Payload::Fragment(fragment)) => {
                part_of(record, fragment).map_or(Some(Bytes::new()), |part| self.assemblies.effect_of(&part))
            }
            Some(Payload::Release(_) | Payload::Abandon(_)) | None => Some(Bytes::new()),
        }
    }

    /// The update of a record that stays waiting, or an empty one if it cannot be had. `None` while its blob is fetched.
    /// `scratch` gathers the fragments of the records before it.
    pub fn peek<S: Store>(
        &self,
        core: &mut Core<S>,
        record: &Authored,
        scratch: &mut Assemblies,
    ) -> Option<Bytes> {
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
            Some(Payload::Fragment(fragment)) => {
                part_of(record, fragment).map(|part| scratch.take(part)).unwrap_or_default()
            }
            Some(Payload::Release(_) | Payload::Abandon(_)) | None => Bytes::new(),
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
        let (update, effect) = match self.payload(record, &key) {
            None if self.note_later_payload(core, record, &key) => return None,
            None => (Bytes::new(), Effect::Nothing),
            Some(Payload::Update(update)) => (update, Effect::Nothing),
            Some(Payload::Release(blob)) => (Bytes::new(), Effect::Spends(blob)),
            Some(Payload::Fragment(fragment)) => match part_of(record, fragment) {
                Some(part) => (self.assemblies.completed_with(&part).unwrap_or_default(), Effect::Adds(part)),
                None => (Bytes::new(), Effect::Nothing),
            },
            Some(Payload::Abandon(root)) => {
                (Bytes::new(), Effect::Abandons(LargeEditName::new(edits.last(), root)))
            }
            Some(Payload::Blob(blob)) => {
                match blob::request(&mut core.context, Topic::Blob(self.board, blob)) {
                    Availability::Stored(update) => (update.into(), Effect::Spends(blob)),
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
        Some(Opened { edits, epoch, update: unless_malformed(update), effect })
    }

    pub(super) fn payload(&self, record: &Authored, key: &ContentKey) -> Option<Payload> {
        decode(&unseal(&Topic::Board(self.board), record, key)?).ok()
    }
}

/// Every member skips such an update alike, and no app gets to see it.
pub(super) fn unless_malformed(update: Bytes) -> Bytes {
    if outline::check(&update).is_ok() { update } else { Bytes::new() }
}
