//! Moves of shards that overlap, and the checks on which operators rely between them.

use serde_json::json;

use crate::federation::{free_address, seat, start_new_node};
use crate::harness::{Relays, eventually, noise, operator, status_once_safe};

const MOVERS: [&str; 3] = ["washington", "frankfurt", "tokyo"];

fn replace_first_nodes(relays: &Relays) {
    for name in MOVERS {
        let line = format!("replace-node {} --unchecked --number 0 --node {}", seat(name), free_address());
        operator(&relays.cluster.dir, &line).expect(0);
    }
}

#[test]
fn three_replaced_nodes_stay_until_their_heirs_have_their_shards() {
    let mut relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    replace_first_nodes(&relays);
    relays.wait_until(|report| report.id.relay.index() > 2 || report.core.kept_shards.len() == 1);
    operator(&relays.node(0).dir, "status --config node.toml --wait 0").expect_failure("keeping shards");

    for name in MOVERS {
        start_new_node(&mut relays, &seat(name), 1, &format!("{name}-1"));
    }
    (0..3).for_each(|node| assert_eq!(relays.exit_code(node), Some(0)));
    relays.kill([3]);
    alice.ok(&["group", "rotate", &group]);

    relays.restart([0]);
    assert_eq!(relays.exit_code(0), Some(0), "a dropped node stays stopped");
}

#[test]
fn an_operator_can_vouch_for_a_disk_that_its_node_has_disowned() {
    let mut relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    relays.kill(0..3);
    for node in 0..3 {
        // A proof of a run that the disk has never seen.
        std::fs::write(relays.cluster.proof_path(relays.node(node)), [[1; 8], [1; 8], [0; 8]].concat())
            .unwrap();
    }
    relays.restart(0..3);
    relays
        .wait_until(|report| report.id.relay.index() > 2 || report.boot == "lost" && report.effort.syncs > 0);
    alice.unconfirmed(&["group", "rotate", &group]);

    relays.kill([0]);
    operator(&relays.node(0).dir, "vouch --config node.toml --shards 0..5000").expect_failure("0..4096");
    operator(&relays.node(0).dir, "vouch --config node.toml --shards 0..4096").expect(0);
    relays.restart([0]);
    relays.wait_until_repaired();
    alice.ok(&["group", "rotate", &group]);
    assert!(!relays.node(0).dir.join("vouched.toml").exists());
}

#[test]
fn status_waits_for_what_a_restarted_node_has_missed() {
    let mut relays = Relays::start_with(1, |node| node.limits.repair_bytes_per_s = 256 << 10);
    let alice = relays.user("alice");
    let (group, file) = (alice.group_with(&[]), relays.path("file"));
    relays.kill([4]);
    std::fs::write(&file, noise(3_000_000)).unwrap();
    alice.ok(&["attachment", "add", &group, file.to_str().unwrap()]);
    let missed = 3_000_000 / (64 << 10);

    relays.restart([4]);
    eventually(|| relays.node(4).report().is_ok());
    let status = status_once_safe(&relays, 4);
    assert_eq!(status["boot"], "current");
    assert!(status["core"]["records_repaired"].as_u64() >= Some(missed), "{}", status["core"]);
}

#[test]
fn status_waits_for_an_heir_to_take_up_its_map_and_no_number_is_used_twice() {
    let mut relays = Relays::start_with(2, |_| {});
    let (dir, seat) = (relays.cluster.dir.clone(), seat("washington"));
    operator(&dir, &format!("drain-node {seat} --number 1 --unchecked")).expect(0);
    let status = status_once_safe(&relays, 0);
    assert_eq!(status["shards"], json!({ "start": 0, "end": 4096 }));
    assert_eq!(status["boot"], "current");
    assert_eq!(relays.exit_code(1), Some(0));

    let nodes = operator(&dir, &format!("add-node {seat} --unchecked --node {}", free_address())).expect(0);
    assert!(nodes.contains("washington-2") && !nodes.contains("washington-1"), "{nodes}");
}

#[test]
fn a_drained_node_that_alone_has_the_map_passes_it_on() {
    let mut relays = Relays::start_with(2, |_| {});
    let own = relays.cluster.dir.join("own.toml");
    std::fs::copy(relays.federation(), &own).unwrap();
    relays.kill([1]);
    relays.cluster.nodes[1].config.federation = own;
    relays.node(1).save().unwrap();
    relays.restart([1]);
    status_once_safe(&relays, 1);
    let line = format!("drain-node {} --number 1 --ask nodes/washington-1/node.toml", seat("washington"));
    operator(&relays.cluster.dir, &line.replace("federation.toml", "own.toml")).expect(0);
    assert_eq!(relays.exit_code(1), Some(0));
    assert_eq!(relays.node(0).report().unwrap().shards, 0..4096);
}
