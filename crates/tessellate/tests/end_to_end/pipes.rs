//! What commands read from pipes and write to them.

use std::io::{Read, Write};
use std::process::{Child, Stdio};

use crate::harness::{Home, Relays, noise};

/// More than a pipe holds.
const BYTES: usize = 1 << 20;

fn piped(home: &Home, arguments: &[&str]) -> Child {
    home.command(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
}

#[track_caller]
fn output_of(child: Child) -> Vec<u8> {
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success());
    output.stdout
}

#[test]
fn a_command_that_waits_for_a_pipe_leaves_its_home_to_others() {
    let relays = Relays::start();
    let alice = relays.user("alice");
    let (group, content) = (alice.group_with(&[]), noise(BYTES));

    let mut adding = piped(&alice, &["attachment", "add", &group, "/dev/stdin"]);
    adding.stdin.as_mut().unwrap().write_all(&content).unwrap();
    alice.set(&group, "during", "add");
    let id = String::from_utf8(output_of(adding)).unwrap();

    let mut getting = piped(&alice, &["attachment", "get", &group, id.trim()]);
    getting.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    alice.set(&group, "during", "get");
    assert!(output_of(getting) == content[1..]);

    let copy = alice.group_with(&[]);
    let mut importing = piped(&alice, &["board", "import", &copy, "-"]);
    std::thread::sleep(std::time::Duration::from_millis(500));
    let update = output_of(piped(&alice, &["board", "export", &group, "--yjs"]));
    importing.stdin.as_mut().unwrap().write_all(&update).unwrap();
    output_of(importing);
    assert_eq!(alice.board(&copy)["during"], "get");
}

#[test]
fn a_token_and_a_key_are_taken_as_people_copy_them() {
    let relays = Relays::start();
    let (alice, federation) = (relays.user("alice"), relays.federation());
    let file = std::fs::read_to_string(&federation).unwrap();
    let (start, end) =
        file.lines().find_map(|line| line.strip_prefix("token = ")).unwrap().trim_matches('"').split_at(40);
    let token = format!("\u{feff}{start}\r\n{end}");
    let key = format!("\u{feff}T{}\u{200b}{}\r\n", &alice.recovery_key[1..40], &alice.recovery_key[40..]);
    let utf16 =
        format!("\u{feff}{}\r\n", alice.recovery_key).encode_utf16().flat_map(u16::to_le_bytes).collect();
    for (name, key) in [("pasted", key.into_bytes()), ("utf-16", utf16)] {
        let home = Home::empty(alice.path.with_file_name(name));
        let mut recovering = piped(&home, &["recover", "--federation", &federation, "--token", &token]);
        recovering.stdin.as_mut().unwrap().write_all(&key).unwrap();
        assert_eq!(output_of(recovering).trim_ascii(), alice.user.as_bytes());
    }
}
