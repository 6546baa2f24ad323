//! Checks on single messages, which the model takes for granted.

use tessellate_consensus::{
    Acceptor, Ledger, Tally, Verifier, is_fork, is_justified, is_valid_certificate, is_valid_claim,
};
use tessellate_wire::epoch::{
    Accept, AcceptorState, Ballot, Certificate, Choice, Claim, PastVote, Promised, Proposal, Voted,
};
use tessellate_wire::{DeviceId, Hash, NodeId, RelayId, RelaySigner, Shard};

use crate::cast::{Cast, GROUP, SLOT, STRANGER, accept};

#[test]
fn a_certificate_needs_three_relays_that_signed_this_very_choice() {
    let cast = Cast::new();
    let good = certificate(&cast, 1);
    assert!(is_valid_certificate(&cast.federation, &good));
    let changes: [fn(&mut Certificate); 5] = [
        |certificate| certificate.votes.truncate(2),
        |certificate| certificate.votes[2] = certificate.votes[0].clone(),
        |certificate| certificate.votes[2].relay = RelayId::ALL[4],
        |certificate| certificate.choice.value = Hash::ZERO,
        |certificate| certificate.choice.slot += 1,
    ];
    for change in changes {
        let mut bad = good.clone();
        change(&mut bad);
        assert!(!is_valid_certificate(&cast.federation, &bad));
    }
    assert!(is_fork(&cast.federation, &[good.clone(), certificate(&cast, 2)]));
    assert!(!is_fork(&cast.federation, &[good.clone(), good]));
}

#[test]
fn a_round_needs_a_majority_in_the_round_before() {
    let cast = Cast::new();
    let is_valid = |round, marks: &[(usize, u64)]| {
        let backing = marks.iter().map(|(seat, round)| cast.mark(*seat, *round)).collect();
        is_valid_claim(
            &cast.federation,
            &mut Verifier::default(),
            GROUP,
            &Claim { ballot: Ballot { round, ..cast.ballot(0) }, backing },
        )
    };
    assert!(is_valid(1, &[]) && is_valid(6, &[(0, 5), (1, 5), (4, 9)]));
    assert!(!is_valid(2, &[]));
    assert!(!is_valid(7, &[(0, 5), (1, 9), (4, 9)]));
    assert!(!is_valid(6, &[(0, 5), (0, 5), (4, 5)]));
}

#[test]
fn a_promise_covers_its_own_slot_and_among_four_later_ones_too() {
    let cast = Cast::new();
    let is_enough = |others, slot| {
        let promise = |seat| cast.promise(seat, cast.ballot(1), Vec::new());
        let last = cast.relays[4].sign(Promised { slot, ..promise(4).statement });
        let accept = accept(cast.proposal(1, 1), (0..others).map(promise).chain([last]).collect());
        is_justified(&cast.federation, &mut Verifier::default(), &accept, |device| cast.is_member(device))
    };
    assert!(is_enough(3, SLOT - 1) && is_enough(3, SLOT) && !is_enough(3, SLOT + 1));
    assert!(!is_enough(2, SLOT - 1) && is_enough(2, SLOT) && !is_enough(2, SLOT + 1));
}

#[test]
fn a_verifier_remembers_only_what_it_checked() {
    let (cast, mut verifier) = (Cast::new(), Verifier::default());
    let mut mark = cast.mark(0, 1);
    assert!(verifier.is_valid(&cast.federation, &mark));
    mark.statement.round = 2;
    assert!((0..2).all(|_| !verifier.is_valid(&cast.federation, &mark)));
}

#[test]
fn a_stranger_cannot_propose() {
    let cast = Cast::new();
    let promises = (0..3).map(|seat| cast.promise(seat, cast.ballot(STRANGER), Vec::new())).collect();
    assert!(!is_justified(
        &cast.federation,
        &mut Verifier::default(),
        &accept(cast.proposal(STRANGER, 1), promises),
        |device| cast.is_member(device)
    ));
}

#[test]
fn a_relay_can_propose_only_what_the_promises_force() {
    let cast = Cast::new();
    let key = &cast.relays[0].secret;
    let ballot = Ballot { round: 2, device: DeviceId(key.public().0), ..cast.ballot(0) };
    let proposal = |value| {
        let choice = Choice { ballot, ..cast.proposal(0, value).choice };
        Proposal { choice, signature: key.sign(&choice) }
    };
    let is_allowed = |reported: Option<PastVote>, value| {
        let promises = (0..4).map(|seat| cast.promise(seat, ballot, reported.iter().cloned().collect()));
        let backing = (0..3).map(|seat| cast.mark(seat, 1)).collect();
        let accept = Accept { proposal: proposal(value), backing, promises: promises.collect() };
        is_justified(&cast.federation, &mut Verifier::default(), &accept, |device| cast.is_member(device))
    };
    assert!(is_allowed(Some(cast.vote(0, 1)), 1));
    assert!(!is_allowed(Some(cast.vote(0, 1)), 2) && !is_allowed(None, 1));
    assert!(!is_allowed(Some(PastVote::new(&proposal(1), Vec::new())), 1));
}

