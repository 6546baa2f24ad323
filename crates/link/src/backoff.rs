//! Dialling ever more rarely while no relay answers promptly.
//!
//! The networks of all five may be full. Handshakes would then keep them full, long after the load had gone.

use std::time::Duration;

use tessellate_wire::{Rng, Time};

use super::timers::{GIVE_UP_AFTER, LONGEST_BACKOFF};
use crate::agenda::jittered;

/// The pause is this part of the time that the trouble has lasted, so it adds no more than that to an outage.
const SHARE: u32 = 4;

/// Of the dials that a device makes because it has no relay that serves it.
#[derive(Default)]
pub(super) struct Backoff {
    first_at: Option<Time>,
    last_at: Time,
    pause: Duration,
}

impl Backoff {
    pub fn note_dial(&mut self, now: Time, rng: &mut Rng) {
        let lasted = (now - *self.first_at.get_or_insert(now)).saturating_sub(GIVE_UP_AFTER);
        (self.last_at, self.pause) = (now, jittered((lasted / SHARE).min(LONGEST_BACKOFF), rng));
    }

    pub fn has_begun(&self) -> bool {
        self.first_at.is_some()
    }

    /// A dial that is turned away at once has cost next to nothing.
    pub fn note_refusal(&mut self) {
        self.pause = Duration::ZERO;
    }

    pub fn ends_at(&self, is_hurried: bool) -> Time {
        self.last_at + if is_hurried { self.pause } else { 2 * self.pause }
    }
}
