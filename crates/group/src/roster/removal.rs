//! The rules for losing a seat.

use tessellate_wire::{DeviceId, UserId};

use super::{Draft, Roster, Seat, SeatKind, Subject};
use crate::revocation::{Revoked, recovery_name};
use crate::{Action, Intent, MAX_SPARED, Reason, Revocation, Role};

/// What an intent would take away. Worked out before it is applied, since the committer must not be in it.
#[derive(Default)]
pub(super) struct Removal {
    pub seats: Vec<DeviceId>,
    user: Option<UserId>,
    revoked: Option<(UserId, Revoked)>,
    /// Whoever goes may have seen any link, whose secret would open later epochs.
    ends_links: bool,
    /// A viewer or an editor leaves, or gives up a device, which some links outlast.
    is_leaving: bool,
}

impl Roster {
    /// `None` for an action of another kind.
    pub(super) fn removal(&self, author: DeviceId, action: &Action) -> Option<Result<Removal, Reason>> {
        Some(match action {
            Action::RemoveUser(user) => {
                self.authorise(author, Role::Admin).and_then(|asker| self.removal_of_user(asker, *user))
            }
            Action::RemoveUserKeepingLinks(user) => self
                .authorise(author, Role::Admin)
                .and_then(|asker| Ok(Removal { ends_links: false, ..self.removal_of_user(asker, *user)? })),
            Action::Leave => self
                .authorise(author, Role::Viewer)
                .and_then(|user| Ok(self.by_own_wish(user, self.removal_of_user(user, user)?))),
            Action::RemoveDevice(device) => self.removal_of_device(author, *device),
            Action::Revoke(revocation) => self.removal_by_revocation(revocation, self.honours(revocation)),
            Action::RevokeInvite(link) => self.authorise(author, Role::Admin).and_then(|_| {
                self.invites.get(link).ok_or(Reason::UnknownTarget)?;
                Ok(Removal { seats: vec![*link], ..Removal::default() })
            }),
            _ => return None,
        })
    }

    /// What committing the intent now would take away, if anything. It checks no signature.
    pub(super) fn intended_removal(&self, intent: &Intent) -> Option<Removal> {
        match intent.action() {
            Action::Revoke(revocation) => self.removal_by_intent(intent, revocation).ok(),
            action => self.removal(intent.author(), action)?.ok(),
        }
    }

    fn removal_by_intent(&self, intent: &Intent, revocation: &Revocation) -> Result<Removal, Reason> {
        let is_valid = intent.has_signed_revocation && self.heeds(intent);
        match self.user_ended_by(intent).filter(|_| is_valid) {
            Some(user) => Ok(self.by_own_wish(user, self.all_of(user))),
            None => self.removal_by_revocation(revocation, is_valid),
        }
    }

    /// Relays vote for a revocation that they carry only while it is in force in its user's directory. That outranks
    /// the roster, or a thief could keep its seat by revoking its revoker here first.
    pub(super) fn heeds(&self, intent: &Intent) -> bool {
        intent.carried().is_some() && self.oldest_rules() >= 3
            || matches!(intent.action(), Action::Revoke(revocation) if self.trusts_signer(revocation))
    }

    pub(super) fn removal_by_revocation(
        &self,
        revocation: &Revocation,
        is_valid: bool,
    ) -> Result<Removal, Reason> {
        self.role(revocation.user()).ok_or(Reason::UnknownTarget)?;
        if !is_valid || revocation.spared.len() > MAX_SPARED {
            return Err(Reason::BadRevocation);
        }
        let removal = self.removal_of_chain(revocation.user(), revocation.device, &revocation.spared)?;
        Ok(self.by_own_wish(revocation.user(), removal))
    }

    /// The epoch and the date of the user's leave, while a link from before it could bring the user back.
    pub fn leave_of(&self, user: UserId) -> Option<(u64, u64)> {
        let unix_s = self.fifth()?.leavers.get(&user).filter(|_| self.role(user).is_none())?;
        Some((*self.removed_in.get(&user)?, *unix_s))
    }

    fn by_own_wish(&self, user: UserId, removal: Removal) -> Removal {
        Removal { is_leaving: self.role(user) < Some(Role::Admin), ..removal }
    }

