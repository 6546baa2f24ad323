//! Replacing the user's recovery key.
//!
//! The handover disowns every device that it does not name, and this device's own list may be out of date. So it is
//! sent only once a majority of relays have listed the user's devices.
//!
//! Before that the device takes all that the old key's seats can give it. Only a member can seat the new key, and the
//! old key's seat may be the only way into a group, or the only holder of some epoch's key.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessellate_group::{Identity, MAX_SPARED, Mail, Revocation};
use tessellate_wire::identity::Credential;
use tessellate_wire::{DeviceId, GroupId};

use super::account::Account;
use super::changes::Part;
use super::devices::check_spared;
use super::group::{Group, KeyUse};
use super::{Asked, ChangeId, Error, Host, Lookup, Membership, RecoveryKey, Refused, Shared};
use crate::rows::Table;

#[derive(Serialize, Deserialize)]
pub(super) struct Replacement {
    /// For the devices known when it was asked.
    handover: Revocation,
    /// The new key's package.
    mail: Mail,
    /// The old key and the new one, which are never stored.
    #[serde(skip)]
    keys: Option<(Identity, Identity)>,
    /// Those in which the old key may still be of use, once the device knows all of its user's groups.
    #[serde(skip)]
    groups: Option<Vec<GroupId>>,
    #[serde(skip)]
    lookup: Option<Lookup>,
    #[serde(skip)]
    is_mail_posted: bool,
}

impl Replacement {
    pub fn load_all(host: &dyn Host) -> BTreeMap<ChangeId, Replacement> {
        host.rows().all(Table::Replacements).into_iter().collect()
    }

    /// The handover to send, now that the account knows all that a majority does.
    fn finish(&self, account: &Account) -> Result<Revocation, Error> {
        match &self.keys {
            Some((old, new)) => handover(account, old, new),
            None if !trusted(account).iter().any(|held| self.handover.disowns(held)) => {
                Ok(self.handover.clone())
            }
            None => Err(Error::Invalid(
                "the user has a device that this one did not know of; replace the recovery key again".into(),
            )),
        }
    }
}

impl Membership {
    /// `new`, a [`RecoveryKey::successor`], works in place of `current` once the change has committed.
    /// Asking for the current key keeps the thief of a device from locking its user out.
    pub fn replace_recovery_key(
        &mut self,
        host: &mut impl Host,
        current: &RecoveryKey,
        new: &RecoveryKey,
    ) -> Result<ChangeId, Error> {
        self.require_active()?;
        let (old, new) = (self.check_key(current)?, &new.0);
        if new.credential.links.is_empty() || new.credential.certifier() != old.credential {
            return Err(Error::Invalid("the new recovery key was not made from the current one".into()));
        }
        let replacement = Replacement {
            handover: handover(&self.shared.account, old, new)?,
            mail: new.recovery_seat().1.mail(),
            keys: Some((old.clone(), new.clone())),
            groups: None,
            lookup: None,
            is_mail_posted: false,
        };
        let change = self.shared.changes.start(host, None, Asked::ReplaceRecoveryKey);
        self.shared.changes.add_part(host, change);
        host.rows_mut().put(Table::Replacements.of(&change), &replacement);
        self.replacements.insert(change, replacement);
        Ok(change)
    }

    /// The handover to send, or why there is none. `None` while that cannot be said.
    fn judge_replacement(
        &mut self,
        host: &dyn Host,
        asked: &mut Replacement,
    ) -> Option<Result<Revocation, Error>> {
        if let Err(error) = self.require_active() {
            return Some(Err(error));
        }
        let old = asked.keys.as_ref().map(|(old, _)| old);
        self.shared.account.lent_key = old.map(|old| (old.clone(), host.clock().now));
        if asked.groups.is_none() && self.shared.is_mail_fresh(host) {
            let groups = self.groups.touch_where(Group::may_be_users).map(|group| {
                group.try_secrets_again();
                group.sync();
                group.id()
            });
            asked.groups = Some(groups.collect());
        }
        let use_in = |group: &GroupId| {
            self.groups
                .get(*group)
                .map_or(KeyUse::Exhausted, |group| group.use_of_key(old.map(Identity::device)))
        };
        let groups = asked.groups.as_mut()?;
        groups.retain(|group| use_in(group) != KeyUse::Exhausted);
        if groups.iter().any(|group| use_in(group) == KeyUse::Possible) {
            let why = "a group may need the current recovery key, which is not stored; replace it again";
            return Some(Err(Error::Invalid(why.into())));
        }
        let user = self.identity().user();
        let is_listed = groups.is_empty()
            && asked.lookup.get_or_insert_with(|| self.shared.lookups.want_for_app(user)).is_answered();
        // This attempt would hide one that must be voided, and could be lost in its turn.
        let account = &self.shared.account;
        (is_listed && !account.directory.is_voiding()).then_some(())?;
        Some(self.check_took_over(&asked.handover.signer)?.and_then(|()| asked.finish(account)))
    }

    pub(super) fn advance_replacing(&mut self, host: &mut dyn Host) {
        for (change, mut replacement) in std::mem::take(&mut self.replacements) {
            let judged = self.judge_replacement(host, &mut replacement);
            let Shared { account, changes, .. } = &mut self.shared;
            // A handover cannot be taken back, so it waits until relays have taken the new key's package.
            if matches!(judged, Some(Ok(_))) && !std::mem::replace(&mut replacement.is_mail_posted, true) {
                account.publish(host, changes, &replacement.mail, Some(change));
            }
            let Some(finished) = judged.filter(|judged| judged.is_err() || !changes.is_posting_for(change))
            else {
                self.replacements.insert(change, replacement);
                continue;
            };
            self.shared.account.lent_key = None;
            let context = &mut self.shared.with(host);
            let part = match finished {
                Ok(_) if context.changes.has_refused_part(change) => Part::Done,
                Ok(handover) => {
                    context.account.publish_revocation(context.host, context.changes, handover, Some(change));
                    Part::Done
                }
                Err(error) => Part::Refused(Refused(error.to_string())),
            };
            context.host.rows_mut().delete(Table::Replacements.of(&change));
            context.events.extend(context.changes.end_part(context.host, change, part));
        }
    }
}

/// Names only the eldest devices, since those that they linked stay with them. While there is room it also names those
/// that only a device has revoked, which may have been a thief. That revocation keeps them out until they are pardoned.
fn handover(account: &Account, old: &Identity, new: &Identity) -> Result<Revocation, Error> {
    let directory = &account.directory;
    let mut kept = eldest(&trusted(account));
    let needed = directory.replacement(old, new, kept.clone()).spared;
    check_spared(&needed)?;
    let holders = directory.holders().map(|held| held.credential.clone());
    let mut revoked = eldest(&Vec::from_iter(holders.filter(|held| directory.may_pardon(held))));
    revoked.retain(|device| !kept.contains(device));
    kept.extend(revoked.into_iter().take(MAX_SPARED - needed.len()));
    Ok(directory.replacement(old, new, kept))
}

fn eldest(devices: &[Credential]) -> Vec<DeviceId> {
    let is_linked_by =
        |held: &Credential, other: &Credential| held != other && held.links.starts_with(&other.links);
    let eldest = devices.iter().filter(|held| !devices.iter().any(|other| is_linked_by(held, other)));
    eldest.filter_map(Credential::claimed_device).collect()
}

fn trusted(account: &Account) -> Vec<Credential> {
    let holders = account.known_holders().into_iter().map(|(credential, _)| credential);
    holders.filter(|held| account.directory.trusts(held)).collect()
}
