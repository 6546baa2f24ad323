//! Adding a user under an embargo, in place of waiting for the boards' renewals.

use tessellate_group::{Intent, Role};
use tessellate_wire::ids::RELAYS;
use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::{Features, Time, UserId};

use super::wishes::Wish;
use super::{Context, Goal, Group};
use crate::timers::PREPARED_WITHIN;
use crate::{Host, Unlifted};

/// With more, sharers take turns to renew.
const FEW_ADMINS: usize = 2;

/// Two relays that are cut off can save edits. They would not show the user any for as long as they lacked its lift.
pub(super) fn can_spread_lifts(host: &dyn Host) -> bool {
    host.reachable().len() + SAVED_RELAYS > RELAYS
}

impl Goal {
    /// The user, if it is an add that need not wait. A new admin could remove all who can lift its embargo.
    pub(super) fn may_embargo(&self, host: &dyn Host) -> Option<UserId> {
        let Goal::Add { user, role: Role::Viewer | Role::Editor } = self else { return None };
        host.federation().features.contains(Features::TEAMS).then_some(*user)
    }
}

impl Group {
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
        if wish.goal.may_embargo(context.host).is_some()
            && wish.intent.as_ref().is_none_or(Intent::has_embargo)
            && let Some(joined) = self.replica.as_ref().and_then(|it| it.member.roster().joined(*user))
        {
            change.into_iter().for_each(|change| context.changes.add_part(context.host, change));
            context.host.owe_lift(group, id, Unlifted { user: *user, joined, change }, wish.rank);
        }
    }
}
