//! When a node next seals batches, starts a sync and sends to its own relay's other nodes.
//!
//! Each of those costs about the same whatever it carries, so a busy node spaces them out.
//! A quiet one does them at once.

use std::time::Duration;

use tessellate_wire::Time;

/// How long a sync that nobody waits for may be put off, in the hope of sharing one.
pub const UNHURRIED_SYNC: Duration = Duration::from_millis(24);

/// An origin that takes more records than this spaces its batches and syncs out in proportion. Larger batches share
/// their signatures, and a topic's records in one share an entry.
const BULK_RECORDS_PER_S: f32 = 10_000.0;
const MOST_STRETCH: f32 = 4.0;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Haste {
    /// It matters only if something else fails.
    Unhurried,
    /// A device is waiting.
    Hurried,
}

/// What there is to do.
#[derive(Clone, Copy)]
pub struct Work {
    pub batches: bool,
    pub links: bool,
    pub sync: Option<Haste>,
}

/// The least time between two batches.
#[derive(Clone, Copy, Default)]
pub struct Spacing {
    pub usual: Duration,
    /// What this node needs for want of processor time, and what its peers do.
    pub own: Duration,
    pub peers: Duration,
}

/// What to do in this turn.
#[derive(Clone, Copy)]
pub struct Beat {
    pub batches: bool,
    pub links: bool,
    pub sync: bool,
}

/// When each was last done.
#[derive(Default)]
pub struct Beats {
    batches: Time,
    links: Time,
    sync: Time,
    /// When the records that the node has taken were last counted, and how many there were.
    counted: (Time, u64),
    records_per_s: f32,
}

impl Beats {
    pub fn count(&mut self, now: Time, records_taken: u64) {
        let (then, taken) = std::mem::replace(&mut self.counted, (now, records_taken));
        self.records_per_s = (records_taken - taken) as f32 / (now - then).as_secs_f32().max(0.001);
    }

    /// A tick does everything.
    pub fn take(&mut self, now: Time, work: Work, spacing: Spacing, is_tick: bool) -> Beat {
        let [batches, links, sync] =
            self.due(work, spacing).map(|due| is_tick || due.is_some_and(|due| due <= now));
        for (is_done, last) in
            [(batches, &mut self.batches), (links, &mut self.links), (sync, &mut self.sync)]
        {
            if is_done {
                *last = now;
            }
        }
        Beat { batches, links, sync }
    }

    pub fn deadline(&self, work: Work, spacing: Spacing) -> Option<Time> {
        self.due(work, spacing).into_iter().flatten().min()
    }

    /// An edit waits for one batch, but for two syncs and perhaps two links, so those come twice as often.
    fn due(&self, work: Work, spacing: Spacing) -> [Option<Time>; 3] {
        let stretch = self.records_per_s / BULK_RECORDS_PER_S;
        let Spacing { usual, own, peers } = spacing;
        let batch_spacing =
            own.max(if stretch > 1.0 { usual.mul_f32(stretch.min(MOST_STRETCH)) } else { usual });
        let sync = |haste| match haste {
            Haste::Hurried => self.sync + batch_spacing / 2,
            Haste::Unhurried => self.sync + UNHURRIED_SYNC,
        };
        [
            work.batches.then(|| self.batches + batch_spacing.max(peers)),
            work.links.then(|| self.links + usual.max(own) / 2),
            work.sync.map(sync),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_bulk_spaces_out_batches_and_syncs() {
        let waits_ms = |records_per_s| {
            let mut beats = Beats::default();
            beats.count(Time(1_000_000), records_per_s);
            let work = Work { batches: true, links: true, sync: Some(Haste::Hurried) };
            let spacing = Spacing { usual: Duration::from_millis(4), ..Spacing::default() };
            beats.due(work, spacing).map(|due| (due.unwrap().0 + 500) / 1000)
        };
        assert_eq!([10_000, 20_000, 90_000].map(waits_ms), [[4, 2, 2], [8, 2, 4], [16, 2, 8]]);
    }
}
