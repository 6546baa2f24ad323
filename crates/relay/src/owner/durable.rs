//! Messages that vouch for the disk, held until the disk has caught up.

use std::collections::VecDeque;
use std::time::Duration;

use tessellate_storage::Ticket;
use tessellate_wire::peer::{Lane, PeerMessage};
use tessellate_wire::{NodeId, Time};

use super::timers::STUCK_SYNC;
use crate::Histogram;
use crate::beats::Haste;
use crate::timers::SLOW_SYNC;

type Held = (NodeId, Lane, PeerMessage, Haste);

#[derive(Default)]
pub struct WhenSynced {
    /// The greatest among the uncommitted.
    pub haste: Option<Haste>,
    uncommitted: Vec<Held>,
    committed: VecDeque<(Ticket, Held)>,
    synced: Ticket,
    /// A commit that is not synced yet, and when it was made.
    timed: Option<(Ticket, Time)>,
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

    pub fn handle_committed(&mut self, ticket: Ticket, now: Time) {
        self.haste = None;
        self.timed = self.timed.or((ticket > self.synced).then_some((ticket, now)));
        self.committed.extend(self.uncommitted.drain(..).map(|held| (ticket, held)));
    }

    pub fn handle_synced(&mut self, ticket: Ticket, now: Time) {
        self.synced = self.synced.max(ticket);
        if let Some((_, at)) = self.timed.take_if(|(timed, _)| *timed <= ticket) {
            self.time_to_sync.record(now - at);
        }
    }

    pub fn wait(&self, now: Time) -> Duration {
        self.timed.map_or(Duration::ZERO, |(_, at)| now - at)
    }

    pub fn is_slow(&self, now: Time) -> bool {
        self.wait(now) >= SLOW_SYNC
    }

    pub fn is_stuck(&self, now: Time) -> bool {
        self.wait(now) >= STUCK_SYNC
    }

    pub fn poll(&mut self) -> Option<Held> {
        self.committed.pop_front_if(|(ticket, _)| *ticket <= self.synced).map(|(_, held)| held)
    }

    /// Whether the node's start is on disk, so that a crash cannot make it reuse a log.
    pub fn has_synced(&self) -> bool {
        self.synced > Ticket::default()
    }
}
