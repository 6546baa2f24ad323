//! Moving a board to a group of its own.

use serde_json::json;

use crate::harness::{Home, Relays, eventually};

#[test]
fn a_guest_gets_one_board_and_colleagues_keep_it_until_they_leave_the_space() {
    let mut relays = Relays::start();
    let [ann, bob, guest] = ["ann", "bob", "guest"].map(|name| relays.user(name));
    let space = ann.group_with(&[&bob]);
    let board = ann.ok(&["board", "create", &space, "--title", "Plan"]);
    bob.set(&board, "a", "1");
    let (file, fetched) = (relays.path("picture"), relays.path("fetched"));
    std::fs::write(&file, vec![7; 900_000]).unwrap();
    let attachment = bob.ok(&["attachment", "add", &board, file.to_str().unwrap()]);
    let version = bob.ok(&["board", "save-version", &board, "draft"]);
    bob.refused(&["board", "detach", &board], "only an admin");
    ann.refused(&["board", "detach", &space], "first");

    relays.kill(0..5);
    bob.unconfirmed(&["board", "set", &board, "offline", "2"]);
    ann.unconfirmed(&["board", "detach", &board, "--inherit", "editor"]);
    relays.restart(0..5);
    let own = ann.ok(&["board", "detach", &board, "--inherit", "editor"]);
    assert_eq!(ann.ok(&["board", "detach", &board, "--inherit", "editor"]), own);
    ann.refused(&["board", "detach", &board], &own);
    assert_eq!(ann.json(&["board", "list", &space, "--trashed"])[0]["moved_to"], own);

    bob.ok(&["sync"]);
    ann.ok(&["group", "add", &own, &guest.user]);
    assert_eq!(guest.board(&own), json!({ "a": "1", "offline": "2" }));
    guest.ok(&["attachment", "get", &own, &attachment, "--output", fetched.to_str().unwrap()]);
    assert_eq!(std::fs::read(fetched).unwrap(), std::fs::read(file).unwrap());
    guest.refused(&["board", "list", &space], "not a member");
    bob.ok(&["board", "restore", &own, &version]);
    assert_eq!(guest.board(&own), json!({ "a": "1" }));

    ann.ok(&["group", "remove", &space, &bob.user]);
    guest.assert_members(&own, &[&ann, &guest]);
}

/// The new group follows the space, and the second user has then joined the space by a link.
fn with_newcomer_by_link(relays: &Relays) -> ([Home; 2], [String; 2]) {
    let [ann, bob] = ["ann", "bob"].map(|name| relays.user(name));
    let space = ann.group_with(&[]);
    let board = ann.ok(&["board", "create", &space, "--title", "Plan"]);
    let own = ann.ok(&["board", "detach", &board, "--inherit", "editor"]);
    bob.ok(&["invite", "join", &ann.ok(&["invite", "create", &space, "--role", "admin"])]);
    ([ann, bob], [space, own])
}

#[test]
fn an_add_that_does_not_reach_a_detached_board_fails_and_names_it() {
    let relays = Relays::start();
    let (([_, bob], [space, own]), cat) = (with_newcomer_by_link(&relays), relays.user("cat"));
    bob.refused(&["group", "add", &space, &cat.user], &own);
}

#[test]
fn someone_who_joins_the_space_by_a_link_gets_its_detached_boards() {
    let relays = Relays::start();
    let ([ann, bob], [_, own]) = with_newcomer_by_link(&relays);
    ann.ok(&["sync"]);
    assert!(ann.status(&own)["members"].to_string().contains(&bob.user), "it is not in the new group");
}

#[test]
fn a_leaver_whose_device_returns_late_stays_a_guest_of_a_detached_board() {
    let relays = Relays::start();
    let [ann, bob] = ["ann", "bob"].map(|name| relays.user(name));
    let space = ann.group_with(&[&bob]);
    let board = ann.ok(&["board", "create", &space, "--title", "Plan"]);
    let own = ann.ok(&["board", "detach", &board, "--inherit", "editor"]);
    bob.ok(&["sync"]);
    bob.unconfirmed(&["group", "leave", &space]);
    let is_in = || {
        ann.ok(&["sync"]);
        ann.status(&own)["members"].to_string().contains(&bob.user)
    };
    eventually(|| !is_in());
    ann.ok(&["group", "add", &own, &bob.user, "--role", "viewer"]);
    bob.ok(&["sync"]);
    assert!(is_in(), "the guest is out again");
}

#[test]
fn a_private_board_leaves_colleagues_only_what_they_had() {
    let relays = Relays::start();
    let [ann, bob] = ["ann", "bob"].map(|name| relays.user(name));
    let space = ann.group_with(&[&bob]);
    let board = ann.ok(&["board", "create", &space, "--title", "Salaries"]);
    bob.set(&board, "a", "1");
    let own = ann.ok(&["board", "detach", &board]);
    ann.set(&own, "secret", "2");
    bob.refused(&["board", "set", &board, "b", "3"], "has moved");
    bob.refused(&["board", "show", &own], "not a member");
    assert_eq!(bob.board(&board), json!({ "a": "1" }));
    ann.ok(&["board", "purge", &board]);
    assert_eq!(ann.board(&own), json!({ "a": "1", "secret": "2" }));
}
