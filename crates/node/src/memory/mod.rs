//! Suiting the process's memory to its load: huge pages while it is at work, and giving back what is free in a lull.

mod huge_pages;

use std::io;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tessellate_storage::{WriteGauge, WriteLoad};

use crate::timers::{GATHER_PAGES_EVERY, GAUGE_EVERY, TIDY_EVERY};

/// In intervals. A lull frees memory in steps: the tail after 10 s, and idle topics after 25 s.
const COLLECTED_AFTER: [u32; 6] = [1, 5, 10, 15, 30, 60];
/// A node that uses less of a processor has no time to win from huge pages.
const AT_WORK_FROM: f32 = 0.1;

/// For a thread that rarely allocates. What others have freed of its pages stays resident until it looks at those.
pub struct Tidier(Instant);

impl Tidier {
    pub fn new() -> Tidier {
        Tidier(Instant::now())
    }

    pub fn tidy_if_due(&mut self) {
        if self.0.elapsed() >= TIDY_EVERY {
            mimalloc::collect(true);
            self.0 = Instant::now();
        }
    }
}

pub fn follow_load(gauge: WriteGauge) -> io::Result<()> {
    std::thread::Builder::new().name("memory".into()).spawn(move || follow(&gauge)).map(drop)
}

fn follow(gauge: &WriteGauge) -> ! {
    let (mut has_huge_pages, mut lulled) = (false, 0u32);
    let (mut gatherer, mut gathered_at, mut used) =
        (huge_pages::Gatherer::default(), Instant::now(), time_used());
    loop {
        std::thread::sleep(GAUGE_EVERY);
        let load = gauge.load();
        // Waiting for a flood would leave both tails to be copied into them.
        if has_huge_pages != (load >= WriteLoad::Surge) {
            has_huge_pages = !has_huge_pages;
            huge_pages::set(has_huge_pages).unwrap_or_else(|error| tracing::debug!(%error, "no huge pages"));
        }
        if gathered_at.elapsed() >= GATHER_PAGES_EVERY {
            if (time_used() - used).div_duration_f32(gathered_at.elapsed()) >= AT_WORK_FROM {
                gatherer.gather().unwrap_or_else(|error| tracing::debug!(%error, "no huge pages"));
            }
            (gathered_at, used) = (Instant::now(), time_used());
        }
        lulled = if load == WriteLoad::Lull { lulled.saturating_add(1) } else { 0 };
        // Left alone, the allocator returns memory only in the course of other work, of which there is now none.
        if COLLECTED_AFTER.contains(&lulled) {
            mimalloc::collect(true);
        }
    }
}

fn time_used() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
