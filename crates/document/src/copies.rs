//! Choosing between copies of an id.
//!
//! Honest copies differ only in how much they tell, and in how a value is spelt. Any others are *rivals*. The choice
//! between those goes by what they say, id by id, so that neither their order nor their grouping matters.
//!
//! The place counts first, since that is all that a snapshot keeps of a deleted copy. One that has lost to it must
//! lose again if it is read once more.

use std::cmp::Reverse;

use super::block::{Anchor, Block, Content, Detail};
use super::ids::{IdSet, Ids};
use super::writer::Writer;

/// What the copies have shown. A number is an index into the blocks that were given.
#[derive(Default)]
pub(super) struct Findings {
    /// The last block that has a rival.
    pub last_rival: Option<usize>,
    /// Some copy is not repeated in a richer one, byte for byte.
    pub has_differing_copies: bool,
    /// Ids that one copy has collected and another has not, with the last of those copies.
    /// They are rivals unless the place lies in a deleted type.
    pub half_collected: Vec<(Ids, usize)>,
    /// Those of them whose collected copy is not spare.
    pub collected: IdSet,
}

/// Part of one of the given blocks.
#[derive(Clone, Copy)]
struct Piece<'a> {
    block: Block<'a>,
    index: usize,
    /// The letters in the middle of which it was cut out, at its start and its end.
    cut_pairs: [Option<char>; 2],
}

/// What a copy says of one id, or of a run of deleted ones.
struct Claim<'a> {
    anchor: Anchor<'a>,
    value: Value,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Value {
    None,
    /// U+FFFD, which is also what is left of either half once a pair is split.
    Replaced,
    /// With the index of its UTF-16 unit.
    Letter(char, usize),
    /// With its kind.
    Other(u8, Vec<u8>),
}

/// Each id once, in order. Of the copies with the least place, the richest counts. Blocks from `first_spare` on only add to the others.
pub(super) fn choose<'a>(mut blocks: Vec<Block<'a>>, first_spare: usize) -> (Vec<Block<'a>>, Findings) {
    let mut order: Vec<(Ids, usize)> = blocks.iter().map(|block| block.ids).zip(0..).collect();
    order.sort_by_key(|(ids, _)| ids.first());
    let (mut kept, mut findings) = (Vec::with_capacity(blocks.len()), Findings::default());
    // What is left of the blocks that have begun. All start at one id.
    let mut copies: Vec<Piece> = Vec::new();
    let mut later = order.into_iter().peekable();
    while let Some(here) = copies.first().map(|copy| copy.block.ids).or(later.peek().map(|(ids, _)| *ids)) {
        while let Some((_, index)) = later.next_if(|(ids, _)| ids.first() == here.first()) {
            copies.push(Piece { block: blocks[index], index, cut_pairs: [None; 2] });
        }
        let next = later.peek().filter(|(ids, _)| ids.client == here.client).map(|(ids, _)| ids.start);
        let end = copies.iter().map(|copy| copy.block.ids.end).chain(next).min().expect("there is a copy");
        if let [only] = &mut copies[..] {
            kept.push((only.take_front(end).block.ids, only.index));
        } else {
            let pieces = copies.iter_mut().map(|copy| copy.take_front(end)).collect();
            choose_among(pieces, first_spare, &mut kept, &mut findings);
        }
        copies.retain(|copy| copy.block.ids.len() > 0);
    }
    // Where a copy that loses begins or ends must not split a pair.
    kept.dedup_by(|(next, index), (run, earlier)| {
        let goes_on = (*index, next.start) == (*earlier, run.end);
        run.end = if goes_on { next.end } else { run.end };
        goes_on
    });
    let cut_out = |(ids, index): (Ids, usize)| {
        let rest = &mut blocks[index];
        if rest.ids.start < ids.start {
            rest.take_front(ids.start);
        }
        rest.take_front(ids.end)
    };
    (kept.into_iter().map(cut_out).collect(), findings)
}

/// The pieces all have the same ids.
fn choose_among(
    mut pieces: Vec<Piece>,
    first_spare: usize,
    kept: &mut Vec<(Ids, usize)>,
    findings: &mut Findings,
) {
    let earlier = kept.last().map(|(_, index)| *index);
    pieces.sort_by_key(|&Piece { block, index, cut_pairs }| {
        let completes_pair = cut_pairs[0].is_some() && Some(index) == earlier;
        (Reverse(block.detail()), index >= first_spare, !completes_pair, index)
    });
    let (best, last) = (pieces[0], pieces.iter().map(|piece| piece.index).max());
    if let Some(collected) = pieces.iter().find(|piece| piece.block.detail() == Detail::Length)
        && best.block.detail() > Detail::Length
    {
        findings.half_collected.extend(last.map(|last| (best.block.ids, last)));
        if collected.index < first_spare {
            findings.collected.insert(best.block.ids);
        }
    }
    pieces.retain(|piece| piece.block.detail() > Detail::Length);
    if pieces.iter().all(|piece| piece.is_repeated_in(&best)) {
        return kept.push((best.block.ids, best.index));
    }
    findings.has_differing_copies = true;
    let claims: Vec<Vec<Claim>> = pieces.iter().map(|piece| claims_of(*piece)).collect();
    if claims.iter().any(|of_one| of_one.iter().zip(&claims[0]).any(|(one, other)| one.rivals(other))) {
        findings.last_rival = findings.last_rival.max(last);
    }
    keep_least(&pieces, &claims, first_spare, kept);
}

