//! What a node can do now, as it tells its operator and its peers.

use tessellate_storage::Store;
use tessellate_wire::peer::Troubles;

use super::Owner;
use super::bucket::Stock;
use crate::ladder::Rung;

impl<S: Store> Owner<S> {
    /// Those in the bucket count by their rows.
    pub(super) fn has_all_records(&self) -> bool {
        let cx = &self.shared.cx;
        self.is_repaired() && self.follower.is_level(&cx.peers, self.vitals.owes_until(cx.now()))
    }

    pub(super) fn has_records_in_reach(&self) -> bool {
        let cx = &self.shared.cx;
        if cx.peers.iter().all(|(_, peer)| peer.is_up) {
            return self.has_all_records();
        }
        self.is_repaired() && self.follower.is_level_in_reach(&cx.peers, self.vitals.owes_until(cx.now()))
    }

    pub(super) fn is_level(&self) -> bool {
        self.has_all_records() && self.shared.bucket.stock() == Stock::Whole
    }

    /// Other operators wait for a refill, but not for a bucket that only this one can mend.
    pub(super) fn is_level_for_peers(&self) -> bool {
        self.has_all_records() && self.shared.bucket.stock() != Stock::Filling && !self.troubles().lacks_votes
    }

    pub(super) fn troubles(&self) -> Troubles {
        let (shared, now) = (&self.shared, self.shared.cx.now());
        Troubles {
            lacks_votes: shared.when_synced.is_stuck(now) || shared.epochs.is_recovery_stalled(now),
            lacks_blobs: shared.bucket.stock() == Stock::Lacking,
            has_slow_disk: shared.when_synced.has_been_slow(now),
            is_spared: shared.cx.ladder.rung() >= Rung::Spared,
        }
    }
}
