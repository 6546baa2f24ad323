//! Asking writers for snapshots of long boards, and for a second writer's confirmation.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};
use tessellate_storage::Store;
use tessellate_wire::device::ToDevice;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::link::Pace;
use tessellate_wire::log::{Heads, Records, head_of};
use tessellate_wire::record::{Header, Kind, Record, SnapshotNotice};
use tessellate_wire::{DeviceId, GroupId, Hash, RelaySet, Time, Topic, decode};

use super::Owner;
use super::audiences::Seat;
use super::rows::Table;
use crate::epochs::Access;

const MAX_UNCONFIRMED: usize = 16;
const MAX_RECORDS_OF_NOTICE: usize = 8;
/// A new snapshot must replace at least about its own size in records.
const TYPICAL_RECORD_BYTES: u64 = 256;
/// Writers that were asked for one snapshot and have not answered are replaced after this.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(30);
/// Time for a writer that has the board open, at any relay, to confirm a small snapshot.
const CONFIRMED_WITHIN: Duration = Duration::from_secs(4);
/// A proposal and its confirmation.
const NOTICES: u64 = 2;

/// Boards whose snapshot has yet to be taken or confirmed, by when to look at them again.
#[derive(Default)]
pub struct Unconfirmed(BTreeSet<(Time, GroupId)>);

/// When a cached board next needs looking at.
#[derive(Default)]
pub struct SnapshotWatch {
    /// Edits to let pass first.
    patience: u64,
    asked_at: Option<Time>,
    /// Whether it is in [`Unconfirmed`].
    is_waiting: bool,
    /// Whether no edit has come since a new snapshot was last asked for. Notices alone could call for ever more.
    is_quiet: bool,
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

impl SnapshotWatch {
    pub fn look_again(&mut self) {
        self.patience = 0;
    }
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
    pub(super) fn inspect_board_record(&mut self, group: GroupId, header: &Header, bytes: &[u8]) {
        let state = self.topic(&Topic::Board(group));
        let is_due = state.snapshots.patience == 0;
        state.snapshots.is_quiet &= header.kind != Kind::Edit;
        state.snapshots.patience = state.snapshots.patience.saturating_sub(1);
        let epoch = header.epoch;
        if state.epoch() < Some(epoch) {
            self.run_epochs(|epochs, host| epochs.catch_up(host, group, None));
        } else if state.standing.is_some_and(|standing| standing.last_revocation == epoch && epoch > 0) {
            self.with_epochs(|epochs, host| epochs.handle_epoch_in_use(host, group, epoch));
        }
        if header.kind == Kind::Snapshot {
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
            let watch = &mut self.topic(&board).snapshots;
            watch.asked_at = watch.asked_at.filter(|_| watch.is_quiet);
            return self.consider_snapshot(group);
        }
        let now = self.cx.now();
        let watch = &mut self.topic(&board).snapshots;
        (watch.patience, watch.asked_at) = (0, Some(now));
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
        let (left, unconfirmed) = self.weigh_snapshots(group);
        let is_due = left == 0 || unconfirmed.is_some();
        let patience = if is_due { self.cx.limits.snapshot_after_records / 16 } else { left };
        let is_over_quota = self.is_over_quota(group);
        let watch = &mut self.topic(&board).snapshots;
        watch.patience = if is_over_quota { 0 } else { patience };
        if is_due && watch.asked_at.is_none_or(|asked| now - asked >= ASK_AGAIN_AFTER) {
            self.ask_for_snapshot(group, unconfirmed.as_ref());
        }
        // The question may go unanswered, and no more edits may come to prompt another look.
        if let Some(asked) = self.topic(&board).snapshots.asked_at.filter(|_| is_due) {
            self.unconfirmed.0.insert((asked + ASK_AGAIN_AFTER, group));
        }
    }

    /// Asks again where nothing has come of it. To confirm, a writer with the board closed will now do.
    pub(super) fn ask_absent_writers(&mut self) {
        let now = self.cx.now();
        while let Some(&(_, group)) = self.unconfirmed.0.first().filter(|(at, _)| *at <= now) {
            self.unconfirmed.0.pop_first();
            let watch = &mut self.topic(&Topic::Board(group)).snapshots;
            (watch.is_waiting, watch.asked_at) = (false, None);
            match self.weigh_snapshots(group) {
                (_, Some(snapshot)) => {
                    self.ask_a_writer(group, Some(&snapshot), |seat| seat != Seat::Waiting)
                }
                (0, None) => self.ask_a_writer(group, None, |seat| seat == Seat::Live),
                _ => {}
            }
        }
    }

