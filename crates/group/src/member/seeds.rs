//! Where the secrets in a member's commits and key updates come from.
//!
//! Each derives from the device's key and a random nonce that travels with it. Nothing need be stored
//! before it is offered, and every copy of the device enters the same epochs.

use serde::{Deserialize, Serialize};
use tessellate_wire::Hash;
use tessellate_wire::crypto::Seed;

use super::Member;
use crate::KeyUpdate;

pub type Nonce = [u8; 16];

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CommitSeeds {
    /// For the new MLS group of a founding or a reset.
    pub basis: Seed,
    pub commit: Seed,
}

/// Random seeds that a store from release 0.1.0 may hold, for offers that were then undecided.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StoredSeeds {
    /// By the hash of the value. All are for the next epoch.
    commits: Vec<(Hash, CommitSeeds)>,
    updates: Vec<(KeyUpdate, Seed)>,
}

impl StoredSeeds {
    pub fn commit(&self, value: Hash) -> Option<CommitSeeds> {
        self.commits.iter().find(|(offered, _)| *offered == value).map(|(_, seeds)| *seeds)
    }

    pub fn update(&self, update: &KeyUpdate) -> Option<Seed> {
        self.updates.iter().find(|(offered, _)| offered == update).map(|(_, seed)| *seed)
    }

    pub fn handle_epoch(&mut self, applied: Option<&KeyUpdate>) {
        self.commits.clear();
        self.updates.retain(|(update, _)| Some(update) != applied);
    }
}

impl Member {
    /// For a commit that starts the next epoch.
    pub(super) fn commit_seeds(&self, nonce: &[u8]) -> CommitSeeds {
        let label = (self.roster.fingerprint(), nonce);
        CommitSeeds {
            basis: self.identity.secret("tessellate new MLS group", &label),
            commit: self.identity.secret("tessellate commit", &label),
        }
    }

    pub(super) fn update_seed(&self, nonce: &Nonce) -> Seed {
        self.identity.secret("tessellate key update", &(self.roster.group(), nonce))
    }
}
