//! What a device can tell its user of changes that wait, links that it made and groups that are over.

use std::time::Duration;

use serde_json::json;
use tessellate_sdk::{Asked, Change, Client, Enrolment, Error, Role, SqliteStorage, generate_recovery_key};

use crate::harness::{Home, Relays, holds, new_user, soon};

#[tokio::test(flavor = "multi_thread")]
async fn waiting_changes_keep_their_ids_across_a_restart() {
    let mut relays = Relays::start();
    let folder = relays.path("ann");
    let storage = || SqliteStorage::open(&folder).unwrap();
    let ann =
        Client::create(storage(), relays.options(0), Enrolment::NewUser(generate_recovery_key())).unwrap();
    let [bob, cat] =
        [new_user(relays.options(0)).await, new_user(relays.options(0)).await].map(|one| one.user());
    let (group, _) = ann.create_group("Plan").unwrap();
    soon(group.add(&[bob], Role::Editor).unwrap()).await.unwrap();
    let lost = ann.link_device().unwrap().id();
    soon(group.sync()).await.unwrap();

    relays.kill(2..5);
    group.set_title("Later").unwrap();
    group.set_role(cat, Role::Viewer).unwrap();
    group.add(&[cat], Role::Editor).unwrap();
    group.remove(bob).unwrap();
    ann.revoke_device(lost).unwrap();
    // A removal that came later would have it refused.
    let (link, _) = group.create_invite(Role::Viewer, Duration::from_secs(3600)).unwrap();
    let waiting = |client: &Client| -> Vec<_> {
        client.changes().unwrap().into_iter().filter(|info| info.outcome.is_none()).collect()
    };
    let (before, id) = (waiting(&ann), group.id());
    let [rename, role, add, removal, revocation, invite] = &before[..] else { panic!("{before:?}") };
    assert!(matches!(invite.asked, Asked::CreateInvite { invite, .. } if invite == link.id()));
    assert_eq!(rename.asked, Asked::Change(Change::SetTitle { title: "Later".into() }));
    assert!(matches!(removal.asked, Asked::Change(Change::Remove { user, .. }) if user == bob));
    assert!(matches!(revocation.asked, Asked::RevokeDevice { device, .. } if device == lost));
    assert_eq!((removal.group, revocation.group), (Some(id), None));

    ann.close().await.unwrap();
    let ann = Client::open(storage(), relays.options(0)).unwrap();
    assert_eq!(waiting(&ann), before);
    assert_eq!(ann.group(id).invite_link(link.id()).unwrap().unwrap().to_string(), link.to_string());

    relays.restart(2..5);
    for change in [invite, rename, add, removal, revocation] {
        soon(ann.outcome(change.id)).await.unwrap();
    }
    assert!(matches!(soon(ann.outcome(role.id)).await, Err(Error::Refused(_))));
    assert_eq!(waiting(&ann), []);
    ann.dismiss_change(role.id).unwrap();
    assert!(ann.changes().unwrap().iter().all(|info| info.id != role.id));
}

#[test]
fn the_command_line_lists_waiting_changes_and_prints_a_link_again() {
    let mut relays = Relays::start();
    let [ann, bob] = ["ann", "bob"].map(|name| relays.user(name));
    let group = ann.group_with(&[]);
    relays.kill(2..5);
    let link = ann.unconfirmed(&["invite", "create", &group]);
    ann.unconfirmed(&["group", "rename", &group, "Later"]);
    let changes = |options: &[&str]| -> serde_json::Value {
        ann.run(&[&["changes", "--json"], options].concat()).expect(3).parse().unwrap()
    };
    let waiting = changes(&[]);
    assert_eq!((&waiting[1]["change"], &waiting[1]["group"]), (&json!("group rename Later"), &json!(group)));
    assert_eq!(changes(&[]), waiting);
    assert_ne!(changes(&["--dismiss"]), waiting);
    assert_eq!(changes(&["--all"]), waiting);

    relays.restart(2..5);
    ann.ok(&["sync"]);
    assert_eq!(ann.json(&["changes"]), json!([]));
    let invite = ann.json(&["invite", "list", &group])[0]["invite"].as_str().unwrap().to_owned();
    assert_eq!(ann.ok(&["invite", "show", &group, &invite]), link);
    bob.ok(&["invite", "join", &link]);
    bob.refused(&["invite", "show", &group, &invite], "another device made it");
    ann.ok(&["invite", "revoke", &group, &invite]);
    ann.refused(&["invite", "show", &group, &invite], "has ended");
}

