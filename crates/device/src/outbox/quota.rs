//! Edits that a group's quota keeps out.
//!
//! A deletion frees space, but a relay cannot tell it from another edit, and it waits behind those that are refused.

use tessellate_wire::device::Freeing;
use tessellate_wire::limits::SNAPSHOT_STREAM;
use tessellate_wire::{BlobId, BoardId, RelayId, Topic};

use super::condensing::bytes_of;
use super::queue::Queue;
use super::{Cargo, Outbox};
use crate::Store;
use crate::context::{Context, Core};
use crate::document::outline;
use crate::membership::Host;

/// What a board's queue knows of the quota, since it last had anything saved.
#[derive(Default)]
pub(super) struct Room {
    /// The relay that last refused, and what the backlog was then said to free.
    refused: Option<(RelayId, Option<Freeing>)>,
    /// Whether an open board has yet to hear of that.
    awaits_board: bool,
    /// The queue's next row when the board last looked for what need not be sent.
    reviewed_at: u64,
    /// Whether it has done so for a deletion that came after a refusal.
    has_reviewed_deletion: bool,
}

impl Room {
    pub fn is_refused_by(&self, relay: Option<RelayId>) -> bool {
        self.refused.is_some_and(|(refuser, _)| Some(refuser) == relay)
    }
}

impl Queue {
    /// What a new pass tells the relay.
    pub fn freeing_if_refused<S: Store>(&self, context: &Context<S>) -> Option<Freeing> {
        // Only a board's own queue remembers why it was refused.
        let may_be_refused =
            self.room.refused.is_some() || matches!(self.topic, Topic::Blob(..)) && self.failures > 0;
        may_be_refused.then(|| self.freeing(context))?
    }

    fn freeing<S: Store>(&self, context: &Context<S>) -> Option<Freeing> {
        let backlog = || self.entries.iter().filter(|entry| !entry.has_receipts).map(|entry| &entry.cargo);
        let is_shared = self.topic.board().is_some_and(|board| context.is_sharing(board));
        if is_shared && backlog().any(|cargo| matches!(cargo, Cargo::Chunk { stream: SNAPSHOT_STREAM, .. })) {
            // It holds for the whole pass. Relays tell a snapshot's size from its chunks.
            return Some(Freeing { backlog_bytes: u64::MAX, is_urgent: true });
        }
        let removes_attachment = backlog().any(|cargo| removal_in(cargo).is_some());
        (removes_attachment || backlog().any(deletes)).then(|| Freeing {
            backlog_bytes: backlog().map(bytes_of).sum::<usize>() as u64,
            is_urgent: removes_attachment || is_shared,
        })
    }
}

impl Outbox {
    /// Returns whether the relay is about to hear something new, so that its refusal may no longer hold.
    pub(super) fn handle_over_quota<S: Store>(&mut self, core: &mut Core<S>, topic: Topic) -> bool {
        let (Some(board), Some(relay)) = (topic.board(), core.context.relay()) else { return false };
        let edits = Topic::Board(board);
        if self.unsaved(edits).filter_map(carrier_of).any(|blob| topic == Topic::Blob(board, blob)) {
            // Only as fragments does it get the room that edits have.
            self.send_backlog_anew(core, board);
            return true;
        }
        if !(topic == edits && self.unsaved(edits).next().is_some() || self.is_snapshot(topic)) {
            return false;
        }
        let queue = self.queues.entry(edits).or_insert_with(|| Queue::new(edits));
        let frees = queue.freeing(&core.context).map(|frees| Freeing { backlog_bytes: 0, ..frees });
        let earlier = queue.room.refused.replace((relay, frees));
        queue.room.awaits_board = true;
        core.context.agenda.touch(edits);
        topic == edits && frees.is_some() && earlier != Some((relay, frees))
    }

    /// Whether relays have refused the backlog, and it has grown since its last review.
    pub fn awaits_review(&self, board: BoardId) -> bool {
        let queue = self.queues.get(&Topic::Board(board));
        queue.is_some_and(|queue| queue.room.awaits_board && queue.room.reviewed_at != queue.next_row)
    }

    /// Whether relays have refused the board's edits or snapshot since the last call.
    pub fn take_quota_refusal(&mut self, board: BoardId) -> bool {
        self.queues.get_mut(&Topic::Board(board)).is_some_and(|it| std::mem::take(&mut it.room.awaits_board))
    }

    pub fn take_review(&mut self, board: BoardId) -> bool {
        let is_refused = self.awaits_review(board);
        let Some(Queue { room, entries, next_row, .. }) = self.queues.get_mut(&Topic::Board(board)) else {
            return false;
        };
        // A deletion gets the backlog more room, which must not go to what it has deleted.
        let is_first_deletion = room.refused.is_some()
            && !room.has_reviewed_deletion
            && room.reviewed_at != *next_row
            && entries.back().is_some_and(|entry| deletes(&entry.cargo));
        room.has_reviewed_deletion |= is_first_deletion;
        if is_refused || is_first_deletion {
            room.reviewed_at = *next_row;
        }
        is_refused || is_first_deletion
    }

    pub fn has_edits_behind_quota(&self, board: BoardId) -> bool {
        self.queues.get(&Topic::Board(board)).is_some_and(|queue| queue.room.refused.is_some())
            && self.unsaved(Topic::Board(board)).next().is_some()
    }

    /// Whether a relay has refused a snapshot of the board for good.
    pub fn is_snapshot_refused(&self, board: BoardId) -> bool {
        let is_refused = |topic: &Topic| self.queues.get(topic).is_some_and(|it| !it.refused_at.is_empty());
        self.topics_of(board).filter(is_refused).any(|topic| self.is_snapshot(topic))
    }

    fn is_snapshot(&self, topic: Topic) -> bool {
        let last = self.queues.get(&topic).and_then(|queue| queue.entries.back());
        last.is_some_and(|entry| matches!(entry.cargo, Cargo::Chunk { stream: SNAPSHOT_STREAM, .. }))
    }

    pub(super) fn unsaved(&self, topic: Topic) -> impl Iterator<Item = &Cargo> {
        let entries = self.queues.get(&topic).into_iter().flat_map(|queue| &queue.entries);
        entries.filter(|entry| !entry.has_receipts).map(|entry| &entry.cargo)
    }
}

fn deletes(cargo: &Cargo) -> bool {
    // An empty one is what condensing has left of a deletion.
    cargo.edits().is_some_and(|(_, update)| update.is_empty() || outline::deletes(update))
}

/// The blob of a large edit from release 0.5 or earlier.
pub(super) fn carrier_of(cargo: &Cargo) -> Option<BlobId> {
    match cargo {
        Cargo::Edits { update, blob, .. } if !update.is_empty() => *blob,
        _ => None,
    }
}

pub(super) fn removal_in(cargo: &Cargo) -> Option<BlobId> {
    match cargo {
        Cargo::Edits { update, blob, .. } if update.is_empty() => *blob,
        _ => None,
    }
}
