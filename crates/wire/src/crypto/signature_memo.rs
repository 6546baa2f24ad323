//! For the simulator only, where one thread plays every party and most of its time would go on checking
//! signatures that it has just made. Releases are built without it.

use std::cell::RefCell;

use super::usage;
use crate::{Hash, Map, PublicKey, Signature};

type Signed = (PublicKey, Hash, Signature);
/// With the count that [`last_made_as`] gives.
type Made = Map<Signature, (PublicKey, Hash, u64)>;

thread_local! {
    static MADE: RefCell<Option<Made>> = const { RefCell::new(None) };
}

/// Forgets earlier signatures, and remembers all that this thread makes from now on. No verdict changes.
pub fn start() {
    MADE.set(Some(Map::default()));
}

/// How many signatures this thread had made when it last made this one.
pub fn last_made_as(signature: &Signature) -> Option<u64> {
    MADE.with_borrow(|made| Some(made.as_ref()?.get(signature)?.2))
}

pub(crate) fn note(signed: impl FnOnce() -> Signed) {
    MADE.with_borrow_mut(|made| {
        if let Some(made) = made {
            let (key, hash, signature) = signed();
            made.insert(signature, (key, hash, usage::signatures_of_this_thread().0));
        }
    });
}

pub(crate) fn was_made((key, hash, signature): &Signed) -> bool {
    MADE.with_borrow(|made| {
        made.as_ref().and_then(|made| made.get(signature)).is_some_and(|(by, of, _)| (by, of) == (key, hash))
    })
}
