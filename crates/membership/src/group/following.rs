//! The two ends of [following](crate::following): a space's change that has to be passed on, and a follower's share.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use tessellate_group::{
    Action, EpochValue, GOING_REMEMBERED_S, Outcome, Reason, Role, Roster, Subject, Transition,
};
use tessellate_wire::epoch::Epoch;
use tessellate_wire::{GroupId, Time, UserId};

use super::offboarding::Visit;
use super::wishes::Wish;
use super::{Context, Goal, Group};
use crate::changes::Part;
use crate::following::Following;
use crate::refused::NOT_FOLLOWED;
use crate::timers::FOLLOWING_LEFT_TO_AUTHOR;
use crate::{Asked, Change, Error, Refused, Status};

/// Another admin's changes can supersede these.
const MAX_ATTEMPTS: u8 = 3;

#[derive(Default)]
pub(crate) struct FollowerVisit {
    /// It is not while it waits for changes in the follower to end.
    pub is_awake: bool,
    has_sought: bool,
    confirming: Visit,
    attempts: u8,
}

/// Whether the roles to pass on are still those of the space.
#[derive(Default)]
pub(crate) enum SpaceCheck {
    /// The device that has made the change is probably at work.
    After(Time),
    #[default]
    Due,
    Asking(Visit),
    Done,
}

enum Step {
    Waiting(Option<Time>),
    Done,
    /// It is deleted, or has never agreed to follow.
    Deleted,
    Failed(String),
}

impl Group {
    /// Call it before the wish's part ends.
    pub(super) fn pass_to_followers(&mut self, context: &mut Context, wish: &Wish, part: &Part) {
        let (user, takes_away) = match wish.goal {
            Goal::Add { user, .. } => (user, false),
            Goal::Act(Action::SetOwner(user)) => (user, false),
            Goal::Act(Action::SetRole { user, role }) => (user, role < Role::Admin),
            Goal::Act(Action::RemoveUser(user) | Action::RemoveUserKeepingLinks(user)) => (user, true),
            Goal::Act(Action::Leave) => (context.account.identity().user(), true),
            _ => return,
        };
        let space = self.id();
        let Some(roster) = self.replica.as_ref().map(|replica| replica.member.roster()) else { return };
        let followers = followers_of(roster);
        // The device that has removed the user may have been lost halfway.
        let is_repeat = takes_away
            && roster.role(context.account.identity().user()) == Some(Role::Admin)
            && roster.role(user).is_none()
            && roster.has_changed_since(Subject::Removal(user), 0);
        if followers.is_empty() || matches!(part, Part::Refused(_) | Part::NotAdded { .. }) && !is_repeat {
            return;
        }
        let following = context.followings.0.entry(space).or_default();
        following.roles.insert(user, roster.role(user));
        following.seen.remove(&user);
        (following.followers, following.visits, following.failure) = (followers, None, None);
        (following.check, following.is_unstored) = (SpaceCheck::Due, true);
        // An offboarding's removals belong to no change.
        let offboardings = context.offboardings.0.iter().filter(|(_, it)| takes_away && it.user == user);
        for change in offboardings.map(|(change, _)| *change).chain(wish.change.filter(|_| !wish.is_leave()))
        {
            if following.changes.insert(change, (user, takes_away)).is_none() {
                context.changes.add_part(context.host, change);
            }
        }
    }

