//! What becomes of edits that the command line made with no relay in reach.

use serde_json::json;
use tessellate_sdk::document_of;
use tessellate_sdk::yrs::updates::decoder::Decode;
use tessellate_sdk::yrs::{Doc, Map, ReadTxn, StateVector, Transact, Update};

use crate::harness::{Home, Relays, eventually};
use crate::unsaved_work::set_so_as_to_win;

fn set_offline(home: &Home, group: &str, key: &str, value: &str) {
    home.run(&["board", "set", group, key, value, "--timeout", "0.2"]).expect(3);
}

const KEYS: [&str; 2] = ["0", "1"];

/// Bob replaces values that he has seen, and relays save that during commands on another group.
fn save_offline_keys(relays: &mut Relays, [alice, bob]: [&Home; 2], group: &str) {
    let other = bob.group_with(&[]);
    KEYS.iter().for_each(|key| alice.set(group, key, "old"));
    bob.board(group);
    relays.kill(0..5);
    KEYS.iter().for_each(|key| set_offline(bob, group, key, "new"));
    relays.restart(0..5);
    eventually(|| {
        bob.set(&other, "key", "value");
        alice.board(group) == json!({ "0": "new", "1": "new" })
    });
}

fn unset_offline(home: &Home, group: &str, key: &str) {
    home.run(&["board", "unset", group, key, "--timeout", "0.2"]).expect(3);
}

#[test]
fn an_offline_edit_erases_no_value_that_its_device_had_not_seen_and_is_kept_instead() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    ["seen", "changed", "deleted"].iter().for_each(|key| alice.set(&group, key, "old"));
    bob.board(&group);
    alice.set(&group, "earlier", "hers");
    relays.kill(0..5);
    let keys = ["seen", "changed", "earlier", "equal", "deleted", "taken back", "short-lived"];
    keys.iter().for_each(|key| set_offline(&bob, &group, key, "his"));
    keys[4..].iter().for_each(|key| unset_offline(&bob, &group, key));
    let his = r#"{"changed":"his","earlier":"his","equal":"his","seen":"his"}"#;
    assert_eq!(bob.unconfirmed(&["board", "show", &group, "--json"]), his);
    let file = relays.path("export").display().to_string();
    bob.unconfirmed(&["board", "export", &group, "--yjs", "--output", &file]);
    let document = document_of(std::fs::read(&file).unwrap()).unwrap();
    assert_eq!(document.get_or_insert_map("board").get(&document.transact(), "seen"), Some("his".into()));

    relays.restart(0..5);
    ["changed", "taken back"].iter().for_each(|key| alice.set(&group, key, "hers"));
    alice.set(&group, "equal", "his");
    bob.refused(&["sync"], "an earlier `set` of `changed` was not made");
    let saved =
        json!({ "changed": "hers", "earlier": "hers", "equal": "his", "seen": "his", "taken back": "hers" });
    [&alice, &bob].iter().for_each(|home| assert_eq!(home.board(&group), saved));
    assert_eq!(bob.ok(&["board", "export", &group]), his.replace('}', r#","taken back":"hers"}"#));
    bob.ok(&["board", "discard", &group]);
    bob.ok(&["sync"]);
}

#[test]
fn two_relays_save_an_offline_edit_unless_one_of_them_has_a_value_that_its_device_had_not_seen() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    bob.board(&group);
    relays.kill(0..5);
    ["free", "taken"].iter().for_each(|key| set_offline(&bob, &group, key, "his"));
    relays.restart(2..5);
    alice.set(&group, "taken", "hers");
    relays.kill(3..5);
    relays.restart(0..1);
    let outcome = bob.run(&["board", "set", &group, "other", "his"]);
    assert!(outcome.code == Some(0) && outcome.stderr.contains("`taken` was not made"), "{outcome:?}");
    let saved = r#"{"free":"his","other":"his","taken":"hers"}"#;
    eventually(|| alice.unconfirmed(&["board", "show", &group, "--json"]) == saved);
}

/// Hers has the highest ordinary client, and only a dated one would outrank that.
#[test]
fn a_set_and_unset_beside_two_relays_outrank_no_value_that_the_others_save_later() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    bob.board(&group);
    relays.wait_until_repaired();
    relays.kill(2..5);
    bob.set(&group, "key", "his");
    bob.ok(&["board", "unset", &group, "key"]);
    relays.kill(0..2);
    relays.restart(2..5);
    set_so_as_to_win(&relays, &alice, &group, &[("key", "hers")]);
    relays.restart(0..2);
    bob.ok(&["sync"]);
    assert_eq!(bob.board(&group), json!({ "key": "hers" }), "the later value is gone");
}

#[test]
fn both_exports_show_a_refused_value_whatever_is_set_later() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let (group, file) = (alice.group_with(&[&bob]), relays.path("export").display().to_string());
    bob.board(&group);
    alice.set(&group, "key", "hers");
    relays.kill(0..5);
    set_offline(&bob, &group, "key", "his");
    relays.restart(0..5);
    bob.refused(&["sync"], "was not made");
    alice.ok(&["board", "export", &group, "--yjs", "--output", &file]);
    // The highest client beats every other value that follows hers.
    let later = Doc::with_client_id(u32::MAX.into());
    later.transact_mut().apply_update(Update::decode_v1(&std::fs::read(&file).unwrap()).unwrap()).unwrap();
    later.get_or_insert_map("board").insert(&mut later.transact_mut(), "key", "later");
    std::fs::write(&file, later.transact().encode_state_as_update_v1(&StateVector::default())).unwrap();
    alice.ok(&["board", "import", &group, &file]);

    assert_eq!(bob.board(&group), json!({ "key": "later" }));
    assert_eq!(bob.ok(&["board", "export", &group]), r#"{"key":"his"}"#);
    bob.ok(&["board", "export", &group, "--yjs", "--with-refused", "--output", &file]);
    bob.ok(&["board", "import", &group, &file]);
    bob.ok(&["sync"]);
    assert_eq!(alice.board(&group), json!({ "key": "his" }));
}

