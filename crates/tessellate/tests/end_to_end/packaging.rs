//! What ships beside the program, and how it meets files and terminals.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::{MetadataExt, chown};
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use rustix::pty::{OpenptFlags, openpt, ptsname, unlockpt};
use tessellate_sdk::{SqliteStorage, Store};

use crate::harness::{Outcome, Relays, eventually, operator, status_once_safe, tessellate};

#[test]
fn the_example_units_command_runs_a_node_that_stops_cleanly() {
    let mut relays = Relays::start();
    relays.kill([0]);
    let unit = include_str!("../../../../deploy/tessellate@.service");
    let line =
        unit.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/local/bin/tessellate ")).unwrap();
    let dir = relays.node(0).dir.display().to_string();
    let arguments = line.split(' ').map(|word| word.replace("/var/lib/tessellate/%i", &dir));
    let mut node = tessellate().args(arguments).env_clear().current_dir("/").spawn().unwrap();
    let status = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| status_once_safe(&relays, 0)));
    kill_process(Pid::from_child(&node), Signal::TERM).unwrap();
    assert!(node.wait().unwrap().success());
    assert_eq!(status.unwrap()["pid"], node.id());
}

#[test]
fn a_key_file_stays_with_the_units_user_when_root_adds_a_key() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("operator.keys");
    operator(folder.path(), "keygen --keys operator.keys").expect(0);
    if rustix::process::geteuid().is_root() {
        chown(&path, Some(1), Some(1)).unwrap();
    }
    let before = path.metadata().unwrap();
    operator(folder.path(), "keygen --add --keys operator.keys").expect(0);
    let after = path.metadata().unwrap();
    assert!(after.len() > before.len());
    assert_eq!((after.uid(), after.gid(), after.mode() & 0o777), (before.uid(), before.gid(), 0o600));
}

#[test]
fn files_from_a_later_release_are_refused_and_left_alone() {
    let mut relays = Relays::start();
    let alice = relays.user("alice");
    relays.kill(0..5);
    let node = relays.node(0);
    for (path, cause) in [
        (node.data_dir().join("store/format"), "format version 9"),
        (node.dir.join("operator.keys"), "has version 9"),
        (node.config_path(), "has version 9"),
    ] {
        let text = std::fs::read_to_string(&path).unwrap();
        let later = text.replacen(|letter: char| letter.is_ascii_digit(), "9", 1);
        std::fs::write(&path, &later).unwrap();
        Outcome::of(tessellate().args(["node", "--config"]).arg(node.config_path())).expect_failure(cause);
        assert_eq!(std::fs::read_to_string(&path).unwrap(), later);
        std::fs::write(&path, text).unwrap();
    }
    assert!(!node.data_dir().join("damaged").exists());

    SqliteStorage::open(&alice.path).unwrap().write([(b"v".to_vec(), Some(vec![9]))].into()).unwrap();
    alice.refused(&["whoami"], "has format 9");
}

#[test]
fn waiting_draws_a_progress_bar_on_a_terminal_and_nowhere_else() {
    let mut relays = Relays::start();
    status_once_safe(&relays, 0);
    relays.kill([2]);
    let waiting = || -> Command {
        let mut command = tessellate();
        command.args(["operator", "status", "--wait", "2", "--config"]).arg(relays.node(0).config_path());
        command.env("TERM", "xterm");
        command
    };
    let screen = openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC).unwrap();
    unlockpt(&screen).unwrap();
    let terminal = File::options().write(true).open(ptsname(&screen, []).unwrap().to_str().unwrap());
    eventually(|| relays.node(0).report().unwrap().core.peers.iter().any(|peer| !peer.is_up));
    assert_eq!(waiting().stderr(terminal.unwrap()).status().unwrap().code(), Some(1));
    let mut shown = Vec::new();
    // A terminal that has been closed reads as an error after its last byte.
    let _ = File::from(screen).read_to_end(&mut shown);
    assert!(String::from_utf8_lossy(&shown).contains("0/0 topics"), "{}", shown.escape_ascii());
    assert!(!Outcome::of(&mut waiting()).stderr.contains("topics"));
}
