//! Getting keys again without letting back in a thief whom a key rotation has shut out.
//!
//! A device that holds the root of its seat's standby is seated from that. One that does not, such as a backup, is
//! the same bytes as a stolen store. It draws a new root, and seals that to the standby, so that the copies which
//! are up to date follow it and no two copies keep locking each other out.

use tessellate_wire::Rng;
use tessellate_wire::crypto::{Seed, random_bytes};

use super::{Member, Root};
use crate::mls::{Handover, NewLeaf};
use crate::roster::Spare;
use crate::{Action, Error, FreshRejoin, KeyPackage, Keyring, Standby};

impl Member {
    /// What a member that is locked out asks for, also in its own reset. Store it before sending the intent.
    pub fn rejoin(&mut self, keyring: &Keyring, rng: &mut Rng) -> Result<Action, Error> {
        let spare = self.spare()?;
        if self.can_rejoin_from(&spare, keyring.last_resort()) {
            return Ok(Action::Rejoin(keyring.last_resort().clone()));
        }
        let root = Seed(random_bytes(rng));
        self.pending.add_root(root);
        let handover = spare.init_key().map(|key| (key, key.hand_over(root, Seed(random_bytes(rng)))));
        let standby = Standby::of(self.standby(Some(root)).last_resort());
        Ok(Action::RejoinAfresh(Box::new(FreshRejoin { standby, handover })))
    }

    /// Whether what [`Member::rejoin`] gave has become useless, as when a copy has changed the seat's standby.
    pub fn is_outdated(&self, rejoin: &Action) -> bool {
        self.spare().is_ok_and(|spare| match rejoin {
            Action::RejoinAfresh(rejoin) => rejoin.replaces() != spare.init_key(),
            Action::Rejoin(last_resort) => !self.can_rejoin_from(&spare, last_resort),
            _ => false,
        })
    }

    /// No two leaves may share a key, and any member can put the spare's public one in its own.
    fn can_rejoin_from(&self, spare: &Spare, last_resort: &KeyPackage) -> bool {
        let (user, device) = (self.identity.user(), self.identity.device());
        let leaf = match spare {
            Spare::Standby(standby) => standby.leaf(user, device),
            Spare::Package(package) => NewLeaf::from_package(package, device),
            Spare::Published | Spare::Lacking | Spare::Recovery(_) => {
                NewLeaf::from_package(last_resort, device)
            }
        };
        let owner = leaf.and_then(|leaf| self.leaves().ok()?.owner(&leaf.encryption_key));
        self.root_of(spare).is_ok() && owner.is_none_or(|owner| owner == device)
    }

    /// The root that a seat with this spare must be keyed from.
    pub(super) fn root_of(&self, spare: &Spare) -> Result<Root, Error> {
        if *spare == Spare::Published {
            return Ok(None);
        }
        let key = spare.init_key().ok_or(Error::LockedOut)?;
        let mut standbys = self.standbys();
        let found = standbys.find(|(_, standby)| Standby::of(standby.last_resort()).init_key == key);
        found.map(|(root, _)| root).ok_or(Error::LockedOut)
    }

    pub(super) fn receive_root(&mut self, sealed: &Handover) {
        let open = |(_, standby): (Root, Keyring)| sealed.open(&self.identity, standby.secrets().next()?);
        let root = self.standbys().find_map(open);
        root.into_iter().for_each(|root| self.pending.add_root(root));
    }

    fn spare(&self) -> Result<Spare, Error> {
        Ok(self.roster.spare(&self.leaves()?, self.identity.device()))
    }
}
