//! Members' objections to a board's snapshots. Each holds the board's trims for another day, once for each user,
//! and has a writer compute the snapshot again from what is retained.
//!
//! An objection is a record of the board, so it reaches whichever node gets the records that it holds.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_storage::Store;
use tessellate_wire::log::records_under;
use tessellate_wire::objection::{Objection, Retained};
use tessellate_wire::{BoardId, DeviceId, Refusal, Topic, UserId};

use super::snapshot_list::Snapshot;
use crate::epochs::{Access, Caller};
use crate::owner::Owner;
use crate::owner::shared::Shared;

/// A user's latest, until the trims that it holds are erased.
#[derive(Clone, Serialize, Deserialize)]
pub struct Objector {
    pub user: UserId,
    pub round: u64,
    pub record: Bytes,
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
            let objector = Objector { user, round, record: Bytes::copy_from_slice(record) };
            retention.hold(objector, shared.cx.calendar.clock().unix_s);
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
        let open = earlier.iter().filter(|one| !self.is_hidden(caller.device, board, one.notice.blob));
        Some(Box::new(Retained {
            snapshots: open.flat_map(|one| &one.records).collect(),
            objection,
            next_from: (self.next_from(board))
                .filter(|from| self.may_read_from(caller.device, board, *from))
                .map(|from| self.least_start(board, &earlier).map_or(from, |least| least.min(from))),
            has_objected: self.has_objected(board, caller.device, round),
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
        let from = self.next_from(board);
        keep_if_any(&mut |writer| from.is_some_and(|from| self.may_read_from(writer.device, board, from)));
        let history = self.history(board);
        keep_if_any(&mut |writer| !history.signers.contains(&writer.device));
    }

    /// Whether an objection to the newest round is unanswered.
    pub(super) fn is_objected_to(&mut self, board: BoardId) -> bool {
        !self.retention_of(board).objectors.is_empty() && self.history(board).open_objection().is_some()
    }

    /// Whether an objection calls for a new round that one of these writers could begin.
    pub(super) fn can_answer_objection(&mut self, board: BoardId, writers: &[Caller]) -> bool {
        self.history(board).open_objection().is_some()
            && self.next_from(board).is_some_and(|from| {
                writers.iter().any(|writer| self.may_read_from(writer.device, board, from))
            })
    }

    /// A round starts as far back as two writers may read. One that starts from the doubted snapshot mends nothing.
    fn next_from(&mut self, board: BoardId) -> Option<u64> {
        let history = self.history(board);
        let (common, doubted) = (history.second_writer_joined, history.records);
        let starts = self.trimmed_since(common, board);
        let has_start = || self.earlier_snapshots(board).iter().any(|one| one.lies_under(&starts));
        Some(records_under(&starts)).filter(|from| *from < doubted && (*from == 0 || has_start()))
    }

    /// Snapshots that have raced lead to a round's start only together, and each has fewer records than that.
    fn least_start(&mut self, board: BoardId, earlier: &[Snapshot]) -> Option<u64> {
        let common = self.history(board).second_writer_joined;
        let starts = self.trimmed_since(common, board);
        let under = || earlier.iter().filter(|one| one.lies_under(&starts));
        let last = under().filter(|one| under().all(|other| !other.replaces(one)));
        last.map(|one| records_under(&one.notice.covers)).min()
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

    /// A writer could spoil the board anyway, so it may ask for round after round.
    fn has_objected(&mut self, board: BoardId, device: DeviceId, round: u64) -> bool {
        let is_writer = self.access(board.group, device) == Access::Write;
        let history = self.history(board);
        let own = history.objectors.iter().find(|objector| Some(objector.user) == history.user_of(device));
        own.is_some_and(|own| !is_writer || own.round >= round)
    }
}
