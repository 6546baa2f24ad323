//! Checking signatures under a few keys that recur, in a third of the time.
//!
//! Most of a check is doubling points. With a table of a key's multiples, and one of the base point's, it needs only
//! additions. The equation and its terms are those of [`super::rule`], so no verdict changes.

use std::sync::LazyLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::{EdwardsPoint, Scalar};

use super::rule::{Equation, point_of};
use super::{PublicKey, Signable, Signature};
use crate::Map;
use crate::prefetch::prefetch;

/// A scalar has a digit from -128 to 127 for each of its bytes.
const DIGITS: usize = 32;
const LARGEST_DIGIT: usize = 128;

static BASE: LazyLock<Multiples> = LazyLock::new(|| Multiples::of(ED25519_BASEPOINT_POINT));

/// Each key takes 640 KiB from its first use on, so never give it one that a stranger has chosen.
#[derive(Default)]
pub struct KnownKeys(Map<PublicKey, Option<Multiples>>);

/// For each place of a digit, the point times every positive digit at that place.
struct Multiples(Vec<EdwardsPoint>);

impl KnownKeys {
    #[must_use]
    pub fn verifies(&mut self, key: PublicKey, statement: &impl Signable, signature: &Signature) -> bool {
        key.verifies_by(statement, signature, |hash| self.verifies_bytes(key, &hash.0, *signature))
    }

    /// Like [`PublicKey::verifies_bytes`].
    #[must_use]
    pub fn verifies_bytes(&mut self, key: PublicKey, message: &[u8], signature: Signature) -> bool {
        let negated = self.0.entry(key).or_insert_with(|| point_of(key).map(|point| Multiples::of(-point)));
        let (Some(negated), Some(Equation { r, h, s })) = (negated, Equation::new(key, message, signature))
        else {
            return false;
        };
        let terms = || BASE.terms(&s).chain(negated.terms(&h));
        terms().for_each(|(point, _)| prefetch(point));
        terms()
            .fold(-r, |sum, (point, is_negative)| if is_negative { sum - point } else { sum + point })
            .is_small_order()
    }
}

impl Multiples {
    fn of(mut unit: EdwardsPoint) -> Multiples {
        let mut points = Vec::with_capacity(DIGITS * LARGEST_DIGIT);
        for _ in 0..DIGITS {
            points.extend(std::iter::successors(Some(unit), |point| Some(point + unit)).take(LARGEST_DIGIT));
            unit = points[points.len() - 1] + points[points.len() - 1];
        }
        Multiples(points)
    }

    /// The points that add up to the product, each with whether to subtract it. A scalar is below 2^253, so its last
    /// digit carries nothing.
    fn terms<'a>(&'a self, scalar: &'a Scalar) -> impl Iterator<Item = (&'a EdwardsPoint, bool)> {
        let mut carry = 0;
        scalar.as_bytes().iter().zip(self.0.chunks(LARGEST_DIGIT)).filter_map(move |(byte, place)| {
            let sum = usize::from(*byte) + carry;
            let is_negative = sum >= LARGEST_DIGIT;
            carry = usize::from(is_negative);
            let size = if is_negative { 2 * LARGEST_DIGIT - sum } else { sum };
            Some((&place[size.checked_sub(1)?], is_negative))
        })
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use ed25519_dalek::{Signer, SigningKey};
    use proptest::prelude::*;
    use sha2::{Digest, Sha512};

    use super::super::rule;
    use super::*;

    proptest! {
        #[test]
        fn the_terms_add_up_to_the_product(bytes in prop::array::uniform32(prop_oneof![
            Just(0u8), Just(127), Just(128), Just(255), any::<u8>()
        ])) {
            let scalar = Scalar::from_bytes_mod_order(bytes);
            let terms = BASE.terms(&scalar).map(|(point, is_negative)| if is_negative { -point } else { *point });
            prop_assert_eq!(terms.sum::<EdwardsPoint>(), EdwardsPoint::mul_base(&scalar));
        }
    }

    #[test]
    fn any_flipped_bit_fails() {
        let (secret, mut known) = (SigningKey::from_bytes(&[7; 32]), KnownKeys::default());
        let (key, signature) = (PublicKey(secret.verifying_key().to_bytes()), secret.sign(b"ab").to_bytes());
        assert!(known.verifies_bytes(key, b"ab", Signature(signature)));
        for bit in 0..8 * (2 + 64) {
            let (mut message, mut signature) = (*b"ab", signature);
            *message.iter_mut().chain(&mut signature).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
            assert!(!known.verifies_bytes(key, &message, Signature(signature)), "bit {bit}");
        }
    }

    #[test]
    fn crafted_keys_and_points_get_the_rules_verdict() {
        let (mut known, nonce) = (KnownKeys::default(), Scalar::from(9u8));
        for secret in [Scalar::ZERO, Scalar::from(5u8)] {
            for (in_key, in_point) in
                EIGHT_TORSION.iter().flat_map(|one| EIGHT_TORSION.map(|other| (one, other)))
            {
                let key = PublicKey((EdwardsPoint::mul_base(&secret) + in_key).compress().0);
                let r = (EdwardsPoint::mul_base(&nonce) + in_point).compress().0;
                let h = Scalar::from_bytes_mod_order_wide(&Sha512::digest([r, key.0].concat()).into());
                let signature = Signature([r, (nonce + h * secret).to_bytes()].concat().try_into().unwrap());
                let verdicts = [known.verifies_bytes(key, b"", signature), rule::holds(key, b"", signature)];
                assert_eq!(verdicts, [secret != Scalar::ZERO; 2]);
            }
        }
    }
}
