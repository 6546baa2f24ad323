//! Wishes that only newer rules know. An admin who has one accepts those, whichever devices that leaves behind.

use tessellate_group::{Action, Reason, Role, Roster, Seat};

use super::wishes::Wish;
use super::{Context, Goal, Group};
use crate::changes::Part;

/// A device that is in use rotates its keys every week.
const OWNER_ABSENT_S: u64 = 30 * 24 * 3600;

impl Group {
    /// Whether only devices of an absent owner keep an admin's group from these rules. They may stay away for good.
    pub(super) fn is_held_back_by_owner(&self, context: &Context, rules: u16) -> bool {
        let (Some(replica), Some(today)) = (&self.replica, context.host.date()) else { return false };
        let roster = replica.member.roster();
        let is_absent = |seat: &Seat| {
            Some(seat.user) == roster.owner()
                && (1..today.saturating_sub(OWNER_ABSENT_S)).contains(&seat.keyed_unix_s)
        };
        self.info().role == Some(Role::Admin)
            && !self.is_kept()
            && roster.oldest_rules() < rules
            && roster.owner().is_some()
            && roster.newest_rules() < rules
            && roster.devices_behind(rules).all(|device| roster.seat(device).is_some_and(is_absent))
    }

    pub(super) fn prepare_for_purge(&mut self, context: &mut Context) {
        let ends_boards = |wish: &Wish| {
            wish.intent.is_none()
                && (matches!(&wish.goal, Goal::Act(Action::Purge(boards)) if !boards.is_empty())
                    || matches!(wish.goal, Goal::Act(Action::Detach { .. } | Action::Adopt(_))))
        };
        self.wish_ids(ends_boards).into_iter().for_each(|id| self.accept_rules_for(context, id));
    }

    /// Ends the wish if the user is no admin.
    pub(super) fn accept_rules_for(&mut self, context: &mut Context, id: u64) {
        let Goal::Act(action) = &self.wishes[&id].goal else { return };
        let (rules, own) = (action.first_rules(), context.account.identity().user());
        let Some(roster) = self.member(context.host, context.account).map(|it| it.roster()) else { return };
        let accepts_rules = |wish: &Wish| matches!(wish.goal, Goal::Act(Action::AcceptRules(_)));
        if roster.role(own) != Some(Role::Admin) {
            self.end_wish(context, id, Part::Refused(Reason::NotAllowed.into()));
        } else if roster.newest_rules() < rules && !self.wishes.values().any(accepts_rules) {
            self.wish(context, Goal::Act(Action::AcceptRules(rules)), None);
        }
    }

    /// Whether relays would turn the action away, since the group's rules are too old for it.
    pub(super) fn is_too_old_for(&self, action: &Action) -> bool {
        let is_too_old = |roster: &Roster| roster.newest_rules() < action.first_rules();
        action.first_rules() > 1 && self.replica.as_ref().is_some_and(|it| is_too_old(it.member.roster()))
    }
}
