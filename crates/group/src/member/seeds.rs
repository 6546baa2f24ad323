//! Where the secrets in a member's commits and key updates come from.
//!
//! They derive from the device's key, its *root* in the group, and a random nonce that travels with them.
//! So copies of a store follow each other. Only a key update draws a new root, which leaves every older
//! copy behind, a stolen one included. That copy has to [rejoin](super::rejoining).

use serde::{Deserialize, Serialize};
use tessellate_wire::crypto::{Seed, random_bytes};
use tessellate_wire::{GroupId, Hash, Rng};

use super::Member;
use crate::{Action, Error, Identity, KeyUpdate, Keyring, PackageKind, SeatKind, Standby};

/// If a forgotten one is committed after all, the device is locked out and rejoins.
const MAX_PENDING_UPDATES: usize = 64;

pub type Nonce = [u8; 16];
/// The seed of the seat's last fresh key update or fresh rejoin, if it has made one.
pub type Root = Option<Seed>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CommitSeeds {
    /// For the new MLS group of a founding or a reset.
    pub basis: Seed,
    pub commit: Seed,
}

/// Random seeds behind offers that the group has yet to decide on.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Pending {
    /// Only in a store from release 0.1.0. By the hash of the value, and all for the next epoch.
    commits: Vec<(Hash, CommitSeeds)>,
    /// The root of a rejoin has an empty update.
    updates: Vec<(KeyUpdate, Seed)>,
}

/// What a device needs of an earlier seat to take a new one: the group will seat it from its standby, and may yet
/// commit a key update that it made then.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Roots {
    pub(super) root: Root,
    pub(super) pending: Pending,
}

impl Roots {
    pub(super) fn iter(&self) -> impl Iterator<Item = Root> {
        [self.root, None].into_iter().chain(self.pending.roots())
    }
}

impl Pending {
    pub fn commit(&self, value: Hash) -> Option<CommitSeeds> {
        self.commits.iter().find(|(offered, _)| *offered == value).map(|(_, seeds)| *seeds)
    }

    pub fn update(&self, update: &KeyUpdate) -> Option<Seed> {
        self.updates
            .iter()
            .find(|(offered, _)| offered == update && !update.0.is_empty())
            .map(|(_, seed)| *seed)
    }

    pub fn add_root(&mut self, root: Seed) {
        self.add_update(KeyUpdate(Default::default()), root);
    }

    fn add_update(&mut self, update: KeyUpdate, seed: Seed) {
        self.updates.push((update, seed));
        self.updates.drain(..self.updates.len().saturating_sub(MAX_PENDING_UPDATES));
    }

    /// Newest first.
    pub fn roots(&self) -> impl Iterator<Item = Root> {
        self.updates.iter().rev().map(|(_, seed)| Some(*seed))
    }

    pub fn handle_epoch(&mut self, root: Root) {
        self.commits.clear();
        self.updates.retain(|(_, seed)| root.is_none_or(|root| root.0 != seed.0));
    }
}

impl Member {
    /// Store the member before sending the intent. It stays good until the device's leaf changes.
    ///
    /// With no other device in the group, nobody could give a restored backup the keys that it missed.
    /// The update is then one that a backup can follow.
    pub fn update_key(&mut self, rng: &mut Rng) -> Result<Action, Error> {
        let (keyed, is_fresh) = (self.keyed()?, !self.is_only_device());
        let replaced = keyed.leaves().key(self.identity.device()).ok_or(Error::LockedOut)?;
        let seed = if is_fresh { Seed(random_bytes(rng)) } else { self.derived_update_seed(&replaced) };
        let update = KeyUpdate([&keyed.update(seed)?[..], &replaced].concat().into());
        if is_fresh {
            self.pending.add_update(update.clone(), seed);
        }
        let standby = self.standby(if is_fresh { Some(seed) } else { self.root });
        Ok(Action::Rotate { update, standby: Box::new(Standby::of(standby.last_resort())) })
    }

    pub fn roots(&self) -> Roots {
        Roots { root: self.root, pending: Pending { commits: Vec::new(), ..self.pending.clone() } }
    }

    pub fn is_only_device(&self) -> bool {
        self.roster.seats().filter(|(_, seat)| seat.kind == SeatKind::Device).nth(1).is_none()
    }

    /// Each root that the group may hold a standby package of, with the package's secrets.
    pub(super) fn standbys(&self) -> impl Iterator<Item = (Root, Keyring)> {
        std::iter::once(self.root).chain(self.pending.roots()).map(|root| (root, self.standby(root)))
    }

    /// What a thief who holds `older` and has come by this epoch's group secrets could act as.
    #[cfg(feature = "faults")]
    pub fn with_root_of(&self, older: &Member) -> Member {
        Member { root: older.root, ..self.clone() }
    }

    /// A rotation whose standby has the keys of `other`'s. Nothing proves that a leaf's owner holds its key.
    #[cfg(feature = "faults")]
    pub fn update_key_copying(&mut self, other: &Member, rng: &mut Rng) -> Result<Action, Error> {
        let Action::Rotate { update, .. } = self.update_key(rng)? else { unreachable!("it is a rotation") };
        let seed = standby_seed(&other.identity, self.roster.group(), other.root);
        let copied = Keyring::derived(&self.identity, PackageKind::LastResort, seed);
        Ok(Action::Rotate { update, standby: Box::new(Standby::of(copied.last_resort())) })
    }

    pub(super) fn update_seed(&self, update: &KeyUpdate) -> Option<Seed> {
        self.pending.update(update).or_else(|| Some(self.derived_update_seed(update.0.last_chunk()?)))
    }

    /// For a commit that starts the next epoch.
    pub(super) fn commit_seeds(&self, root: Root, nonce: &[u8]) -> CommitSeeds {
        self.commit_seeds_after(self.roster.fingerprint(), root, nonce)
    }

    pub(super) fn commit_seeds_after(&self, previous: Hash, root: Root, nonce: &[u8]) -> CommitSeeds {
        let label = (previous, nonce);
        CommitSeeds {
            basis: self.identity.secret("tessellate new MLS group", &label),
            commit: self.identity.secret("tessellate commit", &(root, label)),
        }
    }

    /// Release 0.1.0 drew every secret afresh, so copies that its key updates shut out must stay out.
    pub(super) fn root_without_record(&self, stored: &[u8]) -> Root {
        (!self.is_only_device()).then(|| self.identity.secret("tessellate first root", &stored))
    }

    fn derived_update_seed(&self, replaced: &[u8; 32]) -> Seed {
        self.identity.secret("tessellate key update", &(self.root, self.roster.group(), replaced))
    }

    pub(super) fn standby(&self, root: Root) -> Keyring {
        standby(&self.identity, self.roster.group(), root)
    }
}

pub fn standby(identity: &Identity, group: GroupId, root: Root) -> Keyring {
    Keyring::derived(identity, PackageKind::LastResort, standby_seed(identity, group, root))
}

fn standby_seed(identity: &Identity, group: GroupId, root: Root) -> Seed {
    identity.secret("tessellate standby", &(root, group))
}
