//! Ed25519's batch equation: a random combination of many signatures' equations, in one multiplication.
//!
//! Unlike the library's, it has one term for each key and not for each signature. A board's history has few authors,
//! and their terms would be two thirds of the additions.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::{RngExt, SeedableRng};
use sha2::{Digest, Sha256};

use super::rule::{Equation, point_of};
use super::{PublicKey, Signature};
use crate::{Map, Rng};

/// Whether each would pass alone.
#[must_use]
pub fn hold_together(signed: impl Iterator<Item = (PublicKey, impl AsRef<[u8]>, Signature)>) -> bool {
    combination(signed).is_some_and(|sum| sum.is_small_order())
}

/// The sum of z(R + hA - sB), with a weight z for each signature. `None` if some part is malformed.
fn combination(
    signed: impl Iterator<Item = (PublicKey, impl AsRef<[u8]>, Signature)>,
) -> Option<EdwardsPoint> {
    // The weights follow from all the input, so no signature can be made to cancel another's error.
    let (mut everything, mut equations) = (Sha256::new_with_prefix("tessellate batch weights"), Vec::new());
    for (key, message, signature) in signed {
        let equation = Equation::new(key, message.as_ref(), signature)?;
        everything.update(equation.h.as_bytes());
        everything.update(equation.s.as_bytes());
        equations.push((key, equation));
    }

    let mut weights = Rng::from_seed(everything.finalize().into());
    let (mut of_base, mut of_keys) = (Scalar::ZERO, Map::<PublicKey, Scalar>::default());
    let mut terms = Vec::with_capacity(equations.len() + 2);
    for (key, Equation { r, h, s }) in equations {
        let z = Scalar::from(weights.random::<u128>());
        of_base -= z * s;
        *of_keys.entry(key).or_default() += z * h;
        terms.push((z, r));
    }
    for (key, factor) in of_keys {
        terms.push((factor, point_of(key)?));
    }
    terms.push((of_base, ED25519_BASEPOINT_POINT));
    let (factors, points) = (terms.iter().map(|term| term.0), terms.iter().map(|term| term.1));
    Some(EdwardsPoint::vartime_multiscalar_mul(factors, points))
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::traits::Identity;
    use ed25519_dalek::{Signer, SigningKey};

    use super::*;

    type Signed = (PublicKey, [u8; 2], Signature);

    /// By three authors in turn.
    fn signed(count: u16) -> Vec<Signed> {
        let sign = |nth: u16| {
            let (key, message) = (SigningKey::from_bytes(&[(nth % 3) as u8; 32]), nth.to_le_bytes());
            (PublicKey(key.verifying_key().to_bytes()), message, Signature(key.sign(&message).to_bytes()))
        };
        (0..count).map(sign).collect()
    }

    fn add_to_s(signed: &mut Signed, error: Scalar) {
        let s = signed.2.0.last_chunk_mut().unwrap();
        *s = (Scalar::from_bytes_mod_order(*s) + error).to_bytes();
    }

    #[test]
    fn any_flipped_bit_fails_a_batch() {
        assert!([0, 1, 7, 300].map(|count| hold_together(signed(count).into_iter())) == [true; 4]);
        for bit in 0..8 * (32 + 2 + 64) {
            let mut all = signed(7);
            let (key, message, signature) = &mut all[bit % 7];
            *key.0.iter_mut().chain(message).chain(&mut signature.0).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            assert!(!hold_together(all.into_iter()), "bit {bit}");
        }
    }

    #[test]
    fn errors_under_one_key_do_not_cancel() {
        let mut all = signed(4);
        add_to_s(&mut all[0], Scalar::ONE);
        add_to_s(&mut all[3], -Scalar::ONE);
        assert!(!hold_together(all.into_iter()));

        let mut all = signed(4);
        (all[0].1, all[3].1) = (all[3].1, all[0].1);
        assert!(!hold_together(all.into_iter()));
    }

    #[test]
    fn a_key_that_anyone_can_sign_for_is_refused() {
        let identity = EdwardsPoint::identity().compress().0;
        let signature = Signature([identity, [0; 32]].concat().try_into().unwrap());
        assert!(!hold_together([(PublicKey(identity), b"anything", signature)].into_iter()));
    }
}
