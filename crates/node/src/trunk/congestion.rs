//! Congestion control for long links that lose packets at random and mostly carry less than they could.
//!
//! CUBIC takes every loss for congestion, and cannot carry one trunk's edits at 0.1%. BBR sizes its
//! window to what was just sent, so bursts wait. This keeps a roomy window, and shrinks it only when
//! a whole round trip shows a standing queue or heavy loss.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};

const INITIAL_WINDOW_BYTES: f64 = 2e6;
const MAX_WINDOW_BYTES: f64 = 64e6;
const MIN_WINDOW_BYTES: f64 = 32e3;
/// Below this round trip, delay comes from the peer's turns and not from a queue.
const LOCAL: Duration = Duration::from_millis(3);
const CLEAR_QUEUE: Duration = Duration::from_millis(4);
const STANDING_QUEUE: Duration = Duration::from_millis(10);
const HEAVY_LOSS: f64 = 0.08;
const MIN_ROUND: Duration = Duration::from_millis(20);
/// With less than this in a round, delayed acknowledgements and single losses would pass for congestion.
const TELLING_BYTES: u64 = 24_000;
const FIRST_GROWTH: f64 = 1.0 / 64.0;
/// A delay that this many cuts do not shorten belongs to the path, or to someone else's queue.
const FUTILE_CUTS: u32 = 4;

pub struct QueueDelayFactory;

#[derive(Clone)]
struct QueueDelay {
    window: f64,
    /// The round trip with no queue.
    base: Duration,
    /// Doubles with every clear round.
    growth: f64,
    futile_cuts: u32,
    previous_rtt: Duration,
    round: Round,
}

#[derive(Clone)]
struct Round {
    start: Instant,
    is_over: bool,
    delivered: u64,
    lost: u64,
    most_in_flight: u64,
    least_rtt: Duration,
}

impl ControllerFactory for QueueDelayFactory {
    fn build(self: Arc<Self>, now: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(QueueDelay {
            window: INITIAL_WINDOW_BYTES,
            base: Duration::MAX,
            growth: 1.0,
            futile_cuts: 0,
            previous_rtt: Duration::MAX,
            round: Round::new(now),
        })
    }
}

impl Round {
    fn new(start: Instant) -> Round {
        Round { start, is_over: false, delivered: 0, lost: 0, most_in_flight: 0, least_rtt: Duration::MAX }
    }
}

impl QueueDelay {
    fn end_round(&mut self, now: Instant) {
        let round = std::mem::replace(&mut self.round, Round::new(now));
        let sent = round.delivered + round.lost;
        self.base = self.base.min(round.least_rtt);
        if sent < TELLING_BYTES {
            return;
        }
        let queue = round.least_rtt - self.base;
        let is_local = self.base < LOCAL;
        let is_lossy = round.lost > TELLING_BYTES / 4 && round.lost as f64 > HEAVY_LOSS * sent as f64;
        let used = round.most_in_flight as f64 / self.window;
        if is_lossy || (queue > STANDING_QUEUE && !is_local) {
            let rate = round.delivered as f64 / (now - round.start).as_secs_f64();
            let fitting = rate * self.base.max(LOCAL).as_secs_f64();
            // A round that used little of the window says little about what the path carries.
            self.window = if used > 0.5 { fitting } else { fitting.max(self.window / 2.0) }.min(self.window);
            self.growth = FIRST_GROWTH;
            let is_futile = round.least_rtt.abs_diff(self.previous_rtt) < CLEAR_QUEUE;
            self.futile_cuts = if is_futile { self.futile_cuts + 1 } else { 0 };
            if self.futile_cuts >= FUTILE_CUTS {
                self.base = round.least_rtt;
            }
        } else if queue < CLEAR_QUEUE || is_local {
            if used > 0.25 || self.window < INITIAL_WINDOW_BYTES {
                self.window *= 1.0 + self.growth;
            }
            self.growth = (2.0 * self.growth).min(1.0);
            self.futile_cuts = 0;
        }
        self.previous_rtt = round.least_rtt;
        self.window = self.window.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
}

impl Controller for QueueDelay {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.round.delivered += bytes;
        self.round.least_rtt = self.round.least_rtt.min(now - sent);
        self.round.is_over |= sent >= self.round.start && now >= self.round.start + MIN_ROUND;
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.round.most_in_flight = self.round.most_in_flight.max(in_flight);
        if self.round.is_over {
            self.end_round(now);
        }
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, lost_bytes: u64) {
        self.round.lost += lost_bytes;
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        self.window as u64
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        INITIAL_WINDOW_BYTES as u64
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
