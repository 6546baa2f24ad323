//! Hashes (SHA-256) and signatures (Ed25519), each bound to a named purpose.

pub mod batch;
pub mod earlier_rule;
mod ed25519;
mod rule;
#[cfg(feature = "signature-memo")]
pub mod signature_memo;
mod together;
pub mod usage;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
pub use together::hold_together;

use crate::{Rng, byte_string, codec};

byte_string!(Hash, 32);
byte_string!(PublicKey, 32);
byte_string!(Signature, 64);

impl Hash {
    pub const ZERO: Hash = Hash([0; 32]);

    /// Hashes the concatenation of `parts`. The caller keeps their boundaries unambiguous.
    #[inline]
    pub fn of_parts(parts: &[&[u8]]) -> Hash {
        let mut hasher = Sha256::new();
        parts.iter().for_each(|part| hasher.update(part));
        Hash(hasher.finalize().into())
    }

    pub fn of<T: Serialize + ?Sized>(purpose: &str, value: &T) -> Hash {
        Hash::of_parts(&[&codec::encode(&(purpose, value))])
    }
}

/// A statement that can be signed. `PURPOSE` stops one kind of signature passing for another.
pub trait Signable: Serialize {
    const PURPOSE: &'static str;

    fn signed_hash(&self) -> Hash {
        Hash::of(Self::PURPOSE, self)
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Seed", into = "Seed")]
pub struct SecretKey {
    seed: Seed,
    pair: ed25519::KeyPair,
}

byte_string!(Seed, 32);

impl SecretKey {
    pub fn generate(rng: &mut Rng) -> SecretKey {
        Seed(random_bytes(rng)).into()
    }

    pub fn seed(&self) -> Seed {
        self.seed
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.pair.public())
    }

    pub fn sign(&self, statement: &impl Signable) -> Signature {
        let hash = statement.signed_hash();
        usage::count_made();
        let signature = Signature(self.pair.sign(&hash.0));
        #[cfg(feature = "signature-memo")]
        signature_memo::note(|| (self.public(), hash, signature));
        signature
    }
}

impl From<Seed> for SecretKey {
    fn from(seed: Seed) -> SecretKey {
        SecretKey { seed, pair: ed25519::KeyPair::new(&seed.0) }
    }
}

impl From<SecretKey> for Seed {
    fn from(key: SecretKey) -> Seed {
        key.seed()
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "SecretKey(for {:?})", self.public())
    }
}

impl PublicKey {
    #[must_use]
    pub fn verifies(&self, statement: &impl Signable, signature: &Signature) -> bool {
        let hash = statement.signed_hash();
        usage::count_checked();
        #[cfg(feature = "signature-memo")]
        if signature_memo::was_made(&(*self, hash, *signature)) {
            return true;
        }
        earlier_rule::verdict(*self, &hash.0, *signature).unwrap_or_else(|| {
            batch::defer(*self, &hash.0, *signature) || self.verifies_bytes(&hash.0, *signature)
        })
    }

    /// At once, even inside a batch. For messages that name their own purpose, as MLS's do.
    #[must_use]
    pub fn verifies_bytes(&self, message: &[u8], signature: Signature) -> bool {
        ed25519::verify(*self, message, signature)
    }
}

pub fn random_bytes<const N: usize>(rng: &mut Rng) -> [u8; N] {
    let mut bytes = [0; N];
    rand::Rng::fill_bytes(rng, &mut bytes);
    bytes
}
