//! A quick fixed set of seeds. `tessellate-lab sim` runs more.

use tessellate_sim::{run_seed, run_seeds};

#[test]
fn no_seed_breaks_a_promise() {
    assert_eq!(run_seeds(0..200), []);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        assert_eq!(run_seed(seed, false), run_seed(seed, false), "seed {seed}");
    }
}
