//! Checking all of a call's signatures together when it ends, in under half the time.

use std::cell::RefCell;

use super::{PublicKey, Signature, hold_together};
use crate::Set;

/// Fewer are quicker one by one.
pub const LEAST_BATCH: usize = 4;

/// Signatures that were taken as valid and have yet to be checked.
type Unchecked = Set<(PublicKey, Vec<u8>, Signature)>;

thread_local! {
    static UNCHECKED: RefCell<Option<Unchecked>> = const { RefCell::new(None) };
}

/// Every signature passes during `call`, so it must change nothing. Its value is handed over only once they have
/// all been checked. If one is wrong, the result is `wrong`. Inside another batch, that one does the checking.
pub fn checked<T, E>(call: impl FnOnce() -> Result<T, E>, wrong: E) -> Result<T, E> {
    if UNCHECKED.with_borrow(Option::is_some) {
        return call();
    }
    let _ends = Deferral;
    UNCHECKED.set(Some(Unchecked::default()));
    let value = call()?;
    if all_hold(&UNCHECKED.take().unwrap_or_default()) { Ok(value) } else { Err(wrong) }
}

/// Every signature passes during `call`, and none is ever checked. Only for what others have vouched for.
pub fn waived<T>(call: impl FnOnce() -> T) -> T {
    assert!(UNCHECKED.replace(Some(Unchecked::default())).is_none(), "it would end the batch around it");
    let _ends = Deferral;
    call()
}

/// Whether the check has been left to [`checked`] or [`waived`], which it is only inside those.
#[must_use]
pub fn defer(key: PublicKey, message: &[u8], signature: Signature) -> bool {
    UNCHECKED.with_borrow_mut(|unchecked| {
        unchecked.as_mut().map(|all| all.insert((key, message.to_vec(), signature))).is_some()
    })
}

fn all_hold(all: &Unchecked) -> bool {
    let mut each = all.iter().map(|(key, message, signature)| (*key, message, *signature));
    match all.len() {
        ..LEAST_BATCH => each.all(|(key, message, signature)| key.verifies_bytes(message, signature)),
        _ => hold_together(each),
    }
}

/// Ends the deferral after an error or a panic too, or the thread would go on passing signatures unchecked.
struct Deferral;

impl Drop for Deferral {
    fn drop(&mut self) {
        UNCHECKED.take();
    }
}