    pub(super) fn honours(&self, revocation: &Revocation) -> bool {
        revocation.spared.len() <= MAX_SPARED && self.trusts_signer(revocation) && revocation.is_signed()
    }

    fn removal_of_user(&self, asker: UserId, user: UserId) -> Result<Removal, Reason> {
        self.role(user).ok_or(Reason::UnknownTarget)?;
        self.may_unmake(asker, user)?;
        Ok(self.all_of(user))
    }

    fn all_of(&self, user: UserId) -> Removal {
        let seats = self.seats_of(user).map(|(device, _)| device).collect();
        Removal { seats, user: Some(user), ends_links: true, ..Removal::default() }
    }

    fn removal_of_device(&self, author: DeviceId, device: DeviceId) -> Result<Removal, Reason> {
        let asker = self.authorise(author, Role::Viewer)?;
        let user =
            self.seat(device).filter(|seat| seat.kind != SeatKind::Invite).ok_or(Reason::UnknownTarget)?.user;
        if asker != user {
            self.authorise(author, Role::Admin)?;
            if self.owner() == Some(user) {
                return Err(Reason::Owner);
            }
        }
        let linked = self.seats_of(user).filter(|(_, seat)| seat.linked_by.contains(&device));
        let spared: Vec<_> = linked.map(|(linked, _)| linked).collect();
        let removal = self.removal_of_chain(user, device, &spared)?;
        Ok(if asker == user { self.by_own_wish(user, removal) } else { removal })
    }

    fn removal_of_chain(
        &self,
        user: UserId,
        device: DeviceId,
        spared: &[DeviceId],
    ) -> Result<Removal, Reason> {
        let mut revoked = self.revoked.get(&user).cloned().unwrap_or_default();
        revoked.insert(device, spared);
        let seats = self.seats_disowned(user, &revoked);
        // A thief who fills the list must not be safe from it.
        if seats.is_empty() && self.is_overfull(&revoked) {
            return Err(Reason::TooLarge);
        }
        // A link code is dropped whenever it has been used, and is shown no invite link.
        let ends_links =
            seats.iter().any(|seat| self.seat(*seat).is_some_and(|seat| seat.kind != SeatKind::Code));
        Ok(Removal { ends_links, seats, revoked: Some((user, revoked)), ..Removal::default() })
    }

    /// The intent that brings a revocation which is in force, if committing it would take a seat away.
    pub fn carry(&self, revocation: &Revocation) -> Option<Intent> {
        let takes_any = self.seats_any_disowned_by(revocation) || self.member_ended_by(revocation).is_some();
        let is_owed = takes_any && !self.is_deleted();
        let intent = is_owed.then(|| Intent::carrying(revocation.clone(), self))?;
        self.intended_removal(&intent).map(|_| intent)
    }

    /// Whether any seat is still held that the revocation disowns.
    pub fn seats_any_disowned_by(&self, revocation: &Revocation) -> bool {
        !self.seats_disowned(revocation.user(), &Revoked::from_iter([revocation])).is_empty()
    }

    fn seats_disowned(&self, user: UserId, revoked: &Revoked) -> Vec<DeviceId> {
        let is_disowned = |(device, seat): &(DeviceId, &Seat)| !revoked.trusts(&seat.chain(*device));
        self.seats_of(user).filter(is_disowned).map(|(device, _)| device).collect()
    }

    pub(super) fn seats_of(&self, user: UserId) -> impl Iterator<Item = (DeviceId, &Seat)> {
        self.seats().filter(move |(_, seat)| seat.user == user)
    }
}

impl Seat {
    /// The names by which revocations know the keys that lead to this seat's device, and the device itself.
    pub(crate) fn chain(&self, device: DeviceId) -> Vec<DeviceId> {
        [&[recovery_name(self.user.key())], &self.linked_by[..], &[device]].concat()
    }
}

