//! How far an attachment's upload has come. A large one's chunks [enter](crate::drafts) the outbox a few at a time.

use std::ops::Range;

use tessellate_wire::Topic;

use super::{Cargo, Outbox};

/// More than the widest upload window holds.
const UNSAVED_CHUNKS: usize = 128;
/// So many enter together, with one sync of the store.
const STEP_CHUNKS: u64 = 64;

impl Outbox {
    /// The chunks that should enter now.
    pub fn wanted_chunks(&self, topic: Topic) -> Range<u64> {
        let queue =
            self.queues.get(&topic).filter(|queue| queue.entries.len() < queue.saved + UNSAVED_CHUNKS);
        match queue.and_then(|queue| Some((queue, queue.entries.back().filter(|it| it.is_in_attachment())?)))
        {
            Some((queue, super::Entry { cargo: Cargo::Chunk { index, count, .. }, .. })) => {
                let lacking = (queue.saved + UNSAVED_CHUNKS - queue.entries.len()) as u64;
                index + 1..(*count).min(index + 1 + lacking + STEP_CHUNKS)
            }
            _ => 0..0,
        }
    }

    pub fn sealed_bytes(&self, topic: Topic) -> usize {
        self.queues
            .get(&topic)
            .map_or(0, |queue| queue.entries.iter().map(|entry| entry.record_bytes()).sum())
    }

    /// The share of a blob's chunks that precede the first unsaved one.
    pub fn saved_share(&self, topic: Topic) -> f64 {
        match self.queues.get(&topic).and_then(|queue| queue.first_unsaved()).map(|entry| &entry.cargo) {
            Some(Cargo::Chunk { index, count, .. }) => *index as f64 / *count as f64,
            _ => 1.0,
        }
    }
}
