//! Messages with which owners find and copy what they lack.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::log::{Head, Heads, LogId, Records, Run};
use crate::peer::RemovalMark;
use crate::{BoardId, GroupId, Hash, Shards, Topic};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RepairMessage {
    AskChanges(AskChanges),
    Changes(Changes),
    Pull {
        id: u64,
        is_urgent: bool,
        cursors: Vec<(Topic, Heads)>,
        in_bucket: Option<InBucket>,
        /// So many more answers follow, with the next ids, each with the next page of the one topic.
        further: u8,
        /// Of the bucket's service, since two can each have a bucket of one name.
        #[serde(default)]
        endpoint: Option<Hash>,
    },
    /// Topics that did not fit are left out.
    Pulled {
        id: u64,
        pages: Vec<TopicPage>,
    },
    /// "What do you know of these shards, beyond their records, epochs and votes?"
    AskNotes {
        id: u64,
        shards: Shards,
        from: NotePlace,
    },
    /// Each is encoded by itself, and the relay gives them their meaning.
    Notes {
        id: u64,
        notes: Records,
        next: Option<NotePlace>,
    },
    AskWelcomes {
        group: GroupId,
        epochs: Vec<u64>,
    },
    /// As many as fit a page. With none, the sender has none.
    Welcomes {
        group: GroupId,
        welcomes: Vec<(u64, Bytes)>,
    },
    /// What the sender holds of a topic. A device's sync waits for the receiver to copy that.
    Prompt(Holding),
    /// "When were these last edited?" The sender has copied their edits late.
    AskDates(Vec<BoardId>),
    Dates(Vec<(BoardId, u64)>),
    /// Comes before the answer to this pull: the sender's bucket works, and lacks objects of the blob.
    LostToo {
        id: u64,
    },
}

/// Where a page of notes begins. They come in this order, and other relays get only the first kind.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum NotePlace {
    /// The numbers of the batches that are left, and a row of the first.
    Pledges { numbers: Range<u64>, row: u16 },
    /// A topic's key.
    Boards(Vec<u8>),
    /// A row's key.
    Rows(Vec<u8>),
}

impl NotePlace {
    pub const FIRST: NotePlace = NotePlace::Pledges { numbers: 0..u64::MAX, row: 0 };
}

/// "Which topics in these shards changed since this mark?"
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AskChanges {
    pub id: u64,
    pub shards: Shards,
    pub since: Option<Mark>,
    /// The asker has stored everything before this, so the feed may forget it.
    pub stored: Option<Mark>,
    /// Include the last few seconds, which a routine question leaves to live copying.
    pub up_to_now: bool,
    /// A full listing that goes on from `since` leaves these out, since the asker has them up to its sequence.
    pub followed: Shards,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    pub id: u64,
    pub holdings: Vec<Holding>,
    pub next: Mark,
    /// Set on the last page: every change older than this has been listed.
    pub complete_age_us: Option<u64>,
    /// The worst of the shards that were asked about.
    pub fill: Fill,
    /// The mark was of no use, and a full listing of every shard has begun.
    pub is_afresh: bool,
}

/// Whether a node has all that its relay ever held of some shards. From the best to the worst.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fill {
    #[default]
    Filled,
    /// Its disk may be an old copy, as after a reboot, and its repair has not ended.
    Doubted,
    /// The same, on a disk that is known to be empty or old.
    Lost,
    /// They have moved to it, and what their last owner held has yet to follow.
    Unfilled,
}

/// A place in a node's feed of changed topics.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// Which start of the node gave this out. One that the node has forgotten leads to a full listing.
    pub boot: u64,
    pub sequence: u64,
    /// Where a full listing goes on.
    pub listing_from: Option<Vec<u8>>,
}

/// What a node holds of a topic.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub topic: Topic,
    pub epoch: Option<u64>,
    pub heads: Heads,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopicPage {
    pub holding: Holding,
    /// Where the peer's logs begin, and the signed notices of the snapshots, or the cuts, that justify it.
    pub trimmed: Heads,
    pub snapshots: Records,
    pub runs: Vec<Run>,
    /// See [`crate::peer::BatchEntry::revoked`].
    pub revoked: RemovalMark,
    /// In place of `runs`, if the pull [allows it](InBucket). Each has the bytes that count against its group's quota.
    pub objects: Vec<(Object, u64)>,
}

/// From an heir to its keeper: "If we share this bucket, name the objects of these blobs and keep their records."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InBucket {
    pub bucket: Hash,
    pub topics: Vec<Topic>,
}

/// A run of a blob's records that lies in a relay's object storage.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Object {
    pub log: LogId,
    pub after: Head,
    pub digests: Vec<Hash>,
    pub bytes: u32,
}

impl Object {
    pub fn end(&self) -> Head {
        self.after.followed_by(&self.digests)
    }

    /// `position` must lie within it.
    pub fn head_at(&self, position: u64) -> Head {
        self.after.followed_by(&self.digests[..(position - self.after.position) as usize])
    }
}