impl Draft<'_> {
    pub(super) fn revoke(&mut self, intent: &Intent, revocation: &Revocation) -> Result<(), Reason> {
        let removal = self.roster.removal_by_intent(intent, revocation)?;
        removal.user.into_iter().for_each(|ended| self.hand_down(ended));
        self.remove(removal);
        Ok(())
    }

    pub(super) fn remove(&mut self, mut removal: Removal) {
        // A revoked device may be pardoned.
        if removal.user.is_some() || self.rules >= 5 {
            self.keep_standbys(&removal.seats);
        }
        if let Some(user) = removal.user {
            self.roster.users.remove(&user);
            self.end_ownership_of(user);
            self.roster.standing.extension.iter_mut().for_each(|extension| _ = extension.names.remove(&user));
            self.roster.removed_in.insert(user, self.before.epochs);
            self.note_change(Subject::Removal(user));
            let unix_s = self.unix_s;
            if let Some(fifth) = self.fifth() {
                fifth.admitted_by.remove(&user);
                fifth.leavers.remove(&user);
                fifth.leavers.extend(removal.is_leaving.then_some((user, unix_s)));
            }
        }
        if let Some((user, revoked)) = removal.revoked {
            *self.revoked_mut(user) = revoked;
        }
        let (lasting, others): (Vec<_>, Vec<_>) = (self.roster.invites().map(|(link, _)| link))
            .partition(|link| removal.is_leaving && self.roster.terms_of(*link).outlasts_leavers);
        self.pass_on_links(&removal.seats, &lasting);
        let used = removal.user.into_iter().flat_map(|user| self.roster.links_used_by(user));
        removal.seats.extend(used.filter(|link| !lasting.contains(link)));
        if removal.ends_links {
            self.note_change(Subject::EndOfLinks);
            removal.seats.extend(others.into_iter().filter(|_| self.rules >= 3));
        }
        self.take_away(removal.seats);
    }

    /// Keeps the `lasting` links from ending with these seats. If their user stays, another of its devices takes over
    /// the link that it joined by, so that the user's removal still ends that.
    fn pass_on_links(&mut self, leavers: &[DeviceId], lasting: &[DeviceId]) {
        for leaver in leavers {
            let Some(seat) = self.roster.seats.get_mut(leaver) else { continue };
            let Some(link) = seat.invited_by.take_if(|link| lasting.contains(link)) else { continue };
            let user = seat.user;
            let is_heir = |(device, seat): &(DeviceId, &Seat)| {
                let has_link = seat.invited_by.is_some_and(|held| self.roster.seat(held).is_some());
                seat.kind == SeatKind::Device && !leavers.contains(device) && !has_link
            };
            let heir = self.roster.seats_of(user).find(is_heir).map(|(device, _)| device);
            if let Some(heir) = heir.and_then(|heir| self.roster.seats.get_mut(&heir)) {
                heir.invited_by = Some(link);
            }
        }
    }

    /// Unseats them at an intent's request, and notes the links that end.
    pub(super) fn take_away(&mut self, seats: Vec<DeviceId>) {
        let open: Vec<_> = self.roster.invites().map(|(link, _)| link).collect();
        self.unseat(seats);
        self.ended_links.extend(open.into_iter().filter(|link| !self.roster.invites.contains_key(link)));
    }

    pub(super) fn evict_expired_invites(&mut self) {
        let expired = (self.roster.invites()).filter(|(link, invite)| {
            invite.has_expired(self.unix_s)
                || self.roster.is_used_up(*link) && !self.is_join_unfinished(*link)
        });
        self.unseat(expired.map(|(link, _)| link).collect());
    }

    /// A guest seats its recovery key in the epoch after its own. If that ended the link, nobody would be told that
    /// it is used up.
    fn is_join_unfinished(&self, link: DeviceId) -> bool {
        let mut guests = self.before.seats().filter(|(_, seat)| seat.invited_by == Some(link));
        self.rules >= 6
            && guests
                .any(|(_, seat)| seat.joined == self.before.epoch() && self.before.owes_key_a_seat(seat.user))
    }

    /// Also revokes the links that these devices made or used: a link's secret opens every epoch.
    pub(super) fn unseat(&mut self, mut devices: Vec<DeviceId>) {
        while let Some(device) = devices.pop() {
            let Some(seat) = self.roster.seats.remove(&device) else { continue };
            self.roster.invites.remove(&device);
            self.added.remove(&device);
            self.updated.remove(&device);
            self.dropped.insert(device);
            if seat.kind != SeatKind::Invite {
                self.note_member_in(seat.user, seat.joined);
            }
            devices.extend(seat.invited_by);
            devices.extend(
                self.roster.invites().filter(|(_, invite)| invite.created_by == device).map(|(link, _)| link),
            );
        }
    }
}
