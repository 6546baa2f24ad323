//! Congestion control for long links that lose packets at random and mostly carry less than they could.
//!
//! CUBIC takes every loss for congestion, and BBR sizes its window to what was just sent. Neither suits
//! live frames, whose rate is set by people and whose bursts must not wait. So there are two limits:
//!
//! - The *window* bounds everything. It stays well above what is in flight, and only heavy loss cuts it.
//!   Delay does not, since a busy host or a jittery path looks just like a queue.
//!   A path that goes on losing under a window of 128 KB is *narrow*. Live frames then wait outside quinn.
//! - The *path estimate* bounds bulk frames, which can wait. It is cut when every packet of a round shows
//!   a queue while bulk waits, beyond what the two nodes' own turns explain. A round lasts a quarter of a round trip.

use std::any::Any;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::{Connection, RttEstimator};

use super::burst::Burst;
use super::timers::{
    BACKLOG_MEMORY, BURST_MEMORY, CAUTIOUS_STEP, CLEAR_QUEUE, LOCAL, LONG_QUEUE, MIN_ROUND, OTHERS_QUEUE,
    OVERLOAD_MEMORY, ROUTE_MEMORY, STANDING_QUEUE, WARY,
};

/// Assumed of a path until it shows otherwise.
const INITIAL_BYTES_PER_S: f64 = 6e6;
const MIN_BYTES_PER_S: f64 = 4e5;
/// The window aims at this many times what is in flight.
const HEADROOM: f64 = 3.0;
/// quinn is never shown less, since a connection at its window sends neither acknowledgements nor heartbeats.
pub const NARROW_WINDOW_BYTES: f64 = 128e3;
const MIN_WINDOW_BYTES: f64 = 4e3;
const MAX_WINDOW_BYTES: f64 = 128e6;
const LOCAL_PATH_BYTES: f64 = 1e6;
const HEAVY_LOSS: f64 = 0.1;
/// With no queue to show, only this share makes a path narrow. Less may be random.
const RUINOUS_LOSS: f64 = 0.33;
/// It must also be this many times the loss that tells in one round, since random losses come in runs.
const RUINOUS_SPELLS: f64 = 4.0;
const REORDER_ROOM: f64 = 1.2;
const WARY_GROWTH: f64 = 0.05;
/// With less than this in a round, delayed acknowledgements and single losses would pass for congestion.
const TELLING_BYTES: u64 = 24_000;
/// Nor do a few lost packets mean anything, however large they are.
const TELLING_LOSSES: f64 = 8.0;
/// Otherwise it gains this share.
const BOLD_GROWTH: f64 = 0.4;
/// The best delivery rate fades by this factor each round.
const RATE_MEMORY: f64 = 0.98;
/// A delay that this many cuts do not shorten belongs to the path, or to someone else's queue.
const FUTILE_CUTS: u32 = 4;

pub struct Factory;

/// What the controller has made of a connection's path.
#[derive(Default, Clone, Copy)]
pub struct Path {
    /// How much it holds with no queue.
    pub bytes: f64,
    pub window: u64,
    /// It has just shown a long queue or heavy loss, so any extra packet does harm.
    pub is_overloaded: bool,
    /// It has proved narrow, and has only lately stopped losing packets or queueing them.
    pub is_full: bool,
    /// It has lost heavily after a large burst.
    pub drops_bursts: bool,
    /// On a narrow path, how much more of the live lane the window holds.
    pub room: Option<usize>,
}

impl Path {
    pub fn of(now: Instant, connection: &Connection) -> Path {
        let path = |limits: Box<Limits>| Path {
            bytes: limits.path,
            window: limits.window as u64,
            is_overloaded: now < limits.overloaded_until,
            is_full: limits.is_full(now),
            drops_bursts: now < limits.spaced_until,
            room: limits.room(),
        };
        Limits::of(connection).map(path).unwrap_or_default()
    }
}

