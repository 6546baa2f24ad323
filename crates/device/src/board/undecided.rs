//! Edits that a board has read and not merged, such as a former writer's while no majority can say that they count.

use bytes::Bytes;

use super::Board;
use super::replica::stream_of;
use crate::context::Core;
use crate::membership::Authority;
use crate::sealing::{edits_of, parse_authored};
use crate::{Document, Store};

impl<D: Document> Board<D> {
    /// Those that the device can open with what the relays in reach have. `None` while a blob is on its way.
    pub fn undecided_updates<S: Store>(&self, core: &mut Core<S>) -> Option<Vec<Bytes>> {
        let (replica, mut updates) = (&self.full.as_ref()?.content.replica, Vec::new());
        let mut scratch = replica.assemblies.clone();
        for record in replica.pending.waiting_records().filter_map(|record| parse_authored(record)) {
            if edits_of(&record).is_some_and(|edits| edits.sequences().end > replica.next(&stream_of(&edits)))
                && matches!(
                    core.authority(self.id.group, &record.header),
                    Authority::Holds | Authority::LostIn(_)
                )
            {
                updates.push(replica.peek(core, &record, &mut scratch));
            }
        }
        updates.into_iter().collect()
    }
}
