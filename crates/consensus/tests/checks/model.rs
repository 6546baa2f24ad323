//! The states of one slot, and the steps between them.
//!
//! A message stays deliverable forever once sent, and need never arrive, which covers loss, delay,
//! repetition and reordering. A proposer may send whatever acceptors would take as justified. Relays
//! that suffer no fault are interchangeable, so states that differ only in their order count as one.
//!
//! Assents are played out only for a proposer that signs two values. Any other's proposal counts as having them at
//! once, which allows all that real relays could do, and more. An early proposal's are played out until it is
//! justified, and it makes no difference whether its proposer or a relay has gathered the promises for that.

use tessellate_consensus::{Assents, Tally, Verifier, is_justified, is_valid_certificate};
use tessellate_wire::epoch::{PastVote, Promised, Proposal, Voted};
use tessellate_wire::{Map, RelayId, encode};

use crate::cast::{Cast, GROUP, SLOT, STRANGER, accept};
use crate::node::Node;
use crate::scenarios::{Rule, Scenario};

/// Seats are as they stood at that step.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Step {
    Prepare {
        seat: usize,
        device: usize,
    },
    Propose {
        device: usize,
        value: u8,
    },
    /// To the first device's proposal.
    Assent {
        seat: usize,
        value: u8,
    },
    /// To the early proposer's, which is signed with the first of these.
    AssentEarly {
        seat: usize,
        value: u8,
    },
    Accept {
        seat: usize,
        device: usize,
        value: u8,
    },
    Fault {
        seat: usize,
    },
    Recover {
        seat: usize,
        peer: usize,
    },
    /// Drops promises that no proposer can use any more.
    Prune {
        seat: usize,
        device: usize,
    },
}

/// Indexes [`Model::nodes`].
type NodeIndex = u32;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [NodeIndex; 5],
    /// For each device, a bit for each value that it has proposed.
    pub proposed: [u8; 3],
    /// The same for the values that the early proposer has signed without promises.
    early: u8,
}

impl State {
    pub fn sorted_from(mut self, seat: usize) -> State {
        self.nodes[seat..].sort_unstable();
        self
    }
}

const VALUES: [u8; 2] = [0, 1];
const LIAR: usize = 0;
/// A member with the highest ballot, whose signature a liar can have on anything.
const COLLUDER: usize = 2;

pub struct Model<'a> {
    cast: Cast,
    scenario: &'a Scenario,
    proposals: Vec<[Proposal; 2]>,
    votes: Vec<[PastVote; 2]>,
    nodes: Vec<Node>,
    indexes: Map<Vec<u8>, NodeIndex>,
    // Signatures are slow, so the production code answers each distinct question once.
    steps: Map<(Step, [NodeIndex; 2]), Option<[NodeIndex; 2]>>,
    justified: Map<Vec<u8>, bool>,
    justifiable: Map<Vec<u8>, bool>,
    assented: Map<Vec<u8>, bool>,
    certified: Map<Vec<u8>, bool>,
    chosen: Map<Vec<u8>, usize>,
}

