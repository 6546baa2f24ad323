//! What becomes of edits that the command line made with no relay in reach.

use serde_json::json;
use tessellate_sdk::document_of;
use tessellate_sdk::yrs::{Doc, Map, ReadTxn, Transact};

use crate::harness::{Home, Relays, eventually};

fn set_offline(home: &Home, group: &str, key: &str, value: &str) {
    home.run(&["board", "set", group, key, value, "--timeout", "0.2"]).expect(3);
}

const KEYS: [&str; 2] = ["0", "1"];

/// Bob replaces values of Alice's that he has not read. Hers have the highest of the ordinary client ids.
fn set_unread_keys(relays: &mut Relays, [alice, bob]: [&Home; 2], group: &str) {
    bob.board(group);
    let older = Doc::with_client_id(u32::MAX.into());
    let (map, mut change) = (older.get_or_insert_map("board"), older.transact_mut());
    KEYS.iter().for_each(|key| _ = map.insert(&mut change, *key, "old"));
    let file = relays.path("older").display().to_string();
    std::fs::write(&file, change.encode_update_v1()).unwrap();
    alice.ok(&["board", "import", group, &file]);
    relays.kill(0..5);
    KEYS.iter().for_each(|key| set_offline(bob, group, key, "new"));
    set_offline(bob, group, "last", "new");
    relays.restart(0..5);
}

/// Has relays save those edits by a command on another group, which does not sync their board.
fn save_unread_keys(relays: &mut Relays, [alice, bob]: [&Home; 2], group: &str) {
    let other = bob.group_with(&[]);
    set_unread_keys(relays, [alice, bob], group);
    eventually(|| {
        bob.set(&other, "key", "value");
        alice.board(group)["last"] == "new"
    });
}

#[test]
fn an_offline_edit_replaces_an_older_value_that_its_device_had_not_read() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    set_unread_keys(&mut relays, [&alice, &bob], &group);
    bob.ok(&["sync"]);
    let board = alice.board(&group);
    assert!(KEYS.iter().all(|key| board[key] == "new"), "an older value has won");
    alice.set(&group, "0", "later");
    bob.ok(&["sync"]);
    assert_eq!(alice.board(&group)["0"], "later");
}

#[test]
fn an_offline_edit_fills_a_key_whose_unread_value_was_deleted() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    bob.board(&group);
    for key in KEYS {
        alice.set(&group, key, "old");
        alice.ok(&["board", "unset", &group, key]);
    }
    relays.kill(0..5);
    KEYS.iter().for_each(|key| set_offline(&bob, &group, key, "new"));
    relays.restart(0..5);
    bob.ok(&["sync"]);
    let board = alice.board(&group);
    assert!(KEYS.iter().all(|key| board[key] == "new"), "a deleted value has won");
}

#[test]
fn an_offline_edit_replaces_earlier_offline_ones_of_its_own_and_of_others() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    alice.set(&group, "key", "base");
    bob.board(&group);
    relays.kill(0..5);
    set_offline(&alice, &group, "key", "hers");
    std::thread::sleep(std::time::Duration::from_secs(3));
    ["1", "2", "3"].iter().for_each(|value| set_offline(&bob, &group, "key", value));
    set_offline(&bob, &group, "gone", "soon");
    bob.run(&["board", "unset", &group, "gone", "--timeout", "0.2"]).expect(3);
    relays.restart(0..5);
    [&alice, &bob].iter().for_each(|home| _ = home.ok(&["sync"]));
    [&alice, &bob].iter().for_each(|home| assert_eq!(home.board(&group), json!({ "key": "3" })));
}

#[test]
fn a_saved_offline_edit_is_not_repeated_over_later_ones() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    save_unread_keys(&mut relays, [&alice, &bob], &group);
    alice.set(&group, KEYS[0], "later");
    alice.ok(&["board", "unset", &group, KEYS[1]]);
    let expected = alice.board(&group);
    bob.ok(&["sync"]);
    assert_eq!(alice.board(&group), expected);
}

