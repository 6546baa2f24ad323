//! How many groups' ballots this node has under way at once, and the line of those that wait.
//!
//! A ballot makes work for all five owners, and is repeated if that takes too long. So more than they can finish would
//! leave none finished. A group that waits here has no timer and sends nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use tessellate_wire::{GroupId, Map, Time, UserId};

use crate::timers::{PLACE_KEPT, PLACES_REVIEWED_EVERY, TOLERATED_WAIT};

/// More than a node uses at the peak.
const FIRST_PLACES: f32 = 16.0;
/// Changes go on where other work keeps the nodes late, with up to this many places, and always with one.
const LEAST_PLACES: f32 = 8.0;
/// How often a commit meets the owners' wait.
const STEPS: u32 = 6;
/// By how much one review changes the number, at most.
const MOST_SHRINKING: f32 = 0.75;
const MOST_GROWTH: f32 = 1.5;

/// The round, and the order of arrival.
type Rank = (u64, u64);

pub struct Places {
    count: f32,
    reviewed_at: Time,
    /// With when each was taken.
    held: Map<GroupId, Time>,
    /// Each user has one group in a round.
    line: BTreeMap<Rank, GroupId>,
    ranks: Map<GroupId, Rank>,
    round: u64,
    arrivals: u64,
    /// `None` stands for this relay's own ballots, and for seats that are no user's.
    next_rounds: Map<Option<UserId>, u64>,
}

impl Default for Places {
    fn default() -> Places {
        Places {
            count: FIRST_PLACES,
            reviewed_at: Time(0),
            held: Map::default(),
            line: BTreeMap::new(),
            ranks: Map::default(),
            round: 0,
            arrivals: 0,
            next_rounds: Map::default(),
        }
    }
}

impl Places {
    /// Whether the group has a place. If not, it is in line until [`Places::grant`] gives it one.
    pub fn take(&mut self, group: GroupId, user: Option<UserId>, now: Time) -> bool {
        if self.line.is_empty() && now - self.reviewed_at > PLACE_KEPT {
            // What the nodes could do earlier says nothing about a new crowd.
            self.count = FIRST_PLACES;
            self.next_rounds = Map::default();
        }
        if self.holds(group) || self.line.is_empty() && self.has_room() {
            self.occupy(group, now);
            return true;
        }
        if !self.ranks.contains_key(&group) {
            let next_round = self.next_rounds.entry(user).or_default();
            let rank = (self.round.max(*next_round), self.arrivals);
            (*next_round, self.arrivals) = (rank.0 + 1, self.arrivals + 1);
            self.ranks.insert(group, rank);
            self.line.insert(rank, group);
        }
        false
    }

    /// For work that is under way in any case.
    pub fn occupy(&mut self, group: GroupId, now: Time) {
        self.held.entry(group).or_insert(now);
    }

    pub fn holds(&self, group: GroupId) -> bool {
        self.held.contains_key(&group)
    }

    pub fn has_line(&self) -> bool {
        !self.line.is_empty()
    }

    pub fn release(&mut self, group: GroupId) {
        self.held.remove(&group);
    }

    pub fn leave_line(&mut self, group: GroupId) {
        if let Some(rank) = self.ranks.remove(&group) {
            self.line.remove(&rank);
        }
        assert_eq!(self.ranks.len(), self.line.len());
    }

    /// `wait` says how long work now waits at the owners.
    pub fn review(&mut self, now: Time, wait: impl FnOnce() -> Duration) {
        if !self.has_line() || now < self.reviewed_at + PLACES_REVIEWED_EVERY {
            return;
        }
        self.reviewed_at = now;
        let wait = wait();
        self.held.retain(|_, since| now - *since < PLACE_KEPT + STEPS * wait);
        self.next_rounds.retain(|_, round| *round > self.round);
        let factor = TOLERATED_WAIT.div_duration_f32(wait);
        let least = (LEAST_PLACES * factor).clamp(1.0, LEAST_PLACES);
        self.count = least.max(self.count * factor.clamp(MOST_SHRINKING, MOST_GROWTH));
    }

    /// The next group in line, if there is a place for it.
    pub fn grant(&mut self, now: Time) -> Option<GroupId> {
        let (&(round, _), &group) = self.line.first_key_value().filter(|_| self.has_room())?;
        self.round = round;
        self.leave_line(group);
        self.occupy(group, now);
        Some(group)
    }

    pub fn deadline(&self) -> Option<Time> {
        let at = if self.has_room() { self.reviewed_at } else { self.reviewed_at + PLACES_REVIEWED_EVERY };
        self.has_line().then_some(at)
    }

    fn has_room(&self) -> bool {
        self.held.len() < self.count as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn group(number: u16) -> GroupId {
        let mut id = [0; 32];
        id[..2].copy_from_slice(&number.to_be_bytes());
        GroupId(id)
    }

    /// One user has asked for a thousand.
    fn crowded() -> Places {
        let mut places = Places::default();
        let taken = (0..1000).filter(|number| places.take(group(*number), None, Time(0))).count();
        assert_eq!(taken, FIRST_PLACES as usize);
        places
    }

    /// How many are granted in a second, if none is given back.
    fn granted(mut places: Places, wait: Duration) -> usize {
        let reviews = (1..=5).map(|nth| Time(0) + PLACES_REVIEWED_EVERY * nth);
        let grants = reviews.map(|now| {
            places.review(now, || wait);
            std::iter::from_fn(|| places.grant(now)).count()
        });
        grants.sum()
    }

    #[test]
    fn another_user_does_not_wait_behind_one_who_asks_for_many() {
        let mut places = crowded();
        assert!(!places.take(group(1000), Some(UserId([1; 32])), Time(0)));
        (0..3).for_each(|number| places.release(group(number)));
        let granted = Vec::from_iter(std::iter::from_fn(|| places.grant(Time(0))));
        assert_eq!(granted, [16, 1000, 17].map(group));
    }

    #[test]
    fn places_are_added_only_while_the_owners_are_prompt() {
        assert_eq!(granted(crowded(), Duration::ZERO), 105);
        assert_eq!(granted(crowded(), 2 * TOLERATED_WAIT), 0);
    }

    #[test]
    fn ballots_that_never_end_do_not_stop_the_line() {
        let (mut places, now) = (crowded(), Time(0) + 4 * PLACE_KEPT);
        places.review(now, || Duration::from_secs(1));
        assert_eq!(places.grant(now), Some(group(16)));
    }
}
