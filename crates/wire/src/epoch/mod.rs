//! Messages that order a group's epochs.
//!
//! A device talks to its own relay only. That relay passes proposals on to the other four.
//!
//! ```text
//! device                      its relay                    the other relays
//!   Submit(intent)        ->    pools it, and spreads it like an edit
//!                         <-  Prompt (waiting intents)
//!   Prepare               ->    Prepare                ->
//!                         <-  Promise, from each relay <-  Promise       once for each committer
//!   Accept                ->    Accept                 ->
//!                               Assents               <->  Assents       all to all
//!                               Vote                  <->  Vote          all to all
//!                               Holds                 <->  Holds
//!                         <-  Epochs (with certificate)                  to every subscriber
//! ```

mod founding;
mod paxos;
mod peer;

use bytes::Bytes;
pub use paxos::{
    Accept, Assent, Assented, Ballot, Certificate, Choice, Claim, Incarnation, Incarnations, PastVote,
    Prepare, Promise, Promised, Proposal, Reached, RoundMark, Vote, Voted,
};
pub use peer::{
    AcceptorState, Announced, Announcement, EpochPeerMessage, Findings, Footing, OnceWhole, Past, Report,
    Subject,
};
use serde::{Deserialize, Serialize};

use crate::log::Records;
use crate::{DeviceId, GroupId, Hash, RelaySet, RelaySigned, SecretKey, Signable, Signature, UserId};

/// What fills one slot. The membership rules give the parts their meaning.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Value {
    /// Signed by the committer. It holds the hashes of the other two parts.
    pub header: Bytes,
    /// The commit and its intents.
    pub body: Bytes,
    /// Empty if nobody joins, and left out for a device that is not joining.
    pub welcome: Bytes,
}

/// A value with the proof that it was chosen.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    pub certificate: Certificate,
    pub value: Value,
}

/// What a newcomer gets of the epoch that seats it. The body, often the larger part, is no use to it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seating {
    pub certificate: Certificate,
    pub header: Bytes,
    pub welcome: Bytes,
}

/// "I no longer hold the epochs before this one." It is a checkpoint, whose Welcome stands in for them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trimmed {
    pub group: GroupId,
    pub first: u64,
    /// "And this device has had no seat from then on."
    pub unseated: Option<DeviceId>,
    /// "And the roster keeps these outcomes for it", encoded. Empty if the relay cannot say.
    pub unseen: Bytes,
}

impl Signable for Trimmed {
    const PURPOSE: &'static str = "tessellate trimmed epochs";
}

/// Lets a session act as a leaf whose key it holds, such as an invite link's.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeafProof {
    pub leaf: DeviceId,
    pub signature: Signature,
}

/// From a device to its relay. Any request may instead be answered by [`EpochReply::Denied`].
/// Requests are idempotent, and a device repeats one that gets no answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum EpochRequest {
    /// Epoch 0. It needs no phase 1, since the group's id is its hash. Answered by [`EpochReply::Epochs`].
    Create(Value),
    /// Asks for a [`EpochReply::Prompt`] now. Answered by [`EpochReply::Dismissed`] if another device is
    /// committing, or if the device has no turn, no intent waits and `has_own_commit` (a reset, say) is not set.
    Volunteer { has_own_commit: bool, leaf: Option<LeafProof> },
    /// The prompted device cannot or will not commit, so the relay should ask another.
    Decline,
    /// Only after a prompt. Answered by an [`EpochReply::Promise`] from each relay that is reachable.
    Prepare(Prepare),
    /// Only after a prompt. `value` is `None` to finish another device's proposal, which the relay holds.
    /// Answered by [`EpochReply::Epochs`], or by a promise to a higher ballot.
    Accept { accept: Accept, value: Option<Value> },
    /// Answered by one [`EpochReply::Epochs`]. A removed device may read up to its removal.
    Fetch { from: u64, leaf: Option<LeafProof> },
    /// The epoch that last seated the device, with its Welcome.
    FetchWelcome { leaf: Option<LeafProof> },
    /// Carries the next epochs to a relay that is behind. Answered by [`EpochReply::Newest`].
    Carry(Vec<Epoch>),
    /// Answered by [`EpochReply::Enforced`].
    AskEnforced { epoch: u64 },
    /// The chapter of the group's history that a Welcome names. Answered by [`EpochReply::Chapters`].
    FetchChapters { newest: Hash, leaf: Option<LeafProof> },
    /// Answered by [`EpochReply::Released`], when the epoch is no longer [withheld](EpochReply::Withheld).
    AwaitRelease { epoch: u64 },
    /// Answered by [`EpochReply::Embargo`].
    AskEmbargo(UserId),
    /// From an admin whose add needs a snapshot. Answered by [`EpochReply::Renew`], unless another is making one.
    AskToRenew,
    /// It needs no more.
    EndRenewing,
}

