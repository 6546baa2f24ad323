//! The key that seals an epoch's edits.

use serde::{Deserialize, Serialize};
use tessellate_cipher::{NONCE_BYTES, TAG_BYTES, decrypt, encrypt};
use tessellate_wire::crypto::{Seed, random_bytes};
use tessellate_wire::{Hash, Rng};

/// Exported from one MLS epoch.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentKey(pub(crate) Seed);

/// The key of epoch `to`, encrypted under that of the later epoch `from`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyLink {
    pub from: u64,
    pub to: u64,
    sealed: Seed,
}

/// What it takes, besides the key and the input, to make a sealed body again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealStamp {
    nonce: [u8; NONCE_BYTES],
    tag: [u8; TAG_BYTES],
}

impl SealStamp {
    pub fn of(sealed: &[u8]) -> Option<SealStamp> {
        Some(SealStamp { nonce: *sealed.first_chunk()?, tag: *sealed.last_chunk()? })
    }
}

impl ContentKey {
    /// How much longer a sealed body is than its plaintext.
    pub const OVERHEAD_BYTES: usize = NONCE_BYTES + TAG_BYTES;

    /// AES-256-GCM with a random nonce. `context` is authenticated but not included.
    pub fn seal(&self, context: &[u8], plaintext: &[u8], rng: &mut Rng) -> Vec<u8> {
        self.seal_with(random_bytes(rng), context, plaintext)
    }

    /// The very body that `stamp` is of. With any other key or input there is none, so no nonce is used for two.
    pub fn seal_again(&self, context: &[u8], plaintext: &[u8], stamp: SealStamp) -> Option<Vec<u8>> {
        Some(self.seal_with(stamp.nonce, context, plaintext))
            .filter(|sealed| SealStamp::of(sealed) == Some(stamp))
    }

    fn seal_with(&self, nonce: [u8; NONCE_BYTES], context: &[u8], plaintext: &[u8]) -> Vec<u8> {
        let mut sealed = Vec::with_capacity(plaintext.len() + Self::OVERHEAD_BYTES);
        sealed.extend_from_slice(&nonce);
        sealed.extend_from_slice(plaintext);
        let tag = encrypt(&self.0.0, &nonce, context, &mut sealed[NONCE_BYTES..]);
        sealed.extend_from_slice(&tag);
        sealed
    }

    /// `None` unless `sealed` was made with this key and `context`.
    pub fn open(&self, context: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let (nonce, rest) = sealed.split_first_chunk::<NONCE_BYTES>()?;
        let (ciphertext, tag) = rest.split_last_chunk::<TAG_BYTES>()?;
        let mut body = ciphertext.to_vec();
        decrypt(&self.0.0, nonce, context, &mut body, tag).then_some(body)
    }

    /// Encrypts or decrypts in place, with AES-256 in counter mode under a key for `context` alone. No context may serve
    /// two plaintexts, and nothing shows a change, so the ciphertext must be signed.
    pub fn apply_keystream(&self, context: &impl Serialize, body: &mut [u8]) {
        encrypt(&Hash::of("tessellate keystream", &(self, context)).0, &[0; NONCE_BYTES], &[], body);
    }

    pub(crate) fn hash(&self) -> Hash {
        Hash::of("tessellate content key", self)
    }
}

impl std::fmt::Debug for ContentKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "ContentKey(hashing to {:?})", self.hash())
    }
}

impl KeyLink {
    /// Deterministic, so that members can check a link by making it again.
    pub(crate) fn new((from, newer): (u64, &ContentKey), (to, older): (u64, &ContentKey)) -> KeyLink {
        KeyLink { from, to, sealed: mask(newer, to, older.0) }
    }

    /// The caller checks the result against the epoch's key hash.
    pub(crate) fn open(&self, newer: &ContentKey) -> ContentKey {
        ContentKey(mask(newer, self.to, self.sealed))
    }
}

/// A one-time pad: each (key, epoch) pair only ever covers that epoch's key.
fn mask(key: &ContentKey, epoch: u64, bytes: Seed) -> Seed {
    let pad = Hash::of("tessellate key link", &(key, epoch));
    Seed(std::array::from_fn(|index| bytes.0[index] ^ pad.0[index]))
}
