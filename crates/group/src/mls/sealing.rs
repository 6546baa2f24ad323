//! The ciphertexts of a commit that has been chosen. New ones are plain HPKE, and need nothing from here.
//!
//! Under rules version 2 a commit had one ephemeral key, which only its first ciphertext shows, and each secret was
//! masked with 32 bytes exported from that recipient's HPKE context. Stored epochs of that kind still open.

use std::cell::RefCell;
use std::vec;

use mls_rs_core::crypto::{HpkeCiphertext, HpkeContextR, HpkePublicKey, HpkeSecretKey};
use zeroize::Zeroizing;

use super::crypto::exporting_hpke;
use super::has_label;

/// A plain ciphertext is longer by its tag.
pub const MASKED_BYTES: usize = 32;
const MASK_CONTEXT: &[u8] = b"tessellate path secret";

enum Scope {
    Repeating(vec::IntoIter<HpkeCiphertext>),
    Unmasking { ephemeral_key: Vec<u8> },
}

thread_local! {
    static SCOPE: RefCell<Option<Scope>> = const { RefCell::new(None) };
}

/// The commit that `build` makes has these ciphertexts in its path, however they were sealed.
pub fn repeating<T>(path: Vec<HpkeCiphertext>, build: impl FnOnce() -> T) -> T {
    within(Some(Scope::Repeating(path.into_iter())), build)
}

pub fn unmasking<T>(ephemeral_key: Option<Vec<u8>>, process: impl FnOnce() -> T) -> T {
    within(ephemeral_key.map(|ephemeral_key| Scope::Unmasking { ephemeral_key }), process)
}

/// `None` for a secret that must be sealed anew.
pub fn repeat(info: &[u8]) -> Option<HpkeCiphertext> {
    SCOPE.with_borrow_mut(|scope| match scope {
        Some(Scope::Repeating(path)) if has_label(info, "UpdatePathNode") => path.next(),
        _ => None,
    })
}

/// `None` if the ciphertext is not a masked one.
pub fn unmask(
    sealed: &HpkeCiphertext,
    secret: &HpkeSecretKey,
    public: &HpkePublicKey,
    info: &[u8],
) -> Option<Zeroizing<Vec<u8>>> {
    SCOPE.with_borrow(|scope| {
        let Some(Scope::Unmasking { ephemeral_key }) = scope else { return None };
        if sealed.ciphertext.len() != MASKED_BYTES {
            return None;
        }
        let context = exporting_hpke().setup_receiver(ephemeral_key, secret, public, info, None).ok()?;
        let mask = context.export(MASK_CONTEXT, MASKED_BYTES).ok()?;
        Some(Zeroizing::new(
            sealed.ciphertext.iter().zip(mask.iter()).map(|(byte, mask)| byte ^ mask).collect(),
        ))
    })
}

fn within<T>(scope: Option<Scope>, call: impl FnOnce() -> T) -> T {
    SCOPE.set(scope);
    let result = call();
    SCOPE.set(None);
    result
}
