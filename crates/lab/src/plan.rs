//! One worker's share of a workload, which follows from the seed alone.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use tessellate_wire::{Hash, RelayId};

use crate::time::{self, Micros};
use crate::workload::{Region, TeamClass, Timeline, Workload};

/// The `index`th of `count` workers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    pub index: usize,
    pub count: usize,
}

#[derive(Debug, Clone, PartialEq)]
pub struct TeamPlan {
    pub class: usize,
    pub number: usize,
    pub seed: u64,
    /// Founding members, then guests.
    pub regions: Vec<Region>,
    pub founders: usize,
    pub writers: usize,
    /// The devices whose edits and views are timed in a full group, in order: the first, the last, and evenly between.
    pub timed_devices: Vec<usize>,
    /// So many of the first devices are full too, in the first group.
    full_admins: usize,
    pub groups: Vec<GroupPlan>,
    pub changes_per_s: f64,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct GroupPlan {
    /// This group's part of its class's edits.
    pub weight: f64,
    pub is_full: bool,
    pub is_audited: bool,
}

/// Running totals of groups' weights, for picking one at random.
#[derive(Clone)]
pub struct Weights(Vec<f64>);

/// Moments of a Poisson process whose rate changes with the phase.
pub struct Arrivals {
    /// The end of each phase that is still to come, last first, with its events a second.
    rates: Vec<(Micros, f64)>,
    at: f64,
    rng: SmallRng,
}

/// Teams are dealt out in turn, busiest first, so workers get about the same load. Those with timed devices go round
/// first, and then each size in turn, since both recur at even gaps and would otherwise fall to the same few workers.
pub fn teams(workload: &Workload, seed: u64, share: Share) -> Vec<TeamPlan> {
    let reserved = reserved_workers(workload, share.count);
    let (mut taken, mut shared) = (0, (reserved..share.count).cycle());
    let mut plans = Vec::new();
    for (index, class) in workload.teams.iter().enumerate() {
        let total_weight = (0..class.count * class.groups).map(|rank| zipf(class, rank)).sum();
        let mut own = (taken..reserved.min(taken + class.own_workers)).cycle();
        taken += class.own_workers;
        let has_burst = workload.has_burst(index);
        let mut mine: Vec<usize> = (0..class.count).collect();
        let is_timed = |number| (0..class.groups).any(|group| is_full(class, number, group));
        let sizes = class.devices[1] - class.devices[0] + 1;
        mine.sort_by_cached_key(|number| (!is_timed(*number), number % sizes));
        mine.retain(|_| own.next().or_else(|| shared.next()) == Some(share.index));
        mine.sort_unstable();
        let mine = mine.into_iter().map(|number| TeamPlan::new(class, index, number, seed, total_weight));
        plans.extend(mine.map(|plan| if has_burst { plan.with_full_admins(class) } else { plan }));
    }
    plans
}

/// Classes with workers of their own get the first ones, if that leaves any of `count` for the rest.
pub fn reserved_workers(workload: &Workload, count: usize) -> usize {
    let wanted = workload.teams.iter().map(|class| class.own_workers).sum();
    if wanted < count { wanted } else { 0 }
}

pub fn derive_seed(seed: u64, purpose: &str, number: usize) -> u64 {
    u64::from_le_bytes(*Hash::of(purpose, &(seed, number)).0.first_chunk().expect("a hash is longer"))
}

impl TeamPlan {
    fn new(class: &TeamClass, index: usize, number: usize, run_seed: u64, total_weight: f64) -> TeamPlan {
        let seed = derive_seed(run_seed, &class.name, number);
        let mut rng = SmallRng::seed_from_u64(seed);
        let sizes = class.devices[1] - class.devices[0] + 1;
        let founders = class.devices[0] + number % sizes;
        let devices = founders + class.guests;
        let writers = class.writers.map_or(devices, |writers| writers.min(devices));

        // Dividing by the number of sizes gives every size the same regions and the same full share.
        let nth_of_size = number / sizes;
        let home = RelayId::ALL[(nth_of_size + number % sizes + index) % RelayId::ALL.len()];
        let is_spanning = rng.random_bool(class.spanning);
        let regions = (0..devices).map(|device| {
            let anywhere = RelayId::ALL[rng.random_range(0..RelayId::ALL.len())];
            let fixed = if device < writers { class.writers_region } else { class.readers_region };
            fixed.unwrap_or(if is_spanning && device > 0 { anywhere } else { home })
        });
        let regions = regions.collect();

        let groups = (0..class.groups).map(|group| {
            let (nth, is_full) = (quietness(class, number, group), is_full(class, number, group));
            GroupPlan {
                weight: zipf(class, group * class.count + number) / total_weight,
                is_full,
                is_audited: is_full
                    && is_chosen((nth as f64 * class.full_share).ceil() as usize, class.audit_share),
            }
        });
        let changes_per_s = class.changes_per_min / 60.0 / class.count as f64;
        let full = class.full_devices.map_or(devices, |full| full.min(devices));
        let timed_devices = (0..full).map(|nth| nth * (devices - 1) / (full - 1).max(1)).collect();
        TeamPlan {
            class: index,
            number,
            seed,
            regions,
            founders,
            writers,
            timed_devices,
            full_admins: 0,
            groups: groups.collect(),
            changes_per_s,
        }
    }

