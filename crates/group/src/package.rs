//! Key packages, which let a device be added while it is offline.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessellate_wire::crypto::Seed;
use tessellate_wire::identity::Credential;
use tessellate_wire::{DeviceId, Rng};

use crate::{Error, Identity, Reason};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyPackage {
    pub credential: Credential,
    pub kind: PackageKind,
    pub expires_unix_s: u64,
    /// The MLS key package, whose signature also covers the fields above.
    pub mls: Bytes,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PackageKind {
    OneTime,
    /// Never expires. Used when no one-time package is left, and for resets.
    LastResort,
    Recovery,
    Invite,
}

/// The secrets behind a device's key packages. Store it after each change, before publishing.
#[derive(Clone)]
pub struct Keyring {}

impl KeyPackage {
    /// The device that the credential claims.
    pub fn device(&self) -> Option<DeviceId> {
        self.credential.claimed_device()
    }

    /// Checks the credential, the MLS package and the expiry.
    pub fn verify(&self, unix_s: u64) -> Result<DeviceId, Reason> {
        todo!()
    }
}

impl Keyring {
    /// Holds one last-resort package. Call [`Keyring::refill`] for the rest.
    pub fn new(identity: &Identity, rng: &mut Rng) -> Keyring {
        todo!()
    }
    /// Replaces one-time packages that are used or near expiry. Returns whether any is new.
    pub fn refill(&mut self, identity: &Identity, unix_s: u64, rng: &mut Rng) -> bool {
        todo!()
    }
    /// What to publish. It supersedes the device's earlier lists.
    pub fn mail(&self) -> crate::Mail {
        todo!()
    }
    pub fn last_resort(&self) -> &KeyPackage {
        todo!()
    }
    pub fn to_bytes(&self) -> Vec<u8> {
        todo!()
    }
    pub fn from_bytes(bytes: &[u8]) -> Result<Keyring, Error> {
        todo!()
    }
    pub(crate) fn derived(identity: &Identity, kind: PackageKind, seed: Seed) -> Keyring {
        todo!()
    }
}
