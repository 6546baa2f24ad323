//! Background work on the table: reading it back to find damage, and giving trimmed space back.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use super::threads::Shared;
use crate::engine::backend::{Outcome, Table};

const SCRUB_STEP: Duration = Duration::from_millis(50);

/// Runs until the flusher, which reports the bytes that each flush freed, is gone.
pub fn run(shared: &Shared, freed: Receiver<u64>) -> Outcome<()> {
    let Shared { table, options, .. } = shared;
    let step_bytes = (options.scrub_bytes_per_s as f64 * SCRUB_STEP.as_secs_f64()) as usize;
    let (mut cursor, mut next_step, mut dead_bytes) = (Vec::new(), Instant::now() + SCRUB_STEP, 0);
    loop {
        match freed.recv_timeout(next_step.saturating_duration_since(Instant::now())) {
            Ok(bytes) => dead_bytes += bytes,
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
            Err(RecvTimeoutError::Timeout) => {
                cursor = scrub(table, cursor, step_bytes)?;
                shared.scrubs_finished.fetch_add(cursor.is_empty().into(), Relaxed);
                next_step =
                    Instant::now() + if cursor.is_empty() { options.scrub_interval } else { SCRUB_STEP };
            }
        }
        // Waiting until half is dead means that a byte written is rewritten about once for this.
        if dead_bytes > table.disk_bytes() / 2 {
            table.reclaim()?;
            dead_bytes = 0;
        }
    }
}

/// Reads about `budget` bytes, which checks their checksums. Returns where to go on, or nothing at the end.
fn scrub(table: &impl Table, from: Vec<u8>, budget: usize) -> Outcome<Vec<u8>> {
    let mut bytes = 0;
    for entry in table.range(from..vec![u8::MAX]) {
        let (key, value) = entry?;
        if bytes > budget {
            return Ok(key.to_vec());
        }
        bytes += key.len() + value.len();
    }
    Ok(Vec::new())
}
