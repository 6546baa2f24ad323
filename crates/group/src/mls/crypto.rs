//! The cipher suite: X25519, AES-128-GCM, SHA-256 and Ed25519, with randomness from the caller.
//!
//! mls-rs draws randomness through its provider and takes no generator, so the seed is lent to the
//! thread for the length of one call. The same seed gives the same key package, update or commit,
//! which lets a simulation replay, and lets a device make again what it or a copy of it has offered.

use std::cell::RefCell;

use mls_rs::{CipherSuite, CipherSuiteProvider, CryptoProvider};
use mls_rs_core::crypto::{HpkeCiphertext, HpkePsk, HpkePublicKey, HpkeSecretKey};
use mls_rs_core::crypto::{SignaturePublicKey, SignatureSecretKey};
use mls_rs_core::error::IntoAnyError;
#[cfg(not(target_arch = "wasm32"))]
use mls_rs_crypto_awslc::{AwsLcAead as Aead, AwsLcCryptoProvider as Backend, AwsLcHkdf as Kdf, Ecdh};
use mls_rs_crypto_hpke::{dhkem::DhKem, hpke::Hpke};
#[cfg(target_arch = "wasm32")]
use mls_rs_crypto_rustcrypto::{RustCryptoProvider as Backend, aead::Aead, ecdh::Ecdh, kdf::Kdf};
use mls_rs_crypto_traits::{DhType, KemId, SamplingMethod};
use rand::{Rng as _, SeedableRng};
use tessellate_wire::crypto::Seed;
use tessellate_wire::{Hash, Map, Rng};
use zeroize::Zeroizing;

use super::signatures::verifies;
use super::{agreements, sealing};

pub const CIPHER_SUITE: CipherSuite = CipherSuite::CURVE25519_AES128;

type BackendSuite = <Backend as CryptoProvider>::CipherSuiteProvider;
type KeyPair = (HpkeSecretKey, HpkePublicKey);
type Result<T> = std::result::Result<T, CryptoError>;

struct Randomness {
    seed: Seed,
    rng: Rng,
    /// How often something has been sealed to each key. A member can put another's key in a parent node.
    recipients: Map<HpkePublicKey, u64>,
}

impl Randomness {
    fn new(seed: Seed) -> Randomness {
        Randomness { seed, rng: Rng::from_seed(seed.0), recipients: Map::default() }
    }
}

thread_local! {
    static RANDOMNESS: RefCell<Option<Randomness>> = const { RefCell::new(None) };
}

/// Every MLS call that makes a key must run inside this.
pub fn with_seed<T>(seed: Seed, call: impl FnOnce() -> T) -> T {
    let outer = RANDOMNESS.replace(Some(Randomness::new(seed)));
    let result = call();
    RANDOMNESS.set(outer);
    result
}

#[derive(Clone)]
pub struct Crypto;

#[derive(Clone)]
pub struct Suite {
    backend: BackendSuite,
    hpke: SeededHpke,
}

pub type SeededHpke = Hpke<DhKem<SeededDh, Kdf>, Kdf, Aead>;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct CryptoError(String);

impl IntoAnyError for CryptoError {}

fn failed(error: impl std::fmt::Debug) -> CryptoError {
    CryptoError(format!("{error:?}"))
}

fn unused<T>() -> Result<T> {
    Err(CryptoError("groups do not use this operation".into()))
}

fn with_randomness<T>(call: impl FnOnce(&mut Randomness) -> T) -> T {
    RANDOMNESS.with_borrow_mut(|randomness| call(randomness.as_mut().expect("called inside with_seed")))
}

fn fill(bytes: &mut [u8]) {
    with_randomness(|randomness| randomness.rng.fill_bytes(bytes));
}

/// Every ciphertext has an ephemeral key of its own. It does not depend on who else gets one, so that a rehearsal
/// finds the keys of the real commit.
fn ephemeral_seed(to: &HpkePublicKey) -> Seed {
    with_randomness(|Randomness { seed, recipients, .. }| {
        let uses = recipients.entry(to.clone()).or_default();
        *uses += 1;
        Seed(Hash::of_parts(&[b"tessellate ephemeral key", &seed.0, &uses.to_be_bytes(), to]).0)
    })
}

pub fn suite() -> Suite {
    Crypto.cipher_suite_provider(CIPHER_SUITE).expect("the suite is built in")
}

/// HPKE that only exports secrets.
pub fn exporting_hpke() -> SeededHpke {
    hpke(None).expect("the suite is built in")
}

fn hpke(aead: Option<Aead>) -> Option<SeededHpke> {
    let (kem_id, kdf) = (KemId::new(CIPHER_SUITE)?, || Kdf::new(CIPHER_SUITE));
    let dh = SeededDh { ecdh: Ecdh::new(CIPHER_SUITE)? };
    Some(Hpke::new(DhKem::new(dh, kdf()?, kem_id as u16, kem_id.n_secret()), kdf()?, aead))
}

