//! Messages between a gateway and the owner of a shard.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::bridge::Viewer;
use crate::codec::decode_first;
use crate::device::{Request, ToRelay};
use crate::{DeviceId, NodeId, RelaySet, Shards, Topic, UserId, framed};

/// Frames are numbered so that either side notices a loss. The link then ends, and its sessions restart.
/// A frame without messages keeps the link alive.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkFrame<T> {
    pub link: u64,
    pub sequence: u64,
    pub messages: Vec<T>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Up {
    Request {
        session: u64,
        device: DeviceId,
        user: UserId,
        request: Request,
    },
    Closed {
        session: u64,
    },
    /// Makes room for this much more backfill in [`Down::Page`], counted once for each session.
    PassedOn {
        bytes: u64,
    },
    /// A session that reads this owner's live records in bulk is falling behind.
    LateViewer,
    /// The owner answers with one frame, and neither side keeps the link alive until the gateway's next.
    Rest,
    /// These want their boards' latest records, and all further ones while that node is late.
    Bridge {
        late: NodeId,
        viewers: Vec<Viewer>,
    },
    Unbridge {
        late: NodeId,
    },
    /// Of a later release. New variants go above it.
    #[serde(skip)]
    Unknown(Bytes),
}

framed!(Up);

impl Up {
    /// If the body of an [`Up::Unknown`] is that of a request, its session and the message that the device sent.
    pub fn unknown_request(body: &[u8]) -> Option<(u64, ToRelay)> {
        const UP_REQUEST: u32 = 0;
        const TO_RELAY_REQUEST: u8 = 3;
        let ((variant, session, ..), request) = decode_first::<(u32, u64, DeviceId, UserId)>(body).ok()?;
        (variant == UP_REQUEST)
            .then(|| (session, ToRelay::Unknown([&[TO_RELAY_REQUEST], request].concat().into())))
    }
}

/// Each `message` is one or more encoded [`crate::device::ToDevice`], which the gateway passes on unread.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Down {
    Reply {
        session: u64,
        pace: Pace,
        message: Bytes,
    },
    /// For every session that has joined the topic. The `author` is in no hurry for its own records.
    FanOut {
        topic: Topic,
        pace: Pace,
        author: Option<u64>,
        message: Bytes,
        /// What the author gets in place of `message`.
        for_author: Option<Bytes>,
    },
    Join {
        session: u64,
        topic: Topic,
    },
    Leave {
        session: u64,
        topic: Topic,
    },
    /// Backfill that all these sessions asked for, or else epochs. Other messages may overtake it.
    Page {
        sessions: Vec<u64>,
        message: Bytes,
    },
    /// Whether live records are held up at this owner. It is a link's first message, and follows each change.
    Lagging(bool),
    /// Whether devices that send to this owner in bulk should be slowed. It is sent like `Lagging`.
    Brake(bool),
    /// It is sent like `Lagging`.
    Filling(Filling),
    /// While this owner is congested, the relays that are busy, with its own. Otherwise none, as a new link assumes.
    Congested(RelaySet),
    /// For these [viewers](Up::Bridge), unless their lines are busy.
    Bridged {
        sessions: Vec<u64>,
        message: Bytes,
    },
    /// Of a later release. New variants go above it.
    #[serde(skip)]
    Unknown(Bytes),
}

framed!(Down);

/// The shards that have just moved to an owner. It lags for those alone.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filling {
    pub shards: Shards,
    /// Of the owner's map, which may be older or newer than the gateway's.
    pub map_version: u64,
}

/// How soon a message is worth a socket write.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pace {
    /// An answer that the device is waiting for.
    Now,
    /// At once on a quiet socket; shares a write on a busy one.
    Soon,
    /// With the next write, or after this long. It is dropped for a device that reads slowly.
    Droppable { wait_ms: u8 },
    /// With the next write, or after a second.
    Lazy,
    /// As the device's link has room for it. Other messages overtake it.
    Bulk,
}
