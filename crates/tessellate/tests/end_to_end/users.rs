//! Users with several devices: linking, revoking and recovering.

use std::time::Duration;

use serde_json::json;
use tessellate_device::membership::Change;
use tessellate_group::{BASE_RULES, MAX_SEATS_PER_USER};
use tessellate_sdk::{Enrolment, GroupId, Role, generate_recovery_key};
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::{Refusal, Topic, encode};

use crate::harness::{Home, Puppet, Relays, copy_folder, eventually};

pub fn link(relays: &Relays, old: &Home, name: &str) -> Home {
    let (code, mut new) = (old.ok(&["device", "link"]), Home::empty(relays.path(name)));
    new.user = new.ok(&["device", "join", "--federation", &relays.federation(), &code]);
    new
}

/// The ids of the user's devices that `device list` shows in this state.
pub fn devices(home: &Home, state: &str) -> Vec<String> {
    let list = home.ok(&["device", "list"]);
    list.lines().filter_map(|line| Some(line.strip_suffix(state)?.trim().to_owned())).collect()
}

#[test]
fn a_linked_device_joins_old_and_new_groups_with_nobody_else_online() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let (own, bobs) = (alice.group_with(&[]), bob.group_with(&[&alice]));
    alice.set(&own, "a", "1");
    alice.set(&bobs, "b", "2");

    let phone = link(&relays, &alice, "phone");
    assert_eq!(phone.user, alice.user);
    assert_eq!(phone.board(&own), json!({ "a": "1" }));
    assert_eq!(phone.board(&bobs), json!({ "b": "2" }));
    assert_eq!(devices(&alice, "other"), devices(&phone, "this"));
    assert_eq!(bob.status(&bobs)["devices"], 3);

    let later = phone.group_with(&[&bob]);
    phone.set(&later, "c", "3");
    assert_eq!(alice.board(&later), json!({ "c": "3" }));
}

#[test]
fn a_revoked_device_is_out_of_every_group() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let groups = [alice.group_with(&[]), bob.group_with(&[&alice]), bob.group_with(&[&alice])];
    alice.ok(&["sync"]);
    let phone = link(&relays, &alice, "phone");
    groups.iter().for_each(|group| phone.set(group, "before", "1"));

    let lost = devices(&phone, "this");
    alice.ok(&["device", "revoke", &lost[0]]);
    assert_eq!(devices(&alice, "revoked"), lost);
    for group in &groups {
        alice.set(group, "after", "2");
        phone.refused(&["board", "show", group], "device");
        assert_eq!(phone.ok(&["board", "export", group]), r#"{"before":"1"}"#);
    }
    assert!(phone.run(&["sync"]).stderr.contains("this device has been revoked"));
    assert_eq!(bob.status(&groups[1])["devices"], 2);
    assert_eq!(bob.status(&bob.group_with(&[&alice]))["devices"], 2);
    alice.refused(&["device", "revoke", &"5a".repeat(32)], "no such device");
}

#[test]
fn revoking_a_device_that_only_a_majority_knows_waits_for_one() {
    let mut relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    relays.kill(3..5);
    let phone = link(&relays, &alice, "phone");
    let lost = devices(&phone, "this");
    relays.kill(0..3);
    relays.restart(3..5);
    alice.unconfirmed(&["device", "revoke", &lost[0]]);

    relays.restart(0..3);
    alice.ok(&["sync"]);
    assert_eq!(devices(&alice, "revoked"), lost);
    phone.refused(&["board", "show", &group], "device");
}

#[test]
fn the_recovery_key_brings_back_a_user_who_lost_every_device() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let (own, bobs) = (alice.group_with(&[]), bob.group_with(&[&alice]));
    alice.set(&own, "a", "1");
    bob.set(&bobs, "b", "2");

    let new = Home::empty(relays.path("new"));
    let mistyped = &alice.recovery_key[..alice.recovery_key.len() - 2];
    new.refused(&["recover", "--federation", &relays.federation(), mistyped], "mistyped");
    assert_eq!(new.ok(&["recover", "--federation", &relays.federation(), &alice.recovery_key]), alice.user);
    assert_eq!(new.board(&own), json!({ "a": "1" }));
    assert_eq!(new.board(&bobs), json!({ "b": "2" }));

    new.ok(&["device", "revoke", &devices(&new, "other")[0]]);
    alice.refused(&["board", "set", &own, "a", "stolen"], "device");
    new.ok(&["group", "add", &own, &bob.user]);
    assert_eq!(bob.board(&own), json!({ "a": "1" }));
}

#[test]
fn removing_a_user_removes_a_device_that_is_being_linked() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    bob.set(&group, "a", "1");
    let (code, phone) = (bob.ok(&["device", "link"]), Home::empty(relays.path("phone")));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            phone.run(&["device", "join", "--federation", &relays.federation(), &code, "--timeout", "3"])
        });
        alice.ok(&["group", "remove", &group, &bob.user]);
    });
    for home in [&bob, &phone] {
        home.refused(&["board", "show", &group], "not a member");
    }
    assert_eq!(alice.status(&group)["devices"], 1);
}

