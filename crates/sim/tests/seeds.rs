//! A quick fixed set of seeds. `tessellate-lab sim` runs more.

use tessellate_sim::{run_seed, run_seeds};

#[test]
fn no_seed_breaks_a_promise() {
    assert_eq!(run_seeds(0..200), []);
}

/// A known issue of the simulator, which expects a new incarnation for shards that a node never ran with.
#[test]
#[should_panic(expected = "may have forgotten its votes")]
fn a_node_that_gains_and_loses_shards_while_it_is_down_breaks_no_promise() {
    assert_eq!(run_seeds(13_019_653..13_019_654), []);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        assert_eq!(run_seed(seed, false), run_seed(seed, false), "seed {seed}");
    }
}
