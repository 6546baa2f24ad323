//! Edits that a board has read and not merged, such as a former writer's while no majority can say that they count.

use bytes::Bytes;

use super::Board;
use crate::context::Core;
use crate::membership::Authority;
use crate::sealing::parse_authored;
use crate::{Document, Store};

impl<D: Document> Board<D> {
    /// `None` if one is in a blob, or the device lacks its key.
    pub fn undecided_updates<S: Store>(&self, core: &mut Core<S>) -> Option<Vec<Bytes>> {
        let (replica, mut updates) = (&self.full.as_ref()?.content.replica, Vec::new());
        for record in replica.pending.waiting_records().filter_map(|record| parse_authored(record)) {
            if matches!(core.authority(self.group, &record.header), Authority::Holds | Authority::LostIn(_)) {
                updates.push(replica.open_inline(core, &record)?);
            }
        }
        Some(updates)
    }
}
