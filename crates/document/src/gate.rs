//! What a document is given of a board's updates: each block once, after all that it builds on, and no content that
//! the [rules of nesting](super::nesting) forbid, and with [neighbours that fix its place](super::lineage).
//! Every library gets the same, whatever it would make of the rest.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::BadUpdate;
use super::block::{Block, Content, Detail};
use super::ids::{Id, IdSet, Ids};
use super::lineage::Lineage;
use super::losers::Losers;
use super::nesting::{Position, Positions, Ruling, rule_on};
use super::reader::{Piece, Reader};
use super::tree::Tree;
use super::union::Union;

#[derive(Default)]
pub(super) struct Gate {
    passed: Positions,
    lineage: Lineage,
    pub losers: Losers,
    /// By an id that they need: blocks, each as an update.
    waiting: BTreeMap<Id, Vec<Vec<u8>>>,
    /// Ids that are not waited for merely because their author's later ones follow them.
    forgone: IdSet,
}

/// One update's blocks, sorted out.
#[derive(Default)]
struct Sorted<'a> {
    ready: Vec<Block<'a>>,
    deleted: Vec<Ids>,
    /// With an id that each needs.
    waiting: Vec<(Id, Block<'a>)>,
    is_altered: bool,
    drops_content: bool,
    fault: Option<&'static str>,
}

impl Sorted<'_> {
    fn encode_ready(mut self) -> Option<Vec<u8>> {
        self.ready.sort_by_key(|block| block.ids.first());
        let part =
            Union { blocks: self.ready, deleted: self.deleted.into_iter().collect(), ..Union::default() };
        (!part.is_empty()).then(|| part.encode())
    }
}

impl Gate {
    /// For a new document of the same board.
    pub fn afresh(&self) -> Gate {
        Gate { forgone: self.forgone.clone(), ..Gate::default() }
    }

    /// What a document can take now: of this update, which has been read before, and of those that waited for it.
    pub fn pass(&mut self, update: Bytes) -> Vec<Bytes> {
        let (mut freed, mut passed) = (Vec::new(), Vec::new());
        let sorted = self.admit(&update, &mut freed);
        if sorted.is_altered {
            passed.extend(sorted.encode_ready().map(Bytes::from));
        } else {
            passed.push(update.clone());
        }
        passed.extend(self.retry(freed));
        passed
    }

    /// The same of the first update, for which nothing has waited.
    pub fn pass_whole(&mut self, board: Vec<u8>) -> Bytes {
        self.pass(board.into()).pop().unwrap_or_else(|| Union::default().encode().into())
    }

    /// A new gate that this update has passed.
    pub fn after(&self, board: &[u8]) -> Gate {
        let mut gate = self.afresh();
        gate.admit(board, &mut Vec::new());
        gate
    }

    /// What a new document makes of that update.
    pub fn tree<'a>(&self, board: &'a [u8]) -> Tree<'a> {
        let Sorted { ready, deleted, .. } = self.afresh().admit(board, &mut Vec::new());
        Tree::of(ready, &deleted.into_iter().collect())
    }

    /// Stops waiting for these gaps in authors' ids. Returns what that frees.
    pub fn forgo(&mut self, gaps: impl Iterator<Item = Ids>) -> Option<Bytes> {
        let mut freed = Vec::new();
        for gap in gaps {
            self.forgone.insert(gap);
            self.free(gap, &mut freed);
        }
        self.retry(freed)
    }

    /// Whether some of these ids were given up, and have yet to come.
    pub fn has_forgone(&self, ids: Ids) -> bool {
        self.forgone.pieces(ids).any(|(ids, is_forgone)| is_forgone && !self.has_passed(ids.first()))
    }

    /// With the neighbours that documents have been told of, and that their own copies therefore name.
    pub fn with_shown_neighbours(&self, update: &[u8]) -> Result<Vec<u8>, BadUpdate> {
        let mut union = Union::of([update])?;
        union.blocks.iter_mut().for_each(|block| *block = self.lineage.as_shown(*block));
        Ok(union.encode())
    }

    pub fn has_passed(&self, id: Id) -> bool {
        self.passed.get(id).is_some()
    }

    /// Refuses an update of which a document would not be given some content.
    pub fn check(&self, update: &[u8]) -> Result<(), BadUpdate> {
        let fault = sort_out(update, &self.passed, &mut Positions::default(), |_| true).fault;
        fault.map_or(Ok(()), |fault| Err(fault.into()))
    }

    fn admit<'a>(&mut self, update: &'a [u8], freed: &mut Vec<Vec<u8>>) -> Sorted<'a> {
        let is_forgone = |id: Id| self.forgone.overlaps(id.into());
        let mut sorted = sort_out(update, &Positions::default(), &mut self.passed, is_forgone);
        for block in &mut sorted.ready {
            if self.passed.get(block.ids.first()).is_some_and(Position::is_in_sequence) {
                let shown = self.lineage.admit(*block);
                sorted.is_altered |= shown.anchor != std::mem::replace(block, shown).anchor;
            }
        }
        self.losers.is_found |= sorted.drops_content;
        self.losers.note(&sorted.ready, &sorted.deleted, &self.passed);
        sorted.ready.iter().for_each(|block| self.free(block.ids, freed));
        for (needed, block) in &sorted.waiting {
            let alone = Union { blocks: vec![*block], ..Union::default() };
            self.waiting.entry(*needed).or_default().push(alone.encode());
        }
        sorted.fault.inspect(|fault| tracing::warn!(fault, "not showing part of an edit"));
        sorted
    }

    fn free(&mut self, ids: Ids, freed: &mut Vec<Vec<u8>>) {
        freed.extend(
            self.waiting.extract_if(ids.first()..=ids.last(), |_, _| true).flat_map(|(_, blocks)| blocks),
        );
    }

    /// As one update, since a document pays for each.
    fn retry(&mut self, mut freed: Vec<Vec<u8>>) -> Option<Bytes> {
        let mut passed = Vec::new();
        while let Some(alone) = freed.pop() {
            passed.extend(self.admit(&alone, &mut freed).encode_ready());
        }
        let union = Union::of(passed.iter().map(Vec::as_slice)).expect("they were written here");
        (!union.is_empty()).then(|| union.encode().into())
    }
}