    /// Call it for each epoch that the device has entered.
    pub(super) fn pass_on_what_others_did(&self, context: &mut Context, epoch: &Epoch, done: &Transition) {
        let roster = self.replica.as_ref().map(|replica| replica.member.roster());
        let Some(roster) = roster.filter(|it| it.moves().is_some() && self.info().role == Some(Role::Admin))
        else {
            return;
        };
        let (own, followers) = (context.account.identity().device(), followers_of(roster));
        let effects = done.effects.iter().zip(&done.outcomes).filter(|(effect, (_, outcome))| {
            effect.author != own && matches!(outcome, Outcome::Committed { .. })
        });
        let came_by_link = |user| {
            roster
                .seats()
                .any(|(_, it)| it.user == user && it.joined == done.epoch && it.invited_by.is_some())
        };
        let users = effects.flat_map(|(effect, _)| &effect.changed).filter_map(|subject| match *subject {
            Subject::Removal(user) => Some(user),
            Subject::Admission(user) => came_by_link(user).then_some(user),
            _ => None,
        });
        let users = Vec::from_iter(users.filter(|_| !followers.is_empty()));
        let Some(header) = users.first().and_then(|_| EpochValue::header_of(&epoch.value).ok()) else {
            return;
        };
        let following = context.followings.0.entry(self.id()).or_default();
        let has_own_work = following.roles.len() > following.seen.len();
        for user in users {
            if following.roles.insert(user, roster.role(user)).is_none() || following.seen.contains_key(&user)
            {
                following
                    .seen
                    .entry(user)
                    .and_modify(|it| *it = header.unix_s.max(*it))
                    .or_insert(header.unix_s);
            }
        }
        let clock = context.host.clock();
        let wait = context.host.rng().random_range(FOLLOWING_LEFT_TO_AUTHOR..2 * FOLLOWING_LEFT_TO_AUTHOR);
        let wait = wait.saturating_sub(Duration::from_secs(clock.unix_s.saturating_sub(header.unix_s + 1)));
        following.check = match following.check {
            _ if has_own_work => SpaceCheck::Due,
            // A stream of changes must not put it off for good.
            SpaceCheck::After(at) => SpaceCheck::After(at),
            _ => SpaceCheck::After(clock.now + wait),
        };
        (following.followers, following.visits, following.failure) = (followers, None, None);
        following.is_unstored = true;
    }

    pub(super) fn advance_followings(&mut self, context: &mut Context) -> Option<Time> {
        let (id, mut deadline) = (self.id(), None);
        let mut open = std::mem::take(&mut context.followings.0);
        for (space, following) in &mut open {
            if *space == id {
                deadline = deadline.into_iter().chain(self.check_roles(context, following)).min();
            }
            let Some(visits) = &mut following.visits else { continue };
            let Some(visit) = visits.get_mut(&id).filter(|visit| visit.is_awake) else { continue };
            let (roles, attempts) = ((&following.roles, &mut following.seen), visit.attempts);
            let step = self.follow(context, *space, roles, following.followers[&id], visit);
            following.is_unstored |= visit.attempts != attempts;
            match step {
                Step::Waiting(at) => {
                    deadline = deadline.into_iter().chain(at).min();
                    continue;
                }
                Step::Done => {}
                Step::Deleted => following.deleted.push(id),
                Step::Failed(why) => following.failure = Some(Refused(format!("{NOT_FOLLOWED} {id}: {why}"))),
            }
            visits.remove(&id);
            if visits.is_empty() {
                following.check = SpaceCheck::Due;
            }
        }
        context.followings.0 = open;
        deadline
    }

    /// The space's part. Returns when to ask relays again.
    fn check_roles(&mut self, context: &mut Context, following: &mut Following) -> Option<Time> {
        match following.check {
            SpaceCheck::After(at) if context.host.clock().now < at => return Some(at),
            SpaceCheck::After(_) => following.check = SpaceCheck::Due,
            _ => {}
        }
        let SpaceCheck::Asking(confirming) = &mut following.check else { return None };
        let info = self.info();
        let is_inside =
            info.status == Status::Member && !info.needs_upgrade && !self.has_lapsed(context.host);
        if is_inside && !self.confirm_roster(context, confirming) {
            return Some(confirming.retry.at());
        } else if is_inside && self.catch_up.is_behind() {
            return None;
        }
        let mut roles = following.roles.clone();
        match self.member(context.host, context.account).filter(|_| is_inside) {
            Some(member) => roles.iter_mut().for_each(|(user, role)| *role = member.roster().role(*user)),
            // It cannot tell whether a right still holds.
            None => roles.retain(|_, role| role.is_none()),
        }
        following.seen.retain(|user, _| roles.contains_key(user));
        if roles != following.roles {
            (following.roles, following.visits, following.failure) = (roles, None, None);
            following.is_unstored = true;
        }
        following.check = SpaceCheck::Done;
        None
    }

