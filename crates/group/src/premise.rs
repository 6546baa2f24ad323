//! What an epoch takes for granted about users' directories.
//!
//! A roster knows only the revocations that were brought to it, and a directory changes while an epoch must stay
//! valid for good. So the rules only list these assumptions, and relays check them before they vote.

use serde::{Deserialize, Serialize};
use tessellate_wire::identity::Credential;
use tessellate_wire::{DeviceId, UserId};

use crate::{Action, Directory, Intent, KeyPackage, PackageKind, Revocation, Role, Roster};

/// Something that only a user's directory can say.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Premise {
    /// This device, link code or recovery key is its user's. A code also says when it expires.
    Holder { credential: Credential, code_expiry: Option<u64> },
    /// This revocation is in force.
    Revocation(Revocation),
    /// No revocation disowns this seated device, which is the last of these keys.
    Author { user: UserId, chain: Vec<DeviceId> },
}

/// A premise, and whether an epoch took it to be true.
pub type Assumption = (Premise, bool);

impl Premise {
    pub fn user(&self) -> UserId {
        match self {
            Premise::Holder { credential, .. } => credential.user,
            Premise::Revocation(revocation) => revocation.user(),
            Premise::Author { user, .. } => *user,
        }
    }

    pub(crate) fn of_package(package: &KeyPackage) -> Premise {
        let code_expiry = (package.kind == PackageKind::Code).then_some(package.expires_unix_s);
        Premise::Holder { credential: package.credential.clone(), code_expiry }
    }
}

impl Directory {
    /// Whether a revocation makes the premise false, as opposed to a record that this copy may lack.
    pub fn refutes(&self, premise: &Premise) -> bool {
        match premise {
            Premise::Holder { credential, .. } => self.is_disowned(credential),
            Premise::Revocation(_) => false,
            Premise::Author { .. } => !self.bears_out(premise),
        }
    }

    pub fn bears_out(&self, premise: &Premise) -> bool {
        match premise {
            Premise::Holder { credential, code_expiry } => {
                // Whoever holds a code could sign itself a later expiry.
                let published = credential.claimed_device().and_then(|code| self.code_package(code));
                self.trusts(credential)
                    && published.is_none_or(|published| Some(published.expires_unix_s) == *code_expiry)
            }
            // The key that has signed an unconfirmed end may have been replaced.
            Premise::Revocation(revocation) => (self.in_force())
                .any(|(known, is_confirmed)| known == revocation && (is_confirmed || !known.ends_account())),
            Premise::Author { chain, .. } => self.trust.revoked.trusts(chain),
        }
    }
}

impl Roster {
    /// What deciding the intent in the next epoch would rest on. An add has one premise for each package.
    pub fn premises(&self, intent: &Intent) -> Vec<Premise> {
        match intent.action() {
            Action::Add { packages, .. } if self.authorise(intent.author(), Role::Admin).is_ok() => {
                packages.iter().map(Premise::of_package).collect()
            }
            Action::AddDevice(package) | Action::Join { package, .. } => vec![Premise::of_package(package)],
            Action::Readmit { package, pardon } | Action::JoinPardoned { package, pardon, .. } => {
                vec![Premise::of_package(package), Premise::Revocation((**pardon).clone())]
            }
            Action::Revoke(revocation) if self.is_hearsay(intent) => {
                vec![Premise::Revocation(revocation.clone())]
            }
            _ => Vec::from_iter(self.author_premise(intent)),
        }
    }

    /// A roster never takes a device back unasked, so one that is revoked must not bar another while its seat lasts.
    /// Only a recovery key's word needs no such backing, and a device's use of its own link code.
    pub fn author_premise(&self, intent: &Intent) -> Option<Premise> {
        let bars_a_device = match intent.action() {
            Action::RemoveDevice(_) => true,
            Action::Revoke(revocation) => {
                let is_harmless = revocation.is_of_code() && !revocation.disowns(&revocation.signer);
                !(is_harmless || revocation.is_by_user() || self.is_hearsay(intent))
            }
            _ => false,
        };
        let seat = self.seat(intent.author()).filter(|_| bars_a_device)?;
        Some(Premise::Author { user: seat.user, chain: seat.chain(intent.author()) })
    }

    /// Whether the intent brings a revocation, and its author is no seated device of that user.
    pub(crate) fn is_hearsay(&self, intent: &Intent) -> bool {
        matches!(intent.action(), Action::Revoke(revocation)
            if intent.carried().is_some() || self.authorise(intent.author(), Role::Viewer) != Ok(revocation.user()))
    }
}
