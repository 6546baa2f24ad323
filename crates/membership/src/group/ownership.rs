//! Giving a group an owner, and being in an owned group that is deleted and kept.
//!
//! The device stays a member of a kept group, and so follows its epochs to any undeletion. Boards and the app are
//! shown a deleted one.

use serde::{Deserialize, Serialize};
use tessellate_group::{Action, Reason, Role, Roster};
use tessellate_wire::UserId;

use super::wishes::Wish;
use super::{Context, Goal, Group};
use crate::changes::Part;
use crate::refused::HAS_LAPSED;
use crate::rows::Table;
use crate::{Asked, Change, Event, GroupInfo, Host, Refused, Status};

/// The stored copy of what `info` has no room for.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Ownership {
    owner: Option<UserId>,
    kept_until: Option<u64>,
    /// The app has cleared the kept group, of which only the keys and the roster are left.
    pub is_cleared: bool,
    /// The user whose offboarding may have left the group with no admin but its owner. A later one names the successor.
    pub unreplaced: Option<UserId>,
}

impl Ownership {
    pub fn follow(&mut self, roster: &Roster, status: Status) {
        let kept_until = roster.kept_until().filter(|_| status == Status::Member);
        *self = Ownership { owner: roster.owner(), kept_until, ..*self };
        self.is_cleared &= roster.kept_until().is_some();
    }
}

impl Group {
    /// The group as boards and the app know it.
    pub fn shown(&self) -> &GroupInfo {
        self.shown.as_deref().unwrap_or(self.info())
    }

    pub fn is_kept(&self) -> bool {
        self.info().status == Status::Member && self.summary.ownership.kept_until.is_some()
    }

    /// Whether the device has yet to hear in this session that the group is still deleted.
    pub(super) fn may_be_undeleted(&self) -> bool {
        self.is_kept() && self.nudge.as_ref().is_some_and(|nudge| nudge.awaits_epochs())
    }

    /// Whether no epoch can follow any more, by the relay's word and the date.
    pub(super) fn has_lapsed(&self, host: &dyn Host) -> bool {
        let is_late =
            || self.summary.ownership.kept_until.zip(host.date()).is_some_and(|(end, now)| now > end);
        self.is_kept() && is_late() && !self.may_be_undeleted() && !self.catch_up.is_behind()
    }

    /// Call it whenever `info` has changed.
    pub(super) fn show(&mut self) {
        let kept_until_unix_s = self.summary.ownership.kept_until.filter(|_| self.is_kept());
        self.summary.info.owner = self.summary.ownership.owner;
        self.shown = kept_until_unix_s.map(|_| {
            let (status, role) = (Status::Deleted, None);
            Box::new(GroupInfo { status, role, kept_until_unix_s, ..self.info().clone() })
        });
    }

    /// Tells of a deletion or an undeletion, and ends the wishes that would wait in vain.
    pub(super) fn review_keeping(&mut self, context: &mut Context) {
        let (group, epoch, is_kept) = (self.id(), self.info().epoch, self.is_kept());
        match (std::mem::replace(&mut self.is_reported_kept, is_kept), is_kept) {
            (false, true) => context.events.push_back(Event::Removed { group, epoch }),
            (true, false) if self.is_seated() => context.events.push_back(Event::Joined { group }),
            _ => {}
        }
        if self.summary.ownership.is_cleared && !is_kept {
            // The user has been removed meanwhile.
            self.finish_clearing(context);
        }
        let has_lapsed = self.has_lapsed(context.host);
        let needs_boards = |wish: &Wish| {
            use Goal::{Add, Invite, Join, SetName, SetTitle};
            wish.intent.is_none()
                && matches!(wish.goal, Add { .. } | Invite { .. } | Join(_) | SetName(_) | SetTitle(_))
        };
        for id in self.wish_ids(|wish| has_lapsed || is_kept && needs_boards(wish)) {
            let part = match &self.wishes[&id].goal {
                Goal::Act(Action::Revoke(_)) => Part::Done,
                Goal::Act(Action::Undelete) => Part::Refused(Refused(HAS_LAPSED.into())),
                goal => goal.refused(Reason::Deleted.into()),
            };
            self.end_wish(context, id, part);
        }
        if has_lapsed {
            (self.nudge, self.lockout, self.checkpoint, self.upkeep) = Default::default();
        }
    }

    /// The relay has no seat for the device in the epoch that the device is in, so it has erased the group.
    pub(super) fn handle_lapse(&mut self, context: &mut Context, epoch: Option<u64>) {
        if self.is_kept() && epoch == Some(self.info().epoch) {
            self.nudge = None;
            if self.summary.ownership.is_cleared && self.has_lapsed(context.host) {
                self.summary_mut().info.status = Status::Deleted;
                self.finish_clearing(context);
            }
        }
    }

    fn finish_clearing(&mut self, context: &mut Context) {
        self.clear(context.host, context.account);
        let rows = context.host.rows_mut();
        [Table::Members, Table::Epochs].iter().for_each(|table| rows.delete_all(&table.of(&self.id())));
        rows.shred();
    }

    /// Whether the wish adds a user whom its change is to make the owner, and the rules can do both in one step.
    pub(super) fn is_adding_owner(&self, id: u64) -> bool {
        let add = &self.wishes[&id];
        let is_naming =
            |it: &Wish| it.change == add.change && matches!(it.goal, Goal::Act(Action::SetOwner(_)));
        matches!(add.goal, Goal::Add { .. })
            && self.wishes.range(id..).nth(1).is_some_and(|(_, next)| is_naming(next))
            && self.replica.as_ref().is_some_and(|it| it.member.roster().is_on_seventh())
    }

    pub(super) fn prepare_for_owner(&mut self, context: &mut Context) {
        // The add gives way with the naming that it is for.
        let is_in_vain = |change| {
            let asked = context.changes.ledger.get(change).map(|info| &info.asked);
            matches!(asked, Some(Asked::Change(Change::SetOwner { .. })))
                && context.changes.has_refused_part(change)
        };
        for id in self.wish_ids(|wish| wish.intent.is_none() && wish.change.is_some_and(is_in_vain)) {
            self.end_wish(context, id, Part::Done);
        }
        let is_naming =
            |wish: &Wish| wish.intent.is_none() && matches!(wish.goal, Goal::Act(Action::SetOwner(_)));
        for id in self.wish_ids(is_naming) {
            let Goal::Act(Action::SetOwner(user)) = self.wishes[&id].goal else { continue };
            if self.is_adding(user) || self.catch_up.is_behind() {
                continue;
            }
            let is_admin = self.info().role == Some(Role::Admin);
            let has_added = self.wishes[&id].change.is_some_and(|it| context.changes.has_committed_part(it));
            let Some(roster) = self.member(context.host, context.account).map(|it| it.roster()) else {
                return;
            };
            if has_added && roster.owner() == Some(user) {
                self.end_wish(context, id, Part::Done);
            } else if is_admin && roster.role(user).is_none() {
                // The add has said why.
                self.end_wish(context, id, Part::NotAdded { user, why: Reason::UnknownTarget.into() });
            } else {
                self.accept_rules_for(context, id);
            }
        }
    }
}
