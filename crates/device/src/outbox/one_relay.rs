//! Passing edits on where only the own relay can store. Nothing is saved then, so nothing may wait for a receipt.
//!
//! An edit that needs a blob leaves *early*, once that relay holds the blob. Other relays may yet sign for it before
//! they have the blob, so its receipts count only when it has been sent again in its turn.

use tessellate_wire::limits::EDIT_MARK;
use tessellate_wire::{BlobId, Topic};

use super::queue::Queue;
use super::{Cargo, Outbox};
use crate::Store;
use crate::context::Context;
use crate::sealing::PLAINTEXT_BYTES;

/// A new session sends it all at once, and a relay's usual rates must allow that.
const WINDOW_BYTES: usize = 16 << 20;
const WINDOW_RECORDS: usize = 16_384;
/// More than this is not sent again for want of receipts. The relay might have forgotten it, and store it twice.
const REPEATED_BYTES: usize = 256 << 10;

impl Outbox {
    /// Call it when the relay may have said something new of the others.
    pub fn follow_reach<S: Store>(&mut self, context: &mut Context<S>) {
        let is_alone = context.link.is_alone();
        if std::mem::replace(&mut self.is_alone, is_alone) != is_alone {
            self.touch_waiting(context);
        }
    }

    /// `None` unless edits wait for the topic. Part of a blob that is too large would be of no use.
    pub(super) fn window_with_one_relay(&self, topic: Topic) -> Option<usize> {
        match (topic, &self.queues.get(&topic)?.entries.front()?.cargo) {
            (Topic::Board(_), _) => Some(WINDOW_BYTES),
            (Topic::Blob(board, blob), Cargo::Chunk { stream, count, .. }) => {
                let fits = *count <= WINDOW_BYTES.div_ceil(PLAINTEXT_BYTES) as u64;
                (stream.0.starts_with(EDIT_MARK) && fits && !self.waits_its_turn(board, blob))
                    .then_some(usize::MAX)
            }
            _ => None,
        }
    }

    /// The first row of a board that must wait even with one relay.
    pub(super) fn barrier_with_one_relay<S: Store>(&self, context: &Context<S>, topic: Topic) -> u64 {
        let Topic::Board(board) = topic else { return u64::MAX };
        let is_missing = |blob: BlobId| {
            let topic = Topic::Blob(board, blob);
            self.awaits_upload(&context.link, topic)
                && !self.queues.get(&topic).is_some_and(Queue::is_recalled)
        };
        let beyond = self.queues.get(&topic).and_then(|queue| queue.entries.get(WINDOW_RECORDS));
        self.first_pointer(topic, is_missing).min(beyond.map_or(u64::MAX, |entry| entry.rows.start))
    }
}

impl Queue {
    pub fn is_too_long_to_repeat<S: Store>(&self, context: &Context<S>) -> bool {
        self.in_flight > REPEATED_BYTES && context.link.is_alone()
    }

    /// Once all of a blob has reached the relay, a further pass asks whether it was stored. Its edit waits for that.
    pub fn confirm_upload<S: Store>(&mut self, context: &mut Context<S>) {
        let Topic::Blob(board, _) = self.topic else { return };
        if self.is_recalled() {
            context.agenda.touch(Topic::Board(board));
        } else if !self.has_unsent()
            && context.carrier.untaken(self.topic) == 0
            && !std::mem::replace(&mut self.has_sought_confirmation, true)
        {
            self.rewind();
            context.agenda.touch(self.topic);
        }
    }

    /// Whether a whole pass has found nothing to submit, since the relay holds it all.
    fn is_recalled(&self) -> bool {
        !self.has_unsent() && self.starts_pass()
    }
}
