//! A copy of letters or plain values goes just before its deleted original, under a client id that says so.
//!
//! Later words that an Undo brings back then land in their places. Any document can also tell what such a copy is a copy
//! of, and drop one of two, as `web/client/src/restored-copies.ts` does.

use std::collections::BTreeMap;

use super::Restore;
use crate::block::{Anchor, Block, Content};
use crate::ids::{Id, Ids};
use crate::tree::{Slot, is_shown};

impl<'a> Restore<'a, '_> {
    /// `old` is what the board has between the two ids. A block without an original there follows the copy before it.
    pub(super) fn copy_beside_originals(
        &mut self,
        old: &[Block<'a>],
        new: &[Block<'a>],
        slot: Slot<'a>,
        [start, end]: [Option<Id>; 2],
    ) {
        let deleted = old.iter().enumerate().filter(|(_, block)| !is_shown(block));
        let places: BTreeMap<Id, usize> = deleted.map(|(place, block)| (block.ids.first(), place)).collect();
        let (mut left, mut right) = (start, old.first().map(|block| block.ids.first()).or(end));
        let mut reached = (0, 0);
        for mut rest in new.iter().copied() {
            while rest.ids.len() > 0 {
                let first = rest.ids.first();
                let place = places.range(..=first).next_back().map(|(_, place)| *place);
                let Some(place) =
                    place.filter(|at| old[*at].ids.overlaps(&first.into()) && (*at, first.clock) >= reached)
                else {
                    self.copy([rest], slot, [left, right]);
                    left = self.inserted.last().map(|copy| copy.ids.last());
                    break;
                };
                if first.clock > old[place].ids.start {
                    left = Some(Id { clock: first.clock - 1, ..first });
                } else if place > 0 {
                    left = Some(old[place - 1].ids.last());
                }
                (right, reached) = (Some(first), (place, first.clock));
                let piece = take_whole_letters(&mut rest, old[place].ids.end);
                let Id { client, clock } = self.next_beside;
                let ids = Ids { client, start: clock, end: clock + piece.ids.len() };
                self.inserted.push(Block {
                    ids,
                    anchor: Anchor::Between { left, right },
                    content: piece.content,
                });
                (self.next_beside.clock, left) = (ids.end, Some(ids.last()));
            }
        }
    }
}

/// Takes the ids before `end`, and one more if that would split a surrogate pair.
fn take_whole_letters<'a>(block: &mut Block<'a>, end: u32) -> Block<'a> {
    let (end, mut trial) = (end.min(block.ids.end), *block);
    let ends_in_half = matches!(trial.take_front(end).content, Content::Text { halves: [_, true], .. });
    block.take_front((end + u32::from(ends_in_half)).min(block.ids.end))
}
