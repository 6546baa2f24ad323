//! What a company does as the owner of its groups.

use tessellate_device::membership::Change;

use crate::{ChangeId, Client, Group, GroupId, Pending, Result, Role, UserId};

impl Client {
    /// Like [`Client::create_group_with`], for a group that has an owner from its first epoch on. The owner may be this
    /// user, and need not be online.
    pub async fn create_owned_group(
        &self,
        title: &str,
        owner: UserId,
        members: &[(UserId, Role)],
    ) -> Result<(Group, Pending)> {
        self.found(title, Some(owner), members).await
    }

    /// Removes the user from every group that this user owns, deleted ones too. Where that leaves no admin but the
    /// owner, the successor becomes one, and is added if need be. [`Client::outcome`] waits for the end.
    pub fn offboard(&self, user: UserId, successor: Option<UserId>) -> Result<ChangeId> {
        self.with_membership(|membership, host| Ok(membership.offboard(host, user, successor)?))
    }

    /// The groups in which an offboarding is not yet known to hold.
    pub fn groups_awaiting(&self, offboarding: ChangeId) -> Result<Vec<GroupId>> {
        self.shared.read(|state| Ok(state.device.membership().groups_awaiting(offboarding)?))
    }
}

impl Group {
    /// An admin gives the group an owner, or the owner passes it on. The user is added if need be.
    /// Members' devices of release 0.7 can then do nothing in the group until they are upgraded.
    pub fn set_owner(&self, user: UserId) -> Result<Pending> {
        self.change(Change::SetOwner { user })
    }

    /// The owner brings a deleted group back as it was, until its [`kept_until_unix_s`](crate::GroupInfo).
    pub fn undelete(&self) -> Result<Pending> {
        self.change(Change::Undelete)
    }
}
