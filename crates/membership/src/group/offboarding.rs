//! One group's share of an offboarding.
//!
//! The device may have been away for months, and its relay may lie. So it trusts its roster only once a majority has
//! said that there is no newer epoch. Only then is the removal signed, and a successor asked for until the roster shows it.

use tessellate_device_base::timers::{FIRST_RETRY, LONGEST_RETRY};
use tessellate_group::{Action, Reason, Role};
use tessellate_wire::epoch::EpochRequest;
use tessellate_wire::ids::MAJORITY;
use tessellate_wire::{GroupId, RelayId, StreamId, Time, Topic, UserId};

use super::precedence::age_s;
use super::wishes::Wish;
use super::{Context, Goal, Group, ask};
use crate::changes::Part;
use crate::offboarding::{Offboarding, Offboardings};
use crate::question::Question;
use crate::refused::ADDED_SINCE;
use crate::retry::Retry;
use crate::rows::Table;
use crate::{ChangeId, Error, Host, Refused, Status};

/// Another admin's changes can supersede the owner's.
const MAX_ATTEMPTS: u8 = 8;
const QUESTIONS_PER_RELAY: u32 = 4;

#[derive(Default)]
pub(crate) struct Visit {
    /// While the device has no seat: the relay that it asks for one, and the first that has denied it.
    seeks_at: Option<RelayId>,
    denier: Option<RelayId>,
    question: Option<Question>,
    pub(super) retry: Retry,
    is_roster_confirmed: bool,
    /// The group has been given its removal.
    has_asked: bool,
    /// The removal that may be signed.
    cleared: Option<StreamId>,
    /// Only the successor's add is left, which may take long and must keep no other group's removal waiting.
    pub is_user_out: bool,
    attempts: u8,
}

enum Step {
    /// With the time at which to be advanced again.
    Waiting(Option<Time>),
    Ended(Part),
}

impl Visit {
    pub fn new(has_asked: bool) -> Visit {
        Visit { has_asked, ..Visit::default() }
    }
}

impl Wish {
    /// Whether it is an offboarding's removal that has yet to be held against a confirmed roster.
    pub(super) fn awaits_offboarding(&self, all: &Offboardings, group: GroupId) -> bool {
        let visit = |change| all.0.get(&change)?.visits.as_ref()?.get(&group);
        let is_cleared = |change| visit(change).is_some_and(|it| it.cleared == Some(self.request()));
        self.intent.is_none() && self.offboarding.is_some_and(|change| !is_cleared(change))
    }
}

impl Group {
    /// Adds up to the epoch `known` are known to have come before the call.
    pub fn begin_offboarding(&mut self, context: &mut Context, change: ChangeId, user: UserId, known: u64) {
        self.drop_removals(context, change, |wish| wish.intent.is_none());
        self.wish(context, Goal::Act(Action::RemoveUser(user)), None);
        let (group, mut newest) = (self.id(), self.wishes.last_entry().expect("it has just been made"));
        (newest.get_mut().offboarding, newest.get_mut().known_epoch) = (Some(change), known);
        context.host.rows_mut().put(Table::Wishes.of(&(group, newest.key())), newest.get());
    }

    pub fn removal_for(&self, offboarding: ChangeId) -> Option<u64> {
        self.wish_ids(|wish| wish.offboarding == Some(offboarding)).first().copied()
    }

    pub fn drop_removals(&mut self, context: &mut Context, change: ChangeId, is_dropped: fn(&Wish) -> bool) {
        for id in self.wish_ids(|wish| wish.offboarding == Some(change) && is_dropped(wish)) {
            self.forget_wish(context.host, id);
        }
    }

    /// Call it for each wish that ends. A refused removal matters only if the user is still in the group.
    pub(super) fn report_to_offboarding(&self, context: &mut Context, wish: &Wish, part: &Part) {
        let (Some(change), Goal::Act(Action::RemoveUser(user)), Part::Refused(why)) =
            (wish.offboarding, &wish.goal, part)
        else {
            return;
        };
        let roster = self.replica.as_ref().map(|replica| replica.member.roster());
        let has_ended = self.info().status == Status::Deleted || self.has_lapsed(context.host);
        if !has_ended && roster.is_some_and(|it| it.role(*user).is_some()) {
            let why = Refused(format!("in group {}: {why}", self.id()));
            context.changes.add_part(context.host, change);
            context.events.extend(context.changes.end_part(context.host, change, Part::Refused(why)));
        }
    }

    /// The device may not have heard that its user has been made the owner.
    pub fn may_be_owned(&self) -> bool {
        self.is_seated() || self.info().status != Status::Deleted && self.may_be_users()
    }

