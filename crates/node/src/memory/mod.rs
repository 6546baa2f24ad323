//! Suiting the process's memory to its load: huge pages once they pay, and giving back what is free in a lull.

mod huge_pages;

use std::io;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tessellate_storage::{WriteGauge, WriteLoad};

use crate::timers::{GAUGE_EVERY, MOVE_CODE_AFTER, TIDY_EVERY};

/// In intervals. A lull frees memory in steps: the tail after 10 s, and idle topics after 25 s.
const COLLECTED_AFTER: [u32; 6] = [1, 5, 10, 15, 30, 60];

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
    let mut used_at_last_move = Duration::ZERO;
    loop {
        std::thread::sleep(GAUGE_EVERY);
        let load = gauge.load();
        // Waiting for a flood would leave both tails to be copied into them.
        if has_huge_pages != huge_pages::operators_choice().unwrap_or(load >= WriteLoad::Surge) {
            has_huge_pages = !has_huge_pages;
            huge_pages::set_for_data(has_huge_pages)
                .unwrap_or_else(|error| tracing::debug!(%error, "no huge pages"));
        }
        if time_used() - used_at_last_move >= MOVE_CODE_AFTER {
            used_at_last_move = time_used();
            huge_pages::use_for_code().unwrap_or_else(|error| tracing::debug!(%error, "no huge pages"));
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
