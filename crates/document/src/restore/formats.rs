//! A format lasts from its mark to the next mark of the same name, so a mark that is spared needs the one that ends it.

use std::collections::BTreeMap;

use crate::block::{Block, Content, kind};
use crate::ids::{Id, IdSet};
use crate::reader::Reader;

/// Those of the doomed marks without which a letter would have a format that it has in neither the board nor the version.
pub(super) fn needed_marks(board: &[Block], copies: &[Block], doomed: &IdSet, spared: &IdSet) -> IdSet {
    let mut copied_before = BTreeMap::<Id, Vec<_>>::new();
    for copy in copies {
        if let (Some(mark), [_, Some(right)]) = (mark_in(copy), copy.neighbours()) {
            copied_before.entry(right).or_default().push(mark);
        }
    }
    // By name, the version's value and the one that will show.
    let (mut values, mut needed) = (BTreeMap::new(), IdSet::default());
    for block in board {
        let copied = copied_before.range(block.ids.first()..=block.ids.last()).flat_map(|(_, marks)| marks);
        values.extend(copied.map(|&(name, value)| (name, (value, value))));
        let Some((name, value)) = mark_in(block) else { continue };
        let (wanted, shown) = values.entry(name).or_insert(("null", "null"));
        if spared.overlaps(block.ids) {
            *shown = value;
        } else if !doomed.overlaps(block.ids) {
            (*wanted, *shown) = (value, value);
        } else if shown != wanted {
            *shown = value;
            needed.insert(block.ids);
        }
    }
    needed
}

/// A format's name, and its value in JSON.
fn mark_in<'a>(block: &Block<'a>) -> Option<(&'a str, &'a str)> {
    let Content::Single { kind: kind::FORMAT, bytes } = block.content else { return None };
    let mut reader = Reader::new(bytes);
    reader.text().ok().zip(reader.text().ok())
}
