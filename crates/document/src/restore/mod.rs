//! The edit that makes a board show what a version of it showed.
//!
//! It deletes what the version lacks, and inserts a copy of what the board has lost. Whatever both have is left alone,
//! so that concurrent edits of it merge. No root's type has to be known, since formats, attributes and elements are
//! blocks like any other.

mod beside;
mod elements;
mod formats;
mod runs;
#[cfg(all(test, feature = "yrs"))]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::block::{Anchor, Block, Content, Parent, kind};
use super::ids::{Id, IdSet, Ids};
use super::reader::Reader;
use super::tree::{Slot, Tree, is_shown};
use super::union::{Union, cut};

/// Of two values for one key the higher client's wins. Nearly every writer's is above these, and two restores at once
/// still hardly ever draw the same.
pub(super) const LOW_CLIENTS: u32 = 1 << 22;
/// The first of the 2^32 clients of copies that lie beside their originals.
const FIRST_CLIENT_BESIDE: u64 = 2 << 32;

struct Restore<'a, 't> {
    version: &'t Tree<'a>,
    board: &'t Tree<'a>,
    /// What the board has gained since it was kept as a version, and so exists nowhere else.
    spared: &'t IdSet,
    next: Id,
    next_beside: Id,
    /// The XML elements of the board that have been reached, and whether each has the tag that the version's has.
    elements: BTreeMap<Parent<'a>, bool>,
    inserted: Vec<Block<'a>>,
    deleted: Vec<Ids>,
    /// Types of the version, each with the type of the board that has yet to be made like it.
    due: Vec<(Parent<'a>, Parent<'a>)>,
}

/// The least that is kept or replaced.
#[derive(Clone, Copy, PartialEq)]
enum Unit<'a> {
    Letter(char),
    Value { kind: u8, bytes: &'a [u8] },
}

/// Its client ids follow from `random`, and are none that `held` has.
pub(super) fn restoring_update<'a>(
    version: &Tree<'a>,
    board: &Tree<'a>,
    spared: &IdSet,
    held: &IdSet,
    random: u32,
) -> Vec<u8> {
    let is_unused = |client: &u64| !held.overlaps(Ids { client: *client, start: 0, end: u32::MAX });
    let [next, next_beside] = [u64::from(random % LOW_CLIENTS), FIRST_CLIENT_BESIDE + u64::from(random)]
        .map(|first| Id { client: (first..).find(is_unused).expect("few are used"), clock: 0 });
    let mut roots: BTreeSet<Parent> = version.roots().chain(board.roots()).collect();
    // Without these marks, a backup of a device would make its edits again.
    roots.remove(&Parent::Root(crate::POSTPONED_MARKS));
    let (elements, due) = (BTreeMap::new(), roots.into_iter().map(|root| (root, root)).collect());
    let mut restore = Restore {
        version,
        board,
        spared,
        next,
        next_beside,
        elements,
        inserted: Vec::new(),
        deleted: Vec::new(),
        due,
    };
    while let Some((from, to)) = restore.due.pop() {
        for key in restore.keys(from, to) {
            let wanted = version.shown((from, key));
            match key {
                Some(_) if restore.elements.get(&to) == Some(&false) => {}
                Some(_) => restore.set_value(wanted.first(), (to, key)),
                None => restore.set_sequence(&wanted, (to, key)),
            }
        }
    }
    restore.inserted.sort_by_key(|block| block.ids.first());
    Union { blocks: restore.inserted, deleted: restore.deleted.into_iter().collect(), ..Union::default() }
        .encode()
}

