//! Leaving a group, which only another member can commit.
//!
//! That may take days. So once relays hold the request, the device stops pressing for it, and it holds up no sync.

use tessellate_group::Action;

use super::wishes::Wish;
use super::{Context, Goal, Group};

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

    /// How many wishes wait for nothing but another member.
    pub fn lodged_wishes(&self) -> usize {
        self.wishes.values().filter(|wish| self.is_leave_lodged && wish.is_leave()).count()
    }

    pub(super) fn has_urgent_wishes(&self) -> bool {
        self.wishes.len() > self.lodged_wishes()
    }
}

impl Wish {
    pub(super) fn is_leave(&self) -> bool {
        matches!(self.goal, Goal::Act(Action::Leave))
    }
}
