//! Where a node's report of its own health comes from.

use std::time::Duration;

use tessellate_wire::Time;
use tessellate_wire::peer::Health;

use super::timers::{LEVEL_WITHIN, LONGEST_REPAIR, SHORT_RETURN, STARVED_FOR};
use crate::Boot;
use crate::timers::{LATE, PAUSE, STARVED_WAIT, WIDEST_SPACING};

/// The wait that is reported halves in about two seconds, so that a node is not ready between two fits.
const EASING_TICKS: u32 = 16;
/// A node is starved only beside two relays that get this many times its share of a processor, and stays so while they
/// get half as many. Too much demand is another matter, and would only overload the next relay.
const STARVED_RATIO: f32 = 2.5;

pub struct Vitals {
    stage: Stage,
    /// Of [`Health`].
    pub share: u8,
    starved_since: Option<Time>,
    /// It has yet to catch up after a start, or after it was starved or its disk was stuck.
    pub has_gaps: bool,
    /// It has yet to catch up, and live records have had to wait for what it missed.
    do_batches_wait: bool,
    is_cut_off: bool,
    /// Live records are held up here, and have been since a time when other relays had time to spare.
    is_outdone: bool,
    /// When it last stopped being caught up, or could not even pull.
    interrupted_at: Time,
    wait: Duration,
    /// Of the turns since the last tick. A wait counts only if every one of them had it.
    least_wait: Duration,
    last_wait: Duration,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Batches would be wasted on it, so it asks for none, and pulls what the others held at this time.
    Behind(Time),
    /// It takes batches, and pulls what it missed before this time.
    Returning(Time),
    CaughtUp,
}

/// What the rest of the owner knows at a tick.
pub struct Signs {
    pub is_disk_stuck: bool,
    /// Too few other relays are ready to save edits without it.
    pub is_needed: bool,
    /// Of a processor, at two other relays.
    pub others_share: u8,
    /// Half of the relays that answer could take this node's sessions too.
    pub others_have_time: bool,
    pub hears_majority: bool,
    /// It has all that its peers held at this time.
    pub pulled_until: Option<Time>,
    pub knows_its_groups: bool,
    /// Live records fit onto what it holds, or what they lack comes promptly.
    pub do_batches_fit: bool,
}

impl Vitals {
    pub fn new(now: Time, boot: Boot) -> Vitals {
        let stage = match boot {
            Boot::First => Stage::CaughtUp,
            Boot::Founding | Boot::Current | Boot::Unproven => Stage::Returning(now),
            Boot::Lost => Stage::Behind(now),
        };
        Vitals {
            stage,
            share: u8::MAX,
            starved_since: None,
            has_gaps: stage != Stage::CaughtUp,
            do_batches_wait: false,
            is_cut_off: false,
            is_outdone: false,
            interrupted_at: now,
            wait: Duration::ZERO,
            least_wait: Duration::ZERO,
            last_wait: Duration::ZERO,
        }
    }

    pub fn health(&self, can_store: bool) -> Health {
        Health {
            wait_ms: self.wait.as_millis() as u16,
            is_caught_up: self.stage == Stage::CaughtUp,
            can_store,
            share: self.share,
            is_congested: false,
        }
    }

    /// Whether gateways would do better at another relay's owner. The change restarts their sessions, so having been
    /// out of touch is not reason enough. Being so now is, since another node's gateway cannot see that.
    pub fn lags(&self) -> bool {
        self.has_gaps || self.is_cut_off || self.is_outdone
    }

    /// It is level only with all that its peers held at this time. A node that lives on pulls is always a little behind.
    pub fn owes_until(&self, now: Time) -> Time {
        let recently = Time(now.0.saturating_sub(LEVEL_WITHIN.as_micros() as u64));
        if self.stage == Stage::CaughtUp { Time(0) } else { self.interrupted_at.max(recently) }
    }

    pub fn is_starved(&self) -> bool {
        self.starved_since.is_some()
    }

    pub fn takes_batches(&self) -> bool {
        !matches!(self.stage, Stage::Behind(_))
    }

    /// How long the oldest live work had waited when this turn came to it.
    pub fn note_turn(&mut self, wait: Duration) {
        (self.least_wait, self.last_wait) = (self.least_wait.min(wait), wait);
    }

    /// The node has no time for batches. Returns whether that is news.
    pub fn fall_behind(&mut self, now: Time) -> bool {
        let is_news = self.takes_batches();
        if is_news {
            (self.stage, self.interrupted_at) = (Stage::Behind(now), now);
        }
        self.wait = self.wait.max(LATE);
        is_news
    }

