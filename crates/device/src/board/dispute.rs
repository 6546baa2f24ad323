//! Coming to one board although its updates hold rival copies of some Yjs ids.
//!
//! Every member chooses the same copy. But one that has dropped deleted content under the other cannot get that back,
//! and a snapshot may have dropped it too. So all start from the same place: they read the board afresh from its newest
//! snapshot, and drop nothing. They do so again for each later snapshot, until one has settled the matter.

use serde::{Deserialize, Serialize};
use tessellate_wire::BlobId;

use super::content::Content;
use crate::context::Core;
use crate::outbox::Outbox;
use crate::rows::Table;
use crate::{Document, Store};

/// It is stored, and outlasts a rebuild.
#[derive(Default, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Dispute {
    /// The confirmed snapshots that the device has heard of since it began.
    snapshots: Vec<BlobId>,
    /// The present reading of the board began after all of those.
    is_read_afresh: bool,
}

impl<D: Document> Content<D> {
    /// Call it when the state has found rivals.
    pub fn begin_dispute<S: Store>(&mut self, core: &mut Core<S>) {
        self.set_dispute(core, Some(self.dispute.clone().unwrap_or_default()));
    }

    /// `is_base` says that the board has just been started from it.
    pub fn note_snapshot<S: Store>(&mut self, core: &mut Core<S>, snapshot: BlobId, is_base: bool) {
        if let Some(mut dispute) =
            self.dispute.clone().filter(|dispute| !dispute.snapshots.contains(&snapshot))
        {
            dispute.snapshots.push(snapshot);
            dispute.is_read_afresh &= is_base;
            self.set_dispute(core, Some(dispute));
        }
    }

    /// Whether other members may hold another board of the same records.
    pub fn must_read_afresh(&self) -> bool {
        self.footing.is_void
            || self.state.has_rivals() && self.dispute.as_ref().is_some_and(|dispute| !dispute.is_read_afresh)
    }

    /// Call it while witnesses agree. A rebuild forgets the kept records, so it waits while anything hangs on those.
    pub fn read_afresh_if_due(&mut self, outbox: &mut Outbox) {
        if self.must_read_afresh() && outbox.held_back(self.board).is_none() && !self.kept.has_doubts() {
            tracing::warn!(board = ?self.board, "a snapshot is undone, or two edits use the same Yjs ids, so the board is read again");
            outbox.end_stream(self.board);
            self.is_tainted = true;
        }
    }

    pub fn note_rebuild<S: Store>(&mut self, core: &mut Core<S>) {
        self.set_dispute(
            core,
            self.dispute.clone().map(|dispute| Dispute { is_read_afresh: true, ..dispute }),
        );
    }

    /// Call it when the board has become synced.
    pub fn end_dispute_if_settled<S: Store>(&mut self, core: &mut Core<S>) {
        self.set_dispute(core, self.dispute.clone().filter(|_| self.state.has_rivals()));
    }

    fn set_dispute<S: Store>(&mut self, core: &mut Core<S>, dispute: Option<Dispute>) {
        if dispute != self.dispute {
            let (rows, key) = (&mut core.context.rows, Table::Dispute.of_board(self.board));
            match &dispute {
                Some(dispute) => rows.put(key, dispute),
                None => rows.delete(key),
            }
            self.dispute = dispute;
        }
    }
}