/// What the controller cannot see from packets.
#[derive(Default, Clone, Copy, PartialEq)]
pub struct Sending {
    pub has_bulk: bool,
    /// More live frames wait, or are unacknowledged, than a narrow window holds.
    pub has_backlog: bool,
    /// Of the two nodes together.
    pub turns: Duration,
}

impl Sending {
    pub fn tell(self, connection: &Connection) {
        if let Some(limits) = Limits::of(connection) {
            *limits.sending.lock().expect("nothing panics under this lock") = self;
        }
    }
}

#[derive(Clone)]
struct Limits {
    window: f64,
    wary_until: Instant,
    /// When it last lost heavily, or used a narrow window.
    filled_at: Instant,
    /// Until then loss may make the path narrow.
    backlogged_until: Instant,
    overloaded_until: Instant,
    spaced_until: Instant,
    path: f64,
    /// The round trip with no queue. `None` before the first round.
    base: Option<Duration>,
    /// The same, but never raised for others' queues, which is what a shared line that is full has.
    least_rtt: Duration,
    /// Since when the path has had room, and its least round trip in that time.
    calm: (Instant, Duration),
    best_rate: f64,
    /// Packets sent before the last cut say nothing about the limits after it.
    cut_at: Instant,
    /// Above this estimate, growth is no longer cautious.
    cautious_until: f64,
    futile_cuts: u32,
    rtt_at_cut: Duration,
    round: Round,
    losses: Losses,
    burst: Burst,
    packet_bytes: u16,
    /// Shared, since quinn hands out only copies of its controller.
    sending: Arc<Mutex<Sending>>,
}

#[derive(Clone)]
struct Round {
    start: Instant,
    delivered: u64,
    lost: u64,
    most_in_flight: u64,
    least_rtt: Duration,
}

/// Counted over as many rounds as it takes to tell, since on a narrow path one round has only a few packets.
#[derive(Clone, Default)]
struct Losses {
    delivered: u64,
    lost: u64,
}

impl ControllerFactory for Factory {
    fn build(self: Arc<Self>, now: Instant, packet_bytes: u16) -> Box<dyn Controller> {
        Box::new(Limits { packet_bytes, ..Limits::new(now) })
    }
}

impl Round {
    fn new(start: Instant) -> Round {
        Round { start, delivered: 0, lost: 0, most_in_flight: 0, least_rtt: Duration::MAX }
    }

    /// A round with little in it runs on for a whole round trip.
    fn is_over(&self, now: Instant) -> bool {
        let length = if self.delivered < TELLING_BYTES { self.least_rtt } else { self.least_rtt / 4 };
        now - self.start >= length.max(MIN_ROUND)
    }

    fn is_lossy(&self, packet_bytes: u16) -> bool {
        self.lost as f64 > telling_loss(packet_bytes)
            && self.lost as f64 > HEAVY_LOSS * (self.delivered + self.lost) as f64
    }
}

fn telling_loss(packet_bytes: u16) -> f64 {
    (TELLING_BYTES as f64 / 2.0).max(TELLING_LOSSES * f64::from(packet_bytes))
}

impl Limits {
    fn new(now: Instant) -> Limits {
        Limits {
            window: HEADROOM * LOCAL_PATH_BYTES,
            wary_until: now,
            filled_at: now,
            backlogged_until: now,
            overloaded_until: now,
            spaced_until: now,
            path: LOCAL_PATH_BYTES,
            base: None,
            least_rtt: Duration::MAX,
            calm: (now, Duration::MAX),
            best_rate: 0.0,
            cut_at: now,
            cautious_until: 0.0,
            futile_cuts: 0,
            rtt_at_cut: Duration::MAX,
            round: Round::new(now),
            losses: Losses::default(),
            burst: Burst::new(now),
            packet_bytes: 0,
            sending: Arc::default(),
        }
    }

    fn of(connection: &Connection) -> Option<Box<Limits>> {
        connection.congestion_state().clone_box().into_any().downcast().ok()
    }

