//! Copying unsaved edits to the standby, while the session's relay is [late](tessellate_wire::bridge).
//!
//! A copy is the very record that the session has been sent, and its receipts count like any others.

use tessellate_wire::device::Request;
use tessellate_wire::limits::SAVED_RELAYS;
use tessellate_wire::log::Records;
use tessellate_wire::receipt::SavedProof;
use tessellate_wire::{Time, Topic};

use super::Outbox;
use super::entry::{Cargo, Entry};
use super::queue::Queue;
use crate::Store;
use crate::context::Core;

/// With more unsaved, the line or a backlog is likelier to be the cause.
const MAX_BYTES: usize = 8 << 10;

/// When the standby began to ask for a board's copies, and the first row that it has yet to get.
pub(super) type Copied = (Time, u64);

impl Queue {
    pub fn copy_to_standby<S: Store>(&mut self, core: &mut Core<S>) {
        let (Topic::Board(_), 1..=MAX_BYTES) = (self.topic, self.in_flight) else { return };
        let (Some(oldest), now) = (self.first_unsaved(), core.context.now()) else { return };
        let spell = core.context.link.bridged_since(now);
        let is_asking = |due| core.context.agenda.is_due(self.topic, due, now);
        if spell.is_none() && !core.context.link.copy_due(oldest.sent_at).is_some_and(is_asking) {
            return;
        }
        let from = self.copied.filter(|(since, _)| Some(*since) == spell).map(|(_, row)| row);
        // A record that was sealed before a removal must not leave again.
        let Some((epoch, _)) = core.sealing_key(self.topic) else { return };
        let is_fit = |entry: &&Entry| {
            matches!(entry.cargo, Cargo::Edits { .. })
                && entry.parcel.as_ref().is_some_and(|it| it.epoch == epoch)
        };
        let unsaved = self.entries.range(..self.sent).filter(|entry| !entry.has_receipts).take_while(is_fit);
        let new = unsaved.filter(|entry| Some(entry.rows.start) >= from);
        let Some(last) = new.clone().last() else { return };
        self.copied = spell.map(|since| (since, last.rows.end));
        let records: Records = new.filter_map(|entry| Some(&entry.parcel.as_ref()?.record)).collect();
        let request = Request::Submit { topic: self.topic, records, resend: from.is_none(), frees: None };
        core.context.link.send_copy(request, now);
    }
}

impl Outbox {
    /// The third receipt is left to the session, whose relay names the edit only by its digest when it sends it back.
    pub fn handle_saved_copy<S: Store>(&mut self, core: &mut Core<S>, mut proof: SavedProof) {
        proof.receipts.truncate(SAVED_RELAYS);
        self.take_proof(core, proof);
    }
}
