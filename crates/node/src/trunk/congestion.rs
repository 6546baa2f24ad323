//! Congestion control for long links that lose packets at random and mostly carry less than they could.
//!
//! CUBIC takes every loss for congestion, and cannot carry one trunk's edits at 0.1%. BBR sizes its
//! window to what was just sent, so bursts wait. This keeps a roomy window, and shrinks it only when
//! every packet of a round shows a queue, or many are lost. A round lasts a quarter of a round trip.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory};

/// QUIC is told a window this many times what the path is thought to hold. Bulk is rationed to the
/// smaller figure, so bursts of live frames find room.
pub const HEADROOM: u64 = 3;

/// Assumed of a path until it shows otherwise.
const INITIAL_BYTES_PER_S: f64 = 6e6;
const LOCAL_WINDOW_BYTES: f64 = 1e6;
const MAX_WINDOW_BYTES: f64 = 64e6;
const MIN_WINDOW_BYTES: f64 = 16e3;
/// Below this round trip, delay comes from the peer's turns and not from a queue.
const LOCAL: Duration = Duration::from_millis(3);
const CLEAR_QUEUE: Duration = Duration::from_millis(4);
const STANDING_QUEUE: Duration = Duration::from_millis(10);
const HEAVY_LOSS: f64 = 0.08;
const MIN_ROUND: Duration = Duration::from_millis(20);
/// With less than this in a round, delayed acknowledgements and single losses would pass for congestion.
const TELLING_BYTES: u64 = 24_000;
/// Near the last cut, a round trip adds only as much as the path carries in this time.
const CAUTIOUS_STEP: Duration = Duration::from_millis(3);
/// Otherwise it adds this share.
const BOLD_GROWTH: f64 = 0.4;
/// The best delivery rate fades by this factor each round.
const RATE_MEMORY: f64 = 0.98;
/// A delay that this many cuts do not shorten belongs to the path, or to someone else's queue.
const FUTILE_CUTS: u32 = 4;

pub struct QueueDelayFactory;

#[derive(Clone)]
struct QueueDelay {
    window: f64,
    /// The round trip with no queue.
    base: Duration,
    best_rate: f64,
    /// Packets sent before the last cut say nothing about the window after it.
    cut_at: Instant,
    /// Above this window, growth is no longer cautious.
    cautious_until: f64,
    futile_cuts: u32,
    previous_rtt: Duration,
    round: Round,
}

#[derive(Clone)]
struct Round {
    start: Instant,
    delivered: u64,
    lost: u64,
    most_in_flight: u64,
    least_rtt: Duration,
}

impl ControllerFactory for QueueDelayFactory {
    fn build(self: Arc<Self>, now: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(QueueDelay {
            window: LOCAL_WINDOW_BYTES,
            base: Duration::MAX,
            best_rate: 0.0,
            cut_at: now,
            cautious_until: 0.0,
            futile_cuts: 0,
            previous_rtt: Duration::MAX,
            round: Round::new(now),
        })
    }
}

impl Round {
    fn new(start: Instant) -> Round {
        Round { start, delivered: 0, lost: 0, most_in_flight: 0, least_rtt: Duration::MAX }
    }
}

impl QueueDelay {
    fn end_round(&mut self, now: Instant) {
        let round = std::mem::replace(&mut self.round, Round::new(now));
        let sent = round.delivered + round.lost;
        let is_first = self.base == Duration::MAX;
        self.base = self.base.min(round.least_rtt);
        if is_first {
            self.window = self.initial_guess();
        }
        if sent < TELLING_BYTES {
            return;
        }
        let rate = round.delivered as f64 / (now - round.start).as_secs_f64();
        self.best_rate = rate.max(self.best_rate * RATE_MEMORY);
        let queue = if self.base < LOCAL { Duration::ZERO } else { round.least_rtt - self.base };
        let is_lossy = round.lost > TELLING_BYTES / 4 && round.lost as f64 > HEAVY_LOSS * sent as f64;
        tracing::trace!(self.window, ?queue, rate, round.lost, "round");
        if is_lossy || queue > STANDING_QUEUE {
            self.cut(now, round.least_rtt);
        } else if queue < CLEAR_QUEUE {
            self.grow(round.most_in_flight as f64, (now - round.start).div_duration_f64(self.base).min(1.0));
        }
        self.window = self.window.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }

    fn cut(&mut self, now: Instant, rtt: Duration) {
        // The rate may be low only because little was sent, so no cut takes more than half.
        let fitting = self.best_rate * self.base.as_secs_f64();
        self.window = (0.95 * fitting).clamp(self.window / 2.0, 0.95 * self.window);
        self.cautious_until = 1.25 * fitting;
        self.cut_at = now;
        let is_futile = rtt.abs_diff(std::mem::replace(&mut self.previous_rtt, rtt)) < CLEAR_QUEUE;
        self.futile_cuts = if is_futile { self.futile_cuts + 1 } else { 0 };
        if self.futile_cuts >= FUTILE_CUTS {
            self.base = rtt;
        }
    }

    fn grow(&mut self, in_flight: f64, round_trips: f64) {
        self.futile_cuts = 0;
        if self.window < self.cautious_until {
            self.window *= 1.0 + round_trips * CAUTIOUS_STEP.div_duration_f64(self.base).min(BOLD_GROWTH);
        } else if self.window < self.initial_guess() || (in_flight > self.window / 2.0 && self.base >= LOCAL)
        {
            self.window *= 1.0 + round_trips * BOLD_GROWTH;
        }
    }

    fn initial_guess(&self) -> f64 {
        if self.base < LOCAL { LOCAL_WINDOW_BYTES } else { INITIAL_BYTES_PER_S * self.base.as_secs_f64() }
    }

    /// A round with little in it runs on for a whole round trip.
    fn is_round_over(&self, now: Instant) -> bool {
        let Round { start, delivered, least_rtt, .. } = self.round;
        let length = if delivered < TELLING_BYTES { least_rtt } else { least_rtt / 4 };
        least_rtt != Duration::MAX && now - start >= length.max(MIN_ROUND)
    }
}

impl Controller for QueueDelay {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, _: &RttEstimator) {
        self.round.delivered += bytes;
        if sent >= self.cut_at {
            self.round.least_rtt = self.round.least_rtt.min(now - sent);
        }
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.round.most_in_flight = self.round.most_in_flight.max(in_flight);
        if self.is_round_over(now) {
            self.end_round(now);
        }
    }

    fn on_congestion_event(&mut self, _: Instant, sent: Instant, _: bool, lost_bytes: u64) {
        if sent >= self.cut_at {
            self.round.lost += lost_bytes;
        }
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        HEADROOM * self.window as u64
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        HEADROOM * LOCAL_WINDOW_BYTES as u64
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