    fn follow(
        &mut self,
        context: &mut Context,
        space: GroupId,
        (roles, seen): (&BTreeMap<UserId, Option<Role>>, &mut BTreeMap<UserId, u64>),
        inherit: Role,
        visit: &mut FollowerVisit,
    ) -> Step {
        let own = context.account.identity().user();
        match self.info().status {
            _ if self.info().needs_upgrade => return Step::Failed(Error::NeedsUpgrade.to_string()),
            Status::Deleted => return Step::Deleted,
            Status::Member if self.has_lapsed(context.host) => return Step::Deleted,
            Status::Member => {}
            Status::Joining | Status::Removed if !std::mem::replace(&mut visit.has_sought, true) => {
                self.sync();
                return Step::Waiting(Some(context.host.clock().now));
            }
            Status::Joining | Status::Removed
                if !self.is_in_step() || self.awaits_seat() && roles.len() > seen.len() =>
            {
                return Step::Waiting(None);
            }
            _ => return Step::Failed(Error::NotMember.to_string()),
        }
        // Its relay could otherwise hide that the user is in.
        if !self.confirm_roster(context, &mut visit.confirming) {
            return Step::Waiting(Some(visit.confirming.retry.at()));
        } else if self.catch_up.is_behind() {
            return Step::Waiting(None);
        } else if context.changes.count_in(self.id()) > self.lodged_changes() {
            visit.is_awake = false;
            return Step::Waiting(None);
        }
        let (is_kept, is_leaving) = (self.is_kept(), self.info().is_leaving);
        let Some(roster) = self.member(context.host, context.account).map(|it| it.roster()) else {
            return Step::Failed("its state cannot be loaded".into());
        };
        if roster.origin().is_none_or(|board| board.group != space) {
            return Step::Deleted;
        }
        let lacking = |(&user, role): (&UserId, &Option<Role>)| match (
            roster.role(user),
            role.map(|role| role.inherited(inherit)),
        ) {
            (held, wanted) if held == wanted => None,
            (_, None) if user == own => (!is_leaving).then_some(Change::Leave),
            (_, None) => Some(Change::Remove { user }),
            (None, Some(role)) => Some(Change::Add { users: vec![user], role }),
            (_, Some(role)) => Some(Change::SetRole { user, role }),
        };
        let may_change = (!is_kept || roster.owner() == Some(own)) && roster.role(own) == Some(Role::Admin);
        let today = context.host.clock().unix_s;
        // No app waits for what the device has only seen, so that fails nothing.
        let is_owed = |(user, role): &(&UserId, &Option<Role>)| {
            seen.get(user).is_none_or(|unix_s| {
                may_change
                    && visit.attempts < MAX_ATTEMPTS
                    && role.is_some() != roster.role(**user).is_some()
                    && roster.owner() != Some(**user)
                    && roster.came_or_went(**user).is_none_or(|changed| changed < *unix_s)
                    && (role.is_none() || today.saturating_sub(*unix_s) < GOING_REMEMBERED_S)
            })
        };
        let mut changes = Vec::from_iter(roles.iter().filter(is_owed).filter_map(lacking));
        // Those that concern this user come last, since they take its right to make the others.
        changes.sort_by_key(|it| {
            matches!(it, Change::Leave) || matches!(it, Change::SetRole { user, .. } if *user == own)
        });
        if changes.is_empty() {
            return Step::Done;
        } else if is_kept && roster.owner() != Some(own) {
            return Step::Failed(Reason::Deleted.to_string());
        } else if roster.role(own) != Some(Role::Admin) && changes != [Change::Leave] {
            return Step::Failed(Reason::NotAllowed.to_string());
        } else if visit.attempts == MAX_ATTEMPTS {
            return Step::Failed("it has refused the change".into());
        }
        (visit.attempts, visit.is_awake) = (visit.attempts + 1, false);
        for change in changes {
            // Its own add would pass for a guest's, if the user has left the space meanwhile.
            if let Change::Add { users, .. } = &change {
                seen.entry(users[0]).and_modify(|unix_s| *unix_s = u64::MAX);
            }
            self.ask_for(context, change);
        }
        Step::Waiting(Some(context.host.clock().now))
    }

    /// As a change of its own, whose outcome waits until relays enforce it.
    fn ask_for(&mut self, context: &mut Context, change: Change) {
        let goal = match change {
            Change::Remove { user } => Goal::Act(Action::RemoveUser(user)),
            Change::Add { ref users, role } => Goal::Add { user: users[0], role },
            Change::SetRole { user, role } => Goal::Act(Action::SetRole { user, role }),
            _ => Goal::Act(Action::Leave),
        };
        let change = context.changes.start(context.host, Some(self.id()), Asked::Change(change));
        self.wish(context, goal, Some(change));
    }
}

/// Each with the role that it passes on.
fn followers_of(space: &Roster) -> BTreeMap<GroupId, Role> {
    let moves = space.moves().into_iter().flat_map(BTreeMap::values);
    moves.filter_map(|it| Some((it.to, it.inherit?))).collect()
}
