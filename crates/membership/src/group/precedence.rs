//! Binding a wish to what the device knew when the app asked.
//!
//! The device enters every epoch between the asking and the signing, and ends the wish at the first that it would
//! undo. So an intent may name the epoch of its signing, and the roster takes over from there.

use bytes::Bytes;
use tessellate_group::{Action, Effect, Intent, Outcome, Reason, Role, Roster, Subject, Transition};
use tessellate_wire::{DeviceId, Map, UserId};

use super::guest::Way;
use super::wishes::Wish;
use super::{Context, Goal, Group};
use crate::refused::AWAY_TOO_LONG;
use crate::rows::Table;
use crate::{ChangeId, Host, Refused};

impl Group {
    /// Takes in what the epoch just entered means for each wish. Returns the outcomes that it gave them, by their ids.
    /// An outcome counts whichever copy of the store signed the intent.
    pub(super) fn weigh_epoch(&mut self, context: &mut Context, epoch: &Transition) -> Map<u64, Outcome> {
        let mut outcomes = Map::default();
        if self.wishes.is_empty() {
            return outcomes;
        }
        let (device, user) = (context.account.identity().device(), context.account.identity().user());
        let ids: Map<_, _> = self.wishes.iter().map(|(id, wish)| (wish.request(), *id)).collect();
        // The last own wish that changed each subject. Anyone else's change counts as later than all.
        let mut changed_by: Map<Subject, u64> = Map::default();
        let imposes = |effect: &Effect| effect.has_embargo && effect.changed.contains(&Subject::AnyAdmission);
        let mut later_embargoes = epoch.effects.iter().filter(|effect| imposes(effect)).count() as u32;
        for (effect, (_, outcome)) in epoch.effects.iter().zip(&epoch.outcomes) {
            let own = ids.get(&effect.request).copied().filter(|_| effect.author == device);
            for subject in &effect.changed {
                let by = changed_by.entry(*subject).or_default();
                *by = own.unwrap_or(u64::MAX).max(*by);
            }
            later_embargoes -= u32::from(imposes(effect));
            if let Some(wish) = own.and_then(|id| self.wishes.get_mut(&id)) {
                wish.rank = later_embargoes;
                wish.was_forestalled = !effect.changed.contains(&Subject::AnyAdmission)
                    && wish.is_add_of_newcomer(self.replica.as_deref());
            }
            let Some(id) = own.filter(|_| *outcome != Outcome::Refused(Reason::BadKeyUpdate)) else {
                continue;
            };
            // Another admin has added the user first, and this add has only seated a device or a key.
            let is_in_vain = matches!((&self.wishes[&id].goal, outcome), (Goal::Add { user, role }, Outcome::Committed { .. })
                if !effect.changed.contains(&Subject::Admission(*user)) && self.is_member_as_other(*user, *role));
            let outcome = if is_in_vain { Outcome::Refused(Reason::AlreadyMember) } else { outcome.clone() };
            outcomes.entry(id).or_insert(outcome);
            if let Some(change) = self.wishes[&id].change.filter(|_| effect.changed.iter().any(ends_links)) {
                context.changes.note_ended_invites(change, &epoch.ended_links);
            }
        }
        let met = self.rotations_met_by_a_copy(device, epoch);
        outcomes.extend(met.into_iter().map(|id| (id, Outcome::Committed { left_out: Vec::new() })));
        for id in self.wish_ids(|wish| wish.intent.is_none() || wish.goal.is_new_link()) {
            let (group, Some(wish)) = (self.id(), self.wishes.get_mut(&id)) else { continue };
            if wish.awaits_offboarding(context.offboardings, group) {
                // It goes by dates, and knows only of the adds that the app has asked for before it.
                if wish.goal.gives_way_to(user).iter().filter_map(|it| changed_by.get(it)).any(|by| *by < id)
                {
                    wish.known_epoch = epoch.epoch;
                    context.host.rows_mut().put(Table::Wishes.of(&(group, id)), wish);
                }
                continue;
            }
            let subjects = wish.goal.gives_way_to(user);
            let roster = self.replica.as_ref().map(|replica| replica.member.roster());
            let is_doomed = roster
                .zip(wish.intent.as_ref())
                .is_some_and(|(roster, intent)| wish.goal.is_superseded(user, roster, intent.epoch()));
            let is_open =
                outcomes.get(&id).is_none_or(|outcome| *outcome == Outcome::Refused(Reason::Superseded));
            match subjects.iter().filter_map(|subject| changed_by.get(subject)).max() {
                Some(by) if *by > id && (is_doomed || wish.intent.is_none()) => {
                    _ = outcomes.entry(id).or_insert(Outcome::Refused(Reason::Superseded))
                }
                // Release 0.3.0 signed a link beside the removals that were asked before it.
                Some(_) if is_open && is_doomed => {
                    outcomes.remove(&id);
                    wish.ask_anew(context.host, group, id);
                }
                _ => {}
            }
        }
        outcomes
    }

