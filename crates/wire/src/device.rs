//! Messages between a device and the relay that it is connected to.
//!
//! A connection is ordered and reliable. Each WebSocket message is a frame of these.

use bytes::Bytes;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::admission::AdmissionToken;
use crate::charter::{Charter, Edition, SignedMap};
use crate::dormant::{Dormant, StateDigest};
use crate::epoch::{EpochReply, EpochRequest};
use crate::fenced::Fenced;
use crate::identity::Credential;
use crate::ids::RELAYS;
use crate::listing::{Breadth, Listing};
use crate::log::{Heads, LogId, Records, Run};
use crate::news::{Known, News};
use crate::objection::Retained;
use crate::parts::{Part, Took};
use crate::presence::BaseName;
use crate::receipt::{Receipt, SavedProof, Witness};
use crate::shorthand::{BoardName, Short};
use crate::time::Dated;
use crate::{
    BoardId, GroupId, Hash, NodeId, Refusal, RelayId, RelaySet, RelaySigned, Release, Shard, Shards,
    Signature, StreamId, Topic, UserId, framed, framing,
};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum ToRelay {
    /// Answers [`ToDevice::Challenge`]. Requests may follow at once.
    Hello(Box<Hello>),
    /// Answered by [`ToDevice::Pong`].
    Ping,
    /// Answers [`ToDevice::Restart`].
    Restarted(Shards),
    Request(Request),
    /// Opens the session of a device that had one, or used a board, a moment ago. It goes ahead of a crowd.
    Hurry,
    /// Each relay in reach answers with a [`ToDevice::Date`].
    AskDates {
        nonce: u64,
        /// Whose owners are to answer. Otherwise any node of each relay does.
        shard: Option<Shard>,
    },
    /// Of a large request.
    Part(Part),
    Took(Took),
    /// The device uses another relay's gateway, and keeps this connection in case that fails. Its subscriptions and
    /// requests here are void. [`ToRelay::Hurry`] makes it a session again.
    StandBy {
        in_use: NodeId,
        /// A node that has too many standbys sends [`ToDevice::NoRoom`] to those with the highest.
        #[serde(default)]
        rank: Option<u8>,
        /// The open ones, which the node is to [bridge](crate::bridge).
        #[serde(default)]
        boards: Vec<BoardId>,
    },
    /// The device's standby misses this gateway. If that hears from no other relay, it says so in a
    /// [`ToDevice::Reachable`], sooner than it would unasked.
    Warned,
    /// Of a later release. New variants go above it.
    #[serde(skip)]
    Unknown(Bytes),
}

framed!(ToRelay);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    pub version: u16,
    pub credential: Credential,
    /// Over a [`crate::identity::SessionProof`].
    pub signature: Signature,
    pub token: Option<AdmissionToken>,
    /// A relay that knows a newer federation sends a [`ToDevice::Charter`].
    pub edition: Edition,
    pub release: Release,
}

