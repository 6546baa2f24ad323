//! The rules for getting a seat.

use tessellate_wire::epoch::LeafProof;
use tessellate_wire::identity::Credential;
use tessellate_wire::{DeviceId, UserId};

use super::{Draft, Invite, Roster, Seat, SeatKind, Spare, Subject};
use crate::revocation::chain;
use crate::{
    Action, Intent, IntentId, KeyPackage, LinkTerms, PackageKind, Premise, Reason, Revocation, Role,
};

impl Draft<'_> {
    pub(super) fn seat_founder(&mut self, device: DeviceId, credential: &Credential) {
        self.roster.users.insert(credential.user, Role::Admin);
        self.roster.seats.insert(device, self.new_seat(credential, SeatKind::Device));
        self.assumptions.push((Premise::Holder { credential: credential.clone(), code_expiry: None }, true));
    }

    /// A lone founder may ask relays not to check its own recovery key. Nobody else can lose by that.
    pub(super) fn leave_recovery_key_to_founder(&mut self, actions: &[Action]) {
        if let [.., Action::AddDevice(key)] = actions
            && key.kind == PackageKind::Recovery
            && self.roster.users.len() == 1
            && key
                .device()
                .and_then(|key| self.roster.seat(key))
                .is_some_and(|seat| seat.kind == SeatKind::Recovery)
        {
            self.assumptions.retain(|(premise, _)| *premise != Premise::of_package(key));
        }
    }

    pub(super) fn add_user(
        &mut self,
        user: UserId,
        role: Role,
        packages: &[KeyPackage],
        revocations: &[Revocation],
        known_epoch: u64,
    ) -> Result<Vec<(DeviceId, Reason)>, Reason> {
        let is_new = self.roster.role(user).is_none();
        if is_new {
            self.check_newcomer(user, known_epoch)?;
            // If even its recovery key is turned away, its account has probably ended. Relays would not find it here.
            let has_key = packages.iter().any(|package| package.kind == PackageKind::Recovery);
            if self.rules >= 7 && has_key && self.denied.len() == packages.len() {
                return Err(Reason::Revoked);
            }
            self.give_role(user, role);
        }
        if is_new || self.rules >= 3 {
            // Devices lost before the user joined must not be able to seat themselves later.
            // Taking a seat away is left to `Revoke`, which its holder cannot commit.
            let is_sound = |revocation: &&Revocation| {
                revocation.user() == user
                    && (is_new
                        || !self.roster.seats_any_disowned_by(revocation)
                            && self.roster.removal_by_revocation(revocation, true).is_ok())
                    && self.roster.honours(revocation)
            };
            for revocation in revocations.iter().filter(is_sound).collect::<Vec<_>>() {
                self.revoked_mut(user).insert(revocation.device, &revocation.spared);
            }
        }
        let (mut has_seated, mut left_out) = (false, Vec::new());
        for (place, package) in packages.iter().enumerate() {
            let seated = match package.credential.user == user {
                true if self.denied.contains(&place) => Err(Reason::Revoked),
                true => self.seat_member(package),
                false => Err(Reason::BadKeyPackage),
            };
            match seated {
                Ok(_) => has_seated = true,
                Err(Reason::AlreadyMember) => {}
                Err(reason) => left_out.extend(package.device().map(|device| (device, reason))),
            }
        }
        if is_new && !has_seated {
            self.note_member_in(user, self.before.epochs);
        }
        if is_new || has_seated {
            Ok(left_out)
        } else {
            Err(left_out.first().map_or(Reason::AlreadyMember, |(_, reason)| *reason))
        }
    }

    pub(super) fn add_device(&mut self, author: DeviceId, package: &KeyPackage) -> Result<(), Reason> {
        if package.device() != Some(author) {
            self.roster.authorise(author, Role::Viewer)?;
        }
        self.roster.role(package.credential.user).ok_or(Reason::NotMember)?;
        let code = self.code_spent_on(package)?;
        self.seat_member(package)?.invited_by = code;
        // The link's holder may have asked for its seat before it asked to join.
        if package.device() == Some(author) {
            self.note_use_of_link(self.committer, author);
        }
        Ok(())
    }

    pub(super) fn turn_away(
        &mut self,
        author: DeviceId,
        premises: &[(IntentId, usize)],
    ) -> Result<(), Reason> {
        if author != self.committer {
            return Err(Reason::NotAllowed);
        }
        self.turned_away.extend(premises);
        Ok(())
    }

    /// The intent's premises that the committer has called false, each with its place.
    pub(super) fn denied_premises(&self, intent: &Intent) -> Vec<(usize, Premise)> {
        if self.turned_away.is_empty() {
            return Vec::new();
        }
        let premises = self.before.premises(intent).into_iter().enumerate();
        premises.filter(|(place, _)| self.turned_away.contains(&(intent.id(), *place))).collect()
    }

    pub(super) fn evict_expired_codes(&mut self) {
        let has_expired = |seat: &Seat| seat.code_expiry().is_some_and(|expiry| self.unix_s >= expiry);
        let expired = self.roster.seats().filter(|(_, seat)| has_expired(seat));
        self.unseat(expired.map(|(code, _)| code).collect());
    }

    /// The committer, if that is a link code. It may seat one device, made from it, while it lasts.
    fn code_spent_on(&self, package: &KeyPackage) -> Result<Option<DeviceId>, Reason> {
        let Some(expiry) = self.before.seat(self.committer).and_then(Seat::code_expiry) else {
            return Ok(None);
        };
        let code = Some(self.committer);
        let is_unspent = self.roster.seats.values().all(|seat| seat.invited_by != code);
        match package.credential.code() == code && is_unspent && self.unix_s < expiry {
            true => Ok(code),
            false => Err(Reason::NotAllowed),
        }
    }

    pub(super) fn join(
        &mut self,
        author: DeviceId,
        known_epoch: u64,
        pass: &LeafProof,
        package: &KeyPackage,
        pardon: Option<&Revocation>,
    ) -> Result<(), Reason> {
        let link = self.before.invites.get(&pass.leaf).zip(self.before.seat(pass.leaf));
        let (invite, link) =
            link.filter(|_| pass.is_valid(self.before.group, author)).ok_or(Reason::BadInvite)?;
        let seat =
            |draft: &mut Self| draft.seat_guest(author, known_epoch, (pass.leaf, invite, link), package);
        let joined = match pardon {
            Some(pardon) => self.with_pardon(author, package, pardon, seat),
            None => seat(self),
        };
        if joined.is_err() && self.before.seat(author).is_none() {
            self.charge_refused_join(link.user);
        }
        // Even a device that had its seat already has shown that it holds the link.
        self.note_use_of_link(pass.leaf, author);
        joined
    }

    fn seat_guest(
        &mut self,
        author: DeviceId,
        known_epoch: u64,
        (id, invite, link): (DeviceId, &Invite, &Seat),
        package: &KeyPackage,
    ) -> Result<(), Reason> {
        if invite.has_expired(self.unix_s) {
            return Err(Reason::ExpiredInvite);
        }
        self.roster.invites.get(&id).ok_or(Reason::BadInvite)?;
        self.code_spent_on(package)?;
        if package.device() != Some(author) {
            return Err(Reason::BadKeyPackage);
        }
        let user = package.credential.user;
        let is_new = self.roster.role(user).is_none();
        if is_new {
            if self.roster.is_used_up(id) {
                return Err(Reason::UsedUpInvite);
            }
            // The link's maker knew the epoch before the one that created it, at best. A leaver may undo its own wish.
            let has_left = self.roster.leave_of(user).is_some();
            let known_to_maker = link.joined.saturating_sub(1);
            self.check_newcomer(
                user,
                if has_left { known_epoch.max(known_to_maker) } else { known_to_maker },
            )?;
        }
        self.check_room_for_device(package)?;
        self.seat_member(package)?.invited_by = Some(id);
        self.give_role(user, self.roster.role(user).unwrap_or(invite.role));
        let terms = self.fourth().ok().and_then(|fourth| fourth.link_terms.get_mut(&id));
        terms.and_then(|terms| terms.uses.as_mut()).into_iter().for_each(|uses| *uses -= u32::from(is_new));
        Ok(())
    }

    pub(super) fn create_invite(
        &mut self,
        author: DeviceId,
        package: &KeyPackage,
        role: Role,
        expires_unix_s: Option<u64>,
        terms: LinkTerms,
    ) -> Result<(), Reason> {
        self.roster.authorise(author, Role::Admin)?;
        let terms = Some(terms).filter(|terms| *terms != LinkTerms::default());
        terms.map(|_| self.fourth()).transpose()?;
        let invite = Invite { role, expires_unix_s, created_by: author };
        if invite.has_expired(self.unix_s) {
            return Err(Reason::ExpiredInvite);
        }
        let link =
            package.device().filter(|_| package.kind == PackageKind::Invite).ok_or(Reason::BadKeyPackage)?;
        self.seat(package, SeatKind::Invite)?;
        self.roster.invites.insert(link, invite);
        if let Some(terms) = terms {
            self.fourth()?.link_terms.insert(link, terms);
        }
        self.note_change(Subject::Link(link));
        Ok(())
    }

    /// Whoever did not know of a user's removal cannot undo it.
    fn check_newcomer(&self, user: UserId, known_epoch: u64) -> Result<(), Reason> {
        if self.roster.removed_in.get(&user).is_some_and(|removed_in| known_epoch < *removed_in) {
            return Err(Reason::Superseded);
        }
        if self.roster.users.len() < self.max_seats() { Ok(()) } else { Err(Reason::TooLarge) }
    }

    fn seat_member(&mut self, package: &KeyPackage) -> Result<&mut Seat, Reason> {
        match package.kind {
            PackageKind::OneTime | PackageKind::LastResort => self.seat(package, SeatKind::Device),
            PackageKind::Recovery
                if package.credential.links.len() == 1 || self.rules >= 3 && package.is_of_recovery_key() =>
            {
                self.seat(package, SeatKind::Recovery)
            }
            PackageKind::Code => self.seat(package, SeatKind::Code),
            PackageKind::Recovery | PackageKind::Invite => Err(Reason::BadKeyPackage),
        }
    }

    fn seat(&mut self, package: &KeyPackage, kind: SeatKind) -> Result<&mut Seat, Reason> {
        let claimed = package.device().ok_or(Reason::BadKeyPackage)?;
        if self.roster.seats.contains_key(&claimed) {
            return Err(Reason::AlreadyMember);
        }
        let names = match self.rules {
            // Links had no kinds, and one with a forged signature can seem to.
            ..3 => package.credential.links.iter().map(|(device, _)| *device).collect(),
            _ => chain(&package.credential),
        };
        if !self.roster.trusts(package.credential.user, &names) {
            return Err(Reason::Revoked);
        }
        if self.before.seats.contains_key(&claimed) {
            return Err(Reason::Superseded);
        }
        if self.roster.seats.len() >= self.max_seats() {
            return Err(Reason::TooLarge);
        }
        let (device, leaf) = package.leaf(self.unix_s)?;
        let former =
            (kind == SeatKind::Device).then(|| self.claim_former_standby(package.credential.user, device));
        let (spare, leaf) = former.flatten().unwrap_or_else(|| match kind {
            SeatKind::Device => (Spare::Published, leaf),
            // A link or recovery key cannot come online to rejoin.
            _ => (Spare::of_secret(package, self.rules), leaf),
        });
        let seat = Seat { spare, ..self.new_seat(&package.credential, kind) };
        self.claim_room_in_welcome(&seat)?;
        self.claim_key(device, &leaf)?;
        self.added.insert(device, leaf);
        self.assumptions.extend((kind != SeatKind::Invite).then(|| (Premise::of_package(package), true)));
        Ok(self.roster.seats.insert(device, seat))
    }

    fn new_seat(&self, credential: &Credential, kind: SeatKind) -> Seat {
        Seat {
            user: credential.user,
            kind,
            joined: self.before.epochs,
            keyed_unix_s: self.unix_s,
            is_suspect: false,
            writes_since: None,
            linked_by: chain(&credential.certifier()).split_off(1),
            invited_by: None,
            spare: Spare::Published,
        }
    }
}

impl Roster {
    /// An open link's, with the uses that it has left.
    pub fn terms_of(&self, link: DeviceId) -> LinkTerms {
        self.fourth().and_then(|fourth| fourth.link_terms.get(&link)).copied().unwrap_or_default()
    }

    pub fn is_used_up(&self, link: DeviceId) -> bool {
        self.terms_of(link).uses == Some(0)
    }

    /// When the seat of an invite link or a link code ends.
    pub fn expiry_of(&self, seat: DeviceId) -> Option<u64> {
        self.invites.get(&seat).map_or_else(|| self.seat(seat)?.code_expiry(), |invite| invite.expires_unix_s)
    }
}

impl Seat {
    pub(super) fn code_expiry(&self) -> Option<u64> {
        match (&self.spare, self.kind) {
            (Spare::Package(package), SeatKind::Code) => Some(package.expires_unix_s),
            _ => None,
        }
    }
}

impl Invite {
    pub fn has_expired(&self, unix_s: u64) -> bool {
        self.expires_unix_s.is_some_and(|expiry| unix_s >= expiry)
    }
}
