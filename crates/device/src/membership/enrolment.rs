//! How a device gets its identity, and the two secrets that a user carries from one device to another.

use rand::SeedableRng;
use serde::{Deserialize, Serialize};
use tessellate_group::{Identity, Keyring};
use tessellate_wire::identity::Credential;
use tessellate_wire::limits::MAX_CREDENTIAL_LINKS;
use tessellate_wire::{DeviceId, Hash, Rng, SecretKey, UserId};

use super::{Error, text};

/// Whose device a new store becomes.
#[derive(Debug, Clone)]
pub enum Enrolment {
    /// A new user. Make the key with [`RecoveryKey::generate`] and show it to them.
    NewUser(RecoveryKey),
    Link(LinkCode),
    /// Joins the user's groups. The lost devices stay until they are revoked.
    Recover(RecoveryKey),
}

/// The user's own key. Shown once, and needed only after losing every device.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecoveryKey(pub(super) SecretKey);

/// Turns one new device into a device of the same user. As secret as the device itself.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LinkCode(Identity);

text::secret_text!(RecoveryKey, "recovery");
text::secret_text!(LinkCode, "device");

impl Enrolment {
    pub(super) fn identity(&self, rng: &mut Rng) -> Identity {
        match self {
            Enrolment::Link(code) => code.0.clone(),
            Enrolment::NewUser(user_key) | Enrolment::Recover(user_key) => {
                let key = SecretKey::generate(rng);
                Identity { credential: Credential::issue(&user_key.0, DeviceId(key.public().0)), key }
            }
        }
    }
}

impl RecoveryKey {
    pub fn generate(rng: &mut Rng) -> RecoveryKey {
        RecoveryKey(SecretKey::generate(rng))
    }

    pub fn user(&self) -> UserId {
        UserId(self.0.public().0)
    }
}

impl LinkCode {
    pub fn device(&self) -> DeviceId {
        self.0.device()
    }

    /// Follows from the code, so that the linker can seat the new device before that has started.
    pub(super) fn keyring(&self) -> Keyring {
        Keyring::new(&self.0, &mut Rng::from_seed(Hash::of("tessellate linked keyring", &self.0.key).0))
    }

    pub(super) fn issue(linker: &Identity, rng: &mut Rng) -> Result<LinkCode, Error> {
        if linker.credential.links.len() >= MAX_CREDENTIAL_LINKS {
            return Err(Error::TooManyLinks);
        }
        let key = SecretKey::generate(rng);
        let credential = linker.credential.extend(&linker.key, DeviceId(key.public().0));
        Ok(LinkCode(Identity { key, credential }))
    }
}
