//! What a start leaves open until the peers have been heard: whether the federation is new, or was restored as a whole.

use serde::{Deserialize, Serialize};
use tessellate_wire::RelaySet;
use tessellate_wire::epoch::Incarnations;
use tessellate_wire::ids::RELAYS;

use super::timers::HANDING_BACK;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Doubts {
    /// Only the operator's word says that this empty disk has lost nothing.
    pub is_founding: bool,
    /// The relays that answer without ever having announced a life, as only the founders under early releases do.
    #[serde(skip)]
    pub elders: RelaySet,
    /// The lives that the disk knew when it could not be proved current.
    lives_before: Option<Incarnations>,
    restored_unix_s: Option<u64>,
}

impl Doubts {
    pub fn note_unproven(&mut self, lives: Incarnations) {
        self.lives_before.get_or_insert(lives);
    }

    /// If nearly all relays have started anew together, all may have lost the same epochs.
    pub fn note_recovered(&mut self, lives: Incarnations, unix_s: u64) {
        self.is_founding = false;
        let Some(before) = self.lives_before.take() else { return };
        if before.iter().zip(&lives).filter(|(before, now)| before < now).count() >= RELAYS - 1 {
            self.restored_unix_s = Some(unix_s);
        }
    }

    /// Whether devices may hold epochs that no relay remembers.
    pub fn may_be_restored(&self, unix_s: u64) -> bool {
        self.restored_unix_s.is_some_and(|at| unix_s < at + HANDING_BACK.as_secs())
    }
}
