//! An editor's schema may allow only one XML element in a place, and its binding deletes a parent that has two.
//! So an element that stays for its later work stands in for the version's, unless its parent is plainly a list.

use super::{Restore, type_in};
use crate::block::{Block, Content, kind};
use crate::tree::{Slot, Tree, is_shown};

/// Yjs's numbers for these types.
const XML_ELEMENT: u8 = 3;
const XML_TEXT: u8 = 6;

impl<'a> Restore<'a, '_> {
    /// The places in `old` and `new` of the first node that stays, and of the one that it stands in for.
    pub(super) fn find_stand_in(&self, old: &[Block], new: &[Block]) -> Option<(usize, usize)> {
        let shown = old.iter().enumerate().filter(|(_, block)| is_shown(block));
        shown.zip(new.iter().enumerate()).find_map(|((old_place, held), (new_place, wanted))| {
            let are_nodes = matches!(type_number(held), Some(XML_ELEMENT | XML_TEXT))
                && type_number(held) == type_number(wanted);
            (are_nodes && self.stays(held)).then_some((old_place, new_place))
        })
    }

    /// Gives a stand-in the version's content, if that surely fits into it.
    pub(super) fn fill_stand_in(&mut self, wanted: &Block, held: &Block) {
        if wanted.content == held.content
            || (holds_text(self.version, wanted) && holds_text(self.board, held))
        {
            self.descend(wanted, held);
        }
    }

    /// Whether nothing shows that the sequence may have more children than it has.
    pub(super) fn has_fixed_places(&self, wanted: &[Block], slot: Slot<'a>) -> bool {
        let is_list = |children: &[Block]| match children {
            [one, other] => one.content == other.content,
            _ => children.len() > 2,
        };
        self.elements.contains_key(&slot.0) && !is_list(wanted) && !is_list(&self.board.shown(slot))
    }
}

pub(super) fn is_element(block: &Block) -> bool {
    type_number(block) == Some(XML_ELEMENT)
}

fn holds_text(tree: &Tree, block: &Block) -> bool {
    let children = type_in(block).map(|parent| tree.shown((parent, None))).unwrap_or_default();
    !children.is_empty() && children.iter().all(|child| type_number(child) == Some(XML_TEXT))
}

fn type_number(block: &Block) -> Option<u8> {
    let Content::Single { kind: kind::TYPE, bytes } = block.content else { return None };
    bytes.first().copied()
}
