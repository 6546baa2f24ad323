//! What becomes of edits that the command line made with no relay in reach.

use serde_json::{Value, json};
use tessellate_sdk::document_of;
use tessellate_sdk::yrs::{Map, ReadTxn, Transact};

use crate::harness::{Home, Relays};

fn set_offline(home: &Home, group: &str, key: &str, value: &str) {
    home.run(&["board", "set", group, key, value, "--timeout", "0.2"]).expect(3);
}

/// Left to Yjs, each key has an even chance.
#[test]
fn an_offline_edit_replaces_an_older_value_that_its_device_had_not_read() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    bob.board(&group);
    let keys = Vec::from_iter((0..8).map(|key| key.to_string()));
    keys.iter().for_each(|key| alice.set(&group, key, "old"));
    relays.kill(0..5);
    keys.iter().for_each(|key| set_offline(&bob, &group, key, "new"));
    relays.restart(0..5);
    bob.ok(&["sync"]);
    assert_eq!(alice.board(&group), Value::from_iter(keys.iter().map(|key| (key, "new"))));
    alice.set(&group, "0", "later");
    bob.ok(&["sync"]);
    assert_eq!(alice.board(&group)["0"], "later");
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
