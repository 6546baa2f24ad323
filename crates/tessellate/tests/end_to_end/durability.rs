//! Nothing that was confirmed is lost, whatever happens to processes and disks.

use std::time::Duration;

use serde_json::json;
use tessellate_sdk::{Client, EditState, Event, SqliteStorage};

use crate::harness::{Home, Relays, contents, copy_folder, eventually, set, soon, team};

#[test]
fn every_relay_is_killed_and_restarted() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    alice.set(&group, "kept", "yes");
    let status = alice.status(&group);

    relays.kill(0..5);
    relays.restart(0..5);
    assert_eq!(bob.board(&group), json!({ "kept": "yes" }));
    assert_eq!(bob.status(&group), status);
    bob.ok(&["group", "rotate", &group]);
}

#[test]
fn every_machine_reboots() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    alice.set(&group, "kept", "yes");

    relays.kill(0..5);
    (0..5).for_each(|node| relays.forget_memory(node));
    relays.restart(0..5);
    bob.ok(&["group", "rotate", &group]);
    assert_eq!(bob.board(&group), json!({ "kept": "yes" }));
    assert_eq!(bob.status(&group), alice.status(&group));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn edits_saved_just_before_all_relays_die_outlive_their_author() {
    let mut relays = Relays::start();
    let [(alice, alices), (bob, bobs)] = team([relays.options(0), relays.options(3)]).await;
    bob.set_online(false).unwrap();
    let mut edits = Vec::new();
    for key in 0..300 {
        edits.push(set(&alices, key, "written"));
        tokio::time::sleep(Duration::from_micros(200)).await;
    }
    soon(alices.saved(edits[250])).await.unwrap();
    relays.kill(0..5);
    let saved: Vec<_> =
        (0..300).filter(|key| alices.edit_state(edits[*key]) == Ok(EditState::Saved)).collect();
    alice.close().await.unwrap();

    relays.restart(0..5);
    relays.wait_until_ready();
    bob.set_online(true).unwrap();
    soon(bobs.sync()).await.unwrap();
    crate::harness::eventually(|| {
        let board = contents(&bobs);
        saved.iter().all(|key| board.contains_key(&key.to_string()))
    });
}

/// Three relays lose something in turn, and then have to serve on their own.
fn three_relays_repair_themselves(prepare: impl Fn(&mut Relays, usize), damage: impl Fn(&Relays, usize)) {
    let mut relays = Relays::start();
    let [alice, bob, carol] = ["alice", "bob", "carol"].map(|name| relays.user(name));
    let group = alice.group_with(&[&bob]);
    alice.set(&group, "old", "1");
    (0..3).for_each(|node| prepare(&mut relays, node));
    alice.ok(&["group", "remove", &group, &bob.user]);
    alice.ok(&["group", "add", &group, &carol.user]);
    alice.set(&group, "new", "2");
    let status = alice.status(&group);

    for node in 0..3 {
        relays.kill([node]);
        damage(&relays, node);
        relays.restart([node]);
        relays.wait_until_repaired();
    }
    relays.kill([3, 4]);
    assert_eq!(carol.board(&group), json!({ "old": "1", "new": "2" }));
    assert_eq!(carol.status(&group), status);
    bob.refused(&["board", "show", &group], "not a member");
    carol.ok(&["group", "rotate", &group]);
}

#[test]
fn wiped_disks_are_refilled() {
    three_relays_repair_themselves(|_, _| {}, Relays::wipe);
}

#[test]
fn disks_restored_from_old_copies_catch_up() {
    let copy = |relays: &Relays, node| relays.path(&format!("copy-{node}"));
    three_relays_repair_themselves(
        |relays, node| {
            relays.kill([node]);
            copy_folder(&relays.node(node).data_dir(), &copy(relays, node));
            relays.restart([node]);
            relays.wait_until_ready();
        },
        |relays, node| copy_folder(&copy(relays, node), &relays.node(node).data_dir()),
    );
}

#[test]
fn work_done_with_no_relay_goes_out_later() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[]);
    alice.set(&group, "online", "1");
    let status = alice.status(&group).to_string();

    relays.kill(0..5);
    alice.unconfirmed(&["board", "set", &group, "offline", "2"]);
    alice.unconfirmed(&["group", "add", &group, &bob.user]);
    assert_eq!(alice.unconfirmed(&["board", "show", &group, "--json"]), r#"{"offline":"2","online":"1"}"#);
    assert_eq!(alice.unconfirmed(&["group", "status", &group, "--json"]), status);
    let made_offline = alice.unconfirmed(&["group", "create"]);
    alice.unconfirmed(&["board", "set", &made_offline, "a", "3"]);
    let carol = Home::empty(relays.path("carol"));
    let carols_id = carol.unconfirmed(&["init", "--federation", &relays.federation()]);

    relays.restart(0..5);
    alice.assert_members(&group, &[&alice, &bob]);
    assert_eq!(bob.board(&group), json!({ "online": "1", "offline": "2" }));
    carol.ok(&["sync"]);
    alice.ok(&["group", "add", &made_offline, &carols_id]);
    assert_eq!(carol.board(&made_offline), json!({ "a": "3" }));
}

