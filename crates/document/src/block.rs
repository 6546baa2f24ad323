//! The unit of a Yjs update: consecutive ids, where they go, and their content as its author encoded it.

use super::ids::{Id, Ids};
use super::reader::Reader;

pub(super) const HAS_LEFT: u8 = 0x80;
pub(super) const HAS_RIGHT: u8 = 0x40;
pub(super) const HAS_KEY: u8 = 0x20;

/// The format's numbers for the kinds of block.
pub(super) mod kind {
    pub const COLLECTED: u8 = 0;
    pub const DELETED: u8 = 1;
    /// Yjs wrote these before it had `VALUES`, and still passes them on.
    pub const JSON_VALUES: u8 = 2;
    pub const BINARY: u8 = 3;
    pub const TEXT: u8 = 4;
    pub const EMBED: u8 = 5;
    pub const FORMAT: u8 = 6;
    pub const TYPE: u8 = 7;
    pub const VALUES: u8 = 8;
    pub const SUBDOCUMENT: u8 = 9;
    /// A gap in a client's ids.
    pub const SKIPPED: u8 = 10;
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Block<'a> {
    pub ids: Ids,
    pub anchor: Anchor<'a>,
    pub content: Content<'a>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Anchor<'a> {
    /// Its neighbours when it was inserted. Only a collected block has neither.
    Between { left: Option<Id>, right: Option<Id> },
    /// The first in its parent, or under its key there.
    Inside { parent: Parent<'a>, key: Option<&'a str> },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Parent<'a> {
    Root(&'a str),
    Type(Id),
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Content<'a> {
    /// Deleted, and its place is forgotten too.
    Collected,
    Deleted,
    /// Ids count UTF-16 units. `halves` says whether half of a surrogate pair comes before and after `text`.
    Text {
        text: &'a str,
        halves: [bool; 2],
    },
    /// One value for each id.
    List {
        kind: u8,
        bytes: &'a [u8],
    },
    Single {
        kind: u8,
        bytes: &'a [u8],
    },
}

/// How much a copy of a block tells. Documents that have collected deleted content send poorer copies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Detail {
    Length,
    Place,
    Content,
}

impl Detail {
    pub const ALL: [Detail; 3] = [Detail::Length, Detail::Place, Detail::Content];
}

impl<'a> Block<'a> {
    pub fn collected(ids: Ids) -> Block<'a> {
        Block { ids, anchor: Anchor::Between { left: None, right: None }, content: Content::Collected }
    }

    pub fn kind(&self) -> u8 {
        match self.content {
            Content::Collected => kind::COLLECTED,
            Content::Deleted => kind::DELETED,
            Content::Text { .. } => kind::TEXT,
            Content::List { kind, .. } | Content::Single { kind, .. } => kind,
        }
    }

    pub fn detail(&self) -> Detail {
        match self.content {
            Content::Collected => Detail::Length,
            Content::Deleted => Detail::Place,
            _ => Detail::Content,
        }
    }

    pub fn neighbours(&self) -> [Option<Id>; 2] {
        match self.anchor {
            Anchor::Between { left, right } => [left, right],
            Anchor::Inside { .. } => [None, None],
        }
    }

    /// Its neighbours, or else its parent.
    pub fn references(&self) -> impl Iterator<Item = Id> + use<> {
        match self.anchor {
            Anchor::Inside { parent: Parent::Type(parent), .. } => [Some(parent), None],
            _ => self.neighbours(),
        }
        .into_iter()
        .flatten()
    }

    /// The ids before which a document cuts its neighbours' blocks.
    pub fn cuts(&self) -> impl Iterator<Item = Id> + use<> {
        let [left, right] = self.neighbours();
        left.map(|id| Id { clock: id.clock + 1, ..id }).into_iter().chain(right)
    }

    /// Whether it is what [`Block::take_front`] would leave of one block that began with `earlier`.
    pub fn continues(&self, earlier: &Block) -> bool {
        let is_next = self.ids.client == earlier.ids.client && self.ids.start == earlier.ids.end;
        is_next
            && self.kind() == earlier.kind()
            && match self.content {
                Content::Collected => true,
                Content::Single { .. } => false,
                _ => self.neighbours() == [Some(earlier.ids.last()), earlier.neighbours()[1]],
            }
    }

    /// Takes off the ids before `clock`, of which there must be some.
    pub fn take_front(&mut self, clock: u32) -> Block<'a> {
        let mut front = Block { ids: Ids { end: clock, ..self.ids }, ..*self };
        self.ids.start = clock;
        if clock < self.ids.end && self.detail() > Detail::Length {
            self.anchor = Anchor::Between { left: Some(front.ids.last()), right: self.neighbours()[1] };
            (front.content, self.content) = self.content.split_at(front.ids.len());
        }
        front
    }
}

impl<'a> Content<'a> {
    fn split_at(self, count: u32) -> (Content<'a>, Content<'a>) {
        match self {
            Content::Text { text, halves: [before, after] } => {
                let (mut units, mut bytes) = (u32::from(before), 0);
                for letter in text.chars() {
                    if units >= count {
                        break;
                    }
                    (units, bytes) = (units + letter.len_utf16() as u32, bytes + letter.len_utf8());
                }
                let is_in_pair = units > count;
                let front = &text[..bytes - if is_in_pair { char::MAX.len_utf8() } else { 0 }];
                (
                    Content::Text { text: front, halves: [before, is_in_pair] },
                    Content::Text { text: &text[bytes..], halves: [is_in_pair, after] },
                )
            }
            Content::List { kind, bytes } => {
                let front = Reader::new(bytes).list(kind, count).expect("it has been read before");
                (Content::List { kind, bytes: front }, Content::List { kind, bytes: &bytes[front.len()..] })
            }
            _ => (self, self),
        }
    }
}
