//! A company that owns its groups, from the command line.

use serde_json::json;

use crate::harness::Relays;

#[test]
fn an_owner_offboards_an_admin_and_takes_back_its_deletion() {
    let relays = Relays::start();
    let [ann, bob, cat, company] = ["ann", "bob", "cat", "company"].map(|name| relays.user(name));
    let group = ann.ok(&["group", "create", "--title", "Design", "--owner", &company.user]);
    let older = ann.group_with(&[]);
    ann.set(&older, "older", "yes");
    ann.ok(&["group", "owner", &older, &company.user]);
    ann.ok(&["group", "add", &group, &bob.user]);
    bob.set(&group, "colour", "red");
    assert_eq!(bob.json(&["group", "status", &group])["roles"][&company.user], "owner");
    ann.refused(&["group", "remove", &group, &company.user], "owner cannot be removed");
    ann.refused(&["group", "role", &group, &company.user, "viewer"], "owner cannot be removed");
    ann.refused(&["offboard", &bob.user], "owns no group");
    company.refused(&["group", "undelete", &group], "not deleted");

    ann.ok(&["group", "delete", &group]);
    bob.refused(&["board", "set", &group, "colour", "blue"], "not a member");
    ann.refused(&["group", "undelete", &group], "only the group's owner");
    assert!(bob.json(&["group", "list", "--former"])[0]["kept_until"].is_u64());
    bob.ok(&["group", "clear", &group]);
    company.ok(&["group", "undelete", &group]);
    assert_eq!(
        bob.json(&["group", "list"]),
        json!([{ "group": group, "role": "editor", "title": "Design" }])
    );
    assert_eq!(bob.board(&group), json!({ "colour": "red" }));

    company.ok(&["offboard", &ann.user, "--successor", &cat.user]);
    assert_eq!(ann.json(&["group", "list"]), json!([]));
    assert_eq!(cat.board(&older), json!({ "older": "yes" }));
    cat.ok(&["group", "remove", &group, &bob.user]);
    cat.assert_members(&group, &[&cat, &company]);
}

#[test]
fn an_offboarding_without_a_majority_names_its_groups_and_goes_on_later() {
    let mut relays = Relays::start();
    let [ann, company] = ["ann", "company"].map(|name| relays.user(name));
    let group = ann.ok(&["group", "create", "--owner", &company.user]);
    company.ok(&["sync"]);
    relays.kill(2..5);
    assert_eq!(company.unconfirmed(&["offboard", &ann.user]), group);
    relays.restart(2..5);
    relays.wait_until_ready();
    company.ok(&["sync"]);
    assert_eq!(ann.json(&["group", "list"]), json!([]));
}
