//! What trims have dropped from a board and this node still keeps, so that a wrong snapshot can be undone.
//!
//! It all stays where it was: records in their logs, and blobs in their topics. So repair and moves copy it like
//! anything else, and a node that has pulled it finds these rows again by trimming for itself.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessellate_storage::{LogSpan, Store};
use tessellate_wire::log::{Head, Heads, LogId, head_of};
use tessellate_wire::{BlobId, BoardId, Topic};

use super::objections::Objector;
use super::snapshot_list::Snapshot;
use super::usage::Usage;
use crate::owner::rows::{Table, parse};
use crate::owner::shared::Shared;

/// Trims this close together, as a part of the time for which they are kept, are erased together. Only the snapshot
/// before the first is kept, since the records lead from there to the others.
const PERIODS: u64 = 12;
/// Trims of different epochs are kept apart, so that each member can go back to where it joined. Past this many
/// they are not, and the newer members lose that.
const MAX_APART: usize = 24;
const BLOBS_PER_STEP: usize = 256;

#[derive(Default, Serialize, Deserialize)]
pub struct Retention {
    /// Oldest first.
    pub trims: Vec<Trim>,
    next_number: u64,
    pub objectors: Vec<Objector>,
    objected_s: u64,
    /// Where the search for the blobs of erased trims goes on.
    sweep_from: Option<BlobId>,
    /// Its place among the [erasures](super::erasures).
    pub queued_s: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Trim {
    number: u64,
    /// Whoever has joined since this epoch may read none of it.
    pub epoch: u64,
    began_s: u64,
    ended_s: u64,
    /// Where the logs will begin once it is erased.
    pub bases: Heads,
    /// The snapshots that it has replaced, from which its records read on, and the notices of those that gave it its epoch.
    pub earlier: Vec<Snapshot>,
    /// Its bytes that count against the node's budget.
    spared: u64,
    /// Those that still count against the quota, since the budget was spent.
    waiting: u64,
}

/// What one snapshot has made redundant.
pub struct Dropped {
    pub epoch: u64,
    pub cuts: Heads,
    pub records: Usage,
    pub earlier: Vec<Snapshot>,
    /// The earliest of those that were only presented.
    pub presented: Option<Snapshot>,
    pub blobs: BTreeSet<BlobId>,
}

#[derive(Serialize, Deserialize)]
struct RetainedBlob {
    blob: BlobId,
    trim: u64,
    epoch: u64,
    /// What it goes back on the books with, if its release was wrong.
    usage: Usage,
}

impl Retention {
    /// Where a log begins for all but those who undo a snapshot.
    pub fn base_of(&self, span: &LogSpan) -> Head {
        let trimmed = self.trims.last().map_or(Head::START, |trim| head_of(&trim.bases, span.log));
        if trimmed.position > span.base.position { trimmed } else { span.base }
    }

    /// Starts each trim's day again, unless this user has done so before.
    pub fn hold(&mut self, objector: Objector, now_s: u64) {
        if let Some(earlier) = self.objectors.iter_mut().find(|earlier| earlier.user == objector.user) {
            return *earlier = objector;
        }
        self.objectors.push(objector);
        self.objected_s = now_s;
        self.trims.iter_mut().for_each(|trim| trim.ended_s = trim.ended_s.max(now_s));
    }

    /// Until its oldest trim is erased.
    pub fn left_s(&self, now_s: u64, keep_s: u64) -> u64 {
        self.trims.first().map_or(0, |trim| trim.ended_s.saturating_add(keep_s).saturating_sub(now_s))
    }

    /// The time from which its next erasure is counted.
    fn since_s(&self) -> Option<u64> {
        let objected_s = self.objectors.first().map(|_| self.objected_s);
        self.sweep_from.map(|_| 0).or(self.trims.first().map(|trim| trim.ended_s)).or(objected_s)
    }

