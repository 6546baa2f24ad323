//! Object storage that fails, in a third of the seeds.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use tessellate_wire::{RelayId, Rng};

use super::work::Work;
use super::{pick, some};
use crate::checks::PLAINTEXT;
use crate::{World, ms};

pub struct Buckets {
    rng: Rng,
    pub relays: Vec<RelayId>,
}

impl Buckets {
    pub fn of(seed: u64) -> Buckets {
        let mut rng = Rng::seed_from_u64(seed);
        rng.set_stream(43);
        let share = pick(&mut rng, &[0.0, 0.0, 0.0, 0.0, 0.5, 1.0]);
        Buckets { relays: some(&mut rng, &RelayId::ALL, share), rng }
    }

    /// An attachment is due for the buckets while the faults last.
    pub fn begin(seed: u64, work: &mut Work, world: &mut World) -> Buckets {
        let mut buckets = Buckets::of(seed);
        if !buckets.relays.is_empty() {
            let board = work.groups[0].first_board();
            work.buckets_attachment =
                world.act(work.founder, |core| core.add_attachment(board, PLAINTEXT.as_bytes())).ok();
            world.run_for(ms(buckets.rng.random_range(3_000..6_000)));
        }
        buckets
    }

    /// Only the first bucket loses objects, and only those that every relay has had from before the faults.
    pub fn step(&mut self, world: &mut World) {
        let rng = &mut self.rng;
        if self.relays.is_empty() || !rng.random_ratio(1, 3) {
            return;
        }
        let relay = pick(rng, &self.relays);
        let bucket = world.bucket(relay);
        match rng.random_range(0..6) {
            0 => bucket.mend(),
            1 => bucket.delay = Duration::from_secs(pick(rng, &[1, 10])),
            2 if relay == self.relays[0] && bucket.puts == 1 => bucket.lose_all(),
            3 if relay == self.relays[0] && bucket.puts == 1 => bucket.damage_all(),
            _ => (bucket.failing_share, bucket.loses_answers) = (pick(rng, &[0.5, 1.0]), rng.random()),
        }
    }
}
