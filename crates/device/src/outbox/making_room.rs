//! Getting removals and snapshots past a group's quota.
//!
//! They free space, but a relay cannot tell a removal from an edit, and it waits behind the edits that are refused.

use tessellate_wire::device::Request;
use tessellate_wire::limits::{MAX_RELEASES, SNAPSHOT_STREAM};
use tessellate_wire::{BlobId, BoardId, GroupId, RelayId, Topic};

use super::queue::Queue;
use super::{Cargo, Outbox};
use crate::Store;
use crate::context::Context;
use crate::document::outline;
use crate::membership::Host;

/// What a board's queue knows of the quota, since it last had anything saved.
#[derive(Default)]
pub(super) struct Room {
    /// The relay that last refused, and how many removals and notices waited then.
    offered: Option<(RelayId, usize)>,
    /// Whether an open board has yet to add what it knows.
    awaits_board: bool,
    /// The queue's next row when the board last looked for what need not be sent.
    reviewed_at: u64,
}

impl Outbox {
    /// Returns whether the relay has been told of something new, so that its refusal may no longer hold.
    pub(super) fn handle_over_quota<S: Store>(&mut self, context: &mut Context<S>, topic: Topic) -> bool {
        let (Topic::Board(board) | Topic::Blob(board, _), Some(relay)) = (topic, context.relay()) else {
            return false;
        };
        let frees_space = self.frees_space(board);
        let waiting =
            self.unsaved(Topic::Board(board)).filter_map(removal_in).count() + usize::from(frees_space);
        let edits = Topic::Board(board);
        if !frees_space && self.unsaved(Topic::Board(board)).next().is_none() {
            return false;
        }
        let queue = self.queues.entry(edits).or_insert_with(|| Queue::new(edits));
        let earlier = queue.room.offered.replace((relay, waiting));
        queue.room.awaits_board = true;
        context.agenda.touch(edits);
        if waiting > 0 {
            self.offer_room(context, board, &[]);
        }
        waiting > 0 && earlier != Some((relay, waiting))
    }

    /// Whether relays have refused the backlog, and it has grown since its last review.
    pub fn awaits_review(&self, board: BoardId) -> bool {
        let queue = self.queues.get(&Topic::Board(board));
        queue.is_some_and(|queue| queue.room.awaits_board && queue.room.reviewed_at != queue.next_row)
    }

    /// Since the board last offered room.
    pub fn has_met_quota(&self, board: BoardId) -> bool {
        self.queues.get(&Topic::Board(board)).is_some_and(|queue| queue.room.awaits_board)
    }

    pub fn take_review(&mut self, board: BoardId) -> bool {
        let is_due = self.awaits_review(board);
        if let Some(queue) = self.queues.get_mut(&Topic::Board(board)).filter(|_| is_due) {
            queue.room.reviewed_at = queue.next_row;
        }
        is_due
    }

    /// An open board may be what another's snapshot waits for. `spent` has the blobs that it no longer needs.
    pub fn offer_boards_room<S: Store>(
        &mut self,
        context: &mut Context<S>,
        board: BoardId,
        spent: &[BlobId],
    ) {
        let queue = self.queues.get_mut(&Topic::Board(board));
        if queue.is_some_and(|queue| std::mem::take(&mut queue.room.awaits_board)) {
            self.offer_room(context, board, spent);
        }
    }

    pub fn has_edits_behind_quota(&self, board: BoardId) -> bool {
        self.queues.get(&Topic::Board(board)).is_some_and(|queue| queue.room.offered.is_some())
            && self.unsaved(Topic::Board(board)).next().is_some()
    }

    /// Whether a relay has refused something of the group's for good, as it does at the quota.
    pub fn is_refused_in(&self, group: GroupId) -> bool {
        self.queues.iter().any(|(topic, queue)| topic.group() == Some(group) && !queue.refused_at.is_empty())
    }

    /// Whether a snapshot's chunks wait, or an edit that leaves less for the next one to hold.
    fn frees_space(&self, board: BoardId) -> bool {
        let uploads = self.uploads.keys().filter(|topic| topic.board() == Some(board));
        let mut lasts = uploads.filter_map(|topic| self.queues.get(topic)?.entries.back());
        lasts.any(|entry| matches!(entry.cargo, Cargo::Chunk { stream: SNAPSHOT_STREAM, .. }))
            || self.backlog_frees_space(board)
    }

    fn backlog_frees_space(&self, board: BoardId) -> bool {
        self.unsaved(Topic::Board(board)).any(|cargo| {
            removal_in(cargo).is_some()
                || matches!(cargo, Cargo::Abandon { .. })
                || cargo.edits().is_some_and(|(_, update)| outline::deletes(update))
        })
    }

    fn offer_room<S: Store>(&self, context: &mut Context<S>, board: BoardId, spent: &[BlobId]) {
        context.send(Request::MakeRoom {
            board,
            removed: self.unsaved(Topic::Board(board)).filter_map(removal_in).take(MAX_RELEASES).collect(),
            spent: spent.iter().rev().take(MAX_RELEASES).copied().collect(),
            frees_space: self.frees_space(board),
            edit_bytes: if self.backlog_frees_space(board) { self.backlog_bytes(board) as u64 } else { 0 },
        });
    }

    pub(super) fn unsaved(&self, topic: Topic) -> impl Iterator<Item = &Cargo> {
        let entries = self.queues.get(&topic).into_iter().flat_map(|queue| &queue.entries);
        entries.filter(|entry| !entry.has_receipts).map(|entry| &entry.cargo)
    }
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
