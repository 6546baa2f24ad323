//! Runs many seeds, one to a core.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::catch_unwind;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rayon::prelude::*;

use crate::seeded::{Outcome, Plan, has_narrow_lines, run_seed, run_team_seed};

/// A seed takes a fraction of a second. One that loops within a turn would go on until memory runs out.
const LONGEST_RUN: Duration = Duration::from_secs(60);

/// When each seed that is being played began.
static RUNNING: Mutex<BTreeMap<u64, Instant>> = Mutex::new(BTreeMap::new());

/// How many seeds have taken each of the paths in [`crate::Skips`].
static SKIPPING: [AtomicU32; 3] = [const { AtomicU32::new(0) }; 3];

/// Runs the deterministic simulator.
#[derive(Debug, clap::Args)]
pub struct Command {
    /// The seeds from A up to but not including B, or one seed.
    #[arg(long, value_name = "A..B", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Print every message, event and fault. Best with one seed.
    #[arg(long)]
    trace: bool,
    /// Play teams' histories, with owners, detaching, purging, versions, stale backups and outages.
    #[arg(long, conflicts_with_all = ["liars", "narrow", "slower_than", "costlier_than"])]
    teams: bool,
    /// Skip the seeds in which no relay lies.
    #[arg(long)]
    liars: bool,
    /// Skip the seeds in which no line is narrow.
    #[arg(long)]
    narrow: bool,
    /// Also name the seeds that pass, but take this long to come to rest. They show what will fail in a rarer seed.
    #[arg(long, value_name = "SECONDS")]
    slower_than: Option<u64>,
    /// Also name the seeds that pass, but whose last upload takes this multiple of its bytes, or a second dial.
    #[arg(long, value_name = "TIMES")]
    costlier_than: Option<f64>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Violation {
    pub seed: u64,
    pub what: String,
}

/// The violations, in order of seed. A panic anywhere in the product counts as one.
pub fn run_seeds(seeds: Range<u64>) -> Vec<Violation> {
    seeds.into_par_iter().filter_map(|seed| check(seed, false).err()).collect()
}

impl Command {
    pub fn run(self) -> ExitCode {
        let is_wanted = |seed: &u64| {
            (!self.liars || Plan::of(*seed).liar.is_some()) && (!self.narrow || has_narrow_lines(*seed))
        };
        let seeds: Vec<u64> = self.seeds.clone().filter(is_wanted).collect();
        let (count, began) = (seeds.len(), Instant::now());
        let play = |seed: &u64| self.play(*seed);
        let violations: Vec<Violation> = match self.trace {
            true => seeds.iter().filter_map(play).collect(),
            false => {
                std::panic::set_hook(Box::new(|_| {}));
                std::thread::spawn(exit_if_a_seed_hangs);
                seeds.par_iter().filter_map(play).collect()
            }
        };
        let [relays, resumed, removed] = &SKIPPING;
        println!(
            "trimmed epochs were missed by a relay in {relays:?} seeds, a member in {resumed:?}, a removed device in {removed:?}"
        );
        println!("{} of {count} seeds passed in {:.1?}", count - violations.len(), began.elapsed());
        let Some(Violation { seed, .. }) = violations.first() else { return ExitCode::SUCCESS };
        let kind = if self.teams { " --teams" } else { "" };
        eprintln!("to replay one: tessellate-lab sim{kind} --seeds {seed} --trace");
        ExitCode::FAILURE
    }

    fn play(&self, seed: u64) -> Option<Violation> {
        RUNNING.lock().expect("no holder panics").insert(seed, Instant::now());
        let violation = if self.teams { self.play_team(seed) } else { self.play_usual(seed) };
        RUNNING.lock().expect("no holder panics").remove(&seed);
        violation
    }

    fn play_team(&self, seed: u64) -> Option<Violation> {
        let findings = run_team_seed(seed, self.trace);
        findings.iter().for_each(|it| println!("seed {seed}: {:?}: {}", it.harm, it.what));
        findings.into_iter().next().map(|finding| Violation { seed, what: finding.what })
    }

    fn play_usual(&self, seed: u64) -> Option<Violation> {
        let outcome = check(seed, self.trace);
        if let Ok(Outcome { skips, .. }) = &outcome {
            let counts =
                [skips.checkpoints_sent_to_relays, skips.devices_resumed, skips.devices_told_of_removal];
            SKIPPING.iter().zip(counts).for_each(|(seeds, count)| _ = seeds.fetch_add(count.min(1), Relaxed));
        }
        if let Some(least) = self.slower_than.map(Duration::from_secs) {
            match &outcome {
                Ok(Outcome { slowest_rest, .. }) if *slowest_rest > least => {
                    println!("slow {seed}: at rest after {slowest_rest:.1?}")
                }
                _ => {}
            }
        }
        if let (Ok(Outcome { upload: Some(cost), .. }), Some(least)) = (&outcome, self.costlier_than)
            && (cost.share > least || cost.dials > 1)
        {
            println!("costly {seed}: {:.2} times the bytes, and {} dials", cost.share, cost.dials);
        }
        // At once, since a sweep may be cut short.
        outcome.err().inspect(|Violation { seed, what }| println!("seed {seed}: {what}"))
    }
}

fn exit_if_a_seed_hangs() {
    loop {
        std::thread::sleep(Duration::from_secs(1));
        let running = RUNNING.lock().expect("no holder panics");
        if let Some((seed, _)) = running.iter().find(|(_, began)| began.elapsed() > LONGEST_RUN) {
            println!("seed {seed}: still running after {LONGEST_RUN:?}, so the sweep stops");
            std::process::exit(1);
        }
    }
}

fn check(seed: u64, is_tracing: bool) -> Result<Outcome, Violation> {
    catch_unwind(|| run_seed(seed, is_tracing))
        .map_err(|panic| Violation { seed, what: format!("{} [{:?}]", describe(&*panic), Plan::of(seed)) })
}

/// A panic's message, on one line.
pub(crate) fn describe(panic: &(dyn std::any::Any + Send)) -> String {
    let text = panic.downcast_ref::<String>().map(String::as_str).or_else(|| panic.downcast_ref().copied());
    text.unwrap_or("a panic").replace('\n', " ")
}

fn parse_seeds(text: &str) -> Result<Range<u64>, String> {
    let number = |text: &str| text.parse::<u64>().map_err(|_| format!("{text:?} is not a seed"));
    let seeds = match text.split_once("..") {
        Some((start, end)) => number(start)?..number(end)?,
        None => number(text)?..number(text)?.saturating_add(1),
    };
    if seeds.is_empty() { Err("the range is empty; its end is not included".into()) } else { Ok(seeds) }
}
