//! Admission tokens that expire, and the SDK's callback that replaces them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use tessellate_sdk::{EditState, Event, Options};

use crate::harness::*;

#[derive(Default)]
struct Server {
    is_down: AtomicBool,
    calls: AtomicUsize,
    dismissals: AtomicUsize,
}

/// The callback signs a token for `lifetimes[call]` seconds, and for the last of them from then on.
fn options(relays: &Relays, lifetimes: &'static [u32]) -> (Options, Arc<Server>) {
    let (mut options, server, dir) =
        (relays.options(0), Arc::<Server>::default(), relays.cluster.dir.clone());
    options.config.token = None;
    let (signer, watcher) = (server.clone(), server.clone());
    let options = options.tokens(move |user| {
        let seconds = lifetimes[signer.calls.fetch_add(1, SeqCst).min(lifetimes.len() - 1)];
        let line = format!("token --keys maker.keys --user {user} --valid-for {seconds}");
        let token = (!signer.is_down.load(SeqCst)).then(|| operator(&dir, &line).expect(0));
        async move { token.ok_or("the server is down") }
    });
    let count = move |event: &Event| {
        _ = watcher.dismissals.fetch_add(matches!(event, Event::Dismissed { .. }).into(), SeqCst)
    };
    (options.on_event(count), server)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_is_replaced_before_it_expires_so_a_failover_is_never_turned_away() {
    let mut relays = Relays::start();
    let (options, server) = options(&relays, &[8, 3600]);
    let [(_client, board)] = team([options]).await;
    tokio::time::sleep(Duration::from_secs(9)).await;
    relays.kill([0]);
    soon(board.saved(set(&board, "after", "expiry"))).await.unwrap();
    assert_eq!((server.calls.load(SeqCst), server.dismissals.load(SeqCst)), (2, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn edits_wait_while_the_app_has_no_token_and_go_out_once_it_has() {
    let mut relays = Relays::start();
    let (options, server) = options(&relays, &[3]);
    let [(_client, board)] = team([options]).await;
    server.is_down.store(true, SeqCst);
    tokio::time::sleep(Duration::from_secs(4)).await;
    relays.kill([0]);
    let edit = set(&board, "while", "shut out");
    eventually(|| server.dismissals.load(SeqCst) > 0);
    assert_eq!(board.edit_state(edit), Ok(EditState::Local));
    server.is_down.store(false, SeqCst);
    soon(board.saved(edit)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_that_has_expired_for_the_relays_alone_is_replaced_when_they_refuse_it() {
    let mut relays = Relays::start();
    let (options, server) = options(&relays, &[3600, 3 * 3600]);
    let [(_client, board)] = team([options]).await;
    relays.set_clocks_ahead(0..5, 2 * 3600);
    soon(board.saved(set(&board, "two hours", "later"))).await.unwrap();
    assert!(server.dismissals.load(SeqCst) > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_device_that_knows_only_a_dropped_key_goes_on_with_a_token_of_the_new_one() {
    let relays = Relays::start();
    let (options, server) = options(&relays, &[3600]);
    let [(_client, board)] = team([options]).await;
    let run = |line: &str| operator(&relays.cluster.dir, line);
    let key = run("keygen --add --keys maker.keys").expect(0);
    let proposal = run(&format!("propose-token-keys --federation federation.toml {key}")).expect(0);
    std::fs::write(relays.cluster.dir.join("proposal.toml"), proposal).unwrap();
    let amend = || run("amend --federation federation.toml proposal.toml");
    for name in &tessellate_node::cluster::REGIONS[..3] {
        amend().expect_failure("needs 3");
        run(&format!("endorse {} proposal.toml", crate::federation::seat(name))).expect(0);
    }
    amend().expect(0);
    assert!(run("show --federation federation.toml").expect(0).contains(&format!("admission key {key}")));
    eventually(|| server.dismissals.load(SeqCst) > 0 && server.calls.load(SeqCst) > 1);
    soon(board.saved(set(&board, "with", "the new key"))).await.unwrap();
}

#[test]
fn two_tokens_with_the_same_limit_have_an_allowance_each() {
    let folder = tempfile::tempdir().unwrap();
    operator(folder.path(), "keygen --keys maker.keys").expect(0);
    let issue = || operator(folder.path(), "token --keys maker.keys --users-per-month 100").expect(0);
    let [first, second] = [issue(), issue()];
    assert_ne!(first, second, "they are one token");
}

#[test]
fn a_home_whose_token_has_expired_still_shows_its_board() {
    let relays = Relays::start();
    let alice = relays.user("alice");
    let group = alice.group_with(&[]);
    alice.set(&group, "goal", "ship");
    let path = relays.path("alice").join("federation.toml");
    let attachment = alice.ok(&["attachment", "add", &group, path.to_str().unwrap()]);
    let version = alice.ok(&["board", "save-version", &group, "First"]);
    let mut file: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
    file["token"] = operator(&relays.cluster.dir, "token --keys maker.keys --valid-for 1").expect(0).into();
    std::fs::write(path, file.to_string()).unwrap();
    std::thread::sleep(Duration::from_secs(3));
    alice.unconfirmed(&["sync"]);
    assert!(alice.unconfirmed(&["board", "show", &group]).contains("ship"));
    alice.run(&["attachment", "get", &group, &attachment]).expect(3);
    alice.run(&["board", "show-version", &group, &version]).expect(3);
}
