//! Dropping the records under a confirmed snapshot.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tessellate_storage::{LogSpan, Read, Store, Values};
use tessellate_wire::limits::MAX_RELEASES;
use tessellate_wire::log::{Head, LogId, covers_base, records_under};
use tessellate_wire::record::SnapshotNotice;
use tessellate_wire::{BlobId, BoardId, Shards, Time, Topic};

use super::retained::Dropped;
use super::retired_logs::rehearse_lists;
use super::snapshot_list::{Snapshot, Snapshots};
use super::snapshot_questions::SnapshotQuestions;
use super::usage::MEASURED_BYTES;
use crate::owner::fetching::{Fetching, Gate, rehearsals};
use crate::owner::repair::follower::Follower;
use crate::owner::rows::Table;
use crate::owner::shared::Shared;
use crate::owner::topics::hash_at;

const TRIMS_PER_TICK: usize = 16;

/// Confirmed snapshots, with when this node learned of each.
#[derive(Default)]
pub struct Trims(VecDeque<(Time, BoardId, BlobId)>, Gate<usize>);

impl Trims {
    /// Grace periods start again after a restart.
    pub fn open(store: &impl Store, now: Time) -> Trims {
        let waiting = Table::Trims.values(store).into_iter().map(|(board, blob)| (now, board, blob));
        Trims(waiting.collect(), Gate::default())
    }

    pub fn resume(&mut self, store: &impl Store, shards: &Shards, now: Time) {
        self.0.retain(|(_, board, _)| !shards.contains(&board.shard().0));
        self.0.extend(
            Trims::open(store, now).0.into_iter().filter(|(_, board, _)| shards.contains(&board.shard().0)),
        );
    }

    pub fn schedule(&mut self, shared: &mut Shared<impl Store>, board: BoardId, blob: BlobId) {
        Table::Trims.put(&mut shared.store, &Topic::Blob(board, blob).key(), &(board, blob));
        self.0.push_back((shared.cx.now(), board, blob));
    }

    /// Three relays had the blob before its notice was written. So once this node has caught up with three
    /// others, it has the blob too.
    pub fn tick(
        &mut self,
        shared: &mut Shared<impl Store>,
        fetching: &mut Fetching,
        follower: &Follower,
        questions: &mut SnapshotQuestions,
    ) {
        let grace = Duration::from_secs(shared.cx.limits.trim_grace_s);
        // A trim is dated, and one wrong clock must not hasten its erasure.
        let count = if shared.erasable_until_s().is_some() { TRIMS_PER_TICK } else { 0 };
        let now = shared.cx.now();
        let is_due = |learned: Time| now - learned >= grace && follower.has_caught_up_since(learned);
        let due = self.0.iter().take(count).take_while(|(learned, ..)| is_due(*learned));
        let now_s = shared.cx.calendar.clock().unix_s;
        let rehearse = |&(_, board, _)| Read::rehearsed(move |store| rehearse_trim(store, board, now_s));
        let fetched = self.1.pass(shared, fetching, due.clone().count(), |_| due.map(rehearse).collect());
        // A snapshot may bring those that it replaces.
        for _ in 0..fetched
            .map_or(0, |due| if shared.store.is_cold(Values::Large) { due.min(count) } else { count })
        {
            let Some((learned, board, blob)) = self.0.pop_front_if(|(learned, ..)| is_due(*learned)) else {
                break;
            };
            // A keeper catches up with nobody for what it keeps. The row stays in case the shard comes back.
            if !shared.cx.owns(board.shard()) {
                continue;
            }
            let snapshots = shared.snapshots_of(board);
            let first = first_due(shared, board, &snapshots, blob);
            if first != blob {
                self.0.push_front((learned, board, blob));
            }
            Table::Trims.delete(&mut shared.store, &Topic::Blob(board, first).key());
            apply_snapshot(shared, board, snapshots, first);
            questions.consider(shared, board);
            if shared.heavy_reads.are_spent() {
                break;
            }
        }
    }
}

