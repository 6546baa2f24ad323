//! Since when each shard has been with its owner, so that a node that missed some maps can tell where it has been.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Shards;
use crate::federation::{NodeInfo, Operator};
use crate::ids::SHARDS;

/// The last two moves of some shards, as map versions. Zero is the federation's start.
///
/// A version may be later than the true one, which only makes nodes trust their votes less.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tenure {
    pub shards: Shards,
    /// Their owner has had them in every map from this one on.
    pub since: u64,
    /// One node had them in every map from this one to the one before `since`.
    pub former_since: u64,
}

impl Operator {
    /// The tenures of these shards. A map that lists none says only when each node last gained any shard.
    pub fn tenures_of(&self, shards: &Shards) -> Vec<Tenure> {
        let implied = |node: &NodeInfo| Tenure {
            shards: node.shards.clone(),
            since: node.gained_at,
            former_since: node.gained_at.saturating_sub(1),
        };
        let implied = self.nodes.iter().filter(|_| self.tenures.is_empty()).map(implied);
        let cut = |tenure: Tenure| Tenure { shards: &tenure.shards & shards, ..tenure };
        self.tenures.iter().cloned().chain(implied).map(cut).filter(|cut| !cut.shards.is_empty()).collect()
    }

    /// Makes `nodes` the next map after all that are planned.
    pub fn set_next_map(&mut self, nodes: Vec<NodeInfo>) {
        self.finish_plan();
        self.assign(nodes);
    }

    /// Makes `nodes` the very next map, and notes which shards that moves.
    pub(crate) fn assign(&mut self, mut nodes: Vec<NodeInfo>) {
        let version = self.map_version + 1;
        let mut moved = Shards::default();
        for node in &mut nodes {
            let earlier = self.nodes.numbered(node.number);
            let gained = earlier.map_or(node.shards.clone(), |earlier| &node.shards - &earlier.shards);
            if !gained.is_empty() {
                (node.gained_at, moved) = (version, &moved | &gained);
            }
        }
        let mut alike: BTreeMap<(u64, u64), Shards> = BTreeMap::new();
        for Tenure { shards, since, former_since } in self.tenures_of(&Shards::all()) {
            let parts = [((since, former_since), &shards - &moved), ((version, since), &shards & &moved)];
            for (versions, part) in parts.into_iter().filter(|(_, part)| !part.is_empty()) {
                alike.entry(versions).and_modify(|all| *all = &*all | &part).or_insert(part);
            }
        }
        let tenures =
            alike.into_iter().map(|((since, former_since), shards)| Tenure { shards, since, former_since });
        (self.map_version, self.nodes, self.tenures) = (version, nodes.into(), tenures.collect());
    }

    pub(crate) fn check_tenures(&self) -> Result<(), String> {
        let sets = || self.tenures.iter().map(|tenure| &tenure.shards);
        let is_whole = Shards::from_iter(sets()) == Shards::all()
            && sets().map(Shards::len).sum::<usize>() == usize::from(SHARDS)
            && !sets().any(Shards::is_empty);
        (self.tenures.is_empty() && self.plan.is_empty() || is_whole)
            .then_some(())
            .ok_or_else(|| "its tenures do not list every shard once".into())
    }
}
