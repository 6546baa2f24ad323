//! How far one peer has got with this origin's batches, and so whether it is sent the next.
//!
//! A peer is *live* while it answers within a window of time and bytes. Otherwise it is *behind*: it gets only a
//! probe now and then, is told that it has missed batches, and pulls their records. Batches are numbered by their
//! place in the window, and an answer to one speaks for all before it, so a lost batch holds up no other.

use std::collections::VecDeque;
use std::time::Duration;

use tessellate_wire::{Hash, Time};

use super::copies::copy_life;
use crate::owner::timers::WINDOW;
use crate::timers::{LATE, TICK, UNHURRIED_SYNC};

/// Less than a trunk holds.
const WINDOW_BYTES: usize = 24 << 20;
/// Of a peer that answers pings and no batch.
const MAX_IN_FLIGHT: usize = 4096;

#[derive(Default)]
pub struct Progress {
    in_flight: VecDeque<Flight>,
    bytes: usize,
    answered_at: Time,
    /// How many batches the peer was never sent, or never answered.
    pub missed: u64,
    /// Its trunk is full. Pulls would then share that with the batches, and fetch what those carry once more.
    pub is_congested: bool,
    /// So is the node, and nobody else will sign sooner.
    pub are_others_congested: bool,
}

struct Flight {
    root: Hash,
    sent_at: Time,
    bytes: usize,
}

impl Progress {
    /// How long batches queue on their way to a live peer and back. `None` if it is behind.
    pub fn lateness(&self, now: Time, round_trip: Duration) -> Option<Duration> {
        let age = self.in_flight.front().map_or(Duration::ZERO, |oldest| now - oldest.sent_at);
        let lateness = age.saturating_sub(round_trip + UNHURRIED_SYNC);
        let window = if self.is_congested { copy_life(self.are_others_congested) } else { WINDOW };
        (lateness <= window && self.bytes < WINDOW_BYTES).then_some(lateness)
    }

    /// Whether the peer may be sent this batch, which then counts as on its way.
    pub fn admit(&mut self, now: Time, round_trip: Duration, root: Hash, bytes: usize) -> bool {
        let gap = if self.is_congested { WINDOW } else { TICK };
        let is_probe_due = self.in_flight.back().is_none_or(|last| now - last.sent_at >= gap);
        let is_admitted = self.lateness(now, round_trip).is_some() || is_probe_due;
        if is_admitted {
            self.bytes += bytes;
            self.in_flight.push_back(Flight { root, sent_at: now, bytes });
            self.forget(self.in_flight.len().saturating_sub(MAX_IN_FLIGHT));
        }
        is_admitted
    }

    pub fn handle_answer(&mut self, now: Time, root: &Hash) {
        self.answered_at = now;
        let answered = self.in_flight.iter().position(|flight| flight.root == *root);
        self.forget(answered.map_or(0, |index| index + 1));
    }

    /// Whether the peer has answered a later batch than the one sent at this time, or has stopped answering.
    pub fn is_likely_lost(&self, sent_at: Time, now: Time) -> bool {
        self.in_flight.front().is_none_or(|oldest| {
            oldest.sent_at > sent_at || oldest.sent_at == sent_at && now - self.answered_at > LATE
        })
    }

    /// The peer is silent or wants no batches, so what is on its way will not be answered.
    pub fn start_over(&mut self) {
        self.forget(self.in_flight.len());
    }

    fn forget(&mut self, count: usize) {
        self.bytes -= self.in_flight.drain(..count).map(|flight| flight.bytes).sum::<usize>();
        assert!(self.bytes == 0 || !self.in_flight.is_empty());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_stops_answering_gets_only_probes_until_it_answers_one() {
        let root = |ms: u64| Hash::of("batch", &ms);
        let sent = |progress: &mut Progress, second: u64| -> Vec<u64> {
            let times = (1000 * second..1000 * (second + 1)).step_by(10);
            times.filter(|ms| progress.admit(Time(ms * 1000), Duration::ZERO, root(*ms), 100)).collect()
        };
        let mut progress = Progress::default();
        assert_eq!(sent(&mut progress, 0).len(), 100);
        sent(&mut progress, 1);
        let probes = sent(&mut progress, 2);
        assert_eq!(probes.len(), 5);
        progress.handle_answer(Time(3_000_000), &root(probes[4]));
        assert_eq!(sent(&mut progress, 3).len(), 100);
    }
}
