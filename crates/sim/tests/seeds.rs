//! A quick fixed set of seeds. `tessellate-lab sim` runs more.

use tessellate_sim::{run_seed, run_seeds};

/// A known failure, not a pass. Every member of this seed's group has a running copy, and each commit locks
/// out the committer's twin, so one device never works again.
const FAILING_SEED: u64 = 12;

#[test]
fn only_the_known_failure_breaks_a_promise() {
    let violations = run_seeds(0..200);
    assert_eq!(
        violations.iter().map(|violation| violation.seed).collect::<Vec<_>>(),
        [FAILING_SEED],
        "{violations:#?}"
    );
    assert!(violations[0].what.contains("still has changes waiting"), "{violations:#?}");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        assert_eq!(run_seed(seed, false), run_seed(seed, false), "seed {seed}");
    }
}
