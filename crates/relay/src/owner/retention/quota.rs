//! Refusing records for a group's quota. A full group must still be able to change its members and to free space.

use tessellate_storage::Store;
use tessellate_wire::codec::decode_first;
use tessellate_wire::device::Freeing;
use tessellate_wire::limits::{FRAGMENT_BYTES, SETTLED_RELAYS, SNAPSHOT_MARK};
use tessellate_wire::log::Records;
use tessellate_wire::record::{Authored, Kind, Record};
use tessellate_wire::{BoardId, DeviceId, GroupId, Refusal, Topic};

use crate::owner::{Owner, Shared};

/// How far past its quota a group may get by each kind of record, in eighths of the quota.
const EIGHTHS_FOR_EDITS: u64 = 1;
const EIGHTHS_FOR_FREEING: u64 = 12;
const EIGHTHS_FOR_SNAPSHOTS: u64 = 24;
/// On top of those.
const MOST_EIGHTHS_FOR_SHARES: u64 = 32;
/// All but the last fragment of a paste are larger.
const SMALL_EDIT_BYTES: usize = 8 << 10;
/// How far a paste can get past its limit, since the count lags. Under a small quota that is more than all edits' room.
const MOST_OVERSHOOT_BYTES: u64 = 1 << 20;
/// Bounds the reserve's row.
const MOST_BARRED: usize = 64;

/// What some records are for, which decides how full a group may be that takes them.
enum Purpose {
    Attachment,
    Edits { frees: Option<Freeing>, has_full_fragment: bool, small_bytes: Option<u64> },
    Snapshot { bytes_to_come: u64, may_be_for_share: bool },
}

impl Purpose {
    fn of(topic: Topic, records: &Records, frees: Option<Freeing>) -> Purpose {
        match topic {
            _ if records.iter().all(is_of_snapshot) => Purpose::Snapshot {
                bytes_to_come: records.iter().next().map_or(0, rest_of_blob),
                may_be_for_share: matches!(topic, Topic::Board(_)) || frees.is_some_and(|it| it.is_urgent),
            },
            Topic::Blob(..) => Purpose::Attachment,
            _ => Purpose::Edits {
                frees,
                has_full_fragment: records.iter().any(|it| it.len() > FRAGMENT_BYTES),
                small_bytes: records
                    .iter()
                    .all(|it| it.len() < SMALL_EDIT_BYTES)
                    .then_some(records.0.len() as u64),
            },
        }
    }
}

impl<S: Store> Owner<S> {
    pub(in crate::owner) fn check_quota(
        &mut self,
        device: DeviceId,
        topic: Topic,
        records: &Records,
        frees: Option<Freeing>,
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
        if !self.shared.has_room_for(Purpose::of(topic, records, frees), board, device)? {
            self.snapshot_questions.consider(&mut self.shared, board);
            return Err(Refusal::Quota("a group's storage".into()));
        }
        Ok(())
    }
}

impl<S: Store> Shared<S> {
    fn has_room_for(&mut self, purpose: Purpose, board: BoardId, device: DeviceId) -> Result<bool, Refusal> {
        let (group, quota) = (board.group, self.cx.limits.group_stored_bytes);
        let outside = self.in_snapshot_place(group).map_or(0, |topic| self.topic_usage(topic).charged);
        let excess = self.group_usage(group).saturating_sub(outside).saturating_sub(quota);
        Ok(match purpose {
            Purpose::Attachment => excess == 0,
            Purpose::Edits { has_full_fragment, small_bytes, .. }
                if self.take_room_for_edits(group, device, excess, has_full_fragment, small_bytes) =>
            {
                true
            }
            Purpose::Edits { frees: None, .. } => false,
            Purpose::Edits { frees: Some(Freeing { backlog_bytes, is_urgent }), .. } => {
                // A snapshot that came first must not keep out the deletion that its confirmation waits behind.
                let taken = self.room_of_unconfirmed(board)?;
                self.can_settle(group)
                    && self.leaves_room(
                        group,
                        backlog_bytes,
                        self.eighths(EIGHTHS_FOR_FREEING).saturating_add(taken),
                    )
                    && (is_urgent || !self.awaits_snapshot(board, device)?)
            }
            Purpose::Snapshot { bytes_to_come, may_be_for_share } => {
                // A share needs one, however far an operator has lowered the quota.
                let for_own_size = self.usage_when_full(group).saturating_mul(2);
                let room = self.eighths(EIGHTHS_FOR_SNAPSHOTS).max(for_own_size);
                self.leaves_room(group, bytes_to_come, room)
                    || may_be_for_share && {
                        let taken = self.room_of_unconfirmed(board)?;
                        self.is_admin(group, device)
                            && self.leaves_room(group, bytes_to_come, room.saturating_add(taken))
                    }
            }
        })
    }

