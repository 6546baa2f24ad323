//! How busy the main thread would be if it served all sockets itself.

use std::time::{Duration, Instant};

use crate::timers::DEMAND_EVERY;

/// Above it helpers take every socket, for about a tenth more CPU: see `journal/socket-threads.md`.
const MOST_SHARE: f32 = 0.7;
const CALL_TAKES: Duration = Duration::from_micros(10);

pub struct Demand {
    pub is_high: bool,
    since: Instant,
    work: Duration,
}

impl Demand {
    pub fn new(now: Instant) -> Demand {
        Demand { is_high: false, since: now, work: Duration::ZERO }
    }

    /// They count too, or relief would end itself.
    pub fn note_handed_over(&mut self, calls: usize) {
        self.work += CALL_TAKES * calls as u32;
    }

    pub fn note_turn(&mut self, began: Instant, ended: Instant) {
        self.work += ended - began;
        if ended - self.since >= DEMAND_EVERY {
            let is_high = self.work > (ended - self.since).mul_f32(MOST_SHARE);
            *self = Demand { is_high, ..Demand::new(ended) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn demand_stays_high_while_helpers_carry_it_and_falls_with_the_load() {
        let mut now = Instant::now();
        let mut demand = Demand::new(now);
        let mut is_high_after = |turn_us, handed_calls| {
            for _ in 0..100 {
                demand.note_handed_over(handed_calls);
                demand.note_turn(now, now + Duration::from_micros(turn_us));
                now += Duration::from_millis(1);
            }
            demand.is_high
        };
        assert!(!is_high_after(600, 0));
        assert!(is_high_after(800, 0));
        assert!(is_high_after(500, 30));
        assert!(!is_high_after(400, 20));
    }
}
