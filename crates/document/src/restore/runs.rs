//! A *run* is a type that is embedded in a text, its *head*, with the letters that follow it.
//!
//! Lexical keeps each stretch of text so. Its binding erases text if an edit, or the undoing of one, takes letters from
//! one head to another. So a restore replaces such letters, and adds or removes only whole runs.

use std::collections::BTreeMap;

use super::type_in;
use crate::block::{Block, Content};
use crate::ids::{Id, IdSet};

/// Those of the common ids that are not letters under different heads in the two sequences.
pub(super) fn without_moved_letters(common: IdSet, one: &[Block], other: &[Block]) -> IdSet {
    let (theirs, none) = (letters_by_head(other), IdSet::default());
    let mut moved = Vec::new();
    for (head, letters) in letters_by_head(one) {
        let staying = theirs.get(&head).filter(|_| head.is_none_or(|head| common.overlaps(head.into())));
        moved.extend(letters.difference(staying.unwrap_or(&none)).runs());
    }
    common.difference(&moved.into_iter().collect())
}

/// The heads of the runs that have any of these letters.
pub(super) fn heads_of(letters: &IdSet, blocks: &[Block]) -> IdSet {
    let runs = letters_by_head(blocks).into_iter();
    let touched = runs.filter(|(_, own)| own.runs().any(|ids| letters.overlaps(ids)));
    touched.filter_map(|(head, _)| Some(head?.into())).collect()
}

/// How many blocks come before the first head.
pub(super) fn count_headless(blocks: &[Block]) -> usize {
    blocks.iter().take_while(|block| type_in(block).is_none()).count()
}

fn letters_by_head(blocks: &[Block]) -> BTreeMap<Option<Id>, IdSet> {
    let (mut letters, mut head) = (BTreeMap::<_, IdSet>::new(), None);
    for block in blocks {
        if type_in(block).is_some() {
            head = Some(block.ids.first());
        } else if matches!(block.content, Content::Text { .. }) {
            letters.entry(head).or_default().insert(block.ids);
        }
    }
    letters
}
