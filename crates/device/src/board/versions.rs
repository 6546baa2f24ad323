//! What an open board and its snapshots know of its versions.

use bytes::Bytes;
use tessellate_wire::hold::{Hold, MAX_HOLDS};
use tessellate_wire::limits::MAX_RELEASES;
use tessellate_wire::{BlobId, Set};

use super::Board;
use super::snapshot::Snapshot;
use crate::Document;
use crate::document::{Catalogue, with_catalogue};

/// What a version is made of.
pub(crate) struct BoardCopy {
    pub content: Vec<u8>,
    /// The last whose newcomers may see it.
    pub epoch: u64,
    pub tick: u64,
    /// The attachments that it is the first to hold.
    pub first_held: Catalogue,
}

impl<D: Document> Board<D> {
    /// Without the versions that have ended.
    pub fn catalogue(&self) -> Catalogue {
        let Some(content) = self.full.as_ref().map(|full| &full.content) else { return Catalogue::default() };
        let mut catalogue = content.state.catalogue().clone();
        content.interim.iter().for_each(|interim| catalogue.merge(interim.catalogue().clone()));
        if catalogue.is_empty() { catalogue } else { catalogue.without(&content.replica.pending.all_spent()) }
    }

    /// The board has every edit that was saved before this epoch. So it shows nothing that was deleted before a user
    /// who had joined by then did so. `None` unless it is synced.
    pub fn synced_in(&self) -> Option<u64> {
        self.is_synced.then(|| self.sync_began_in.max(self.witnesses.witnessed_epoch()).unwrap_or(0))
    }
}

/// Takes what has ended out of a fold's catalogue, and returns the rest.
pub(super) fn prune_catalogue(state: &mut Bytes, spent: &[BlobId]) -> Catalogue {
    let whole = Catalogue::in_update(state).unwrap_or_default();
    let pruned = whole.clone().pruned(&Set::from_iter(spent.iter().copied()));
    if pruned != whole {
        *state = with_catalogue(state, pruned.clone()).into();
    }
    pruned
}

impl Snapshot {
    /// The blobs that its notice releases, and the attachments that versions hold.
    pub fn releases_and_holds(&self) -> (Vec<BlobId>, Vec<Hold>) {
        let catalogue = Catalogue::in_update(&self.state).unwrap_or_default();
        let freed = self.pending.spent.iter().rev().filter(|blob| !catalogue.keeps(blob));
        (freed.take(MAX_RELEASES).copied().collect(), catalogue.holds().take(MAX_HOLDS).collect())
    }
}