#[test]
fn a_saved_offline_edit_is_not_called_refused_after_a_demotion() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    save_unread_keys(&mut relays, [&alice, &bob], &group);
    alice.ok(&["group", "role", &group, &bob.user, "viewer"]);
    bob.ok(&["sync"]);
}

#[test]
fn a_leave_follows_an_offline_edit() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    bob.board(&group);
    relays.kill(0..5);
    set_offline(&bob, &group, "key", "new");
    bob.run(&["group", "leave", &group, "--timeout", "0.2"]).expect(3);
    relays.restart(0..5);
    await_leave(&alice, &bob, &group);
    assert_eq!(alice.board(&group), json!({ "key": "new" }));
}

/// Two relays let Bob ask for a change, but cannot show whether his postponed edit has anything to delete.
fn ask_behind_postponed_edit(relays: &mut Relays, bob: &Home, group: &str, change: &[&str]) {
    bob.board(group);
    relays.wait_until_repaired();
    relays.kill(2..5);
    let request = json!([{ "group": group, "edit": { "unset": { "key": change[1] } } }]);
    std::fs::write(bob.path.join("postponed.json"), request.to_string()).unwrap();
    bob.run(&[change, &["--timeout", "6"]].concat()).expect(3);
    relays.restart(2..5);
}

#[test]
fn a_postponed_edit_does_not_hang_a_later_change() {
    let mut relays = Relays::start();
    let (alice, bob, carol) = (relays.user("alice"), relays.user("bob"), relays.user("carol"));
    let group = alice.group_with(&[&bob]);
    alice.ok(&["group", "role", &group, &bob.user, "admin"]);
    for change in [&["group", "add", &group, &carol.user][..], &["invite", "create", &group]] {
        // The deleted value makes the change wait for a snapshot.
        ["deleted", "kept"].iter().for_each(|value| bob.set(&group, "key", value));
        ask_behind_postponed_edit(&mut relays, &bob, &group, change);
        bob.ok(&["sync"]);
    }
    assert_eq!(carol.board(&group), json!({ "key": "kept" }));
    ask_behind_postponed_edit(&mut relays, &bob, &group, &["group", "leave", &group]);
    await_leave(&alice, &bob, &group);
}

/// Bob's `sync` cannot succeed until Alice has committed his request.
fn await_leave(alice: &Home, bob: &Home, group: &str) {
    eventually(|| {
        bob.run(&["sync", "--timeout", "2"]);
        !alice.ok(&["group", "status", group]).contains(&bob.user)
    });
    bob.ok(&["sync"]);
}

#[test]
fn a_former_members_export_has_refused_edits_only_on_request_and_clearing_leaves_no_postponed_one() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    bob.set(&group, "price", "saved");
    alice.ok(&["group", "remove", &group, &bob.user]);
    relays.wait_until(|report| report.core.is_level);
    relays.kill(0..5);
    set_offline(&bob, &group, "price", "refused");
    relays.restart(0..5);
    bob.refused(&["sync"], "were refused");
    for (options, price) in [(&[][..], "saved"), (&["--with-refused"], "refused")] {
        let file = relays.path(price).display().to_string();
        bob.ok(&[&["board", "export", &group, "--yjs", "--output", &file], options].concat());
        let document = document_of(std::fs::read(&file).unwrap()).unwrap();
        let document = document.transact();
        assert_eq!(document.get_map("board").unwrap().get(&document, "price"), Some(price.into()));
    }

    bob.ok(&["board", "discard", &group]);
    relays.kill(0..5);
    set_offline(&bob, &group, "late", "postponed");
    bob.refused(&["group", "clear", &group], "only copy");
    bob.ok(&["board", "discard", &group]);
    bob.ok(&["group", "clear", &group]);
    relays.restart(0..5);
    alice.ok(&["group", "add", &group, &bob.user]);
    bob.ok(&["sync"]);
    assert_eq!(alice.board(&group), json!({ "price": "saved" }));
}
