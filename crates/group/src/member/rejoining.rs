//! Getting keys again without letting back in a thief whom a key rotation has shut out.
//!
//! A device that holds the root of its seat's standby is seated from that. One that does not, such as a backup, is
//! the same bytes as a stolen store. It draws a new root, and seals that to the standby, so that the copies which
//! are up to date follow it and no two copies keep locking each other out.

use tessellate_wire::Rng;
use tessellate_wire::crypto::{Seed, random_bytes};

use super::{Member, Root};
use crate::mls::Handover;
use crate::roster::Spare;
use crate::{Action, Error, FreshRejoin, Keyring, Standby};

impl Member {
    /// What a member that is locked out asks for, also in its own reset. Store it before sending the intent.
    pub fn rejoin(&mut self, keyring: &Keyring, rng: &mut Rng) -> Result<Action, Error> {
        let spare = self.spare()?;
        if self.root_of(&spare).is_ok() {
            return Ok(Action::Rejoin(keyring.last_resort().clone()));
        }
        let root = Seed(random_bytes(rng));
        self.pending.add_root(root);
        let handover = spare.init_key().map(|key| (key, key.hand_over(root, Seed(random_bytes(rng)))));
        let standby = Standby::of(self.standby(Some(root)).last_resort());
        Ok(Action::RejoinAfresh(Box::new(FreshRejoin { standby, handover })))
    }

    /// Whether what [`Member::rejoin`] gave has become useless, since a copy has changed the seat's standby.
    pub fn is_outdated(&self, rejoin: &Action) -> bool {
        self.spare().is_ok_and(|spare| match rejoin {
            Action::RejoinAfresh(rejoin) => rejoin.replaces() != spare.init_key(),
            _ => self.root_of(&spare).is_err(),
        })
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
