//! The signed statements of Multi-Paxos. A slot's number is its epoch's, and a value is named by its hash.

use serde::{Deserialize, Serialize};

use crate::ids::RELAYS;
use crate::{DeviceId, GroupId, Hash, RelaySet, RelaySigned, Signable, Signature, StreamId};

/// The stream tells a device from a copy of itself, and from itself before a crash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u64,
    /// A member, or a relay's key. A relay may propose only a value that the promises force.
    pub device: DeviceId,
    pub stream: StreamId,
}

impl Ballot {
    /// Below every proposer's ballot. Epoch 0 is voted on under it.
    pub const ZERO: Ballot = Ballot { round: 0, device: DeviceId([0; 32]), stream: StreamId([0; 8]) };
}

/// "I have promised this round or a higher one."
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reached {
    pub group: GroupId,
    pub round: u64,
}

pub type RoundMark = RelaySigned<Reached>;

/// A ballot with proof that a majority reached the round before it, so that nobody can use up the rounds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub ballot: Ballot,
    /// Empty up to round 1.
    pub backing: Vec<RoundMark>,
}

impl Claim {
    pub const ZERO: Claim = Claim { ballot: Ballot::ZERO, backing: Vec::new() };
}

/// Phase 1, for every slot at once.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prepare {
    /// The slot that the proposer is at, which tells a relay when it is behind.
    pub slot: u64,
    pub claim: Claim,
    /// By the ballot's device.
    pub signature: Signature,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Choice {
    pub group: GroupId,
    pub slot: u64,
    pub ballot: Ballot,
    pub value: Hash,
}

/// Signed by the ballot's device.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    pub choice: Choice,
    pub signature: Signature,
}

/// "Under this ballot I assent to no other value in this slot."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assented {
    pub choice: Choice,
    /// As in [`Promised`].
    pub silent: RelaySet,
}

pub type Assent = RelaySigned<Assented>;

/// A vote as its relay keeps and reports it. With these signatures, a relay can hide a vote but not invent one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastVote {
    pub choice: Choice,
    /// That of the [`Proposal`].
    pub signature: Signature,
    /// [`Assent`]s, less the choice that they share.
    pub assents: Vec<RelaySigned<RelaySet>>,
}

impl PastVote {
    pub fn new(proposal: &Proposal, assents: Vec<RelaySigned<RelaySet>>) -> PastVote {
        PastVote { choice: proposal.choice, signature: proposal.signature, assents }
    }

    pub fn proposal(&self) -> Proposal {
        Proposal { choice: self.choice, signature: self.signature }
    }

    /// The highest counts. One without assents was stored by an earlier release, or is invented, so it is never later
    /// than one with them.
    pub fn rank(&self) -> (bool, Ballot) {
        (!self.assents.is_empty(), self.choice.ballot)
    }
}

/// One life of a relay's memory of some shards. No two nodes, and no two keys of a seat, can share one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    pub key: u16,
    pub count: u32,
    pub node: u16,
}

/// The signer's own incarnation, and the newest that it has recorded for each other relay.
pub type Incarnations = [Incarnation; RELAYS];

/// "I will vote for no ballot below this one." It refuses a lower ballot by naming a higher one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promised {
    pub group: GroupId,
    pub ballot: Ballot,
    /// The signer holds certificates below this slot and has not voted above it.
    pub slot: u64,
    /// Its last vote in `slot`. After a recovery it may have several candidates, all of one ballot.
    pub voted: Vec<PastVote>,
    /// The relays that have not answered the signer for seconds.
    pub silent: RelaySet,
    pub incarnations: Incarnations,
}

pub type Promise = RelaySigned<Promised>;

/// Phase 2, with the promises that allow this value.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accept {
    pub proposal: Proposal,
    pub backing: Vec<RoundMark>,
    pub promises: Vec<Promise>,
}

/// "I have validated this value and synced all of it."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voted {
    pub choice: Choice,
    pub incarnations: Incarnations,
}

pub type Vote = RelaySigned<Voted>;

/// A majority's votes for one choice. It stays valid forever.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    pub choice: Choice,
    /// [`Vote`]s, less the choice that they share.
    pub votes: Vec<RelaySigned<Incarnations>>,
}

impl Signable for Reached {
    const PURPOSE: &'static str = "tessellate round";
}

impl Signable for Choice {
    const PURPOSE: &'static str = "tessellate proposal";
}

impl Signable for Assented {
    const PURPOSE: &'static str = "tessellate assent";
}

impl Signable for Promised {
    const PURPOSE: &'static str = "tessellate promise";
}

impl Signable for Voted {
    const PURPOSE: &'static str = "tessellate vote";
}