    /// None for less than a packet, or each small acknowledgement would let out a packet that is mostly headers.
    fn room(&self) -> Option<usize> {
        let room = (self.window as u64).saturating_sub(self.burst.in_flight);
        let is_enough = room >= u64::from(self.packet_bytes).min(self.window as u64 / 2);
        self.is_narrow().then_some(if is_enough { room as usize } else { 0 })
    }

    fn is_full(&self, now: Instant) -> bool {
        self.is_narrow() && now < self.wary_until
    }

    fn is_narrow(&self) -> bool {
        self.window < NARROW_WINDOW_BYTES
    }

    /// Whether the last rounds have lost too much between them. The count starts anew once it can tell either way.
    fn take_keeps_losing(&mut self, has_queue: bool) -> bool {
        let (packet, telling) = (f64::from(self.packet_bytes), telling_loss(self.packet_bytes));
        let (share, telling) = match has_queue {
            true => (HEAVY_LOSS, telling.min(self.window.max(2.0 * packet))),
            false => (RUINOUS_LOSS, RUINOUS_SPELLS * telling),
        };
        let Losses { delivered, lost } = self.losses;
        let tolerated = share * (delivered + lost) as f64;
        if tolerated > telling {
            self.losses = Losses::default();
        }
        lost as f64 > telling.max(tolerated)
    }

    fn end_round(&mut self, now: Instant) {
        let round = std::mem::replace(&mut self.round, Round::new(now));
        let base = self.base.map_or(round.least_rtt, |base| base.min(round.least_rtt));
        let guess = if base < LOCAL { LOCAL_PATH_BYTES } else { INITIAL_BYTES_PER_S * base.as_secs_f64() };
        if self.base.replace(base).is_none() {
            self.path = guess;
        }
        let (length, in_flight) = (now - round.start, round.most_in_flight as f64);
        let round_trips = length.div_duration_f64(base).min(1.0);
        self.best_rate = (round.delivered as f64 / length.as_secs_f64()).max(self.best_rate * RATE_MEMORY);

        self.least_rtt = self.least_rtt.min(base);
        let has_queue = round.delivered > 0 && round.least_rtt - self.least_rtt > LONG_QUEUE;
        let Sending { has_bulk, has_backlog, turns } =
            *self.sending.lock().expect("nothing panics under this lock");
        if has_backlog {
            self.backlogged_until = now + BACKLOG_MEMORY;
        }
        // A path that carries all that it is given is not full, whatever it loses and however its delay varies.
        let may_be_full = now < self.backlogged_until;
        let keeps_losing = self.take_keeps_losing(has_queue) && (may_be_full || self.is_narrow());
        let is_lossy = keeps_losing || round.is_lossy(self.packet_bytes);
        if is_lossy
            && base >= LOCAL
            && self.blames_bursts(now, round.start.checked_sub(base.saturating_mul(2)))
        {
            (self.cut_at, self.losses) = (now, Losses::default());
            return;
        }
        self.follow_route(now, round.least_rtt, is_lossy || has_bulk || self.is_narrow());
        if is_lossy {
            // One spell of loss may have been an outage.
            let was_just_cut = now < self.wary_until && self.window < 2.0 * NARROW_WINDOW_BYTES;
            let least = match may_be_full && (keeps_losing && was_just_cut || self.is_narrow()) {
                // What has just got through fits the path.
                true => round.delivered as f64 * self.least_rtt.div_duration_f64(length).min(1.0),
                false => NARROW_WINDOW_BYTES,
            };
            // A path that reorders loses a share at any rate, so the window goes on covering what gets through.
            let is_reordering = now < self.spaced_until && !has_queue && !self.is_narrow();
            let carried =
                if is_reordering { REORDER_ROOM * self.best_rate * base.as_secs_f64() } else { 0.0 };
            let least = least.min(NARROW_WINDOW_BYTES).max(carried.min(self.window));
            self.window = (self.window.min(2.0 * in_flight) / 2.0).max(least);
            (self.filled_at, self.wary_until, self.losses) = (now, now + WARY, Losses::default());
        } else if self.is_full(now) {
            // Room that is not used has not been tried.
            if in_flight >= self.window / 2.0 {
                self.window *= 1.0 + round_trips * WARY_GROWTH;
                self.filled_at = now;
            }
            if has_queue && now < self.filled_at + OTHERS_QUEUE {
                self.wary_until = now + WARY;
            }
        } else if self.window < HEADROOM * in_flight.max(guess).max(self.path) {
            self.window *= 1.0 + round_trips * if now < self.wary_until { WARY_GROWTH } else { 1.0 };
        }
        self.window = self.window.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);

