//! Whether a request of the device's own is about to take the group's keys from someone.

use tessellate_group::{Action, Identity};

use super::{Goal, Group};

impl Group {
    /// Edits wait for such a wish. So it leaves out any that waits for edits in turn, or for another member.
    pub fn is_shutting_out(&self, own: &Identity, with_revocations: bool) -> bool {
        let (mut follows_own_end, mut follows_new_link) = (false, false);
        let hopeless_until = self.own_end_is_hopeless_until(own.user());
        self.wishes.iter().any(|(id, wish)| {
            let awaits_own_end = follows_own_end && *id >= hopeless_until;
            match &wish.goal {
                Goal::Act(Action::Revoke(revocation)) => {
                    with_revocations && !revocation.is_of_code() && !revocation.disowns(&own.credential)
                }
                goal if goal.ends_writing(own.user()) => {
                    follows_own_end |= wish.intent.is_none() || self.is_leave_lodged;
                    false
                }
                Goal::Invite { .. } => {
                    follows_new_link |= wish.intent.is_none();
                    false
                }
                goal @ Goal::Act(Action::RevokeInvite(_)) if follows_new_link => {
                    !awaits_own_end && self.revokes_an_open_link(goal)
                }
                goal => !awaits_own_end && goal.shuts_out_a_reader(),
            }
        })
    }
}
