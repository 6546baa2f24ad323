//! Ed25519 from aws-lc, which is two to three times as fast, or from dalek where there is no C compiler.
//! What is valid is for [`super::rule`] to say.

#[cfg(not(target_arch = "wasm32"))]
pub use native::{KeyPair, verify};
#[cfg(target_arch = "wasm32")]
pub use {super::rule::holds as verify, browser::KeyPair};

#[cfg(not(target_arch = "wasm32"))]
mod native {
    use std::sync::Arc;

    use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair as _, UnparsedPublicKey};

    use crate::crypto::{PublicKey, Signature, rule};

    #[derive(Clone)]
    pub struct KeyPair(Arc<Ed25519KeyPair>);

    impl KeyPair {
        pub fn new(seed: &[u8; 32]) -> KeyPair {
            KeyPair(Arc::new(Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed")))
        }

        pub fn public(&self) -> [u8; 32] {
            self.0.public_key().as_ref().try_into().expect("a public key has 32 bytes")
        }

        pub fn sign(&self, message: &[u8]) -> [u8; 64] {
            self.0.sign(message).as_ref().try_into().expect("a signature has 64 bytes")
        }
    }

    /// aws-lc checks the equation without the cofactor, and the point and scalar as the rule does. So under an
    /// allowed key the rule takes all that it takes, and only a wrong or crafted signature is checked twice.
    pub fn verify(key: PublicKey, message: &[u8], signature: Signature) -> bool {
        rule::is_allowed(key) && UnparsedPublicKey::new(&ED25519, key.0).verify(message, &signature.0).is_ok()
            || rule::holds(key, message, signature)
    }
}

#[cfg(target_arch = "wasm32")]
mod browser {
    use ed25519_dalek::{Signer, SigningKey};

    #[derive(Clone)]
    pub struct KeyPair(SigningKey);

    impl KeyPair {
        pub fn new(seed: &[u8; 32]) -> KeyPair {
            KeyPair(SigningKey::from_bytes(seed))
        }

        pub fn public(&self) -> [u8; 32] {
            self.0.verifying_key().to_bytes()
        }

        pub fn sign(&self, message: &[u8]) -> [u8; 64] {
            self.0.sign(message).to_bytes()
        }
    }
}