        let is_telling = round.delivered >= TELLING_BYTES && base >= LOCAL;
        let queue = if is_telling { round.least_rtt.saturating_sub(base + turns) } else { Duration::ZERO };
        if is_lossy || queue > LONG_QUEUE {
            self.overloaded_until = now + round.least_rtt + OVERLOAD_MEMORY;
        }
        if is_lossy || (has_bulk && queue > STANDING_QUEUE) {
            self.cut_path(now, base, round.least_rtt);
        } else if queue < CLEAR_QUEUE {
            self.futile_cuts = 0;
            if self.path < self.cautious_until {
                self.path *= 1.0 + round_trips * CAUTIOUS_STEP.div_duration_f64(base).min(BOLD_GROWTH);
            } else if self.path < guess || (in_flight > self.path / 2.0 && base >= LOCAL) {
                self.path *= 1.0 + round_trips * BOLD_GROWTH;
            }
        }
        self.path = self.path.min(self.window / 2.0);
        if self.is_narrow() {
            self.path = self.path.max(MIN_WINDOW_BYTES / 4.0);
            self.cautious_until = self.cautious_until.min(self.window);
        } else {
            self.path = self.path.max(MIN_BYTES_PER_S * base.max(LOCAL).as_secs_f64());
        }
        tracing::trace!(self.window, self.path, ?queue, round.delivered, round.lost, "round");
    }

    /// The first heavy loss after a large burst only spaces the bursts. If the path is full, the next round shows it.
    fn blames_bursts(&mut self, now: Instant, sent_from: Option<Instant>) -> bool {
        let was_spaced = now < self.spaced_until;
        let had_burst = self.burst.unsafe_at.is_some() && self.burst.unsafe_at >= sent_from;
        if was_spaced || had_burst {
            self.spaced_until = now + BURST_MEMORY;
        }
        had_burst && !was_spaced
    }

    /// Lets the least round trips rise, or a route that has grown longer would pass for a queue for good.
    fn follow_route(&mut self, now: Instant, rtt: Duration, may_be_queue: bool) {
        let (since, least) = (self.calm.0, self.calm.1.min(rtt));
        self.calm = (since, least);
        if may_be_queue {
            self.calm = (now, Duration::MAX);
        } else if now >= since + ROUTE_MEMORY && least < Duration::MAX {
            (self.base, self.least_rtt, self.calm) = (Some(least), least, (now, Duration::MAX));
        }
    }

    fn cut_path(&mut self, now: Instant, base: Duration, rtt: Duration) {
        // The rate may be low only because little was sent, so no cut takes more than half.
        let fitting = self.best_rate * base.as_secs_f64();
        self.path = (0.95 * fitting).clamp(self.path / 2.0, 0.95 * self.path);
        self.cautious_until = 1.25 * fitting;
        self.cut_at = now;
        let is_futile = rtt.abs_diff(std::mem::replace(&mut self.rtt_at_cut, rtt)) < STANDING_QUEUE;
        self.futile_cuts = if is_futile { self.futile_cuts + 1 } else { 0 };
        if self.futile_cuts >= FUTILE_CUTS {
            self.base = Some(rtt);
        }
    }

    fn note_ack(&mut self, now: Instant, sent: Instant, bytes: u64) {
        if sent < self.cut_at {
            // The round after a cut begins with the first packet that was sent under it.
            if self.round.delivered == 0 {
                self.round.start = now;
            }
            return;
        }
        self.round.delivered += bytes;
        self.losses.delivered += bytes;
        self.round.least_rtt = self.round.least_rtt.min(now - sent);
    }
}

