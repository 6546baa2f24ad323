//! Invite links.
//!
//! A link is a seat in the group whose private keys derive from the link's secret. Its holder can
//! follow the epochs as that seat and commit its own `Join`, so no member need be online.
//!
//! Relays could make up a Welcome for that seat. So half of the secret is random, and the rest *binds* it to a content
//! key of the group: a hash of the key, and a mark that tells it from the wholly random secrets of earlier releases.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tessellate_wire::crypto::{Seed, random_bytes};
use tessellate_wire::{DeviceId, GroupId, Hash, Malformed, Rng, SecretKey};

use crate::{Action, ContentKey, Identity, Keyring, Member, PackageKind, Role};

const RANDOM_BYTES: usize = 16;
const MARK_START: usize = RANDOM_BYTES + 10;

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
    /// The link works once the action is committed. It is bound to the maker's last key, if that holds any.
    pub fn create_by(maker: &Member, role: Role, rng: &mut Rng) -> (InviteLink, Action) {
        let (group, random) = (maker.roster().group(), Seed(random_bytes(rng)));
        let secret = maker.last_key().map_or(random, |(_, key)| bound(random, key));
        InviteLink { group, secret: secret.into() }.with_action(role, None)
    }

    /// One that is bound to no key, as earlier releases made them.
    pub fn create(
        group: GroupId,
        role: Role,
        expires_unix_s: Option<u64>,
        rng: &mut Rng,
    ) -> (InviteLink, Action) {
        InviteLink { group, secret: Seed(random_bytes(rng)).into() }.with_action(role, expires_unix_s)
    }

    fn with_action(self, role: Role, expires_unix_s: Option<u64>) -> (InviteLink, Action) {
        let package = self.seat().1.last_resort().clone();
        (self, Action::CreateInvite { package, role, expires_unix_s })
    }

    pub fn is_bound(&self) -> bool {
        let secret = self.secret.seed();
        marked(secret).0 == secret.0
    }

    /// Whether a state that began with a Welcome has reached the key that the link is bound to.
    pub fn recognises(&self, member: &Member) -> bool {
        let secret = self.secret.seed();
        let mut keys = (0..=member.epoch()).rev().filter_map(|epoch| member.key(epoch));
        keys.any(|key| bound(secret, key).0 == secret.0)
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

/// Keeps the random half. Relays never see that, so they cannot search for another key that fits.
fn bound(Seed(mut secret): Seed, key: ContentKey) -> Seed {
    let tag = Hash::of("tessellate link's key", &(&secret[..RANDOM_BYTES], key));
    secret[RANDOM_BYTES..].copy_from_slice(&tag.0[RANDOM_BYTES..]);
    marked(Seed(secret))
}

/// The mark covers all the rest, so a mistyped link is bound to nothing.
fn marked(Seed(mut secret): Seed) -> Seed {
    let mark = Hash::of("tessellate bound link", &&secret[..MARK_START]);
    secret[MARK_START..].copy_from_slice(&mark.0[MARK_START..]);
    Seed(secret)
}

impl fmt::Display for InviteLink {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.group, self.secret.seed())
    }
}

impl FromStr for InviteLink {
    type Err = Malformed;
    fn from_str(text: &str) -> Result<InviteLink, Malformed> {
        let text = tessellate_wire::codec::clean_secret(text);
        let (group, secret) = text.split_once('.').ok_or_else(|| Malformed("not an invite link".into()))?;
        Ok(InviteLink { group: group.parse()?, secret: secret.parse::<Seed>()?.into() })
    }
}
