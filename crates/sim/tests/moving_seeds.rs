//! Seeds in which several relays move shards at once. `MOVING_SEEDS=A..B` plays others.

use rayon::prelude::*;
use tessellate_sim::{Moves, run_moving_seed};

#[test]
fn overlapping_moves_beside_restarts_and_a_lost_disk_break_no_promise() {
    play_seeds(Moves::Ranges, "0..60");
}

#[test]
fn moves_of_scattered_shards_break_no_promise() {
    play_seeds(Moves::Scattered, "0..24");
}

#[test]
fn plans_that_the_nodes_carry_out_break_no_promise() {
    play_seeds(Moves::Planned, "0..24");
}

fn play_seeds(moves: Moves, usual: &str) {
    let range = std::env::var("MOVING_SEEDS").unwrap_or(usual.into());
    let (start, end) = range.split_once("..").unwrap();
    let seeds = (start.parse::<u64>().unwrap()..end.parse().unwrap()).into_par_iter();
    let is_tracing = std::env::var_os("TESSELLATE_SIM_TRACE").is_some();
    let play = |seed| std::panic::catch_unwind(|| run_moving_seed(seed, moves, is_tracing)).map_err(|_| seed);
    let outcomes: Vec<_> = seeds.map(play).collect();
    let failed: Vec<u64> = outcomes.iter().filter_map(|outcome| outcome.err()).collect();
    assert_eq!(failed, [0; 0]);
    let crowded = outcomes.iter().flatten().filter(|movers| **movers >= 3).count();
    assert!(crowded * 2 >= outcomes.len(), "only {crowded} seeds had three relays moving at once");
}