/// Goes through the gateway to the owner of the topic's shard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Needs no subscription. After refusing one, a relay ignores the session's later submissions to
    /// that topic until one has `resend` set, so that a log never skips a record of a stream.
    Submit {
        topic: Topic,
        records: Records,
        resend: bool,
        /// Only after a refusal for the quota.
        frees: Option<Freeing>,
    },
    /// Answered by [`ToDevice::Heads`]. Replaces any earlier subscription to the topic.
    /// The subscribers of a group or of its first board hear of its epochs. A device that is not a member is refused,
    /// but stays on a waiting list and is sent its Welcome if it is added.
    Subscribe {
        topic: Topic,
        interest: Interest,
        opening: Option<Box<Opening>>,
    },
    Unsubscribe {
        topic: Topic,
    },
    /// Answered by one [`ToDevice::Page`] of the records after `cursor`. The next `Fetch` is the credit for more.
    Fetch {
        topic: Topic,
        cursor: Heads,
        max_bytes: u32,
    },
    /// Each of the `relays` that is reachable and up to date answers with a [`ToDevice::Witness`].
    /// The device's own relay fetches whatever they hold beyond its own logs.
    AskWitnesses {
        topic: Topic,
        nonce: u64,
        relays: RelaySet,
        /// Nobody waits for the answers, so they may ride along with other traffic.
        is_routine: bool,
    },
    /// A [base or a patch](crate::presence), for the board's live subscribers.
    Presence {
        board: BoardId,
        record: Bytes,
        /// How long the device has held back the oldest move in it. Relays hold it that much less.
        waited_ms: u8,
    },
    /// Each relay that is asked, reachable and up to date answers with a [`ToDevice::Directory`].
    Lookup {
        user: UserId,
        nonce: u64,
        breadth: Breadth,
    },
    Epoch {
        group: GroupId,
        request: EpochRequest,
    },
    /// Has relays sign again for the records that this one holds, as if they were submitted anew. For a blob it is
    /// answered by [`ToDevice::Recalled`], and otherwise only by [`ToDevice::Lacks`]. It is refused as a submission would be.
    Recall {
        topic: Topic,
        stubs: Vec<Stub>,
    },
    /// A record of the board that follows no other, such as a snapshot's notice. It passes submissions that the
    /// relay has refused, and gets no receipts. Its sender sees it in the log.
    Notice {
        board: BoardId,
        record: Bytes,
    },
    /// Answered by a [`ToDevice::News`] for each run of the groups that one node owns. If the gateway has turned from
    /// its own relay's owner to another's, that one answers in its place.
    AskNews {
        relay: RelayId,
        nonce: u64,
        /// In order of their ids.
        groups: Vec<Known>,
    },
    /// Which of the device's own edits count. Answered by [`ToDevice::Fenced`], unless the device may write.
    AskFenced {
        board: BoardId,
        /// Each stream's first edit in question.
        from: Vec<(StreamId, u64)>,
        /// Whether the answer must also cover the records that those may build on.
        covers_all: bool,
        /// The [`Fenced::rest`] of the last page, or nothing for the first.
        after: Vec<(LogId, u64)>,
    },
    /// The device has been sent patches to bases that it lacks. Those that the relay has come in a [`ToDevice::Presence`].
    AskPresence {
        board: BoardId,
        bases: Vec<BaseName>,
    },
    /// These relays' witnesses name heads that the device has passed and can no longer match. They are told what the
    /// device's own relay holds, so that they copy it at once and can be asked again.
    Prompt {
        board: BoardId,
        relays: RelaySet,
    },
    /// Subscribes to each topic. Those whose state differs are answered or refused as a
    /// [`Request::Subscribe`] is, and the others by one [`ToDevice::Unchanged`] from each owner.
    Resubscribe {
        topics: Vec<Dormant>,
    },
}

/// A device's word that its waiting edits lead to space being freed, which a relay cannot tell.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Freeing {
    /// Of these records and all that wait behind them.
    pub backlog_bytes: u64,
    /// They remove an attachment, or an add or a link waits for them. Otherwise they can wait for the last snapshot.
    /// It is also set for the chunks of a snapshot that an add or a link waits for.
    pub is_urgent: bool,
}

/// What a reader would ask for next, once it had the heads.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    /// The reader's. If there is a later one no page comes, since it might hold edits that only that epoch disallows.
    pub epoch: Option<u64>,
    /// As in [`Request::Fetch`]. No page comes if the reader lacks nothing, or should start from a snapshot.
    pub cursor: Heads,
    /// Zero asks for none.
    pub max_bytes: u32,
    /// As in [`Request::AskWitnesses`].
    pub nonce: u64,
    pub relays: RelaySet,
    pub is_routine: bool,
    /// The reader has been following the board, and wants to be [bridged](crate::bridge) if this request has to wait.
    #[serde(default)]
    pub was_live: bool,
    /// The reader's own edits wait for the answer.
    #[serde(default)]
    pub has_edits: bool,
}

