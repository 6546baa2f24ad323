//! How far apart a node that is short of processor time asks for batches to be.
//!
//! A batch costs each relay two signatures, a sync and some packets, whatever it carries. So a node that cannot take
//! 250 a second from each origin can still take all their records in 30.

use std::time::Duration;

const WIDEST_SPACING: Duration = Duration::from_millis(32);
const FIRST_SPACING: Duration = Duration::from_millis(8);
/// The spacing halves in about four seconds, and ends at the usual one.
const EASING_TICKS: u32 = 32;

#[derive(Default)]
pub struct Breather {
    spacing: Duration,
    /// Since the last tick.
    was_behind: bool,
}

impl Breather {
    pub fn spacing(&self) -> Duration {
        self.spacing
    }

    /// Whether the node has lately been behind for more than a moment.
    pub fn is_winded(&self) -> bool {
        self.spacing > FIRST_SPACING
    }

    /// Whether wider batches have not been enough, or not yet.
    pub fn is_spent(&self) -> bool {
        self.spacing == WIDEST_SPACING
    }

    pub fn note_behind(&mut self) {
        self.was_behind = true;
    }

    pub fn tick(&mut self) {
        self.spacing = match std::mem::take(&mut self.was_behind) {
            true => (self.spacing * 2).clamp(FIRST_SPACING, WIDEST_SPACING),
            false if self.spacing < FIRST_SPACING / 2 => Duration::ZERO,
            false => self.spacing - self.spacing / EASING_TICKS,
        };
    }
}
