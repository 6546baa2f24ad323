//! What a device knows of each relay: at first hand, and by the word of the one in use.

use std::ops::Range;
use std::time::Duration;

use tessellate_wire::chooser::{CLEAR_GAIN, Condition, Standing, Strikes};
use tessellate_wire::device::Pong;
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::{RelayId, RelaySet, Rng, Time};

use super::spreading::Neighbours;
use super::timers::{FIRST_PAUSE, FIRST_REVIEW, IF_LATE, IF_STUCK, IF_WRONG, SETTLE_IN, WORD_HOLDS_FOR};
use crate::agenda::{doubled, jittered, up_to};

/// The round trip to each relay, as far as it is known.
pub type Latencies = [Option<Duration>; RELAYS];

#[derive(Default)]
pub(super) struct Relays {
    known: [Known; RELAYS],
    pub preferred: Option<RelayId>,
    /// The far one counts as just nearer than the near one.
    pub detour: Option<Neighbours>,
    /// A relay that stands in for the preferred one, and until when.
    visit: Option<(RelayId, Time)>,
    /// The last to be left, if that was for being stuck.
    left_as_stuck: Option<RelayId>,
    /// Those whose strikes were taken back, because the next relay was stuck too.
    cleared: RelaySet,
    /// When distances may be doubted again, and how often they have been in this place.
    doubts_at: Time,
    doubts: u32,
    pub looks: Looks,
    /// Those that have said that they hear no majority, since the relay in use last heard one.
    pub in_minority: RelaySet,
}

/// How often the use of a board has had the device look for a nearer relay in this place.
#[derive(Default, Clone, Copy)]
pub(super) enum Looks {
    #[default]
    Never,
    Once(Time),
    Twice,
}

#[derive(Default)]
struct Known {
    latency: Option<Duration>,
    /// The least that the latency can be.
    least_latency: Duration,
    is_measured: bool,
    /// The latency is the least of several round trips, or too short to hide a queue.
    is_timed: bool,
    strikes: Strikes,
    /// What the relay in use says is wrong with this one.
    hearsay: Option<Condition>,
    /// Until then the device takes its node for the board in focus to be busy.
    busy_until: Time,
    /// Something suggests that a dial would now succeed.
    is_promising: bool,
    /// Dials in a row that came to nothing, and the wait after the last.
    misses: u32,
    pause: Range<Time>,
    visited_at: Option<Time>,
}

impl Relays {
    pub fn latencies(&self) -> Latencies {
        self.known.each_ref().map(|known| known.latency)
    }

    /// Those whose latency is not known are `None`.
    pub fn nearest_first(&self) -> [Option<RelayId>; RELAYS] {
        let mut order = RelayId::ALL.map(|relay| self.latency(relay).map(|_| relay));
        order.sort_by_key(|relay| relay.and_then(|relay| self.latency(relay)));
        order
    }

    pub fn nearest(&self) -> Option<RelayId> {
        self.nearest_first().into_iter().flatten().next()
    }

    pub fn recall(&mut self, latencies: Latencies) {
        self.known
            .iter_mut()
            .zip(latencies)
            .for_each(|(known, latency)| (known.latency, known.is_timed) = (latency, latency.is_some()));
    }

    pub fn is_timed(&self, relay: RelayId) -> bool {
        self.known[relay.index()].is_timed
    }

    pub fn latency(&self, relay: RelayId) -> Option<Duration> {
        self.known[relay.index()].latency
    }

    pub fn strikes(&self, relay: RelayId) -> &Strikes {
        &self.known[relay.index()].strikes
    }

    pub fn hearsay(&self, relay: RelayId) -> Option<Condition> {
        self.known[relay.index()].hearsay
    }

    pub fn was_busy(&self, relay: RelayId, now: Time) -> bool {
        now < self.known[relay.index()].busy_until
    }

    pub fn set_busy_until(&mut self, relay: RelayId, until: Time) {
        self.known[relay.index()].busy_until = until;
    }

    pub fn has_missed(&self, relay: RelayId) -> bool {
        self.known[relay.index()].misses > 0
    }

    /// When it may be dialled, by a device that can wait this long at most.
    pub fn free_at(&self, relay: RelayId, longest: Duration) -> Time {
        let pause = &self.known[relay.index()].pause;
        pause.end.min(pause.start + longest)
    }

    /// The end of its pause, if that has begun since then.
    pub fn pause_since(&self, relay: RelayId, since: Time) -> Option<Time> {
        let pause = &self.known[relay.index()].pause;
        (pause.start >= since).then_some(pause.end)
    }

    pub fn visited(&self, now: Time) -> Option<RelayId> {
        self.visit.filter(|(_, until)| now < *until).map(|(relay, _)| relay)
    }

    pub fn visit_ends(&self) -> Option<Time> {
        self.visit.map(|(_, until)| until)
    }

