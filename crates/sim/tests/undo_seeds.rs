//! Seeded runs in which writers make and confirm wrong snapshots while relays fail, hours pass and members join.
//! One member objects within a day. At rest every member must have every saved edit, and again days later.
//! Every relay must then have an attachment that those snapshots released.
//! `UNDO_SEEDS=A..B` plays others.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use tessellate_device::Event;
use tessellate_device::membership::{Change, Role};
use tessellate_sim::{Dev, Setup, World, ms, relay};
use tessellate_wire::{GroupId, NodeId, RelayId, Rng, Topic};

const STEPS: usize = 40;
const DAY_S: i64 = 24 * 3600;

struct Run {
    world: World,
    rng: Rng,
    group: GroupId,
    writers: Vec<Dev>,
    /// Each has the board open only now and then, and so starts from snapshots.
    viewers: Vec<Dev>,
    /// How much more time may pass.
    spare_s: i64,
    passed_s: i64,
}

impl Run {
    fn begin(seed: u64) -> Run {
        let (mut setup, mut rng) = (Setup::new(seed), Rng::seed_from_u64(seed));
        let limits = &mut setup.limits;
        (limits.snapshot_after_records, limits.trim_grace_s, limits.keep_trimmed_s) = (8, 2, DAY_S as u64);
        limits.keep_trimmed_bytes = *[0, limits.keep_trimmed_bytes].choose(&mut rng).unwrap();
        let mut world = World::with(setup);
        world.device_config.retire_after_logs = *[2, 64].choose(&mut rng).unwrap();
        let writers = world.add_users::<3>()[..rng.random_range(1..=3)].to_vec();
        let group = world.group_of(writers[0], &writers[1..]);
        let mut run =
            Run { world, rng, group, writers, viewers: Vec::new(), spare_s: 3 * DAY_S, passed_s: 0 };
        run.add_viewer();
        run
    }

    fn add_viewer(&mut self) {
        let [viewer] = self.world.add_users();
        let add = Change::Add { users: vec![self.world.user(viewer)], role: Role::Viewer };
        self.world.commit(self.writers[0], self.group, add);
        self.world.run_until("it has joined", |world| world.is_member(viewer, self.group));
        self.viewers.push(viewer);
    }

    fn pass(&mut self, seconds: i64) {
        self.passed_s += seconds;
        self.world.places().into_iter().for_each(|place| self.world.jump_clock(place, seconds, ms(0)));
        self.world.run_for(ms(3_000));
    }

    fn edit(&mut self) {
        let (writer, key) = (*self.writers.choose(&mut self.rng).unwrap(), self.rng.random_range(0..20));
        let bytes = if self.rng.random_ratio(1, 40) { 60_000 } else { 10 };
        self.world.set(writer, self.group, &key.to_string(), &"x".repeat(bytes));
        self.world.run_for(ms(self.rng.random_range(0..300)));
    }

    /// One relay at a time loses its disk or moves, and recovers before the next does.
    fn step(&mut self) {
        let (seat, viewer) =
            (relay(self.rng.random_range(0..5)), *self.viewers.choose(&mut self.rng).unwrap());
        match self.rng.random_range(0..24) {
            0 => self.world.restart(seat),
            1 => {
                self.world.wipe(seat);
                self.world.start(seat);
                self.world.run_until("it has recovered", |world| world.has_recovered(seat));
                self.world.run_for(ms(20_000));
            }
            2 => {
                let next = self.world.federation().owner(seat, self.group.shard()).number + 1;
                self.world.move_shards(seat, &[next]);
                self.world.jump_clock(NodeId { relay: seat, number: next }, self.passed_s, ms(0));
                self.world.nodes().into_iter().for_each(|node| self.world.tell_map(node));
                self.world.end_faults();
                self.world.run_until("it has moved", |world| world.has_handed_over(seat));
                self.world.run_for(ms(20_000));
            }
            3 => {
                self.world.isolate(seat);
                (0..10).for_each(|_| self.edit());
                self.world.heal();
            }
            4 if self.viewers.len() < 4 => self.add_viewer(),
            5 | 6 => {
                let seconds = self.rng.random_range(0..=self.spare_s / 2);
                self.spare_s -= seconds;
                self.pass(seconds);
            }
            7..=9 => self.world.open(viewer, self.group),
            10 | 11 => self.world.close(viewer, self.group),
            12 => self.world.prefer_relay(viewer, seat),
            _ => (0..4).for_each(|_| self.edit()),
        }
    }