    /// Returns whether it is a new one.
    fn open_trim(&mut self, epoch: u64, now_s: u64, keep_s: u64) -> bool {
        let is_crowded = self.trims.len() >= MAX_APART;
        let is_open =
            |last: &Trim| now_s < last.began_s + keep_s / PERIODS && (last.epoch == epoch || is_crowded);
        let is_new = !self.trims.last().is_some_and(is_open);
        if is_new {
            let bases = self.trims.last().map(|last| last.bases.clone()).unwrap_or_default();
            let (number, earlier, spared, waiting) = (self.next_number, Vec::new(), 0, 0);
            self.trims.push(Trim {
                number,
                epoch,
                began_s: now_s,
                ended_s: now_s,
                bases,
                earlier,
                spared,
                waiting,
            });
            self.next_number += 1;
        }
        is_new
    }
}

impl Trim {
    fn advance(&mut self, (log, head): (LogId, Head)) {
        self.bases.retain(|(known, _)| *known != log);
        self.bases.push((log, head));
    }
}

impl<S: Store> Shared<S> {
    pub(super) fn retention_of(&self, board: BoardId) -> Retention {
        self.heavy_row(Table::Retained, board.group, &Topic::Board(board).key())
    }

    /// The epoch of the trim that has dropped the blob, while that is kept.
    pub(super) fn dropped_in(&self, board: BoardId, blob: BlobId) -> Option<u64> {
        Table::Retained.get::<RetainedBlob>(&self.store, &Topic::Blob(board, blob).key()).map(|row| row.epoch)
    }

    pub(super) fn is_dropped(&self, board: BoardId, blob: BlobId) -> bool {
        self.is_released(&Topic::Blob(board, blob)) || self.dropped_in(board, blob).is_some()
    }

    pub(super) fn retain(&mut self, board: BoardId, mut retention: Retention, dropped: Dropped) {
        let Dropped { epoch, cuts, records: mut usage, mut earlier, presented, mut blobs } = dropped;
        blobs.retain(|blob| !self.is_dropped(board, *blob));
        let is_absent = |blob: &BlobId| self.store.logs(&Topic::Blob(board, *blob)).is_empty();
        let absent: Vec<BlobId> = blobs.extract_if(.., is_absent).collect();
        let merged = self.first_merged(board, &Vec::from_iter(&earlier)).map(|at| earlier.remove(at));
        let (own_epoch, epoch) = (epoch, merged.iter().map(Snapshot::epoch).fold(epoch, u64::min));
        earlier.retain(|snapshot| blobs.contains(&snapshot.notice.blob));
        absent.into_iter().for_each(|blob| self.release_blob(board, blob));
        if cuts.is_empty() && blobs.is_empty() {
            return;
        }
        let now_s = self.cx.calendar.clock().unix_s;
        let starts = retention.trims.iter().rev().nth(1).map(|before| before.bases.clone());
        let starts = starts.unwrap_or_else(|| self.topic(&Topic::Board(board)).trimmed());
        let is_new = retention.open_trim(epoch, now_s, self.cx.limits.keep_trimmed_s);
        let trim = retention.trims.last_mut().expect("one has been opened");
        trim.earlier.extend(presented.filter(|it| is_new || it.epoch() < trim.epoch));
        (trim.epoch, trim.ended_s) = (trim.epoch.min(epoch), trim.ended_s.max(now_s));
        cuts.into_iter().for_each(|cut| trim.advance(cut));
        // A node that is being filled may hear late of the snapshot that a trim starts from.
        let is_start = |old: &Snapshot| is_new || old.lies_under(&starts);
        let (kept, passed): (Vec<_>, Vec<_>) = earlier.into_iter().partition(is_start);
        trim.earlier.extend(kept);
        passed.iter().for_each(|snapshot| self.release_here(board, snapshot.notice.blob));
        let first = passed.into_iter().chain(merged).min_by_key(Snapshot::epoch);
        let is_told = trim.earlier.iter().any(|one| one.is_confirmed && self.lacks_blob(board, one));
        trim.earlier.extend(first.filter(|first| first.epoch() < own_epoch && !is_told));
        for blob in blobs {
            let topic = Topic::Blob(board, blob);
            if !self.is_dropped(board, blob) {
                let own = self.write_off_blob(board, blob);
                let row = RetainedBlob { blob, trim: trim.number, epoch: trim.epoch, usage: own };
                Table::Retained.put(&mut self.store, &topic.key(), &row);
                usage = usage.plus(own);
            }
        }
        if self.has_budget_for(usage.stored) {
            trim.spared += usage.stored;
        } else {
            trim.waiting += usage.charged;
            self.change_group_usage(board.group, |total| total + usage.charged);
        }
        self.save_retention(board, retention);
        self.end_waiting(board);
        self.erase_due(board);
    }

