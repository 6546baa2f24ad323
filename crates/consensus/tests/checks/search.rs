//! Visits the states that a scenario allows, looking for two certificates.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tessellate_wire::{Map, Rng};

use crate::model::{Model, State, Step};
use crate::scenarios::Scenario;

#[derive(Default)]
pub struct Verdict {
    pub states: usize,
    /// States in which a value is chosen after every fault has struck, which shows that the model gets there.
    pub decided_states: usize,
    /// Whether two values have had votes under one ballot.
    pub has_split_votes: bool,
    pub has_mixed_votes: bool,
    /// Whether an early proposal has had enough assents, and no promises yet.
    pub has_unjustified_assents: bool,
    pub fork: Option<Vec<Step>>,
}

pub fn check(scenario: &Scenario) -> Verdict {
    let mut model = Model::new(scenario);
    let start = model.start();
    let mut parents: Map<State, Option<(State, Step)>> = [(start, None)].into_iter().collect();
    let mut queue = VecDeque::from([start]);
    let mut verdict = Verdict::default();
    while let Some(state) = queue.pop_front() {
        if verdict.finds_fork_in(&mut model, &state) {
            let back = std::iter::successors(parents[&state], |(parent, _)| parents[parent]);
            let mut fork: Vec<Step> = back.map(|(_, step)| step).collect();
            fork.reverse();
            return Verdict { states: parents.len(), fork: Some(fork), ..verdict };
        }
        for step in model.steps_from(&state) {
            if let Some(next) = model.take(state, step).map(|next| next.sorted_from(scenario.special_seats()))
                && let Entry::Vacant(entry) = parents.entry(next)
            {
                entry.insert(Some((state, step)));
                queue.push_back(next);
            }
        }
    }
    Verdict { states: parents.len(), ..verdict }
}

/// For scenarios with too many states to visit: walks at random until nothing more can happen, many times.
pub fn sample(scenario: &Scenario, walks: usize) -> Verdict {
    let (mut model, mut rng) = (Model::new(scenario), Rng::seed_from_u64(0));
    let mut verdict = Verdict::default();
    for _ in 0..walks {
        let (mut state, mut path) = (model.start(), Vec::new());
        // A weight for each step, kept for the whole walk, makes some messages very late. Even odds would not.
        let (salt, waits_for_vote): (u64, bool) = (rng.random(), rng.random_bool(0.7));
        let weight = |step: &Step| 1u32 << (FixedState::with_seed(salt).hash_one(step) % 12);
        loop {
            let mut steps = model.steps_from(&state);
            // A fault matters most after its relay has voted, and a fork needs a second value.
            let is_early = |seat| waits_for_vote && model.node(&state, seat).votes.is_empty();
            steps.retain(|step| match *step {
                Step::Fault { seat } => !is_early(seat),
                Step::Propose { value, .. } => {
                    state.proposed.iter().all(|values| values >> value & 1 == 0) || scenario.has_equivocator
                }
                _ => true,
            });
            let next = std::iter::from_fn(|| {
                let step = *steps.choose_weighted(&mut rng, weight).ok()?;
                steps.retain(|other| *other != step);
                Some(step)
            })
            .find_map(|step| Some((step, model.take(state, step).filter(|next| *next != state)?)));
            let Some((step, next)) = next else { break };
            path.push(step);
            state = next;
        }
        verdict.states += path.len();
        if verdict.finds_fork_in(&mut model, &state) {
            return Verdict { fork: Some(path), ..verdict };
        }
    }
    verdict
}

impl Verdict {
    fn finds_fork_in(&mut self, model: &mut Model, state: &State) -> bool {
        let chosen = model.chosen_values(state);
        self.decided_states += usize::from(chosen == 1 && model.has_suffered_all(state));
        self.has_split_votes |= model.has_split_votes(state);
        self.has_mixed_votes |= model.has_mixed_votes(state);
        self.has_unjustified_assents |= !model.assented_early(state).is_empty();
        chosen > 1
    }
}
