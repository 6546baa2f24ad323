//! A device that is outside a group keeps its own work there.

use crate::harness::{Home, Relays};

#[test]
fn a_removed_member_gets_its_own_refused_attachment_and_no_other() {
    let mut relays = Relays::start();
    let [alice, bob] = ["alice", "bob"].map(|name| relays.user(name));
    let (group, file) = (alice.group_with(&[&bob]), relays.path("file").display().to_string());
    std::fs::write(&file, "a picture").unwrap();
    let others = alice.ok(&["attachment", "add", &group, &file]);
    bob.board(&group);
    alice.ok(&["group", "remove", &group, &bob.user]);
    relays.kill(0..5);
    let own = bob.unconfirmed(&["attachment", "add", &group, &file]);
    relays.restart(0..5);
    bob.refused(&["sync"], "were refused");
    assert_eq!(bob.ok(&["attachment", "get", &group, &own]), "a picture");
    bob.refused(&["attachment", "get", &group, &others], "not a member");
}

#[test]
fn the_postponed_edit_of_a_device_that_is_turned_down_is_kept_as_refused() {
    let mut relays = Relays::start();
    let (ann, federation) = (relays.user("ann"), relays.federation());
    let (group, code) = (ann.group_with(&[]), ann.ok(&["device", "link"]));
    let join = ["device", "join", code.trim(), "--federation", &federation];
    Home::empty(relays.path("first")).ok(&join);
    relays.kill(0..5);
    let late = Home::empty(relays.path("late"));
    for command in [&join[..], &["board", "set", &group, "key", "my work"]] {
        late.run(&[command, &["--timeout", "0.3"]].concat()).expect(3);
    }
    relays.restart(0..5);
    late.refused(&["sync"], "an earlier edit was refused");
    assert!(!late.path.join("postponed.json").exists());
    assert_eq!(late.ok(&["board", "export", &group]), r#"{"key":"my work"}"#);
    assert!(late.ok(&["board", "export", &group, "--yjs", "--with-refused"]).contains("my work"));
}
