//! Giving the groups that *follow* a space, which are those of its detached boards, the members that it has.
//!
//! No change is copied. A *review* has a majority confirm the space's roster, and then visits each follower, which asks
//! for whatever [is owed](crate::heritage) by the two rosters. So it does not matter which device makes it, or how late
//! or often. The device that has changed the space makes one as a further part of that change, and each other admin's
//! device makes one a few seconds later.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessellate_group::{Action, Reason};
use tessellate_wire::{GroupId, UserId};

use super::changes::Part;
use super::group::{FollowerVisit, Goal, SpaceCheck};
use super::heritage::{Seen, Space};
use super::{ChangeId, Host, Membership, Refused, Role};
use crate::rows::Table;

#[derive(Default)]
pub(super) struct Followings {
    /// By space.
    pub reviews: BTreeMap<GroupId, Review>,
    /// By space: its followers, while the device is asking it to remove a user.
    pub closing: BTreeMap<GroupId, BTreeSet<GroupId>>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Review {
    /// The followers to visit, or `None` for all.
    pub only: Option<BTreeSet<GroupId>>,
    /// The device's own that wait for it, each with its first user.
    pub changes: BTreeMap<ChangeId, (UserId, Kind)>,
    pub seen: BTreeMap<UserId, Seen>,
    /// The newest epoch of the space that has one of the device's own.
    pub own_epoch: u64,
    /// The followers that may still have a user whom the device has removed from the space.
    pub closing: BTreeSet<GroupId>,
    #[serde(skip)]
    pub check: SpaceCheck,
    /// The followers that are left. `None` until the space is confirmed.
    #[serde(skip)]
    pub visits: Option<BTreeMap<GroupId, FollowerVisit>>,
    #[serde(skip)]
    pub findings: Findings,
    #[serde(skip)]
    pub is_unstored: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Kind {
    Gives,
    Takes,
    /// The removal of a user who has gone from the space already.
    Repeats,
}

#[derive(Default)]
pub(super) struct Findings {
    pub not_taken: Option<Refused>,
    pub not_given: Option<Refused>,
    pub deleted: Vec<GroupId>,
    /// Those whom the device has removed from the space, and who have since become guests of a follower.
    pub guests: BTreeSet<UserId>,
    /// The space may have moved on in a way that a follower's rules would not notice.
    pub is_recheck_due: bool,
}

impl Findings {
    fn part(&self, user: UserId, kind: Kind) -> Part {
        match (kind, self.not_taken.clone()) {
            (Kind::Gives, _) => self.not_given.clone().map_or(Part::Done, |why| Part::NotAdded { user, why }),
            (_, Some(why)) => Part::Refused(why),
            (Kind::Repeats, _) if self.guests.contains(&user) => Part::Refused(Reason::UnknownTarget.into()),
            _ => Part::Done,
        }
    }
}

impl Review {
    pub fn begin_again(&mut self, check: SpaceCheck) {
        (self.check, self.visits, self.findings, self.is_unstored) = (check, None, Findings::default(), true);
    }

    pub fn plan_visits(&mut self, space: &Space) {
        let is_wanted = |id: &&GroupId| self.only.as_ref().is_none_or(|only| only.contains(id));
        let wanted = space.followers.keys().filter(is_wanted);
        let visits = BTreeMap::from_iter(wanted.map(|id| (*id, FollowerVisit::default())));
        self.closing.retain(|id| visits.contains_key(id));
        self.visits = Some(visits);
    }
}

impl Followings {
    pub fn open(host: &dyn Host) -> Followings {
        Followings {
            reviews: host.rows().all(Table::Followings).into_iter().collect(),
            ..Followings::default()
        }
    }

    pub fn involve(&self, group: GroupId) -> bool {
        self.reviews.contains_key(&group)
            || self.reviews.values().flat_map(|it| &it.visits).any(|visits| visits.contains_key(&group))
    }

    /// Has the space's review, which begins if there is none, take in this follower or all.
    pub fn review(&mut self, space: GroupId, follower: Option<GroupId>) -> &mut Review {
        let new = || Review { only: Some(BTreeSet::new()), ..Review::default() };
        let review = self.reviews.entry(space).or_insert_with(new);
        review.is_unstored = true;
        let Some(follower) = follower else {
            review.only = None;
            return review;
        };
        review.only.iter_mut().for_each(|only| _ = only.insert(follower));
        if let (SpaceCheck::Done(space), Some(visits)) = (&review.check, &mut review.visits)
            && space.followers.contains_key(&follower)
        {
            visits.entry(follower).or_default();
        }
        review
    }
}

impl Membership {
    /// Whether a space's members have yet to be compared with those of a group that follows it.
    pub fn is_passing_on(&self) -> bool {
        !self.shared.followings.reviews.is_empty()
    }

    /// Whether the device has asked to remove a user from the space that this group follows, who may still be in here.
    pub(super) fn is_closing_follower(&self, group: GroupId) -> bool {
        let Followings { reviews, closing } = &self.shared.followings;
        let is_asked = closing.values().any(|followers| followers.contains(&group))
            || reviews.values().any(|review| review.closing.contains(&group));
        // Such a wish waits for the edits, and the removal for it.
        is_asked && !self.groups.get(group).is_some_and(|it| it.is_ending_writing(self.identity().user()))
    }

    /// Returns whether there are groups to advance again.
    pub(super) fn advance_followings(&mut self, host: &mut dyn Host) -> bool {
        let (mut has_touched, mut ended) = (false, Vec::new());
        for (space, review) in &mut self.shared.followings.reviews {
            if std::mem::take(&mut review.is_unstored) {
                host.rows_mut().put(Table::Followings.of(space), review);
            }
            if matches!(review.check, SpaceCheck::Due) {
                let is_known = self.groups.touch(*space).is_some();
                (review.check, has_touched) = (SpaceCheck::Asking(Default::default()), true);
                ended.extend((!is_known).then_some(*space));
            }
            let Some(visits) = &mut review.visits else { continue };
            for (id, visit) in visits.iter_mut() {
                if visit.wake(self.shared.changes.count_in(*id)) {
                    self.groups.touch_or_add(*id);
                    has_touched = true;
                }
            }
            let has_taken = visits.values().all(|visit| visit.has_taken);
            if visits.is_empty() && std::mem::take(&mut review.findings.is_recheck_due) {
                (review.check, review.visits, has_touched) = (SpaceCheck::Due, None, true);
            } else if visits.is_empty() {
                ended.push(*space);
            } else if has_taken && review.changes.values().any(|(_, kind)| *kind != Kind::Gives) {
                for (change, (user, kind)) in
                    review.changes.extract_if(.., |_, (_, kind)| *kind != Kind::Gives)
                {
                    let part = review.findings.part(user, kind);
                    self.shared.events.extend(self.shared.changes.end_part(host, change, part));
                }
                host.rows_mut().put(Table::Followings.of(space), review);
            }
        }
        ended.into_iter().fold(has_touched, |has_touched, space| self.end_review(host, space) | has_touched)
    }

    fn end_review(&mut self, host: &mut dyn Host, space: GroupId) -> bool {
        let Some(Review { changes, findings, .. }) = self.shared.followings.reviews.remove(&space) else {
            return false;
        };
        host.rows_mut().delete(Table::Followings.of(&space));
        for (change, (user, kind)) in changes {
            self.shared.events.extend(self.shared.changes.end_part(host, change, findings.part(user, kind)));
        }
        // Later admins never get into a deleted group, and could not tell that it is one.
        let Some(group) = self.groups.touch(space).filter(|it| it.info().role == Some(Role::Admin)) else {
            return true;
        };
        for follower in findings.deleted {
            group.wish(&mut self.shared.with(host), Goal::Act(Action::EndFollowing(follower)), None);
        }
        true
    }
}

/// For the test of the store's upgrade: a stored review's removals, the users that they concern, and where they are owed.
#[doc(hidden)]
pub fn describe_review(row: &[u8]) -> Option<(Vec<ChangeId>, Vec<UserId>, Vec<GroupId>)> {
    let Review { changes, seen, closing, .. } = tessellate_wire::decode(row).ok()?;
    let changes = changes.into_iter().filter(|(_, (_, kind))| *kind == Kind::Takes).map(|(change, _)| change);
    let users = seen.into_iter().filter(|(_, seen)| seen.is_own && seen.most.is_some()).map(|(user, _)| user);
    Some((changes.collect(), users.collect(), closing.into_iter().collect()))
}
