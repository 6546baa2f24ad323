//! Forming a federation with the operators' commands, and changing it while people work.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;
use tessellate_node::cluster::{Cluster, REGIONS, free_places};
use tessellate_sdk::{Board, Client, Connectivity, RelayId, Role};

use crate::harness::{
    Home, Relays, contents, eventually, new_user, operator, set, soon, status_once_safe, team,
};

const GROUPS: usize = 8;

type Pair = Arc<[(Client, Board); 2]>;

/// Pairs of editors in groups all over the shards. One of each pair uses the first relay.
struct Editors {
    pairs: Vec<Pair>,
    is_stopping: Arc<AtomicBool>,
    work: Vec<tokio::task::JoinHandle<usize>>,
}

impl Editors {
    async fn start(relays: &Relays) -> Editors {
        let teams = (0..GROUPS).map(|group| team([0, 1 + group % 4].map(|relay| relays.options(relay))));
        let pairs: Vec<Pair> =
            futures_util::future::join_all(teams).await.into_iter().map(Arc::new).collect();
        let is_stopping = Arc::<AtomicBool>::default();
        let work = pairs.iter().map(|pair| tokio::spawn(edit(pair.clone(), is_stopping.clone()))).collect();
        Editors { pairs, is_stopping, work }
    }

    /// Checks that both of each pair hold every edit, in the same epoch.
    async fn finish(self) -> Vec<(Pair, usize)> {
        self.is_stopping.store(true, Ordering::Relaxed);
        let mut finished = Vec::new();
        for (pair, work) in self.pairs.into_iter().zip(self.work) {
            let edits = soon(work).await.unwrap();
            let mut epochs = Vec::new();
            for (_, board) in &*pair {
                soon(board.group().flush()).await.unwrap();
            }
            for (_, board) in &*pair {
                eventually(|| contents(board).len() == edits);
                let info = soon(board.group().sync()).await.unwrap();
                epochs.push((info.epoch, info.fingerprint));
            }
            assert_eq!(epochs[0], epochs[1]);
            finished.push((pair, edits));
        }
        finished
    }
}

