//! Refusing records for a group's quota. A full group must still be able to change its members and to free space.

use tessellate_storage::Store;
use tessellate_wire::codec::decode_first;
use tessellate_wire::limits::{EDIT_MARK, MAX_RELEASES, SETTLED_RELAYS, SNAPSHOT_MARK};
use tessellate_wire::log::Records;
use tessellate_wire::record::{Authored, Kind, Record};
use tessellate_wire::{BlobId, BoardId, DeviceId, GroupId, Refusal, Set, Topic};

use crate::owner::{Owner, Shared};

/// Reading a small row takes about as long as reading this much of a large one.
const ROW_BYTES: usize = 1024;
/// Edits may pass the quota by this part of it.
const EDITS_SHARE: u64 = 8;
/// All that a full group can have stored on top. Nothing makes a writer keep a promise.
const MOST_FURTHER_QUOTAS: u64 = 3;
/// Records' headers and signatures add about this part to a backlog. A writer that needs more asks again.
const OVERHEAD_SHARE: u64 = 16;

/// The bytes past their usual limits that a group may store for one writer.
#[derive(Default, Clone, Copy)]
pub struct Promise {
    /// What its snapshot would free.
    for_snapshot: u64,
    /// No more than that, nor than the edits ahead of its notice need. Later ones would use up the next promise's room.
    for_edits: u64,
}

impl<S: Store> Owner<S> {
    pub(in crate::owner) fn check_quota(
        &mut self,
        device: DeviceId,
        topic: Topic,
        records: &Records,
    ) -> Result<(), Refusal> {
        let Some(board) = topic.board().filter(|board| self.shared.is_over_quota(board.group)) else {
            return Ok(());
        };
        let group = board.group;
        self.shared.end_waiting(board);
        self.free_closed_boards(group);
        if !self.shared.is_over_quota(board.group) {
            return Ok(());
        }
        let quota = self.shared.cx.limits.group_stored_bytes;
        let promised =
            self.shared.group(group).room_promised.get(&(board.key, device)).copied().unwrap_or_default();
        let (extra, to_come) = match topic {
            Topic::Board(_) if records.iter().all(is_of_snapshot) => (u64::MAX, 0),
            _ if records.iter().all(is_of_snapshot) => {
                (promised.for_snapshot.saturating_add(quota), records.iter().next().map_or(0, rest_of_blob))
            }
            Topic::Blob(..) if !records.iter().all(is_of_oversized_edit) => (0, 0),
            _ => (promised.for_edits.saturating_add(quota / EDITS_SHARE), 0),
        };
        let spared = if extra > 0 { self.shared.version_usage(group) } else { 0 };
        if self.shared.group_usage(group).saturating_sub(spared) > quota.saturating_add(extra)
            || !self.shared.leaves_room(group, to_come)
        {
            self.snapshot_questions.consider(&mut self.shared, board);
            return Err(Refusal::Quota("a group's storage".into()));
        }
        Ok(())
    }

