//! Work goes on, or waits and says so, while relays are away.

use std::sync::Arc;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;
use tessellate_sdk::{Client, Connectivity, EditState, Options, RelayId};

use crate::harness::{Downlink, Relays, contents, eventually, new_user, set, soon, team};

fn node_of(relays: &Relays, client: &Client) -> usize {
    let Ok(Connectivity::Online { node: id, .. }) = client.connectivity() else { panic!("not online") };
    relays.cluster.nodes.iter().position(|node| node.id == id).unwrap()
}

#[test]
fn any_three_relays_commit() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    for first in 0..5 {
        let away = [first, (first + 1) % 5];
        relays.kill(away);
        alice.ok(&["group", "rotate", &group]);
        bob.set(&group, &first.to_string(), "set");
        assert_eq!(alice.status(&group), bob.status(&group));
        relays.restart(away);
    }
    assert_eq!(alice.board(&group).as_object().unwrap().len(), 5);
}

#[test]
fn without_a_majority_edits_are_saved_and_changes_wait() {
    let mut relays = Relays::start();
    let [alice, bob, carol] = ["alice", "bob", "carol"].map(|name| relays.user(name));
    let group = alice.group_with(&[&bob]);
    let status = bob.status(&group);

    relays.kill(0..3);
    alice.unconfirmed(&["group", "add", &group, &carol.user]);
    alice.set(&group, "a", "first");
    bob.set(&group, "a", "second");
    eventually(|| alice.unconfirmed(&["board", "show", &group, "--json"]) == r#"{"a":"second"}"#);
    assert_eq!(bob.unconfirmed(&["group", "status", &group, "--json"]), status.to_string());

    // One relay is not enough to call anything saved.
    relays.kill([3]);
    alice.unconfirmed(&["board", "set", &group, "b", "waiting"]);

    relays.restart(0..4);
    alice.assert_members(&group, &[&alice, &bob, &carol]);
    assert_eq!(carol.board(&group), json!({ "a": "second", "b": "waiting" }));
}

#[test]
fn a_newcomer_that_reaches_only_stale_relays_keeps_its_edits_and_a_stranger_does_not() {
    let mut relays = Relays::start();
    let [alice, bob, former, viewer, stranger] =
        ["alice", "bob", "former", "viewer", "stranger"].map(|name| relays.user(name));
    let group = alice.group_with(&[&former]);
    ["unseen", "stale"].iter().for_each(|key| former.set(&group, key, "old"));
    alice.ok(&["group", "remove", &group, &former.user]);
    former.refused(&["board", "show", &group], "not a member");
    relays.kill(0..2);
    alice.ok(&["group", "add", &group, &bob.user, &former.user]);
    alice.ok(&["group", "add", &group, &viewer.user, "--role", "viewer"]);
    relays.kill(2..5);
    relays.restart(0..2);
    bob.unconfirmed(&["board", "set", &group, "new", "first"]);
    bob.unconfirmed(&["board", "set", &group, "new", "second"]);
    bob.unconfirmed(&["board", "unset", &group, "unseen"]);
    former.unconfirmed(&["board", "unset", &group, "stale"]);
    bob.unconfirmed(&["sync"]);
    bob.refused(&["group", "rotate", &group, "--timeout", "3"], "cannot tell yet");
    former.unconfirmed(&["board", "set", &group, "b", "back"]);
    for outsider in [&viewer, &stranger] {
        outsider.unconfirmed(&["board", "set", &group, "c", "forbidden"]);
    }

    relays.restart(2..5);
    assert!(bob.run(&["sync"]).stderr.contains("an earlier `unset` of `unseen` was not made"));
    bob.ok(&["sync"]);
    former.set(&group, "d", "later");
    for outsider in [&viewer, &stranger] {
        let outcome = outsider.run(&["sync"]);
        assert!(outcome.stderr.contains("an earlier edit was refused"), "{outcome:?}");
    }
    stranger.refused(&["board", "set", &group, "c", "forbidden"], "not a member");
    alice.ok(&["group", "add", &group, &stranger.user]);
    alice.set(&group, "d", "last");
    for reader in [&bob, &stranger, &alice] {
        assert_eq!(
            reader.board(&group),
            json!({ "new": "second", "b": "back", "d": "last", "unseen": "old" })
        );
    }
}

#[test]
fn a_change_that_had_to_wait_can_be_retried_and_its_refusal_is_reported() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[]);
    for (verb, members) in [("add", &[&alice, &bob][..]), ("remove", &[&alice])] {
        relays.kill(0..3);
        alice.unconfirmed(&["group", verb, &group, &bob.user]);
        relays.restart(0..3);
        alice.ok(&["group", verb, &group, &bob.user]);
        alice.assert_members(&group, members);
    }

    relays.kill(0..5);
    alice.unconfirmed(&["group", "add", &group, &"5a".repeat(32)]);
    relays.restart(0..5);
    let outcome = alice.run(&["group", "status", &group]);
    assert!(outcome.stderr.contains("an earlier change was refused"), "{outcome:?}");
}

