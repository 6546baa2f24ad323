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
    /// The relays that have said in this recovery that they are [sure](Doubts::is_sure).
    #[serde(skip)]
    pub sure: RelaySet,
    /// The lives that the disk knew when it could not be proved current.
    lives_before: Option<Incarnations>,
    restored_unix_s: Option<u64>,
    is_lost: bool,
    /// When a recovery of such a disk, or of a lost one, last ended without two peers that were sure.
    unsure_unix_s: Option<u64>,
}

impl Doubts {
    pub fn note_unproven(&mut self, lives: Incarnations) {
        self.lives_before.get_or_insert(lives);
    }

    pub fn note_lost(&mut self) {
        self.is_lost = true;
    }

    /// If nearly all relays have started anew together, all may have lost the same epochs. New lives also come from
    /// rotations, moves and reboots in turn, which only the peers can tell from that. One of them may lie.
    pub fn note_recovered(&mut self, lives: Incarnations, unix_s: u64) {
        self.is_founding = false;
        let (before, was_lost) = (self.lives_before.take(), std::mem::take(&mut self.is_lost));
        if std::mem::take(&mut self.sure).len() > 1 || before.is_none() && !was_lost {
            return;
        }
        self.unsure_unix_s = Some(unix_s);
        if before.iter().flatten().zip(&lives).filter(|(before, now)| before < now).count() >= RELAYS - 1 {
            self.restored_unix_s = Some(unix_s);
        }
    }

    /// Whether devices may hold epochs that no relay remembers.
    pub fn may_be_restored(&self, unix_s: u64) -> bool {
        is_recent(self.restored_unix_s, unix_s)
    }

    pub fn restored_unix_s(&self) -> Option<u64> {
        self.restored_unix_s
    }

    /// Whether the relays cannot all have been restored, by this disk's own proof or the word of two that are sure.
    pub fn is_sure(&self, unix_s: u64) -> bool {
        !is_recent(self.last_unsure_s(unix_s), unix_s)
    }

    /// When the relays may last have been restored as a whole. That is now, while a recovery has yet to tell.
    pub fn last_unsure_s(&self, unix_s: u64) -> Option<u64> {
        let is_open = self.is_founding || self.is_lost || self.lives_before.is_some();
        if is_open { Some(unix_s) } else { self.unsure_unix_s }
    }
}

fn is_recent(then_unix_s: Option<u64>, unix_s: u64) -> bool {
    then_unix_s.is_some_and(|at| unix_s < at + HANDING_BACK.as_secs())
}