#[test]
fn a_former_group_is_cleared_from_the_list_and_the_disk() {
    let relays = Relays::start();
    let [ann, bob] = ["ann", "bob"].map(|name| relays.user(name));
    let [group, kept] = [(); 2].map(|()| ann.group_with(&[&bob]));
    let file = relays.path("file");
    std::fs::write(&file, "the file's words").unwrap();
    bob.ok(&["attachment", "add", &group, file.to_str().unwrap()]);
    bob.ok(&["group", "rename", &group, "the title's words"]);
    bob.set(&group, "key", "the board's words");
    bob.set(&kept, "key", "other words");
    let traces = |home: &Home| {
        ["the file's words", "the title's words", "the board's words"]
            .map(|words| holds(&home.path, words.as_bytes()))
    };
    assert_eq!(traces(&bob), [true; 3]);
    bob.refused(&["group", "clear", &group], "left or deleted");

    ann.ok(&["group", "delete", &group]);
    assert_eq!(bob.json(&["group", "list", "--former"])[0]["status"], "deleted");
    bob.ok(&["group", "clear", &group]);
    assert_eq!(bob.json(&["group", "list", "--former"]), json!([]));
    assert_eq!(traces(&bob), [false; 3]);
    assert_eq!(bob.board(&kept), json!({ "key": "other words" }));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cleared_group_leaves_the_files_of_a_client_that_stays_open() {
    use tessellate_sdk::{Client, Enrolment, SqliteStorage, generate_recovery_key};

    let relays = Relays::start();
    let (home, enrolment) = (relays.path("app"), Enrolment::NewUser(generate_recovery_key()));
    let client = Client::create(SqliteStorage::open(&home).unwrap(), relays.options(0), enrolment).unwrap();
    let (group, created) = client.create_group("the title's words").unwrap();
    created.await.unwrap();
    group.open_board().unwrap().add_attachment(b"the file's words").unwrap().1.await.unwrap();
    group.delete().unwrap().await.unwrap();
    let traces = || ["the title's words", "the file's words"].map(|words| holds(&home, words.as_bytes()));
    assert_eq!(traces(), [true; 2]);
    group.clear().unwrap();
    crate::harness::eventually(|| traces() == [false; 2]);
}

#[test]
fn a_viewer_names_itself_with_nobody_online_and_relays_cannot_read_the_name() {
    let relays = Relays::start();
    let [ann, bob] = ["ann", "bob"].map(|name| relays.user(name));
    let group = ann.group_with(&[]);
    bob.ok(&["invite", "join", &ann.ok(&["invite", "create", &group, "--role", "viewer"])]);
    bob.refused(&["group", "name", &group, &"x".repeat(161)], "160 bytes");
    bob.ok(&["group", "name", &group, "Robert the Viewer"]);
    assert_eq!(ann.status(&group)["names"], json!({ &bob.user: "Robert the Viewer" }));
    assert!(!holds(&relays.node(0).data_dir(), b"Robert the Viewer"));

    ann.ok(&["group", "remove", &group, &bob.user]);
    ann.ok(&["group", "add", &group, &bob.user]);
    assert_eq!(ann.status(&group)["names"], json!(null));
}

#[test]
fn the_command_line_learns_of_an_outcome_before_it_lists_a_change() {
    let relays = Relays::start();
    let [ann, bob] = ["ann", "bob"].map(|name| relays.user(name));
    let group = ann.group_with(&[&bob]);
    bob.ok(&["sync"]);
    bob.unconfirmed(&["group", "leave", &group]);
    bob.ok(&["sync"]);
    crate::harness::eventually(|| ann.status(&group)["members"].as_array().unwrap().len() == 1);
    assert_eq!(bob.json(&["changes"]), json!([]));
}
