//! Members' objections to a board's snapshots. Each holds the board's trims for another day, once for each user,
//! and has a writer compute the snapshot again from what is retained.
//!
//! An objection is a record of the board, so it reaches whichever node gets the records that it holds.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_storage::Store;
use tessellate_wire::log::{Heads, records_under};
use tessellate_wire::objection::{Objection, Retained};
use tessellate_wire::{BoardId, DeviceId, Refusal, Topic, UserId};

use super::history::History;
use super::snapshot_list::Snapshot;
use crate::epochs::{Access, Caller};
use crate::owner::Owner;
use crate::owner::shared::Shared;
use crate::owner::timers::NEXT_ROUND_AFTER;

/// A user's latest, until the trims that it holds are erased.
#[derive(Clone, Serialize, Deserialize)]
pub struct Objector {
    pub user: UserId,
    pub round: u64,
    pub record: Bytes,
    /// How many earlier rounds it has objected to as a viewer.
    pub repeats: u32,
    /// No writer is asked for an answer before this date.
    pub answer_from_s: u64,
}

/// Where a new round may start.
struct Start {
    heads: Heads,
    records: u64,
    /// Only one writing user may read from there.
    has_one_writer: bool,
}

impl Start {
    /// Snapshots that have raced lead to it only together, and each has fewer records than it.
    fn least_records(&self, earlier: &[Snapshot]) -> u64 {
        let under = || earlier.iter().filter(|one| one.lies_under(&self.heads));
        let last = under().filter(|one| under().all(|other| !other.replaces(one)));
        last.map(|one| records_under(&one.notice.covers)).fold(self.records, u64::min)
    }
}

impl<S: Store> Owner<S> {
    /// Anything else would let a viewer fill the board's logs.
    pub(in crate::owner) fn check_objection(
        &mut self,
        caller: Caller,
        board: BoardId,
        record: &[u8],
    ) -> Result<(), Refusal> {
        self.shared.heavy_reads.check(board.group.0)?;
        // It is noted only once it can be dated.
        self.shared.erasable_until_s().ok_or(Refusal::Later { retry_ms: 1_000 })?;
        let (_, Objection { round }) =
            Objection::in_record(board, record).ok_or(Refusal::Malformed("this is no objection".into()))?;
        match self.shared.has_objected(board, caller.device, round) {
            true => Err(Refusal::Quota("a user's objections".into())),
            false => Ok(()),
        }
    }

    pub(super) fn note_objection(&mut self, board: BoardId, record: &[u8]) {
        let shared = &mut self.shared;
        if shared.history(board).objectors.iter().any(|known| known.record == record) {
            return;
        }
        let Some((device, Objection { round })) = Objection::in_record(board, record) else { return };
        if shared.access(board.group, device) < Access::Read {
            return;
        }
        let Some(user) = shared
            .history(board)
            .user_of(device)
            .or_else(|| shared.with_epochs(|epochs, host| epochs.roster(host, board.group))?.user_of(device))
        else {
            return;
        };
        if !shared.has_objected(board, device, round) {
            tracing::warn!(?board, ?user, "a member objects to a snapshot");
            let mut retention = shared.retention_of(board);
            let (record, now_s) = (Bytes::copy_from_slice(record), shared.cx.calendar.clock().unix_s);
            // A writer could spoil the board anyway, so it may ask for round after round without a pause.
            let is_viewer = shared.access(board.group, device) < Access::Write;
            let earlier = retention.objectors.iter().find(|earlier| earlier.user == user && is_viewer);
            let repeats = earlier.map_or(0, |earlier| earlier.repeats.saturating_add(1));
            let left_s = retention.left_s(now_s, shared.cx.limits.keep_trimmed_s);
            let pause_s = (NEXT_ROUND_AFTER.as_secs() * ((1 << repeats.min(16)) - 1)).min(left_s / 2);
            retention.hold(Objector { user, round, record, repeats, answer_from_s: now_s + pause_s }, now_s);
            shared.save_retention(board, retention);
            self.snapshot_questions.handle_objection(shared, board);
        }
    }
}

impl<S: Store> Shared<S> {
    pub(in crate::owner) fn retained_for(&mut self, caller: Caller, topic: Topic) -> Option<Box<Retained>> {
        let Topic::Board(board) = topic else { return None };
        let history = self.history(board);
        let (round, objection) = (history.round, history.open_objection().cloned());
        history.objectors.first()?;
        let earlier = self.earlier_snapshots(board);
        let starts = self.next_starts(board);
        let start = starts.iter().find(|start| self.may_read_from(caller.device, board, start.records));
        let open = earlier.iter().filter(|one| !self.is_hidden(caller.device, board, one.notice.blob));
        Some(Box::new(Retained {
            snapshots: open.flat_map(|one| &one.records).collect(),
            objection,
            next_from: start.map(|start| start.least_records(&earlier)),
            has_objected: self.has_objected(board, caller.device, round),
            has_doubted: self.has_objected(board, caller.device, 0)
                && self.access(board.group, caller.device) < Access::Write,
            has_one_early_writer: starts.iter().any(|start| start.has_one_writer),
        }))
    }