/// Enough of a record for a relay to find it among a topic's latest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stub {
    /// The start of its digest. Receipts name the whole, so a wrong match saves nothing.
    pub digest: [u8; 12],
    pub bytes: u32,
}

impl Stub {
    pub fn of(digest: &Hash, record: &[u8]) -> Stub {
        Stub { digest: *digest.0.first_chunk().expect("32 bytes"), bytes: record.len() as u32 }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Interest {
    /// Every record as it arrives, the device's own included.
    Live,
    /// One [`ToDevice::Changed`], and no other until the device subscribes again.
    Hint,
}

/// How a gateway sees itself and the other relays.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pong {
    /// The relays that it hears from, its own included. Of all five, one that has just come back and is still
    /// busy is left out.
    pub reachable: RelaySet,
    /// Those with a node that is catching up or short of time, its own if it is so itself. A device that is served
    /// elsewhere should stay there.
    pub busy: RelaySet,
    /// Those of them whose nodes are all dropping or turning away records. Sending those again would only add to that,
    /// and a reader there would miss edits.
    pub swamped: RelaySet,
    /// To each relay, or zero if unknown. A device that must leave tries the nearest first.
    pub round_trips_ms: [u16; RELAYS],
    /// Its date.
    pub unix_s: u64,
    /// Those whose disks take a second or more for a write, or hang.
    #[serde(default)]
    pub slow: RelaySet,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, strum::VariantNames)]
