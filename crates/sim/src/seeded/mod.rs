//! One run drawn from a seed: a federation, some users, their work, and faults.

mod blocking;
mod boards;
mod buckets;
mod cold_reads;
mod erasing;
mod faults;
mod forgery;
mod lists;
mod mischief;
mod moving;
mod narrowing;
mod plan;
mod stalls;
mod starving;
mod teams;
mod theft;
mod upgrading;
mod work;

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tessellate_wire::Rng;

use self::buckets::Buckets;
use self::cold_reads::ColdReads;
use self::faults::Faults;
use self::forgery::Forgery;
use self::mischief::Mischief;
pub use self::moving::{Moves, run_moving_seed};
use self::narrowing::Narrowing;
pub use self::narrowing::UploadCost;
pub use self::narrowing::has_narrow_lines;
pub use self::plan::Plan;
use self::stalls::Stalls;
use self::starving::Starving;
pub use self::teams::run_team_seed;
use self::theft::Thief;
use self::upgrading::Upgrading;
use self::work::Work;
use crate::dice::Dice;
use crate::{Setup, Skips, World, ms};

const STEPS: usize = 60;

#[derive(Debug, PartialEq)]
pub struct Outcome {
    /// See [`World::history`].
    pub history: u64,
    /// The longest that the run took to come to rest, of the minute that it may.
    pub slowest_rest: Duration,
    pub skips: Skips,
    pub upload: Option<UploadCost>,
}

/// Plays the seed, and panics if a promise breaks.
pub fn run_seed(seed: u64, is_tracing: bool) -> Outcome {
    play(seed, is_tracing, None)
}

/// The same on hosts that keep stalling. Returns how many messages were bridged.
pub fn run_stalling_seed(seed: u64, is_tracing: bool) -> usize {
    let mut stalls = Stalls::default();
    play(seed, is_tracing, Some(&mut stalls));
    stalls.bridged()
}

fn play(seed: u64, is_tracing: bool, mut stalls: Option<&mut Stalls>) -> Outcome {
    let mut dice = Dice::new(seed);
    let rng = &mut dice.next("setup");
    let plan = Plan::of(seed);
    let mut world = build_world(&plan, Setup { is_tracing, ..Setup::seeded(seed) }, rng);
    let mut work = Work::begin(seed, &plan, &mut world);
    stalls.iter_mut().for_each(|stalls| stalls.begin(&mut world));
    let mut buckets = Buckets::begin(seed, &mut work, &mut world);
    let mut thief = Thief::begin(seed, work.founder, &mut world);
    let mut mischief = Mischief::begin(seed, work.founder, work.groups[0], &mut world);
    let mut faults = Faults::begin(&plan, work.needed_users(&world), &mut world, rng);
    let starving = Starving::begin(seed, &plan, &mut world);
    let mut cold_reads = ColdReads::begin(seed);
    let narrowing = Narrowing::begin(seed, work.founder, &mut world);
    let mut forgery = Forgery::begin(seed);
    let mut upgrading = Upgrading::begin(seed, &mut world);
    let longest_gap_ms = pick(rng, &[30, 150, 400]);
    for step in 0..STEPS {
        if plan.absence_from == Some(step) {
            work.begin_absence(&mut world, &mut dice.next("absence"));
        }
        faults.step(&mut world, &mut dice.next("faults"));
        stalls.iter_mut().for_each(|stalls| stalls.step(&mut world, &mut dice.next("stalls")));
        work.step(&mut world, &mut dice.next("work"));
        buckets.step(&mut world);
        cold_reads.step(&mut world);
        mischief.step(&mut world);
        upgrading.iter_mut().for_each(|upgrading| upgrading.step(&mut world));
        thief.iter_mut().for_each(|thief| thief.step(&mut world));
        forgery.iter_mut().for_each(|forgery| forgery.step(&mut world, work.groups[0]));
        let rng = &mut dice.next("gap");
        world.run_for(ms(if rng.random_ratio(1, 3) { 0 } else { rng.random_range(0..longest_gap_ms) }));
    }
    world.note(format_args!("FAULT the faults end"));
    if plan.liar.as_ref().is_some_and(|liar| !liar.never_stops) {
        world.stop_tampering();
    }
    stalls.iter_mut().for_each(|stalls| stalls.end(&mut world));
    starving.end(&mut world);
    cold_reads.end(&mut world);
    mischief.end(&mut world);
    world.settle();
    work.finish(&mut world);
    mischief.check(&world);
    world.check_trunk_bytes();
    let upload = narrowing.check(&plan, &work, &mut world);
    upgrading.into_iter().for_each(|upgrading| upgrading.end(&mut world, work.founder, work.groups[0]));
    blocking::check(seed, &plan, work.founder, work.groups[0], &mut world);
    Outcome { history: world.history(), slowest_rest: world.slowest_rest, skips: world.skips(), upload }
}

fn build_world(plan: &Plan, setup: Setup, rng: &mut Rng) -> World {
    let (seed, mut setup) = (setup.seed, Setup { owners: plan.owners, gateways: plan.gateways, ..setup });
    setup.buckets = Buckets::of(seed).relays;
    setup.limits.snapshot_after_records = plan.snapshot_after_records;
    setup.limits.trim_grace_s = pick(rng, &[0, 2]);
    setup.limits.keep_trimmed_s = plan.keep_trimmed_s;
    setup.limits.read_bytes_per_turn = pick(rng, &[500, 512 << 10]);
    setup.limits.cut_after_intents = pick(rng, &[1, 3, 16]);
    setup.limits.keep_epochs_s = plan.keep_epochs_s.unwrap_or(setup.limits.keep_epochs_s);
    if seed % 7 == 6 {
        setup.limits.prompt_sessions = 0;
    }
    let mut world = World::with(setup);
    world.stores_load_slowly = seed % 5 == 4;
    world.device_config.compression_level = u8::from(seed % 4 == 3);
    world.device_config.membership.checkpoint_every = plan.checkpoint_every;
    world.checks.do_lies_last = plan.liar.as_ref().is_some_and(|liar| liar.never_stops);
    world.checks.must_folds_agree = plan.liar.is_none();
    world.checks.trims.may_trim = plan.keep_epochs_s.is_some();
    world.checks.trims.may_lock_out = false;
    world.device_config.renews_after = Duration::from_secs(plan.renews_after_s);
    world.device_config.page_bytes = pick(rng, &[300, 2_000, 256 << 10]);
    world.device_config.merge_backlog = rng.random();
    world.device_config.retire_after_logs = plan.retire_after_logs;
    world.device_config.gesture_span = tessellate_device::Config::GESTURE_SPAN;
    world.note(format_args!("{plan:?} {:?}", world.limits));
    world
}

fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is a choice")
}

/// A random part of `choices`.
fn some<T: Copy>(rng: &mut Rng, choices: &[T], share: f64) -> Vec<T> {
    choices.iter().copied().filter(|_| rng.random_bool(share)).collect()
}
