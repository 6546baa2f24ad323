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

#[test]
fn a_backup_from_before_the_upgrade_does_not_make_a_postponed_edit_again() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    let request = json!([{ "group": group, "edit": { "set": { "key": "goal", "value": "old" } } }]);
    std::fs::write(bob.path.join("postponed.json"), request.to_string()).unwrap();
    let backup = Home::empty(relays.path("backup"));
    copy_folder(&bob.path, &backup.path);
    assert_eq!(bob.board(&group), json!({ "goal": "old" }));
    alice.set(&group, "goal", "new");
    assert_eq!(backup.board(&group), json!({ "goal": "new" }));
}

#[test]
fn recover_in_a_used_home_judges_the_key_that_it_is_given() {
    let mut relays = Relays::start();
    let (alice, federation, file) = (relays.user("alice"), relays.federation(), relays.path("new-key"));
    let group = alice.group_with(&[]);
    alice.ok(&[
        "recovery-key",
        "replace",
        "--recovery-key-file",
        file.to_str().unwrap(),
        &alice.recovery_key,
    ]);
    let (new, laptop) = (std::fs::read_to_string(&file).unwrap(), Home::empty(relays.path("laptop")));
    let [with_old, with_new] =
        [&alice.recovery_key[..], new.trim()].map(|key| ["recover", "--federation", &federation, key]);
    relays.kill(0..5);
    laptop.unconfirmed(&with_old);
    // It knows of the group from now on, and holds nothing of it.
    laptop.run(&["board", "show", &group, "--timeout", "0.3"]).expect(3);
    relays.restart(0..5);
    assert_eq!(laptop.ok(&with_new), alice.user);
    assert_eq!(laptop.board(&group), json!({}));

    let devices = laptop.json(&["device", "list"]);
    let this = devices.as_array().unwrap().iter().find(|row| row["state"] == "this").unwrap();
    alice.ok(&["device", "revoke", this["device"].as_str().unwrap()]);
    relays.wait_until_repaired();
    laptop.refused(&with_new, "has been revoked");
}
