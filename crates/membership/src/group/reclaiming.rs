//! Asking for a seat that a thief has taken.
//!
//! A device does so whenever it has a pardon, and has lost a seat in a group that its user is still in. The order in
//! which it has learned those things does not matter.

use super::{Context, Group};
use crate::account::Account;
use crate::{Host, Status};

impl Group {
    pub fn reclaim_seat(&mut self, context: &mut Context) {
        let now = context.account.trust_changes;
        if self.info().status == Status::Removed
            && self.reclaimed_at.replace(now) != Some(now)
            && context.account.pardon().is_some()
            && self.has_kept_user(context.host, context.account)
        {
            self.seeking.iter_mut().for_each(|seeking| seeking.forget_knock());
            self.handle_invitation(u64::MAX);
        }
    }

    /// Whether the user is a member in the last roster that the device has seen.
    pub(super) fn has_kept_user(&mut self, host: &dyn Host, account: &Account) -> bool {
        let is_listed =
            self.member(host, account).map(|held| held.roster().role(account.identity().user()).is_some());
        is_listed.unwrap_or(self.summary.was_cleared_with_user)
    }
}
