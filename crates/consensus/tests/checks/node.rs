//! One relay in the model: the production acceptor and ledger, and everything that it has ever signed.

use serde::Serialize;
use tessellate_consensus::{Acceptor, Ledger};
use tessellate_wire::epoch::{
    Assented, Claim, Findings, Incarnations, PastVote, Promised, Proposal, Report, Voted,
};
use tessellate_wire::{RelayId, encode};

use crate::cast::{Cast, GROUP, accept};
use crate::scenarios::{Fault, Rule, Scenario};

#[derive(Clone, Serialize)]
pub struct Node {
    acceptor: Acceptor,
    ledger: Ledger,
    /// While recovering, how many peers' reports it has merged.
    merged: Option<usize>,
    is_lost: bool,
    pub is_upgraded: bool,
    pub faults_suffered: usize,
    attempts: u64,
    pub promises: Vec<Promised>,
    pub assents: Vec<Assented>,
    pub votes: Vec<Voted>,
}

impl Node {
    pub fn new() -> Node {
        Node {
            acceptor: empty_disk(),
            ledger: Ledger::default(),
            merged: None,
            is_lost: false,
            is_upgraded: false,
            faults_suffered: 0,
            attempts: 0,
            promises: Vec::new(),
            assents: Vec::new(),
            votes: Vec::new(),
        }
    }

    pub fn is_recovering(&self) -> bool {
        self.merged.is_some()
    }

    pub fn prepare(&mut self, cast: &Cast, scenario: &Scenario, seat: usize, device: usize) {
        let ballot = cast.ballot(device);
        self.acceptor.promise(&Claim { ballot, backing: Vec::new() });
        if self.acceptor.ballot() == ballot {
            let promised =
                self.acceptor.promised(GROUP, self.incarnations(scenario, seat), scenario.silent_to(seat));
            insert(&mut self.promises, promised);
        }
    }

    pub fn assent(&mut self, scenario: &Scenario, seat: usize, proposal: Proposal) {
        let assented = Assented { choice: proposal.choice, silent: scenario.silent_to(seat) };
        if self.acceptor.assent(&accept(proposal, Vec::new())).is_ok() {
            insert(&mut self.assents, assented);
        }
    }

    pub fn assent_early(&mut self, scenario: &Scenario, seat: usize, proposal: Proposal) -> bool {
        let assented = Assented { choice: proposal.choice, silent: scenario.silent_to(seat) };
        let assent = match scenario.keeps(Rule::AssentEarlyOnlyWithoutAVote) {
            true => Acceptor::assent_early,
            false => Acceptor::assent,
        };
        let is_promised = self.acceptor.ballot() == proposal.choice.ballot;
        let has_assented = is_promised && assent(&mut self.acceptor, &accept(proposal, Vec::new())).is_ok();
        if has_assented {
            insert(&mut self.assents, assented);
        }
        has_assented
    }

    pub fn accept(&mut self, scenario: &Scenario, seat: usize, vote: PastVote) {
        let choice = vote.choice;
        if self.acceptor.vote(&accept(vote.proposal(), Vec::new()), vote.assents).is_ok()
            || !scenario.keeps(Rule::KeepPromises)
        {
            let voted = Voted { choice, incarnations: self.incarnations(scenario, seat) };
            insert(&mut self.votes, voted);
        }
    }

    pub fn suffer(&mut self, cast: &Cast, scenario: &Scenario, seat: usize, fault: Fault) {
        self.faults_suffered += 1;
        if fault != Fault::Reboot {
            (self.acceptor, self.ledger) = (empty_disk(), Ledger::default());
        }
        self.is_lost |= fault == Fault::Wipe;
        if scenario.keeps(Rule::RecoverBeforeVoting) {
            self.reincarnate(cast, seat);
        }
    }

    /// Asks `peer`, takes its answer, and returns whether anything came of it.
    pub fn recover_from(&mut self, peer: &mut Node, cast: &Cast, scenario: &Scenario, seat: usize) -> bool {
        let own = self.ledger.own().expect("a recovering node has announced itself").clone();
        // A peer's first answer is the oldest, so a second one could only add to what is merged.
        let has_answered = peer.ledger.all().any(|held| *held == own);
        if has_answered || peer.is_lost && scenario.keeps(Rule::IgnoreEmptyDisks) {
            return false;
        }
        peer.ledger.record(&cast.federation, &own);
        let known = peer.ledger.all().cloned().collect();
        let report = Report { nonce: own.statement.nonce, known, findings: Findings::Nothing };
        for announcement in &report.known {
            self.ledger.record(&cast.federation, announcement);
        }
        if scenario.keeps(Rule::OutnumberOldLives)
            && !self.ledger.is_recorded_in(&report, &own.statement.shards)
        {
            self.reincarnate(cast, seat);
            return true;
        }
        let mut state = peer.acceptor.state().clone();
        if !scenario.keeps(Rule::MergeVotes) {
            state.voted.clear();
        }
        if !scenario.keeps(Rule::MergePromises) && state.voted.is_empty() {
            state.promised = Claim::ZERO;
        }
        assert!(self.acceptor.merge(&cast.federation, GROUP, &state, |device| cast.is_member(device)));
        let needed = if scenario.keeps(Rule::MergeThreePeers) { 3 } else { 2 };
        self.merged = self.merged.map(|merged| merged + 1).filter(|merged| *merged < needed);
        self.is_lost &= self.is_recovering();
        true
    }

    fn reincarnate(&mut self, cast: &Cast, seat: usize) {
        self.attempts += 1;
        self.ledger.reincarnate(&cast.relays[seat], 0, (0..4096).into(), self.attempts);
        self.merged = Some(0);
    }

    fn incarnations(&self, scenario: &Scenario, seat: usize) -> Incarnations {
        let known = self.ledger.incarnations(RelayId::ALL[seat], GROUP.shard());
        if scenario.keeps(Rule::ListIncarnations) { known } else { Incarnations::default() }
    }
}

fn empty_disk() -> Acceptor {
    let mut acceptor = Acceptor::default();
    acceptor.advance();
    acceptor
}

fn insert<T: Serialize + PartialEq>(set: &mut Vec<T>, item: T) {
    set.push(item);
    set.sort_by_cached_key(encode);
    set.dedup();
}
