//! A follower's part in a [review](crate::following): asking for what it owes, until its roster shows that.

use std::collections::BTreeMap;

use tessellate_group::{Action, Reason, Role, Roster};
use tessellate_wire::{GroupId, Time, UserId};

use super::{Context, Goal, Group, SpaceCheck, Visit};
use crate::following::Review;
use crate::heritage::{Heritage, Links};
use crate::refused::NOT_FOLLOWED;
use crate::{Asked, Change, Error, Refused, Status};

/// For each user, since another admin's changes can supersede these.
const MAX_ATTEMPTS: u8 = 3;
/// A start takes two of them.
const MAX_INHERITS: u8 = 5;

#[derive(Default)]
pub(crate) struct FollowerVisit {
    is_awake: bool,
    /// How many changes the device had open here. Their outcomes come when relays enforce them, and not with an epoch.
    open_changes: usize,
    /// Only rights that are to be given are left. Those may wait long for a snapshot.
    pub has_taken: bool,
    has_sought: bool,
    confirming: Visit,
    inherits: u8,
    attempts: BTreeMap<UserId, u8>,
}

enum Step {
    Waiting(Option<Time>),
    Done,
    /// It is deleted, or has never agreed to follow.
    Deleted,
    Failed(String),
}

impl FollowerVisit {
    /// Returns whether its group has to be advanced.
    pub fn wake(&mut self, open_changes: usize) -> bool {
        let have_some_ended = std::mem::replace(&mut self.open_changes, open_changes) > open_changes;
        !std::mem::replace(&mut self.is_awake, true) || have_some_ended
    }
}

impl Group {
    /// Returns when to be advanced again.
    pub(super) fn visit_as_follower(
        &mut self,
        context: &mut Context,
        space: GroupId,
        review: &mut Review,
    ) -> Option<Time> {
        let id = self.id();
        let mut visit = review.visits.as_mut()?.remove(&id)?;
        let step = self.reach_roster(context, review, &mut visit);
        match step.unwrap_or_else(|| self.follow(context, space, review, &mut visit)) {
            Step::Waiting(at) => {
                review.visits.get_or_insert_default().insert(id, visit);
                return at;
            }
            Step::Done => {}
            Step::Deleted => review.findings.deleted.push(id),
            Step::Failed(why) => {
                (review.findings.not_taken, review.findings.not_given) =
                    (Some(not_followed(id, &why)), Some(not_followed(id, &why)))
            }
        }
        review.is_unstored |= review.closing.remove(&id);
        None
    }

    /// `None` once the device has the newest.
    fn reach_roster(
        &mut self,
        context: &mut Context,
        review: &Review,
        visit: &mut FollowerVisit,
    ) -> Option<Step> {
        Some(match self.info().status {
            _ if self.info().needs_upgrade => Step::Failed(Error::NeedsUpgrade.to_string()),
            Status::Deleted => Step::Deleted,
            Status::Member if self.has_lapsed(context.host) => Step::Deleted,
            // Its relay could otherwise hide that a user is in.
            Status::Member if !self.confirm_roster(context, &mut visit.confirming) => {
                Step::Waiting(Some(visit.confirming.retry.at()))
            }
            Status::Member if self.catch_up.is_behind() => Step::Waiting(None),
            Status::Member => return None,
            Status::Joining | Status::Removed if !std::mem::replace(&mut visit.has_sought, true) => {
                self.sync();
                Step::Waiting(Some(context.host.clock().now))
            }
            Status::Joining | Status::Removed
                if !self.is_in_step()
                    || self.awaits_seat() && review.seen.values().any(|seen| seen.is_own) =>
            {
                Step::Waiting(None)
            }
            _ => Step::Failed(Error::NotMember.to_string()),
        })
    }