#[strum(serialize_all = "snake_case")]
#[serde(remote = "Self")]
pub enum ToDevice {
    /// The first message of a connection. It alone has no length, and a zero in its place: so it begins in every
    /// version of the protocol, and an end of any other version learns why the two cannot talk.
    Challenge {
        version: u16,
        challenge: u128,
    },
    /// The last message of a connection.
    Goodbye(Refusal),
    Pong(Pong),
    /// The relays that this node hears from, unasked, when that changes.
    Reachable(RelaySet),
    /// The session's subscriptions and unanswered requests in these shards are void, as after a reconnection.
    /// The relay ignores requests for them until [`ToRelay::Restarted`].
    Restart(Shards),
    /// Live records follow from exactly `heads`. Records before `trimmed` are only in the `snapshots`,
    /// which are the signed notices of every confirmed snapshot that no other one includes.
    Heads {
        topic: Topic,
        epoch: Option<u64>,
        heads: Heads,
        trimmed: Heads,
        snapshots: Records,
        retained: Option<Box<Retained>>,
        /// The subscription's cursor has been taken as a `Fetch`, and will be answered like one.
        is_fetching: bool,
    },
    /// Asks one live writer to take a snapshot, or to check and confirm the one in this signed notice.
    SnapshotWanted {
        board: BoardId,
        confirm: Option<Bytes>,
    },
    /// Live records.
    Run {
        topic: Topic,
        run: Run,
    },
    /// The topic has new records. A live subscriber that reads too slowly is demoted to this.
    /// Of a group: a board that the session has not subscribed to has been edited. No other such hint comes until the
    /// device has asked its own relay for news.
    Changed {
        topic: Topic,
    },
    /// A run starts at the cursor, or at the log's trimmed base if that is later. If its `after` differs
    /// from the cursor's hash, relays were told two stories, and the device reads that log from the start.
    Page {
        topic: Topic,
        runs: Vec<Run>,
        more: bool,
    },
    /// Sent once two relays have signed for some of the session's records in a batch.
    Saved(SavedProof),
    /// A further receipt for a batch named by an earlier `Saved`. It rides along with other traffic.
    Receipt(Receipt),
    Witness(Witness),
    Charter(Box<Charter>),
    /// The newest from each device that has spoken since the last, perhaps with the receiver's own.
    Presence {
        board: BoardName,
        records: Records,
    },
    /// The records of the user's `Keys` topic that an adder needs.
    Directory(Box<Listing>),
    Epoch {
        group: GroupId,
        reply: EpochReply,
    },
    Refused {
        topic: Topic,
        operation: Operation,
        refusal: Refusal,
    },
    /// Many devices are ahead of this one. Its requests are queued, and asking again or elsewhere only adds work.
    /// On a standby connection it says that the node could not serve all that would fail over with this device.
    Crowded,
    Date(RelaySigned<Dated>),
    /// Answers a `Fetch` of the inbox by a device whose revocation is in dispute: the groups that may have seated it.
    Invitations(Vec<GroupId>),
    /// Of a page or a large frame.
    Part(Part),
    Took(Took),
    /// To a standby: the gateway that the device uses has been silent for longer than a stall.
    Unheard(NodeId),
    /// Stands for a `Run` of a board.
    Short(Short),
    /// The digests of the recalled chunks that the relay holds. Receipts for them follow.
    Recalled {
        topic: Topic,
        held: Vec<Hash>,
    },
    /// Fewer than four can answer this `AskWitnesses`, since the topic's other owners are out of reach or turning
    /// records away. Their relays may have other nodes that are well.
    FewWitnesses {
        topic: Topic,
        nonce: u64,
    },
    /// Follows a `Pong`, and holds until the next. The node's network is full, so what is late is not lost, and asking
    /// again only keeps it full.
    Congested,
    /// Follows the `Challenge`.
    Release(Release),
    /// Hands back a message that the gateway, or the owner that it was for, does not know.
    Unsupported(Box<ToRelay>),
    /// This `AskWitnesses` was not passed on to these relays, whose owners of the topic are down. So no answer of theirs
    /// is worth waiting for, though their other nodes may be in reach.
    Unasked {
        topic: Topic,
        nonce: u64,
        relays: RelaySet,
    },
    News(Box<RelaySigned<News>>),
    Fenced {
        board: BoardId,
        fenced: Box<Fenced>,
    },
    /// Asks a writer of a full group for a snapshot of a board that nobody has open. One of the board's signed records
    /// shows that the relay has not made it up.
    SpaceWanted {
        board: BoardId,
        proof: Bytes,
    },
    /// The relay has not found all the records of a `Recall`.
    Lacks {
        topic: Topic,
    },
    /// The relay lacks the base of a patch that the device has sent, and needs its whole state.
    AskPresence {
        board: BoardId,
        base: BaseName,
    },
    /// In place of a `Charter`, for a device that has the same keys and features.
    Map(Box<SignedMap>),
    /// Answers [`Request::Resubscribe`].
    Unchanged(Vec<StateDigest>),
    /// Overtakes a large `Run` of this board, which waits for room on the line.
    Queued(BoardId),
    /// The node is slow, and other relays have time. It goes on serving the session, but the device should move, and
    /// leave this node alone for so long.
    Elsewhere {
        for_ms: u32,
    },
    /// To a standby: those of this rank and above should move to another relay. The connection stays until then.
    NoRoom {
        from_rank: u8,
    },
    /// Asks an admin to [lift](crate::lift) the embargo on this user, beginning with this board.
    LiftWanted {
        board: BoardId,
        user: UserId,
    },
    /// A node that serves the device is late, or its subscription waits. These are the board's latest records, and the
    /// relay's epoch.
    Bridged {
        board: BoardId,
        epoch: u64,
        runs: Vec<Run>,
    },
    /// The node is short of time. For [`FEWER_CURSORS_FOR`](crate::limits::FEWER_CURSORS_FOR), the device should send
    /// its presence on this board only once in this time.
    FewerCursors {
        board: BoardId,
        gap_ms: u8,
    },
    /// Of a later release. New variants go above it.
    #[serde(skip)]
    Unknown(Bytes),
}

impl ToDevice {
    /// The board of a [`ToDevice::Run`], from the start of its frame.
    pub fn board_of_run(start: &[u8]) -> Option<BoardId> {
        const RUN: usize = 7;
        match crate::codec::decode_first::<(usize, usize, Topic)>(start) {
            Ok(((_length, RUN, Topic::Board(board)), _)) => Some(board),
            _ => None,
        }
    }
}

