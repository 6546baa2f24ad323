//! Commands that exited with 3, and are run again or found again in a backup.

use serde_json::json;
use tessellate_sdk::FederationFile;
use tessellate_sdk::yrs::{Doc, Map, Options, ReadTxn, StateVector, Transact};

use crate::federation::free_address;
use crate::harness::{Home, Relays, copy_folder, eventually};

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
    relays.wait_until(|report| report.is_voting() && report.core.is_repaired && report.core.is_level);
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
fn a_removed_backup_calls_only_those_postponed_edits_refused_that_its_original_has_not_made() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    relays.kill(0..5);
    bob.unconfirmed(&["board", "set", &group, "made", "1"]);
    let backup = Home::empty(relays.path("backup"));
    copy_folder(&bob.path, &backup.path);
    backup.unconfirmed(&["board", "set", &group, "unmade", "1"]);
    relays.restart(0..5);
    bob.ok(&["sync"]);
    assert_eq!(alice.board(&group), json!({ "made": "1" }));
    alice.ok(&["group", "remove", &group, &bob.user]);
    // Each try is on a fresh copy, until the fences have reached its relay.
    let mut tries = 0;
    eventually(|| {
        tries += 1;
        let copy = Home::empty(relays.path(&format!("copy-{tries}")));
        copy_folder(&backup.path, &copy.path);
        copy.refused(&["sync"], "were refused");
        copy.ok(&["board", "export", &group]) == r#"{"unmade":"1"}"#
    });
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
fn the_postponed_edits_of_release_0_5_are_made_once_even_if_their_conversion_is_cut_short() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    let rival = Doc::with_client_id(9);
    rival.get_or_insert_map("board").insert(&mut rival.transact_mut(), "lost", "rival");
    rival.get_or_insert_map("tessellate/postponed").insert(&mut rival.transact_mut(), "4", true);
    let file = relays.path("rival.yjs");
    std::fs::write(&file, rival.transact().encode_state_as_update_v1(&StateVector::default())).unwrap();
    alice.ok(&["board", "import", &group, file.to_str().unwrap()]);
    ["set", "unset", "made", "stands"].iter().for_each(|key| alice.set(&group, key, "hers"));
    let contest = json!({
        "own": null,
        "rivals": [{ "client": 9, "start": 0, "end": 1 }],
        "winner": { "id": { "client": 9, "clock": 0 }, "is_deleted": false },
    });
    let set = |key| json!({ "set": { "key": key, "value": "his" } });
    let edits = json!([
        { "group": group, "edit": set("set"), "ids": ["1", "2"] },
        { "group": group, "edit": { "unset": { "key": "unset" } }, "ids": ["3"] },
        { "group": group, "edit": set("made"), "ids": ["4"] },
        { "group": group, "edit": set("lost"), "ids": ["5"], "contest": contest },
        { "group": group, "edit": set("stands"), "ids": ["6"], "contest": contest },
    ]);
    for _ in 0..2 {
        std::fs::write(bob.path.join("postponed.json"), edits.to_string()).unwrap();
        bob.ok(&["whoami"]);
        assert!(!bob.path.join("postponed.json").exists());
    }
    bob.ok(&["sync"]);
    assert_eq!(
        alice.board(&group),
        json!({ "set": "his", "made": "hers", "lost": "rival", "stands": "hers" })
    );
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

#[test]
fn an_import_that_finds_only_anothers_unsaved_edit_is_not_confirmed() {
    let mut relays = Relays::start();
    let (alice, bob, file) =
        (relays.user("alice"), relays.user("bob"), relays.path("export").display().to_string());
    let (source, group) = (alice.group_with(&[]), alice.group_with(&[&bob]));
    alice.set(&source, "goal", "ship");
    alice.ok(&["board", "export", &source, "--yjs", "--output", &file]);
    bob.board(&group);
    relays.kill(1..5);
    let import = ["board", "import", &group, &file];
    eventually(|| {
        [&alice, &bob].iter().for_each(|home| _ = home.unconfirmed(&import));
        bob.ok(&["board", "export", &group]).contains("ship")
    });
    bob.unconfirmed(&import);
    relays.restart(1..5);
    bob.ok(&import);
}

