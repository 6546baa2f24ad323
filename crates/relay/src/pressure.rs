//! How long work waits at a node, and how far the node steps back because of that.
//!
//! Nothing here asks why it waits. A slow machine, a stolen processor and too many devices all look the same to a device.

use std::time::Duration;

use tessellate_wire::Time;

use crate::timers::{LATE, PAUSE, SHORT_WAIT, SLOW_WAIT, STARVED_AFTER, STARVED_FOR, WIDEST_SPACING};

/// The wait that is reported halves in about two seconds, so that a node is not ready between two fits.
const EASING_TICKS: u32 = 16;
/// So that a long wait is soon lived down. It also fits a heartbeat.
const MOST_STRAIN: Duration = Duration::from_millis(250);
/// Nodes are compared over about so long. Among equals on noisy machines, two always look prompt at any one moment.
const COMPARED_OVER: Duration = Duration::from_secs(3);
/// Opening a board takes several round trips in any case, so a request may wait this many times as long as an edit.
const REQUESTS_PATIENCE: u32 = 8;
/// Of its devices, what a node sends away in a tick while live work waits [`SLOW_WAIT`]. A longer wait sends more.
const SHARE_FOR_LIVE_WORK: f32 = 1.0 / 16.0;
/// The same while only requests wait. Their queue takes a while to show that enough have gone.
const SHARE_FOR_REQUESTS: f32 = 1.0 / 32.0;

#[derive(Default)]
pub struct Pressure {
    ticked_at: Time,
    turned_at: Time,
    /// The waits of the turns since the last tick, each times the seconds for which it stands.
    summed: Duration,
    last_mean: Duration,
    /// How long work stood in the node's own queues: the least of the turns since the last tick, and in the last one.
    least_queued: Duration,
    last_queued: Duration,
    wait: Duration,
    /// That of requests at the last tick, as it counts.
    requests: Duration,
    strain: Duration,
    /// This node's strain and the others', averaged.
    usual: [Duration; 2],
    sent_away: f32,
    /// Since when it has been slow with no device left to send away.
    helpless_since: Option<Time>,
    starved_since: Option<Time>,
}

impl Pressure {
    pub fn new(now: Time) -> Pressure {
        Pressure { ticked_at: now, turned_at: now, ..Pressure::default() }
    }

    /// What even the promptest turns of a tick have lately had to wait. Batches are spaced by it, which must not follow
    /// every fit. A starved node has no live work, but origins that it has to sign for should still send fewer batches.
    pub fn wait(&self) -> Duration {
        self.wait.max(2 * WIDEST_SPACING * self.is_starved().into())
    }

    /// The wait that devices have met over the last seconds.
    pub fn usual_strain(&self) -> Duration {
        self.usual[0]
    }

    /// New connections are taken by this.
    pub fn strain_at_the_door(&self) -> Duration {
        self.usual[0].max(self.requests)
    }

    /// Of [`tessellate_wire::peer::Health`].
    pub fn room(&self) -> u8 {
        if self.sent_away > 0.0 { 0 } else { u8::MAX - self.strain.as_millis() as u8 }
    }

    /// The share of its devices that the node should do without.
    pub fn sent_away(&self) -> f32 {
        self.sent_away
    }

    /// Its work has kept waiting even without devices.
    pub fn is_starved(&self) -> bool {
        self.starved_since.is_some()
    }

    pub fn was_paused(&self) -> bool {
        self.last_queued > PAUSE
    }

    /// The oldest live work has stood in a queue for `queued`. From its arrival to its answer it waits for `met`.
    pub fn note_turn(&mut self, now: Time, queued: Duration, met: Duration) {
        let span = now - std::mem::replace(&mut self.turned_at, now);
        self.summed += met.min(PAUSE).mul_f64(span.as_secs_f64());
        (self.least_queued, self.last_queued) = (self.least_queued.min(queued), queued);
    }

    /// If it was far later than the others already, it has shown that it cannot even keep its copy live.
    pub fn note_dropped_batch(&mut self, now: Time) {
        self.wait = self.wait.max(LATE);
        if self.usual[0] >= SHORT_WAIT.max(2 * self.usual[1]) {
            (self.sent_away, self.starved_since) = (1.0, self.starved_since.or(Some(now)));
        }
    }

