//! Leaving the last of the disk to consensus. A node below its reserve copies no boards or blobs from its peers.

use tessellate_storage::Store;
use tessellate_wire::device::{Operation, ToDevice};
use tessellate_wire::link::Pace;
use tessellate_wire::{Refusal, Set, Time, Topic};

use crate::owner::Owner;

const MAX_LISTED: usize = 65_536;

#[derive(Default)]
pub struct Reserve {
    /// When records were last turned away, until the node has caught up with them.
    short_at: Option<Time>,
    /// The topics of those records. A full list stands for every topic.
    short_of: Set<Topic>,
    /// Boards whose readers have been told in this tick.
    told: Set<Topic>,
}

impl Reserve {
    pub fn has_left_gaps(&self) -> bool {
        self.short_at.is_some()
    }

    pub fn has_gap_in(&self, topic: &Topic) -> bool {
        self.short_of.contains(topic) || (self.short_of.len() == MAX_LISTED && is_bulky(topic))
    }
}

impl<S: Store> Owner<S> {
    pub fn set_disk_nearly_full(&mut self, is_nearly_full: bool) {
        // Peers would otherwise list what was turned away only once their eras end.
        if std::mem::replace(&mut self.is_disk_nearly_full, is_nearly_full) && !is_nearly_full {
            self.repair.ask_up_to_now();
        }
    }

    /// Whether a peer's records of the topic must be left for later. Intents and mail are small, and membership
    /// needs them. Readers are told, since nothing else would show them that they are missing edits.
    pub(in crate::owner) fn turns_away(&mut self, topic: Topic) -> bool {
        if !self.is_disk_nearly_full || !is_bulky(&topic) {
            return false;
        }
        self.reserve.short_at = Some(self.shared.cx.now());
        if self.reserve.short_of.len() < MAX_LISTED {
            self.reserve.short_of.insert(topic);
        }
        if self.reserve.told.insert(topic) {
            let refused =
                ToDevice::Refused { topic, operation: Operation::Fetch, refusal: Refusal::DiskFull };
            self.shared.audiences.fan_out(topic, Pace::Soon, &refused);
        }
        true
    }

    pub(in crate::owner) fn tend_reserve(&mut self) {
        self.reserve.told = Set::default();
        if self.reserve.short_at.is_some_and(|at| self.repair.has_caught_up_since(at)) {
            self.reserve = Reserve::default();
        }
    }
}

fn is_bulky(topic: &Topic) -> bool {
    matches!(topic, Topic::Board(_) | Topic::Blob(..))
}
