//! Seating a device again that a thief has revoked.
//!
//! A roster does not know who signed what it holds, so the recovery key names the devices that it pardons. A pardon can
//! be sent again after a later, genuine revocation. Relays then find in the directory that the device is not trusted.

use tessellate_wire::DeviceId;

use super::{Draft, Roster};
use crate::revocation::{Revoked, chain};
use crate::{KeyPackage, Premise, Reason, Revocation};

impl Roster {
    /// The list of its user's revoked devices under which the author could be seated, if the pardon allows that.
    pub(super) fn pardoned(
        &self,
        author: DeviceId,
        package: &KeyPackage,
        pardon: &Revocation,
    ) -> Option<Revoked> {
        let credential = &package.credential;
        let mut revoked = self.revoked.get(&credential.user).cloned().unwrap_or_default();
        let disowners: Vec<_> = revoked.disowners(&chain(credential)).collect();
        let is_sound = pardon.user() == credential.user
            && disowners.iter().all(|device| pardon.pardons(*device))
            && !pardon.disowns(credential)
            && credential.verify() == Some(author)
            && pardon.is_signed();
        disowners.into_iter().for_each(|device| revoked.remove(device));
        is_sound.then_some(revoked)
    }
}

impl Draft<'_> {
    pub(super) fn readmit(
        &mut self,
        author: DeviceId,
        package: &KeyPackage,
        pardon: &Revocation,
    ) -> Result<(), Reason> {
        self.roster.role(package.credential.user).ok_or(Reason::NotMember)?;
        self.with_pardon(author, package, pardon, |draft| draft.add_device(author, package))
    }

    /// Lets `seat` pass over the revocations that the pardon undoes, and drops those if it succeeds.
    pub(super) fn with_pardon(
        &mut self,
        author: DeviceId,
        package: &KeyPackage,
        pardon: &Revocation,
        seat: impl FnOnce(&mut Self) -> Result<(), Reason>,
    ) -> Result<(), Reason> {
        let user = package.credential.user;
        let pardoned = self.roster.pardoned(author, package, pardon).ok_or(Reason::Revoked)?;
        self.check_room_for_device(package)?;
        let held = self.roster.revoked.remove(&user);
        let seated = seat(self);
        self.roster.revoked.extend(held.map(|held| (user, held)));
        seated?;
        *self.revoked_mut(user) = pardoned;
        self.assumptions.push((Premise::Revocation(pardon.clone()), true));
        Ok(())
    }
}
