//! Which admin may renew the group's boards for an add. One snapshot serves all who add at once.
//!
//! Turns by the devices' clocks would all come due when commits or devices are slow. This affects only cost.

use tessellate_wire::Time;

use crate::timers::RENEWED_WITHIN;

const MOST_DOUBLINGS: u32 = 3;

#[derive(Default)]
pub struct Renewer {
    /// Its session, and when the turn may go to another.
    holder: Option<(u64, Time)>,
    /// How many turns in a row have run out.
    lapses: u32,
}

impl Renewer {
    /// Returns whether the session has the turn.
    pub fn ask(&mut self, session: u64, now: Time, is_connected: impl Fn(u64) -> bool) -> bool {
        match self.holder {
            Some((holder, _)) if holder == session => return true,
            Some((_, until)) if until <= now => self.lapses += 1,
            Some((holder, _)) if is_connected(holder) => return false,
            _ => {}
        }
        self.holder = Some((session, now + RENEWED_WITHIN * (1 << self.lapses.min(MOST_DOUBLINGS))));
        true
    }

    pub fn end(&mut self, session: u64) {
        if self.holder.is_some_and(|(holder, _)| holder == session) {
            *self = Renewer::default();
        }
    }
}
