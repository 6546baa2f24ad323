//! Runs many seeds, one to a core.

use std::ops::Range;
use std::panic::catch_unwind;
use std::process::ExitCode;
use std::time::Instant;

use rayon::prelude::*;

use crate::seeded::{Plan, run_seed};

/// Runs the deterministic simulator.
#[derive(Debug, clap::Args)]
pub struct Command {
    /// The seeds from A up to but not including B, or one seed.
    #[arg(long, value_name = "A..B", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Print every message, event and fault. Best with one seed.
    #[arg(long)]
    trace: bool,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Violation {
    pub seed: u64,
    pub what: String,
}

/// The violations, in order of seed. A panic anywhere in the product counts as one.
pub fn run_seeds(seeds: Range<u64>) -> Vec<Violation> {
    seeds.into_par_iter().filter_map(|seed| check(seed, false)).collect()
}

impl Command {
    pub fn run(self) -> ExitCode {
        let (count, began) = (self.seeds.end - self.seeds.start, Instant::now());
        let violations = match self.trace {
            true => self.seeds.filter_map(|seed| check(seed, true)).collect(),
            false => {
                std::panic::set_hook(Box::new(|_| {}));
                run_seeds(self.seeds)
            }
        };
        violations.iter().for_each(|Violation { seed, what }| println!("seed {seed}: {what}"));
        println!("{} of {count} seeds passed in {:.1?}", count - violations.len() as u64, began.elapsed());
        let Some(Violation { seed, .. }) = violations.first() else { return ExitCode::SUCCESS };
        eprintln!("to replay one: tessellate-lab sim --seeds {seed} --trace");
        ExitCode::FAILURE
    }
}

fn check(seed: u64, is_tracing: bool) -> Option<Violation> {
    let panic = catch_unwind(|| run_seed(seed, is_tracing)).err()?;
    let text = panic.downcast_ref::<String>().map(String::as_str).or_else(|| panic.downcast_ref().copied());
    Some(Violation {
        seed,
        what: format!("{} [{:?}]", text.unwrap_or("a panic").replace('\n', " "), Plan::of(seed)),
    })
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let number = |text: &str| text.parse::<u64>().map_err(|_| format!("{text:?} is not a seed"));
    let seeds = match text.split_once("..") {
        Some((start, end)) => number(start)?..number(end)?,
        None => number(text)?..number(text)?.saturating_add(1),
    };
    if seeds.is_empty() { Err("the range is empty; its end is not included".into()) } else { Ok(seeds) }
}
