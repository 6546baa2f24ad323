//! Boards through the SDK: events, presence, large edits, attachments and snapshots.

use std::time::Duration;

use futures_util::TryStreamExt;
use serde_json::json;
use tessellate_sdk::yrs::{Map, WriteTxn};
use tessellate_sdk::{EditState, Error, Event, Role};
use tokio::io::AsyncWriteExt;

use crate::harness::{Downlink, Relays, contents, eventually, new_user, noise, set, soon, team};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_app_follows_remote_edits_presence_and_its_own_edits_states() {
    let relays = Relays::start();
    let [(alice, alices), (bob, bobs)] = team([relays.options(0), relays.options(1)]).await;
    let (mut hers, mut his) = (alice.events(), bob.events());
    assert_eq!(alices.edit(|_| {}), Ok(None));
    assert!(matches!(alices.apply_update(vec![0xff; 9]), Err(Error::BadUpdate(_))));

    let edit = set(&alices, "a", "1");
    while !matches!(soon(hers.recv()).await.unwrap(),
        Event::Edits { edits, state: EditState::Saved, .. } if edits.contains(edit))
    {}
    while !matches!(soon(his.recv()).await.unwrap(), Event::Merged { edits, .. } if edits.contains(edit)) {}
    assert_eq!(contents(&bobs)["a"], "1");
    assert_eq!(bobs.group().user_of(edit.author), Ok(Some(alice.user())));

    alices.set_presence(b"cursor".to_vec()).unwrap();
    while !matches!(soon(his.recv()).await.unwrap(),
        Event::Presence { device, state, .. } if device == alice.device() && state == "cursor")
    {}
}

