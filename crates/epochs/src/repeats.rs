//! Sending a peer the same thing again only once the last copy can have been answered.
//!
//! Between late nodes it is still in a queue. Every change that they hold up would otherwise add to their work, for as
//! long as it lasts.

use std::time::Duration;

use tessellate_wire::ids::RELAYS;
use tessellate_wire::{NodeId, RelayId, Time};

use super::Host;

/// When each peer was last sent it.
#[derive(Default)]
pub struct Repeats([Option<Time>; RELAYS]);

impl Repeats {
    pub fn sent_to_all(now: Time) -> Repeats {
        Repeats([Some(now); RELAYS])
    }

    /// Returns whether to send it now. If so, that is noted.
    pub fn take(&mut self, peer: RelayId, now: Time, spacing: Duration) -> bool {
        let last = &mut self.0[peer.index()];
        let is_due = last.is_none_or(|at| now >= at + spacing);
        if is_due {
            *last = Some(now);
        }
        is_due
    }

    pub fn note_answer(&mut self, peer: RelayId) {
        self.0[peer.index()] = None;
    }
}

/// How much longer than usual the peer's answer takes.
pub fn queueing(host: &impl Host, peer: NodeId) -> Duration {
    host.own_lag() + host.lag(peer)
}