    /// Returns whether to ask the peers what they hold now.
    pub fn tick(&mut self, now: Time, signs: Signs) -> bool {
        let standing_wait = std::mem::replace(&mut self.least_wait, self.last_wait);
        self.wait = standing_wait.min(PAUSE).max(self.wait - self.wait / EASING_TICKS);
        let (ratio, was_starved) = (f32::from(signs.others_share) / f32::from(self.share), self.is_starved());
        self.starved_since = match self.starved_since {
            None => (standing_wait >= STARVED_WAIT && ratio >= STARVED_RATIO).then_some(now),
            Some(since) => (now - since < STARVED_FOR && ratio >= STARVED_RATIO / 2.0).then_some(since),
        };
        // Without batches it has none, but origins that it has to sign for should still send fewer.
        self.wait = self.wait.max(2 * WIDEST_SPACING * self.is_starved().into());
        let is_unfit = signs.is_disk_stuck || self.is_starved();
        let has_pulled = |since| signs.pulled_until >= Some(since);
        let (was_paused, was_behind) = (self.last_wait > PAUSE, !self.takes_batches());
        if self.stage == Stage::CaughtUp || was_paused || signs.is_disk_stuck || !signs.hears_majority {
            self.interrupted_at = now;
        }
        self.stage = match self.stage {
            _ if is_unfit => Stage::Behind(now),
            Stage::Behind(since) => {
                let is_done = has_pulled(since) && signs.knows_its_groups || now - since > LONGEST_REPAIR;
                if is_done && self.wait < Health::LONG_WAIT || signs.is_needed && !self.has_gaps {
                    Stage::Returning(now)
                } else {
                    self.stage
                }
            }
            _ if was_paused || !signs.hears_majority => Stage::Returning(now),
            Stage::Returning(since) => {
                let is_level = has_pulled(since) || signs.do_batches_fit && now - since > SHORT_RETURN;
                let is_done = is_level && signs.knows_its_groups || now - since > LONGEST_REPAIR;
                if is_done { Stage::CaughtUp } else { self.stage }
            }
            Stage::CaughtUp => Stage::CaughtUp,
        };
        self.is_cut_off = !signs.hears_majority;
        self.has_gaps = self.stage != Stage::CaughtUp && (self.has_gaps || is_unfit);
        self.do_batches_wait =
            self.stage != Stage::CaughtUp && (self.do_batches_wait || !signs.do_batches_fit);
        // Where all are short of time, gateways would chase whichever owner is least late, and their restarts keep it so.
        self.is_outdone = (self.do_batches_wait || self.wait >= Health::LONG_WAIT)
            && (self.is_outdone || signs.others_have_time);
        was_paused || was_behind == self.takes_batches() || was_starved && !self.is_starved()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    use crate::timers::TICK;

    fn signs(pulled_until: Option<Time>) -> Signs {
        Signs {
            is_disk_stuck: false,
            is_needed: false,
            others_share: u8::MAX,
            others_have_time: true,
            hears_majority: true,
            pulled_until,
            knows_its_groups: true,
            do_batches_fit: true,
        }
    }

    #[test]
    fn one_late_turn_changes_nothing_and_a_standing_wait_is_lived_down_slowly() {
        let ticks_unready = |late_ticks| {
            let mut vitals = Vitals::new(Time(0), Boot::First);
            let is_unready = |tick: &u32| {
                vitals.note_turn(if *tick <= late_ticks { 2 * TICK } else { Duration::ZERO });
                vitals.tick(Time(0) + TICK * *tick, signs(None));
                !vitals.health(true).is_ready()
            };
            (1..100).filter(is_unready).count()
        };
        assert_eq!([1, 3].map(ticks_unready), [0, 12]);
    }

    #[test]
    fn a_node_that_fell_behind_pulls_twice_before_it_has_caught_up() {
        let (mut vitals, at) = (Vitals::new(Time(0), Boot::First), |tick| Time(0) + TICK * tick);
        assert!(vitals.fall_behind(at(1)));
        let mut after = |tick, pulled_until| {
            let asks = vitals.tick(at(tick), signs(Some(at(pulled_until))));
            (asks, vitals.takes_batches(), vitals.health(true).is_caught_up)
        };
        assert!((2..30).all(|tick| after(tick, 0) == (false, false, false)));
        assert_eq!(after(30, 1), (true, true, false));
        assert_eq!(after(31, 29), (false, true, false));
        assert_eq!(after(32, 30), (false, true, true));
    }
}
