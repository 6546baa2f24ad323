//! What a follower owes to its space, worked out from their two rosters.
//!
//! That takes the roles which the follower last inherited. Its roster has them under version 7 of the rules. Until it
//! has, they are estimated from its dates and from what the device has seen the space do.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessellate_group::{Action, AsOf, Inheritance, MAX_ROLES_PER_INHERIT, Move, Role, Roster, role_after};
use tessellate_wire::{GroupId, UserId};

use crate::following::Review;

/// What followers need of its roster.
pub(crate) struct Space {
    pub epoch: u64,
    pub roles: BTreeMap<UserId, Role>,
    pub followers: BTreeMap<GroupId, Move>,
    /// Otherwise the device is out of it, and cannot tell whether a right still holds.
    pub is_confirmed: bool,
}

/// What the epochs of the space that the device has entered did to a user.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Seen {
    /// Bounds on the roles that it had before them.
    pub least: Option<Role>,
    pub most: Option<Role>,
    /// Of the last that added or removed it, or else of the first.
    pub unix_s: u64,
    pub is_own: bool,
    pub links: Links,
    pub is_offboarded: bool,
}

/// What a user's going does to open invite links.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Links {
    #[default]
    End,
    EndUnlessLasting,
    Stay,
}

pub(crate) struct Heritage<'a> {
    pub space: &'a Space,
    pub review: &'a Review,
    pub follower: &'a Roster,
    pub own: UserId,
}

impl Space {
    pub fn of(roster: &Roster, is_confirmed: bool) -> Space {
        let followers = followers_of(roster).map(|it| (it.to, it)).collect();
        Space { epoch: roster.epoch(), roles: roster.users().collect(), followers, is_confirmed }
    }
}

pub(crate) fn followers_of(space: &Roster) -> impl Iterator<Item = Move> {
    space.moves().into_iter().flat_map(BTreeMap::values).copied().filter(|it| it.inherit.is_some())
}

/// Those that give a follower this start. There are none if it has it, or if its rules are too old.
pub(crate) fn starting(follower: &Roster, roles: &BTreeMap<UserId, Role>) -> Vec<Action> {
    let Some(known) = follower.inheritance() else { return Vec::new() };
    let differing = differing(known, roles.keys().copied(), |user| roles.get(&user).copied());
    match differing.len() {
        0 if known.as_of().is_some() => Vec::new(),
        ..=MAX_ROLES_PER_INHERIT => in_parts(AsOf::Start, &differing, Vec::new()),
        _ => in_parts(AsOf::PartOfStart, &differing, Vec::new()),
    }
}

fn differing(
    known: &Inheritance,
    users: impl Iterator<Item = UserId>,
    role: impl Fn(UserId) -> Option<Role>,
) -> Vec<(UserId, Option<Role>)> {
    let all = BTreeSet::from_iter(users.chain(known.users())).into_iter();
    all.map(|user| (user, role(user))).filter(|(user, role)| known.inherited(*user) != *role).collect()
}

fn in_parts(as_of: AsOf, roles: &[(UserId, Option<Role>)], mut offboarded: Vec<UserId>) -> Vec<Action> {
    let parts = roles.chunks(MAX_ROLES_PER_INHERIT).chain(roles.is_empty().then_some(roles));
    parts
        .map(|part| Action::Inherit {
            as_of,
            roles: part.into(),
            offboarded: std::mem::take(&mut offboarded),
        })
        .collect()
}

