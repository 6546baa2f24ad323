//! The lab's commands, on real nodes and devices.

use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

const SMOKE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/smoke.toml");
const WORKDAY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/workday.toml");
const COMPANY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/company.toml");
const LIGHT_GUESTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/light-guests.toml");
const GOING_HOME: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/going-home.toml");
const SLOW_NODE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/slow-node.toml");
const MANY_MACHINES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/many-machines");
const LATE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/late.toml");
const LOST: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/lost.toml");

fn lab(dir: &Path, command: &str, arguments: &[&str]) -> Output {
    lab_with(SMOKE, dir, command, arguments)
}

fn lab_with(workload: &str, dir: &Path, command: &str, arguments: &[&str]) -> Output {
    let mut lab = Command::new(env!("CARGO_BIN_EXE_tessellate-lab"));
    lab.current_dir(dir).args([command, workload]).args(arguments).output().unwrap()
}

fn json(path: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

#[test]
fn a_run_is_clean_and_its_doctored_history_is_not() {
    let scratch = tempfile::tempdir().unwrap();
    let dir = scratch.path();
    let run = lab(dir, "run", &["--report=report.json", "--dir=run", "--history"]);
    assert!(run.status.success(), "{}", String::from_utf8_lossy(&run.stderr));

    let report = json(&dir.join("report.json"));
    assert_eq!((&report["groups"], &report["relay_links"]), (&13.into(), &10.into()));
    for keys in [&report, &report["phases"]["calm"], &report["phases"]["relay_down"]] {
        assert_eq!(keys["violations"], Value::Array(Vec::new()));
        for key in ["devices_connected", "full_device_share", "relay_cpu_us_per_edit", "relay_rss_mib"] {
            assert!(keys[key].as_f64().unwrap() > 0.0, "{key}");
        }
        for key in ["seen_ms", "saved_ms", "seen_excess_ms", "saved_excess_ms", "commit_ms", "catch_up_ms"] {
            assert!(keys[key]["count"].as_u64().unwrap() > 0, "{key}");
        }
        // No edit is saved faster than the shortest round trip between two regions.
        assert!(keys["saved_ms"]["p50"].as_f64().unwrap() > 91.0);
    }
    assert!(report["deliveries_per_s"].as_f64() > report["edits_per_s"].as_f64());

    let merged = lab(dir, "merge", &["--report=merged.json", "run/worker-0.json", "run/worker-1.json"]);
    assert!(merged.status.success());
    assert_eq!(json(&dir.join("merged.json"))["seen_ms"], report["seen_ms"]);
    assert_eq!(lab(dir, "merge", &["--report=merged.json", "run/worker-0.json"]).status.code(), Some(3));

    assert!(lab(dir, "check", &["run/history-0.jsonl", "run/history-1.jsonl"]).status.success());
    let histories = std::fs::read_to_string(dir.join("run/history-0.jsonl")).unwrap();
    let mut history: Value =
        serde_json::from_str(histories.lines().find(|line| line.contains("small/")).unwrap()).unwrap();
    history["seats"][1]["got"] = serde_json::json!({});
    std::fs::write(dir.join("doctored.jsonl"), history.to_string()).unwrap();
    let check = lab(dir, "check", &["doctored.jsonl"]);
    assert_eq!(check.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&check.stdout).contains("saved_is_delivered"));
}

#[test]
fn a_working_day_is_clean_and_reports_cursors_links_and_costs() {
    let scratch = tempfile::tempdir().unwrap();
    let run = lab_with(WORKDAY, scratch.path(), "run", &["--report=report.json"]);
    assert!(run.status.success(), "{}", String::from_utf8_lossy(&run.stderr));

    let report = json(&scratch.path().join("report.json"));
    let figure = |pointer: &str| report.pointer(pointer).and_then(Value::as_f64).expect(pointer);
    for class in ["wired", "mobile"] {
        for wait in ["seen_first", "seen_rest", "saved_first", "saved_rest", "cursor_age"] {
            assert!(figure(&format!("/links/{class}/{wait}_excess_ms/count")) > 0.0, "{class} {wait}");
        }
    }
    for cost in ["socket_writes", "syncs", "signatures", "checks", "bytes_to_devices", "wake_ups"] {
        assert!(figure(&format!("/per_edit/{cost}")) > 0.0, "{cost}");
    }
    for kind in ["to_devices/presence", "to_devices/saved", "to_devices/framing", "to_nodes/batch"] {
        assert!(figure(&format!("/{kind}/bytes_per_edit")) > 0.0, "{kind}");
    }
    // Most cursors are shown at all, and some people switched boards or came back.
    assert!(figure("/cursor_age_ms/p50") < 60_000.0 && figure("/catch_up_ms/count") > 0.0);
}

