//! Which relay to use. Devices choose a relay by this, and gateways an owner.
//!
//! A move makes work for both ends, so it must be a clear gain.

use std::time::Duration;

use crate::Time;

/// A relay must be this much nearer to be worth a move.
pub const CLEAR_GAIN: Duration = Duration::from_millis(30);
/// Strikes are forgotten when a relay has not been avoided for this long.
const STRIKES_LAST: Duration = Duration::from_secs(60);

/// From the best to the worst.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    Ready,
    /// It seems ready, but has lately been left for a fault.
    Avoided,
    /// It serves late or in part: it is busy, stuck or without a majority.
    Impaired,
    /// It answers, and nothing suggests that it will serve.
    Useless,
    /// It hears no other relay, and so can save nothing.
    Isolated,
    Silent,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Standing {
    pub condition: Condition,
    pub is_preferred: bool,
    /// The round trip.
    pub latency: Duration,
}

impl Standing {
    pub fn is_clear_gain_over(&self, current: &Standing) -> bool {
        let latency = match self.condition {
            Condition::Ready => self.latency.saturating_add(CLEAR_GAIN),
            _ => Duration::MAX,
        };
        Standing { latency, ..*self }.rank() < current.rank()
    }

    fn rank(&self) -> (Condition, bool, Duration) {
        (self.condition, !self.is_preferred, self.latency)
    }
}

/// The best of the options, if that is a clear gain over what is in use. Among equals, the first.
pub fn choose<T>(current: Option<Standing>, options: impl IntoIterator<Item = (T, Standing)>) -> Option<T> {
    let (best, standing) = options.into_iter().min_by_key(|(_, standing)| standing.rank())?;
    current.is_none_or(|current| standing.is_clear_gain_over(&current)).then_some(best)
}

/// How long a strike has a relay avoided.
#[derive(Debug, Clone, Copy)]
pub struct Penalty {
    pub first: Duration,
    /// It doubles with each further strike.
    pub second: Duration,
    pub longest: Duration,
}

/// The times that a relay was left for a fault, and until when it is avoided for that.
#[derive(Debug, Clone, Copy, Default)]
pub struct Strikes {
    count: u32,
    avoided_until: Time,
}

impl Strikes {
    pub fn add(&mut self, penalty: Penalty, now: Time) {
        let earlier = if self.are_recent(now) { self.count } else { 0 };
        let wait = earlier.checked_sub(1).map_or(penalty.first, |more| penalty.second * (1 << more.min(16)));
        *self = Strikes { count: earlier + 1, avoided_until: now + wait.min(penalty.longest) };
    }

    pub fn is_avoided(&self, now: Time) -> bool {
        now < self.avoided_until
    }

    pub fn avoided_until(&self) -> Time {
        self.avoided_until
    }

    pub fn are_recent(&self, now: Time) -> bool {
        self.count > 0 && now - self.avoided_until < STRIKES_LAST
    }

    /// The strikes stay.
    pub fn stop_avoiding(&mut self, now: Time) {
        self.avoided_until = self.avoided_until.min(now);
    }
}

#[cfg(test)]
mod tests {
    use super::Condition::{Impaired, Ready};
    use super::*;

    fn at(condition: Condition, ms: u64) -> Standing {
        Standing { condition, is_preferred: false, latency: Duration::from_millis(ms) }
    }

    #[test]
    fn only_a_clear_gain_is_worth_a_move() {
        let moves = |from, to| choose(Some(from), [((), to)]).is_some();
        assert!(moves(at(Ready, 100), at(Ready, 60)) && !moves(at(Ready, 100), at(Ready, 80)));
        assert!(moves(at(Impaired, 10), at(Ready, 300)) && !moves(at(Impaired, 300), at(Impaired, 10)));
        let preferred = |standing| Standing { is_preferred: true, ..standing };
        assert!(moves(at(Ready, 10), preferred(at(Ready, 300))));
        assert!(!moves(preferred(at(Ready, 300)), at(Ready, 10)));
        assert!(!moves(at(Ready, 300), preferred(at(Impaired, 10))));
    }

    #[test]
    fn strikes_in_a_row_cost_more_and_are_forgotten_in_time() {
        let [first, second, longest] = [1, 10, 30].map(Duration::from_secs);
        let (mut strikes, mut now) = (Strikes::default(), Time(0));
        let waits = [0, 0, 0, 0, 60].map(|calm_s| {
            now = now.max(strikes.avoided_until) + Duration::from_secs(calm_s);
            strikes.add(Penalty { first, second, longest }, now);
            (strikes.avoided_until - now).as_secs()
        });
        assert_eq!(waits, [1, 10, 20, 30, 1]);
    }
}
