//! Refusing records for a group's quota. A full group must still be able to change its members and to free space.

use tessellate_storage::Store;
use tessellate_wire::limits::{EDIT_MARK, MAX_RELEASES, SETTLED_RELAYS, SNAPSHOT_MARK};
use tessellate_wire::log::Records;
use tessellate_wire::record::{Authored, Kind, Record};
use tessellate_wire::{BlobId, DeviceId, GroupId, Refusal, Set, Topic};

use crate::owner::{Owner, Shared};

/// Reading a small row takes about as long as reading this much of a large one.
const ROW_BYTES: usize = 1024;
/// All that a group can have stored without a promise. Nothing makes a writer keep one.
const MOST_QUOTAS_PROMISED: u64 = 2;

impl<S: Store> Owner<S> {
    pub(in crate::owner) fn check_quota(
        &mut self,
        device: DeviceId,
        topic: Topic,
        records: &Records,
    ) -> Result<(), Refusal> {
        let group = match topic {
            Topic::Board(group) | Topic::Blob(group, _) if self.shared.is_over_quota(group) => group,
            _ => return Ok(()),
        };
        let quota = self.shared.cx.limits.group_stored_bytes;
        let promised =
            self.shared.topic(&Topic::Board(group)).room_promised.get(&device).copied().unwrap_or(0);
        let extra = match topic {
            _ if records.iter().all(is_of_snapshot) => promised.saturating_add(quota),
            Topic::Blob(..) if !records.iter().all(is_of_oversized_edit) => 0,
            _ => promised.saturating_add(quota / 8),
        };
        if self.shared.group_usage(group) > quota.saturating_add(extra) {
            self.snapshot_questions.consider(&mut self.shared, group);
            return Err(Refusal::Quota("a group's storage".into()));
        }
        Ok(())
    }

    /// Only a snapshot frees space, and a writer can neither propose nor confirm one while it has edits that relays
    /// lack. So what that snapshot would free does not count against those edits.
    pub(in crate::owner) fn make_room(
        &mut self,
        device: DeviceId,
        group: GroupId,
        removed: &[BlobId],
        spent: &[BlobId],
        has_notice: bool,
    ) -> Result<(), Refusal> {
        let (shared, board) = (&mut self.shared, Topic::Board(group));
        if !shared.is_over_quota(group) || !shared.can_settle(group) {
            return Ok(());
        }
        shared.heavy_reads.check(group.0)?;
        let snapshots = shared.snapshots_of(group).0;
        let unconfirmed = snapshots.iter().filter(|snapshot| !snapshot.is_confirmed);
        let mut proposed = unconfirmed.filter_map(|snapshot| Some((snapshot.signers.first()?.0, snapshot)));
        // Further proposals would free no more than the one that nobody confirms.
        let may_propose =
            (has_notice || !removed.is_empty()) && proposed.clone().all(|(author, _)| author != device);
        let to_confirm = proposed.rfind(|(author, _)| shared.seconders(group, *author)(device));
        let topic_of = |blob: &BlobId| Topic::Blob(group, *blob);
        let mut freed: Set<Topic> = removed.iter().take(MAX_RELEASES).map(topic_of).collect();
        if may_propose || to_confirm.is_some() {
            freed.insert(board);
            let kept = to_confirm.map(|(_, snapshot)| snapshot.notice.blob);
            let replaced = snapshots.iter().map(|old| &old.notice.blob).filter(|blob| Some(**blob) != kept);
            freed.extend(replaced.chain(spent.iter().take(MAX_RELEASES)).map(topic_of));
        }
        shared.heavy_reads.count(group.0, freed.len() * ROW_BYTES);
        let bytes =
            freed.into_iter().map(|topic| shared.topic_usage(topic).charged).fold(0, u64::saturating_add);
        let bytes = bytes.min(shared.cx.limits.group_stored_bytes.saturating_mul(MOST_QUOTAS_PROMISED));
        let promised = shared.topic(&board).room_promised.entry(device).or_default();
        *promised = bytes.max(*promised);
        Ok(())
    }
}

impl<S: Store> Shared<S> {
    /// A snapshot needs three relays. Room that was promised without them would be used up before it could stand.
    fn can_settle(&self, group: GroupId) -> bool {
        let cx = &self.cx;
        let peers = cx.id.relay.others().map(|relay| cx.federation.owner(relay, group.shard()));
        1 + peers.filter(|peer| cx.peers.is_storing(*peer, cx.now() - cx.started)).count() >= SETTLED_RELAYS
    }
}

fn is_of_oversized_edit(record: &[u8]) -> bool {
    matches!(Record::parse(record), Ok(Record::Authored(chunk)) if chunk.header.stream.0.starts_with(EDIT_MARK))
}

fn is_of_snapshot(record: &[u8]) -> bool {
    let Ok(Record::Authored(Authored { header, .. })) = Record::parse(record) else { return false };
    header.kind == Kind::Snapshot
        || (header.kind == Kind::Chunk && header.stream.0.starts_with(SNAPSHOT_MARK))
}
