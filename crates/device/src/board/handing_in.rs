//! A viewer's handing in of merged records that its relay lacks. A writer's go through its outbox, ahead of its edits.
//!
//! The relay nearly always copies them from a peer first, and a board may have thousands of viewers. So they wait.

use tessellate_wire::device::Request;
use tessellate_wire::limits::MAX_BATCH_RECORDS;
use tessellate_wire::{Set, Topic};

use super::content::Content;
use super::timers::HAND_IN_AFTER;
use crate::agenda::jittered;
use crate::context::{Core, Standing};
use crate::membership::Host;
use crate::outbox::{Outbox, SUBMIT_BYTES};
use crate::sealing::parse_authored;
use crate::{Document, Store};

impl<D: Document> Content<D> {
    /// Call it while the device has read all that its relay holds.
    pub fn hand_in_as_viewer<S: Store>(&mut self, core: &mut Core<S>, outbox: &mut Outbox) {
        if !self.kept.has_orphans() || core.standing(self.board.group) != Standing::Reader {
            return self.hand_in_at = None;
        }
        let (topic, context) = (Topic::Board(self.board), &mut core.context);
        let next = || context.clock.now + jittered(HAND_IN_AFTER, &mut context.rng);
        let at = *self.hand_in_at.get_or_insert_with(next);
        if !context.is_due(topic, at) {
            return;
        }
        if outbox.is_upload_advancing(self.board) {
            self.kept.wait_for_orphans();
        }
        // A large edit's record without its content would hold up its stream for everyone.
        let mut stopped = Set::default();
        let mut records: Vec<_> = self.kept.orphans_of_writers().collect();
        records.retain(|bytes| {
            parse_authored(bytes).is_some_and(|record| {
                let stream = (record.header.author, record.header.stream);
                if let Some(blob) = self.replica.blob_of(core, bytes)
                    && !outbox.hand_in_blob(core, Topic::Blob(self.board, blob))
                {
                    stopped.insert(stream);
                }
                !stopped.contains(&stream)
            })
        });
        if core.context.awaiting_rows.contains(&topic) {
            // It stays due, since the store keeps what it loads for only one turn.
            return;
        }
        self.hand_in_at = None;
        core.context.agenda.touch(topic);
        let largest = records.iter().map(|record| record.len()).max().unwrap_or(1);
        for (index, some) in records.chunks((SUBMIT_BYTES / largest).clamp(1, MAX_BATCH_RECORDS)).enumerate()
        {
            let records = some.iter().collect();
            core.context.send(Request::Submit { topic, records, resend: index == 0 });
        }
    }
}
