//! Key rotations that some node, device or operator's file misses.

use std::fs;
use std::path::Path;

use tessellate_node::cluster::REGIONS;
use tessellate_node::files;
use tessellate_node::trunk::Caller;

use crate::federation::{free_address, seat, start_new_node};
use crate::harness::{Home, Relays, eventually, operator, status_once_safe};

/// Amends the cluster's own file, which all its nodes watch unless they are given another.
pub fn rotate(relays: &Relays, name: &str) {
    let dir = &relays.cluster.dir;
    operator(dir, &format!("keygen --add --keys nodes/{name}-0/operator.keys")).expect(0);
    for sibling in relays.cluster.nodes.iter().filter(|node| node.name == format!("{name}-1")) {
        fs::copy(dir.join(format!("nodes/{name}-0/operator.keys")), sibling.dir.join("operator.keys"))
            .unwrap();
    }
    pass(relays, operator(dir, &format!("propose-key {}", seat(name))).expect(0));
}

fn pass(relays: &Relays, proposal: String) {
    let dir = &relays.cluster.dir;
    fs::write(dir.join("proposal.toml"), proposal).unwrap();
    for endorser in &REGIONS[..3] {
        let is_up =
            relays.cluster.nodes.iter().any(|node| node.name.starts_with(endorser) && node.report().is_ok());
        let check = if is_up { "" } else { " --unchecked" };
        operator(dir, &format!("endorse {}{check} proposal.toml", seat(endorser))).expect(0);
    }
    operator(dir, "amend --federation federation.toml proposal.toml").expect(0);
}

/// Stops the nodes, and gives them a copy of the federation file that nobody amends.
fn detach(relays: &mut Relays, nodes: std::ops::Range<usize>) -> String {
    let old = relays.cluster.dir.join("old.toml");
    fs::copy(relays.federation(), &old).unwrap();
    relays.kill(nodes.clone());
    for node in &mut relays.cluster.nodes[nodes] {
        node.config.federation = old.clone();
        node.save().unwrap();
    }
    old.display().to_string()
}

#[test]
fn a_device_follows_from_a_file_whose_keys_are_all_retired() {
    let mut relays = Relays::start();
    let alice = relays.user("alice");
    let (group, old) = (alice.group_with(&[]), detach(&mut relays, 0..0));
    REGIONS.into_iter().for_each(|name| rotate(&relays, name));
    relays.wait_until(|report| report.edition.generation == 5 && report.is_voting());
    alice.set(&group, "a", "1");
    Home::init(relays.path("bob"), &old);
}

#[test]
fn a_rotation_spreads_from_a_node_that_was_down_when_it_was_made() {
    for rotator in [0, 4] {
        let mut relays = Relays::start();
        let others = if rotator == 0 { 1..5 } else { 0..4 };
        detach(&mut relays, others.clone());
        relays.restart(others);
        relays.kill([rotator]);
        rotate(&relays, REGIONS[rotator]);
        relays.restart([rotator]);
        status_once_safe(&relays, rotator);
        relays.wait_until(|report| report.edition.generation == 1);
    }
}

/// Its peers refuse the old key, so until it has started over it can do nothing for anyone.
#[test]
fn a_node_does_not_linger_with_a_retired_key() {
    let relays = Relays::start();
    rotate(&relays, "washington");
    let mut lingering = 0;
    eventually(|| {
        let report = relays.node(0).report().ok().filter(|report| report.edition.generation == 1);
        lingering += usize::from(report.as_ref().is_some_and(|report| report.is_draining));
        report.is_some_and(|report| report.is_voting())
    });
    assert!(lingering <= 1, "it answered {lingering} times, and not only in the turn that brought the news");
}

#[test]
fn a_rotation_reaches_the_owners_of_other_shards_in_a_quiet_federation() {
    let mut relays = Relays::start_with(2, |_| {});
    detach(&mut relays, 1..10);
    relays.restart(1..10);
    relays.wait_until(|report| report.core.is_level);
    rotate(&relays, "washington");
    relays.wait_until(|report| report.edition.generation == 1);
}

