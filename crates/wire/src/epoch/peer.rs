//! What acceptors say to each other.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    Accept, Assent, Ballot, Certificate, Choice, Claim, Epoch, Incarnation, PastVote, Prepare, Promise,
};
use super::{RoundMark, Trimmed, Value, Vote};
use crate::{DeviceId, GroupId, Hash, RelaySet, RelaySigned, Shards, Signable};

impl EpochPeerMessage {
    /// Whether it asks for work on a ballot, and is sent again for as long as anybody waits for that.
    pub fn is_repeated_request(&self) -> bool {
        matches!(
            self,
            Self::Create(_)
                | Self::Prepare { .. }
                | Self::Inquire { .. }
                | Self::Accept { .. }
                | Self::AskAssents(_)
                | Self::Finish { .. }
        )
    }
}

/// Between the owners of a shard.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum EpochPeerMessage {
    Create(Value),
    Prepare {
        group: GroupId,
        prepare: Prepare,
    },
    /// A `Prepare` that has led to no proposal, passed on by an acceptor. Always answered by a `Promise`.
    Inquire {
        group: GroupId,
        prepare: Prepare,
    },
    /// Comes with the value of each vote that it reports, so that the proposer's relay can finish it.
    Promise {
        promise: Promise,
        mark: RoundMark,
        values: Vec<Value>,
    },
    Accept {
        accept: Accept,
        value: Value,
    },
    Vote(Vote),
    /// The sender's newest durable epoch. Its value's hash shows up a fork.
    Holds {
        group: GroupId,
        epoch: u64,
        value: Hash,
        /// The relays that may be in touch with the sender. A removal is withheld until they hold it too.
        hears: RelaySet,
    },
    /// The ballot's holder has left the sender, so there is no point in waiting for it.
    Vacated {
        group: GroupId,
        ballot: Ballot,
    },
    /// An intent has come in and the sender has no device to commit it.
    Wanted(GroupId),
    /// Answered by `Epochs`, or by `Holds` if the receiver has nothing from there on.
    Fetch {
        group: GroupId,
        from: u64,
    },
    /// With their Welcomes.
    Epochs {
        group: GroupId,
        epochs: Vec<Epoch>,
        newest: u64,
    },
    Fork(Box<[Certificate; 2]>),
    /// "Record this incarnation, then tell me what I may have forgotten."
    Recover {
        announcement: Announcement,
        subject: Subject,
    },
    Report(Report),
    /// The receiver has signed under an incarnation that one of these supersedes.
    Outdated(Vec<Announcement>),
    /// Answers a `Fetch` of epochs that are gone: the first that the sender holds, with its Welcome.
    Checkpoint(Box<Epoch>),
    /// For a session at the sender, which needs a second relay's word. Answered by `Trimmed`, if anything is.
    AskTrimmed {
        group: GroupId,
        session: u64,
        unseated: Option<DeviceId>,
    },
    Trimmed {
        session: u64,
        notice: RelaySigned<Trimmed>,
    },
    /// As a device asks, before starting from a `Checkpoint`.
    FetchChapters {
        group: GroupId,
        newest: Hash,
    },
    Chapters {
        group: GroupId,
        page: Vec<Bytes>,
    },
    /// Whether the directories at the sender's relay bear out what a proposed value assumes.
    Checked {
        group: GroupId,
        value: Hash,
        finding: crate::peer::Finding,
    },
    /// To the node of the same relay that keeps moved shards, from their new owner.
    AskKept(Subject),
    Kept {
        /// Every announcement that the keeper holds.
        known: Vec<Announcement>,
        findings: Findings,
    },
    /// The sender's own assent, or in an answer all that it holds to the proposal.
    Assents {
        group: GroupId,
        assents: Vec<Assent>,
    },
    /// A proposal that lacks assents, passed on by an acceptor. Always answered by `Assents`.
    AskAssents(Accept),
    /// A `Prepare` under the sender's own key, with the vote that has led to no epoch.
    Finish {
        vote: PastVote,
        prepare: Prepare,
    },
    /// The sender hands nothing more to the devices that this value would remove.
    Suspended {
        group: GroupId,
        value: Hash,
    },
    /// To the other nodes of the same relay, from an owner whose recovery has stalled.
    AskPast,
    Past(Box<Past>),
    /// Follows a `Report` of nothing: what is left on all the disks of the sender's relay.
    Gathered {
        footing: Footing,
        report: Box<Report>,
    },
    /// Comes before a `Report` with this nonce: the sender is sure that the relays have not all been restored.
    Unrestored {
        nonce: u64,
    },
}

/// What one disk knows of its node's part in the relay's votes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    pub map_version: u64,
    pub whole: Vec<OnceWhole>,
    /// The shards that it keeps for their owners.
    pub kept: Shards,
}

/// The disk had all of its relay's votes for these shards in that life, and has not erased them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OnceWhole {
    pub shards: Shards,
    pub life: Incarnation,
    /// It is the operator who says so.
    pub is_vouched: bool,
}

/// How sure a relay is that it reports all its votes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Footing {
    Intact,
    Vouched,
    /// Any other, even if no vote is known to be missing.
    Lost,
}

/// A node's new incarnation. It is signed so that no other relay can raise it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announced {
    pub incarnation: Incarnation,
    pub shards: Shards,
    /// Tells this attempt from a forgotten one with the same number.
    pub nonce: u64,
}

impl Signable for Announced {
    const PURPOSE: &'static str = "tessellate incarnation";
}

pub type Announcement = RelaySigned<Announced>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    Group(GroupId),
    /// A page of the groups with this id or a higher one.
    From(GroupId),
}

/// Sent once the announcement is on the sender's disk.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The nonce of the announcement that this answers.
    pub nonce: u64,
    /// Every announcement that the sender holds.
    pub known: Vec<Announcement>,
    pub findings: Findings,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Findings {
    Group {
        group: GroupId,
        state: AcceptorState,
        values: Vec<Value>,
    },
    /// A fingerprint of the state of each group in `from..=through`.
    Page {
        from: GroupId,
        through: GroupId,
        groups: Vec<(GroupId, u128)>,
    },
    /// The sender's own disk is known to be empty or old there.
    Nothing,
}

/// All that an acceptor must remember of one group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptorState {
    /// The first slot without a certificate here, and the only one in which the acceptor votes.
    pub slot: u64,
    pub promised: Claim,
    /// See [`super::Promised::voted`].
    pub voted: Vec<PastVote>,
    /// Its last assent in `slot`.
    pub assented: Option<Choice>,
}