impl<'a> Restore<'a, '_> {
    fn keys(&self, from: Parent<'a>, to: Parent<'a>) -> BTreeSet<Option<&'a str>> {
        self.version.keys(from).chain(self.board.keys(to)).collect()
    }

    fn set_value(&mut self, wanted: Option<&Block<'a>>, slot: Slot<'a>) {
        match (wanted, self.board.shown(slot).first()) {
            (Some(wanted), Some(held)) if wanted.content == held.content => self.descend(wanted, held),
            (_, Some(held)) if self.stays(held) => {}
            (_, held) => {
                self.deleted.extend(held.map(|held| held.ids));
                let last = self.board.blocks(slot).last().map(|last| last.ids.last());
                self.copy(wanted.copied(), slot, [last, None]);
            }
        }
    }

    fn set_sequence(&mut self, wanted: &[Block<'a>], slot: Slot<'a>) {
        let (copies, deletions) = (self.inserted.len(), self.deleted.len());
        self.fill_gaps(wanted, slot);
        if !self.spared.is_empty() {
            let doomed: IdSet = self.deleted.drain(deletions..).collect();
            let needed = formats::needed_marks(
                self.board.blocks(slot),
                &self.inserted[copies..],
                &doomed,
                self.spared,
            );
            self.deleted.extend(doomed.difference(&needed).runs());
        }
    }

    fn fill_gaps(&mut self, wanted: &[Block<'a>], slot: Slot<'a>) {
        let is_fixed = self.has_fixed_places(wanted, slot);
        let common = common_ids(wanted, &self.board.shown(slot));
        let [mut wanted, mut held] = [wanted, self.board.blocks(slot)]
            .map(|blocks| blocks.iter().flat_map(|block| cut(*block, &common)).collect::<VecDeque<_>>());
        let mut left = None;
        loop {
            let [lost, added] = [&mut wanted, &mut held].map(|pieces| {
                let gap = std::iter::from_fn(|| pieces.pop_front_if(|(_, is_common)| !*is_common));
                gap.map(|(block, _)| block).collect()
            });
            self.fill_gap(
                lost,
                added,
                slot,
                [left, held.front().map(|(next, _)| next.ids.first())],
                is_fixed,
            );
            let (Some((old, _)), Some((new, _))) = (wanted.front_mut(), held.front_mut()) else { return };
            let end = old.ids.end.min(new.ids.end);
            let kept = new.take_front(end);
            self.descend(&old.take_front(end), &kept);
            left = Some(kept.ids.last());
            for pieces in [&mut wanted, &mut held] {
                pieces.pop_front_if(|(rest, _)| rest.ids.len() == 0);
            }
        }
    }

    /// Replaces what the board has between two ids. Equal content at either end stays, such as an earlier restore's copies.
    fn fill_gap(
        &mut self,
        mut lost: VecDeque<Block<'a>>,
        mut added: VecDeque<Block<'a>>,
        slot: Slot<'a>,
        [left, right]: [Option<Id>; 2],
        is_fixed: bool,
    ) {
        let ahead = self.count_equal(units(&lost), units(&added));
        take_shown(&mut lost, ahead);
        let mut left = take_shown(&mut added, ahead).last().map(|last| last.ids.last()).or(left);
        let behind = self.count_equal(units(&lost).rev(), units(&added).rev());
        let [mut copied, mut replaced] = [&mut lost, &mut added].map(|blocks| {
            let shown: u64 = blocks.iter().filter(|it| is_shown(it)).map(|it| u64::from(it.ids.len())).sum();
            take_shown(blocks, shown - behind)
        });
        let mut headless = lost.iter().take_while(|block| type_in(block).is_none());
        if copied.iter().chain(&replaced).any(|block| type_in(block).is_some())
            && headless.any(|block| matches!(block.content, Content::Text { .. }))
        {
            // The equal end begins within a run whose head changes.
            for (middle, end) in [(&mut copied, &mut lost), (&mut replaced, &mut added)] {
                let count = runs::count_headless(end.make_contiguous());
                middle.extend(end.drain(..count));
            }
        }
        replaced.extend(std::iter::from_fn(|| added.pop_front_if(|block| !is_shown(block))));
        let (mut old, mut new) = (&replaced[..], &copied[..]);
        while is_fixed && let Some((held, wanted)) = self.find_stand_in(old, new) {
            self.replace(&old[..held], &new[..wanted], slot, [left, Some(old[held].ids.first())]);
            self.fill_stand_in(&new[wanted], &old[held]);
            (left, old, new) = (Some(old[held].ids.last()), &old[held + 1..], &new[wanted + 1..]);
        }
        self.replace(old, new, slot, [left, added.front().map(|next| next.ids.first()).or(right)]);
    }

    /// The rest of the run on the left is replaced first, and then the whole runs.
    fn replace(
        &mut self,
        old: &[Block<'a>],
        new: &[Block<'a>],
        slot: Slot<'a>,
        [left, right]: [Option<Id>; 2],
    ) {
        let doomed = old.iter().filter(|block| is_shown(block) && !self.encloses_spared(block));
        let doomed: IdSet = doomed.map(|block| block.ids).collect();
        self.deleted
            .extend(doomed.difference(self.spared).difference(&runs::heads_of(self.spared, old)).runs());
        if old.iter().chain(new).all(|block| type_in(block).is_none()) {
            return self.copy_beside_originals(old, new, slot, [left, right]);
        }
        let first_head = runs::count_headless(old);
        let (headless, whole) = new.split_at(if first_head > 0 { runs::count_headless(new) } else { 0 });
        for (blocks, place) in [(headless, 0), (whole, first_head)] {
            let left = old[..place].last().map(|block| block.ids.last()).or(left);
            let right = old.get(place).map(|block| block.ids.first()).or(right);
            self.copy(blocks.iter().copied(), slot, [left, right]);
        }
    }

    fn stays(&self, block: &Block) -> bool {
        self.spared.overlaps(block.ids) || self.encloses_spared(block)
    }

    /// Whether it is a type of the board that shows something spared, at any depth.
    fn encloses_spared(&self, block: &Block) -> bool {
        let mut due = Vec::from_iter(type_in(block).filter(|_| !self.spared.is_empty()));
        while let Some(parent) = due.pop() {
            for inner in self.board.keys(parent).flat_map(|key| self.board.shown((parent, key))) {
                if self.spared.overlaps(inner.ids) {
                    return true;
                }
                due.extend(type_in(&inner));
            }
        }
        false
    }

    fn copy(
        &mut self,
        blocks: impl IntoIterator<Item = Block<'a>>,
        (parent, key): Slot<'a>,
        [mut left, right]: [Option<Id>; 2],
    ) {
        for block in blocks {
            let Id { client, clock } = self.next;
            let ids = Ids { client, start: clock, end: clock + block.ids.len() };
            let anchor = match left.or(right) {
                Some(_) => Anchor::Between { left, right },
                None => Anchor::Inside { parent, key },
            };
            let copy = Block { ids, anchor, content: block.content };
            self.descend(&block, &copy);
            self.inserted.push(copy);
            (self.next.clock, left) = (ids.end, Some(ids.last()));
        }
    }

    fn descend(&mut self, from: &Block, to: &Block) {
        self.due.extend(type_in(from).zip(type_in(to)));
        if !self.spared.is_empty() && elements::is_element(to) {
            self.elements.extend(type_in(to).map(|element| (element, from.content == to.content)));
        }
    }

    /// How many ids the two have ahead of their first difference.
    fn count_equal(
        &self,
        wanted: impl Iterator<Item = (Unit<'a>, Option<Parent<'a>>)>,
        held: impl Iterator<Item = (Unit<'a>, Option<Parent<'a>>)>,
    ) -> u64 {
        let equal =
            wanted.zip(held).take_while(|(old, new)| old.0 == new.0 && self.are_alike(old.1.zip(new.1)));
        equal
            .map(|((unit, _), _)| if let Unit::Letter(letter) = unit { letter.len_utf16() as u64 } else { 1 })
            .sum()
    }

    /// Whether a type of the version and one of the board show the same, at every depth.
    fn are_alike(&self, types: Option<(Parent<'a>, Parent<'a>)>) -> bool {
        let mut due = Vec::from_iter(types);
        while let Some((from, to)) = due.pop() {
            for key in self.keys(from, to) {
                let (wanted, held) =
                    (self.version.shown((from, key)).into(), self.board.shown((to, key)).into());
                if !units(&wanted).map(|(unit, _)| unit).eq(units(&held).map(|(unit, _)| unit)) {
                    return false;
                }
                due.extend(wanted.iter().filter_map(type_in).zip(held.iter().filter_map(type_in)));
            }
        }
        true
    }
}

fn type_in<'a>(block: &Block) -> Option<Parent<'a>> {
    matches!(block.content, Content::Single { kind: kind::TYPE, .. }).then(|| Parent::Type(block.ids.first()))
}

/// What the blocks show. A unit that is a type comes with that.
fn units<'a>(
    blocks: &VecDeque<Block<'a>>,
) -> impl DoubleEndedIterator<Item = (Unit<'a>, Option<Parent<'a>>)> {
    blocks.iter().flat_map(|block| {
        let (text, halves, values) = match block.content {
            Content::Text { text, halves } => (text, halves, Vec::new()),
            Content::Single { kind, bytes } => ("", [false; 2], vec![Unit::Value { kind, bytes }]),
            Content::List { kind, bytes } => {
                let mut reader = Reader::new(bytes);
                let values = std::iter::from_fn(|| reader.list(kind, 1).ok());
                ("", [false; 2], values.map(|bytes| Unit::Value { kind, bytes }).collect())
            }
            Content::Deleted | Content::Collected => Default::default(),
        };
        let [before, after] = halves.map(|is_there| is_there.then_some(char::REPLACEMENT_CHARACTER));
        let letters = before.into_iter().chain(text.chars()).chain(after).map(Unit::Letter);
        letters.chain(values).map(|unit| (unit, type_in(block)))
    })
}

/// Takes blocks off the front until it has so many ids that are not deleted.
fn take_shown<'a>(blocks: &mut VecDeque<Block<'a>>, mut count: u64) -> Vec<Block<'a>> {
    let mut taken = Vec::new();
    while let Some(next) = blocks.front_mut().filter(|_| count > 0) {
        let mut length = u64::from(next.ids.len());
        if is_shown(next) {
            length = length.min(count);
            count -= length;
        }
        taken.push(next.take_front(next.ids.start + length as u32));
        blocks.pop_front_if(|rest| rest.ids.len() == 0);
    }
    taken
}

