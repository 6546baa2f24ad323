//! How many signatures this process has made and checked. TLS and MLS have their own, which are not counted.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static MADE: AtomicU64 = AtomicU64::new(0);
static CHECKED: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static OWN: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
}

/// Made and checked.
pub fn signatures_of_this_thread() -> (u64, u64) {
    OWN.get()
}

pub fn signatures_made() -> u64 {
    MADE.load(Relaxed)
}

pub fn signatures_checked() -> u64 {
    CHECKED.load(Relaxed)
}

pub(super) fn count_made() {
    MADE.fetch_add(1, Relaxed);
    OWN.set((OWN.get().0 + 1, OWN.get().1));
}

pub(super) fn count_checked() {
    CHECKED.fetch_add(1, Relaxed);
    OWN.set((OWN.get().0, OWN.get().1 + 1));
}