impl Model<'_> {
    pub fn new(scenario: &Scenario) -> Model<'_> {
        let cast = Cast::new();
        let vote = |device| if scenario.has_assents(device) { Cast::vote } else { Cast::bare_vote };
        Model {
            votes: (0..=STRANGER)
                .map(|device| VALUES.map(|value| vote(device)(&cast, device, value)))
                .collect(),
            proposals: (0..=STRANGER)
                .map(|device| VALUES.map(|value| cast.proposal(device, value)))
                .collect(),
            cast,
            scenario,
            nodes: Vec::new(),
            indexes: Map::default(),
            steps: Map::default(),
            justified: Map::default(),
            justifiable: Map::default(),
            assented: Map::default(),
            certified: Map::default(),
            chosen: Map::default(),
        }
    }

    pub fn start(&mut self) -> State {
        State { nodes: [self.intern(Node::new()); 5], proposed: [0; 3], early: 0 }
    }

    pub fn steps_from(&mut self, state: &State) -> Vec<Step> {
        let mut steps = Vec::new();
        let options = (0..self.scenario.proposers).flat_map(|device| VALUES.map(|value| (device, value)));
        let (proposed, unproposed): (Vec<_>, Vec<_>) =
            options.partition(|(device, value)| state.proposed[*device] >> value & 1 == 1);
        let votable = self.votable(state);
        let is_early = |(device, value): &&(usize, u8)| {
            Some(*device) == self.scenario.early_proposer && self.may_sign(state, *device, *value)
        };
        let early: Vec<u8> = unproposed.iter().filter(is_early).map(|(_, value)| *value).collect();
        for seat in usize::from(self.scenario.has_liar)..5 {
            let node = self.node(state, seat);
            if self.scenario.fault(seat, node.faults_suffered).is_some() {
                steps.push(Step::Fault { seat });
            }
            if node.is_recovering() {
                steps.extend((0..5).filter(|peer| *peer != seat).map(|peer| Step::Recover { seat, peer }));
            } else {
                steps.extend((0..self.scenario.proposers).map(|device| Step::Prepare { seat, device }));
                let awaiting = proposed.iter().filter(|(device, _)| self.awaits_assents(*device));
                steps.extend(awaiting.map(|&(_, value)| Step::Assent { seat, value }));
                steps.extend(early.iter().map(|&value| Step::AssentEarly { seat, value }));
                steps.extend(votable.iter().map(|&(device, value)| Step::Accept { seat, device, value }));
            }
        }
        for (device, value) in unproposed {
            // The two values are interchangeable too, so the first proposal of all may as well be of the first.
            let is_mirror = value == 1 && state.proposed == [0; 3] && state.early == 0;
            if !is_mirror && self.may_sign(state, device, value) && self.is_justifiable(state, device, value)
            {
                steps.push(Step::Propose { device, value });
            }
        }
        steps
    }

    pub fn take(&mut self, mut state: State, step: Step) -> Option<State> {
        match step {
            Step::Propose { device, value } => state.proposed[device] |= 1 << value,
            Step::AssentEarly { value, .. } => {
                self.apply(&mut state, step)?;
                state.early |= 1 << value;
            }
            _ => self.apply(&mut state, step)?,
        }
        for device in 0..self.scenario.proposers {
            if matches!(step, Step::Prepare { .. } | Step::Propose { .. })
                && !self.may_propose(&state, device)
            {
                (0..5).try_for_each(|seat| self.apply(&mut state, Step::Prune { seat, device }))?;
            }
        }
        Some(state)
    }

    fn apply(&mut self, state: &mut State, step: Step) -> Option<()> {
        let (seat, peer) = match step {
            Step::Recover { seat, peer } => (seat, peer),
            Step::Prepare { seat, .. }
            | Step::Assent { seat, .. }
            | Step::AssentEarly { seat, .. }
            | Step::Accept { seat, .. }
            | Step::Fault { seat }
            | Step::Prune { seat, .. } => (seat, seat),
            Step::Propose { .. } => unreachable!("a proposal changes no relay"),
        };
        let key = (step, [state.nodes[seat], state.nodes[peer]]);
        if !self.steps.contains_key(&key) {
            let (mut node, mut other) = (self.node(state, seat).clone(), self.node(state, peer).clone());
            let after =
                self.run(step, &mut node, &mut other).then(|| [self.intern(node), self.intern(other)]);
            self.steps.insert(key, after);
        }
        let [node, other] = self.steps[&key]?;
        state.nodes[peer] = other;
        state.nodes[seat] = node;
        Some(())
    }

    fn run(&self, step: Step, node: &mut Node, peer: &mut Node) -> bool {
        let (cast, scenario) = (&self.cast, self.scenario);
        if let Step::Prepare { device, .. } | Step::Accept { device, .. } = step
            && scenario.is_upgrade()
        {
            if node.is_upgraded && !scenario.has_assents(device) {
                return false;
            }
            node.is_upgraded = scenario.has_assents(device);
        }
        match step {
            Step::Prepare { seat, device } => node.prepare(cast, scenario, seat, device),
            Step::Assent { seat, value } => {
                node.assent(scenario, seat, self.proposals[0][value as usize].clone())
            }
            Step::AssentEarly { seat, value } => {
                let device = scenario.early_proposer.expect("the step was on offer");
                return node.assent_early(scenario, seat, self.proposals[device][value as usize].clone());
            }
            Step::Accept { seat, device, value } => {
                node.accept(scenario, seat, self.votes[device][value as usize].clone())
            }
            Step::Fault { seat } => {
                let fault = scenario.fault(seat, node.faults_suffered).expect("the step was on offer");
                node.suffer(cast, scenario, seat, fault);
            }
            Step::Recover { seat, .. } => return node.recover_from(peer, cast, scenario, seat),
            Step::Prune { device, .. } => {
                let ballot = self.proposals[device][0].choice.ballot;
                node.promises.retain(|promised| promised.ballot != ballot);
            }
            Step::Propose { .. } => {}
        }
        true
    }

    fn awaits_assents(&self, device: usize) -> bool {
        self.scenario.has_assents(device) && self.scenario.has_equivocator && device == 0
    }

    /// The proposals that have been made, and have enough assents.
    fn votable(&mut self, state: &State) -> Vec<(usize, u8)> {
        let mut issued = self.issued(state);
        issued.retain(|&(device, value)| {
            !self.awaits_assents(device) || self.is_assented(state, device, value)
        });
        issued
    }

    /// The early proposals that have enough assents, and are not justified.
    pub fn assented_early(&mut self, state: &State) -> Vec<(usize, u8)> {
        let mut signed = self.signed_early(state);
        signed.retain(|&(device, value)| self.is_assented(state, device, value));
        signed
    }

    fn signed_early(&self, state: &State) -> Vec<(usize, u8)> {
        let all =
            self.scenario.early_proposer.into_iter().flat_map(|device| VALUES.map(|value| (device, value)));
        all.filter(|(device, value)| (state.early & !state.proposed[*device]) >> value & 1 == 1).collect()
    }

    fn is_assented(&mut self, state: &State, device: usize, value: u8) -> bool {
        let (cast, choice) = (&self.cast, self.proposals[device][value as usize].choice);
        let said = self.said(state, |node| &node.assents, |assented| assented.choice == choice);
        *self.assented.entry(encode(&(device, value, &said))).or_insert_with(|| {
            let mut assents = Assents::default();
            for (seat, said) in said.iter().enumerate() {
                said.iter().for_each(|assented| assents.add(cast.assent(seat, choice, assented.silent)));
            }
            if self.scenario.has_liar {
                assents.add(cast.assent(LIAR, choice, RelayId::ALL.into_iter().collect()));
            }
            assents.proof(choice).is_some()
        })
    }

    /// Whether honest relays have voted for both values under one ballot.
    pub fn has_split_votes(&self, state: &State) -> bool {
        let is_voted = |proposal: &Proposal| {
            (0..5).any(|seat| self.node(state, seat).votes.iter().any(|vote| vote.choice == proposal.choice))
        };
        self.proposals[0].iter().all(is_voted)
    }

    /// Whether honest relays have voted both with assents and without.
    pub fn has_mixed_votes(&self, state: &State) -> bool {
        let is_voted = |device: &usize| {
            let mut votes = (0..5).flat_map(|seat| &self.node(state, seat).votes);
            votes.any(|vote| vote.choice.ballot == self.proposals[*device][0].choice.ballot)
        };
        let voted =
            || (0..self.scenario.proposers).filter(is_voted).map(|device| self.scenario.has_assents(device));
        self.scenario.is_upgrade() && voted().any(|is_new| is_new) && voted().any(|is_new| !is_new)
    }

    /// The votes that a liar can claim as its own.
    fn claims(&mut self, state: &State) -> Vec<PastVote> {
        let mut invented = [self.issued(state), self.signed_early(state)].concat();
        invented.extend(VALUES.map(|value| (STRANGER, value)));
        invented.extend(
            VALUES.map(|value| (COLLUDER, value)).into_iter().filter(|_| self.scenario.has_equivocator),
        );
        let mut backed = [self.votable(state), self.assented_early(state)].concat();
        if !self.scenario.keeps(Rule::ProveReportedVotes) {
            backed.clone_from(&invented);
        }
        let vote = |(device, value): (usize, u8)| self.votes[device][value as usize].clone();
        let bare = invented.into_iter().map(vote).map(|vote| PastVote { assents: Vec::new(), ..vote });
        bare.chain(backed.into_iter().filter(|(device, _)| self.scenario.has_assents(*device)).map(vote))
            .collect()
    }

    fn may_propose(&self, state: &State, device: usize) -> bool {
        state.proposed[device].count_ones() < self.allowance(device)
    }

    fn may_sign(&self, state: &State, device: usize, value: u8) -> bool {
        let early = if self.scenario.early_proposer == Some(device) { state.early } else { 0 };
        (state.proposed[device] | early | 1 << value).count_ones() <= self.allowance(device)
    }

    /// How many values it signs under its ballot.
    fn allowance(&self, device: usize) -> u32 {
        if self.scenario.has_equivocator && device == 0 { 2 } else { 1 }
    }

    fn is_justifiable(&mut self, state: &State, device: usize, value: u8) -> bool {
        let proposal = self.proposals[device][value as usize].clone();
        let ballot = proposal.choice.ballot;
        let mut promises = self.said(state, |node| &node.promises, |promised| promised.ballot == ballot);
        if self.scenario.has_liar {
            let reports = self.claims(state).into_iter().map(|vote| vec![vote]).chain([Vec::new()]);
            let lie = |voted| Promised {
                group: GROUP,
                ballot,
                slot: SLOT,
                voted,
                silent: RelayId::ALL.into_iter().collect(),
                incarnations: Default::default(),
            };
            promises[LIAR] = reports.map(lie).collect();
        }
        let key = encode(&(device, value, &promises));
        if let Some(known) = self.justifiable.get(&key) {
            return *known;
        }
        let mut quorums = selections(&promises).into_iter().filter(|quorum| quorum.len() >= 3);
        let is_justifiable = quorums.any(|quorum| self.justifies(&quorum, &proposal));
        self.justifiable.insert(key, is_justifiable);
        is_justifiable
    }

    fn justifies(&mut self, quorum: &[(usize, &Promised)], proposal: &Proposal) -> bool {
        let (cast, scenario) = (&self.cast, self.scenario);
        let votes = || quorum.iter().flat_map(|(_, promised)| &promised.voted).map(|vote| vote.choice);
        let highest = votes().map(|choice| choice.ballot).max();
        let is_among_highest =
            votes().any(|vote| Some(vote.ballot) == highest && vote.value == proposal.choice.value);
        if !scenario.keeps(Rule::JustifyProposals)
            || !scenario.keeps(Rule::CountRivalValues) && is_among_highest
        {
            return true;
        }
        *self.justified.entry(encode(&(quorum, proposal))).or_insert_with(|| {
            let promises = quorum.iter().map(|(seat, promised)| cast.relays[*seat].sign((*promised).clone()));
            let is_member = |device: &_| cast.is_member(device) || !scenario.keeps(Rule::SignReportedVotes);
            is_justified(
                &cast.federation,
                &mut Verifier::default(),
                &accept(proposal.clone(), promises.collect()),
                is_member,
            )
        })
    }

    pub fn chosen_values(&mut self, state: &State) -> usize {
        let mut votes = self.said(state, |node| &node.votes, |_| true);
        if self.scenario.has_liar {
            let choice = |(device, value): (usize, u8)| self.proposals[device][value as usize].choice;
            let lie = |proposal| Voted { choice: choice(proposal), incarnations: Default::default() };
            votes[LIAR] = self.issued(state).into_iter().map(lie).collect();
        }
        let key = encode(&votes);
        if let Some(known) = self.chosen.get(&key) {
            return *known;
        }
        let mut values = Vec::new();
        for trio in selections(&votes).into_iter().filter(|trio| trio.len() == 3) {
            let choice = trio[0].1.choice;
            if trio.iter().all(|(_, vote)| vote.choice == choice)
                && !values.contains(&choice.value)
                && self.certifies(&trio)
            {
                values.push(choice.value);
            }
        }
        self.chosen.insert(key, values.len());
        values.len()
    }

    fn certifies(&mut self, votes: &[(usize, &Voted)]) -> bool {
        let cast = &self.cast;
        *self.certified.entry(encode(votes)).or_insert_with(|| {
            let mut tally = Tally::default();
            votes.iter().for_each(|(seat, vote)| tally.add(cast.relays[*seat].sign((*vote).clone())));
            tally
                .certificate(SLOT)
                .is_some_and(|certificate| is_valid_certificate(&cast.federation, &certificate))
        })
    }

    pub fn has_suffered_all(&self, state: &State) -> bool {
        (0..5).all(|seat| {
            let node = self.node(state, seat);
            !node.is_recovering() && self.scenario.fault(seat, node.faults_suffered).is_none()
        })
    }

    fn issued(&self, state: &State) -> Vec<(usize, u8)> {
        let all = (0..self.scenario.proposers).flat_map(|device| VALUES.map(|value| (device, value)));
        all.filter(|(device, value)| state.proposed[*device] >> value & 1 == 1).collect()
    }

    fn said<T: Clone>(
        &self,
        state: &State,
        kind: fn(&Node) -> &Vec<T>,
        keep: impl Fn(&T) -> bool,
    ) -> [Vec<T>; 5] {
        std::array::from_fn(|seat| {
            kind(self.node(state, seat)).iter().filter(|said| keep(said)).cloned().collect()
        })
    }

    pub fn node(&self, state: &State, seat: usize) -> &Node {
        &self.nodes[state.nodes[seat] as usize]
    }

    fn intern(&mut self, node: Node) -> NodeIndex {
        *self.indexes.entry(encode(&node)).or_insert_with(|| {
            self.nodes.push(node);
            self.nodes.len() as NodeIndex - 1
        })
    }
}

/// Every way to pick at most one message from each seat.
fn selections<T>(by_seat: &[Vec<T>; 5]) -> Vec<Vec<(usize, &T)>> {
    by_seat.iter().enumerate().fold(vec![Vec::new()], |without, (seat, messages)| {
        let with = without
            .iter()
            .flat_map(|picked| messages.iter().map(|message| [&picked[..], &[(seat, message)]].concat()));
        with.chain(without.iter().cloned()).collect()
    })
}
