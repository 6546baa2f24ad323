//! Edits that are not saved by their receipts alone, since too few relays are known to hold what they build on.

use serde::{Deserialize, Serialize};
use tessellate_wire::{BoardId, Topic};

use super::Outbox;
use super::queue::Queue;
use crate::context::Context;
use crate::rows::{Table, or_default};
use crate::{EditId, Store};

#[derive(Serialize, Deserialize)]
struct Row {
    gate: EditId,
    /// [`Queue::copy`]. Release 0.6 and earlier ones did not store it.
    #[serde(deserialize_with = "or_default")]
    copy: Option<Option<EditId>>,
}

impl Outbox {
    /// Calls nothing saved from this edit on. That outlasts a restart.
    pub fn hold_back<S: Store>(&mut self, context: &mut Context<S>, board: BoardId, from: Option<EditId>) {
        let topic = Topic::Board(board);
        let Some(queue) = self.queues.get_mut(&topic).filter(|queue| queue.gate != from) else { return };
        (queue.gate, queue.copy) = (from, from.and(queue.copy));
        queue.store_gate(context);
        queue.report_saved(context);
    }

    /// The edit carries what those that are held back may build on. That outlasts a restart too.
    pub fn await_copy<S: Store>(&mut self, context: &mut Context<S>, board: BoardId, edit: EditId) {
        if let Some(queue) = self.queues.get_mut(&Topic::Board(board)) {
            queue.copy = Some(edit);
            queue.store_gate(context);
        }
    }

    /// Whether that edit, or one before it, lacks its receipts.
    pub fn awaits_copy(&self, board: BoardId) -> bool {
        let Some(queue) = self.queues.get(&Topic::Board(board)) else { return false };
        let mut unsigned = queue.entries.range(queue.saved..).skip_while(|entry| entry.has_receipts);
        queue.copy.is_some_and(|copy| unsigned.any(|entry| entry.has_edit(copy)))
    }

    /// Of the records that own edits may build on and the relay lacked, the bytes that have yet to leave.
    pub fn unsent_hand_in<S: Store>(&self, context: &Context<S>, topic: Topic) -> usize {
        self.queues.get(&topic).map_or(0, |queue| queue.unsent_hand_in(&context.carrier))
    }

    pub fn held_back(&self, board: BoardId) -> Option<EditId> {
        let gate = self.queues.get(&Topic::Board(board))?.gate?;
        self.own_edits(board).rev().any(|(edits, ..)| edits.contains(gate)).then_some(gate)
    }

    pub(super) fn load_gates<S: Store>(&mut self, context: &Context<S>) {
        for queue in self.queues.values_mut() {
            if let Some(Row { gate, copy }) = context.rows.get(&Table::Gate.of_topic(queue.topic)) {
                let last = || queue.entries.iter().rev().find_map(|entry| Some(entry.edits()?.first));
                (queue.gate, queue.copy) = (Some(gate), copy.unwrap_or_else(last));
            }
        }
    }
}

impl Queue {
    fn store_gate<S: Store>(&self, context: &mut Context<S>) {
        match self.gate {
            Some(gate) => {
                context.rows.put(Table::Gate.of_topic(self.topic), &Row { gate, copy: Some(self.copy) })
            }
            None => context.rows.delete(Table::Gate.of_topic(self.topic)),
        }
    }
}
