//! Sealing a path's secrets compactly. In a tree with many blanks, a commit has one for nearly every member.
//!
//! Plain HPKE spends 82 bytes and a key pair on each. Here a commit has one ephemeral key, which only its
//! first ciphertext shows, and each secret is masked with 32 bytes exported from that recipient's HPKE context
//! (RFC 9180, section 5.3), which makes 34 bytes. Contexts differ by the recipient's key and by the new tree's
//! hash. No tag is needed: the commit is signed, and MLS checks a path secret against its node's public key.

use std::cell::RefCell;

use mls_rs_core::crypto::{HpkeCiphertext, HpkeContextR, HpkeContextS, HpkePublicKey, HpkeSecretKey};
use tessellate_wire::Set;
use zeroize::Zeroizing;

use super::crypto::{SeededHpke, exporting_hpke};
use super::has_label;

/// What a path secret takes, masked or not. A plain ciphertext is longer by its tag.
pub const MASKED_BYTES: usize = 32;
const MASK_CONTEXT: &[u8] = b"tessellate path secret";

enum Scope {
    Sealing { sender: SeededHpke, recipients: Set<HpkePublicKey>, has_shown_key: bool },
    Opening { ephemeral_key: Vec<u8> },
}

thread_local! {
    static SCOPE: RefCell<Option<Scope>> = const { RefCell::new(None) };
}

/// The commit that `build` makes is sealed compactly.
pub fn sealing<T>(build: impl FnOnce() -> T) -> T {
    within(
        Scope::Sealing { sender: exporting_hpke(), recipients: Set::default(), has_shown_key: false },
        build,
    )
}

pub fn opening<T>(ephemeral_key: &[u8], process: impl FnOnce() -> T) -> T {
    within(Scope::Opening { ephemeral_key: ephemeral_key.to_vec() }, process)
}

/// `None` where plain HPKE must be used.
pub fn seal(to: &HpkePublicKey, info: &[u8], secret: &[u8]) -> Option<HpkeCiphertext> {
    SCOPE.with_borrow_mut(|scope| {
        let Some(Scope::Sealing { sender, recipients, has_shown_key }) = scope else { return None };
        // A member can put another's key in a parent node. The same mask must not cover two secrets.
        if !has_label(info, "UpdatePathNode")
            || secret.len() != MASKED_BYTES
            || !recipients.insert(to.clone())
        {
            return None;
        }
        let (ephemeral_key, context) = sender.setup_sender(to, info, None).ok()?;
        let ciphertext = masked(secret, &context.export(MASK_CONTEXT, MASKED_BYTES).ok()?);
        let kem_output = if std::mem::replace(has_shown_key, true) { Vec::new() } else { ephemeral_key };
        Some(HpkeCiphertext { kem_output, ciphertext })
    })
}

/// `None` if the ciphertext is not a compact one.
pub fn open(
    sealed: &HpkeCiphertext,
    secret: &HpkeSecretKey,
    public: &HpkePublicKey,
    info: &[u8],
) -> Option<Zeroizing<Vec<u8>>> {
    SCOPE.with_borrow(|scope| {
        let Some(Scope::Opening { ephemeral_key }) = scope else { return None };
        if sealed.ciphertext.len() != MASKED_BYTES {
            return None;
        }
        let context = exporting_hpke().setup_receiver(ephemeral_key, secret, public, info, None).ok()?;
        Some(masked(&sealed.ciphertext, &context.export(MASK_CONTEXT, MASKED_BYTES).ok()?).into())
    })
}

fn within<T>(scope: Scope, call: impl FnOnce() -> T) -> T {
    SCOPE.set(Some(scope));
    let result = call();
    SCOPE.set(None);
    result
}

fn masked(bytes: &[u8], mask: &[u8]) -> Vec<u8> {
    bytes.iter().zip(mask).map(|(byte, mask)| byte ^ mask).collect()
}

#[cfg(test)]
mod tests {
    use mls_rs::{CipherSuiteProvider, CryptoProvider};
    use tessellate_wire::crypto::Seed;

    use super::super::crypto::{CIPHER_SUITE, Crypto, with_seed};
    use super::*;

    #[test]
    fn each_recipient_opens_only_its_own_and_a_repeated_key_gets_plain_hpke() {
        let (suite, info) =
            (Crypto.cipher_suite_provider(CIPHER_SUITE).unwrap(), b"\x16MLS 1.0 UpdatePathNode");
        let pairs = [1, 2, 1].map(|seed| suite.kem_derive(&[seed; 32]).unwrap());
        let unusable = HpkePublicKey::from(vec![0; 32]);
        let seal = |to, secret| suite.hpke_seal(to, info, None, &[secret; 32]).unwrap();
        let seal_all = || (seal(&unusable, 9), [0, 1, 2].map(|nth| seal(&pairs[nth].1, nth as u8))).1;
        let sealed = with_seed(Seed([1; 32]), || sealing(seal_all));
        let sizes = sealed.each_ref().map(|sealed| (sealed.kem_output.len(), sealed.ciphertext.len()));
        assert_eq!(sizes, [(32, 32), (0, 32), (32, 48)]);

        let open = |nth: usize, (secret, public): &(HpkeSecretKey, HpkePublicKey)| {
            opening(&sealed[0].kem_output, || suite.hpke_open(&sealed[nth], secret, public, info, None))
                .unwrap()
        };
        (0..3).for_each(|nth| assert_eq!(*open(nth, &pairs[nth]), [nth as u8; 32]));
        assert_ne!(*open(1, &pairs[0]), [1; 32]);
    }
}