    /// Returns whether any member had taken in a wrong snapshot.
    fn play(&mut self) -> bool {
        let (group, board) = (self.group, self.group.first_board());
        (0..self.rng.random_range(0..STEPS / 2)).for_each(|_| self.step());
        self.edit();
        let attachment =
            self.world.act(self.writers[0], |core| core.add_attachment(board, &[7; 1_000])).unwrap();
        self.world.settle();
        // Only once records have been erased does undoing need an earlier snapshot.
        if self.rng.random_ratio(2, 3) {
            self.world.run_for(ms(20_000));
            self.pass(DAY_S + 3600);
        }
        self.viewers.iter().for_each(|viewer| self.world.close(*viewer, group));

        self.spare_s = DAY_S - 3600;
        let erasing = self.world.expect_wrong_snapshots(self.writers[0], group);
        for writer in &self.writers {
            self.world.act(*writer, |core| core.spoil_snapshots(board, erasing.clone()));
            self.world.act(*writer, |core| core.make_up_release(board, attachment));
        }
        (0..STEPS).for_each(|_| self.step());
        // The bug is mended.
        for writer in &self.writers {
            self.world.close(*writer, group);
            self.world.open(*writer, group);
        }
        let objector = *self
            .viewers
            .iter()
            .chain(&self.writers)
            .copied()
            .collect::<Vec<_>>()
            .choose(&mut self.rng)
            .unwrap();
        self.world.open(objector, group);
        self.world.run_for(ms(self.rng.random_range(0..10_000)));
        self.world.recover(objector, group);

        self.spare_s = DAY_S - 3600;
        (0..STEPS / 4).for_each(|_| self.step());
        self.world.run_for(Duration::from_secs(120));
        self.pass(2 * DAY_S);
        self.add_viewer();
        self.world.settle();
        for relay in RelayId::ALL {
            let owner = self.world.federation().owner(relay, group.shard());
            let logs = self.world.store(owner).logs(&Topic::Blob(board, attachment));
            assert!(!logs.is_empty(), "{relay:?} has erased a live attachment");
        }
        let is_rebuilt = |event: &Event| matches!(event, Event::Rebuilt { .. });
        self.viewers.iter().any(|viewer| self.world.events(*viewer).iter().any(is_rebuilt))
    }
}

#[test]
fn every_saved_edit_can_be_had_back_after_wrong_snapshots() {
    let range = std::env::var("UNDO_SEEDS").unwrap_or("0..16".into());
    let (first, end) = range.split_once("..").unwrap();
    let seeds = first.parse::<u64>().unwrap()..end.parse().unwrap();
    let play = |seed| (seed, catch_unwind(AssertUnwindSafe(|| Run::begin(seed).play())).ok());
    let outcomes: Vec<(u64, Option<bool>)> = seeds.into_par_iter().map(play).collect();
    let failed: Vec<u64> =
        outcomes.iter().filter(|(_, outcome)| outcome.is_none()).map(|(seed, _)| *seed).collect();
    let undone = outcomes.iter().filter(|(_, outcome)| *outcome == Some(true)).count();
    println!("{undone} of {} seeds have undone a snapshot that a member had merged", outcomes.len());
    assert_eq!(failed, [0; 0], "these seeds fail");
    assert!(undone * 4 >= outcomes.len(), "few members took in a wrong snapshot");
}
