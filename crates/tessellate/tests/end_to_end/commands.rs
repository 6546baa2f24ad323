//! The command line's contract: output, exit codes and the cluster's folder.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::harness::{Home, Outcome, Relays, tessellate};

/// Stops when dropped.
struct ClusterUp(Child);

impl ClusterUp {
    fn start(folder: &Path) -> ClusterUp {
        let mut command = tessellate();
        command.args(["cluster", "up", "--nodes", "2", "--dir"]).arg(folder);
        let mut cluster = ClusterUp(command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap());
        let mut lines = BufReader::new(cluster.0.stdout.as_mut().unwrap()).lines();
        assert_eq!(lines.next().unwrap().unwrap(), "ready");
        cluster
    }
}

impl Drop for ClusterUp {
    fn drop(&mut self) {
        kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        self.0.wait().unwrap();
    }
}

#[test]
fn the_demo_passes_and_leaves_no_files() {
    let folder = tempfile::tempdir().unwrap();
    let output = Outcome::of(tessellate().arg("demo").env("TMPDIR", folder.path())).expect(0);
    assert!(output.contains("Carol has all 200 edits"), "{output}");
    assert_eq!(std::fs::read_dir(&folder).unwrap().count(), 0);
}

#[test]
fn a_cluster_of_two_nodes_a_relay_serves_and_resumes_from_its_folder() {
    let folder = tempfile::tempdir().unwrap();
    let relays = folder.path().join("relays");
    let cluster = ClusterUp::start(&relays);
    let nodes: Vec<_> =
        std::fs::read_dir(relays.join("nodes")).unwrap().map(|node| node.unwrap().path()).collect();
    assert_eq!(nodes.len(), 10);
    assert!(
        nodes.iter().all(|node| ["node.toml", "data", "pid"].iter().all(|name| node.join(name).exists()))
    );

    let federation = relays.join("federation.toml").display().to_string();
    let [alice, bob] = ["alice", "bob"].map(|name| Home::init(folder.path().join(name), &federation));
    let groups: Vec<_> = (0..6).map(|_| alice.group_with(&[&bob])).collect();
    groups.iter().for_each(|group| alice.set(group, "id", group));

    drop(cluster);
    let cluster = ClusterUp::start(&relays);
    for group in &groups {
        assert_eq!(bob.board(group), json!({ "id": group }));
        bob.ok(&["group", "rotate", group]);
        assert_eq!(alice.status(group), bob.status(group));
    }
    drop(cluster);
    tessellate_node::cluster::Cluster::open(&relays).unwrap().forget_proofs().unwrap();
}

#[test]
fn members_share_a_board_and_agree_on_its_epochs() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    assert_eq!(alice.ok(&["whoami"]), alice.user);
    let group = alice.group_with(&[]);
    assert_eq!(alice.board(&group), json!({}));
    alice.set(&group, "before", "Bob joined");
    let first = alice.status(&group);

    assert_eq!(alice.ok(&["group", "add", &group, &bob.user]), "");
    bob.set(&group, "after", "he joined");
    assert_eq!(alice.board(&group), json!({ "before": "Bob joined", "after": "he joined" }));
    assert_eq!(bob.board(&group), alice.board(&group));

    bob.ok(&["group", "rotate", &group]);
    let last = alice.status(&group);
    assert_eq!(bob.status(&group), last);
    assert!(last["epoch"].as_u64().unwrap() >= first["epoch"].as_u64().unwrap() + 2);
    assert_ne!(last["fingerprint"], first["fingerprint"]);
    alice.assert_members(&group, &[&alice, &bob]);
}

#[test]
fn a_later_set_wins_through_any_relay() {
    let relays = Relays::start();
    let homes = [relays.user("alice"), relays.user("bob")];
    let group = homes[0].group_with(&[&homes[1]]);
    for turn in 0..10 {
        let relay = &relays.cluster.federation.charter.federation.relays[turn % 5].name;
        homes[turn % 2].ok(&["board", "set", &group, "turn", &turn.to_string(), "--relay", relay]);
        assert_eq!(homes[turn % 2].board(&group), json!({ "turn": turn.to_string() }));
    }
    homes[0].ok(&["board", "unset", &group, "turn"]);
    assert_eq!(homes[1].board(&group), json!({}));
}

#[test]
fn text_stays_text() {
    let relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    let pairs =
        [("", ""), ("-k", "-5"), ("007", "1e3"), ("null", "{\"a\": true}"), ("日本 🙂", "a\nb\u{1b}[2J")];
    pairs.iter().for_each(|(key, value)| alice.set(&group, key, value));
    assert_eq!(alice.board(&group), serde_json::Value::from_iter(pairs));
    assert!(alice.ok(&["board", "show", &group]).ends_with("日本 🙂\ta\\nb\\u{1b}[2J"));
}

