//! Suiting the process's memory to its load: huge pages during a flood, and giving back what is free in a lull.

mod huge_pages;

use std::io;
use std::time::Duration;

use tessellate_storage::WriteGauge;

const INTERVAL_S: u64 = 2;
/// About fifty records.
const LULL_BYTES_PER_S: u64 = 16_000;
/// In intervals. The allocator splits a huge page when it gives part of it back.
const RENEWED_EVERY: u64 = 8;
/// In intervals. A lull frees memory in steps: the tail after 10 s, and idle topics and groups within this.
const SETTLING: u64 = 30;

pub fn follow_load(gauge: WriteGauge) -> io::Result<()> {
    std::thread::Builder::new().name("memory".into()).spawn(move || follow(&gauge)).map(drop)
}

fn follow(gauge: &WriteGauge) -> ! {
    let (mut before, mut flooded, mut lulled) = (0, 0u64, 0u64);
    loop {
        std::thread::sleep(Duration::from_secs(INTERVAL_S));
        let was_flooded = flooded > 0;
        flooded = if gauge.is_flood() { flooded + 1 } else { 0 };
        if flooded % RENEWED_EVERY == 1 || (was_flooded && flooded == 0) {
            huge_pages::set(flooded > 0).unwrap_or_else(|error| tracing::debug!(%error, "no huge pages"));
        }
        let written = gauge.total_bytes() - before;
        before += written;
        lulled = if written < LULL_BYTES_PER_S * INTERVAL_S { lulled + 1 } else { 0 };
        // Left alone, the allocator returns memory only in the course of other work, of which there is now none.
        if (1..=SETTLING).contains(&lulled) {
            mimalloc::collect(true);
        }
    }
}
