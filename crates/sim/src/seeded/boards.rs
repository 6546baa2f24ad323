//! In some seeds the users spread their work over several boards of each group, and the founder follows the news.

use rand::{RngExt, SeedableRng};
use tessellate_wire::device::Request;
use tessellate_wire::{BoardId, GroupId, RelayId, Rng};

use super::pick;
use crate::checks::NEWS_NONCE;
use crate::{Dev, World, ms, nth_board};

pub struct Boards {
    /// Its own, so that a seed with one board plays as it otherwise would.
    rng: Rng,
    numbers: &'static [usize],
}

impl Boards {
    /// A third of the seeds have several. In half of those the first board stays empty, and one is seldom used.
    pub fn of(seed: u64) -> Boards {
        let mut rng = Rng::seed_from_u64(seed);
        rng.set_stream(20);
        let numbers = pick(&mut rng, &[&[0][..], &[0], &[0], &[0], &[0, 1, 2], &[1, 1, 1, 2, 2, 2, 3]]);
        Boards { rng, numbers }
    }

    pub fn are_several(&self) -> bool {
        self.numbers.len() > 1
    }

    pub fn pick(&mut self, group: GroupId) -> BoardId {
        nth_board(group, pick(&mut self.rng, self.numbers))
    }

    pub fn step(&mut self, world: &mut World, founder: Dev, group: GroupId) {
        if self.are_several() && world.is_awake(founder) {
            ask_for_news(world, founder, pick(&mut self.rng, &RelayId::ALL), group);
        }
        if self.are_several() {
            let board = self.pick(group);
            super::lists::step(world, &mut self.rng, board);
        }
        // So that removals meet boards which nobody has open.
        if self.are_several() && self.rng.random_ratio(1, 8) {
            let board = self.pick(group);
            let awake: Vec<Dev> =
                world.devices().into_iter().filter(|device| world.is_awake(*device)).collect();
            awake.into_iter().for_each(|device| world.close(device, board));
        }
    }

    /// At rest.
    pub fn check_news(&self, world: &mut World, founder: Dev, group: GroupId) {
        let liars = world.checks.liars;
        for relay in RelayId::ALL.into_iter().filter(|relay| self.are_several() && !liars.contains(*relay)) {
            let untold =
                |world: &World| world.checks.listings.untold(relay, group, &world.checks.edits.made).cloned();
            let began = world.now();
            while let Some(made) = untold(world) {
                assert!(world.now() - began < ms(60_000), "the news of {relay:?} leave out {made:?}");
                world.prefer_relay(founder, relay);
                ask_for_news(world, founder, relay, group);
                world.run_for(ms(500));
            }
        }
    }
}

fn ask_for_news(world: &mut World, member: Dev, relay: RelayId, group: GroupId) {
    let groups = vec![world.checks.listings.known(relay, group)];
    world.send_as(member, Request::AskNews { relay, nonce: NEWS_NONCE, groups });
}
