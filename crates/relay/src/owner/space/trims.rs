//! Dropping the records under a confirmed snapshot.

use std::collections::VecDeque;
use std::time::Duration;

use tessellate_storage::{LogSpan, Store};
use tessellate_wire::limits::MAX_RELEASES;
use tessellate_wire::log::{Head, LogId, covers_base, head_of};
use tessellate_wire::{BlobId, BoardId, Time, Topic};

use super::snapshot_list::Snapshot;
use super::snapshot_questions::SnapshotQuestions;
use crate::owner::repair::follower::Follower;
use crate::owner::rows::Table;
use crate::owner::shared::Shared;
use crate::owner::topics::hash_at;

const TRIMS_PER_TICK: usize = 16;

/// Confirmed snapshots, with when this node learned of each.
#[derive(Default)]
pub struct Trims(VecDeque<(Time, BoardId, BlobId)>);

impl Trims {
    /// Grace periods start again after a restart.
    pub fn open(store: &impl Store, now: Time) -> Trims {
        Trims(Table::Trims.values(store).into_iter().map(|(board, blob)| (now, board, blob)).collect())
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
        follower: &Follower,
        questions: &mut SnapshotQuestions,
    ) {
        let grace = Duration::from_secs(shared.cx.limits.trim_grace_s);
        for _ in 0..TRIMS_PER_TICK {
            let is_due = |(learned, ..): &mut (Time, BoardId, BlobId)| {
                shared.cx.now() - *learned >= grace && follower.has_caught_up_since(*learned)
            };
            let Some((_, board, blob)) = self.0.pop_front_if(is_due) else { break };
            // A keeper catches up with nobody for what it keeps. The row stays in case the shard comes back.
            if !shared.cx.owns(board.shard()) {
                continue;
            }
            Table::Trims.delete(&mut shared.store, &Topic::Blob(board, blob).key());
            apply_snapshot(shared, board, blob);
            questions.consider(shared, board);
        }
    }
}

fn apply_snapshot(shared: &mut Shared<impl Store>, board: BoardId, blob: BlobId) {
    let topic = Topic::Board(board);
    let mut snapshots = shared.snapshots_of(board);
    let Some(index) =
        snapshots.0.iter().position(|snapshot| snapshot.notice.blob == blob && snapshot.is_confirmed)
    else {
        return;
    };
    let mut applied = snapshots.0.remove(index);
    shared.set_more_to_free(board, false);
    let logs = shared.topic(&topic).logs.clone();
    // A device may have seen records that no relay kept. That log is left as it is.
    let stored = |span: &LogSpan| {
        let head = head_of(&applied.notice.covers, span.log);
        (span.base.position < head.position && head.position <= span.head.position).then_some((*span, head))
    };
    let cuts: Vec<(LogSpan, Head)> = logs.iter().filter_map(stored).collect();
    if cuts.iter().any(|(span, head)| hash_at(&shared.store, &topic, span, head.position) != Some(head.hash))
    {
        return tracing::warn!(?board, "not trimming: the snapshot follows another story of the board");
    }
    let before: u64 = logs.iter().map(|span| span.head.position - span.base.position).sum();
    let dropped: u64 = cuts.iter().map(|(span, head)| head.position - span.base.position).sum();
    cuts.into_iter().for_each(|(span, head)| shared.trim(topic, span.log, head));
    shared.cx.counters.records_trimmed += dropped;
    shared.shrink_usage(topic, |bytes| bytes - bytes / before.max(1) * dropped.min(before));

    // A notice begins with the blobs that no earlier one has named.
    let last = applied.notice.releases.get(MAX_RELEASES - 1).map(|last| Topic::Blob(board, *last));
    shared.set_more_to_free(board, last.is_some_and(|last| !shared.is_released(&last)));

    let replaced: Vec<Snapshot> = snapshots.0.extract_if(.., |other| applied.replaces(other)).collect();
    // A peer's word alone frees nothing.
    let named = replaced.iter().flat_map(|old| {
        let releases = old.notice.releases.iter().filter(|_| old.is_confirmed);
        releases.chain(Some(&old.notice.blob).filter(|_| !old.signers.is_empty() || old.is_confirmed))
    });
    for freed in named.chain(&applied.notice.releases) {
        let is_needed = *freed == blob || snapshots.0.iter().any(|kept| kept.notice.blob == *freed);
        if !is_needed {
            shared.release_blob(board, *freed);
        }
    }
    shared.seek_endorsements(board, &mut applied);
    let covers = applied.notice.covers.clone();
    snapshots.0.push(applied);
    shared.free_orphans(board, &covers, &snapshots);
    shared.save_snapshots(board, snapshots);
}

impl<S: Store> Shared<S> {
    pub(super) fn awaits_trim(&self, board: BoardId, blob: BlobId) -> bool {
        Table::Trims.get::<(BoardId, BlobId)>(&self.store, &Topic::Blob(board, blob).key()).is_some()
    }

    /// Whether a log may begin at `base`.
    pub(in crate::owner) fn is_under_snapshot(&mut self, topic: Topic, log: LogId, base: Head) -> bool {
        let covered = self.topic(&topic).covered.take().unwrap_or_else(|| match topic {
            Topic::Board(board) => {
                self.snapshots_of(board).standing().flat_map(|one| &one.notice.covers).copied().collect()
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
        self.topic(&topic).logs = logs.into();
    }
}