#[test]
fn secrets_can_stay_off_the_screen_and_the_command_line() {
    let relays = Relays::start();
    let (alice, file) = (Home::empty(relays.path("alice")), relays.path("recovery-key"));
    let init = ["init", "--federation", &relays.federation(), "--recovery-key-file", file.to_str().unwrap()];
    let outcome = alice.run(&init);
    assert_eq!(outcome.stderr, "");
    Home::empty(relays.path("bob")).refused(&init, "File exists");

    let mut recover =
        Home::empty(relays.path("new")).command(&["recover", "--federation", &relays.federation()]);
    assert_eq!(Outcome::of(recover.stdin(std::fs::File::open(file).unwrap())).expect(0), outcome.expect(0));
}

#[test]
fn commands_on_one_home_take_turns() {
    let relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    let keys = ["a", "b", "c", "d", "e", "f"];
    std::thread::scope(|scope| keys.iter().for_each(|key| _ = scope.spawn(|| alice.set(&group, key, "set"))));
    assert_eq!(alice.board(&group), serde_json::Value::from_iter(keys.map(|key| (key, "set"))));
}

#[test]
fn watch_prints_each_change_until_its_device_is_removed() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    let mut watch = bob
        .command(&["board", "watch", &group])
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(watch.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert_eq!(lines.next().unwrap(), "{}");
    bob.refused(&["whoami", "--timeout", "0.1"], "open elsewhere");
    alice.set(&group, "a", "1");
    assert_eq!(lines.next().unwrap(), r#"{"a":"1"}"#);
    alice.ok(&["group", "remove", &group, &bob.user]);
    assert_eq!(watch.wait().unwrap().code(), Some(1));
}

#[test]
fn a_viewer_that_is_killed_and_then_removed_can_export_all_that_it_showed() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    let mut watch = bob.command(&["board", "watch", &group]).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(watch.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert_eq!(lines.next().unwrap(), "{}");
    std::thread::scope(|scope| {
        scope.spawn(|| alice.set(&group, "a", "1"));
        assert_eq!(lines.next().unwrap(), r#"{"a":"1"}"#);
        watch.kill().unwrap();
    });
    watch.wait().unwrap();
    alice.ok(&["group", "remove", &group, &bob.user]);
    assert_eq!(bob.ok(&["board", "export", &group]).trim(), r#"{"a":"1"}"#);
}

#[test]
fn mistakes_exit_with_one_and_name_their_cause() {
    let relays = Relays::start();
    let alice = relays.user("alice");
    let (group, unknown) = (alice.group_with(&[]), "5a".repeat(32));
    Home::empty(relays.path("nobody")).refused(&["group", "create"], "run `tessellate init` first");
    alice.refused(&["init", "--federation", &relays.federation()], "already holds a device");
    alice.refused(&["board", "show", "12ab"], "64 hexadecimal digits");
    alice.refused(&["board", "show", &group, "--timeout", "soon"], "number of seconds");
    alice.refused(&["board", "show", &group, "--relay", "mars"], "no relay is called mars");
    alice.refused(&["board", "show", &unknown], "not a member");
    alice.refused(&["board", "set", &unknown, "a", "b"], "not a member");
    alice.refused(&["group", "add", &group, &unknown], &unknown);
    alice.refused(&["group", "remove", &group, &unknown], "member");
    alice.refused(&["invite", "join", "12ab"], "not a valid invite link");
    alice.assert_members(&group, &[&alice]);
}

#[test]
fn no_command_panics_when_its_reader_has_gone() {
    let relays = Relays::start();
    let closed = || Stdio::from(std::io::pipe().unwrap().1);
    let seat = crate::federation::seat("tokyo");
    let lines = [
        "operator status --config nodes/tokyo-0/node.toml --json",
        "operator status --config nodes/tokyo-0/node.toml",
        "operator show --federation federation.toml",
        "operator keygen --keys new.keys",
        "operator token --keys new.keys",
        "operator describe --keys new.keys --name oslo --node 127.0.0.1:1",
        "operator merge --federation federation.toml federation.toml",
        &format!("operator rebalance {seat}"),
        &format!("operator init-node {seat} --number 0 --dir again"),
        "cluster up --temporary --dir another",
        "demo",
    ];
    let run = |line: &str, stdout, stderr| {
        let mut command = tessellate();
        Outcome::of(
            command.current_dir(&relays.cluster.dir).args(line.split(' ')).stdout(stdout).stderr(stderr),
        )
    };
    lines.iter().for_each(|line| run(line, closed(), Stdio::piped()).expect_failure("Broken pipe"));
    run(lines[0], closed(), closed()).expect(1);
    // Its recovery key could not be shown.
    run("--home ann init --federation federation.toml", Stdio::piped(), closed()).expect(1);
}
