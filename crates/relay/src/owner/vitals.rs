//! Where a node's report of its own health comes from.

use tessellate_wire::Time;
use tessellate_wire::peer::Health;

use super::serving::downlinks::Lag;
use super::timers::{LEVEL_WITHIN, LONGEST_REPAIR, SHORT_RETURN};
use crate::Boot;
use crate::ladder::{Ladder, Rung};

pub struct Vitals {
    stage: Stage,
    was_starved: bool,
    /// It has yet to catch up after a start, or after it was starved or its disk was stuck.
    pub has_gaps: bool,
    /// It has yet to catch up, and live records have had to wait for what it missed.
    do_batches_wait: bool,
    is_cut_off: bool,
    /// Live records are held up here, and have been since a time when other relays had time to spare.
    is_outdone: bool,
    /// When it last stopped being caught up, or could not even pull.
    interrupted_at: Time,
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
            was_starved: false,
            has_gaps: stage != Stage::CaughtUp,
            do_batches_wait: false,
            is_cut_off: false,
            is_outdone: false,
            interrupted_at: now,
        }
    }

    pub fn health(&self, ladder: &Ladder, can_store: bool) -> Health {
        Health {
            wait_ms: ladder.wait().as_millis() as u16,
            is_caught_up: self.stage == Stage::CaughtUp,
            can_store,
            room: ladder.room(),
            is_congested: false,
        }
    }

    /// Whether gateways would do better at another relay's owner. The change restarts their sessions, so having been
    /// out of touch is not reason enough. Being so now is, since another node's gateway cannot see that.
    pub fn lag(&self, ladder: &Ladder) -> Lag {
        match self.is_outdone {
            _ if self.has_gaps => Lag::Gaps,
            _ if self.is_cut_off => Lag::OutOfStep,
            true if self.do_batches_wait && ladder.rung() < Rung::Spared => Lag::OutOfStep,
            true => Lag::Late,
            false => Lag::None,
        }
    }

    /// It is level only with all that its peers held at this time. A node that lives on pulls is always a little behind.
    pub fn owes_until(&self, now: Time) -> Time {
        let recently = Time(now.0.saturating_sub(LEVEL_WITHIN.as_micros() as u64));
        if self.stage == Stage::CaughtUp { Time(0) } else { self.interrupted_at.max(recently) }
    }

    pub fn takes_batches(&self) -> bool {
        !matches!(self.stage, Stage::Behind(_))
    }

    /// The node has no time for batches. Returns whether that is news.
    pub fn fall_behind(&mut self, now: Time) -> bool {
        let is_news = self.takes_batches();
        if is_news {
            (self.stage, self.interrupted_at) = (Stage::Behind(now), now);
        }
        is_news
    }

    /// Returns whether to ask the peers what they hold now.
    pub fn tick(&mut self, now: Time, ladder: &Ladder, signs: Signs) -> bool {
        let (is_starved, is_late) = (ladder.rung() == Rung::Starved, ladder.wait() >= Health::LONG_WAIT);
        let was_starved = std::mem::replace(&mut self.was_starved, is_starved);
        let is_unfit = signs.is_disk_stuck || is_starved;
        let has_pulled = |since| signs.pulled_until >= Some(since);
        let (was_paused, was_behind) = (ladder.was_paused(), !self.takes_batches());
        if self.stage == Stage::CaughtUp || was_paused || signs.is_disk_stuck || !signs.hears_majority {
            self.interrupted_at = now;
        }
        self.stage = match self.stage {
            _ if is_unfit => Stage::Behind(now),
            Stage::Behind(since) => {
                let is_done = has_pulled(since) && signs.knows_its_groups || now - since > LONGEST_REPAIR;
                if is_done && !is_late || signs.is_needed && !self.has_gaps {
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
        self.is_outdone = (self.do_batches_wait || is_late) && (self.is_outdone || signs.others_have_time);
        was_paused || was_behind == self.takes_batches() || was_starved && !is_starved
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
            others_have_time: true,
            hears_majority: true,
            pulled_until,
            knows_its_groups: true,
            do_batches_fit: true,
        }
    }

    #[test]
    fn a_node_that_fell_behind_pulls_twice_before_it_has_caught_up() {
        let (mut vitals, at) = (Vitals::new(Time(0), Boot::First), |tick| Time(0) + TICK * tick);
        let mut ladder = Ladder::new(Time(0));
        ladder.note_dropped_batch(at(1), false);
        assert!(vitals.fall_behind(at(1)));
        let mut after = |tick, pulled_until| {
            ladder.tick(at(tick), None);
            let asks = vitals.tick(at(tick), &ladder, signs(Some(at(pulled_until))));
            (asks, vitals.takes_batches(), vitals.health(&ladder, true).is_caught_up)
        };
        assert!((2..30).all(|tick| after(tick, 0) == (false, false, false)));
        assert_eq!(after(30, 1), (true, true, false));
        assert_eq!(after(31, 29), (false, true, false));
        assert_eq!(after(32, 30), (false, true, true));
    }
}
