//! The trash, and purging boards.

use serde_json::json;

use crate::harness::Relays;

#[test]
fn a_board_comes_back_from_the_trash_and_not_from_a_purge() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    let board = alice.ok(&["board", "create", &group, "--title", "Plan"]);
    alice.set(&board, "a", "1");
    let is_listed = || {
        [&[][..], &["--trashed"]]
            .map(|flag| alice.ok(&[&["board", "list", &group], flag].concat()).contains("Plan"))
    };

    bob.ok(&["board", "trash", &board]);
    bob.ok(&["board", "trash", &board]);
    assert_eq!(is_listed(), [false, true]);
    bob.ok(&["board", "untrash", &board]);
    assert_eq!(is_listed(), [true, false]);
    assert_eq!(bob.board(&board), json!({ "a": "1" }));

    bob.refused(&["board", "purge", &board], "only an admin");
    alice.refused(&["board", "trash", &group], "first");
    alice.refused(&["board", "purge", &board, &group], "first");
    let unknown = format!("{}{}", &board[..board.len() - 8], "00000000");
    alice.refused(&["board", "purge", &board, &unknown], "no such board");
    assert_eq!(is_listed(), [true, false]);

    relays.kill(0..5);
    bob.unconfirmed(&["board", "set", &board, "b", "2"]);
    relays.restart(0..5);
    alice.ok(&["board", "purge", &board]);
    alice.ok(&["board", "purge", &board]);
    assert_eq!(is_listed(), [false, false]);
    alice.refused(&["board", "show", &board], "purged");
    alice.refused(&["board", "set", &board, "a", "2"], "purged");
    alice.refused(&["board", "untrash", &board], "purged");

    bob.refused(&["board", "set", &board, "c", "3"], "purged");
    let (file, copy) = (relays.path("rescued"), bob.ok(&["board", "create", &group, "--title", "Rescued"]));
    bob.ok(&["board", "export", &board, "--yjs", "--with-refused", "--output", file.to_str().unwrap()]);
    bob.ok(&["board", "import", &copy, file.to_str().unwrap()]);
    assert_eq!(alice.board(&copy), json!({ "a": "1", "b": "2" }));
}

#[test]
fn a_purge_that_is_repeated_after_a_timeout_spares_a_board_that_was_brought_back() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    let board = alice.ok(&["board", "create", &group, "--title", "Plan"]);
    alice.set(&board, "a", "1");
    for is_repeated_without_majority in [false, true] {
        bob.ok(&["board", "trash", &board]);
        alice.ok(&["board", "list", &group]);
        relays.kill(2..5);
        alice.unconfirmed(&["board", "purge", &board]);
        // It spends half of that time waiting for a majority.
        bob.run(&["board", "untrash", &board, "--timeout", "10"]).expect(3);
        if is_repeated_without_majority {
            alice.unconfirmed(&["board", "purge", &board]);
        }
        relays.restart(2..5);
        relays.wait_until_ready();
        alice.refused(&["board", "purge", &board], "brought back");
        alice.ok(&["sync"]);
        assert_eq!(bob.board(&board), json!({ "a": "1" }));
    }
    alice.refused(&["board", "purge", &board], "brought back");
    alice.ok(&["board", "trash", &board]);
    alice.ok(&["board", "purge", &board]);
    bob.refused(&["board", "show", &board], "purged");
}
