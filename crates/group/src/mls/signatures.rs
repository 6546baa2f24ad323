//! Checking signatures, which is most of the cost of joining a group or following a burst.
//!
//! Whether a value is valid is decided one signature at a time, and MLS's by one verifier on every platform,
//! since Ed25519 libraries disagree about crafted signatures. A batch also passes some that only the key's
//! holder could craft, so it serves only for what relays have certified.

use std::cell::RefCell;

use ed25519_dalek::{Signature, VerifyingKey};
use tessellate_wire::crypto::deferred::{self, Unchecked};
use tessellate_wire::{Hash, PublicKey, Set};

use super::has_label;
use crate::error::require;
use crate::{Error, MAX_SEATS};

const MAX_REMEMBERED: usize = 4 * MAX_SEATS;

thread_local! {
    /// New leaves are checked one by one so that a bad one fails alone, then again by mls-rs.
    static VERIFIED: RefCell<Set<Hash>> = RefCell::default();
}

/// Checks all of the call's signatures together when it ends, in under half the time.
pub fn in_batch<T>(call: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    batch(call, |_| true)
}

/// Like [`in_batch`], but leaves out the signature inside each new leaf. The same key signed the key package,
/// intent or header that the leaf came in.
pub fn in_batch_but_for_leaves<T>(call: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    batch(call, |unchecked| !has_label(&unchecked.message, "LeafNodeTBS"))
}

/// For a member's own tree, or a commit whose value has been checked. Its committer signed all of that in the
/// header, and each new leaf's key signed that leaf, so MLS's own checks would prove nothing more.
pub fn without_checks<T>(call: impl FnOnce() -> T) -> T {
    deferred::collect(call).0
}

#[must_use]
pub fn verifies(key: &[u8], signature: &[u8], message: &[u8]) -> bool {
    let (Ok(key), Ok(signature)) = (key.try_into(), signature.try_into()) else { return false };
    deferred::defer(PublicKey(key), message, tessellate_wire::Signature(signature))
        || verifies_now(&key, &signature, message)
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

fn batch<T>(
    call: impl FnOnce() -> Result<T, Error>,
    is_needed: impl Fn(&Unchecked) -> bool,
) -> Result<T, Error> {
    let (result, mut unchecked) = deferred::collect(call);
    let result = result?;
    unchecked.retain(is_needed);
    require(all_hold(&unchecked), "a signature is wrong").map(|()| result)
}

fn all_hold(all: &[Unchecked]) -> bool {
    let messages: Vec<_> = all.iter().map(|each| &each.message[..]).collect();
    let signatures: Vec<_> = all.iter().map(|each| Signature::from(&each.signature.0)).collect();
    let keys: Result<Vec<_>, _> = all.iter().map(|each| VerifyingKey::from_bytes(&each.key.0)).collect();
    // A batch also fails some crafted signatures that are valid alone.
    keys.and_then(|keys| ed25519_dalek::verify_batch(&messages, &signatures, &keys)).is_ok()
        || all.iter().all(|each| verifies_now(&each.key.0, &each.signature.0, &each.message))
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::{EdwardsPoint, Scalar};
    use ed25519_dalek::{Signer, SigningKey};
    use sha2::{Digest, Sha512};

    use super::*;

    /// Such a key passes the strict check, so its device could otherwise stop anyone from joining.
    #[test]
    fn a_key_with_a_part_of_small_order_does_not_fail_a_batch() {
        let secret = Scalar::from(7u8);
        let key = (EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[1]).compress().0;
        let signatures = (1..200u8).map(Scalar::from).map(|nonce| {
            let point = EdwardsPoint::mul_base(&nonce).compress().0;
            let challenge = Scalar::from_bytes_mod_order_wide(&Sha512::digest([point, key].concat()).into());
            [point, (nonce + challenge * secret).to_bytes()].concat()
        });
        let valid: Vec<_> = signatures.filter(|signature| verifies(&key, signature, b"")).collect();
        assert!(valid.len() > 10);
        for signature in valid {
            assert_eq!(in_batch(|| Ok(verifies(&key, &signature, b""))), Ok(true));
        }
    }

    #[test]
    fn a_wrong_signature_fails_its_batch_and_deferral_ends_with_the_call() {
        let key = SigningKey::from_bytes(&[1; 32]);
        let check =
            |message: &[u8]| verifies(key.verifying_key().as_bytes(), &key.sign(b"true").to_bytes(), message);
        assert_eq!(in_batch(|| Ok(check(b"true"))), Ok(true));
        assert!(in_batch(|| Ok(check(b"true") && check(b"false"))).is_err());
        assert!(in_batch(|| Err::<(), _>(Error::LockedOut)).is_err());
        assert!(std::panic::catch_unwind(|| without_checks(|| panic!("in a call"))).is_err());
        assert!(check(b"true") && !check(b"false"));
    }
}
