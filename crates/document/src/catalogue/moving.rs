//! What a board takes along to another group.

use tessellate_wire::BlobId;

use super::{Catalogue, VersionId};

impl Catalogue {
    /// The attachments that `other` has never heard of, each with whether it has been removed.
    pub fn attachments_beyond(&self, other: &Catalogue) -> Vec<(BlobId, bool)> {
        let unknown = self.notes().filter(|(blob, _)| !other.attachments.contains_key(blob));
        unknown.map(|(blob, ticks)| (*blob, ticks.is_removed())).collect()
    }

    pub fn removed_attachments(&self) -> Vec<BlobId> {
        self.notes().filter(|(_, ticks)| ticks.is_removed()).map(|(blob, _)| *blob).collect()
    }

    /// Says which versions hold the attachment, as long as those keep their ticks.
    pub fn note_of(&self, blob: BlobId) -> Catalogue {
        Catalogue::of_attachments(self.attachments.get(&blob).map(|ticks| (blob, ticks.clone())))
    }

    pub fn has_known(&self, version: VersionId) -> bool {
        self.has_deleted(version) || self.versions.values().any(|entry| entry.id == version)
    }
}
