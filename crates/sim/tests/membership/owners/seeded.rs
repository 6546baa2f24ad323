//! Seeded runs in which an owned space is edited, deleted and brought back while devices and relays fail.
//! `OWNER_SEEDS=A..B` plays others.

use std::panic::catch_unwind;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use tessellate_device::membership::{Change, Role, Status};
use tessellate_sim::{Setup, World, ms, nth_board, relay};
use tessellate_wire::Rng;

use super::offboarding::offboard;
use super::{await_status, owned_group};
use crate::support::{Membership, seconds};

fn play(seed: u64) {
    let (mut rng, mut setup) = (Rng::seed_from_u64(seed), Setup::new(seed));
    setup.limits.snapshot_after_records = 8;
    let mut world = World::with(setup);
    let [ann, bob, cat, heir, company] = world.add_users();
    let group = owned_group(&mut world, ann, company, &[bob, cat]);
    world.assert_members(group, &[ann, bob, cat, company]);
    let mut devices = vec![ann, bob, cat, company];
    let mut down = None;
    for step in 0..60 {
        let (device, board) = (*devices.choose(&mut rng).unwrap(), nth_board(group, rng.random_range(0..3)));
        world.start(device);
        match rng.random_range(0..16) {
            0..5 => {
                world.open(device, board);
                _ = world.try_set(device, board, &format!("key {}", step % 4), "value");
            }
            5 => world.close(device, board),
            6 | 7 => {
                world.start(ann);
                _ = world.try_change(ann, group, Change::Delete);
            }
            8 | 9 => {
                world.start(company);
                _ = world.try_change(company, group, Change::Undelete);
            }
            10 => _ = world.try_change(device, group, Change::Rotate),
            11 => world.power_off(device),
            12 => world.isolate(device),
            13 if devices.len() < 6 && down.is_none() => {
                world.heal();
                devices.extend(world.try_link_device(device).ok());
            }
            14 => match down.take() {
                Some(relay) => world.start(relay),
                None => world.power_off(*down.insert(relay(rng.random_range(0..5)))),
            },
            _ => world.heal(),
        }
        world.run_for(ms(*[5, 100, 700, 3_000].choose(&mut rng).unwrap()));
    }
    world.end_faults();
    let [leaver, successor] = [ann, heir].map(|device| world.user(device));
    world.run_for(seconds(20));
    if world.group(company, group).unwrap().status == Status::Deleted {
        world.commit(company, group, Change::Undelete);
    }
    let change = offboard(&mut world, company, leaver, successor);
    world.await_outcome(company, change).unwrap();
    await_status(&mut world, heir, group, Status::Member);
    assert_eq!(world.group(heir, group).unwrap().role, Some(Role::Admin));
    await_status(&mut world, ann, group, Status::Removed);
    world.settle();
}

#[test]
fn every_saved_edit_outlasts_deletions_and_an_offboarding() {
    let range = std::env::var("OWNER_SEEDS").unwrap_or("0..8".into());
    let (first, end) = range.split_once("..").unwrap();
    let seeds = (first.parse::<u64>().unwrap()..end.parse().unwrap()).into_par_iter();
    let failed: Vec<u64> = seeds.filter(|seed| catch_unwind(|| play(*seed)).is_err()).collect();
    assert_eq!(failed, [0; 0], "these seeds fail");
}
