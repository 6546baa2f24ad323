//! How many signatures this process has made and checked. TLS and MLS have their own, which are not counted.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static MADE: AtomicU64 = AtomicU64::new(0);
static CHECKED: AtomicU64 = AtomicU64::new(0);

pub fn signatures_made() -> u64 {
    MADE.load(Relaxed)
}

pub fn signatures_checked() -> u64 {
    CHECKED.load(Relaxed)
}

pub(super) fn count_made() {
    MADE.fetch_add(1, Relaxed);
}

pub(super) fn count_checked() {
    CHECKED.fetch_add(1, Relaxed);
}
