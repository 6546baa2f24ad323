//! Backfill and repair: crowds, slow readers, cut downloads and relays that were away.

use std::time::Duration;

use futures_util::future::join_all;
use tessellate_sdk::{Board, Client, Options, Role};

use crate::harness::{Downlink, Relays, contents, eventually, new_user, set, soon, team};

/// Every edit is a record of its own, and stays in the log.
fn plain(relays: &Relays, relay: usize) -> Options {
    let mut options = relays.options(relay);
    (options.config.merge_backlog, options.config.takes_snapshots) = (false, false);
    options
}

async fn fill(board: &Board, keys: usize, value_bytes: usize) {
    let value = "x".repeat(value_bytes);
    soon(board.saved((0..keys).map(|key| set(board, key, &value)).collect::<Vec<_>>().pop().unwrap()))
        .await
        .unwrap();
}

fn served(relays: &Relays) -> u64 {
    relays.cluster.nodes.iter().map(|node| node.report().unwrap().core.backfill_bytes).sum()
}

async fn synced_board(client: &Client, like: &Board) -> Board {
    let board = client.group(like.group().id()).open_board().unwrap();
    soon(board.sync()).await.unwrap();
    board
}

/// How long the edit takes and how much is served depend on the machine, so the simulator checks those.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_crowd_that_waits_for_backfill_gets_it_and_holds_up_no_edit() {
    const READERS: usize = 160;
    // The crowd takes longer to serve than a device waits for an answer.
    let relays = Relays::start_with(2, |node| node.limits.backfill_bytes_per_s = 8_000_000);
    let [(_, big)] = team([plain(&relays, 1)]).await;
    let [(_, alices), (_, bobs)] = team([relays.options(0), relays.options(0)]).await;
    let readers = join_all((0..READERS).map(|_| new_user(plain(&relays, 0)))).await;
    let users: Vec<_> = readers.iter().map(Client::user).collect();
    soon(big.group().add(&users, Role::Viewer).unwrap()).await.unwrap();
    soon(join_all(readers.iter().map(async |reader| reader.group(big.group().id()).joined().await.unwrap())))
        .await;
    fill(&big, 400, 1_000).await;
    let boards = join_all(readers.iter().map(|reader| synced_board(reader, &big))).await;
    assert!(boards.into_iter().all(|board| contents(&board).len() == 400));

    // Serving this takes minutes, so whatever waited behind it would time out.
    fill(&big, 400, 40_000).await;
    let (before, owed) = (served(&relays), (READERS * 400 * 40_000) as u64);
    let _open: Vec<_> =
        readers.iter().map(|reader| reader.group(big.group().id()).open_board().unwrap()).collect();
    eventually(|| served(&relays) > before + 1_600_000);
    soon(alices.saved(set(&alices, "meanwhile", "1"))).await.unwrap();
    soon(bobs.sync()).await.unwrap();
    assert_eq!(contents(&bobs).len(), 1);
    assert!(served(&relays) < before + owed, "the edit waited for the crowd");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reader_that_stalls_holds_up_nobody_and_reads_the_rest_from_the_log() {
    let (relays, link) = (Relays::start(), Downlink::default());
    let options = [plain(&relays, 0), plain(&relays, 0), plain(&relays, 0).dialer(link.dialer())];
    let [(_, writer), (_, quick), (_, slow)] = team(options).await;
    let stall = link.valve.lock().await;
    fill(&writer, 500, 40_000).await;
    soon(quick.sync()).await.unwrap();
    assert_eq!((contents(&quick).len(), contents(&slow).len()), (500, 0));
    drop(stall);
    eventually(|| contents(&slow).len() == 500);
    assert!(served(&relays) > 5_000_000, "the relay queued it all");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_large_board_cut_at_nine_tenths_resumes_while_a_small_one_stays_live() {
    const SIZE: usize = 1250 * 40_000;
    let relays = Relays::start();
    let link = Downlink::cut_at(SIZE / 10 * 9);
    let [(_, large)] = team([plain(&relays, 0)]).await;
    let [(_, alices), (bob, bobs)] = team([relays.options(0), plain(&relays, 1).dialer(link.dialer())]).await;
    fill(&large, 1250, 40_000).await;
    soon(large.group().add(&[bob.user()], Role::Viewer).unwrap()).await.unwrap();

    // At this pace the download takes over a minute on any machine.
    link.set_bytes_per_ms(655);
    let download = bob.group(large.group().id()).open_board().unwrap();
    eventually(|| link.received() > SIZE / 50);
    set(&alices, "hers", "1");
    soon(bobs.saved(set(&bobs, "his", "1"))).await.unwrap();
    eventually(|| contents(&bobs).len() == 2);
    assert!(link.received() < SIZE, "the small board waited for the large one");
    link.set_bytes_per_ms(0);
    soon(download.sync()).await.unwrap();
    assert!(contents(&download) == contents(&large));
    assert!(link.received() < SIZE / 10 * 11, "the download started again");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relay_that_was_away_copies_quiet_groups_and_its_devices_come_home() {
    let mut relays = Relays::start();
    let [(alice, busy)] = team([plain(&relays, 0)]).await;
    relays.kill([0]);
    join_all((0..100).map(async |_| {
        let (group, created) = alice.create_group("Quiet").unwrap();
        soon(created).await.unwrap();
        fill(&group.open_board().unwrap(), 1, 10).await;
    }))
    .await;
    fill(&busy, 3_000, 10).await;
    // For five seconds origins would send their batches again, which leaves less to repair.
    tokio::time::sleep(Duration::from_secs(6)).await;
    relays.restart([0]);
    relays.wait_until(|report| report.core.peers.iter().all(|peer| peer.lag.is_some()));
    // Each quiet group has an edit, a title and an invitation.
    assert!(relays.node(0).report().unwrap().core.records_repaired >= 3_300);
    eventually(|| relays.node(0).report().unwrap().core.sessions == 1);
}
