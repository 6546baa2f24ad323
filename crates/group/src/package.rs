//! Key packages, which let a device be added while it is offline.

use bytes::Bytes;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use tessellate_wire::crypto::{Seed, random_bytes};
use tessellate_wire::identity::{Credential, LinkKind};
use tessellate_wire::{DeviceId, Rng, Set, UserId};

use crate::mls::{NewLeaf, PackageSecret};
use crate::{Error, Identity, Mail, Reason, stored};

const DAY_S: u64 = 24 * 60 * 60;
const ONE_TIME_PACKAGES: usize = 4;
const ONE_TIME_LIFE_S: u64 = 90 * DAY_S;
const REPLACE_BEFORE_EXPIRY_S: u64 = 30 * DAY_S;
/// Kept so that no package is published again. Those from release 0.1.0 also cannot be derived for a late Welcome.
const MAX_WITHDRAWN: usize = 256;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyPackage {
    pub credential: Credential,
    pub kind: PackageKind,
    pub expires_unix_s: u64,
    /// The MLS key package, whose signature also covers the fields above.
    pub mls: Bytes,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PackageKind {
    OneTime,
    /// Never expires. Used when no one-time package is left, and for resets.
    LastResort,
    Recovery,
    Invite,
    /// A link code's. It expires with the code.
    Code,
}

/// The secrets behind a device's key packages. Store it after each change, before publishing.
#[derive(Clone, Serialize, Deserialize)]
pub struct Keyring {
    generation: u64,
    last_resort: (PackageSecret, KeyPackage),
    one_time: Vec<(PackageSecret, KeyPackage)>,
    /// Oldest first.
    withdrawn: Vec<PackageSecret>,
}

impl KeyPackage {
    /// For a device that asks for a seat. No two leaves may share a key, and a member could have taken that of a
    /// published package. A one-time package's keys follow from its expiry, so nothing need be stored.
    pub fn unpublished(identity: &Identity, rng: &mut Rng) -> KeyPackage {
        PackageSecret::one_time(identity, rng.random_range(u64::MAX / 2..u64::MAX)).1
    }

    /// The device that the credential claims.
    pub fn device(&self) -> Option<DeviceId> {
        self.credential.claimed_device()
    }

    /// Whether a recovery key itself certified its holder, as it does its own seat.
    pub(crate) fn is_of_recovery_key(&self) -> bool {
        !self.credential.links.is_empty() && self.credential.certifier().kind() == LinkKind::RecoveryKey
    }

    /// Checks the credential, the MLS package and the expiry.
    pub fn verify(&self, unix_s: u64) -> Result<DeviceId, Reason> {
        self.leaf(unix_s).map(|(device, _)| device)
    }

    pub(crate) fn leaf_of(&self, user: UserId, device: DeviceId, unix_s: u64) -> Result<NewLeaf, Reason> {
        let (owner, leaf) = self.leaf(unix_s)?;
        if (self.credential.user, owner) == (user, device) { Ok(leaf) } else { Err(Reason::BadKeyPackage) }
    }

    pub(crate) fn leaf(&self, unix_s: u64) -> Result<(DeviceId, NewLeaf), Reason> {
        let holder = if self.kind == PackageKind::Code { LinkKind::Code } else { LinkKind::Device };
        let device = self.credential.verify_as(holder).ok_or(Reason::BadKeyPackage)?;
        let leaf = NewLeaf::from_package(self, device).ok_or(Reason::BadKeyPackage)?;
        if unix_s > self.expires_unix_s { Err(Reason::ExpiredKeyPackage) } else { Ok((device, leaf)) }
    }
}

impl Keyring {
    /// Holds one last-resort package. Call [`Keyring::refill`] for the rest.
    pub fn new(identity: &Identity, rng: &mut Rng) -> Keyring {
        Keyring::derived(identity, PackageKind::LastResort, Seed(random_bytes(rng)))
    }

    /// Replaces one-time packages that are used or near expiry. Returns whether any is new.
    pub fn refill(&mut self, identity: &Identity, unix_s: u64) -> bool {
        // One that lasts longer was made by a wrong date, before the device had reached any relay.
        let lasting =
            unix_s.saturating_add(REPLACE_BEFORE_EXPIRY_S)..unix_s.saturating_add(ONE_TIME_LIFE_S + DAY_S);
        self.withdraw(|_, package| !lasting.contains(&package.expires_unix_s));
        if self.one_time.len() == ONE_TIME_PACKAGES {
            return false;
        }
        self.withdrawn.drain(..self.withdrawn.len().saturating_sub(MAX_WITHDRAWN));
        // A package's keys follow from its expiry, so no two may share one.
        let taken: Set<u64> = self.secrets().map(PackageSecret::expires_unix_s).collect();
        let expiries = (unix_s.saturating_add(ONE_TIME_LIFE_S)..u64::MAX).filter(|at| !taken.contains(at));
        let wanted = ONE_TIME_PACKAGES - self.one_time.len();
        self.one_time.extend(expiries.take(wanted).map(|at| PackageSecret::one_time(identity, at)));
        self.generation += 1;
        true
    }

    /// What to publish. It supersedes the device's earlier lists.
    pub fn mail(&self) -> Mail {
        let packages = self.current().map(|(_, package)| package.clone()).collect();
        Mail::Packages { generation: self.generation, packages }
    }

    pub fn last_resort(&self) -> &KeyPackage {
        &self.last_resort.1
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        stored::write(self)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Keyring, Error> {
        stored::read(bytes)
    }

    pub(crate) fn derived(identity: &Identity, kind: PackageKind, seed: Seed) -> Keyring {
        Keyring::expiring(identity, kind, u64::MAX, seed)
    }

    pub(crate) fn expiring(
        identity: &Identity,
        kind: PackageKind,
        expires_unix_s: u64,
        seed: Seed,
    ) -> Keyring {
        let last_resort = PackageSecret::generate(identity, kind, expires_unix_s, seed);
        Keyring { generation: 0, last_resort, one_time: Vec::new(), withdrawn: Vec::new() }
    }

    pub(crate) fn secrets(&self) -> impl Iterator<Item = &PackageSecret> {
        self.current().map(|(secret, _)| secret).chain(&self.withdrawn)
    }

    pub(crate) fn mark_used(&mut self, used: &PackageSecret) {
        self.withdraw(|secret, _| secret.reference() == used.reference());
    }

    fn current(&self) -> impl Iterator<Item = &(PackageSecret, KeyPackage)> {
        std::iter::once(&self.last_resort).chain(&self.one_time)
    }

    fn withdraw(&mut self, is_spent: impl Fn(&PackageSecret, &KeyPackage) -> bool) {
        let spent = self.one_time.extract_if(.., |(secret, package)| is_spent(secret, package));
        self.withdrawn.extend(spent.map(|(secret, _)| secret));
    }
}
