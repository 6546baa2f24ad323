//! Linking, naming and revoking the user's devices, and replacing its recovery key.

use std::time::Duration;

use tessellate_group::{Action, Identity, MAX_SPARED, Revocation};
use tessellate_wire::identity::{Credential, LinkKind};
use tessellate_wire::listing::Endorsement;
use tessellate_wire::{DeviceId, Time, Topic};

use super::changes::Part;
use super::confirming::Ending;
use super::group::{Goal, Group};
use super::{
    Asked, ChangeId, DeviceStanding, Error, Event, Host, LinkCode, Membership, RecoveryKey, Refused,
};
use super::{Role, Status};

const CODE_LIFE_S: u64 = 3600;
/// A group in which the user is no admin can keep a recovery waiting, and the key is no help there.
const LONGEST_RECOVERY: Duration = Duration::from_secs(3600);

/// How to revoke a device. By default all that it linked goes with it, but for the revoker's own chain.
#[derive(Debug, Clone, Default)]
pub struct Revoking {
    /// Devices that stay, with those that they linked.
    pub keep: Vec<DeviceId>,
    /// Signs in this device's place, which also voids the revocations that the lost device signed.
    pub recovery_key: Option<RecoveryKey>,
}

impl Membership {
    /// The code works once it has reached the relays, which is part of [`Self::is_account_settled`]. It then gets
    /// a seat in this device's groups. Once they are settled, the new device needs nobody online.
    pub fn link_device(&mut self, host: &mut impl Host) -> Result<LinkCode, Error> {
        self.require_active()?;
        let code = LinkCode::issue(self.identity(), host.rng())?;
        self.shared.account.change_codes(host, |codes| codes.unpublished.push(code.0.clone()));
        self.shared.events.push_back(Event::Devices);
        Ok(code)
    }

    /// Relays and the user's other devices see the name.
    pub fn rename_device(&mut self, host: &mut impl Host, name: &str) -> Result<(), Error> {
        let own = self.identity().device();
        self.shared.account.labels.rename(host, own, name)?;
        self.shared.events.push_back(Event::Devices);
        Ok(())
    }

    pub fn revoke_device(&mut self, host: &mut impl Host, device: DeviceId) -> Result<ChangeId, Error> {
        self.revoke_device_with(host, device, &Revoking::default())
    }

    /// Ends once a majority of relays hold the revocation, and the device is out of every group that this one
    /// is in. The user's other devices carry it to any other groups. A link code is cancelled the same way.
    pub fn revoke_device_with(
        &mut self,
        host: &mut impl Host,
        device: DeviceId,
        how: &Revoking,
    ) -> Result<ChangeId, Error> {
        let revocation = self.revocation_of(device, how)?;
        let context = &mut self.shared.with(host);
        let change = context.changes.start(context.host, None, Asked::RevokeDevice { device });
        for group in self.groups.touch_where(Group::is_seated) {
            group.wish(context, Goal::Act(Action::Revoke(revocation.clone())), Some(change));
        }
        // Once confirmed, this voids the unconfirmed revocations of those whom it disowns. They may be genuine.
        let account = &mut *context.account;
        let is_at_risk = |earlier: &Revocation| {
            let is_confirmed = account.directory.revocation(&earlier.hash()).is_some_and(|(_, is)| is);
            !revocation.is_by_user() && !is_confirmed && revocation.disowns(&earlier.signer)
        };
        let at_risk = account.directory.revocations().into_iter().filter(is_at_risk);
        let restated: Vec<_> = at_risk.map(|earlier| earlier.restated_by(account.identity())).collect();
        for revocation in restated.into_iter().chain([revocation]) {
            account.publish_revocation(context.host, context.changes, revocation, Some(change));
        }
        context.events.push_back(Event::Devices);
        Ok(change)
    }

    /// The devices and unused codes that revoking `device` would revoke, as far as this device knows them.
    pub fn revoked_with(&self, device: DeviceId, how: &Revoking) -> Result<Vec<DeviceId>, Error> {
        let (revocation, account) = (self.revocation_of(device, how)?, &self.shared.account);
        let holders = account.known_holders().into_iter().map(|(credential, _)| credential);
        let falls = |held: &Credential| {
            revocation.disowns(held)
                && (held.claimed_device() == Some(device) || !account.directory.is_disowned(held))
        };
        Ok(holders.filter(falls).filter_map(|held| held.claimed_device()).collect())
    }