framed!(body ToDevice);

impl Serialize for ToDevice {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            ToDevice::Challenge { version, challenge } => (0u8, version, challenge).serialize(serializer),
            _ => framing::serialize(self, serializer),
        }
    }
}

impl<'de> Deserialize<'de> for ToDevice {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<ToDevice, D::Error> {
        deserializer.deserialize_tuple(2, FramedOrChallenge)
    }
}

struct FramedOrChallenge;

#[derive(Deserialize)]
struct FramedToDevice(#[serde(deserialize_with = "framing::deserialize")] ToDevice);

impl<'de> Visitor<'de> for FramedOrChallenge {
    type Value = ToDevice;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a message to a device")
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<ToDevice, A::Error> {
        let message = match parts.next_element()? {
            Some(FramedToDevice(ToDevice::Unknown(body))) if body.is_empty() => {
                parts.next_element()?.map(|(version, challenge)| ToDevice::Challenge { version, challenge })
            }
            first => first.map(|FramedToDevice(message)| message),
        };
        message.ok_or_else(|| de::Error::invalid_length(0, &self))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    Submit,
    /// Also sent unasked when a subscriber is removed from the group.
    Subscribe,
    Fetch,
    AskWitnesses,
    Presence,
    Lookup,
    Epoch,
    Notice,
    AskNews,
    AskFenced,
    Resubscribe,
}

impl Request {
    pub fn topic(&self) -> Topic {
        match self {
            Request::Submit { topic, .. }
            | Request::Recall { topic, .. }
            | Request::Subscribe { topic, .. }
            | Request::Unsubscribe { topic }
            | Request::Fetch { topic, .. }
            | Request::AskWitnesses { topic, .. } => *topic,
            Request::Presence { board, .. }
            | Request::AskPresence { board, .. }
            | Request::Notice { board, .. }
            | Request::AskFenced { board, .. }
            | Request::Prompt { board, .. } => Topic::Board(*board),
            Request::Epoch { group, .. } => Topic::of_group(*group),
            Request::Resubscribe { topics } => {
                topics.first().map_or(Topic::Group(GroupId([0; 32])), |first| first.topic)
            }
            Request::Lookup { user, .. } => Topic::Keys(*user),
            Request::AskNews { groups, .. } => {
                Topic::Group(groups.first().map_or(GroupId([0; 32]), |first| first.group))
            }
        }
    }

    /// Its topic, and any further ones that it lists.
    pub fn topics(&self) -> impl Iterator<Item = Topic> {
        let groups = if let Request::AskNews { groups, .. } = self { &groups[..] } else { &[] };
        let dormant = if let Request::Resubscribe { topics } = self { &topics[..] } else { &[] };
        let listed = groups.iter().map(|it| Topic::Group(it.group)).chain(dormant.iter().map(|it| it.topic));
        [self.topic()].into_iter().chain(listed.skip(1))
    }

    pub fn operation(&self) -> Operation {
        match self {
            Request::Submit { .. } | Request::Recall { .. } => Operation::Submit,
            Request::Subscribe { .. } | Request::Unsubscribe { .. } => Operation::Subscribe,
            Request::Fetch { .. } => Operation::Fetch,
            Request::AskWitnesses { .. } | Request::Prompt { .. } => Operation::AskWitnesses,
            Request::Presence { .. } | Request::AskPresence { .. } => Operation::Presence,
            Request::Resubscribe { .. } => Operation::Resubscribe,
            Request::Lookup { .. } => Operation::Lookup,
            Request::Epoch { .. } => Operation::Epoch,
            Request::Notice { .. } => Operation::Notice,
            Request::AskNews { .. } => Operation::AskNews,
            Request::AskFenced { .. } => Operation::AskFenced,
        }
    }
}
