//! AES-256-GCM, in place.
//!
//! `aes-gcm` is generic, so it is compiled with the settings of the crate that names it. The npm package optimises
//! for size, which makes it several times slower, so it is named only here. See `journal/moving-in.md`.

use aes_gcm::Aes256Gcm;
use aes_gcm::aead::{AeadInOut, KeyInit};

pub const NONCE_BYTES: usize = 12;
pub const TAG_BYTES: usize = 16;

/// Returns the tag. `context` is authenticated but not encrypted.
pub fn encrypt(
    key: &[u8; 32],
    nonce: &[u8; NONCE_BYTES],
    context: &[u8],
    body: &mut [u8],
) -> [u8; TAG_BYTES] {
    let tag = Aes256Gcm::new(key.into()).encrypt_inout_detached(nonce.into(), context, body.into());
    tag.expect("bodies are far below GCM's limit of 64 GiB").into()
}

/// Returns whether the tag is right.
#[must_use]
pub fn decrypt(
    key: &[u8; 32],
    nonce: &[u8; NONCE_BYTES],
    context: &[u8],
    body: &mut [u8],
    tag: &[u8; TAG_BYTES],
) -> bool {
    Aes256Gcm::new(key.into()).decrypt_inout_detached(nonce.into(), context, body.into(), tag.into()).is_ok()
}
