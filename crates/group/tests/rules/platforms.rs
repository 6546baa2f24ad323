//! The native half of the checks that browsers run too.

#[path = "../vectors/checks.rs"]
pub mod checks;

#[test]
fn published_edge_cases_get_one_verdict_alone_in_batches_and_in_mls() {
    checks::published_signatures();
    checks::zip_215_signatures();
}

#[test]
fn only_encryption_keys_of_small_order_are_refused() {
    checks::encryption_keys();
}

#[test]
fn a_padded_length_is_read_up_to_ten_bytes() {
    checks::padded_lengths();
}

#[test]
fn epochs_of_release_0_3_0_replay_to_the_same_roster_and_keys() {
    checks::earlier_epochs();
}
