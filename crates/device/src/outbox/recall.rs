//! Resuming an upload: before chunks are sent again, the relay is asked which of them it holds.
//!
//! A move, a restarted session or a refusal begins a new pass. Most of what the last one sent has reached other relays
//! by then, and on a narrow line each chunk that goes twice costs seconds.

use tessellate_wire::device::{Request, Stub};
use tessellate_wire::limits::MAX_RECALLED_CHUNKS;
use tessellate_wire::{Hash, Topic};

use super::entry::Entry;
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
        for entry in unsent.filter(|entry| !entry.is_settled()).take(MAX_RECALLED_CHUNKS) {
            stubs.extend(entry.parcel.as_ref().map(|parcel| Stub::of(&parcel.record)));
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
