//! One cell under a steady load, some of whose machines become slow. Every node is a gateway and an owner.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tessellate_sim::{Dev, Setup, World, ms, relay};
use tessellate_wire::{GroupId, RelayId, Rng, Time};

const TEAMS: usize = 30;
const STEP: Duration = Duration::from_millis(20);
const VISIT_EVERY_STEPS: usize = 25;

/// Each team is in one region. Two members edit its board, and a third opens that now and then.
struct Town {
    world: World,
    teams: Vec<([Dev; 3], GroupId)>,
    steps: usize,
    /// The last key that each team has typed.
    newest: Vec<String>,
    ever_slow: BTreeSet<usize>,
}

/// Of what began in one spell, sorted.
#[derive(Default)]
struct Waits {
    seen: Vec<Duration>,
    opened: Vec<Duration>,
}

fn percentile(waits: &[Duration], nth: usize) -> Duration {
    waits[(waits.len() - 1) * nth / 100]
}

impl Town {
    fn new(seed: u64, share: f64) -> Town {
        let mut world = World::new(seed);
        // Devices take the five regions in turn.
        let users: [Dev; 3 * TEAMS] = world.add_users();
        let found = |nth: usize| {
            let devices = [0, 1, 2].map(|member| users[member * TEAMS + nth]);
            for device in devices {
                world.prefer_relay(device, RelayId::ALL[nth % 5]);
                world.closed_groups(device, 1);
            }
            let group = world.group_of(devices[0], &devices[1..]);
            world.set(devices[0], group, "first", "1");
            world.close(devices[2], group);
            (devices, group)
        };
        let teams = (0..TEAMS).map(found).collect();
        world.run_for(Duration::from_secs(30));
        RelayId::ALL.into_iter().for_each(|relay| world.starve(relay, share));
        Town { world, teams, steps: 0, newest: vec!["first".into(); TEAMS], ever_slow: BTreeSet::new() }
    }

    /// A wait that has not ended with the spell counts for as long as it has lasted.
    fn work_for(&mut self, seconds: u32) -> Waits {
        let (mut waits, ends) = (Waits::default(), self.world.now() + Duration::from_secs(seconds.into()));
        let mut awaited: Vec<(Time, Dev, GroupId, String, bool)> = Vec::new();
        while self.world.now() < ends {
            self.steps += 1;
            let (team, turn, now) = (self.steps % TEAMS, self.steps / TEAMS % 2, self.world.now());
            let (devices, group) = self.teams[team];
            self.newest[team] = self.steps.to_string();
            self.world.set(devices[turn], group, &self.newest[team], "1");
            awaited.push((now, devices[1 - turn], group, self.newest[team].clone(), false));
            let team = self.steps / VISIT_EVERY_STEPS % TEAMS;
            let ([.., visitor], group) = self.teams[team];
            if self.steps.is_multiple_of(VISIT_EVERY_STEPS) && awaited.iter().all(|it| it.1 != visitor) {
                self.world.open(visitor, group);
                awaited.push((now, visitor, group, self.newest[team].clone(), true));
            }
            self.world.run_for(STEP);
            self.ever_slow.extend(self.slow_seats());
            let is_over = self.world.now() >= ends;
            awaited.retain(|(since, device, group, key, is_visit)| {
                if !is_over && !self.world.board(*device, *group).contains_key(key) {
                    return true;
                }
                let waits = if *is_visit { &mut waits.opened } else { &mut waits.seen };
                waits.push(self.world.now() - *since);
                if *is_visit {
                    self.world.close(*device, *group);
                }
                false
            });
        }
        waits.seen.sort();
        waits.opened.sort();
        waits
    }

    /// The seats whose nodes say that they are slow.
    fn slow_seats(&self) -> Vec<usize> {
        let slow = self.world.nodes().into_iter().filter(|node| self.world.status(*node).unwrap().is_slow);
        slow.map(|node| node.relay.index()).collect()
    }
}

fn assert_one_slow_machine_costs_only_the_detour(part: f64) -> [Vec<usize>; 2] {
    slow_one_machine(1, part, 0)
}