    fn follow(
        &mut self,
        context: &mut Context,
        space: GroupId,
        review: &mut Review,
        visit: &mut FollowerVisit,
    ) -> Step {
        let (id, own, is_kept) = (self.id(), context.account.identity().user(), self.is_kept());
        self.load(context.host, context.account);
        let (Some(replica), SpaceCheck::Done(view)) = (&self.replica, &review.check) else {
            return Step::Failed("its state cannot be loaded".into());
        };
        let follower = replica.member.roster();
        if follower.origin().is_none_or(|board| board.group != space) {
            return Step::Deleted;
        }
        let heritage = Heritage { space: view, review, follower, own };
        let may_change =
            follower.role(own) == Some(Role::Admin) && (!is_kept || follower.owner() == Some(own));
        let is_inheriting =
            self.wishes.values().any(|wish| matches!(wish.goal, Goal::Act(Action::Inherit { .. })));
        let inherits = match may_change && !is_inheriting && visit.inherits < MAX_INHERITS {
            true => heritage.inheriting(),
            false => Vec::new(),
        };
        let (is_estimated, is_recorded) = (heritage.is_estimated(), !is_inheriting && inherits.is_empty());
        let mut owed = heritage.owed();
        // A deleted group is brought up to date if it returns. Only an estimate would have forgotten a removal by then.
        owed.retain(|user, role| !is_kept || *role < follower.role(*user) && (may_change || is_estimated));
        let is_possible = |user: UserId, role: Option<Role>| {
            (user == own && role.is_none() || may_change && follower.owner() != Some(user))
                && (self.is_asking_for(own, user, role) || visit.attempts.get(&user) < Some(&MAX_ATTEMPTS))
        };
        let (possible, unmet): (BTreeMap<_, _>, BTreeMap<_, _>) = owed
            .iter()
            .map(|(user, role)| (*user, *role))
            .partition(|(user, role)| is_possible(*user, *role));
        let is_own = |user: &UserId| review.seen.get(user).is_some_and(|seen| seen.is_own);
        let takes = |user: &UserId, role: &Option<Role>| *role < follower.role(*user);
        let [not_taken, not_given] = [true, false].map(|is_taking| {
            let (user, _) =
                unmet.iter().find(|(user, role)| is_own(user) && takes(user, role) == is_taking)?;
            Some(not_followed(
                id,
                &match () {
                    () if follower.owner() == Some(*user) => Reason::Owner.to_string(),
                    () if may_change => "it has refused the change".into(),
                    () if is_kept => Reason::Deleted.to_string(),
                    () => Reason::NotAllowed.to_string(),
                },
            ))
        });
        let stayers = review.seen.keys().filter(|user| is_own(user) && !view.roles.contains_key(user));
        let guests = Vec::from_iter(stayers.filter(|user| follower.role(**user).is_some()).copied());
        let is_closed = !guests.iter().any(|user| possible.contains_key(user) && *user != own);
        let [is_taking, is_giving] = [true, false].map(|it| is_changing_members(context, id, it));
        // Whatever is done before the roster shows it as due would count as done by hand. This user's own change takes
        // its right to make the others.
        let is_ready = |user: UserId, role| {
            (is_recorded || heritage.is_unrecorded(user))
                && (user != own || is_recorded && possible.len() == 1)
                && !self.is_asking_for(own, user, role)
        };
        let ready = possible.iter().filter(|(user, role)| is_ready(**user, **role));
        let links_of = |user| review.seen.get(user).map(|seen| seen.links).unwrap_or_default();
        let asks = Vec::from_iter(
            ready.map(|(user, role)| (*user, changes_for(follower, own, *user, *role, links_of(user)))),
        );
        // Only another member can commit a leave, which may take days.
        let mut awaited = possible.iter().filter(|(user, role)| **user != own || role.is_some());
        let is_waiting = !is_recorded || awaited.clone().next().is_some();
        visit.has_taken = is_recorded && !is_taking && !awaited.any(|(user, role)| takes(user, role));

        if visit.has_taken {
            review.findings.guests.extend(guests);
            review.findings.not_taken = not_taken.or(review.findings.not_taken.take());
        }
        review.is_unstored |= is_closed && review.closing.remove(&id);
        let has_asked = !inherits.is_empty() || !asks.is_empty();
        visit.inherits += u8::from(!inherits.is_empty());
        inherits.into_iter().for_each(|action| self.wish(context, Goal::Act(action), None));
        for (user, changes) in asks {
            *visit.attempts.entry(user).or_default() += 1;
            // The user may leave the space before this add commits, and would then pass for a guest.
            if is_estimated && matches!(changes[..], [Change::Add { .. }]) {
                review.seen.entry(user).and_modify(|seen| seen.is_own = true);
                (review.findings.is_recheck_due, review.is_unstored) = (true, true);
            }
            changes.into_iter().for_each(|change| self.ask_for(context, change));
        }
        if has_asked || is_waiting || (is_taking || is_giving) && !review.changes.is_empty() {
            return Step::Waiting(has_asked.then(|| context.host.clock().now));
        }
        review.findings.not_given = not_given.or(review.findings.not_given.take());
        Step::Done
    }

