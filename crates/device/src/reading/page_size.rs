//! How much to ask for at once.
//!
//! The link is idle for a round trip between pages, so they should be large. But a page is of use only once it is
//! whole, and a session that ends takes the unfinished one with it. So pages grow until one takes a few seconds.

use tessellate_wire::limits::{FRAGMENT_BYTES, MAX_BULK_PAGE_BYTES, MAX_PAGE_BYTES};
use tessellate_wire::log::Run;
use tessellate_wire::{Time, Topic};

use super::timers::PAGE_TIME;

const MOST_GROWTH: f64 = 4.0;

#[derive(Default)]
pub(super) struct PageSize {
    bytes: u32,
    /// When the page on its way was asked for.
    asked_at: Option<Time>,
    /// Those of the last page were, on average.
    are_records_large: bool,
    /// The reader has no use for more.
    pub wanted_bytes: Option<u32>,
}

impl PageSize {
    pub fn ask(&mut self, topic: Topic, least_bytes: u32, now: Time) -> u32 {
        // Asking again means that the last page never came, or was of no use.
        if self.asked_at.replace(now).is_some() {
            self.bytes /= 2;
        }
        let is_bulk = self.are_records_large || matches!(topic, Topic::Blob(..));
        let most_bytes = if is_bulk { MAX_BULK_PAGE_BYTES } else { MAX_PAGE_BYTES };
        self.bytes = self.bytes.max(least_bytes).min(most_bytes).min(self.wanted_bytes.unwrap_or(u32::MAX));
        self.bytes
    }

    pub fn note_records(&mut self, runs: &[Run]) {
        let sizes = runs.iter().flat_map(|run| run.records.iter()).map(<[u8]>::len);
        let (count, bytes) = sizes.fold((0, 0), |(count, bytes), size| (count + 1, bytes + size));
        self.are_records_large = bytes / count.max(1) > FRAGMENT_BYTES / 2;
    }

    pub fn handle_page(&mut self, now: Time) {
        if let Some(asked_at) = self.asked_at.take() {
            let growth = PAGE_TIME.div_duration_f64(now - asked_at).min(MOST_GROWTH);
            self.bytes = (f64::from(self.bytes) * growth) as u32;
        }
    }
}
