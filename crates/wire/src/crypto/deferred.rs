//! Putting off a call's signature checks, so that its caller can make them in one batch.

use std::cell::RefCell;

use super::{PublicKey, Signature};

/// A signature that was taken as valid and has yet to be checked.
pub struct Unchecked {
    pub signature: Signature,
    pub key: PublicKey,
    pub message: Vec<u8>,
}

thread_local! {
    static UNCHECKED: RefCell<Option<Vec<Unchecked>>> = const { RefCell::new(None) };
}

/// Every signature passes during `call`. Its result means nothing until the returned ones are checked.
#[must_use]
pub fn collect<T>(call: impl FnOnce() -> T) -> (T, Vec<Unchecked>) {
    let _ends = Deferral;
    assert!(UNCHECKED.replace(Some(Vec::new())).is_none(), "deferrals do not nest");
    (call(), UNCHECKED.take().unwrap_or_default())
}

/// Whether the check has been put off, which it is only inside [`collect`].
#[must_use]
pub fn defer(key: PublicKey, message: &[u8], signature: Signature) -> bool {
    UNCHECKED.with_borrow_mut(|unchecked| {
        unchecked
            .as_mut()
            .map(|all| all.push(Unchecked { signature, key, message: message.to_vec() }))
            .is_some()
    })
}

/// Ends the deferral after a panic too, or the thread would go on passing signatures unchecked.
struct Deferral;

impl Drop for Deferral {
    fn drop(&mut self) {
        UNCHECKED.take();
    }
}
