//! Working in a few of the device's groups at a time.
//!
//! A revocation, a link code or a sign-in needs a commit in every group. Thousands at once would make every answer late,
//! and each late one is asked for again.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::once;

use tessellate_wire::{Federation, GroupId, NodeId, RelayId, Time};

use super::timers::PLACE_KEPT;

const GROUPS_AT_ONCE: usize = 256;
/// A device may be one of thousands that sign in together, so it takes more only as relays keep up.
const FIRST_SEATS_AT_ONCE: usize = 3;
/// A keystroke waits for the turn.
const COMMITS_PER_TURN: u32 = 2;

pub(super) struct Pacing {
    /// Of changes to the user's devices, and of new groups.
    changes: Places,
    /// For each cell in which a seat is sought, so that one without a majority holds up no other.
    seats: BTreeMap<NodeId, Places>,
    /// The time of the last turn in which commits were built, and how many.
    built: (Time, u32),
}

struct Places {
    count: usize,
    /// With when each loses its place.
    started: BTreeMap<GroupId, Time>,
    waiting: BTreeSet<GroupId>,
}

impl Default for Pacing {
    fn default() -> Pacing {
        Pacing { changes: Places::new(GROUPS_AT_ONCE), seats: BTreeMap::new(), built: (Time(0), 0) }
    }
}

impl Pacing {
    /// If not, [`Self::next`] gives the group when it may.
    pub fn may_start(&mut self, group: GroupId, now: Time) -> bool {
        self.changes.take(group, now, false)
    }

    pub fn finish(&mut self, group: GroupId) {
        self.changes.give_up(group);
    }

    /// The same for taking a seat. A group with an open board waits for no other.
    pub fn may_seek(
        &mut self,
        group: GroupId,
        federation: &Federation,
        now: Time,
        has_open_board: bool,
    ) -> bool {
        let cell = self.seats.entry(federation.owner(RelayId::ALL[0], group.shard()));
        cell.or_insert_with(|| Places::new(FIRST_SEATS_AT_ONCE)).take(group, now, has_open_board)
    }

    /// The group's relay has a queue, which more requests would only lengthen.
    pub fn note_queued(&mut self, group: GroupId, until: Time) {
        for seats in self.seats.values_mut() {
            if let Some(kept_until) = seats.started.get_mut(&group) {
                (*kept_until, seats.count) = (until, FIRST_SEATS_AT_ONCE);
            }
        }
    }

    /// The device has its seat, or can do no more for it.
    pub fn end_seeking(&mut self, group: GroupId, was_queued: bool) {
        self.seats.retain(|_, seats| {
            if seats.give_up(group) && !was_queued {
                seats.count = GROUPS_AT_ONCE.min(seats.count + 1);
            }
            !(seats.waiting.is_empty() && seats.started.is_empty())
        });
    }

    pub fn may_build(&self, now: Time) -> bool {
        self.built < (now, COMMITS_PER_TURN)
    }

    pub fn note_built(&mut self, now: Time) {
        self.built = (now, if self.built.0 == now { self.built.1 + 1 } else { 1 });
    }

    pub fn next(&mut self, now: Time, has_majority: bool) -> Option<GroupId> {
        once(&mut self.changes)
            .chain(self.seats.values_mut())
            .find_map(|places| places.next(now, has_majority))
    }

    pub fn deadline(&self) -> Option<Time> {
        once(&self.changes).chain(self.seats.values()).filter_map(Places::deadline).min()
    }
}

impl Places {
    fn new(count: usize) -> Places {
        Places { count, started: BTreeMap::new(), waiting: BTreeSet::new() }
    }

    fn take(&mut self, group: GroupId, now: Time, goes_first: bool) -> bool {
        if self.started.len() < self.count || goes_first {
            self.started.entry(group).or_insert(now + PLACE_KEPT);
        }
        self.started.contains_key(&group) || {
            self.waiting.insert(group);
            false
        }
    }

    /// Returns whether the group still had a place.
    fn give_up(&mut self, group: GroupId) -> bool {
        self.waiting.remove(&group);
        self.started.remove(&group).is_some()
    }

    /// Without a majority every group is stuck, and starting more would only make a crowd for when it returns.
    fn next(&mut self, now: Time, has_majority: bool) -> Option<GroupId> {
        if self.deadline().is_some_and(|at| now >= at) {
            self.started.retain(|_, until| now < *until || !has_majority);
            self.started
                .values_mut()
                .filter(|until| now >= **until)
                .for_each(|until| *until = now + PLACE_KEPT);
        }
        (self.started.len() < self.count).then(|| self.waiting.pop_first())?
    }

    fn deadline(&self) -> Option<Time> {
        self.waiting.first().and_then(|_| self.started.values().copied().min())
    }
}
