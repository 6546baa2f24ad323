//! Asking writers for snapshots of long boards, and for a second writer's confirmation.

use std::time::Duration;

use bytes::Bytes;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use tessellate_storage::Store;
use tessellate_wire::device::ToDevice;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::link::Pace;
use tessellate_wire::log::{Heads, Records, head_of};
use tessellate_wire::record::{Authored, Kind, Record, SnapshotNotice};
use tessellate_wire::{DeviceId, GroupId, Hash, RelaySet, Time, Topic, decode};

use super::Owner;
use super::audiences::Seat;
use super::rows::Table;
use crate::epochs::Access;

const MAX_UNCONFIRMED: usize = 8;
const MAX_RECORDS_OF_NOTICE: usize = 8;
/// A new snapshot must replace at least about its own size in records.
const TYPICAL_RECORD_BYTES: u64 = 256;
/// Writers that were asked for one snapshot and have not answered are replaced after this.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(30);

/// When a cached board next needs looking at.
#[derive(Default)]
pub struct SnapshotWatch {
    /// Edits to let pass first.
    patience: u64,
    asked_at: Option<Time>,
}

/// A board's snapshots, oldest first.
#[derive(Default, Serialize, Deserialize)]
pub struct Snapshots(pub Vec<Snapshot>);

#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    pub notice: SnapshotNotice,
    /// The notice as each device signed it.
    pub records: Vec<Bytes>,
    /// Those of them that could write when this node saw their notice, with each record's digest.
    pub signers: Vec<(DeviceId, Hash)>,
    pub is_confirmed: bool,
    /// Peers that call it confirmed. Two will do when its signers have left the group since.
    pub vouchers: RelaySet,
}

impl Snapshots {
    pub fn entry(&mut self, notice: SnapshotNotice) -> &mut Snapshot {
        let index = self.0.iter().position(|snapshot| snapshot.notice == notice).unwrap_or(self.0.len());
        if index == self.0.len() {
            let vouchers = RelaySet::default();
            self.0.push(Snapshot {
                notice,
                records: Vec::new(),
                signers: Vec::new(),
                is_confirmed: false,
                vouchers,
            });
        }
        &mut self.0[index]
    }

    /// The confirmed ones that no other confirmed one includes.
    pub fn standing(&self) -> impl Iterator<Item = &Snapshot> {
        let confirmed = || self.0.iter().filter(|snapshot| snapshot.is_confirmed);
        confirmed().filter(move |snapshot| !confirmed().any(|other| other.replaces(snapshot)))
    }
}

impl Snapshot {
    pub fn keep_record(&mut self, bytes: &[u8]) {
        if self.records.len() < MAX_RECORDS_OF_NOTICE && self.records.iter().all(|known| known != bytes) {
            self.records.push(Bytes::copy_from_slice(bytes));
        }
    }

    /// Of two with the same contents, every relay keeps the same one.
    pub fn replaces(&self, other: &Snapshot) -> bool {
        let (mine, theirs) = (&self.notice, &other.notice);
        includes(&mine.covers, &theirs.covers)
            && (!includes(&theirs.covers, &mine.covers) || mine.blob > theirs.blob)
    }
}

fn includes(outer: &Heads, inner: &Heads) -> bool {
    inner.iter().all(|(log, head)| {
        let outer = head_of(outer, *log);
        outer.position > head.position || outer == *head
    })
}

impl<S: Store> Owner<S> {
    pub(super) fn inspect_board_record(&mut self, group: GroupId, record: &Authored, bytes: &[u8]) {
        let state = self.topic(&Topic::Board(group));
        let is_due = state.snapshots.patience == 0;
        state.snapshots.patience = state.snapshots.patience.saturating_sub(1);
        let epoch = record.header.epoch;
        if state.epoch() < Some(epoch) {
            self.run_epochs(|epochs, host| epochs.catch_up(host, group, None));
        } else if state.standing.is_some_and(|standing| standing.last_revocation == epoch && epoch > 0) {
            self.with_epochs(|epochs, host| epochs.handle_epoch_in_use(host, group, epoch));
        }
        if record.header.kind == Kind::Snapshot {
            self.note_snapshot(group, bytes);
        } else if is_due {
            self.consider_snapshot(group);
        }
    }

    pub(super) fn snapshot_notices(&self, topic: &Topic) -> Records {
        let Topic::Board(group) = topic else { return Records::default() };
        self.snapshots_of(*group).standing().flat_map(|snapshot| &snapshot.records).collect()
    }

    pub(super) fn snapshots_of(&self, group: GroupId) -> Snapshots {
        Table::Snapshots.get(&self.store, &group.0).unwrap_or_default()
    }

