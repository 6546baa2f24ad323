//! Leaving the last of the disk to consensus. A node below its reserve copies no boards or blobs from its peers,
//! and only a share of anything else from each.

use std::collections::VecDeque;

use tessellate_storage::Store;
use tessellate_wire::codec::{self, decode_first};
use tessellate_wire::device::{Operation, ToDevice};
use tessellate_wire::ids::RELAYS;
use tessellate_wire::link::Pace;
use tessellate_wire::log::{Head, Heads, LogId, Run};
use tessellate_wire::repair::Holding;
use tessellate_wire::{Map, Refusal, RelayId, RelaySet, Set, Time, Topic};

use crate::owner::Shared;
use crate::owner::repair::claims::raise;
use crate::owner::repair::follower::Follower;
use crate::owner::repair::pulls::is_lacking;
use crate::owner::rows::{Table, parse};
use crate::owner::vetting::SPARE_LOGS;

const MAX_LISTED: usize = 65_536;
/// Four times what a peer takes from its devices when it is full too. Four such shares are half the default reserve.
const PEERS_SHARE_BYTES: usize = 32 << 20;
/// Roughly what the store spends on a run besides its records.
const RUN_BYTES: usize = 256;
/// Of the reserve, for writing down how far the offers reached.
const NOTES_SHARE_BYTES: usize = 8 << 20;
const REVIEWED_PER_TICK: usize = 256;
/// Of [`Table::Repairing`].
const TELLERS_ROW: &[u8] = b"tellers";

pub struct Reserve {
    is_reached: bool,
    /// What each relay has sent since the node last had room.
    taken: [usize; RELAYS],
    /// When records were last turned away, until the node has caught up with them.
    short_at: Option<Time>,
    /// The topics of those records. A list that has no [room](room_for) for a topic stands for it.
    short_of: Set<Topic>,
    /// The relays that offered them.
    tellers: RelaySet,
    /// How far they reached, unless a restart has forgotten that.
    offered: Map<Topic, Heads>,
    /// What their rows have taken since the node last had room.
    noted_bytes: usize,
    /// The topics whose rows lack that.
    unnoted: Set<Topic>,
    to_review: VecDeque<Topic>,
    /// Boards whose readers have been told in this tick.
    told: Set<Topic>,
}

impl Reserve {
    pub fn open(store: &impl Store, now: Time) -> Reserve {
        let (mut short_of, mut offered): (Set<Topic>, Map<Topic, Heads>) = Default::default();
        for (_, row) in Table::TurnedAway.scan_from(store, &[], usize::MAX) {
            let (topic, heads) = decode_first(&row).expect("the row begins with its topic");
            short_of.insert(topic);
            if !heads.is_empty() {
                offered.insert(topic, parse(heads));
            }
        }
        let stored =
            || Table::Repairing.get(store, TELLERS_ROW).unwrap_or(RelayId::ALL.into_iter().collect());
        Reserve {
            tellers: if short_of.is_empty() { RelaySet::default() } else { stored() },
            to_review: offered.keys().copied().collect(),
            offered,
            noted_bytes: 0,
            unnoted: Set::default(),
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
            (self.taken, self.noted_bytes) = ([0; RELAYS], 0);
        }
        std::mem::replace(&mut self.is_reached, is_reached) && !is_reached
    }

    pub fn charge(&mut self, teller: RelayId, run: &Run) {
        self.taken[teller.index()] += if self.is_reached { run.records.0.len() + RUN_BYTES } else { 0 };
    }

