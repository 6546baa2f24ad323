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
    relays.wait_until(|report| report.id.relay.index() > 2 || report.core.kept_shards.len() == 4096);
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
fn a_node_is_added_given_one_more_shard_and_drained_while_no_node_restarts() {
    let mut relays = Relays::start_with(2, |_| {});
    let (alice, dir, seat) = (relays.user("alice"), relays.cluster.dir.clone(), seat("washington"));
    let group = alice.group_with(&[]);
    alice.set(&group, "before", "1");
    let shown = operator(&dir, &format!("add-node {seat} --unchecked --node {}", free_address())).expect(0);
    assert!(shown.contains("shards 1366..2048,3413..4096"), "{shown}");
    relays.wait_until(|report| report.edition.map_versions[0] == 2);
    assert_eq!(
        relays.node(0).report().unwrap().shards.len(),
        2048,
        "nothing moves to a node that is not there"
    );

    let new = start_new_node(&mut relays, &seat, 2, "washington-2");
    assert_eq!(status_once_safe(&relays, new)["shards"], "1366..2048,3413..4096");
    operator(&dir, &format!("move-shards {seat} --unchecked --shards 7 --to 2")).expect(0);
    relays.wait_until(|report| report.name != "washington-2" || report.shards.contains(&7));
    status_once_safe(&relays, new);
    operator(&dir, &format!("drain-node {seat} --number 2 --ask nodes/washington-2/node.toml")).expect(0);
    assert_eq!(relays.exit_code(new), Some(0));
    assert_eq!(status_once_safe(&relays, 0)["shards"], json!({ "start": 0, "end": 2048 }));
    assert_eq!(alice.board(&group), json!({ "before": "1" }));
    for node in 0..=new {
        assert!(!std::fs::read_to_string(relays.log(node)).unwrap().contains("StartOver"));
    }
}

#[test]
fn a_shard_that_is_taken_back_from_a_paused_node_keeps_its_votes() {
    use rustix::process::Signal;
    let mut relays = Relays::start_with(2, |_| {});
    let (alice, dir) = (relays.user("alice"), relays.cluster.dir.clone());
    let group = alice.group_with(&[]);
    alice.set(&group, "before", "1");
    let shard = usize::from_str_radix(&group[..3], 16).unwrap();
    let (owner, other) = (shard / 2048, 1 - shard / 2048);
    (0..3).for_each(|relay| relays.signal(2 * relay + other, Signal::STOP));
    for (shard, to) in [(shard, other), (shard, owner), (shard ^ 1, other)] {
        for name in MOVERS {
            operator(&dir, &format!("move-shards {} --unchecked --shards {shard} --to {to}", seat(name)))
                .expect(0);
        }
    }
    (0..3).for_each(|relay| relays.signal(2 * relay + other, Signal::CONT));
    relays.wait_until(|report| {
        let has_moved =
            report.shards.contains(&(shard as u16 ^ 1)) == (usize::from(report.id.number) == other);
        (has_moved || report.id.relay.index() > 2) && report.is_voting() && report.core.is_repaired
    });
    alice.ok(&["group", "rotate", &group]);
    assert_eq!(alice.board(&group), json!({ "before": "1" }));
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
    let taken = std::net::UdpSocket::bind(relays.node(0).config.listen.trunks).unwrap();
    let mut failing = std::process::Command::new(env!("CARGO_BIN_EXE_tessellate"));
    let failed = failing.args(["node", "--config"]).arg(relays.node(0).config_path()).output().unwrap();
    assert!(
        String::from_utf8_lossy(&failed.stderr).contains("cannot listen"),
        "this start must not use it up"
    );
    drop(taken);
    relays.restart([0]);
    relays.wait_until_repaired();
    alice.ok(&["group", "rotate", &group]);
    assert!(!relays.node(0).dir.join("data/store/vouched.toml").exists());
}

#[test]
fn a_vouch_does_not_outlive_its_store() {
    let mut relays = Relays::start();
    let dir = relays.node(0).dir.clone();
    let count =
        || std::fs::read_to_string(dir.join("test.log")).unwrap().matches("the operator's word").count();
    for lost in [None, Some("format"), Some("")] {
        relays.kill([0]);
        operator(&dir, "vouch --config node.toml --shards 0..4096").expect(0);
        if let Some(path) = lost.map(|name| dir.join("data/store").join(name)) {
            std::fs::remove_file(&path).or_else(|_| std::fs::remove_dir_all(&path)).unwrap();
        }
        relays.restart([0]);
        relays.wait_until_repaired();
        assert_eq!(count(), 1, "the vouch was taken without {lost:?}");
    }

    relays.kill([0]);
    operator(&dir, "vouch --config node.toml --shards 0..4096").expect(0);
    let vouch = dir.join("data/store/vouched.toml");
    let backup = std::fs::read(&vouch).unwrap();
    for _ in 0..2 {
        std::fs::write(&vouch, &backup).unwrap();
        relays.restart([0]);
        relays.wait_until_repaired();
        assert_eq!(count(), 2, "a restored vouch was taken");
        // Only the first sync uses a vouch up, and a node that needs no repair says so before that.
        eventually(|| !vouch.exists());
        relays.kill([0]);
    }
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
    assert_eq!(status["boot"], "first");
    assert_eq!(relays.exit_code(1), Some(0));

    let nodes = operator(&dir, &format!("add-node {seat} --unchecked --node {}", free_address())).expect(0);
    assert!(nodes.contains("washington-2") && !nodes.contains("washington-1"), "{nodes}");
}