fn propose_oslo(dir: &Path) -> String {
    operator(dir, "keygen --keys oslo.keys").expect(0);
    let line = format!("describe --keys oslo.keys --name oslo --node {}", free_address());
    fs::write(dir.join("oslo.toml"), operator(dir, &line).expect(0)).unwrap();
    operator(dir, "propose-operator --federation federation.toml --replace sydney oslo.toml").expect(0)
}

#[test]
fn a_replaced_relays_node_fails_even_if_the_newcomer_has_none_of_its_number() {
    let mut relays = Relays::start_with(2, |_| {});
    pass(&relays, propose_oslo(&relays.cluster.dir));
    assert_eq!(relays.exit_code(9), Some(1));
}

#[test]
fn so_does_one_that_is_given_the_key_of_a_newcomer_with_its_relays_name() {
    let mut relays = Relays::start();
    let (dir, keys) = (relays.cluster.dir.clone(), "--keys nodes/sydney-0/operator.keys");
    operator(&dir, &format!("keygen --add {keys}")).expect(0);
    let line = format!("describe {keys} --name sydney --node {}", free_address());
    fs::write(dir.join("anew.toml"), operator(&dir, &line).expect(0)).unwrap();
    let line = "propose-operator --federation federation.toml --replace sydney anew.toml";
    pass(&relays, operator(&dir, line).expect(0));
    assert_eq!(relays.exit_code(4), Some(1));
}

#[test]
fn a_device_knows_a_new_operator_by_its_own_name() {
    let relays = Relays::start();
    let alice = relays.user("alice");
    pass(&relays, propose_oslo(&relays.cluster.dir));
    eventually(|| {
        alice.ok(&["sync"]);
        !alice.run(&["sync", "--relay", "oslo"]).stderr.contains("no relay is called")
    });
    alice.refused(&["sync", "--relay", "sydney"], "oslo");
}

#[test]
fn a_node_follows_a_rotation_that_it_cannot_store_yet() {
    let mut relays = Relays::start();
    detach(&mut relays, 0..1);
    relays.restart([0]);
    status_once_safe(&relays, 0);
    let learned = relays.node(0).dir.join("federation.learned.toml");
    fs::create_dir(&learned).unwrap();
    rotate(&relays, "sydney");
    relays.wait_until(|report| report.edition.generation == 1);
    fs::remove_dir(&learned).unwrap();
    eventually(|| learned.is_file());
}

#[test]
fn a_map_that_a_retired_key_signs_is_refused_or_at_least_locks_nobody_out() {
    let mut relays = Relays::start();
    detach(&mut relays, 0..0);
    rotate(&relays, "tokyo");
    relays.wait_until(|report| report.edition.generation == 1 && report.is_voting());
    let add = |file: &str, check: &str| {
        let line = format!(
            "add-node --federation {file} --keys nodes/tokyo-0/operator.keys --node {} {check}",
            free_address()
        );
        operator(&relays.cluster.dir, &line)
    };
    add("old.toml", "--ask nodes/tokyo-0/node.toml").expect_failure("newer keys");
    add("old.toml", "--gateway-only").expect_failure("newer key");
    let wait = "status --all --wait 600 --federation old.toml --keys nodes/tokyo-0/operator.keys";
    assert!(operator(&relays.cluster.dir, wait).expect(1).contains("newer key"));
    add("old.toml", "--unchecked").expect(0);
    add("federation.toml", "--unchecked").expect(0);
}

#[test]
fn nodes_keep_their_map_through_a_rotation_that_is_applied_to_an_older_file() {
    for is_running in [true, false] {
        let mut relays = Relays::start();
        detach(&mut relays, 0..1);
        relays.restart([0]);
        let dir = relays.cluster.dir.clone();
        let run = |line: &str| operator(&dir, line).expect(0);
        copy_old_keys(&relays);
        run("keygen --add --keys nodes/tokyo-0/operator.keys");
        fs::write(dir.join("proposal.toml"), run(&format!("propose-key {}", seat("tokyo")))).unwrap();
        REGIONS[..3].iter().for_each(|name| _ = run(&format!("endorse {} proposal.toml", seat(name))));
        run(&add_node_without_the_new_key());
        relays.wait_until(|report| report.edition.map_versions[2] == 2);
        relays.kill((!is_running).then_some(2));
        operator(&dir, "amend --federation old.toml proposal.toml").expect_failure("a new proposal");
        relays.restart((!is_running).then_some(2));
        fs::write(dir.join("proposal.toml"), run(&format!("propose-key {}", seat("tokyo")))).unwrap();
        [0, 1, 3].iter().for_each(|at| _ = run(&format!("endorse {} proposal.toml", seat(REGIONS[*at]))));
        relays.kill((!is_running).then_some(2));
        run("amend --federation old.toml proposal.toml");
        relays.wait_until(|report| report.edition.generation == 1);
        relays.restart((!is_running).then_some(2));
        relays.wait_until(|report| report.edition.generation == 1 && report.is_voting());
        for node in &relays.cluster.nodes {
            assert_eq!(node.report().unwrap().edition.map_versions[2], 2, "the map has gone back");
        }
        run("amend --federation federation.toml proposal.toml");
    }
}

