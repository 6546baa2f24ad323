//! Topics, and the keys that they are stored under.

use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::{BlobId, BoardId, BoardKey, GroupId, Shard, UserId};

/// A set of records that is stored, copied and read as one. All of a group's topics share a shard.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Topic {
    /// Edits, and the fences and snapshot notices that go with them. Writers write, members read.
    Board(BoardId),
    /// Requests to change membership. The committer gets them from its relay's pool.
    Intents(GroupId),
    /// The chunks of one attachment or snapshot. Writers write, members read.
    Blob(BoardId, BlobId),
    /// A user's key packages and revocations. The user's devices write, anyone looks up.
    Keys(UserId),
    /// Invitations. Anyone writes, the user's devices read.
    Inbox(UserId),
    /// It has no records. Its subscribers hear of the group's epochs, and that one of its boards has been edited.
    Group(GroupId),
    /// The [lifts](crate::lift) of the embargoes on a group's newcomers. Admins write, relays read.
    Lifts(GroupId),
}

/// A topic's bytes in stores and digests: its group or user, a lane, and what tells topics of that lane apart.
/// So keys sort by shard. The lane fixes the length, so none begins with another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct TopicKey([u8; TopicKey::MAX_BYTES]);

const LANE_AT: usize = 32;
const BOARD: u8 = 0;
const INTENTS: u8 = 1;
const FIRST_BOARDS_BLOB: u8 = 2;
const KEYS: u8 = 3;
const INBOX: u8 = 4;
/// A board's key and a short id. The lanes before this one have one name of 16 bytes.
const FURTHER_BOARDS_BLOB: u8 = 5;
/// A board's key and a long id.
const BLOB: u8 = 6;
const WHOLE_GROUP: u8 = 7;
const LIFTS: u8 = 8;

impl Topic {
    /// The group's first board, whose subscribers hear of its epochs too. So a group with no other board needs no
    /// subscription to [`Topic::Group`].
    pub const fn of_group(group: GroupId) -> Topic {
        Topic::Board(group.first_board())
    }

    pub fn group(&self) -> Option<GroupId> {
        match self {
            Topic::Board(board) | Topic::Blob(board, _) => Some(board.group),
            Topic::Intents(group) | Topic::Group(group) | Topic::Lifts(group) => Some(*group),
            Topic::Keys(_) | Topic::Inbox(_) => None,
        }
    }

    pub fn board(&self) -> Option<BoardId> {
        match self {
            Topic::Board(board) | Topic::Blob(board, _) => Some(*board),
            Topic::Intents(_) | Topic::Keys(_) | Topic::Inbox(_) | Topic::Group(_) | Topic::Lifts(_) => None,
        }
    }

    pub fn is_version(&self) -> bool {
        matches!(self, Topic::Blob(_, blob) if blob.version_epoch().is_some())
    }

    pub fn shard(&self) -> Shard {
        Shard::of(self.parts().0)
    }

    #[inline]
    pub fn key(&self) -> TopicKey {
        let (id, lane, first, second) = self.parts();
        let mut key = [0; TopicKey::MAX_BYTES];
        key[..LANE_AT].copy_from_slice(id);
        key[LANE_AT] = lane;
        key[LANE_AT + 1..TopicKey::USUAL_BYTES].copy_from_slice(first);
        key[TopicKey::USUAL_BYTES..][..second.len()].copy_from_slice(second);
        TopicKey(key)
    }

    /// The topic whose key these bytes begin with.
    pub fn from_key(key: &[u8]) -> Option<Topic> {
        let (id, rest) = key.split_first_chunk::<LANE_AT>()?;
        let (lane, names) = rest.split_first()?;
        let name = |nth: usize| names.as_chunks().0.get(nth).copied();
        let board = || Some(BoardId { group: GroupId(*id), key: BoardKey(name(0)?) });
        Some(match *lane {
            BOARD => Topic::Board(board()?),
            INTENTS => Topic::Intents(GroupId(*id)),
            FIRST_BOARDS_BLOB => Topic::Blob(GroupId(*id).first_board(), BlobId::Short(name(0)?)),
            KEYS => Topic::Keys(UserId(*id)),
            INBOX => Topic::Inbox(UserId(*id)),
            FURTHER_BOARDS_BLOB => Topic::Blob(board()?, BlobId::Short(name(1)?)),
            BLOB => Topic::Blob(board()?, BlobId::Long(*names.get(16..)?.first_chunk()?)),
            WHOLE_GROUP => Topic::Group(GroupId(*id)),
            LIFTS => Topic::Lifts(GroupId(*id)),
            _ => return None,
        })
    }

