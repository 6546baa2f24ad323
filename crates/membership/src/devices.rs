//! Linking and naming the user's devices, and recovering with its recovery key.

use tessellate_group::{Action, HandoverStep, Identity, MAX_SPARED};
use tessellate_wire::identity::Credential;
use tessellate_wire::listing::Endorsement;
use tessellate_wire::{DeviceId, Time, Topic};

use super::changes::Part;
use super::confirming::Ending;
use super::group::{Goal, Group};
use super::timers::LONGEST_RECOVERY;
use super::{ChangeId, DeviceStanding, Error, Event, Host, LinkCode, Membership, RecoveryKey, Refused};
use super::{Lookup, Shared, Status, Vault, VaultSecret};
use crate::refused::OVERTAKEN;
use tessellate_device_base::timers::{FIRST_RETRY, LONGEST_RETRY};

const CODE_LIFE_S: u64 = 3600;

impl Membership {
    /// The code works once it has reached the relays, which is part of [`Self::is_account_settled`]. It then gets
    /// a seat in this device's groups. After [`Self::is_account_synced`], the new device needs nobody online.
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

    /// Goes on with a recovery that was cut short, since the key is never stored. The key's seats also give the device
    /// any keys that a backup's reset has skipped. A replaced key is taken only if some group may still need its seat.
    pub fn resume_recovery(&mut self, host: &mut impl Host, key: &RecoveryKey) -> Result<(), Error> {
        let held = Some((key.0.clone(), host.clock().now));
        let is_active = key.user() == self.identity().user() && self.standing() == DeviceStanding::Active;
        let has_seats = self.shared.account.directory.is_admitted(&key.0.credential);
        match self.check_key(key).and_then(|_| self.check_key_took_over(host, key)) {
            Ok(()) => self.shared.account.recovery_key = held,
            Err(_) if is_active && has_seats && self.groups.any(Group::is_wanting) => {
                self.shared.account.lent_key = held
            }
            Err(error) => return Err(error),
        }
        self.shared.events.push_back(Event::Devices);
        self.groups.touch_where(|_| true).for_each(Group::try_secrets_again);
        self.groups.touch_where(|group| group.info().status == Status::Joining).for_each(Group::sync);
        Ok(())
    }

    /// Gets the device into the groups where only the key has a seat. It signs nothing, and is dropped afterwards.
    pub fn lend_recovery_key(&mut self, host: &mut impl Host, key: &RecoveryKey) -> Result<(), Error> {
        self.shared.account.lent_key = Some((self.check_key(key)?.clone(), host.clock().now));
        self.groups.touch_where(|group| !group.is_seated()).for_each(Group::try_secrets_again);
        Ok(())
    }

    /// Whether the device would know of a replacement of the recovery key. A user who has yet to reach relays has none.
    pub fn knows_current_key(&self) -> bool {
        let (account, topic) = (&self.shared.account, self.shared.account.keys_topic());
        self.is_connected && !self.shared.stale.contains(&topic)
            || account.is_of_new_user && self.shared.unread.contains(&topic)
    }

    /// Refuses a key that, as far as the device knows, would start no device of this user.
    pub fn wrap_recovery_key(
        &self,
        host: &mut impl Host,
        key: &RecoveryKey,
        secret: &VaultSecret,
    ) -> Result<Vault, Error> {
        self.check_key(key)?;
        Ok(Vault::wrap(key, secret, host.rng()))
    }

    /// Whether the device still holds the recovery key, in memory.
    pub fn is_recovering(&self) -> bool {
        self.shared.account.recovery_key.is_some()
    }

    /// Whether the recovery key has been given since the store was opened, and has opened every group that it can.
    /// The others wait for a member. [`Event::Devices`] tells of it.
    pub fn has_exhausted_recovery_key(&self) -> bool {
        self.has_exhausted_recovery_key
    }

    /// Whether a replacement of the key that has started this device may yet disown it. Relays that hold its packages
    /// lock no such replacement, so it can tell once it has read all that a majority of those hold.
    pub(super) fn is_recovery_in_doubt(&self) -> bool {
        let account = &self.shared.account;
        let disowns = |step: HandoverStep| step.handover.disowns(&account.identity().credential);
        let is_unwitnessed = self.shared.changes.is_posting_to(account.keys_topic())
            || account.handing_back.awaits_witnesses();
        self.is_recovering() && is_unwitnessed
            || account.directory.pressing_steps().any(disowns) && account.is_trusted()
    }

