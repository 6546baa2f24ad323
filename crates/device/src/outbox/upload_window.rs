//! How much of all blobs together may be sent and not yet saved.
//!
//! Everyone's edits share the links between relays with it. So the window grows only until chunks, once they have
//! reached the own relay, take longer to be saved than they can. The device's own link is the carrier's concern.

use std::time::Duration;

use super::timers::TOLERATED;

const LEAST_BYTES: usize = 256 * 1024;
const MOST_BYTES: usize = 4 << 20;

pub(super) struct UploadWindow {
    pub bytes: usize,
    quickest: Duration,
}

impl Default for UploadWindow {
    fn default() -> UploadWindow {
        UploadWindow { bytes: LEAST_BYTES, quickest: Duration::MAX }
    }
}

impl UploadWindow {
    /// It grows or shrinks by half in each round trip.
    pub fn note_saved(&mut self, bytes: usize, took: Duration) {
        self.quickest = self.quickest.min(took);
        let has_queued = took - self.quickest > TOLERATED;
        let wanted = if has_queued { self.bytes.saturating_sub(bytes / 2) } else { self.bytes + bytes / 2 };
        self.bytes = wanted.clamp(LEAST_BYTES, MOST_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after many chunks, on a link with 100 ms to a second relay and back.
    fn settled(bytes_per_s: f64) -> usize {
        let mut window = UploadWindow::default();
        window.note_saved(48_000, Duration::from_millis(100));
        for _ in 0..1000 {
            window.note_saved(48_000, Duration::from_secs_f64((window.bytes as f64 / bytes_per_s).max(0.1)));
        }
        window.bytes
    }

    #[test]
    fn the_window_follows_what_the_link_carries() {
        assert_eq!(settled(1e6), LEAST_BYTES);
        assert!((1_200_000..1_300_000).contains(&settled(10e6)));
        assert_eq!(settled(100e6), MOST_BYTES);
    }
}
