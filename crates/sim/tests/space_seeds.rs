//! Seeded runs with a small quota, long spells in which only two relays can store, and devices that make one call and
//! exit. At rest all work must be saved, and relays must store a small multiple of what is live.
//! `SPACE_SEEDS=A..B` plays others.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use tessellate_sim::{Dev, Setup, World, ms, nth_board, relay};
use tessellate_wire::{BlobId, BoardId, GroupId, RelayId, Rng, Topic};

const QUOTA: usize = 1 << 20;
const CALLS: usize = 120;
const SNAPSHOT_AFTER_RECORDS: u64 = 20;
/// An attachment can be stored again in a later spell, and for its third receipt. A board is its snapshot, and records
/// or large edits of about that size.
const MULTIPLE: usize = 3;
/// For each board, records that are too few to call for a snapshot.
const SLACK_BYTES: usize = 256 << 10;
const MINUTE: Duration = Duration::from_secs(60);

struct Run {
    world: World,
    rng: Rng,
    writers: Vec<Dev>,
    group: GroupId,
    /// Each call takes the next in turn.
    boards: Vec<BoardId>,
    /// With their sizes.
    attachments: BTreeMap<(BlobId, BoardId), usize>,
}

impl Run {
    fn begin(seed: u64, boards: usize) -> Run {
        let (mut setup, mut rng) = (Setup::seeded(seed), Rng::seed_from_u64(seed));
        let limits = &mut setup.limits;
        (limits.group_stored_bytes, limits.trim_grace_s) = (QUOTA as u64, 2);
        limits.snapshot_after_records = SNAPSHOT_AFTER_RECORDS;
        let mut world = World::with(setup);
        let writers = world.add_users::<3>()[..rng.random_range(1..=3)].to_vec();
        let group = world.group_of(writers[0], &writers[1..]);
        writers.iter().for_each(|writer| world.kill(*writer));
        let boards = (0..boards).map(|number| nth_board(group, number)).collect();
        Run { world, rng, writers, group, boards, attachments: BTreeMap::new() }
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
        let Run { world, rng, boards, attachments, .. } = self;
        let (writer, board) = (*self.writers.choose(rng).unwrap(), boards[0]);
        world.prefer_relay(writer, relay(rng.random_range(0..5)));
        world.start(writer);
        world.open(writer, board);
        world.run_within(ms(5_000), |world| world.device(writer).board_status(board).has_all_in_reach);
        let key = rng.random_range(0..3 / boards.len() as i32).to_string();
        match rng.random_range(0..8) {
            0 | 1 if attachments.values().sum::<usize>() < QUOTA / 4 => {
                let content = vec![7; rng.random_range(1..150_000)];
                let blob = world.act(writer, |core| core.add_attachment(board, &content)).unwrap();
                attachments.insert((blob, board), content.len());
            }
            0..3 => {
                if let Some(((blob, board), _)) = attachments.pop_first() {
                    world.act(writer, |core| core.remove_attachment(board, blob)).unwrap();
                }
            }
            3 => _ = world.set(writer, board, &key, &"x".repeat(rng.random_range(50_000..70_000))),
            4 | 5 => _ = world.set(writer, board, &key, &"x".repeat(rng.random_range(1..20_000))),
            _ => {}
        }
        world.run_for(ms(50));
        world.run_within(ms(5_000), |world| has_saved_all(world, writer, board));
        world.kill(writer);
        if boards.len() > 1 {
            world.close(writer, board);
        }
        boards.rotate_left(1);
        world.run_for(ms(rng.random_range(100..20_000)));
    }

    /// Up to three quotas of edits that replace each other, made while the writer may be cut off. Returns the last.
    fn pile_up(&mut self, round: usize) -> ((BoardId, String), String) {
        let Run { world, rng, boards, .. } = self;
        let (writer, board) = (*self.writers.choose(rng).unwrap(), boards[0]);
        world.prefer_relay(writer, relay(rng.random_range(0..5)));
        world.start(writer);
        world.open(writer, board);
        if rng.random() {
            world.isolate(writer);
        }
        let (key, mut value) =
            (format!("{writer:?} {}", rng.random_range(0..2 / boards.len() as i32)), String::new());
        for edit in 0..rng.random_range(1..80) {
            value = format!("{round} {edit} {}", "x".repeat(rng.random_range(1..70_000)));
            world.set(writer, board, &key, &value);
            world.run_for(ms(rng.random_range(0..30)));
        }
        world.heal();
        let longest = *[300, 3_000, 60_000].choose(rng).unwrap();
        world.run_for(ms(rng.random_range(50..longest)));
        if rng.random() {
            world.kill(writer);
        }
        boards.rotate_left(1);
        ((board, key), value)
    }