#[test]
fn a_device_killed_at_any_moment_of_a_command_stays_in_step() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    for delay_ms in (0..60).step_by(2) {
        let key = delay_ms.to_string();
        for arguments in [&["group", "rotate", &group][..], &["board", "set", &group, &key, "set"]] {
            let mut command = alice.command(arguments).spawn().unwrap();
            std::thread::sleep(Duration::from_millis(delay_ms));
            command.kill().unwrap();
            command.wait().unwrap();
        }
    }
    alice.ok(&["group", "rotate", &group]);
    alice.set(&group, "last", "set");
    assert_eq!(alice.status(&group), bob.status(&group));
    assert_eq!(alice.board(&group), bob.board(&group));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_edit_reported_local_survives_a_crash_and_a_copied_device_loses_nothing() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    let client = Client::open(SqliteStorage::open(&alice.path).unwrap(), relays.options(0)).unwrap();
    client.set_online(false).unwrap();
    let (mut events, board) = (client.events(), client.group(group.parse().unwrap()).open_board().unwrap());
    set(&board, "unsent", "1");
    while !matches!(soon(events.recv()).await.unwrap(), Event::Edits { state: EditState::Local, .. }) {}

    // A copy of the open files is what a crash would leave.
    let copy = Home::empty(relays.path("copy"));
    copy_folder(&alice.path, &copy.path);
    copy.set(&group, "copy", "2");
    assert_eq!(bob.board(&group), json!({ "unsent": "1", "copy": "2" }));

    client.close().await.unwrap();
    alice.set(&group, "original", "3");
    for home in [&alice, &copy, &bob] {
        assert_eq!(home.board(&group), json!({ "unsent": "1", "copy": "2", "original": "3" }));
    }
}

/// Every relay goes back to before `late` was set and the keys were rotated.
fn restore_every_relay(has_rebooted: bool) -> (Relays, [Home; 2], String) {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    alice.set(&group, "early", "yes");
    let backup = |relays: &Relays, node: usize| relays.path(&format!("backup-{node}"));
    relays.kill(0..5);
    (0..5).for_each(|node| copy_folder(&relays.node(node).data_dir(), &backup(&relays, node)));
    relays.restart(0..5);
    alice.set(&group, "late", "yes");
    alice.ok(&["group", "rotate", &group]);

    relays.kill(0..5);
    (0..5).for_each(|node| copy_folder(&backup(&relays, node), &relays.node(node).data_dir()));
    (0..5).filter(|_| has_rebooted).for_each(|node| relays.forget_memory(node));
    relays.restart(0..5);
    (relays, [alice, bob], group)
}

fn restore_after(relays: &mut Relays, later: impl FnOnce()) {
    let backups: Vec<_> = (0..5).map(|node| relays.path(&format!("backup-{node}"))).collect();
    relays.kill(0..5);
    (0..5).for_each(|node| copy_folder(&relays.node(node).data_dir(), &backups[node]));
    relays.restart(0..5);
    later();
    relays.kill(0..5);
    (0..5).for_each(|node| copy_folder(&backups[node], &relays.node(node).data_dir()));
    (0..5).for_each(|node| relays.forget_memory(node));
    relays.restart(0..5);
    relays.wait_until_repaired();
}

#[test]
fn a_viewer_that_reads_restored_relays_before_it_is_made_an_editor_supplies_what_they_lost() {
    let mut relays = Relays::start();
    let [alice, bob, viewer] = ["alice", "bob", "viewer"].map(|name| relays.user(name));
    let group = alice.group_with(&[&bob]);
    alice.ok(&["group", "add", &group, &viewer.user, "--role", "viewer"]);
    [&bob, &viewer].into_iter().for_each(|member| _ = member.board(&group));
    restore_after(&mut relays, || {
        bob.set(&group, "late", "yes");
        assert_eq!(viewer.board(&group), json!({ "late": "yes" }));
    });
    viewer.board(&group);
    alice.ok(&["group", "role", &group, &viewer.user, "editor"]);
    viewer.board(&group);
    viewer.ok(&["sync"]);
    assert_eq!(alice.board(&group), json!({ "late": "yes" }));
}

#[test]
fn sync_gives_restored_relays_the_later_titles() {
    let mut relays = Relays::start();
    let [alice, bob] = ["alice", "bob"].map(|name| relays.user(name));
    let group = alice.group_with(&[&bob]);
    let board = alice.ok(&["board", "create", &group, "--title", "Draft"]);
    restore_after(&mut relays, || {
        alice.ok(&["board", "rename", &board, "Final"]);
        alice.ok(&["board", "list", &group]);
    });
    // An edit that still awaits its third receipt counts as saved, so a command can exit before it is sent again.
    eventually(|| {
        alice.ok(&["sync"]);
        bob.ok(&["board", "list", &group]).contains("Final")
    });
}

#[test]
fn relays_that_all_know_their_disks_are_old_save_edits_and_commit_nothing() {
    let (relays, [_, bob], group) = restore_every_relay(false);
    bob.set(&group, "after", "yes");
    assert_eq!(bob.board(&group), json!({ "early": "yes", "after": "yes" }));
    bob.unconfirmed(&["group", "rotate", &group]);
    assert_eq!(
        relays.node(0).report().map(|report| (report.is_voting(), report.boot)).unwrap(),
        (false, "lost".into())
    );
}

#[test]
fn a_device_that_is_ahead_of_restored_relays_stops_if_they_have_moved_on() {
    let (_relays, [alice, bob], group) = restore_every_relay(true);
    assert_eq!(bob.board(&group), json!({ "early": "yes" }));
    (0..2).for_each(|_| drop(bob.ok(&["group", "rotate", &group])));
    eventually(|| alice.run(&["board", "show", &group]).stderr.contains("two histories"));
}
