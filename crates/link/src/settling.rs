//! Staying put while relays are short of time.
//!
//! Every dial and every move is work for a node, and may make that one late in turn. So dials that no failure forces
//! have a budget, and a device that has found another relay late too bears lateness for a while. Both are strict only
//! under load, and neither outlasts a closed socket, a silence or the loss of a majority.

use std::time::Duration;

use tessellate_wire::budget::Budget;
use tessellate_wire::chooser::Condition;
use tessellate_wire::{NodeId, Time};

use super::timers::{DIAL_EVERY, FIRST_BEARING, FLIGHT_LASTS, LONG_QUEUE, WORD_HOLDS_FOR};
use super::{Link, MoveReason};
use crate::agenda::doubled;

/// Of that, a dial costs so much even if it is turned away before TLS, or nothing shows load.
const LEAST_COST: Duration = Duration::from_secs(5);
/// For a session and a standby.
const GRANTED_DIALS: u8 = 2;

/// What a dial is for, and how many in a row the budget allows for that. So some are left for what matters more.
#[derive(Clone, Copy)]
pub(super) enum Errand {
    /// A better standby, or a relay that may be nearer.
    Spare = 3,
    /// The nearest relay, the board's gateway, or a standby where there is none.
    Needed = 5,
    /// A way out of a session that is late.
    Escape = 7,
}

#[derive(Default)]
pub(super) struct Settling {
    budget: Budget,
    /// Dials that the app has caused, and that cost nothing.
    granted: u8,
    /// The last sign of load.
    loaded_at: Option<Time>,
    /// When a relay that is neither in use nor the nearest was last named as busy. The trouble is then not just that of
    /// the nodes which the device has tried.
    third_busy_at: Option<Time>,
    /// When it last left a relay for trouble.
    fled_at: Option<Time>,
    /// Whether that was soon after the time before.
    has_fled_again: bool,
    bears_until: Time,
    times_borne: u32,
}

impl Settling {
    /// The board or the network has changed.
    pub fn grant_dials(&mut self) {
        self.granted = GRANTED_DIALS;
    }

    pub fn dial_at(&self, errand: Errand, now: Time) -> Time {
        let burst = DIAL_EVERY * (errand as u32 - 1);
        let at = now + if self.granted > 0 { Duration::ZERO } else { self.budget.wait(now, burst) };
        match errand {
            // What the load has used up keeps nobody away once it has passed.
            Errand::Needed => at.min(self.loaded_at.map_or(now, |at| now.max(at + WORD_HOLDS_FOR))),
            _ => at,
        }
    }

    /// Returns whether the handshake is yet to be paid for.
    pub fn pay_for_dial(&mut self, now: Time) -> bool {
        let is_granted = self.granted > 0;
        self.granted = self.granted.saturating_sub(1);
        let is_due = !is_granted && self.dial_at(Errand::Escape, now) <= now;
        if is_due {
            self.budget.spend_time(now, LEAST_COST.as_nanos() as u64);
        }
        is_due
    }

    pub fn pay_for_handshake(&mut self, now: Time) {
        if self.is_loaded(now) {
            self.budget.spend_time(now, (DIAL_EVERY - LEAST_COST).as_nanos() as u64);
        }
    }

    pub fn note_load(&mut self, now: Time) {
        self.loaded_at = Some(now);
    }

    pub fn is_loaded(&self, now: Time) -> bool {
        self.loaded_at.is_some_and(|at| now - at < WORD_HOLDS_FOR)
    }

    /// Whether lateness is no reason to move now.
    pub fn is_bearing(&self, now: Time) -> bool {
        now < self.bears_until && self.is_loaded(now)
    }

    /// Whether it is so, or has lately been.
    pub fn has_borne(&self, now: Time) -> bool {
        self.times_borne > 0 && now - self.bears_until < FLIGHT_LASTS
    }

    /// When lateness next matters more.
    pub fn ends(&self) -> [Option<Time>; 2] {
        [Some(self.bears_until), self.loaded_at.map(|at| at + WORD_HOLDS_FOR)]
    }

    fn bear(&mut self, now: Time) {
        let earlier = if self.has_borne(now) { self.times_borne } else { 0 };
        (self.bears_until, self.times_borne) = (now + doubled(FIRST_BEARING, earlier), (earlier + 1).min(3));
    }
}

impl Link {
    /// Call it when the session's node has answered a ping.
    pub(super) fn look_for_load(&mut self, now: Time) {
        let is_third = |relay| ![self.relay(), self.relays.nearest()].contains(&Some(relay));
        let is_third_busy = self.word().is_some_and(|word| word.busy.iter().any(is_third));
        if is_third_busy {
            self.settling.third_busy_at = Some(now);
        }
        if is_third_busy || self.in_use().is_some_and(|own| own.queue() > LONG_QUEUE) {
            self.settling.note_load(now);
        }
    }

    /// A restart is the relay's own doing, and a liar could keep the next epoch from a device that excused it.
    pub(super) fn load_excuses_lateness(&self, now: Time) -> bool {
        self.settling.is_loaded(now) && !self.session.as_ref().is_some_and(|it| it.was_just_restarted(now))
    }

    /// Drops the complaints that another relay would earn as well. A relay may feign load, so each session is borne once.
    pub(super) fn review_lateness(&mut self, now: Time) {
        if !self.load_excuses_lateness(now) {
            return;
        }
        let is_avoided = self.current(now).is_some_and(|own| own.condition == Condition::Avoided);
        let has_fled = self.settling.fled_at.is_some_and(|at| now - at < FLIGHT_LASTS);
        let is_refuge = has_fled && self.is_away();
        let is_third_busy = self.settling.third_busy_at.is_some_and(|at| now - at < WORD_HOLDS_FOR);
        let Some(session) = &mut self.session else { return };
        // A sync or a change needs most of the cell, so it is as late at any relay if that is short of time.
        let is_cell_late =
            is_third_busy && (session.is_crowded(now) || session.connection.queue() > LONG_QUEUE);
        // A first refuge may be the only node that is slow, as it has just taken in a crowd.
        let bears_slowness = is_third_busy || is_refuge && self.settling.has_fled_again;
        let is_futile = match session.is_stuck(now) {
            true => has_fled || is_cell_late || self.settling.has_borne(now),
            false => is_refuge && bears_slowness && (is_avoided || now < session.busy_until),
        };
        if is_futile && self.settling.bears_until <= now && !std::mem::replace(&mut session.was_borne, true) {
            self.settling.bear(now);
        }
        if self.settling.is_bearing(now) {
            session.stuck_until = session.stuck_until.min(now);
            if bears_slowness {
                session.busy_until = session.busy_until.min(now);
            }
        }
    }

    /// Call it while the last session still stands.
    pub(super) fn note_move(&mut self, to: NodeId, now: Time) {
        use MoveReason::{Avoided, Busy, Closed, Overdue, SentAway, Stuck, Warned};
        self.move_reason = self.reason_to_move(to, now);
        if matches!(self.move_reason, Closed | Warned | Overdue | Stuck | SentAway | Busy | Avoided) {
            let earlier = self.settling.fled_at.replace(now);
            self.settling.has_fled_again = earlier.is_some_and(|at| now - at < FLIGHT_LASTS);
        }
    }
}
