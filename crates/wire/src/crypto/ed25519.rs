//! Ed25519 from aws-lc, which is two to three times as fast, or from dalek where there is no C compiler.
//! Both check the cofactorless equation and a canonical scalar.

#[cfg(target_arch = "wasm32")]
pub use browser::{KeyPair, verify};
#[cfg(not(target_arch = "wasm32"))]
pub use native::{KeyPair, verify};

#[cfg(not(target_arch = "wasm32"))]
mod native {
    use std::sync::Arc;

    use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair as _, UnparsedPublicKey};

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

    pub fn verify(key: &[u8; 32], message: &[u8], signature: &[u8; 64]) -> bool {
        UnparsedPublicKey::new(&ED25519, key).verify(message, signature).is_ok()
    }
}

#[cfg(target_arch = "wasm32")]
mod browser {
    use ed25519_dalek::{Signature, Signer, SigningKey, Verifier, VerifyingKey};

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

    pub fn verify(key: &[u8; 32], message: &[u8], signature: &[u8; 64]) -> bool {
        VerifyingKey::from_bytes(key)
            .is_ok_and(|key| key.verify(message, &Signature::from_bytes(signature)).is_ok())
    }
}
