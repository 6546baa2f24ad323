//! Since when each user has been a member. That outlasts the seats of its devices.

use std::cmp::Reverse;

use tessellate_wire::{Map, UserId};

use super::{Draft, Roster, SeatKind, Subject};

const DATED_ADMISSIONS: usize = 256;

impl Roster {
    /// The epoch since which each user that has a seat has been a member without a break. Rules before version 5 did
    /// not record that, so there it is the earliest that the roster proves.
    pub fn joinings(&self) -> Map<UserId, u64> {
        self.joinings_of(|_| true)
    }

    pub fn joined(&self, user: UserId) -> Option<u64> {
        self.joinings_of(|other| other == user).get(&user).copied()
    }

    /// A date by which a member who joined after the epoch `known` had done so. Before version 7, and after many
    /// later admissions, it may be long after the true one.
    pub fn admitted_since(&self, user: UserId, known: u64) -> Option<u64> {
        let joined = self.joined(user).or(self.admitted_by(user)).filter(|joined| *joined > known)?;
        let keys = self.seats().map(|(_, seat)| (seat.joined, seat.keyed_unix_s));
        let dated = self.seventh().into_iter().flat_map(|seventh| seventh.admissions.iter().copied());
        keys.chain(dated).filter(|(epoch, date)| *epoch >= joined && *date > 0).map(|(_, date)| date).min()
    }

    fn joinings_of(&self, is_wanted: impl Fn(UserId) -> bool) -> Map<UserId, u64> {
        let mut joinings = self.oldest_seats(is_wanted);
        for (user, joined) in &mut joinings {
            *joined = self.admitted_by(*user).map_or(*joined, |admitted| admitted.min(*joined));
        }
        if self.fifth().is_none() {
            self.follow_past_writers(&mut joinings);
        }
        joinings
    }

    fn oldest_seats(&self, is_wanted: impl Fn(UserId) -> bool) -> Map<UserId, u64> {
        let mut oldest: Map<UserId, u64> = Map::default();
        for (_, seat) in
            self.seats().filter(|(_, seat)| seat.kind != SeatKind::Invite && is_wanted(seat.user))
        {
            let joined = oldest.entry(seat.user).or_insert(seat.joined);
            *joined = seat.joined.min(*joined);
        }
        oldest
    }

    /// An epoch that is no earlier than the member's latest admission.
    fn admitted_by(&self, user: UserId) -> Option<u64> {
        if let Some(fifth) = self.fifth() {
            return fifth.admitted_by.get(&user).copied();
        }
        // The roster lists every admission from this epoch on.
        let listed_from = self.fourth()?.since.max(self.oldest_open_epoch());
        let listed = self.extension()?.changed_in.get(&Subject::Admission(user));
        Some(listed.copied().unwrap_or(listed_from.saturating_sub(1)))
    }

    /// No epoch removes a user and adds it again, so a device that could write just before some epoch of its user's
    /// membership shows that it had begun by then.
    fn follow_past_writers(&self, joinings: &mut Map<UserId, u64>) {
        let spans = self.past_writers.values().flatten();
        let mut spans: Vec<_> = spans.filter(|span| joinings.get(&span.user) > Some(&span.since)).collect();
        spans.sort_by_key(|span| Reverse(span.lost_in));
        for span in spans {
            if let Some(joined) = joinings.get_mut(&span.user).filter(|joined| **joined <= span.lost_in) {
                *joined = span.since.min(*joined);
            }
        }
    }
}

impl Draft<'_> {
    pub(super) fn date_admission(&mut self) {
        let dated = (self.before.epochs, self.unix_s);
        let seventh = self.roster.standing.seventh.as_mut();
        if let Some(all) = seventh.map(|it| &mut it.admissions).filter(|all| all.last() != Some(&dated)) {
            all.push(dated);
            all.drain(..all.len().saturating_sub(DATED_ADMISSIONS));
        }
    }

    /// Call it when no seat may be left to show that the member had joined by then.
    pub(super) fn note_member_in(&mut self, user: UserId, epoch: u64) {
        if self.roster.role(user).is_some()
            && let Some(fifth) = self.fifth()
        {
            let admitted = fifth.admitted_by.get_or_insert(user, epoch);
            *admitted = epoch.min(*admitted);
        }
    }

    /// Keeps what the roster under older rules has proved.
    pub(super) fn take_over_joinings(&mut self) {
        let oldest = self.before.oldest_seats(|_| true);
        for (user, joined) in
            self.before.joinings().into_iter().filter(|(user, joined)| *joined < oldest[user])
        {
            self.note_member_in(user, joined);
        }
    }
}
