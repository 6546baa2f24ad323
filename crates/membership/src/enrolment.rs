//! How a device gets its identity, and the two secrets that a user carries from one device to another.

use std::fmt;
use std::str::FromStr;

use tessellate_group::Identity;
use tessellate_wire::identity::LinkKind;
use tessellate_wire::{DeviceId, Malformed, Rng, SecretKey, UserId};

use super::{Error, text};

/// Whose device a new store becomes.
#[derive(Debug, Clone)]
pub enum Enrolment {
    /// A new user. Make the key with [`RecoveryKey::generate`] and show it to them.
    NewUser(RecoveryKey),
    Link(LinkCode),
    /// Joins the user's groups. The lost devices stay until they are revoked. The key is never stored.
    Recover(RecoveryKey),
}

/// The user's own key. Shown once, and needed after losing every device, and to replace it.
#[derive(Debug, Clone)]
pub struct RecoveryKey(pub(super) Identity);

/// A secret that turns one new device into a device of the same user. It works once, for an hour.
#[derive(Debug, Clone)]
pub struct LinkCode(pub(super) Identity);

impl Enrolment {
    /// Every device makes its own key.
    pub(super) fn identity(&self, rng: &mut Rng) -> Identity {
        let (Enrolment::Link(LinkCode(certifier))
        | Enrolment::NewUser(RecoveryKey(certifier))
        | Enrolment::Recover(RecoveryKey(certifier))) = self;
        certifier.certify(SecretKey::generate(rng), LinkKind::Device)
    }
}

impl RecoveryKey {
    pub fn generate(rng: &mut Rng) -> RecoveryKey {
        RecoveryKey(Identity::of_user(SecretKey::generate(rng)))
    }

    pub fn user(&self) -> UserId {
        self.0.user()
    }

    /// A new key that can replace this one.
    pub fn successor(&self, rng: &mut Rng) -> Result<RecoveryKey, Error> {
        let next = self.0.certify(SecretKey::generate(rng), LinkKind::RecoveryKey);
        // The devices that it starts must still be able to link others.
        match next.credential.is_within_limits(4) {
            true => Ok(RecoveryKey(next)),
            false => Err(Error::Invalid("the recovery key has been replaced as often as it can be".into())),
        }
    }
}

impl LinkCode {
    /// What the user's list of devices calls the code until it is used.
    pub fn id(&self) -> DeviceId {
        self.0.device()
    }

    pub(super) fn issue(linker: &Identity, rng: &mut Rng) -> Result<LinkCode, Error> {
        if !linker.credential.is_within_limits(1) {
            return Err(Error::TooManyLinks);
        }
        Ok(LinkCode(linker.certify(SecretKey::generate(rng), LinkKind::Code)))
    }
}

/// A user's first key needs no credential, and one that replaced it does.
impl fmt::Display for RecoveryKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&match self.0.credential.links.is_empty() {
            true => text::print("recovery", &self.0.key),
            false => text::print("recovery", &self.0),
        })
    }
}

impl FromStr for RecoveryKey {
    type Err = Malformed;
    fn from_str(text: &str) -> Result<RecoveryKey, Malformed> {
        let first = text::parse("recovery", text).map(Identity::of_user);
        first.or_else(|_| parse_holder("recovery", text, LinkKind::RecoveryKey)).map(RecoveryKey)
    }
}

impl fmt::Display for LinkCode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&text::print("device", &self.0))
    }
}

impl FromStr for LinkCode {
    type Err = Malformed;
    fn from_str(text: &str) -> Result<LinkCode, Malformed> {
        parse_holder("device", text, LinkKind::Code).map(LinkCode)
    }
}

fn parse_holder(name: &str, text: &str, kind: LinkKind) -> Result<Identity, Malformed> {
    let holder: Identity = text::parse(name, text)?;
    match holder.credential.verify_as(kind) == Some(holder.device()) {
        true => Ok(holder),
        false => Err(Malformed("it is damaged, or was made before release 0.4.0; make a new one".into())),
    }
}
