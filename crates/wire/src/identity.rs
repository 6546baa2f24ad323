//! Who a device is, and whether the service admits it.

use serde::{Deserialize, Serialize};

use crate::limits::MAX_CREDENTIAL_LINKS;
use crate::{DeviceId, PublicKey, RelayId, SecretKey, Signable, Signature, UserId};

/// Ties a device to a user. The user's key certifies the first link, and each device the next.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    pub user: UserId,
    pub links: Vec<(DeviceId, Signature)>,
}

#[derive(Serialize)]
struct Certifies(UserId, DeviceId);

impl Signable for Certifies {
    const PURPOSE: &'static str = "tessellate device";
}

impl Credential {
    pub fn issue(user_key: &SecretKey, device: DeviceId) -> Credential {
        Credential { user: UserId(user_key.public().0), links: Vec::new() }.extend(user_key, device)
    }

    /// A credential for `device`, signed by the holder of this one.
    pub fn extend(&self, holder: &SecretKey, device: DeviceId) -> Credential {
        let mut extended = self.clone();
        extended.links.push((device, holder.sign(&Certifies(self.user, device))));
        extended
    }

    /// The device that this credential certifies, if every link holds.
    pub fn verify(&self) -> Option<DeviceId> {
        if self.links.len() > MAX_CREDENTIAL_LINKS {
            return None;
        }
        let mut signer = self.user.key();
        for (device, signature) in &self.links {
            if !signer.verifies(&Certifies(self.user, *device), signature) {
                return None;
            }
            signer = device.key();
        }
        self.claimed_device()
    }

    pub fn claimed_device(&self) -> Option<DeviceId> {
        self.links.last().map(|(device, _)| *device)
    }
}

/// What a device signs to open a session. Naming the relay stops another from passing it on.
#[derive(Serialize)]
pub struct SessionProof {
    pub relay: RelayId,
    pub challenge: u128,
}

impl Signable for SessionProof {
    const PURPOSE: &'static str = "tessellate session";
}

/// The app maker's permission to use the relays.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdmissionToken {
    pub grant: Grant,
    pub signature: Signature,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// `None` admits whoever holds the token.
    pub user: Option<UserId>,
    pub expires_unix_s: Option<u64>,
}

impl Signable for Grant {
    const PURPOSE: &'static str = "tessellate admission";
}

impl AdmissionToken {
    pub fn issue(maker: &SecretKey, grant: Grant) -> AdmissionToken {
        AdmissionToken { signature: maker.sign(&grant), grant }
    }

    pub fn admits(&self, maker: &PublicKey, user: UserId, unix_s: u64) -> bool {
        self.grant.user.is_none_or(|granted| granted == user)
            && self.grant.expires_unix_s.is_none_or(|expiry| unix_s < expiry)
            && maker.verifies(&self.grant, &self.signature)
    }
}
