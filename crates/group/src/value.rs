//! What consensus chooses for one epoch.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::{DeviceId, GroupId, Hash, Signable, Signature, decode, encode};

use crate::error::require;
use crate::{Error, KeyLink, RULES_VERSION};

/// Signed as a whole, since MLS's own signature leaves a commit's tags open to tampering.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochValue {
    pub header: EpochHeader,
    pub signature: Signature,
    /// The MLS commit and the intents that it decides.
    pub body: Bytes,
    /// Only newcomers need it. Taking it off leaves the value's hash unchanged.
    pub welcome: Option<Bytes>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochHeader {
    pub rules: u16,
    /// Zero in epoch 0. Use [`EpochValue::group`].
    pub(crate) group: GroupId,
    pub epoch: u64,
    /// The hash of the value before.
    pub previous: Hash,
    pub committer: DeviceId,
    /// The committer's clock, which is the only one that expiry is judged by.
    pub unix_s: u64,
    /// Starts a new MLS group for the same members. Epoch 0 is not a reset.
    pub is_reset: bool,
    pub(crate) body: Hash,
    pub welcome: Option<Hash>,
    pub(crate) roster: Hash,
    pub(crate) key: Hash,
    pub(crate) link: Option<KeyLink>,
}

impl Signable for EpochHeader {
    const PURPOSE: &'static str = "tessellate epoch";
}

impl EpochValue {
    /// What votes name. It covers the other parts only once [`EpochValue::check`] has passed.
    pub fn hash(&self) -> Hash {
        Hash::of("tessellate epoch value", &(&self.header, &self.signature))
    }

    pub fn group(&self) -> GroupId {
        if self.header.epoch == 0 { GroupId(self.hash().0) } else { self.header.group }
    }

    /// Checks that the committer signed every attached part. Needs no group state.
    pub fn check(&self) -> Result<(), Error> {
        let header = &self.header;
        if header.rules != RULES_VERSION {
            return Err(Error::Version { found: header.rules, supported: RULES_VERSION });
        }
        require(header.committer.key().verifies(header, &self.signature), "the epoch's signature is wrong")?;
        require(part_hash(&self.body) == header.body, "the epoch's body does not match its header")?;
        let welcome_matches =
            self.welcome.as_ref().is_none_or(|part| Some(part_hash(part)) == header.welcome);
        require(welcome_matches, "the Welcome does not match the epoch's header")
    }

    pub fn without_welcome(&self) -> EpochValue {
        EpochValue { welcome: None, ..self.clone() }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        encode(self)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<EpochValue, Error> {
        Ok(decode(bytes)?)
    }
}

pub(crate) fn part_hash(part: &[u8]) -> Hash {
    Hash::of_parts(&[b"tessellate epoch part", part])
}
