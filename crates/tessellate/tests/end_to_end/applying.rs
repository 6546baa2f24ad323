//! Changing a relay's nodes with `operator apply`.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::json;

use crate::federation::{free_address, seat, start_new_node};
use crate::harness::{Home, Outcome, PATIENCE, Relays, eventually, operator, tessellate};

fn start_spare(relays: &mut Relays, relay: &str, number: u16) -> usize {
    let arguments = format!("{} --node {}", seat(relay), free_address());
    start_new_node(relays, &arguments, number, &format!("{relay}-{number}"))
}

fn write_list(relays: &Relays, relay: &str, head: &str, nodes: &[usize]) {
    let entries = nodes.iter().map(|node| {
        let config = &relays.node(*node).config;
        format!("[[nodes]]\nnumber = {}\naddress = '{}'\n", config.number, config.listen.trunks)
    });
    let text = format!("{head}\n{}", entries.collect::<String>());
    std::fs::write(relays.cluster.dir.join(format!("{relay}.toml")), text).unwrap();
}

/// The operator works on a copy of the federation file, which no node reads.
fn apply_line(relays: &Relays, relay: &str) -> String {
    let copy = relays.cluster.dir.join(format!("{relay}-federation.toml"));
    if !copy.exists() {
        std::fs::copy(relays.federation(), copy).unwrap();
    }
    format!("apply --federation {relay}-federation.toml --keys nodes/{relay}-0/operator.keys {relay}.toml")
}

fn apply(relays: &Relays, relay: &str, options: &str) -> Outcome {
    let wait =
        if options.contains("--wait") { String::new() } else { format!(" --wait {}", PATIENCE.as_secs()) };
    operator(&relays.cluster.dir, format!("{}{wait} {options}", apply_line(relays, relay)).trim())
}

/// A failure after the steps have been printed.
#[track_caller]
fn expect_stop(outcome: Outcome, phrases: &[&str]) {
    assert!(
        phrases.iter().all(|phrase| outcome.stderr.contains(phrase)),
        "expected {phrases:?} in {outcome:?}"
    );
    outcome.expect(1);
}

fn kill_apply_at(relays: &Relays, progress: &str) {
    let mut command = tessellate();
    command
        .current_dir(&relays.cluster.dir)
        .arg("operator")
        .args(apply_line(relays, "washington").split(' '));
    let mut running =
        command.args(["--wait", &PATIENCE.as_secs().to_string()]).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(running.stdout.take().unwrap()).lines();
    let has_got_there = lines.any(|line| line.unwrap().starts_with(progress));
    running.kill().and_then(|()| running.wait()).unwrap();
    assert!(has_got_there);
}

#[test]
fn a_relay_grows_and_shrinks_although_the_command_is_killed_and_another_relay_is_down() {
    let mut relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    alice.set(&group, "a", "1");
    let [first, second] = [1, 2].map(|number| start_spare(&mut relays, "washington", number));
    write_list(&relays, "washington", "", &[0, first, second]);
    let plan = apply(&relays, "washington", "--dry-run").expect(0);
    assert!(
        plan.contains("3. move 1365 shards from washington-0 to washington-1\n")
            && plan.contains("\n4 steps"),
        "{plan}"
    );
    assert_eq!(relays.node(0).report().unwrap().edition.map_versions, [1; 5]);

    kill_apply_at(&relays, "step 3 of 4");
    apply(&relays, "washington", "").expect(0);
    let shares = [0, first, second].map(|node| relays.node(node).report().unwrap().shards.len());
    assert_eq!(shares, [1366, 1365, 1365]);
    assert_eq!(apply(&relays, "washington", "").expect(0), "the relay has the 3 nodes of the list");

    relays.kill([4]);
    write_list(&relays, "washington", "", &[second]);
    apply(&relays, "washington", "").expect(0);
    assert_eq!([0, first].map(|node| relays.exit_code(node)), [Some(0); 2]);
    write_list(&relays, "washington", "", &[first, second]);
    apply(&relays, "washington", "").expect_failure("a new node needs 3 or a higher one");

    // A change now needs the vote of the node that is left.
    relays.kill([3]);
    alice.ok(&["group", "rotate", &group]);
    assert_eq!(alice.board(&group), json!({ "a": "1" }));
}