#[test]
fn a_refused_value_replaces_no_later_edit_of_its_own_device() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let (group, file) = (alice.group_with(&[&bob]), relays.path("export").display().to_string());
    bob.board(&group);
    let keys = ["left", "postponed", "set", "unset"];
    keys.iter().for_each(|key| alice.set(&group, key, "hers"));
    relays.kill(0..5);
    keys.iter().for_each(|key| set_offline(&bob, &group, key, "stale"));
    relays.restart(0..5);
    bob.refused(&["sync"], "was not made");
    bob.set(&group, "set", "later");
    bob.ok(&["board", "unset", &group, "unset"]);
    relays.kill(0..5);
    set_offline(&bob, &group, "postponed", "later");
    relays.restart(0..5);
    bob.refused(&["sync"], "not all of this device's work is saved");

    let wanted = json!({ "left": "stale", "postponed": "later", "set": "later" });
    assert_eq!(bob.ok(&["board", "export", &group]), wanted.to_string());
    bob.ok(&["board", "export", &group, "--yjs", "--with-refused", "--output", &file]);
    bob.ok(&["board", "import", &group, &file]);
    bob.ok(&["sync"]);
    assert_eq!(alice.board(&group), wanted);
}

#[test]
#[should_panic(expected = "the export has the earlier value")]
fn nor_does_a_refused_value_that_one_relay_had_passed_on() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    bob.board(&group);
    relays.wait_until_repaired();
    relays.kill(1..5);
    bob.run(&["board", "set", &group, "key", "stale", "--timeout", "8"]).expect(3);
    relays.kill(0..1);
    relays.restart(1..5);
    alice.ok(&["group", "role", &group, &bob.user, "viewer"]);
    bob.refused(&["sync"], "refused");
    alice.ok(&["group", "role", &group, &bob.user, "editor"]);
    bob.set(&group, "key", "later");
    assert_eq!(
        bob.ok(&["board", "export", &group]),
        r#"{"key":"later"}"#,
        "the export has the earlier value"
    );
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
fn an_offline_edit_replaces_earlier_ones_of_its_own() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    alice.set(&group, "key", "base");
    bob.board(&group);
    relays.kill(0..5);
    ["1", "2", "3"].iter().for_each(|value| set_offline(&bob, &group, "key", value));
    set_offline(&bob, &group, "gone", "soon");
    unset_offline(&bob, &group, "gone");
    relays.restart(0..5);
    bob.ok(&["sync"]);
    [&alice, &bob].iter().for_each(|home| assert_eq!(home.board(&group), json!({ "key": "3" })));
}

#[test]
fn changes_and_attachments_follow_an_offline_edit() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let (group, file) = (alice.group_with(&[]), relays.path("file").display().to_string());
    std::fs::write(&file, "content").unwrap();
    alice.set(&group, "key", "secret");
    relays.kill(0..5);
    set_offline(&alice, &group, "key", "public");
    let attachment = alice.unconfirmed(&["attachment", "add", &group, &file]);
    alice.unconfirmed(&["group", "add", &group, &bob.user]);
    relays.restart(0..5);
    alice.ok(&["sync"]);
    assert_eq!(bob.board(&group), json!({ "key": "public" }));
    assert_eq!(bob.ok(&["attachment", "get", &group, &attachment]), "content");
}

#[test]
fn a_saved_offline_edit_is_not_repeated_over_later_ones() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    save_offline_keys(&mut relays, [&alice, &bob], &group);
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
    save_offline_keys(&mut relays, [&alice, &bob], &group);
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

#[test]
fn a_command_that_would_edit_or_watch_the_old_copy_of_a_detached_board_names_the_new_one() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let board = alice.ok(&["board", "create", &alice.group_with(&[&bob])]);
    bob.set(&board, "key", "old");
    let own = alice.ok(&["board", "detach", &board, "--inherit", "editor"]);
    alice.set(&own, "key", "new");
    bob.ok(&["sync"]);
    for command in [
        &["set", &board, "key", "his"][..],
        &["unset", &board, "key"],
        &["rename", &board, "Title"],
        &["watch", &board],
    ] {
        bob.refused(&[&["board"], command].concat(), &own);
    }
    assert_eq!(bob.board(&own), json!({ "key": "new" }));
}

#[test]
fn an_offline_edit_of_a_board_that_is_then_detached_is_compared_with_the_new_one() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let board = alice.ok(&["board", "create", &alice.group_with(&[&bob])]);
    KEYS.iter().for_each(|key| bob.set(&board, key, "old"));
    relays.kill(0..5);
    KEYS.iter().for_each(|key| set_offline(&bob, &board, key, "his"));
    relays.restart(0..5);
    let own = alice.ok(&["board", "detach", &board, "--inherit", "editor"]);
    alice.set(&own, "0", "hers");
    bob.refused(&["sync"], "`set` of `0` was not made");
    assert_eq!(alice.board(&own), json!({ "0": "hers", "1": "his" }));
    assert_eq!(bob.ok(&["board", "export", &own]), r#"{"0":"his","1":"his"}"#);
}
