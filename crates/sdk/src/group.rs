//! A group's members, and changes to them.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::FutureExt;
use tessellate_device::membership::{self, Change};
use tokio::sync::oneshot;

use crate::shared::Core;
use crate::{Client, Committed, DeviceId, Error, GroupId, GroupInfo, InviteInfo, InviteLink};
use crate::{MemberInfo, Result, Role, Status, UserId};

/// Questions are answered from the newest epoch that the device has entered.
#[derive(Clone)]
pub struct Group {
    pub(crate) client: Client,
    pub(crate) id: GroupId,
}

/// The outcome of something that the device has taken on. Dropping this cancels nothing.
#[derive(Debug)]
pub struct Pending<T = Committed>(pub(crate) oneshot::Receiver<Result<T>>);

impl Group {
    pub fn id(&self) -> GroupId {
        self.id
    }

    /// Joins the group if invited, and waits until no epoch or change that the device knows of is outstanding.
    /// Fails with [`Error::NotMember`] if the device then turns out not to be in the group.
    pub async fn sync(&self) -> Result<GroupInfo> {
        self.start_sync()?;
        self.client.shared.wait_for(|state| self.settled_info(&state.device)).await
    }

    /// Waits until the device is a member, however long it takes someone to add it.
    pub async fn joined(&self) -> Result<GroupInfo> {
        self.start_sync()?;
        let is_member = |info: &&GroupInfo| info.status == Status::Member;
        let joined = |device: &Core| device.membership().group(self.id).filter(is_member).cloned();
        self.client.shared.wait_for(|state| Ok(joined(&state.device))).await
    }

    /// `None` if the device has never heard of the group.
    pub fn info(&self) -> Result<Option<GroupInfo>> {
        self.client.shared.read(|state| Ok(state.device.membership().group(self.id).cloned()))
    }

    pub fn members(&self) -> Result<Vec<MemberInfo>> {
        self.client.with_membership(|membership, host| Ok(membership.members(host, self.id)))
    }

    /// The user of a device that is in the group or once could write to it, such as an edit's author.
    pub fn user_of(&self, device: DeviceId) -> Result<Option<UserId>> {
        self.client.with_membership(|membership, host| Ok(membership.user_of(host, self.id, device)))
    }

    /// The epoch that gave the device its present seat. `None` if it has none.
    pub fn seated_in(&self, device: DeviceId) -> Result<Option<u64>> {
        self.client.with_membership(|membership, host| Ok(membership.seated_in(host, self.id, device)))
    }

    /// Adds every device of each user, online or not. [`Committed::left_out`] names any who could not be added.
    /// They are members as soon as that commits. It ends once they can read every board with nobody else online.
    pub fn add(&self, users: &[UserId], role: Role) -> Result<Pending> {
        self.change(Change::Add { users: users.to_vec(), role })
    }

    /// Removes every device of the user, and ends the open invite links, since the user may have seen them.
    /// [`Committed::ended_invites`] names those.
    pub fn remove(&self, user: UserId) -> Result<Pending> {
        self.change(Change::Remove { user })
    }

    /// Like [`Group::remove`], but ends only the links that the user made or joined by. If it has seen another,
    /// it can derive the group's keys until that one ends.
    pub fn remove_keeping_invites(&self, user: UserId) -> Result<Pending> {
        self.change(Change::RemoveKeepingLinks { user })
    }

    /// Asks which relays already hold an epoch, and so enforce its removals.
    /// [`MembershipEvent::Enforced`](crate::MembershipEvent::Enforced) answers.
    pub fn ask_enforced(&self, epoch: u64) -> Result<()> {
        self.client.with_membership(|membership, host| {
            membership.ask_enforced(host, self.id, epoch);
            Ok(())
        })
    }

    pub fn set_role(&self, user: UserId, role: Role) -> Result<Pending> {
        self.change(Change::SetRole { user, role })
    }

    /// Relays cannot read the title.
    pub fn set_title(&self, title: &str) -> Result<Pending> {
        self.change(Change::SetTitle { title: title.into() })
    }

    /// Gives this user a name in [`Group::members`]. Any member may, and relays cannot read it.
    pub fn set_name(&self, name: &str) -> Result<Pending> {
        self.change(Change::SetName { name: name.into() })
    }

