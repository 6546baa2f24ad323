//! Waiting records whose updates may be in blobs, and whether a snapshot may carry them.
//!
//! A snapshot that has merged such a record frees its blob. If one that has not were to replace it, the edit would be
//! lost. So only a removed writer's record is carried, and only once no confirmed snapshot can have merged it.

use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::{BlobId, RelaySet};

use super::{Replica, Waiting, WaitingKey};
use crate::Store;
use crate::context::Core;
use crate::membership::Authority;
use crate::reading::cursor::Cursor;
use crate::reading::witnesses::Witnesses;
use crate::sealing::{Payload, parse_authored};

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
            parse_authored(&waiting.record).is_some_and(|record| self.open_inline(core, &record).is_none())
                && !self.is_merged_nowhere(core, key, cursor, witnesses)
        })
    }

    /// Whether a removed writer's record is among them, which only every relay's word may clear.
    pub fn has_doubtful_blob<S: Store>(&self, core: &mut Core<S>) -> bool {
        self.pending.waiting_records().filter_map(|record| parse_authored(record)).any(|record| {
            matches!(core.authority(self.group, &record.header), Authority::LostIn(_))
                && self.open_inline(core, &record).is_none()
        })
    }

    /// A record that waits again has made no blob redundant.
    pub(super) fn unspend<S: Store>(&mut self, core: &mut Core<S>, record: &[u8]) {
        if let Some(blob) = self.blob_of(core, record) {
            self.pending.spent.retain(|spent| *spent != blob);
            self.has_pending_changed = true;
        }
    }

    fn blob_of<S: Store>(&self, core: &mut Core<S>, record: &[u8]) -> Option<BlobId> {
        let record = parse_authored(record)?;
        match self.payload(&record, &core.content_key(self.group, record.header.epoch)?)? {
            Payload::Blob(blob) | Payload::Release(blob) => Some(blob),
            Payload::Update(_) => None,
        }
    }

    /// A snapshot with no more records than these has no more evidence. So it could have merged the record only
    /// if a majority held that before the removal, or if the author has gone on with the stream.
    fn is_merged_nowhere<S: Store>(
        &self,
        core: &mut Core<S>,
        key @ (.., digest): &WaitingKey,
        cursor: &Cursor,
        witnesses: &Witnesses,
    ) -> bool {
        let Some(Waiting { record, places }) = self.pending.waiting.get(key) else { return false };
        let authority = parse_authored(record).map(|record| core.authority(self.group, &record.header));
        let Some(Authority::LostIn(epoch)) = authority else { return false };
        let fenced = self.pending.evidence.fenced_since(epoch);
        let heard: RelaySet = witnesses.in_epoch(epoch).iter().chain(fenced).collect();
        let vouchers = self.evidence_with_hearsay().count_vouchers(cursor, digest, places, epoch);
        // One of those that deny having held it may lie.
        vouchers + (RELAYS - heard.len()) + 1 < MAJORITY
            && self.later_spell(core, cursor, key, epoch).is_none()
    }
}