#[test]
fn an_import_whose_history_waits_is_not_confirmed_and_a_sync_finishes_it() {
    let mut relays = Relays::start();
    let (alice, bob, file) =
        (relays.user("alice"), relays.user("bob"), relays.path("export").display().to_string());
    let group = alice.group_with(&[&bob]);
    let document = Doc::with_options(Options { skip_gc: true, ..Options::default() });
    let map = document.get_or_insert_map("board");
    ["first draft", "final"]
        .into_iter()
        .for_each(|value| _ = map.insert(&mut document.transact_mut(), "goal", value));
    std::fs::write(&file, document.transact().encode_state_as_update_v1(&StateVector::default())).unwrap();
    relays.kill(2..5);
    alice.run(&["board", "import", &group, &file, "--keep-history", "--timeout", "4"]).expect(3);
    relays.restart(2..5);
    alice.ok(&["sync"]);
    assert!(bob.ok(&["board", "export", &group, "--yjs"]).contains("first draft"));
}

#[test]
fn an_export_replaces_the_earlier_one_in_one_step() {
    let relays = Relays::start();
    let (alice, file) = (relays.user("alice"), relays.path("export"));
    let group = alice.group_with(&[]);
    alice.set(&group, "goal", "ship");
    std::fs::write(&file, "the earlier export").unwrap();
    // No write can fail halfway in a file that is never written to.
    let earlier = std::fs::File::open(&file).unwrap();
    alice.ok(&["board", "export", &group, "--yjs", "--output", file.to_str().unwrap()]);
    assert_eq!(std::io::read_to_string(earlier).unwrap(), "the earlier export");
    assert!(String::from_utf8_lossy(&std::fs::read(&file).unwrap()).contains("ship"));

    // Neither of these can be replaced.
    let long = relays.path(&"x".repeat(250));
    for output in [long.to_str().unwrap(), "/dev/stdout"] {
        let handle = std::fs::File::create(&long).and_then(|_| std::fs::File::open(&long)).unwrap();
        let mut export = alice.command(&["board", "export", &group, "--yjs", "--output", output]);
        assert!(export.stdout(handle.try_clone().unwrap()).status().unwrap().success());
        assert!(handle.metadata().unwrap().len() > 0);
    }
}

#[test]
fn a_second_recover_takes_the_addresses_of_a_newer_federation_file() {
    let relays = Relays::start();
    let (alice, current, old) = (relays.user("alice"), relays.federation(), relays.path("old.toml"));
    let mut file = FederationFile::load(current.as_ref()).unwrap();
    for operator in &mut file.charter.federation.relays {
        operator.map_version -= 1;
        operator
            .nodes
            .iter_mut()
            .for_each(|node| (node.device_address, node.gained_at) = (Some(free_address()), 0));
    }
    std::fs::write(&old, file.to_toml()).unwrap();
    let laptop = Home::empty(relays.path("laptop"));
    laptop.unconfirmed(&["recover", "--federation", old.to_str().unwrap(), &alice.recovery_key]);
    assert_eq!(laptop.ok(&["recover", "--federation", &current, &alice.recovery_key]), alice.user);
}

/// The admin is a backup, which cannot prepare the board until Bob has shared the key that it lacks.
#[test]
fn a_repeated_add_succeeds_only_once_its_user_can_read() {
    let mut relays = Relays::start();
    let [alice, bob, carol] = ["alice", "bob", "carol"].map(|name| relays.user(name));
    let (group, backup) = (alice.group_with(&[&bob]), Home::empty(relays.path("backup")));
    copy_folder(&alice.path, &backup.path);
    alice.ok(&["group", "rotate", &group]);
    bob.set(&group, "key", "1");
    let add = ["group", "add", &group, &carol.user];
    relays.kill(0..5);
    backup.unconfirmed(&add);
    relays.restart(0..5);
    backup.run(&[&add[..], &["--timeout", "20"]].concat()).expect(3);
    bob.ok(&["sync"]);
    backup.ok(&add);
    assert_eq!(carol.board(&group), json!({ "key": "1" }));
}