    pub(super) fn advance_offboardings(&mut self, context: &mut Context) -> Option<Time> {
        let (id, mut deadline) = (self.id(), None);
        let mut open = std::mem::take(&mut context.offboardings.0);
        for (change, offboarding) in &mut open {
            let Some(mut visit) = offboarding.visits.as_mut().and_then(|all| all.remove(&id)) else {
                continue;
            };
            let wishes = self.wishes.len();
            match self.visit(context, *change, offboarding, &mut visit) {
                Step::Waiting(at) => {
                    deadline = deadline.into_iter().chain(at).min();
                    offboarding.visits.get_or_insert_default().insert(id, visit);
                }
                Step::Ended(part) => {
                    self.drop_removals(context, *change, |_| true);
                    context.changes.add_part(context.host, *change);
                    context.events.extend(context.changes.end_part(context.host, *change, part));
                }
            }
            if self.wishes.len() < wishes && !self.wishes.is_empty() {
                // They may have waited for the removal.
                deadline = Some(context.host.clock().now);
            }
        }
        context.offboardings.0 = open;
        deadline
    }

    fn visit(
        &mut self,
        context: &mut Context,
        change: ChangeId,
        offboarding: &mut Offboarding,
        visit: &mut Visit,
    ) -> Step {
        let (id, own) = (self.id(), context.account.identity().user());
        let failed = |why: &dyn ToString| {
            Step::Ended(Part::Refused(Refused(format!("in group {id}: {}", why.to_string()))))
        };
        let is_owned = self.info().owner == Some(own);
        match self.info().status {
            _ if self.info().needs_upgrade => return failed(&Error::NeedsUpgrade),
            Status::Forked if is_owned => return failed(&Error::Forked),
            Status::Removed if is_owned && context.account.is_revoked() => return failed(&Reason::Revoked),
            Status::Creating => return Step::Waiting(None),
            Status::Joining | Status::Removed
                if self.summary.invited_unix_s.is_some() || self.awaits_seat() =>
            {
                return self.look_for_seat(context.host, visit);
            }
            Status::Member if self.has_lapsed(context.host) => {
                offboarding.has_found_owned |= is_owned;
                return Step::Ended(Part::Done);
            }
            Status::Member => {}
            _ => return Step::Ended(Part::Done),
        }
        if !visit.is_user_out
            && !context.host.holds_back_work(id)
            && !context.pacing.may_start(id, context.host.clock().now)
        {
            return Step::Waiting(None);
        }
        if !self.confirm_roster(context, visit) {
            return Step::Waiting(Some(visit.retry.at()));
        }
        let (user, successor) = (offboarding.user, offboarding.successor.filter(|other| *other != own));
        offboarding.has_found_owned |= is_owned;
        if !is_owned {
            return Step::Ended(Part::Done);
        }
        if self.catch_up.is_behind() {
            return Step::Waiting(None);
        } else if self.member(context.host, context.account).is_none() {
            return failed(&"its state cannot be loaded");
        }
        if !std::mem::replace(&mut visit.has_asked, true) && self.removal_for(change).is_none() {
            self.begin_offboarding(context, change, user, 0);
        }
        let now = context.host.clock().now;
        let Some(is_news) = self.clear_removal(context, change, offboarding, visit) else {
            return Step::Waiting(None);
        };
        let is_removing = self.removal_for(change).is_some();
        let is_busy = is_removing && !is_news || self.is_promoting(successor);
        let was_heir_due = self.summary.ownership.unreplaced == Some(user);
        let roster = self.replica.as_ref().expect("it has just been loaded").member.roster();
        let admins = || roster.users().filter(|(other, role)| *role == Role::Admin && *other != own);
        let is_in = roster.role(user).is_some();
        visit.is_user_out = !is_removing;
        let had_admin = was_heir_due || is_in && admins().next().is_some();
        let is_heir_due = had_admin && admins().all(|(admin, _)| admin == user);
        let heir = successor.filter(|_| is_heir_due).map(|heir| (heir, roster.role(heir).is_some()));
        // Until the user is out, the other admins may go too.
        let is_unreplaced = had_admin && if is_in { is_removing } else { is_heir_due };
        if is_unreplaced != was_heir_due {
            self.summary_mut().ownership.unreplaced = is_unreplaced.then_some(user);
        }
        match heir {
            _ if is_busy => return Step::Waiting(is_news.then_some(now)),
            // It has been added again.
            _ if is_in && !is_removing => return Step::Ended(Part::Done),
            None if !is_in => return Step::Ended(Part::Done),
            // Nobody could prepare the boards for a newcomer.
            Some((user, false)) if !is_in && self.is_kept() => {
                let why = Refused(format!("group {id} is deleted; offboard again if you take that back"));
                return Step::Ended(Part::NotAdded { user, why });
            }
            _ if visit.attempts < MAX_ATTEMPTS => visit.attempts += 1,
            _ => return failed(&"the successor could not be made an admin"),
        }
        // The roster shows how a promotion has ended, so its refusal is no part of the change.
        match heir {
            Some((user, true)) => {
                self.wish(context, Goal::Act(Action::SetRole { user, role: Role::Admin }), None);
                self.wish(context, Goal::SeatRecoveryKey(user), Some(change));
            }
            Some((user, false)) if !self.is_kept() => {
                self.wish(context, Goal::Add { user, role: Role::Admin }, Some(change))
            }
            _ => {}
        }
        Step::Waiting(Some(now))
    }