    /// Keys that any copy of the device has drawn since the app asked shut out whoever had a store by then.
    /// A rotation for each copy would leave the others behind each time, until the user's allowance is spent.
    fn rotations_met_by_a_copy(&mut self, device: DeviceId, epoch: &Transition) -> Vec<u64> {
        let is_decided = |intent: &Intent| epoch.outcomes.iter().any(|(id, _)| *id == intent.id());
        let rotations = self.wish_ids(|wish| matches!(wish.goal, Goal::Rotate));
        let Some(first) = rotations.first() else { return Vec::new() };
        let decided =
            self.wishes.range(first..).rfind(|(_, wish)| wish.intent.as_ref().is_some_and(is_decided));
        if let Some((&last, _)) = decided {
            for (_, wish) in self.wishes.range_mut(..=last).filter(|(id, _)| rotations.contains(id)) {
                wish.asked_before.get_or_insert(epoch.epoch);
            }
        }
        let committed = epoch.effects.iter().zip(&epoch.outcomes).filter(|(effect, (_, outcome))| {
            effect.author == device && matches!(outcome, Outcome::Committed { .. })
        });
        let drawn_in = committed.filter_map(|(effect, _)| effect.rotation_of).max();
        self.wish_ids(|wish| wish.asked_before.is_some() && wish.asked_before <= drawn_in)
    }

    /// The joins that waited for this leave were asked for knowing of it.
    pub(super) fn rebase_joins_after(&mut self, host: &mut dyn Host, leave: u64) {
        let (group, epoch) = (self.id(), self.info().epoch);
        for (id, wish) in
            self.wishes.range_mut(leave..).filter(|(_, wish)| matches!(wish.goal, Goal::Join(_)))
        {
            wish.known_epoch = epoch;
            host.rows_mut().put(Table::Wishes.of(&(group, *id)), wish);
        }
    }

    /// Whether the user has left since the app asked to join. A device outside the group has only its clock to go by,
    /// so it compares ages, which a wrong date does not change.
    pub(super) fn would_undo_a_leave(&self, context: &Context, way: Way) -> Option<bool> {
        let Way::Link(id) = way else { return None };
        let (wish, guest) = (self.wishes.get(&id)?, self.guests.get(way)?);
        let (epoch, unix_s) =
            guest.replica.as_ref()?.member.roster().leave_of(context.account.identity().user())?;
        let age_s = age_s(context, Some(wish.asked_on).filter(|date| *date > 0), wish.change);
        let is_older = age_s > context.host.date()?.saturating_sub(unix_s);
        Some(wish.known_epoch < epoch && guest.seated_in()? <= epoch && is_older)
    }

    pub(super) fn is_member_as_other(&self, user: UserId, role: Role) -> bool {
        let held = self.replica.as_ref().and_then(|replica| replica.member.roster().role(user));
        held.is_some_and(|held| held != role)
    }

    /// The device has skipped from the epoch `left` to a checkpoint with this roster.
    pub(super) fn weigh_skipped_epochs(&mut self, context: &mut Context, roster: &Roster, left: u64) {
        let (user, group) = (context.account.identity().user(), self.id());
        let goes_by_dates = |wish: &Wish| wish.awaits_offboarding(context.offboardings, group);
        for id in self.wish_ids(|wish| wish.intent.is_none() && !goes_by_dates(wish)) {
            let goal = &self.wishes[&id].goal;
            let may_be_taken_back = matches!(goal, Goal::Add { user, .. } if roster.role(*user).is_none())
                && roster.may_have_removed_in_vain(left);
            let is_known = roster.remembers(left) && !may_be_taken_back;
            let why = match goal.is_superseded(user, roster, left) {
                true => Reason::Superseded.into(),
                false if is_known || goal.gives_way_to(user).is_empty() => continue,
                false => Refused(AWAY_TOO_LONG.into()),
            };
            self.end_wish(context, id, goal.refused(why));
        }
    }
}

impl Goal {
    fn is_new_link(&self) -> bool {
        matches!(self, Goal::Invite { .. } | Goal::Act(Action::CreateInvite { .. }))
    }

    pub(super) fn is_superseded(&self, asker: UserId, roster: &Roster, known: u64) -> bool {
        self.gives_way_to(asker).into_iter().any(|subject| roster.has_changed_since(subject, known))
    }

    fn gives_way_to(&self, asker: UserId) -> Vec<Subject> {
        match self {
            Goal::Act(action) | Goal::Invite { action, .. } => action.gives_way_to(asker),
            &Goal::Add { user, role } => {
                Action::Add { user, role, packages: Vec::new(), revocations: Vec::new() }.gives_way_to(asker)
            }
            Goal::SetTitle(_) => Action::SetTitle { epoch: 0, sealed: Bytes::new() }.gives_way_to(asker),
            Goal::SetName(_) => Action::SetName { epoch: 0, sealed: Bytes::new() }.gives_way_to(asker),
            _ => Vec::new(),
        }
    }
}

/// How long ago the app asked, by [`Host::own_date`]. Earlier releases dated only the change.
pub(super) fn age_s(context: &Context, asked_on: Option<u64>, change: Option<ChangeId>) -> u64 {
    match (asked_on, change.and_then(|change| context.changes.ledger.get(change))) {
        (None, Some(info)) => context.host.clock().unix_s.saturating_sub(info.asked_unix_s),
        _ => context.host.own_date().saturating_sub(asked_on.unwrap_or(0)),
    }
}

fn ends_links(subject: &Subject) -> bool {
    matches!(subject, Subject::EndOfLinks | Subject::Removal(_) | Subject::Demotion(..))
}
