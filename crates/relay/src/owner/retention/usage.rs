//! How much disk each group takes, and giving it back.

use serde::{Deserialize, Serialize};
use tessellate_storage::{LogSpan, Store};
use tessellate_wire::log::Head;
use tessellate_wire::{BlobId, BoardId, DeviceId, GroupId, Topic, decode};

use crate::owner::groups::GroupState;
use crate::owner::rows::{Table, parse};
use crate::owner::shared::Shared;
use crate::owner::topics::further_board;

/// A busy board's usage row is rewritten this seldom. A quota needs no more precision.
pub const COUNTING_STEP_BYTES: u64 = 256 * 1024;
/// Less than this is not worth a write when a topic leaves the cache.
pub const NEGLIGIBLE_BYTES: u64 = 16 * 1024;
/// A trim reads at most this much of what it leaves.
pub const MEASURED_BYTES: usize = 1 << 20;

/// A board's edits that have come as blobs since a snapshot was last begun.
#[derive(Default, Serialize, Deserialize)]
pub struct OversizedEdits {
    pub bytes: u64,
    /// Roughly, the bytes of the largest one.
    pub largest: u64,
}

/// The room that is kept for small edits, for as long as a group is full.
#[derive(Default, Serialize, Deserialize)]
pub struct TypingReserve {
    pub drawn: u64,
    /// Devices with a large edit that found no room. What they send behind it would use up the reserve, and not be saved.
    pub barred: Vec<DeviceId>,
}

/// A topic's bytes.
#[derive(Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub stored: u64,
    /// Those that count against its group's quota, by [samples](super::samples).
    pub charged: u64,
}

/// A group's blobs and further boards that have grown since they were last counted together, and by how much.
#[derive(Default)]
pub struct UncountedTopics {
    topics: Vec<Topic>,
    bytes: u64,
}

impl Usage {
    pub fn plus(self, more: Usage) -> Usage {
        Usage { stored: self.stored + more.stored, charged: self.charged + more.charged }
    }

    fn larger(self) -> u64 {
        self.stored.max(self.charged)
    }
}

impl<S: Store> Shared<S> {
    pub(in crate::owner) fn count_usage(&mut self, topic: &Topic, more: Usage) {
        let state = self.topic(topic);
        state.uncounted = state.uncounted.plus(more);
        let Some(group) = topic.group().filter(|_| is_one_of_many(topic)) else {
            if state.uncounted.larger() >= counting_step(&state.group) {
                self.count_now(*topic);
            }
            return;
        };
        // One step for them all, or a burst of small ones could take the group past all room for a snapshot.
        let group = self.group(group);
        let (step, uncounted) = (counting_step(group), &mut group.uncounted);
        uncounted.bytes += more.larger();
        if uncounted.topics.last() != Some(topic) {
            uncounted.topics.push(*topic);
        }
        if uncounted.bytes >= step {
            std::mem::take(uncounted).topics.into_iter().for_each(|topic| self.count_now(topic));
        }
    }

    fn count_now(&mut self, topic: Topic) {
        let more = self.logs.get_mut(&topic).map(|state| std::mem::take(&mut state.uncounted));
        self.settle_usage(topic, more.unwrap_or_default());
    }

    pub(in crate::owner) fn settle_usage(&mut self, topic: Topic, more: Usage) {
        if more.larger() >= NEGLIGIBLE_BYTES || more.stored > 0 && is_one_of_many(&topic) {
            self.change_usage(topic, |usage| usage.plus(more));
        }
    }

    /// Takes a part of the topic's bytes off its books and its group's, and returns that.
    pub(super) fn write_off(&mut self, topic: Topic, part: impl Fn(u64) -> u64) -> Usage {
        let uncounted = self.logs.get_mut(&topic).map(|state| std::mem::take(&mut state.uncounted));
        let all = self.topic_usage(topic).plus(uncounted.unwrap_or_default());
        let taken = Usage { stored: part(all.stored), charged: part(all.charged) };
        self.change_usage(topic, |_| Usage {
            stored: all.stored - taken.stored,
            charged: all.charged - taken.charged,
        });
        taken
    }

    /// Records differ in size a thousandfold, so those that stay are measured. Beyond a megabyte of them, the rest are
    /// taken to be of the average size of those that were not read.
    pub(super) fn write_off_cuts(
        &mut self,
        topic: Topic,
        logs: &[LogSpan],
        cuts: &[(&LogSpan, Head)],
    ) -> Usage {
        let (mut unread, mut measured) = (0, 0);
        for span in logs.iter().filter(|_| !cuts.is_empty()) {
            let cut = cuts.iter().find(|(cut, _)| cut.log == span.log);
            let mut position = cut.map_or(span.base.position, |(_, head)| head.position);
            while position < span.head.position
                && measured < MEASURED_BYTES
                && let Some(run) = self.store.read(&topic, span.log, position, MEASURED_BYTES - measured)
            {
                position += run.records.iter().count().max(1) as u64;
                measured += run.records.0.len();
            }
            unread += span.head.position.saturating_sub(position);
        }
        let count: u64 = cuts.iter().map(|(span, head)| head.position - span.base.position).sum();
        let stored = self.topic_usage(topic).plus(self.topic(&topic).uncounted).stored;
        let taken = stored.saturating_sub(measured as u64) / (count + unread).max(1) * count;
        self.write_off(topic, |bytes| {
            (u128::from(bytes) * u128::from(taken) / u128::from(stored.max(1))) as u64
        })
    }

