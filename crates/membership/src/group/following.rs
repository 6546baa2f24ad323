//! What starts a [review](crate::following) of a space's followers, and the space's part in it.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use tessellate_group::{Action, EpochValue, Outcome, Reason, Role, Roster, Subject, Transition};
use tessellate_wire::epoch::Epoch;
use tessellate_wire::{Time, UserId};

use super::wishes::Wish;
use super::{Context, Goal, Group, Visit};
use crate::Status;
use crate::changes::Part;
use crate::following::{Kind, Review};
use crate::heritage::{Links, Seen, Space, followers_of};
use crate::timers::FOLLOWING_LEFT_TO_AUTHOR;

#[derive(Default)]
pub(crate) enum SpaceCheck {
    /// The device that has made the change is probably at work.
    After(Time),
    #[default]
    Due,
    Asking(Visit),
    Done(Space),
}

impl Group {
    /// Call it before the wish's part ends. Returns how that ends.
    pub(super) fn pass_to_followers(&mut self, context: &mut Context, wish: &Wish, part: Part) -> Part {
        let own = context.account.identity().user();
        let Some(roster) = self.replica.as_ref().map(|replica| replica.member.roster()) else { return part };
        let has_failed = matches!(part, Part::Refused(_) | Part::NotAdded { .. });
        // The device that has removed the user may have been lost halfway.
        let is_repeat = |user| {
            matches!(&part, Part::Refused(why) if *why == Reason::UnknownTarget.into())
                && roster.has_changed_since(Subject::Removal(user), 0)
        };
        let (user, kind) = match wish.goal {
            Goal::Act(Action::RemoveUser(user) | Action::RemoveUserKeepingLinks(user)) if is_repeat(user) => {
                (user, Kind::Repeats)
            }
            _ if has_failed => return part,
            Goal::Add { user, .. } | Goal::Act(Action::SetOwner(user)) => (user, Kind::Gives),
            Goal::Act(Action::SetRole { user, role: Role::Admin }) => (user, Kind::Gives),
            Goal::Act(
                Action::SetRole { user, .. }
                | Action::RemoveUser(user)
                | Action::RemoveUserKeepingLinks(user),
            ) => (user, Kind::Takes),
            Goal::Act(Action::Leave) => (own, Kind::Takes),
            _ => return part,
        };
        if followers_of(roster).next().is_none() {
            return part;
        }
        let review = context.followings.review(self.id(), None);
        review.begin_again(SpaceCheck::Due);
        let links = match wish.goal {
            Goal::Act(Action::RemoveUserKeepingLinks(_)) => Links::Stay,
            _ => Links::End,
        };
        // The epoch itself says more, unless the device has skipped it.
        let (least, most) =
            if kind == Kind::Gives { (None, None) } else { (roster.role(user), Some(Role::Admin)) };
        let seen = review.seen.entry(user).or_insert(Seen {
            least,
            most,
            unix_s: 0,
            is_own: true,
            links,
            is_offboarded: false,
        });
        if kind == Kind::Repeats {
            seen.unix_s = 0;
        } else {
            review.own_epoch = roster.epoch();
        }
        (seen.is_own, seen.is_offboarded) = (true, wish.offboarding.is_some());
        if roster.role(user).is_none() && user != own {
            review.closing.extend(followers_of(roster).map(|it| it.to));
        }
        // An offboarding's removals belong to no change.
        let offboardings =
            context.offboardings.0.iter().filter(|(_, it)| kind != Kind::Gives && it.user == user);
        for change in offboardings.map(|(change, _)| *change).chain(wish.change.filter(|_| !wish.is_leave()))
        {
            if review.changes.insert(change, (user, kind)).is_none() {
                context.changes.add_part(context.host, change);
            }
        }
        if kind == Kind::Repeats { Part::Done } else { part }
    }

    /// Call it for each epoch that the device has entered, before its wishes end.
    pub(super) fn review_followers_after(&self, context: &mut Context, epoch: &Epoch, done: &Transition) {
        let Some(roster) = self.replica.as_ref().map(|replica| replica.member.roster()) else { return };
        let (own, device) = (context.account.identity().user(), context.account.identity().device());
        let is_admin = roster.role(own) == Some(Role::Admin);
        let committed = done.effects.iter().zip(&done.outcomes);
        let effects = committed.filter(|(_, (_, outcome))| matches!(outcome, Outcome::Committed { .. }));
        let mut changes = effects.flat_map(|(effect, _)| effect.changed.iter().map(move |it| (effect, *it)));
        if let Some(origin) = roster.origin().filter(|_| is_admin) {
            let has_no_start = roster.inherits_since() == Some(done.epoch);
            if has_no_start
                || changes.clone().any(|(_, it)| [Subject::Undeletion, Subject::Role(own)].contains(&it))
            {
                context.followings.review(origin.group, Some(self.id()));
            }
        }
        let is_reviewed = is_admin || context.followings.reviews.contains_key(&self.id());
        let concerns_followers = followers_of(roster).next().is_some()
            && changes.clone().any(|(effect, it)| {
                former_roles(roster, it).is_some() && (is_reviewed || effect.author == device)
            });
        let Some(header) = concerns_followers.then(|| EpochValue::header_of(&epoch.value).ok()).flatten()
        else {
            return;
        };
        let clock = context.host.clock();
        let wait = context.host.rng().random_range(FOLLOWING_LEFT_TO_AUTHOR..2 * FOLLOWING_LEFT_TO_AUTHOR);
        let wait = wait.saturating_sub(Duration::from_secs(clock.unix_s.saturating_sub(header.unix_s + 1)));
        let review = context.followings.review(self.id(), None);
        review.begin_again(match review.check {
            _ if review.seen.values().any(|seen| seen.is_own) => SpaceCheck::Due,
            // A stream of changes must not put it off for good.
            SpaceCheck::After(at) => SpaceCheck::After(at),
            _ => SpaceCheck::After(clock.now + wait),
        });
        for (effect, subject) in changes.by_ref() {
            let Some((user, least, most)) = former_roles(roster, subject) else { continue };
            let links = match effect.changed.contains(&Subject::EndOfLinks) {
                false => Links::Stay,
                true if roster.leave_of(user).is_some() => Links::EndUnlessLasting,
                true => Links::End,
            };
            let new = Seen { least, most, unix_s: header.unix_s, is_own: false, links, is_offboarded: false };
            let old = review.seen.get(&user).copied().unwrap_or(new);
            let (least, most) = (least.min(old.least), most.max(old.most));
            // A new role must not make the user's hiring look later than its removal from a follower.
            let comes_or_goes = matches!(subject, Subject::Admission(_) | Subject::Removal(_));
            let unix_s = if comes_or_goes { new.unix_s } else { old.unix_s };
            review.seen.insert(user, Seen { least, most, unix_s, is_own: old.is_own, ..new });
        }
    }