/// The ids under which two sequences show the same, in the same order. Only a writer that has used an id twice can
/// have moved one.
fn common_ids(one: &[Block], other: &[Block]) -> IdSet {
    let [mut olds, mut news] = [one, other].map(|blocks| {
        let mut by_id = blocks.to_vec();
        by_id.sort_by_key(|block| block.ids.first());
        VecDeque::from(by_id)
    });
    let (mut equal, mut split_pairs) = (Vec::new(), Vec::new());
    while let (Some(old), Some(new)) = (olds.front_mut(), news.front_mut()) {
        let (low, high) = if old.ids.first() <= new.ids.first() { (old, new) } else { (new, old) };
        if low.ids.first() == high.ids.first() {
            let end = low.ids.end.min(high.ids.end);
            let [low, high] = [low, high].map(|block| take_front(block, end, &mut split_pairs));
            equal.extend((low.content == high.content).then_some(low.ids));
        } else {
            let end = if low.ids.overlaps(&high.ids) { high.ids.start } else { low.ids.end };
            take_front(low, end, &mut split_pairs);
        }
        for blocks in [&mut olds, &mut news] {
            blocks.pop_front_if(|rest| rest.ids.len() == 0);
        }
    }
    let common = IdSet::from_iter(equal).difference(&split_pairs.into_iter().collect());
    let common = runs::without_moved_letters(common, one, other);
    let [old_order, new_order] = [one, other].map(|blocks| {
        let runs = blocks.iter().flat_map(|block| common.pieces(block.ids)).filter(|(_, is_in)| *is_in);
        runs.flat_map(|(ids, _)| (ids.start..ids.end).map(move |clock| (ids.client, clock)))
    });
    if old_order.eq(new_order) { common } else { IdSet::default() }
}

/// Notes a surrogate pair that the block has whole, and the other sequence has not.
fn take_front<'a>(block: &mut Block<'a>, end: u32, split_pairs: &mut Vec<Ids>) -> Block<'a> {
    let front = block.take_front(end);
    if block.ids.len() > 0 && matches!(front.content, Content::Text { halves: [_, true], .. }) {
        split_pairs.push(Ids { start: end - 1, end: end + 1, ..front.ids });
    }
    front
}
