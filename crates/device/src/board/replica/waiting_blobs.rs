//! Waiting records whose updates may be in blobs, as large ones were up to release 0.5, and whether a snapshot may carry them.
//!
//! A snapshot that has merged such a record frees its blob, so relays keep it beside any whose notice awaits that record.
//! A board has room for few of those. So only a removed writer's record is carried, and only once no confirmed snapshot
//! can have merged it.

use std::collections::BTreeSet;

use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::record::Authored;
use tessellate_wire::{BlobId, Hash, RelaySet, Topic};

use super::waiting::end_of;
use super::{Replica, Waiting, WaitingKey, parse_edit};
use crate::context::Core;
use crate::membership::Authority;
use crate::reading::cursor::{Cursor, Place};
use crate::reading::witnesses::Witnesses;
use crate::sealing::{Payload, parse_authored};
use crate::{Store, blob};

impl Replica {
    /// Whether any of `carrier`'s waiting records rules out a snapshot, by what this replica knows.
    pub fn awaits_blob<S: Store>(
        &self,
        core: &mut Core<S>,
        carrier: &Replica,
        cursor: &Cursor,
        witnesses: &Witnesses,
    ) -> bool {
        carrier.pending.waiting.iter().any(|(key, waiting)| {
            self.needs_blob(core, waiting) && !self.is_merged_nowhere(core, key, cursor, witnesses)
        })
    }

    /// Whether a blob that is out of reach may keep an edit from view that is here: a later one of its author's, or
    /// one that `is_missing_dependencies`.
    pub fn hides_edits(&self, is_missing_dependencies: bool) -> bool {
        self.stopped.iter().any(|stream| {
            let later = (*stream, self.next(stream).saturating_add(1), Hash::ZERO)..=end_of(*stream);
            is_missing_dependencies || self.pending.waiting.range(later).next().is_some()
        })
    }

    /// The places of the waiting records whose updates are not in the records themselves.
    pub fn awaited_places<S: Store>(&self, core: &mut Core<S>) -> BTreeSet<Place> {
        let awaited = self.pending.waiting.values().filter(|waiting| self.needs_blob(core, waiting));
        awaited.flat_map(|waiting| waiting.places.iter().copied()).collect()
    }

    fn needs_blob<S: Store>(&self, core: &mut Core<S>, waiting: &Waiting) -> bool {
        parse_authored(&waiting.record).is_some_and(|record| self.may_name_blob(core, &record))
    }

    fn may_name_blob<S: Store>(&self, core: &mut Core<S>, record: &Authored) -> bool {
        let key = core.content_key(self.board.group, record.header.epoch);
        key.is_none_or(|key| matches!(self.payload(record, &key), Some(Payload::Blob(_))))
    }

    /// Whether a removed writer's record is among them, which only every relay's word may clear.
    pub fn has_doubtful_blob<S: Store>(&self, core: &mut Core<S>) -> bool {
        self.pending.waiting_records().filter_map(|record| parse_authored(record)).any(|record| {
            matches!(self.authority(core, &record.header), Authority::LostIn(_))
                && self.may_name_blob(core, &record)
        })
    }

    /// A record that waits again has made no blob redundant.
    pub(super) fn unspend<S: Store>(&mut self, core: &mut Core<S>, record: &[u8]) {
        if let Some(blob) = self.blob_of(core, record) {
            self.pending.spent.retain(|spent| *spent != blob);
            self.has_pending_changed = true;
        }
    }

    pub fn blob_of<S: Store>(&self, core: &mut Core<S>, record: &[u8]) -> Option<BlobId> {
        let record = parse_authored(record)?;
        match self.payload(&record, &core.content_key(self.board.group, record.header.epoch)?)? {
            Payload::Blob(blob) | Payload::Release(blob) => Some(blob),
            Payload::Update(_) | Payload::Fragment(_) | Payload::Abandon(_) => None,
        }
    }

    /// Whether the record's author may not write, and its stream stops short of it: at a gap, or at a blob that was
    /// never uploaded. That takes changed code, or a relay that has swallowed an unsaved edit.
    fn is_stranded<S: Store>(&self, core: &mut Core<S>, (stream, sequence, _): &WaitingKey) -> bool {
        let next = self.next(stream);
        let due = self.pending.waiting.range((*stream, 0, Hash::ZERO)..=(*stream, next, Hash([u8::MAX; 32])));
        let mut due = due
            .map(|(_, waiting)| &waiting.record)
            .filter(|record| parse_edit(record).is_some_and(|(_, edits)| edits.sequences().end > next));
        *sequence >= next
            && self.latest_authority(core, stream.0) != Authority::Holds
            && due.all(|record| {
                self.blob_of(core, record)
                    .is_some_and(|blob| blob::is_nowhere(&core.context, Topic::Blob(self.board, blob)))
            })
    }

    /// A snapshot with no more records than these has no more evidence. So it could have merged the record only
    /// if a majority held that before the removal, or if the author has gone on with the stream. Nor could it have
    /// merged one that no relay has the means for.
    fn is_merged_nowhere<S: Store>(
        &self,
        core: &mut Core<S>,
        key @ (.., digest): &WaitingKey,
        cursor: &Cursor,
        witnesses: &Witnesses,
    ) -> bool {
        let Some(Waiting { record, places }) = self.pending.waiting.get(key) else { return false };
        let authority = parse_authored(record).map(|record| self.authority(core, &record.header));
        let Some(Authority::LostIn(epoch)) = authority else { return false };
        if witnesses.in_epoch(epoch).len() == RELAYS && self.is_stranded(core, key) {
            return true;
        }
        let fenced = self.pending.evidence.fenced_since(epoch);
        let heard: RelaySet = witnesses.in_epoch(epoch).iter().chain(fenced).collect();
        let vouchers = self.evidence_with_hearsay().count_vouchers(cursor, digest, places, epoch);
        // One of those that deny having held it may lie.
        vouchers + (RELAYS - heard.len()) + 1 < MAJORITY
            && self.later_spell(core, cursor, key, epoch).is_none()
    }
}
