//! Groups that are only ever used by single commands still let relays drop what is old.

use crate::harness::Relays;

#[test]
fn a_board_that_is_only_used_by_single_commands_is_trimmed() {
    let mut relays = Relays::start_with(1, |node| {
        (node.limits.snapshot_after_records, node.limits.trim_grace_s) = (10, 0)
    });
    let [alice, bob] = ["alice", "bob"].map(|name| relays.user(name));
    let group = alice.group_with(&[&bob]);
    (0..20).for_each(|key| alice.set(&group, &key.to_string(), "1"));
    // On a busy machine it may take more than one.
    for _ in (0..6).take_while(|_| relays.node(0).report().unwrap().core.records_trimmed == 0) {
        assert_eq!(bob.board(&group), alice.board(&group));
    }
    relays.wait_until(|report| report.core.records_trimmed >= 10);
}

#[test]
fn a_group_that_is_only_changed_by_single_commands_drops_its_old_epochs() {
    let mut relays = Relays::start_with(1, |node| node.limits.keep_epochs_s = 0);
    // Bob never rotates his keys, so a checkpoint needs a lookup of his key package.
    let [alice, bob] = ["alice", "bob"].map(|name| relays.user(name));
    let group = alice.group_with(&[&bob]);
    // One is due every 64 epochs.
    for title in (0..200).take_while(|_| relays.node(0).report().unwrap().core.epochs_dropped == 0) {
        alice.ok(&["group", "rename", &group, &title.to_string()]);
    }
    relays.wait_until(|report| report.core.epochs_dropped >= 60);
    bob.set(&group, "back", "yes");
}
