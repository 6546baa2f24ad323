//! Any number of updates as one: each id once, with its content as it came.

use super::BadUpdate;
use super::block::{Block, Content, Detail};
use super::catalogue::Catalogue;
use super::copies::{Findings, choose};
use super::ids::{Id, IdSet};
use super::reader::{Piece, Reader};

#[cfg(test)]
thread_local!(pub(super) static GATHERED_BYTES: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });

#[derive(Clone, Default)]
pub(super) struct Union<'a> {
    /// In order of their ids, which do not overlap.
    pub blocks: Vec<Block<'a>>,
    pub deleted: IdSet,
    /// The ids among `blocks` that some other copy has collected.
    pub collected: IdSet,
    /// On a board that keeps history, what was deleted before it began to.
    pub forgotten: Option<IdSet>,
    pub catalogue: Catalogue,
}

impl<'a> Union<'a> {
    pub fn of(updates: impl IntoIterator<Item = &'a [u8]>) -> Result<Union<'a>, BadUpdate> {
        Ok(Union::gather(updates, usize::MAX)?.0)
    }

    /// Updates from `first_spare` on add only what the others lack. The findings are by updates' numbers.
    pub fn gather(
        updates: impl IntoIterator<Item = &'a [u8]>,
        first_spare: usize,
    ) -> Result<(Union<'a>, Findings), BadUpdate> {
        let (mut blocks, mut deleted, mut forgotten) = (Vec::new(), Vec::new(), None::<IdSet>);
        let (mut starts, mut catalogue) = (Vec::new(), Catalogue::default());
        for update in updates {
            starts.push(blocks.len());
            #[cfg(test)]
            GATHERED_BYTES.set(GATHERED_BYTES.get() + update.len());
            if update.is_empty() {
                continue;
            }
            Reader::new(update).update(|piece| match piece {
                Piece::Block(block) => {
                    deleted.extend(Some(block.ids).filter(|_| block.detail() < Detail::Content));
                    blocks.push(block);
                }
                Piece::Deletion(ids) => deleted.push(ids),
                Piece::Catalogue(part) => catalogue.merge(part),
                Piece::History(ids) => {
                    let ids: IdSet = ids.into_iter().collect();
                    forgotten = forgotten.as_ref().map(|earlier| earlier.intersection(&ids)).or(Some(ids));
                }
            })?;
        }
        let (blocks, mut findings) = choose(blocks, starts.get(first_spare).copied().unwrap_or(usize::MAX));
        let half_collected = findings.half_collected.iter_mut().map(|(_, last)| last);
        for index in findings.last_rival.iter_mut().chain(half_collected) {
            *index = starts.partition_point(|start| start <= index) - 1;
        }
        let collected = std::mem::take(&mut findings.collected);
        Ok((
            Union { blocks, deleted: deleted.into_iter().collect(), collected, forgotten, catalogue },
            findings,
        ))
    }

    /// The index of the block that has the id.
    pub fn find(&self, id: Id) -> Option<usize> {
        let index = self.blocks.partition_point(|block| block.ids.first() <= id).checked_sub(1)?;
        self.blocks[index].ids.overlaps(&id.into()).then_some(index)
    }

    /// The ids of which it tells at least this much.
    pub fn ids(&self, detail: Detail) -> IdSet {
        self.blocks.iter().filter(|block| block.detail() >= detail).map(|block| block.ids).collect()
    }

    /// Whether it has nothing for a document.
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty() && self.deleted.is_empty() && self.forgotten.is_none()
    }

    /// What this one tells and `other` does not.
    pub fn beyond(self, other: &Union) -> Union<'a> {
        let known = Detail::ALL.map(|detail| other.ids(detail));
        let news = self.beyond_known(&known, &other.deleted, &other.catalogue);
        Union { forgotten: news.forgotten.filter(|_| other.forgotten.is_none()), ..news }
    }

    /// `known` has the ids for each [`Detail`].
    pub fn beyond_known(self, known: &[IdSet; 3], deleted: &IdSet, catalogue: &Catalogue) -> Union<'a> {
        let mut blocks = Vec::new();
        for block in self.blocks {
            blocks.extend(outside(block, &known[block.detail() as usize]));
        }
        let (deleted, catalogue) = (self.deleted.difference(deleted), self.catalogue.beyond(catalogue));
        Union { blocks, deleted, forgotten: self.forgotten, catalogue, ..Union::default() }
    }

    /// Only their places are left.
    pub fn without_deleted_values(self) -> Union<'a> {
        let pieces = self.blocks.iter().flat_map(|block| cut(*block, &self.deleted));
        let blocks = pieces.map(|(piece, is_deleted)| match piece.content {
            Content::List { .. } if is_deleted => Block { content: Content::Deleted, ..piece },
            _ => piece,
        });
        Union { blocks: blocks.collect(), ..self }
    }

    pub fn remove_blocks(&mut self, ids: &IdSet) {
        self.blocks = self.blocks.iter().flat_map(|block| outside(*block, ids)).collect();
    }
}

/// Cuts a block where the set begins and ends, and says of each piece whether it is in the set.
pub(super) fn cut<'a>(mut block: Block<'a>, set: &IdSet) -> impl Iterator<Item = (Block<'a>, bool)> {
    set.pieces(block.ids).map(move |(piece, is_in)| (block.take_front(piece.end), is_in))
}

fn outside<'a>(block: Block<'a>, set: &IdSet) -> impl Iterator<Item = Block<'a>> {
    cut(block, set).filter(|(_, is_in)| !is_in).map(|(piece, _)| piece)
}
