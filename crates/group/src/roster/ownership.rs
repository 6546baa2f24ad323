//! A group's owner: an admin whom no other can remove or demote, and who can take back the group's deletion.
//!
//! An owned group that is deleted is *kept* for a while. It keeps its seats and keys, and its devices follow its epochs
//! as before, but none may write. So one epoch brings all of it back.

use serde::{Deserialize, Serialize};
use tessellate_wire::{DeviceId, UserId};

use super::{Access, Draft, Roster, Seat, Subject};
use crate::{Action, Intent, Reason, Role};

/// For how long an owner can take back a deletion.
pub const DELETED_KEPT_S: u64 = 30 * 24 * 3600;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ownership {
    owner: Option<UserId>,
    kept_until: Option<u64>,
}

impl Roster {
    pub fn owner(&self) -> Option<UserId> {
        self.sixth()?.ownership.owner
    }

    /// `None` if that was before version 7.
    pub fn owner_named_on(&self) -> Option<u64> {
        self.seventh()?.owner_named_on
    }

    /// For a group that is deleted and kept: the last date that an epoch of it may have.
    pub fn kept_until(&self) -> Option<u64> {
        self.sixth()?.ownership.kept_until
    }

    /// A relay's copy of a kept group, once no epoch can follow, is like that of any deleted one.
    pub fn lapsed(mut self) -> Roster {
        assert!(self.kept_until().is_some(), "only a kept group lapses");
        self.standing.is_deleted = true;
        self
    }

    /// The writing seats that a snapshot waits for. An owner may be away for months, so its own count only if there
    /// are no others.
    pub fn regular_writers(&self) -> impl Iterator<Item = (DeviceId, &Seat)> {
        let writers = || self.seats().filter(|(device, _)| self.access(*device) == Access::Write);
        let absent = self.owner().filter(|owner| writers().any(|(_, seat)| seat.user != *owner));
        writers().filter(move |(_, seat)| Some(seat.user) != absent)
    }

    /// The last admin may not.
    pub fn may_leave(&self, user: UserId) -> bool {
        self.may_unmake(user, user).is_ok()
    }

    /// Whether the asker may take the user's role, or its place, away. A group keeps an admin besides its owner,
    /// unless the owner wills otherwise. One without a seat could not act, so it does not count.
    pub(super) fn may_unmake(&self, asker: UserId, user: UserId) -> Result<(), Reason> {
        match self.owner() {
            Some(owner) if asker != user && user == owner => Err(Reason::Owner),
            Some(owner) if asker != user && asker == owner => Ok(()),
            _ if self.role(user) != Some(Role::Admin) || self.admins_besides(user).next().is_some() => Ok(()),
            _ => Err(Reason::LastAdmin),
        }
    }

    /// Once for each seat, and without the owner.
    pub(super) fn admins_besides(&self, user: UserId) -> impl Iterator<Item = UserId> {
        let others = self.seats().map(|(_, seat)| seat.user).filter(move |other| *other != user);
        others.filter(|other| Some(*other) != self.owner() && self.role(*other) == Some(Role::Admin))
    }

    /// See [`crate::Renewals::for_owner`].
    pub(super) fn is_add_of_owner(&self, intent: &Intent) -> bool {
        self.is_on_seventh()
            && intent.renewals.is_for_owner()
            && matches!(intent.action(), Action::Add { .. })
    }

    /// A kept group stays as it was but for its keys and devices, and whom its owner removes or promotes.
    pub(super) fn check_while_kept(&self, author: DeviceId, action: &Action) -> Result<(), Reason> {
        let is_allowed = match action {
            _ if self.kept_until().is_none() => true,
            Action::AddDevice(_)
            | Action::Readmit { .. }
            | Action::Revoke(_)
            | Action::Rotate { .. }
            | Action::Rejoin(_)
            | Action::RejoinAfresh(_)
            | Action::ShareKeys(_)
            | Action::TurnAway(_)
            | Action::FollowRules(_)
            | Action::Undelete => true,
            Action::RemoveUser(user) | Action::SetRole { user, .. } | Action::Add { user, .. } => {
                let is_member = self.role(*user).is_some();
                is_member && self.user_of(author) == self.owner() && Some(*user) != self.owner()
            }
            Action::Inherit { .. } => self.user_of(author) == self.owner(),
            _ => false,
        };
        if is_allowed { Ok(()) } else { Err(Reason::Deleted) }
    }
}

impl Draft<'_> {
    /// An admin gives a group its first owner. From then on only the owner can pass it on, and stays an admin.
    pub(super) fn set_owner(&mut self, author: DeviceId, user: UserId) -> Result<(), Reason> {
        self.check_may_name(author, user)?;
        self.roster.role(user).ok_or(Reason::UnknownTarget)?;
        if self.ownership()?.owner.replace(user) != Some(user) {
            self.note_change(Subject::Owner);
            let unix_s = self.unix_s;
            self.roster.standing.seventh.iter_mut().for_each(|seventh| seventh.owner_named_on = Some(unix_s));
            self.give_role(user, Role::Admin);
            self.given_roles.insert(user);
        }
        Ok(())
    }

    /// One step does both, so that an outsider who cannot become the owner does not become an admin either.
    pub(super) fn add_owner(&mut self, intent: &Intent) -> Result<Vec<(DeviceId, Reason)>, Reason> {
        let &Action::Add { user, .. } = intent.action() else { unreachable!("the caller has checked that") };
        self.check_precedence(intent)?;
        self.check_may_name(intent.author(), user)?;
        if self.roster.has_changed_since(Subject::Owner, intent.epoch()) {
            return Err(Reason::Superseded);
        }
        let left_out = self.apply(intent.author(), intent.epoch(), intent.action())?;
        self.set_owner(intent.author(), user).expect("the author may name it, and it is a member");
        Ok(left_out)
    }

    fn check_may_name(&self, author: DeviceId, user: UserId) -> Result<(), Reason> {
        let asker = self.roster.authorise(author, Role::Admin)?;
        let is_anothers = self.roster.owner().is_some_and(|owner| owner != asker && owner != user);
        if is_anothers { Err(Reason::NotOwner) } else { Ok(()) }
    }

    pub(super) fn delete(&mut self, author: DeviceId) -> Result<(), Reason> {
        self.roster.authorise(author, Role::Admin)?;
        match self.roster.owner() {
            Some(_) => self.ownership()?.kept_until = Some(self.unix_s.saturating_add(DELETED_KEPT_S)),
            None => self.roster.standing.is_deleted = true,
        }
        Ok(())
    }

    pub(super) fn undelete(&mut self, author: DeviceId) -> Result<(), Reason> {
        if Some(self.roster.authorise(author, Role::Viewer)?) != self.roster.owner() {
            return Err(Reason::NotOwner);
        }
        self.ownership()?.kept_until.take().ok_or(Reason::NotDeleted)?;
        self.note_change(Subject::Undeletion);
        Ok(())
    }

    /// The user is no member any more.
    pub(super) fn end_ownership_of(&mut self, user: UserId) {
        if self.ownership().is_ok_and(|held| held.owner.take_if(|owner| *owner == user).is_some()) {
            self.note_change(Subject::Owner);
        }
    }

    fn ownership(&mut self) -> Result<&mut Ownership, Reason> {
        Ok(&mut self.roster.standing.sixth.as_deref_mut().ok_or(Reason::NotAllowed)?.ownership)
    }
}
