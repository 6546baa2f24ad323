//! Changing a user's devices in a few of its groups at a time, and creating a few groups at a time.
//!
//! A revocation or a link code needs a commit in every group. Thousands at once would make every answer late, and
//! each late one is asked for again.

use std::collections::{BTreeMap, BTreeSet};

use tessellate_wire::{GroupId, Time};

use super::timers::PLACE_KEPT;

const GROUPS_AT_ONCE: usize = 256;
/// A keystroke waits for the turn.
const COMMITS_PER_TURN: u32 = 2;

#[derive(Default)]
pub(super) struct Pacing {
    /// With when each loses its place.
    started: BTreeMap<GroupId, Time>,
    waiting: BTreeSet<GroupId>,
    /// The time of the last turn in which commits were built, and how many.
    built: (Time, u32),
}

impl Pacing {
    /// If not, [`Self::next`] gives the group when it may.
    pub fn may_start(&mut self, group: GroupId, now: Time) -> bool {
        if self.started.len() < GROUPS_AT_ONCE {
            self.started.entry(group).or_insert(now + PLACE_KEPT);
        }
        self.started.contains_key(&group) || {
            self.waiting.insert(group);
            false
        }
    }

    pub fn may_build(&self, now: Time) -> bool {
        self.built < (now, COMMITS_PER_TURN)
    }

    pub fn note_built(&mut self, now: Time) {
        self.built = (now, if self.built.0 == now { self.built.1 + 1 } else { 1 });
    }

    pub fn finish(&mut self, group: GroupId) {
        self.started.remove(&group);
        self.waiting.remove(&group);
    }

    /// Without a majority every group is stuck, and starting more would only make a crowd for when it returns.
    pub fn next(&mut self, now: Time, has_majority: bool) -> Option<GroupId> {
        if self.deadline().is_some_and(|at| now >= at) {
            self.started.retain(|_, until| now < *until || !has_majority);
            self.started
                .values_mut()
                .filter(|until| now >= **until)
                .for_each(|until| *until = now + PLACE_KEPT);
        }
        (self.started.len() < GROUPS_AT_ONCE).then(|| self.waiting.pop_first())?
    }

    pub fn deadline(&self) -> Option<Time> {
        self.waiting.first().and_then(|_| self.started.values().copied().min())
    }
}