#[test]
fn a_list_of_token_keys_that_the_relays_have_left_behind_is_not_applied_in_vain() {
    let mut relays = Relays::start();
    detach(&mut relays, 0..0);
    let dir = relays.cluster.dir.clone();
    let run = |line: &str| operator(&dir, line);
    for proposal in ["first.toml", "second.toml"] {
        let key = run("keygen --add --keys maker.keys").expect(0);
        let text = run(&format!("propose-token-keys --federation federation.toml {key}")).expect(0);
        fs::write(dir.join(proposal), text).unwrap();
        REGIONS[..3].iter().for_each(|name| _ = run(&format!("endorse {} {proposal}", seat(name))).expect(0));
    }
    run("amend --federation federation.toml second.toml").expect(0);
    relays.wait_until(|report| report.edition.token_keys.is_some());
    run("amend --federation old.toml first.toml").expect_failure("a later list");
    relays.kill(1..5);
    run("amend --federation old.toml second.toml").expect_failure("fewer than two");
    run("amend --federation old.toml --unchecked second.toml").expect(0);
}

#[test]
fn commands_find_todays_nodes_from_a_file_whose_nodes_are_all_gone() {
    let mut relays = Relays::start();
    detach(&mut relays, 0..0);
    let dir = relays.cluster.dir.clone();
    relays.kill([4]);
    let line = format!("replace-node {} --unchecked --number 0 --node {}", seat("sydney"), free_address());
    operator(&dir, &line).expect(0);
    let heir = start_new_node(&mut relays, &seat("sydney"), 1, "heir");
    status_once_safe(&relays, heir);
    let status = operator(&dir, "status --all --federation old.toml --keys nodes/sydney-0/operator.keys");
    assert!(status.expect(0).contains("sydney-1"));
}

#[test]
fn a_node_signs_no_map_of_a_retired_key_with_the_new_one() {
    let mut relays = Relays::start();
    let dir = relays.cluster.dir.clone();
    fs::copy(dir.join("federation.toml"), dir.join("old.toml")).unwrap();
    fs::copy(dir.join("nodes/tokyo-0/operator.keys"), dir.join("old.keys")).unwrap();
    rotate(&relays, "tokyo");
    relays.kill([2]);
    let add = "add-node --federation old.toml --keys old.keys --gateway-only --unchecked --node";
    operator(&dir, &format!("{add} {}", free_address())).expect(0);
    fs::copy(dir.join("old.toml"), relays.node(2).dir.join(files::LEARNED_FEDERATION)).unwrap();
    let edition =
        tessellate_node::Home::open(&relays.node(2).config_path()).unwrap().charter.federation.edition();
    assert_eq!((edition.generation, edition.map_versions[2]), (1, 1));
}

#[test]
fn another_relays_key_may_ask_for_endorsements_and_give_no_order() {
    let relays = Relays::start();
    let [own, mut other] =
        [0, 1].map(|at| tessellate_node::Home::open(&relays.node(at).config_path()).unwrap());
    other.signer.relay = own.id.relay;
    let caller = Caller { signer: other.signer, charter: other.charter, routes: Default::default() };
    let (node, run) = (&caller.nodes()[0], relays.node(0).report().unwrap().run);
    for outcome in [caller.restart(node, run), caller.offer_charter(node), caller.report(node).map(drop)] {
        assert!(format!("{:#}", outcome.unwrap_err()).contains("you may give no order"));
    }
    caller.stance(own.id.relay, node, own.charter.federation.founding_hash()).unwrap();
    assert_eq!(relays.node(0).report().unwrap().run, run);
}

