//! A board as a document shows it: the blocks of each type, in Yjs's order.

use std::collections::BTreeMap;

use super::block::{Anchor, Block, Content, Detail, Parent};
use super::ids::{Id, IdSet};
use super::union::cut;

/// A type's sequence, or one of its keys.
pub(super) type Slot<'a> = (Parent<'a>, Option<&'a str>);

/// Deleted blocks keep their places, without their content.
pub(super) struct Tree<'a>(BTreeMap<Slot<'a>, Vec<Block<'a>>>);

/// A linked list for each slot.
#[derive(Default)]
struct Lists<'a> {
    items: Vec<Item<'a>>,
    by_first_id: BTreeMap<Id, usize>,
    by_slot: BTreeMap<Slot<'a>, usize>,
    heads: Vec<Option<usize>>,
    visits: u64,
}

struct Item<'a> {
    block: Block<'a>,
    list: usize,
    /// Its left neighbour when it was inserted.
    origin: Option<usize>,
    next: Option<usize>,
    /// When a search for a place last passed it.
    visit: u64,
}

impl<'a> Tree<'a> {
    /// Each block must come after all that it builds on, as they leave the [gate](super::gate).
    pub fn of(blocks: Vec<Block<'a>>, deleted: &IdSet) -> Tree<'a> {
        let mut cuts: Vec<Id> = blocks.iter().flat_map(Block::cuts).collect();
        cuts.sort_unstable();
        let mut lists = Lists::default();
        for (block, is_deleted) in blocks.into_iter().flat_map(|block| cut(block, deleted)) {
            let mut rest = if is_deleted { Block { content: Content::Deleted, ..block } } else { block };
            while rest.ids.len() > 0 && block.detail() > Detail::Length {
                let next = cuts.get(cuts.partition_point(|cut| *cut <= rest.ids.first()));
                let end = next.filter(|cut| **cut <= rest.ids.last()).map_or(rest.ids.end, |cut| cut.clock);
                lists.insert(rest.take_front(end));
            }
        }
        let in_order = |list: usize| {
            let order = std::iter::successors(lists.heads[list], |item| lists.items[*item].next);
            order.map(|item| lists.items[item].block).collect()
        };
        Tree(lists.by_slot.iter().map(|(slot, list)| (*slot, in_order(*list))).collect())
    }

    pub fn blocks(&self, slot: Slot<'a>) -> &[Block<'a>] {
        self.0.get(&slot).map_or(&[], Vec::as_slice)
    }

    /// A key shows its last value alone.
    pub fn shown(&self, slot: Slot<'a>) -> Vec<Block<'a>> {
        let blocks = self.blocks(slot);
        let passed = if slot.1.is_some() { blocks.len().saturating_sub(1) } else { 0 };
        blocks[passed..].iter().copied().filter(is_shown).collect()
    }

    pub fn roots(&self) -> impl Iterator<Item = Parent<'a>> {
        self.0.keys().map(|(parent, _)| *parent).take_while(|parent| matches!(parent, Parent::Root(_)))
    }

    /// `None` stands for its sequence.
    pub fn keys(&self, parent: Parent<'a>) -> impl Iterator<Item = Option<&'a str>> {
        self.0.range((parent, None)..).take_while(move |(slot, _)| slot.0 == parent).map(|(slot, _)| slot.1)
    }
}

pub(super) fn is_shown(block: &Block) -> bool {
    block.detail() == Detail::Content
}

impl<'a> Lists<'a> {
    /// No later block may name an id inside it.
    fn insert(&mut self, block: Block<'a>) {
        let [origin, right] = block.neighbours().map(|id| self.find(id?));
        let list = match (block.anchor, origin.or(right)) {
            (Anchor::Inside { parent, key }, _) => *self.by_slot.entry((parent, key)).or_insert_with(|| {
                self.heads.push(None);
                self.heads.len() - 1
            }),
            (_, Some(neighbour)) => self.items[neighbour].list,
            (_, None) => return,
        };
        let index = self.items.len();
        let link = match self.left_of(&block, list, origin, right) {
            Some(left) => &mut self.items[left].next,
            None => &mut self.heads[list],
        };
        let next = link.replace(index);
        self.items.push(Item { block, list, origin, next, visit: 0 });
        self.by_first_id.insert(block.ids.first(), index);
    }

    fn find(&self, id: Id) -> Option<usize> {
        let (_, item) = self.by_first_id.range(..=id).next_back()?;
        self.items[*item].block.ids.overlaps(&id.into()).then_some(*item)
    }

    /// The rule of YATA: a block goes after its siblings with lower client ids, and after all that descends from those.
    fn left_of(
        &mut self,
        block: &Block,
        list: usize,
        origin: Option<usize>,
        right: Option<usize>,
    ) -> Option<usize> {
        let (mut left, began, mut passed) = (origin, self.visits, self.visits);
        let mut next = origin.map_or(self.heads[list], |origin| self.items[origin].next);
        while let Some(index) = next.filter(|_| next != right) {
            self.visits += 1;
            self.items[index].visit = self.visits;
            let other = &self.items[index];
            let origins_visit = other.origin.map_or(0, |origin| self.items[origin].visit);
            let goes_after = match other.origin == origin {
                true if other.block.ids.client < block.ids.client => true,
                true if other.block.neighbours() == block.neighbours() => break,
                true => false,
                false if origins_visit > began => origins_visit <= passed,
                false => break,
            };
            if goes_after {
                (left, passed) = (Some(index), self.visits);
            }
            next = other.next;
        }
        left
    }
}
