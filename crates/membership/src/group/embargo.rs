//! Adding a user under an embargo, in place of waiting for the boards' renewals.
//!
//! No admin is under an embargo, and no add ends under one. So whoever promotes a member or adds it again first asks its
//! relay, and lifts any that stands. A member that uses a link asks too, and waits until an admin has done so.

use tessellate_group::{Action, Intent, Role, Roster};
use tessellate_wire::epoch::EpochRequest;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::{DeviceId, Features, Time, Topic, UserId};

use super::replica::Replica;
use super::wishes::Wish;
use super::{Context, Goal, Group, ask};
use crate::changes::Part;
use crate::retry::Retry;
use crate::timers::{FIRST_POLL, PREPARED_WITHIN};
use crate::{Host, Refused, Unlifted};
use tessellate_device_base::timers::{FIRST_RETRY, LONGEST_RETRY};

/// A device that follows these rules knows of embargoes.
const EMBARGO_RULES: u16 = 6;
const QUESTIONS_PER_RELAY: u32 = 4;
/// With more, sharers take turns to renew.
const FEW_ADMINS: usize = 2;

/// Two relays that are cut off can save edits. They would not show the user any for as long as they lacked its lift.
pub(super) fn can_spread_lifts(host: &dyn Host) -> bool {
    host.reachable().len() + SAVED_RELAYS > RELAYS
}

/// Whether a wish's user is under an embargo.
#[derive(Default)]
pub(super) enum EmbargoQuestion {
    #[default]
    Unasked,
    Asked(Retry),
    /// It is not, or the wish is an add, which then follows the device's lift.
    Answered,
}

impl EmbargoQuestion {
    pub fn handle_connected(&mut self) {
        if let EmbargoQuestion::Asked(retry) = self {
            retry.hasten();
        }
    }
}

impl Wish {
    pub(super) fn awaits_embargo_answer(&self, context: &Context, roster: Option<&Roster>) -> bool {
        self.user_to_ask_about(context, roster).is_some()
    }

    fn user_to_ask_about(&self, context: &Context, roster: Option<&Roster>) -> Option<UserId> {
        let (roster, own) = (roster?, context.account.identity());
        let user = match self.goal {
            Goal::Join(_) => {
                let seat = roster.seat(own.device())?;
                let came_by_link =
                    seat.invited_by.is_some() && roster.joined(own.user()) == Some(seat.joined);
                (!came_by_link).then(|| own.user())?
            }
            _ => self.goal.ends_any_embargo_on().filter(|_| self.intent.is_none())?,
        };
        // The founders were added with no boards yet.
        let may_be_embargoed = roster.role(user)? < Role::Admin
            && roster.joined(user) > Some(0)
            && context.host.federation().features.contains(Features::TEAMS);
        (may_be_embargoed && !matches!(self.embargo_question, EmbargoQuestion::Answered)).then_some(user)
    }

    /// Whether the user has joined since this add was signed.
    pub(super) fn is_add_of_newcomer(&self, replica: Option<&Replica>) -> bool {
        matches!((&self.goal, &self.intent, replica), (Goal::Add { user, .. }, Some(intent), Some(replica))
            if replica.member.roster().joined(*user) > Some(intent.epoch()))
    }
}

impl Goal {
    pub(super) fn ends_any_embargo_on(&self) -> Option<UserId> {
        match self {
            Goal::Add { user, .. }
            | Goal::Act(Action::SetRole { user, role: Role::Admin } | Action::SetOwner(user)) => Some(*user),
            _ => None,
        }
    }

    /// The user, if it is an add that need not wait. A new admin could remove all who can lift its embargo.
    pub(super) fn may_embargo(&self, host: &dyn Host) -> Option<UserId> {
        let Goal::Add { user, role: Role::Viewer | Role::Editor } = self else { return None };
        host.federation().features.contains(Features::TEAMS).then_some(*user)
    }
}

impl Group {
    /// An admin's device of release 0.7 would promote the user without asking.
    pub(super) fn all_admins_heed_embargoes(&self, own: DeviceId) -> bool {
        self.replica.as_ref().map(|replica| replica.member.roster()).is_some_and(|roster| {
            let is_admin =
                |device| roster.user_of(device).and_then(|user| roster.role(user)) == Some(Role::Admin);
            roster.oldest_rules() >= EMBARGO_RULES
                || roster.devices_behind(EMBARGO_RULES).all(|device| device == own || !is_admin(device))
        })
    }