    fn come_to_rest(&mut self, seed: u64) {
        let Run { world, writers, group, boards, .. } = self;
        world.end_faults();
        writers.iter().for_each(|writer| world.open(*writer, *group));
        let is_saved = |world: &mut World| {
            writers.iter().all(|writer| boards.iter().all(|board| has_saved_all(world, *writer, *board)))
        };
        if !world.run_within(20 * MINUTE, is_saved) {
            let statuses: Vec<_> = writers
                .iter()
                .flat_map(|it| boards.iter().map(|board| world.device(*it).board_status(*board)))
                .collect();
            let held = stored_by_topic(world, relay(0), *group);
            panic!("seed {seed}: some work is never saved: {statuses:?} {:?}", held.values());
        }
        for writer in writers.iter() {
            boards.iter().for_each(|board| world.open(*writer, *board));
        }
        // A removal frees nothing before the next snapshot, nor an abandoned snapshot before the one after.
        for _ in 0..2 {
            for _ in 0..1_500 {
                boards.iter().for_each(|board| _ = world.set(writers[0], *board, "last", "1"));
                world.run_for(ms(20));
            }
            world.run_for(MINUTE);
        }
        world.settle();
    }

    fn check(&mut self, seed: u64) {
        let Run { world, writers, group, boards, attachments, .. } = self;
        let bytes_of = |board: &BoardId| world.device(writers[0]).board_state(*board).unwrap().encode().len();
        let live = boards.iter().map(bytes_of).sum::<usize>() + attachments.values().sum::<usize>();
        for relay in RelayId::ALL {
            let held = stored_by_topic(world, relay, *group);
            for (&(blob, board), bytes) in attachments.iter() {
                let stored = held.get(&Topic::Blob(board, blob));
                assert!(stored > Some(bytes), "seed {seed}: {relay:?} lacks an attachment");
            }
            let stored: usize = held.values().sum();
            assert!(
                stored <= MULTIPLE * live + SLACK_BYTES * boards.len(),
                "seed {seed}: {relay:?} stores {stored} bytes for {live} live ones: {held:?}"
            );
        }
    }
}

fn has_saved_all(world: &World, writer: Dev, board: BoardId) -> bool {
    let status = world.device(writer).board_status(board);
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

fn run(seed: u64, boards: usize) {
    let mut run = Run::begin(seed, boards);
    for call in 0..CALLS {
        if call % 30 == 0 {
            run.change_spell();
        }
        run.call();
    }
    run.come_to_rest(seed);
    run.check(seed);
}

fn run_with_backlogs(seed: u64, boards: usize) {
    let (mut run, mut last) = (Run::begin(seed, boards), BTreeMap::new());
    for round in 0..12 {
        if round % 4 == 2 {
            run.change_spell();
        }
        last.extend([run.pile_up(round)]);
    }
    run.come_to_rest(seed);
    run.check(seed);
    assert!(
        last.iter()
            .all(|((board, key), value)| run.world.board(run.writers[0], *board).get(key) == Some(value)),
        "seed {seed}: a last value is lost"
    );
}

#[test]
fn all_work_is_saved_and_relays_store_a_small_multiple_of_what_is_live() {
    play("0..8", |seed| run(seed, 1));
}

#[test]
fn backlogs_of_several_quotas_are_saved() {
    play("0..4", |seed| run_with_backlogs(seed, 1));
}

#[test]
fn all_work_is_saved_on_three_boards_that_share_the_quota() {
    play("0..3", |seed| run(seed, 3));
}

#[test]
fn backlogs_of_several_quotas_are_saved_on_two_boards_that_share_it() {
    play("0..3", |seed| run_with_backlogs(seed, 2));
}

fn play(usual: &str, run: fn(u64)) {
    let range = std::env::var("SPACE_SEEDS").unwrap_or(usual.into());
    let (start, end) = range.split_once("..").unwrap();
    let seeds = (start.parse::<u64>().unwrap()..end.parse().unwrap()).into_par_iter();
    let failed: Vec<u64> = seeds.filter(|seed| std::panic::catch_unwind(|| run(*seed)).is_err()).collect();
    assert_eq!(failed, [0; 0]);
}
