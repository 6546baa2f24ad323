//! The keys that a seat in a group signs with.

use serde::{Deserialize, Serialize};
use tessellate_wire::crypto::Seed;
use tessellate_wire::identity::{Credential, LinkKind};
use tessellate_wire::{DeviceId, Hash, SecretKey, UserId};

use crate::{Keyring, PackageKind};

/// A device's key and credential. Invite links, link codes and recovery keys have one too.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Identity {
    pub key: SecretKey,
    pub credential: Credential,
}

impl Identity {
    /// The user's first recovery key.
    pub fn of_user(user_key: SecretKey) -> Identity {
        Identity { credential: Credential::root(&user_key), key: user_key }
    }

    /// An identity for `key`, certified by this one.
    pub fn certify(&self, key: SecretKey, kind: LinkKind) -> Identity {
        Identity { credential: self.credential.extend_as(&self.key, DeviceId(key.public().0), kind), key }
    }

    /// The seat by which this recovery key lets its user back into a group with nobody else online.
    /// Publish its one key package when the key is made, and forget the rest.
    pub fn recovery_seat(&self) -> (Identity, Keyring) {
        self.derive_seat(PackageKind::Recovery)
    }

    /// The seat by which this link code lets its device into a group with nobody else online.
    pub fn code_seat(&self, expires_unix_s: u64) -> (Identity, Keyring) {
        let seed = self.secret("tessellate code package", &expires_unix_s);
        (self.clone(), Keyring::expiring(self, PackageKind::Code, expires_unix_s, seed))
    }

    pub fn device(&self) -> DeviceId {
        DeviceId(self.key.public().0)
    }

    pub fn user(&self) -> UserId {
        self.credential.user
    }

    /// A secret that every copy of the device can derive, given the label.
    pub(crate) fn secret(&self, purpose: &str, label: &impl Serialize) -> Seed {
        Seed(Hash::of(purpose, &(self.key.seed(), label)).0)
    }

    pub(crate) fn derive(root: &SecretKey, kind: PackageKind) -> (Identity, Keyring) {
        Identity::of_user(root.clone()).derive_seat(kind)
    }

    fn derive_seat(&self, kind: PackageKind) -> (Identity, Keyring) {
        let derive = |purpose| Seed(Hash::of(purpose, &self.key.seed()).0);
        let identity = self.certify(derive("tessellate derived seat").into(), LinkKind::Device);
        let keyring = Keyring::derived(&identity, kind, derive("tessellate derived package"));
        (identity, keyring)
    }
}