#[test]
fn no_shard_moves_while_two_relays_are_down_and_a_silent_node_is_written_off_only_on_request() {
    let mut relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    let spare = start_spare(&mut relays, "washington", 1);
    write_list(&relays, "washington", "", &[spare]);
    apply(&relays, "washington", "--gone 0").expect_failure("washington-0 still answers");

    relays.kill([3, 4]);
    eventually(|| relays.node(0).report().unwrap().unready_peers.len() == 2);
    eventually(|| {
        apply(&relays, "washington", "--wait 1").stderr.contains("waiting for sao-paulo-0, sydney-0")
    });
    relays.restart([3, 4]);
    relays.kill([0]);
    assert!(apply(&relays, "washington", "--wait 0").stderr.contains("pass --gone 0"));
    assert!(apply(&relays, "washington", "--gone 0").expect(0).starts_with("  1. write off washington-0"));
    relays.kill([3, 4]);
    alice.ok(&["group", "rotate", &group]);
}

#[test]
fn either_end_of_a_move_can_be_lost_half_way() {
    for (lost, left) in [(0, 1), (1, 0)] {
        let mut relays = Relays::start();
        let alice = relays.user("alice");
        let group = alice.group_with(&[]);
        alice.set(&group, "a", "1");
        let nodes = [0, start_spare(&mut relays, "washington", 1)];
        write_list(&relays, "washington", "", &nodes);
        kill_apply_at(&relays, "step 3 of 3");
        eventually(|| relays.node(nodes[1]).report().is_ok_and(|report| !report.shards.is_empty()));
        relays.kill([nodes[lost]]);
        write_list(&relays, "washington", "", &[nodes[left]]);
        apply(&relays, "washington", &format!("--gone {lost}")).expect(0);
        relays.kill([3, 4]);
        alice.ok(&["group", "rotate", &group]);
        assert_eq!(alice.board(&group), json!({ "a": "1" }));
    }
}

#[test]
fn an_apps_file_works_after_every_node_that_it_names_has_been_replaced() {
    let mut relays = Relays::start();
    let names = tessellate_node::cluster::REGIONS;
    let spares = names.map(|relay| start_spare(&mut relays, relay, 1));
    let apply_everywhere = |relays: &Relays, nodes: [usize; 5]| {
        std::thread::scope(|scope| {
            for ((relay, spare), node) in names.into_iter().zip(spares).zip(nodes) {
                let name = format!("lasting_name = '{}'", relays.node(spare).config.listen.trunks);
                write_list(relays, relay, &name, &[node]);
                scope.spawn(move || apply(relays, relay, "").expect(0));
            }
        })
    };
    apply_everywhere(&relays, [0, 1, 2, 3, 4]);
    eventually(|| relays.node(0).report().unwrap().edition.map_versions == [2; 5]);
    let merge = "merge --federation federation.toml nodes/washington-0/federation.learned.toml";
    operator(&relays.cluster.dir, merge).expect(0);
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    alice.set(&group, "a", "1");

    apply_everywhere(&relays, spares);
    (0..5).for_each(|node| assert_eq!(relays.exit_code(node), Some(0)));
    let bob = Home::init(relays.path("bob"), &relays.federation());
    alice.ok(&["group", "add", &group, &bob.user]);
    assert_eq!(bob.board(&group), json!({ "a": "1" }));
}

