//! Seeded runs in which writers edit, attach, name and restore while hours pass, relays fail and writers join.
//! `VERSION_SEEDS=A..B` plays others.

use std::collections::BTreeMap;
use std::panic::catch_unwind;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use tessellate_device::VersionId;
use tessellate_device::membership::Role;
use tessellate_sim::{Dev, World, ms, relay};
use tessellate_wire::{BlobId, GroupId, NodeId, Rng, Topic};

use super::{answer, list, read_attachment, restore, save, stall_uploads, stored, sync, view};
use crate::trimmed::newcomers::pry;
use crate::trimmed::{add_attachment, pass_hours, remove_attachment, snapshot, world};
use crate::{add_member, team};

const STEPS: usize = 50;

struct Run {
    world: World,
    rng: Rng,
    group: GroupId,
    writers: Vec<Dev>,
    attachments: Vec<BlobId>,
    named: Vec<Named>,
    /// The versions that relays held when each newcomer joined.
    closed: Vec<(Dev, Vec<Topic>)>,
}

#[derive(Clone)]
struct Named {
    id: VersionId,
    board: BTreeMap<String, String>,
    attachments: Vec<BlobId>,
    writers: Vec<Dev>,
}

impl Run {
    fn begin(seed: u64) -> Run {
        let mut world = world(seed, |limits| limits.snapshot_after_records = 8);
        let (writers, group) = team::<2>(&mut world);
        let (attachments, named, closed) = Default::default();
        Run {
            world,
            rng: Rng::seed_from_u64(seed),
            group,
            writers: writers.into(),
            attachments,
            named,
            closed,
        }
    }

    fn edit_at_once(&mut self) {
        for writer in &self.writers {
            let [key, value] = [8, 1000].map(|end| self.rng.random_range(0..end).to_string());
            self.world.set(*writer, self.group, &key, &value);
        }
        self.world.run_for(ms(self.rng.random_range(0..400)));
    }

    fn name_version(&mut self, writer: Dev) -> Named {
        self.world.settle();
        self.name_version_now(writer)
    }

    fn name_version_now(&mut self, writer: Dev) -> Named {
        let (board, id) =
            (self.world.board(writer, self.group), save(&mut self.world, writer, self.group).unwrap());
        self.named.push(Named {
            id,
            board,
            attachments: self.attachments.clone(),
            writers: self.writers.clone(),
        });
        self.named[self.named.len() - 1].clone()
    }

    /// A board at rest must have every saved edit, so a second restore undoes the first.
    fn restore_and_undo(&mut self, earlier: Named) {
        let writer = *earlier.writers.choose(&mut self.rng).unwrap();
        for Named { id, board, attachments, .. } in [earlier, self.name_version(writer)] {
            restore(&mut self.world, writer, self.group, id);
            let newest = *self.writers.last().unwrap();
            self.world.run_until("the version is restored", |world| world.board(newest, self.group) == board);
            self.attachments.retain(|blob| !attachments.contains(blob));
            self.attachments.extend(attachments);
        }
    }

    fn step(&mut self) {
        let (seat, writer) =
            (relay(self.rng.random_range(0..5)), *self.writers.choose(&mut self.rng).unwrap());
        let (world, group) = (&mut self.world, self.group);
        match self.rng.random_range(0..20) {
            0 => world.restart(seat),
            1 => world.restart(writer),
            2 => {
                world.wipe(seat);
                world.settle();
            }
            3 => {
                world.isolate(writer);
                self.edit_at_once();
                self.world.heal();
            }
            4 if self.writers.len() < 4 => {
                world.settle();
                let earlier = stored(world, group);
                let newcomer = add_member(world, self.writers[0], group, seat.index(), Role::Editor);
                sync(world, newcomer, group);
                self.writers.push(newcomer);
                self.closed.push((newcomer, earlier));
            }
            5..=8 => pass_hours(world, *[1, 2, 30].choose(&mut self.rng).unwrap()),
            9 | 10 => self.attachments.push(add_attachment(world, writer, group, 1_000)),
            11 | 12 if !self.attachments.is_empty() => {
                let blob = self.attachments.swap_remove(self.rng.random_range(0..self.attachments.len()));
                remove_attachment(world, writer, group, blob);
            }
            13 => _ = self.name_version(writer),
            14 if !self.named.is_empty() => {
                let earlier = self.named.choose(&mut self.rng).unwrap().clone();
                self.restore_and_undo(earlier)
            }
            _ => self.edit_at_once(),
        }
    }

    /// The remover has missed a version that the maker saves meanwhile.
    fn remove_unawares(&mut self, remover: Dev, maker: Dev, blob: BlobId) {
        let (world, group) = (&mut self.world, self.group);
        let error_s = *[0, -300, -40_000_000, 40_000_000].choose(&mut self.rng).unwrap();
        world.isolate(remover);
        if self.rng.random() {
            world.close(remover, group);
        }
        world.jump_clock(remover, error_s, ms(0));
        remove_attachment(world, remover, group, blob);
        world.jump_clock(remover, -error_s, ms(0));
        pass_hours(world, self.rng.random_range(0..3));
        self.name_version_now(maker);
        self.attachments.retain(|other| *other != blob);
        self.world.stop_tampering();
        self.world.heal();
        sync(&mut self.world, remover, group);
    }

