//! When an owner has its gateways apply the brake to devices that send in bulk.

use std::time::Duration;

use tessellate_wire::Time;

use super::timers::{TOLERATED_QUEUE, VIEWER_HOLD};

#[derive(Default)]
pub struct Backpressure {
    held_until: Time,
    tells_peers_from: Time,
}

impl Backpressure {
    /// A viewer that reads in bulk is falling behind, at this relay or at a peer.
    pub fn hold(&mut self, now: Time) {
        self.held_until = now + VIEWER_HOLD;
    }

    /// The same for a viewer of this owner. Returns whether to tell the peers, whose writers it reads too.
    pub fn handle_late_viewer(&mut self, now: Time) -> bool {
        self.hold(now);
        let is_due = now >= self.tells_peers_from;
        if is_due {
            self.tells_peers_from = now + VIEWER_HOLD / 3;
        }
        is_due
    }

    pub fn is_on(&self, now: Time, longest_queue: Duration) -> bool {
        longest_queue > TOLERATED_QUEUE || now < self.held_until
    }
}
