//! `operator relieve`, which moves shards off a node that stays slow.

use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};

use serde_json::json;

use crate::federation::seat;
use crate::harness::{Relays, eventually, operator, tessellate};

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Kills the command as soon as it has signed a move, and returns what it said of that.
fn relieve_once(relays: &Relays) -> String {
    let log = relays.path("relieve.log");
    let mut command = tessellate();
    command.current_dir(&relays.cluster.dir).args(["operator", "relieve", "--after", "2"]);
    command.args(seat("washington").split(' ')).stdout(Stdio::from(std::fs::File::create(&log).unwrap()));
    let _running = Running(command.spawn().unwrap());
    let said = || {
        let mut lines = BufReader::new(std::fs::File::open(&log).unwrap()).lines().map(Result::unwrap);
        lines.find(|line| line.starts_with("moving"))
    };
    eventually(|| said().is_some());
    said().unwrap()
}

#[test]
fn a_node_whose_disk_stays_slow_loses_shards_one_move_at_a_time_although_the_command_is_killed() {
    let mut relays = Relays::start_with(2, |_| {});
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    alice.set(&group, "before", "1");
    operator(&relays.cluster.dir, "relieve --federation federation.toml --keys none").expect_failure("none");

    let faults = relays.node(0).dir.join("faults.toml");
    std::fs::write(&faults, "sync_delay_ms = 1200").unwrap();
    let moved =
        |range| format!("moving 256 shards from washington-0, which is slow, to washington-1: {range}");
    assert_eq!(relieve_once(&relays), moved("1792..2048"));
    assert_eq!(relieve_once(&relays), moved("1536..1792"));
    assert!(relays.node(1).report().unwrap().shards.contains(&1792), "the first move had ended");

    std::fs::write(&faults, "").unwrap();
    relays.wait_until(|report| {
        let is_left = report.name == "washington-0" && report.shards.len() > 1536;
        !is_left && report.core.kept_shards.is_empty() && report.is_voting()
    });
    assert_eq!(relays.node(1).report().unwrap().shards, (1536..4096).into());
    alice.ok(&["group", "rotate", &group]);
    assert_eq!(alice.board(&group), json!({ "before": "1" }));
}
