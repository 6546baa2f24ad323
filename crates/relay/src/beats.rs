//! When a node next seals batches, starts a sync and sends to its own relay's other nodes.
//!
//! Each of those costs about the same whatever it carries, and so does waking up. So a busy node does them all in one
//! turn, the *beat*, and rests until the next. A quiet one has beats saved up, and does them at once.

use std::time::Duration;

use tessellate_wire::Time;

use crate::timers::UNHURRIED_SYNC;

/// Enough for the steps of one request.
const SAVED_UP_BEATS: u32 = 8;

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

#[derive(Clone, Copy, Default)]
pub struct Spacing {
    /// Between two beats.
    pub usual: Duration,
    /// Between two batches: what this node needs for want of processor time, and what its peers do.
    pub own: Duration,
    pub peers: Duration,
}

/// What to do in this turn.
#[derive(Clone, Copy, Default)]
pub struct Beat {
    pub batches: bool,
    pub links: bool,
    pub sync: bool,
    /// The sync also serves what has been put off as [`Haste::Unhurried`].
    pub unhurried: bool,
}

#[derive(Default)]
pub struct Beats {
    /// In the past while beats are saved up.
    pub next: Time,
    /// When each was last done.
    batches: Time,
    sync: Time,
    unhurried: Time,
    /// A sync has ended in this turn, and devices at other nodes wait for what it has released.
    pub has_synced: bool,
    counted_at: Time,
    records_per_s: f32,
    /// Batches leave out every second beat. See [`crate::Node::set_loaded`].
    pub is_loaded: bool,
}

impl Beats {
    /// The node has put this many records in batches since the last call.
    pub fn count(&mut self, now: Time, records: usize) {
        let then = std::mem::replace(&mut self.counted_at, now);
        self.records_per_s = records as f32 / (now - then).as_secs_f32().max(0.001);
    }

    pub fn take(&mut self, now: Time, work: Work, spacing: Spacing) -> Beat {
        let has_synced = std::mem::take(&mut self.has_synced);
        if now < self.next {
            return Beat { links: has_synced, ..Beat::default() };
        }
        let [batches, links, sync] = self.due(work, spacing).map(|due| due.is_some_and(|due| due <= now));
        let unhurried = sync && now >= self.unhurried + UNHURRIED_SYNC;
        for (is_done, last) in
            [(batches, &mut self.batches), (sync, &mut self.sync), (unhurried, &mut self.unhurried)]
        {
            if is_done {
                *last = now;
            }
        }
        let owed = (now - self.next).saturating_sub(spacing.usual * SAVED_UP_BEATS);
        self.next = self.next + owed + spacing.usual;
        Beat { batches, links, sync, unhurried }
    }

    pub fn deadline(&self, work: Work, spacing: Spacing) -> Option<Time> {
        self.due(work, spacing).into_iter().flatten().min().map(|due| due.max(self.next))
    }

    /// Batches and syncs may leave beats out. An edit waits for one batch and two syncs, so syncs leave out fewer.
    fn due(&self, work: Work, Spacing { usual, own, peers }: Spacing) -> [Option<Time>; 3] {
        let for_bulk = usual.mul_f32(MOST_STRETCH.min(self.records_per_s / BULK_RECORDS_PER_S));
        let for_load = if self.is_loaded { 2 * usual } else { Duration::ZERO };
        let own = own.max(for_bulk).max(for_load);
        // To the nearest beat.
        let after =
            |last: Time, spacing: Duration| if spacing > usual { last + (spacing - usual / 2) } else { last };
        let sync = |haste| match haste {
            Haste::Hurried => after(self.sync, own / 2),
            Haste::Unhurried => self.unhurried + UNHURRIED_SYNC,
        };
        [
            work.batches.then(|| after(self.batches, own.max(peers))),
            work.links.then_some(self.next),
            work.sync.map(sync),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SPACING: Spacing =
        Spacing { usual: Duration::from_millis(5), own: Duration::ZERO, peers: Duration::ZERO };
    const ALL: Work = Work { batches: true, links: true, sync: Some(Haste::Hurried) };

    /// How many batches, frames on links, syncs and unhurried steps come in a second with a turn each millisecond.
    fn counts(records_per_s: usize, work: Work) -> [u32; 4] {
        counts_of(Beats::default(), records_per_s, work)
    }

    fn counts_of(mut beats: Beats, records_per_s: usize, work: Work) -> [u32; 4] {
        let mut counts = [0; 4];
        beats.count(Time(1_000_000), records_per_s);
        for ms in 1000..3000 {
            let Beat { batches, links, sync, unhurried } = beats.take(Time(1000 * ms), work, SPACING);
            for (count, is_done) in counts.iter_mut().zip([batches, links, sync, unhurried]) {
                *count += u32::from(is_done && ms >= 2000);
            }
        }
        counts
    }

    #[test]
    fn a_busy_node_does_everything_once_a_beat() {
        assert_eq!(counts(10_000, ALL), [200, 200, 200, 40]);
        assert_eq!(counts(0, Work { sync: Some(Haste::Unhurried), ..ALL }), [200, 200, 40, 40]);
    }

    #[test]
    fn bulk_spaces_out_batches_and_syncs() {
        assert_eq!(counts(25_000, ALL)[..3], [100, 200, 200]);
        assert_eq!(counts(90_000, ALL)[..3], [50, 200, 100]);
    }

    #[test]
    fn a_loaded_node_halves_its_batches_and_nothing_else() {
        let loaded = || Beats { is_loaded: true, ..Beats::default() };
        assert_eq!(counts_of(loaded(), 2_000, ALL), [100, 200, 200, 40]);
        assert_eq!(counts_of(loaded(), 90_000, ALL), counts(90_000, ALL));
    }

    #[test]
    fn a_quiet_node_takes_the_steps_of_a_request_at_once() {
        let mut beats = Beats::default();
        let prompt = (0..20).take_while(|step| beats.take(Time(1_000_000 + step), ALL, SPACING).sync);
        assert_eq!(prompt.count(), SAVED_UP_BEATS as usize + 1);
    }
}