    /// The device has started from a Welcome with this roster, and so has seen none of the epochs before it.
    pub(super) fn review_followers_afresh(&self, context: &mut Context, roster: &Roster) {
        if roster.role(context.account.identity().user()) != Some(Role::Admin) {
            return;
        }
        if followers_of(roster).next().is_some() {
            context.followings.review(self.id(), None).begin_again(SpaceCheck::Due);
        }
        roster
            .origin()
            .into_iter()
            .for_each(|origin| _ = context.followings.review(origin.group, Some(self.id())));
    }

    pub(super) fn advance_followings(&mut self, context: &mut Context) -> Option<Time> {
        self.note_closing_followers(context);
        let (id, mut deadline) = (self.id(), None);
        let mut reviews = std::mem::take(&mut context.followings.reviews);
        for (space, review) in &mut reviews {
            let at = if *space == id {
                self.check_space(context, review)
            } else {
                self.visit_as_follower(context, *space, review)
            };
            deadline = deadline.into_iter().chain(at).min();
        }
        assert!(context.followings.reviews.is_empty(), "a visit only makes wishes");
        context.followings.reviews = reviews;
        deadline
    }

    pub fn is_ending_writing(&self, own: UserId) -> bool {
        self.wishes.values().any(|wish| wish.goal.ends_writing(own))
    }

    /// The remover's edits wait in the followers too, from the call on.
    fn note_closing_followers(&mut self, context: &mut Context) {
        let removes = |wish: &Wish| {
            matches!(wish.goal, Goal::Act(Action::RemoveUser(_) | Action::RemoveUserKeepingLinks(_)))
        };
        let is_removing =
            self.wishes.values().any(removes) && self.is_shutting_out(context.account.identity(), false);
        let member = is_removing.then(|| self.member(context.host, context.account)).flatten();
        let followers =
            BTreeSet::from_iter(member.into_iter().flat_map(|it| followers_of(it.roster())).map(|it| it.to));
        match followers.is_empty() {
            true => context.followings.closing.remove(&self.id()),
            false => context.followings.closing.insert(self.id(), followers),
        };
    }

    /// Returns when to ask relays again.
    fn check_space(&mut self, context: &mut Context, review: &mut Review) -> Option<Time> {
        match review.check {
            SpaceCheck::After(at) if context.host.clock().now < at => return Some(at),
            SpaceCheck::After(_) => review.check = SpaceCheck::Due,
            _ => {}
        }
        let SpaceCheck::Asking(confirming) = &mut review.check else { return None };
        let info = self.info();
        let is_inside =
            info.status == Status::Member && !info.needs_upgrade && !self.has_lapsed(context.host);
        if is_inside && !self.confirm_roster(context, confirming) {
            return Some(confirming.retry.at());
        } else if is_inside && self.catch_up.is_behind() {
            return None;
        }
        let is_owed = is_inside || review.seen.values().any(|seen| seen.is_own);
        match self.member(context.host, context.account).filter(|_| is_owed) {
            Some(member) => {
                let space = Space::of(member.roster(), is_inside);
                review.plan_visits(&space);
                review.check = SpaceCheck::Done(space);
            }
            None => review.visits = Some(Default::default()),
        }
        None
    }
}

/// The user whose role this changes, with the least and the most that it can have had.
fn former_roles(space: &Roster, subject: Subject) -> Option<(UserId, Option<Role>, Option<Role>)> {
    Some(match subject {
        Subject::Admission(user) => (user, None, None),
        Subject::Removal(user) => (user, Some(Role::Viewer), Some(Role::Admin)),
        Subject::Demotion(user, lost) => (user, Some(lost), Some(lost)),
        Subject::Role(user) => (user, Some(Role::Viewer), None),
        Subject::Owner => (space.owner()?, Some(Role::Viewer), None),
        _ => return None,
    })
}