    /// A light device adds members without the snapshot that a user's device would make first.
    fn with_full_admins(mut self, class: &TeamClass) -> TeamPlan {
        self.groups[0].is_full = true;
        TeamPlan { full_admins: class.admins, ..self }
    }

    pub fn edits_per_writer_s(&self, class: &TeamClass, weights: &Weights) -> f64 {
        class.edits_per_s * weights.total() / self.writers.min(self.founders) as f64
    }

    pub fn is_full(&self, group: usize, device: usize) -> bool {
        self.is_timed(group, device) || group == 0 && device < self.full_admins
    }

    pub fn is_timed(&self, group: usize, device: usize) -> bool {
        self.groups[group].is_full && self.timed_devices.binary_search(&device).is_ok()
    }
}

impl Weights {
    pub fn new(groups: &[GroupPlan]) -> Weights {
        let totals = groups.iter().scan(0.0, |total, group| {
            *total += group.weight;
            Some(*total)
        });
        Weights(totals.collect())
    }

    pub fn total(&self) -> f64 {
        self.0.last().copied().unwrap_or(0.0)
    }

    pub fn pick(&self, rng: &mut SmallRng) -> usize {
        let draw = rng.random::<f64>() * self.total();
        self.0.partition_point(|total| *total < draw)
    }
}

impl Arrivals {
    pub fn new(timeline: &Timeline, class: &TeamClass, per_s: f64, seed: u64) -> Arrivals {
        let rates = timeline.phases.iter().rev().map(|(span, phase)| {
            (span.end, if class.is_active_in(&phase.name) { per_s * phase.load } else { 0.0 })
        });
        Arrivals { rates: rates.collect(), at: 1.0, rng: SmallRng::seed_from_u64(seed) }
    }
}

impl Iterator for Arrivals {
    type Item = Micros;

