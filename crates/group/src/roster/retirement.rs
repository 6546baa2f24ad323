//! What the end of a user's account does to a group, from version 7 on.
//!
//! An admin gives *notice* before it ends its account, so that a group's last two cannot both go. The end itself is
//! never refused. If it would leave the group without an admin all the same, the senior member becomes one.

use std::cmp::Reverse;

use tessellate_wire::{DeviceId, UserId};

use super::{Draft, Roster, Subject};
use crate::{Intent, Reason, Revocation, Role};

/// A device that has given notice may never return.
const NOTICE_S: u64 = 600;

impl Roster {
    /// Whether the admin has said, shortly before this date, that its account is about to end.
    pub fn has_notice_of(&self, user: UserId, unix_s: u64) -> bool {
        self.seventh().and_then(|seventh| seventh.notices.get(&user)).is_some_and(|until| unix_s < *until)
    }

    /// Like [`Self::may_leave`], but admins who have given notice do not count.
    pub fn may_retire(&self, user: UserId, unix_s: u64) -> bool {
        self.role(user) != Some(Role::Admin)
            || self.admins_besides(user).any(|other| !self.has_notice_of(other, unix_s))
    }

    /// The member with the highest role and the longest standing, if no admin would be left without this user.
    pub fn heir_of(&self, user: UserId) -> Option<UserId> {
        let others = self.joinings().into_iter().filter(|(other, _)| *other != user);
        let ranks = others.filter_map(|(other, joined)| Some((self.role(other)?, Reverse(joined), other)));
        let (role, _, heir) = ranks.max()?;
        (role < Role::Admin && self.role(user) == Some(Role::Admin)).then_some(heir)
    }

    /// The user whom the intent takes out for good. Relays carry only an end that a majority has confirmed.
    pub(super) fn user_ended_by(&self, intent: &Intent) -> Option<UserId> {
        intent.carried().and_then(|revocation| self.member_ended_by(revocation))
    }

    /// Nobody could commit the removal of a group's only user, whose own device deletes the group.
    pub(super) fn member_ended_by(&self, revocation: &Revocation) -> Option<UserId> {
        let is_heeded = revocation.ends_account() && self.is_on_seventh() && self.users.len() > 1;
        Some(revocation.user()).filter(|user| is_heeded && self.role(*user).is_some())
    }
}

impl Draft<'_> {
    pub(super) fn give_notice(&mut self, author: DeviceId, stands: bool) -> Result<(), Reason> {
        let (user, unix_s) = (self.roster.authorise(author, Role::Admin)?, self.unix_s);
        if stands && !self.roster.may_retire(user, unix_s) {
            return Err(Reason::LastAdmin);
        }
        let notices = &mut self.roster.standing.seventh.as_mut().ok_or(Reason::NotAllowed)?.notices;
        notices.retain(|other, until| *other != user && unix_s < *until);
        notices.extend(stands.then_some((user, unix_s.saturating_add(NOTICE_S))));
        Ok(())
    }

    /// A device cannot commit its own removal, so this is all that it can do while no other member is online.
    pub(super) fn retire(&mut self, author: DeviceId, end: &Revocation) -> Result<(), Reason> {
        let user = self.roster.authorise(author, Role::Viewer)?;
        if self.roster.member_ended_by(end) != Some(user) || !self.roster.honours(end) {
            return Err(Reason::BadRevocation);
        }
        self.hand_down(user);
        self.end_ownership_of(user);
        self.end_links_of(user);
        self.change_role(user, Role::Viewer);
        Ok(())
    }

    /// Call it before an ended user loses its role.
    pub(super) fn hand_down(&mut self, user: UserId) {
        if let Some(heir) = self.roster.heir_of(user) {
            self.change_role(heir, Role::Admin);
        }
    }

    fn change_role(&mut self, user: UserId, role: Role) {
        self.note_change(Subject::Role(user));
        self.give_role(user, role);
        self.given_roles.insert(user);
    }
}