impl Heritage<'_> {
    pub fn is_estimated(&self) -> bool {
        self.certified().is_none()
    }

    /// Those that tell the follower what the space gives now.
    pub fn inheriting(&self) -> Vec<Action> {
        let Some(known) = self.certified() else {
            let roles = self.users().into_iter().filter_map(|user| Some((user, self.estimate(user)?)));
            return starting(self.follower, &roles.collect());
        };
        let differing = differing(known, self.space.roles.keys().copied(), |user| self.given(user));
        let offboarded =
            self.review.seen.iter().filter(|(user, seen)| seen.is_offboarded && known.is_lowered(**user));
        let offboarded = Vec::from_iter(offboarded.map(|(user, _)| *user).take(MAX_ROLES_PER_INHERIT / 2));
        // A lost device may have asked for an older epoch's roles, which must not commit after this one's call has ended.
        if self.is_ahead() || differing.is_empty() && offboarded.is_empty() && !self.lacks_own_epoch() {
            return Vec::new();
        }
        in_parts(AsOf::Epoch(self.space.epoch), &differing, offboarded)
    }

    /// Each user whose role is not what it should be, with that.
    pub fn owed(&self) -> BTreeMap<UserId, Option<Role>> {
        let due = self.users().into_iter().map(|user| (user, self.due(user)));
        due.filter(|(user, role)| {
            let held = self.follower.role(*user);
            *role < held || *role > held && self.space.is_confirmed
        })
        .collect()
    }

    /// Whether the device has removed the user from the space, and the follower never heard that it was in there.
    pub fn is_unrecorded(&self, user: UserId) -> bool {
        self.lacks_own_epoch()
            && self.given(user).is_none()
            && self.review.seen.get(&user).is_some_and(|seen| seen.is_own && seen.unix_s > 0)
            && self.certified().is_some_and(|known| known.inherited(user).is_none())
    }

    fn due(&self, user: UserId) -> Option<Role> {
        let held = self.follower.role(user);
        match self.certified() {
            _ if self.is_unrecorded(user) => None,
            Some(known) if self.is_ahead() => known.due(user, held),
            Some(known) => known.due_with(user, held, self.given(user)),
            None => role_after(held, self.estimate(user), self.given(user)),
        }
    }

    /// It errs towards taking a right away.
    fn estimate(&self, user: UserId) -> Option<Role> {
        let (held, now, changed) =
            (self.follower.role(user), self.given(user), self.follower.came_or_went(user));
        match self.review.seen.get(&user) {
            // Two committers' clocks must not keep a user in while its removal succeeds.
            Some(seen) if held > now && (now.is_some() || seen.is_own && user != self.own) => {
                self.capped(seen.most).max(now)
            }
            Some(seen) if changed < Some(seen.unix_s + u64::from(seen.is_own)) && held > now => {
                self.capped(seen.most)
            }
            Some(seen)
                if held < now
                    && held.map_or(changed < Some(seen.unix_s + u64::from(seen.is_own)), |_| seen.is_own) =>
            {
                self.capped(seen.least).min(now)
            }
            // No guest can have come before the move.
            _ if now.is_none() && changed < Some(self.moved().unix_s) => held,
            _ => now,
        }
    }

    fn certified(&self) -> Option<&Inheritance> {
        self.follower.inheritance().filter(|known| known.as_of().is_some())
    }

    /// Whether another device has told the follower of a later epoch.
    fn is_ahead(&self) -> bool {
        self.certified().and_then(Inheritance::as_of) > Some(AsOf::Epoch(self.space.epoch))
    }

    fn lacks_own_epoch(&self) -> bool {
        let own = Some(self.review.own_epoch).filter(|epoch| *epoch > 0).map(AsOf::Epoch);
        self.certified().and_then(Inheritance::as_of) < own
    }

    fn users(&self) -> BTreeSet<UserId> {
        let (here, there) = (self.follower.users().map(|(user, _)| user), self.space.roles.keys().copied());
        here.chain(there).chain(self.certified().into_iter().flat_map(Inheritance::users)).collect()
    }

    fn given(&self, user: UserId) -> Option<Role> {
        self.capped(self.space.roles.get(&user).copied())
    }

    fn capped(&self, role: Option<Role>) -> Option<Role> {
        Some(role?.inherited(self.moved().inherit?))
    }

    fn moved(&self) -> Move {
        self.space.followers[&self.follower.group()]
    }
}