    fn next(&mut self) -> Option<Micros> {
        loop {
            let (end, per_s) = *self.rates.last()?;
            let gap_s = exponential(&mut self.rng) / per_s;
            self.at += gap_s * f64::from(time::from_seconds(1.0));
            if self.at < f64::from(end) {
                return Some(self.at as Micros);
            }
            self.at = end.into();
            self.rates.pop();
        }
    }
}

/// A draw with a mean of one.
pub fn exponential(rng: &mut SmallRng) -> f64 {
    -rng.random_range(f64::MIN_POSITIVE..1.0).ln()
}

/// Picks the first, and after it at least `share` of any number of candidates, evenly.
pub fn is_chosen(nth: usize, share: f64) -> bool {
    ((nth + 1) as f64 * share).ceil() > (nth as f64 * share).ceil()
}

fn is_full(class: &TeamClass, number: usize, group: usize) -> bool {
    is_chosen(quietness(class, number, group), class.full_share)
}

/// Counts groups of one size from the quiet end, so that full groups are not busier than their share.
fn quietness(class: &TeamClass, number: usize, group: usize) -> usize {
    // No full device keeps up with a whole team that writes as fast as it can.
    if class.count == 1 || class.window.is_some() {
        return class.groups - 1 - group;
    }
    (class.count - 1 - number) / (class.devices[1] - class.devices[0] + 1)
}

fn zipf(class: &TeamClass, rank: usize) -> f64 {
    ((rank + 1 + class.flat_top) as f64).powf(-class.skew)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Overrides;

    fn workload() -> Workload {
        let text = "
            teams = [{ name = 't', count = 900, devices = [2, 4], skew = 1.0, full_share = 0.01, spanning = 0.5 }]
            phases = [{ name = 'a', seconds = 10 }, { name = 'b', seconds = 10, load = 0 }, { name = 'c', seconds = 10, load = 2 }]";
        Workload::parse(text, &Overrides::default()).unwrap()
    }

    #[test]
    fn shares_make_up_the_same_whole_for_any_number_of_workers() {
        let whole = teams(&workload(), 7, Share { index: 0, count: 1 });
        let mut parts: Vec<_> =
            (0..7).flat_map(|index| teams(&workload(), 7, Share { index, count: 7 })).collect();
        parts.sort_by_key(|team| team.number);
        assert_eq!(parts, whole);
        assert!((whole.iter().map(|team| team.groups[0].weight).sum::<f64>() - 1.0).abs() < 1e-9);
        assert_ne!(teams(&workload(), 8, Share { index: 0, count: 1 }), whole);
    }

    #[test]
    fn teams_with_their_own_workers_share_them_with_no_others() {
        let mut workload = workload();
        workload.teams.push(TeamClass { name: "apart".into(), own_workers: 2, ..workload.teams[0].clone() });
        let classes =
            |index| teams(&workload, 1, Share { index, count: 3 }).into_iter().map(|team| team.class);
        assert!(classes(0).chain(classes(1)).eq([1; 900]) && classes(2).eq([0; 900]));
    }

    #[test]
    fn every_size_has_its_share_of_full_groups() {
        let teams = teams(&workload(), 1, Share { index: 0, count: 1 });
        for size in 2..=4 {
            let full = teams.iter().filter(|team| team.founders == size && team.is_full(0, 0));
            assert_eq!(full.count(), 3);
        }
    }

    #[test]
    fn every_worker_gets_its_share_of_timed_teams() {
        let mut workload = workload();
        workload.teams[0].count = 9000;
        for index in 0..30 {
            let teams = teams(&workload, 1, Share { index, count: 30 });
            assert_eq!((teams.len(), teams.iter().filter(|team| team.is_timed(0, 0)).count()), (300, 3));
        }
    }

    #[test]
    fn the_admins_of_a_burst_are_full_and_no_more_devices_are_timed() {
        let text = "
            teams = [{ name = 't', count = 1, devices = [50, 50], guests = 10, admins = 20, full_devices = 4 }]
            phases = [{ name = 'a', seconds = 9, events = [{ at_s = 1, do = 'burst', teams = 't', each = 10 }] }]";
        let workload = Workload::parse(text, &Overrides::default()).unwrap();
        let team = teams(&workload, 1, Share { index: 0, count: 1 }).remove(0);
        assert!((0..60).filter(|device| team.is_full(0, *device)).eq((0..20).chain([39, 59])));
        assert!((0..60).filter(|device| team.is_timed(0, *device)).eq([0, 19, 39, 59]));
    }

    #[test]
    fn arrivals_follow_each_phase() {
        let workload = workload();
        let (timeline, mut counts) = (workload.timeline(), [0; 3]);
        for at in Arrivals::new(&timeline, &workload.teams[0], 1000.0, 1) {
            counts[timeline.phase_at(at).unwrap()] += 1;
        }
        assert!((9_700..10_300).contains(&counts[0]) && (19_500..20_500).contains(&counts[2]), "{counts:?}");
        assert_eq!(counts[1], 0);
    }
}
