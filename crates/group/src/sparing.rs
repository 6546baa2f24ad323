//! Naming the devices that a revocation spares, so that they stay when the same device is revoked twice.
//!
//! A name spares a device with all that it has linked. But of two lists for one device only the common names count, so
//! a device that they spare under different names would fall. Each list therefore names every key that leads to a spared
//! device, which any other list that spares it must name too. A device that is named only for that is revoked itself.

use std::collections::BTreeSet;

use tessellate_wire::identity::Credential;
use tessellate_wire::{DeviceId, Hash};

use crate::revocation::{Revoked, chain};
use crate::trust::Trust;
use crate::{Directory, Identity, MAX_SPARED, Revocation};

impl Directory {
    /// What `signer` must publish so that the revocation spares whom it says, beside those that stand.
    pub fn spell_out(&self, revocation: &Revocation, signer: &Identity) -> Vec<Revocation> {
        self.spell_out_beside(&self.trust, revocation, signer)
    }

    pub(crate) fn spell_out_beside(
        &self,
        trust: &Trust,
        revocation: &Revocation,
        signer: &Identity,
    ) -> Vec<Revocation> {
        let holders = self.holders().map(|held| &held.credential).filter(|held| !revocation.disowns(held));
        let chains: Vec<_> = holders.map(|held| (chain(held), trust.trusts(held))).collect();
        let (mut due, mut signed) = (BTreeSet::from([revocation.device]), Vec::<Revocation>::new());
        while let Some(device) = due.pop_first() {
            let (mut spared, mut linked) = (revocation.spared.clone(), Vec::<DeviceId>::new());
            for (chain, is_trusted) in &chains {
                let Some(place) = chain.iter().position(|name| *name == device) else { continue };
                let later = &chain[place + 1..];
                let Some(named) = later.iter().position(|name| revocation.spared.contains(name)) else {
                    continue;
                };
                let leading = &later[..named];
                due.extend(leading.iter().filter(|name| !self.is_handed_over(**name)));
                // A list of an earlier release may name only what comes later.
                let standing = later.iter().rfind(|name| trust.revoked.spares(device, **name));
                for name in standing.into_iter().chain(leading) {
                    if !spared.contains(name) && spared.len() < MAX_SPARED {
                        spared.push(*name);
                    }
                }
                linked.extend(later.last().filter(|_| *is_trusted));
            }
            if device != revocation.device && spared.len() < MAX_SPARED {
                spared.push(along_with(revocation.device));
            }
            // For a revocation that an earlier release makes without knowing of this one.
            linked.retain(|name| !spared.contains(name));
            spared.extend(linked.into_iter().take(MAX_SPARED.saturating_sub(spared.len())));
            signed.push(Revocation::sign(signer, device, spared));
            due.retain(|next| signed.iter().all(|done| done.device != *next));
        }
        signed
    }

    /// The devices that were revoked only because they lie between one of these and a device that its revocation spares.
    pub fn revoked_along_with(&self, devices: &[DeviceId]) -> impl Iterator<Item = DeviceId> {
        let is_along = |spared: &[DeviceId]| devices.iter().any(|it| spared.contains(&along_with(*it)));
        self.trust.revoked.iter().filter(move |(_, spared)| is_along(spared)).map(|(device, _)| device)
    }

    /// Whether confirmed revocations that are as hard to void say all that this one says.
    pub fn has_no_need_of(&self, revocation: &Revocation) -> bool {
        let as_firm = (self.in_force()).filter(|(known, is_confirmed)| {
            *is_confirmed && (known.is_by_user() || !revocation.is_by_user())
        });
        as_firm.map(|(known, _)| known).collect::<Revoked>().covers(revocation)
    }

    /// Whether no recovery key has disowned the device, so that it is trusted or a pardon could bring it back.
    pub fn may_pardon(&self, credential: &Credential) -> bool {
        self.is_admitted(credential)
            && self.disowners(credential).all(|known| !known.is_by_user() && !known.is_handover())
    }
}

/// A name that no key has. Only common names count, so it is gone once the device is also revoked for its own sake.
fn along_with(device: DeviceId) -> DeviceId {
    DeviceId(Hash::of("tessellate revoked along with", &device).0)
}