/// From a relay to a device.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum EpochReply {
    /// Consecutive epochs without their Welcomes, and the newest that the device may fetch.
    /// Live subscribers and the committer get each new epoch unasked, possibly twice.
    Epochs {
        epochs: Vec<Epoch>,
        newest: u64,
    },
    /// What hint subscribers get of each new epoch.
    Newest(u64),
    /// Also sent unasked to a device on the waiting list when it is added.
    Welcome {
        seating: Box<Seating>,
        newest: u64,
    },
    /// "Commit these intent records", on top of at least `epoch`. While the turn lasts, later prompts add to
    /// the list. The first has `claim`, the ballot to beat, or to carry on with if it is the device's own.
    Prompt {
        epoch: u64,
        claim: Option<Claim>,
        intents: Records,
        /// The relay's date, so that a committer notices if its own is out.
        unix_s: u64,
    },
    /// The turn is over or was not given: stop proposing and forget the prompted intents.
    Dismissed {
        intents_waiting: u32,
    },
    Promise {
        promise: Promise,
        mark: RoundMark,
    },
    /// The relays known to hold the epoch, and so to enforce its removals.
    Enforced {
        epoch: u64,
        by: RelaySet,
    },
    Denied(Denial),
    /// Two certificates for one slot. A device that verifies both stops and says so.
    Fork(Box<[Certificate; 2]>),
    /// Comes before an epoch that takes rights away, if a relay in touch may lack it. The device enters the epoch,
    /// but does not tell its app yet.
    Withheld(u64),
    /// In place of epochs that are gone. A device that has had a seat since also gets the checkpoint.
    /// The other relays' notices follow.
    Trimmed {
        notice: RelaySigned<Trimmed>,
        checkpoint: Option<Box<Seating>>,
    },
    /// The chapter that was asked for, and as many of those before it as fit a page.
    Chapters(Vec<Bytes>),
    /// Relays hold back their votes for this value, since a user's directory speaks against it.
    Doubted(Hash),
    /// No epoch up to this one is withheld any more.
    Released(u64),
    /// Two relays are out of touch, and may lack the epochs from `first` on. It comes before a Welcome, and before
    /// the answer that there is no newer epoch.
    Scarce {
        first: u64,
    },
    /// To the committer. Every majority has a slow disk, so no other relay would be quicker.
    SlowDisks,
    /// Whether the relay, whose newest epoch this is, still keeps some board from the user.
    Embargo {
        user: UserId,
        epoch: u64,
        stands: bool,
    },
    /// It is the admin's turn to make the snapshots that its add needs.
    Renew,
    /// To a volunteer. The relay has as many commits under way as it can finish, and prompts or dismisses it later.
    Queued,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Denial {
    /// Carries the relay's newest epoch. The relay asks its peers for newer ones, so a retry may succeed.
    #[error("this device is not a member")]
    NotMember { epoch: Option<u64> },
    #[error("the relay is busy, or catching up on this group")]
    CatchingUp,
    #[error("the proposal for epoch {slot} is invalid: {reason}")]
    Invalid { slot: u64, reason: String },
    /// New variants go above it.
    #[serde(other)]
    #[error("the relay gave a reason that this release does not know")]
    Unknown,
}

impl Value {
    /// What relays vote on. For epoch 0 it is the group's id.
    pub fn hash(&self) -> Hash {
        Value::hash_of(&self.header, &Value::hash_of_part(&self.body))
    }

    pub fn hash_of(header: &[u8], body: &Hash) -> Hash {
        let plain = Value::plain_hash_of(header, body);
        founding::first_key_in(header).map_or(plain, |key| Hash(GroupId::bound(key, plain).0))
    }

    /// It differs from the hash only for the epoch 0 of a [bound](GroupId::bound) id.
    pub fn plain_hash_of(header: &[u8], body: &Hash) -> Hash {
        Hash::of_parts(&[b"tessellate epoch", &body.0, header])
    }

    pub fn hash_of_part(part: &[u8]) -> Hash {
        Hash::of_parts(&[b"tessellate part", part])
    }

    #[must_use]
    pub fn without_welcome(&self) -> Value {
        Value { welcome: Bytes::new(), ..self.clone() }
    }

    pub fn size(&self) -> usize {
        self.header.len() + self.body.len() + self.welcome.len()
    }
}

impl From<Epoch> for Seating {
    fn from(Epoch { certificate, value }: Epoch) -> Seating {
        Seating { certificate, header: value.header, welcome: value.welcome }
    }
}

impl Epoch {
    pub fn number(&self) -> u64 {
        self.certificate.choice.slot
    }
}

#[derive(Serialize)]
struct Delegates(GroupId, DeviceId);

impl Signable for Delegates {
    const PURPOSE: &'static str = "tessellate leaf";
}

impl LeafProof {
    pub fn new(leaf_key: &SecretKey, group: GroupId, session_device: DeviceId) -> LeafProof {
        let signature = leaf_key.sign(&Delegates(group, session_device));
        LeafProof { leaf: DeviceId(leaf_key.public().0), signature }
    }

    #[must_use]
    pub fn is_valid(&self, group: GroupId, session_device: DeviceId) -> bool {
        self.leaf.key().verifies(&Delegates(group, session_device), &self.signature)
    }
}