    /// A removal waits for no other wish about its user, and takes an add back.
    fn is_asking_for(&self, own: UserId, user: UserId, role: Option<Role>) -> bool {
        self.wishes.values().any(|wish| match wish.goal {
            Goal::Act(Action::RemoveUser(named) | Action::RemoveUserKeepingLinks(named)) => named == user,
            Goal::Add { user: named, .. } | Goal::Act(Action::SetRole { user: named, .. }) => {
                named == user && role.is_some()
            }
            Goal::Act(Action::Leave) => user == own,
            _ => false,
        })
    }

    /// As a change of its own, whose outcome waits until relays enforce it.
    fn ask_for(&mut self, context: &mut Context, change: Change) {
        let goal = match change {
            Change::Remove { user } => Goal::Act(Action::RemoveUser(user)),
            Change::RemoveKeepingLinks { user } => Goal::Act(Action::RemoveUserKeepingLinks(user)),
            Change::RevokeInvite { invite } => Goal::Act(Action::RevokeInvite(invite)),
            Change::Add { ref users, role } => Goal::Add { user: users[0], role },
            Change::SetRole { user, role } => Goal::Act(Action::SetRole { user, role }),
            _ => Goal::Act(Action::Leave),
        };
        let change = context.changes.start(context.host, Some(self.id()), Asked::Change(change));
        self.wish(context, goal, Some(change));
    }
}

/// Those that give the user this role, and do to links what its going did in the space.
fn changes_for(
    follower: &Roster,
    own: UserId,
    user: UserId,
    role: Option<Role>,
    links: Links,
) -> Vec<Change> {
    let open = || follower.invites().map(|(link, _)| link);
    let is_lasting = |link: &_| follower.terms_of(*link).outlasts_leavers;
    vec![match (follower.role(user), role, links) {
        (None, Some(role), _) => Change::Add { users: vec![user], role },
        (_, Some(role), _) => Change::SetRole { user, role },
        _ if user == own => Change::Leave,
        (.., Links::Stay) => Change::RemoveKeepingLinks { user },
        (Some(Role::Viewer | Role::Editor), _, Links::EndUnlessLasting)
            if open().any(|link| is_lasting(&link)) =>
        {
            let ended = open().filter(|link| !is_lasting(link)).map(|invite| Change::RevokeInvite { invite });
            return ended.chain([Change::RemoveKeepingLinks { user }]).collect();
        }
        _ => Change::Remove { user },
    }]
}

/// Whether a removal or a change of role is waiting for its outcome, or else an add.
fn is_changing_members(context: &Context, group: GroupId, is_taking: bool) -> bool {
    let mut waiting =
        context.changes.ledger.iter().filter(|it| it.group == Some(group) && it.outcome.is_none());
    waiting.any(|info| match &info.asked {
        Asked::Change(Change::Add { .. } | Change::SetRole { role: Role::Admin, .. }) => !is_taking,
        Asked::Change(Change::Remove { .. } | Change::RemoveKeepingLinks { .. } | Change::SetRole { .. }) => {
            is_taking
        }
        _ => false,
    })
}

fn not_followed(follower: GroupId, why: &str) -> Refused {
    Refused(format!("{NOT_FOLLOWED} {follower}: {why}"))
}
