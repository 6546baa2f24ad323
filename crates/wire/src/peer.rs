//! Messages between nodes.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::charter::Charter;
use crate::epoch::{EpochPeerMessage, Incarnation};
use crate::link::{Down, LinkFrame, Pace, Up};
use crate::listing::{Breadth, Listing};
use crate::log::{LogId, Run};
use crate::news::{Known, News};
use crate::presence::BaseName;
use crate::receipt::{Receipt, Taken, Witness};
use crate::record::Endorsement;
use crate::repair::RepairMessage;
use crate::time::Dated;
use crate::{
    BoardId, DeviceId, GroupId, Hash, RelaySet, RelaySigned, Release, Shards, Topic, UserId, framed,
};

/// How a frame travels between two nodes. Any frame may be lost when a connection breaks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Consensus and heartbeats. Unordered, and ahead of everything else.
    Control,
    /// Batches and receipts. Unordered, so that one lost packet delays no other frame.
    Live,
    /// Between a gateway and an owner. In order.
    Sessions,
    /// Repair. Unordered, and gets what the others leave.
    Bulk,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, strum::VariantNames)]
#[strum(serialize_all = "snake_case")]
#[serde(remote = "Self")]
pub enum PeerMessage {
    Ping {
        sent_us: u64,
        /// The sender's shards, and the version of its operator's map that gives it them.
        shards: Shards,
        map_version: u64,
        batches: BatchNews,
    },
    /// Shows that shards which the receiver takes for its own have moved.
    Moved(Box<Charter>),
    Pong(Pong),
    Batch(Instalment),
    Receipt(Receipt),
    Pledge(PledgeMessage),
    /// See [`Up::LateViewer`].
    LateViewer,
    Epoch(EpochPeerMessage),
    AskWitness {
        asker: Asker,
        topic: Topic,
        nonce: u64,
    },
    Witness {
        asker: Asker,
        witness: Witness,
    },
    Presence(PresenceMessage),
    Repair(RepairMessage),
    Up(LinkFrame<Up>),
    Down(LinkFrame<Down>),
    /// The owner has no such link, or missed one of its frames.
    Unlinked {
        link: u64,
    },
    /// For a device at the sender, which passes the answer on.
    AskDate {
        session: u64,
        nonce: u64,
    },
    Date {
        session: u64,
        dated: RelaySigned<Dated>,
    },
    AskListing(ListingQuestion),
    Listing {
        session: u64,
        listing: Box<Listing>,
    },
    Directory(DirectoryMessage),
    /// From a node that has given up shards to their new owner at the same relay, until that answers.
    Bequeath(Bequest),
    /// The new owner has their records and their votes on disk.
    Inherited(Bequest),
    /// From a node that trims by that snapshot.
    AskEndorsement(Endorsement),
    Endorsement(RelaySigned<Endorsement>),
    /// For a member at the sender, which passes the answer on.
    AskNews {
        session: u64,
        nonce: u64,
        groups: Vec<Known>,
    },
    News {
        session: u64,
        news: Box<RelaySigned<News>>,
    },
    /// A live reader has left the sender, and had been sent each log up to this position.
    LastSent {
        board: BoardId,
        device: DeviceId,
        ends: Vec<(LogId, u64)>,
    },
    /// Some of the receiver's devices stand by at the sender, which wants a [`PeerMessage::Pulse`] many times a second.
    Watch,
    Pulse,
    /// From the heir of that map's next planned move to the node that gives up the shards, which then signs the step.
    ReadyToInherit {
        map_version: u64,
    },
    /// A token with a limit has admitted a new user.
    Admitted {
        token: Box<crate::admission::AdmissionToken>,
        user: crate::UserId,
    },
    /// A user under an embargo waits for this board at the sender. The receiver asks an admin that it serves.
    LiftWanted {
        board: BoardId,
        user: UserId,
        waited_ms: u32,
    },
    /// The rest of its body is a whole frame, with short names for ids that the trunk has carried before. Drivers make
    /// and read it.
    Abridged,
    /// From a sibling, which has no trunk to this peer of the receiver's. It wants each [`PeerMessage::Lapse`].
    WatchFor(crate::NodeId),
    Lapse {
        of: crate::NodeId,
        lapse: crate::bridge::Lapse,
    },
    /// Of a later release. New variants go above it.
    #[serde(skip)]
    Unknown(Bytes),
}

