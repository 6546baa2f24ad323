//! Commands that reach every node of a relay.

use std::os::unix::fs::{PermissionsExt, symlink};

use serde_json::{Value, json};
use tessellate_wire::device::ToRelay;
use tessellate_wire::{Refusal, encode};

use crate::federation::{free_address, seat, start_new_node};
use crate::harness::{Outcome, PATIENCE, RawDevice, Relays, eventually, noise, operator, set, soon, team};
use crate::operations::metric;

/// Runs a command as the first relay's operator.
fn order(relays: &Relays, line: &str) -> Outcome {
    operator(&relays.cluster.dir, &format!("{line} {}", seat("washington")))
}

fn column(json: &str, name: &str) -> Vec<Value> {
    serde_json::from_str::<Vec<Value>>(json).unwrap().iter().map(|row| row[name].clone()).collect()
}

#[test]
fn status_shows_every_node_and_fails_if_one_is_out_of_reach() {
    let mut relays = Relays::start_with(2, |_| {});
    let all = order(&relays, &format!("status --all --json --wait {}", PATIENCE.as_secs())).expect(0);
    assert_eq!(column(&all, "name"), ["washington-0", "washington-1"]);
    assert_eq!(column(&all, "safe_to_restart"), [true, true]);

    relays.kill([0]);
    let outcome = operator(&relays.node(0).dir, "status --all --config node.toml");
    assert_eq!(outcome.stderr, "error: washington-0: out of reach");
    let table = outcome.expect(1);
    let rows: Vec<&str> = table.lines().collect();
    assert!(rows[1].contains("no node with your key answers") && rows[2].contains(" ready"), "{table}");
    order(&relays, "rolling-restart").expect_failure("restarted no node, since washington-0");
}

