//! Which item was inserted after which, as far as that decides whether every document puts them in one order.
//!
//! Call an item a *child* of its left neighbour. Yjs keeps each item's descendants together behind it, and orders
//! children by their clients and right neighbours, whatever the order in which they arrive. Two kinds of right
//! neighbour defeat that, so documents are told of another. Yjs's own undo names the first kind now and then.

use std::collections::BTreeMap;

use super::block::{Anchor, Block};
use super::ids::Id;

#[derive(Default)]
pub(super) struct Lineage {
    /// Ids in sequences, in runs within which each is a child of the one before.
    runs: BTreeMap<Id, Run>,
    mended: BTreeMap<Id, Mended>,
}

#[derive(Clone, Copy)]
struct Run {
    end: u32,
    /// Of its first id: the left neighbour, and how many ancestors it has.
    parent: Option<Id>,
    depth: u64,
}

/// The right neighbour that a block names, and the one that documents are told of.
#[derive(Clone, Copy)]
struct Mended {
    end: u32,
    named: Id,
    shown: Option<Id>,
}

impl Lineage {
    /// Takes a block of a sequence whose neighbours are here, and returns it as documents must get it.
    pub fn admit<'a>(&mut self, block: Block<'a>) -> Block<'a> {
        let (ids, [parent, right]) = (block.ids, block.neighbours());
        let earlier = parent.filter(|id| (id.client, id.clock + 1) == (ids.client, ids.start));
        if let Some(named) = right {
            // A block's later ids fare as its first, however it has been cut.
            let inherited = earlier.and_then(|earlier| self.mended_at(earlier, named));
            let shown = inherited.unwrap_or_else(|| self.stable_right(ids.client, parent, named));
            if shown != right {
                self.mended.insert(ids.first(), Mended { end: ids.end, named, shown });
            }
        }
        match earlier.and_then(|earlier| self.runs.range_mut(..=earlier).next_back()) {
            Some((_, run)) => run.end = ids.end,
            None => {
                _ = self
                    .runs
                    .insert(ids.first(), Run { end: ids.end, parent, depth: self.depth_after(parent) })
            }
        }
        self.as_shown(block)
    }

    /// Any copy of a block that has been admitted, as documents have it.
    pub fn as_shown<'a>(&self, block: Block<'a>) -> Block<'a> {
        let [left, right] = block.neighbours();
        match right.and_then(|named| self.mended_at(block.ids.first(), named)) {
            Some(right) => Block { anchor: Anchor::Between { left, right }, ..block },
            None => block,
        }
    }

    fn stable_right(&self, client: u64, left: Option<Id>, right: Id) -> Option<Id> {
        // Libraries cut a run at both neighbours, and then take the wrong piece for the left one.
        if left
            .is_some_and(|left| self.run_of(left).is_some_and(|(first, _)| (first..=left).contains(&right)))
        {
            return None;
        }
        match self.ancestor_at(right, self.depth_after(left)) {
            // The item would pass this sibling, and stop among whichever of its descendants had arrived.
            Some((sibling, parent)) if parent == left && sibling.client < client => Some(sibling),
            _ => Some(right),
        }
    }

    /// The id's ancestor that has this many itself, with that one's parent. It is the id for neighbours that met.
    fn ancestor_at(&self, mut id: Id, depth: u64) -> Option<(Id, Option<Id>)> {
        loop {
            let (first, run) = self.run_of(id)?;
            let Some(offset) = depth.checked_sub(run.depth) else {
                id = run.parent?;
                continue;
            };
            let at = |offset: u64| Id { clock: first.clock + offset as u32, ..first };
            return (offset <= u64::from(id.clock - first.clock))
                .then(|| (at(offset), offset.checked_sub(1).map(at).or(run.parent)));
        }
    }

    fn depth_after(&self, parent: Option<Id>) -> u64 {
        let depth =
            |id: Id| self.run_of(id).map(|(first, run)| run.depth + u64::from(id.clock - first.clock));
        parent.and_then(depth).map_or(0, |depth| depth + 1)
    }

    fn run_of(&self, id: Id) -> Option<(Id, Run)> {
        let (&first, &run) = self.runs.range(..=id).next_back()?;
        (first.client == id.client && id.clock < run.end).then_some((first, run))
    }

    fn mended_at(&self, id: Id, named: Id) -> Option<Option<Id>> {
        let (first, mended) = self.mended.range(..=id).next_back()?;
        (first.client == id.client && id.clock < mended.end && mended.named == named).then_some(mended.shown)
    }
}