    /// Nothing counts or looks after the blob from here on.
    pub(super) fn write_off_blob(&mut self, board: BoardId, blob: BlobId) -> Usage {
        let topic = Topic::Blob(board, blob);
        Table::Uploads.delete(&mut self.store, &topic.key());
        Table::Usage.delete(&mut self.store, &passing_key(board, blob));
        self.free_snapshot_place(board, blob);
        self.write_off(topic, |all| all)
    }

    pub(super) fn is_over_quota(&mut self, group: GroupId) -> bool {
        let known = self.group(group).is_over_quota;
        let is_over = known.unwrap_or_else(|| self.group_usage(group) > self.cx.limits.group_stored_bytes);
        *self.group(group).is_over_quota.insert(is_over)
    }

    pub(super) fn record_count(&mut self, topic: Topic) -> u64 {
        self.topic(&topic).logs.iter().map(|span| span.head.position).fold(0, u64::saturating_add)
    }

    pub(in crate::owner) fn topic_usage(&self, topic: Topic) -> Usage {
        let Some(row) = self.store.get(&Table::Usage.key(&topic.key())) else { return Usage::default() };
        // Earlier versions charged all that they stored, and wrote one number.
        decode(&row).unwrap_or_else(|_| Usage { stored: parse(&row), charged: parse(&row) })
    }

    pub(super) fn oversized_edits(&self, board: BoardId) -> OversizedEdits {
        Table::Usage.get(&self.store, &oversized_edits_key(board)).unwrap_or_default()
    }

    pub(super) fn count_oversized_edit(&mut self, board: BoardId, chunk: u64, bytes: u64) {
        let mut edits = self.oversized_edits(board);
        edits.bytes += bytes;
        edits.largest = edits.largest.max(chunk.saturating_add(1).saturating_mul(bytes).min(edits.bytes));
        Table::Usage.put(&mut self.store, &oversized_edits_key(board), &edits);
    }

    pub(super) fn forget_oversized_edits(&mut self, board: BoardId) {
        if self.oversized_edits(board).bytes > 0 {
            Table::Usage.delete(&mut self.store, &oversized_edits_key(board));
        }
    }

    /// Notes a blob that is no attachment, but a snapshot or an oversized edit.
    pub(super) fn note_passing(&mut self, board: BoardId, blob: BlobId) {
        Table::Usage.put(&mut self.store, &passing_key(board, blob), &true);
    }

    pub(in crate::owner) fn is_passing(&self, board: BoardId, blob: BlobId) -> bool {
        self.store.get(&Table::Usage.key(&passing_key(board, blob))).is_some()
    }

    /// The snapshot that a group has begun last lies outside its quota, until it has replaced what it covers.
    pub(super) fn give_snapshot_place(&mut self, board: BoardId, blob: BlobId) {
        Table::Usage.put(&mut self.store, &snapshot_place_key(board.group), &Topic::Blob(board, blob));
    }

    pub(super) fn free_snapshot_place(&mut self, board: BoardId, blob: BlobId) {
        if self.in_snapshot_place(board.group) == Some(Topic::Blob(board, blob)) {
            Table::Usage.delete(&mut self.store, &snapshot_place_key(board.group));
        }
    }

    pub(super) fn in_snapshot_place(&self, group: GroupId) -> Option<Topic> {
        Table::Usage.get(&self.store, &snapshot_place_key(group))
    }

    /// Whether the notice of the last trim had no room for all the blobs that the board may have released.
    pub(super) fn has_more_to_free(&self, board: BoardId) -> bool {
        Table::Usage.get(&self.store, &more_to_free_key(board)).unwrap_or(false)
    }

    pub(super) fn set_more_to_free(&mut self, board: BoardId, has_more: bool) {
        if has_more != self.has_more_to_free(board) {
            put_unless_zero(&mut self.store, &more_to_free_key(board), has_more);
        }
    }

    pub(super) fn group_usage(&self, group: GroupId) -> u64 {
        Table::Usage.get(&self.store, &group.0).unwrap_or(0)
    }

    /// What a group that is over its quota took when it was first found to be. That is far more than the quota
    /// if an operator has lowered that.
    pub(super) fn usage_when_full(&mut self, group: GroupId) -> u64 {
        let (key, quota) = (when_full_key(group), self.cx.limits.group_stored_bytes);
        match Table::Usage.get::<(u64, u64)>(&self.store, &key) {
            Some((then, usage)) if then == quota => usage,
            _ => {
                let usage = self.group_usage(group);
                Table::Usage.put(&mut self.store, &key, &(quota, usage));
                usage
            }
        }
    }

    pub(super) fn typing_reserve(&self, group: GroupId) -> TypingReserve {
        Table::Usage.get(&self.store, &reserve_key(group)).unwrap_or_default()
    }