#[test]
fn a_list_with_a_slip_is_refused_before_anything_is_signed() {
    let relays = Relays::start();
    let slips = [
        ("[[nodes]]\nnumber = 0\naddress = '127.0.0.1:1'", "two nodes have the number 0"),
        ("[[nodes]]\nnumber = 1\naddress = 'nowhere'", "is not host:port"),
        ("[[nodes]]\nnumber = 65535\naddress = '127.0.0.1:1'", "number is below 65535"),
        ("[[nodes]]\nnumber = 1\naddress = '127.0.0.1:1'\nbrowser_url = 'https://a'", "is not a wss://"),
        ("lasting_name = 'nowhere'", "a lasting name is HOST:PORT"),
    ];
    for (slip, cause) in slips {
        write_list(&relays, "washington", slip, &[0]);
        apply(&relays, "washington", "").expect_failure(cause);
    }
    assert!(!relays.node(0).dir.join("operator.keys.signed").exists());
}

#[test]
fn a_node_keeps_its_shards_and_votes_if_its_successor_never_starts() {
    let mut relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    let change = |what: &str| {
        let line = format!(
            "{what} {} --node {} --ask nodes/washington-0/node.toml",
            seat("washington"),
            free_address()
        );
        operator(&relays.cluster.dir, &line)
    };
    change("replace-node --number 0").expect(0);
    eventually(|| relays.node(0).report().unwrap().core.shards_to_move > 0);
    change("add-node --gateway-only").expect_failure("have yet to move");
    relays.kill([3, 4]);
    write_list(&relays, "washington", "", &[0]);
    apply(&relays, "washington", "--gone 1").expect(0);
    alice.ok(&["group", "rotate", &group]);
}

#[test]
fn a_successor_that_is_lost_after_its_move_has_ended_is_written_off() {
    let mut relays = Relays::start();
    let successor = start_spare(&mut relays, "washington", 1);
    let address = relays.node(successor).config.listen.trunks;
    let line = format!(
        "replace-node --number 0 {} --node {address} --ask nodes/washington-0/node.toml",
        seat("washington")
    );
    operator(&relays.cluster.dir, &line).expect(0);
    eventually(|| relays.node(0).report().is_err());
    relays.kill([0, successor]);
    let spare = start_spare(&mut relays, "washington", 2);
    write_list(&relays, "washington", "", &[spare]);
    apply(&relays, "washington", "--gone 1").expect(0);
    assert_eq!(relays.node(spare).report().unwrap().shards, tessellate_wire::Shards::all());
}

#[test]
fn a_move_to_a_node_whose_disk_fills_ends_with_the_way_out() {
    let mut relays = Relays::start();
    let spare = start_spare(&mut relays, "washington", 1);
    write_list(&relays, "washington", "", &[0, spare]);
    relays.kill([spare]);
    let address = relays.node(spare).config.listen.trunks;
    operator(&relays.cluster.dir, &format!("add-node {} --unchecked --node {address}", seat("washington")))
        .expect(0);
    let mut config = relays.node(spare).config.clone();
    config.disk.reserve_mib = 1 << 30;
    config.save(&relays.node(spare).config_path()).unwrap();
    relays.restart([spare]);
    expect_stop(
        apply(&relays, "washington", ""),
        &["washington-1 has no room for the shards", "pass --gone 1"],
    );
    relays.kill([spare]);
    write_list(&relays, "washington", "", &[0]);
    apply(&relays, "washington", "--gone 1").expect(0);
}

#[test]
fn a_node_is_not_advertised_for_what_it_does_not_listen_to() {
    let relays = Relays::start_with(1, |config| config.browsers = None);
    write_list(&relays, "washington", "", &[0]);
    let list = relays.cluster.dir.join("washington.toml");
    std::fs::write(&list, std::fs::read_to_string(&list).unwrap() + "browser_url = 'wss://a.example'")
        .unwrap();
    expect_stop(apply(&relays, "washington", ""), &["`browsers.listen`"]);
    assert_eq!(relays.node(0).report().unwrap().edition.map_versions, [1; 5]);
}
