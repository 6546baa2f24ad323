//! Background work on the table: reading it back to find damage, and giving dead space back.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use super::threads::Shared;
use crate::engine::backend::{Outcome, ReadTable};

const SCRUB_STEP: Duration = Duration::from_millis(50);
const IDLE_STEP: Duration = Duration::from_secs(1);
/// Not all that dies is counted, so the heap may also be searched when it has doubled past this.
const MIN_HEAP_BYTES: u64 = 128 << 20;
const LEAST_SEARCHED_BYTES: u64 = 8 << 20;

/// In bytes.
pub struct Flushed {
    /// By trims and removals.
    pub freed: u64,
    /// Written. Nothing reports when they are overwritten.
    pub rows: u64,
}

/// Runs until the flusher is gone.
pub fn run(shared: &Shared, flushes: Receiver<Flushed>) -> Outcome<()> {
    let Shared { table, options, .. } = shared;
    let step_bytes = (options.scrub_bytes_per_s as f64 * SCRUB_STEP.as_secs_f64()) as usize;
    let (mut cursor, mut next_scrub) = (Vec::new(), Instant::now());
    let (mut dead_bytes, mut heap_bytes) = (0, table.heap_bytes());
    // What died before the start is unknown.
    let (mut maybe_dead, mut is_search_due) = (heap_bytes, !table.has_room_for(heap_bytes)?);
    let mut newly_dead = 0;
    loop {
        match flushes.recv_timeout(if Instant::now() < next_scrub { IDLE_STEP } else { SCRUB_STEP }) {
            Ok(Flushed { freed, rows }) => {
                newly_dead += freed;
                (dead_bytes, maybe_dead) = (dead_bytes + freed, maybe_dead + freed + rows)
            }
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
            Err(RecvTimeoutError::Timeout) => table.refresh(),
        }
        table.index.compactor.check()?;
        let mut is_index_sparse = false;
        if Instant::now() >= next_scrub {
            cursor = scrub(table, cursor, step_bytes)?;
            if cursor.is_empty() {
                shared.scrubs_finished.fetch_add(1, Relaxed);
                next_scrub = Instant::now() + options.scrub_interval;
                // For what died before the start, was not counted, or found no room to move.
                is_search_due = table.heap_bytes() > LEAST_SEARCHED_BYTES;
                is_index_sparse = table.index_bytes() > LEAST_SEARCHED_BYTES
                    && table.index_bytes() > 2 * table.live_index_bytes()?;
            }
        }
        // Waiting until half is dead means that a byte is rewritten about once for this.
        let is_half_dead = dead_bytes > table.disk_bytes() / 2;
        let has_doubled = table.heap_bytes() > 2 * heap_bytes.max(MIN_HEAP_BYTES);
        // The tail is as good as written.
        let is_needed = newly_dead > LEAST_SEARCHED_BYTES
            && !table.has_room_for(options.wanted_free_bytes.saturating_add(options.tail_bytes as u64))?;
        if std::mem::take(&mut is_search_due)
            || is_needed
            || is_half_dead
            || (has_doubled && maybe_dead > table.heap_bytes() / 4)
        {
            table.reclaim_heap()?;
            (heap_bytes, maybe_dead, newly_dead) = (table.heap_bytes(), 0, 0);
        }
        if is_half_dead || is_index_sparse {
            if table.has_room_for(table.index_bytes())? {
                table.index.compactor.rewrite()?;
                table.refresh();
            }
            dead_bytes = 0;
        }
    }
}

/// Reads about `budget` bytes, which checks their checksums. Returns where to go on, or nothing at the end.
fn scrub(table: &impl ReadTable, from: Vec<u8>, budget: usize) -> Outcome<Vec<u8>> {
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