/// On one thread, so that the client takes no turn between the two calls.
#[tokio::test]
async fn a_client_that_is_offline_for_no_time_at_all_syncs_anew() {
    let relays = Relays::start();
    let [(alice, alices)] = team([relays.options(0)]).await;
    soon(alices.sync()).await.unwrap();
    let mut events = alice.events();
    alice.set_online(false).unwrap();
    alice.set_online(true).unwrap();
    soon(async { while !matches!(events.recv().await.unwrap(), Event::Synced { .. }) {} }).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn closing_or_a_panic_in_an_edit_ends_every_wait() {
    let relays = Relays::start();
    let [(alice, alices), (bob, bobs)] = team([relays.options(0), relays.options(1)]).await;
    assert_eq!(alices.read(|_| alice.groups()), Ok(Err(Error::NestedCall)));
    alice.set_online(false).unwrap();
    let mut events = alice.events();
    let (edit, change) = (set(&alices, "a", "1"), alices.group().rotate().unwrap());
    let (saved, closed) = soon(async { tokio::join!(alices.saved(edit), alice.close()) }).await;
    assert_eq!((saved, closed, change.await), (Err(Error::Closed), Ok(()), Err(Error::Closed)));
    while soon(events.recv()).await.is_ok() {}

    let panicking = std::panic::AssertUnwindSafe(|| bobs.edit(|_| panic!("in the app")));
    assert!(std::panic::catch_unwind(panicking).is_err());
    assert_eq!(soon(bob.sync()).await, Err(Error::Panicked));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_drag_shares_records_and_an_edit_after_a_saved_one_is_not_held() {
    let relays = Relays::start();
    let (line, mut options) = (Downlink::default(), relays.options(0));
    // A span that no wait of this test outlasts shows which edits are held, whatever the machine's speed.
    options.config.gesture_span = Duration::from_secs(3600);
    let [(_, alices), _] = team([options, relays.options(1)]).await;
    for key in ["a", "b", "c"] {
        soon(alices.saved(set(&alices, key, "awaited"))).await.unwrap();
    }

    let options = relays.options(0).dialer(line.dialer());
    let [(carol, carols), (_, daves)] = team([options, relays.options(1)]).await;
    let mut events = carol.events();
    line.set_delay_ms(200);
    let mut last = None;
    for frame in 0..30 {
        last = Some(set(&carols, "place", &frame.to_string()));
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    let (last, mut records) = (last.unwrap(), 1);
    loop {
        match soon(events.recv()).await.unwrap() {
            Event::Sent { edits, .. } if edits.contains(last) => break,
            Event::Sent { .. } => records += 1,
            _ => {}
        }
    }
    assert!(records < 25, "{records} records");
    eventually(|| contents(&daves).get("place").is_some_and(|place| place == "29"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_edit_larger_than_any_frame_arrives() {
    let relays = Relays::start();
    let [(_, alices), (_, bobs)] = team([relays.options(0), relays.options(1)]).await;
    let large = "0123456789".repeat(1_000_000);
    set(&alices, "large", &large);
    soon(alices.saved(set(&alices, "small", "after it"))).await.unwrap();
    soon(bobs.sync()).await.unwrap();
    assert!(contents(&bobs) == [("large".into(), large), ("small".into(), "after it".into())].into());
}

#[test]
fn attachments_are_added_fetched_and_removed() {
    let mut relays = Relays::start();
    let [alice, bob, mallory] = ["alice", "bob", "mallory"].map(|name| relays.user(name));
    let group = alice.group_with(&[]);
    let (file, fetched) = (relays.path("photo.png"), relays.path("fetched"));
    let ids = [0, 300_000].map(|length| {
        std::fs::write(&file, noise(length)).unwrap();
        (alice.ok(&["attachment", "add", &group, file.to_str().unwrap()]), length)
    });
    alice.ok(&["group", "add", &group, &bob.user]);
    relays.kill(0..5);
    relays.restart(0..5);

    for (id, length) in &ids {
        bob.ok(&["attachment", "get", &group, id, "--output", fetched.to_str().unwrap()]);
        assert!(std::fs::read(&fetched).unwrap() == noise(*length));
        mallory.refused(&["attachment", "get", &group, id], "not a member");
    }
    bob.ok(&["attachment", "remove", &group, &ids[0].0]);
    assert_eq!(
        alice.json(&["attachment", "list", &group]),
        json!([{ "attachment": ids[1].0, "name": "photo.png" }])
    );
    alice.refused(&["attachment", "get", &group, &ids[0].0], "removed");
    // Its author may have yet to upload it.
    bob.unconfirmed(&["attachment", "get", &group, &"5a".repeat(16)]);
}

#[test]
fn sync_ends_only_once_an_attachment_that_was_added_offline_is_saved() {
    const SIZE: usize = 5_000_000;
    let mut relays = Relays::start();
    let [alice, bob] = ["alice", "bob"].map(|name| relays.user(name));
    let group = alice.group_with(&[&bob]);
    let (file, fetched) = (relays.path("photo.png"), relays.path("fetched"));
    std::fs::write(&file, noise(SIZE)).unwrap();
    relays.kill(0..5);
    let id = alice.unconfirmed(&["attachment", "add", &group, file.to_str().unwrap()]);
    relays.restart(0..5);

    alice.ok(&["sync"]);
    bob.ok(&["attachment", "get", &group, &id, "--output", fetched.to_str().unwrap()]);
    assert!(std::fs::read(&fetched).unwrap() == noise(SIZE));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_download_cut_at_nine_tenths_resumes_while_edits_flow() {
    const SIZE: usize = 50_000_000;
    let relays = Relays::start();
    let link = Downlink::cut_at(SIZE / 10 * 9);
    let metered = relays.options(1).dialer(link.dialer());
    let [(_, alices), (_, bobs)] = team([relays.options(0), metered]).await;
    let (blob, uploaded) = alices.add_attachment(&noise(SIZE)).unwrap();
    soon(uploaded).await.unwrap();

    // At this pace the download takes over a minute on any machine.
    link.set_bytes_per_ms(655);
    let edit_overtakes_download = async {
        while link.received() < SIZE / 50 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        bobs.saved(set(&bobs, "meanwhile", "1")).await.unwrap();
        assert!(link.received() < SIZE);
        link.set_bytes_per_ms(0);
    };
    let (content, ()) = soon(async { tokio::join!(bobs.attachment(blob), edit_overtakes_download) }).await;
    assert!(content.unwrap() == noise(SIZE));
    assert!(link.received() < SIZE / 10 * 12, "the download started again");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn attachments_stream_in_and_out_and_an_add_that_is_dropped_leaves_nothing() {
    let relays = Relays::start();
    let [(alice, alices), (_, bobs)] = team([relays.options(0), relays.options(1)]).await;
    let content = noise(3_000_000);
    let (blob, uploaded) = soon(alices.add_attachment_from(&content[..])).await.unwrap();
    soon(uploaded).await.unwrap();
    assert_eq!(alices.saved_share(blob), Ok(Some(1.0)));
    let pieces = bobs.attachment_stream(blob, 1_000_000..=2_500_000).map_ok(|piece| piece.bytes);
    assert!(soon(pieces.try_concat()).await.unwrap() == content[1_000_000..=2_500_000]);
    let end = soon(bobs.attachment_stream(blob, u64::MAX..).try_next()).await.unwrap().unwrap();
    assert_eq!((end.bytes.len(), end.size), (0, 3_000_000));

    let (mut writer, reader) = tokio::io::duplex(1 << 16);
    tokio::select! {
        _ = alices.add_attachment_from(reader) => panic!("it ended before its source did"),
        written = writer.write_all(&content) => written.unwrap(),
    }
    eventually(|| !alice.has_unsaved_work().unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_edit_overtakes_an_upload_on_the_same_connection() {
    let relays = Relays::start_with(1, |node| node.limits.device_bytes_per_s = 4_000_000);
    let [(_, alices), (_, bobs)] = team([relays.options(0), relays.options(1)]).await;
    let (_, uploaded) = alices.add_attachment(&noise(50_000_000)).unwrap();
    let taken = relays.node(0).report().unwrap().core.records_taken;
    eventually(|| relays.node(0).report().unwrap().core.records_taken > taken + 20);

    soon(alices.saved(set(&alices, "meanwhile", "1"))).await.unwrap();
    eventually(|| contents(&bobs).len() == 1);
    assert_eq!(alices.status().unwrap().unsaved_attachments, 1);
    soon(uploaded).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_newcomer_reads_a_long_history_with_every_author_gone() {
    let relays = Relays::start_with(1, |node| {
        node.limits.snapshot_after_records = 100;
        (node.limits.trim_grace_s, node.limits.keep_trimmed_s) = (1, 0);
    });
    let options = [0, 1].map(|relay| {
        let mut options = relays.options(relay);
        options.config.merge_backlog = false;
        options
    });
    let [(alice, alices), (bob, bobs)] = team(options).await;
    for round in 0..40 {
        for board in [&alices, &bobs] {
            (0..25).for_each(|key| _ = set(board, key, &round.to_string()));
            soon(board.saved(set(board, format!("round {round}"), "done"))).await.unwrap();
        }
    }
    let newcomer = new_user(relays.options(4)).await;
    soon(alices.group().add(&[newcomer.user()], Role::Viewer).unwrap()).await.unwrap();
    eventually(|| contents(&alices) == contents(&bobs));
    let expected = contents(&alices);
    tokio::try_join!(alice.close(), bob.close()).unwrap();

    let board = newcomer.group(alices.group().id()).open_board().unwrap();
    soon(board.sync()).await.unwrap();
    assert_eq!(contents(&board), expected);
    assert_eq!(expected.len(), 65);
}

#[test]
fn a_board_over_its_quota_gets_a_clear_answer_and_others_go_on() {
    let relays = Relays::start_with(1, |node| node.limits.group_stored_bytes = 100_000);
    let alice = relays.user("alice");
    let (greedy, modest) = (alice.group_with(&[]), alice.group_with(&[]));
    let value = "x".repeat(30_000);
    eventually(|| {
        alice.run(&["board", "set", &greedy, "a", &value, "--timeout", "3"]).stderr.contains("over the limit")
    });
    alice.set(&modest, "a", "1");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_others_could_never_see_is_an_error_and_leaves_the_board_as_it_was() {
    use tessellate_sdk::yrs::{Any, Doc, Map, Text, Transact, WriteTxn};
    let relays = Relays::start();
    let [(alice, alices), (_bob, bobs)] = team([relays.options(0), relays.options(1)]).await;
    set(&alices, "before", "1");
    alice.set_online(false).unwrap();
    let own = Doc::new();
    let too_deep = (0..600).fold(Any::Null, |inner, _| Any::from(vec![inner]));
    for value in [too_deep, Any::from("builds on that")] {
        let mut edit = own.transact_mut();
        edit.get_or_insert_map("board").insert(&mut edit, "own", value);
        assert!(matches!(alices.apply_update(edit.encode_update_v1()), Err(Error::BadUpdate(_))));
    }
    let inside = alices.edit(|edit| {
        let inner = edit.get_or_insert_map("board").insert(edit, "inner", Doc::new());
        inner.get_or_insert_text("text").push(&mut inner.transact_mut(), "inside");
    });
    assert!(matches!(inside, Err(Error::BadUpdate(_))));
    assert!(contents(&alices).into_keys().eq(["before"]));

    alice.set_online(true).unwrap();
    soon(alices.saved(set(&alices, "later", "1"))).await.unwrap();
    soon(bobs.sync()).await.unwrap();
    assert!(contents(&bobs).into_keys().eq(["before", "later"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_board_that_is_built_on_another_thread_is_whole_whenever_it_is_read_or_edited() {
    const KEYS: usize = 20_000;
    let relays = Relays::start();
    let [(_, alices), (bob, bobs)] = team([relays.options(0), relays.options(1)]).await;
    let mut events = bob.events();
    let large = alices.edit(|edit| {
        let map = edit.get_or_insert_map("board");
        (0..KEYS).for_each(|key| _ = map.insert(edit, key.to_string(), "old"));
    });
    assert!(large.unwrap().is_some());
    while !matches!(soon(events.recv()).await.unwrap(), Event::Merged { .. }) {}
    // On a document that lacked the old value, this would win only by the luck of its client id.
    let edits: Vec<_> = (0..8).map(|key| set(&bobs, KEYS - 1 - key, "new")).collect();
    assert_eq!(contents(&bobs).len(), KEYS);
    soon(bobs.saved(edits[7])).await.unwrap();
    soon(alices.sync()).await.unwrap();
    assert_eq!(contents(&alices).values().filter(|value| *value == "new").count(), 8);
}