    /// `requests_wait` is that of the first in line for a session or a subscription. `others` is the strain at two relays
    /// that could take this node's work. Unless theirs is far less, moves would only pass the overload on, and add to it.
    pub fn tick(&mut self, now: Time, requests_wait: Duration, others: Option<Duration>) {
        let span = now - std::mem::replace(&mut self.ticked_at, now);
        let mean = std::mem::take(&mut self.summed).div_f64(span.as_secs_f64().max(1e-6));
        // One hiccup, however long, falls into one tick.
        let live = mean.min(std::mem::replace(&mut self.last_mean, mean));
        self.requests = if self.was_paused() { Duration::ZERO } else { requests_wait / REQUESTS_PATIENCE };
        // At a prompt node they are a crowd that will pass, and every device that moved would add to one elsewhere.
        let requests = if live >= SHORT_WAIT { self.requests } else { Duration::ZERO };
        let standing = std::mem::replace(&mut self.least_queued, self.last_queued);
        self.wait = standing.min(PAUSE).max(self.wait - self.wait / EASING_TICKS);
        self.strain = live.max(requests).min(MOST_STRAIN).max(self.strain - 2 * self.strain / EASING_TICKS);

        let weight = span.min(COMPARED_OVER / 3).div_duration_f32(COMPARED_OVER);
        for (usual, strain) in self.usual.iter_mut().zip([live.max(requests), others.unwrap_or(MOST_STRAIN)])
        {
            *usual = usual.mul_f32(1.0 - weight) + strain.min(MOST_STRAIN).mul_f32(weight);
        }
        let [own, theirs] = self.usual;
        let is_outdone = own >= SLOW_WAIT.max(2 * theirs) && others.is_some_and(|others| others < SLOW_WAIT);
        let is_helpless = is_outdone && self.sent_away == 1.0 && live >= SLOW_WAIT && !self.is_starved();
        self.helpless_since = is_helpless.then(|| self.helpless_since.unwrap_or(now));
        self.starved_since = match self.starved_since {
            _ if others.is_none() => None,
            Some(since) => (now - since < STARVED_FOR && self.strain >= SLOW_WAIT / 16).then_some(since),
            None => self.helpless_since.filter(|since| now - *since >= STARVED_AFTER).map(|_| now),
        };
        let more = match live.div_duration_f32(SLOW_WAIT) {
            _ if !is_outdone => 0.0,
            // A few at first, since the wait may be about to end.
            excess @ 1.0.. => (excess * SHARE_FOR_LIVE_WORK).min(self.sent_away + SHARE_FOR_LIVE_WORK),
            _ if requests >= SLOW_WAIT => SHARE_FOR_REQUESTS,
            _ => 0.0,
        };
        let is_slow = self.is_starved() || others.is_some_and(|others| self.strain >= others.max(SHORT_WAIT));
        let share = if is_slow { (self.sent_away + more).min(1.0) } else { 0.0 };
        match (std::mem::replace(&mut self.sent_away, share) > 0.0, share > 0.0) {
            (false, true) => {
                tracing::warn!(wait = ?live, ?requests_wait, "this node is slow; sending devices to other relays")
            }
            (true, false) => tracing::info!("taking devices again"),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tessellate_wire::peer::Health;

    use super::*;
    use crate::timers::TICK;

    /// Plays a tick of one turn for each wait.
    fn after(waits_ms: impl IntoIterator<Item = u64>, requests_ms: u64, others_ms: u64) -> Pressure {
        let mut pressure = Pressure::new(Time(0));
        for (tick, wait_ms) in (1..).zip(waits_ms) {
            let wait = Duration::from_millis(wait_ms);
            pressure.note_turn(Time(0) + TICK * tick, wait, wait);
            pressure.tick(
                Time(0) + TICK * tick,
                Duration::from_millis(requests_ms),
                Some(Duration::from_millis(others_ms)),
            );
        }
        pressure
    }

    #[test]
    fn one_late_tick_changes_nothing_and_a_standing_wait_is_lived_down_slowly() {
        let ticks_unready = |late_ticks| {
            let waits = |ticks| (1..=ticks).map(move |tick| if tick <= late_ticks { 400 } else { 0 });
            (1..100).filter(|ticks| after(waits(*ticks), 0, 0).wait() >= Health::LONG_WAIT).count()
        };
        assert_eq!([1, 3].map(ticks_unready), [0, 12]);
    }

    #[test]
    fn a_stall_of_a_second_now_and_then_sends_nobody_away() {
        let waits = |ticks| (0..ticks).map(|tick| if tick % 25 < 5 { 900 } else { 5 });
        assert!((1..200).all(|ticks| after(waits(ticks), 0, 0).sent_away() == 0.0));
    }

    #[test]
    fn prompt_turns_do_not_hide_the_time_between_them() {
        let mut pressure = Pressure::new(Time(0));
        for tick in [0, 200_000] {
            (1..=50)
                .for_each(|ms| pressure.note_turn(Time(tick + 1000 * ms), Duration::ZERO, Duration::ZERO));
            pressure.note_turn(Time(tick + 200_000), Duration::from_millis(150), Duration::from_millis(150));
            pressure.tick(Time(tick + 200_000), Duration::ZERO, None);
        }
        assert_eq!((u8::MAX - pressure.room(), pressure.wait()), (112, Duration::ZERO));
    }

    #[test]
    fn a_node_sends_away_only_as_many_as_it_must_and_is_starved_if_that_is_not_enough() {
        let enough = after([250; 10].into_iter().chain([70; 50]), 0, 0);
        assert_eq!((enough.sent_away(), enough.room(), enough.is_starved()), (0.1875, 0, false));
        assert_eq!(after([250; 10].into_iter().chain([10; 15]), 0, 0).sent_away(), 0.0);
        assert_eq!([19, 20].map(|ticks| after(vec![400; ticks], 0, 0).is_starved()), [false, true]);
    }

    #[test]
    fn requests_that_wait_send_devices_away_only_from_a_late_node_and_starve_none() {
        assert_eq!(after([5; 100], 1_000, 0).sent_away(), 0.0);
        let pressure = after([60; 100], 1_000, 0);
        assert_eq!((pressure.sent_away(), pressure.is_starved()), (1.0, false));
    }

    #[test]
    fn nobody_steps_back_while_all_are_slow() {
        let pressure = after([400; 100], 5_000, 150);
        assert_eq!((pressure.sent_away(), pressure.is_starved(), pressure.room()), (0.0, false, 5));
    }
}