    /// Only a snapshot frees space, and only of what the edits under it have deleted or removed.
    /// So what that snapshot would free does not count against those edits.
    pub(in crate::owner) fn make_room(
        &mut self,
        device: DeviceId,
        board: BoardId,
        removed: &[BlobId],
        spent: &[BlobId],
        frees_space: bool,
        edit_bytes: u64,
    ) -> Result<(), Refusal> {
        let (shared, group) = (&mut self.shared, board.group);
        if !shared.is_over_quota(group) || !shared.can_settle(group) || !shared.leaves_room(group, edit_bytes)
        {
            return Ok(());
        }
        shared.heavy_reads.check(group.0)?;
        let snapshots = shared.snapshots_of(board).0;
        let logs = shared.topic(&Topic::Board(board)).logs.clone();
        let unconfirmed = snapshots.iter().filter(|snapshot| snapshot.may_be_confirmed(&logs));
        let mut proposed = unconfirmed.filter_map(|snapshot| Some((snapshot.signers.first()?.0, snapshot)));
        let topic_of = |blob: &BlobId| Topic::Blob(board, *blob);
        let mut freed: Set<Topic> = removed.iter().take(MAX_RELEASES).map(topic_of).collect();
        let has_removal = freed.iter().any(|topic| shared.topic_usage(*topic).charged > 0);
        // Without a removal, a further proposal would free no more than the one that nobody confirms.
        let may_propose = (has_removal
            || frees_space && proposed.clone().all(|(author, _)| author != device))
            && snapshots.iter().all(|one| !shared.awaits_trim(board, one.notice.blob));
        let to_confirm =
            proposed.rfind(|(author, one)| shared.seconders(board, *author, &one.notice)(device));
        if may_propose || to_confirm.is_some() {
            freed.insert(Topic::Board(board));
            let kept = to_confirm.filter(|_| !may_propose).map(|(_, snapshot)| snapshot.notice.blob);
            let replaced = snapshots.iter().map(|old| &old.notice.blob).filter(|blob| Some(**blob) != kept);
            // Other writers' large edits and snapshots go too, though this device may never have heard of them.
            let passing = shared.passing_blobs(board).into_iter();
            let passing = passing.filter(|(blob, author)| *author != Some(device) && Some(*blob) != kept);
            freed.extend(passing.map(|(blob, _)| topic_of(&blob)));
            freed.extend(replaced.chain(spent.iter().take(MAX_RELEASES)).map(topic_of));
        }
        shared.heavy_reads.count(group.0, freed.len() * ROW_BYTES);
        let bytes =
            freed.into_iter().map(|topic| shared.topic_usage(topic).charged).fold(0, u64::saturating_add);
        let quota = shared.cx.limits.group_stored_bytes;
        let needed =
            shared.group_usage(group).saturating_add(edit_bytes).saturating_add(edit_bytes / OVERHEAD_SHARE);
        let needed = needed.saturating_sub(quota.saturating_add(quota / EDITS_SHARE));
        let promised = shared.group(group).room_promised.entry((board.key, device)).or_default();
        promised.for_snapshot = promised.for_snapshot.max(bytes);
        promised.for_edits = if edit_bytes == 0 { 0 } else { bytes.min(needed) };
        Ok(())
    }
}

impl<S: Store> Shared<S> {
    /// A snapshot or backlog may take two thirds of what is left. So one that could never fit takes nothing, and
    /// there is room for the small ones by which its author takes it back.
    fn leaves_room(&mut self, group: GroupId, bytes: u64) -> bool {
        let further = self.cx.limits.group_stored_bytes.saturating_mul(MOST_FURTHER_QUOTAS);
        let most = self.usage_when_full(group).saturating_add(further);
        most.checked_sub(self.group_usage(group)).is_some_and(|left| bytes <= left / 3 * 2)
    }

    /// A snapshot needs three relays. Room that was promised without them would be used up before it could stand.
    fn can_settle(&self, group: GroupId) -> bool {
        let cx = &self.cx;
        let peers = cx.id.relay.others().map(|relay| cx.federation.owner(relay, group.shard()));
        1 + peers.filter(|peer| cx.peers.is_storing(*peer, cx.now() - cx.started)).count() >= SETTLED_RELAYS
    }
}

/// Roughly the bytes of a chunk and of those that follow it.
fn rest_of_blob(record: &[u8]) -> u64 {
    match Record::parse(record) {
        Ok(Record::Authored(Authored { header, body, .. })) if header.kind == Kind::Chunk => {
            let count = decode_first::<u64>(body).map_or(0, |(count, _)| count);
            count.saturating_sub(header.sequence).saturating_mul(record.len() as u64)
        }
        _ => 0,
    }
}

fn is_of_oversized_edit(record: &[u8]) -> bool {
    matches!(Record::parse(record), Ok(Record::Authored(chunk)) if chunk.header.stream.0.starts_with(EDIT_MARK))
}

fn is_of_snapshot(record: &[u8]) -> bool {
    let Ok(Record::Authored(Authored { header, .. })) = Record::parse(record) else { return false };
    matches!(header.kind, Kind::Snapshot | Kind::Objection | Kind::Retired)
        || (header.kind == Kind::Chunk && header.stream.0.starts_with(SNAPSHOT_MARK))
}