    /// One paste that does not fit must not keep out every member's keystrokes. So it gets only half the room, and
    /// small edits have the other half as a reserve, however far the paste has got.
    fn take_room_for_edits(
        &mut self,
        group: GroupId,
        device: DeviceId,
        excess: u64,
        has_full_fragment: bool,
        small_bytes: Option<u64>,
    ) -> bool {
        let (excess, room) =
            (excess.saturating_sub(self.version_usage(group)), self.eighths(EIGHTHS_FOR_EDITS));
        let has_room = excess <= room / if has_full_fragment { 2 } else { 1 };
        let mut reserve = self.typing_reserve(group);
        if reserve.barred.contains(&device) || reserve.drawn >= room / 2 {
            return has_room;
        }
        // Snapshots of a full group free nothing until their trim, and count meanwhile.
        let most = self.eighths(EIGHTHS_FOR_SNAPSHOTS).saturating_add(MOST_OVERSHOOT_BYTES);
        match small_bytes {
            Some(bytes) if excess <= most => reserve.drawn += bytes,
            None if !has_room && reserve.barred.len() < MOST_BARRED => reserve.barred.push(device),
            _ => return has_room,
        }
        self.set_typing_reserve(group, &reserve);
        has_room || small_bytes.is_some()
    }

    fn eighths(&self, count: u64) -> u64 {
        (self.cx.limits.group_stored_bytes / 8).saturating_mul(count)
    }

    /// A snapshot or backlog may take two thirds of what is left. So one that could never fit takes nothing, and
    /// there is room for the small ones by which its author takes it back.
    fn leaves_room(&mut self, group: GroupId, bytes: u64, room: u64) -> bool {
        let most = self.usage_when_full(group).saturating_add(room);
        most.checked_sub(self.group_usage(group)).is_some_and(|left| bytes <= left / 3 * 2)
    }

    /// What the board's unconfirmed snapshots take. They may wait for an absent writer for good, and must not keep out
    /// a deletion, or what a share waits for.
    fn room_of_unconfirmed(&mut self, board: BoardId) -> Result<u64, Refusal> {
        self.heavy_reads.check(board.group.0)?;
        let unconfirmed = self.snapshots_of(board).0.into_iter().filter(|one| !one.is_confirmed);
        let taken = unconfirmed.map(|one| self.topic_usage(Topic::Blob(board, one.notice.blob)).charged);
        Ok(taken.fold(0, u64::saturating_add).min(self.eighths(MOST_EIGHTHS_FOR_SHARES)))
    }

    /// Whether the device's last snapshot awaits its confirmation, or any its trim. Overwriting a value is a deletion
    /// too, so a writer could otherwise use up the room while nothing is freed.
    fn awaits_snapshot(&mut self, board: BoardId, device: DeviceId) -> Result<bool, Refusal> {
        self.heavy_reads.check(board.group.0)?;
        let logs = self.topic(&Topic::Board(board)).logs.clone();
        Ok(self.snapshots_of(board).0.iter().any(|snapshot| {
            let is_own = snapshot.signers.first().is_some_and(|(author, _)| *author == device);
            (is_own && snapshot.may_be_confirmed(&logs)) || self.awaits_trim(board, snapshot.notice.blob)
        }))
    }

    /// A snapshot needs three relays. Room that was given without them would be used up before it could stand.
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

fn is_of_snapshot(record: &[u8]) -> bool {
    let Ok(Record::Authored(Authored { header, .. })) = Record::parse(record) else { return false };
    matches!(header.kind, Kind::Snapshot | Kind::Objection | Kind::Retired)
        || (header.kind == Kind::Chunk && header.stream.0.starts_with(SNAPSHOT_MARK))
}
