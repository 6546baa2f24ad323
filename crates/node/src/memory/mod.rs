//! Suiting the process's memory to its load: huge pages during a flood, and giving back what is free in a lull.

mod huge_pages;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const FLOOD_RECORDS_PER_S: u64 = 50_000;
const LULL_RECORDS_PER_S: u64 = 50;
const INTERVAL_S: u64 = 2;
/// In intervals. The allocator splits a huge page when it gives part of it back.
const RENEWED_EVERY: u64 = 8;

/// Returns the count of stored records, for the caller to keep up to date.
pub fn follow_load() -> io::Result<Arc<AtomicU64>> {
    let stored = Arc::new(AtomicU64::new(0));
    let count = stored.clone();
    std::thread::Builder::new().name("memory".into()).spawn(move || follow(&count))?;
    Ok(stored)
}

fn follow(stored: &AtomicU64) -> ! {
    let (mut before, mut flooded) = (0, 0u64);
    loop {
        std::thread::sleep(Duration::from_secs(INTERVAL_S));
        let records = stored.load(Relaxed) - before;
        before += records;
        let was_flooded = flooded > 0;
        flooded = if records >= FLOOD_RECORDS_PER_S * INTERVAL_S { flooded + 1 } else { 0 };
        if flooded % RENEWED_EVERY == 1 || (was_flooded && flooded == 0) {
            huge_pages::set(flooded > 0).unwrap_or_else(|error| tracing::debug!(%error, "no huge pages"));
        }
        // Left alone, the allocator returns memory only in the course of other work, of which there is now none.
        if records < LULL_RECORDS_PER_S * INTERVAL_S {
            mimalloc::collect(true);
        }
    }
}