    /// `new`, a [`RecoveryKey::successor`], works in place of `current` once the change has committed.
    /// Asking for the current key keeps the thief of a device from locking its user out.
    pub fn replace_recovery_key(
        &mut self,
        host: &mut impl Host,
        current: &RecoveryKey,
        new: &RecoveryKey,
    ) -> Result<ChangeId, Error> {
        self.require_active()?;
        let (old, account) = (self.check_key(current)?, &self.shared.account);
        if new.0.credential.links.is_empty() || new.0.credential.certifier() != old.credential {
            return Err(Error::Invalid("the new recovery key was not made from the current one".into()));
        }
        let holders = account.known_holders().into_iter().map(|(credential, _)| credential);
        let trusted: Vec<_> = holders.filter(|held| account.directory.trusts(held)).collect();
        let is_linked_by =
            |held: &Credential, other: &Credential| held != other && held.links.starts_with(&other.links);
        let eldest = trusted.iter().filter(|held| !trusted.iter().any(|other| is_linked_by(held, other)));
        let kept = eldest.filter_map(Credential::claimed_device).collect();
        let handover = account.directory.replacement(old, &new.0, kept);
        check_spared(&handover.spared)?;

        let context = &mut self.shared.with(host);
        let change = context.changes.start(context.host, None, Asked::ReplaceRecoveryKey);
        context.account.publish(context.host, context.changes, &new.0.recovery_seat().1.mail(), Some(change));
        context.account.publish_revocation(context.host, context.changes, handover, Some(change));
        Ok(change)
    }

    /// Goes on with a recovery that was cut short, since the key is never stored.
    pub fn resume_recovery(&mut self, host: &mut impl Host, key: &RecoveryKey) -> Result<(), Error> {
        self.shared.account.recovery_key = Some((self.check_key(key)?.clone(), host.clock().now));
        self.groups.touch_where(|group| group.info().status == Status::Joining).for_each(Group::sync);
        Ok(())
    }

    /// Whether the device still holds the recovery key, in memory.
    pub fn is_recovering(&self) -> bool {
        self.shared.account.recovery_key.is_some()
    }

    pub(super) fn handle_endorsement(&mut self, host: &mut dyn Host, endorsement: Endorsement) {
        let (account, hash) = (&mut self.shared.account, endorsement.statement.0);
        if let Some(mail) = account.confirming.handle_endorsement(host, &account.directory, endorsement) {
            let change = account.confirming.change_of(&hash);
            self.watch_directory(|shared| {
                shared.account.publish(host, &mut shared.changes, &mail, change);
                true
            });
        }
    }

    /// Does what is due for the user's devices, and returns when to be called again.
    pub(super) fn advance_devices(&mut self, host: &mut dyn Host) -> Option<Time> {
        self.agreed_unix_s = host.date().or(self.agreed_unix_s);
        while let Some((change, ending)) =
            self.shared.account.confirming.poll(host, &self.shared.account.directory)
        {
            self.end_confirming(host, change, ending);
        }
        self.advance_enrolment(host);
        if let Some(unix_s) = host.date().filter(|_| host.relay().is_some()) {
            self.publish_dated(host, unix_s);
        }
        // Relays endorse only what they hold.
        let (user, is_posting) =
            (self.identity().user(), self.shared.changes.is_posting_to(self.shared.account.keys_topic()));
        let may_ask = !is_posting && self.reported_standing != DeviceStanding::CodeExpired;
        may_ask.then(|| self.shared.account.confirming.ask(host, user))?
    }

    /// Follows the device from its first start until it needs neither link code nor recovery key.
    fn advance_enrolment(&mut self, host: &mut dyn Host) {
        if self.reported_standing == DeviceStanding::Linking {
            self.report_standing();
        }
        let (inbox, account) = (Topic::Inbox(self.identity().user()), &self.shared.account);
        // Relays would refuse it the inbox any sooner.
        if !self.is_following_inbox && account.directory.is_admitted(&account.identity().credential) {
            self.is_following_inbox = true;
            host.follow(inbox);
        }
        let is_over = |(_, since): &(Identity, Time)| {
            host.clock().now - *since >= LONGEST_RECOVERY
                || self.shared.unread.is_empty() && !self.groups.is_joining_any()
        };
        if account.recovery_key.as_ref().is_some_and(is_over) {
            self.shared.account.recovery_key = None;
        }
        if self.shared.account.codes.used.as_ref().is_some_and(|code| self.has_expired(code.device())) {
            self.shared.account.change_codes(host, |codes| codes.used = None);
        }
    }

    pub(super) fn report_standing(&mut self) {
        let standing = self.standing();
        if std::mem::replace(&mut self.reported_standing, standing) != standing {
            self.shared.events.push_back(Event::Devices);
        }
    }