    fn mishap(&mut self) {
        self.world.settle();
        let [writer, other] = self.writers.sample_array(&mut self.rng).unwrap();
        let (world, group) = (&mut self.world, self.group);
        match (self.rng.random_range(0..8), self.attachments.choose(&mut self.rng).copied()) {
            (0..=2, Some(blob)) => self.remove_unawares(writer, other, blob),
            (3, _) => {
                let removed = self.named.iter().flat_map(|named| &named.attachments);
                world.close(writer, group);
                for blob in removed.filter(|blob| !self.attachments.contains(blob)) {
                    remove_attachment(world, writer, group, *blob);
                }
                world.open(writer, group);
            }
            (4, _) => {
                sync(world, writer, group);
                stall_uploads(world, writer);
                let id = answer(world, writer, |core| core.save_version(group.into(), "draft")).unwrap();
                let (attachments, writers) = (self.attachments.clone(), self.writers.clone());
                self.named.push(Named { id, board: world.board(writer, group), attachments, writers });
                world.run_for(ms(1_000));
                world.copy_device(writer);
                world.stop_tampering();
            }
            (5, _) => {
                let seat = relay(self.rng.random_range(0..5));
                let old = world.federation().owner(seat, group.shard());
                let new = NodeId { number: old.number + 1, ..old };
                world.move_shards(seat, &[new.number]);
                // It has missed the hours that have passed, and two such nodes would give devices a wrong date.
                let [old_s, new_s] = [old, new].map(|node| world.clock(node.into()).unix_s as i64);
                world.jump_clock(new, old_s - new_s, ms(0));
                world.end_faults();
                world.run_until("the move ends", |world| world.has_handed_over(seat));
            }
            _ => {
                stall_uploads(world, writer);
                let blob = world.act(writer, |core| core.add_attachment(group.into(), &[7; 1_000])).unwrap();
                let edit = world.set(writer, group, "file", &blob.to_string());
                world.run_until("it is named", |world| world.is_saved(edit));
                self.attachments.push(blob);
                self.remove_unawares(writer, other, blob);
            }
        }
        self.world.run_until("all is saved", |world| !world.device(writer).has_unsaved_work());
        self.world.settle();
    }

    fn check(&mut self) {
        let (world, group) = (&mut self.world, self.group);
        world.settle();
        pass_hours(world, 25);
        let automatic =
            list(world, self.writers[0], group).into_iter().filter(|version| version.name.is_none());
        let automatic = Vec::from_iter(automatic);
        assert!(
            automatic.is_sorted_by(|one, next| one.unix_s + 3600 <= next.unix_s),
            "two versions in an hour"
        );
        automatic.iter().for_each(|version| _ = view(world, self.writers[0], group, version.id));
        for (named, writer) in
            self.named.iter().flat_map(|named| self.writers.iter().map(move |it| (named, *it)))
        {
            let is_listed = list(world, writer, group).iter().any(|version| version.id == named.id);
            assert_eq!(is_listed, named.writers.contains(&writer), "{writer:?} has the wrong versions");
            if is_listed {
                assert_eq!(view(world, writer, group, named.id), named.board);
            }
            for blob in named.attachments.iter().filter(|_| is_listed).chain(&self.attachments) {
                let read = read_attachment(world, writer, group, *blob);
                assert_eq!(read, Ok(1_000), "{writer:?} has lost an attachment of a version");
            }
        }
        for (newcomer, earlier) in &self.closed {
            assert!(
                earlier.iter().all(|topic| pry(world, *newcomer, *topic) == 0),
                "a version reaches a newcomer"
            );
        }
    }
}

#[test]
fn each_writer_can_have_back_the_versions_since_it_joined_and_no_others() {
    play_seeds(|run| (0..STEPS).for_each(|_| run.step()));
}

#[test]
fn so_it_can_after_late_removals_unfinished_uploads_wrong_clocks_backups_and_moves() {
    play_seeds(|run| {
        (0..STEPS).for_each(|step| if step % 4 == 3 { run.mishap() } else { run.step() });
        run.world.settle();
        snapshot(&mut run.world, run.writers[0], run.group);
        pass_hours(&mut run.world, 25);
        // Its store has none of the files.
        let (old, new) = (run.writers[1], run.world.link_device(run.writers[1]));
        run.world.run_until("it has joined", |world| world.is_member(new, run.group));
        let lists = run.named.iter_mut().map(|named| &mut named.writers).chain([&mut run.writers]);
        lists.flatten().filter(|writer| **writer == old).for_each(|writer| *writer = new);
    });
}

fn play_seeds(steps: fn(&mut Run)) {
    let range = std::env::var("VERSION_SEEDS").unwrap_or("0..12".into());
    let (first, end) = range.split_once("..").unwrap();
    let play = |seed| {
        let mut run = Run::begin(seed);
        steps(&mut run);
        run.check();
    };
    let seeds = (first.parse::<u64>().unwrap()..end.parse().unwrap()).into_par_iter();
    let failed: Vec<u64> = seeds.filter(|seed| catch_unwind(|| play(*seed)).is_err()).collect();
    assert_eq!(failed, [0; 0], "these seeds fail");
}