    /// Narrows down the writers that could be asked for a snapshot, or to confirm this one. A new round takes one
    /// that may read from its start, and rather none that has stood behind the last.
    pub(super) fn prefer_for_new_round(
        &mut self,
        board: BoardId,
        unconfirmed: Option<&Snapshot>,
        writers: &mut Vec<Caller>,
    ) {
        let history = self.history(board);
        let is_due = history.open_objection().is_some()
            && unconfirmed.is_none_or(|snapshot| snapshot.notice.round().number > history.round);
        if !is_due {
            return;
        }
        let mut keep_if_any = |is_better: &mut dyn FnMut(&Caller) -> bool| {
            let better: Vec<Caller> = writers.iter().copied().filter(is_better).collect();
            if !better.is_empty() {
                *writers = better;
            }
        };
        for start in self.next_starts(board) {
            keep_if_any(&mut |writer| self.may_read_from(writer.device, board, start.records));
        }
        let history = self.history(board);
        keep_if_any(&mut |writer| !history.signers.contains(&writer.device));
    }

    /// Whether an objection to the newest round is unanswered.
    pub(super) fn is_objected_to(&mut self, board: BoardId) -> bool {
        !self.retention_of(board).objectors.is_empty() && self.history(board).open_objection().is_some()
    }

    /// Whether an objection calls for a new round that one of these writers could begin.
    pub(super) fn can_answer_objection(&mut self, board: BoardId, writers: &[Caller]) -> bool {
        let due = self.starts_with_waits(board).into_iter().filter(|(_, wait)| wait.is_zero());
        due.map(|(start, _)| start.records)
            .max()
            .is_some_and(|from| writers.iter().any(|writer| self.may_read_from(writer.device, board, from)))
    }

    /// How long it is until more writers may be asked to answer an objection.
    pub(super) fn pause_before_answer(&mut self, board: BoardId) -> Option<Duration> {
        self.starts_with_waits(board).into_iter().map(|(_, wait)| wait).find(|wait| !wait.is_zero())
    }

    /// A round from a later start may mend nothing, so the writer that can go further back is given some time.
    fn starts_with_waits(&mut self, board: BoardId) -> Vec<(Start, Duration)> {
        let (now_s, history) = (self.cx.calendar.clock().unix_s, self.history(board));
        let open = history.objectors.iter().filter(|objector| objector.round == history.round);
        let Some(from_s) = open.map(|objector| objector.answer_from_s).min() else { return Vec::new() };
        let waits = (0..).map(|nth| (from_s + nth * NEXT_ROUND_AFTER.as_secs()).saturating_sub(now_s));
        self.next_starts(board).into_iter().zip(waits.map(Duration::from_secs)).collect()
    }

    /// Earliest first. A round starts as far back as two writers may read, or as one writer and an objector may.
    /// One that starts from the doubted snapshot mends nothing.
    fn next_starts(&mut self, board: BoardId) -> Vec<Start> {
        let &History { early_writer_joined, second_writer_joined, records: mut later, .. } =
            self.history(board);
        let mut starts = Vec::new();
        for joined in [second_writer_joined, early_writer_joined] {
            let heads = self.trimmed_since(joined, board);
            let records = records_under(&heads);
            let has_base = || {
                // Writers take the next in place of one that was left behind and freed.
                let mut freed = self.retention_of(board).trims.into_iter().flat_map(|trim| trim.earlier);
                self.earlier_snapshots(board).iter().any(|one| one.lies_under(&heads))
                    || freed.any(|one| {
                        one.is_confirmed
                            && one.lies_under(&heads)
                            && self.is_released(&Topic::Blob(board, one.notice.blob))
                    })
            };
            if records < later && (records == 0 || has_base()) {
                starts.insert(0, Start { heads, records, has_one_writer: joined < second_writer_joined });
                later = records;
            }
        }
        starts
    }

    fn may_read_from(&mut self, device: DeviceId, board: BoardId, from: u64) -> bool {
        records_under(&self.trimmed_for(device, Topic::Board(board))) <= from
    }

    /// The replaced ones whose blobs are here.
    fn earlier_snapshots(&self, board: BoardId) -> Vec<Snapshot> {
        let (trims, listed) = (self.retention_of(board).trims, self.snapshots_of(board));
        let is_replaced: Vec<bool> =
            listed.0.iter().map(|one| one.is_confirmed && listed.is_replaced(one)).collect();
        let replaced =
            listed.0.into_iter().zip(is_replaced).filter_map(|(one, is_replaced)| is_replaced.then_some(one));
        let mut earlier: Vec<Snapshot> = trims.into_iter().flat_map(|trim| trim.earlier).collect();
        earlier.iter_mut().for_each(|one| one.retired = self.retired_by(board, &one.notice));
        earlier.extend(replaced);
        earlier.retain(|one| !self.store.logs(&Topic::Blob(board, one.notice.blob)).is_empty());
        earlier
    }

    /// To this round or a later one.
    fn has_objected(&mut self, board: BoardId, device: DeviceId, round: u64) -> bool {
        let history = self.history(board);
        let own = history.objectors.iter().find(|objector| Some(objector.user) == history.user_of(device));
        own.is_some_and(|own| own.round >= round)
    }
}
