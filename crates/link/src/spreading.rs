//! Standing by further away, when the nearest neighbour could not serve all that would come, or has no room for them.
//!
//! Devices go by their board, since a team that ends up at two relays waits for the way between those as well. Boards
//! that are edited in this region alone go first: other regions' edits would take the detour twice.

use std::time::Duration;

use tessellate_wire::chooser::CLEAR_GAIN;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::{RelayId, RelaySet, Time};

use super::Link;
use super::timers::SPREAD_FOR;
use crate::ConnectionId;

/// The most that it may add to the round trip.
const LONGEST_DETOUR: Duration = Duration::from_millis(120);
/// One board in so many stays with the nearest neighbour, which also gets all that span regions.
const STAYING: u16 = 3;
/// The ranks from here on are those of boards that are edited in this region alone.
const LOCAL_RANKS: u8 = 128;

#[derive(Default)]
pub(super) struct Spreading {
    until: Time,
    /// The relays at which the live records of the board in focus were submitted.
    origins: RelaySet,
    /// Where room is short, standbys with a higher one leave first.
    pub rank: u8,
    /// The rank from which each relay has no room, and until when that is believed.
    bars: [(u8, Time); RELAYS],
}

impl Spreading {
    /// By how many ranks the device misses a place there.
    pub fn shortfall(&self, relay: RelayId, now: Time) -> u16 {
        let (bar, until) = self.bars[relay.index()];
        if now < until { (u16::from(self.rank) + 1).saturating_sub(bar.into()) } else { 0 }
    }
}

/// The second nearest relay, and the one that takes its place.
#[derive(Clone, Copy)]
pub(super) struct Neighbours {
    pub near: RelayId,
    pub far: RelayId,
}

impl Link {
    /// The relay could not serve all that stand by there.
    pub fn handle_crowded_standby(&mut self, id: ConnectionId, now: Time) {
        if self.standby.as_ref().is_some_and(|standby| standby.id == id) {
            // A crowd hears this at once, so the first time it must not all dial.
            if std::mem::replace(&mut self.spreading.until, now + SPREAD_FOR) <= now {
                self.standby_at = None;
            }
        }
    }

    pub fn handle_no_room(&mut self, id: ConnectionId, from_rank: u8, now: Time) {
        if let Some(standby) = self.standby.as_ref().filter(|standby| standby.id == id) {
            self.spreading.bars[standby.node.relay.index()] = (from_rank, now + SPREAD_FOR);
            // The node asks only a few at a time.
            self.standby_at = Some(now);
        }
    }

    pub fn note_delivery(&mut self, origin: RelayId, now: Time) {
        self.delivered_at = Some(now);
        self.spreading.origins.insert(origin);
    }

    pub(super) fn handle_new_focus(&mut self) {
        self.spreading.origins = RelaySet::default();
        if self.standby.is_some() {
            self.standby_at = None;
        }
    }

    pub(super) fn review_detour(&mut self, now: Time) {
        let order = self.relays.nearest_first();
        let is_near = |relay| order[0] == Some(relay) || self.relays.detour.is_some_and(|it| it.far == relay);
        let is_local = self.has_focus() && self.spreading.origins.iter().all(is_near);
        self.spreading.rank = u8::from(is_local) * LOCAL_RANKS + self.gateways.lot() as u8 % LOCAL_RANKS;
        self.relays.detour = self.detour(order, now);
    }

    /// Whether the standby is where it was asked not to be, or is further away for a board that has been closed.
    pub(super) fn is_standby_misplaced(&self, now: Time) -> bool {
        let Some(at) = self.standby.as_ref().map(|standby| standby.node.relay) else { return false };
        let shortfall = |relay| self.spreading.shortfall(relay, now);
        if shortfall(at) > 0 {
            return self.next_best(now).is_some_and(|best| shortfall(best) < shortfall(at));
        }
        let order = || self.relays.nearest_first();
        let Some([_, near, far, ..]) = (now < self.spreading.until).then(order) else { return false };
        [near, far].contains(&Some(at))
            && self.next_best(now).is_some_and(|best| best != at && [near, far].contains(&Some(best)))
    }

    fn detour(&self, order: [Option<RelayId>; RELAYS], now: Time) -> Option<Neighbours> {
        let [Some(home), Some(near), Some(far), ..] = order else { return None };
        let latency = |relay| self.relays.latency(relay);
        let shares_load = now < self.spreading.until
            && self.spreading.origins.iter().all(|it| it == home || it == far)
            && self.gateways.focus.is_some_and(|shard| !shard.0.is_multiple_of(STAYING))
            && latency(far)? <= latency(near)? + LONGEST_DETOUR;
        let neighbours = shares_load.then_some(far).into_iter().chain(order.into_iter().flatten().skip(1));
        let far = neighbours.min_by_key(|relay| self.spreading.shortfall(*relay, now))?;
        // A device that is about as near to two relays would never leave the far one again.
        (far != near && latency(home)? + CLEAR_GAIN < latency(near)?).then_some(Neighbours { near, far })
    }
}
