//! A board's versions, through the command line.

use serde_json::json;

use crate::harness::{Relays, holds};

#[test]
fn a_version_is_named_listed_shown_restored_opened_and_deleted() {
    let mut relays = Relays::start();
    let [ann, bob, cat] = ["ann", "bob", "cat"].map(|name| relays.user(name));
    let group = ann.group_with(&[&bob]);
    let file = relays.path("file").display().to_string();
    std::fs::write(&file, "attached").unwrap();
    let attachment = ann.ok(&["attachment", "add", &group, &file]);
    ann.set(&group, "plan", "the secret one");
    let version = bob.ok(&["board", "save-version", &group, "First draft"]);
    bob.refused(&["board", "save-version", &group, " "], "cannot be empty");
    bob.refused(&["board", "save-version", &group, &"x".repeat(257)], "limit of 256");
    let listed = ann.json(&["board", "versions", &group]);
    let [entry] = &listed.as_array().unwrap()[..] else { panic!("{listed}") };
    assert_eq!(
        json!([entry["id"], entry["name"], entry["author"]]),
        json!([version, "First draft", bob.user])
    );
    assert!(entry["time"].as_u64() > Some(1_700_000_000));

    ann.ok(&["board", "unset", &group, "plan"]);
    ann.set(&group, "later", "yes");
    ann.ok(&["attachment", "remove", &group, &attachment]);
    ann.ok(&["group", "add", &group, &cat.user]);
    assert_eq!(cat.json(&["board", "versions", &group]), json!([]));
    cat.refused(&["board", "restore", &group, &version], "no such version");
    bob.refused(&["board", "open-version", &group, &version], "only an admin");
    ann.ok(&["board", "open-version", &group, &version]);
    assert_eq!(cat.json(&["board", "show-version", &group, &version]), json!({ "plan": "the secret one" }));
    cat.ok(&["board", "restore", &group, &version]);
    assert_eq!(bob.board(&group), json!({ "plan": "the secret one" }));
    bob.ok(&["board", "export", &group, "--yjs", "--output", &file]);
    assert!(!String::from_utf8_lossy(&std::fs::read(&file).unwrap()).contains("First draft"));

    bob.refused(&["board", "delete-version", &group, &version], "only an admin");
    ann.ok(&["board", "delete-version", &group, &version]);
    assert_eq!(bob.json(&["board", "versions", &group]), json!([]));
    assert_eq!(bob.ok(&["attachment", "get", &group, &attachment]), "attached");

    relays.kill(0..5);
    assert!(!holds(&relays.node(0).dir, b"the secret one") && !holds(&relays.node(0).dir, b"First draft"));
    ann.refused(&["board", "save-version", &group, "Offline", "--timeout", "1"], "nothing was changed");
}