    /// Replaces this device's keys in the group. That also happens on a schedule.
    /// After a theft, revoke the device instead: a copy of its store can ask to be let back in.
    pub fn rotate(&self) -> Result<Pending> {
        self.change(Change::Rotate)
    }

    /// Commits once another member is online, since a device cannot make the keys that shut it out.
    /// An app need not wait for that: [`GroupInfo::is_leaving`] is set at once, and after [`Group::sync`]
    /// relays hold the request, so that it takes effect even if this device never returns.
    pub fn leave(&self) -> Result<Pending> {
        self.change(Change::Leave)
    }

    /// Ends the group for every member. If it has an owner, that can [take this back](Group::undelete) for 30 days.
    pub fn delete(&self) -> Result<Pending> {
        self.change(Change::Delete)
    }

    /// Erases a group that was left or deleted from this device: its boards, attachments and keys.
    /// It fails while the device holds refused work, until [`Group::discard_refused`].
    /// Drop each [`Board`](crate::Board) first. They leave the store's files moments later, and before the client has closed.
    pub fn clear(&self) -> Result<()> {
        self.client.shared.act(|state| {
            if state.open_boards.keys().any(|id| id.group == self.id) {
                return Err(membership::Error::Invalid("the group's board is still open".into()).into());
            }
            Ok(state.device.clear_group(self.id)?)
        })
    }

    /// Whoever holds the link can [join](Client::join), from when the change commits until it expires.
    pub fn create_invite(&self, role: Role, valid_for: Duration) -> Result<(InviteLink, Pending)> {
        self.client.request(|membership, host| membership.create_invite(host, self.id, role, valid_for))
    }

    /// The same with a limit on its uses, or for a link that stays open when a member leaves.
    pub fn create_invite_with(
        &self,
        role: Role,
        valid_for: Duration,
        terms: membership::LinkTerms,
    ) -> Result<(InviteLink, Pending)> {
        self.client
            .request(|membership, host| membership.create_invite_with(host, self.id, role, valid_for, terms))
    }

    pub fn invites(&self) -> Result<Vec<InviteInfo>> {
        self.client.with_membership(|membership, host| Ok(membership.invites(host, self.id)))
    }

    /// The link itself, if this device made it and it is open or waiting to be.
    pub fn invite_link(&self, invite: DeviceId) -> Result<Option<InviteLink>> {
        self.client.with_membership(|membership, host| Ok(membership.invite_link(host, self.id, invite)))
    }

    /// Those who have joined by the link stay.
    pub fn revoke_invite(&self, invite: DeviceId) -> Result<Pending> {
        self.change(Change::RevokeInvite { invite })
    }

    pub(crate) fn change(&self, change: Change) -> Result<Pending> {
        self.client.request_change(|membership, host| membership.change(host, self.id, change))
    }

    pub(crate) fn start_sync(&self) -> Result<()> {
        self.client.with_membership(|membership, host| {
            membership.sync(host, self.id);
            Ok(())
        })
    }

    /// `None` while something is outstanding.
    pub(crate) fn settled_info(&self, device: &Core) -> Result<Option<GroupInfo>> {
        let info = device.membership().group(self.id);
        match info.map(|info| info.status) {
            Some(Status::Forked) => Err(membership::Error::Forked.into()),
            _ if info.is_some_and(|info| info.needs_upgrade) => Err(membership::Error::NeedsUpgrade.into()),
            // Its search for a way in would never end.
            Some(Status::Creating | Status::Joining | Status::Removed)
                if !device.membership().is_in_step(self.id)
                    && device.membership().standing().is_turned_down() =>
            {
                Err(Error::TurnedDown(device.membership().standing()))
            }
            _ if !device.membership().is_in_step(self.id) => Ok(None),
            Some(Status::Member) => Ok(info.cloned()),
            Some(Status::Creating) => Ok(None),
            Some(Status::Joining | Status::Removed | Status::Deleted) | None => Err(Error::NotMember),
        }
    }
}

impl Pending {
    /// Call it before a turn can report the outcome.
    pub(crate) fn of(state: &mut crate::shared::State, change: crate::ChangeId) -> Pending {
        let (waiter, outcome) = oneshot::channel();
        state.outcomes.insert(change, waiter);
        Pending(outcome)
    }
}

impl<T> Future for Pending<T> {
    type Output = Result<T>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<T>> {
        self.0.poll_unpin(cx).map(|outcome| outcome.unwrap_or(Err(Error::Closed)))
    }
}
