//! Dialling ever more rarely until a relay has really served the device.
//!
//! The networks of all five may be full. Handshakes would then keep them full, long after the load had gone. A node
//! that is too busy to serve still answers pings and finds peers between two fits, so neither ends the backoff.

use std::time::Duration;

use tessellate_wire::{Rng, Time};

use super::Link;
use super::timers::{CALM_AFTER, GIVE_UP_AFTER, LONGEST_BACKOFF, SLACK, WORD_HOLDS_FOR};
use crate::agenda::jittered;

/// The pause is this part of the time that the trouble has lasted, so it adds no more than that to an outage.
const SHARE: u32 = 4;

/// Of the dials that a device makes because it has no relay that serves it.
#[derive(Default)]
pub(super) struct Backoff {
    /// Follows every dial, and lasts until a prompt pong.
    unanswered: Pause,
    /// Follows only a dial that has reached a node, and so has cost it something.
    unserved: Pause,
    has_reached: bool,
    /// When a session's silence last lifted that.
    lifted_at: Option<Time>,
    /// Since when the device has been served without trouble.
    served_since: Option<Time>,
}

#[derive(Default)]
struct Pause {
    first_at: Option<Time>,
    last_at: Time,
    length: Duration,
}

impl Link {
    /// Pauses last as long as the backoff, whatever relays say meanwhile.
    pub(super) fn review_backoff(&mut self, now: Time) {
        if self.backoff.ends_if_served().is_some_and(|at| at <= now) {
            self.backoff = Backoff::default();
        }
        if self.backoff.has_begun() {
            if self.is_in_trouble(now) {
                // A moment without trouble is no time to dial a standby, or a nearer relay.
                self.calm_at = self.calm_at.max(now + CALM_AFTER);
            }
            if (self.is_overdue(now) || self.is_mute(now))
                && self.session.as_ref().is_some_and(|session| session.is_answered)
                && self.backoff.lifted_at.is_none_or(|at| now - at >= WORD_HOLDS_FOR)
            {
                self.backoff.lifted_at = Some(now);
                self.backoff.note_lost_session();
            }
            self.backoff.served_since = self.is_served(now).then(|| self.backoff.served_since.unwrap_or(now));
        } else {
            self.relays.unpause_promising();
        }
    }

    fn is_served(&self, now: Time) -> bool {
        let Some(session) = self.session.as_ref().filter(|_| !self.is_in_trouble(now)) else { return false };
        let own = &session.connection;
        // A device whose edits are saved has no cause to ping.
        session.saved_promptly_at > Some(self.backoff.unserved.last_at)
            || session.is_answered && own.word.is_some() && self.is_prompt(SLACK) && !own.says_it_is_busy()
    }
}

impl Backoff {
    pub fn note_dial(&mut self, now: Time, rng: &mut Rng) {
        for pause in [&mut self.unanswered, &mut self.unserved] {
            let lasted = (now - *pause.first_at.get_or_insert(now)).saturating_sub(GIVE_UP_AFTER);
            (pause.last_at, pause.length) = (now, jittered((lasted / SHARE).min(LONGEST_BACKOFF), rng));
        }
        self.has_reached = false;
    }

    pub fn note_reached(&mut self) {
        self.has_reached = true;
    }

    /// Even a relay without a majority is far better than none, so the device may reach one more node at once.
    pub fn note_lost_session(&mut self) {
        self.has_reached = false;
    }

    /// The device's own path works, so it need not be slow to find out which relays are in reach.
    pub fn note_prompt_pong(&mut self) {
        self.unanswered = Pause::default();
    }

    /// A dial that is turned away at once has cost next to nothing.
    pub fn note_refusal(&mut self) {
        self.unanswered.length = Duration::ZERO;
    }

    pub fn ends_if_served(&self) -> Option<Time> {
        self.served_since.map(|since| since + CALM_AFTER)
    }

    pub fn has_begun(&self) -> bool {
        self.unserved.first_at.is_some()
    }

    pub fn ends_at(&self, is_hurried: bool) -> Time {
        let end = |pause: &Pause| pause.last_at + pause.length * if is_hurried { 1 } else { 2 };
        end(&self.unanswered).max(if self.has_reached { end(&self.unserved) } else { Time(0) })
    }
}
