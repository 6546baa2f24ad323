//! Sharing a relay's devices between its two nearest neighbours, when the nearest says that it could not serve them all.
//!
//! Devices go by their board, since a team that ends up at two relays waits for the way between those as well. Only
//! boards that are edited in this region alone go further: other regions' edits would take the detour twice.

use std::time::Duration;

use tessellate_wire::chooser::CLEAR_GAIN;
use tessellate_wire::{RelayId, RelaySet, Time};

use super::Link;
use super::timers::SPREAD_FOR;
use crate::ConnectionId;

/// The most that it may add to the round trip.
const LONGEST_DETOUR: Duration = Duration::from_millis(120);
/// One board in so many stays with the nearest neighbour, which also gets all that span regions.
const STAYING: u16 = 3;

#[derive(Default)]
pub(super) struct Spreading {
    until: Time,
    /// The relays at which the live records of the board in focus were submitted.
    origins: RelaySet,
}

/// The second and third nearest relays.
#[derive(Clone, Copy)]
pub(super) struct Neighbours {
    pub near: RelayId,
    pub far: RelayId,
}

impl Link {
    /// The relay could not serve all that stand by there.
    pub fn handle_crowded_standby(&mut self, id: ConnectionId, now: Time) {
        if self.standby.as_ref().is_some_and(|standby| standby.id == id) {
            (self.spreading.until, self.standby_at) = (now + SPREAD_FOR, None);
        }
    }

    pub fn note_delivery(&mut self, origin: RelayId, now: Time) {
        self.delivered_at = Some(now);
        self.spreading.origins.insert(origin);
    }

    pub(super) fn handle_new_focus(&mut self, now: Time) {
        self.spreading.origins = RelaySet::default();
        if now < self.spreading.until && self.standby.is_some() {
            self.standby_at = None;
        }
    }

    pub(super) fn review_detour(&mut self, now: Time) {
        self.relays.detour = self.neighbours(now).and_then(|(home, neighbours)| {
            let is_local = self.spreading.origins.iter().all(|it| it == home || it == neighbours.far);
            (is_local && !self.gateways.focus?.0.is_multiple_of(STAYING)).then_some(neighbours)
        });
    }

    /// Whether the standby is at the one neighbour, and belongs at the other.
    pub(super) fn is_standby_misplaced(&self, now: Time) -> bool {
        self.neighbours(now).zip(self.standby.as_ref()).is_some_and(
            |((_, Neighbours { near, far }), standby)| {
                let (right, wrong) = if self.relays.detour.is_some() { (far, near) } else { (near, far) };
                standby.node.relay == wrong && self.next_best(now) == Some(right)
            },
        )
    }

    /// With the nearest relay, while devices are to spread.
    fn neighbours(&self, now: Time) -> Option<(RelayId, Neighbours)> {
        let [home, near, far, ..] = (now < self.spreading.until).then(|| self.relays.nearest_first())?;
        let latency = |relay: Option<RelayId>| self.relays.latency(relay?);
        // A device that is about as near to two relays would never leave the far one again.
        let has_home = latency(home)? + CLEAR_GAIN < latency(near)?;
        (has_home && latency(far)? <= latency(near)? + LONGEST_DETOUR)
            .then_some((home?, Neighbours { near: near?, far: far? }))
    }
}