impl PeerMessage {
    /// It only shows that its sender is alive, and how it is.
    pub fn is_heartbeat(&self) -> bool {
        matches!(
            self,
            PeerMessage::Ping { .. } | PeerMessage::Pong(_) | PeerMessage::Watch | PeerMessage::Pulse
        )
    }
}

framed!(PeerMessage);

/// Shards that a node keeps for their new owner.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bequest {
    pub shards: Shards,
    /// Of the operator's map that names that owner.
    pub map_version: u64,
    /// Those for which the keeper has all that the relay had voted before they moved, with the life of its last vote.
    pub votes: Vec<(Shards, Incarnation)>,
}

/// Between the owner of a group and the owner of a user's directory. Only checks may go to another relay.
/// The group rules give the encoded parts their meaning.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum DirectoryMessage {
    /// "Does the directory bear out these assumptions?" A node that is catching up does not answer.
    Check {
        check: DirectoryCheck,
        assumptions: Bytes,
    },
    Checked {
        check: DirectoryCheck,
        finding: Finding,
    },
    /// A user's revocations in force, for every group of the receiver's in which the user may have a seat.
    Carry {
        user: UserId,
        /// Where it was invited. The receiver knows the rest, once it has migrated an older store.
        invited: Vec<GroupId>,
        revocations: Bytes,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryCheck {
    pub group: GroupId,
    pub user: UserId,
    pub nonce: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pong {
    pub sent_us: u64,
    pub can_vote: bool,
    pub is_repaired: bool,
    /// It has all that each of its peers held when the two last came into touch.
    pub is_level: bool,
    pub health: Health,
    /// If not, it is behind and pulls their records, which costs it far less.
    pub takes_batches: bool,
    /// To another relay, the date by its own clock. To a gateway of its own, the agreed date if it knows that.
    pub unix_s: Option<u64>,
    pub release: Release,
    #[serde(default)]
    pub troubles: Troubles,
}

/// What a node cannot do although it answers. Operators go by it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Troubles {
    /// Its disk finishes no sync, or too few relays can give it back the votes of some shard.
    pub lacks_votes: bool,
    /// It cannot serve some blobs, and will not until a bucket is mended.
    pub lacks_blobs: bool,
    /// Its last write, or the one under way, has taken a second or more.
    #[serde(default)]
    pub has_slow_disk: bool,
    /// It is short of time, and signs only for the batches that name it as [hurried](Batch::hurried).
    #[serde(default)]
    pub is_spared: bool,
}

/// How a node is coping. It may lie, so its word is only a reason to avoid it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// How long its oldest live work has lately had to wait.
    pub wait_ms: u16,
    /// It has fetched what it missed, at least of the boards in use.
    pub is_caught_up: bool,
    /// Its disk takes records, and it has fetched any that the disk turned away.
    pub can_store: bool,
    /// For more devices: 255 less its [`Health::strain`] in ms, or zero while it sends some away. Release 0.7 gives its
    /// share of a processor, which reads much the same.
    pub room: u8,
    /// Most of its trunks to peers are full.
    pub is_congested: bool,
}

impl Default for Health {
    fn default() -> Health {
        Health { wait_ms: 0, is_caught_up: true, can_store: true, room: u8::MAX, is_congested: false }
    }
}

impl Health {
    /// Longer than the way round by another relay takes.
    pub const LONG_WAIT: Duration = Duration::from_millis(200);

    pub fn wait(&self) -> Duration {
        Duration::from_millis(self.wait_ms.into())
    }

    pub fn is_ready(&self) -> bool {
        let is_prompt = self.wait() < Health::LONG_WAIT && self.room > 0;
        self.is_caught_up && self.can_store && !self.is_congested && is_prompt
    }

    /// The wait of its live work, or a part of its requests' wait if that is more.
    pub fn strain(&self) -> Duration {
        Duration::from_millis((u8::MAX - self.room).into())
    }
}

/// What an origin knows of its batches to one peer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchNews {
    /// How many the peer has missed. When that changes, it should ask what the origin holds.
    pub missed: u64,
    /// How long they queue, so that the peer pulls nothing that is on its way.
    pub late_ms: u16,
}

