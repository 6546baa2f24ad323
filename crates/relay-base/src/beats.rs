//! When a node next seals batches, starts a sync and sends to its own relay's other nodes.
//!
//! Each of those costs about the same whatever it carries, and so does waking up. So a busy node does them all in one
//! turn, the *beat*. A quiet one has beats saved up, and does them at once. Only what is [`Haste::Urgent`] is done
//! between beats.

use std::time::Duration;

use tessellate_wire::Time;

use crate::timers::{STARVED_BEAT, UNHURRIED_SYNC};

/// Enough for the steps of one request.
const SAVED_UP_BEATS: u32 = 8;

/// For each of these rates that an origin's records exceed, it leaves out a beat between two batches. Its viewers do not
/// wait for those, and all five relays are spared signatures, packets and syncs.
const STEADY_RECORDS_PER_S: [f32; 2] = [200.0, 800.0];
/// An origin that takes more records than this spaces its batches and syncs out in proportion. Larger batches share
/// their signatures, and a topic's records in one share an entry.
const BULK_RECORDS_PER_S: f32 = 10_000.0;
const MOST_STRETCH: f32 = 4.0;
/// So many records cost far more than the batch or sync that they share. Waiting for more would save an overloaded node
/// next to nothing, and make devices recall their edits and peers pull what is still in an open batch.
const ENOUGH_RECORDS: f32 = 128.0;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Haste {
    /// It matters only if something else fails.
    #[default]
    Unhurried,
    /// A device is waiting.
    Hurried,
    /// An edit is waiting to be seen or saved.
    Urgent,
}

/// What there is to do.
#[derive(Clone, Copy)]
pub struct Work {
    pub batches: bool,
    pub links: Option<Haste>,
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
    /// What has gathered since the last such sync is signed first.
    pub signs: bool,
    /// The sync also serves what has been put off as [`Haste::Unhurried`].
    pub unhurried: bool,
    /// The node can afford to send records ahead of their batch.
    pub forwards: bool,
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
    copied: u64,
    copies_per_s: f32,
}

impl Beats {
    /// The node has put this many records in batches since the last call, and has `copied` so many since its start.
    pub fn count(&mut self, now: Time, records: usize, copied: u64) {
        let seconds = (now - std::mem::replace(&mut self.counted_at, now)).as_secs_f32().max(0.001);
        self.records_per_s = records as f32 / seconds;
        self.copies_per_s = (copied - std::mem::replace(&mut self.copied, copied)) as f32 / seconds;
    }

