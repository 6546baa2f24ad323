//! Going round the deleted groups that are kept for their owners, to erase those whose time is over.

use std::time::Duration;

use tessellate_storage::Store;
use tessellate_wire::{GroupId, Time};

use crate::owner::Owner;

const BETWEEN_ROUNDS: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Lapses {
    /// When the next round begins. It then waits until repair has caught up with that moment.
    due_at: Time,
    next: Option<GroupId>,
}

impl<S: Store> Owner<S> {
    pub(in crate::owner) fn tend_lapses(&mut self) {
        let (now, Lapses { due_at, next }) = (self.shared.cx.now(), &self.lapses);
        let is_due = now >= *due_at && self.follower.has_caught_up_since(*due_at);
        // One wrong clock must not hasten it.
        let Some(unix_s) = self.shared.cx.calendar.agreed_unix_s().filter(|_| is_due) else { return };
        let from = next.map_or([0; 32], |group| group.0);
        self.lapses.next = self.run_epochs(|epochs, host| epochs.end_lapsed(host, &from, unix_s));
        if self.lapses.next.is_none() {
            self.lapses.due_at = now + BETWEEN_ROUNDS;
        }
    }
}