impl<'a> Piece<'a> {
    fn take_front(&mut self, clock: u32) -> Piece<'a> {
        let (whole, block) = (self.block.content, self.block.take_front(clock));
        let pair = match (whole, block.content) {
            (Content::Text { text: whole, .. }, Content::Text { text, halves: [_, true] }) => {
                whole[text.len()..].chars().next()
            }
            _ => None,
        };
        Piece { block, index: self.index, cut_pairs: [std::mem::replace(&mut self.cut_pairs[0], pair), pair] }
    }

    /// Whether `richer` says all that it says, byte for byte.
    fn is_repeated_in(&self, richer: &Piece) -> bool {
        self.block.anchor == richer.block.anchor
            && (self.block.detail() < Detail::Content
                || (self.block.content, self.cut_pairs) == (richer.block.content, richer.cut_pairs))
    }
}

/// Of each id, the copy with the least claim. A run goes on for as long as its copy is among the least.
fn keep_least(pieces: &[Piece], claims: &[Vec<Claim>], first_spare: usize, kept: &mut Vec<(Ids, usize)>) {
    let is_spare = |copy: usize| pieces[copy].index >= first_spare;
    let (ids, mut chosen, mut runs) = (pieces[0].block.ids, 0, Vec::<(usize, u32)>::new());
    for unit in 0..claims[0].len() {
        let claim = |copy: usize| &claims[copy][unit.min(claims[copy].len() - 1)];
        let copies = || [chosen].into_iter().chain(0..pieces.len());
        let placed = copies().min_by_key(|&copy| (is_spare(copy), claim(copy).anchor)).unwrap_or(0);
        chosen = copies()
            .filter(|&copy| claim(copy).anchor == claim(placed).anchor)
            .min_by_key(|&copy| (Reverse(pieces[copy].block.detail()), is_spare(copy), &claim(copy).value))
            .unwrap_or(0);
        if runs.last().is_none_or(|(earlier, _)| *earlier != chosen) {
            runs.push((chosen, ids.start + unit as u32));
        }
    }
    let ends = runs.iter().skip(1).map(|(_, start)| *start).chain([ids.end]);
    kept.extend(
        runs.iter().zip(ends).map(|(&(copy, start), end)| (Ids { start, end, ..ids }, pieces[copy].index)),
    );
}

fn claims_of(Piece { mut block, cut_pairs, .. }: Piece) -> Vec<Claim> {
    let (first, later) = (block.anchor, Anchor::Between { left: None, right: block.neighbours()[1] });
    let ids = block.ids;
    let values: Vec<Value> = match block.content {
        Content::Collected | Content::Deleted => (0..ids.len().min(2)).map(|_| Value::None).collect(),
        Content::Text { text, halves } => {
            let half = |side: usize| {
                halves[side]
                    .then(|| cut_pairs[side].map_or(Value::Replaced, |pair| Value::Letter(pair, 1 - side)))
            };
            let letters = text.chars().flat_map(|letter| {
                (0..letter.len_utf16()).map(move |unit| match letter {
                    char::REPLACEMENT_CHARACTER => Value::Replaced,
                    _ => Value::Letter(letter, unit),
                })
            });
            half(0).into_iter().chain(letters).chain(half(1)).collect()
        }
        Content::List { kind, .. } | Content::Single { kind, .. } => {
            let value = |clock: u32| {
                let mut writer = Writer::default();
                writer.values_however_spelt(&block.take_front(clock + 1));
                Value::Other(kind, writer.0)
            };
            (ids.start..ids.end).map(value).collect()
        }
    };
    let anchors = [first].into_iter().chain(std::iter::repeat(later));
    anchors.zip(values).map(|(anchor, value)| Claim { anchor, value }).collect()
}

impl Claim<'_> {
    fn rivals(&self, other: &Claim) -> bool {
        self.anchor != other.anchor
            || match (&self.value, &other.value) {
                (Value::None, _) | (_, Value::None) => false,
                (Value::Replaced, Value::Letter(letter, _)) | (Value::Letter(letter, _), Value::Replaced) => {
                    letter.len_utf16() == 1
                }
                (one, other) => one != other,
            }
    }
}
