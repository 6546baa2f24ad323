//! Doing most of a large commit's work while the committer waits for the relays.
//!
//! A commit's ephemeral keys follow from its nonce and their recipients, and not from its intents. So a commit that is made with the same
//! nonce and thrown away agrees the keys that the real one needs.

use tessellate_wire::crypto::random_bytes;
use tessellate_wire::{Hash, Rng};

use super::{Member, Nonce, Root};
use crate::mls::{Agreements, Keyed, TreeChanges};
use crate::{Action, Intent, Progress, Roster};

/// A smaller group's commit takes under 10 ms.
const LEAST_SEATS: usize = 256;

#[derive(Clone)]
pub struct Rehearsal {
    /// The value that the commit is to follow.
    pub previous: Hash,
    pub nonce: Nonce,
    pub agreements: Agreements,
}

impl Member {
    /// Whether [`Member::rehearse`] would speed up a commit of those `intents` that are not yet proposed.
    pub fn should_rehearse(&self, intents: &[Intent]) -> bool {
        let Some((roster, ..)) = self.expected() else { return false };
        let is_left =
            |intent: &Intent| needs_path(intent.action()) && roster.progress(intent) == Progress::Waiting;
        roster.seats().count() >= LEAST_SEATS
            && self.rehearsal.as_ref().is_none_or(|held| held.previous != roster.fingerprint())
            && intents.iter().any(is_left)
    }

    /// Prepares for the next [`Member::propose`], supposing that an open proposal of this device's is chosen.
    pub fn rehearse(&mut self, rng: &mut Rng) {
        let Some((roster, mls, root)) = self.expected() else { return };
        let (previous, nonce, mut agreements) =
            (roster.fingerprint(), random_bytes(rng), Agreements::default());
        let changes = TreeChanges { needs_path: true, ..TreeChanges::default() };
        let seed = self.commit_seeds_after(previous, root, &nonce).commit;
        // The real commit meets any error again.
        _ = agreements.lend(|| mls.commit(&changes, &nonce, seed));
        self.rehearsal = Some(Box::new(Rehearsal { previous, nonce, agreements }));
    }

    fn expected(&self) -> Option<(&Roster, &Keyed, Root)> {
        match &self.prepared {
            Some(prepared) => Some((&prepared.decision.roster, &prepared.mls, prepared.root)),
            None => Some((&self.roster, self.keyed().ok()?, self.root)),
        }
    }
}

fn needs_path(action: &Action) -> bool {
    use Action::{Leave, RemoveDevice, RemoveUser, Revoke, Rotate};
    matches!(action, RemoveUser(_) | RemoveDevice(_) | Revoke(_) | Leave | Rotate { .. })
}
