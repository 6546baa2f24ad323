//! Seeded runs with a small quota, long spells in which only two relays can store, and devices that make one call and
//! exit. At rest all work must be saved, and relays must store a small multiple of what is live.
//! `SPACE_SEEDS=A..B` plays others.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use tessellate_sim::{Dev, Setup, World, ms, relay};
use tessellate_wire::{BlobId, GroupId, RelayId, Rng, Topic};

const QUOTA: usize = 1 << 20;
const CALLS: usize = 120;
const SNAPSHOT_AFTER_RECORDS: u64 = 20;
/// An attachment can be stored again in a later spell, and for its third receipt. A board is its snapshot, and records
/// or large edits of about that size.
const MULTIPLE: usize = 3;
/// Records that are too few to call for a snapshot.
const SLACK_BYTES: usize = 256 << 10;
const MINUTE: Duration = Duration::from_secs(60);

struct Run {
    world: World,
    rng: Rng,
    writers: Vec<Dev>,
    group: GroupId,
    /// With their sizes.
    attachments: BTreeMap<BlobId, usize>,
}

impl Run {
    fn begin(seed: u64) -> Run {
        let (mut setup, mut rng) = (Setup::seeded(seed), Rng::seed_from_u64(seed));
        let limits = &mut setup.limits;
        (limits.group_stored_bytes, limits.trim_grace_s) = (QUOTA as u64, 2);
        limits.snapshot_after_records = SNAPSHOT_AFTER_RECORDS;
        let mut world = World::with(setup);
        let writers = world.add_users::<3>()[..rng.random_range(1..=3)].to_vec();
        let group = world.group_of(writers[0], &writers[1..]);
        writers.iter().for_each(|writer| world.kill(*writer));
        Run { world, rng, writers, group, attachments: BTreeMap::new() }
    }

    /// Ends the last spell, and may begin one in which each of three relays is down or full.
    fn change_spell(&mut self) {
        let mut relays = RelayId::ALL;
        relays.shuffle(&mut self.rng);
        let faulty = if self.rng.random_ratio(2, 3) { 3 } else { 0 };
        for (nth, relay) in relays.into_iter().enumerate() {
            let is_full = nth < faulty && self.rng.random();
            let owner = self.world.federation().owner(relay, self.group.shard());
            self.world.start(owner);
            self.world.feed_node(owner, |core| core.set_disk_nearly_full(is_full));
            if nth < faulty && !is_full {
                self.world.kill(owner);
            }
        }
        self.world.run_for(ms(10_000));
    }

    /// As a command does: it reads, acts, waits a while for that to be saved, and exits.
    fn call(&mut self) {
        let Run { world, rng, group, attachments, .. } = self;
        let (writer, group) = (*self.writers.choose(rng).unwrap(), *group);
        world.prefer_relay(writer, relay(rng.random_range(0..5)));
        world.start(writer);
        world.open(writer, group);
        world.run_within(ms(5_000), |world| {
            world.device(writer).board_status(group.first_board()).has_all_in_reach
        });
        let key = rng.random_range(0..3).to_string();
        match rng.random_range(0..8) {
            0 | 1 if attachments.values().sum::<usize>() < QUOTA / 4 => {
                let content = vec![7; rng.random_range(1..150_000)];
                let blob =
                    world.act(writer, |core| core.add_attachment(group.first_board(), &content)).unwrap();
                attachments.insert(blob, content.len());
            }
            0..3 => {
                if let Some((blob, _)) = attachments.pop_first() {
                    world.act(writer, |core| core.remove_attachment(group.first_board(), blob)).unwrap();
                }
            }
            3 => _ = world.set(writer, group, &key, &"x".repeat(rng.random_range(50_000..70_000))),
            4 | 5 => _ = world.set(writer, group, &key, &"x".repeat(rng.random_range(1..20_000))),
            _ => {}
        }
        world.run_for(ms(50));
        world.run_within(ms(5_000), |world| has_saved_all(world, writer, group));
        world.kill(writer);
        world.run_for(ms(rng.random_range(100..20_000)));
    }

    /// Up to three quotas of edits that replace each other, made while the writer may be cut off. Returns the last.
    fn pile_up(&mut self, round: usize) -> (String, String) {
        let Run { world, rng, group, .. } = self;
        let (writer, group) = (*self.writers.choose(rng).unwrap(), *group);
        world.prefer_relay(writer, relay(rng.random_range(0..5)));
        world.start(writer);
        world.open(writer, group);
        if rng.random() {
            world.isolate(writer);
        }
        let (key, mut value) = (format!("{writer:?} {}", rng.random_range(0..2)), String::new());
        for edit in 0..rng.random_range(1..80) {
            value = format!("{round} {edit} {}", "x".repeat(rng.random_range(1..70_000)));
            world.set(writer, group, &key, &value);
            world.run_for(ms(rng.random_range(0..30)));
        }
        world.heal();
        let longest = *[300, 3_000, 60_000].choose(rng).unwrap();
        world.run_for(ms(rng.random_range(50..longest)));
        if rng.random() {
            world.kill(writer);
        }
        (key, value)
    }

