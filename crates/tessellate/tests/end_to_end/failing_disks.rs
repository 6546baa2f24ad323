//! A node whose disk has reported an error is restarted at once, as the example unit does.

use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::json;

use crate::harness::Relays;

/// Restarts the nodes so that their syncs fail while the returned file exists.
fn restart_on_fragile_disks(relays: &mut Relays, nodes: std::ops::Range<usize>) -> PathBuf {
    let (library, switch) = (relays.path("failing-sync.so"), relays.path("syncs-fail"));
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/end_to_end/harness/failing-sync.c");
    let built = Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status();
    assert!(built.unwrap().success());
    relays.kill(nodes.clone());
    relays.restart_with(nodes, &[("LD_PRELOAD", &library), ("FAIL_SYNCS_WHILE", &switch)]);
    switch
}

fn last_start(relays: &Relays, node: usize) -> String {
    let log = std::fs::read_to_string(relays.log(node)).unwrap();
    log.lines().rfind(|line| line.contains("opened the store")).unwrap().to_owned()
}

#[test]
fn nodes_whose_syncs_failed_do_not_trust_their_disks_and_lose_nothing() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    let switch = restart_on_fragile_disks(&mut relays, 0..5);
    relays.wait_until_repaired();
    alice.set(&group, "before", "1");

    std::fs::write(&switch, "").unwrap();
    alice.unconfirmed(&["board", "set", &group, "during", "2"]);
    // A node syncs only when it has something to store, so the edit is offered until each has tried.
    for node in 0..5 {
        crate::harness::eventually(|| {
            alice.command(&["sync", "--timeout", "1"]).output().unwrap();
            relays.node(node).report().is_err()
        });
        assert_eq!(relays.exit_code(node), Some(1));
    }
    relays.restart(0..5);
    relays.wait_until_ready();
    (0..5).for_each(|node| assert!(last_start(&relays, node).contains("Unproven"), "node {node}"));
    alice.ok(&["group", "rotate", &group]);
    alice.ok(&["sync"]);
    assert_eq!(bob.board(&group), json!({ "before": "1", "during": "2" }));

    relays.kill([0]);
    relays.restart([0]);
    relays.wait_until_ready();
    assert!(last_start(&relays, 0).contains("Current"));
}

#[test]
fn a_sync_that_fails_while_the_store_opens_voids_the_proof_too() {
    let mut relays = Relays::start();
    std::fs::write(relays.path("syncs-fail"), "").unwrap();
    restart_on_fragile_disks(&mut relays, 0..1);
    assert_eq!(relays.exit_code(0), Some(1));
    relays.restart([0]);
    relays.wait_until_ready();
    assert!(last_start(&relays, 0).contains("Unproven"));
}
