//! The verdicts that relays gave before release 0.4.0. An epoch from then must replay to the roster that it reached.

use std::cell::Cell;

use ed25519_dalek::{Verifier, VerifyingKey};

use super::{PublicKey, Signature, rule};

thread_local! {
    static IS_IN_FORCE: Cell<bool> = const { Cell::new(false) };
}

pub fn within<T>(call: impl FnOnce() -> T) -> T {
    let _ends = Scope(IS_IN_FORCE.replace(true));
    call()
}

/// For the project's own statements: the equation without the cofactor, under any key in its shortest form.
/// `None` outside [`within`].
pub(super) fn verdict(key: PublicKey, message: &[u8], signature: Signature) -> Option<bool> {
    let holds = |parsed: VerifyingKey| parsed.verify(message, &signature.0.into()).is_ok();
    IS_IN_FORCE.get().then(|| rule::is_shortest(&key.0) && VerifyingKey::from_bytes(&key.0).is_ok_and(holds))
}

/// For MLS's: the same equation, with no point of small order.
pub fn mls_verdict(key: PublicKey, message: &[u8], signature: Signature) -> Option<bool> {
    let holds = |parsed: VerifyingKey| parsed.verify_strict(message, &signature.0.into()).is_ok();
    IS_IN_FORCE.get().then(|| VerifyingKey::from_bytes(&key.0).is_ok_and(holds))
}

/// Restores the earlier setting after a panic too.
struct Scope(bool);

impl Drop for Scope {
    fn drop(&mut self) {
        IS_IN_FORCE.set(self.0);
    }
}
