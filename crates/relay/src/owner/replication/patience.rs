//! How long a batch waits for what it builds on before the node pulls that.
//!
//! On a node that is merely behind, the missing records are queued and not lost. Pulling them makes it
//! handle them twice, the second time against the disk, and it never catches up.

use std::time::Duration;

use tessellate_wire::Time;
use tessellate_wire::budget::Budget;

/// Long enough for mere reordering to sort itself out.
const SHORTEST: Duration = Duration::from_millis(40);
const LONGEST: Duration = Duration::from_secs(2);
/// Time to pull what an outage has cost. Batches bring some of it again, which is no sign of haste.
const OUTAGE_TICKS: u8 = 15;
/// Each may read the table, so this is about a twentieth of the main thread.
const REPEATS_CHECKED_PER_S: u64 = 1_000;
const REPEATS_BURST: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Patience {
    extra: Duration,
    /// Since the last tick.
    pub has_pulled: bool,
    /// Whether, since the last tick, a batch has brought records that were here already.
    pub has_repeats: bool,
    repeat_checks: Budget,
    /// Ticks for which gaps are put down to an outage.
    outage_ticks: u8,
}

impl Patience {
    pub fn wait(&self) -> Duration {
        SHORTEST + self.extra
    }

    /// A peer has fallen silent or come back, so what is missing now is lost and not queued.
    pub fn note_outage(&mut self) {
        (self.extra, self.outage_ticks) = (Duration::ZERO, OUTAGE_TICKS);
    }

    pub fn tick(&mut self) {
        let was_hasty = self.has_pulled && self.has_repeats && self.outage_ticks == 0;
        self.outage_ticks = self.outage_ticks.saturating_sub(1);
        let wait = if was_hasty { LONGEST.min(self.wait() * 3) } else { self.wait() * 15 / 16 };
        (self.extra, self.has_pulled, self.has_repeats) = (wait.saturating_sub(SHORTEST), false, false);
    }

    /// Whether to compare a run with what is stored in its place. If not, the receipt leaves it out.
    pub fn may_check_repeat(&mut self, now: Time) -> bool {
        self.has_repeats = true;
        self.repeat_checks.try_spend(now, 1, REPEATS_CHECKED_PER_S, REPEATS_BURST).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_needless_pulls_lengthen_the_wait() {
        let mut patience = Patience::default();
        let mut wait_after = |has_pulled, has_repeats| {
            for _ in 0..100 {
                (patience.has_pulled, patience.has_repeats) = (has_pulled, has_repeats);
                patience.tick();
            }
            patience.wait()
        };
        assert_eq!(wait_after(true, false), SHORTEST);
        assert_eq!(wait_after(true, true), LONGEST);
        assert_eq!(wait_after(false, true), SHORTEST);
    }

    #[test]
    fn what_an_outage_has_cost_is_pulled_at_once() {
        let mut patience = Patience { extra: LONGEST, ..Patience::default() };
        patience.note_outage();
        (patience.has_pulled, patience.has_repeats) = (true, true);
        patience.tick();
        assert_eq!(patience.wait(), SHORTEST);
    }
}
