//! The emulated wide-area network: what it should be like at each moment, and the links that make it so.

pub mod access;
pub mod added;
pub mod carrier;
mod lane;
pub mod trunks;

use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::{RelayId, RelaySet};

use crate::time::{self, Micros, NEVER, Span};
use crate::workload::{FaultKind, Links, Region, Timeline};

/// Washington, Frankfurt, Tokyo, São Paulo and Sydney, from IBM Cloud's table of September 2024.
const ROUND_TRIP_MS: Matrix = [
    [0, 91, 166, 118, 214],
    [91, 0, 228, 196, 250],
    [166, 228, 0, 284, 115],
    [118, 196, 284, 0, 328],
    [214, 250, 115, 328, 0],
];

type Matrix = [[Micros; RELAYS]; RELAYS];

/// Follows from the workload alone, so every process knows it without being told.
#[derive(Debug, Clone)]
pub struct Network {
    pub links: Links,
    /// In order and without gaps. The first is set-up and the last never ends; both are free of faults.
    periods: Vec<(Span, Conditions)>,
}

/// Configured delays, without jitter. [`NEVER`] where there is no path.
#[derive(Debug, Clone)]
pub struct Conditions {
    /// One way, from relay to relay.
    pub trunk: Matrix,
    /// One way, from a device's region to a relay.
    pub access: Matrix,
    /// From author to viewer, on the best path through working relays.
    pub seen: Matrix,
    /// The same through the working relay that is nearest to each of them.
    pub seen_by_nearest: Matrix,
    /// From an author to two working relays and back.
    pub saved: [Micros; RELAYS],
    /// Whether a device in the region can get word to a majority of working relays.
    pub has_majority: [bool; RELAYS],
    /// The relays that hear from no majority, or are paused, and so cannot learn of a new epoch.
    pub apart: RelaySet,
}

impl Network {
    pub fn new(links: &Links, timeline: &Timeline) -> Network {
        let faults = timeline.faults.iter().flat_map(|(span, _)| [span.start.max(1), span.end]);
        let mut bounds: Vec<Micros> = faults.chain([0, NEVER]).collect();
        bounds.sort_unstable();
        bounds.dedup();
        let periods =
            bounds.windows(2).map(|pair| (pair[0]..pair[1], Conditions::new(links, timeline, pair[0])));
        Network { links: links.clone(), periods: periods.collect() }
    }

    #[inline]
    pub fn at(&self, at: Micros) -> &Conditions {
        let later = self.periods.partition_point(|(span, _)| span.start <= at);
        &self.periods[later - 1].1
    }

    /// What a class of links adds to the delay each way.
    pub fn last_hop(&self, link_class: Option<usize>) -> Micros {
        self.links.class(link_class).map_or(0, |class| time::from_ms(class.delay_ms))
    }

    pub fn cuts_trunks(&self) -> bool {
        self.periods.iter().any(|(_, conditions)| conditions.trunk.as_flattened().contains(&NEVER))
    }

    /// Whether the relays need anything between them.
    pub fn shapes_trunks(&self) -> bool {
        let Links { regions, relay_jitter_ms, relay_loss_percent, relay_reorder_percent, .. } = self.links;
        regions || relay_jitter_ms + relay_loss_percent + relay_reorder_percent > 0.0 || self.cuts_trunks()
    }

    pub fn periods(&self) -> &[(Span, Conditions)] {
        &self.periods
    }

    pub fn during<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = &'a Conditions> {
        let periods = self.periods.iter().filter(|(period, _)| time::overlap(period, span));
        periods.map(|(_, conditions)| conditions)
    }

    /// The first moment from `at` on when a device in `region` can reach `relay`.
    pub fn access_restored(&self, region: Region, relay: RelayId, at: Micros) -> Micros {
        let mut periods = self.periods.iter().filter(|(span, _)| span.end > at);
        let open = periods.find(|(_, conditions)| conditions.access[region.index()][relay.index()] != NEVER);
        open.map_or(at, |(span, _)| span.start.max(at))
    }
}