    fn come_to_rest(&mut self, seed: u64) {
        let Run { world, writers, group, .. } = self;
        world.end_faults();
        writers.iter().for_each(|writer| world.open(*writer, *group));
        let is_saved = |world: &mut World| writers.iter().all(|writer| has_saved_all(world, *writer, *group));
        if !world.run_within(20 * MINUTE, is_saved) {
            let statuses: Vec<_> =
                writers.iter().map(|it| world.device(*it).board_status(group.first_board())).collect();
            let held = stored_by_topic(world, relay(0), *group);
            panic!("seed {seed}: some work is never saved: {statuses:?} {:?}", held.values());
        }
        // A removal frees nothing before the next snapshot, nor an abandoned snapshot before the one after.
        for _ in 0..2 {
            for _ in 0..1_500 {
                world.set(writers[0], *group, "last", "1");
                world.run_for(ms(20));
            }
            world.run_for(MINUTE);
        }
        world.settle();
    }

    fn check(&mut self, seed: u64) {
        let Run { world, writers, group, attachments, .. } = self;
        let board = world.device(writers[0]).board_state(group.first_board()).unwrap().encode().len();
        let live = board + attachments.values().sum::<usize>();
        for relay in RelayId::ALL {
            let held = stored_by_topic(world, relay, *group);
            for (blob, bytes) in attachments.iter() {
                let stored = held.get(&Topic::Blob(group.first_board(), *blob));
                assert!(stored > Some(bytes), "seed {seed}: {relay:?} lacks an attachment");
            }
            let stored: usize = held.values().sum();
            assert!(
                stored <= MULTIPLE * live + SLACK_BYTES,
                "seed {seed}: {relay:?} stores {stored} bytes for {live} live ones: {held:?}"
            );
        }
    }
}

fn has_saved_all(world: &World, writer: Dev, group: GroupId) -> bool {
    let status = world.device(writer).board_status(group.first_board());
    status.unsaved + status.unsaved_attachments + status.refused + status.refused_attachments == 0
}

fn stored_by_topic(world: &mut World, relay: RelayId, group: GroupId) -> BTreeMap<Topic, usize> {
    let store = world.store(world.federation().owner(relay, group.shard()));
    let topics = store.topics(&group.0, usize::MAX).into_iter().filter(|topic| topic.group() == Some(group));
    let bytes_of = |topic: Topic| {
        let runs = store.logs(&topic).into_iter();
        let runs = runs.filter_map(|span| store.read(&topic, span.log, span.base.position, usize::MAX));
        (topic, runs.map(|run| run.records.0.len()).sum())
    };
    topics.map(bytes_of).collect()
}

fn run(seed: u64) {
    let mut run = Run::begin(seed);
    for call in 0..CALLS {
        if call % 30 == 0 {
            run.change_spell();
        }
        run.call();
    }
    run.come_to_rest(seed);
    run.check(seed);
}

fn run_with_backlogs(seed: u64) {
    let (mut run, mut last) = (Run::begin(seed), BTreeMap::new());
    for round in 0..12 {
        if round % 4 == 2 {
            run.change_spell();
        }
        last.extend([run.pile_up(round)]);
    }
    run.come_to_rest(seed);
    run.check(seed);
    let board = run.world.board(run.writers[0], run.group);
    assert!(
        last.iter().all(|(key, value)| board.get(key) == Some(value)),
        "seed {seed}: a last value is lost"
    );
}

#[test]
fn all_work_is_saved_and_relays_store_a_small_multiple_of_what_is_live() {
    play("0..8", run);
}

#[test]
fn backlogs_of_several_quotas_are_saved() {
    play("0..4", run_with_backlogs);
}

fn play(usual: &str, run: fn(u64)) {
    let range = std::env::var("SPACE_SEEDS").unwrap_or(usual.into());
    let (start, end) = range.split_once("..").unwrap();
    let seeds = (start.parse::<u64>().unwrap()..end.parse().unwrap()).into_par_iter();
    let failed: Vec<u64> = seeds.filter(|seed| std::panic::catch_unwind(|| run(*seed)).is_err()).collect();
    assert_eq!(failed, [0; 0]);
}
