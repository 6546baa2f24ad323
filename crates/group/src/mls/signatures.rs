//! Checking signatures, which is most of the cost of joining a group or following a burst.

use std::cell::{Cell, RefCell};

use tessellate_wire::crypto::{batch, earlier_rule};
use tessellate_wire::{Hash, PublicKey, Set, Signature};

use crate::{Error, MAX_SEATS};

const MAX_REMEMBERED: usize = 4 * MAX_SEATS;

thread_local! {
    /// New leaves are checked one by one so that a bad one fails alone, then again by mls-rs.
    static VERIFIED: RefCell<Set<Hash>> = RefCell::default();
    static ARE_SKIPPED: Cell<bool> = const { Cell::new(false) };
}

/// Fails if any signature is wrong.
pub fn in_batch<T>(call: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    batch::checked(call, Error::Invalid("a signature is wrong"))
}

/// The result of `call`, in about half the time if no signature is wrong. One may be in a sound epoch too, which
/// refuses the intent that holds it.
pub fn quickly<T>(call: impl Fn() -> Result<T, Error>) -> Result<T, Error> {
    in_batch(&call).or_else(|_| call())
}

/// For a member's own tree, or a commit whose value has been checked. Its committer signed all of that in the
/// header. Here a wrong signature could only fail the whole, so no result depends on one.
pub(super) fn without_checks<T>(call: impl FnOnce() -> T) -> T {
    let _ends = Skipping(ARE_SKIPPED.replace(true));
    call()
}

#[must_use]
pub fn verifies(key: &[u8], signature: &[u8], message: &[u8]) -> bool {
    let (Ok(key), Ok(signature)) = (key.try_into().map(PublicKey), signature.try_into().map(Signature))
    else {
        return false;
    };
    let by_rule = || batch::defer(key, message, signature) || verifies_now(key, message, signature);
    ARE_SKIPPED.get() || earlier_rule::mls_verdict(key, message, signature).unwrap_or_else(by_rule)
}

/// Called when a commit has been built or processed.
pub fn forget() {
    VERIFIED.take();
}

fn verifies_now(key: PublicKey, message: &[u8], signature: Signature) -> bool {
    let claim = Hash::of_parts(&[&key.0, &signature.0, message]);
    VERIFIED.with_borrow_mut(|verified| {
        if verified.len() >= MAX_REMEMBERED {
            verified.clear();
        }
        let holds = verified.contains(&claim) || key.verifies_bytes(message, signature);
        if holds {
            verified.insert(claim);
        }
        holds
    })
}

/// Restores the earlier setting after a panic too.
struct Skipping(bool);

impl Drop for Skipping {
    fn drop(&mut self) {
        ARE_SKIPPED.set(self.0);
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::{EdwardsPoint, Scalar};
    use ed25519_dalek::{Signer, SigningKey};
    use sha2::{Digest, Sha512};

    use super::*;

    /// Such a key is valid, so its device could otherwise stop anyone from joining.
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
        assert!(std::panic::catch_unwind(|| in_batch::<()>(|| panic!("in a call"))).is_err());
        assert!(check(b"true") && !check(b"false"));
    }
}
