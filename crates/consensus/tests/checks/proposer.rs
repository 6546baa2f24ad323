//! The committer's state machine, scripted.

use std::time::Duration;

use tessellate_consensus::{Proposer, Step, Verifier, early, is_justified};
use tessellate_wire::epoch::{Accept, Ballot, Claim, PastVote};
use tessellate_wire::{Hash, RelayId, StreamId, Time};

use crate::cast::{Cast, GROUP, SLOT, STRANGER};

struct Script {
    cast: Cast,
    proposer: Proposer,
    now: Time,
}

#[test]
fn three_promises_serve_one_slot_and_only_once_each_names_the_others_silent() {
    let mut script = Script::prepared();
    for seat in 0..3 {
        let silent = RelayId::ALL[3..4].iter().copied().collect();
        let promise = script.cast.promise_naming(silent, seat, script.cast.ballot(1), Vec::new());
        script.proposer.handle_promise(&script.cast.federation, promise, script.cast.mark(seat, 1));
    }
    script.promises(0..2, None);
    script.now = Time(0) + Duration::from_secs(60);
    assert!(matches!(script.poll(SLOT), Some(Step::Prepare(_))));
    assert_eq!(script.poll(SLOT), None);
    script.promises(2..3, None);
    assert_eq!(script.poll(SLOT), Some(Step::Choose));
    assert_eq!(script.propose(SLOT, 1).promises.len(), 3);
    assert!(matches!(script.poll(SLOT + 1), Some(Step::Prepare(_))));
}

#[test]
fn four_promises_serve_every_later_slot() {
    let mut script = Script::prepared();
    script.promises(0..4, None);
    for slot in SLOT..SLOT + 3 {
        assert_eq!(script.poll(slot), Some(Step::Choose));
        script.propose(slot, 1);
        assert_eq!(script.poll(slot), None);
    }
}

#[test]
fn kept_promises_that_no_longer_form_a_quorum_are_sought_again() {
    let mut script = Script::prepared();
    script.promises(0..4, None);
    assert_eq!(script.poll(SLOT), Some(Step::Choose));
    script.propose(SLOT, 1);
    for seat in 0..2 {
        let mut promised = script.cast.promise(seat, script.cast.ballot(1), Vec::new()).statement;
        promised.incarnations[2..4].iter_mut().for_each(|incarnation| incarnation.count = 1);
        let (promise, mark) = (script.cast.relays[seat].sign(promised), script.cast.mark(seat, 1));
        script.proposer.handle_promise(&script.cast.federation, promise, mark);
    }
    assert!(matches!(script.poll(SLOT + 1), Some(Step::Prepare(_))));
}

#[test]
fn a_reported_vote_is_finished_unless_it_is_invented() {
    for (voter, is_finished) in [(0, true), (STRANGER, false)] {
        let mut script = Script::prepared();
        script.promises(0..4, None);
        script.promises(4..5, Some(script.cast.vote(voter, 9)));
        let finishes = matches!(script.poll(SLOT), Some(Step::Accept(accept)) if accept.proposal.choice.value == Hash([9; 32]));
        assert_eq!(finishes, is_finished);
    }
}

#[test]
fn two_values_under_one_ballot_wait_until_only_one_could_be_chosen() {
    let mut script = Script::prepared();
    script.promises(0..2, Some(script.cast.bare_vote(0, 8)));
    script.promises(2..4, Some(script.cast.bare_vote(0, 9)));
    assert_eq!(script.poll(SLOT), None);
    script.promises(4..5, Some(script.cast.bare_vote(0, 8)));
    assert!(
        matches!(script.poll(SLOT), Some(Step::Accept(accept)) if accept.proposal.choice.value == Hash([8; 32]))
    );
}

#[test]
fn a_vote_with_assents_outranks_any_without_and_one_with_false_assents_voids_its_promise() {
    let spoilers: [fn(&mut PastVote); 4] = [
        |vote| vote.assents.clear(),
        |vote| vote.assents.truncate(3),
        |vote| vote.assents[3] = vote.assents[0].clone(),
        |vote| vote.assents[3].relay = RelayId::ALL[4],
    ];
    for spoil in spoilers {
        let mut script = Script::prepared();
        let mut invented = script.cast.vote(2, 9);
        spoil(&mut invented);
        script.promises(0..1, Some(invented));
        script.promises(1..2, Some(script.cast.vote(0, 8)));
        script.promises(2..5, None);
        let Some(Step::Accept(accept)) = script.poll(SLOT) else { panic!("no vote was finished") };
        assert_eq!(accept.proposal.choice.value, Hash([8; 32]));
    }
}

#[test]
fn a_lone_vote_without_assents_is_finished_only_if_a_relay_stays_unheard() {
    for is_fifth_heard in [true, false] {
        let mut script = Script::prepared();
        script.promises(0..1, Some(script.cast.bare_vote(0, 9)));
        script.promises(1..4, None);
        assert_eq!(script.poll(SLOT), None);
        if is_fifth_heard {
            script.promises(4..5, None);
            assert_eq!(script.poll(SLOT), Some(Step::Choose));
            script.propose(SLOT, 1);
        } else {
            script.now = script.proposer.deadline().unwrap();
            assert!(matches!(script.poll(SLOT), Some(Step::Accept(_))));
        }
    }
}