fn rehearse_trim(store: &impl Store, board: BoardId, now_s: u64) {
    // Its place among the erasures lies after the last.
    Table::Erasures.scan_from(store, &now_s.to_be_bytes(), TRIMS_PER_TICK);
    let (topic, snapshots) = (Topic::Board(board), rehearsals::retention(store, board));
    for SnapshotNotice { blob, releases, .. } in snapshots.0.iter().map(|snapshot| &snapshot.notice) {
        releases.iter().chain([blob]).for_each(|blob| rehearsals::erasure(store, Topic::Blob(board, *blob)));
    }
    for snapshot in snapshots.0.iter().filter(|snapshot| snapshot.is_confirmed) {
        let mut room = MEASURED_BYTES;
        for span in store.logs(&topic) {
            let run = store.read(&topic, span.log, snapshot.head_of(span.log).position, room);
            room = room.saturating_sub(run.map_or(0, |run| run.records.0.len()));
        }
    }
    rehearse_lists(store, board);
}

/// The oldest that this snapshot replaces and that waits too, or else this one. A node that is being filled hears of
/// the newest first, and must still come by the same trims as its peers.
fn first_due(shared: &Shared<impl Store>, board: BoardId, snapshots: &Snapshots, blob: BlobId) -> BlobId {
    let due = snapshots.0.iter().find(|one| one.notice.blob == blob && one.is_confirmed);
    let earlier = (snapshots.0.iter())
        .filter(|one| due.is_some_and(|due| due.replaces(one)) && shared.awaits_trim(board, one.notice.blob));
    earlier.min_by_key(|one| records_under(&one.notice.covers)).map_or(blob, |one| one.notice.blob)
}

fn apply_snapshot(shared: &mut Shared<impl Store>, board: BoardId, mut snapshots: Snapshots, blob: BlobId) {
    let topic = Topic::Board(board);
    let Some(index) =
        snapshots.0.iter().position(|snapshot| snapshot.notice.blob == blob && snapshot.is_confirmed)
    else {
        let mut named = snapshots.0.iter().filter(|one| one.notice.blob == blob).peekable();
        if named.peek().is_some() && named.all(|one| snapshots.is_presented_anew(one)) {
            shared.release_blob(board, blob);
        }
        return;
    };
    let mut applied = snapshots.0.remove(index);
    shared.set_more_to_free(board, false);
    shared.free_snapshot_place(board, blob);
    let (mut logs, retention) = (shared.topic(&topic).logs.clone(), shared.retention_of(board));
    if !shared.follows_own_story(board, &logs, &applied) {
        return tracing::warn!(?board, "not trimming: the snapshot follows another story of the board");
    }
    logs.iter_mut().for_each(|span| span.base = retention.base_of(span));
    // One that has raced the round which leaves it behind would become the only way to its last records.
    let is_sound = |one: &Snapshot| !one.is_void_among(&snapshots.0);
    let may_cut =
        is_sound(&applied) || snapshots.standing().any(|one| is_sound(one) && one.replaces(&applied));
    let cuts: Vec<(&LogSpan, Head)> = cuts_in(&logs, &applied).filter(|_| may_cut).collect();
    let count: u64 = cuts.iter().map(|(span, head)| head.position - span.base.position).sum();
    shared.cx.counters.records_trimmed += count;
    let records = shared.write_off_cuts(topic, &logs, &cuts);

    // A notice begins with the blobs that no earlier one has named.
    let last = applied.notice.releases.get(MAX_RELEASES - 1);
    shared.set_more_to_free(board, last.is_some_and(|last| !shared.is_dropped(board, *last)));

    let epoch = shared.before_embargoes(board, snapshots.hiding_epoch(&applied));
    let is_replaced = |old: &mut Snapshot| applied.replaces(old) && (may_cut || !old.is_only_presented());
    let replaced: Vec<Snapshot> = snapshots.0.extract_if(.., is_replaced).collect();
    let (earlier, unconfirmed): (Vec<_>, Vec<_>) = replaced.into_iter().partition(|old| old.is_confirmed);
    let is_spent =
        |freed: &BlobId| *freed != blob && snapshots.0.iter().all(|kept| kept.notice.blob != *freed);
    // A wrong snapshot may have released a live attachment. The round that leaves it behind names the others again.
    let is_void = |one: &&Snapshot| one.is_void_among(snapshots.0.iter().chain(&earlier).chain([&applied]));
    let (void, sound): (Vec<_>, Vec<_>) = earlier.iter().chain([&applied]).partition(is_void);
    let released = sound.into_iter().flat_map(|one| &one.notice.releases);
    let named = released.chain(earlier.iter().map(|old| &old.notice.blob));
    let blobs: BTreeSet<BlobId> = named.copied().filter(is_spent).collect();
    // That round may be left behind itself by now, but no later trim will see the notices that it replaces.
    let doubted = void.into_iter().flat_map(|one| &one.notice.releases);
    let doubted = doubted.filter(|doubted| !applied.notice.releases.contains(doubted));
    doubted.filter(|doubted| !blobs.contains(doubted)).for_each(|doubted| shared.reinstate(board, *doubted));
    // A peer's word alone frees nothing.
    let proposals = unconfirmed.iter().filter(|old| !old.signers.is_empty()).map(|old| old.notice.blob);
    for proposal in proposals.filter(|proposal| is_spent(proposal) && !blobs.contains(proposal)) {
        shared.release_blob(board, proposal);
    }
    let cuts = cuts.into_iter().map(|(span, head)| (span.log, head)).collect();
    let presented = unconfirmed.into_iter().filter(|old| old.is_presented).min_by_key(Snapshot::epoch);
    shared.retain(board, retention, Dropped { epoch, cuts, records, earlier, presented, blobs });
    shared.seek_endorsements(board, &mut applied);
    shared.count_held(board, &applied);
    let covers = applied.covers().clone();
    snapshots.0.push(applied);
    shared.free_orphans(board, &covers, &snapshots);
    shared.save_snapshots(board, snapshots);
}

