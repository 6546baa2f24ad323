//! Work that the device has begun for others, and that nobody would finish if it were erased.

use tessellate_group::PackageKind;

use super::Membership;
use super::group::Group;

impl Membership {
    /// Whether a change is waiting, or the device owes anyone a seat, a revocation, keys or an invitation.
    /// Upkeep of its own keys and name does not count, since those end with the device.
    pub fn owes_work(&self) -> bool {
        let own_label = self.shared.account.labels.in_flight();
        let owes_others = self.owes_seats()
            || self.groups.any(Group::has_chores_for_others)
            || self.shared.changes.mail_in_flight().any(|digest| Some(digest) != own_label);
        self.changes().any(|change| change.outcome.is_none()) || owes_others && self.may_act()
    }

    /// Like [`Self::is_account_settled`], and no device that this one links needs it any more.
    pub fn is_account_published(&self) -> bool {
        self.is_account_settled() && !(self.owes_seats() && self.may_act())
    }

    /// Whether it lists no group, and relays have yet to answer for one to which its user has been invited.
    pub fn awaits_first_group(&self) -> bool {
        self.confirmed_groups().next().is_none() && self.groups.any(Group::is_getting_in)
    }

    /// Like [`Self::is_account_published`], and it has read its user's mail since it was last offline, and has a majority in reach.
    pub fn is_account_synced(&self) -> bool {
        let is_fresh = self.has_majority && self.shared.stale.is_empty();
        (is_fresh || !self.may_act()) && self.is_account_published()
    }

    /// Whether a link code of this device's, or the device that has used it, lacks a seat that this one can give.
    fn owes_seats(&self) -> bool {
        let (account, user) = (&self.shared.account, self.identity().user());
        let is_linking = account.directory.holders().any(|held| {
            held.kind == PackageKind::Code
                && held.credential.certifier() == self.identity().credential
                && held.device().is_some_and(|code| !self.has_expired(code))
        });
        let may_find_more = || {
            self.shared.changes.is_posting_to(account.keys_topic())
                || self.shared.lookups.is_wanted_by_a_group(user)
                || self.groups.any(Group::may_find_chores)
        };
        !account.codes.unpublished.is_empty()
            || self.groups.any(Group::is_seating_linked)
            || is_linking && may_find_more()
    }

    pub(super) fn may_act(&self) -> bool {
        !self.is_revoked() && !self.standing().is_turned_down()
    }
}
