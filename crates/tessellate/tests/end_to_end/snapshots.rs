//! Snapshots and trimming, with late readers, closed boards and crashes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tessellate_device::{Document, YrsDocument};
use tessellate_sdk::yrs::{Map, WriteTxn};
use tessellate_sdk::{Board, Client, Event, GroupId, Options, Role};
use tessellate_wire::Topic;
use tessellate_wire::device::{Request, ToDevice};
use tessellate_wire::record::{Header, Kind};

use crate::harness::{Downlink, Puppet, Relays, contents, eventually, new_user, set, soon, team};

fn eager_relays() -> Relays {
    Relays::start_with(1, |node| {
        (node.limits.snapshot_after_records, node.limits.trim_grace_s, node.limits.keep_trimmed_s) =
            (50, 0, 0)
    })
}

fn writer(relays: &Relays, relay: usize) -> Options {
    let mut options = relays.options(relay);
    options.config.merge_backlog = false;
    options
}

/// The fewest records that a relay has trimmed since it started.
fn trimmed(relays: &Relays) -> u64 {
    let counts =
        relays.cluster.nodes.iter().map(|node| node.report().map_or(0, |it| it.core.records_trimmed));
    counts.min().unwrap()
}

/// Returns the keys, once they are saved.
async fn write(board: &Board, name: &str, count: usize) -> Vec<String> {
    let keys: Vec<String> = (0..count).map(|key| format!("{name} {key}")).collect();
    soon(board.saved(keys.iter().map(|key| set(board, key, "1")).collect::<Vec<_>>().pop().unwrap()))
        .await
        .unwrap();
    keys
}

/// What a new member reads once every author has gone.
async fn read_alone<const N: usize>(
    relays: &Relays,
    authors: [(Client, Board); N],
) -> BTreeMap<String, String> {
    let (newcomer, group) = (new_user(relays.options(4)).await, authors[0].1.group().id());
    soon(authors[0].1.group().add(&[newcomer.user()], Role::Viewer).unwrap()).await.unwrap();
    for (author, _) in authors {
        author.close().await.unwrap();
    }
    let board = newcomer.group(group).open_board().unwrap();
    soon(board.sync()).await.unwrap();
    contents(&board)
}

/// An admin that takes no part in snapshots, and two editors that do, at relays of their own.
async fn with_two_editors(relays: &Relays) -> ([(Client, Board); 1], [Puppet; 2]) {
    let mut options = writer(relays, 2);
    options.config.takes_snapshots = false;
    let (admin, editors) = (team([options]).await, [0, 1].map(|relay| Puppet::new_user(relays, relay)));
    let group = admin[0].1.group();
    soon(group.add(&editors.each_ref().map(Puppet::user), Role::Editor).unwrap()).await.unwrap();
    for (id, editor) in (1..).zip(&editors) {
        editor.lock().core.open_board(group.id().first_board(), YrsDocument::new(id)).unwrap();
        await_sync(editor, group.id());
    }
    (admin, editors)
}

fn await_sync(editor: &Puppet, group: GroupId) {
    editor.lock().core.sync_board(group.first_board());
    eventually(|| editor.lock().core.board_status(group.first_board()).is_synced);
}

/// Counts the snapshots that the editor proposes, and those that it confirms.
fn count_notices(editor: &Puppet) -> Arc<[AtomicUsize; 2]> {
    let counts = Arc::<[AtomicUsize; 2]>::default();
    let counter = counts.clone();
    editor.lock().outgoing = Box::new(move |request| {
        if let Request::Notice { record, .. } = request {
            let notices = Header::of(record).into_iter().filter(|it| it.kind == Kind::Snapshot);
            notices.for_each(|notice| _ = counter[notice.sequence as usize].fetch_add(1, Relaxed));
        }
        true
    });
    counts
}

fn has_heard(editor: &Puppet, is_wanted: impl Fn(&ToDevice) -> bool) -> bool {
    editor.lock().heard.iter().any(is_wanted)
}

