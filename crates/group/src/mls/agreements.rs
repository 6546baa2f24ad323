//! Key agreements that were worked out ahead of a commit. A wide path needs one for nearly every member.

use std::cell::RefCell;

use tessellate_wire::{Hash, Map};
use zeroize::Zeroizing;

/// Shared secrets, by the hash of the two keys, and public keys, by the hash of their secret one.
#[derive(Clone, Default)]
pub struct Agreements(Map<Hash, Zeroizing<Vec<u8>>>);

thread_local! {
    static LENT: RefCell<Option<Agreements>> = const { RefCell::new(None) };
}

impl Agreements {
    /// `call` uses those that are here, and adds the others that it makes.
    pub fn lend<T>(&mut self, call: impl FnOnce() -> T) -> T {
        LENT.set(Some(std::mem::take(self)));
        let result = call();
        *self = LENT.take().unwrap_or_default();
        result
    }
}

pub fn recall_or<E>(
    secret: &[u8],
    public: &[u8],
    agree: impl FnOnce() -> Result<Vec<u8>, E>,
) -> Result<Vec<u8>, E> {
    LENT.with_borrow_mut(|lent| {
        let Some(Agreements(known)) = lent else { return agree() };
        let keys = Hash::of_parts(&[secret, public]);
        if let Some(shared) = known.get(&keys) {
            return Ok(shared.to_vec());
        }
        agree().inspect(|shared| _ = known.insert(keys, shared.clone().into()))
    })
}