/// Goes through the blocks in an order in which a document could, and adds their positions to `new`.
fn sort_out<'a>(
    update: &'a [u8],
    old: &Positions,
    new: &mut Positions,
    is_forgone: impl Fn(Id) -> bool,
) -> Sorted<'a> {
    let (mut sorted, mut due, mut is_past_mark) = (Sorted::default(), Vec::new(), false);
    _ = Reader::new(update).update(|piece| match piece {
        Piece::Block(block) => {
            sorted.is_altered |= is_past_mark;
            due.push(block)
        }
        Piece::Deletion(ids) => sorted.deleted.push(ids),
        Piece::History(_) => is_past_mark = true,
        Piece::Catalogue(_) => {}
    });
    due.reverse();
    let mut parked = BTreeMap::<Id, Vec<Block>>::new();
    while let Some(mut rest) = due.pop() {
        let position_of = |id: Id| old.get(id).or_else(|| new.get(id));
        // Another copy may tell otherwise of the ids that have passed, so a document never sees one.
        let block = rest.take_front(old.end_of_first(rest.ids).min(new.end_of_first(rest.ids)));
        if rest.ids.len() > 0 {
            sorted.is_altered = true;
            due.push(rest);
        }
        if position_of(block.ids.first()).is_some() {
            sorted.is_altered = true;
            continue;
        }
        let earlier = block.ids.start.checked_sub(1).map(|clock| Id { clock, client: block.ids.client });
        let ruling = match earlier.filter(|id| position_of(*id).is_none() && !is_forgone(*id)) {
            Some(earlier) => Err(earlier),
            None => rule_on(&block, position_of),
        };
        let Ruling { position, fault } = match ruling {
            Ok(ruling) => ruling,
            Err(needed) => {
                parked.entry(needed).or_default().push(block);
                continue;
            }
        };
        sorted.fault = sorted.fault.or(fault);
        new.insert(block.ids, position);
        let shown = match position {
            Position::Nowhere => Block::collected(block.ids),
            _ if fault.is_some() => Block { content: Content::Deleted, ..block },
            _ => block,
        };
        sorted.is_altered |= shown.detail() < block.detail();
        sorted.drops_content |= block.detail() == Detail::Content && shown.detail() < Detail::Content;
        if position.is_under_key() && shown.detail() == Detail::Content && block.ids.len() > 1 {
            // `yrs` frees memory that is still in use if it collects a key with two living values.
            sorted.deleted.push(Ids { end: block.ids.end - 1, ..block.ids });
            sorted.is_altered = true;
        }
        sorted.ready.push(shown);
        let freed = parked.extract_if(block.ids.first()..=block.ids.last(), |_, _| true);
        due.extend(freed.flat_map(|(_, blocks)| blocks));
    }
    sorted.is_altered |= !parked.is_empty();
    let waiting =
        parked.into_iter().flat_map(|(id, blocks)| blocks.into_iter().map(move |block| (id, block)));
    sorted.waiting.extend(waiting);
    sorted
}
