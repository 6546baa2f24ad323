//! A user's statement that one of its keys is no longer to be trusted.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessellate_wire::identity::{Credential, LinkKind};
use tessellate_wire::{DeviceId, Hash, PublicKey, Signable, Signature, UserId};

use crate::Identity;

pub const MAX_SPARED: usize = 128;
/// Begins the name by which a recovery key is revoked. Only that key may sign a revocation of it.
const RECOVERY_MARK: &[u8; 12] = b"recovery key";
/// What a recovery key revokes to end its user. It is no key's name, so earlier releases take it to disown nobody.
const ACCOUNT: DeviceId = DeviceId(*b"the whole account, for all time.");

/// Disowns a device and all that it has linked or will link, but for the devices in `spared` and what they link.
///
/// In a *handover*, a link code or a recovery key is revoked in favour of the key that follows it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    pub device: DeviceId,
    pub spared: Vec<DeviceId>,
    pub signer: Credential,
    signature: Signature,
}

#[derive(Serialize)]
struct Revokes<'a>(UserId, DeviceId, &'a [DeviceId]);

impl Signable for Revokes<'_> {
    const PURPOSE: &'static str = "tessellate revocation";
}

impl Revocation {
    /// The signer is a device or a recovery key.
    pub fn sign(signer: &Identity, device: DeviceId, spared: Vec<DeviceId>) -> Revocation {
        let signature = signer.key.sign(&Revokes(signer.user(), device, &spared));
        Revocation { device, spared, signer: signer.credential.clone(), signature }
    }

    /// A recovery key's revocation, which also lets these devices back into groups where a thief has revoked them.
    /// Pardons stand among the spared, under names that no key has, for as long as there is room.
    pub fn sign_with_pardons(
        key: &Identity,
        device: DeviceId,
        mut spared: Vec<DeviceId>,
        pardoned: impl IntoIterator<Item = DeviceId>,
    ) -> Revocation {
        let room = MAX_SPARED.saturating_sub(spared.len());
        spared.extend(pardoned.into_iter().map(pardon_name).take(room));
        Revocation::sign(key, device, spared)
    }

    /// Ends the key's user for good, once relays have confirmed it.
    pub fn of_account(recovery_key: &Identity) -> Revocation {
        Revocation::sign(recovery_key, ACCOUNT, Vec::new())
    }

    pub fn ends_account(&self) -> bool {
        self.device == ACCOUNT && self.is_by_user()
    }

    pub(crate) fn pardons(&self, device: DeviceId) -> bool {
        self.is_by_user()
            && !device.0.starts_with(RECOVERY_MARK)
            && self.spared.contains(&pardon_name(device))
    }

    /// Uses up the link code that `device` was made from, if it was made from one.
    pub fn of_code(device: &Identity) -> Option<Revocation> {
        Some(Revocation::sign(device, device.credential.code()?, vec![device.device()]))
    }

    /// The same from another signer. A device cannot speak for a recovery key.
    pub fn restated_by(self, signer: &Identity) -> Revocation {
        if self.device.0.starts_with(RECOVERY_MARK) {
            self
        } else {
            Revocation::sign(signer, self.device, self.spared)
        }
    }

    pub fn hash(&self) -> Hash {
        Hash::of("tessellate revocation", self)
    }

    pub fn user(&self) -> UserId {
        self.signer.user
    }

    /// Whether a recovery key signed it.
    pub fn is_by_user(&self) -> bool {
        self.signer.kind() == LinkKind::RecoveryKey
    }

    /// Whether it uses up the link code that its signer was made from.
    pub fn is_of_code(&self) -> bool {
        self.signer.code() == Some(self.device)
    }

    pub fn is_handover(&self) -> bool {
        self.is_of_code() || self.replaces_recovery_key()
    }

    pub fn replaces_recovery_key(&self) -> bool {
        self.is_by_user() && chain(&self.signer).last() == Some(&self.device)
    }

    /// Whether it is a later handover of the same key, made to take the other's place.
    pub fn supersedes(&self, earlier: &Revocation) -> bool {
        self.device == earlier.device && self.spared.contains(&earlier.tag())
    }

    /// How many attempts a handover names, which follow the new recovery key among the spared.
    pub(crate) fn superseded_count(&self) -> u32 {
        let after_key = self.spared.iter().rev().position(|name| name.0.starts_with(RECOVERY_MARK));
        after_key.unwrap_or(0) as u32
    }

    pub fn disowns(&self, credential: &Credential) -> bool {
        self.disowns_last_of(&chain(credential))
    }

    /// The same for the keys of a [`crate::Premise::Author`].
    pub fn disowns_last_of(&self, chain: &[DeviceId]) -> bool {
        !Revoked::from_iter([self]).trusts(chain)
    }

    #[must_use]
    pub fn is_signed(&self) -> bool {
        let kind = if self.is_by_user() { LinkKind::RecoveryKey } else { LinkKind::Device };
        let statement = Revokes(self.user(), self.device, &self.spared);
        (!self.device.0.starts_with(RECOVERY_MARK) || self.is_handover())
            && self.signer.verify_as(kind).is_some_and(|id| id.key().verifies(&statement, &self.signature))
    }

    /// What a later handover of the same recovery key spares, to say that it takes this one's place.
    pub(crate) fn tag(&self) -> DeviceId {
        DeviceId(self.hash().0)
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

    pub fn remove(&mut self, device: DeviceId) {
        self.0.remove(&device);
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether `device` is revoked, but not `kept`.
    pub fn spares(&self, device: DeviceId, kept: DeviceId) -> bool {
        self.0.get(&device).is_some_and(|spared| spared.contains(&kept))
    }

    /// Whether adding the revocation would change nothing.
    pub fn covers(&self, revocation: &Revocation) -> bool {
        let spared = self.0.get(&revocation.device);
        spared.is_some_and(|spared| spared.iter().all(|kept| revocation.spared.contains(kept)))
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

    pub fn iter(&self) -> impl Iterator<Item = (DeviceId, &[DeviceId])> {
        self.0.iter().map(|(device, spared)| (*device, &spared[..]))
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

/// The names by which revocations know the credential's keys, from the user's first recovery key on.
pub(crate) fn chain(credential: &Credential) -> Vec<DeviceId> {
    let names = credential.links.iter().zip(credential.kinds()).map(|((key, _), kind)| match kind {
        LinkKind::RecoveryKey => recovery_name(key.key()),
        LinkKind::Device | LinkKind::Code => *key,
    });
    std::iter::once(recovery_name(credential.user.key())).chain(names).collect()
}

fn pardon_name(device: DeviceId) -> DeviceId {
    DeviceId(Hash::of("tessellate pardon", &device).0)
}

pub(crate) fn recovery_name(key: PublicKey) -> DeviceId {
    let mut name = key.0;
    name[..RECOVERY_MARK.len()].copy_from_slice(RECOVERY_MARK);
    DeviceId(name)
}
