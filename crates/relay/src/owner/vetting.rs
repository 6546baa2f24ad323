//! Limits on the runs and the lists of logs that peers and devices send.
//!
//! No honest relay holds what these refuse, since each refuses it too. So a liar cannot make one look faulty.

use tessellate_storage::Store;
use tessellate_wire::Topic;
use tessellate_wire::limits::MAX_RECORD_BYTES;
use tessellate_wire::log::{Head, Run};
use tessellate_wire::record::Header;
use tessellate_wire::repair::Holding;

use super::shared::Shared;

/// A fence names every log of its board. This is room for over 20,000, and fits a page.
const MAX_RELAYS_RECORD_BYTES: usize = 1 << 20;
/// Of the logs that this node lacks, how many a list is sure to keep. The rest follow once those are here.
pub const SPARE_LOGS: usize = 64;

/// Whether the run may be part of a log. `end` is the head after it.
pub fn is_storable(run: &Run, end: Head) -> bool {
    let fits = |record: &[u8]| {
        record.len() <= if Header::of(record).is_some() { MAX_RECORD_BYTES } else { MAX_RELAYS_RECORD_BYTES }
    };
    run.after.is_possible()
        && end.is_possible()
        && (run.records.0.len() <= MAX_RECORD_BYTES || run.records.iter().all(fits))
}

impl<S: Store> Shared<S> {
    /// Comparing lists of logs takes the product of their lengths, so none may be much longer than the topic's own.
    pub(super) fn shorten<T>(&mut self, topic: &Topic, list: &mut Vec<T>) {
        if self.is_overlong(topic, list.len()) {
            list.truncate(self.longest_list(topic));
            list.shrink_to_fit();
        }
    }

    /// What is left of a claim may all come from elsewhere. So it keeps a head that only the peer's answer settles.
    pub(super) fn shorten_claim(&mut self, Holding { topic, heads, .. }: &mut Holding) {
        if self.is_overlong(topic, heads.len()) {
            self.shorten(topic, heads);
            heads[0].1.position = u64::MAX;
        }
    }

    pub(super) fn is_overlong(&mut self, topic: &Topic, logs: usize) -> bool {
        logs > SPARE_LOGS && logs > self.longest_list(topic)
    }

    pub(super) fn longest_list(&mut self, topic: &Topic) -> usize {
        SPARE_LOGS + 2 * self.peek(topic, |state, _| state.logs.len())
    }
}
