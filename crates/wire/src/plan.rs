//! Moves that an operator has signed, and that its nodes carry out a few shards at a time.
//!
//! Each step is the next version of the map, and follows from the last one alone. So whichever node signs a version
//! signs the same map, and the operator knows the last of them without asking any node.

use serde::{Deserialize, Serialize};

use crate::Shards;
use crate::federation::{NodeInfo, Operator};

pub const STEP_SHARDS: usize = 16;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// In turn.
    pub moves: Vec<Move>,
    /// The nodes that the map drops once they have given up all their shards.
    pub leaving: Vec<u16>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Move {
    pub from: u16,
    pub to: u16,
    pub shards: Shards,
}

impl Plan {
    pub fn is_empty(&self) -> bool {
        self.moves.is_empty()
    }

    pub fn shards(&self) -> Shards {
        self.moves.iter().map(|planned| &planned.shards).collect()
    }
}

impl Operator {
    /// Makes a next map that lists the new nodes, and plans the moves that lead to `target`.
    pub fn plan_next_map(&mut self, target: Vec<NodeInfo>) {
        self.finish_plan();
        let with_present_shards = |node: &NodeInfo| NodeInfo {
            shards: self.nodes.numbered(node.number).map(|node| node.shards.clone()).unwrap_or_default(),
            ..node.clone()
        };
        let (mut nodes, mut plan) = (Vec::from_iter(target.iter().map(with_present_shards)), Plan::default());
        for giver in self.nodes.iter().filter(|node| !node.shards.is_empty()) {
            let heirs = target
                .iter()
                .filter(|heir| heir.number != giver.number && heir.shards.overlaps(&giver.shards));
            plan.moves.extend(heirs.map(|heir| Move {
                from: giver.number,
                to: heir.number,
                shards: &heir.shards & &giver.shards,
            }));
            if target.iter().all(|node| node.number != giver.number) {
                plan.leaving.push(giver.number);
                nodes.push(giver.clone());
            }
        }
        nodes.sort_by_key(|node| node.number);
        self.assign(nodes);
        self.plan = plan;
    }

    /// Returns the shards that it moves, if any were left.
    pub fn take_step(&mut self) -> Option<Shards> {
        let Move { from, to, shards: left } = self.plan.moves.first_mut()?;
        let shards: Shards = left.iter().take(STEP_SHARDS).collect();
        *left = &*left - &shards;
        let mut nodes = self.nodes.to_vec();
        for node in nodes.iter_mut().filter(|node| [*from, *to].contains(&node.number)) {
            node.shards = if node.number == *to { &node.shards | &shards } else { &node.shards - &shards };
        }
        nodes.retain(|node| !(node.shards.is_empty() && self.plan.leaving.contains(&node.number)));
        self.assign(nodes);
        self.plan.moves.retain(|planned| !planned.shards.is_empty());
        self.plan.leaving.retain(|_| !self.plan.moves.is_empty());
        Some(shards)
    }

    pub fn after_plan(&self) -> Operator {
        let mut operator = self.clone();
        operator.finish_plan();
        operator
    }

    /// The plan's versions stay unused. It is true only if no node has signed a further step.
    pub fn without_plan(&self) -> Operator {
        Operator { map_version: self.after_plan().map_version, plan: Plan::default(), ..self.clone() }
    }

    pub(crate) fn finish_plan(&mut self) {
        while self.take_step().is_some() {}
    }

    pub(crate) fn check_plan(&self) -> Result<(), String> {
        let Plan { moves, leaving } = &self.plan;
        let is_possible = |Move { from, to, shards }: &Move| {
            self.nodes.numbered(*from).is_some_and(|giver| giver.shards.covers(shards))
                && self.nodes.numbered(*to).is_some()
                && from != to
                && !leaving.contains(to)
                && !shards.is_empty()
        };
        let is_sound = leaving.len() <= moves.len().min(self.nodes.len())
            && moves.iter().map(|planned| planned.shards.len()).sum::<usize>() == self.plan.shards().len()
            && moves.iter().all(is_possible);
        is_sound.then_some(()).ok_or_else(|| "its planned moves do not fit its nodes".into())
    }
}