    /// Of the confirmed snapshots that one replaces, the earliest whose trim peers have merged with that one's. They
    /// have freed its blob, and pass on its notice so that the later ones' users get no more here than there.
    pub(super) fn first_merged(&self, board: BoardId, replaced: &[&Snapshot]) -> Option<usize> {
        let is_merged = |one: &Snapshot| {
            self.lacks_blob(board, one)
                && replaced.iter().all(|later| !later.replaces(one) || self.lacks_blob(board, later))
        };
        (0..replaced.len()).filter(|at| is_merged(replaced[*at])).min_by_key(|at| replaced[*at].epoch())
    }

    fn lacks_blob(&self, board: BoardId, snapshot: &Snapshot) -> bool {
        self.store.logs(&Topic::Blob(board, snapshot.notice.blob)).is_empty()
    }

    /// Takes back the release of a blob that is still retained.
    pub(super) fn reinstate(&mut self, board: BoardId, blob: BlobId) {
        let topic = Topic::Blob(board, blob);
        if let Some(RetainedBlob { usage, .. }) = Table::Retained.get(&self.store, &topic.key()) {
            Table::Retained.delete(&mut self.store, &topic.key());
            self.settle_usage(topic, usage);
        }
    }

    /// A full group's trims do not wait for the budget. If that is spent, what the board already had outside its quota
    /// goes first, so filling a group again and again takes no more of the disk. An unanswered objection needs that
    /// data, but the group's next snapshot answers it.
    pub(super) fn end_waiting(&mut self, board: BoardId) {
        if !self.is_over_quota(board.group) || self.heavy_reads.are_spent_on(board.group.0) {
            return;
        }
        let mut retention = self.retention_of(board);
        let Some(first) = retention.trims.iter().position(|trim| trim.waiting > 0) else { return };
        let waiting: u64 = retention.trims.iter().map(|trim| trim.waiting).sum();
        if !self.has_budget_for(waiting) {
            if self.is_objected_to(board) {
                return;
            }
            self.erase_trims(board, &mut retention, first);
        }
        for trim in retention.trims.iter_mut().filter(|trim| trim.waiting > 0) {
            trim.spared += std::mem::take(&mut trim.waiting);
            // Nothing more joins it, so that it can be erased alone when the group is next full.
            trim.began_s = 0;
        }
        self.change_group_usage(board.group, |total| total.saturating_sub(waiting));
        self.save_retention(board, retention);
    }

    /// Erases what has been kept for long enough, by the date that relays agree on.
    pub(super) fn erase_due(&mut self, board: BoardId) {
        let mut retention = self.retention_of(board);
        let until_s = self.erasable_until_s();
        let count = retention.trims.iter().take_while(|trim| Some(trim.ended_s) <= until_s).count();
        if count > 0 || retention.trims.is_empty() && Some(retention.objected_s) <= until_s {
            retention.objectors.clear();
        }
        self.erase_trims(board, &mut retention, count);
        if let Some(from) = retention.sweep_from {
            let first_kept = retention.trims.first().map_or(u64::MAX, |trim| trim.number);
            retention.sweep_from = self.sweep_blobs(board, from, first_kept);
        }
        self.save_retention(board, retention);
    }