#[test]
fn another_member_commits_a_change_whose_author_has_gone() {
    let mut relays = Relays::start();
    let [alice, bob, carol] = ["alice", "bob", "carol"].map(|name| relays.user(name));
    let group = alice.group_with(&[&bob, &carol]);
    relays.kill(0..3);
    alice.unconfirmed(&["group", "remove", &group, &carol.user]);
    alice.set(&group, "sent", "after the request");
    relays.restart(0..3);
    eventually(|| bob.status(&group)["members"].as_array().unwrap().len() == 2);
    bob.assert_members(&group, &[&alice, &bob]);
}

async fn editors_outlast(nodes_per_relay: usize, fault: impl Fn(&mut Relays, usize)) {
    let mut relays = Relays::start_with(nodes_per_relay, |_| {});
    let [(alice, alices), (_, bobs), (_, carols)] = team([0, 0, 2].map(|relay| relays.options(relay))).await;
    for key in 0..200 {
        set(&alices, format!("alice {key}"), "set");
        set(&carols, format!("carol {key}"), "set");
        if key == 50 {
            let node = node_of(&relays, &alice);
            fault(&mut relays, node);
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    for board in [&alices, &bobs, &carols] {
        soon(board.group().flush()).await.unwrap();
        eventually(|| contents(board).len() == 400);
    }
    soon(alices.group().rotate().unwrap()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn editors_outlast_their_relay_being_killed() {
    editors_outlast(1, |relays, node| relays.kill([node])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn editors_outlast_their_relay_going_silent_with_the_socket_open() {
    editors_outlast(1, |relays, node| relays.signal(node, Signal::STOP)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn editors_outlast_their_relay_shutting_down() {
    editors_outlast(1, |relays, node| relays.signal(node, Signal::TERM)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn editors_outlast_their_gateway_among_several_nodes() {
    editors_outlast(2, |relays, node| relays.kill([node])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn editors_outlast_the_other_node_of_their_relay() {
    editors_outlast(2, |relays, node| relays.kill([node ^ 1])).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_is_called_saved_while_four_relays_are_silent() {
    let relays = Relays::start();
    let [(alice, alices), (_, bobs)] = team([relays.options(0), relays.options(0)]).await;
    (1..5).for_each(|node| relays.signal(node, Signal::STOP));
    let edit = set(&alices, "a", "1");
    eventually(|| matches!(alice.connectivity(), Ok(Connectivity::CutOff { .. })));
    assert_eq!(alices.edit_state(edit), Ok(EditState::Local));

    relays.signal(4, Signal::CONT);
    soon(alices.saved(edit)).await.unwrap();
    eventually(|| contents(&bobs).len() == 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_that_keeps_changing_relay_gets_exactly_the_saved_edits() {
    let relays = Relays::start();
    let mut options = [0, 1, 2, 3, 4, 0].map(|relay| relays.options(relay));
    options[5].config.page_bytes = 300;
    let [writers @ .., (reader, readers)] = team(options).await;
    let mut expected = std::collections::BTreeMap::new();
    for round in 0..300 {
        for (writer, (_, board)) in writers.iter().enumerate() {
            set(board, format!("{writer} {round}"), "set");
            expected.insert(format!("{writer} {round}"), "set".to_owned());
        }
        if round % 10 == 0 {
            reader.prefer_relay(Some(RelayId::ALL[round / 10 % 5])).unwrap();
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    for (_, board) in &writers {
        soon(board.group().flush()).await.unwrap();
    }
    soon(readers.sync()).await.unwrap();
    assert_eq!(contents(&readers), expected);
}

#[test]
fn full_disks_refuse_edits_clearly_and_still_serve_reads() {
    let relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    alice.set(&group, "a", "1");
    assert_eq!(bob.board(&group), json!({ "a": "1" }));
    (0..5).for_each(|node| relays.set_disk_full(node, true));
    eventually(|| {
        let outcome = alice.run(&["board", "set", &group, "b", "2", "--timeout", "3"]);
        assert_eq!(outcome.code, Some(3), "{outcome:?}");
        outcome.stderr.contains("disk is full")
    });
    bob.ok(&["group", "rotate", &group]);
    assert_eq!(bob.board(&group), json!({ "a": "1" }));

    (0..5).for_each(|node| relays.set_disk_full(node, false));
    alice.ok(&["sync"]);
    assert_eq!(bob.board(&group), json!({ "a": "1", "b": "2" }));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_device_without_a_preference_finds_the_nearest_relay_on_each_network() {
    let relays = Relays::start();
    let links = RelayId::ALL.map(|_| Downlink::default());
    let bring_near =
        |near: usize| (0..5).for_each(|at| links[at].set_delay_ms(if at == near { 0 } else { 150 }));
    let dialers = links.each_ref().map(Downlink::dialer);
    let options = Options::from(relays.cluster.federation.clone())
        .dialer(Arc::new(move |node, address| dialers[node.relay.index()](node, address)));
    bring_near(3);
    let client = new_user(options).await;
    let is_at = |seat| matches!(client.connectivity(), Ok(Connectivity::Online { node, .. }) if node.relay.index() == seat);
    eventually(|| is_at(3));
    bring_near(1);
    client.network_changed().unwrap();
    eventually(|| is_at(1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_edit_that_is_sent_again_after_a_move_is_signed_for_where_it_lies() {
    let mut relays = Relays::start();
    let [(alice, board)] = team([relays.options(0)]).await;
    relays.kill(2..5);
    // With two signers it is saved, and stays in the outbox.
    soon(board.saved(set(&board, "a", "1"))).await.unwrap();
    let first = node_of(&relays, &alice);
    let counts = |relays: &Relays| relays.node(1 - first).report().unwrap().core;
    let before = counts(&relays);
    relays.kill([first]);
    eventually(|| counts(&relays).records_repeated > before.records_repeated);
    relays.restart([2]);
    soon(board.saved(set(&board, "b", "2"))).await.unwrap();
}

#[test]
fn an_edit_is_confirmed_while_three_relays_are_full() {
    let relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    (2..5).for_each(|node| relays.set_disk_full(node, true));
    for value in ["1", "2"] {
        alice.ok(&["board", "set", &group, "key", value, "--timeout", "20"]);
    }
}

/// Relay 0 has lost what it saved with relay 1, which is slow to pass that on. So relay 1 might be making it up.
#[test]
fn a_command_names_the_relay_whose_claim_its_board_lacks() {
    let mut relays = Relays::start();
    let (alice, bob) = (relays.user("alice"), relays.user("bob"));
    let group = alice.group_with(&[&bob]);
    let show = ["board", "show", &group, "--json"];
    assert!(!bob.run(&show).stderr.contains("alone says"));
    relays.kill(2..5);
    (0..40).for_each(|key| alice.set(&group, &key.to_string(), &crate::harness::noisy_text(50_000)));
    relays.kill(0..2);
    relays.wipe(0);
    relays.restart([0, 2, 3, 4]);
    relays.wait_until_ready();
    relays.cluster.nodes[1].config.limits.repair_bytes_per_s = 1;
    relays.node(1).save().unwrap();
    relays.restart([1]);
    eventually(|| {
        let shown = bob.run(&[&show[..], &["--relay", "tokyo"]].concat());
        let is_named = shown.stderr.contains("relay frankfurt alone says that it holds more");
        assert!(!is_named || shown.code == Some(3) && shown.stdout.starts_with('{'), "{shown:?}");
        is_named
    });

    relays.kill([1]);
    relays.cluster.nodes[1].config.limits = Default::default();
    relays.node(1).save().unwrap();
    relays.restart([1]);
    // The claim stands until repair has made it good.
    eventually(|| {
        let shown = bob.run(&show);
        assert_eq!(shown.code, Some(if shown.stderr.contains("alone says") { 3 } else { 0 }), "{shown:?}");
        shown.code == Some(0) && (0..40).all(|key| shown.stdout.contains(&format!("\"{key}\":")))
    });
    assert_eq!(bob.board(&group).as_object().unwrap().len(), 40);
    assert!(!bob.run(&show).stderr.contains("alone says"));
}
