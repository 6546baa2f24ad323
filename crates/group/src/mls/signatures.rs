//! Checking MLS's signatures, which is most of the cost of joining a group or following a burst.
//!
//! There is one verifier on every platform, since Ed25519 libraries disagree about crafted signatures.

use std::cell::RefCell;

use ed25519_dalek::{Signature, VerifyingKey};
use tessellate_wire::{Hash, Set};

use crate::error::require;
use crate::{Error, MAX_SEATS};

const MAX_REMEMBERED: usize = 4 * MAX_SEATS;

#[derive(Default)]
struct Batch {
    messages: Vec<Vec<u8>>,
    signatures: Vec<Signature>,
    keys: Vec<VerifyingKey>,
}

thread_local! {
    /// New leaves are checked one by one so that a bad one fails alone, then again by mls-rs.
    static VERIFIED: RefCell<Set<Hash>> = RefCell::default();
    static DEFERRED: RefCell<Option<Batch>> = const { RefCell::new(None) };
}

/// Checks all of the call's signatures together when it ends, in under half the time. A batch also passes
/// some signatures that only the key's holder could craft, so no rule may depend on this.
pub fn in_batch<T>(call: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    let deferring = Deferring::start();
    let result = call()?;
    let batch = deferring.finish();
    let messages: Vec<_> = batch.messages.iter().map(Vec::as_slice).collect();
    let all_hold = ed25519_dalek::verify_batch(&messages, &batch.signatures, &batch.keys).is_ok();
    require(all_hold, "a signature in the tree is wrong").map(|()| result)
}

#[must_use]
pub fn verifies(key: &[u8], signature: &[u8], message: &[u8]) -> bool {
    let (Ok(key), Ok(signature)) = (<&[u8; 32]>::try_from(key), <&[u8; 64]>::try_from(signature)) else {
        return false;
    };
    DEFERRED.with_borrow_mut(|deferred| match deferred {
        Some(batch) => batch.push(key, signature, message),
        None => verifies_now(key, signature, message),
    })
}

/// Called when a commit has been built or processed.
pub fn forget() {
    VERIFIED.take();
}

fn verifies_now(key: &[u8; 32], signature: &[u8; 64], message: &[u8]) -> bool {
    let claim = Hash::of_parts(&[key, signature, message]);
    VERIFIED.with_borrow_mut(|verified| {
        if verified.len() >= MAX_REMEMBERED {
            verified.clear();
        }
        let holds = verified.contains(&claim)
            || VerifyingKey::from_bytes(key)
                .is_ok_and(|key| key.verify_strict(message, &signature.into()).is_ok());
        if holds {
            verified.insert(claim);
        }
        holds
    })
}

impl Batch {
    fn push(&mut self, key: &[u8; 32], signature: &[u8; 64], message: &[u8]) -> bool {
        let Ok(key) = VerifyingKey::from_bytes(key) else { return false };
        self.keys.push(key);
        self.signatures.push(signature.into());
        self.messages.push(message.to_vec());
        true
    }
}

/// Ends the deferral on every way out, or the thread would go on passing signatures unchecked.
struct Deferring;

impl Deferring {
    fn start() -> Deferring {
        DEFERRED.set(Some(Batch::default()));
        Deferring
    }

    fn finish(self) -> Batch {
        DEFERRED.take().expect("batches do not nest")
    }
}

impl Drop for Deferring {
    fn drop(&mut self) {
        DEFERRED.take();
    }
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::{Signer, SigningKey};

    use super::*;

    #[test]
    fn a_wrong_signature_fails_its_batch_and_deferral_ends_with_the_call() {
        let key = SigningKey::from_bytes(&[1; 32]);
        let check =
            |message: &[u8]| verifies(key.verifying_key().as_bytes(), &key.sign(b"true").to_bytes(), message);
        assert_eq!(in_batch(|| Ok(check(b"true"))), Ok(true));
        assert!(in_batch(|| Ok(check(b"true") && check(b"false"))).is_err());
        assert!(in_batch(|| Err::<(), _>(Error::LockedOut)).is_err());
        assert!(check(b"true") && !check(b"false"));
    }
}
