//! Which Ed25519 signatures are valid. RFC 8032 leaves that open for crafted ones, and libraries differ.
//!
//! This is algorithm 2 of Chalkias, Garillot and Nikolaenko, "Taming the many EdDSAs" (2020). The key, the point and
//! the scalar must be in their shortest form, the key must not be of small order, and the equation is multiplied by
//! the cofactor. Only such an equation gives the same verdict alone and in a batch.

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use super::{PublicKey, Signature};

/// The y coordinates of the points of order 8, which are each other's negatives.
const ORDER_EIGHT: [[u8; 32]; 2] = [
    *b"\x26\xe8\x95\x8f\xc2\xb2\x27\xb0\x45\xc3\xf4\x89\xf2\xef\x98\xf0\xd5\xdf\xac\x05\xd3\xc6\x33\x39\xb1\x38\x02\x88\x6d\x53\xfc\x05",
    *b"\xc7\x17\x6a\x70\x3d\x4d\xd8\x4f\xba\x3c\x0b\x76\x0d\x10\x67\x0f\x2a\x20\x53\xfa\x2c\x39\xcc\xc6\x4e\xc7\xfd\x77\x92\xac\x03\x7a",
];
const ONE: [u8; 32] = Scalar::ONE.to_bytes();
const MINUS_ONE: [u8; 32] = {
    let mut y = [0xff; 32];
    (y[0], y[31]) = (0xec, 0x7f);
    y
};

/// The terms of sB = R + hA, but for the key A.
pub struct Equation {
    pub r: EdwardsPoint,
    pub h: Scalar,
    pub s: Scalar,
}

impl Equation {
    /// `None` if the signature is malformed.
    pub fn new(key: PublicKey, message: &[u8], signature: Signature) -> Option<Equation> {
        let (r, s) = (*signature.0.first_chunk::<32>()?, *signature.0.last_chunk::<32>()?);
        let h = Sha512::new().chain_update(r).chain_update(key.0).chain_update(message).finalize();
        Some(Equation {
            r: is_shortest(&r).then(|| CompressedEdwardsY(r).decompress())??,
            h: Scalar::from_bytes_mod_order_wide(&h.into()),
            s: Scalar::from_canonical_bytes(s).into_option()?,
        })
    }
}

pub fn holds(key: PublicKey, message: &[u8], signature: Signature) -> bool {
    point_of(key).zip(Equation::new(key, message, signature)).is_some_and(|(key, Equation { r, h, s })| {
        (EdwardsPoint::vartime_double_scalar_mul_basepoint(&h, &-key, &s) - r).is_small_order()
    })
}

pub fn point_of(key: PublicKey) -> Option<EdwardsPoint> {
    is_allowed(key).then(|| CompressedEdwardsY(key.0).decompress())?
}

/// All that the rule asks of a key, but that it be on the curve. Anyone can sign for one of small order.
pub fn is_allowed(key: PublicKey) -> bool {
    let y = y_of(&key.0);
    is_shortest(&key.0) && ![[0; 32], ONE, MINUS_ONE].contains(&y) && !ORDER_EIGHT.contains(&y)
}

/// Whether y is below the field's prime, and a zero x has no sign.
pub fn is_shortest(point: &[u8; 32]) -> bool {
    let y = y_of(point);
    y.iter().rev().le(MINUS_ONE.iter().rev()) && (y == *point || ![ONE, MINUS_ONE].contains(&y))
}

fn y_of(point: &[u8; 32]) -> [u8; 32] {
    let mut y = *point;
    y[31] &= 0x7f;
    y
}
