//! Brings a union into the one form that every device gives it, and drops deleted content.
//!
//! Updates do not list all that is deleted. Of two concurrent values under one key Yjs deletes the loser, and it
//! deletes what is inserted into a deleted type, as it merges them. Both follow from the blocks' anchors alone.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::block::{Anchor, Block, Content, Detail, Parent, kind};
use super::ids::{Id, IdSet, Ids};
use super::pairs;
use super::union::{Union, cut};

/// Where Yjs puts a block.
#[derive(Clone, Copy, PartialEq)]
enum Home {
    /// Something that it builds on is missing.
    Unknown,
    /// Its parent or a neighbour has been collected.
    Nowhere,
    /// The index of a [`Chain`].
    In(usize),
}

/// A type's sequence, or all the values that one of its keys has had. It comes after the chain of its parent.
struct Chain<'a> {
    name: (Parent<'a>, Option<&'a str>),
    parent: Option<Id>,
    /// Under a key, the first value that outranks the other first ones.
    head: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fate {
    Shown,
    Deleted,
    Dropped,
}

struct Layout<'a> {
    homes: Vec<Home>,
    chains: Vec<Chain<'a>>,
    /// For a block under a key, the block that outranks all others that were set after any of its ids.
    successors: Vec<Option<usize>>,
}