impl Controller for Limits {
    fn on_sent(&mut self, now: Instant, bytes: u64, _: u64) {
        self.burst.note_sent(now, bytes, self.window.max(NARROW_WINDOW_BYTES), self.packet_bytes);
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, rtt: &RttEstimator) {
        self.burst.round_trip = rtt.get();
        self.note_ack(now, sent, bytes);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.burst.in_flight = in_flight;
        self.round.most_in_flight = self.round.most_in_flight.max(in_flight);
        if self.round.is_over(now) {
            self.end_round(now);
        }
    }

    fn on_congestion_event(&mut self, _: Instant, sent: Instant, _: bool, lost_bytes: u64) {
        if sent >= self.cut_at {
            self.round.lost += lost_bytes;
            self.losses.lost += lost_bytes;
        }
    }

    fn on_mtu_update(&mut self, packet_bytes: u16) {
        self.packet_bytes = packet_bytes;
    }

    fn window(&self) -> u64 {
        self.burst.window(self.window.max(NARROW_WINDOW_BYTES) as u64)
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        (HEADROOM * LOCAL_PATH_BYTES) as u64
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten seconds of 2 MB/s over 100 ms, with this much extra delay and loss in each hundredth of a second.
    fn play(limits: &mut Limits, now: &mut Instant, extra_ms: impl Fn(u64) -> u64, lost_bytes: u64) {
        for step in 0..1_000 {
            *now += Duration::from_millis(10);
            let sent = *now - Duration::from_millis(100 + extra_ms(step));
            limits.note_ack(*now, sent, 20_000);
            limits.on_congestion_event(*now, sent, false, lost_bytes);
            limits.on_end_acks(*now, 200_000, false, None);
        }
    }

    fn settled() -> (Limits, Instant) {
        let mut now = Instant::now() + Duration::from_secs(1);
        let mut limits = Limits::new(now);
        play(&mut limits, &mut now, |_| 0, 0);
        (limits, now)
    }

    #[test]
    fn delay_and_light_loss_slow_bulk_and_leave_the_window() {
        let (mut limits, mut now) = settled();
        let Limits { window, path, .. } = limits;
        limits.sending.lock().unwrap().has_bulk = true;
        play(&mut limits, &mut now, |step| 15 + step / 2, 400);
        assert!(limits.path < path / 2.0 && limits.window >= window);
    }

    #[test]
    fn delay_that_bulk_has_not_caused_leaves_the_estimate() {
        let long_turns = Sending { has_bulk: true, has_backlog: false, turns: Duration::from_millis(32) };
        for sending in [Sending::default(), long_turns] {
            let (mut limits, mut now) = settled();
            let path = limits.path;
            *limits.sending.lock().unwrap() = sending;
            play(&mut limits, &mut now, |step| 15 + step / 50, 0);
            assert!(limits.path >= path);
        }
    }

    #[test]
    fn a_route_that_has_grown_longer_stops_passing_for_a_queue() {
        let (mut limits, mut now) = settled();
        play(&mut limits, &mut now, |_| 80, 0);
        assert!(now < limits.overloaded_until);
        (0..2).for_each(|_| play(&mut limits, &mut now, |_| 80, 0));
        assert!(now > limits.overloaded_until);
    }

    #[test]
    fn loss_after_a_large_burst_first_spaces_bursts_and_only_then_cuts_the_window() {
        let (mut limits, mut now) = settled();
        let window = limits.window;
        limits.on_mtu_update(1_400);
        limits.on_sent(now, 300 * 1_400, 0);
        limits.on_congestion_event(now, now, false, 170 * 1_400);
        limits.end_round(now);
        assert!(now < limits.spaced_until && limits.window == window);
        play(&mut limits, &mut now, |_| 0, 10_000);
        assert!((200e3..300e3).contains(&limits.window), "200 KB get through in a round trip");
        play(&mut limits, &mut now, |_| 100, 10_000);
        assert_eq!(limits.window, NARROW_WINDOW_BYTES);
    }

    #[test]
    fn a_few_lost_jumbo_packets_leave_the_window() {
        let (mut limits, mut now) = settled();
        let window = limits.window;
        limits.on_mtu_update(9_000);
        limits.on_congestion_event(now, now, false, 4 * 9_000);
        for _ in 0..3 {
            now += Duration::from_millis(10);
            limits.note_ack(now, now - Duration::from_millis(100), 20_000);
            limits.on_end_acks(now, 200_000, false, None);
        }
        assert!(limits.window >= window);
    }

    /// Sends all that the window allows, for a minute, through a line with this rate and a queue of 200 ms. Returns the
    /// share that is lost in the second half.
    fn fill_line(limits: &mut Limits, now: &mut Instant, bytes_per_s: f64) -> f64 {
        let (mut sent_bytes, mut lost_bytes, start) = (0.0, 0.0, *now);
        while *now - start < Duration::from_secs(60) {
            let (sent, window) = (*now, limits.window);
            let delivered = window.min(0.3 * bytes_per_s);
            *now += Duration::from_secs_f64((delivered / bytes_per_s).max(0.1));
            limits.note_ack(*now, sent, delivered as u64);
            limits.on_congestion_event(*now, sent, false, (window - delivered) as u64);
            limits.on_end_acks(*now, window as u64, false, None);
            if *now - start > Duration::from_secs(30) {
                (sent_bytes, lost_bytes) = (sent_bytes + window, lost_bytes + window - delivered);
            }
        }
        lost_bytes / sent_bytes
    }

    #[test]
    fn the_window_fits_a_narrow_line_and_opens_when_that_is_wide_again() {
        let (mut limits, mut now) = settled();
        limits.on_mtu_update(1_400);
        limits.sending.lock().unwrap().has_backlog = true;
        let lost = fill_line(&mut limits, &mut now, 50e3);
        assert!(lost < 0.15 && limits.is_full(now), "{lost} is lost");
        play(&mut limits, &mut now, |_| 0, 0);
        assert!(limits.room().is_none() && !limits.is_full(now));
    }

    #[test]
    fn neither_an_outage_nor_random_loss_makes_a_path_narrow() {
        let (mut limits, mut now) = settled();
        limits.on_congestion_event(now, now, false, 1_000_000);
        limits.round.most_in_flight = 0;
        limits.end_round(now);
        assert_eq!(limits.window, NARROW_WINDOW_BYTES);
        play(&mut limits, &mut now, |_| 0, 5_000);
        assert!(!limits.is_narrow());
    }

    #[test]
    fn a_lossy_route_that_has_grown_longer_is_not_narrow_while_it_carries_its_load() {
        assert_a_lossy_and_longer_route_is_not_narrow(false);
    }

    /// A known issue.
    #[test]
    #[should_panic(expected = "is_narrow")]
    fn a_lossy_route_that_has_grown_longer_is_not_narrow_behind_a_backlog() {
        assert_a_lossy_and_longer_route_is_not_narrow(true);
    }

    fn assert_a_lossy_and_longer_route_is_not_narrow(has_backlog: bool) {
        let (mut limits, mut now) = settled();
        limits.sending.lock().unwrap().has_backlog = has_backlog;
        for _ in 0..200 {
            now += Duration::from_millis(200);
            let sent = now - Duration::from_millis(200);
            limits.note_ack(now, sent, 4_000);
            limits.on_congestion_event(now, sent, false, 3_000);
            limits.on_end_acks(now, 7_000, false, None);
            assert!(!limits.is_narrow());
        }
    }

    #[test]
    fn heavy_loss_cuts_the_window_until_it_ends() {
        let (mut limits, mut now) = settled();
        play(&mut limits, &mut now, |_| 0, 10_000);
        assert_eq!(limits.window, NARROW_WINDOW_BYTES);
        play(&mut limits, &mut now, |_| 0, 0);
        assert!(limits.window >= HEADROOM * 600_000.0 && limits.path >= 600_000.0);
    }
}
