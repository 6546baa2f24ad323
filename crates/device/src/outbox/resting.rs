//! Sealing no saved edit anew once a user has joined, until a sync has shown that a majority lacks it.
//!
//! The new record would lie beyond the snapshot that has merged the first, so the newcomer would be sent content that
//! may be deleted by now. Meanwhile the queue *rests*, since its later edits may build on that one.

use tessellate_wire::{BoardId, Time, Topic};

use super::Outbox;
use super::entry::Entry;
use super::queue::Queue;
use super::timers::LONGEST_REST;
use crate::context::{Context, Core};
use crate::{Edits, Store};

/// Of one queue.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Rest {
    #[default]
    None,
    Until {
        end: Time,
        /// A sync has begun for it.
        is_syncing: bool,
    },
    /// What it still holds may be sealed in this epoch.
    Over(u64),
}

impl Queue {
    /// Call it before the queue sends in this epoch.
    pub fn must_rest<S: Store>(&mut self, core: &mut Core<S>, epoch: u64) -> bool {
        let Topic::Board(board) = self.topic else { return false };
        if let Rest::Until { end, .. } = self.rest {
            let is_in_vain =
                !core.context.link.has_storing_majority() || core.context.is_overdue(self.topic, end);
            self.rest = if is_in_vain { Rest::Over(epoch) } else { self.rest };
        } else if self.rest != Rest::Over(epoch)
            && self.starts_pass()
            && core.context.link.has_storing_majority()
        {
            let saved = self.entries.range(..self.saved).filter(|it| it.proof.is_some() && !it.is_settled());
            let sealed_in = saved.map(|entry| entry.saved_in).min().filter(|sealed_in| *sealed_in < epoch);
            if sealed_in.is_some() && core.membership.last_joined(&mut core.context, board.group) > sealed_in
            {
                self.rest = Rest::Until { end: core.context.now() + LONGEST_REST, is_syncing: false };
                core.context.agenda.touch(self.topic);
            }
        }
        matches!(self.rest, Rest::Until { .. })
    }
}

impl Outbox {
    /// If so, the board must be open.
    pub fn is_resting(&self, board: BoardId) -> bool {
        let queue = self.queues.get(&Topic::Board(board));
        queue.is_some_and(|queue| queue.has_unsent() && matches!(queue.rest, Rest::Until { .. }))
    }

    /// Returns whether the queue rests for a sync that has yet to begin. The caller begins it.
    pub fn take_sync_for_rest(&mut self, board: BoardId) -> bool {
        match self.queues.get_mut(&Topic::Board(board)).map(|queue| &mut queue.rest) {
            Some(Rest::Until { is_syncing, .. }) => !std::mem::replace(is_syncing, true),
            _ => false,
        }
    }

    /// Call it when that sync has ended. `is_held` says which edits a majority holds.
    pub fn end_rest<S: Store>(
        &mut self,
        context: &mut Context<S>,
        board: BoardId,
        epoch: u64,
        is_held: impl Fn(Edits) -> bool,
    ) {
        let Some(queue) = self.queues.get_mut(&Topic::Board(board)) else { return };
        // Only from the front, so that what a crash leaves of a stream has no holes.
        let saved = queue.entries.range(..queue.saved);
        let held = saved.take_while(|entry| entry.is_settled() || entry.numbers().is_none_or(&is_held));
        let until = held.last().map_or(0, |entry| entry.rows.end);
        let is_doomed = |entry: &Entry| entry.numbers().is_some() && entry.rows.start < until;
        queue.remove(context, &mut self.awaited, is_doomed);
        queue.rest = Rest::Over(epoch);
        context.agenda.touch(queue.topic);
    }
}
