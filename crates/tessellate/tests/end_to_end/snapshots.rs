//! Snapshots and trimming, with late readers, closed boards and crashes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tessellate_sdk::{Board, Client, Event, Options, Role};

use crate::harness::{Downlink, Relays, contents, eventually, new_user, set, soon, team};

fn eager_relays() -> Relays {
    Relays::start_with(1, |node| (node.limits.snapshot_after_records, node.limits.trim_grace_s) = (50, 0))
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
async fn read_alone(relays: &Relays, authors: [(Client, Board); 2]) -> BTreeMap<String, String> {
    let (newcomer, group) = (new_user(relays.options(4)).await, authors[0].1.group().id());
    soon(authors[0].1.group().add(&[newcomer.user()], Role::Viewer).unwrap()).await.unwrap();
    for (author, _) in authors {
        author.close().await.unwrap();
    }
    let board = newcomer.group(group).open_board().unwrap();
    soon(board.sync()).await.unwrap();
    contents(&board)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn edits_that_are_saved_and_have_not_reached_the_snapshots_taker_outlive_trimming() {
    let relays = eager_relays();
    let late = Downlink { delay: Duration::from_millis(100), ..Downlink::default() };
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
