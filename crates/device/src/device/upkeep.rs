//! Work that no call of the app's waits for, and that relays or other members need.

use tessellate_wire::BoardId;
use tessellate_wire::limits::SETTLED_RELAYS;

use super::Device;
use crate::board::Board;
use crate::{Document, Store};

impl<S: Store, D: Document> Device<S, D> {
    /// Whether a snapshot, a version, a checkpoint or mail is under way, and relays are letting it go on.
    pub fn has_upkeep(&self) -> bool {
        let is_snapshotting = |(id, board): (&BoardId, &Board<D>)| {
            board.is_busy_with_snapshot() && !self.outbox.is_snapshot_refused(*id) && !self.is_purged(*id)
        };
        self.core.context.link.storing_relays().len() >= SETTLED_RELAYS
            && (self.boards.iter().any(is_snapshotting)
                || self.has_snapshot_wish()
                || self.has_due_renewal()
                || self.moving_boards().next().is_some()
                || self.core.context.is_lifting()
                || self.checks.is_counting()
                || !self.holding_boards.is_empty()
                || !self.unsaved_versions().is_empty()
                || self.core.membership.is_making_checkpoint()
                || self.core.membership.is_mailing())
    }
}