#[test]
fn devices_that_go_home_late_are_waited_for_and_each_fault_has_its_windows() {
    let scratch = tempfile::tempdir().unwrap();
    let run = lab_with(GOING_HOME, scratch.path(), "run", &["--report=report.json"]);
    assert!(run.status.success(), "{}", String::from_utf8_lossy(&run.stderr));

    let report = json(&scratch.path().join("report.json"));
    let figure = |pointer: &str| report.pointer(pointer).and_then(Value::as_f64).expect(pointer);
    let windows = ["4s_after_start", "10s_after_start", "4s_after_end", "10s_after_end"];
    assert_eq!(windows.map(|window| figure(&format!("/faults/1/{window}/seconds"))), [4.0, 8.0, 2.0, 2.0]);
    assert_eq!(report["faults"][1]["10s_after_start"]["seen_ms"], report["phases"]["silent"]["seen_ms"]);
    assert!(figure("/faults/1/4s_after_start/moves") > 0.0);
    assert!(figure("/links/wired/longest_stall_ms") == figure("/longest_stall_ms"));
    assert!(figure("/seen_excess_ms/p50") < figure("/seen_gross_excess_ms/p50"));
}

#[test]
fn a_company_changes_its_members_once_for_all_boards_and_each_hire_looks_around() {
    let scratch = tempfile::tempdir().unwrap();
    let run = lab_with(COMPANY, scratch.path(), "run", &["--report=report.json"]);
    assert!(run.status.success(), "{}", String::from_utf8_lossy(&run.stderr));

    let report = json(&scratch.path().join("report.json"));
    assert_eq!((&report["groups"], &report["changes_committed"]), (&1.into(), &6.into()));
    assert_eq!(report["look_around_ms"]["count"], 2);
}

#[test]
fn a_light_guest_has_the_edits_in_the_snapshot_that_it_starts_from() {
    let scratch = tempfile::tempdir().unwrap();
    let run = lab_with(LIGHT_GUESTS, scratch.path(), "run", &["--report=report.json"]);
    assert!(run.status.success(), "{}", String::from_utf8_lossy(&run.stderr));
}

/// How many boards were late, lost and unread, in a run in which some viewer lacks a saved edit.
fn fates(workload: &str) -> [u64; 3] {
    let scratch = tempfile::tempdir().unwrap();
    let run = lab_with(workload, scratch.path(), "run", &["--report=report.json"]);
    let errors = String::from_utf8_lossy(&run.stderr);
    assert!(run.status.code() == Some(1) && errors.contains("saved_is_delivered"), "{errors}");
    let report = json(&scratch.path().join("report.json"));
    ["boards_late", "boards_lost", "boards_unread"].map(|key| report[key].as_u64().unwrap())
}

#[test]
fn edits_that_are_still_on_their_way_are_late_and_fail_the_run() {
    assert_eq!(fates(LATE), [2, 0, 0]);
}

#[test]
fn edits_whose_only_two_relays_were_wiped_are_lost() {
    assert_eq!(fates(LOST), [0, 1, 0]);
}

#[test]
fn the_report_names_the_slow_node_that_the_slowest_edits_waited_for() {
    let scratch = tempfile::tempdir().unwrap();
    let run = lab_with(SLOW_NODE, scratch.path(), "run", &["--report=report.json"]);
    assert!(run.status.success(), "{}", String::from_utf8_lossy(&run.stderr));

    let time = &json(&scratch.path().join("report.json"))["time"];
    assert_eq!(time["slowest"]["nodes"][0]["node"], "tokyo-0", "{time:#}");
    for pointer in
        ["/limit_cores", "/finished_s/last", "/cores/computing", "/main_thread_percent/in_turn/half"]
    {
        assert!(time.pointer(pointer).and_then(Value::as_f64).expect(pointer) > 0.0, "{pointer}");
    }
    let table = lab_with("report.json", scratch.path(), "table", &[]);
    assert!(String::from_utf8_lossy(&table.stdout).contains(" at tokyo-0 "), "{table:?}");
}

#[test]
fn machines_that_share_only_a_start_time_make_one_report_which_is_void_without_the_regions_delays() {
    let scratch = tempfile::tempdir().unwrap();
    let workload = std::fs::read_to_string(SMOKE).unwrap().replace("drain_s = 60", "drain_s = 15");
    std::fs::write(scratch.path().join("load.toml"), workload).unwrap();
    let script = |command: &str, arguments: &str| {
        let mut script = Command::new(MANY_MACHINES);
        script.current_dir(scratch.path()).args([command, "--lab", env!("CARGO_BIN_EXE_tessellate-lab")]);
        script.args(arguments.split(' '));
        script
    };
    let start = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 30;
    // Below the ports of local clusters.
    let (hosts, port) = (["127.0.0.1"; 5].join(","), 7000 + std::process::id() % 190 * 15);
    let machines = [0, 1, 2].map(|index| {
        let places = format!("--hosts={hosts} --first-port={port} --data=data --out=out/{index}");
        let run = format!("--start-at={start} --head-start=3 -- load.toml --seed={port}");
        script("play", &format!("--index={index} --machines=3 {places} {run}")).spawn().unwrap()
    });
    assert_eq!(machines.map(|mut machine| machine.wait().unwrap().code()), [Some(0); 3]);

    let tables = script("report", "--report=report.json out").output().unwrap();
    assert!(String::from_utf8_lossy(&tables.stdout).contains("| relay_down | 2 of 2 |"), "{tables:?}");
    let report = json(&scratch.path().join("report.json"));
    assert_eq!((&report["violation_count"], &report["groups"]), (&0.into(), &13.into()));
    assert!(report["relay_cores"].as_f64().unwrap() > 0.0);
    assert!(tables.status.code() == Some(3) && report["void"].to_string().contains("the round trip is"));
}