    /// Holds the removal against the confirmed roster, and ends it or lets it be signed. Returns whether it has done
    /// the latter, and `None` while it waits for the date or for an add that the app has asked for before it.
    fn clear_removal(
        &mut self,
        context: &mut Context,
        change: ChangeId,
        offboarding: &Offboarding,
        visit: &mut Visit,
    ) -> Option<bool> {
        let is_open =
            |id: &u64| self.wishes[id].intent.is_none() && visit.cleared != Some(self.wishes[id].request());
        let Some(id) = self.removal_for(change).filter(is_open) else { return Some(false) };
        let (user, today) = (offboarding.user, context.host.date()?);
        if self
            .wishes
            .range(..id)
            .any(|(_, it)| matches!(it.goal, Goal::Add { user: added, .. } if added == user))
        {
            return None;
        }
        let asked_on = today.saturating_sub(age_s(context, offboarding.asked_on, Some(change)));
        let roster = self.replica.as_ref()?.member.roster();
        let admitted_on = roster.admitted_since(user, self.wishes[&id].known_epoch);
        let named_on = roster.owner_named_on().filter(|_| !offboarding.owned.contains(&self.id()));
        if roster.role(user).is_none() {
            self.forget_wish(context.host, id);
        // Dates count whole seconds.
        } else if admitted_on.max(named_on).is_some_and(|date| date.min(today) > asked_on + 1) {
            self.end_wish(context, id, Part::Refused(Refused(ADDED_SINCE.into())));
        } else {
            visit.cleared = Some(self.wishes[&id].request());
            return Some(true);
        }
        Some(false)
    }

    /// One relay could hide the Welcome, so it takes two to deny an invitation.
    fn look_for_seat(&mut self, host: &mut dyn Host, visit: &mut Visit) -> Step {
        let Some(relay) = host.relay() else { return Step::Waiting(None) };
        if visit.seeks_at.replace(relay) != Some(relay) {
            self.sync();
            return Step::Waiting(Some(host.clock().now));
        }
        if self.awaits_seat() {
            return Step::Waiting(None);
        }
        if visit.denier.is_some_and(|first| first != relay) {
            return Step::Ended(Part::Done);
        }
        visit.denier = Some(relay);
        if visit.retry.fire(host, FIRST_RETRY, LONGEST_RETRY) {
            host.report_stuck();
        }
        Step::Waiting(Some(visit.retry.at()))
    }

    /// A witness that names a newer epoch makes the device fetch it, and counts from then on.
    pub(super) fn confirm_roster(&self, context: &mut Context, visit: &mut Visit) -> bool {
        let (topic, epoch, host) = (Topic::of_group(self.id()), self.info().epoch, &mut *context.host);
        if visit.is_roster_confirmed {
            return true;
        }
        let question = *visit.question.get_or_insert_with(|| host.new_question());
        let agreeing = host.witnesses(topic, question, &|holds| holds.epoch.is_some_and(|it| it <= epoch));
        visit.is_roster_confirmed = agreeing.len() >= MAJORITY;
        if !visit.is_roster_confirmed && visit.retry.fire(host, FIRST_RETRY, LONGEST_RETRY) {
            if visit.retry.calls_for_another_relay(QUESTIONS_PER_RELAY) {
                host.report_stuck();
            }
            if visit.retry.attempts() > 1 {
                // Relays give no witness to a device that has lost its seat.
                let request = EpochRequest::Fetch { from: epoch + 1, leaf: None };
                ask(host, self.id(), request);
            }
            let others = RelayId::ALL.into_iter().filter(|relay| !agreeing.contains(*relay));
            host.ask(topic, question, others.collect(), false);
        }
        visit.is_roster_confirmed
    }

    fn is_promoting(&self, successor: Option<UserId>) -> bool {
        self.wishes.values().any(|wish| match wish.goal {
            Goal::Act(Action::SetRole { user, .. })
            | Goal::Add { user, .. }
            | Goal::SeatRecoveryKey(user) => Some(user) == successor,
            _ => false,
        })
    }
}