/// Returns the seats that were slow after five seconds, and those that ever were. The wait for edits is checked in two
/// spells, of which the first ends then, less the `spells_excused`.
fn slow_one_machine(seed: u64, part: f64, spells_excused: usize) -> [Vec<usize>; 2] {
    const SHARE: f64 = 0.02;
    /// From Washington to Frankfurt and back.
    const DETOUR: Duration = Duration::from_millis(91);
    let mut town = Town::new(seed, SHARE);
    let calm = percentile(&town.work_for(15).seen, 99);
    town.world.starve(relay(0), SHARE * part);
    town.work_for(2);
    let (first, slow_seats) = (town.work_for(3), town.slow_seats());
    for (spell, waits) in [first, town.work_for(30)].into_iter().enumerate() {
        let (seen, opened) = (percentile(&waits.seen, 99), percentile(&waits.opened, 100));
        let is_prompt = seen <= calm + DETOUR + ms(100);
        assert!(is_prompt || spell < spells_excused, "edits took {seen:?} to be seen, and {calm:?} before");
        assert!(opened < ms(2000), "a board took {opened:?} to open");
    }
    [slow_seats, town.ever_slow.into_iter().collect()]
}

#[test]
fn a_machine_with_about_a_third_of_its_processor_costs_only_the_detour() {
    [0.33, 0.3, 0.27].into_iter().for_each(|part| _ = assert_one_slow_machine_costs_only_the_detour(part));
}

#[test]
fn a_machine_with_a_fifth_says_that_it_is_slow_and_costs_only_the_detour_after_five_seconds() {
    // With a whole fifth it keeps its devices for a while.
    assert_eq!(slow_one_machine(1, 0.2, 1)[1], [0]);
    assert_eq!(slow_one_machine(1, 0.18, 1), [[0], [0]]);
}

/// A known issue, in about half of the runs.
#[test]
#[should_panic(expected = "edits took")]
fn a_machine_with_a_fifth_costs_only_the_detour_after_two_seconds() {
    for seed in 1..=7 {
        [0.18, 0.2].into_iter().for_each(|part| _ = slow_one_machine(seed, part, 0));
    }
}

#[test]
fn so_does_one_with_a_tenth() {
    assert_eq!(assert_one_slow_machine_costs_only_the_detour(0.1), [[0], [0]]);
}

/// The other two cannot carry the town, so all five are overloaded meanwhile.
#[test]
fn a_cell_recovers_after_three_of_its_machines_were_starved_in_a_storm() {
    const SHARE: f64 = 0.01;
    let mut town = Town::new(1, SHARE);
    town.work_for(15);
    (0..3).for_each(|seat| town.world.starve(relay(seat), SHARE / 5.0));
    town.world.devices().into_iter().for_each(|device| town.world.reset_connections(device));
    town.work_for(35);
    (0..3).for_each(|seat| town.world.starve(relay(seat), SHARE));
    town.work_for(20);
    let waits = town.work_for(10);
    let [most, slowest] = [90, 99].map(|nth| percentile(&waits.seen, nth));
    assert!(most < ms(1000) && slowest < ms(3000), "edits still take {most:?} and {slowest:?} to be seen");
}

/// Returns the longest that a new user's device took to publish its keys, or to look up another's.
fn set_up_beside_stalling_nodes(seed: u64) -> Duration {
    let mut world = World::with(Setup { owners: [2; 5], ..Setup::new(seed) });
    let (mut rng, nodes) = (Rng::seed_from_u64(seed), world.nodes());
    let first = world.add_users::<1>()[0];
    let (mut paused, mut awaited, mut longest) = (Vec::new(), Vec::new(), Duration::ZERO);
    nodes.iter().for_each(|node| world.starve(*node, *[0.002, 0.005, 0.05].choose(&mut rng).unwrap()));
    for step in 0.. {
        let now = world.now();
        if step < 100 && step % 4 == 0 {
            let (device, user) = (world.add_user().0, world.user(first));
            let lookup =
                world.act(device, |core| core.with_membership(|membership, _| membership.look_up(user)));
            awaited.push((now, device, lookup));
        }
        let node = *nodes.choose(&mut rng).unwrap();
        if rng.random_bool(0.4) && paused.iter().all(|(_, other)| *other != node) {
            world.pause(node);
            paused.push((now + ms(*[150, 150, 300, 700, 2000].choose(&mut rng).unwrap()), node));
        }
        world.run_for(ms(100));
        paused.extract_if(.., |(until, _)| *until <= now).for_each(|(_, node)| world.resume(node));
        awaited.retain(|(_, device, lookup)| {
            !lookup.is_answered() || !world.device(*device).membership().is_account_synced()
        });
        longest = longest.max(awaited.first().map_or(Duration::ZERO, |(since, ..)| now - *since));
        if step >= 100 && awaited.is_empty() || longest > Duration::from_secs(60) {
            break;
        }
    }
    longest
}

/// In these runs three nodes of one cell get more questions than they can answer.
#[test]
fn new_devices_publish_and_look_up_keys_beside_stalling_nodes() {
    for seed in [2, 10] {
        assert!(set_up_beside_stalling_nodes(seed) < Duration::from_secs(60), "seed {seed} is stuck");
    }
}
