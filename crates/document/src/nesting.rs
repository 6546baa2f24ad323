//! Where Yjs puts a block, as far as that decides whether a document can hold it.
//!
//! The libraries recurse through nested types, trust a type to hold only its own kind of content, and trust an
//! item's neighbours to lie in one type. None of that can be told from one update, since a block names only its neighbours.

use std::collections::BTreeMap;

use tessellate_wire::Hash;

use super::MAX_DEPTH;
use super::block::{Anchor, Block, Content, Parent, kind};
use super::ids::{Id, Ids};
use super::reader::{TEXT_TYPE, XML_TEXT};

/// A type's sequence, or one of its keys.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct Slot {
    /// How many nested types lie around it.
    depth: u16,
    holds: Holds,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Holds {
    /// Also a root's sequence, whose type no update names.
    Text(Sequence),
    Items(Sequence),
    /// A key's values have one neighbour at most, so keys need not be told apart.
    OneValue,
}

/// Its type's id, or a hash of its root's name.
type Sequence = [u8; 16];

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Position {
    /// It is collected, as is all that builds on it.
    Nowhere,
    Content(Slot),
    Type {
        slot: Slot,
        is_text: bool,
    },
}

/// The position of each id, in runs.
#[derive(Default)]
pub(super) struct Positions(BTreeMap<Id, (u32, Position)>);

/// What becomes of a block.
pub(super) struct Ruling {
    pub position: Position,
    /// Why no document may hold its content. It then counts as deleted.
    pub fault: Option<&'static str>,
}

impl Position {
    pub fn is_under_key(self) -> bool {
        self.slot().is_some_and(|slot| slot.holds == Holds::OneValue)
    }

    pub fn is_in_sequence(self) -> bool {
        self.slot().is_some_and(|slot| slot.holds != Holds::OneValue)
    }

    /// The type in whose sequence it lies. A root's hash is all but never an id.
    pub fn sequence_owner(self) -> Option<Id> {
        let (Holds::Text(sequence) | Holds::Items(sequence)) = self.slot()?.holds else { return None };
        let number = u128::from_le_bytes(sequence);
        Some(Id { client: u64::try_from(number >> 32).ok()?, clock: number as u32 })
    }

    fn slot(self) -> Option<Slot> {
        match self {
            Position::Nowhere => None,
            Position::Content(slot) | Position::Type { slot, .. } => Some(slot),
        }
    }
}

impl Positions {
    pub fn get(&self, id: Id) -> Option<Position> {
        self.run_of(id).map(|(_, position)| position)
    }

    /// How far the first of the ids and those after it are alike in having a position or not, at least.
    pub fn end_of_first(&self, ids: Ids) -> u32 {
        let next = || self.0.range(ids.first()..=ids.last()).next().map_or(ids.end, |(next, _)| next.clock);
        self.run_of(ids.first()).map_or_else(next, |(end, _)| end.min(ids.end))
    }

    /// None of the ids may have one yet.
    pub fn insert(&mut self, ids: Ids, position: Position) {
        match self.0.range_mut(..ids.first()).next_back() {
            Some((first, run)) if first.client == ids.client && *run == (ids.start, position) => {
                run.0 = ids.end
            }
            _ => _ = self.0.insert(ids.first(), (ids.end, position)),
        }
    }

    fn run_of(&self, id: Id) -> Option<(u32, Position)> {
        let (first, &(end, position)) = self.0.range(..=id).next_back()?;
        (first.client == id.client && id.clock < end).then_some((end, position))
    }
}

/// `Err` names an id that the block builds on and that has no position yet.
pub(super) fn rule_on(block: &Block, position_of: impl Fn(Id) -> Option<Position>) -> Result<Ruling, Id> {
    let find = |id: Id| position_of(id).ok_or(id);
    let nowhere = |fault| Ok(Ruling { position: Position::Nowhere, fault });
    let slot = match block.anchor {
        Anchor::Inside { parent: Parent::Root(_), key: Some(_) } => Slot { depth: 0, holds: Holds::OneValue },
        Anchor::Inside { parent: Parent::Root(name), key: None } => {
            let sequence = *Hash::of("tessellate root", &name).0.first_chunk().expect("32 bytes");
            Slot { depth: 0, holds: Holds::Text(sequence) }
        }
        Anchor::Inside { parent: Parent::Type(id), key } => {
            let Position::Type { slot, is_text } = find(id)? else { return nowhere(None) };
            let sequence = (u128::from(id.client) << 32 | u128::from(id.clock)).to_le_bytes();
            let holds = match key {
                Some(_) => Holds::OneValue,
                None if is_text => Holds::Text(sequence),
                None => Holds::Items(sequence),
            };
            Slot { depth: slot.depth + 1, holds }
        }
        Anchor::Between { left, right } => {
            let (left, right) = (left.map(find).transpose()?, right.map(find).transpose()?);
            match (left.map(Position::slot), right.map(Position::slot)) {
                (Some(Some(left)), Some(Some(right))) if left != right => {
                    return nowhere(Some("an item has neighbours in two types"));
                }
                (_, Some(Some(Slot { holds: Holds::OneValue, .. }))) => {
                    return nowhere(Some("an item comes before a key's value"));
                }
                (Some(Some(slot)), None | Some(Some(_))) | (None, Some(Some(slot))) => slot,
                _ => return nowhere(None),
            }
        }
    };
    let deleted = |fault| Ok(Ruling { position: Position::Content(slot), fault: Some(fault) });
    let position = match block.content {
        Content::Single { kind: kind::TYPE, .. } if usize::from(slot.depth) == MAX_DEPTH => {
            return deleted("types are nested more than 512 deep");
        }
        Content::Single { kind: kind::TYPE, bytes } => {
            Position::Type { slot, is_text: matches!(bytes[0], TEXT_TYPE | XML_TEXT) }
        }
        Content::Text { .. } | Content::Single { kind: kind::FORMAT, .. }
            if matches!(slot.holds, Holds::Items(_)) =>
        {
            return deleted("it puts text into a type that holds none");
        }
        Content::Text { .. } if slot.holds == Holds::OneValue && block.ids.len() > 1 => {
            return deleted("it puts several letters under one key");
        }
        _ => Position::Content(slot),
    };
    Ok(Ruling { position, fault: None })
}
