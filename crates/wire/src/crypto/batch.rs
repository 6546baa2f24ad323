//! Checking all of a call's signatures together when it ends, in under half the time.
//!
//! A batch passes some signatures that fail alone, which only the key's holder could craft. So it serves only for
//! what relays have certified.

use std::cell::RefCell;

use ed25519_dalek::VerifyingKey;

use super::{PublicKey, Signature, hold_together};

/// A signature that was taken as valid and has yet to be checked.
struct Unchecked {
    signature: Signature,
    key: PublicKey,
    message: Vec<u8>,
}

thread_local! {
    static UNCHECKED: RefCell<Option<Vec<Unchecked>>> = const { RefCell::new(None) };
}

/// Every signature passes during `call`, so it must change nothing. Its value is handed over only once they have
/// all been checked. If one is wrong, the result is `wrong`.
pub fn checked<T, E>(call: impl FnOnce() -> Result<T, E>, wrong: E) -> Result<T, E> {
    let _ends = Deferral;
    assert!(UNCHECKED.replace(Some(Vec::new())).is_none(), "batches do not nest");
    let value = call()?;
    if all_hold(&UNCHECKED.take().unwrap_or_default()) { Ok(value) } else { Err(wrong) }
}

/// Whether the check has been left to [`checked`], which it is only inside that.
#[must_use]
pub fn defer(key: PublicKey, message: &[u8], signature: Signature) -> bool {
    UNCHECKED.with_borrow_mut(|unchecked| {
        unchecked
            .as_mut()
            .map(|all| all.push(Unchecked { signature, key, message: message.to_vec() }))
            .is_some()
    })
}

/// One signature by the strict rule, which gives the same verdict on every platform.
#[must_use]
pub fn holds_alone(key: PublicKey, message: &[u8], signature: Signature) -> bool {
    VerifyingKey::from_bytes(&key.0).is_ok_and(|key| key.verify_strict(message, &signature.0.into()).is_ok())
}

fn all_hold(all: &[Unchecked]) -> bool {
    // A batch also fails some crafted signatures that are valid alone.
    hold_together(all.iter().map(|each| (each.key, &each.message, each.signature)))
        || all.iter().all(|each| holds_alone(each.key, &each.message, each.signature))
}

/// Ends the deferral after an error or a panic too, or the thread would go on passing signatures unchecked.
struct Deferral;

impl Drop for Deferral {
    fn drop(&mut self) {
        UNCHECKED.take();
    }
}