    /// For a board that is erased whole.
    pub(super) fn forget_retention(&mut self, board: BoardId) {
        let Retention { trims, queued_s, .. } = self.retention_of(board);
        let waiting: u64 = trims.iter().map(|trim| trim.waiting).sum();
        self.change_group_usage(board.group, |total| total.saturating_sub(waiting));
        self.save_retention(board, Retention { queued_s, ..Retention::default() });
    }

    fn erase_trims(&mut self, board: BoardId, retention: &mut Retention, count: usize) {
        let topic = Topic::Board(board);
        if count > 0 {
            let listed = self.snapshots_of(board);
            self.reinstate_doubted(board, &listed.0);
            self.release_void_starts(board, &retention.trims, &listed.0);
        }
        for Trim { bases, waiting, .. } in retention.trims.drain(..count) {
            for (log, base) in bases {
                // A peer's trim may have taken this node further.
                let holds =
                    |span: &LogSpan| (span.base.position + 1..=span.head.position).contains(&base.position);
                if self.topic(&topic).span(log).is_some_and(holds) {
                    self.trim(topic, log, base);
                }
            }
            self.change_group_usage(board.group, |total| total.saturating_sub(waiting));
            retention.sweep_from = Some(BlobId::SPANS[0][0]);
        }
    }

    /// The trim by a new round would take these releases back, but it may come a moment too late.
    fn reinstate_doubted(&mut self, board: BoardId, listed: &[Snapshot]) {
        let (void, sound): (Vec<_>, Vec<_>) =
            listed.iter().filter(|one| one.is_confirmed).partition(|one| one.is_void_among(listed));
        let mut doubted = BTreeSet::from_iter(void.iter().flat_map(|one| &one.notice.releases));
        sound.iter().flat_map(|one| &one.notice.releases).for_each(|blob| _ = doubted.remove(blob));
        doubted.into_iter().for_each(|blob| self.reinstate(board, *blob));
    }

    /// Once a round's own start is erased, a snapshot that it has left behind would be the earliest, and a further
    /// objection would bring back its mistake.
    fn release_void_starts(&mut self, board: BoardId, trims: &[Trim], listed: &[Snapshot]) {
        let earlier = || trims.iter().flat_map(|trim| &trim.earlier);
        for void in earlier().filter(|one| one.is_confirmed && one.is_void_among(earlier().chain(listed))) {
            self.release_here(board, void.notice.blob);
        }
    }

    /// Returns where to go on, if there may be more.
    fn sweep_blobs(&mut self, board: BoardId, from: BlobId, first_kept: u64) -> Option<BlobId> {
        let key = |blob| Table::Retained.key(&Topic::Blob(board, blob).key());
        let [[_, last_short], [first_long, last_long]] = BlobId::SPANS;
        let end = [key(if from.is_short() { last_short } else { last_long }), vec![0]].concat();
        let rows = self.store.scan(&key(from)[..]..&end[..], BLOBS_PER_STEP + 1);
        let mut rows = rows.iter().map(|(_, row)| parse::<RetainedBlob>(row));
        for row in rows.by_ref().take(BLOBS_PER_STEP).filter(|row| row.trim < first_kept) {
            self.release_blob(board, row.blob);
        }
        rows.next().map(|row| row.blob).or(from.is_short().then_some(first_long))
    }

    pub(super) fn save_retention(&mut self, board: BoardId, mut retention: Retention) {
        let (topic, since_s) = (Topic::Board(board), retention.since_s());
        let spared = retention.trims.iter().map(|trim| trim.spared).sum();
        if let Some(queued_s) = std::mem::replace(&mut retention.queued_s, since_s) {
            self.withdraw_erasure(board, queued_s);
        }
        match since_s {
            Some(since_s) => {
                self.queue_erasure(board, since_s, spared);
                Table::Retained.put(&mut self.store, &topic.key(), &retention);
            }
            None => Table::Retained.delete(&mut self.store, &topic.key()),
        }
        self.if_cached(&topic, |state| state.history = None);
    }
}
