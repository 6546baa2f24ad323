//! The connection in use: when to ping it, and what the device holds against its relay.

use std::time::Duration;

use tessellate_wire::Time;
use tessellate_wire::chooser::Condition;

use super::connection::Connection;
use super::timers::{GIVE_UP_AFTER, PING_AFTER, PING_IN_USE, PING_WHEN_IDLE, SETTLE_IN, WORD_HOLDS_FOR};

/// More than one failure of an owner, and its return, explain.
const RESTARTS_BORNE: u32 = 4;

/// What a part of the device has seen its relay do, or fail to. The link decides what follows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Trouble {
    /// An answer is taking longer than usual. It counts against a relay that says it is busy.
    Slow,
    /// An answer has timed out. It also counts against a relay that has strikes.
    Late,
    /// Tries in a row have come to nothing. It counts once the relay has had time to settle in.
    Stuck,
    /// The same for something that edits wait for, and that takes no majority.
    Withholding,
    /// The relay has no room.
    Full,
    /// The relay has done what no load explains.
    Wrong,
}

pub(super) struct Session {
    pub connection: Connection,
    pub began: Time,
    /// The first request since anything was heard.
    pub asked_at: Option<Time>,
    pub wants_ping: bool,
    /// Another relay has said that it misses this one, and it has not been heard since.
    pub is_suspected: bool,
    /// When it last said that it has a queue.
    pub crowded_at: Option<Time>,
    /// The next pong decides whether that was because the relay is busy.
    pub was_slow: bool,
    /// Whether a subscription has been answered.
    pub is_answered: bool,
    /// Whether its lateness has had the device [stay put](super::settling).
    pub was_borne: bool,
    pub saved_promptly_at: Option<Time>,
    /// Being stuck counts only from here on.
    pub settles_at: Time,
    /// Until then, it is not left for being busy while its network is full.
    pub stays_until: Time,
    /// Until then, every relay would be as late.
    pub excused_until: Time,
    /// When each complaint lapses.
    pub busy_until: Time,
    pub suffers_until: Time,
    pub unwanted_until: Time,
    pub stuck_until: Time,
    pub wrong_until: Time,
    restarts: u32,
    restarted_at: Time,
}

impl Session {
    pub fn new(connection: Connection, now: Time) -> Session {
        Session {
            connection,
            began: now,
            asked_at: None,
            wants_ping: false,
            is_suspected: false,
            crowded_at: None,
            was_slow: false,
            is_answered: false,
            was_borne: false,
            saved_promptly_at: None,
            settles_at: now,
            stays_until: Time::default(),
            excused_until: now,
            busy_until: now,
            suffers_until: now,
            unwanted_until: now,
            stuck_until: now,
            wrong_until: now,
            restarts: 0,
            restarted_at: now,
        }
    }

    pub fn note_stuck(&mut self, now: Time) {
        // Without a majority every relay would be, and this one is left anyway.
        if self.connection.reach() == Condition::Ready && now >= self.excused_until {
            self.stuck_until = now.max(self.settles_at) + GIVE_UP_AFTER;
        }
    }

    pub fn note_withholding(&mut self, now: Time) {
        if self.connection.reach() == Condition::Ready {
            return self.note_stuck(now);
        }
        (self.settles_at, self.stuck_until) = (self.settles_at.min(now), now + GIVE_UP_AFTER);
    }

    /// Each restart clears the timeouts that would show that the relay is stuck.
    pub fn note_restart(&mut self, now: Time) {
        let is_in_run = now - std::mem::replace(&mut self.restarted_at, now) < SETTLE_IN;
        self.restarts = if is_in_run { self.restarts.saturating_add(1) } else { 1 };
        self.crowded_at = None;
        if self.restarts > RESTARTS_BORNE {
            self.note_stuck(now);
        }
    }

    pub fn was_just_restarted(&self, now: Time) -> bool {
        self.restarts > 0 && now - self.restarted_at < WORD_HOLDS_FOR
    }

    pub fn is_stuck(&self, now: Time) -> bool {
        (self.settles_at..self.stuck_until).contains(&now)
    }

    pub fn is_wrong(&self, now: Time) -> bool {
        now < self.wrong_until
    }

    pub fn is_crowded(&self, now: Time) -> bool {
        self.crowded_at.is_some_and(|at| now - at < WORD_HOLDS_FOR)
    }

    /// Silence aside.
    pub fn condition(&self, now: Time) -> Condition {
        let is_staying = self.connection.is_congested && now < self.stays_until;
        self.connection.reach().max(if self.is_wrong(now) {
            Condition::Useless
        } else if self.is_stuck(now) {
            self.connection.reach_if_stuck()
        } else if now < self.unwanted_until || now < self.busy_until && !is_staying {
            Condition::Impaired
        } else {
            Condition::Ready
        })
    }

    /// `used_at` is the last edit or delivery, `gap` the least time between pings that are asked for.
    pub fn ping_due(&self, used_at: Option<Time>, least_quiet: Duration, gap: Duration) -> Time {
        let Connection { heard_at, pinged_at, .. } = self.connection;
        let unused = heard_at - used_at.unwrap_or_default().max(self.began);
        let quiet = heard_at + unused.clamp(least_quiet, PING_WHEN_IDLE);
        let has_majority = self.connection.reach() == Condition::Ready;
        let routine = pinged_at + if has_majority { PING_WHEN_IDLE } else { PING_IN_USE };
        // The relay's word on which others have room orders the dials, so it must be no older than the complaint.
        let wants_ping = self.wants_ping || pinged_at + GIVE_UP_AFTER < self.wrong_until;
        let asked =
            self.asked_at.map(|at| at + PING_AFTER).into_iter().chain(wants_ping.then_some(pinged_at));
        asked.map(|at| at.max(pinged_at + gap)).fold(quiet.min(routine), Time::min)
    }
}