/// A device may have seen records that no relay kept. That log is left as it is.
fn cuts_in<'a>(logs: &'a [LogSpan], snapshot: &Snapshot) -> impl Iterator<Item = (&'a LogSpan, Head)> {
    let covered = logs.iter().map(|span| (span, snapshot.head_of(span.log)));
    covered.filter(|(span, head)| span.base.position < head.position && head.position <= span.head.position)
}

impl<S: Store> Shared<S> {
    pub(super) fn awaits_trim(&self, board: BoardId, blob: BlobId) -> bool {
        Table::Trims.get::<(BoardId, BlobId)>(&self.store, &Topic::Blob(board, blob).key()).is_some()
    }

    pub(super) fn follows_own_story(&self, board: BoardId, logs: &[LogSpan], snapshot: &Snapshot) -> bool {
        let topic = Topic::Board(board);
        cuts_in(logs, snapshot)
            .all(|(span, head)| hash_at(&self.store, &topic, span, head.position) == Some(head.hash))
    }

    /// Whether a log may begin at `base`.
    pub(in crate::owner) fn is_under_snapshot(&mut self, topic: Topic, log: LogId, base: Head) -> bool {
        let covered = self.topic(&topic).covered.take().unwrap_or_else(|| match topic {
            Topic::Board(board) => {
                self.snapshots_of(board).standing().flat_map(Snapshot::covers).copied().collect()
            }
            Topic::Intents(group) => {
                self.cuts_of(group).into_iter().flat_map(|cut| cut.statement.bases).collect()
            }
            _ => Vec::new(),
        });
        let covered = self.topic(&topic).covered.insert(covered);
        base.is_possible() && covers_base(covered, log, base)
    }

    pub(in crate::owner) fn trim(&mut self, topic: Topic, log: LogId, base: Head) {
        self.store.trim(&topic, log, base);
        let logs = self.store.logs(&topic);
        let state = self.topic(&topic);
        (state.logs, state.history) = (logs.into(), None);
    }
}
