//! What a user's `Keys` and `Inbox` topics hold.

use serde::{Deserialize, Serialize};
use tessellate_wire::identity::Credential;
use tessellate_wire::record::Authored;
use tessellate_wire::{DeviceId, GroupId, Rng, UserId};

use crate::{Action, KeyPackage, Revocation, Role};

/// The body of a record of kind `Mail`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mail {
    /// Keys: all current packages of one device or recovery key. The highest `generation` counts.
    Packages { generation: u64, packages: Vec<KeyPackage> },
    /// Keys.
    Revocation(Revocation),
    /// Inbox: the user has been added to this group, or is about to be.
    Invitation(GroupId),
}

/// The fold of a user's `Keys` topic. The order of the records does not matter.
#[derive(Debug, Clone)]
pub struct Directory {}

impl Directory {
    pub fn new(user: UserId) -> Directory {
        todo!()
    }
    /// Takes an encoded record. Ignores, and returns false for, one that is forged or superseded.
    pub fn insert(&mut self, record: &[u8]) -> bool {
        todo!()
    }
    /// The records that still matter, to answer a lookup with.
    pub fn records(&self) -> Vec<bytes::Bytes> {
        todo!()
    }
    /// Those that have published packages and are not revoked. The recovery key is not among them.
    pub fn devices(&self) -> Vec<DeviceId> {
        todo!()
    }
    /// Whether no revocation disowns the credential.
    pub fn trusts(&self, credential: &Credential) -> bool {
        todo!()
    }
    pub fn revocations(&self) -> Vec<Revocation> {
        todo!()
    }
    pub fn recovery_package(&self) -> Option<KeyPackage> {
        todo!()
    }
    /// For [`crate::Member::propose_reset`].
    pub fn last_resort_packages(&self) -> Vec<KeyPackage> {
        todo!()
    }
    /// Adds the user with a package for each device, and an admin with its recovery key too.
    pub fn add(&self, role: Role, unix_s: u64, rng: &mut Rng) -> Action {
        todo!()
    }
}
