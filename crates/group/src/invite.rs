//! Invite links.
//!
//! A link is a seat in the group whose private keys derive from the link's secret. Its holder can
//! follow the epochs as that seat and commit its own `Join`, so no member need be online.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tessellate_wire::crypto::{Seed, random_bytes};
use tessellate_wire::{DeviceId, GroupId, Malformed, Rng, SecretKey};

use crate::{Action, Identity, Keyring, PackageKind, Role};

/// A secret. Its text form is `GROUP.SECRET`, in hexadecimal.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct InviteLink {
    pub group: GroupId,
    secret: SecretKey,
}

/// What an admin can lay down for a link, besides its role and its expiry.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkTerms {
    /// How many users may join by it. `None` sets no limit.
    pub uses: Option<u32>,
    /// It stays open when a viewer or an editor leaves or revokes a device. If that one has seen the link, it can
    /// derive the group's keys for as long as the link is open.
    pub outlasts_leavers: bool,
}

impl LinkTerms {
    /// Puts them on the action that [`InviteLink::create`] has made.
    pub fn apply_to(self, action: Action) -> Action {
        match action {
            Action::CreateInvite { package, role, expires_unix_s } if self != LinkTerms::default() => {
                Action::CreateInviteOnTerms { package, role, expires_unix_s, terms: self }
            }
            action => action,
        }
    }
}

impl InviteLink {
    /// The link works once the action is committed.
    pub fn create(
        group: GroupId,
        role: Role,
        expires_unix_s: Option<u64>,
        rng: &mut Rng,
    ) -> (InviteLink, Action) {
        let link = InviteLink { group, secret: Seed(random_bytes(rng)).into() };
        let package = link.seat().1.last_resort().clone();
        (link, Action::CreateInvite { package, role, expires_unix_s })
    }

    /// The link's public name, which is also that of its seat.
    pub fn id(&self) -> DeviceId {
        self.seat().0.device()
    }

    /// For [`crate::Member::join`] on the epoch that created the link.
    pub fn seat(&self) -> (Identity, Keyring) {
        Identity::derive(&self.secret, PackageKind::Invite)
    }
}

impl fmt::Display for InviteLink {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.group, self.secret.seed())
    }
}

impl FromStr for InviteLink {
    type Err = Malformed;
    fn from_str(text: &str) -> Result<InviteLink, Malformed> {
        let text = tessellate_wire::codec::without_spaces(text);
        let (group, secret) = text.split_once('.').ok_or_else(|| Malformed("not an invite link".into()))?;
        Ok(InviteLink { group: group.parse()?, secret: secret.parse::<Seed>()?.into() })
    }
}