async fn edit(pair: Pair, is_stopping: Arc<AtomicBool>) -> usize {
    let mut edits = 0;
    while edits < 20 || !is_stopping.load(Ordering::Relaxed) {
        let (_, board) = &pair[edits % 2];
        soon(board.saved(set(board, edits, "set"))).await.unwrap();
        if edits % 9 == 0 {
            soon(board.group().rotate().unwrap()).await.unwrap();
        }
        edits += 1;
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    edits
}

/// Shows that the first relay has its vote, since it commits with two others, and every edit, since a
/// newcomer then reads them from it alone.
async fn prove_first_relay_complete(relays: &mut Relays, editors: Editors) {
    let finished = editors.finish().await;
    relays.wait_until_repaired();
    kill_relays(relays, [1, 2]);
    let mut newcomers = Vec::new();
    for (pair, edits) in finished {
        // This device starts from the file as it was when the federation began.
        let (newcomer, group) = (new_user(relays.options(0)).await, pair[0].1.group());
        soon(group.add(&[newcomer.user()], Role::Viewer).unwrap()).await.unwrap();
        soon(newcomer.group(group.id()).joined()).await.unwrap();
        newcomers.push((newcomer, group.id(), edits));
    }
    kill_relays(relays, [3, 4]);
    for (newcomer, group, edits) in newcomers {
        let board = newcomer.group(group).open_board().unwrap();
        eventually(|| contents(&board).len() == edits);
    }
}

fn kill_relays(relays: &mut Relays, seats: [usize; 2]) {
    let nodes =
        (0..relays.cluster.nodes.len()).filter(|node| seats.contains(&relays.node(*node).id.relay.index()));
    relays.kill(nodes.collect::<Vec<_>>());
}

pub fn free_address() -> String {
    let place = free_places(1).unwrap().remove(0);
    format!("{}:{}", place.host, place.port)
}

/// The arguments with which a cluster's operator works on the cluster's own federation file.
pub fn seat(name: &str) -> String {
    format!("--federation federation.toml --keys nodes/{name}-0/operator.keys")
}

pub fn start_new_node(relays: &mut Relays, seat: &str, number: u16, name: &str) -> usize {
    let line = format!("init-node {seat} --number {number} --dir nodes/{name}");
    operator(&relays.cluster.dir, &line).expect(0);
    relays.adopt(relays.cluster.dir.join("nodes").join(name))
}

fn write(folder: &Path, name: &str, text: String) {
    std::fs::write(folder.join(name), text).unwrap();
}

#[test]
fn five_operators_form_a_federation_without_sharing_a_secret() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path().to_owned();
    let run = |line: &str| operator(&dir, line);
    let maker = run("keygen --keys maker.keys").expect(0);
    run("keygen --keys maker.keys").expect_failure("exists already");
    for (name, place) in REGIONS.into_iter().zip(free_places(5).unwrap()) {
        run(&format!("keygen --keys {name}/operator.keys")).expect(0);
        let line =
            format!("describe --keys {name}/operator.keys --name {name} --node localhost:{}", place.port);
        write(&dir, &format!("{name}.toml"), run(&line).expect(0));
    }
    let assemble = |names: [&str; 5]| {
        let files = names.map(|name| format!("{name}.toml")).join(" ");
        run(&format!("assemble --federation federation.toml --admission-key {maker} {files}"))
    };
    write(
        &dir,
        "forged.toml",
        std::fs::read_to_string(dir.join("tokyo.toml")).unwrap().replace("localhost", "other"),
    );
    assemble(["washington", "frankfurt", "forged", "sao-paulo", "sydney"]).expect_failure("not signed");
    assemble(["washington", "frankfurt", "tokyo", "tokyo", "sydney"]).expect_failure("the same key");
    let fingerprint = assemble(REGIONS).expect(0);
    assert!(run("show --federation federation.toml").expect(0).contains(&fingerprint));
    for name in REGIONS {
        let seat = format!("--federation federation.toml --keys {name}/operator.keys");
        run(&format!("init-node {seat} --number 0 --dir nodes/{name}-0 --first-boot")).expect(0);
    }
    let mut cluster = Cluster::open(&dir).unwrap();
    for node in &mut cluster.nodes {
        let listen = &mut node.config.listen;
        listen.trunks.set_ip([127, 0, 0, 1].into());
        listen.devices = Some(listen.trunks);
        node.save().unwrap();
    }

    let relays = Relays::run(cluster, folder);
    let (alice, token) =
        (Home::empty(relays.path("alice")), run("token --keys maker.keys --valid-days 1").expect(0));
    alice.ok(&["init", "--federation", &relays.federation(), "--token", &token]);
    let group = alice.group_with(&[]);
    alice.set(&group, "a", "1");
    assert_eq!(alice.board(&group), json!({ "a": "1" }));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_relay_grows_to_four_nodes_and_every_node_restarts_in_turn() {
    let mut relays = Relays::start_with(2, |_| {});
    let (editors, seat) = (Editors::start(&relays).await, seat("washington"));
    for number in [2, 3] {
        let giver = usize::from(number) - 2;
        status_once_safe(&relays, giver);
        let line =
            format!("add-node {seat} --node {} --ask nodes/washington-{giver}/node.toml", free_address());
        operator(&relays.cluster.dir, &line).expect(0);
        let node = start_new_node(&mut relays, &seat, number, &format!("washington-{number}"));
        assert_eq!(status_once_safe(&relays, node)["boot"], "lost");
    }
    relays.wait_until(|report| report.id.relay.index() != 0 || report.shards.len() == 1024);
    for node in 0..relays.cluster.nodes.len() {
        status_once_safe(&relays, node);
        relays.signal(node, Signal::TERM);
        assert_eq!(relays.exit_code(node), Some(0));
        relays.restart([node]);
        assert_eq!(status_once_safe(&relays, node)["boot"], "current");
    }
    prove_first_relay_complete(&mut relays, editors).await;
}

#[test]
fn a_shard_moves_at_no_more_than_two_relays_at_a_time() {
    let mut relays = Relays::start();
    let dir = relays.cluster.dir.clone();
    let add = |name: &str| {
        format!("add-node {} --node {} --ask nodes/{name}-0/node.toml", seat(name), free_address())
    };
    let unasked = format!("add-node {} --node {}", seat("tokyo"), free_address());
    operator(&dir, &unasked).expect_failure("tokyo-0 would give up shards");
    status_once_safe(&relays, 0);
    for name in ["washington", "frankfurt"] {
        let at_once = format!("replace-node {} --unchecked --number 0 --node {}", seat(name), free_address());
        operator(&dir, &at_once).expect(0);
    }
    operator(&dir, &add("tokyo")).expect_failure("washington-1, frankfurt-1");
    start_new_node(&mut relays, &seat("washington"), 1, "washington-1");
    start_new_node(&mut relays, &seat("frankfurt"), 1, "frankfurt-1");
    status_once_safe(&relays, 2);
    operator(&dir, &add("tokyo")).expect(0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_relay_splits_into_a_gateway_and_an_owner() {
    let mut relays = Relays::start();
    let (editors, dir, seat) =
        (Editors::start(&relays).await, relays.cluster.dir.clone(), seat("washington"));
    let ask = "--ask nodes/washington-0/node.toml";
    for (number, role) in [(1, "--gateway-only"), (2, "--owner-only")] {
        status_once_safe(&relays, 0);
        operator(&dir, &format!("add-node {seat} {role} {ask} --node {}", free_address())).expect(0);
        let node = start_new_node(&mut relays, &seat, number, &format!("washington-{number}"));
        status_once_safe(&relays, node);
    }
    status_once_safe(&relays, 0);
    operator(&dir, &format!("drain-node {seat} --number 0 {ask}")).expect(0);
    assert_eq!(relays.exit_code(0), Some(0));
    operator(&dir, &format!("drain-node {seat} --number 1"))
        .expect_failure("no node would be left for devices");
    operator(&dir, &format!("drain-node {seat} --number 2")).expect_failure("your only owner");
    relays.wait_until(|report| report.name != "washington-2" || report.shards.len() == 4096);
    prove_first_relay_complete(&mut relays, editors).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn nodes_are_drained_and_replaced_while_one_misses_it_all() {
    let mut relays = Relays::start_with(3, |_| {});
    let (editors, dir, seat) =
        (Editors::start(&relays).await, relays.cluster.dir.clone(), seat("washington"));
    std::fs::copy(dir.join("federation.toml"), dir.join("old.toml")).unwrap();

    status_once_safe(&relays, 1);
    operator(&dir, &format!("drain-node {seat} --number 1 --ask nodes/washington-1/node.toml")).expect(0);
    assert_eq!(relays.exit_code(1), Some(0));
    relays.signal(2, Signal::STOP);
    operator(&dir, &format!("replace-node {seat} --unchecked --number 2 --node {}", free_address()))
        .expect(0);
    let heir = start_new_node(&mut relays, &seat, 3, "washington-3");
    status_once_safe(&relays, heir);
    relays.signal(2, Signal::CONT);
    assert_eq!(relays.exit_code(2), Some(0));

    let stale = seat.replace("federation.toml", "old.toml");
    operator(&dir, &format!("rebalance {stale}")).expect_failure("you have signed version 89");
    operator(&dir, "merge --federation old.toml nodes/tokyo-0/federation.learned.toml").expect(0);
    operator(&dir, &format!("rebalance {stale} --unchecked")).expect(0);
    operator(&dir, "merge --federation federation.toml old.toml").expect(0);
    relays.wait_until(|report| report.id.relay.index() != 0 || report.shards.len() == 2048);
    prove_first_relay_complete(&mut relays, editors).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_rotated_key_spreads_from_its_own_relay_to_peers_and_devices() {
    // Of the first relay's nodes, one gets the new file, one is running, and one is stopped.
    let mut relays = Relays::start_with(3, |_| {});
    let (dir, node) = (relays.cluster.dir.clone(), &mut relays.cluster.nodes[0]);
    std::fs::copy(dir.join("federation.toml"), dir.join("own.toml")).unwrap();
    node.config.federation = dir.join("own.toml");
    node.save().unwrap();
    relays.kill([0]);
    relays.restart([0]);
    let editors = Editors::start(&relays).await;

    operator(&dir, "keygen --add --keys nodes/washington-0/operator.keys").expect(0);
    for sibling in [1, 2] {
        std::fs::copy(
            relays.node(0).dir.join("operator.keys"),
            relays.node(sibling).dir.join("operator.keys"),
        )
        .unwrap();
    }
    relays.kill([2]);
    write(&dir, "proposal.toml", operator(&dir, &format!("propose-key {}", seat("washington"))).expect(0));
    for name in ["washington", "tokyo", "tokyo"] {
        operator(&dir, &format!("endorse {} proposal.toml", seat(name))).expect(0);
    }
    operator(&dir, "amend --federation own.toml proposal.toml").expect_failure("2 valid endorsements");
    operator(&dir, &format!("endorse {} proposal.toml", seat("sydney"))).expect(0);
    operator(&dir, "amend --federation own.toml proposal.toml").expect(0);

    relays.wait_until(|report| report.edition.generation == 1 && !report.is_draining);
    relays.restart([2]);
    relays.wait_until(|report| report.edition.generation == 1 && !report.is_draining);
    let returning = new_user(relays.options(0)).await;
    returning.prefer_relay(Some(RelayId::ALL[0])).unwrap();
    eventually(
        || matches!(returning.connectivity(), Ok(Connectivity::Online { node, .. }) if node.relay.index() == 0),
    );
    prove_first_relay_complete(&mut relays, editors).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_majority_replaces_an_operator_and_old_epochs_stay_valid() {
    let mut relays = Relays::start();
    let (editors, dir) = (Editors::start(&relays).await, relays.cluster.dir.clone());
    let propose = |name: &str, proposal: &str| {
        operator(&dir, &format!("keygen --keys {name}.keys")).expect(0);
        let line = format!("describe --keys {name}.keys --name {name} --node {}", free_address());
        write(&dir, "newcomer.toml", operator(&dir, &line).expect(0));
        let line = "propose-operator --federation federation.toml --replace washington newcomer.toml";
        write(&dir, proposal, operator(&dir, line).expect(0));
    };
    propose("oslo", "proposal.toml");
    propose("lagos", "rival.toml");
    for name in ["frankfurt", "tokyo", "sydney"] {
        operator(&dir, &format!("endorse {} proposal.toml", seat(name))).expect(0);
    }
    operator(&dir, &format!("endorse {} rival.toml", seat("tokyo"))).expect_failure("only one may pass");
    operator(&dir, "amend --federation federation.toml proposal.toml").expect(0);

    assert_eq!(relays.exit_code(0), Some(1));
    let seat = "--federation federation.toml --keys oslo.keys";
    operator(&dir, &format!("init-node {seat} --number 0 --dir x --first-boot")).expect_failure("has run");
    start_new_node(&mut relays, seat, 0, "oslo-0");
    prove_first_relay_complete(&mut relays, editors).await;
}
