//! How much disk each group takes, and giving it back.

use tessellate_storage::Store;
use tessellate_wire::{BlobId, GroupId, Refusal, Topic};

use super::Owner;
use super::rows::Table;

/// A busy board's usage row is rewritten this seldom. A quota needs no more precision.
const COUNTING_STEP_BYTES: u64 = 256 * 1024;
/// Less than this is not worth a write when a topic leaves the cache.
const NEGLIGIBLE_BYTES: u64 = 16 * 1024;
const MAX_MAILBOX_RECORDS: u64 = 200_000;

impl<S: Store> Owner<S> {
    pub(super) fn count_usage(&mut self, topic: Topic, bytes: usize) {
        let state = self.topic(&topic);
        state.uncounted_bytes += bytes as u64;
        if state.uncounted_bytes >= COUNTING_STEP_BYTES {
            let bytes = std::mem::take(&mut state.uncounted_bytes);
            self.settle_usage(topic, bytes);
        }
    }

    pub(super) fn settle_usage(&mut self, topic: Topic, bytes: u64) {
        if bytes >= NEGLIGIBLE_BYTES {
            self.change_usage(topic, |used| used + bytes);
        }
    }

    /// Intents are always welcome, so that a full group can still change its members or be deleted.
    pub(super) fn check_quota(&mut self, topic: Topic) -> Result<(), Refusal> {
        let Some(group) = topic.group() else {
            let records: u64 = self.topic(&topic).logs.iter().map(|span| span.head.position).sum();
            return (records < MAX_MAILBOX_RECORDS)
                .then_some(())
                .ok_or_else(|| Refusal::Quota("a user's mailbox".into()));
        };
        let board = Topic::Board(group);
        let is_over = self.topic(&board).is_over_quota.unwrap_or_else(|| {
            Table::Usage.get(&self.store, &group.0).unwrap_or(0_u64) > self.cx.limits.group_stored_bytes
        });
        self.topic(&board).is_over_quota = Some(is_over);
        if is_over && !matches!(topic, Topic::Intents(_)) {
            return Err(Refusal::Quota("a group's storage".into()));
        }
        Ok(())
    }

    pub(super) fn change_usage(&mut self, topic: Topic, change: impl FnOnce(u64) -> u64) {
        let Some(group) = topic.group() else { return };
        let before: u64 = Table::Usage.get(&self.store, &topic.key()).unwrap_or(0);
        let after = change(before);
        let total: u64 = Table::Usage.get(&self.store, &group.0).unwrap_or(0);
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
        }
    }

    pub(super) fn is_released(&self, topic: &Topic) -> bool {
        matches!(topic, Topic::Blob(..)) && Table::Released.get::<()>(&self.store, &topic.key()).is_some()
    }

    pub(super) fn release_blob(&mut self, group: GroupId, blob: BlobId) {
        let topic = Topic::Blob(group, blob);
        Table::Released.put(&mut self.store, &topic.key(), &());
        self.erase(topic);
    }

    pub(super) fn erase_group(&mut self, group: GroupId) {
        while let Some(topic) =
            self.store.topics(&group.0, 1).pop().filter(|topic| topic.group() == Some(group))
        {
            self.erase(topic);
        }
        Table::Snapshots.delete(&mut self.store, &group.0);
    }

    fn erase(&mut self, topic: Topic) {
        self.store.remove(&topic);
        self.topics.swap_remove(&topic);
        self.change_usage(topic, |_| 0);
    }
}