#[test]
fn a_rotation_that_would_take_the_map_back_is_refused() {
    let relays = Relays::start();
    let run = |line: &str| operator(&relays.cluster.dir, line);
    let endorse = |name| run(&format!("endorse {} proposal.toml", seat(name)));
    copy_old_keys(&relays);
    run("keygen --add --keys nodes/tokyo-0/operator.keys").expect(0);
    let proposal = run(&format!("propose-key {}", seat("tokyo"))).expect(0);
    fs::write(relays.cluster.dir.join("proposal.toml"), proposal).unwrap();
    REGIONS[..3].iter().for_each(|name| _ = endorse(name).expect(0));
    run(&add_node_without_the_new_key()).expect(0);
    endorse("sydney").expect_failure("a new proposal");
    run("amend --federation federation.toml proposal.toml").expect_failure("a new proposal");
}

fn copy_old_keys(relays: &Relays) {
    let dir = &relays.cluster.dir;
    fs::copy(dir.join("nodes/tokyo-0/operator.keys"), dir.join("old.keys")).unwrap();
}

/// A file of keys from before `keygen` gives the command no reason to look for a rotation.
fn add_node_without_the_new_key() -> String {
    format!(
        "add-node --federation federation.toml --keys old.keys --unchecked --gateway-only --node {}",
        free_address()
    )
}

/// Tokyo's new key is applied to a file that no node has yet.
fn rotation_on_its_way() -> Relays {
    let mut relays = Relays::start();
    detach(&mut relays, 0..0);
    let run = |line: &str| operator(&relays.cluster.dir, line).expect(0);
    copy_old_keys(&relays);
    run("keygen --add --keys nodes/tokyo-0/operator.keys");
    fs::write(relays.cluster.dir.join("proposal.toml"), run(&format!("propose-key {}", seat("tokyo"))))
        .unwrap();
    REGIONS[..3].iter().for_each(|name| _ = run(&format!("endorse {} proposal.toml", seat(name))));
    run("amend --federation old.toml proposal.toml");
    relays
}

#[test]
fn no_map_is_signed_that_a_rotation_on_its_way_would_void() {
    let mut relays = rotation_on_its_way();
    let dir = relays.cluster.dir.clone();
    let run = |line: &str| operator(&dir, line);
    let add = format!("add-node {} --gateway-only --node {}", seat("tokyo"), free_address());
    for flag in ["", " --unchecked"] {
        run(&format!("{add}{flag}")).expect_failure("your new key has its endorsements");
    }
    run("merge --federation federation.toml old.toml").expect(0);
    relays.wait_until(|report| report.edition.generation == 1 && report.is_voting());
    run(&add).expect(0);
    relays.wait_until(|report| report.edition.map_versions[2] == 2);
}

/// An open bug.
#[test]
#[should_panic(expected = "the map has gone back")]
fn nor_is_one_void_that_is_signed_with_an_old_file_of_keys() {
    let mut relays = rotation_on_its_way();
    let dir = relays.cluster.dir.clone();
    let run = |line: &str| operator(&dir, line).expect(0);
    run(&add_node_without_the_new_key());
    relays.wait_until(|report| report.edition.map_versions[2] == 2);
    run("merge --federation federation.toml old.toml");
    relays.wait_until(|report| report.edition.generation == 1 && report.is_voting());
    assert_eq!(relays.node(2).report().unwrap().edition.map_versions[2], 2, "the map has gone back");
}

#[test]
fn token_keys_that_are_proposed_from_an_old_file_are_not_endorsed_in_vain() {
    let mut relays = Relays::start();
    detach(&mut relays, 0..0);
    rotate(&relays, "tokyo");
    relays.wait_until(|report| report.edition.generation == 1 && report.is_voting());
    let run = |line: &str| operator(&relays.cluster.dir, line);
    let key = run("keygen --add --keys maker.keys").expect(0);
    let proposal = run(&format!("propose-token-keys --federation old.toml {key}")).expect(0);
    fs::write(relays.cluster.dir.join("proposal.toml"), proposal).unwrap();
    for name in ["sydney", "tokyo"] {
        run(&format!("endorse --federation old.toml --keys nodes/{name}-0/operator.keys proposal.toml"))
            .expect_failure("`operator merge`");
    }
}

