//! Signs that slowness comes from load, not failure.
//!
//! Moving and resending make more work, so on a busy system quick timeouts feed on themselves. Every
//! timeout that leads to either is stretched while there are such signs.

use std::time::Duration;

use tessellate_wire::Time;

const MAX_LEVEL: u32 = 3;
/// The level falls by one, and the slowest answer is halved, after each such span of calm.
const CALM: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct Strain {
    level: u32,
    raised_at: Time,
    moved_at: Option<Time>,
    slowest: Duration,
    slowest_at: Time,
    pub answered_at: Option<Time>,
}

impl Strain {
    /// A relay was suspected and then answered, or the device itself ran late.
    pub fn raise(&mut self, now: Time) {
        (self.level, self.raised_at) = ((self.level(now) + 1).min(MAX_LEVEL), now);
    }

    /// The device has had to change relay. Once may be a failure.
    pub fn note_move(&mut self, now: Time) {
        if self.moved_at.replace(now).is_some_and(|last| now - last < 2 * CALM) {
            self.raise(now);
        }
    }

    /// A record took this long to be saved.
    pub fn note_answer(&mut self, took: Duration, now: Time) {
        self.answered_at = Some(now);
        if took >= self.slowest(now) {
            (self.slowest, self.slowest_at) = (took, now);
        }
    }

    pub fn factor(&self, now: Time) -> u32 {
        1 << self.level(now)
    }

    /// How long to wait for work that `usual` is ample for on a calm system.
    pub fn stretch(&self, usual: Duration, now: Time) -> Duration {
        (usual * self.factor(now)).max(3 * self.slowest(now)).min(usual * (1 << MAX_LEVEL))
    }

    fn level(&self, now: Time) -> u32 {
        self.level.saturating_sub(calm_spans(self.raised_at, now))
    }

    fn slowest(&self, now: Time) -> Duration {
        self.slowest / (1 << calm_spans(self.slowest_at, now))
    }
}

fn calm_spans(since: Time, now: Time) -> u32 {
    ((now - since).as_secs() / CALM.as_secs()).min(16) as u32
}
