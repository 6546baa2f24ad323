//! Replacing the user's recovery key.
//!
//! The handover disowns every device that it does not name, and this device's own list may be out of date. So it is
//! sent only once a majority of relays have listed the user's devices.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessellate_group::{Identity, Mail, Revocation};
use tessellate_wire::identity::Credential;

use super::account::Account;
use super::changes::Part;
use super::devices::check_spared;
use super::{Asked, ChangeId, Error, Host, Lookup, Membership, RecoveryKey, Refused};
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
    #[serde(skip)]
    lookup: Option<Lookup>,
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
            lookup: None,
        };
        let change = self.shared.changes.start(host, None, Asked::ReplaceRecoveryKey);
        self.shared.changes.add_part(host, change);
        host.rows_mut().put(Table::Replacements.of(&change), &replacement);
        self.replacements.insert(change, replacement);
        Ok(change)
    }

    pub(super) fn advance_replacing(&mut self, host: &mut dyn Host) {
        let (user, lookups) = (self.shared.account.identity().user(), &mut self.shared.lookups);
        let is_listed = |_: &ChangeId, replacement: &mut Replacement| {
            replacement.lookup.get_or_insert_with(|| lookups.want_for_app(user)).is_answered()
        };
        for (change, replacement) in self.replacements.extract_if(.., is_listed).collect::<Vec<_>>() {
            let finished = self.require_active().and_then(|()| replacement.finish(&self.shared.account));
            let context = &mut self.shared.with(host);
            let part = match finished {
                Ok(handover) => {
                    context.account.publish(context.host, context.changes, &replacement.mail, Some(change));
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

/// Names only the eldest devices, since those that they linked stay with them.
fn handover(account: &Account, old: &Identity, new: &Identity) -> Result<Revocation, Error> {
    let trusted = trusted(account);
    let is_linked_by =
        |held: &Credential, other: &Credential| held != other && held.links.starts_with(&other.links);
    let eldest = trusted.iter().filter(|held| !trusted.iter().any(|other| is_linked_by(held, other)));
    let kept = eldest.filter_map(Credential::claimed_device).collect();
    let handover = account.directory.replacement(old, new, kept);
    check_spared(&handover.spared).map(|()| handover)
}

fn trusted(account: &Account) -> Vec<Credential> {
    let holders = account.known_holders().into_iter().map(|(credential, _)| credential);
    holders.filter(|held| account.directory.trusts(held)).collect()
}
