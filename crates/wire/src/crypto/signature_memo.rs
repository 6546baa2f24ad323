//! For the simulator only, where one thread plays every party and most of its time would go on checking
//! signatures that it has just made. Releases are built without it.

use std::cell::RefCell;

use crate::{Hash, PublicKey, Set, Signature};

type Signed = (PublicKey, Hash, Signature);

thread_local! {
    static MADE: RefCell<Option<Set<Signed>>> = const { RefCell::new(None) };
}

/// Forgets earlier signatures, and remembers all that this thread makes from now on. No verdict changes.
pub fn start() {
    MADE.set(Some(Set::default()));
}

pub(crate) fn note(signed: impl FnOnce() -> Signed) {
    MADE.with_borrow_mut(|made| made.as_mut().map(|made| made.insert(signed())));
}

pub(crate) fn was_made(signed: &Signed) -> bool {
    MADE.with_borrow(|made| made.as_ref().is_some_and(|made| made.contains(signed)))
}
