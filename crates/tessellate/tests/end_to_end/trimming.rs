//! Relays that drop a group's old epochs.

use std::sync::{Arc, Mutex};

use tessellate_device::membership;
use tessellate_sdk::{Client, Enrolment, Event, Role, SqliteStorage, generate_recovery_key};

use crate::harness::{Relays, contents, eventually, new_user, set, soon};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_trim_a_wiped_relay_serves_a_device_that_was_away_and_turns_away_a_removed_one() {
    let mut relays =
        Relays::start_with(1, |node| (node.limits.keep_epochs_s, node.limits.cut_after_intents) = (0, 4));
    let mut options = relays.options(0);
    options.config.membership.checkpoint_every = 4;
    let alice = new_user(options).await;
    let paths = ["bob", "carol"].map(|name| relays.path(name));
    let [bob, carol] = paths.each_ref().map(|path| {
        let enrolment = Enrolment::NewUser(generate_recovery_key());
        Client::create(SqliteStorage::open(path).unwrap(), relays.options(1), enrolment).unwrap()
    });
    let (group, created) = alice.create_group("Team").unwrap();
    soon(created).await.unwrap();
    for client in [&bob, &carol] {
        soon(client.sync()).await.unwrap();
        soon(group.add(&[client.user()], Role::Editor).unwrap()).await.unwrap();
        soon(client.group(group.id()).joined()).await.unwrap();
    }
    soon(bob.group(group.id()).rotate().unwrap()).await.unwrap();
    let removed = carol.user();
    for client in [bob, carol] {
        client.close().await.unwrap();
    }

    let board = group.open_board().unwrap();
    let removed_in = soon(group.remove(removed).unwrap()).await.unwrap().epoch;
    for key in 0..24 {
        soon(board.saved(set(&board, key, "yes"))).await.unwrap();
        soon(group.rotate().unwrap()).await.unwrap();
    }
    alice.close().await.unwrap();
    relays.wait_until(|report| report.core.epochs_dropped > removed_in);
    relays.kill([4]);
    relays.wipe(4);
    relays.restart([4]);
    relays.wait_until_repaired();
    relays.kill([0, 1]);

    // Also returns the epochs that the device enters from now on.
    let reopen = |path| {
        let entered = Arc::new(Mutex::new(Vec::new()));
        let log = entered.clone();
        let options = relays.options(4).on_event(move |event| {
            if let Event::Membership(membership::Event::Epoch { epoch, .. }) = event {
                log.lock().unwrap().push(*epoch);
            }
        });
        (Client::open(SqliteStorage::open(path).unwrap(), options).unwrap(), entered)
    };
    let (bob, entered) = reopen(&paths[0]);
    let board = bob.group(group.id()).open_board().unwrap();
    eventually(|| contents(&board).len() == 24);
    // Listeners are called after the board has changed.
    eventually(|| !entered.lock().unwrap().is_empty());
    assert!(entered.lock().unwrap()[0] > removed_in + 1, "it skipped nothing");
    soon(board.saved(set(&board, "back", "yes"))).await.unwrap();
    // This needs the vote of the relay that was wiped.
    soon(board.group().rotate().unwrap()).await.unwrap();

    let (carol, entered) = reopen(&paths[1]);
    let outside = carol.group(group.id());
    eventually(|| outside.info().unwrap().unwrap().status == membership::Status::Removed);
    assert!(outside.info().unwrap().unwrap().epoch < removed_in);
    assert!(entered.lock().unwrap().is_empty(), "it was handed an epoch");
}