    /// Whether a peer's records of the topic must be left for later. Intents and mail are small, and membership
    /// needs them. Readers are told, since nothing else would show them that they are missing edits.
    pub fn turns_away<S: Store>(
        &mut self,
        shared: &mut Shared<S>,
        teller: RelayId,
        topic: Topic,
        heads: &[(LogId, Head)],
    ) -> bool {
        if !self.is_reached || !is_bulky(&topic) && self.taken[teller.index()] < PEERS_SHARE_BYTES {
            return false;
        }
        self.short_at = Some(shared.cx.now());
        let is_new = self.short_of.len() < room_for(&topic) && self.short_of.insert(topic);
        if is_new {
            self.offered.insert(topic, Heads::new());
            self.to_review.push_back(topic);
        }
        if let Some(offered) = self.offered.get_mut(&topic) {
            let before = offered.clone();
            raise(offered, heads.to_vec());
            if is_new || *offered != before {
                self.note(shared, topic, is_new);
            }
        }
        if self.tellers.insert(teller) {
            Table::Repairing.put(&mut shared.store, TELLERS_ROW, &self.tellers);
        }
        if self.told.insert(topic) {
            let refused =
                ToDevice::Refused { topic, operation: Operation::Fetch, refusal: Refusal::DiskFull };
            shared.audiences.fan_out(topic, Pace::Soon, &refused);
        }
        true
    }

    /// Three other relays have every saved edit between them. Two may not, so beside only two the node needs to know that it has
    /// what it turned away: it has caught up with those that offered it, or it holds what they named.
    pub fn tick<S: Store>(&mut self, shared: &mut Shared<S>, follower: &Follower) {
        self.told = Set::default();
        if !self.is_reached {
            let due: Vec<Topic> = self.unnoted.iter().copied().take(REVIEWED_PER_TICK).collect();
            due.into_iter().for_each(|topic| self.note(shared, topic, false));
        }
        // During a repair the list is all that keeps the node from vouching for those topics.
        let is_due = |at: &Time| follower.has_made_up_for(&shared.cx.peers, *at) && !follower.is_repairing();
        let Some(at) = self.short_at.filter(is_due) else { return };
        let mut tellers = shared.cx.peers.iter().filter(|(node, _)| self.tellers.contains(node.relay));
        let has_all = tellers.all(|(node, _)| follower.caught_up_at(node) >= Some(at));
        drop(tellers);
        if has_all || follower.has_caught_up_since(at) {
            std::mem::take(&mut self.short_of)
                .iter()
                .for_each(|topic| Table::TurnedAway.delete(&mut shared.store, &topic.key()));
        } else if !self.is_reached && self.short_of.len() < MAX_LISTED {
            self.strike_off_held(shared);
        }
        if self.short_of.is_empty() {
            (self.short_at, self.tellers, self.offered, self.unnoted, self.to_review) = Default::default();
            Table::Repairing.delete(&mut shared.store, TELLERS_ROW);
        }
    }

    /// The topic's row has all that was offered, or else no heads. Older ones would end its gap too soon.
    fn note<S: Store>(&mut self, shared: &mut Shared<S>, topic: Topic, is_new: bool) {
        let (store, heads) = (&mut shared.store, &self.offered[&topic]);
        if self.noted_bytes < NOTES_SHARE_BYTES {
            // A new topic gets its row in any case, and the list's length bounds those.
            let bytes = codec::size_of(heads) + if is_new { 0 } else { RUN_BYTES };
            self.noted_bytes += if self.is_reached { bytes } else { 0 };
            self.unnoted.remove(&topic);
            Table::TurnedAway.put(store, &topic.key(), &(topic, heads));
        } else if self.unnoted.insert(topic) {
            Table::TurnedAway.put(store, &topic.key(), &topic);
        }
    }

    fn strike_off_held<S: Store>(&mut self, shared: &mut Shared<S>) {
        for _ in 0..self.to_review.len().min(REVIEWED_PER_TICK) {
            let Some(topic) = self.to_review.pop_front() else { break };
            let heads = self.offered[&topic].clone();
            // A longer list may have had no room for a log.
            if heads.len() > SPARE_LOGS || is_lacking(shared, &Holding { topic, epoch: None, heads }) {
                self.to_review.push_back(topic);
            } else {
                self.offered.remove(&topic);
                self.unnoted.remove(&topic);
                self.short_of.remove(&topic);
                Table::TurnedAway.delete(&mut shared.store, &topic.key());
            }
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
