//! What one device, board or user may take, and what the others feel of it.

use std::io::ErrorKind;
use std::sync::Arc;

use tessellate_sdk::{Client, Connectivity, Event, Role};
use tessellate_wire::device::{Interest, Request, ToRelay};
use tessellate_wire::listing::Breadth;
use tessellate_wire::record::Kind;
use tessellate_wire::{Refusal, Topic, UserId, encode};
use tokio::sync::broadcast::Receiver;

use crate::harness::{
    Downlink, Outcome, RawDevice, Relays, contents, eventually, new_user, noise, set, soon, team, tessellate,
};

async fn next_refusal(events: &mut Receiver<Event>) -> Refusal {
    soon(async {
        loop {
            if let Ok(Event::Throttled { refusal, .. }) = events.recv().await {
                return refusal;
            }
        }
    })
    .await
}

/// The flooders have minutes of edits to send, so whatever waited behind them would time out.
async fn flood_beside_a_quiet_board(relays: Relays) {
    let flooding = || {
        let mut options = relays.options(0);
        options.config.merge_backlog = false;
        options
    };
    let flooders = team([flooding(), flooding()]).await;
    // She cannot flee, so her edits pass the flood. A busy machine alone would make her move, by design.
    let dial = Downlink::default().dialer();
    let pinned = relays.options(0).dialer(Arc::new(move |node, address| match node.relay.index() {
        0 => dial(node, address),
        _ => Box::pin(std::future::ready(Err(ErrorKind::ConnectionRefused.into()))),
    }));
    let [(alice, alices), (_, bobs)] = team([pinned, relays.options(0)]).await;
    let (mut theirs, mut hers) = (flooders[0].0.events(), alice.events());
    for (_, board) in &flooders {
        (0..30_000).for_each(|edit| _ = set(board, edit % 100, "flood"));
    }
    assert!(matches!(next_refusal(&mut theirs).await, Refusal::TooFast { .. }));

    for edit in 0..100 {
        soon(alices.saved(set(&alices, edit, "quiet"))).await.unwrap();
        while let Ok(event) = hers.try_recv() {
            assert!(!matches!(event, Event::Throttled { .. } | Event::Connectivity(_)), "{event:?}");
        }
    }
    eventually(|| contents(&bobs).len() == 100);
    assert!(flooders.iter().all(|(_, board)| board.status().unwrap().unsaved > 0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_flooding_board_is_held_back_and_its_neighbour_is_not() {
    flood_beside_a_quiet_board(Relays::start_with(1, |node| node.limits.group_records_per_s = 200)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_flooding_device_is_held_back_and_its_neighbour_is_not() {
    flood_beside_a_quiet_board(Relays::start_with(1, |node| node.limits.device_bytes_per_s = 40_000)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_group_makes_room_by_removing_an_attachment() {
    let relays = Relays::start_with(1, |node| {
        (node.limits.group_stored_bytes, node.limits.trim_grace_s) = (8_000_000, 0);
    });
    let [(alice, alices), _bob] = team([relays.options(0), relays.options(1)]).await;
    let (old, uploaded) = alices.add_attachment(&noise(7_000_000)).unwrap();
    soon(uploaded).await.unwrap();
    let mut events = alice.events();
    let (_, uploaded) = alices.add_attachment(&noise(5_000_000)).unwrap();
    assert!(matches!(next_refusal(&mut events).await, Refusal::Quota(_)));

    soon(alices.saved(alices.remove_attachment(old).unwrap())).await.unwrap();
    soon(uploaded).await.unwrap();
}

#[test]
fn two_writers_that_only_run_sync_free_a_full_groups_space() {
    let relays = Relays::start_with(1, |node| {
        (node.limits.group_stored_bytes, node.limits.trim_grace_s) = (200_000, 0);
    });
    let [alice, bob] = ["alice", "bob"].map(|name| relays.user(name));
    let group = alice.group_with(&[&bob]);
    bob.board(&group);
    let set = || alice.run(&["board", "set", &group, "key", &"x".repeat(40_000), "--timeout", "2"]);
    eventually(|| set().stderr.contains("storage"));
    eventually(|| {
        [&alice, &bob].map(|writer| writer.run(&["sync", "--timeout", "3"]).code) == [Some(0); 2]
            && relays.node(0).report().unwrap().core.records_trimmed > 0
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_user_over_its_allowance_is_told_so_and_the_others_in_its_group_go_on() {
    let mut relays = Relays::start_with(1, |node| node.limits.user_bytes_per_month = 1_000_000);
    let [(alice, alices), (_, bobs)] = team([relays.options(0), relays.options(0)]).await;
    let mut events = alice.events();
    alices.add_attachment(&noise(20_000_000)).unwrap();
    assert!(matches!(next_refusal(&mut events).await, Refusal::Quota(what) if what.contains("one user")));
    soon(bobs.saved(set(&bobs, "a", "1"))).await.unwrap();
    soon(alices.group().rotate().unwrap()).await.unwrap();

    relays.kill(0..5);
    let mut events = alice.events();
    relays.restart([0]);
    // The debt has outlasted the restart. Alone, the relay cannot tell by the date whether it still stands.
    soon(async { while next_refusal(&mut events).await != (Refusal::Later { retry_ms: 1000 }) {} }).await;
    relays.restart(1..3);
    soon(async { while !matches!(next_refusal(&mut events).await, Refusal::Quota(_)) {} }).await;
    assert_eq!(alices.status().unwrap().unsaved_attachments, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_user_creates_only_so_many_groups() {
    let relays = Relays::start_with(1, |node| node.limits.user_groups_per_month = 3);
    let (alice, bob) = (new_user(relays.options(0)).await, new_user(relays.options(0)).await);
    let create = |user: &Client| user.create_group("One more").unwrap().1;
    for _ in 0..3 {
        soon(create(&alice)).await.unwrap();
    }
    let mut events = alice.events();
    drop(create(&alice));
    assert!(matches!(next_refusal(&mut events).await, Refusal::Quota(what) if what.contains("groups")));
    soon(create(&bob)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_device_gets_only_so_many_connections_and_subscriptions() {
    let relays = Relays::start_with(1, |node| {
        (node.limits.sessions_per_device, node.limits.subscriptions_per_session) = (2, 8);
    });
    let (first, _second) = (RawDevice::admitted(&relays).await, RawDevice::admitted(&relays).await);
    let third = RawDevice::connect(&relays).await;
    let greeting = third.greeting();
    assert_eq!(third.refusal_of(greeting).await, Some(Refusal::Quota("connections of one device".into())));

    let subscribe = |nth| Request::Subscribe {
        topic: Topic::Keys(UserId([nth; 32])),
        interest: Interest::Hint,
        opening: None,
    };
    let frame = (0..9).flat_map(|nth| encode(&ToRelay::Request(subscribe(nth)))).collect();
    assert_eq!(first.refusal_of(frame).await, Some(Refusal::Quota("subscriptions of one connection".into())));

    let [(_, board)] = team([relays.options(0)]).await;
    soon(board.saved(set(&board, "a", "1"))).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_device_that_asks_too_often_is_told_when_to_try_again() {
    let relays = Relays::start_with(1, |node| node.limits.device_requests_per_s = 1);
    let device = RawDevice::admitted(&relays).await;
    let lookup = encode(&ToRelay::Request(Request::Lookup {
        user: device.hello.credential.user,
        nonce: 0,
        breadth: Breadth::Nearest,
    }));
    let refusal = device.refusal_of(lookup.repeat(20)).await;
    assert!(matches!(refusal, Some(Refusal::TooFast { retry_ms: 1..=2_000 })), "{refusal:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_user_who_floods_an_inbox_does_not_close_it_to_others() {
    let relays = Relays::start_with(1, |node| node.limits.invitations_per_month = 10);
    let (bob, mallory) = (new_user(relays.options(0)).await, RawDevice::admitted(&relays).await);
    let inbox = Topic::Inbox(bob.user());
    let invite = |nth: u32| ToRelay::Request(mallory.submit(inbox, Kind::Mail, &nth.to_le_bytes()));
    let frame = (0..1_100).flat_map(|nth| encode(&invite(nth))).collect();
    let refusal = mallory.refusal_of(frame).await;
    assert!(matches!(&refusal, Some(Refusal::Quota(what)) if what.contains("invitations")), "{refusal:?}");

    let [(_alice, board)] = team([relays.options(0)]).await;
    soon(board.group().add(&[bob.user()], Role::Viewer).unwrap()).await.unwrap();
    let is_listed = || bob.groups().unwrap().iter().any(|info| info.group == board.group().id());
    eventually(is_listed);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_with_no_room_for_a_connection_sends_the_device_to_another_relay() {
    let relays = Relays::start_with(1, |node| node.limits.sessions = 1);
    let _seated = RawDevice::admitted(&relays).await;
    let [(alice, board)] = team([relays.options(0)]).await;
    soon(board.saved(set(&board, "a", "1"))).await.unwrap();
    let connectivity = alice.connectivity().unwrap();
    assert!(
        matches!(connectivity, Connectivity::Online { node, .. } if node != relays.node(0).id),
        "{connectivity:?}"
    );
}

#[test]
fn a_node_does_not_start_with_a_rate_that_lets_nothing_through() {
    let mut relays = Relays::start();
    relays.kill([0]);
    let (mut config, path) = (relays.node(0).config.clone(), relays.node(0).config_path());
    config.limits.device_bytes_per_s = 0;
    config.save(&path).unwrap();
    Outcome::of(tessellate().args(["node", "--config"]).arg(path)).expect_failure("device_bytes_per_s");
}