#[test]
fn a_number_that_release_0_4_dropped_is_not_used_again() {
    let relays = Relays::start_with(2, |_| {});
    let (dir, seat) = (relays.cluster.dir.clone(), seat("washington"));
    operator(&dir, &format!("drain-node {seat} --number 1 --unchecked")).expect(0);
    let ledger = relays.node(0).dir.join("operator.keys.signed");
    assert!(ledger.exists());
    std::fs::write(ledger, "version = 1\nmap_version = 2\nendorsed = []\n").unwrap();
    let nodes = operator(&dir, &format!("add-node {seat} --unchecked --node {}", free_address())).expect(0);
    assert!(nodes.contains("washington-2") && !nodes.contains("washington-1"), "{nodes}");
}

#[test]
fn a_lost_ledger_does_not_lead_to_two_maps_of_one_version_unnoticed() {
    let mut relays = Relays::start();
    let (dir, keys) = (relays.cluster.dir.clone(), relays.node(0).dir.join("operator.keys"));
    for copy in ["nodes/washington-0/old.toml", "rival.toml"] {
        std::fs::copy(relays.federation(), dir.join(copy)).unwrap();
    }
    std::fs::copy(&keys, dir.join("elsewhere.keys")).unwrap();
    let add =
        |seat: &str| operator(&dir, &format!("add-node {seat} --gateway-only --node {}", free_address()));
    add(&seat("washington")).expect(0);
    relays.wait_until(|report| report.edition.map_versions[0] == 2);

    std::fs::remove_file(keys.with_added_extension("signed")).unwrap();
    let nodes = add(&seat("washington").replace("federation.toml", "nodes/washington-0/old.toml")).expect(0);
    assert!(nodes.contains("map version 3"), "it starts from what the node has learned: {nodes}");
    add("--federation rival.toml --keys elsewhere.keys").expect_failure("a newer map");
    add("--federation rival.toml --keys elsewhere.keys --unchecked").expect(0);
    operator(&dir, "merge --federation rival.toml federation.toml").expect_failure("two maps");
}

#[test]
fn a_node_that_is_told_to_stop_as_it_starts_over_stops() {
    let mut relays = Relays::start();
    let log = relays.log(0);
    crate::rotations::rotate(&relays, "washington");
    // Without a pause, since the node has only its store left to close.
    let began = std::time::Instant::now();
    while !std::fs::read_to_string(&log).unwrap().contains("then=StartOver") {
        assert!(began.elapsed() < crate::harness::PATIENCE);
    }
    relays.signal(0, rustix::process::Signal::TERM);
    assert_ne!(relays.exit_code(0), Some(1));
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
    assert_eq!(relays.node(0).report().unwrap().shards, (0..4096).into());
}

#[test]
fn a_full_node_can_give_shards_to_a_new_one() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    relays.set_disk_full(2, true);
    eventually(|| {
        alice.set(&group, "while", "full");
        !relays.node(2).report().unwrap().core.is_level
    });
    let add = format!("add-node {} --ask nodes/tokyo-0/node.toml --node {}", seat("tokyo"), free_address());
    relays.kill([3, 4]);
    relays.wait_until(|report| report.core.peers.iter().filter(|peer| !peer.is_up).count() == 2);
    operator(&relays.cluster.dir, &add).expect_failure("waiting for sao-paulo-0, sydney-0");
    relays.restart([3, 4]);
    relays.wait_until(|report| report.id.relay.index() != 2 || report.unready_peers.is_empty());
    operator(&relays.node(2).dir, "status --config node.toml --wait 0").expect_failure("disk is nearly full");

    operator(&relays.cluster.dir, &add).expect(0);
    let new = start_new_node(&mut relays, &seat("tokyo"), 1, "tokyo-1");
    status_once_safe(&relays, new);
    relays.wait_until(|report| {
        report.edition.map_versions[2] > 1
            && report.core.shards_to_move == 0
            && report.core.kept_shards.is_empty()
    });
    relays.set_disk_full(2, false);
    status_once_safe(&relays, 2);
    relays.kill([0, 1]);
    assert_eq!(bob.board(&group), json!({ "while": "full" }));
}
