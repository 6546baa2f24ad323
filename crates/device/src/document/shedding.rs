//! Taking edits out of a board, as far as that can be done without reading it again.

use serde::{Deserialize, Serialize};

use super::BoardState;
use super::block::Detail;
use super::ids::{IdSet, Ids};
use super::reader::{Piece, Reader};

/// The ids that some updates insert and delete, without their content.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Footprint {
    inserted: Vec<Ids>,
    deleted: Vec<Ids>,
}

impl Footprint {
    pub fn add<'a>(&mut self, updates: impl IntoIterator<Item = &'a [u8]>) {
        for update in updates {
            // No board holds an update that cannot be read.
            _ = Reader::new(update).update(|piece| match piece {
                Piece::Block(block) => self.inserted.push(block.ids),
                Piece::Deletion(ids) => self.deleted.push(ids),
                Piece::History(_) => {}
            });
        }
        for runs in [&mut self.inserted, &mut self.deleted] {
            *runs = runs.drain(..).collect::<IdSet>().runs().collect();
        }
    }
}

impl BoardState {
    /// The board without those updates, and whether it is exact. What they have deleted stays so if its content has
    /// been dropped since. It keeps its place, and so a new value still replaces it.
    pub(crate) fn encode_without(&self, shed: Footprint) -> (Vec<u8>, bool) {
        let mut union = self.gather(&[]).0;
        let inserted: IdSet = shed.inserted.into_iter().collect();
        union.remove_blocks(&inserted);
        let deleted = IdSet::from_iter(shed.deleted).difference(&inserted);
        let revived = deleted.intersection(&union.ids(Detail::Content));
        union.deleted = union.deleted.difference(&inserted).difference(&revived);
        (union.pruned().encode(), revived == deleted)
    }
}