    pub(super) fn handle_endorsement(&mut self, host: &mut dyn Host, endorsement: Endorsement) {
        let account = &mut self.shared.account;
        if let Some(mail) = account.confirming.handle_endorsement(host, &account.directory, endorsement) {
            let part_of = account.confirming.changes_of(&mail);
            self.watch_directory(|shared| {
                shared.account.publish(host, &mut shared.changes, &mail, part_of);
                true
            });
        }
    }

    /// Does what is due for the user's devices, and returns when to be called again.
    pub(super) fn advance_devices(&mut self, host: &mut dyn Host) -> Option<Time> {
        self.agreed_unix_s = host.date().or(self.agreed_unix_s);
        let Shared { account, changes, lookups, .. } = &mut self.shared;
        if !changes.is_posting_to(account.keys_topic()) && account.confirming.is_in_doubt(&account.directory)
        {
            let user = account.identity().user();
            account.confirming.double_check(lookups, user);
        }
        if account.confirming.take_doubt(&account.directory) {
            let user = account.identity().user();
            account.handing_back.doubt(lookups, user);
        }
        let is_fresh = !self.shared.stale.contains(&self.shared.account.keys_topic());
        while let Some((changes, ending)) =
            self.shared.account.confirming.poll(host, &self.shared.account.directory, is_fresh)
        {
            changes.into_iter().for_each(|change| self.end_confirming(host, change, &ending));
        }
        self.advance_enrolment(host);
        self.advance_revoking(host);
        self.advance_replacing(host);
        self.advance_handing_back(host);
        if let Some(unix_s) = host.date().filter(|_| host.relay().is_some()) {
            self.publish_dated(host, unix_s);
        }
        // Relays endorse only what they hold.
        let (user, is_posting) =
            (self.identity().user(), self.shared.changes.is_posting_to(self.shared.account.keys_topic()));
        let may_ask = !is_posting && self.reported_standing != DeviceStanding::CodeExpired;
        let wants_witnesses = may_ask && self.is_recovering();
        let (topic, account) = (self.shared.account.keys_topic(), &mut self.shared.account);
        let witnesses_at = wants_witnesses.then(|| account.handing_back.ask_witnesses(host, topic));
        let endorsers_at = may_ask.then(|| account.confirming.ask(host, &account.directory, user));
        let introduce_at = may_ask.then(|| self.introduce_again(host));
        [witnesses_at, endorsers_at, introduce_at].into_iter().flatten().flatten().min()
    }

    /// Relays may have refused the device's first mail, as for the user's quota. Returns when to be called again.
    fn introduce_again(&mut self, host: &mut dyn Host) -> Option<Time> {
        // Relays give a device the inbox only once they have that mail.
        let is_unknown = || self.shared.unread.contains(&Topic::Inbox(self.identity().user()));
        let is_due = self.was_mail_refused && is_unknown() && self.may_act();
        let Shared { account, changes, .. } = is_due.then_some(&mut self.shared)?;
        if self.introducing.fire(host, FIRST_RETRY, LONGEST_RETRY) {
            self.was_mail_refused = false;
            account.introduce(host, changes);
        }
        Some(self.introducing.at())
    }

