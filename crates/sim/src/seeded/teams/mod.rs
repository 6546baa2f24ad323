//! A team's history: any user may do anything to a space, and a [`History`] judges what comes of it.
//!
//! The usual seeds keep a founder who stays an admin, because their last steps need one. Here nobody is safe.

mod outages;
mod tasks;

use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::RngExt;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::{Features, Rng};

use self::outages::Outage;
use self::tasks::Team;
use super::faults::Faults;
use super::{Plan, STEPS, build_world, pick};
use crate::dice::Dice;
use crate::{Finding, Harm, History, Setup, World, ms};

const STEPS_IN_OUTAGE: usize = 20;

/// What befalls the relays. Some promises hold only among healthy ones, or beside two that are.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Trouble {
    None,
    /// It begins at this step.
    Outage(Outage, usize),
    /// The faults of the usual seed.
    Any,
}

/// Plays the seed, and returns what it finds.
pub fn run_team_seed(seed: u64, is_tracing: bool) -> Vec<Finding> {
    let mut history = None;
    let panic = catch_unwind(AssertUnwindSafe(|| play(seed, is_tracing, &mut history))).err();
    let panic = panic.map(|panic| Finding { harm: Harm::Panic, what: crate::runner::describe(&*panic) });
    history.into_iter().flat_map(|history| history.findings).chain(panic).collect()
}

fn play(seed: u64, is_tracing: bool, history: &mut Option<History>) {
    let mut dice = Dice::new(seed);
    let rng = &mut dice.next("setup");
    let outage = Trouble::Outage(pick(rng, &Outage::ALL), rng.random_range(0..STEPS));
    let trouble = pick(rng, &[Trouble::None, outage, Trouble::Any]);
    let mut plan = Plan { liar: None, ..Plan::of(seed) };
    if matches!(trouble, Trouble::Outage(Outage::WithoutOneCell, _)) {
        plan.owners = [2; RELAYS];
    }
    let setup = Setup { is_tracing, features: Features::of_federation(), ..Setup::seeded(seed) };
    let world = &mut build_world(&plan, setup, rng);
    // Stores are searched for values.
    world.device_config.compression_level = 0;
    world.note(format_args!("{trouble:?}"));
    let (mut team, begun) = Team::found(world, rng);
    let history = history.insert(begun);
    let mut faults =
        (trouble == Trouble::Any).then(|| Faults::begin(&plan, team.founders(world), world, rng));
    faults.iter().for_each(|_| history.note_trouble());
    let longest_gap_ms = pick(rng, &[150, 600, 2_000]);
    for step in 0..STEPS {
        if let Trouble::Outage(outage, from) = trouble
            && from == step
        {
            work_through(outage, &mut team, history, world, &mut dice);
        }
        faults.iter_mut().for_each(|faults| faults.step(world, &mut dice.next("faults")));
        team.come_and_go(world, &mut dice.next("travel"));
        team.step(history, world, &mut dice.next("work"));
        pause(history, world, longest_gap_ms, &mut dice.next("gap"));
    }
    world.note(format_args!("FAULT the faults end"));
    history.check(world, |history, world| team.change_its_mind(history, world, &mut dice.next("mind")));
}

fn work_through(outage: Outage, team: &mut Team, history: &mut History, world: &mut World, dice: &mut Dice) {
    // A device that has only just joined may need a third relay.
    world.end_faults();
    history.pass(world, ms(10_000));
    let stricken = outage.begin(world, &mut dice.next("outage"));
    history.note_outage(true);
    for _ in 0..STEPS_IN_OUTAGE {
        team.step(history, world, &mut dice.next("work"));
        pause(history, world, 1_000, &mut dice.next("gap"));
    }
    history.pass(world, History::SAVED_AT_THE_LATEST + ms(1_000));
    history.note_outage(false);
    outage.end(world, &stricken);
}

fn pause(history: &mut History, world: &mut World, longest_ms: u64, rng: &mut Rng) {
    history.pass(world, ms(if rng.random_ratio(1, 3) { 0 } else { rng.random_range(0..longest_ms) }));
}