#[test]
fn a_backup_reads_all_that_its_device_did_later_until_the_device_is_revoked() {
    let relays = Relays::start();
    let (alice, backup) = (relays.user("alice"), Home::empty(relays.path("backup")));
    let old = alice.group_with(&[]);
    copy_folder(&alice.path, &backup.path);
    let new = alice.group_with(&[]);
    for group in [&old, &new] {
        alice.ok(&["group", "rotate", group]);
        alice.set(group, "a", "1");
        assert_eq!(backup.board(group), json!({ "a": "1" }));
        backup.ok(&["group", "rotate", group]);
        backup.set(group, "b", "2");
        assert_eq!(alice.board(group), json!({ "a": "1", "b": "2" }));
    }

    let phone = link(&relays, &alice, "phone");
    phone.ok(&["device", "revoke", &devices(&alice, "this")[0]]);
    phone.set(&new, "c", "3");
    backup.refused(&["board", "show", &new], "device");
}

#[test]
fn a_backup_from_before_a_rotation_catches_up_once_any_member_has_been_online() {
    let relays = Relays::start();
    let (alice, bob, backup) = (relays.user("alice"), relays.user("bob"), Home::empty(relays.path("backup")));
    let group = alice.group_with(&[&bob]);
    copy_folder(&alice.path, &backup.path);
    alice.ok(&["group", "rotate", &group]);
    alice.set(&group, "a", "1");

    backup.ok(&["group", "rename", &group, "Restored"]);
    assert_eq!(backup.unconfirmed(&["board", "show", &group, "--json"]), "{}");
    for home in [&bob, &backup, &alice] {
        assert_eq!(home.board(&group), json!({ "a": "1" }));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_device_and_one_that_it_links_hear_of_no_new_group() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let lost = Puppet::start(&relays, 0, Enrolment::Link(alice.ok(&["device", "link"]).parse().unwrap()));
    eventually(|| devices(&alice, "other").len() == 1);
    // A thief's device ignores its revocation, and stays subscribed.
    let deafen = |puppet: &Puppet| {
        puppet.lock().incoming = Box::new(
            |message| !matches!(message, ToDevice::Run { topic, .. } | ToDevice::Page { topic, .. } if matches!(topic, Topic::Keys(_))),
        );
    };
    deafen(&lost);
    alice.ok(&["device", "revoke", &devices(&alice, "other")[0], "--relay", "washington"]);
    let code = lost.lock().core.with_membership(|membership, host| membership.link_device(host)).unwrap();
    let planted = Puppet::start(&relays, 0, Enrolment::Link(code));
    deafen(&planted);

    let group = bob.group_with(&[&alice]);
    assert_eq!(alice.json(&["group", "list"])[0]["group"], group);
    let (group, inbox): (GroupId, _) = (group.parse().unwrap(), Topic::Inbox(lost.user()));
    for thief in [lost, planted] {
        let is_refusal = |message: &ToDevice| matches!(message, ToDevice::Refused { topic, refusal: Refusal::BadCredential, .. } if *topic == inbox);
        let names_group = |message: &ToDevice| memchr::memmem::find(&encode(message), &group.0).is_some();
        let earlier = thief.lock().heard.len();
        eventually(|| {
            // A deaf device keeps changing relays, and a request that is under way then gets no answer.
            thief.send(Request::Fetch { topic: inbox, cursor: Vec::new(), max_bytes: 10_000 });
            thief.lock().heard[earlier..].iter().any(|message| is_refusal(message) || names_group(message))
        });
        assert!(!thief.lock().heard.iter().any(names_group));
    }
    // A device that is linked afterwards still reads them.
    let phone = link(&relays, &alice, "phone");
    assert_eq!(phone.board(&bob.group_with(&[&alice])), json!({}));
    assert_eq!(phone.json(&["group", "list"]).as_array().unwrap().len(), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_recovery_that_a_group_has_no_room_for_fails() {
    let (relays, key) = (Relays::start(), generate_recovery_key());
    let (thief, bob) = (Puppet::start(&relays, 0, Enrolment::NewUser(key.clone())), relays.user("bob"));
    // Bob never consents to newer rules, which would make room.
    thief.lock().config.membership.newest_rules = BASE_RULES;
    thief.restart_after(Duration::ZERO);
    let created = thief.lock().core.with_membership(|membership, host| membership.create_group(host, ""));
    let (group, _) = created.unwrap();
    eventually(|| thief.is_member(group));
    thief.change(group, Change::Add { users: vec![bob.user.parse().unwrap()], role: Role::Viewer });
    eventually(|| !thief.lock().core.has_unsaved_work());
    for _ in 0..MAX_SEATS_PER_USER {
        thief.lock().core.with_membership(|membership, host| membership.link_device(host)).unwrap();
    }
    eventually(|| !thief.lock().core.has_unsaved_work());
    thief.lock().is_offline = true;

    let new = Home::empty(relays.path("new"));
    for _ in 0..2 {
        let outcome = new.run(&["recover", "--federation", &relays.federation(), &key.to_string()]);
        assert!(outcome.stderr.contains(&format!("group {group} has no room")), "{outcome:?}");
        assert_eq!(outcome.expect(1), thief.user().to_string());
    }
}
