//! The app's calls about a group's owner. Each turns down at once what the device can tell is in vain.

use tessellate_group::{Action, Reason};
use tessellate_wire::{GroupId, UserId};

use super::group::{Founders, Goal};
use super::refused::{HAS_PUBLISHED, NEEDS_TEAMS};
use super::{ChangeId, Error, Host, Lookup, Membership, Refused, Role, Status};

impl Membership {
    /// Like [`Self::create_group_with`], with an owner from epoch 0 on. Its lookup must be answered.
    pub fn create_owned_group(
        &mut self,
        host: &mut impl Host,
        title: &str,
        owner: &Lookup,
        members: &[(Lookup, Role)],
    ) -> Result<(GroupId, ChangeId), Error> {
        self.check_owners_allowed(host)?;
        let is_other = owner.user != self.identity().user();
        let listed =
            is_other.then(|| owner.require_user()).transpose()?.map(|()| (owner.clone(), Role::Admin));
        let members = Vec::from_iter(listed.into_iter().chain(members.iter().cloned()));
        self.found_group(host, title, Founders::With(&members, Some(owner.user)))
    }

    /// Fails while the federation's groups can have no owners.
    pub fn check_owners_allowed(&self, host: &dyn Host) -> Result<(), Error> {
        self.check_rules_for(host, &Action::Undelete, "a group can have an owner")
    }

    pub(super) fn check_rules_for(&self, host: &dyn Host, action: &Action, what: &str) -> Result<(), Error> {
        let rules =
            tessellate_group::rules_in_use(self.shared.settings.newest_rules, host.federation().features);
        if rules >= action.first_rules() {
            Ok(())
        } else {
            Err(Refused(format!("{what} {NEEDS_TEAMS}")).into())
        }
    }

    pub(super) fn goals_for_owner(
        &mut self,
        host: &dyn Host,
        group: GroupId,
        user: UserId,
    ) -> Result<Vec<Goal>, Error> {
        self.check_owners_allowed(host)?;
        let own = self.identity().user();
        let roster = self.roster(host, group).ok_or(Error::NotMember)?;
        if roster.owner().is_some_and(|owner| owner != own && owner != user) {
            return Err(Refused::from(Reason::NotOwner).into());
        }
        let add = roster.role(user).is_none().then_some(Goal::Add { user, role: Role::Admin });
        Ok(add.into_iter().chain([Goal::Act(Action::SetOwner(user)), Goal::SeatRecoveryKey(user)]).collect())
    }

    pub(super) fn check_undeletion(&self, group: GroupId) -> Result<(), Error> {
        let info = self.groups.get(group).ok_or(Error::NotMember)?.info();
        match info.status {
            Status::Deleted => Err(Error::Invalid("the group had no owner, so its deletion is final".into())),
            Status::Member if info.owner != Some(self.identity().user()) => {
                Err(Refused::from(Reason::NotOwner).into())
            }
            _ => Ok(()),
        }
    }
}

impl Lookup {
    /// Like [`Self::require_user`], but the user may have deleted its account.
    pub(super) fn require_known(&self) -> Result<(), Refused> {
        let has_ended = self.directory.get().is_some_and(|found| found.ending().is_some());
        if has_ended { Ok(()) } else { self.require_user() }
    }

    /// Fails unless a majority has said that the user exists.
    pub(super) fn require_user(&self) -> Result<(), Refused> {
        let exists =
            self.directory.get().is_some_and(|found| !found.records().is_empty() && found.ending().is_none());
        if exists { Ok(()) } else { Err(Refused(format!("no user {} {HAS_PUBLISHED}", self.user))) }
    }
}
