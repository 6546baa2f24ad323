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

/// A known issue. Script it before changing anything else, since most changes make a seed play differently.
#[test]
#[should_panic(expected = "and was handed")]
fn a_removed_device_is_handed_nothing_beside_a_relay_that_ignores_removals() {
    assert_eq!(run_seeds(6_402_881..6_402_882), []);
}

/// A known issue, which needs a script too.
#[test]
#[should_panic(expected = "skipped to")]
fn a_device_reports_every_epoch_before_a_withheld_removal() {
    assert_eq!(run_seeds(6_401_897..6_401_898), []);
}