#[test]
fn a_recovering_acceptor_takes_nothing_that_a_peer_could_have_made_up() {
    let cast = Cast::new();
    let claim = |ballot| Claim { ballot, backing: Vec::new() };
    let genuine = AcceptorState {
        slot: SLOT,
        promised: claim(cast.ballot(STRANGER)),
        voted: vec![cast.vote(0, 1)],
        assented: Some(cast.proposal(0, 1).choice),
    };
    let merges = |state: &AcceptorState| {
        let mut acceptor = Acceptor::default();
        acceptor.advance();
        acceptor.merge(&cast.federation, GROUP, state, |device| cast.is_member(device))
    };
    assert!(merges(&genuine));
    assert!(!merges(&AcceptorState { slot: SLOT + 1, ..genuine.clone() }));
    assert!(!merges(&AcceptorState { voted: vec![cast.vote(STRANGER, 1)], ..genuine.clone() }));
    let borrowed = PastVote { assents: cast.vote(0, 2).assents, ..cast.vote(0, 1) };
    assert!(!merges(&AcceptorState { voted: vec![borrowed], ..genuine.clone() }));
    assert!(!merges(&AcceptorState {
        promised: claim(Ballot { round: u64::MAX, ..cast.ballot(0) }),
        ..genuine
    }));
}

#[test]
fn an_acceptor_keeps_an_assent_that_it_has_taken_over() {
    let cast = Cast::new();
    let assents_after = |reported: &[u8], value| {
        let mut acceptor = Acceptor::default();
        acceptor.advance();
        for value in reported {
            let (promised, assented) = (
                Claim { ballot: cast.ballot(0), backing: Vec::new() },
                Some(cast.proposal(0, *value).choice),
            );
            let state = AcceptorState { slot: SLOT, promised, voted: Vec::new(), assented };
            assert!(acceptor.merge(&cast.federation, GROUP, &state, |device| cast.is_member(device)));
        }
        let is_taken = acceptor.assent(&accept(cast.proposal(0, value), Vec::new())).is_ok();
        assert_eq!(acceptor.assent(&accept(cast.proposal(1, value), Vec::new())), Ok(()));
        is_taken
    };
    assert!(assents_after(&[1], 1) && !assents_after(&[1], 2));
    assert!(!assents_after(&[1, 2], 1) && !assents_after(&[1, 2], 2));
}

#[test]
fn an_incarnation_counts_only_for_its_shards_and_only_if_its_relay_signed_it() {
    let cast = Cast::new();
    let announce = |signer: &RelaySigner| {
        let mut ledger = Ledger::default();
        ledger.reincarnate(signer, 1, (10..20).into(), 0);
        ledger.own().unwrap().clone()
    };
    let mut ledger = Ledger::default();
    let impostor = RelaySigner { relay: RelayId::ALL[1], ..cast.relays[2].clone() };
    assert!(!ledger.record(&cast.federation, &announce(&impostor)));
    assert!(ledger.record(&cast.federation, &announce(&cast.relays[1])));
    let count = |shard| ledger.incarnations(RelayId::ALL[0], Shard(shard))[1].count;
    assert_eq!([9, 10, 19, 20].map(count), [0, 1, 1, 0]);
    let former_owner = NodeId { relay: RelayId::ALL[1], number: 0 };
    assert!(
        ledger.is_replaced(former_owner, &(0..11).into())
            && !ledger.is_replaced(former_owner, &(0..10).into())
    );
}

#[test]
fn a_ledger_stays_small_and_has_room_for_a_node_whose_shards_keep_changing() {
    let cast = Cast::new();
    let (mut own, mut ledger) = (Ledger::default(), Ledger::default());
    for round in 0..40 {
        let shards = (0..4096u16).step_by(2).filter(|shard| *shard != 2 * round).collect();
        own.reincarnate(&cast.relays[1], 0, shards, 0);
        assert!(ledger.record(&cast.federation, own.own().unwrap()));
        assert!(tessellate_wire::encode(&ledger).len() < 80_000);
    }
    let count = |shard| ledger.incarnations(RelayId::ALL[0], Shard(shard))[1].count;
    assert_eq!([0, 1, 78].map(count), [40, 0, 39]);
}

fn certificate(cast: &Cast, value: u8) -> Certificate {
    let mut tally = Tally::default();
    let vote = Voted { choice: cast.proposal(0, value).choice, incarnations: Default::default() };
    cast.relays[..3].iter().for_each(|relay| tally.add(relay.sign(vote.clone())));
    tally.certificate(SLOT).unwrap()
}
