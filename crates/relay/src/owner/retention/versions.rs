//! Who may read a board's versions and the removed attachments that they hold, and how much room those take.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessellate_group::WriteRight;
use tessellate_storage::Store;
use tessellate_wire::hold::{HOLDS_STREAM, Hold, MAX_BOARD_HOLDS, MAX_HOLDS};
use tessellate_wire::record::{Header, Record};
use tessellate_wire::{BlobId, BoardId, DeviceId, GroupId, Topic, decode};

use super::snapshot_list::{Snapshot, Snapshots};
use super::usage::put_unless_zero;
use crate::epochs::Access;
use crate::owner::rows::Table;
use crate::owner::shared::Shared;

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Holds {
    /// From disclosures, newest last. They stand in for the next snapshot.
    disclosed: Vec<Hold>,
    /// What the attachments take that the last trim's snapshot holds.
    bytes: u64,
}

impl<S: Store> Shared<S> {
    /// Whether the blob belongs only to versions that are not for this member.
    pub(super) fn is_of_closed_version(&mut self, device: DeviceId, board: BoardId, blob: BlobId) -> bool {
        if blob.version_epoch().is_some() && self.access(board.group, device) != Access::Write {
            return true;
        }
        let holds = self.history(board).holds.iter().filter(|hold| hold.prefix == Hold::prefix_of(blob));
        let Some(epoch) = blob.version_epoch().or(holds.max().map(|hold| hold.epoch)) else { return false };
        let roster = self.with_epochs(|epochs, host| epochs.roster(host, board.group));
        roster.and_then(|roster| roster.joined(roster.user_of(device)?)).is_none_or(|joined| joined > epoch)
    }

    pub(super) fn holds_of(&self, board: BoardId, snapshots: &Snapshots) -> Vec<Hold> {
        let offered = snapshots.standing().chain(snapshots.presented(&[]));
        let mut holds: Vec<Hold> = offered.flat_map(|one| self.holds_in(board, one)).collect();
        if !holds.is_empty() {
            let mut disclosed = self.holds_row(board).disclosed;
            // One writer's word can only open an attachment.
            holds.sort_unstable();
            disclosed.retain(|it| holds.binary_search_by_key(&it.prefix, |hold| hold.prefix).is_ok());
            holds.extend(disclosed);
        }
        holds
    }

    /// Those of its notice, and those that one of its signers has listed beside its chunks.
    fn holds_in(&self, board: BoardId, Snapshot { notice, records, .. }: &Snapshot) -> Vec<Hold> {
        let has_signed =
            |device| records.iter().filter_map(|it| Header::of(it)).any(|it| it.author == device);
        let lists = (notice.holds.len() >= MAX_HOLDS).then(|| self.read_lists(board, notice, HOLDS_STREAM));
        let further = lists.into_iter().flatten().filter(|(author, _)| has_signed(*author));
        notice.holds.iter().copied().chain(further.flat_map(|(_, list)| list)).take(MAX_BOARD_HOLDS).collect()
    }

    pub(super) fn note_disclosure(&mut self, board: BoardId, record: &[u8]) {
        if let Ok(Record::Authored(record)) = Record::parse(record)
            && self.could_write(board.group, &record.header)
            && let Ok(disclosed) = decode::<Vec<Hold>>(record.body)
            && record.is_signed_for(&Topic::Board(board))
        {
            // Each disclosure rewrites the row, so only a board with many holds gets a large one.
            let is_large = self.holds_row(board).disclosed.len() + disclosed.len() > 2 * MAX_HOLDS
                && self.snapshots_of(board).0.iter().any(|one| one.notice.holds.len() >= MAX_HOLDS);
            let room = if is_large { MAX_BOARD_HOLDS } else { 2 * MAX_HOLDS };
            self.change_holds(board, |row| {
                // A record may be in several logs.
                let repeated = BTreeSet::from_iter(&disclosed);
                row.disclosed.retain(|hold| !repeated.contains(hold));
                row.disclosed.extend(&disclosed);
                row.disclosed.drain(..row.disclosed.len().saturating_sub(room));
            });
            self.topic(&Topic::Board(board)).history = None;
        }
    }

    /// An heir or a refilled node reads a record after its author may have gone, or before it has the record's epoch.
    /// It then goes by the word of the relay that took the record, which could hand out the attachments itself.
    fn could_write(&mut self, group: GroupId, header: &Header) -> bool {
        let roster = self.with_epochs(|epochs, host| epochs.roster(host, group));
        let roster = roster.filter(|roster| roster.epoch() >= header.epoch);
        roster.is_none_or(|roster| roster.write_right(header.author, header.epoch) != WriteRight::Never)
    }

    /// The part of the group's usage that only its versions need. It never counts against edits.
    pub(super) fn version_usage(&self, group: GroupId) -> u64 {
        Table::Usage.get(&self.store, &usage_key(group)).unwrap_or(0)
    }

    pub(super) fn change_version_usage(&mut self, group: GroupId, before: u64, after: u64) {
        if before != after {
            let total = (self.version_usage(group) + after).saturating_sub(before);
            put_unless_zero(&mut self.store, &usage_key(group), total);
        }
    }

    /// Call it on trimming by the snapshot.
    pub(super) fn count_held(&mut self, board: BoardId, snapshot: &Snapshot) {
        let mut prefixes: Vec<_> = self.holds_in(board, snapshot).iter().map(|hold| hold.prefix).collect();
        prefixes.sort_unstable();
        prefixes.dedup();
        let blobs = prefixes.into_iter().flat_map(|prefix| self.blobs_beginning(board, prefix));
        let bytes = blobs.map(|topic| self.topic_usage(topic).charged).sum();
        self.change_holds(board, |row| row.bytes = bytes);
    }

    pub(super) fn forget_holds(&mut self, board: BoardId) {
        self.change_holds(board, |row| *row = Holds::default());
    }

    /// One of each kind of id at most, and no version.
    fn blobs_beginning(&self, board: BoardId, prefix: [u8; 6]) -> impl Iterator<Item = Topic> {
        let rows = BlobId::SPANS.into_iter().flat_map(move |span| {
            let [first, last] = span.map(|blob| {
                let mut key = Table::Usage.key(&Topic::Blob(board, blob).key());
                let start = key.len() - blob.bytes().len();
                key[start..][..prefix.len()].copy_from_slice(&prefix);
                key
            });
            self.store.scan(&first[..]..&last[..], 1)
        });
        rows.filter_map(|(key, _)| Topic::from_key(&key[1..])).filter(|topic| !topic.is_version())
    }

    fn holds_row(&self, board: BoardId) -> Holds {
        Table::Holds.get(&self.store, &board.to_bytes()).unwrap_or_default()
    }

    fn change_holds(&mut self, board: BoardId, change: impl FnOnce(&mut Holds)) {
        let mut row = self.holds_row(board);
        let (before, was_empty) = (row.bytes, row == Holds::default());
        change(&mut row);
        self.change_version_usage(board.group, before, row.bytes);
        if row != Holds::default() {
            Table::Holds.put(&mut self.store, &board.to_bytes(), &row);
        } else if !was_empty {
            Table::Holds.delete(&mut self.store, &board.to_bytes());
        }
    }
}

/// No topic's key has this length.
fn usage_key(group: GroupId) -> Vec<u8> {
    [&group.0[..], b"versions"].concat()
}
