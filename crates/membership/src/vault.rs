//! A recovery key wrapped under a secret, so that a server which never sees the secret can keep it.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use hkdf::Hkdf;
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use tessellate_cipher::{NONCE_BYTES, TAG_BYTES, decrypt, encrypt};
use tessellate_wire::codec::clean_secret;
use tessellate_wire::crypto::random_bytes;
use tessellate_wire::{Malformed, Rng, UserId, decode, encode};

use super::{Code, RecoveryKey, text};

const SECRET_BYTES: usize = 32;
/// Between neighbouring bytes. A random secret has fewer once in 10^14 times.
const LEAST_DISTINCT_STEPS: usize = 16;
/// Each vault has its own salt, and so its own key.
const NONCE: [u8; NONCE_BYTES] = [0; NONCE_BYTES];

/// AES-256-GCM under a key that HKDF-SHA256 derives from the secret. It shows only its user's id.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vault {
    user: UserId,
    salt: [u8; 32],
    sealed: Vec<u8>,
    tag: [u8; TAG_BYTES],
}

/// 32 random bytes, such as a passkey's PRF gives. Whoever has a vault can try guesses, so a password will not do.
#[derive(Clone)]
pub struct VaultSecret([u8; SECRET_BYTES]);

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum VaultError {
    #[error(
        "the secret must be 32 random bytes, such as a passkey's PRF gives, and not a password or a pattern"
    )]
    WeakSecret,
    #[error("the secret does not open this vault")]
    WrongSecret,
}

impl Vault {
    pub fn wrap(key: &RecoveryKey, secret: &VaultSecret, rng: &mut Rng) -> Vault {
        let (user, salt, mut sealed) = (key.user(), random_bytes(rng), encode(&key.0));
        let tag = encrypt(&secret.key(&salt), &NONCE, &user.0, &mut sealed);
        Vault { user, salt, sealed, tag }
    }

    pub fn open(&self, secret: &VaultSecret) -> Result<RecoveryKey, VaultError> {
        let mut body = self.sealed.clone();
        let is_genuine = decrypt(&secret.key(&self.salt), &NONCE, &self.user.0, &mut body, &self.tag);
        is_genuine.then(|| decode(&body).ok()).flatten().map(RecoveryKey).ok_or(VaultError::WrongSecret)
    }

    pub fn user(&self) -> UserId {
        self.user
    }
}

impl VaultSecret {
    /// No test can prove that bytes are random. This one turns down the usual mistakes.
    pub fn new(bytes: &[u8]) -> Result<VaultSecret, VaultError> {
        let is_text =
            str::from_utf8(bytes).is_ok_and(|text| !text.trim_end_matches('\0').contains(char::is_control));
        let steps: BTreeSet<u8> = bytes.windows(2).map(|pair| pair[1].wrapping_sub(pair[0])).collect();
        let bytes = bytes.try_into().ok().filter(|_| !is_text && steps.len() >= LEAST_DISTINCT_STEPS);
        bytes.map(VaultSecret).ok_or(VaultError::WeakSecret)
    }

    fn key(&self, salt: &[u8]) -> [u8; 32] {
        let mut key = [0; 32];
        let expanded = Hkdf::<Sha256>::new(Some(salt), &self.0).expand(b"tessellate vault", &mut key);
        expanded.expect("one block is within HKDF's limit");
        key
    }
}

impl VaultError {
    pub fn code(self) -> Code {
        match self {
            VaultError::WeakSecret => Code::Invalid,
            VaultError::WrongSecret => Code::WrongKey,
        }
    }
}

impl fmt::Display for Vault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&text::print("vault", self))
    }
}

impl FromStr for Vault {
    type Err = Malformed;
    fn from_str(text: &str) -> Result<Vault, Malformed> {
        text::parse("vault", text)
    }
}

/// As 64 hex digits.
impl FromStr for VaultSecret {
    type Err = Malformed;
    fn from_str(text: &str) -> Result<VaultSecret, Malformed> {
        let bytes = hex::decode(clean_secret(text)).unwrap_or_default();
        VaultSecret::new(&bytes).map_err(|error| Malformed(format!("{error}; give them as 64 hex digits")))
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    fn secret(rng: &mut Rng) -> VaultSecret {
        VaultSecret::new(&random_bytes::<32>(rng)).unwrap()
    }

    #[test]
    fn only_its_own_secret_opens_an_unchanged_vault() {
        let rng = &mut Rng::from_seed([1; 32]);
        let (first, right, wrong) = (RecoveryKey::generate(rng), secret(rng), secret(rng));
        for key in [first.successor(rng).unwrap(), first] {
            let vault: Vault = Vault::wrap(&key, &right, rng).to_string().parse().unwrap();
            assert_eq!(vault.open(&right).unwrap().to_string(), key.to_string());
            assert_eq!(vault.open(&wrong).err(), Some(VaultError::WrongSecret));
            assert!(!vault.to_string().contains(&hex::encode(encode(&key.0.key))));
            assert_ne!(vault.sealed, Vault::wrap(&key, &right, rng).sealed);
            let relabelled = Vault { user: UserId([7; 32]), ..vault };
            assert_eq!(relabelled.open(&right).err(), Some(VaultError::WrongSecret));
        }
    }

    #[test]
    fn passwords_and_patterns_are_refused_and_random_secrets_are_not() {
        let rng = &mut Rng::from_seed([2; 32]);
        let (counting, random) = (Vec::from_iter(200..232), random_bytes::<33>(rng));
        let texts: [&[u8]; 3] =
            [b"", b"correct horse battery staple 42!", b"correct horse battery staple\0\0\0\0"];
        for weak in texts.into_iter().chain([&[0; 32][..], &counting, &random, &random[..31]]) {
            assert_eq!(VaultSecret::new(weak).err(), Some(VaultError::WeakSecret));
        }
        (0..100_000).for_each(|_| _ = secret(rng));
    }
}