#[test]
fn a_lost_race_is_not_run_again_until_a_retry_is_due() {
    let mut script = Script::prepared();
    script.promises_to(script.cast.ballot(2), 0..5, None);
    assert_eq!(script.poll(SLOT), None);
    script.now = script.proposer.deadline().unwrap();
    assert!(matches!(script.poll(SLOT), Some(Step::Prepare(prepare)) if prepare.claim.ballot.round == 2));
}

#[test]
fn a_ballot_never_gets_a_second_value_in_a_slot() {
    let mut script = Script::prepared();
    script.promises(0..4, None);
    assert_eq!(script.poll(SLOT), Some(Step::Choose));
    let first = script.propose(SLOT, 1);
    assert_eq!(script.proposer.propose(script.now, SLOT, Hash::ZERO), None);
    script.proposer.stop();
    let claim = Claim { ballot: first.proposal.choice.ballot, backing: first.backing };
    script.proposer.begin(&script.cast.federation, claim);
    assert!(matches!(script.poll(SLOT), Some(Step::Prepare(prepare)) if prepare.claim.ballot.round == 2));
}

#[test]
fn an_early_proposal_is_left_to_relays_and_made_again_with_promises_once_they_are_late() {
    let mut script = Script::prepared();
    let early = script.proposer.propose_early(script.now, SLOT, Hash([1; 32])).unwrap();
    assert_eq!(script.proposer.propose_early(script.now, SLOT, Hash([2; 32])), None);
    script.promises(0..4, None);
    assert_eq!((script.poll(SLOT), script.proposer.is_free_to_choose()), (None, false));
    script.now = script.proposer.deadline().unwrap();
    let Some(Step::Accept(again)) = script.poll(SLOT) else { panic!("nothing is sent") };
    assert_eq!((again.proposal, again.promises.len()), (early.proposal, 4));
    assert_eq!(script.poll(SLOT + 1), Some(Step::Choose));
}

#[test]
fn a_ballot_with_an_early_proposal_gets_no_other_value() {
    for is_forced in [true, false] {
        let mut script = Script::prepared();
        script.proposer.propose_early(script.now, SLOT, Hash([1; 32])).unwrap();
        script.promises(0..4, is_forced.then(|| script.cast.vote(0, 0)));
        if !is_forced {
            script.proposer.begin(&script.cast.federation, Claim::ZERO);
        }
        assert!(matches!(script.poll(SLOT), Some(Step::Prepare(prepare)) if prepare.claim.ballot.round == 2));
        assert!(!script.proposer.may_propose_early());
    }
}

#[test]
fn relays_complete_an_early_proposal_only_with_promises_that_justify_it() {
    let mut script = Script::prepared();
    let (early, cast) =
        (script.proposer.propose_early(script.now, SLOT, Hash([1; 32])).unwrap(), &script.cast);
    let completed = |voted: [Option<u8>; 5], forged: usize| {
        let answer = |(seat, voted): (usize, Option<u8>)| {
            let voted = voted.map(|value| cast.vote(0, value)).into_iter().collect();
            let mut promise = cast.promise_naming(Default::default(), seat, cast.ballot(1), voted);
            promise.signature.0[0] ^= u8::from(seat == forged);
            (promise, cast.mark(seat, 1))
        };
        let (answers, verifier) =
            (Vec::from_iter(voted.into_iter().enumerate().map(answer)), &mut Verifier::default());
        let whole =
            early::complete(&cast.federation, verifier, &early, answers.iter(), |it| cast.is_member(it));
        whole.inspect(|whole| {
            assert!(is_justified(&cast.federation, verifier, whole, |it| cast.is_member(it)))
        })
    };
    assert_eq!(completed([None; 5], 0).unwrap().backing.len(), 3);
    assert!(completed([Some(0), None, None, None, None], 5).is_some());
    assert!(completed([Some(1), Some(1), None, None, None], 5).is_some());
    assert!(completed([Some(0), None, None, None, None], 1).is_none());
    assert!(completed([Some(0), Some(0), None, None, None], 5).is_none());
}

impl Script {
    fn prepared() -> Script {
        let cast = Cast::new();
        let mut proposer = Proposer::new(GROUP, cast.devices[1].clone(), StreamId([0; 8]));
        proposer.begin(&cast.federation, Claim::ZERO);
        let mut script = Script { cast, proposer, now: Time(0) };
        assert!(matches!(script.poll(SLOT), Some(Step::Prepare(_))));
        script
    }

    fn promises(&mut self, seats: std::ops::Range<usize>, voted: Option<PastVote>) {
        self.promises_to(self.cast.ballot(1), seats, voted);
    }

    fn promises_to(&mut self, ballot: Ballot, seats: std::ops::Range<usize>, voted: Option<PastVote>) {
        for seat in seats {
            let promise = self.cast.promise(seat, ballot, voted.iter().cloned().collect());
            self.proposer.handle_promise(&self.cast.federation, promise, self.cast.mark(seat, ballot.round));
        }
    }

    fn poll(&mut self, slot: u64) -> Option<Step> {
        self.proposer.poll(&self.cast.federation, self.now, slot, |device| self.cast.is_member(device))
    }

    fn propose(&mut self, slot: u64, value: u8) -> Accept {
        let accept = self.proposer.propose(self.now, slot, Hash([value; 32])).unwrap();
        assert!(is_justified(&self.cast.federation, &mut Verifier::default(), &accept, |device| self
            .cast
            .is_member(device)));
        accept
    }
}
