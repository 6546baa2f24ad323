//! A user's statement that one of its devices is lost.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessellate_wire::identity::Credential;
use tessellate_wire::{DeviceId, SecretKey, Signable, Signature, UserId};

use crate::Identity;

/// Disowns a device and all that it has linked or will link, but for the devices in `spared`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    pub device: DeviceId,
    pub spared: Vec<DeviceId>,
    /// Has no links when the user's own key signed.
    pub signer: Credential,
    signature: Signature,
}

#[derive(Serialize)]
struct Revokes<'a>(UserId, DeviceId, &'a [DeviceId]);

impl Signable for Revokes<'_> {
    const PURPOSE: &'static str = "tessellate revocation";
}

impl Revocation {
    /// Pass the user's other devices as `spared`, so that those which the lost one linked keep working.
    pub fn by_device(signer: &Identity, device: DeviceId, spared: Vec<DeviceId>) -> Revocation {
        let signature = signer.key.sign(&Revokes(signer.user(), device, &spared));
        Revocation { device, spared, signer: signer.credential.clone(), signature }
    }

    /// Also voids, in the user's directory, the revocations that the lost device signed.
    pub fn by_user(user_key: &SecretKey, device: DeviceId, spared: Vec<DeviceId>) -> Revocation {
        let credential = Credential { user: UserId(user_key.public().0), links: Vec::new() };
        Revocation::by_device(&Identity { key: user_key.clone(), credential }, device, spared)
    }

    pub fn user(&self) -> UserId {
        self.signer.user
    }

    pub fn is_by_user(&self) -> bool {
        self.signer.links.is_empty()
    }

    #[must_use]
    pub fn is_signed(&self) -> bool {
        let key =
            if self.is_by_user() { Some(self.user().key()) } else { self.signer.verify().map(|id| id.key()) };
        key.is_some_and(|key| key.verifies(&Revokes(self.user(), self.device, &self.spared), &self.signature))
    }
}

/// One user's revoked devices, each with the devices that were spared.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Revoked(BTreeMap<DeviceId, Vec<DeviceId>>);

impl Revoked {
    /// Revoking a device again can only spare fewer.
    pub fn insert(&mut self, device: DeviceId, spared: &[DeviceId]) {
        self.0.entry(device).or_insert_with(|| spared.to_vec()).retain(|kept| spared.contains(kept));
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether a chain of devices, each linked by the one before, ends in a device that is still trusted.
    pub fn trusts(&self, chain: &[DeviceId]) -> bool {
        self.disowners(chain).next().is_none()
    }

    /// The devices in the chain whose revocation disowns its last.
    pub fn disowners(&self, chain: &[DeviceId]) -> impl Iterator<Item = DeviceId> {
        chain.iter().enumerate().filter_map(|(index, device)| {
            let spared = self.0.get(device)?;
            Some(*device).filter(|_| !chain[index + 1..].iter().any(|later| spared.contains(later)))
        })
    }

    pub fn devices(&self) -> Vec<DeviceId> {
        self.0.keys().copied().collect()
    }
}

impl<'a> FromIterator<&'a Revocation> for Revoked {
    fn from_iter<I: IntoIterator<Item = &'a Revocation>>(revocations: I) -> Revoked {
        let mut revoked = Revoked::default();
        revocations.into_iter().for_each(|revocation| revoked.insert(revocation.device, &revocation.spared));
        revoked
    }
}

pub(crate) fn chain(credential: &Credential) -> Vec<DeviceId> {
    credential.links.iter().map(|(device, _)| *device).collect()
}
