//! Noticing that the device has gone somewhere else.
//!
//! A queue can make any round trip longer, and none shorter. So what the device knows of distances only ever falls,
//! and a relay that seems further than before has it ask the likeliest other. Only a round trip that is clearly shorter than
//! ever shows a new place, and has it forget the old one.

use std::time::Duration;

use tessellate_wire::chooser::CLEAR_GAIN;
use tessellate_wire::{RelayId, RelaySet, Time};

use super::Link;
use super::timers::FURTHER_FOR_GOOD;

#[derive(Default)]
pub(super) struct Roaming {
    /// The network may have changed, and the nearest relay has not been as near as ever since.
    pub is_possible: bool,
    /// Since when the relay in use has seemed further than before.
    pub further_since: Option<Time>,
    /// The relay that would be near if that were distance, until it has been timed.
    pub guess: Option<RelayId>,
    guessed: RelaySet,
}

impl Link {
    /// Takes in the least round trip of a connection. One pong shows how near a relay is, but not how far.
    pub(super) fn measure(&mut self, relay: RelayId, least: Duration, is_sure: bool, now: Time) {
        self.roaming.guess.take_if(|guess| *guess == relay && is_sure);
        let is_own = self.relay() == Some(relay);
        let to_beat = self.roaming.further_since.and(self.in_use()).map(|own| own.least_round_trip);
        let own_was = self.roaming.further_since.and(self.relay()).and_then(|own| self.relays.latency(own));
        let has_taken_its_place = !self.is_away() && own_was.is_some_and(|was| least <= was + CLEAR_GAIN / 3);
        match self.relays.latency(relay).or(to_beat).filter(|_| self.roaming.is_possible) {
            // Or another relay is as near as the own one was, whatever the relays' own distances have suggested.
            Some(was) if least + CLEAR_GAIN < was || !is_own && has_taken_its_place => self.start_afresh(),
            Some(was) if was + CLEAR_GAIN < least => {
                let since = (is_own && is_sure).then(|| *self.roaming.further_since.get_or_insert(now));
                if since.is_some_and(|since| now - since >= FURTHER_FOR_GOOD) {
                    self.start_afresh();
                }
            }
            Some(_) if self.relays.nearest() == Some(relay) => self.roaming = Roaming::default(),
            Some(_) if is_own => (self.roaming.further_since, self.roaming.guess) = (None, None),
            // It is as far as ever, so the device has not moved, and only the way to its own relay is slow.
            Some(_) if self.roaming.further_since.is_some() && self.way_to(relay) > CLEAR_GAIN => {
                (self.roaming.guess, self.roaming.guessed) = (None, RelayId::ALL.into_iter().collect());
            }
            _ => {}
        }
        self.relays.measure(relay, least, is_sure);
    }

    /// Whether the session needs more pongs, to show how far its relay is.
    pub(super) fn wants_timing(&self) -> bool {
        self.in_use().filter(|own| own.word.is_some() && !own.has_enough_pongs()).is_some_and(|own| {
            let is_further = |was| was + CLEAR_GAIN < own.least_round_trip;
            !self.relays.is_timed(own.node.relay)
                || self.roaming.is_possible && self.relays.latency(own.node.relay).is_some_and(is_further)
        })
    }

    /// Whether the device knows a relay that is clearly nearer than the one in use.
    pub(super) fn is_away(&self) -> bool {
        let latency = |relay: Option<RelayId>| self.relays.latency(relay?);
        latency(self.relays.nearest())
            .zip(latency(self.relay()))
            .is_some_and(|(home, own)| home + CLEAR_GAIN < own)
    }

    /// Whether the session's last pong met no long queue.
    pub(super) fn is_prompt(&self, slack: Duration) -> bool {
        self.in_use().is_some_and(|own| {
            let further = self.roaming.further_since.and(Some(own.least_round_trip));
            further
                .or(self.relays.latency(own.node.relay))
                .is_some_and(|usual| own.round_trip <= usual + slack)
        })
    }

    /// Had the device gone to another relay's region, its round trip would have grown by the way between the two.
    pub(super) fn guess_place(&mut self, now: Time) {
        if self.roaming.further_since.is_none()
            || self.roaming.guess.is_some()
            || self.is_away()
            || self.settling.is_loaded(now)
        {
            return;
        }
        let Some((own, word)) = self.in_use().zip(self.word()) else { return };
        let near = own.least_round_trip;
        let rise = near.saturating_sub(self.relays.latency(own.node.relay).unwrap_or_default());
        let far = |relay: &RelayId| self.way_to(*relay);
        let may_be_nearer =
            |relay: &RelayId| far(relay) <= 2 * rise && far(relay).saturating_sub(near) + CLEAR_GAIN < near;
        let untried = own.node.relay.others().filter(|relay| !self.roaming.guessed.contains(*relay));
        let guess = untried
            .filter(|relay| word.reachable.contains(*relay) && may_be_nearer(relay))
            .min_by_key(|relay| far(relay).abs_diff(rise));
        guess.into_iter().for_each(|guess| _ = self.roaming.guessed.insert(guess));
        self.roaming.guess = guess;
    }

    /// The round trip from the relay in use, by its word.
    fn way_to(&self, relay: RelayId) -> Duration {
        Duration::from_millis(self.word().map_or(0, |word| word.round_trips_ms[relay.index()].into()))
    }

    fn start_afresh(&mut self) {
        self.roaming = Roaming::default();
        self.relays.forget_distances();
        let Some((own, word)) = self.in_use().zip(self.word()) else { return };
        let (relay, least, is_sure) = (own.node.relay, own.least_round_trip, own.is_timed());
        self.relays.measure(relay, least, is_sure);
        self.relays.bound_latencies(relay, &word);
        if self.wants_timing() {
            self.probe();
        }
    }
}
