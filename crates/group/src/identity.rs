//! The keys that a seat in a group signs with.

use serde::{Deserialize, Serialize};
use tessellate_wire::crypto::Seed;
use tessellate_wire::identity::Credential;
use tessellate_wire::{DeviceId, Hash, SecretKey, UserId};

use crate::{Keyring, PackageKind};

/// A device's key and credential. Invite links and recovery keys have one too, derived from their secret.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Identity {
    pub key: SecretKey,
    pub credential: Credential,
}

impl Identity {
    /// The seat that lets a user back into a group with nobody else online. Publish its one key package
    /// when the user is made, and forget the rest.
    pub fn recovery(user_key: &SecretKey) -> (Identity, Keyring) {
        Identity::derive(user_key, PackageKind::Recovery)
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
        let derive = |purpose| Seed(Hash::of(purpose, &root.seed()).0);
        let key = SecretKey::from(derive("tessellate derived seat"));
        let identity = Identity { credential: Credential::issue(root, DeviceId(key.public().0)), key };
        let keyring = Keyring::derived(&identity, kind, derive("tessellate derived package"));
        (identity, keyring)
    }
}
