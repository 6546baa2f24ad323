//! Revoking one of the user's devices.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessellate_group::{Action, Revocation};
use tessellate_wire::DeviceId;
use tessellate_wire::identity::{Credential, LinkKind};

use super::changes::Part;
use super::devices::check_spared;
use super::group::{Goal, Group};
use super::{Asked, ChangeId, DeviceStanding, Error, Event, Host, Lookup, Membership, RecoveryKey, Refused};
use crate::rows::Table;

/// How to revoke a device. By default all that it linked goes with it, but for the revoker's own chain.
#[derive(Debug, Clone, Default)]
pub struct Revoking {
    /// Devices that stay, with those that they linked. With the recovery key, they also get back any seats that the
    /// lost device took from them.
    pub keep: Vec<DeviceId>,
    /// Signs in this device's place, which also voids the revocations that the lost device signed.
    pub recovery_key: Option<RecoveryKey>,
}

/// A revocation that is signed but not sent. The device's own list may be out of date, so only a majority of relays
/// can say that the user has no device with some id.
#[derive(Serialize, Deserialize)]
pub(super) struct Unsent {
    revocation: Revocation,
    /// The devices that the app named.
    named: Vec<DeviceId>,
    #[serde(skip)]
    lookup: Option<Lookup>,
}

impl Unsent {
    pub fn load_all(host: &dyn Host) -> BTreeMap<ChangeId, Unsent> {
        host.rows().all(Table::Unsent).into_iter().collect()
    }
}

impl Membership {
    pub fn revoke_device(&mut self, host: &mut impl Host, device: DeviceId) -> Result<ChangeId, Error> {
        self.revoke_device_with(host, device, &Revoking::default())
    }

    /// Ends once a majority of relays hold the revocation, and the device is out of every group that this one
    /// is in. The user's other devices carry it to any other groups. A link code is cancelled the same way.
    /// The change is refused if a majority knows no such device.
    pub fn revoke_device_with(
        &mut self,
        host: &mut impl Host,
        device: DeviceId,
        how: &Revoking,
    ) -> Result<ChangeId, Error> {
        let named = how.keep.iter().copied().chain([device]).collect();
        let unsent = Unsent { revocation: self.revocation_of(device, how)?, named, lookup: None };
        let change = self.shared.changes.start(host, None, Asked::RevokeDevice { device });
        self.shared.changes.add_part(host, change);
        host.rows_mut().put(Table::Unsent.of(&change), &unsent);
        self.unsent.insert(change, unsent);
        if let Some(key) = &how.recovery_key {
            // The thief may have taken this device's seats.
            self.shared.account.lent_key = Some((key.0.clone(), host.clock().now));
        }
        self.advance_revoking(host);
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

    /// Sends or refuses each unsent revocation that can be judged now.
    pub(super) fn advance_revoking(&mut self, host: &mut dyn Host) {
        for (change, mut unsent) in std::mem::take(&mut self.unsent) {
            let part = match self.judge(&mut unsent) {
                Some(Ok(())) => {
                    self.send_revocation(host, change, unsent.revocation);
                    Part::Done
                }
                Some(Err(error)) => Part::Refused(Refused(error.to_string())),
                None => {
                    self.unsent.insert(change, unsent);
                    continue;
                }
            };
            host.rows_mut().delete(Table::Unsent.of(&change));
            self.shared.events.extend(self.shared.changes.end_part(host, change, part));
        }
    }

    /// `None` while it must wait for the relays.
    fn judge(&mut self, unsent: &mut Unsent) -> Option<Result<(), Error>> {
        match self.standing() {
            _ if unsent.revocation.is_by_user() => {}
            DeviceStanding::Active => {}
            DeviceStanding::Linking => return None,
            _ => return Some(self.require_active()),
        }
        let account = &self.shared.account;
        let listed = account.known_holders().into_iter().filter_map(|(held, _)| held.claimed_device());
        // A new device counts itself in before every relay has heard that its code was accepted.
        let known: Vec<_> = listed.chain(account.directory.code_users()).collect();
        if unsent.named.iter().all(|named| known.contains(named)) {
            return Some(Ok(()));
        }
        let (user, is_read) =
            (account.identity().user(), !self.shared.unread.contains(&account.keys_topic()));
        let lookup = unsent.lookup.get_or_insert_with(|| self.shared.lookups.want_for_app(user));
        (is_read && lookup.is_answered()).then_some(Err(Error::UnknownDevice))
    }

    fn send_revocation(&mut self, host: &mut dyn Host, change: ChangeId, revocation: Revocation) {
        let context = &mut self.shared.with(host);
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
            None if self.standing() == DeviceStanding::Linking => own,
            None => self.require_active().map(|()| own)?,
        };
        if how.keep.contains(&device) {
            return Err(Error::Invalid("a device cannot be both revoked and kept".into()));
        }
        let own_chain =
            own.credential.links.iter().zip(own.credential.kinds()).skip_while(|((id, _), _)| *id != device);
        let own_chain =
            own_chain.skip(1).filter(|(_, kind)| *kind == LinkKind::Device).map(|((id, _), _)| *id);
        let spared: Vec<_> = own_chain.chain(how.keep.iter().copied()).collect();
        check_spared(&spared)?;
        if signer.credential.kind() != LinkKind::RecoveryKey {
            return Ok(Revocation::sign(signer, device, spared));
        }
        // Only the user knows which of the lost device's revocations were a thief's, so the others must be named.
        // This device may not have heard of its own revocation, unless the key has only just started it.
        let own = how.recovery_key.as_ref().map(|_| own.device());
        let pardoned = own.into_iter().chain(how.keep.iter().copied());
        Ok(Revocation::sign_with_pardons(signer, device, spared, pardoned))
    }
}