    /// Returns when to ask again.
    pub(super) fn ask_about_embargoes(&mut self, context: &mut Context) -> Option<Time> {
        let (group, roster) = (self.id(), self.replica.as_ref().map(|replica| replica.member.roster()));
        let (mut next_at, mut is_stuck, mut owed) = (None::<Time>, false, None);
        for wish in self.wishes.values_mut() {
            let Some(user) = wish.user_to_ask_about(context, roster) else { continue };
            let owed = owed.get_or_insert_with(|| context.host.awaiting_lifts(group));
            let is_lifting = owed.users.iter().any(|it| it.user == user)
                || context.changes.is_posting_to(Topic::Lifts(group));
            // A promotion is asked about afresh when that has ended, since the device may have had to give up.
            if is_lifting && !matches!(wish.goal, Goal::Add { .. }) {
                wish.embargo_question = EmbargoQuestion::Unasked;
                continue;
            }
            let mut retry = match wish.embargo_question {
                EmbargoQuestion::Asked(retry) => retry,
                _ => Retry::default(),
            };
            if retry.fire(context.host, FIRST_POLL, LONGEST_RETRY) {
                is_stuck |= retry.calls_for_another_relay(QUESTIONS_PER_RELAY);
                ask(context.host, group, EpochRequest::AskEmbargo(user));
            }
            wish.embargo_question = EmbargoQuestion::Asked(retry);
            next_at = next_at.into_iter().chain([retry.at()]).min();
        }
        if is_stuck {
            context.host.report_stuck();
        }
        next_at
    }

    /// A relay that lacks the user's add knows nothing of its embargo.
    pub(super) fn handle_embargo_answer(
        &mut self,
        context: &mut Context,
        user: UserId,
        epoch: u64,
        stands: bool,
    ) {
        if self.replica.as_ref().and_then(|replica| replica.member.roster().joined(user)) > Some(epoch) {
            return;
        }
        let is_asked = |wish: &Wish| matches!(wish.embargo_question, EmbargoQuestion::Asked(_));
        let is_own = user == context.account.identity().user();
        let is_about_user = |goal: &Goal| match goal {
            Goal::Join(_) => is_own,
            goal => goal.ends_any_embargo_on() == Some(user),
        };
        for id in self.wish_ids(|wish| is_about_user(&wish.goal) && is_asked(wish)) {
            let (is_kept, Some(wish)) = (self.is_kept(), self.wishes.get_mut(&id)) else { continue };
            if !stands || matches!(wish.goal, Goal::Add { .. }) {
                wish.embargo_question = EmbargoQuestion::Answered;
            } else if let (Goal::Join(_), EmbargoQuestion::Asked(retry)) =
                (&wish.goal, &mut wish.embargo_question)
            {
                // The relay has answered, and another would say the same.
                *retry = Retry::after(context.host, FIRST_RETRY);
            } else if is_kept {
                let why = "that user's add has not ended, and cannot while the group is deleted";
                self.end_wish(context, id, Part::Refused(Refused(why.into())));
            }
        }
    }

    /// When the user's add stops waiting for the boards. `None` until it has been looked up.
    pub(super) fn embargo_at(&self, user: UserId) -> Option<Time> {
        self.directories.get(&user).map(|(_, looked_up_at)| *looked_up_at + PREPARED_WITHIN)
    }

    pub(super) fn next_embargo_at(&self, context: &Context) -> Option<Time> {
        let unsigned = self.wishes.values().filter(|wish| wish.intent.is_none());
        let times = unsigned.filter_map(|wish| self.embargo_at(wish.goal.may_embargo(context.host)?));
        times.filter(|at| context.host.clock().now < *at).min()
    }

    pub(super) fn has_many_admins(&self) -> bool {
        let users = self.replica.iter().flat_map(|replica| replica.member.roster().users());
        users.filter(|(_, role)| *role == Role::Admin).count() > FEW_ADMINS
    }

    /// Call it before the wish's part ends.
    pub(super) fn handle_added(&self, context: &mut Context, id: u64, wish: &Wish) {
        let (Goal::Add { user, .. }, group, change) = (&wish.goal, self.id(), wish.change) else { return };
        // A copy of the device may have signed it.
        let may_have_embargo = wish.goal.may_embargo(context.host).is_some()
            && wish.intent.as_ref().is_none_or(Intent::has_embargo);
        if (may_have_embargo
            || wish.was_forestalled && context.host.federation().features.contains(Features::TEAMS))
            && let Some(joined) = self.replica.as_ref().and_then(|it| it.member.roster().joined(*user))
        {
            change.into_iter().for_each(|change| context.changes.add_part(context.host, change));
            context.host.owe_lift(group, id, Unlifted { user: *user, joined, change }, wish.rank);
        }
    }
}
