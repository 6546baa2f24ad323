//! Asking for receipts without sending the records again.
//!
//! A session is ordered and reliable, so its relay has whatever was sent and not refused. When receipts are overdue,
//! the next pass only names those records. So does the first pass after a move, for records that are saved. Neither
//! waits for an answer, and only a relay that lacks one gets them all again.
//!
//! Chunks are large, and most of an interrupted upload has reached other relays. So their pass first asks which ones
//! the relay holds.

use tessellate_wire::device::{Request, Stub};
use tessellate_wire::limits::MAX_RECALLED_RECORDS;
use tessellate_wire::{Hash, Topic};

use super::Outbox;
use super::entry::Entry;
use super::queue::Queue;
use crate::Store;
use crate::context::Context;
use crate::membership::Host;
use crate::reading::exchange::Exchange;

/// Of one pass.
#[derive(Default)]
pub(super) struct Recall {
    exchange: Exchange,
    /// The last question, and the last answer, were about the rows before these.
    asked_until: u64,
    answered_until: u64,
    held: Vec<Hash>,
}

impl Recall {
    /// Whether the relay holds the entry as it was last sealed. `None` if it must be asked.
    pub fn is_held(&self, entry: &Entry) -> Option<bool> {
        match entry.parcel.as_ref().filter(|_| entry.is_chunk() && !entry.is_settled()) {
            Some(parcel) => {
                (entry.rows.start < self.answered_until).then(|| self.held.contains(&parcel.digest))
            }
            None => Some(false),
        }
    }

    /// Asks about the first of these entries, unless an answer is on its way.
    pub fn ask<'a, S: Store>(
        &mut self,
        context: &mut Context<S>,
        topic: Topic,
        unsent: impl Iterator<Item = &'a Entry>,
    ) {
        if !self.exchange.should_ask(context, topic) {
            return;
        }
        let mut stubs = Vec::new();
        for entry in unsent.filter(|entry| !entry.is_settled()).take(MAX_RECALLED_RECORDS) {
            stubs.extend(entry.parcel.as_ref().map(|parcel| parcel.stub));
            self.asked_until = entry.rows.end;
        }
        context.send(Request::Recall { topic, stubs });
    }

    /// A false answer gains a relay nothing, since only receipts save a chunk.
    pub fn handle_answer(&mut self, held: Vec<Hash>) {
        if self.exchange.is_asked() {
            self.exchange.succeed();
            (self.answered_until, self.held) = (self.asked_until, held);
        }
    }
}

impl Queue {
    /// Says of each record whether the own relay should have it. An intent or an invitation has an effect there, and
    /// is always sent.
    pub fn assume_delivered(&mut self, is_delivered: impl Fn(usize, &Entry) -> bool) {
        let can_recall = matches!(self.topic, Topic::Board(_) | Topic::Keys(_));
        for (index, entry) in self.entries.iter_mut().enumerate() {
            let is_delivered = can_recall && !entry.is_proof() && is_delivered(index, entry);
            entry.parcel.iter_mut().for_each(|parcel| parcel.is_delivered = is_delivered);
        }
    }

    pub fn ask_for_receipts<S: Store>(&self, context: &mut Context<S>, stubs: &mut Vec<Stub>) {
        for some in std::mem::take(stubs).chunks(MAX_RECALLED_RECORDS) {
            context.send(Request::Recall { topic: self.topic, stubs: some.to_vec() });
        }
    }
}

impl Outbox {
    pub fn handle_lacks<S: Store>(&mut self, context: &mut Context<S>, topic: Topic) {
        if let Some(queue) =
            self.queues.get_mut(&topic).filter(|it| it.entries.iter().any(Entry::is_delivered))
        {
            queue.assume_delivered(|_, _| false);
            queue.rewind();
            context.agenda.touch(topic);
        }
    }
}
