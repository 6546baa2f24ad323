//! When an owner tells gateways that it lags, so that they use another relay's.
//!
//! Each change restarts sessions. So a short delay changes nothing, and a relapse takes longer to live down.

use std::time::Duration;

use tessellate_wire::Time;

const HELD_UP_FOR: Duration = Duration::from_millis(400);
const FIRST_CALM: Duration = Duration::from_secs(2);
const LONGEST_CALM: Duration = Duration::from_secs(32);
const RELAPSE_WITHIN: Duration = Duration::from_secs(60);

pub struct Lag {
    pub is_lagging: bool,
    /// The last time that live records fared as `is_lagging` says.
    confirmed_at: Time,
    /// `None` while the lag is only presumed, after a start.
    ended_at: Option<Time>,
    calm_needed: Duration,
}

/// How far a node has got with what it missed.
#[derive(Clone, Copy, PartialEq)]
pub enum Progress {
    Behind,
    /// On the boards in use.
    Level,
    CaughtUp,
}

impl Lag {
    pub fn new(now: Time, is_lagging: bool) -> Lag {
        let ended_at = (!is_lagging).then_some(now);
        Lag { is_lagging, confirmed_at: now, ended_at, calm_needed: FIRST_CALM / 2 }
    }

    pub fn review(&mut self, now: Time, is_held_up: bool, progress: Progress) {
        let otherwise_for = now - self.confirmed_at;
        // A returning crowd comes within seconds of a start, and would all be sent abroad and back.
        let is_disproved = self.ended_at.is_none()
            && (progress == Progress::CaughtUp
                || progress == Progress::Level && otherwise_for >= HELD_UP_FOR);
        if is_held_up == self.is_lagging {
            self.confirmed_at = now;
        } else if is_held_up && otherwise_for > HELD_UP_FOR {
            let is_relapse = self.ended_at.is_some_and(|at| now - at < RELAPSE_WITHIN);
            self.calm_needed = if is_relapse { LONGEST_CALM.min(self.calm_needed * 2) } else { FIRST_CALM };
            (self.is_lagging, self.confirmed_at) = (true, now);
        } else if !is_held_up && (otherwise_for >= self.calm_needed.max(FIRST_CALM) || is_disproved) {
            (self.is_lagging, self.confirmed_at, self.ended_at) = (false, now, Some(now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(200);

    #[test]
    fn a_moment_changes_nothing_and_each_relapse_lasts_longer() {
        let (mut lag, mut now) = (Lag::new(Time(0), false), Time(0));
        let mut ticks_lagging = |held_up_ticks| {
            let is_lagging = |tick: &usize| {
                now = now + TICK;
                lag.review(now, *tick < held_up_ticks, Progress::CaughtUp);
                lag.is_lagging
            };
            (0..100).filter(is_lagging).count()
        };
        assert_eq!([2, 3, 3, 3, 0, 0, 0, 3].map(&mut ticks_lagging), [0, 10, 20, 40, 0, 0, 0, 10]);
    }

    #[test]
    fn a_start_is_lived_down_as_soon_as_the_boards_in_use_are_level() {
        let ticks_lagging = |progress| {
            let mut lag = Lag::new(Time(0), true);
            let is_lagging = |tick: &u32| {
                lag.review(Time(0) + TICK * *tick, *tick <= 5, progress);
                lag.is_lagging
            };
            (1..100).filter(is_lagging).count()
        };
        assert_eq!([Progress::Behind, Progress::Level, Progress::CaughtUp].map(ticks_lagging), [14, 6, 5]);
    }
}
