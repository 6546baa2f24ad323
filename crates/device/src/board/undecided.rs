//! Edits that a board has read and not merged, such as a former writer's while no majority can say that they count.

use bytes::Bytes;
use tessellate_wire::BoardId;

use super::replica::{Replica, stream_of};
use crate::Store;
use crate::context::Core;
use crate::membership::Authority;
use crate::sealing::{edits_of, parse_authored};

#[cfg(feature = "yrs")]
impl<D: crate::Document> super::Board<D> {
    /// Those that the device can open with what the relays in reach have. `None` while a blob is on its way.
    pub fn undecided_updates<S: Store>(&self, core: &mut Core<S>) -> Option<Vec<Bytes>> {
        updates_waiting_in(core, self.id, &self.full.as_ref()?.content.replica).into_iter().collect()
    }
}

/// `None` stands for one whose blob is on its way.
pub(super) fn updates_waiting_in<S: Store>(
    core: &mut Core<S>,
    board: BoardId,
    replica: &Replica,
) -> Vec<Option<Bytes>> {
    let (mut scratch, mut updates) = (replica.assemblies.clone(), Vec::new());
    for record in replica.pending.waiting_records().filter_map(|record| parse_authored(record)) {
        if edits_of(&record).is_some_and(|edits| edits.sequences().end > replica.next(&stream_of(&edits)))
            && matches!(core.authority(board.group, &record.header), Authority::Holds | Authority::LostIn(_))
        {
            updates.push(replica.peek(core, &record, &mut scratch));
        }
    }
    updates
}
