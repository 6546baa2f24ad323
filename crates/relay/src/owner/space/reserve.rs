//! Leaving the last of the disk to consensus. A node below its reserve copies no boards or blobs from its peers,
//! and only a share of anything else from each.

use tessellate_storage::Store;
use tessellate_wire::device::{Operation, ToDevice};
use tessellate_wire::ids::RELAYS;
use tessellate_wire::link::Pace;
use tessellate_wire::log::Run;
use tessellate_wire::{Refusal, RelayId, Set, Time, Topic};

use crate::owner::Shared;
use crate::owner::repair::follower::Follower;
use crate::owner::rows::Table;

const MAX_LISTED: usize = 65_536;
/// Four times what a peer takes from its devices when it is full too. Four such shares are half the default reserve.
const PEERS_SHARE_BYTES: usize = 32 << 20;
/// Roughly what the store spends on a run besides its records.
const RUN_BYTES: usize = 256;

pub struct Reserve {
    is_reached: bool,
    /// What each relay has sent since the node last had room.
    taken: [usize; RELAYS],
    /// When records were last turned away, until the node has caught up with them.
    short_at: Option<Time>,
    /// The topics of those records. A list that has no [room](room_for) for a topic stands for it.
    short_of: Set<Topic>,
    /// Boards whose readers have been told in this tick.
    told: Set<Topic>,
}

impl Reserve {
    pub fn open(store: &impl Store, now: Time) -> Reserve {
        let short_of: Set<Topic> = Table::TurnedAway.values(store).into_iter().collect();
        Reserve {
            is_reached: false,
            taken: [0; RELAYS],
            short_at: (!short_of.is_empty()).then_some(now),
            short_of,
            told: Set::default(),
        }
    }

    pub fn has_left_gaps(&self) -> bool {
        self.short_at.is_some()
    }

    pub fn has_gap_in(&self, topic: &Topic) -> bool {
        self.short_of.contains(topic) || self.short_of.len() >= room_for(topic)
    }

    pub fn is_reached(&self) -> bool {
        self.is_reached
    }

    /// Returns whether the disk has just got room again.
    pub fn set_reached(&mut self, is_reached: bool) -> bool {
        if !is_reached {
            self.taken = [0; RELAYS];
        }
        std::mem::replace(&mut self.is_reached, is_reached) && !is_reached
    }

    pub fn charge(&mut self, teller: RelayId, run: &Run) {
        self.taken[teller.index()] += if self.is_reached { run.records.0.len() + RUN_BYTES } else { 0 };
    }

    /// Whether a peer's records of the topic must be left for later. Intents and mail are small, and membership
    /// needs them. Readers are told, since nothing else would show them that they are missing edits.
    pub fn turns_away<S: Store>(&mut self, shared: &mut Shared<S>, teller: RelayId, topic: Topic) -> bool {
        if !self.is_reached || !is_bulky(&topic) && self.taken[teller.index()] < PEERS_SHARE_BYTES {
            return false;
        }
        self.short_at = Some(shared.cx.now());
        if self.short_of.len() < room_for(&topic) && self.short_of.insert(topic) {
            Table::TurnedAway.put(&mut shared.store, &topic.key(), &topic);
        }
        if self.told.insert(topic) {
            let refused =
                ToDevice::Refused { topic, operation: Operation::Fetch, refusal: Refusal::DiskFull };
            shared.audiences.fan_out(topic, Pace::Soon, &refused);
        }
        true
    }

    pub fn tick(&mut self, store: &mut impl Store, follower: &Follower) {
        self.told = Set::default();
        // During a repair the list is all that keeps the node from vouching for those topics.
        if self.short_at.is_some_and(|at| follower.has_caught_up_since(at)) && !follower.is_repairing() {
            self.short_at = None;
            std::mem::take(&mut self.short_of)
                .iter()
                .for_each(|topic| Table::TurnedAway.delete(store, &topic.key()));
        }
    }
}

/// Boards alone must not fill the list, which would stop every lookup.
fn room_for(topic: &Topic) -> usize {
    if is_bulky(topic) { MAX_LISTED } else { 2 * MAX_LISTED }
}

fn is_bulky(topic: &Topic) -> bool {
    matches!(topic, Topic::Board(_) | Topic::Blob(..))
}