#[test]
fn a_rolling_restart_starts_the_installed_program_only_when_that_is_safe() {
    let mut relays = Relays::start_with(2, |_| {});
    let (program, installed) = (env!("CARGO_BIN_EXE_tessellate"), relays.path("tessellate"));
    symlink(program, &installed).unwrap();
    relays.kill([0]);
    relays.restart_as(0, std::process::Command::new(&installed));
    relays.wait_until_ready();
    std::fs::remove_file(&installed).unwrap();
    let script = format!("#!/bin/sh\necho the next release >&2\nexec '{program}' \"$@\"\n");
    std::fs::write(&installed, script).unwrap();
    std::fs::set_permissions(&installed, PermissionsExt::from_mode(0o755)).unwrap();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    alice.set(&group, "a", "1");
    let runs = |relays: &Relays| [0, 1].map(|node| relays.node(node).report().unwrap().run);
    let before = runs(&relays);

    let config = std::fs::read_to_string(relays.node(0).config_path()).unwrap();
    std::fs::write(relays.node(0).config_path(), format!("slip = 1\n{config}")).unwrap();
    order(&relays, "rolling-restart").expect_failure("unknown field `slip`");
    std::fs::write(relays.node(0).config_path(), config).unwrap();

    relays.kill([2]);
    eventually(|| relays.node(0).report().unwrap().unready_peers == ["frankfurt-0"]);
    order(&relays, "rolling-restart --wait 1").expect_failure("waiting for frankfurt-0");
    assert_eq!(runs(&relays), before);

    relays.restart([2]);
    assert_eq!(order(&relays, "rolling-restart").expect(0).lines().count(), 2);
    assert!(runs(&relays).iter().zip(before).all(|(now, before)| *now != before));
    assert!(std::fs::read_to_string(relays.log(0)).unwrap().contains("the next release"));
    assert_eq!(relays.node(0).report().unwrap().boot, "current");
    assert_eq!(alice.board(&group), json!({ "a": "1" }));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn top_lists_the_heaviest_user_and_group_first() {
    let relays = Relays::start_with(2, |_| {});
    let [(light, light_board)] = team([relays.options(0)]).await;
    let [(heavy, heavy_board)] = team([relays.options(0)]).await;
    set(&light_board, "a", "1");
    set(&heavy_board, "a", &hex::encode(noise(300_000)));
    for board in [&light_board, &heavy_board] {
        soon(board.sync()).await.unwrap();
    }
    // A device may have left the relay that it prefers.
    let top = |by: &str| {
        let line = format!("top --config node.toml --by {by} --json");
        Vec::from_iter((0..5).map(|relay| operator(&relays.node(2 * relay).dir, &line).expect(0)))
    };
    let groups = [&light_board, &heavy_board].map(|board| board.id().group.to_string());
    for (by, [light, heavy]) in
        [("user", [light.user(), heavy.user()].map(|user| user.to_string())), ("group", groups)]
    {
        let lists = top(by);
        let rows = || lists.iter().flat_map(|list| column(list, "id").into_iter().zip(column(list, "bytes")));
        let bytes = |of: &str| {
            rows().filter(|(id, _)| id == of).map(|(_, bytes)| bytes.as_u64().unwrap()).sum::<u64>()
        };
        assert!((1..300_000).contains(&bytes(&light)) && bytes(&heavy) >= 300_000, "{lists:?}");
        assert!(lists.iter().all(|list| column(list, "bytes").iter().rev().is_sorted_by_key(Value::as_u64)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_block_ends_sessions_and_outlasts_restarts_and_reaches_a_node_that_was_down() {
    let mut relays = Relays::start_with(2, |_| {});
    let blocked =
        |relays: &Relays, node| relays.node(node).report().ok().map(|report| report.core.blocked_users);
    let user = RawDevice::connect(&relays).await.hello.credential.user;
    let device = RawDevice::admitted(&relays).await;
    assert_eq!(order(&relays, &format!("block --user {user}")).expect(0), "blocked at 2 of 2 nodes");
    assert_eq!(device.refusal_of(encode(&ToRelay::Ping)).await, Some(Refusal::UserBlocked));

    relays.kill([0, 1]);
    relays.restart([0]);
    relays.wait_until_ready();
    let device = RawDevice::connect(&relays).await;
    let greeting = device.greeting();
    assert_eq!(device.refusal_of(greeting).await, Some(Refusal::UserBlocked));
    assert_eq!(metric(&relays, 0, "refusals_by_reason_total{reason=\"user_blocked\"}"), Some(1.0));

    assert_eq!(order(&relays, &format!("unblock --user {user}")).expect(0), "unblocked at 1 of 2 nodes");
    relays.restart([1]);
    eventually(|| blocked(&relays, 1) == Some(0));
    assert_eq!(order(&relays, "blocked").expect(0), "");
    relays.wait_until_repaired();
    RawDevice::admitted(&relays).await;
}

#[test]
fn a_relay_whose_only_node_is_rebuilt_still_blocks_its_users() {
    let mut relays = Relays::start();
    let user = relays.user("alice").user;
    order(&relays, &format!("block --user {user}")).expect(0);
    relays.kill([0]);
    let dir = relays.node(0).dir.clone();
    let settings = std::fs::read(dir.join("node.toml")).unwrap();
    for file in ["node.toml", "blocklist.toml"] {
        std::fs::remove_file(dir.join(file)).unwrap();
    }
    order(&relays, &format!("init-node --number 0 --dir {}", dir.display())).expect(0);
    std::fs::write(dir.join("node.toml"), settings).unwrap();
    relays.restart([0]);
    eventually(|| relays.node(0).report().is_ok());
    assert!(order(&relays, "blocked").expect(0).contains(&user));
}

#[test]
fn commands_that_start_together_sign_no_two_maps_of_one_version() {
    let relays = Relays::start();
    let line = |_| format!("add-node {} --unchecked --node {}", seat("washington"), free_address());
    let (dir, lines) = (&relays.cluster.dir, [(); 16].map(line));
    let outcomes = std::thread::scope(|scope| {
        lines.each_ref().map(|line| scope.spawn(|| operator(dir, line))).map(|it| it.join().unwrap())
    });
    let mut versions = Vec::from_iter(outcomes.iter().filter_map(|outcome| outcome.stdout.lines().next()));
    versions.sort();
    assert!(!versions.is_empty() && versions.windows(2).all(|pair| pair[0] != pair[1]), "{versions:?}");
}

#[test]
fn a_node_that_started_alone_with_no_blocklist_asks_again() {
    let mut relays = Relays::start_with(2, |_| {});
    let user = relays.user("alice").user;
    relays.kill([1]);
    assert_eq!(order(&relays, &format!("block --user {user}")).expect(0), "blocked at 1 of 2 nodes");
    relays.kill([0]);
    // The first node's own calls go elsewhere, as most do in a large relay.
    let elsewhere = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let first = &mut relays.cluster.nodes[0];
    first.config.routes.insert("washington-1".into(), elsewhere.local_addr().unwrap());
    first.save().unwrap();

    relays.restart([1]);
    relays.wait_until_ready();
    // A call that nobody answers is given up after three seconds.
    std::thread::sleep(std::time::Duration::from_secs(5));
    relays.restart([0]);
    eventually(|| relays.node(1).report().unwrap().core.blocked_users == 1);
}

#[test]
fn a_block_passes_to_the_node_that_replaces_a_relays_only_one() {
    let mut relays = Relays::start();
    let user = relays.user("alice").user;
    order(&relays, &format!("block --user {user}")).expect(0);
    order(&relays, &format!("replace-node --unchecked --number 0 --node {}", free_address())).expect(0);
    start_new_node(&mut relays, &seat("washington"), 1, "washington-1");
    assert_eq!(relays.exit_code(0), Some(0));
    assert_eq!(order(&relays, "blocked").expect(0), user);
}

#[test]
fn a_node_refuses_a_restart_at_a_port_that_is_taken() {
    let (relays, taken) = (Relays::start(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let mut config = relays.node(0).config.clone();
    config.listen.metrics = Some(taken.local_addr().unwrap());
    config.save(&relays.node(0).config_path()).unwrap();
    operator(&relays.node(0).dir, "rolling-restart --config node.toml --wait 30")
        .expect_failure("cannot listen");
}

#[test]
fn a_user_whom_three_operators_block_is_served_by_the_other_two() {
    let mut relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    for name in &tessellate_node::cluster::REGIONS[..3] {
        operator(&relays.cluster.dir, &format!("block {} --user {}", seat(name), alice.user)).expect(0);
    }
    relays.kill([3, 4]);
    std::thread::scope(|scope| {
        scope.spawn(|| alice.set(&group, "a", "1"));
        let refusals = "refusals_by_reason_total{reason=\"user_blocked\"}";
        eventually(|| (0..3).all(|node| metric(&relays, node, refusals).is_some()));
        relays.restart([3, 4]);
    });
}
