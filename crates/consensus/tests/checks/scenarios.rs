//! What the model is asked. Each rule is also taken away once, to show that the search would notice.

use tessellate_wire::{RelayId, RelaySet};

use crate::search::{Verdict, check, sample};

const WALKS: usize = 20_000;

#[derive(Debug, Clone, Copy)]
pub struct Scenario {
    pub proposers: usize,
    /// What may happen to each of the first seats, in order and at any time.
    pub faults: &'static [&'static [Fault]],
    /// The first relay signs anything.
    pub has_liar: bool,
    /// The first proposer may sign both values under its one ballot, and signs whatever a liar wants.
    pub has_equivocator: bool,
    /// Those of release 0.4, where votes wait for no assents. A relay serves them until it has served one of the rest.
    pub old_proposers: &'static [usize],
    /// This proposer may have its value assented to before it has promises.
    pub early_proposer: Option<usize>,
    /// Each honest relay names as silent the seats below its entry here.
    pub silent_below: [usize; 5],
    pub without: Option<Rule>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fault {
    /// The disk is intact, but the node cannot prove it.
    Reboot,
    /// The disk is back to what it held before the slot, and looks intact.
    Rollback,
    /// The disk is empty, and the node knows.
    Wipe,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rule {
    KeepPromises,
    JustifyProposals,
    CountRivalValues,
    SignReportedVotes,
    ProveReportedVotes,
    RecoverBeforeVoting,
    MergeThreePeers,
    MergeVotes,
    MergePromises,
    ListIncarnations,
    OutnumberOldLives,
    IgnoreEmptyDisks,
    AssentEarlyOnlyWithoutAVote,
}

const PLAIN: Scenario = Scenario {
    proposers: 2,
    faults: &[],
    has_liar: false,
    has_equivocator: false,
    old_proposers: &[],
    early_proposer: None,
    silent_below: [5; 5],
    without: None,
};
const ALL_OLD: &[usize] = &[0, 1, 2, 3];
const EQUIVOCATOR: Scenario = Scenario { has_equivocator: true, ..PLAIN };
/// Nobody hears the liar or the second relay, and the second hears nobody: the most silence that is safe.
const LIAR: Scenario = Scenario { has_liar: true, silent_below: [5, 5, 2, 2, 2], ..PLAIN };
const WIPE: Scenario = Scenario { faults: &[&[Fault::Wipe]], ..PLAIN };
const WIPED_TWICE: Scenario = Scenario { faults: &[&[Fault::Wipe, Fault::Wipe]], ..PLAIN };
const TWO_WIPES: Scenario = Scenario { faults: &[&[Fault::Wipe], &[Fault::Wipe]], ..PLAIN };

impl Scenario {
    pub fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    pub fn has_assents(&self, device: usize) -> bool {
        !self.old_proposers.contains(&device)
    }

    pub fn is_upgrade(&self) -> bool {
        !self.old_proposers.is_empty() && (0..self.proposers).any(|device| self.has_assents(device))
    }

    pub fn fault(&self, seat: usize, suffered: usize) -> Option<Fault> {
        self.faults.get(seat)?.get(suffered).copied()
    }

    pub fn special_seats(&self) -> usize {
        let alike =
            self.silent_below.iter().rev().take_while(|below| **below == self.silent_below[4]).count();
        self.faults.len().max(self.has_liar.into()).max(5 - alike)
    }

    pub fn silent_to(&self, seat: usize) -> RelaySet {
        RelayId::ALL.into_iter().take(self.silent_below[seat]).collect()
    }

    /// Up to one fault, every state is visited. `MODEL_WALKS` sets how hard the rest are sampled.
    fn search(&self) -> Verdict {
        let is_odd = self.has_equivocator && !self.has_liar
            || self.early_proposer.is_some() && !self.faults.is_empty();
        let faults = self.faults.concat().len() + usize::from(is_odd);
        let walks = std::env::var("MODEL_WALKS").map_or(WALKS, |walks| walks.parse().unwrap());
        if faults <= 1 { check(self) } else { sample(self, walks) }
    }

    fn assert_safe(self) -> Verdict {
        let verdict = self.search();
        println!("{self:?}: {} states", verdict.states);
        assert_eq!(verdict.fork, None);
        assert!(verdict.decided_states > 0);
        verdict
    }

    fn assert_forks(self) {
        let verdict = self.search();
        let fork = verdict.fork.unwrap_or_else(|| panic!("no fork in {self:?}"));
        println!("{self:?}: a fork in {} steps after {} states: {fork:?}", fork.len(), verdict.states);
    }

    fn assert_needs(self, rule: Rule) {
        Scenario { without: Some(rule), ..self }.assert_forks();
    }
}

#[test]
fn three_proposers() {
    Scenario { proposers: 3, ..PLAIN }.assert_safe();
    PLAIN.assert_needs(Rule::KeepPromises);
    PLAIN.assert_needs(Rule::JustifyProposals);
}

#[test]
fn a_member_that_proposes_two_values() {
    assert!(!EQUIVOCATOR.assert_safe().has_split_votes);
    let earlier = Scenario { old_proposers: ALL_OLD, ..EQUIVOCATOR };
    assert!(earlier.assert_safe().has_split_votes);
    earlier.assert_needs(Rule::CountRivalValues);
}

#[test]
fn a_lying_relay() {
    Scenario { proposers: 3, ..LIAR }.assert_safe();
    let earlier = Scenario { old_proposers: ALL_OLD, ..LIAR };
    earlier.assert_safe();
    earlier.assert_needs(Rule::SignReportedVotes);
}

#[test]
fn a_lying_relay_can_fork_only_once_two_honest_ones_both_name_the_other_two_silent() {
    Scenario { silent_below: [5, 2, 2, 2, 3], ..LIAR }.assert_safe();
    Scenario { silent_below: [5, 0, 0, 3, 3], ..LIAR }.assert_forks();
}

#[test]
fn a_wiped_disk() {
    WIPE.assert_safe();
}

#[test]
fn each_step_of_recovery_is_needed() {
    for rule in [
        Rule::RecoverBeforeVoting,
        Rule::MergeThreePeers,
        Rule::MergeVotes,
        Rule::MergePromises,
        Rule::ListIncarnations,
    ] {
        WIPE.assert_needs(rule);
    }
}

#[test]
fn a_lying_relay_and_a_member_together_cannot_fork() {
    let together = Scenario { has_equivocator: true, ..LIAR };
    assert!(!together.assert_safe().has_split_votes);
    together.assert_needs(Rule::ProveReportedVotes);
    Scenario { old_proposers: ALL_OLD, ..together }.assert_forks();
}

#[test]
fn relays_that_are_upgraded_in_turn_while_a_slot_is_open() {
    for old_proposers in [&[0][..], &[0, 1], &[0, 2]] {
        assert!(Scenario { proposers: 3, old_proposers, ..PLAIN }.assert_safe().has_mixed_votes);
    }
    for scenario in [LIAR, EQUIVOCATOR, WIPE] {
        assert!(Scenario { old_proposers: &[0], ..scenario }.assert_safe().has_mixed_votes);
    }
    Scenario { old_proposers: &[0], ..PLAIN }.assert_needs(Rule::JustifyProposals);
}

/// It is the middle one of three, so a value may be chosen below it, and its own may bind the one above.
#[test]
fn an_early_proposal_beside_a_lying_relay() {
    let early = Scenario { proposers: 3, early_proposer: Some(1), ..LIAR };
    assert!(early.assert_safe().has_unjustified_assents);
    early.assert_needs(Rule::AssentEarlyOnlyWithoutAVote);
}

#[test]
fn an_early_proposal_by_a_member_that_proposes_two_values() {
    for scenario in [EQUIVOCATOR, Scenario { has_equivocator: true, ..LIAR }] {
        let verdict = Scenario { early_proposer: Some(0), ..scenario }.assert_safe();
        assert!(verdict.has_unjustified_assents && !verdict.has_split_votes);
    }
}

#[test]
fn an_early_proposal_beside_lost_and_old_disks() {
    let rollback = Scenario { faults: &[&[Fault::Rollback], &[Fault::Reboot]], ..PLAIN };
    for scenario in [WIPE, WIPED_TWICE, TWO_WIPES, rollback] {
        assert!(Scenario { early_proposer: Some(1), ..scenario }.assert_safe().has_unjustified_assents);
    }
}

#[test]
fn a_disk_that_is_wiped_twice() {
    WIPED_TWICE.assert_safe();
    WIPED_TWICE.assert_needs(Rule::OutnumberOldLives);
}

#[test]
fn two_wiped_disks() {
    TWO_WIPES.assert_needs(Rule::IgnoreEmptyDisks);
    TWO_WIPES.assert_safe();
}

#[test]
fn an_old_disk_while_another_relay_reboots() {
    Scenario { faults: &[&[Fault::Rollback], &[Fault::Reboot]], ..PLAIN }.assert_safe();
}

#[test]
fn a_wiped_disk_and_a_member_that_proposes_two_values() {
    Scenario { has_equivocator: true, ..WIPE }.assert_safe();
}

#[test]
fn a_wiped_disk_and_an_unnoticed_old_one_together_can_fork() {
    Scenario { faults: &[&[Fault::Wipe], &[Fault::Rollback]], ..PLAIN }.assert_forks();
}
