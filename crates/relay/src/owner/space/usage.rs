//! How much disk each group takes, and giving it back.

use serde::{Deserialize, Serialize};
use tessellate_storage::Store;
use tessellate_wire::limits::{EDIT_MARK, SNAPSHOT_MARK};
use tessellate_wire::log::Records;
use tessellate_wire::record::{Authored, Kind, Record};
use tessellate_wire::{BlobId, GroupId, Refusal, Topic};

use crate::owner::Owner;
use crate::owner::rows::Table;
use crate::owner::shared::Shared;

/// A busy board's usage row is rewritten this seldom. A quota needs no more precision.
pub const COUNTING_STEP_BYTES: u64 = 256 * 1024;
/// Less than this is not worth a write when a topic leaves the cache.
pub const NEGLIGIBLE_BYTES: u64 = 16 * 1024;

/// A board's edits that have come as blobs since a snapshot was last begun.
#[derive(Default, Serialize, Deserialize)]
pub struct OversizedEdits {
    pub bytes: u64,
    /// Roughly, the bytes of the largest one.
    pub largest: u64,
}

impl<S: Store> Shared<S> {
    pub(in crate::owner) fn count_usage(&mut self, topic: &Topic, bytes: usize) {
        let state = self.topic(topic);
        state.uncounted_bytes += bytes as u64;
        if state.uncounted_bytes >= COUNTING_STEP_BYTES {
            let bytes = std::mem::take(&mut state.uncounted_bytes);
            self.settle_usage(*topic, bytes);
        }
    }

    pub(in crate::owner) fn settle_usage(&mut self, topic: Topic, bytes: u64) {
        // Each attachment is a topic of its own, so what is left over may be all of it.
        if bytes >= NEGLIGIBLE_BYTES || bytes > 0 && matches!(topic, Topic::Blob(..)) {
            self.change_usage(topic, |used| used + bytes);
        }
    }

    pub(super) fn is_over_quota(&mut self, group: GroupId) -> bool {
        let board = Topic::Board(group);
        let known = self.topic(&board).is_over_quota;
        let is_over = known.unwrap_or_else(|| self.group_usage(group) > self.cx.limits.group_stored_bytes);
        *self.topic(&board).is_over_quota.insert(is_over)
    }

    pub(super) fn record_count(&mut self, topic: Topic) -> u64 {
        self.topic(&topic).logs.iter().map(|span| span.head.position).fold(0, u64::saturating_add)
    }

    pub(in crate::owner) fn topic_usage(&self, topic: Topic) -> u64 {
        Table::Usage.get(&self.store, &topic.key()).unwrap_or(0)
    }

    pub(super) fn oversized_edits(&self, group: GroupId) -> OversizedEdits {
        Table::Usage.get(&self.store, &oversized_edits_key(group)).unwrap_or_default()
    }

    pub(super) fn count_oversized_edit(&mut self, group: GroupId, chunk: u64, bytes: u64) {
        let mut edits = self.oversized_edits(group);
        edits.bytes += bytes;
        edits.largest = edits.largest.max(chunk.saturating_add(1).saturating_mul(bytes).min(edits.bytes));
        Table::Usage.put(&mut self.store, &oversized_edits_key(group), &edits);
    }

    pub(super) fn forget_oversized_edits(&mut self, group: GroupId) {
        if self.oversized_edits(group).bytes > 0 {
            Table::Usage.delete(&mut self.store, &oversized_edits_key(group));
        }
    }

    fn group_usage(&self, group: GroupId) -> u64 {
        Table::Usage.get(&self.store, &group.0).unwrap_or(0)
    }

    pub(super) fn change_usage(&mut self, topic: Topic, change: impl FnOnce(u64) -> u64) {
        let Some(group) = topic.group() else { return };
        let before = self.topic_usage(topic);
        let after = change(before);
        let total = self.group_usage(group);
        for (id, bytes) in [(&topic.key()[..], after), (&group.0[..], (total + after).saturating_sub(before))]
        {
            if bytes == 0 {
                Table::Usage.delete(&mut self.store, id);
            } else {
                Table::Usage.put(&mut self.store, id, &bytes);
            }
        }
        if let Some(board) = self.topics.get_mut(&Topic::Board(group)) {
            board.is_over_quota = None;
            board.snapshots.look_again();
        }
    }

    pub(in crate::owner) fn is_released(&self, topic: &Topic) -> bool {
        matches!(topic, Topic::Blob(..)) && Table::Released.get::<()>(&self.store, &topic.key()).is_some()
    }

    pub(super) fn release_blob(&mut self, group: GroupId, blob: BlobId) {
        let topic = Topic::Blob(group, blob);
        Table::Released.put(&mut self.store, &topic.key(), &());
        self.erase(topic);
    }

    pub(super) fn erase(&mut self, topic: Topic) {
        self.store.remove(&topic);
        self.topics.swap_remove(&topic);
        self.change_usage(topic, |_| 0);
    }
}

impl<S: Store> Owner<S> {
    /// A full group must still be able to change its members, delete things and take the snapshot that frees them.
    pub(in crate::owner) fn check_quota(&mut self, topic: Topic, records: &Records) -> Result<(), Refusal> {
        let group = match topic {
            Topic::Board(group) | Topic::Blob(group, _) if self.shared.is_over_quota(group) => group,
            _ => return Ok(()),
        };
        let quota = self.shared.cx.limits.group_stored_bytes;
        let limit = match topic {
            _ if records.iter().all(is_of_snapshot) => quota.saturating_mul(2),
            Topic::Blob(..) if !records.iter().all(is_of_oversized_edit) => quota,
            _ => quota.saturating_add(quota / 8),
        };
        if self.shared.group_usage(group) > limit {
            self.snapshot_questions.consider(&mut self.shared, group);
            return Err(Refusal::Quota("a group's storage".into()));
        }
        Ok(())
    }
}

/// No topic's key has this length.
fn oversized_edits_key(group: GroupId) -> Vec<u8> {
    [&group.0[..], b"edits"].concat()
}

fn is_of_oversized_edit(record: &[u8]) -> bool {
    matches!(Record::parse(record), Ok(Record::Authored(chunk)) if chunk.header.stream.0.starts_with(EDIT_MARK))
}

fn is_of_snapshot(record: &[u8]) -> bool {
    let Ok(Record::Authored(Authored { header, .. })) = Record::parse(record) else { return false };
    header.kind == Kind::Snapshot
        || (header.kind == Kind::Chunk && header.stream.0.starts_with(SNAPSHOT_MARK))
}
