//! Choosing between copies of an id.
//!
//! Honest copies differ only in how much they tell, and in how a value is spelt. Any others are *rivals*. The choice
//! between those goes by what they say, id by id, so that neither their order nor their grouping matters.

use super::block::{Anchor, Block, Content, Detail};
use super::ids::Ids;
use super::writer::Writer;

/// What the copies have shown. A number is an index into the blocks that were given.
#[derive(Default)]
pub(super) struct Findings {
    /// The last block that has a rival.
    pub last_rival: Option<usize>,
    /// Ids that one copy has collected and another has not, with the last of those copies.
    /// They are rivals unless the place lies in a deleted type.
    pub half_collected: Vec<(Ids, usize)>,
}

/// What a copy says of one id, or of a run of deleted ones.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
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

/// Each id once, in order. The richest copy counts. Blocks from `first_spare` on only add to the others.
pub(super) fn choose<'a>(blocks: &[Block<'a>], first_spare: usize) -> (Vec<Block<'a>>, Findings) {
    let mut order: Vec<(Ids, usize)> = blocks.iter().map(|block| block.ids).zip(0..).collect();
    order.sort_by_key(|(ids, _)| ids.first());
    let (mut kept, mut findings) = (Vec::with_capacity(blocks.len()), Findings::default());
    // What is left of the blocks that have begun. All start at one id.
    let mut copies: Vec<(Block, usize)> = Vec::new();
    let mut later = order.into_iter().peekable();
    while let Some(here) = copies.first().map(|(copy, _)| copy.ids).or(later.peek().map(|(ids, _)| *ids)) {
        while let Some((_, index)) = later.next_if(|(ids, _)| ids.first() == here.first()) {
            copies.push((blocks[index], index));
        }
        let next = later.peek().filter(|(ids, _)| ids.client == here.client).map(|(ids, _)| ids.start);
        let end = copies.iter().map(|(copy, _)| copy.ids.end).chain(next).min().expect("there is a copy");
        if let [(only, _)] = &mut copies[..] {
            kept.push(only.take_front(end));
        } else {
            let pieces = copies.iter_mut().map(|(copy, index)| (copy.take_front(end), *index)).collect();
            choose_among(pieces, first_spare, &mut kept, &mut findings);
        }
        copies.retain(|(copy, _)| copy.ids.len() > 0);
    }
    (kept, findings)
}

/// The pieces all have the same ids.
fn choose_among<'a>(
    mut pieces: Vec<(Block<'a>, usize)>,
    first_spare: usize,
    kept: &mut Vec<Block<'a>>,
    findings: &mut Findings,
) {
    let rank = |(piece, index): &(Block, usize)| (std::cmp::Reverse(piece.detail()), *index >= first_spare);
    pieces.sort_by_key(|piece| (rank(piece), piece.1));
    let (best, last) = (pieces[0], pieces.iter().map(|(_, index)| *index).max());
    if pieces.iter().any(|(piece, _)| piece.detail() == Detail::Length) && best.0.detail() > Detail::Length {
        findings.half_collected.extend(last.map(|last| (best.0.ids, last)));
    }
    pieces.retain(|(piece, _)| piece.detail() > Detail::Length && !is_repeated_in(piece, &best.0));
    if pieces.is_empty() {
        return kept.push(best.0);
    }
    let claims = claims_of(best.0);
    if pieces
        .iter()
        .any(|(piece, _)| claims_of(*piece).iter().zip(&claims).any(|(one, other)| one.rivals(other)))
    {
        findings.last_rival = findings.last_rival.max(last);
    }
    let equals = pieces.iter().filter(|piece| rank(piece) == rank(&best));
    keep_least([&best].into_iter().chain(equals).map(|(piece, _)| *piece).collect(), kept);
}

/// Whether `richer` says all that the piece says, byte for byte.
fn is_repeated_in(piece: &Block, richer: &Block) -> bool {
    piece.anchor == richer.anchor && (piece.detail() < Detail::Content || piece.content == richer.content)
}

/// Of each id, the copy with the least claim. A run goes on for as long as its copy is among the least.
fn keep_least<'a>(mut pieces: Vec<Block<'a>>, kept: &mut Vec<Block<'a>>) {
    let (ids, claims) = (pieces[0].ids, pieces.iter().map(|piece| claims_of(*piece)).collect::<Vec<_>>());
    let (mut chosen, mut runs) = (0, Vec::<(usize, u32)>::new());
    for unit in 0..claims[0].len() {
        chosen =
            [chosen].into_iter().chain(0..claims.len()).min_by_key(|copy| &claims[*copy][unit]).unwrap_or(0);
        if runs.last().is_none_or(|(earlier, _)| *earlier != chosen) {
            runs.push((chosen, ids.start + unit as u32));
        }
    }
    let ends = runs.iter().skip(1).map(|(_, start)| *start).chain([ids.end]);
    for (&(chosen, start), end) in runs.iter().zip(ends) {
        let piece = &mut pieces[chosen];
        if piece.ids.start < start {
            piece.take_front(start);
        }
        kept.push(piece.take_front(end));
    }
}

fn claims_of(mut block: Block) -> Vec<Claim> {
    let (first, later) = (block.anchor, Anchor::Between { left: None, right: block.neighbours()[1] });
    let ids = block.ids;
    let values: Vec<Value> = match block.content {
        Content::Collected | Content::Deleted => (0..ids.len().min(2)).map(|_| Value::None).collect(),
        Content::Text { text, halves } => {
            let half = |is_there: bool| is_there.then_some(Value::Replaced);
            let letters = text.chars().flat_map(|letter| {
                (0..letter.len_utf16()).map(move |unit| match letter {
                    char::REPLACEMENT_CHARACTER => Value::Replaced,
                    _ => Value::Letter(letter, unit),
                })
            });
            half(halves[0]).into_iter().chain(letters).chain(half(halves[1])).collect()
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
