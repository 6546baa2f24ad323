//! Leaving a group, which only another member can commit.
//!
//! That may take days. So once relays hold the request, the device stops pressing for it, and neither it
//! nor the changes behind it hold up a sync.

use std::collections::BTreeSet;

use tessellate_group::{Action, Outcome, Reason, Transition};

use super::wishes::Wish;
use super::{Context, Goal, Group};
use crate::refused::LEAVE_LAPSED;
use crate::{Asked, Change, Refused};

impl Group {
    /// Call whenever the wishes or the roster may have changed.
    pub(super) fn review_leaving(&mut self, context: &mut Context) {
        let saved = self.wishes.values().find(|wish| wish.is_leave() && wish.is_saved);
        let device = context.account.identity().device();
        // A request that would be refused, such as the last admin's, is the device's own to commit.
        self.is_leave_lodged = saved.and_then(|wish| wish.intent.clone()).is_some_and(|intent| {
            let member = self.member(context.host, context.account);
            member.is_some_and(|member| member.roster().would_unseat(&intent, device))
        });
    }

    /// How many changes wait for nothing but another member.
    pub fn lodged_changes(&self) -> usize {
        let lodged = self.wishes.iter().filter(|(id, _)| self.is_lodged(**id));
        lodged.filter_map(|(_, wish)| wish.change).collect::<BTreeSet<_>>().len()
    }

    pub(super) fn has_urgent_wishes(&self) -> bool {
        self.wishes.keys().any(|id| !self.is_lodged(*id))
    }

    pub(super) fn has_urgent_intents(&self) -> bool {
        self.wishes.iter().any(|(id, wish)| wish.intent.is_some() && !self.is_lodged(*id))
    }

    /// The later requests to leave that this one meets, since no join comes between.
    pub(super) fn repeated_leaves(&self, id: u64) -> impl Iterator<Item = u64> {
        let later = self.wishes.range(id + 1..).take_while(|(_, wish)| !matches!(wish.goal, Goal::Join(_)));
        later.filter(|(_, wish)| wish.is_leave()).map(|(later, _)| *later)
    }

    /// A revoked device's leave may be a thief's, and so lapses. That device cannot tell its user, so the others do.
    pub(super) fn report_lapsed_leave(&self, context: &mut Context, epoch: &Transition) {
        let is_revoked_sibling = |device| {
            let directory = &context.account.directory;
            directory
                .holders()
                .any(|held| held.device() == Some(device) && directory.is_disowned(&held.credential))
        };
        let has_lapsed = epoch.effects.iter().zip(&epoch.outcomes).any(|(effect, (_, outcome))| {
            effect.is_leave
                && *outcome == Outcome::Refused(Reason::NotMember)
                && is_revoked_sibling(effect.author)
        });
        if has_lapsed && self.is_seated() && !self.info().is_leaving {
            let (asked, why) = (Asked::Change(Change::Leave), Refused(LEAVE_LAPSED.into()));
            context.events.extend(context.changes.report_refused(context.host, Some(self.id()), asked, why));
        }
    }

    pub(super) fn follows_a_leave(&self, id: u64) -> bool {
        self.info().is_leaving && self.wishes.range(..id).any(|(_, wish)| wish.is_leave())
    }

    /// Whether it is the request to leave, or must wait for the outcome of that.
    fn is_lodged(&self, id: u64) -> bool {
        let wish = &self.wishes[&id];
        self.is_leave_lodged && (wish.is_leave() || wish.goal.keeps_order() && self.follows_a_leave(id))
    }
}

impl Wish {
    pub(super) fn is_leave(&self) -> bool {
        matches!(self.goal, Goal::Act(Action::Leave))
    }
}
