//! Where a relay's shards have been, as far as one disk knows.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessellate_wire::Shards;
use tessellate_wire::epoch::{Past, WholeVotes};
use tessellate_wire::federation::Operator;
use tessellate_wire::tenure::Tenure;

/// Enough for all shards to move several times, a step at a time.
const MOST_TENURES: usize = 2048;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Trail {
    pub past: Past,
    /// How many the relay has had. A new key can sign other maps under the same versions.
    keys: usize,
    /// Shards whose votes have been gathered, and the keepers whose records have yet to follow.
    pub gathered: Shards,
    pub awaited: BTreeSet<u16>,
    /// Those whose votes the disk has erased or began without, and has not had since. No operator can vouch for them.
    pub emptied: Shards,
}

impl Trail {
    /// For a disk that shows no sign of loss.
    pub fn beginning_at(map_version: u64, operator: &Operator) -> Trail {
        let past = Past { map_version, speaks_after: Some(map_version), ..Past::default() };
        Trail { past, keys: operator.keys.len(), ..Trail::default() }
    }

    pub fn follow(&mut self, operator: &Operator) {
        if self.keys != operator.keys.len() {
            (self.keys, self.past) = (operator.keys.len(), Past::default());
        }
        // An empty disk may have been started with an old file. A map that it learns is current.
        if std::mem::replace(&mut self.past.map_version, operator.map_version) < operator.map_version {
            self.past.speaks_after.get_or_insert(operator.map_version);
        }
        self.note_tenures(operator);
        if !operator.plan.is_empty() && self.newest_tenure() <= operator.map_version {
            self.note_tenures(&operator.after_plan());
        }
    }

    pub fn note_whole(&mut self, whole: WholeVotes) {
        self.gathered = &self.gathered & &whole.shards;
        self.emptied = &self.emptied - &whole.shards;
        self.drop_votes(&whole.shards);
        self.past.whole.push(whole);
    }

    pub fn drop_votes(&mut self, shards: &Shards) {
        self.past.whole.iter_mut().for_each(|whole| whole.shards = &whole.shards - shards);
        self.past.whole.retain(|whole| !whole.shards.is_empty());
    }

    pub fn note_loss(&mut self) {
        (self.past.speaks_after, self.past.whole) = Default::default();
    }

    fn newest_tenure(&self) -> u64 {
        self.past.tenures.last().map_or(0, |(_, tenure)| tenure.since)
    }

    fn note_tenures(&mut self, operator: &Operator) {
        let (newest, seen) = (self.newest_tenure(), &mut self.past.tenures);
        for tenure in operator.tenures.iter().filter(|tenure| tenure.since > newest) {
            for node in operator.nodes.iter().filter(|node| node.shards.overlaps(&tenure.shards)) {
                seen.push((node.number, Tenure { shards: &tenure.shards & &node.shards, ..*tenure }));
            }
        }
        seen.sort_by_key(|(_, tenure)| tenure.since);
        seen.drain(..seen.len().saturating_sub(MOST_TENURES));
    }
}

/// The shards of `owner`'s tenures for which these nodes' disks together have every vote. One of them must have been
/// whole, and each owner since must be among them with the disk that it had.
pub fn traceable(pasts: &BTreeMap<u16, Past>, owner: u16, tenures: Vec<Tenure>) -> Shards {
    let whole_from = |version: u64| {
        let all = pasts.values().flat_map(|past| &past.whole);
        Shards::from_iter(all.filter(|whole| whole.owned_in >= version).map(|whole| &whole.shards))
    };
    let (mut found, mut open) =
        (Shards::default(), Vec::from_iter(tenures.into_iter().map(|it| (owner, it))));
    while let Some((owner, Tenure { shards, since, former_since })) = open.pop() {
        let speaks = pasts.get(&owner).and_then(|past| past.speaks_after).is_some_and(|after| after < since);
        found = &found | &(&shards & &whole_from(if speaks { former_since } else { since }));
        let mut left = &shards - &found;
        for (former, tenure) in pasts.values().flat_map(|past| &past.tenures) {
            if speaks && former_since < since && tenure.since == former_since && tenure.shards.overlaps(&left)
            {
                open.push((*former, Tenure { shards: &tenure.shards & &left, ..*tenure }));
                left = &left - &tenure.shards;
            }
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trail_breaks_at_an_owner_that_is_silent_or_has_another_disk() {
        let tenure = |since, former_since| Tenure { shards: Shards::all(), since, former_since };
        let whole = vec![WholeVotes { shards: Shards::all(), owned_in: 1, life: Default::default() }];
        let first =
            Past { speaks_after: Some(1), tenures: vec![(1, tenure(2, 0))], whole, ..Past::default() };
        let is_traced = |second: Option<Option<u64>>| {
            let second = second.map(|speaks_after| (1, Past { speaks_after, ..Past::default() }));
            !traceable(&second.into_iter().chain([(0, first.clone())]).collect(), 0, vec![tenure(3, 2)])
                .is_empty()
        };
        assert_eq!(
            [Some(Some(1)), Some(Some(2)), Some(None), None].map(is_traced),
            [true, false, false, false]
        );
    }
}
