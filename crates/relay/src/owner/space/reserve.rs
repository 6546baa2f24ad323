//! Leaving the last of the disk to consensus. A node below its reserve copies no boards or blobs from its peers.

use tessellate_wire::device::{Operation, ToDevice};
use tessellate_wire::link::Pace;
use tessellate_wire::{Refusal, Set, Time, Topic};

use crate::owner::Shared;
use crate::owner::repair::follower::Follower;

const MAX_LISTED: usize = 65_536;

#[derive(Default)]
pub struct Reserve {
    is_reached: bool,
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

    pub fn is_reached(&self) -> bool {
        self.is_reached
    }

    /// Returns whether the disk has just got room again.
    pub fn set_reached(&mut self, is_reached: bool) -> bool {
        std::mem::replace(&mut self.is_reached, is_reached) && !is_reached
    }

    /// Whether a peer's records of the topic must be left for later. Intents and mail are small, and membership
    /// needs them. Readers are told, since nothing else would show them that they are missing edits.
    pub fn turns_away<S>(&mut self, shared: &mut Shared<S>, topic: Topic) -> bool {
        if !self.is_reached || !is_bulky(&topic) {
            return false;
        }
        self.short_at = Some(shared.cx.now());
        if self.short_of.len() < MAX_LISTED {
            self.short_of.insert(topic);
        }
        if self.told.insert(topic) {
            let refused =
                ToDevice::Refused { topic, operation: Operation::Fetch, refusal: Refusal::DiskFull };
            shared.audiences.fan_out(topic, Pace::Soon, &refused);
        }
        true
    }

    pub fn tick(&mut self, follower: &Follower) {
        self.told = Set::default();
        if self.short_at.is_some_and(|at| follower.has_caught_up_since(at)) {
            (self.short_at, self.short_of) = Default::default();
        }
    }
}

fn is_bulky(topic: &Topic) -> bool {
    matches!(topic, Topic::Board(_) | Topic::Blob(..))
}