impl<'a> Union<'a> {
    pub fn pruned(mut self) -> Union<'a> {
        self.keep_collected();
        let (layout, fates) = self.lay_out();
        let fate_of = |home: &Home| match home {
            Home::Unknown => Fate::Shown,
            Home::Nowhere => Fate::Dropped,
            Home::In(chain) => fates[*chain],
        };
        let placed = || self.blocks.iter().zip(layout.homes.iter().map(fate_of));
        let orphans = placed().filter(|(_, fate)| *fate > Fate::Shown).map(|(block, _)| block.ids);
        let deleted: IdSet = self.deleted.runs().chain(orphans).collect();
        let (splits, mut blocks) = (pairs::splits(&self.blocks), Vec::with_capacity(self.blocks.len()));
        for (block, fate) in placed() {
            match (fate, block.content) {
                (Fate::Dropped, _) => blocks.push(Block::collected(block.ids)),
                (_, Content::Collected | Content::Deleted) => blocks.push(*block),
                _ => {
                    for (piece, is_deleted) in cut(*block, &deleted) {
                        self.keep(piece, is_deleted, &splits, &mut blocks);
                    }
                }
            }
        }
        Union { blocks, deleted, forgotten: self.forgotten, catalogue: self.catalogue, ..Union::default() }
    }

    /// A snapshot that has collected an id no longer says where it was, so no copy may give it a place again.
    /// Only history does, inside a deleted type.
    fn keep_collected(&mut self) {
        let mut collected = std::mem::take(&mut self.collected);
        if collected.is_empty() {
            return;
        } else if self.forgotten.is_some() {
            // What those copies overwrite must not count as deleted.
            let mut bare = Union { blocks: self.collect(&collected), ..self.clone() };
            bare.lay_out();
            let whole = Union { blocks: self.blocks.clone(), ..bare };
            let layout = Layout::of(&whole);
            let fates = whole.fates(&layout);
            collected =
                collected.difference(&whole.in_chains(&layout, |chain| fates[chain] == Fate::Deleted));
        }
        self.blocks = self.collect(&collected);
    }

    fn collect(&self, ids: &IdSet) -> Vec<Block<'a>> {
        let pieces = self.blocks.iter().flat_map(|block| cut(*block, ids));
        pieces.map(|(piece, is_in)| if is_in { Block::collected(piece.ids) } else { piece }).collect()
    }

    /// The ids that are known to lie in no deleted type, whether or not they are deleted themselves.
    pub fn outside_deleted_types(mut self) -> IdSet {
        let (layout, fates) = self.lay_out();
        self.in_chains(&layout, |chain| fates[chain] == Fate::Shown)
    }

    fn in_chains(&self, layout: &Layout, is_wanted: impl Fn(usize) -> bool) -> IdSet {
        let placed = self.blocks.iter().zip(&layout.homes);
        let wanted = placed.filter(|(_, home)| matches!(home, Home::In(chain) if is_wanted(*chain)));
        wanted.map(|(block, _)| block.ids).collect()
    }

    /// The last value of a key, which may be a deleted one.
    pub fn last_under(&self, parent: Parent, key: &str) -> Option<Id> {
        let layout = Layout::of(self);
        let chain = layout.chains.iter().find(|chain| chain.name == (parent, Some(key)))?;
        Some(self.blocks[layout.winner(chain)?].ids.last())
    }

    /// For each block, the key of this parent under which it lies.
    pub fn keys_under(&self, parent: Parent) -> Vec<Option<&'a str>> {
        let layout = Layout::of(self);
        let key_of = |home: &Home| match home {
            Home::In(chain) => Some(layout.chains[*chain].name).filter(|name| name.0 == parent)?.1,
            Home::Unknown | Home::Nowhere => None,
        };
        layout.homes.iter().map(key_of).collect()
    }

    /// Also deletes the values that are overwritten.
    fn lay_out(&mut self) -> (Layout<'a>, Vec<Fate>) {
        let layout = Layout::of(self);
        self.deleted = self.deleted.runs().chain(layout.overwritten(&self.blocks)).collect();
        let fates = self.fates(&layout);
        (layout, fates)
    }

    /// Adds what remains of a block that is deleted all through, or not at all.
    fn keep(&self, mut block: Block<'a>, is_deleted: bool, splits: &[Id], kept: &mut Vec<Block<'a>>) {
        let emptied = |block: Block<'a>| Block { content: Content::Deleted, ..block };
        if is_deleted && self.forgotten.is_none() {
            return kept.push(emptied(block));
        }
        let Ids { client, end, .. } = block.ids;
        let later = &splits[splits.partition_point(|split| *split <= block.ids.first())..];
        let inner = later.iter().take_while(|split| split.client == client && split.clock < end);
        for clock in inner.map(|split| split.clock).chain([end]) {
            let front = block.take_front(clock);
            match self.forgotten.as_ref().filter(|_| is_deleted) {
                Some(forgotten) => kept.extend(
                    cut(front, forgotten)
                        .map(|(piece, is_forgotten)| if is_forgotten { emptied(piece) } else { piece }),
                ),
                None => kept.push(front),
            }
        }
    }

    /// What each chain's parent does to it.
    fn fates(&self, layout: &Layout) -> Vec<Fate> {
        let mut fates: Vec<Fate> = Vec::with_capacity(layout.chains.len());
        for chain in &layout.chains {
            let fate = chain.parent.map_or(Fate::Shown, |parent| {
                let inherited = match self.find(parent).map(|index| layout.homes[index]) {
                    Some(Home::In(outer)) => fates[outer],
                    _ => Fate::Dropped,
                };
                let is_forgotten = self.forgotten.as_ref().is_none_or(|ids| ids.overlaps(parent.into()));
                match inherited > Fate::Shown || self.deleted.overlaps(parent.into()) {
                    true if is_forgotten => Fate::Dropped,
                    true => inherited.max(Fate::Deleted),
                    false => Fate::Shown,
                }
            });
            fates.push(fate);
        }
        fates
    }
}

