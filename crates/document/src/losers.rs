//! Noticing a *loser*: content that Yjs deletes as it merges, so that no update lists the deletion.
//!
//! That is one of two simultaneous values under a key, or whatever is put into a type while another deletes that.
//! [Pruning](super::pruning) finds them exactly, but reads the whole board. This looks only at what is new, and may
//! report one too many.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use tessellate_wire::Set;

use super::block::{Anchor, Block, Detail};
use super::ids::{IdSet, Ids};
use super::nesting::Positions;

/// A collision only costs a snapshot.
const HASHER: BuildHasherDefault<DefaultHasher> = BuildHasherDefault::new();

#[derive(Default)]
pub(super) struct Losers {
    pub is_found: bool,
    /// A hash of each key that has had a value, with its parent.
    keys: Set<u64>,
    /// It lacks the types that have lost, or lie in a deleted one, until [pruning](super::pruning) supplies them.
    pub deleted: IdSet,
}

impl Losers {
    /// Takes one update's new blocks, each after those that it builds on, and its deletions.
    pub fn note(&mut self, blocks: &[Block], deleted: &[Ids], positions: &Positions) {
        deleted.iter().for_each(|ids| self.deleted.insert(*ids));
        let mut keys = Vec::new();
        for block in blocks {
            let Some(position) = positions.get(block.ids.first()) else { continue };
            let has_content = block.detail() == Detail::Content;
            let parent = match block.anchor {
                Anchor::Inside { parent, key } => {
                    keys.extend(key.map(|key| HASHER.hash_one((parent, key))));
                    block.references().next()
                }
                // It follows a value that was deleted already, as another may.
                Anchor::Between { .. } if position.is_under_key() => {
                    self.is_found |= has_content && deleted.is_empty();
                    None
                }
                Anchor::Between { .. } => position.sequence_owner(),
            };
            self.is_found |= has_content && parent.is_some_and(|parent| self.deleted.overlaps(parent.into()));
        }
        // An update that has both values is a whole board, in which the loser is empty.
        self.is_found |= keys.iter().any(|key| self.keys.contains(key));
        self.keys.extend(keys);
    }
}
