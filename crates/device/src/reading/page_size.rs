//! How much to ask for at once.
//!
//! The link is idle for a round trip between pages, so they should be large. But a page is of use only once it is
//! whole, and a session that ends takes the unfinished one with it. So pages grow until one takes a few seconds.

use tessellate_wire::limits::max_page_bytes;
use tessellate_wire::{Time, Topic};

use super::timers::PAGE_TIME;

const MOST_GROWTH: f64 = 4.0;

#[derive(Default)]
pub(super) struct PageSize {
    bytes: u32,
    /// When the page on its way was asked for.
    asked_at: Option<Time>,
}

impl PageSize {
    pub fn ask(&mut self, topic: Topic, least_bytes: u32, now: Time) -> u32 {
        // Asking again means that the last page never came, or was of no use.
        if self.asked_at.replace(now).is_some() {
            self.bytes /= 2;
        }
        self.bytes = self.bytes.max(least_bytes).min(max_page_bytes(topic));
        self.bytes
    }

    pub fn handle_page(&mut self, now: Time) {
        if let Some(asked_at) = self.asked_at.take() {
            let growth = PAGE_TIME.div_duration_f64(now - asked_at).min(MOST_GROWTH);
            self.bytes = (f64::from(self.bytes) * growth) as u32;
        }
    }
}
