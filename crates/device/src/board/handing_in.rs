//! A viewer's handing in of merged records that its relay lacks. A writer's go through its outbox, ahead of its edits.
//!
//! The relay nearly always copies them from a peer first, and a board may have thousands of viewers. So they wait.

use tessellate_wire::Topic;
use tessellate_wire::device::Request;
use tessellate_wire::limits::MAX_BATCH_RECORDS;

use super::content::Content;
use super::timers::HAND_IN_AFTER;
use crate::agenda::jittered;
use crate::context::{Core, Standing};
use crate::membership::Host;
use crate::outbox::SUBMIT_BYTES;
use crate::{Document, Store};

impl<D: Document> Content<D> {
    /// Call it while the device has read all that its relay holds.
    pub fn hand_in_as_viewer<S: Store>(&mut self, core: &mut Core<S>) {
        if !self.kept.has_orphans() || core.standing(self.board.group) != Standing::Reader {
            return self.hand_in_at = None;
        }
        let (topic, context) = (Topic::Board(self.board), &mut core.context);
        let next = || context.clock.now + jittered(HAND_IN_AFTER, &mut context.rng);
        let at = *self.hand_in_at.get_or_insert_with(next);
        if !context.is_due(topic, at) {
            return;
        }
        if context.carrier.untaken(topic) > 0 {
            // A large edit is still on its way.
            self.hand_in_at = None;
            context.agenda.touch(topic);
            return self.kept.wait_for_orphans();
        }
        let records: Vec<_> = self.kept.orphans_of_writers().collect();
        self.hand_in_at = None;
        core.context.agenda.touch(topic);
        let largest = records.iter().map(|record| record.len()).max().unwrap_or(1);
        for (index, some) in records.chunks((SUBMIT_BYTES / largest).clamp(1, MAX_BATCH_RECORDS)).enumerate()
        {
            let records = some.iter().collect();
            core.context.send(Request::Submit { topic, records, resend: index == 0, frees: None });
        }
    }
}
