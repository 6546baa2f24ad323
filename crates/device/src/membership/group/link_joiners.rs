//! Removing a revoked device that has joined by an invite link.
//!
//! Such a device commits its own add, so no member can vet it first. The devices of the link's maker do so afterwards.

use tessellate_group::{Access, Action, Directory, Transition};
use tessellate_wire::UserId;

use super::{Context, Goal, Group};

impl Group {
    pub(super) fn note_joiners(&mut self, context: &mut Context, transition: &Transition) {
        let (group, own) = (self.id(), context.account.identity().user());
        let Some(roster) = self.replica.as_ref().map(|replica| replica.member.roster()) else { return };
        for change in &transition.access {
            if change.before == Access::None && roster.inviter_of(change.device) == Some(own) {
                self.unchecked_joiners.insert(change.user);
                context.lookups.want(change.user, group);
            }
        }
    }

    pub(super) fn check_joiner(&mut self, context: &mut Context, user: UserId, directory: &Directory) {
        if !self.unchecked_joiners.remove(&user) || !self.is_seated() {
            return;
        }
        let Some(member) = self.member(context.host, context.account) else { return };
        let mut revocations = directory.revocations();
        revocations.retain(|revocation| member.roster().seats_any_disowned_by(revocation));
        for revocation in revocations {
            self.wish(context, Goal::Act(Action::Revoke(revocation)), None);
        }
    }
}