    #[inline]
    fn parts(&self) -> (&[u8; 32], u8, &[u8; 16], &[u8]) {
        const NONE: &[u8; 16] = &[0; 16];
        match self {
            Topic::Board(board) => (&board.group.0, BOARD, &board.key.0, &[]),
            Topic::Intents(group) => (&group.0, INTENTS, NONE, &[]),
            Topic::Blob(board, BlobId::Long(blob)) => (&board.group.0, BLOB, &board.key.0, blob),
            Topic::Blob(board, BlobId::Short(blob)) if board.is_first() => {
                (&board.group.0, FIRST_BOARDS_BLOB, blob, &[])
            }
            Topic::Blob(board, BlobId::Short(blob)) => {
                (&board.group.0, FURTHER_BOARDS_BLOB, &board.key.0, blob)
            }
            Topic::Keys(user) => (&user.0, KEYS, NONE, &[]),
            Topic::Inbox(user) => (&user.0, INBOX, NONE, &[]),
            Topic::Group(group) => (&group.0, WHOLE_GROUP, NONE, &[]),
            Topic::Lifts(group) => (&group.0, LIFTS, NONE, &[]),
        }
    }
}

impl TopicKey {
    pub const MAX_BYTES: usize = 81;
    pub const USUAL_BYTES: usize = 49;
}

impl Deref for TopicKey {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self.0[LANE_AT] {
            BLOB => &self.0,
            FURTHER_BOARDS_BLOB => &self.0[..TopicKey::USUAL_BYTES + 16],
            _ => &self.0[..TopicKey::USUAL_BYTES],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    const GROUP: GroupId = GroupId([7; 32]);

    fn topics() -> Vec<Topic> {
        let boards = [0, 1, 2].map(|key| BoardId { group: GROUP, key: BoardKey([key; 16]) });
        let blobs = boards
            .iter()
            .flat_map(|board| BlobId::SPANS.concat().into_iter().map(|blob| Topic::Blob(*board, blob)));
        let others = [Topic::Intents(GROUP), Topic::Keys(UserId(GROUP.0)), Topic::Inbox(UserId(GROUP.0))];
        blobs
            .chain(boards.map(Topic::Board))
            .chain(others)
            .chain([Topic::Group(GROUP), Topic::Lifts(GROUP)])
            .collect()
    }

    #[test]
    fn a_topic_is_found_again_from_its_encoding_and_from_a_row_that_begins_with_its_key() {
        for topic in topics() {
            assert_eq!(decode(&encode(&topic)), Ok(topic));
            assert_eq!(Topic::from_key(&[&topic.key()[..], &[3; 24]].concat()), Some(topic));
        }
    }

    #[test]
    fn no_key_begins_with_another_and_keys_sort_as_their_bytes_do() {
        for (one, other) in
            topics().into_iter().flat_map(|one| topics().into_iter().map(move |two| (one, two)))
        {
            assert_eq!(one.key().starts_with(&other.key()), one == other);
            assert_eq!(one.key().cmp(&other.key()), one.key()[..].cmp(&other.key()));
        }
    }

    #[test]
    fn a_first_board_and_its_blobs_have_the_bytes_that_stores_hold() {
        let (board, blob) =
            (Topic::of_group(GROUP), Topic::Blob(GROUP.first_board(), BlobId::Short([9; 16])));
        assert_eq!(board.key()[..], [&[7; 32][..], &[0], &[0; 16]].concat());
        assert_eq!(blob.key()[..], [&[7; 32][..], &[2], &[9; 16]].concat());
        assert_eq!(encode(&board), [&[0, 32][..], &[7; 32]].concat());
        assert_eq!(encode(&blob), [&[2, 32][..], &[7; 32], &[16], &[9; 16]].concat());
    }
}
