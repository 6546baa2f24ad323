//! The name of one of a group's boards.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::RangeInclusive;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{GroupId, Malformed, Shard, byte_string};

byte_string!(
    /// Tells a group's boards apart.
    BoardKey, 16
);

impl BoardKey {
    /// Of the board that a group has from its start.
    pub const FIRST: BoardKey = BoardKey([0; 16]);
    /// Of the board that holds the titles of the others.
    pub const INDEX: BoardKey = BoardKey([u8::MAX; 16]);
}

/// A group's first board is written just as the group's id is, in text and in bytes. So what was signed or stored
/// under a group's id counts for that board, and for no other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct BoardId {
    pub group: GroupId,
    pub key: BoardKey,
}

impl GroupId {
    pub const fn first_board(self) -> BoardId {
        BoardId { group: self, key: BoardKey::FIRST }
    }

    pub const fn index(self) -> BoardId {
        BoardId { group: self, key: BoardKey::INDEX }
    }

    /// All that a board of this group can be called.
    pub const fn boards(self) -> RangeInclusive<BoardId> {
        self.first_board()..=BoardId { group: self, key: BoardKey([u8::MAX; 16]) }
    }
}

impl BoardId {
    #[inline]
    pub fn is_first(&self) -> bool {
        self.key == BoardKey::FIRST
    }

    pub fn shard(&self) -> Shard {
        self.group.shard()
    }

    pub fn to_bytes(self) -> Vec<u8> {
        if self.is_first() { self.group.0.to_vec() } else { [&self.group.0[..], &self.key.0].concat() }
    }

    /// Takes only what [`BoardId::to_bytes`] gives, so that no board has two names.
    #[inline]
    pub fn from_bytes(bytes: &[u8]) -> Option<BoardId> {
        let (group, key) = bytes.split_first_chunk()?;
        if key.is_empty() {
            return Some(GroupId(*group).first_board());
        }
        Some(BoardId { group: GroupId(*group), key: BoardKey(key.try_into().ok()?) })
            .filter(|id| !id.is_first())
    }
}

/// For calls that took a group when it had only one board.
impl From<GroupId> for BoardId {
    fn from(group: GroupId) -> BoardId {
        group.first_board()
    }
}

impl Hash for BoardId {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.group.hash(hasher);
        if !self.is_first() {
            self.key.hash(hasher);
        }
    }
}

impl Serialize for BoardId {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.is_first() {
            self.group.serialize(serializer)
        } else if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            serializer.serialize_bytes(&self.to_bytes())
        }
    }
}

impl<'de> Deserialize<'de> for BoardId {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<BoardId, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().map_err(|Malformed(why)| de::Error::custom(why))
        } else {
            deserializer.deserialize_bytes(BoardIdBytes)
        }
    }
}

struct BoardIdBytes;

impl de::Visitor<'_> for BoardIdBytes {
    type Value = BoardId;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a board's id, of 32 or 48 bytes")
    }

    #[inline]
    fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<BoardId, E> {
        BoardId::from_bytes(bytes).ok_or_else(|| E::invalid_value(de::Unexpected::Bytes(bytes), &self))
    }
}

impl std::str::FromStr for BoardId {
    type Err = Malformed;

    fn from_str(text: &str) -> Result<BoardId, Malformed> {
        let id = hex::decode(text.trim()).ok().and_then(|bytes| BoardId::from_bytes(&bytes));
        id.ok_or_else(|| Malformed("expected 64 hexadecimal digits, or 96 for a further board".into()))
    }
}

impl fmt::Display for BoardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_first() { write!(f, "{}", self.group) } else { write!(f, "{}{}", self.group, self.key) }
    }
}

impl fmt::Debug for BoardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_first() {
            write!(f, "{:?}", self.group)
        } else {
            write!(f, "{:?}/{:?}", self.group, self.key)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    const GROUP: GroupId = GroupId([7; 32]);
    const SECOND: BoardId = BoardId { group: GROUP, key: BoardKey([9; 16]) };

    #[test]
    fn a_first_board_is_written_as_its_group_is() {
        assert_eq!(encode(&GROUP.first_board()), encode(&GROUP));
        assert_eq!(GROUP.first_board().to_string(), GROUP.to_string());
    }

    #[test]
    fn every_board_is_read_as_it_was_written() {
        for board in [GROUP.first_board(), SECOND] {
            assert_eq!(decode(&encode(&board)), Ok(board));
            assert_eq!(board.to_string().to_uppercase().parse(), Ok(board));
        }
    }

    #[test]
    fn a_further_board_is_never_taken_for_its_group() {
        assert!(decode::<GroupId>(&encode(&SECOND)).is_err());
        assert!(SECOND.to_string().parse::<GroupId>().is_err());
    }

    #[test]
    fn a_first_board_has_no_second_name() {
        assert_eq!(BoardId::from_bytes(&[&GROUP.0[..], &[0; 16]].concat()), None);
    }
}
