//! Stale changes, links that a removal ends, and wrong dates, from the command line.

use std::time::SystemTime;

use serde_json::json;

use crate::harness::Relays;

#[test]
fn a_removal_ends_the_open_links_and_names_them() {
    let relays = Relays::start();
    let [ann, bob, cat, dan] = ["ann", "bob", "cat", "dan"].map(|name| relays.user(name));
    let group = ann.group_with(&[&bob, &cat]);
    let link = ann.ok(&["invite", "create", &group]);
    let open = ann.json(&["invite", "list", &group]);
    ann.ok(&["group", "remove", &group, &cat.user, "--keep-invites"]);
    assert_eq!(ann.json(&["invite", "list", &group]), open);

    let removal = ann.run(&["group", "remove", &group, &bob.user]);
    assert_eq!(removal.code, Some(0));
    assert!(removal.stderr.contains(open[0]["invite"].as_str().unwrap()), "{}", removal.stderr);
    assert_eq!(ann.json(&["invite", "list", &group]), json!([]));
    dan.refused(&["invite", "join", &link], "revoked");
}

#[test]
fn another_admins_removal_that_kept_the_links_is_not_taken_for_ones_own() {
    let relays = Relays::start();
    let [ann, bob, cat] = ["ann", "bob", "cat"].map(|name| relays.user(name));
    let group = ann.group_with(&[&bob]);
    ann.ok(&["group", "add", &group, &cat.user, "--role", "admin"]);
    ann.ok(&["invite", "create", &group]);
    cat.ok(&["group", "status", &group]);
    ann.ok(&["group", "remove", &group, &bob.user, "--keep-invites"]);
    cat.refused(&["group", "remove", &group, &bob.user], "member");
}

#[test]
fn an_add_asked_offline_does_not_undo_a_later_removal() {
    let mut relays = Relays::start();
    let [ann, bob, eve] = ["ann", "bob", "eve"].map(|name| relays.user(name));
    let group = bob.group_with(&[]);
    bob.ok(&["group", "add", &group, &ann.user, "--role", "admin"]);
    ann.status(&group);
    relays.kill(0..5);
    ann.unconfirmed(&["group", "add", &group, &eve.user]);
    relays.restart(0..5);
    relays.wait_until_ready();
    bob.ok(&["group", "add", &group, &eve.user]);
    bob.ok(&["group", "remove", &group, &eve.user]);

    let sync = ann.run(&["sync"]);
    assert!(sync.stderr.contains("would undo"), "{}", sync.stderr);
    bob.assert_members(&group, &[&ann, &bob]);
}

/// To these relays the devices are eight days slow, and relay 0 is ten years fast.
#[test]
fn a_link_lasts_a_week_by_the_relays_date() {
    const DAY_S: i64 = 24 * 3600;
    let mut relays = Relays::start();
    relays.set_clocks_ahead(0..5, 8 * DAY_S);
    relays.set_clocks_ahead(0..1, 3_650 * DAY_S);
    let [ann, bob] = ["ann", "bob"].map(|name| relays.user(name));
    let group = ann.group_with(&[]);
    let link = ann.ok(&["invite", "create", &group]);
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
    let expires = ann.json(&["invite", "list", &group])[0]["expires"].as_i64().unwrap();
    assert!(expires.abs_diff(now + 15 * DAY_S) < 600);
    bob.ok(&["invite", "join", &link]);
    ann.assert_members(&group, &[&ann, &bob]);
}