impl CryptoProvider for Crypto {
    type CipherSuiteProvider = Suite;

    fn supported_cipher_suites(&self) -> Vec<CipherSuite> {
        vec![CIPHER_SUITE]
    }

    fn cipher_suite_provider(&self, suite: CipherSuite) -> Option<Suite> {
        if suite != CIPHER_SUITE {
            return None;
        }
        let hpke = hpke(Some(Aead::new(suite)?))?;
        Some(Suite { backend: Backend::new().cipher_suite_provider(suite)?, hpke })
    }
}

/// Forwards methods to the backend.
macro_rules! forward {
    ($(fn $name:ident($($argument:ident: $type:ty),*) -> $output:ty;)*) => {$(
        fn $name(&self, $($argument: $type),*) -> Result<$output> {
            self.backend.$name($($argument),*).map_err(failed)
        }
    )*};
}

impl CipherSuiteProvider for Suite {
    type Error = CryptoError;
    type HpkeContextS = <BackendSuite as CipherSuiteProvider>::HpkeContextS;
    type HpkeContextR = <BackendSuite as CipherSuiteProvider>::HpkeContextR;

    forward! {
        fn hash(data: &[u8]) -> Vec<u8>;
        fn mac(key: &[u8], data: &[u8]) -> Vec<u8>;
        fn aead_seal(key: &[u8], data: &[u8], aad: Option<&[u8]>, nonce: &[u8]) -> Vec<u8>;
        fn aead_open(key: &[u8], data: &[u8], aad: Option<&[u8]>, nonce: &[u8]) -> Zeroizing<Vec<u8>>;
        fn kdf_extract(salt: &[u8], ikm: &[u8]) -> Zeroizing<Vec<u8>>;
        fn kdf_expand(prk: &[u8], info: &[u8], len: usize) -> Zeroizing<Vec<u8>>;
        fn hpke_open_psk(
            sealed: &HpkeCiphertext, secret: &HpkeSecretKey, public: &HpkePublicKey, info: &[u8], aad: Option<&[u8]>,
            psk: HpkePsk<'_>
        ) -> Zeroizing<Vec<u8>>;
        fn hpke_setup_r(kem: &[u8], secret: &HpkeSecretKey, public: &HpkePublicKey, info: &[u8]) -> Self::HpkeContextR;
        fn kem_derive(ikm: &[u8]) -> (HpkeSecretKey, HpkePublicKey);
        fn signature_key_derive_public(secret: &SignatureSecretKey) -> SignaturePublicKey;
        fn sign(secret: &SignatureSecretKey, data: &[u8]) -> Vec<u8>;
    }

    fn cipher_suite(&self) -> CipherSuite {
        CIPHER_SUITE
    }

    fn aead_key_size(&self) -> usize {
        self.backend.aead_key_size()
    }

    fn aead_nonce_size(&self) -> usize {
        self.backend.aead_nonce_size()
    }

    fn kdf_extract_size(&self) -> usize {
        self.backend.kdf_extract_size()
    }

    /// A member who plants an unusable public key in the tree must not stop everyone else from
    /// committing, so that key's share goes to a key that nobody holds.
    fn hpke_seal(
        &self,
        to: &HpkePublicKey,
        info: &[u8],
        aad: Option<&[u8]>,
        data: &[u8],
    ) -> Result<HpkeCiphertext> {
        let seal = |to: &HpkePublicKey| self.hpke.seal(to, info, None, aad, data).map_err(failed);
        let anew = || seal(to).or_else(|_| seal(&self.kem_generate()?.1));
        sealing::repeat(info).map_or_else(|| with_seed(ephemeral_seed(to), anew), Ok)
    }

    fn hpke_open(
        &self,
        sealed: &HpkeCiphertext,
        secret: &HpkeSecretKey,
        public: &HpkePublicKey,
        info: &[u8],
        aad: Option<&[u8]>,
    ) -> Result<Zeroizing<Vec<u8>>> {
        let plain = || self.hpke.open(sealed, secret, public, info, None, aad).map_err(failed);
        sealing::unmask(sealed, secret, public, info).map_or_else(plain, Ok)
    }

    fn kem_generate(&self) -> Result<(HpkeSecretKey, HpkePublicKey)> {
        self.hpke.generate().map_err(failed)
    }

    /// The backends differ on malformed keys, and validity must not. See `hpke_seal`.
    fn kem_public_key_validate(&self, key: &HpkePublicKey) -> Result<()> {
        if key.len() == 32 { Ok(()) } else { Err(CryptoError("an X25519 key has 32 bytes".into())) }
    }

    fn random_bytes(&self, bytes: &mut [u8]) -> Result<()> {
        fill(bytes);
        Ok(())
    }