    pub fn standing(&self, relay: RelayId, condition: Condition, now: Time) -> Standing {
        let home = self.visited(now).or(self.preferred);
        let is_preferred = condition == Condition::Ready && home == Some(relay);
        let latency = match self.detour.filter(|detour| detour.far == relay) {
            Some(detour) => {
                self.latency(detour.near).map(|near| near.saturating_sub(Duration::from_nanos(1)))
            }
            None => self.latency(relay),
        };
        Standing { condition, is_preferred, latency: latency.unwrap_or(Duration::MAX) }
    }

    /// The standing of a relay that is not in use, and is no worse than `condition` otherwise.
    pub fn as_candidate(&self, relay: RelayId, condition: Condition, now: Time) -> Standing {
        let is_avoided = self.strikes(relay).is_avoided(now) || self.was_busy(relay, now);
        let past = if is_avoided { Condition::Avoided } else { Condition::Ready };
        self.standing(relay, condition.max(past), now)
    }

    /// The best that a dial could show.
    pub fn at_best(&self, relay: RelayId, condition: Condition, now: Time) -> Standing {
        let latency = self.known[relay.index()].least_latency;
        Standing { latency, ..self.as_candidate(relay, condition, now) }
    }

    /// Queues only add to a round trip, so the least is kept. One shows how near a relay is, but not how far unless it
    /// `is_sure`.
    pub fn measure(&mut self, relay: RelayId, round_trip: Duration, is_sure: bool) {
        // What has just shortened this one may be a queue that has gone, and the others were timed in that too.
        if self.latencies().iter().flatten().all(|earlier| round_trip + CLEAR_GAIN < *earlier) {
            self.doubt_latencies();
        }
        let known = &mut self.known[relay.index()];
        let least = known.at_most(round_trip);
        (known.latency, known.least_latency) = (Some(least), known.least_latency.min(least));
        if is_sure || least <= CLEAR_GAIN {
            (known.least_latency, known.is_measured, known.is_timed) = (least, true, true);
        }
    }

    /// Takes in the word of the relay in use. `earlier` is its last.
    pub fn hear(&mut self, own: RelayId, word: &Pong, earlier: Option<Pong>) {
        // A relay without a majority may be the one that is cut off.
        let has_majority = word.reachable.len() >= MAJORITY;
        if has_majority {
            self.in_minority = RelaySet::default();
        }
        let is_news = earlier.is_none_or(|earlier| !has_majority && earlier.reachable != word.reachable);
        self.known[own.index()].hearsay = None;
        for relay in own.others() {
            let fault = |word: &Pong| match word.reachable.contains(relay) {
                true if word.swamped.contains(relay) => Some(Condition::Useless),
                true => {
                    (word.busy.contains(relay) || word.slow.contains(relay)).then_some(Condition::Impaired)
                }
                false => Some(Condition::Silent),
            };
            let known = &mut self.known[relay.index()];
            known.hearsay = fault(word).filter(|_| has_majority);
            known.is_promising |= is_news || earlier.is_some_and(|earlier| fault(word) < fault(&earlier));
        }
        self.bound_latencies(own, word);
    }

    /// No relay is further than the way through the own one, or nearer than its distance from that less the device's.
    pub fn bound_latencies(&mut self, own: RelayId, word: &Pong) {
        let near = self.latency(own).unwrap_or_default();
        for relay in own.others() {
            let known = &mut self.known[relay.index()];
            let far = Duration::from_millis(word.round_trips_ms[relay.index()].into());
            if far.is_zero() {
                continue;
            }
            let most = known.at_most(near + far);
            // From so near, the way through the own relay is about the distance.
            known.is_timed |= near <= 2 * CLEAR_GAIN;
            if !known.is_measured {
                (known.least_latency, known.is_measured) = (far.saturating_sub(near), near <= CLEAR_GAIN);
            }
            // The relays' own round trips meet queues too.
            (known.latency, known.least_latency) = (Some(most), known.least_latency.min(most));
        }
    }

    /// A dial or a session came to nothing.
    pub fn pause(&mut self, relay: RelayId, now: Time, rng: &mut Rng) {
        let known = &mut self.known[relay.index()];
        let is_busy = known.hearsay == Some(Condition::Impaired);
        let wait = if is_busy { WORD_HOLDS_FOR } else { doubled(FIRST_PAUSE, known.misses) };
        known.pause = now + up_to(FIRST_PAUSE / 2, rng)..now + jittered(wait, rng);
        (known.misses, known.is_promising) = (known.misses.saturating_add(1), false);
    }

    /// It has said that it cannot serve. That took a whole handshake, and will not have changed in a moment.
    pub fn note_unfit(&mut self, relay: RelayId) {
        let misses = &mut self.known[relay.index()].misses;
        *misses = (*misses).max(2);
    }

    /// Its last dial came to nothing, and nothing good has been heard of it since.
    pub fn seems_down(&self, relay: RelayId) -> bool {
        self.has_missed(relay) && !self.known[relay.index()].is_promising
    }