    /// Follows the device from its first start until it needs neither link code nor recovery key.
    fn advance_enrolment(&mut self, host: &mut dyn Host) {
        if self.reported_standing == DeviceStanding::Linking {
            self.report_standing();
        }
        if self.reported_standing.is_turned_down() || self.has_ended() {
            let why = Refused(self.reported_standing.to_string());
            for group in self.groups.touch_where(Group::is_joining_by_link) {
                group.refuse_joins(&mut self.shared.with(host), &why);
            }
        }
        let (inbox, account) = (Topic::Inbox(self.identity().user()), &self.shared.account);
        // Relays would refuse it the inbox any sooner.
        if !self.is_following_inbox && account.directory.is_admitted(&account.identity().credential) {
            self.is_following_inbox = true;
            host.follow(inbox);
        }
        let is_in_doubt = self.is_recovery_in_doubt();
        if let Some((key, _)) = account.recovery_key.as_ref().filter(|_| !self.has_exhausted_recovery_key)
            && self.shared.unread.is_empty()
            && !is_in_doubt
            && !self.groups.any(|group| group.may_use_secret(key.device()))
        {
            self.has_exhausted_recovery_key = true;
            self.shared.events.push_back(Event::Devices);
        }
        let is_over = |(_, since): &mut (Identity, Time)| {
            host.clock().now - *since >= LONGEST_RECOVERY
                || self.shared.unread.is_empty() && !is_in_doubt && !self.groups.any(Group::may_use_secrets)
        };
        self.shared.account.recovery_key.take_if(is_over);
        let is_lent = self.shared.account.lent_key.is_some() && self.shared.changes.is_changing_devices();
        self.shared.account.lent_key.take_if(|held| !is_lent && is_over(held));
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
            // A copy of this store has published it, and its hour runs from then.
            if context.account.directory.code_package(code.device()).is_some() {
                continue;
            }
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

    fn end_confirming(&mut self, host: &mut dyn Host, change: ChangeId, ending: &Ending) {
        let context = &mut self.shared.with(host);
        let part = match ending {
            Ending::Confirmed(revocation) if revocation.is_handover() => {
                let package = context.account.directory.recovery_package();
                for group in self.groups.touch_where(Group::is_seated) {
                    // The new key's seat comes first, so that the group is never without one.
                    if let Some(package) = package.clone().filter(|_| group.has_room_for_own_key(context)) {
                        group.wish(context, Goal::Act(Action::AddDevice(package)), Some(change));
                        // The key finds its seats by the inbox, which relays may have lost in a restore.
                        context.invite_own_user(group.id(), None);
                    }
                    group.wish(context, Goal::Act(Action::Revoke(revocation.clone())), Some(change));
                }
                Part::Done
            }
            Ending::Confirmed(_) => Part::Done,
            Ending::Overtaken => {
                self.groups.touch_where(Group::is_seated).for_each(drop);
                Part::Refused(Refused(OVERTAKEN.into()))
            }
        };
        context.events.extend(context.changes.end_part(context.host, change, part));
    }

    /// As far as this device knows.
    pub fn is_replaced(&self, key: &RecoveryKey) -> bool {
        self.shared.account.directory.is_disowned(&key.0.credential)
    }

    /// Fails if the directory is up to date, and shows that the key is from a replacement that has not happened.
    pub fn check_key_took_over(&self, host: &dyn Host, key: &RecoveryKey) -> Result<(), Error> {
        let verdict = self.shared.is_mail_fresh(host).then(|| self.check_took_over(&key.0.credential));
        verdict.flatten().unwrap_or(Ok(()))
    }

    /// The same, but `None` while the device does not know the key and has yet to read its directory.
    pub fn judge_key(&self, key: &RecoveryKey) -> Option<Result<(), Error>> {
        let is_read = !self.shared.stale.contains(&self.shared.account.keys_topic());
        self.check_took_over(&key.0.credential).filter(|verdict| verdict.is_ok() || is_read)
    }

    /// The same, but it takes a lookup of the user that has begun since the call to turn a key down. The device may be
    /// cut off or behind without knowing.
    pub fn judge_key_after(&self, key: &RecoveryKey, lookup: &Lookup) -> Option<Result<(), Error>> {
        self.judge_key(key).filter(|verdict| verdict.is_ok() || lookup.is_answered())
    }

    /// Relays endorse nothing that such a key signs. `None` while its replacement is locked and undecided.
    pub(super) fn check_took_over(&self, key: &Credential) -> Option<Result<(), Error>> {
        let directory = &self.shared.account.directory;
        match directory.is_admitted(key) {
            true => Some(Ok(())),
            false if directory.is_about_to_admit(key) => None,
            false => Some(Err(Error::Invalid(DeviceStanding::KeyUnconfirmed.to_string()))),
        }
    }

    /// Refuses another user's key, and one that has been replaced.
    pub fn check_key<'a>(&self, key: &'a RecoveryKey) -> Result<&'a Identity, Error> {
        match key.user() == self.identity().user() {
            false => Err(Error::Invalid("the recovery key is another user's".into())),
            true if self.is_replaced(key) => Err(Error::Invalid(DeviceStanding::KeyReplaced.to_string())),
            true => Ok(&key.0),
        }
    }

    pub(super) fn require_active(&self) -> Result<(), Error> {
        match self.standing() {
            DeviceStanding::Active => Ok(()),
            other => Err(Error::Invalid(other.to_string())),
        }
    }
}

pub(super) fn check_spared(spared: &[DeviceId]) -> Result<(), Error> {
    match spared.len() <= MAX_SPARED {
        true => Ok(()),
        false => Err(Error::Invalid(format!("at most {MAX_SPARED} devices can be kept; revoke some first"))),
    }
}