    fn verify(&self, key: &SignaturePublicKey, signature: &[u8], data: &[u8]) -> Result<()> {
        if verifies(key, signature, data) { Ok(()) } else { Err(CryptoError("wrong signature".into())) }
    }

    fn hpke_seal_psk(
        &self,
        _: &HpkePublicKey,
        _: &[u8],
        _: Option<&[u8]>,
        _: &[u8],
        _: HpkePsk<'_>,
    ) -> Result<HpkeCiphertext> {
        unused()
    }

    fn hpke_setup_s(&self, _: &HpkePublicKey, _: &[u8]) -> Result<(Vec<u8>, Self::HpkeContextS)> {
        unused()
    }

    fn signature_key_generate(&self) -> Result<(SignatureSecretKey, SignaturePublicKey)> {
        unused()
    }
}

#[derive(Clone)]
pub struct SeededDh {
    ecdh: Ecdh,
}

impl DhType for SeededDh {
    type Error = CryptoError;

    fn generate(&self) -> Result<KeyPair> {
        let mut secret = vec![0; self.secret_key_size()];
        fill(&mut secret);
        let secret = HpkeSecretKey::from(secret);
        let public = agreements::recall_or(&secret, &[], || self.to_public(&secret).map(|key| key.to_vec()))?;
        Ok((secret, public.into()))
    }

    /// RFC 9180 forbids the secret of all zeros that a key of small order gives. Only aws-lc refuses it by itself.
    fn dh(&self, secret: &HpkeSecretKey, public: &HpkePublicKey) -> Result<Vec<u8>> {
        let shared = agreements::recall_or(secret, public, || self.ecdh.dh(secret, public).map_err(failed))?;
        let is_zero = shared.iter().fold(0, |bits, byte| bits | byte) == 0;
        if is_zero { Err(CryptoError("the key is of small order".into())) } else { Ok(shared) }
    }

    fn to_public(&self, secret: &HpkeSecretKey) -> Result<HpkePublicKey> {
        self.ecdh.to_public(secret).map_err(failed)
    }

    fn public_key_validate(&self, key: &HpkePublicKey) -> Result<()> {
        self.ecdh.public_key_validate(key).map_err(failed)
    }

    fn bitmask_for_rejection_sampling(&self) -> SamplingMethod {
        self.ecdh.bitmask_for_rejection_sampling()
    }

    fn secret_key_size(&self) -> usize {
        self.ecdh.secret_key_size()
    }

    fn public_key_size(&self) -> usize {
        self.ecdh.public_key_size()
    }
}

/// The suite's verdicts, for tests on every platform.
#[cfg(feature = "faults")]
pub mod probes {
    use super::*;

    pub fn mls_verifies(key: &[u8], message: &[u8], signature: &[u8]) -> bool {
        suite().verify(&key.to_vec().into(), signature, message).is_ok()
    }

    /// Whether HPKE takes the X25519 key as a recipient's, and as a sender's ephemeral one.
    pub fn agrees_with(key: &[u8]) -> [bool; 2] {
        let (suite, public) = (suite(), key.to_vec().into());
        let (secret, own) = suite.kem_derive(&[1; 32]).expect("any bytes give a key");
        let is_sealed = with_seed(Seed([1; 32]), || suite.hpke.setup_sender(&public, b"", None).is_ok());
        [is_sealed, suite.hpke.setup_receiver(key, &secret, &own, b"", None).is_ok()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_of_low_order_does_not_stop_a_commit() {
        let suite = Crypto.cipher_suite_provider(CIPHER_SUITE).unwrap();
        let planted = HpkePublicKey::from(vec![0; 32]);
        assert!(suite.backend.hpke_seal(&planted, b"", None, b"path secret").is_err());
        assert!(with_seed(Seed([1; 32]), || suite.hpke_seal(&planted, b"", None, b"path secret")).is_ok());
    }

    #[test]
    fn no_two_ciphertexts_share_an_ephemeral_key_and_the_library_opens_each() {
        let (suite, info) = (suite(), b"\x16MLS 1.0 UpdatePathNode");
        let pairs = [1, 2, 1].map(|seed| suite.kem_derive(&[seed; 32]).unwrap());
        let seal = |(_, public): &KeyPair| suite.hpke_seal(public, info, None, &[7; 32]).unwrap();
        let sealed = [1, 2].map(|seed| with_seed(Seed([seed; 32]), || pairs.each_ref().map(seal)));
        let keys: tessellate_wire::Set<_> = sealed.iter().flatten().map(|each| &each.kem_output).collect();
        assert_eq!(keys.len(), 6);
        for (sealed, (secret, public)) in sealed[0].iter().zip(&pairs) {
            assert_eq!(*suite.backend.hpke_open(sealed, secret, public, info, None).unwrap(), [7; 32]);
        }
    }
}
