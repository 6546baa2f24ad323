//! Keeping out the devices that a lost one had revoked.
//!
//! A recovery key's revocation voids all that the lost device signed, since a thief may have signed any amount.
//! Nothing tells those revocations from the user's own, so each is made again unless the user pardons its device.

use tessellate_wire::identity::Credential;
use tessellate_wire::{DeviceId, Set};

use crate::revocation::{Revoked, chain};
use crate::trust::{Held, Trust};
use crate::{Directory, Identity, MAX_SPARED, Revocation};

/// Of devices that the directory does not show. A thief can make up any number of those.
const MAX_UNKNOWN: usize = 16;

impl Directory {
    /// What `signer` must revoke, in this order, so that `revocations` bring back no device but those `kept`.
    pub fn restatements(
        &self,
        revocations: &[Revocation],
        kept: &[DeviceId],
        signer: &Identity,
    ) -> Vec<Revocation> {
        let holders: Vec<&Credential> = self.holders().map(|package| &package.credential).collect();
        let known: Set<DeviceId> = holders.iter().flat_map(|holder| chain(holder)).collect();
        let (mut after, mut restated, mut unknown) = (self.trust.clone(), Vec::new(), 0);
        // They are not spared, since a thief can mark any device so. Without its pardon, one would get no seats.
        let is_pardoned = |device: &DeviceId| revocations.iter().any(|it| it.pardons(*device));
        let along: Vec<_> = self.revoked_along_with(kept).filter(is_pardoned).collect();
        let stays_out = |device: &DeviceId| !kept.contains(device) && !along.contains(device);
        let mut newest = revocations.to_vec();
        // What a recovery key restates voids more in turn.
        while !newest.is_empty() {
            let voided = after.suppose_confirmed(&newest);
            newest.clear();
            for (device, spared) in voided.iter().filter(|(device, _)| stays_out(device)) {
                let spared = kept.iter().chain(spared.iter().filter(|spared| known.contains(spared)));
                let sign = || Revocation::sign(signer, device, spared.copied().take(MAX_SPARED).collect());
                let is_back = |holder: &&Credential| after.trusts(holder) && chain(holder).contains(&device);
                unknown += usize::from(!known.contains(&device));
                if holders.iter().any(is_back) || !known.contains(&device) && unknown <= MAX_UNKNOWN {
                    newest.extend(self.spell_out_beside(&after, &sign(), signer));
                }
            }
            restated.extend(newest.iter().cloned());
        }
        restated.reverse();
        restated
    }
}

impl Trust {
    /// Returns what no longer stands.
    fn suppose_confirmed(&mut self, revocations: &[Revocation]) -> Revoked {
        let stood: Vec<_> = self.standing().map(|held| held.revocation.clone()).collect();
        for revocation in revocations.iter().cloned() {
            self.insert(Held { revocation, is_confirmed: true, record: Default::default() });
        }
        self.settle();
        stood.iter().filter(|earlier| !self.revoked.covers(earlier)).collect()
    }
}
