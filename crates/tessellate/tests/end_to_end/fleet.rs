//! Commands that reach every node of a relay.

use std::os::unix::fs::{PermissionsExt, symlink};

use serde_json::{Value, json};

use crate::federation::seat;
use crate::harness::{Outcome, PATIENCE, Relays, operator};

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
    crate::harness::eventually(|| relays.node(0).report().unwrap().unready_peers == ["frankfurt-0"]);
    order(&relays, "rolling-restart --wait 1").expect_failure("waiting for frankfurt-0");
    assert_eq!(runs(&relays), before);

    relays.restart([2]);
    assert_eq!(order(&relays, "rolling-restart").expect(0).lines().count(), 2);
    assert!(runs(&relays).iter().zip(before).all(|(now, before)| *now != before));
    assert!(std::fs::read_to_string(relays.log(0)).unwrap().contains("the next release"));
    assert_eq!(relays.node(0).report().unwrap().boot, "current");
    assert_eq!(alice.board(&group), json!({ "a": "1" }));
}
