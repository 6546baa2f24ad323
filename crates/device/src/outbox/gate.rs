//! Edits that are not saved by their receipts alone, since too few relays are known to hold what they build on.

use tessellate_wire::{BoardId, Topic};

use super::Outbox;
use crate::context::Context;
use crate::rows::Table;
use crate::{EditId, Store};

impl Outbox {
    /// Calls nothing saved from this edit on. That outlasts a restart.
    pub fn hold_back<S: Store>(&mut self, context: &mut Context<S>, board: BoardId, from: Option<EditId>) {
        let topic = Topic::Board(board);
        let Some(queue) = self.queues.get_mut(&topic).filter(|queue| queue.gate != from) else { return };
        match from {
            Some(edit) => context.rows.put(Table::Gate.of_topic(topic), &edit),
            None => context.rows.delete(Table::Gate.of_topic(topic)),
        }
        queue.gate = from;
        queue.report_saved(context);
    }

    pub fn held_back(&self, board: BoardId) -> Option<EditId> {
        let gate = self.queues.get(&Topic::Board(board))?.gate?;
        self.own_edits(board).any(|(edits, ..)| edits.contains(gate)).then_some(gate)
    }

    /// Whether this edit and all before it have their receipts.
    pub fn has_receipts_through(&self, board: BoardId, edit: EditId) -> bool {
        let entries = self.queues.get(&Topic::Board(board)).into_iter().flat_map(|queue| &queue.entries);
        !entries.skip_while(|entry| entry.has_receipts).any(|entry| entry.has_edit(edit))
    }

    pub(super) fn load_gates<S: Store>(&mut self, context: &Context<S>) {
        for queue in self.queues.values_mut() {
            queue.gate = context.rows.get(&Table::Gate.of_topic(queue.topic));
        }
    }
}
