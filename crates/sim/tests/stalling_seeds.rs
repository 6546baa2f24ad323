//! The usual seeds on hosts that keep stalling. `STALLING_SEEDS=A..B` plays others.

use rayon::prelude::*;
use tessellate_sim::run_stalling_seed;

#[test]
fn bridged_stalls_beside_other_faults_break_no_promise() {
    let range = std::env::var("STALLING_SEEDS").unwrap_or("0..32".into());
    let (start, end) = range.split_once("..").unwrap();
    let is_tracing = std::env::var_os("TESSELLATE_SIM_TRACE").is_some();
    let play = |seed| std::panic::catch_unwind(|| run_stalling_seed(seed, is_tracing)).map_err(|_| seed);
    let outcomes: Vec<_> =
        (start.parse::<u64>().unwrap()..end.parse().unwrap()).into_par_iter().map(play).collect();
    let failed: Vec<u64> = outcomes.iter().filter_map(|outcome| outcome.err()).collect();
    assert_eq!(failed, [0; 0]);
    let bridged = outcomes.iter().flatten().filter(|messages| **messages > 0).count();
    assert!(bridged * 2 >= outcomes.len(), "only {bridged} seeds bridged anything");
}