    pub fn note_promising(&mut self, relay: RelayId) {
        self.known[relay.index()].is_promising = true;
    }

    pub fn unpause_promising(&mut self) {
        self.known.iter_mut().filter(|known| known.is_promising).for_each(Known::unpause);
    }

    pub fn unpause(&mut self, relay: RelayId) {
        self.known[relay.index()].unpause();
    }

    /// The relay has been left for a fault.
    pub fn strike(&mut self, relay: RelayId, was_wrong: bool, is_loaded: bool, now: Time) {
        let if_stuck = if is_loaded { IF_LATE } else { IF_STUCK };
        // If the next relay is stuck too, the last was not to blame.
        if let Some(earlier) = self.left_as_stuck.filter(|earlier| *earlier != relay && !was_wrong) {
            if !self.strikes(earlier).are_recent(now) || self.cleared.len() + 1 >= RELAYS {
                // That was another trouble, or every relay has had its turn.
                self.cleared = RelaySet::default();
            }
            // But some that clear each other in a circle would keep the device from ever trying the rest.
            if self.cleared.contains(relay) {
                let between =
                    std::mem::take(&mut self.cleared).iter().filter(|it| ![relay, earlier].contains(it));
                // Each gets back its strike, and a second one.
                for struck in between.flat_map(|it| [it, it]).chain([earlier]) {
                    self.known[struck.index()].strikes.add(if_stuck, now);
                }
            } else {
                self.known[earlier.index()].strikes = Strikes::default();
                self.cleared.insert(earlier);
            }
        }
        self.known[relay.index()].strikes.add(if was_wrong { IF_WRONG } else { if_stuck }, now);
        self.left_as_stuck = (!was_wrong).then_some(relay);
    }

    /// Gives the relay another try at once.
    pub fn pardon(&mut self, relay: RelayId, now: Time) {
        let known = &mut self.known[relay.index()];
        known.strikes.stop_avoiding(now);
        known.unpause();
        known.hearsay = None;
    }

    pub fn longest_unvisited(&self, relays: RelaySet) -> Option<RelayId> {
        relays.iter().min_by_key(|relay| self.known[relay.index()].visited_at)
    }

    pub fn visit(&mut self, relay: RelayId, now: Time) {
        self.known[relay.index()].visited_at = Some(now);
        self.visit = Some((relay, now + SETTLE_IN));
        self.pardon(relay, now);
    }

    pub fn prolong_visit(&mut self, now: Time) {
        self.visit.iter_mut().for_each(|(_, until)| *until = now + SETTLE_IN);
    }

    pub fn forget_distances(&mut self) {
        self.doubt_latencies();
        self.known.iter_mut().for_each(|known| (known.latency, known.is_timed) = (None, false));
        (self.doubts_at, self.doubts, self.looks) = Default::default();
    }

    /// It may be a lie.
    pub fn doubt_hearsay(&mut self) {
        self.known.iter_mut().for_each(|known| known.hearsay = None);
    }

    /// A measurement may have met a queue. That is less likely each time, however often the session changes.
    pub fn review_distances(&mut self, now: Time) {
        if self.doubts_at <= now {
            self.doubt_latencies();
            self.doubts = (self.doubts + 1).min(8);
            self.doubts_at = now + FIRST_REVIEW * 2_u32.pow(self.doubts);
        }
    }

    /// Any relay that may be nearer can be dialled again, unless the own one says that it is in trouble.
    pub fn doubt_distances(&mut self, own: RelayId, word: &Pong) {
        self.doubt_latencies();
        self.bound_latencies(own, word);
        self.known.iter_mut().filter(|known| known.hearsay.is_none()).for_each(Known::unpause);
    }

    fn doubt_latencies(&mut self) {
        self.known.iter_mut().for_each(|known| (known.is_measured, known.least_latency) = Default::default());
    }
}

impl Known {
    fn at_most(&self, latency: Duration) -> Duration {
        self.latency.map_or(latency, |was| was.min(latency))
    }

    fn unpause(&mut self) {
        (self.misses, self.pause, self.is_promising) = Default::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The device goes to the nearest relay that it does not avoid. The shorter its stays, the wider its circle.
    #[test]
    fn a_device_that_is_stuck_everywhere_soon_tries_every_relay() {
        for stay_ms in [1_200, 2_000, 2_900, 5_000] {
            let (mut relays, mut now, mut own) = (Relays::default(), Time(0), RelayId::ALL[0]);
            let mut tried = RelaySet::default();
            for _ in 0..16 {
                tried.insert(own);
                now = now + Duration::from_millis(stay_ms);
                let next = own.others().min_by_key(|it| (relays.strikes(*it).is_avoided(now), it.index()));
                relays.strike(std::mem::replace(&mut own, next.unwrap()), false, false, now);
            }
            assert_eq!(tried.len(), RELAYS, "it goes in a circle with stays of {stay_ms} ms");
        }
    }
}