    /// Takes note of a signed notice, from the log or from a peer that has trimmed.
    pub(super) fn note_snapshot(&mut self, group: GroupId, bytes: &[u8]) {
        let board = Topic::Board(group);
        let Ok(Record::Authored(record)) = Record::parse(bytes) else { return };
        let Ok(notice) = decode::<SnapshotNotice>(record.body) else { return };
        let author = record.header.author;
        let mut snapshots = self.snapshots_of(group);
        let blob = notice.blob;
        let snapshot = snapshots.entry(notice);
        let is_alone = self.topic(&board).standing.is_some_and(|standing| standing.writers == 1);
        let digest = Record::digest(&board, bytes);
        // A board's only writer confirms its own snapshot, with a second record.
        let is_repeat =
            |(signer, earlier): &(DeviceId, Hash)| *earlier == digest || (*signer == author && !is_alone);
        if snapshot.is_confirmed
            || snapshot.signers.iter().any(is_repeat)
            || record.header.kind != Kind::Snapshot
            || self.is_released(&Topic::Blob(group, blob))
            || self.access(group, author) < Access::Write
            || !record.is_signed_for(&board)
        {
            return;
        }
        snapshot.signers.push((author, digest));
        snapshot.keep_record(bytes);
        snapshot.is_confirmed = snapshot.signers.len() >= 2;
        if snapshot.is_confirmed {
            self.schedule_trim(group, blob);
        } else {
            self.ask_for_snapshot(group, Some(snapshot));
        }
        let is_confirmed = snapshot.is_confirmed;
        self.save_snapshots(group, snapshots);
        if is_confirmed {
            // Records may have piled up while this one was made, and no more may come to prompt a look.
            self.topic(&board).snapshots.asked_at = None;
            return self.consider_snapshot(group);
        }
        let now = self.cx.now();
        self.topic(&board).snapshots = SnapshotWatch { patience: 0, asked_at: Some(now) };
    }

    pub(super) fn save_snapshots(&mut self, group: GroupId, mut snapshots: Snapshots) {
        let unconfirmed = || snapshots.0.iter().enumerate().filter(|(_, snapshot)| !snapshot.is_confirmed);
        if let Some((oldest, _)) = unconfirmed().next().filter(|_| unconfirmed().count() > MAX_UNCONFIRMED) {
            snapshots.0.remove(oldest);
        }
        Table::Snapshots.put(&mut self.store, &group.0, &snapshots);
    }

    pub(super) fn consider_snapshot(&mut self, group: GroupId) {
        let (board, now) = (Topic::Board(group), self.cx.now());
        // Relays wait for different lengths, so that usually only one of them asks.
        let rank = (self.cx.id.relay.index() as u64 + u64::from(group.0[31])) % RELAYS as u64;
        let threshold = |records: u64| records + records * rank / 8;
        let least = self.cx.limits.snapshot_after_records;
        let heads = self.topic(&board).heads();
        let since = |covers: &Heads| -> u64 {
            heads.iter().map(|(log, head)| head.position.saturating_sub(head_of(covers, *log).position)).sum()
        };
        let total = since(&Heads::new());
        let snapshots = if total < least { Snapshots::default() } else { self.snapshots_of(group) };
        let remaining = |notice: &SnapshotNotice| {
            threshold(least.max(notice.bytes / TYPICAL_RECORD_BYTES)).saturating_sub(since(&notice.covers))
        };
        let credible =
            snapshots.0.iter().filter(|snapshot| snapshot.is_confirmed || !snapshot.signers.is_empty());
        let newest =
            credible.map(|snapshot| (remaining(&snapshot.notice), snapshot)).max_by_key(|(left, _)| *left);
        let left = newest.map_or(threshold(least).saturating_sub(total), |(left, _)| left);
        let unconfirmed = newest
            .filter(|(left, snapshot)| *left > 0 && !snapshot.is_confirmed)
            .map(|(_, snapshot)| snapshot);
        let watch = &mut self.topic(&board).snapshots;
        watch.patience = if left == 0 || unconfirmed.is_some() { least / 16 } else { left };
        if (left == 0 || unconfirmed.is_some())
            && watch.asked_at.is_none_or(|asked| now - asked >= ASK_AGAIN_AFTER)
        {
            self.ask_for_snapshot(group, unconfirmed);
        }
    }

    fn ask_for_snapshot(&mut self, group: GroupId, unconfirmed: Option<&Snapshot>) {
        let board = Topic::Board(group);
        let is_alone = self.topic(&board).standing.is_some_and(|standing| standing.writers == 1);
        let author = unconfirmed.and_then(|snapshot| snapshot.signers.first());
        let live = self.audiences.listeners(&board).iter().filter(|(_, seat)| *seat == Seat::Live);
        let mut callers: Vec<_> = live.map(|(caller, _)| *caller).collect();
        callers.retain(|caller| is_alone || author.is_none_or(|(author, _)| *author != caller.device));
        callers.retain(|caller| self.access(group, caller.device) == Access::Write);
        if let Some(caller) = callers.choose(&mut self.cx.rng) {
            let confirm = unconfirmed.and_then(|snapshot| snapshot.records.first().cloned());
            self.audiences.links.reply(
                caller.session,
                Pace::Soon,
                &ToDevice::SnapshotWanted { group, confirm },
            );
            self.topic(&board).snapshots.asked_at = Some(self.cx.now());
        }
    }
}
