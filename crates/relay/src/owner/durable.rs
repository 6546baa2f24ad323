//! Messages that vouch for the disk, held until the disk has caught up.

use std::collections::VecDeque;
use std::time::Duration;

use tessellate_storage::Ticket;
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::{NodeId, Time, encode};

use super::timers::STUCK_SYNC;
use crate::Histogram;
use crate::beats::Haste;
use crate::timers::SLOW_SYNC;

/// Of messages that pile up behind a slow sync. Further ones are lost, as they might be on their way.
const MAX_PILED_BYTES: usize = 32 << 20;

type Held = (NodeId, Lane, PeerMessage, Haste);

#[derive(Default)]
pub struct WhenSynced {
    /// The greatest among the uncommitted.
    pub haste: Option<Haste>,
    uncommitted: Vec<Held>,
    committed: VecDeque<(Ticket, Held)>,
    piled_bytes: usize,
    synced: Ticket,
    /// A commit that is not synced yet, and when it was made.
    timed: Option<(Ticket, Time)>,
    /// Of the last one that was timed.
    was_slow: bool,
    pub time_to_sync: Histogram,
}

impl WhenSynced {
    pub fn push(&mut self, to: NodeId, lane: Lane, message: PeerMessage) {
        self.push_with(to, lane, message, Haste::Hurried);
    }

    pub fn push_with(&mut self, to: NodeId, lane: Lane, message: PeerMessage, haste: Haste) {
        self.ask_for_sync(haste);
        self.uncommitted.push((to, lane, message, haste));
    }

    /// For a message that was made together with these, but vouches for nothing on the disk.
    pub fn pass(&mut self, to: NodeId, lane: Lane, message: PeerMessage, haste: Haste) {
        self.committed.push_front((self.synced, (to, lane, message, haste)));
    }

    pub fn ask_for_sync(&mut self, haste: Haste) {
        self.haste = self.haste.max(Some(haste));
    }

    pub fn handle_committed(&mut self, own: NodeId, ticket: Ticket, now: Time) {
        self.haste = None;
        self.timed = self.timed.or((ticket > self.synced).then_some((ticket, now)));
        if self.is_slow(now) {
            self.uncommitted.retain(|(to, _, message, _)| {
                self.piled_bytes += size_of::<Held>() + encode(message).len();
                // Nobody would repeat what the node's acceptor tells itself.
                self.piled_bytes <= MAX_PILED_BYTES || *to == own && matches!(message, PeerMessage::Epoch(_))
            });
        }
        self.committed.extend(self.uncommitted.drain(..).map(|held| (ticket, held)));
    }

    pub fn handle_synced(&mut self, ticket: Ticket, now: Time) {
        self.synced = self.synced.max(ticket);
        if let Some((_, at)) = self.timed.take_if(|(timed, _)| *timed <= ticket) {
            self.time_to_sync.record(now - at);
            (self.piled_bytes, self.was_slow) = (0, now - at >= SLOW_SYNC);
        }
    }

    pub fn wait(&self, now: Time) -> Duration {
        self.timed.map_or(Duration::ZERO, |(_, at)| now - at)
    }

    pub fn is_slow(&self, now: Time) -> bool {
        self.wait(now) >= SLOW_SYNC
    }

    pub fn has_been_slow(&self, now: Time) -> bool {
        self.was_slow || self.is_slow(now)
    }

    pub fn is_stuck(&self, now: Time) -> bool {
        self.wait(now) >= STUCK_SYNC
    }

    pub fn shrink(&mut self) {
        self.uncommitted.shrink_to(2 * self.uncommitted.len());
        self.committed.shrink_to(2 * self.committed.len());
    }

    pub fn poll(&mut self) -> Option<Held> {
        self.committed.pop_front_if(|(ticket, _)| *ticket <= self.synced).map(|(_, held)| held)
    }

    /// Whether the node's start is on disk, so that a crash cannot make it reuse a log.
    pub fn has_synced(&self) -> bool {
        self.synced > Ticket::default()
    }
}

#[cfg(test)]
mod tests {
    use tessellate_wire::RelayId;

    use super::*;

    #[test]
    fn only_so_much_waits_for_a_disk_that_hangs() {
        let [own, peer, ..] = RelayId::ALL.map(|relay| NodeId { relay, number: 0 });
        let (mut held, most) = (WhenSynced::default(), MAX_PILED_BYTES / size_of::<Held>());
        held.handle_committed(own, Ticket(1), Time(0));
        (0..2 * most).for_each(|_| held.push(peer, Lane::Live, PeerMessage::LateViewer));
        held.handle_committed(own, Ticket(2), Time(0) + SLOW_SYNC);
        held.handle_synced(Ticket(2), Time(0) + SLOW_SYNC);
        assert!((most / 2..=most).contains(&std::iter::from_fn(|| held.poll()).count()));
    }
}