/// With these a relay learns when it need no longer keep the signatures on a batch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PledgeMessage {
    /// The roots of batches that the sender has synced whole, while all their authors could write.
    Covered(Vec<Hash>),
    /// "Have you copied all that I held this long ago?" Only a yes is answered.
    AskCopied {
        id: u64,
        age_us: u64,
    },
    Copied {
        id: u64,
    },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum PresenceMessage {
    State {
        board: BoardId,
        record: Bytes,
        waited_ms: u8,
        /// See [`BatchEntry::revoked`].
        revoked: RemovalMark,
        /// Whether the sender takes the receiver to have viewers. If that is wrong, the receiver says so.
        expects_viewers: bool,
        /// How many the sender knows of at relays other than the receiver.
        #[serde(default)]
        viewers_elsewhere: u8,
    },
    /// Whether any device has the board open at the sender, and how many.
    Viewers {
        board: BoardId,
        has_viewers: bool,
        #[serde(default)]
        count: u8,
    },
    /// The sender has been sent a patch to this base, which it lacks.
    Ask { board: BoardId, base: BaseName },
}

/// Where a witness's answer goes. The witness only sends it back.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Asker {
    pub session: u64,
    pub pace: Pace,
}

/// A device's lookup, as its relay passes it on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListingQuestion {
    pub session: u64,
    pub user: UserId,
    pub nonce: u64,
    pub breadth: Breadth,
    /// The device is that user's, and so has a use for endorsements.
    pub is_by_user: bool,
}

/// Records that an origin took from devices. Their digests, in order, are the leaves of a receipt.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Batch {
    pub entries: Vec<BatchEntry>,
    pub taken: RelaySigned<Taken>,
    /// The relays nearest the origin, whose receipts will make the records saved. The others may take their time.
    pub hurried: RelaySet,
    /// The records have been sent before, and each is given only as its [outline](crate::outline).
    pub is_outline: bool,
    /// The relays whose signatures the origin does not need. They may answer as a [spared](Troubles::is_spared) one does.
    pub excused: RelaySet,
}

/// How a [`Batch`] travels. Entries that the receiver has viewers for go ahead, as *forwards*. The others follow with
/// the seal.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Instalment {
    /// What the origin calls the batch, which has no root yet when its forwards leave.
    #[serde(with = "postcard::fixint::le")]
    pub batch: u32,
    /// Places among the batch's entries, ascending. A forward has just those, and the seal comes with all the others.
    pub forwarded: Vec<u16>,
    #[serde(with = "crate::packed")]
    pub entries: Vec<BatchEntry>,
    pub seal: Option<Seal>,
}

/// What a [`Batch`] has besides its entries.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub taken: RelaySigned<Taken>,
    pub hurried: RelaySet,
    pub is_outline: bool,
    #[serde(default)]
    pub excused: RelaySet,
}

impl Seal {
    pub fn around(self, entries: Vec<BatchEntry>) -> Batch {
        let Seal { taken, hurried, is_outline, excused } = self;
        Batch { entries, taken, hurried, is_outline, excused }
    }
}

impl Instalment {
    pub fn is_outline(&self) -> bool {
        self.seal.as_ref().is_some_and(|seal| seal.is_outline)
    }
}

impl From<Batch> for Instalment {
    fn from(Batch { entries, taken, hurried, is_outline, excused }: Batch) -> Instalment {
        Instalment {
            batch: 0,
            forwarded: Vec::new(),
            entries,
            seal: Some(Seal { taken, hurried, is_outline, excused }),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BatchEntry {
    pub topic: Topic,
    pub run: Run,
    /// How much of the topic's other logs the origin held. The run may build on any of it.
    pub builds_on: SmallVec<[(LogId, u64); 4]>,
    /// A relay that knows less must not take the run.
    pub revoked: RemovalMark,
}

/// What a directory says to a proposal's assumptions, best first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Finding {
    Agrees,
    /// This copy may only lack a record.
    Disagrees,
    /// It holds the revocation of a device that the proposal trusts.
    Revoked,
}

/// The last epoch known to a relay that takes rights away. A proposal ranks below its commit.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RemovalMark(pub(crate) u64);

impl RemovalMark {
    pub const NONE: RemovalMark = RemovalMark(0);

    pub fn committed(epoch: u64) -> RemovalMark {
        RemovalMark(epoch.saturating_mul(2))
    }

    pub fn proposed(epoch: u64) -> RemovalMark {
        RemovalMark(RemovalMark::committed(epoch).0.saturating_sub(1))
    }

    pub fn epoch(self) -> u64 {
        self.0.div_ceil(2)
    }
}
