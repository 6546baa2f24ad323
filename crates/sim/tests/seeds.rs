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

#[test]
fn an_add_ends_although_a_liar_has_made_its_author_forget_a_retired_log() {
    assert_eq!(run_seeds(560_010_255..560_010_256), []);
}

#[test]
fn a_witness_that_a_liar_withholds_from_a_remover_is_no_answer() {
    assert_eq!(run_seeds(920_000_827..920_000_828), []);
}