#[test]
fn no_operator_is_replaced_while_too_few_others_could_refill_its_seat() {
    let mut relays = Relays::start();
    relays.kill([2, 3]);
    eventually(|| relays.node(0).report().unwrap().core.peers.iter().filter(|peer| !peer.is_up).count() >= 2);
    let dir = &relays.cluster.dir;
    fs::write(dir.join("proposal.toml"), propose_oslo(dir)).unwrap();
    operator(dir, &format!("endorse {} proposal.toml", seat("washington")))
        .expect_failure("fewer than three");
    operator(dir, "keygen --add --keys nodes/sydney-0/operator.keys").expect(0);
    let rotation = operator(dir, &format!("propose-key {}", seat("sydney"))).expect(0);
    fs::write(dir.join("proposal.toml"), rotation).unwrap();
    operator(dir, &format!("endorse {} proposal.toml", seat("washington"))).expect_failure("do not answer");
}

#[test]
fn a_gateway_whose_siblings_are_gone_learns_of_a_rotation_from_other_relays() {
    let mut relays = Relays::start();
    let line = format!("add-node {} --gateway-only --node {}", seat("sydney"), free_address());
    operator(&relays.cluster.dir, &line).expect(0);
    let gateway = start_new_node(&mut relays, &seat("sydney"), 1, "gateway");
    detach(&mut relays, gateway..gateway + 1);
    relays.kill([4]);
    rotate(&relays, "tokyo");
    relays.restart([gateway]);
    eventually(|| relays.node(gateway).report().is_ok_and(|report| report.edition.generation == 1));
}

fn endorse_rivals(dir: &Path) {
    for proposal in ["first.toml", "second.toml"] {
        operator(dir, "keygen --add --keys nodes/washington-0/operator.keys").expect(0);
        fs::write(dir.join(proposal), operator(dir, &format!("propose-key {}", seat(REGIONS[0]))).expect(0))
            .unwrap();
    }
    for (who, proposal) in [(1, "first.toml"), (3, "second.toml"), (2, "first.toml")] {
        operator(dir, &format!("endorse {} {proposal}", seat(REGIONS[who]))).expect(0);
    }
}

/// Washington shows one new key to two operators and another to the other two. Its own node tells of neither.
#[test]
fn one_lying_operator_cannot_fork_the_keys() {
    let mut relays = Relays::start();
    let dir = relays.cluster.dir.clone();
    endorse_rivals(&dir);
    let endorse =
        |who: usize, words: &str| operator(&dir, &format!("endorse {} {words}", seat(REGIONS[who])));
    relays.kill([1, 2]);
    std::thread::scope(|scope| {
        scope.spawn(|| endorse(1, "first.toml").expect_failure("none of your nodes answers"));
        endorse(4, "second.toml").expect_failure("only one may pass");
    });
    relays.restart([1, 2]);
    endorse(4, "second.toml").expect_failure("only one may pass");
    fs::remove_file(relays.node(3).dir.join("operator.keys.signed")).unwrap();
    endorse(3, "first.toml").expect_failure("your nodes know of another");
    endorse(4, "first.toml").expect(0);
    operator(&dir, "amend --federation federation.toml first.toml").expect(0);
}

#[test]
fn nor_can_it_once_an_endorser_has_a_new_machine() {
    let mut relays = Relays::start();
    endorse_rivals(&relays.cluster.dir);
    // In the end no disk is left that the endorsers have told.
    for node in 0..5 {
        let notes = relays.node(node).dir.join(files::ENDORSED);
        relays.kill([node]);
        fs::remove_file(&notes).unwrap();
        relays.restart([node]);
        eventually(|| notes.exists());
    }
    let second = || fs::read(relays.cluster.dir.join("second.toml")).unwrap();
    let before = second();
    _ = operator(&relays.cluster.dir, &format!("endorse {} second.toml", seat(REGIONS[4])));
    assert!(second() == before, "both proposals can pass");
}