fn asks_for_snapshot(message: &ToDevice) -> bool {
    matches!(message, ToDevice::SnapshotWanted { confirm: None, .. })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wrong_snapshot_is_not_confirmed_and_a_later_one_is() {
    let relays = eager_relays();
    let (admin, [faulty, checker]) = with_two_editors(&relays).await;
    let (board, group) = (&admin[0].1, admin[0].1.group().id());
    write(board, "early", 20).await;
    await_sync(&faulty, group);
    // Its copy of the board loses its contents, and only it takes snapshots.
    let ((), clearing) = faulty
        .lock()
        .core
        .document(group.first_board())
        .unwrap()
        .edit(|edit| edit.get_or_insert_map("board").clear(edit));
    faulty.lock().core.spoil_board(group.first_board(), clearing.unwrap());
    checker.lock().incoming = Box::new(|message| !asks_for_snapshot(message));
    let notices = count_notices(&checker);

    write(board, "middle", 60).await;
    eventually(|| {
        has_heard(&checker, |message| matches!(message, ToDevice::Page { topic: Topic::Blob(..), .. }))
    });
    // A right snapshot needs one more round of witnesses.
    (0..3).for_each(|_| await_sync(&checker, group));
    assert_eq!((notices[1].load(Relaxed), trimmed(&relays)), (0, 0));

    faulty.restart_after(Duration::ZERO);
    faulty.lock().core.open_board(group.first_board(), YrsDocument::new(3)).unwrap();
    await_sync(&faulty, group);
    write(board, "late", 300).await;
    eventually(|| trimmed(&relays) > 0);
    [faulty, checker].iter().for_each(|editor| editor.lock().is_offline = true);
    assert_eq!(read_alone(&relays, admin).await.len(), 380);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_viewer_gets_back_what_a_wrong_snapshot_has_lost_with_one_command() {
    let mut relays = Relays::start_with(1, |node| {
        (node.limits.snapshot_after_records, node.limits.trim_grace_s) = (10, 0)
    });
    let ([alice, viewer], faulty) =
        (["alice", "viewer"].map(|name| relays.user(name)), Puppet::new_user(&relays, 0));
    let group = alice.group_with(&[]);
    let board = group.parse::<GroupId>().unwrap().first_board();
    alice.ok(&["group", "add", &group, &viewer.user, "--role", "viewer"]);
    alice.set(&group, "early", "1");
    alice.ok(&["group", "add", &group, &faulty.user().to_string(), "--role", "admin"]);
    faulty.lock().core.open_board(board, YrsDocument::new(1)).unwrap();
    await_sync(&faulty, board.group);
    alice.ok(&["group", "role", &group, &alice.user, "viewer"]);

    let mut copy = YrsDocument::new(2);
    copy.apply(&faulty.lock().core.board_state(board).unwrap().encode()).unwrap();
    let ((), clearing) = copy.edit(|edit| edit.get_or_insert_map("board").clear(edit));
    faulty.lock().core.spoil_snapshots(board, clearing.unwrap());
    for key in 0..40 {
        let (_, update) =
            copy.edit(|edit| edit.get_or_insert_map("board").insert(edit, key.to_string(), "1"));
        faulty.lock().core.apply_edit(board, update.unwrap()).unwrap();
        await_sync(&faulty, board.group);
    }
    relays.wait_until(|report| report.core.records_trimmed >= 10);
    let has_edit = || viewer.board(&group).get("early").is_some();
    assert!(!has_edit(), "the snapshot is right");
    viewer.ok(&["board", "recover", &group]);
    assert!(has_edit(), "a saved edit is gone");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_snapshots_that_race_lose_nothing() {
    let relays = eager_relays();
    let (admin, editors) = with_two_editors(&relays).await;
    // No relay learns of either snapshot until both are taken.
    for editor in &editors {
        editor.lock().outgoing = Box::new(|request| !matches!(request, Request::Submit { .. }));
    }
    let mut saved = Vec::new();
    while !editors.iter().all(|editor| has_heard(editor, asks_for_snapshot)) {
        saved.extend(write(&admin[0].1, &saved.len().to_string(), 5).await);
        assert!(saved.len() < 1000, "one was never asked");
    }
    editors.iter().for_each(|editor| await_sync(editor, admin[0].1.group().id()));
    let notices = editors.each_ref().map(count_notices);
    eventually(|| notices.iter().all(|notices| notices[0].load(Relaxed) > 0) && trimmed(&relays) > 0);

    editors.iter().for_each(|editor| editor.lock().is_offline = true);
    saved.sort();
    assert!(read_alone(&relays, admin).await.into_keys().eq(saved));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn relays_give_back_the_space_of_what_was_overwritten() {
    const EDIT_BYTES: usize = 10_000;
    let relays = eager_relays();
    let authors = team([writer(&relays, 0), writer(&relays, 1)]).await;
    let (board, value) = (&authors[0].1, "x".repeat(EDIT_BYTES));
    // With no second writer to confirm a snapshot, the whole history reaches the tables.
    authors[1].0.set_online(false).unwrap();
    let edits: Vec<_> = (0..2_000).map(|_| set(board, "shape", &value)).collect();
    soon(board.saved(edits[1_999])).await.unwrap();
    let tables = || relays.cluster.nodes.iter().map(|node| node.report().unwrap().stored_bytes as usize);
    eventually(|| tables().all(|bytes| bytes > 2_000 * EDIT_BYTES));

    authors[1].0.set_online(true).unwrap();
    soon(authors[1].1.sync()).await.unwrap();
    write(board, "small", 3_000).await;
    eventually(|| tables().all(|bytes| bytes < 200 * EDIT_BYTES));
    assert_eq!(read_alone(&relays, authors).await.len(), 3_001);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn edits_that_are_saved_and_have_not_reached_the_snapshots_taker_outlive_trimming() {
    let relays = eager_relays();
    let late = Downlink::default();
    late.set_delay_ms(100);
    // Whoever is asked, the other's newest edits are saved and still on their way to it.
    let authors = team([0, 1].map(|relay| writer(&relays, relay).dialer(late.dialer()))).await;
    let mut saved = Vec::new();
    soon(async {
        while trimmed(&relays) < 200 {
            for (_, board) in &authors {
                saved.push((board, set(board, saved.len(), "1")));
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        for (board, edit) in &saved {
            board.saved(*edit).await.unwrap();
        }
    })
    .await;
    let count = saved.len();
    assert_eq!(read_alone(&relays, authors).await.len(), count);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn relays_that_die_at_any_moment_of_a_snapshot_lose_nothing() {
    let mut relays = eager_relays();
    let authors = team([writer(&relays, 0), writer(&relays, 1)]).await;
    let mut saved = Vec::new();
    // From the request, through upload, notice and confirmation, to the trim.
    for (round, ms) in [0, 10, 25, 50, 100, 300, 600, 1200, 2500].into_iter().enumerate() {
        saved.extend(write(&authors[round % 2].1, &round.to_string(), 100).await);
        tokio::time::sleep(Duration::from_millis(ms)).await;
        relays.kill(0..5);
        relays.restart(0..5);
        relays.wait_until_ready();
    }
    saved.extend(write(&authors[0].1, "last", 1000).await);
    eventually(|| trimmed(&relays) > 0);
    saved.sort();
    assert!(read_alone(&relays, authors).await.into_keys().eq(saved));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_writer_with_the_board_closed_confirms_snapshots_unseen_by_its_app() {
    let relays = eager_relays();
    let merges = Arc::new(AtomicUsize::new(0));
    let counter = merges.clone();
    let observed = writer(&relays, 1).on_event(move |event| {
        counter
            .fetch_add(matches!(event, Event::Merged { .. } | Event::SnapshotMerged { .. }).into(), Relaxed);
    });
    let [(alice, alices), (bob, bobs)] = team([writer(&relays, 0), observed]).await;
    drop(bobs);
    bob.set_online(false).unwrap();
    write(&alices, "early", 500).await;
    assert_eq!(trimmed(&relays), 0);

    bob.set_online(true).unwrap();
    eventually(|| trimmed(&relays) > 0);
    assert_eq!(merges.load(Relaxed), 0);
    let bobs = bob.group(alices.group().id()).open_board().unwrap();
    write(&bobs, "late", 1).await;
    assert_eq!(read_alone(&relays, [(alice, alices), (bob, bobs)]).await.len(), 501);
}
