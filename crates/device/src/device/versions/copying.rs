//! Taking a board's versions along to another group.

use tessellate_wire::{BlobId, BoardId};

use super::Device;
use crate::document::{Catalogue, Entry};
use crate::{Document, Error, Store};

/// A version that the new board lacks.
pub(crate) struct VersionToCopy {
    pub blob: BlobId,
    entry: Entry,
    /// It is for the users who have joined the new group by this epoch.
    epoch: u64,
}

impl<S: Store, D: Document> Device<S, D> {
    /// Nobody gets to see a version that was closed to it, or is from before it became a guest. `is_first` says that
    /// this device has founded the group, which has no guest yet.
    pub(in crate::device) fn versions_to_copy(
        &mut self,
        [old, new]: [BoardId; 2],
        is_first: bool,
    ) -> Result<Vec<VersionToCopy>, Error> {
        let last_joined = self.core.membership.last_joined(&mut self.core.context, old.group);
        let (known, joined, epoch) = (self.catalogue(new), self.own_joining(new), self.core.epoch(new.group));
        let plan = |(blob, entry): (BlobId, Entry)| {
            let epoch = match (is_first, blob.version_epoch() < last_joined) {
                (true, true) => Some(joined),
                (true, false) => epoch,
                // An automatic one may have been thinned there.
                (false, false) => entry.name.is_some().then_some(joined),
                (false, true) => None,
            };
            epoch.filter(|_| !known.has_known(entry.id)).map(|epoch| VersionToCopy { blob, entry, epoch })
        };
        Ok(self.listed_versions(old)?.into_iter().filter_map(plan).collect())
    }

    /// It keeps its id, its date and its place among the attachments.
    pub(in crate::device) fn copy_version(&mut self, new: BoardId, version: VersionToCopy, content: Vec<u8>) {
        let entry = Entry { is_uploaded: false, ..version.entry };
        self.begin_upload(new, version.epoch, content, entry, Catalogue::default());
    }

    pub(in crate::device) fn was_refused(&self, version: &VersionToCopy) -> bool {
        self.refused_versions.contains(&version.entry.id)
    }
}