impl<'a> Layout<'a> {
    /// Places the blocks in an order in which Yjs could merge them.
    fn of(union: &Union<'a>) -> Layout<'a> {
        let (blocks, count) = (&union.blocks, union.blocks.len());
        let mut layout =
            Layout { homes: vec![Home::Unknown; count], chains: Vec::new(), successors: vec![None; count] };
        let (mut named, mut is_seen, mut stack) = (BTreeMap::new(), vec![false; count], Vec::new());
        for first in 0..count {
            stack.extend(Some(first).filter(|_| !is_seen[first]));
            while let Some(&index) = stack.last() {
                is_seen[index] = true;
                let block = &blocks[index];
                let mut bases = block.references().map(|id| union.find(id));
                let bases = [bases.next(), bases.next()];
                let is_adjacent = |earlier: &usize| {
                    let ids = blocks[*earlier].ids;
                    (ids.client, ids.end) == (block.ids.client, block.ids.start)
                };
                let earlier = (block.ids.start > 0).then(|| index.checked_sub(1).filter(is_adjacent));
                let needed = || bases.into_iter().chain([earlier]).flatten();
                if let Some(unseen) = needed().flatten().find(|base| !is_seen[*base]) {
                    stack.push(unseen);
                    continue;
                }
                stack.pop();
                if needed().all(|base| base.is_some_and(|base| layout.homes[base] != Home::Unknown)) {
                    layout.homes[index] = layout.place(blocks, index, bases.map(Option::flatten), &mut named);
                }
            }
        }
        layout
    }

    /// `bases` are the blocks that have its references.
    fn place(
        &mut self,
        blocks: &[Block<'a>],
        index: usize,
        bases: [Option<usize>; 2],
        named: &mut BTreeMap<(Parent<'a>, Option<&'a str>), usize>,
    ) -> Home {
        let block = &blocks[index];
        if block.detail() == Detail::Length
            || bases.iter().flatten().any(|base| self.homes[*base] == Home::Nowhere)
        {
            return Home::Nowhere;
        }
        match (block.anchor, bases[0]) {
            (Anchor::Inside { .. }, Some(parent)) if blocks[parent].kind() != kind::TYPE => Home::Nowhere,
            (Anchor::Inside { parent, key }, _) => {
                let chain = *named.entry((parent, key)).or_insert_with(|| {
                    let (name, head) = ((parent, key), key.map(|_| index));
                    self.chains.push(Chain { name, parent: block.references().next(), head });
                    self.chains.len() - 1
                });
                let head = &mut self.chains[chain].head;
                head.iter_mut()
                    .filter(|head| rank(block) > rank(&blocks[**head]))
                    .for_each(|head| *head = index);
                Home::In(chain)
            }
            (Anchor::Between { left, right }, base) => {
                let base = base.expect("it has a neighbour");
                if let (Some(left), None) = (left, right) {
                    // From the middle of a block, it competes with that block's next id.
                    let ids = blocks[base].ids;
                    let best = self.successors[base].map(|best| rank(&blocks[best]));
                    if (left == ids.last() || block.ids.client > ids.client) && Some(rank(block)) > best {
                        self.successors[base] = Some(index);
                    }
                } else if let Home::In(chain) = self.homes[base] {
                    // No document gives a key's value a right neighbour, so which one wins is left to the views.
                    self.chains[chain].head = None;
                }
                self.homes[base]
            }
        }
    }

    /// The block with a key's last value in Yjs's order.
    fn winner(&self, chain: &Chain) -> Option<usize> {
        std::iter::successors(chain.head, |index| self.successors[*index]).last()
    }

    /// Every value of a key but the last.
    fn overwritten(&self, blocks: &[Block]) -> impl Iterator<Item = Ids> {
        let winners: Vec<Option<usize>> = self.chains.iter().map(|chain| self.winner(chain)).collect();
        blocks.iter().enumerate().filter_map(move |(index, block)| {
            let Home::In(chain) = self.homes[index] else { return None };
            Some(Ids { end: block.ids.end - u32::from(winners[chain]? == index), ..block.ids })
        })
    }
}

/// Among values of a key that follow one block, the highest goes last.
fn rank(block: &Block) -> impl Ord + use<> {
    (Reverse(block.neighbours()[0]), block.ids.client, Reverse(block.ids.start))
}
