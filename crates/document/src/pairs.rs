//! Noticing an edit in the middle of a surrogate pair, which turns both halves into U+FFFD.

use super::block::{Block, Content};
use super::gate::Gate;
use super::ids::{Id, IdSet, Ids};
use super::reader::{Piece, Reader};

/// A pair goes by the id of its second half.
#[derive(Default)]
pub(super) struct Pairs {
    whole: IdSet,
    /// Those that are or may be split. Another copy of one has it whole again.
    suspect: IdSet,
}

impl Pairs {
    /// Takes note of an update, and returns whether it may split a pair. The update has been through the gate.
    pub fn note(&mut self, update: &[u8], gate: &Gate) -> bool {
        let (mut may_split, mut cuts) = (false, Vec::new());
        _ = Reader::new(update).update(|piece| match piece {
            Piece::Block(block) => {
                cuts.extend(block.cuts());
                for pair in second_halves(&block).map(Ids::from) {
                    may_split |= self.suspect.overlaps(pair);
                    self.whole.insert(pair);
                }
            }
            Piece::Deletion(ids) => cuts.extend([ids.first(), Id { client: ids.client, clock: ids.end }]),
            Piece::History(_) | Piece::Catalogue(_) => {}
        });
        for pair in cuts.into_iter().map(Ids::from) {
            if self.whole.overlaps(pair) {
                self.whole.remove(pair);
                self.suspect.insert(pair);
                may_split = true;
            } else if !gate.has_passed(pair.first()) {
                self.suspect.insert(pair);
            }
        }
        may_split
    }
}

/// The ids in the middle of a pair before which one of the blocks was inserted, in order.
pub(super) fn splits(blocks: &[Block]) -> Vec<Id> {
    let pairs: IdSet = blocks.iter().flat_map(second_halves).map(Ids::from).collect();
    let mut splits: Vec<Id> =
        blocks.iter().flat_map(Block::cuts).filter(|cut| pairs.overlaps((*cut).into())).collect();
    splits.sort_unstable();
    splits.dedup();
    splits
}

fn second_halves<'a>(block: &Block<'a>) -> impl Iterator<Item = Id> + use<'a> {
    let Ids { client, start, .. } = block.ids;
    let (text, first) = match block.content {
        Content::Text { text, halves } if !text.is_ascii() => (text, start + u32::from(halves[0])),
        _ => ("", start),
    };
    let seconds = text.encode_utf16().zip(first..).filter(|(unit, _)| (0xdc00..0xe000).contains(unit));
    seconds.map(move |(_, clock)| Id { client, clock })
}
