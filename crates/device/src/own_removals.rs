//! Sealing nothing in a group while a removal that this device has asked for is on its way.
//!
//! A person who has pressed Remove takes it for done. The wait ends with the removal's epoch, or once no majority is
//! in reach, since edits must then go on.

use std::collections::BTreeSet;

use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{GroupId, Time, Topic};

use crate::context::Core;
use crate::timers::BARE_MAJORITY_READY_WITHIN;
use crate::{Connectivity, Store};

#[derive(Default)]
pub(crate) struct OwnRemovals {
    waiting: BTreeSet<(GroupId, Topic)>,
    /// Only three relays are in reach, and one is busy. If it still is by then, it may need a fourth before it votes.
    ready_by: Option<Time>,
}

impl OwnRemovals {
    pub fn hold_back_work(&self, group: GroupId) -> bool {
        self.waiting.iter().any(|(held, _)| *held == group)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.ready_by.filter(|_| !self.waiting.is_empty())
    }
}

impl<S: Store> Core<S> {
    /// If so, the topic is attended to when that ends.
    pub fn awaits_own_removal(&mut self, topic: Topic, group: GroupId) -> bool {
        let awaits = self.has_removal_under_way(group);
        // A revocation takes its groups in turns, and one with waiting work goes first.
        if awaits && self.context.own_removals.waiting.insert((group, topic)) {
            self.membership.resume_wishes(group);
        }
        awaits
    }

    /// Call it after each of membership's turns.
    pub fn review_own_removals(&mut self) {
        let (link, now) = (&self.context.link, self.context.now());
        let is_short = link.reachable().len() <= MAJORITY && link.ready_relays() < MAJORITY;
        let own = &mut self.context.own_removals;
        own.ready_by = is_short.then(|| own.ready_by.unwrap_or(now + BARE_MAJORITY_READY_WITHIN));

        let mut waiting = std::mem::take(&mut own.waiting);
        let ended = Vec::from_iter(waiting.extract_if(.., |(group, _)| !self.has_removal_under_way(*group)));
        ended.into_iter().for_each(|(_, topic)| self.context.agenda.touch(topic));
        self.context.own_removals.waiting = waiting;
    }

    fn has_removal_under_way(&self, group: GroupId) -> bool {
        self.membership.is_shutting_out(group)
            && !matches!(self.context.link.connectivity(), Connectivity::CutOff { .. })
            && self.context.own_removals.ready_by.is_none_or(|at| self.context.now() < at)
    }
}
