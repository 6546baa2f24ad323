//! Leaving a group, which only another member can commit.
//!
//! That may take days. So once relays hold the request, the device stops pressing for it, and neither it
//! nor the changes behind it hold up a sync.

use std::collections::BTreeSet;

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
