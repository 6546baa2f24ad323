//! When a node that has no beats saved up takes its next turn.
//!
//! A turn costs as much as ten writes to devices before it has done anything, since it wakes a thread whose code has
//! left the processor's cache and sends each peer a packet. So one turn comes between two beats, or none if time is short.

use std::ops::Range;
use std::time::{Duration, Instant};

use crate::timers::{BACKLOG_TURN, PACE_REVIEWED_EVERY};

/// The shares of its time in turns from which a node is busy, and below which it no longer is. Fewer turns take about
/// a fifth less, so it stays busy only while it would be so with both.
const BUSY_FROM: f32 = 0.55;
const BUSY_UNTIL: f32 = 0.45;

pub struct Pace {
    usual: Duration,
    is_busy: bool,
    reviewed_at: Instant,
    worked: Duration,
}

impl Pace {
    pub fn new(usual: Duration, now: Instant) -> Pace {
        Pace { usual, is_busy: false, reviewed_at: now, worked: Duration::ZERO }
    }

    pub fn note_turn(&mut self, began: Instant, took: Duration) {
        self.worked += took;
        let span = (began + took).saturating_duration_since(self.reviewed_at);
        if span >= PACE_REVIEWED_EVERY {
            let share = std::mem::take(&mut self.worked).div_duration_f32(span);
            self.is_busy = share >= if self.is_busy { BUSY_UNTIL } else { BUSY_FROM };
            self.reviewed_at += span;
        }
    }

    /// How much longer arrivals gather than the ladder has asked for. That is no sign of strain.
    pub fn chosen_wait(&self, stretch: u32) -> Duration {
        self.usual * (self.is_busy && stretch == 1).into()
    }

    /// The next turn comes at the end of this, or within it once a sync has ended. `stretch` is the ladder's.
    pub fn next_turn(&self, last: Instant, beat: Instant, stretch: u32, has_backlog: bool) -> Range<Instant> {
        let spacing = self.usual * stretch + self.chosen_wait(stretch);
        if has_backlog {
            // The scheduler's grants are for each turn, so a longer rest would serve what waits more slowly.
            last..beat.min(last + spacing.min(BACKLOG_TURN))
        } else if beat <= last + spacing * 3 / 2 {
            beat..beat
        } else {
            last + spacing / 2..last + spacing
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn one_turn_comes_between_beats_however_early_a_sync_ends() {
        let (start, pace) = (Instant::now(), Pace::new(MS * 5 / 2, Instant::now()));
        let beat = start + 5 * MS;
        let between = pace.next_turn(start, beat, 1, false);
        assert_eq!(between, start + MS * 5 / 4..start + MS * 5 / 2);
        assert_eq!(
            [between.start, between.end].map(|at| pace.next_turn(at, beat, 1, false)),
            [beat..beat, beat..beat]
        );
        assert_eq!(pace.next_turn(start, beat, 1, true), start..start + MS);
    }

    #[test]
    fn a_busy_node_turns_only_at_beats_until_it_would_not_be_busy_with_more_turns() {
        let (mut now, mut pace) = (Instant::now(), Pace::new(MS * 5 / 2, Instant::now()));
        let mut waits_for_beat_at = |percent: u32| {
            for _ in 0..400 {
                now += 5 * MS;
                pace.note_turn(now, 5 * MS * percent / 100);
            }
            pace.next_turn(now, now + 5 * MS, 1, false).is_empty()
        };
        assert_eq!([50, 60, 50, 40, 50].map(&mut waits_for_beat_at), [false, true, true, false, false]);
    }
}
