//! Commands that exited with 3, and are run again or found again in a backup.

use serde_json::json;

use crate::harness::{Home, Relays, copy_folder};

#[test]
fn a_removal_that_waited_does_not_stand_in_for_one_after_a_new_add() {
    let mut relays = Relays::start();
    let [alice, bob, carol] = ["alice", "bob", "carol"].map(|name| relays.user(name));
    let group = alice.group_with(&[&bob]);
    alice.ok(&["group", "add", &group, &carol.user, "--role", "admin"]);
    let (remove, add) = (["group", "remove", &group, &bob.user], ["group", "add", &group, &bob.user]);
    relays.kill(0..5);
    alice.unconfirmed(&remove);
    alice.unconfirmed(&add);
    relays.restart(0..5);
    alice.ok(&remove);
    alice.assert_members(&group, &[&alice, &carol]);

    alice.ok(&add);
    relays.kill(2..5);
    // Carol can commit it only if the command has had the time to post it, and her relay has a copy.
    alice.run(&[&remove[..], &["--timeout", "6"]].concat()).expect(3);
    relays.restart(2..5);
    relays.wait_until_repaired();
    carol.ok(&["sync"]);
    carol.assert_members(&group, &[&alice, &carol]);
    carol.ok(&add);
    alice.ok(&remove);
    alice.assert_members(&group, &[&alice, &carol]);
}

#[test]
fn a_backup_does_not_make_postponed_edits_again() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    relays.kill(0..5);
    bob.unconfirmed(&["board", "set", &group, "goal", "first"]);
    bob.unconfirmed(&["board", "unset", &group, "note"]);
    let [backup, other] = ["backup", "other"].map(|name| Home::empty(relays.path(name)));
    [&backup, &other].iter().for_each(|copy| copy_folder(&bob.path, &copy.path));
    bob.unconfirmed(&["board", "set", &group, "goal", "second"]);
    relays.restart(0..5);
    bob.ok(&["sync"]);
    assert_eq!(alice.board(&group), json!({ "goal": "second" }));
    alice.set(&group, "goal", "newer");
    alice.set(&group, "note", "newer");
    backup.ok(&["sync"]);
    assert_eq!(alice.board(&group), json!({ "goal": "newer", "note": "newer" }));

    // Nor does it call them refused.
    alice.ok(&["group", "role", &group, &bob.user, "viewer"]);
    other.ok(&["sync"]);
    assert_eq!(other.ok(&["board", "export", &group]), r#"{"goal":"newer","note":"newer"}"#);
}

#[test]
fn a_device_that_has_not_read_the_board_neither_overwrites_an_export_nor_denies_an_attachment() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    bob.board(&group);
    let file = relays.path("export").display().to_string();
    std::fs::write(&file, "a good export").unwrap();
    let attachment = alice.ok(&["attachment", "add", &group, &file]);
    relays.kill(0..5);
    bob.unconfirmed(&["board", "export", &group, "--yjs", "--output", &file]);
    assert_eq!(std::fs::read(&file).unwrap(), b"a good export");
    bob.refused(&["attachment", "remove", &group, &attachment, "--timeout", "2"], "cannot tell");
}