    pub(super) fn set_typing_reserve(&mut self, group: GroupId, reserve: &TypingReserve) {
        Table::Usage.put(&mut self.store, &reserve_key(group), reserve);
    }

    fn change_usage(&mut self, topic: Topic, change: impl FnOnce(Usage) -> Usage) {
        let Some(group) = topic.group() else { return };
        let before = self.topic_usage(topic);
        let after = change(before);
        put_unless_zero(&mut self.store, &topic.key(), after);
        if topic.is_version() {
            self.change_version_usage(group, before.charged, after.charged);
        }
        self.change_group_usage(group, |total| (total + after.charged).saturating_sub(before.charged));
        if let Some(board) = self.logs.get_mut(&topic.board().map_or(Topic::of_group(group), Topic::Board)) {
            board.snapshots.look_again();
        }
    }

    pub(super) fn change_group_usage(&mut self, group: GroupId, change: impl FnOnce(u64) -> u64) {
        let (earlier, quota) = (self.group_usage(group), self.cx.limits.group_stored_bytes);
        let total = change(earlier);
        if total == earlier {
            return;
        }
        put_unless_zero(&mut self.store, &group.0, total);
        if earlier <= quota && total > quota {
            Table::Usage.put(&mut self.store, &when_full_key(group), &(quota, total));
        } else if total <= quota && (earlier > quota || total == 0) {
            Table::Usage.delete(&mut self.store, &when_full_key(group));
            Table::Usage.delete(&mut self.store, &reserve_key(group));
        }
        if let Some(state) = self.cached_group(group) {
            state.is_over_quota = None;
        }
    }

    pub(in crate::owner) fn is_released(&self, topic: &Topic) -> bool {
        let has_row = || self.store.get(&Table::Released.key(&topic.key())).is_some();
        if matches!(topic, Topic::Keys(_) | Topic::Inbox(_)) {
            return self.logs.get(topic).map_or_else(has_row, |state| state.is_released);
        }
        matches!(topic, Topic::Blob(..)) && has_row()
            || topic.board().is_some_and(|board| crate::epochs::is_purged(&self.store, board))
    }

    pub(in crate::owner) fn release_blob(&mut self, board: BoardId, blob: BlobId) {
        let topic = Topic::Blob(board, blob);
        Table::Released.put(&mut self.store, &topic.key(), &());
        self.erase(topic);
    }

    /// Frees a snapshot that this node's records make needless. An heir may begin after those, and so is not told.
    pub(super) fn release_here(&mut self, board: BoardId, blob: BlobId) {
        self.release_blob(board, blob);
        Table::Released.put(&mut self.store, &Topic::Blob(board, blob).key(), &true);
    }

    pub(super) fn erase(&mut self, topic: Topic) {
        self.erase_objects(topic);
        self.store.remove(&topic);
        self.forget_samples(topic);
        self.logs.remove(&topic);
        if let Topic::Blob(board, blob) = topic {
            Table::Retained.delete(&mut self.store, &topic.key());
            self.write_off_blob(board, blob);
        } else {
            topic.board().into_iter().for_each(|board| self.forget_retention(board));
            self.write_off(topic, |all| all);
        }
    }
}

/// A group can have thousands of these, so what each leaves uncounted may be all that it stores.
fn is_one_of_many(topic: &Topic) -> bool {
    matches!(topic, Topic::Blob(..)) || further_board(topic).is_some()
}

/// Past the quota, each promise of room would otherwise be overdrawn by a whole step.
fn counting_step(group: &GroupState) -> u64 {
    if group.is_over_quota == Some(true) { NEGLIGIBLE_BYTES } else { COUNTING_STEP_BYTES }
}

/// No topic's key has this length.
pub fn oversized_edits_key(board: BoardId) -> Vec<u8> {
    board_key(board, b"edits")
}

/// Nor this one.
pub fn more_to_free_key(board: BoardId) -> Vec<u8> {
    board_key(board, b"more")
}

/// Nor this one.
fn when_full_key(group: GroupId) -> Vec<u8> {
    [&group.0[..], b"full"].concat()
}

/// Nor this one.
fn snapshot_place_key(group: GroupId) -> Vec<u8> {
    [&group.0[..], b"place"].concat()
}

/// Nor this one.
fn reserve_key(group: GroupId) -> Vec<u8> {
    [&group.0[..], b"typed"].concat()
}

fn passing_key(board: BoardId, blob: BlobId) -> Vec<u8> {
    [&board_key(board, b"passing")[..], blob.bytes()].concat()
}

/// A further board's key follows a lane, or its maker could choose one that lies among the first board's rows.
fn board_key(board: BoardId, name: &[u8]) -> Vec<u8> {
    let topic = Topic::Board(board).key();
    [if board.is_first() { &board.group.0[..] } else { &topic[..] }, name].concat()
}

pub(super) fn put_unless_zero<T: Serialize + Default + PartialEq>(
    store: &mut impl Store,
    id: &[u8],
    value: T,
) {
    if value == T::default() { Table::Usage.delete(store, id) } else { Table::Usage.put(store, id, &value) }
}
