//! The user's devices and link codes as the app sees them, and where this device stands among them.

use serde::{Deserialize, Serialize};
use tessellate_group::{PackageKind, Revocation};
use tessellate_wire::identity::{Credential, LinkKind};
use tessellate_wire::{DeviceId, Signature};

use super::Membership;
use super::account::Account;

/// One of the user's devices, or a link code that has not been used.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceInfo {
    pub device: DeviceId,
    pub is_this_device: bool,
    pub is_revoked: bool,
    pub state: DeviceState,
    /// Chosen by that device, and empty if it has none.
    pub name: String,
    /// When it first reached the relays. `None` for a code, and for a device from before release 0.4.0.
    pub added_unix_s: Option<u64>,
    /// For a code, once it has reached the relays.
    pub expires_unix_s: Option<u64>,
    /// `None` for a device that a recovery key started.
    pub linked_by: Option<DeviceId>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeviceState {
    Active,
    Revoked,
    UnusedCode,
    ExpiredCode,
}

/// Whether this device is one of its user's. [`super::Event::Devices`] tells of a change.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum DeviceStanding {
    #[error("this device is in use")]
    Active,
    #[error("this device is waiting for a majority of relays to accept its link code or recovery key")]
    Linking,
    #[error("this device has been revoked")]
    Revoked,
    #[error("the link code has been used by another device; make a new one")]
    CodeUsed,
    #[error("the link code has expired; make a new one")]
    CodeExpired,
    #[error("the recovery key is not the user's current one")]
    KeyReplaced,
    #[error("the link code was cancelled; make a new one")]
    CodeCancelled,
    #[error(
        "the recovery key is not the user's current one, since its replacement of the one before has not happened"
    )]
    KeyUnconfirmed,
}

impl DeviceStanding {
    /// Whether the device's link code or recovery key was turned down. Its store is of no further use.
    pub fn is_turned_down(self) -> bool {
        !matches!(self, DeviceStanding::Active | DeviceStanding::Linking | DeviceStanding::Revoked)
    }
}

impl Membership {
    /// In order of their ids.
    pub fn devices(&self) -> Vec<DeviceInfo> {
        let account = &self.shared.account;
        let describe = |(credential, is_code): (Credential, bool)| {
            let device = credential.claimed_device()?;
            let (label, is_revoked) =
                (account.labels.get(device), account.directory.is_disowned(&credential));
            let expires_unix_s = account.directory.code_package(device).map(|package| package.expires_unix_s);
            let state = match (is_revoked, is_code) {
                (true, _) => DeviceState::Revoked,
                (false, false) => DeviceState::Active,
                _ if self.has_expired(device) => DeviceState::ExpiredCode,
                _ => DeviceState::UnusedCode,
            };
            let mut linkers =
                credential.links.iter().zip(credential.kinds().collect::<Vec<_>>()).rev().skip(1);
            Some(DeviceInfo {
                device,
                is_this_device: device == account.identity().device(),
                is_revoked,
                state,
                name: label.map(|label| label.name.clone()).unwrap_or_default(),
                added_unix_s: label.and_then(|label| label.added_unix_s),
                expires_unix_s,
                linked_by: linkers
                    .find(|(_, kind)| *kind == LinkKind::Device)
                    .map(|((linker, _), _)| *linker),
            })
        };
        account.known_holders().into_iter().filter_map(describe).collect()
    }

    pub fn standing(&self) -> DeviceStanding {
        let (account, identity) = (&self.shared.account, self.identity());
        let (directory, credential) = (&account.directory, &identity.credential);
        let is_disowned = directory.is_disowned(credential);
        let is_posting = self.shared.changes.is_posting_to(account.keys_topic());
        if self.has_ended() {
            return DeviceStanding::Revoked;
        } else if directory.is_admitted(credential) {
            let is_of_old_key = |revocation: &Revocation| revocation.is_handover() && revocation.is_by_user();
            // Two revocations may disown it together, though neither does alone.
            let mut disowners = directory.disowners(credential).peekable();
            return match is_disowned {
                false => DeviceStanding::Active,
                true if disowners.peek().is_none() || !disowners.all(is_of_old_key) => {
                    DeviceStanding::Revoked
                }
                // A device that is turned down is erased, and this one may hold the only copy of the decision.
                true if is_posting => DeviceStanding::Linking,
                true => DeviceStanding::KeyReplaced,
            };
        }
        match credential.code() {
            None if self.shared.unread.contains(&account.keys_topic()) => DeviceStanding::Linking,
            None if is_posting || directory.pressing_steps().any(|step| !step.is_void()) => {
                DeviceStanding::Linking
            }
            None => DeviceStanding::KeyUnconfirmed,
            Some(code) if self.has_expired(code) && !is_disowned => DeviceStanding::CodeExpired,
            Some(_) if account.may_yet_use_code() => DeviceStanding::Linking,
            Some(code)
                if account.confirming.is_idle() && !self.shared.unread.contains(&account.keys_topic()) =>
            {
                match is_disowned && !directory.is_handed_over(code) {
                    true => DeviceStanding::CodeCancelled,
                    false => DeviceStanding::CodeUsed,
                }
            }
            Some(_) => DeviceStanding::Linking,
        }
    }

    /// Whether one of its user's revocations disowns this device.
    pub fn is_revoked(&self) -> bool {
        self.shared.account.is_revoked()
    }

    /// By the date that relays last agreed on.
    pub(super) fn has_expired(&self, code: DeviceId) -> bool {
        let package = self.shared.account.directory.code_package(code);
        package.zip(self.agreed_unix_s).is_some_and(|(package, unix_s)| unix_s >= package.expires_unix_s)
    }
}

impl Account {
    /// Whether the device was made from a link code that is not cancelled, and on which no claim stands.
    pub(super) fn may_yet_use_code(&self) -> bool {
        let (directory, own) = (&self.directory, self.identity());
        own.credential.code().is_some_and(|code| {
            !directory.is_handed_over(code)
                && !directory.is_disowned(&own.credential)
                && directory.handover_step(code).is_none()
        })
    }

    /// The credentials of the user's devices and of the codes that none has used, each with whether it is a code.
    pub(super) fn known_holders(&self) -> Vec<(Credential, bool)> {
        let own = self.identity();
        let published =
            self.directory.holders().map(|held| (held.credential.clone(), held.kind == PackageKind::Code));
        let unpublished = self.codes.unpublished.iter().map(|code| (code.credential.clone(), true));
        let old = self.old_codes().iter().map(|code| (own.credential.extend(&own.key, *code), true));
        let mut all: Vec<_> =
            published.chain([(own.credential.clone(), false)]).chain(unpublished).chain(old).collect();
        // Earlier releases kept no more of a revoked device than its id.
        let forgotten = self.directory.revoked_devices().into_iter().map(|device| {
            (Credential { user: own.user(), links: vec![(device, Signature([0; 64]))] }, false)
        });
        all.extend(forgotten);
        let spent: Vec<_> = all.iter().filter_map(|(credential, _)| credential.code()).collect();
        all.retain(|(credential, _)| credential.claimed_device().is_some_and(|id| !spent.contains(&id)));
        all.sort_by_key(|(credential, _)| credential.claimed_device());
        all.dedup_by_key(|(credential, _)| credential.claimed_device());
        all
    }
}