    /// How many more records call for a new snapshot, and until then the one that awaits confirmation.
    fn weigh_snapshots(&mut self, group: GroupId) -> (u64, Option<Snapshot>) {
        let (least, rank) = (self.cx.limits.snapshot_after_records, self.rank(group));
        let threshold = |records: u64| records + records * rank / 8;
        let heads = self.topic(&Topic::Board(group)).heads();
        let since = |covers: &Heads| -> u64 {
            heads.iter().map(|(log, head)| head.position.saturating_sub(head_of(covers, *log).position)).sum()
        };
        let (total, is_over_quota) = (since(&Heads::new()), self.is_over_quota(group));
        let snapshots =
            if total < least && !is_over_quota { Snapshots::default() } else { self.snapshots_of(group) };
        let uncovered =
            snapshots.standing().map(|snapshot| since(&snapshot.notice.covers)).min().unwrap_or(total);
        let remaining = |Snapshot { notice, is_confirmed, .. }: &Snapshot| {
            let later = since(&notice.covers);
            let usual = least.max(notice.bytes / TYPICAL_RECORD_BYTES);
            let wanted = match is_confirmed {
                // Only a snapshot frees what was deleted. One is under way at a time, and its notices are no news.
                true if is_over_quota && !self.awaits_trim(group, notice.blob) => NOTICES + 1,
                true => threshold(usual),
                // Each that nobody confirms doubles the wait, so that they do not pile up.
                false => threshold(usual).max(uncovered.saturating_sub(later)),
            };
            wanted.saturating_sub(later)
        };
        let first = if is_over_quota { 0 } else { threshold(least).saturating_sub(total) };
        let credible = snapshots.0.into_iter().filter(|one| one.is_confirmed || !one.signers.is_empty());
        match credible.map(|snapshot| (remaining(&snapshot), snapshot)).max_by_key(|(left, _)| *left) {
            Some((left, snapshot)) => (left, Some(snapshot).filter(|one| left > 0 && !one.is_confirmed)),
            None => (first, None),
        }
    }

    /// Relays wait for different lengths, so that usually only one of them asks.
    fn rank(&self, group: GroupId) -> u64 {
        (self.cx.id.relay.index() as u64 + u64::from(group.0[31])) % RELAYS as u64
    }

    fn ask_for_snapshot(&mut self, group: GroupId, unconfirmed: Option<&Snapshot>) {
        self.ask_a_writer(group, unconfirmed, |seat| seat == Seat::Live);
        if let Some(snapshot) = unconfirmed
            && !std::mem::replace(&mut self.topic(&Topic::Board(group)).snapshots.is_waiting, true)
        {
            // A writer at another relay may be checking it, at about a megabyte a second.
            let extra_s = self.rank(group) + (snapshot.notice.bytes >> 20).min(ASK_AGAIN_AFTER.as_secs());
            self.unconfirmed
                .0
                .insert((self.cx.now() + CONFIRMED_WITHIN + Duration::from_secs(extra_s), group));
        }
    }

    fn ask_a_writer(&mut self, group: GroupId, unconfirmed: Option<&Snapshot>, is_fit: fn(Seat) -> bool) {
        let board = Topic::Board(group);
        let is_alone = self.topic(&board).standing.is_some_and(|standing| standing.writers == 1);
        let author = unconfirmed.and_then(|snapshot| snapshot.signers.first());
        let fit = self.audiences.listeners(&board).iter().filter(|(_, seat)| is_fit(*seat));
        let mut callers: Vec<_> = fit.map(|(caller, _)| *caller).collect();
        callers.retain(|caller| is_alone || author.is_none_or(|(author, _)| *author != caller.device));
        callers.retain(|caller| self.access(group, caller.device) == Access::Write);
        let Some(caller) = callers.choose(&mut self.cx.rng) else { return };
        let confirm = unconfirmed.and_then(|snapshot| snapshot.records.first().cloned());
        self.audiences.links.reply(caller.session, Pace::Soon, &ToDevice::SnapshotWanted { group, confirm });
        let now = self.cx.now();
        let watch = &mut self.topic(&board).snapshots;
        (watch.asked_at, watch.is_quiet) = (Some(now), watch.is_quiet || unconfirmed.is_none());
    }
}