    pub fn take(&mut self, now: Time, work: Work, spacing: Spacing) -> Beat {
        let has_synced = std::mem::take(&mut self.has_synced);
        let needed = spacing.own.max(spacing.peers);
        let forwards = self.records_per_s <= BULK_RECORDS_PER_S && needed.max(spacing.usual) < STARVED_BEAT;
        let has_time = forwards && needed <= spacing.usual;
        if now < self.next {
            let [links, sync] = [work.links, work.sync].map(|haste| has_time && haste == Some(Haste::Urgent));
            // What nobody waits for goes along, and so needs no sync of its own.
            let unhurried = sync && now >= self.unhurried + UNHURRIED_SYNC / 2;
            if sync {
                self.sync = now;
            }
            if unhurried {
                self.unhurried = now;
            }
            let links = links || has_synced;
            return Beat { batches: false, links, sync, signs: unhurried, unhurried, forwards };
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
        Beat { batches, links, sync, signs: sync, unhurried, forwards }
    }

    pub fn deadline(&self, work: Work, spacing: Spacing) -> Option<Time> {
        self.due(work, spacing).into_iter().flatten().min().map(|due| due.max(self.next))
    }

    /// Batches and syncs may leave beats out. An edit waits for one batch and two syncs, so syncs leave out fewer.
    fn due(&self, work: Work, Spacing { usual, own, peers }: Spacing) -> [Option<Time>; 3] {
        let for_bulk = usual.mul_f32(MOST_STRETCH.min(self.records_per_s / BULK_RECORDS_PER_S));
        let left_out = STEADY_RECORDS_PER_S.iter().filter(|rate| self.records_per_s > **rate).count() as u32;
        let for_load = usual * (1 + left_out);
        let until_enough =
            |per_s: f32| Duration::from_secs_f32(ENOUGH_RECORDS / per_s.max(1.0)).max(STARVED_BEAT);
        let own = own.min(until_enough(self.records_per_s + self.copies_per_s)).max(for_bulk);
        let peers = peers.min(until_enough(self.records_per_s));
        // To the nearest beat.
        let after =
            |last: Time, spacing: Duration| if spacing > usual { last + (spacing - usual / 2) } else { last };
        let sync = |haste| match haste {
            Haste::Hurried | Haste::Urgent => after(self.sync, own / 2),
            Haste::Unhurried => self.unhurried + UNHURRIED_SYNC,
        };
        [
            work.batches.then(|| after(self.batches, own.max(peers).max(for_load))),
            work.links.map(|_| self.next),
            work.sync.map(sync),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SPACING: Spacing =
        Spacing { usual: Duration::from_millis(5), own: Duration::ZERO, peers: Duration::ZERO };
    const ALL: Work = Work { batches: true, links: Some(Haste::Hurried), sync: Some(Haste::Hurried) };

    /// How many batches, frames on links, syncs and unhurried steps come in a second with a turn each millisecond.
    fn counts(records_per_s: usize, work: Work) -> [u32; 4] {
        let (mut beats, mut counts) = (Beats::default(), [0; 4]);
        beats.count(Time(1_000_000), records_per_s, 0);
        for ms in 1000..3000 {
            let Beat { batches, links, sync, unhurried, .. } = beats.take(Time(1000 * ms), work, SPACING);
            for (count, is_done) in counts.iter_mut().zip([batches, links, sync, unhurried]) {
                *count += u32::from(is_done && ms >= 2000);
            }
        }
        counts
    }

    #[test]
    fn a_busy_node_does_everything_once_a_beat() {
        assert_eq!(counts(200, ALL), [200, 200, 200, 40]);
        assert_eq!(counts(0, Work { sync: Some(Haste::Unhurried), ..ALL }), [200, 200, 40, 40]);
    }

    #[test]
    fn bulk_spaces_out_batches_and_syncs() {
        assert_eq!(counts(25_000, ALL)[..3], [67, 200, 200]);
        assert_eq!(counts(90_000, ALL)[..3], [50, 200, 100]);
    }

    #[test]
    fn a_loaded_node_spaces_out_its_batches_and_nothing_else() {
        assert_eq!(counts(500, ALL), [100, 200, 200, 40]);
        assert_eq!(counts(2_000, ALL), [67, 200, 200, 40]);
    }

    #[test]
    fn what_is_urgent_waits_for_a_beat_only_in_bulk() {
        let urgent = Work { links: Some(Haste::Urgent), sync: Some(Haste::Urgent), ..ALL };
        assert_eq!(counts(2_000, urgent)[..3], [67, 1000, 1000]);
        assert_eq!(counts(90_000, urgent), counts(90_000, ALL));
    }

    #[test]
    fn what_is_unhurried_shares_the_urgent_syncs() {
        let (mut beats, mut last_served, mut syncs) = (Beats::default(), 0, 0);
        beats.count(Time(1_000_000), 2_000, 0);
        for ms in 1000..3100 {
            let sync = Some(if ms % 7 == 0 { Haste::Urgent } else { Haste::Unhurried });
            let beat = beats.take(Time(1000 * ms), Work { sync, ..ALL }, SPACING);
            last_served = if beat.unhurried { ms } else { last_served };
            syncs += u32::from(beat.sync && ms >= 2400);
            assert!(ms - last_served < 25);
        }
        assert_eq!(syncs, 100);
    }

    #[test]
    fn a_quiet_node_takes_the_steps_of_a_request_at_once() {
        let mut beats = Beats::default();
        let prompt = (0..20).take_while(|step| beats.take(Time(1_000_000 + step), ALL, SPACING).sync);
        assert_eq!(prompt.count(), SAVED_UP_BEATS as usize + 1);
    }
}
