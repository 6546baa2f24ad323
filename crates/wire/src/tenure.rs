//! Since when each shard has been with its owner, so that a node that missed some maps can tell where it has been.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::federation::{NodeInfo, Operator};
use crate::ids::{SHARDS, common_shards};

/// The last two moves of some shards of one owner, as map versions. Zero is the federation's start.
///
/// A version may be later than the true one, which only makes nodes trust their votes less.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tenure {
    pub shards: Range<u16>,
    /// Their owner has had them in every map from this one on.
    pub since: u64,
    /// One node had them in every map from this one to the one before `since`.
    pub former_since: u64,
}

impl Operator {
    /// The tenures of these shards. A map that lists none says only when each node last gained any shard.
    pub fn tenures_of(&self, shards: &Range<u16>) -> Vec<Tenure> {
        let implied = |node: &NodeInfo| Tenure {
            shards: node.shards.clone(),
            since: node.gained_at,
            former_since: node.gained_at.saturating_sub(1),
        };
        let implied = self.nodes.iter().filter(|_| self.tenures.is_empty()).map(implied);
        let cut = |tenure: Tenure| Tenure { shards: common_shards(&tenure.shards, shards), ..tenure };
        self.tenures.iter().cloned().chain(implied).map(cut).filter(|cut| !cut.shards.is_empty()).collect()
    }

    /// Makes `nodes` the next map, and notes which shards that moves.
    pub fn set_next_map(&mut self, mut nodes: Vec<NodeInfo>) {
        let version = self.map_version + 1;
        let mut tenures = Vec::new();
        for node in &mut nodes {
            for former in &self.nodes {
                let earlier = self.tenures_of(&common_shards(&former.shards, &node.shards));
                if former.number == node.number {
                    tenures.extend(earlier);
                } else if !earlier.is_empty() {
                    node.gained_at = version;
                    let moved = |old: Tenure| Tenure { since: version, former_since: old.since, ..old };
                    tenures.extend(earlier.into_iter().map(moved));
                }
            }
        }
        tenures.sort_unstable_by_key(|tenure| tenure.shards.start);
        tenures.dedup_by(|next, last| {
            let is_alike = (next.since, next.former_since) == (last.since, last.former_since);
            is_alike.then(|| last.shards.end = next.shards.end).is_some()
        });
        (self.map_version, self.nodes, self.tenures) = (version, nodes, tenures);
    }

    pub(crate) fn check_tenures(&self) -> Result<(), String> {
        let end = self.tenures.iter().try_fold(0, |end, Tenure { shards, .. }| {
            (shards.start == end && !shards.is_empty()).then_some(shards.end)
        });
        let is_whole = self.tenures.is_empty() || end == Some(SHARDS);
        is_whole.then_some(()).ok_or_else(|| "its tenures do not list every shard once, in order".into())
    }
}
