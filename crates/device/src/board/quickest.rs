//! Which other relay answers a device's questions first.
//!
//! All are asked until one has won. A race during an outage or a hiccup has the wrong winner, so races are
//! repeated: soon after a change, and ever more rarely while the same relay wins.

use std::time::Duration;

use tessellate_wire::{RelayId, RelaySet, Time};

use super::timers::{FIRST_TERM, LONGEST_TERM, SHORTEST_TERM};

const TERM_GROWTH: u32 = 4;

#[derive(Default)]
pub(super) struct Quickest {
    /// The own relay, and those that it hears from.
    field: Option<(RelayId, RelaySet)>,
    raced_at: Time,
    is_decided: bool,
    winner: Option<RelayId>,
    /// From `raced_at`. Zero after a change.
    term: Duration,
}

impl Quickest {
    /// The one other relay to ask, or `None` for all.
    pub fn choose(&mut self, own: RelayId, reachable: RelaySet, is_late: bool, now: Time) -> Option<RelayId> {
        let has_changed = self.field.replace((own, reachable)) != Some((own, reachable));
        if has_changed {
            self.term = Duration::ZERO;
        }
        if has_changed || (self.is_decided && (is_late || now >= self.raced_at + self.term)) {
            (self.raced_at, self.is_decided) = (now, false);
        }
        self.winner.filter(|_| self.is_decided)
    }

    /// Returns whether the relay is the quickest. An answer to an earlier question had a head start.
    pub fn note_answer(&mut self, relay: RelayId, asked_at: Time) -> bool {
        if !self.is_decided && asked_at >= self.raced_at {
            self.is_decided = true;
            self.term = match self.winner.replace(relay) {
                None => FIRST_TERM,
                Some(last) if last == relay => (self.term * TERM_GROWTH).clamp(SHORTEST_TERM, LONGEST_TERM),
                Some(_) => SHORTEST_TERM,
            };
        }
        self.is_decided && self.winner == Some(relay)
    }
}
