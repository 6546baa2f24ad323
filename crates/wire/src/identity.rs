//! Who a device is.

use serde::{Deserialize, Serialize};

use crate::limits::MAX_CREDENTIAL_LINKS;
use crate::{DeviceId, RelayId, SecretKey, Signable, Signature, UserId};

/// Ties a device to a user. The user's key certifies the first link, and each link's key the next.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    pub user: UserId,
    /// An Ed25519 signature leaves its top three bits zero, so they hold the link's [`LinkKind`].
    pub links: Vec<(DeviceId, Signature)>,
}

/// Whose key a link certifies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub enum LinkKind {
    Device,
    /// A link code, which stands between the device that made it and the one that used it.
    Code,
    /// A recovery key that replaces the one before it. These come first.
    RecoveryKey,
}

const KIND_SHIFT: u8 = 5;

#[derive(Serialize)]
struct Certifies(UserId, DeviceId);

impl Signable for Certifies {
    const PURPOSE: &'static str = "tessellate device";
}

#[derive(Serialize)]
struct CertifiesAs(UserId, DeviceId, LinkKind);

impl Signable for CertifiesAs {
    const PURPOSE: &'static str = "tessellate key";
}

impl Credential {
    /// That of the user's first recovery key, which has no links.
    pub fn root(user_key: &SecretKey) -> Credential {
        Credential { user: UserId(user_key.public().0), links: Vec::new() }
    }

    pub fn issue(user_key: &SecretKey, device: DeviceId) -> Credential {
        Credential::root(user_key).extend(user_key, device)
    }

    /// A credential for `device`, signed by the holder of this one.
    pub fn extend(&self, holder: &SecretKey, device: DeviceId) -> Credential {
        self.extend_as(holder, device, LinkKind::Device)
    }

    pub fn extend_as(&self, holder: &SecretKey, key: DeviceId, kind: LinkKind) -> Credential {
        let mut signature = match kind {
            LinkKind::Device => holder.sign(&Certifies(self.user, key)),
            _ => holder.sign(&CertifiesAs(self.user, key, kind)),
        };
        signature.0[63] |= (kind as u8) << KIND_SHIFT;
        let mut extended = self.clone();
        extended.links.push((key, signature));
        extended
    }

    /// The device that this credential certifies, if every link holds.
    pub fn verify(&self) -> Option<DeviceId> {
        self.verify_as(LinkKind::Device)
    }

    /// The key that this credential certifies, if it is of that kind and every link holds.
    pub fn verify_as(&self, wanted: LinkKind) -> Option<DeviceId> {
        if self.kind() != wanted || !self.is_within_limits(0) {
            return None;
        }
        let mut signer = (DeviceId(self.user.0), LinkKind::RecoveryKey);
        for (&(key, signature), kind) in self.links.iter().zip(self.kinds()) {
            let (certifier, mut bare) = (signer.0.key(), signature);
            bare.0[63] ^= (kind as u8) << KIND_SHIFT;
            let holds = match (signer.1, kind) {
                (_, LinkKind::Device) => certifier.verifies(&Certifies(self.user, key), &bare),
                (LinkKind::Device, LinkKind::Code) | (LinkKind::RecoveryKey, LinkKind::RecoveryKey) => {
                    certifier.verifies(&CertifiesAs(self.user, key, kind), &bare)
                }
                _ => false,
            };
            if !holds {
                return None;
            }
            signer = (key, kind);
        }
        Some(signer.0)
    }

    /// Whether it is short enough, and would be with this many more devices, each linked by a code.
    pub fn is_within_limits(&self, more_devices: usize) -> bool {
        let devices = self.kinds().filter(|kind| *kind == LinkKind::Device).count();
        devices + more_devices <= MAX_CREDENTIAL_LINKS
            && self.links.len() + 2 * more_devices <= 2 * MAX_CREDENTIAL_LINKS
    }

    /// What each link claims to be.
    pub fn kinds(&self) -> impl DoubleEndedIterator<Item = LinkKind> {
        self.links.iter().map(|(_, signature)| match signature.0[63] >> KIND_SHIFT {
            1 => LinkKind::Code,
            2 => LinkKind::RecoveryKey,
            _ => LinkKind::Device,
        })
    }

    /// What its holder claims to be.
    pub fn kind(&self) -> LinkKind {
        self.kinds().next_back().unwrap_or(LinkKind::RecoveryKey)
    }

    pub fn claimed_device(&self) -> Option<DeviceId> {
        self.links.last().map(|(device, _)| *device)
    }

    /// The credential of the key that certified the last link.
    pub fn certifier(&self) -> Credential {
        Credential { user: self.user, links: self.links[..self.links.len().saturating_sub(1)].to_vec() }
    }

    /// The link code that its holder used.
    pub fn code(&self) -> Option<DeviceId> {
        let is_by_code = self.kinds().nth_back(1) == Some(LinkKind::Code);
        is_by_code.then(|| self.links[self.links.len() - 2].0)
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