    /// Sends what has waited for the date.
    fn publish_dated(&mut self, host: &mut dyn Host, unix_s: u64) {
        let (is_active, context) =
            (self.reported_standing == DeviceStanding::Active, &mut self.shared.with(host));
        if is_active && let Some(label) = context.account.take_unsent_label(context.host, unix_s) {
            context.changes.post(context.host, Topic::Inbox(context.account.identity().user()), label, None);
            context.events.push_back(Event::Devices);
        }
        while !context.account.codes.unpublished.is_empty() {
            let code = context.account.change_codes(context.host, |codes| codes.unpublished.remove(0));
            let (_, keyring) = code.code_seat(unix_s.saturating_add(CODE_LIFE_S));
            context.account.publish(context.host, context.changes, &keyring.mail(), None);
            context.events.push_back(Event::Devices);
            if context.account.directory.trusts(&code.credential) {
                for group in self.groups.touch_where(Group::is_seated) {
                    group.wish(context, Goal::Act(Action::AddDevice(keyring.last_resort().clone())), None);
                }
            }
        }
    }

    fn end_confirming(&mut self, host: &mut dyn Host, change: Option<ChangeId>, ending: Ending) {
        let (Some(change), context) = (change, &mut self.shared.with(host)) else { return };
        let part = match ending {
            Ending::Confirmed(revocation) if revocation.is_handover() => {
                let package = context.account.directory.recovery_package();
                for group in self.groups.touch_where(Group::is_seated) {
                    group.wish(context, Goal::Act(Action::Revoke(revocation.clone())), Some(change));
                    if let Some(package) = package.clone().filter(|_| group.info().role == Some(Role::Admin))
                    {
                        group.wish(context, Goal::Act(Action::AddDevice(package)), Some(change));
                    }
                }
                Part::Done
            }
            Ending::Confirmed(_) => Part::Done,
            Ending::Overtaken => Part::Refused(Refused(
                "another device revoked this one, or replaced the recovery key, first".into(),
            )),
        };
        context.events.extend(context.changes.end_part(context.host, change, part));
    }

    fn revocation_of(&self, device: DeviceId, how: &Revoking) -> Result<Revocation, Error> {
        let (account, own) = (&self.shared.account, self.identity());
        if device == own.device() {
            return Err(Error::Invalid(
                "a device cannot revoke itself; use another of the user's devices".into(),
            ));
        }
        let held_key = account
            .recovery_key
            .as_ref()
            .map(|(key, _)| key)
            .filter(|key| account.directory.trusts(&key.credential));
        let signer = match how.recovery_key.as_ref().map(|key| self.check_key(key)).transpose()?.or(held_key)
        {
            Some(key) => key,
            None => self.require_active().map(|()| own)?,
        };
        let known: Vec<_> =
            account.known_holders().iter().filter_map(|(held, _)| held.claimed_device()).collect();
        if !how.keep.iter().chain([&device]).all(|named| known.contains(named)) {
            return Err(Error::UnknownDevice);
        }
        if how.keep.contains(&device) {
            return Err(Error::Invalid("a device cannot be both revoked and kept".into()));
        }
        let own_chain =
            own.credential.links.iter().zip(own.credential.kinds()).skip_while(|((id, _), _)| *id != device);
        let own_chain =
            own_chain.skip(1).filter(|(_, kind)| *kind == LinkKind::Device).map(|((id, _), _)| *id);
        let spared: Vec<_> = own_chain.chain(how.keep.iter().copied()).collect();
        check_spared(&spared)?;
        Ok(Revocation::sign(signer, device, spared))
    }

    fn check_key<'a>(&self, key: &'a RecoveryKey) -> Result<&'a Identity, Error> {
        match key.user() == self.identity().user() {
            false => Err(Error::Invalid("the recovery key is another user's".into())),
            true if self.shared.account.directory.is_disowned(&key.0.credential) => {
                Err(Error::Invalid(DeviceStanding::KeyReplaced.to_string()))
            }
            true => Ok(&key.0),
        }
    }

    fn require_active(&self) -> Result<(), Error> {
        match self.standing() {
            DeviceStanding::Active => Ok(()),
            other => Err(Error::Invalid(other.to_string())),
        }
    }
}

fn check_spared(spared: &[DeviceId]) -> Result<(), Error> {
    match spared.len() <= MAX_SPARED {
        true => Ok(()),
        false => Err(Error::Invalid(format!("at most {MAX_SPARED} devices can be kept; revoke some first"))),
    }
}
