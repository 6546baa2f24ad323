//! How much of one board's edits may be unsaved on a full network. Blobs have [their own](super::upload_window) window.
//!
//! People do not type more slowly when relays fall behind. Without a window their records would pile up in every queue
//! on the way, until each timed out and was sent again. In the outbox they cost nobody anything, and they merge.

use std::time::Duration;

use super::timers::QUEUED_AFTER;

/// About three keystrokes. One record may always go, however large.
const LEAST_BYTES: usize = 512;
pub(super) const MOST_BYTES: usize = 1 << 20;

pub(super) struct EditWindow {
    bytes: usize,
}

impl Default for EditWindow {
    fn default() -> EditWindow {
        EditWindow { bytes: MOST_BYTES }
    }
}

impl EditWindow {
    /// `waited` is how long the oldest unsaved record has. Nothing is put behind one that is late.
    pub fn bytes(&self, waited: Duration) -> usize {
        if waited > QUEUED_AFTER { 1 } else { self.bytes }
    }

    /// It doubles or halves in each round trip. `in_flight` is what remains.
    pub fn note_saved(&mut self, bytes: usize, took: Duration, in_flight: usize) {
        let used = self.bytes.min(in_flight + bytes);
        let wanted = if took > QUEUED_AFTER { used.saturating_sub(bytes / 2) } else { self.bytes + bytes };
        self.bytes = wanted.clamp(LEAST_BYTES, MOST_BYTES);
    }

    /// So much was in flight, and is about to be sent again.
    pub fn note_timeout(&mut self, in_flight: usize) {
        if in_flight > 0 {
            self.bytes = (self.bytes.min(in_flight) / 2).max(LEAST_BYTES);
        }
    }
}
