//! Revoking one of the user's devices.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessellate_group::{Action, Identity, Revocation};
use tessellate_wire::DeviceId;
use tessellate_wire::identity::{Credential, LinkKind};
use tessellate_wire::ids::MAJORITY;

use super::account::Account;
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
    /// Signs in this device's place, which also undoes the lost device's revocations of this one and of those kept.
    pub recovery_key: Option<RecoveryKey>,
}

/// A revocation that is signed but not sent. The device's own list may be out of date, so only a majority of relays
/// can say that the user has no device with some id.
#[derive(Serialize, Deserialize)]
pub(super) struct Unsent {
    revocation: Revocation,
    /// The devices that the app named.
    named: Vec<DeviceId>,
    /// By what the device knew at the call, in case it loses the recovery key that must sign.
    #[serde(deserialize_with = "crate::rows::or_default")]
    spelled_out: Vec<Revocation>,
    #[serde(skip)]
    lookup: Option<Lookup>,
    /// A relay has said that the directory is too large to look up, which only this revocation may mend.
    #[serde(skip)]
    pub is_lookup_refused: bool,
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
        let revocation = self.revocation_of(device, how)?;
        if let Some(key) = &how.recovery_key {
            // The thief may have taken this device's seats.
            self.shared.account.lent_key = Some((key.0.clone(), host.clock().now));
        }
        let spelled_out = self.shared.account.spell_out(&revocation).unwrap_or_default();
        let unsent = Unsent { revocation, named, spelled_out, lookup: None, is_lookup_refused: false };
        let change = self.shared.changes.start(host, None, Asked::RevokeDevice { device });
        self.shared.changes.note_kept(change, &how.keep);
        self.shared.changes.add_part(host, change);
        host.rows_mut().put(Table::Unsent.of(&change), &unsent);
        self.unsent.insert(change, unsent);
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
            let part = match self.judge(host, &mut unsent) {
                Some(Ok(())) => {
                    self.send_revocation(host, change, unsent);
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
    fn judge(&mut self, host: &dyn Host, unsent: &mut Unsent) -> Option<Result<(), Error>> {
        match self.standing() {
            _ if unsent.revocation.is_by_user() => {}
            DeviceStanding::Active => {}
            DeviceStanding::Linking => return None,
            _ => return Some(self.require_active()),
        }
        let account = &self.shared.account;
        let user = account.identity().user();
        // It would void revocations that this device has not heard of, and so could not restate.
        if unsent.revocation.is_by_user() {
            let lookup = unsent.lookup.get_or_insert_with(|| self.shared.lookups.want_for_app(user));
            let is_read = host.relay().is_some() && !self.shared.stale.contains(&account.keys_topic());
            (is_read && (lookup.is_answered() || unsent.is_lookup_refused)).then_some(())?;
            if let Err(error) = self.check_took_over(&unsent.revocation.signer)? {
                return Some(Err(error));
            }
        }
        // Whom it must name depends on earlier revocations of the device. It does not wait for a majority to return.
        // One that spares only its signer needs no more, since any list that lets the signer act has that name too.
        if unsent.named.len() > 1 || unsent.revocation.spared.len() > 1 {
            // The session may be dead without the device knowing.
            let lookup = unsent.lookup.get_or_insert_with(|| self.shared.lookups.want_for_app(user));
            let is_read = match host.reachable().len() >= MAJORITY {
                true => {
                    !self.shared.stale.contains(&account.keys_topic())
                        && (lookup.is_answered() || unsent.is_lookup_refused)
                }
                false => self.has_own_relays_directory,
            };
            (host.relay().is_some() && is_read).then_some(())?;
        }
        let listed = account.known_holders().into_iter().filter_map(|(held, _)| held.claimed_device());
        // A new device counts itself in before every relay has heard that its code was accepted.
        let known: Vec<_> = listed.chain(account.directory.code_users()).collect();
        if unsent.named.iter().all(|named| known.contains(named)) {
            return Some(Ok(()));
        }
        let is_read = !self.shared.unread.contains(&account.keys_topic());
        let lookup = unsent.lookup.get_or_insert_with(|| self.shared.lookups.want_for_app(user));
        (is_read && lookup.is_answered()).then_some(Err(Error::UnknownDevice))
    }

    fn send_revocation(&mut self, host: &mut dyn Host, change: ChangeId, unsent: Unsent) {
        let (Unsent { revocation, named, spelled_out, .. }, context) = (unsent, &mut self.shared.with(host));
        let spelled_out = match context.account.spell_out(&revocation) {
            Some(afresh) => afresh,
            None if spelled_out.is_empty() => vec![revocation.clone()],
            None => spelled_out,
        };
        for group in self.groups.touch_where(Group::is_seated) {
            for revocation in &spelled_out {
                group.wish(context, Goal::Act(Action::Revoke(revocation.clone())), Some(change));
            }
        }
        let account = &mut *context.account;
        let mut revocations = restatements(account, &spelled_out, named);
        // Past the user's quota, relays refuse one that changes nothing.
        let is_needed =
            |it: &Revocation| it.device == revocation.device || !account.directory.has_no_need_of(it);
        revocations.extend(spelled_out.into_iter().filter(is_needed));
        // The restated ones go first, so that no device is trusted in between. But a device that has lost the key
        // signs those itself, and may need its pardon for that.
        revocations.sort_by_key(|revocation| !revocation.is_by_user());
        for revocation in revocations {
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
        let named: Vec<_> = own.into_iter().chain(how.keep.iter().copied()).collect();
        // A device also falls with any that leads to it. Those stay out by the restatements, which spare it.
        let holders = account.known_holders().into_iter().map(|(credential, _)| credential);
        let chains = holders.filter(|held| held.claimed_device().is_some_and(|id| named.contains(&id)));
        let linkers = chains.flat_map(|held| held.certifier().links).map(|(id, _)| id);
        let linkers: BTreeSet<_> = linkers.filter(|id| !named.contains(id)).collect();
        let along = account.directory.revoked_along_with(&named);
        Ok(Revocation::sign_with_pardons(
            signer,
            device,
            spared,
            named.iter().copied().chain(linkers).chain(along),
        ))
    }
}

/// Once it is confirmed, a revocation voids some of those that were signed by whom it disowns. They may be genuine.
fn restatements(account: &Account, revocations: &[Revocation], named: Vec<DeviceId>) -> Vec<Revocation> {
    let (own, directory, asked) = (account.identity(), &account.directory, &revocations[0]);
    if asked.is_by_user() {
        let kept = named.into_iter().filter(|device| *device != asked.device);
        let kept = Vec::from_iter([own.device()].into_iter().chain(kept));
        return directory.restatements(revocations, &kept, account.signer_of(asked).unwrap_or(own));
    }
    let at_risk = directory.in_force().filter(|(earlier, is_confirmed)| {
        !is_confirmed && revocations.iter().any(|revocation| revocation.disowns(&earlier.signer))
    });
    at_risk.map(|(earlier, _)| earlier.clone().restated_by(own)).collect()
}

impl Account {
    fn spell_out(&self, revocation: &Revocation) -> Option<Vec<Revocation>> {
        Some(self.directory.spell_out(revocation, self.signer_of(revocation)?))
    }

    /// `None` if that is a recovery key which the device no longer holds.
    fn signer_of(&self, revocation: &Revocation) -> Option<&Identity> {
        self.held_keys().chain([self.identity()]).find(|key| key.credential == revocation.signer)
    }
}