impl Conditions {
    fn new(links: &Links, timeline: &Timeline, at: Micros) -> Conditions {
        let distance = ROUND_TRIP_MS.map(|row| row.map(|ms| if links.regions { ms * 500 } else { 0 }));
        let mut trunk = distance;
        let mut access = distance.map(|row| row.map(|delay| delay + time::from_ms(links.device_delay_ms)));
        let (mut working, mut paused) = (RelaySet::from_iter(RelayId::ALL), Vec::new());
        for (_, fault) in timeline.faults.iter().filter(|(span, _)| at > 0 && span.contains(&at)) {
            let struck = RelaySet::from_iter(fault.relays.iter().copied());
            match fault.kind {
                FaultKind::Kill | FaultKind::Wipe | FaultKind::Pause if fault.strikes_whole_relays() => {
                    struck.iter().for_each(|relay| working.remove(relay));
                }
                FaultKind::Partition => [&mut trunk, &mut access].into_iter().for_each(|m| cut(m, struck)),
                FaultKind::CutTrunks => cut(&mut trunk, struck),
                FaultKind::CutOneWay => {
                    let deaf = fault.to.as_deref().unwrap_or(&RelayId::ALL).iter();
                    for to in deaf.filter(|to| !struck.contains(**to)) {
                        struck.iter().for_each(|from| trunk[from.index()][to.index()] = NEVER);
                    }
                }
                _ => {}
            }
            paused.extend(struck.iter().filter(|_| matches!(fault.kind, FaultKind::Pause)));
        }

        // No detour beats a direct link, and a device can go round a cut trunk, so a best path has at most two relays.
        let pairs = || working.iter().flat_map(|a| working.iter().map(move |b| (a.index(), b.index())));
        let path = |from: usize, (a, b): (usize, usize)| access[from][a].saturating_add(trunk[a][b]);
        let seen = std::array::from_fn(|from| {
            std::array::from_fn(|to| {
                pairs().map(|pair| path(from, pair).saturating_add(access[to][pair.1])).min().unwrap_or(NEVER)
            })
        });
        let nearest = |region: usize| {
            working.iter().map(RelayId::index).min_by_key(|at| (access[region][*at], *at != region))
        };
        let seen_by_nearest = std::array::from_fn(|from| {
            std::array::from_fn(|to| {
                let pair = nearest(from).zip(nearest(to));
                pair.map_or(NEVER, |pair| path(from, pair).saturating_add(access[to][pair.1]))
            })
        });
        let saved = std::array::from_fn(|from| {
            let back = |(a, b): (usize, usize)| trunk[b][a].saturating_add(access[from][a]);
            let round_trips =
                pairs().filter(|(a, b)| a != b).map(|pair| path(from, pair).saturating_add(back(pair)));
            round_trips.min().unwrap_or(NEVER)
        });
        let has_majority = std::array::from_fn(|from| {
            let reached =
                |relay: &RelayId| pairs().any(|pair| pair.1 == relay.index() && path(from, pair) != NEVER);
            working.iter().filter(reached).count() >= MAJORITY
        });
        let heard = |relay: &RelayId| {
            working.iter().filter(|peer| trunk[peer.index()][relay.index()] != NEVER).count()
        };
        let apart = working.iter().filter(|relay| heard(relay) < MAJORITY).chain(paused).collect();
        Conditions { trunk, access, seen, seen_by_nearest, saved, has_majority, apart }
    }
}

fn cut(delays: &mut Matrix, side: RelaySet) {
    for inside in side.iter() {
        for outside in RelayId::ALL.into_iter().filter(|relay| !side.contains(*relay)) {
            delays[inside.index()][outside.index()] = NEVER;
            delays[outside.index()][inside.index()] = NEVER;
        }
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;
    use crate::workload::{Overrides, Workload};

    /// A workload of one 100 s phase.
    pub fn workload(links: &str, faults: &str) -> Workload {
        let text = format!(
            "teams = []\nlinks = {{ {links} }}\n[[phases]]\nname = 'all'\nseconds = 100\nfaults = [{faults}]"
        );
        Workload::parse(&text, &Overrides::default()).unwrap()
    }

    pub fn network(links: &str, faults: &str) -> Network {
        let workload = workload(links, faults);
        Network::new(&workload.links, &workload.timeline())
    }

    #[test]
    fn best_paths_avoid_a_dead_relay() {
        let kill = "{ at_s = 10, for_s = 10, do = 'kill', relays = [0] }";
        let network = network("regions = true, device_delay_ms = 5", kill);
        let (before, during) = (network.at(0), network.at(10_000_000));
        assert_eq!((before.seen[0][0], before.seen[0][1], before.saved[0]), (10_000, 55_500, 101_000));
        assert_eq!((during.seen[0][0], during.seen[0][1]), (101_000, 55_500));
        // To São Paulo: straight there, or through Frankfurt, which is the nearer to Washington.
        assert_eq!((during.seen[0][3], during.seen_by_nearest[0][3]), (69_000, 153_500));
        assert_eq!(before.seen_by_nearest, before.seen);
        // Through Tokyo to Sydney, which beats the nearer Frankfurt and its far neighbours.
        assert_eq!(during.saved[0], 176_000 + 115_000);
        assert_eq!(network.at(20_000_000).saved, before.saved);
    }

    #[test]
    fn a_cut_one_way_leaves_the_other_and_excuses_no_relay_that_still_hears() {
        let cut = |to: &str| {
            let fault = format!("{{ at_s = 0, do = 'cut_one_way', relays = [0]{to} }}");
            network("regions = true", &fault).at(1).clone()
        };
        let (route, relay) = (cut(", to = [1]"), cut(""));
        assert_eq!((route.trunk[0][1], route.trunk[1][0], route.trunk[0][3]), (NEVER, 45_500, 59_000));
        assert_eq!((route.saved[0], route.seen[0][1]), (118_000, 45_500));
        assert_eq!(relay.trunk[0], [0, NEVER, NEVER, NEVER, NEVER]);
        assert_eq!((relay.has_majority, relay.apart), ([true; RELAYS], RelaySet::default()));
    }

    #[test]
    fn a_minority_side_saves_but_has_no_majority() {
        let network =
            network("regions = true", "{ at_s = 10, for_s = 10, do = 'partition', relays = [2, 4] }");
        let split = network.at(15_000_000);
        assert_eq!(split.has_majority, [true, true, false, true, false]);
        assert_eq!((split.saved[2], split.seen[2][0]), (115_000, NEVER));
        assert_eq!(network.access_restored(RelayId::ALL[2], RelayId::ALL[0], 15_000_000), 20_000_000);
    }
}
